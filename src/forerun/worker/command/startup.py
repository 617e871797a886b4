"""Keeps the worker's own work off the CPU while a command starts its processes (journal/slot-pipeline.md)."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager

from forerun.worker.request import Slot

MAX_STARTUP_S = 0.02
MAX_STARTUP_FRACTION = 0.25  # Of the mean duration, so that the delayed work still ends before the command does.


class StartupWindow:
    """One event starts a command, the collection of the previous one and the preparation of a later one.

    Only the first of these occupies a slot, so the other two wait until the window has passed. Further commands do not
    extend it, so a worker with many slots does that work in batches, with one timer.
    """

    def __init__(self) -> None:
        self._has_passed = asyncio.Event()
        self._has_passed.set()
        self._mean_duration_s = 0.0

    @contextmanager
    def track_command(self) -> Iterator[None]:
        started_at = time.monotonic()
        if self._has_passed.is_set():
            self._has_passed = asyncio.Event()
            window_s = min(MAX_STARTUP_S, MAX_STARTUP_FRACTION * self._mean_duration_s)
            asyncio.get_running_loop().call_later(window_s, self._has_passed.set)
        has_passed = self._has_passed
        yield
        has_passed.set()
        self._mean_duration_s += (min(time.monotonic() - started_at, 1) - self._mean_duration_s) / 8

    async def wait_until_passed(self, slot: Slot) -> None:
        """A worker with an idle slot does not wait: it has a core to spare, and that slot may be waiting for this."""
        await asyncio.sleep(0)  # A command that was just granted a slot opens its window now.
        if not slot.has_idle_slots():
            await self._has_passed.wait()
