"""Tells whether an operation on the disk of a store's records or etcd member hangs."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from forerun.blocking import run_blocking

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

DISK_STALL_TIMEOUT_S = 10.0


class DiskWatchdog:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._start_times: list[float] = []  # Of the operations in progress, ascending.

    def describe_stall(self) -> str:
        """Return an empty string unless an operation has taken DISK_STALL_TIMEOUT_S so far."""
        if self._start_times and time.monotonic() - self._start_times[0] > DISK_STALL_TIMEOUT_S:
            return f"the disk has not completed an operation on {self._data_dir} for {DISK_STALL_TIMEOUT_S:g} s"
        return ""

    @contextmanager
    def watch_operation(self) -> Iterator[None]:
        self._start_times.append(started_at := time.monotonic())
        try:
            yield
        finally:
            self._start_times.remove(started_at)

    async def run_operation(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        with self.watch_operation():
            return await run_blocking(function, *arguments)
