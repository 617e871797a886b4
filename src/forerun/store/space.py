"""Decides which blobs a store's disk has room for. docs/retention.md describes the rules."""

import asyncio
import logging
import math
import shutil
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Protocol

from forerun.sink.blob_protocol import StoreFullError
from forerun.sink.records import DiskUsage
from forerun.store.etcd.directories import MemberDirectories
from forerun.text import format_bytes

logger = logging.getLogger(__name__)

MAX_RESERVE_BYTES = 512 << 20
RESERVE_FRACTION = 0.05
REFUSAL_LIFETIME_S = 5.0  # A writer that still waits for space repeats its request sooner.


class Cache(Protocol):
    """Files in the data directory that yield their space to blobs."""

    @property
    def size_bytes(self) -> int: ...

    def count_unprotected_bytes(self) -> int:
        """Return the part of size_bytes that cannot be the only copy of what a running job needs."""

    async def evict_bytes(self, byte_count: int, keeps_only_copies: bool = False) -> None:
        """Return once at least byte_count bytes, or all, are deleted."""


class DiskSpace:
    """Blobs may use the free space except for a reserve, which the records, the index, etcd and logs grow into.

    A write that fits the last measurement, less the writes since, costs no system call. A refusal follows a new one.

    Any write evicts the cache's unprotected bytes. Only a result, without which no job ends and frees its checkpoints,
    evicts the others, and only once no upload or garbage takes the space.
    """

    def __init__(self, data_dir: Path) -> None:
        self.refused_at = -math.inf  # The time.monotonic() of the last refusal.
        self.has_reclaimable_files: Callable[[], bool] = lambda: False  # Uploads that are no job's yet, or garbage.
        self._submission_write_count = 0  # Of the admitted writes in progress, those that are not results.
        self._data_dir = data_dir
        self._cache: Cache | None = None
        self._total_bytes, self._free_bytes, self._reserve_bytes = _measure_space(data_dir)
        self._pending_bytes = self._written_bytes = 0  # Of the admitted writes that are in progress, and have ended.
        self._blocked_at = -math.inf  # Like refused_at, without submissions, which do not wait for space.
        self._blocked_bytes = 0
        self._kept_bytes = 0  # The part of the cache that the last shortage was not allowed to evict.

    @property
    def is_full(self) -> bool:
        """Whether no blob fits, or one that does not fit is waiting."""
        is_blocked = time.monotonic() - self._blocked_at < REFUSAL_LIFETIME_S
        return self._get_available_bytes() < max(self._blocked_bytes * is_blocked, 1)

    @property
    def has_recent_refusal(self) -> bool:
        return time.monotonic() - self.refused_at < REFUSAL_LIFETIME_S

    def get_capacity_bytes(self) -> int:
        """Return the space that blobs would have on an empty disk."""
        return self._total_bytes - self._reserve_bytes

    def get_usage(self) -> DiskUsage:
        return DiskUsage(self._total_bytes, max(self._get_available_bytes(), 0))

    def get_unprotected_bytes(self) -> int:
        """Return the space that blobs can take without evicting what may be an only copy."""
        return self._free_bytes - self._reserve_bytes + (self._cache.count_unprotected_bytes() if self._cache else 0)

    def describe_shortage(self) -> str:
        kept_bytes = min(self._kept_bytes, self._cache.size_bytes) if self._cache else 0
        detail = f", of which checkpoints of running jobs use {format_bytes(kept_bytes)}" if kept_bytes else ""
        return (
            f"disk full: {self._data_dir} has {format_bytes(self.get_usage().available_bytes)} available "
            f"beyond its reserve of {format_bytes(self._reserve_bytes)}{detail}"
        )

    def set_cache(self, cache: Cache) -> None:
        self._cache = cache

    def get_reserve_bytes(self) -> int:
        return self._reserve_bytes

    def get_cache_allowance(self) -> int:
        """Return how many more bytes the cache may hold. If that is negative, the cache should shrink."""
        return shutil.disk_usage(self._data_dir).free - self._pending_bytes - 2 * self._reserve_bytes

    async def measure_disk(self) -> None:
        written_bytes = self._written_bytes
        self._total_bytes, free_bytes, self._reserve_bytes = await asyncio.to_thread(_measure_space, self._data_dir)
        self._free_bytes = free_bytes - (self._written_bytes - written_bytes)

    def record_refusal(self) -> None:
        """Garbage that is kept while there is space is deleted after a refusal."""
        self.refused_at = time.monotonic()

    async def check_submission(self, byte_count: int) -> None:
        """Raise StoreFullError unless byte_count more bytes fit. A running job's checkpoint may be an only copy."""
        if not await self._evict_until_fit(byte_count, is_result=False):
            self.record_refusal()
            raise StoreFullError(f"{self.describe_shortage()}, and the job needs {format_bytes(byte_count)}")

    async def check_reserve(self, is_result: bool) -> None:
        """Raise StoreFullError if the reserve is in use, as it may be after a temporary file was written."""
        await self._require_bytes(0, is_result)

    async def check_reserved_write(self, byte_count: int) -> None:
        """Raise StoreFullError unless a write of byte_count bytes leaves half of the reserve."""
        await self._require_bytes(self._pending_bytes + byte_count - self._reserve_bytes // 2, is_result=True)

    @asynccontextmanager
    async def admit_write(self, byte_count: int, is_result: bool = False) -> AsyncIterator[Callable[[int], None]]:
        """Enter only if byte_count bytes fit beside the writes in progress. Raises StoreFullError.

        A long write passes each part that it has written to the yielded function, because the free space shows those.
        """

        def record_write(part_bytes: int) -> None:
            nonlocal byte_count
            byte_count -= part_bytes
            self._pending_bytes -= part_bytes
            self._written_bytes += part_bytes
            self._free_bytes -= part_bytes

        while self._get_shortage_bytes(self._pending_bytes + byte_count):
            await self._require_bytes(self._pending_bytes + byte_count, is_result)
        self._submission_write_count += not is_result
        self._pending_bytes += byte_count
        try:
            yield record_write
            record_write(byte_count)
        finally:
            self._pending_bytes -= byte_count
            self._submission_write_count -= not is_result

    async def record_failed_write(self, error: Exception, is_result: bool) -> StoreFullError:
        """Return the error to raise for ENOSPC or EDQUOT. A quota may not show in the free space."""
        await self._evict_until_fit(0, is_result)
        self._record_blocked_write(self._get_available_bytes() + 1)
        return StoreFullError(f"{self.describe_shortage()}: {error}")

    async def _require_bytes(self, byte_count: int, is_result: bool) -> None:
        if not await self._evict_until_fit(byte_count, is_result):
            self._record_blocked_write(byte_count + self._kept_bytes)
            raise StoreFullError(f"{self.describe_shortage()}, and writes need {format_bytes(byte_count)}")

    async def _evict_until_fit(self, byte_count: int, is_result: bool) -> bool:
        """Return whether byte_count bytes fit. Evicts nothing if all that the write may evict is too little."""
        await self.measure_disk()
        while self._cache and (shortage_bytes := self._get_shortage_bytes(byte_count)):
            cached_bytes, unprotected_bytes = self._cache.size_bytes, self._cache.count_unprotected_bytes()
            keeps_only_copies = not is_result or self._submission_write_count or self.has_reclaimable_files()
            self._kept_bytes = cached_bytes - unprotected_bytes if keeps_only_copies else 0
            if shortage_bytes > cached_bytes - self._kept_bytes:
                break
            if unprotected_bytes:
                await self._cache.evict_bytes(shortage_bytes + self._reserve_bytes, keeps_only_copies=True)
            else:
                await self.measure_disk()  # A concurrent write may have evicted enough.
                await self._cache.evict_bytes(self._get_shortage_bytes(byte_count))
            await self.measure_disk()
            if self._cache.size_bytes >= cached_bytes:
                break
        return not self._get_shortage_bytes(byte_count)

    def _record_blocked_write(self, byte_count: int) -> None:
        if time.monotonic() - self._blocked_at > REFUSAL_LIFETIME_S:
            logger.error("%s", self.describe_shortage())
        self.refused_at = self._blocked_at = time.monotonic()
        self._blocked_bytes = byte_count

    def _get_shortage_bytes(self, byte_count: int) -> int:
        return max(byte_count + self._reserve_bytes - self._free_bytes, 0)

    def _get_available_bytes(self) -> int:
        return self._free_bytes - self._reserve_bytes + (self._cache.size_bytes if self._cache else 0)


def _measure_space(data_dir: Path) -> tuple[int, int, int]:
    """Return the total, free and reserved bytes. Like df's percentage, they leave out the blocks kept for root."""
    _, used_bytes, free_bytes = shutil.disk_usage(data_dir)
    reserve_bytes = min(int(RESERVE_FRACTION * (used_bytes + free_bytes)), MAX_RESERVE_BYTES)
    return used_bytes + free_bytes, free_bytes, reserve_bytes + MemberDirectories(data_dir).get_vacated_bytes()
