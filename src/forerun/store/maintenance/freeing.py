"""Deletes the retained blobs that the logs have freed."""

from forerun.sink.blob_protocol import get_result_bucket, get_retained_bucket, get_staging_bucket
from forerun.sink.records import JobRecord
from forerun.sink.retained import RetainedBlobFollower
from forerun.store.disk.storage import BlobStorage
from forerun.store.holds import HeldKeys
from forerun.store.maintenance.fence import Fence


class FreedBlobs:
    def __init__(self, storage: BlobStorage, fence: Fence) -> None:
        self._storage = storage
        self._fence = fence
        self._held_buckets = HeldKeys()  # By result bucket.

    async def hold_bucket(self, bucket: str) -> None:
        """Keep the freed blobs of a result bucket's job until cancelled, unless their space is needed."""
        await self._held_buckets.hold_key(bucket)

    def is_held(self, bucket: str) -> bool:
        return bucket in self._held_buckets

    async def delete_blobs(self, job: JobRecord, retained: RetainedBlobFollower) -> None:
        """Bring retained up to date, and delete its freed_digests."""
        bucket, storage = get_result_bucket(job), self._storage
        if job.state == "running" and bucket in self._held_buckets and not storage.space.has_recent_refusal:
            return
        buckets = await storage.select_existing_buckets([get_retained_bucket(bucket), get_staging_bucket(bucket)])
        if not (buckets and await retained.apply_new_entries(job)):
            return
        freed = retained.freed_digests.copy()
        if present := freed.difference(await storage.find_missing_digests(get_retained_bucket(bucket), freed)):
            async with self._fence.fence_bucket(get_retained_bucket(bucket)):
                if not await retained.apply_new_entries(job):
                    return
                for name in buckets:
                    await storage.delete_blobs(name, present & retained.freed_digests)
        retained.freed_digests -= freed
