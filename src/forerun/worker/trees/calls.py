"""Runs calls that may never return, such as reads of a network filesystem."""

import asyncio
import threading
import time
from collections.abc import Callable, Hashable, Iterable, Iterator
from concurrent.futures import CancelledError, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Any, TypeVar, cast

from forerun.blocking import ThreadPool
from forerun.messages.trees import TreeAction, TreeProgress

T = TypeVar("T")
U = TypeVar("U")

STALL_TIMEOUT_S = 30.0

_OBSERVER_INTERVAL_S = 0.5
_CLOSE_TIMEOUT_S = 2.0
# A job may have thousands of mounts, and as many threads would mostly contend for the GIL. A slow call delays no other.
_MAX_NEW_CALL_COUNT = 2
_NEW_CALL_AGE_S = 0.05
_THREAD_POOL = ThreadPool("tree-reader")
_thread_state = threading.local()


def report_progress() -> None:
    """Restart the timeout of the call that this thread runs. Raises CancelledError once its BlockingCalls is closed."""
    if call := getattr(_thread_state, "call", None):
        call.record_progress()


@contextmanager
def observe_progress(observer: Callable[[], object]) -> Iterator[None]:
    """Call observer about once in each _OBSERVER_INTERVAL_S in which this thread's call reports progress."""
    observers = call.observers if (call := getattr(_thread_state, "call", None)) else []
    observers.append(observer)
    try:
        yield
    finally:
        observers.remove(observer)


@contextmanager
def measure_progress(name: str, action: TreeAction, total_bytes: int) -> Iterator[None]:
    """Announce the sum of count_progress in the block as the progress of an action on the tree with the given name."""
    if not (call := getattr(_thread_state, "call", None)):
        yield
        return
    call.done_bytes, is_announced = 0, False

    def announce_progress() -> None:
        nonlocal is_announced
        is_announced = True
        call.on_progress(TreeProgress(name, action, min(call.done_bytes, total_bytes), total_bytes))

    try:
        with observe_progress(announce_progress):
            yield
    finally:
        if is_announced:
            call.on_progress(TreeProgress(name, action, 0, 0))


def count_progress(byte_count: int) -> None:
    """Like report_progress, for measure_progress."""
    if call := getattr(_thread_state, "call", None):
        call.done_bytes += byte_count
        call.record_progress()


def map_in_threads(function: Callable[[U], T], items: Iterable[U], thread_count: int) -> list[T]:
    """The progress of the threads counts for the call that this thread runs."""
    initializer = partial(setattr, _thread_state, "call", getattr(_thread_state, "call", None))
    with ThreadPoolExecutor(thread_count, initializer=initializer) as executor:
        return list(executor.map(function, items))


class _Call:
    def __init__(
        self, on_progress: Callable[[TreeProgress], None], function: Callable[..., Any], *arguments: Hashable
    ) -> None:
        def run_function() -> Any:
            _thread_state.call = self
            try:
                return function(*arguments)
            finally:
                _thread_state.call = None  # Its result may hold locks.

        self.progress_at = self._observed_at = time.monotonic()
        self.observers: list[Callable[[], object]] = []
        loop = asyncio.get_running_loop()
        self.on_progress: Callable[[TreeProgress], object] = lambda each: loop.call_soon_threadsafe(on_progress, each)
        self.done_bytes = 0
        self._is_cancelled = False
        self.future = _THREAD_POOL.start_call(run_function)

    def cancel(self) -> None:
        self._is_cancelled = True

    def record_progress(self) -> None:
        if self._is_cancelled:
            raise CancelledError
        self.progress_at = time.monotonic()
        if self.progress_at > self._observed_at + _OBSERVER_INTERVAL_S:
            self._observed_at = self.progress_at
            for observer in list(self.observers):
                observer()

    async def wait_until_done(self) -> None:
        while not self.future.done():
            if (timeout_s := self.progress_at + STALL_TIMEOUT_S - time.monotonic()) <= 0:
                raise TimeoutError(f"no response for {STALL_TIMEOUT_S:g} s")
            await asyncio.wait([self.future], timeout=timeout_s)


class BlockingCalls:
    """Equal calls run one at a time and share results, so one that hangs blocks a single daemon thread."""

    def __init__(self, on_progress: Callable[[TreeProgress], None] = lambda _: None) -> None:
        self._on_progress = on_progress
        self._calls: dict[Hashable, _Call] = {}  # By function and arguments. A call stays until its callbacks run.
        self._new_calls = asyncio.Semaphore(_MAX_NEW_CALL_COUNT)

    async def run_call(self, function: Callable[..., T], *arguments: Hashable) -> T:
        """Return the result of a call that starts from now on. Raises TimeoutError while one reports no progress."""
        if earlier_call := self._calls.get(key := (function, *arguments)):
            await earlier_call.wait_until_done()
            await asyncio.sleep(0)
        if (call := self._calls.get(key)) is None:
            async with self._new_calls:
                if (call := self._calls.get(key)) is None:
                    call = self._calls[key] = _Call(self._on_progress, function, *arguments)
                    call.future.add_done_callback(lambda _: self._calls.pop(key).future.exception())
                    await asyncio.wait([call.future], timeout=_NEW_CALL_AGE_S)
        await call.wait_until_done()
        return cast(T, call.future.result())

    async def run_own_call(self, function: Callable[[], T]) -> T:
        """Like run_call, for a function that no other caller has. It ends once nobody waits for it."""
        try:
            return await self.run_call(function)
        finally:
            if call := self._calls.get((function,)):
                call.cancel()

    async def close(self) -> None:
        """End each call at its next report of progress. One that hangs is left behind."""
        for call in self._calls.values():
            call.cancel()
        if futures := [call.future for call in self._calls.values()]:
            await asyncio.wait(futures, timeout=_CLOSE_TIMEOUT_S)
