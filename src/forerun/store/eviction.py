"""Evicts retained outputs that can be recomputed, as the last resort for a result that does not fit."""

import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable

from forerun.sink.blob_protocol import StoreFullError, get_result_bucket, get_retained_bucket, get_staging_bucket
from forerun.sink.records import JobRecord
from forerun.sink.retained import (
    BlobLoader,
    RetainedBlobFollower,
    build_confirmation,
    build_eviction_markers,
    map_confirmations,
    map_eviction_markers,
)
from forerun.store.abandoned_blobs import AbandonedBlobs
from forerun.store.catalog import MAX_PAGE_ENTRIES, Catalog
from forerun.store.disk.storage import BlobStorage

logger = logging.getLogger(__name__)

_MAX_OVERHEAD_BYTES = 4096  # A blob's padding to a whole block.

BlobEvictor = Callable[[JobRecord, RetainedBlobFollower, set[bytes]], Awaitable[None]]


class EvictionMarkers:
    """A store has a blob's marker from its eviction until it holds the blob again.

    It adds a *confirmation* once it has seen that no majority lacks the marker. That outlasts the other stores' disks.
    """

    def __init__(self, storage: BlobStorage) -> None:
        self._storage = storage
        self._marked_digests: defaultdict[str, set[bytes]] = defaultdict(set)  # By result bucket.
        self._unconfirmed: dict[JobRecord, set[bytes]] = {}

    async def find_marked(self, job: JobRecord, digests: Iterable[bytes]) -> set[bytes]:
        """Return those of digests whose marker this store has."""
        bucket, markers = get_result_bucket(job), map_eviction_markers(job, digests)
        absent_markers = await self._storage.find_missing_digests(get_retained_bucket(bucket), markers)
        if marked := {markers[key] for key in markers.keys() - absent_markers}:
            self._add_marked(job, marked)
        return marked

    async def replace_blobs(self, job: JobRecord, digests: Collection[bytes]) -> None:
        """Replace blobs by their markers. If those fit only after the deletion, a crash in between reports a loss."""
        bucket = get_result_bucket(job)
        markers = build_eviction_markers(job, digests)
        self._add_marked(job, digests)
        try:
            await self._storage.write_into_reserve(get_retained_bucket(bucket), markers)
        except StoreFullError:
            await self._delete_blobs(bucket, digests)
            await self._storage.write_into_reserve(get_retained_bucket(bucket), markers, may_exhaust_reserve=True)
        else:
            await self._delete_blobs(bucket, digests)

    def has_markers(self, job: JobRecord) -> bool:
        return bool(self._marked_digests.get(get_result_bucket(job)))

    async def delete_stale_markers(self, job: JobRecord) -> None:
        """Delete the markers of present blobs, which would hide their loss. replace_blobs must not be in progress."""
        bucket = get_result_bucket(job)
        marked = self._marked_digests[bucket].copy()
        if present := marked.difference(await self._storage.find_missing_digests(get_retained_bucket(bucket), marked)):
            await self._delete_blobs(bucket, map_eviction_markers(job, present) | map_confirmations(job, present))
            self._marked_digests[bucket] -= present

    def list_unconfirmed_jobs(self) -> list[JobRecord]:
        return list(self._unconfirmed)

    async def find_unconfirmed(self, job: JobRecord) -> set[bytes]:
        """Return the known digests with a marker but no confirmation here. replace_blobs must not be in progress."""
        digests = self._unconfirmed.get(job, set()).copy()
        confirmations = map_confirmations(job, await self.find_marked(job, digests))
        absent = await self._storage.find_missing_digests(get_retained_bucket(get_result_bucket(job)), confirmations)
        unconfirmed = {confirmations[key] for key in absent}
        if remaining := (self._unconfirmed.pop(job, set()) - digests) | unconfirmed:
            self._unconfirmed[job] = remaining
        return unconfirmed

    async def write_confirmations(self, job: JobRecord, digests: Iterable[bytes]) -> None:
        """Skips those of digests whose marker is gone. Evicts nothing, so the caller checks the space."""
        confirmations = map_confirmations(job, await self.find_marked(job, digests))
        if blobs := {key: build_confirmation(job, digest) for key, digest in confirmations.items()}:
            bucket = get_retained_bucket(get_result_bucket(job))
            await self._storage.write_into_reserve(bucket, blobs, may_exhaust_reserve=True)

    def forget_bucket(self, result_bucket: str) -> None:
        self._marked_digests.pop(result_bucket, None)

    def _add_marked(self, job: JobRecord, digests: Collection[bytes]) -> None:
        self._marked_digests[get_result_bucket(job)].update(digests)
        self._unconfirmed.setdefault(job, set()).update(digests)

    async def _delete_blobs(self, result_bucket: str, digests: Collection[bytes]) -> None:
        for bucket in (get_retained_bucket(result_bucket), get_staging_bucket(result_bucket)):
            await self._storage.delete_blobs(bucket, set(digests))


async def evict_retained_blobs(
    storage: BlobStorage,
    catalog: Catalog,
    abandoned: AbandonedBlobs,
    read_blobs: BlobLoader,
    evict_blobs: BlobEvictor,
    shortage_bytes: int,
    is_result: bool,
) -> bool:
    """Free shortage_bytes, from ended jobs first. Evicts nothing if all evictable blobs together are too small.

    Only a result evicts the blobs of running jobs. Returns whether a blob was deleted.
    """
    buckets, candidates = set(await storage.list_buckets()), []
    freeable_bytes = 0
    for job in sorted(await catalog.list_jobs(), key=lambda job: (job.state == "running", job.key)):
        bucket = get_result_bucket(job)
        retained_buckets = buckets & {get_retained_bucket(bucket), get_staging_bucket(bucket)}
        if not retained_buckets or (job.state == "running" and not is_result):
            continue
        retained = RetainedBlobFollower(catalog.read_logs, read_blobs, MAX_PAGE_ENTRIES)
        if await retained.apply_new_entries(job):
            digests = retained.list_evictable() + sorted(await abandoned.find_digests(job, retained))
            sizes = await storage.find_sizes(get_retained_bucket(bucket), digests)
            candidates.append((job, retained, {digest: sizes[digest] for digest in digests if digest in sizes}))
            freeable_bytes += sum(sizes.values()) + _MAX_OVERHEAD_BYTES * len(sizes)
            for name in retained_buckets if sizes else ():
                freeable_bytes += await storage.count_unused_pack_bytes(name)
    if shortage_bytes > freeable_bytes:
        return False
    deleted_count = storage.deleted_count
    for job, retained, sizes in candidates:
        selected = set()
        while sizes and shortage_bytes > 0:  # Abandoned ones, then in reverse log order, as on the other stores.
            digest, size = sizes.popitem()
            selected.add(digest)
            shortage_bytes -= size
        if selected:
            logger.warning("evicting %d retained blobs of job %r for a write that does not fit", len(selected), job.id)
            await evict_blobs(job, retained, selected)
    return storage.deleted_count > deleted_count
