"""Threads for calls that may never return. ThreadPoolExecutor would run out of threads, and join them at exit."""

import threading
from collections.abc import Callable
from queue import Empty, SimpleQueue

_IDLE_TIMEOUT_S = 60.0


class DaemonThreadPool:
    """Starts each call at once, in an idle thread if there is one."""

    def __init__(self) -> None:
        self._calls: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._idle_threads = threading.Semaphore(0)

    def start_call(self, function: Callable[[], None]) -> None:
        self._calls.put(function)
        if not self._idle_threads.acquire(blocking=False):
            threading.Thread(target=self._run_calls, name="mount-scan", daemon=True).start()

    def _run_calls(self) -> None:
        while True:
            try:
                function = self._calls.get(timeout=_IDLE_TIMEOUT_S)
            except Empty:
                if self._idle_threads.acquire(blocking=False):  # Otherwise start_call has just claimed this thread.
                    return
            else:
                function()
                self._idle_threads.release()
