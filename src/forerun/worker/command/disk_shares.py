"""After a full disk, decides which command is to blame, and runs fewer at once so that their repetitions fit."""

import asyncio
from dataclasses import dataclass
from pathlib import Path

from forerun.lru import LruCache
from forerun.sandbox.disk_space import measure_free_space
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.command.share_lock import ShareLock

# Shares of the free bytes or inodes that a command had taken when the disk was full.
_OVERSIZED_SHARE = 3 / 4
_MIN_BLAMED_SHARE = 1 / 64  # If no other command of this worker ran, and it had claimed the whole disk.
_MIN_LIMITED_SHARE = 1 / 1024
_DECAY_FACTOR = 7 / 8  # For each success. Other steps of the job may need less.
_MAX_JOB_COUNT = 1000
_MAX_BLAMED_TASK_COUNT = 1000


@dataclass(eq=False)
class DiskClaim:
    """One execution's use of the disk. Pairs are bytes and inodes."""

    job_key: int
    task_id: str
    share: float = 0.0
    free_space: tuple[int, int] = (0, 0)  # When it started.
    has_overlapped: bool = False
    used_space: tuple[int, int] | None = None  # When the disk was full.
    is_over_quota: bool = False
    host_lock: ShareLock | None = None

    def record_usage(self, byte_count: int, inode_count: int, is_over_quota: bool) -> None:
        self.used_space, self.is_over_quota = (byte_count, inode_count), is_over_quota


class DiskShares:
    """The shares of all commands on a disk total at most 1. A job's share is 0 until one of them meets a full disk."""

    def __init__(self, cache: BlobCache) -> None:
        self._cache = cache
        self._path: Path = cache.directory.root
        self._job_shares: LruCache[int, float] = LruCache(_MAX_JOB_COUNT)
        self._blamed_tasks: LruCache[tuple[int, str], bool] = LruCache(_MAX_BLAMED_TASK_COUNT)
        self._claims: set[DiskClaim] = set()
        self._lock = asyncio.Lock()  # Admits in order of arrival.
        self._has_changed = asyncio.Event()

    async def acquire_claim(self, claim: DiskClaim) -> None:
        if self.get_share(claim):
            async with self._lock:
                while sum(each.share for each in self._claims) + self.get_share(claim) > 1:
                    self._has_changed.clear()
                    await self._has_changed.wait()
                claim.share, claim.host_lock = self.get_share(claim), ShareLock(self._path)
                await claim.host_lock.acquire_share(claim.share)
        claim.free_space = measure_free_space(self._path)
        self._claims.add(claim)
        for each in self._claims if len(self._claims) > 1 else ():
            each.has_overlapped = True

    def release_claim(self, claim: DiskClaim) -> None:
        if claim.host_lock is not None:
            claim.host_lock.release_share()
        self._claims.discard(claim)
        self._has_changed.set()

    def record_success(self, claim: DiskClaim) -> None:
        if share := self.get_share(claim) * _DECAY_FACTOR:
            self._job_shares[claim.job_key] = share if share >= _MIN_LIMITED_SHARE else 0.0

    def record_full_disk(self, claim: DiskClaim) -> bool:
        """Once the execution's files are deleted, return whether the error may count against its task."""
        if claim.used_space is None:
            return True
        capacities = map(max, claim.free_space, measure_free_space(self._path), self._cache.disk.get_required_space())
        share = max(used / max(capacity, 1) for used, capacity in zip(claim.used_space, capacities, strict=True))
        if claim.is_over_quota:  # The capacity is unknown, and smaller than the free space.
            share = max(share, _MIN_BLAMED_SHARE)
        was_alone = not claim.has_overlapped and (claim.share == 1 or claim.is_over_quota)
        if share >= (_MIN_BLAMED_SHARE if was_alone else _OVERSIZED_SHARE):
            self._blamed_tasks[claim.job_key, claim.task_id] = True  # It may still fit the whole disk.
            return True
        if share >= _MIN_LIMITED_SHARE:
            self._job_shares[claim.job_key] = min(max(2 * share, 2 * claim.share, self.get_share(claim)), 1)
        return False

    def is_blamed(self, claim: DiskClaim) -> bool:
        return bool(self._blamed_tasks.get((claim.job_key, claim.task_id)))

    def get_share(self, claim: DiskClaim) -> float:
        if self.is_blamed(claim):
            return 1.0
        return self._job_shares.get(claim.job_key) or 0.0
