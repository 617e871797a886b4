"""One store's copy of the blobs: how blobs get here, and their acknowledgements.

An acknowledgement carries the store's incarnation, and a commit requires that incarnation to be current. A store
therefore revokes all of its uncommitted acknowledgements by registering a new one, as it does after a restart.
maintenance/fence.py protects them from deletions.
"""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Collection, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from forerun.blobs.client import BlobClient, Chunks
from forerun.blobs.files import DiskFullError, PartialFile
from forerun.blobs.protocol import MAX_BATCH_BLOBS, MAX_READ_S, SLOW_READ_S
from forerun.blobs.reads import limit_total_duration
from forerun.blocking import run_blocking
from forerun.concurrency import BackgroundTasks, run_for_each, run_until_all, split_batches
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.net.tls import Credentials, Role
from forerun.sink.blob_protocol import (
    UPLOAD_LIST_FORMAT,
    Acknowledgement,
    BlobSet,
    MissingUploadError,
    StoreFullError,
    get_retained_bucket,
    get_staging_bucket,
    is_result_bucket,
    list_searched_buckets,
)
from forerun.sink.pool import StorePool
from forerun.store.acknowledgements import PendingAcknowledgements
from forerun.store.disk.storage import DISK_ERRORS, BlobStorage
from forerun.store.disk.write_queue import DiskError
from forerun.store.fetchers.messages import FetcherConfig
from forerun.store.fetchers.pool import FetcherPool

Sources = Mapping[bytes, Sequence[str]]  # Digest -> the addresses of the workers that hold it, if any.

BURST_BLOB_COUNT = 128  # The fetchers start once this many blobs are being pulled at the same time.
MIN_SHARED_FILE_BYTES = 16 << 10  # Copying a smaller blob costs less than its file and its links would.
_PULL_STALL_TIMEOUT_S = 3.0
_WRITE_BUFFER_BYTES = 2 << 20  # For each batch.
_FILE_BUFFER_BYTES = 32 << 20  # Of flushed files that a failed batch would have to pull again.
_CONCURRENT_BATCHES = 4  # For each request.
_CONCURRENT_WORKER_PULLS = 64  # For the whole store.
MAX_IDLE_WORKER_CONNECTIONS = 2048  # A TLS handshake costs more than the transfer of a small result.


class _BucketTarget:
    """Implements BlobTarget for one bucket."""

    def __init__(self, storage: BlobStorage, bucket: str) -> None:
        self.temporary_directory = storage.temporary_directory
        self._storage = storage
        self._bucket = bucket

    async def write_blobs(self, blobs: Mapping[bytes, bytes]) -> None:
        await self._storage.write_blobs(self._bucket, blobs)

    async def install_file(self, digest: bytes, path: Path) -> None:
        await self._storage.install_file(self._bucket, digest, path)

    async def write_chunks(self, file: PartialFile, size: int, chunks: Chunks) -> None:
        await self._storage.write_chunks(self._bucket, file, size, chunks)


class _BufferedTarget(_BucketTarget):
    """Lets the replies of many workers share one flush and one index transaction.

    A blob is durable only once it has left pending. Call flush_blobs at the end, and then delete_pending_files.
    """

    def __init__(self, storage: BlobStorage, bucket: str) -> None:
        super().__init__(storage, bucket)
        self._blobs: dict[bytes, bytes] = {}
        self._paths: dict[bytes, Path] = {}
        self._blob_bytes = self._file_bytes = 0
        self.pending: dict[bytes, Path | None] = {}  # The accepted blobs that are not present yet, with their files.

    async def write_blobs(self, blobs: Mapping[bytes, bytes]) -> None:
        self._blobs.update(blobs)
        self.pending |= dict.fromkeys(blobs)
        self._blob_bytes += sum(map(len, blobs.values()))
        if self._blob_bytes >= _WRITE_BUFFER_BYTES:
            await self.flush_blobs()

    async def write_chunks(self, file: PartialFile, size: int, chunks: Chunks) -> None:
        await super().write_chunks(file, size, chunks)
        self._file_bytes += size

    async def install_file(self, digest: bytes, path: Path) -> None:
        """write_chunks must have written path, and has thereby flushed it."""
        self._paths[digest] = self.pending[digest] = path
        if self._file_bytes >= _FILE_BUFFER_BYTES:
            await self.flush_blobs()

    async def flush_blobs(self) -> None:
        blobs, paths = self._blobs, self._paths
        self._blobs, self._paths, self._blob_bytes, self._file_bytes = {}, {}, 0, 0
        await super().write_blobs(blobs)
        if paths:
            await self._storage.install_flushed_files(self._bucket, paths)
        for digest in (*blobs, *paths):
            del self.pending[digest]

    async def delete_pending_files(self) -> None:
        def delete_files(paths: list[Path]) -> None:
            for path in paths:
                path.unlink(missing_ok=True)

        if paths := list(filter(None, self.pending.values())):
            await run_blocking(delete_files, paths)


