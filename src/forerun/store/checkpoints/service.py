"""Pulls checkpoints from workers, serves them together with the sink's blobs, and deletes those of ended jobs."""

import asyncio
import logging
from array import array
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from forerun.atomic import sync_existing_paths
from forerun.blobs.client import BlobClient
from forerun.blobs.directory import BlobDirectory
from forerun.blobs.files import DiskFullError, run_disk_io
from forerun.blobs.protocol import CHUNK_BYTES, SLOW_READ_S, BlobEntry
from forerun.blobs.reads import list_hanging_paths
from forerun.blobs.server import BlobSource
from forerun.concurrency import run_for_each, split_batches
from forerun.errors import BlobUnavailableError, ForerunError
from forerun.messages.checkpoints import CheckpointOwner, HeldCheckpoints, SyncCheckpoints
from forerun.sink.objects.names import MIN_OBJECT_BYTES, parse_name
from forerun.store.catalog import Catalog
from forerun.store.checkpoints.cache import CheckpointCache
from forerun.store.checkpoints.owners import OwnerEpochs
from forerun.store.disk.reader import HANG_TIMEOUT_S
from forerun.store.disk.window import WINDOW_BYTES, WriteWindow

logger = logging.getLogger(__name__)

COLLECTION_INTERVAL_S = 2.0
MAX_JOB_CHECKPOINTS = 1 << 20  # On one store. Keeps a listing near 8 MiB, and with it the ids that a request drops.
_BLOCK_BYTES = 4096  # For admission. The cache measures the files that have arrived.
_FILES_PER_WRITE = 16  # Each takes a flush, for which other writers may wait.
_MIN_WRITE_BYTES = WINDOW_BYTES // 16  # As the window counts it. Each write holds a thread that the records may need.
_CONCURRENT_PULLS = 8  # For each request. A pull of outputs has four times as many, and so most of the bandwidth.
_BUCKET_FREE_BYTES = 1 << 60

# Takes a job's key, and a blob's digest, size and sources. Returns the name of its object, or None after a failure.
ObjectWriter = Callable[[int, bytes, int, Sequence[str]], Awaitable[str | None]]


class _FlushingTarget:
    """Implements BlobTarget for a directory, within the store's window."""

    def __init__(self, directory: BlobDirectory, window: WriteWindow) -> None:
        self.temporary_directory = directory.temporary_directory
        self.install_file = directory.install_file
        self._directory = directory
        self._window = window

    async def write_blobs(self, blobs: Mapping[bytes, bytes]) -> None:
        for batch in map(dict, split_batches(blobs.items(), _FILES_PER_WRITE)):
            async with self._window.admit_write(max(sum(map(len, batch.values())), _MIN_WRITE_BYTES)):
                await self._directory.write_blobs(batch)
                await run_disk_io(sync_existing_paths, map(self._directory.get_path, batch))


