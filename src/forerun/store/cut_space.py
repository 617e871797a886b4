"""Shares a store's space among the cuts of all jobs, whose schedulers each see only their own.

No cut is ever evicted, so jobs that filled the disk together would wait for each other. journal/cut-space.md has the
reasons for the rules.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from forerun.blobs.protocol import compute_copy_timeout_s
from forerun.sink.blob_protocol import ReleaseCutSpace, ReserveCutSpace, get_bucket_job_key
from forerun.store.disk.index import BLOB_OVERHEAD_BYTES
from forerun.store.disk.storage import BlobStorage
from forerun.store.maintenance.unlogged import UNLOGGED_TIMEOUT_S
from forerun.store.space import REFUSAL_LIFETIME_S

# Of the space that the cuts of running jobs have and could take:
MAX_OPTIONAL_FRACTION = 0.5  # For all of them, after an optional one.
MAX_SECONDARY_FRACTION = 0.25  # For those of all jobs but the one with the most.
STALL_TIMEOUT_S = 2 * UNLOGGED_TIMEOUT_S  # By then, the store has deleted what was freed or never logged.
_MEASUREMENT_LIFETIME_S = 1.0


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
        self._job_bytes = Counter[int]()  # Stored and reserved, by the key of a running job.
        self._capacity_bytes = 0  # The stored part of those, and the available space.
        self._optional_capacity_bytes = 0  # Less the checkpoints that may be only copies.
        self._measured_at = -math.inf
        # By job key: the first and last of the consecutive times at which it lacked space that no rule withheld.
        self._blocked_times: dict[int, tuple[float, float]] = {}
        self._lock = asyncio.Lock()

    async def reserve_space(self, request: ReserveCutSpace) -> bool:
        async with self._lock:
            key, sizes = request.job_key, {each: size + BLOB_OVERHEAD_BYTES for each, size in request.sizes.items()}
            is_current = time.monotonic() - self._measured_at < _MEASUREMENT_LIFETIME_S
            if not (is_current and self._is_allowed(key, sum(sizes.values()), request.is_required)):
                self._release_blobs(key, list(sizes))
                await self._measure_space()
                sizes = {each: sizes[each] for each in await self._storage.find_missing_digests(None, sizes)}
                if sizes and not self._is_allowed(key, sum(sizes.values()), request.is_required):
                    self._storage.space.record_refusal()
                    if request.is_required and self._job_bytes.total() + sum(sizes.values()) > self._capacity_bytes:
                        self.record_blocked_job(key)
                    return False
            self._release_blobs(key, list(sizes))
            deadline = time.monotonic() + compute_copy_timeout_s(byte_count := sum(sizes.values()))
            self._reservations.update({(key, each): _Reservation(size, deadline) for each, size in sizes.items()})
            self._job_bytes[key] += byte_count
            self._blocked_times.pop(key, None)
            return True

    async def release_space(self, request: ReleaseCutSpace) -> None:
        async with self._lock:
            self._release_blobs(request.job_key, request.digests)

    def record_blocked_job(self, job_key: int) -> None:
        now = time.monotonic()
        first_time, last_time = self._blocked_times.get(job_key, (now, now))
        self._blocked_times[job_key] = (first_time if now - last_time < REFUSAL_LIFETIME_S else now), now

    def _is_stalled(self, job_key: int) -> bool:
        """Return whether the job needs more space in any case, so that no other job has to leave it any."""
        first_time, last_time = self._blocked_times.get(job_key, (0, 0))
        return last_time - first_time >= STALL_TIMEOUT_S

    def _release_blobs(self, job_key: int, digests: list[bytes]) -> None:
        for digest in digests:
            if reservation := self._reservations.pop((job_key, digest), None):
                self._job_bytes[job_key] -= reservation.size

    def _is_allowed(self, job_key: int, byte_count: int, is_required: bool) -> bool:
        job_bytes = self._job_bytes.copy()
        job_bytes[job_key] += byte_count
        max_bytes = min(MAX_OPTIONAL_FRACTION * self._capacity_bytes, self._optional_capacity_bytes)
        if job_bytes.total() > (self._capacity_bytes if is_required else max_bytes):
            return False
        others = [count for key, count in job_bytes.items() if key != job_key and not self._is_stalled(key)]
        if self._job_bytes[job_key] >= max(others, default=0):
            return True
        secondary_bytes = sum(sorted([*others, job_bytes[job_key]])[:-1])
        return secondary_bytes <= MAX_SECONDARY_FRACTION * self._capacity_bytes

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
        self._blocked_times = {key: at for key, at in self._blocked_times.items() if now - at[1] < REFUSAL_LIFETIME_S}
        self._capacity_bytes = stored_bytes.total() + storage.space.get_usage().available_bytes
        self._optional_capacity_bytes = stored_bytes.total() + storage.space.get_unprotected_bytes()
        self._job_bytes, self._measured_at = stored_bytes, now
        for (key, _), reservation in self._reservations.items():
            self._job_bytes[key] += reservation.size
