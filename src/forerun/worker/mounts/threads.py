"""Threads for calls that may never return. ThreadPoolExecutor would run out of threads, and join them at exit."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")

_IDLE_TIMEOUT_S = 60.0


class DaemonThreadPool:
    """Starts each call at once, in an idle thread if there is one."""

    def __init__(self) -> None:
        self._calls: SimpleQueue[tuple[Callable[[], Any], Future[Any]]] = SimpleQueue()
        self._idle_threads = threading.Semaphore(0)

    def start_call(self, function: Callable[[], T]) -> asyncio.Future[T]:
        """Cancelling the future does not stop the call."""
        future: Future[T] = Future()
        future.set_running_or_notify_cancel()
        self._calls.put((function, future))
        if not self._idle_threads.acquire(blocking=False):
            threading.Thread(target=self._run_calls, name="mount-scan", daemon=True).start()
        return asyncio.wrap_future(future)

    def _run_calls(self) -> None:
        while True:
            try:
                function, future = self._calls.get(timeout=_IDLE_TIMEOUT_S)
            except Empty:
                if self._idle_threads.acquire(blocking=False):  # Otherwise start_call has just claimed this thread.
                    return
                continue
            try:
                future.set_result(function())
            except Exception as error:
                future.set_exception(error)
            self._idle_threads.release()
