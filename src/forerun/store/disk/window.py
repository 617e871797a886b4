"""Bounds the bytes that a store has written but not flushed. A flush of its records may queue behind all of them.

journal/bulk-writes.md has the measurements.
"""

import asyncio
import heapq
import itertools
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import TypeVar, TypeVarTuple

from forerun.atomic import sync_path
from forerun.blobs.client import Chunks
from forerun.blobs.files import PartialFile, run_disk_io

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

SEGMENT_BYTES = 4 << 20  # Every writer flushes after this many bytes.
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
        segment: list[memoryview] = []
        async for chunk in chunks:
            segment.append(chunk)
            byte_count = sum(map(len, segment))
            if byte_count >= min(SEGMENT_BYTES, size - file.size):
                await self.run_write(byte_count, _append_segment, file, segment)
                record_write(byte_count)
                segment = []

    def _admit_waiters(self) -> None:
        while self._waiters and self._byte_count < WINDOW_BYTES:
            finish_tag, _, byte_count, admission = heapq.heappop(self._waiters)
            if not admission.cancelled():
                self._virtual_time = finish_tag
                self._byte_count += byte_count
                admission.set_result(None)


def _append_segment(file: PartialFile, chunks: list[memoryview]) -> None:
    for chunk in chunks:
        file.append_chunk(chunk)
    sync_path(file.path)
