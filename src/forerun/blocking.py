"""Runs file I/O off the event loop, with a cancellation that waits for the thread."""

import asyncio
import math
import threading
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from typing import Any, TypeVar, TypeVarTuple

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

CHUNK_BYTES = 1 << 20


class ThreadPool:
    """Daemon threads that start on demand. A call has one future, where ThreadPoolExecutor would chain two."""

    def __init__(self, name: str, max_thread_count: float = math.inf) -> None:
        self._name = name
        self._unstarted_count = max_thread_count
        self._calls: SimpleQueue[tuple[Callable[[], Any], asyncio.Future[Any]]] = SimpleQueue()
        self._idle_tokens: deque[None] = deque()  # Too many only once every thread has started.

    def start_call(self, function: Callable[[], T]) -> asyncio.Future[T]:
        """Cancelling the future does not stop the call."""
        try:
            self._idle_tokens.pop()
        except IndexError:
            if self._unstarted_count > 0:
                threading.Thread(target=self._run_calls, name=self._name, daemon=True).start()
                self._unstarted_count -= 1
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._calls.put((function, future))
        return future

    def _run_calls(self) -> None:
        while True:
            self._run_call(*self._calls.get())

    def _run_call(self, function: Callable[[], T], future: asyncio.Future[T]) -> None:
        has_failed, value = _capture_outcome(function)
        setter: Callable[[Any], None] = future.set_exception if has_failed else future.set_result
        self._idle_tokens.append(None)
        with suppress(RuntimeError):  # The loop is closed.
            future.get_loop().call_soon_threadsafe(_resolve_future, future, setter, value)
        del future, setter, value  # A traceback refers to this frame through that of _capture_outcome.


def _capture_outcome(function: Callable[[], object]) -> tuple[bool, object]:
    try:
        return False, function()
    except BaseException as error:
        return True, error


def _resolve_future(future: asyncio.Future[Any], setter: Callable[[Any], None], value: object) -> None:
    if not future.done():
        setter(value)


# The pool is separate from the loop's, so long hashes never delay serving blobs to peers.
_THREAD_POOL = ThreadPool("executor", 64)
_thread_state = threading.local()


async def run_blocking(function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """Call function in a thread. If cancelled, interrupt it at its next raise_if_cancelled and wait until it ends.

    The caller can therefore delete the files that function uses as soon as this returns or raises.
    """
    cancellations: list[None] = []

    def call_function() -> T:
        _thread_state.cancellations = cancellations
        return function(*arguments)

    return await wait_for_completion(_THREAD_POOL.start_call(call_function), lambda: cancellations.append(None))


async def wait_for_completion(future: asyncio.Future[T], on_cancel: Callable[[], None]) -> T:
    """Await future. A cancellation calls on_cancel and is raised only once future is done."""
    cancellation = None
    while not future.done():
        try:
            await asyncio.wait([future])
        except asyncio.CancelledError as error:
            cancellation = error
            on_cancel()
    if cancellation is not None:
        raise cancellation from future.exception()
    try:
        return future.result()
    finally:
        del future  # Its exception would form a reference cycle with this frame.


def raise_if_cancelled() -> None:
    """End the current run_blocking call if it was cancelled."""
    if getattr(_thread_state, "cancellations", None):
        raise CancelledError


def read_chunks(path: Path) -> Iterator[bytes]:
    """Yield the content of path within a run_blocking call."""
    with open(path, "rb") as file:
        while chunk := file.read(CHUNK_BYTES):
            raise_if_cancelled()
            yield chunk
