"""Reads blobs from the stores and makes blobs durable on a majority of them."""

import asyncio
import errno
import itertools
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Container, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext, suppress
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import TypeGuard, TypeVar

from forerun.blobs.client import BlobClient, SmallBlobSaver
from forerun.blobs.files import DigestMismatchError, DiskFullError
from forerun.blobs.protocol import MAX_BATCH_BLOBS, ProbeServer, compute_copy_timeout_s
from forerun.concurrency import run_for_each, run_until_first, split_batches
from forerun.errors import BlobUnavailableError, ClusterUnavailableError, ForerunError, InvalidInputError
from forerun.messages.checkpoints import HeldCheckpoints, SyncCheckpoints
from forerun.net.tls import Credentials, Role
from forerun.sink.blob_protocol import (
    UPLOAD_LIST_FORMAT,
    BlobSet,
    CheckSpace,
    CopyBlobs,
    FindMissingBlobs,
    GetCapacity,
    HoldFreedBlobs,
    HoldUploads,
    OversizedBlobError,
    PrepareUpload,
    PullOutputs,
    ReleaseCutSpace,
    ReserveCutSpace,
    StoreFullError,
    VerifyBlobs,
    get_result_bucket,
    get_retained_bucket,
    get_staging_bucket,
    get_submission_bucket,
    is_result_bucket,
)
from forerun.sink.objects.names import MIN_OBJECT_BYTES
from forerun.sink.objects.reader import ObjectReader
from forerun.sink.objects.repair import ObjectRepairer
from forerun.sink.objects.submission import ObjectUpload, is_large_file
from forerun.sink.objects.uploader import BlobLocations, ObjectUploader
from forerun.sink.pool import STORE_RETRY_INTERVAL_S, StoreLink, StorePool, retry_operation, retry_write
from forerun.sink.records import JobRecord
from forerun.sink.upload_chains import UploadChains
from forerun.sink.uploads import EarlyUploader, hold_request
from forerun.text import format_bytes

T = TypeVar("T")

# Up to this size, blobs travel inside the request to one store, which forwards them.
MAX_INLINE_BLOB_BYTES = 2 << 20
MAX_LISTED_UPLOADS = 16_384
_MAX_PULL_REQUEST_BYTES = 256 << 20
_STREAM_COUNT = 4  # A stream idles while its receiver hashes and flushes a blob.
_SMALL_READ_STREAM_COUNT = 8  # Each gets CHUNK_BYTES for each round trip.
_BLOB_STALL_TIMEOUT_S = 5.0


class _SmallFileUploader(EarlyUploader):
    async def upload_file(self, digest: bytes, path: Path, size: int) -> None:
        if size < MIN_OBJECT_BYTES:
            await super().upload_file(digest, path, size)


