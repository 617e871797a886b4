"""Measures and reserves a store's space for the cuts of all jobs, whose schedulers each see only their own."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from forerun.blobs.protocol import compute_copy_timeout_s
from forerun.sink.blob_protocol import ReleaseCutSpace, ReserveCutSpace, get_bucket_job_key
from forerun.store.cut_shares import MAX_SECONDARY_FRACTION, CutShares, CutUsage
from forerun.store.disk.index import BLOB_OVERHEAD_BYTES
from forerun.store.disk.storage import BlobStorage

_MEASUREMENT_LIFETIME_S = 1.0
_SPARE_MEASUREMENT_LIFETIME_S = 30.0  # While no limit is near. A measurement reads the index row of every cut.


class _Reservation(NamedTuple):
    size: int
    deadline: float


class CutSpace:
    """A request that fits the last measurement and the reservations costs no I/O. A refusal follows a new one."""

    def __init__(self, storage: BlobStorage, has_ended: Callable[[int], bool]) -> None:
        """has_ended takes a job's key."""
        self._storage = storage
        self._has_ended = has_ended
        self._reservations: dict[tuple[int, bytes], _Reservation] = {}  # By job key and digest, until the blob is here.
        self._usage = CutUsage(Counter(), 0, 0)
        self._measured_at = -math.inf
        self._shares = CutShares()
        self._lock = asyncio.Lock()

    async def reserve_space(self, request: ReserveCutSpace) -> bool:
        async with self._lock:
            key, sizes = request.job_key, {each: size + BLOB_OVERHEAD_BYTES for each, size in request.sizes.items()}
            is_current = time.monotonic() - self._measured_at < self._get_lifetime_s(sum(sizes.values()))
            if not (is_current and self._shares.is_allowed(self._usage, key, sum(sizes.values()), request.is_required)):
                self._release_blobs(key, list(sizes))
                await self._measure_space()
                sizes = {each: sizes[each] for each in await self._storage.find_missing_digests(None, sizes)}
                if sizes and not self._shares.is_allowed(self._usage, key, sum(sizes.values()), request.is_required):
                    self._storage.space.record_refusal()
                    byte_count, now = sum(sizes.values()), time.monotonic()
                    self._shares.record_refusal(self._usage, key, byte_count, request.is_required, now)
                    return False
            self._release_blobs(key, list(sizes))
            deadline = time.monotonic() + compute_copy_timeout_s(byte_count := sum(sizes.values()))
            self._reservations.update({(key, each): _Reservation(size, deadline) for each, size in sizes.items()})
            self._usage.job_bytes[key] += byte_count
            self._shares.record_admission(key)
            return True

    async def release_space(self, request: ReleaseCutSpace) -> None:
        async with self._lock:
            self._release_blobs(request.job_key, request.digests)

    def record_blocked_job(self, job_key: int) -> None:
        self._shares.record_blocked_job(job_key, time.monotonic())

    def _get_lifetime_s(self, byte_count: int) -> float:
        """No rule of CutShares refuses cuts that together fit MAX_SECONDARY_FRACTION of the free space."""
        max_bytes = MAX_SECONDARY_FRACTION * self._storage.space.get_unprotected_bytes()
        has_spare_space = self._usage.job_bytes.total() + byte_count <= max_bytes
        return _SPARE_MEASUREMENT_LIFETIME_S if has_spare_space else _MEASUREMENT_LIFETIME_S

    def _release_blobs(self, job_key: int, digests: list[bytes]) -> None:
        for digest in digests:
            if reservation := self._reservations.pop((job_key, digest), None):
                self._usage.job_bytes[job_key] -= reservation.size

    async def _measure_space(self) -> None:
        """A blob that arrives meanwhile counts twice, never not at all."""
        storage, now = self._storage, time.monotonic()
        missing = set(await storage.find_missing_digests(None, {digest for _, digest in self._reservations}))
        stored_bytes = Counter[int]()
        for bucket, byte_count in (await storage.count_retained_bytes()).items():
            if (key := get_bucket_job_key(bucket)) and not self._has_ended(key):
                stored_bytes[key] = byte_count
        await storage.space.measure_disk()
        self._reservations = {
            (key, digest): each
            for (key, digest), each in self._reservations.items()
            if digest in missing and each.deadline > now and not self._has_ended(key)
        }
        self._shares.expire_refusals(now)
        capacity_bytes = stored_bytes.total() + storage.space.get_usage().available_bytes
        optional_capacity_bytes = stored_bytes.total() + storage.space.get_unprotected_bytes()
        self._usage, self._measured_at = CutUsage(stored_bytes, capacity_bytes, optional_capacity_bytes), now
        for (key, _), reservation in self._reservations.items():
            self._usage.job_bytes[key] += reservation.size
