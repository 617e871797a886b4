"""Finds the blobs of a retained bucket that no log lists, and that no owner of a partition is going to log."""

from collections import defaultdict

from forerun.sink.blob_protocol import PublishBlobs, get_owning_bucket, get_result_bucket, get_retained_bucket
from forerun.sink.records import JobRecord
from forerun.sink.retained import RetainedBlobs, map_confirmations, map_eviction_markers
from forerun.store.catalog import Catalog
from forerun.store.disk.storage import BlobStorage


class AbandonedBlobs:
    """A restart forgets the owners. No missing blob is logged even then, because its entry pulls it again."""

    def __init__(self, storage: BlobStorage, catalog: Catalog) -> None:
        self._storage = storage
        self._catalog = catalog
        # By result bucket, and then by PublishBlobs.owner.
        self._published_digests: defaultdict[str, dict[tuple[int, int], set[bytes]]] = defaultdict(dict)

    def record_publication(self, request: PublishBlobs) -> None:
        """Must precede the pull."""
        if request.owner:
            digests_by_owner = self._published_digests[get_owning_bucket(request.bucket)]
            digests_by_owner.setdefault(request.owner, set()).update(request.sources)

    def forget_job(self, job: JobRecord) -> None:
        self._published_digests.pop(get_result_bucket(job), None)

    async def find_digests(self, job: JobRecord, retained: RetainedBlobs) -> set[bytes]:
        """The result is final only behind the fence of the retained bucket, with retained at the end of the logs."""
        bucket = get_result_bucket(job)
        digests = await self._storage.list_digests(get_retained_bucket(bucket)) - retained.partitions.keys()
        if digests:
            digests -= map_eviction_markers(job, retained.partitions).keys()
            digests -= map_confirmations(job, retained.partitions).keys()
            epochs = dict(enumerate(await self._catalog.list_epochs(job)))
            for (partition, epoch), published in self._published_digests.get(bucket, {}).items():
                if partition in epochs and epoch >= epochs[partition]:
                    digests -= published
        return digests
