"""Spends the cpu_ms of synthetic tasks on threads, so that the event loop stays responsive."""

import time
from collections.abc import Callable
from hashlib import pbkdf2_hmac

from forerun.blocking import ThreadPool
from forerun.worker.slots.execution import AcceptedExecution

MAX_STEP_S = 0.005
STEP_FRACTION = 0.8  # Of the remaining time. The core's speed varies, and a step that overshoots cannot be undone.

_THREAD_POOL = ThreadPool("burn")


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


def start_burn(execution: AcceptedExecution, on_end: Callable[[AcceptedExecution], None]) -> None:
    """Burn execution.cpu_s, or stop early once execution.is_dropped; then call on_end on the event loop."""
    call = _THREAD_POOL.start_call(lambda: burn_thread_cpu(execution.cpu_s, lambda: execution.is_dropped))
    call.add_done_callback(lambda _: on_end(execution))