class SinkBlobs:
    def __init__(
        self, credentials: Credentials, pool: StorePool, outage_timeout_s: float, has_bucket: bool = False
    ) -> None:
        self._has_bucket = has_bucket
        self._pool = pool
        self._outage_timeout_s = outage_timeout_s
        self._blob_client = BlobClient(credentials, Role.STORE, _BLOB_STALL_TIMEOUT_S)
        self._chains = UploadChains(credentials)
        self.objects = ObjectReader(self._blob_client, self._list_sources, self._has_bucket, outage_timeout_s)
        self.object_repairer = ObjectRepairer(pool, self.objects, outage_timeout_s)

    def close(self) -> None:
        self._blob_client.close()
        self._chains.close()

    async def open_connection(self) -> None:
        """Connect to the store that the next read will use."""
        with suppress(ForerunError):
            await self._pool.run_on_any(lambda link: self._blob_client.call_server(link.address, ProbeServer()))

    async def read_blobs(self, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        """Return the checked content of each digest. The caller bounds their total size."""
        blobs: dict[bytes, bytes] = {}

        async def read_from_stores(batch: list[bytes]) -> None:
            blobs.update(await self._pool.run_on_any(partial(self._read_batch, batch)))

        for batch in split_batches(digests, MAX_BATCH_BLOBS):  # A failover repeats one batch at most.
            while batch := [digest for digest in batch if digest not in blobs]:  # A failed read returns no blob.
                await self._retry_read(partial(self.objects.read_blobs, batch, blobs, read_from_stores))
        return blobs

    async def read_small_blobs(self, digests: Sequence[bytes], save: SmallBlobSaver) -> None:
        """Pass those of digests that are small and on a store to save, at least once. Skips large and lost blobs."""
        batch_indices = itertools.count()

        async def read_batch(batch: list[bytes]) -> None:
            objects = await self.objects.find_objects(batch) if self._has_bucket else {}
            stored = [digest for digest in batch if digest not in objects]
            index = next(batch_indices)

            async def read_once() -> None:
                links = self._pool.rank_links()  # The batches take turns, because one store's core would be the limit.
                first = index % (sum(not link.is_suspected for link in links) or 1)
                sources = [link.address for link in (links.pop(first), *links)]
                await self._blob_client.read_small_blobs(stored, sources, save)

            try:
                await self._retry_read(read_once)
            except BlobUnavailableError as error:
                if self._lacks_majority(error):
                    raise

        await run_for_each(read_batch, split_batches(digests, MAX_BATCH_BLOBS), _SMALL_READ_STREAM_COUNT)

    async def download_blobs(self, digests: Mapping[Path, bytes]) -> None:
        """Write any number of blobs of any size. A path appears when it is complete and checked, but is not flushed."""
        paths = defaultdict(list)
        for path, digest in digests.items():
            paths[digest].append(path)

        async def download_from_stores(batch: list[bytes]) -> None:
            await self._blob_client.download_blobs({each: paths[each] for each in batch}, self._list_sources())

        async def download_batch(batch: list[bytes]) -> None:
            try:
                await self.objects.download_blobs({each: paths[each] for each in batch}, download_from_stores)
            except DiskFullError as error:  # The client's own disk.
                raise OSError(errno.ENOSPC, str(error)) from error

        errors: list[BlobUnavailableError] = []

        async def download_or_record_error(batch: list[bytes]) -> None:
            try:
                await self._retry_read(partial(download_batch, batch))
            except BlobUnavailableError as error:
                if self._lacks_majority(error):
                    raise
                errors.append(error)

        await run_for_each(download_or_record_error, _split_streams(list(paths)), _STREAM_COUNT)
        if errors:  # A caller that can do without some blobs would otherwise need a call for each batch.
            errors[0].digests = [digest for error in errors for digest in error.digests]
            raise errors[0]

    def create_uploader(self, job_id: str) -> EarlyUploader:
        uploader_type = _SmallFileUploader if self._has_bucket else EarlyUploader
        return uploader_type(self._pool, self._blob_client, self._chains, job_id)

    def open_upload(self) -> AbstractContextManager[ObjectUpload | None]:
        """Yield None unless the cluster has a bucket."""
        upload = ObjectUpload(self._pool, self.objects, self._outage_timeout_s)
        return closing(upload) if self._has_bucket else nullcontext()

    def create_object_uploader(self, job_key: int, generation: int, partition: int, epoch: int) -> ObjectUploader:
        return ObjectUploader(self._pool, job_key, generation, partition, epoch)

    def hold_uploads(self, job_id: str, bucket_key: bytes) -> AbstractContextManager[None]:
        """Keep the stores from collecting the uploads of a job that they have not recorded yet."""
        return self._hold_request(HoldUploads(get_submission_bucket(job_id, bucket_key)))

    def hold_freed_blobs(self, job: JobRecord) -> AbstractContextManager[None]:
        return self._hold_request(HoldFreedBlobs(get_result_bucket(job)))

    @contextmanager
    def _hold_request(self, request: HoldUploads | HoldFreedBlobs) -> Iterator[None]:
        hold = asyncio.create_task(hold_request(self._pool, request))
        try:
            yield
        finally:
            hold.cancel()

    async def stage_submission(
        self,
        job_id: str,
        bucket_key: bytes,
        blobs: Mapping[bytes, bytes | Path],
        reused_digests: Sequence[bytes] = (),
        retained: Mapping[bytes, bytes | Path] | None = None,
        job_bucket: str | None = None,
    ) -> BlobSet:
        """reused_digests are blobs of other jobs that this one refers to as well. retained is None unless restoring."""
        bucket, is_restore = get_submission_bucket(job_id, bucket_key), retained is not None

        async def adopt_batch(digests: list[bytes]) -> None:
            request = PrepareUpload(bucket, digests, job_bucket)
            replies = await self._pool.run_on_majority(lambda link: link.call(request, list[bytes]))
            # A committed blob is on a majority, so one of these stores has it, and supplies the others.
            if missing := set(digests).intersection(*replies.values()):
                raise InvalidInputError(
                    f"the stores no longer hold the file or logs {min(missing).hex()} of a job to reuse; "
                    "it was deleted during the submission, or its files are lost"
                )

        async def adopt_with_retries(digests: list[bytes]) -> None:
            await retry_write(self._outage_timeout_s, partial(adopt_batch, digests))

        await run_for_each(adopt_with_retries, split_batches(reused_digests, MAX_BATCH_BLOBS), _STREAM_COUNT)
        staged = await self._stage_blobs(bucket, blobs, reused_digests, job_bucket, is_restore)
        if retained:
            staged.staging = await self._stage_blobs(get_staging_bucket(bucket), retained, is_restore=True)
        return staged

    async def stage_append(
        self, job: JobRecord, bucket_key: bytes, blobs: Mapping[bytes, bytes | Path], reused_digests: Sequence[bytes]
    ) -> BlobSet:
        """Like stage_submission. Writes nothing to the buckets of job, because the stores may refuse the append."""
        job_bucket = get_submission_bucket(job.id, job.bucket_key)
        staged = await self.stage_submission(job.id, bucket_key, blobs, reused_digests, job_bucket=job_bucket)
        if staged.uploaded or staged.upload_lists:
            staged.upload_bucket = get_submission_bucket(job.id, bucket_key)
        return staged

    async def restore_lost_blobs(
        self, job: JobRecord, blobs: Mapping[bytes, bytes | Path], are_retained: bool = False
    ) -> bool:
        """Make each of a job's blobs intact on a majority, and return whether a majority lacked one."""
        bucket = get_submission_bucket(job.id, job.bucket_key)
        bucket = get_staging_bucket(bucket) if are_retained else bucket
        if self._has_bucket and not job.key:  # Its creation uploads these to the bucket.
            blobs = await asyncio.to_thread(lambda: {key: blobs[key] for key in blobs if not is_large_file(blobs[key])})
        incomplete, is_any_lost = await self.find_incomplete_blobs(job, blobs)
        if incomplete:
            upload = partial(self._upload_blobs, bucket, incomplete, get_result_bucket(job), is_restore=True)
            await retry_write(self._outage_timeout_s, upload)
        return is_any_lost

    async def find_incomplete_blobs(self, job: JobRecord, blobs: Mapping[bytes, T]) -> tuple[dict[bytes, T], bool]:
        """Return those of a job's blobs that a store of a majority lacks, and whether all of those stores lack one."""

        async def verify_batch(digests: list[bytes]) -> dict[str, set[bytes]]:
            request = VerifyBlobs(get_result_bucket(job), digests)
            return await self._pool.run_on_majority(lambda link: link.call(request, set[bytes]))

        incomplete, is_any_lost = {}, False
        for batch in split_batches(blobs, MAX_BATCH_BLOBS):
            missing_sets = (await retry_write(self._outage_timeout_s, partial(verify_batch, batch))).values()
            incomplete.update({digest: blobs[digest] for digest in set.union(*missing_sets)})
            is_any_lost |= bool(set.intersection(*missing_sets))
        return incomplete, is_any_lost

    async def stage_commit(
        self,
        job: JobRecord,
        blobs: Mapping[bytes, bytes],
        sources: Mapping[bytes, Sequence[str]],
        retained_digests: Container[bytes] = (),
    ) -> BlobSet:
        staged = await self._stage_blobs(get_result_bucket(job), blobs)
        for digest, addresses in sources.items():
            (staged.retained if digest in retained_digests else staged.published)[digest] = list(addresses)
        return staged

    async def copy_to_sink(
        self,
        job: JobRecord,
        blobs: BlobLocations,
        retained_digests: Container[bytes] = (),
    ) -> list[bytes]:
        """Have a majority pull verified blobs, and return the digests that no source supplied. Outlasts outages.

        The stores keep those of blobs that are in retained_digests only until the job succeeds.
        Waits for space, or raises OversizedBlobError. The blobs are durable only once an entry lists them.
        """
        bucket = get_result_bucket(job)
        retained = {digest: each for digest, each in blobs.items() if digest in retained_digests}
        published = {digest: each for digest, each in blobs.items() if digest not in retained}
        unavailable = await self._pull_into_bucket(bucket, published)
        return unavailable + await self._pull_into_bucket(get_retained_bucket(bucket), retained)

    async def find_missing_digests(self, digests: Iterable[bytes]) -> frozenset[bytes]:
        """Return those of digests that every store of a majority lacks. Outlasts outages."""

        async def find_in_batch(batch: list[bytes]) -> set[bytes]:
            request = FindMissingBlobs(batch)
            replies = await self._pool.run_on_majority(lambda link: link.call(request, list[bytes]))
            return set(batch).intersection(*replies.values())

        missing: set[bytes] = set()
        for batch in split_batches(digests, MAX_BATCH_BLOBS):
            missing |= await retry_write(math.inf, partial(find_in_batch, batch))
        return frozenset(missing)

    async def reserve_cut_space(self, job_key: int, sizes: dict[bytes, int], is_required: bool) -> bool:
        """See SinkClient.reserve_cut_space."""
        request = ReserveCutSpace(job_key, sizes, is_required)

        async def reserve_on_store(link: StoreLink) -> None:
            if not await link.call(request, bool):
                raise StoreFullError("cuts have reached their limit")

        async def reserve_once() -> bool:
            try:
                await self._pool.run_on_all(reserve_on_store)
                return True
            except StoreFullError:
                pass
            except ClusterUnavailableError:  # A minority's refusal counts only while a majority answers.
                if all((await self._pool.run_on_majority(lambda link: link.call(request, bool))).values()):
                    return True
            # Otherwise three jobs could each keep the space of one store.
            await self._pool.run_on_all(lambda link: link.call(ReleaseCutSpace(job_key, list(sizes)), None))
            if is_required:
                await self._refuse_oversized_blobs(sizes)
            return False

        return not sizes or await retry_write(math.inf, reserve_once)

    async def _refuse_oversized_blobs(self, sizes: Mapping[bytes, int]) -> None:
        """A store that does not answer may be large enough."""
        calls = (link.client.call(GetCapacity(), int, _BLOB_STALL_TIMEOUT_S) for link in self._pool.links.values())
        replies = await asyncio.gather(*calls, return_exceptions=True)
        capacity = sorted(each if isinstance(each, int) else math.inf for each in replies)[-self._pool.majority]
        if digests := [digest for digest, size in sizes.items() if size > capacity]:
            raise OversizedBlobError(
                f"an output of {format_bytes(sizes[digests[0]])} does not fit the stores, a majority of which can hold "
                f"{format_bytes(int(capacity))} at most; give them larger disks, and retry the job",
                digests,
            )

    async def _pull_into_bucket(self, bucket: str, blobs: BlobLocations) -> list[bytes]:
        async def pull_batch(sources: dict[bytes, list[str]]) -> None:
            try:
                await self._pull_batch(PullOutputs(bucket, sources))
            except StoreFullError:
                await self._refuse_oversized_blobs({digest: size for digest, (size, _) in blobs.items()})
                raise

        unavailable: list[bytes] = []
        for sources in _split_into_pulls(blobs):
            while sources:
                try:
                    await retry_write(math.inf, partial(pull_batch, sources))
                    break
                except BlobUnavailableError as error:
                    unavailable += error.digests
                    sources = {digest: sources[digest] for digest in sources.keys() - error.digests}
                    await asyncio.sleep(0 if error.digests else STORE_RETRY_INTERVAL_S)
        return unavailable

    async def sync_checkpoints(self, store: str, request: SyncCheckpoints) -> HeldCheckpoints:
        """Raises TimeoutError if the store answers probes while its disk hangs."""
        byte_count = sum(sum(checkpoint.sizes.values()) for checkpoint in request.added)
        async with asyncio.timeout(compute_copy_timeout_s(byte_count)):
            reply: HeldCheckpoints = await self._pool.links[store].call(request, HeldCheckpoints)
        return reply

    async def _retry_read(self, read: Callable[[], Awaitable[T]]) -> T:
        """Like other calls, wait for a majority of stores. Any majority includes a holder of a durable blob."""
        return await retry_operation(read, self._outage_timeout_s, STORE_RETRY_INTERVAL_S, self._lacks_majority)

    def _lacks_majority(self, error: ForerunError) -> bool:
        return isinstance(error, BlobUnavailableError) and 2 * len(error.unreachable_sources) >= len(self._pool.links)

    async def _read_batch(self, digests: list[bytes], first_link: StoreLink) -> dict[bytes, bytes]:
        """The read may turn to any store, so another starts beside it when the set of suspected stores changes."""
        links = self._pool.rank_links()
        for link in links:
            if link.is_suspected:
                self._blob_client.demote_source(link.address)

        async def repeat_after_change() -> dict[bytes, bytes]:
            while True:
                await run_until_first(*(link.wait_for_suspicion_change() for link in links))
                with suppress(BlobUnavailableError):
                    addresses = [link.address for link in links if not link.is_suspected]
                    return await self._blob_client.read_blobs(digests, addresses)

        sources = list(dict.fromkeys([first_link.address, *self._list_sources()]))
        return await run_until_first(self._blob_client.read_blobs(digests, sources), repeat_after_change())

    async def _pull_batch(self, request: PullOutputs) -> None:
        """Send request once to every store. A BlobUnavailableError lists the digests that a majority could not get."""
        missing_sets = []

        async def pull_into_store(link: StoreLink) -> None:
            if missing := await link.call(request, list[bytes]):
                missing_sets.append(set(missing))
                raise BlobUnavailableError(f"no source supplied {len(missing)} blobs")

        try:
            await self._pool.run_on_all(pull_into_store)
        except BlobUnavailableError as error:
            error.digests = list(set.intersection(*missing_sets))
            raise

    def _list_sources(self) -> list[str]:
        return [link.address for link in self._pool.rank_links()]

    async def _stage_blobs(
        self,
        bucket: str,
        blobs: Mapping[bytes, bytes | Path],
        adopted: Sequence[bytes] = (),
        job_bucket: str | None = None,
        is_restore: bool = False,
    ) -> BlobSet:
        """Return blobs inline if they are small, and otherwise upload them to a majority. That has adopted already."""
        is_staging = bucket == get_staging_bucket(bucket)  # A full store refuses inline blobs even if it has them.
        if can_send_inline(blobs) and not is_staging and len(adopted) <= MAX_LISTED_UPLOADS:
            return BlobSet(inline=dict(blobs), uploaded=list(adopted))
        lists, digests = {}, [*blobs, *adopted]
        if len(digests) > MAX_LISTED_UPLOADS:
            contents = map(UPLOAD_LIST_FORMAT.encode, split_batches(digests, MAX_LISTED_UPLOADS))
            lists = {sha256(data).digest(): data for data in contents}
        upload = partial(self._upload_blobs, bucket, {**blobs, **lists}, "", job_bucket, is_restore)
        await retry_write(self._outage_timeout_s, upload)
        return BlobSet(upload_lists=list(lists)) if lists else BlobSet(uploaded=digests)

    async def _upload_blobs(
        self,
        bucket: str,
        blobs: Mapping[bytes, bytes | Path],
        result_bucket: str,
        job_bucket: str | None = None,
        is_restore: bool = False,
    ) -> None:
        """A store skips the blobs of which the job of result_bucket has an intact copy, and those in job_bucket.

        Files are sent once. So are blobs in memory if is_restore, since they are then results and not just metadata.
        """
        # The first majority to answer receives the upload, and another store replaces one that fails.
        upload_limit = asyncio.Semaphore(self._pool.majority)
        preferred_links = self._pool.rank_links()[: self._pool.majority]  # An EarlyUploader has supplied these.
        file_uploads: dict[bytes, asyncio.Event] = {}  # By digest. Set when the file's first upload has ended.

        async def upload_missing_blobs(link: StoreLink) -> None:
            missing: list[bytes] = []

            async def prepare_batch(digests: list[bytes]) -> None:
                if result_bucket:
                    digests = await link.call(VerifyBlobs(result_bucket, digests), list[bytes])
                missing.extend(await link.call(PrepareUpload(bucket, digests, job_bucket), list[bytes]))

            async def send_blobs(digests: list[bytes]) -> None:
                if digests:
                    await self._blob_client.upload_blobs(link.address, bucket, {each: blobs[each] for each in digests})

            async def upload_batch(digests: list[bytes]) -> None:
                """A file that is being sent to another store is copied from there, if that succeeds."""
                others = {digest: file_uploads[digest] for digest in digests if digest in file_uploads}
                own, ended = [digest for digest in digests if digest not in others], asyncio.Event()
                file_uploads.update((digest, ended) for digest in own if is_restore or isinstance(blobs[digest], Path))
                try:
                    await send_blobs(own)
                finally:
                    ended.set()
                for upload in set(others.values()):
                    await upload.wait()
                if others:
                    await send_blobs(await link.call(CopyBlobs(bucket, list(others)), list[bytes]))

            await run_for_each(prepare_batch, _split_streams(list(blobs)), _STREAM_COUNT)
            if missing and not is_result_bucket(bucket):
                byte_count = await asyncio.to_thread(_sum_sizes, map(blobs.__getitem__, missing))
                await link.call(CheckSpace(byte_count), None)
            await run_for_each(upload_batch, _split_streams(missing), _STREAM_COUNT)

        async def upload_to_store(link: StoreLink) -> None:
            try:
                await link.call(PrepareUpload(bucket, []), list[bytes])
                while link not in preferred_links and not all(each.is_suspected for each in preferred_links):
                    await asyncio.sleep(STORE_RETRY_INTERVAL_S)
            finally:
                if link in preferred_links:
                    preferred_links.remove(link)
            await upload_limit.acquire()
            try:
                await upload_missing_blobs(link)
            except (DigestMismatchError, FileNotFoundError) as error:
                raise InvalidInputError(f"an external file changed during the submission: {error}") from error
            except OSError as error:
                raise InvalidInputError(f"cannot read a file for its upload: {error}") from error
            except Exception:
                upload_limit.release()
                raise

        await self._pool.run_on_majority(upload_to_store)


def can_send_inline(blobs: Mapping[bytes, bytes | Path]) -> TypeGuard[Mapping[bytes, bytes]]:
    contents = blobs.values()
    return all(isinstance(content, bytes) for content in contents) and _sum_sizes(contents) <= MAX_INLINE_BLOB_BYTES


def _sum_sizes(contents: Iterable[bytes | Path]) -> int:
    return sum(len(content) if isinstance(content, bytes) else content.stat().st_size for content in contents)


def _split_streams(digests: list[bytes]) -> list[list[bytes]]:
    return split_batches(digests, min(len(digests) // (4 * _STREAM_COUNT) + 1, MAX_BATCH_BLOBS))


def _split_into_pulls(blobs: BlobLocations) -> Iterator[dict[bytes, list[str]]]:
    batch: dict[bytes, list[str]] = {}
    byte_count = 0
    for digest, (size, addresses) in blobs.items():
        if len(batch) == MAX_BATCH_BLOBS or byte_count >= _MAX_PULL_REQUEST_BYTES:
            yield batch
            batch, byte_count = {}, 0
        batch[digest] = list(addresses)
        byte_count += size
    yield batch
