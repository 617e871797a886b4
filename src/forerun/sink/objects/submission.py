"""Puts the large files of one submission into the bucket, unless an existing job has them there."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Container, Mapping
from functools import partial
from hashlib import sha256
from pathlib import Path

from forerun.blobs.files import hash_file
from forerun.blobs.protocol import MAX_BATCH_BLOBS
from forerun.blocking import run_blocking
from forerun.concurrency import run_for_each, split_batches
from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.s3.errors import S3Error, TransientS3Error
from forerun.s3.locations import PresignedRequest
from forerun.s3.transfer import read_file_range
from forerun.sink.list_parts import encode_object_list
from forerun.sink.objects.chunks import wait_before_retry, write_chunks
from forerun.sink.objects.names import MIN_OBJECT_BYTES, create_upload_owner, parse_name
from forerun.sink.objects.protocol import (
    BucketUnavailableError,
    ConfirmUpload,
    HoldObjectUpload,
    IsUploadClosed,
    ShareObjects,
    SignUpload,
)
from forerun.sink.objects.reader import ObjectReader
from forerun.sink.pool import StorePool
from forerun.sink.records import JobRecord, SubmittedObjects
from forerun.sink.signer import RequestSigner
from forerun.sink.uploads import hold_request

SignedWrites = tuple[str, list[PresignedRequest]]  # The name of an object, and a request for each chunk.

_CONCURRENT_FILES = 16
_CONCURRENT_SHARE_REQUESTS = 4
_MIN_TRY_COUNT = 3  # One try of a large file can take longer than outage_timeout_s.


class ObjectUpload:
    def __init__(self, pool: StorePool, reader: ObjectReader, outage_timeout_s: float) -> None:
        self.owner = create_upload_owner()
        self.cut_digests: Container[bytes] = ()  # Those of its files that a restored job needs only until it succeeds.
        self.shared_job_keys: set[int] = set()  # Of the jobs whose objects the last stage_objects has named.
        self._pool = pool
        self._reader = reader
        self._outage_timeout_s = outage_timeout_s
        self._uploaded_names: dict[bytes, str] = {}
        self._shared_names: dict[bytes, str] = {}  # The stores have hashed them for this submission.
        self._hold: asyncio.Task[None] | None = None

    @property
    def has_objects(self) -> bool:
        return bool(self._uploaded_names)

    def encode_names(
        self, names: Mapping[bytes, str], previous: tuple[bytes, bytes] | None = None
    ) -> tuple[SubmittedObjects, dict[bytes, bytes]]:
        """Return the value for JobRecord.objects, and the blob that it refers to. See encode_object_list."""
        if any(parse_name(name).digest != digest for digest, name in names.items()):
            raise InvalidInputError("the name of an object was damaged in this process")
        digest = sha256(data := encode_object_list(names.values(), previous)).digest()
        return SubmittedObjects(self.owner, digest), {digest: data}

    async def confirm_job(self, job: JobRecord) -> None:
        """Call this before job is acknowledged. Stores that have lost the job then keep its objects."""
        if self.has_objects and job.objects and job.objects.owner == self.owner:
            await self._pool.call_any(ConfirmUpload(self.owner), None)

    def close(self) -> None:
        if self._hold is not None:
            self._hold.cancel()

    def restart(self) -> None:
        """Forget what was uploaded, after the stores have closed the upload."""
        self.close()
        self.owner, self._uploaded_names, self._hold = create_upload_owner(), {}, None

    async def restart_if_closed(self) -> None:
        if await self._pool.call_any(IsUploadClosed(self.owner), bool):
            self.restart()

    async def stage_objects(
        self, files: Mapping[bytes, bytes | Path], reused_digests: Collection[bytes], job_key: int = 0
    ) -> dict[bytes, str]:
        """Return the names of the objects. Call this again after a refusal, because a shared one may be gone.

        job_key is that of the job that an append extends.
        """
        sizes = await run_blocking(_measure_large_files, files)
        self.shared_job_keys = set()
        names = await self._share_objects(reused_digests, False, job_key)
        names |= await self._share_objects(sizes.keys() - self._uploaded_names.keys(), True, job_key)
        await self.upload_files({digest: files[digest] for digest in sizes.keys() - names.keys()})
        return names | self._uploaded_names

    async def upload_files(self, files: Mapping[bytes, bytes | Path]) -> set[bytes]:
        """Upload the large ones of files, and return their digests."""
        sizes = await run_blocking(_measure_large_files, files)

        async def upload_file(digest: bytes) -> None:
            path = files[digest]
            assert isinstance(path, Path)
            self._hold = self._hold or asyncio.create_task(hold_request(self._pool, HoldObjectUpload(self.owner)))
            try:
                self._uploaded_names[digest] = await self._upload_file(digest, path, sizes[digest])
            except OSError as error:
                raise InvalidInputError(f"cannot read a file for its upload: {error}") from error

        missing = sizes.keys() - self._uploaded_names.keys()
        await run_for_each(upload_file, sorted(missing, key=lambda digest: -sizes[digest]), _CONCURRENT_FILES)
        return set(sizes)

    async def _share_objects(self, digests: Collection[bytes], can_upload: bool, job_key: int) -> dict[bytes, str]:
        names: dict[bytes, str] = {}

        async def share_batch(batch: list[bytes]) -> None:
            checked_names = [self._shared_names[digest] for digest in batch if digest in self._shared_names]
            request = ShareObjects(batch, can_upload, checked_names, job_key)
            reply = await self._pool.call_any(request, dict[str, int])
            names.update((parse_name(name).digest, name) for name in reply)
            self.shared_job_keys.update(reply.values())

        await run_for_each(share_batch, split_batches(digests, MAX_BATCH_BLOBS), _CONCURRENT_SHARE_REQUESTS)
        self._shared_names |= names
        return names

    async def _upload_file(self, digest: bytes, path: Path, size: int) -> str:
        """The client reads the object back itself, because a cluster need not have a worker yet."""

        async def sign_upload(signer: RequestSigner) -> SignedWrites:
            request = SignUpload(self.owner, digest, size, digest in self.cut_digests)
            name, requests = await signer.sign_requests(request, SignedWrites)
            return name, requests

        return await write_object(self._pool, self._reader, sign_upload, path, self._outage_timeout_s)


async def write_object(
    pool: StorePool,
    reader: ObjectReader,
    sign_writes: Callable[[RequestSigner], Awaitable[SignedWrites]],
    path: Path,
    outage_timeout_s: float,
) -> str:
    """Upload the file at path until it is read back intact, and return its name. sign_writes is called for each try."""
    outage_started_at, try_count, signer = None, 0, RequestSigner(pool)
    while True:
        name, requests = await sign_writes(signer)
        _, digest, size = parse_name(name)
        try:
            await write_chunks(requests, size, partial(read_file_range, path))
            if await reader.hash_object(name) == digest:
                return name
            await _check_file(digest, path)
            failure = f"the bucket returned other bytes than those of {path} for {requests[0].name}"
        except BlobUnavailableError as error:
            failure = str(error)
        except S3Error as error:
            if not (signer.record_failure(error) or isinstance(error, TransientS3Error)):
                await _check_file(digest, path)
                raise
            failure = str(error)
        outage_started_at, try_count = outage_started_at or time.monotonic(), try_count + 1
        if try_count >= _MIN_TRY_COUNT and time.monotonic() - outage_started_at >= outage_timeout_s:
            raise BucketUnavailableError(failure)
        await wait_before_retry(outage_started_at)


def is_large_file(content: bytes | Path) -> bool:
    try:
        return isinstance(content, Path) and content.stat().st_size >= MIN_OBJECT_BYTES
    except OSError:  # Its upload to the stores reports that.
        return False


def _measure_large_files(files: Mapping[bytes, bytes | Path]) -> dict[bytes, int]:
    return {key: each.stat().st_size for key, each in files.items() if isinstance(each, Path) and is_large_file(each)}


async def _check_file(digest: bytes, path: Path) -> None:
    if (await run_blocking(hash_file, path))[0] != digest:
        raise InvalidInputError(f"an external file changed during the submission: {path}")
