"""Runs calls that may never return, such as reads of a network filesystem."""

import asyncio
import threading
import time
from collections.abc import Callable, Hashable
from functools import partial
from typing import Any, TypeVar, cast

from forerun.blocking import ThreadPool

T = TypeVar("T")

STALL_TIMEOUT_S = 30.0

_THREAD_POOL = ThreadPool("tool-reader")
_thread_state = threading.local()


def report_progress() -> None:
    """Restart the timeout of the call that this thread runs."""
    if call := getattr(_thread_state, "call", None):
        call.progress_at = time.monotonic()


def create_thread_initializer() -> Callable[[], None]:
    """Return a function after which another thread's progress counts for the call that this thread runs."""
    return partial(setattr, _thread_state, "call", getattr(_thread_state, "call", None))


class _Call:
    def __init__(self, function: Callable[..., Any], *arguments: Hashable) -> None:
        def run_function() -> Any:
            _thread_state.call = self
            return function(*arguments)

        self.progress_at = time.monotonic()
        self.future = _THREAD_POOL.start_call(run_function)

    async def wait_until_done(self) -> None:
        while not self.future.done():
            if (timeout_s := self.progress_at + STALL_TIMEOUT_S - time.monotonic()) <= 0:
                raise TimeoutError(f"no response for {STALL_TIMEOUT_S:g} s")
            await asyncio.wait([self.future], timeout=timeout_s)


class BlockingCalls:
    """Equal calls run one at a time and share results, so one that hangs blocks a single daemon thread."""

    def __init__(self) -> None:
        self._calls: dict[Hashable, _Call] = {}  # By function and arguments. A call stays until its callbacks run.

    async def run_call(self, function: Callable[..., T], *arguments: Hashable) -> T:
        """Return the result of a call that starts from now on. Raises TimeoutError while one reports no progress."""
        if earlier_call := self._calls.get(key := (function, *arguments)):
            await earlier_call.wait_until_done()
            await asyncio.sleep(0)
        if (call := self._calls.get(key)) is None:
            call = self._calls[key] = _Call(function, *arguments)
            call.future.add_done_callback(lambda _: self._calls.pop(key).future.exception())
        await call.wait_until_done()
        return cast(T, call.future.result())
