"""Deletes the retained blobs that the logs have freed."""

from forerun.sink.blob_protocol import get_result_bucket, get_retained_bucket, get_staging_bucket
from forerun.sink.records import JobRecord
from forerun.sink.retained import RetainedBlobFollower
from forerun.store.disk.storage import BlobStorage
from forerun.store.holds import HeldKeys
from forerun.store.maintenance.fence import Fence
from forerun.store.replica import Replica


class FreedBlobs:
    def __init__(self, replica: Replica, storage: BlobStorage, fence: Fence) -> None:
        self._pending = replica.pending_acknowledgements
        self._storage = storage
        self._fence = fence
        self._held_buckets = HeldKeys()  # By result bucket.

    async def hold_bucket(self, bucket: str) -> None:
        """Keep the freed blobs of a result bucket's job until cancelled, unless their space is needed."""
        await self._held_buckets.hold_key(bucket)

    def is_held(self, bucket: str) -> bool:
        return bucket in self._held_buckets

    async def delete_blobs(self, job: JobRecord, retained: RetainedBlobFollower) -> None:
        """Bring retained up to date, and delete its freed_digests, apart from those that a commit may retain again."""
        bucket, storage = get_result_bucket(job), self._storage
        if job.state == "running" and bucket in self._held_buckets and not storage.space.has_recent_refusal:
            return
        buckets = await storage.select_existing_buckets([get_retained_bucket(bucket), get_staging_bucket(bucket)])
        if not (buckets and await retained.apply_new_entries(job)):
            return
        freed = retained.freed_digests.copy()
        if present := freed.difference(await storage.find_missing_digests(get_retained_bucket(bucket), freed)):
            for name in buckets:
                async with storage.lock_bucket(name):
                    if name == get_staging_bucket(bucket):  # A restore that replaces job may rely on it.
                        await self._fence.revoke_acknowledgements(name)
                        if not await retained.apply_new_entries(job):
                            return
                    # An entry that retained has not applied has no acknowledgement of this store, or a pending one.
                    self._pending.remove_logged(bucket, retained.log_lengths)
                    deleted = self._pending.select_uncovered(bucket, present & retained.freed_digests)
                    if deleted:
                        await storage.delete_blobs(name, deleted)
                freed -= present - deleted
        retained.freed_digests -= freed
