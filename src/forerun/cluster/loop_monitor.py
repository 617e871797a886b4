"""Logs where a node's event loop spends its time whenever it does not respond."""

import asyncio
import gc
import logging
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress

logger = logging.getLogger(__name__)

PROBE_INTERVAL_S = 0.5
SAMPLE_INTERVAL_S = 0.05
MIN_REPORTED_DELAY_S = 1.0
REPORT_INTERVAL_S = 5.0  # A loop that stays blocked is reported this often.
MAX_STACK_COUNT = 4
MAX_FRAME_COUNT = 12


class _LoopMonitor:
    """Samples from a thread. faulthandler would read the frames without the GIL, which can crash the process."""

    def __init__(self) -> None:
        self.stopped = threading.Event()
        self._loop = asyncio.get_running_loop()
        self._loop_thread_id = threading.get_ident()
        self._collection_s = self._collection_started_at = 0.0

    def record_collection(self, phase: str, _: dict[str, int]) -> None:
        if phase == "start":
            self._collection_started_at = time.monotonic()
        else:
            self._collection_s += time.monotonic() - self._collection_started_at

    def run_probes(self) -> None:
        with suppress(RuntimeError):  # The loop is closed.
            while not self.stopped.is_set():
                self._run_probe()

    def _run_probe(self) -> None:
        """The delay includes this thread's own late wake-up, because a call that holds the GIL blocks it too."""
        due_at, cpu_s, collection_s = time.monotonic() + PROBE_INTERVAL_S, time.process_time(), self._collection_s
        if self.stopped.wait(PROBE_INTERVAL_S):
            return
        answered, stacks = threading.Event(), Counter[str]()
        if time.monotonic() - due_at > SAMPLE_INTERVAL_S:
            stacks[self._format_stack()] += 1
        self._loop.call_soon_threadsafe(answered.set)
        while not answered.wait(SAMPLE_INTERVAL_S) and time.monotonic() - due_at < REPORT_INTERVAL_S:
            stacks[self._format_stack()] += 1
        if (delay_s := time.monotonic() - due_at) >= MIN_REPORTED_DELAY_S and not self.stopped.is_set():
            details = {
                "cpu_s": round(time.process_time() - cpu_s, 2),
                "gc_s": round(self._collection_s - collection_s, 2),
                "stacks": dict(stacks.most_common(MAX_STACK_COUNT)),
            }
            logger.info("the event loop was blocked for %.1f s", delay_s, extra=details)

    def _format_stack(self) -> str:
        frames = list(traceback.walk_stack(sys._current_frames()[self._loop_thread_id]))[:MAX_FRAME_COUNT]
        names = [frame.f_code.co_qualname for frame, _ in frames]
        return " < ".join(names)


@contextmanager
def monitor_event_loop() -> Iterator[None]:
    """Call on the loop's thread."""
    monitor = _LoopMonitor()
    gc.callbacks.append(monitor.record_collection)
    threading.Thread(target=monitor.run_probes, name="loop-monitor", daemon=True).start()
    try:
        yield
    finally:
        monitor.stopped.set()
        gc.callbacks.remove(monitor.record_collection)
