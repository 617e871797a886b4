"""Bounds the bytes that a store has written but not flushed. A flush of its records may queue behind all of them.

journal/bulk-writes.md has the measurements.
"""

import asyncio
import heapq
import itertools
import os
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from forerun.blobs.client import Chunks
from forerun.blobs.files import PartialFile, run_disk_io
from forerun.blobs.protocol import SEGMENT_BYTES
from forerun.blocking import run_blocking
from forerun.store.disk.packs import write_durably

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

WINDOW_BYTES = 2 * SEGMENT_BYTES


class WriteWindow:
    """Admits writes while fewer than WINDOW_BYTES are in progress.

    Writers share the disk by bytes (self-clocked fair queueing), so a small write passes the waiting segments of large
    files, and none starves.
    """

    def __init__(self) -> None:
        self._byte_count = 0
        self._start_times: list[float] = []  # Of the writes in progress, ascending.
        self._virtual_time = 0  # The finish tag of the last admitted write.
        self._sequence = itertools.count()
        self._waiters: list[tuple[int, int, int, asyncio.Future[None]]] = []  # Finish tag, sequence, byte count.

    def get_longest_duration_s(self) -> float:
        return time.monotonic() - self._start_times[0] if self._start_times else 0

    @asynccontextmanager
    async def admit_write(self, byte_count: int) -> AsyncIterator[None]:
        """The context writes byte_count bytes and flushes them, in segments if they exceed SEGMENT_BYTES."""
        byte_count = min(byte_count, SEGMENT_BYTES)
        admission = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (self._virtual_time + byte_count, next(self._sequence), byte_count, admission))
        self._admit_waiters()
        try:
            await admission
            self._start_times.append(started_at := time.monotonic())
            try:
                yield
            finally:
                self._start_times.remove(started_at)
        finally:
            if not admission.cancelled():
                self._byte_count -= byte_count
                self._admit_waiters()

    async def run_write(self, byte_count: int, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """Like run_disk_io, for a function that writes byte_count bytes and flushes them."""
        async with self.admit_write(byte_count):
            return await run_disk_io(function, *arguments)

    async def write_chunks(
        self, file: PartialFile, size: int, chunks: Chunks, record_write: Callable[[int], object] = lambda _: None
    ) -> None:
        """Append size bytes to file. Only a complete segment enters, so a slow source delays no other writer."""
        async for segment in chunks:
            offset, hashing = file.size, asyncio.create_task(run_blocking(file.hash_chunk, segment))
            try:
                await self.run_write(len(segment), _write_segment, file.path, segment, offset)
            finally:
                await hashing
            record_write(len(segment))

    def _admit_waiters(self) -> None:
        while self._waiters and self._byte_count < WINDOW_BYTES:
            finish_tag, _, byte_count, admission = heapq.heappop(self._waiters)
            if not admission.cancelled():
                self._virtual_time = finish_tag
                self._byte_count += byte_count
                admission.set_result(None)


def _write_segment(path: Path, segment: memoryview, offset: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        write_durably(descriptor, segment, offset, is_aligned=True)
    finally:
        os.close(descriptor)
