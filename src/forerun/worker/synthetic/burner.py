"""Spends the cpu_ms of synthetic tasks on threads, so that the event loop stays responsive."""

import asyncio
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from hashlib import pbkdf2_hmac
from queue import SimpleQueue

from forerun.worker.slots.execution import AcceptedExecution

MAX_STEP_S = 0.005
STEP_FRACTION = 0.8  # Of the remaining time. The core's speed varies, and a step that overshoots cannot be undone.


def burn_thread_cpu(duration_s: float, is_aborted: Callable[[], bool] = bool) -> None:
    """Use at least duration_s of this thread's CPU time. PBKDF2 releases the GIL, so slots burn in parallel."""
    started_s = time.thread_time()
    iteration_count, step_count = 0, 256
    while not is_aborted():
        pbkdf2_hmac("sha256", b"", b"", step_count)
        iteration_count += step_count
        elapsed_s = time.thread_time() - started_s
        if elapsed_s >= duration_s:
            return
        if elapsed_s:  # A coarse clock may not have advanced yet.
            step_s = min(STEP_FRACTION * (duration_s - elapsed_s), MAX_STEP_S)
            step_count = int(step_s * iteration_count / elapsed_s) + 64


class CpuBurner:
    """A minimal thread pool. The futures of ThreadPoolExecutor leave a slot idle for several times as long."""

    def __init__(self, on_end: Callable[[AcceptedExecution], None]) -> None:
        self._on_end = on_end
        self._requests: SimpleQueue[AcceptedExecution] = SimpleQueue()
        self._ended: deque[AcceptedExecution] = deque()
        self._idle_thread_count = 0
        self._event_descriptor = os.eventfd(0)
        asyncio.get_running_loop().add_reader(self._event_descriptor, self._deliver_ended)

    def start_burn(self, execution: AcceptedExecution) -> None:
        """Burn execution.cpu_s, or stop early once execution.is_dropped; then call on_end on the event loop."""
        if self._idle_thread_count:
            self._idle_thread_count -= 1
        else:
            threading.Thread(target=self._serve_requests, name="burn", daemon=True).start()
        self._requests.put(execution)

    def _serve_requests(self) -> None:
        while True:
            self._burn_execution(self._requests.get())

    def _burn_execution(self, execution: AcceptedExecution) -> None:
        burn_thread_cpu(execution.cpu_s, lambda: execution.is_dropped)
        self._ended.append(execution)
        os.eventfd_write(self._event_descriptor, 1)

    def _deliver_ended(self) -> None:
        for _ in range(os.eventfd_read(self._event_descriptor)):
            self._idle_thread_count += 1
            self._on_end(self._ended.popleft())
