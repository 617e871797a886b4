"""Limits the retained outputs of all jobs together, whose schedulers each see only their own."""

import asyncio
import time

from forerun.blobs.protocol import compute_copy_timeout_s
from forerun.sink.blob_protocol import MAX_RETAINED_FRACTION, ReserveRetainedSpace
from forerun.store.disk.storage import BlobStorage


class RetentionSpace:
    def __init__(self, storage: BlobStorage) -> None:
        self._storage = storage
        self._reservations: dict[bytes, tuple[int, float]] = {}  # The size and deadline of each blob that is to arrive.
        self._lock = asyncio.Lock()

    async def reserve_space(self, request: ReserveRetainedSpace) -> bool:
        async with self._lock:
            storage, now = self._storage, time.monotonic()
            missing = set(await storage.find_missing_digests(None, {*request.sizes, *self._reservations}))
            reserved = {key: each for key, each in self._reservations.items() if key in missing and each[1] > now}
            self._reservations = reserved
            deadline = now + compute_copy_timeout_s(sum(request.sizes.values()))
            if not (added := {key: (size, deadline) for key, size in request.sizes.items() if key in missing}):
                return True
            retained_bytes = await storage.count_retained_bytes()
            await storage.space.measure_disk()
            max_bytes = MAX_RETAINED_FRACTION * (storage.space.get_usage().available_bytes + retained_bytes)
            max_bytes = min(max_bytes - retained_bytes, storage.space.get_unprotected_bytes())
            if has_space := sum(size for size, _ in (reserved | added).values()) <= max_bytes:
                self._reservations = reserved | added
            return has_space
