"""Runs calls that may never return. ThreadPoolExecutor would run out of threads, and join them at exit."""

import asyncio
import threading
import time
from collections.abc import Callable, Hashable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")

STALL_TIMEOUT_S = 30.0
_THREAD_IDLE_TIMEOUT_S = 60.0

_thread_state = threading.local()


@dataclass
class _Call:
    next_result: Future[Any] | None = None  # Of the repetition that has not started yet.
    progress_at: float = field(default_factory=time.monotonic)


def report_progress() -> None:
    """Restart the timeout of the call that this thread runs."""
    if call := getattr(_thread_state, "call", None):
        call.progress_at = time.monotonic()


class BlockingCalls:
    """Equal calls run one at a time and share results, so one that hangs blocks a single daemon thread."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._calls: dict[tuple[Any, ...], _Call] = {}  # By function and arguments.
        self._queue: SimpleQueue[tuple[Any, ...]] = SimpleQueue()
        self._idle_threads = threading.Semaphore(0)

    async def run_call(self, function: Callable[..., T], *arguments: Hashable) -> T:
        """Return the result of a call that starts from now on. Raises TimeoutError while it reports no progress."""
        with self._lock:
            if (call := self._calls.get(key := (function, *arguments))) is None:
                call = self._calls[key] = _Call()
                self._queue.put(key)
                if not self._idle_threads.acquire(blocking=False):
                    threading.Thread(target=self._serve_queue, name="tool-reader", daemon=True).start()
            if call.next_result is None:
                call.next_result = Future()
                call.next_result.set_running_or_notify_cancel()
            future: Future[T] = call.next_result
        while not future.done():
            if (timeout_s := call.progress_at + STALL_TIMEOUT_S - time.monotonic()) <= 0:
                raise TimeoutError(f"no response for {STALL_TIMEOUT_S:g} s")
            with suppress(TimeoutError):
                await asyncio.wait_for(asyncio.wrap_future(future), timeout_s)
        return future.result()

    def _serve_queue(self) -> None:
        while True:
            try:
                key = self._queue.get(timeout=_THREAD_IDLE_TIMEOUT_S)
            except Empty:
                if self._idle_threads.acquire(blocking=False):  # Otherwise run_call has just claimed this thread.
                    return
                continue
            while future := self._start_repetition(key):
                try:
                    future.set_result(key[0](*key[1:]))
                except Exception as error:
                    future.set_exception(error)
            self._idle_threads.release()

    def _start_repetition(self, key: tuple[Any, ...]) -> Future[Any] | None:
        with self._lock:
            call = _thread_state.call = self._calls[key]
            future, call.next_result, call.progress_at = call.next_result, None, time.monotonic()
            if future is None:
                del self._calls[key]
            return future