class CheckpointService:
    """Implements BlobSource: a blob that sink_blobs lacks is read from the checkpoints."""

    def __init__(
        self,
        root: Path,
        sink_blobs: BlobSource,
        worker_client: BlobClient,
        window: WriteWindow,
        get_allowance: Callable[[], int],
        get_reserve_bytes: Callable[[], int] = lambda: 0,
        is_owner_replaced: Callable[[int, CheckpointOwner], bool] = lambda job_key, owner: False,
    ) -> None:
        self.cache = CheckpointCache(root)
        self.write_object: ObjectWriter | None = None  # Set if the cluster has a bucket.
        self._owners = OwnerEpochs(is_owner_replaced)
        self._sink_blobs = sink_blobs
        self._worker_client = worker_client
        self._window = window
        self._get_allowance = get_allowance
        self._get_reserve_bytes = get_reserve_bytes
        self._arriving_bytes = 0
        self._arriving_digests: Counter[bytes] = Counter()  # Of objects.
        self._lost_digests: set[bytes] = set()  # Reading threads add to it.
        self._suspect_digests: set[bytes] = set()  # Likewise. They had a read error.

    def close(self) -> None:
        self._worker_client.close()

    async def sync_checkpoints(self, request: SyncCheckpoints) -> HeldCheckpoints:
        cache, free_bytes = self.cache, 0
        try:
            await cache.restore_checkpoints()
            lost_digests, self._lost_digests = self._lost_digests, set()
            if lost_digests:
                await cache.drop_blobs(lost_digests.copy())
            await cache.drop_checkpoints(request.job_key, self._owners.select_dropped(request))
            async with self._move_into_bucket(request) as remainder:
                await self._add_checkpoints(remainder)
            if self._count_free_entries(request.job_key):
                free_bytes = self._count_free_bytes(request.job_key)
                free_bytes = _BUCKET_FREE_BYTES if self.write_object and free_bytes > 0 else free_bytes
        except (OSError, DiskFullError) as error:
            logger.warning("cannot write checkpoints: %s", error)
        attempt_ids = array("q", cache.list_readable_attempts(request.job_key)).tobytes()
        available_bytes = self._get_allowance() + cache.size_bytes
        return HeldCheckpoints(
            attempt_ids, max(free_bytes, 0), available_bytes, reserve_bytes=self._get_reserve_bytes()
        )

    def is_object_needed(self, name: str) -> bool:
        digest = parse_name(name).digest
        return not self.cache.is_restored or digest in self._arriving_digests or name in self.cache.list_objects(digest)

    @asynccontextmanager
    async def _move_into_bucket(self, request: SyncCheckpoints) -> AsyncIterator[SyncCheckpoints]:
        """Yield request with objects for its large blobs, and without the checkpoints for which that has failed."""
        if (write_object := self.write_object) is None:
            yield request
            return
        large_blobs = {
            digest: (size, each.sources)
            for each in request.added
            for digest, size in each.sizes.items()
            if size >= MIN_OBJECT_BYTES
        }
        names = {}

        async def write_blob(digest: bytes) -> None:
            if name := await write_object(request.job_key, digest, *large_blobs[digest]):
                names[digest] = name

        self._arriving_digests.update(large_blobs.keys())
        try:
            await run_for_each(write_blob, large_blobs, _CONCURRENT_PULLS)
            added = [
                replace(
                    each,
                    sizes={digest: size for digest, size in each.sizes.items() if digest not in large_blobs},
                    objects=[names[digest] for digest in each.sizes if digest in large_blobs],
                )
                for each in request.added
                if all(digest in names for digest in each.sizes if digest in large_blobs)
            ]
            yield replace(request, added=added)
        finally:
            self._arriving_digests -= Counter(large_blobs.keys())

    async def collect_continuously(self, catalog: Catalog) -> NoReturn:
        """A failed or cancelled job keeps its checkpoints for `retry`, until their space is needed."""
        cache = self.cache
        while True:
            with suppress(ForerunError, OSError):
                await cache.restore_checkpoints()
                if (job_keys := list(cache.jobs)) or self._owners:
                    jobs = {job.key: job for job in await catalog.list_jobs()}
                    cache.set_running_jobs(running_keys := {key for key, job in jobs.items() if job.state == "running"})
                    self._owners.keep_jobs(running_keys)
                    deleted_keys = {job.key for job in await catalog.list_tombstones()}
                    for key in job_keys:
                        if key in deleted_keys or (key in jobs and jobs[key].is_final):
                            await cache.drop_checkpoints(key, list(cache.jobs.get(key, ())))
                    await cache.evict_bytes(-self._get_allowance(), keeps_only_copies=True)
                await self._recheck_suspect_blobs()
            await asyncio.sleep(COLLECTION_INTERVAL_S)

    def read_entries(self, digests: list[bytes]) -> list[BlobEntry]:
        entries, directory = self._sink_blobs.read_entries(digests), self.cache.directory
        if directory is None:
            return entries
        byte_count = 0
        for index, digest in enumerate(digests[: len(entries)]):
            if entries[index] is None and digest in self.cache.sizes and not _is_hanging(directory, digest):
                (entries[index],) = directory.read_entries([digest])
                if entries[index] is None:
                    self._record_failed_read(directory, digest)
            if isinstance(entry := entries[index], bytes) and (byte_count := byte_count + len(entry)) >= CHUNK_BYTES:
                return entries[: index + 1]
        return entries

    def read_chunk(self, digest: bytes, offset: int) -> bytes | None:
        chunk, directory = self._sink_blobs.read_chunk(digest, offset), self.cache.directory
        if chunk is None and directory and digest in self.cache.sizes and not _is_hanging(directory, digest):
            chunk = directory.read_chunk(digest, offset)
            if chunk is None:
                self._record_failed_read(directory, digest)
        return chunk

    async def verify_blob(self, digest: bytes) -> bool:
        if await self._sink_blobs.verify_blob(digest):
            return True
        if self.cache.directory and digest in self.cache.sizes:
            if await self.cache.directory.verify_blob(digest):
                return True
            await run_disk_io(self._record_failed_read, self.cache.directory, digest)
        return False

    def _record_failed_read(self, directory: BlobDirectory, digest: bytes) -> None:
        (self._lost_digests if directory.is_deleted(digest) else self._suspect_digests).add(digest)

    async def _recheck_suspect_blobs(self) -> None:
        """While a read error repeats, the blob's checkpoints are not listed, so that they are copied again."""
        cache = self.cache
        for digest in self._suspect_digests.copy():
            if digest in cache.sizes and not await self.verify_blob(digest):
                cache.unreadable_digests.add(digest)
            else:
                self._suspect_digests.remove(digest)
                cache.unreadable_digests.discard(digest)

    def _count_free_entries(self, job_key: int) -> int:
        return max(MAX_JOB_CHECKPOINTS - len(self.cache.jobs.get(job_key, ())), 0)

    def _count_free_bytes(self, job_key: int) -> int:
        return self._get_allowance() - self._arriving_bytes + self.cache.estimate_evictable_bytes(job_key)

    async def _add_checkpoints(self, request: SyncCheckpoints) -> None:
        free_bytes, byte_count, admitted = self._count_free_bytes(request.job_key), 0, []
        for checkpoint in request.added[: self._count_free_entries(request.job_key)]:
            size = sum(-(-each // _BLOCK_BYTES) * _BLOCK_BYTES for each in checkpoint.sizes.values())
            if byte_count + size <= free_bytes:
                admitted.append(checkpoint)
                byte_count += size
        if admitted:
            self._arriving_bytes += byte_count
            try:
                if (shortage_bytes := self._arriving_bytes - self._get_allowance()) > 0:
                    await self.cache.evict_bytes(shortage_bytes, keeps_only_copies=True)
                if byte_count <= self._get_allowance():
                    await self.cache.add_checkpoints(request.job_key, admitted, self._fetch_blobs)
            finally:
                self._arriving_bytes -= byte_count

    async def _fetch_blobs(self, sources: dict[bytes, list[str]], directory: BlobDirectory) -> set[bytes]:
        """Each round asks a worker once, for all blobs of which it is the next source."""
        missing, target = set(sources), _FlushingTarget(directory, self._window)
        untried = {digest: self._worker_client.rank_sources(addresses) for digest, addresses in sources.items()}

        async def fetch_from_worker(batch: tuple[str, list[bytes]]) -> None:
            address, digests = batch
            missing.difference_update(digests)
            try:
                await self._worker_client.copy_blobs(digests, [address], target, True, self._window.write_chunks)
            except BlobUnavailableError as error:
                missing.update(error.digests)

        while fetchable := [digest for digest in missing if untried[digest]]:
            batches = defaultdict(list)
            for digest in fetchable:
                batches[untried[digest].pop(0)].append(digest)
            await run_for_each(fetch_from_worker, batches.items(), _CONCURRENT_PULLS)
        return missing


def _is_hanging(directory: BlobDirectory, digest: bytes) -> bool:
    """While a read of this store hangs, a slow checkpoint is kept but not served, so its output may be recomputed."""
    return bool(list_hanging_paths(HANG_TIMEOUT_S)) and directory.get_path(digest) in list_hanging_paths(SLOW_READ_S)
