"""Tells whether an operation on the disk of a store's records or etcd member hangs."""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from forerun.blocking import run_blocking

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

DISK_STALL_TIMEOUT_S = 10.0
_RECOVERY_S = 30.0  # After a stall, the stores may have to restart etcd before they serve.


class DiskWatchdog:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._start_times: list[float] = []  # Of the operations in progress, ascending.
        self._stall_ended_at = -math.inf

    def describe_stall(self) -> str:
        """Return an empty string unless an operation has taken DISK_STALL_TIMEOUT_S so far."""
        if self._start_times and time.monotonic() - self._start_times[0] > DISK_STALL_TIMEOUT_S:
            return f"the disk has not completed an operation on {self._data_dir} for {DISK_STALL_TIMEOUT_S:g} s"
        return ""

    def has_recent_stall(self) -> bool:
        return bool(self.describe_stall()) or time.monotonic() - self._stall_ended_at < _RECOVERY_S

    @contextmanager
    def watch_operation(self) -> Iterator[None]:
        self._start_times.append(started_at := time.monotonic())
        try:
            yield
        finally:
            self._start_times.remove(started_at)
            if time.monotonic() - started_at > DISK_STALL_TIMEOUT_S:
                self._stall_ended_at = time.monotonic()

    async def run_operation(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        with self.watch_operation():
            return await run_blocking(function, *arguments)
