"""Keeps the worker's own work off the CPU while a command starts its processes (journal/slot-pipeline.md)."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager

MAX_STARTUP_S = 0.02
MAX_STARTUP_FRACTION = 0.25  # Of the mean duration, so that the delayed work still ends before the command does.


class StartupWindow:
    """One event starts a command, the collection of the previous one and the preparation of a later one.

    Only the first of these occupies a slot, so the other two wait until the window has passed.
    """

    def __init__(self) -> None:
        self._ends_at = 0.0
        self._mean_duration_s = 0.0

    @contextmanager
    def track_command(self) -> Iterator[None]:
        started_at = time.monotonic()
        ends_at = self._ends_at = started_at + min(MAX_STARTUP_S, MAX_STARTUP_FRACTION * self._mean_duration_s)
        yield
        self._mean_duration_s += (min(time.monotonic() - started_at, 1) - self._mean_duration_s) / 8
        if self._ends_at == ends_at:
            self._ends_at = 0.0

    async def wait_until_passed(self) -> None:
        await asyncio.sleep(0)  # A command that was just granted a slot opens its window now.
        if (remaining_s := self._ends_at - time.monotonic()) > 0:
            await asyncio.sleep(remaining_s)