class Replica:
    def __init__(self, name: str, storage: BlobStorage, credentials: Credentials, pool: StorePool) -> None:
        self.name = name
        self.incarnation: int | None = None  # None until the store has caught up.
        self.pending_acknowledgements = PendingAcknowledgements()
        self.copied_count = 0  # Blobs that came from other stores.
        self._storage = storage
        self._pool = pool
        self._store_client = BlobClient(credentials, Role.STORE, _PULL_STALL_TIMEOUT_S)
        self._worker_client = BlobClient(credentials, Role.WORKER, _PULL_STALL_TIMEOUT_S, MAX_IDLE_WORKER_CONNECTIONS)
        self._fetchers = FetcherPool(
            FetcherConfig(credentials, _PULL_STALL_TIMEOUT_S), storage, self._worker_client.demote_source
        )
        self._worker_pull_limit = asyncio.Semaphore(_CONCURRENT_WORKER_PULLS)
        self._pulls: dict[bytes, asyncio.Event] = {}  # By digest. Set when the pull ends.
        self._background_digests: set[bytes] = set()  # Pulled from slow stores. No request waits for them.
        self._user_counts: Counter[str] = Counter()
        self._started_at = time.monotonic()
        self._use_times: dict[str, float] = {}
        self._deletions: dict[str, asyncio.Task[None]] = {}
        self._tasks = BackgroundTasks()

    def close(self) -> None:
        self._tasks.close()
        self._fetchers.close()
        self._store_client.close()
        self._worker_client.close()

    async def store_blobs(self, bucket: str, blobs: BlobSet) -> Acknowledgement:
        """Make blobs durable."""
        if self.incarnation is None:
            raise ClusterUnavailableError("the store has not caught up")
        # First, so that a deletion that starts later finds it.
        acknowledgement = Acknowledgement(self.incarnation, self.pending_acknowledgements.add_write(bucket, blobs))
        await self._write_blob_set(bucket, blobs)
        return acknowledgement

    async def _write_blob_set(self, bucket: str, blobs: BlobSet) -> None:
        async with self.open_bucket(bucket):
            await self._storage.wait_for_bucket(bucket)
            try:
                await self._write_inline_blobs(bucket, blobs)
            except StoreFullError:  # Only log entries free retained blobs.
                retained_buckets = [get_retained_bucket(bucket), get_staging_bucket(bucket)]
                if not (is_result_bucket(bucket) and await self._storage.select_existing_buckets(retained_buckets)):
                    raise
                await self._storage.write_into_reserve(bucket, blobs.inline)
            await self._require_uploads(bucket, blobs.uploaded + blobs.upload_lists)
            for digest in blobs.upload_lists:
                await self._require_uploads(bucket, UPLOAD_LIST_FORMAT.decode((await self.read_blobs([digest]))[0]))
            await self._require_outputs(bucket, blobs.published)
            await self._require_outputs(get_retained_bucket(bucket), blobs.retained)
            if blobs.staging:
                await self._write_blob_set(get_staging_bucket(bucket), blobs.staging)

    async def prepare_upload(self, bucket: str, digests: Collection[bytes]) -> list[bytes]:
        if problem := self._storage.describe_problem():
            raise ClusterUnavailableError(problem)
        async with self.open_bucket(bucket):
            return await self._storage.adopt_blobs(bucket, digests)

    async def pull_blobs(
        self, bucket: str, sources: Sources, is_repair: bool = False, wait_for_slow_stores: bool = True
    ) -> list[bytes]:
        """Add blobs to bucket from this disk, workers or other stores. Return the digests that none supplied.

        A repair does not know which blobs were written as shareable, so it makes a file of each that it adopts.
        """
        if not sources:
            return []
        missing: list[bytes] = []

        async def pull_batch(digests: list[bytes]) -> None:
            # One request at a time transfers a blob, for any bucket. The next adopts it, or tries its own sources.
            while digests:
                shared = {digest: self._pulls[digest] for digest in digests if digest in self._pulls}
                own_sources = {digest: sources[digest] for digest in digests if digest not in shared}
                missing.extend(await self._pull_exclusively(bucket, own_sources, is_repair, wait_for_slow_stores))
                for pull in set(shared.values()):
                    await pull.wait()
                digests = list(shared)

        await run_for_each(pull_batch, split_batches(sources, MAX_BATCH_BLOBS), _CONCURRENT_BATCHES)
        return missing

    async def read_blobs(self, digests: list[bytes]) -> list[bytes]:
        """Return blobs from this store or else from another."""
        blobs: dict[bytes, bytes] = {}
        with suppress(*DISK_ERRORS):
            async with limit_total_duration(SLOW_READ_S):
                blobs = await self._storage.read_blobs(digests, SLOW_READ_S)
        if missing := set(digests) - blobs.keys():
            try:
                blobs |= await self._store_client.read_blobs(missing, self._list_peer_addresses())
            except BlobUnavailableError:
                blobs |= await self._storage.read_blobs(missing, MAX_READ_S)
                if missing - blobs.keys():
                    raise
        return [blobs[digest] for digest in digests]

    @asynccontextmanager
    async def open_bucket(self, bucket: str) -> AsyncIterator[_BucketTarget]:
        """Every write passes here. It follows a deletion of the buckets that it relies on, and prevents others."""
        buckets = list_searched_buckets(bucket)
        self._user_counts.update(buckets)
        try:
            if deletions := [self._deletions[name] for name in buckets & self._deletions.keys()]:
                await asyncio.wait(deletions)
            yield _BucketTarget(self._storage, bucket)
        except DiskFullError as error:
            raise await self._storage.space.record_failed_write(error, is_result_bucket(bucket)) from error
        except OSError as error:
            raise DiskError(f"cannot write blobs: {error}") from error
        finally:
            self._user_counts -= Counter(buckets)
            self._use_times.update(dict.fromkeys(buckets, time.monotonic()))

    def get_use_time(self, bucket: str) -> float:
        """Return the time.monotonic() of the last write to bucket, or of the start of the process."""
        return time.monotonic() if bucket in self._user_counts else self._use_times.get(bucket, self._started_at)

    async def delete_bucket(self, bucket: str, unused_since: float) -> bool:
        """Delete bucket and return True, unless a write has used it since unused_since."""
        if self.get_use_time(bucket) >= unused_since or bucket in self._deletions:
            return False
        self._use_times.pop(bucket, None)
        self.pending_acknowledgements.remove_bucket(bucket)
        deletion = self._deletions[bucket] = self._tasks.start_task(self._storage.delete_bucket(bucket))
        deletion.add_done_callback(lambda _: self._deletions.pop(bucket))
        await asyncio.shield(deletion)
        return True

    async def _write_inline_blobs(self, bucket: str, blobs: BlobSet) -> None:
        digest, others = blobs.shareable, blobs.inline.copy()
        if digest is None or len(others.get(digest, b"")) < MIN_SHARED_FILE_BYTES:
            return await self._storage.write_blobs(bucket, others)
        data = others.pop(digest)
        await run_until_all(self._storage.write_file(bucket, digest, data), self._storage.write_blobs(bucket, others))

    async def _require_uploads(self, bucket: str, digests: list[bytes]) -> None:
        if missing := await self.pull_blobs(bucket, dict.fromkeys(digests, ())):
            raise MissingUploadError(f"no store supplied the uploaded blob {missing[0].hex()}")

    async def _require_outputs(self, bucket: str, sources: Sources) -> None:
        if missing := await self.pull_blobs(bucket, sources):
            workers = ", ".join(sources[missing[0]])
            raise BlobUnavailableError(f"no store and none of the workers {workers} supplied blob {missing[0].hex()}")

    def _list_peer_addresses(self) -> list[str]:
        return [link.address for link in self._pool.rank_links() if link.name != self.name]

    async def _pull_exclusively(
        self, bucket: str, sources: Sources, is_repair: bool, wait_for_slow_stores: bool
    ) -> list[bytes]:
        pulls = dict.fromkeys(sources, ended := asyncio.Event())
        self._pulls.update(pulls)
        try:
            async with self.open_bucket(bucket):
                missing = await self._storage.adopt_blobs(bucket, sources, MIN_SHARED_FILE_BYTES if is_repair else None)
                if missing and self._storage.space.is_full:
                    await self._storage.space.check_reserve(is_result_bucket(bucket))  # A full store transfers nothing.
                missing = await self._pull_through_fetchers(bucket, {key: sources[key] for key in missing})
                # The first round asks each worker once, for all blobs of which it is the best source.
                for is_last_round in (False, True):
                    if missing:
                        remaining = {key: sources[key] for key in missing}
                        missing = await self._pull_from_workers(bucket, remaining, is_last_round)
                if not missing:
                    return []
                error = await self._pull_from_stores(bucket, missing, wait_for_slow_disks=is_repair)
                if error and error.slow_sources and wait_for_slow_stores and not is_repair:
                    error = await self._pull_from_slow_stores(bucket, error)
                return error.digests if error else []
        finally:
            for key in pulls:
                del self._pulls[key]
            ended.set()

    async def _pull_from_stores(
        self, bucket: str, digests: Collection[bytes], wait_for_slow_disks: bool
    ) -> BlobUnavailableError | None:
        async with self.open_bucket(bucket) as target:
            error = await _copy_blobs(
                self._store_client, digests, self._list_peer_addresses(), target, wait_for_slow_disks
            )
        self.copied_count += len(digests) - len(error.digests if error else ())
        return error

    async def _pull_from_slow_stores(self, bucket: str, error: BlobUnavailableError) -> BlobUnavailableError | None:
        """Wait only if a majority may hold the blobs. A minority's copy arrives in the background, for a retry."""
        has_own_copy = await self._storage.find_missing_digests(None, error.digests) != error.digests
        if len(error.slow_sources) + len(error.unreachable_sources) + has_own_copy >= self._pool.majority:
            return await self._pull_from_stores(bucket, error.digests, wait_for_slow_disks=True)
        if digests := set(error.digests) - self._background_digests:
            self._background_digests |= digests
            pull = self._tasks.start_task(self._pull_from_stores(bucket, digests, wait_for_slow_disks=True))
            pull.add_done_callback(lambda _: self._background_digests.difference_update(digests))
        return error

    async def _pull_through_fetchers(self, bucket: str, sources: Sources) -> list[bytes]:
        """Return the digests that are still missing."""
        addresses = {digest: self._worker_client.rank_sources(each)[0] for digest, each in sources.items() if each}
        if not addresses or not (self._fetchers.has_started or len(self._pulls) >= BURST_BLOB_COUNT):
            return list(sources)
        stored = await self._fetchers.fetch_blobs(bucket, addresses)
        return [digest for digest in sources if digest not in stored]

    async def _pull_from_workers(self, bucket: str, sources: Sources, is_last_round: bool) -> list[bytes]:
        target = _BufferedTarget(self._storage, bucket)
        by_addresses = defaultdict(list)
        for digest, addresses in sources.items():
            ranked = self._worker_client.rank_sources(addresses) if addresses else ()
            by_addresses[tuple(ranked if is_last_round else ranked[:1])].append(digest)
        missing = by_addresses.pop((), [])

        async def pull_from_addresses(addresses: tuple[str, ...]) -> None:
            async with self._worker_pull_limit:
                digests = by_addresses[addresses]
                if error := await _copy_blobs(self._worker_client, digests, addresses, target, is_last_round):
                    missing.extend(error.digests)

        try:
            await run_for_each(pull_from_addresses, by_addresses, _CONCURRENT_WORKER_PULLS // 2)
            await target.flush_blobs()
        finally:
            await target.delete_pending_files()
        return [*missing, *target.pending]  # copy_blobs may take a failed flush for the failure of a source.


async def _copy_blobs(
    client: BlobClient,
    digests: Collection[bytes],
    addresses: Sequence[str],
    target: _BucketTarget,
    wait_for_slow_disks: bool,
) -> BlobUnavailableError | None:
    """Return an error with the digests that no address supplied, if any."""
    try:
        await client.copy_blobs(digests, addresses, target, wait_for_slow_disks, target.write_chunks)
    except BlobUnavailableError as error:
        return error
    return None
