"""Deletes the stored inputs and published files of a job that keeps only its logs."""

from msgspec.structs import replace

from forerun.sink.blob_protocol import get_parent_bucket, get_result_bucket, is_result_bucket
from forerun.sink.records import JobRecord
from forerun.store.catalog import Catalog
from forerun.store.disk.storage import BlobStorage
from forerun.store.maintenance.fence import Fence
from forerun.store.maintenance.references import ReferenceCursor
from forerun.store.replica import Replica


class ExpiredFiles:
    def __init__(self, replica: Replica, storage: BlobStorage, catalog: Catalog, fence: Fence) -> None:
        self._replica = replica
        self._storage = storage
        self._catalog = catalog
        self._fence = fence

    async def delete_files(self, job: JobRecord, sealed_digests: list[bytes], lost_digests: set[bytes]) -> None:
        """Delete what job referred to only before its files expired. The Collector deletes its cuts.

        lost_digests are the blobs that no store has. If this store lacks another list, this raises an error.
        """
        expired = await self._list_references(replace(job, has_expired_files=False), sealed_digests, lost_digests)
        kept = await self._list_references(job, sealed_digests, lost_digests)
        for bucket in await self._list_buckets(job):
            digests = await self._storage.list_digests(bucket) - kept
            if is_result_bucket(bucket) or lost_digests:  # Otherwise the lists that appends have superseded go too.
                digests &= expired
            if digests:
                async with self._replica.open_bucket(bucket), self._fence.fence_blobs(bucket, digests):
                    # A later job with the same id can have the same submission bucket, but not while this one exists.
                    if job in await self._catalog.list_jobs():
                        await self._storage.delete_blobs(bucket, digests)

    async def free_space(self, job: JobRecord) -> bool:
        """Return whether the packs of job no longer hold the space of its deleted files."""
        return all([await self._storage.compact_bucket(bucket) for bucket in await self._list_buckets(job)])

    async def _list_buckets(self, job: JobRecord) -> list[str]:
        result_bucket = get_result_bucket(job)
        return await self._storage.select_existing_buckets([result_bucket, get_parent_bucket(result_bucket)])

    async def _list_references(self, job: JobRecord, sealed_digests: list[bytes], lost: set[bytes]) -> set[bytes]:
        references: set[bytes] = set()

        async def add_references(bucket: str, digests: list[bytes]) -> set[bytes]:
            references.update(digests)
            return lost.intersection(digests)

        cursor = ReferenceCursor(self._catalog, self._replica.read_blobs)
        await cursor.visit_new_references(job, sealed_digests, add_references)
        return references
