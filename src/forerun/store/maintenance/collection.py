"""Deletes the blobs of deleted jobs. The absence of a job's record never deletes the last link to a blob."""

import logging
import math
import time

from forerun.concurrency import run_for_each
from forerun.sink.blob_protocol import (
    get_owning_bucket,
    get_parent_bucket,
    get_result_bucket,
    get_staging_bucket,
    get_submission_bucket,
    is_result_bucket,
)
from forerun.store.catalog import Catalog
from forerun.store.disk.storage import BlobStorage
from forerun.store.holds import HeldKeys
from forerun.store.maintenance.fence import Fence
from forerun.store.replica import Replica

logger = logging.getLogger(__name__)

# Until then an interrupted upload can be resumed. The fence, not this timeout, provides the safety.
ABANDONED_UPLOAD_TIMEOUT_S = 6 * 3600.0
_CONCURRENT_REVOCATIONS = 8


class Collector:
    """A result bucket is deleted when its job has a tombstone, or is only in a history that was set aside.

    Its retained bucket is deleted with it, or when the job is final. A staging bucket is deleted then too, or with
    its submission bucket.

    A store creates the result bucket of every job that it sees, and a submission bucket outlives its result buckets.
    One that has neither a result bucket nor a tombstone holds an upload that is not a job. It stays while its client
    holds it, and afterwards until it expires, its space is needed or a job has linked its blobs.
    """

    def __init__(self, replica: Replica, storage: BlobStorage, catalog: Catalog, fence: Fence) -> None:
        self._replica = replica
        self._storage = storage
        self._catalog = catalog
        self._fence = fence
        self._tombstone_times: dict[str, float] = {}  # By bucket: when this process first saw its latest tombstone.
        self._held_buckets = HeldKeys()
        self._hold_times: dict[str, float] = {}  # By bucket: when its latest hold began.
        self._release_times: dict[str, float] = {}  # By bucket: when an append last linked its blobs into a job.
        self._unreferenced_buckets: set[str] = set()
        self._has_unexpired_uploads = False
        self._checked_bucket_count: int | None = None  # created_bucket_count at the last pass, if it found no garbage.
        self._clean_bucket_count: int | None = None  # The same, if that pass left no upload either.

    async def hold_bucket(self, bucket: str) -> None:
        """Keep a submission bucket until cancelled."""
        self._hold_times[bucket] = time.monotonic()
        await self._held_buckets.hold_key(bucket)

    def release_bucket(self, bucket: str) -> None:
        """Let the upload of an append expire once it is no longer held."""
        self._release_times[bucket] = time.monotonic()

    def has_reclaimable_buckets(self) -> bool:
        """Return whether uploads or garbage may take space. After a refusal for space, only held uploads remain."""
        return bool(self._held_buckets) or self._clean_bucket_count != self._storage.created_bucket_count

    def is_collection_due(self) -> bool:
        """Return whether collect_buckets could find garbage without a new tombstone."""
        has_new_buckets = self._checked_bucket_count != self._storage.created_bucket_count
        return has_new_buckets or any(map(self._has_expired, self._unreferenced_buckets))

    async def collect_buckets(self) -> None:
        self._checked_bucket_count, bucket_count = None, self._storage.created_bucket_count
        tombstones, now = await self._catalog.list_tombstones(), time.monotonic()
        # Only the current ones count, because the store may have set another history aside.
        times = {bucket: self._tombstone_times.get(bucket, now) for bucket in map(get_result_bucket, tombstones)}
        self._tombstone_times = times | {get_parent_bucket(bucket): seen_at for bucket, seen_at in times.items()}
        if not (garbage := await self._find_garbage()):
            self._checked_bucket_count = bucket_count
            self._clean_bucket_count = None if self._has_unexpired_uploads else bucket_count
            return
        self._clean_bucket_count = None
        # A write that began before the fence can no longer commit with this store's acknowledgement, and a later one
        # updates the use time of its bucket. What is garbage below thus stays garbage.
        fenced_at = time.monotonic()
        # The other buckets belong to jobs that accept no further entry.
        uploads = [bucket for bucket in garbage if not is_result_bucket(bucket)]
        await run_for_each(self._fence.revoke_acknowledgements, uploads, _CONCURRENT_REVOCATIONS)
        for bucket in garbage & await self._find_garbage():
            is_held = get_owning_bucket(bucket) in self._held_buckets
            if not is_held and await self._replica.delete_bucket(bucket, unused_since=fenced_at):
                self._hold_times.pop(bucket, None)
                logger.info("deleted the blobs of bucket %s", bucket)

    async def _find_garbage(self) -> set[str]:
        listed_at, buckets = time.monotonic(), set(await self._storage.list_buckets())
        self._release_times = {key: at for key, at in self._release_times.items() if key in buckets or at >= listed_at}
        staging = {bucket for bucket in buckets if bucket == get_staging_bucket(bucket)}
        result_buckets = {bucket for bucket in buckets - staging if bucket != get_parent_bucket(bucket)}
        garbage = {bucket for bucket in result_buckets if get_owning_bucket(bucket) in self._tombstone_times}
        if set_aside := result_buckets & await self._storage.list_set_aside_buckets():
            current = set(map(get_result_bucket, await self._catalog.list_jobs()))
            garbage |= {bucket for bucket in set_aside if get_owning_bucket(bucket) not in current}
        if retained := {bucket for bucket in buckets if bucket != get_owning_bucket(bucket)}:
            final = {get_result_bucket(job) for job in await self._catalog.list_jobs() if job.is_final}
            garbage |= {bucket for bucket in retained if get_owning_bucket(bucket) in final}
            garbage |= staging.intersection(map(get_staging_bucket, final))
        self._unreferenced_buckets = set(map(get_parent_bucket, buckets - garbage)) - set(
            map(get_parent_bucket, result_buckets - garbage)
        )
        expired = set(filter(self._has_expired, self._unreferenced_buckets))
        self._has_unexpired_uploads = expired != self._unreferenced_buckets
        if expired:
            expired -= {get_submission_bucket(job.id, job.bucket_key) for job in await self._catalog.list_jobs()}
        return garbage | (buckets & {*expired, *map(get_staging_bucket, expired)})

    def _has_expired(self, bucket: str) -> bool:
        if bucket in self._held_buckets:
            return False
        ended_at = max(self._tombstone_times.get(bucket, -math.inf), self._release_times.get(bucket, -math.inf))
        needed_at = max(ended_at, self._storage.space.refused_at)
        idle_s = time.monotonic() - self._replica.get_use_time(bucket)
        return needed_at > self._hold_times.get(bucket, -math.inf) or idle_s > ABANDONED_UPLOAD_TIMEOUT_S
