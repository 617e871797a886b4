"""Reads the files of sources from a shared filesystem or from S3, and hashes them in the same pass."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from forerun.blobs.files import PartialFile
from forerun.blocking import ThreadPool, run_blocking, wait_for_completion
from forerun.concurrency import call_concurrently
from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError, ForerunError
from forerun.job.format.spec import ExternalFile
from forerun.job.format.versions import parse_object_version
from forerun.lru import LruCache
from forerun.messages.sources import SignSources
from forerun.messages.worker import ErrorKind
from forerun.s3.errors import ObjectNotFoundError, PreconditionFailedError, S3Error
from forerun.s3.etags import EtagChecker
from forerun.s3.locations import PresignedRequest, is_url
from forerun.s3.transfer import download_range
from forerun.sink.pool import StorePool
from forerun.sink.signer import RequestSigner
from forerun.worker.request import ExecutionError
from forerun.worker.transfer.in_place import UnreadableFileError, read_in_place_file
from forerun.worker.transfer.source_stalls import SourceRead, StallMonitor

_FIRST_RETRY_DELAY_S = 0.1
_MAX_RETRY_DELAY_S = 4.0
_MAX_BATCH_FILE_COUNT = 64
_MAX_BATCH_BYTES = 8 << 20
_CONCURRENT_OBJECT_BATCH_COUNT = 32  # Each waits a round trip for each object.
_CONCURRENT_FILE_BATCH_COUNT = 4  # With small files, more threads only contend for the GIL.
_MAX_MONITORED_JOBS = 1024
_THREAD_POOL = ThreadPool("source-read")  # A hung filesystem must not take the threads of other work.

# Takes over the temporary file of each digest.
InstallFiles = Callable[[dict[bytes, Path]], Awaitable[None]]
SignObjects = Callable[[SignSources], Awaitable[list[PresignedRequest]]]


class SourceFile(NamedTuple):
    file: ExternalFile
    version: str


_Pair = tuple[SourceFile, PartialFile]


class _Hash(PartialFile):
    """A PartialFile that writes nothing."""

    def __init__(self) -> None:
        self.size, self._hasher = 0, sha256()

    def append_chunk(self, chunk: bytes | memoryview) -> None:
        self._hasher.update(chunk)
        self.size += len(chunk)


class _Copy(PartialFile):
    def __init__(self, directory: Path, record_progress: Callable[[], None]) -> None:
        super().__init__(directory)
        self._record_progress = record_progress

    def append_chunk(self, chunk: bytes | memoryview) -> None:
        super().append_chunk(chunk)
        self._record_progress()


class SourceFileReader:
    def __init__(self, config: ClusterConfig, private_paths: list[Path]) -> None:
        """No in-place file may lie in private_paths."""
        self._private_paths = [path.resolve() for path in private_paths]
        self._stores = StorePool(config)
        self._monitors = LruCache[int, StallMonitor](_MAX_MONITORED_JOBS)  # By job key.
        self.sign_objects: SignObjects | None = None  # Replaces the stores.

    async def hash_files(self, job_key: int, files: Sequence[SourceFile]) -> list[bytes]:
        """Return the digest of each of files, or raise ExecutionError."""
        hashes = [_Hash() for _ in files]
        await _run_in_batches(files, lambda batch: self._read_batch(job_key, files[batch], hashes[batch]))
        return [each.get_digest() for each in hashes]

    async def copy_files(
        self,
        job_key: int,
        files: Sequence[SourceFile],
        directory: Path,
        install_files: InstallFiles,
        record_progress: Callable[[], None],
    ) -> list[bytes]:
        """Like hash_files, but also write them to directory, and pass them to install_files."""
        digests = [b""] * len(files)
        record_progress()

        async def copy_batch(batch: slice) -> None:
            copies = [_Copy(directory, record_progress) for _ in files[batch]]
            unused_copies = copies
            try:
                await self._read_batch(job_key, files[batch], copies)
                digests[batch] = [each.get_digest() for each in copies]
                copies_by_digest = dict(zip(digests[batch], copies, strict=True))
                await install_files({digest: each.path for digest, each in copies_by_digest.items()})
                unused_copies = list(set(copies).difference(copies_by_digest.values()))
            finally:
                if unused_copies:
                    await run_blocking(_delete_copies, unused_copies)

        await _run_in_batches(files, copy_batch)
        return digests

    def close(self) -> None:
        self._stores.close()

    async def _read_batch(self, job_key: int, files: Sequence[SourceFile], copies: Sequence[PartialFile]) -> None:
        if (monitor := self._monitors.get(job_key)) is None:
            monitor = self._monitors[job_key] = StallMonitor()
        pairs = list(zip(files, copies, strict=True))
        await monitor.run_read(str(files[0].file.shared_path), partial(self._read_files, job_key, pairs))

    async def _read_files(self, job_key: int, pairs: list[_Pair], read: SourceRead) -> None:
        """Continue after each transient error where it occurred, until read is stopped."""
        objects = [_Object(*pair) for pair in pairs if _is_object(pair[0].file)]
        local_pairs = [pair for pair in pairs if not (_is_object(pair[0].file) and pair[0].file.size)]
        delay_s, signer = _FIRST_RETRY_DELAY_S, RequestSigner(self._stores)
        while not read.is_stopped:
            progressed_at = read.progressed_at
            try:
                if local_pairs:
                    future = _THREAD_POOL.start_call(partial(self._read_in_place_files, local_pairs, read))
                    await wait_for_completion(future, lambda: None)
                return await self._read_objects(job_key, objects, read, signer)
            except ExecutionError as error:
                is_unreadable = isinstance(error, UnreadableFileError)
                if not is_unreadable and error.kind is not ErrorKind.INPUT_UNAVAILABLE:
                    raise
                read.record_problem(error, is_unreadable)
            except ClusterUnavailableError as error:
                read.record_problem(error)
            delay_s = (
                min(2 * delay_s, _MAX_RETRY_DELAY_S) if progressed_at == read.progressed_at else _FIRST_RETRY_DELAY_S
            )
            await asyncio.sleep(delay_s)

    def _read_in_place_files(self, pairs: list[_Pair], read: SourceRead) -> None:
        """Blocks. Removes each complete file from pairs, and creates the copies of empty objects too."""
        while pairs:
            (file, version), copy = pairs[0]
            read.start_file(str(file.shared_path))
            for chunk in () if _is_object(file) else read_in_place_file(file, version, self._private_paths, copy.size):
                read.record_progress()
                copy.append_chunk(chunk)
            read.record_progress()
            if not file.size:
                copy.append_chunk(b"")
            del pairs[0]

    async def _read_objects(
        self, job_key: int, objects: list["_Object"], read: SourceRead, signer: RequestSigner
    ) -> None:
        """Removes each complete object from objects. Raises ClusterUnavailableError or ExecutionError."""

        def append_chunk(chunk: memoryview) -> None:
            read.record_progress()
            objects[0].append_chunk(chunk)

        sign_objects = self.sign_objects or partial(signer.sign_requests, reply_type=list[PresignedRequest])
        while objects:
            try:
                read.start_file(objects[0].url)
                for request in await sign_objects(SignSources(job_key, [each.get_request() for each in objects])):
                    read.start_file(objects[0].url)
                    offset = objects[0].copy.size
                    await download_range(request, offset, objects[0].size - offset, append_chunk)
                    read.record_progress()
                    objects.pop(0).check_content()
            except ForerunError as error:
                if isinstance(error, S3Error) and (signer.record_failure(error) or objects[0].relax_request(error)):
                    continue
                if isinstance(error, ClusterUnavailableError):
                    raise
                if isinstance(error, PreconditionFailedError):
                    raise objects[0].build_change_error() from error
                raise ExecutionError(ErrorKind.BAD_IN_PLACE_FILE, str(error)) from error


class _Object:
    """The read of one object. One that was deleted and restored has another version id, and may have another ETag."""

    def __init__(self, source: SourceFile, copy: PartialFile) -> None:
        self.url, self.size, self.copy = str(source.file.shared_path), source.file.size, copy
        self._etag, self._version_id = parse_object_version(source.version)
        self._checker: EtagChecker | None = None  # Replaces the server's check of the ETag.

    def get_request(self) -> tuple[str, str, str | None]:
        return self.url, "" if self._checker else self._etag, self._version_id

    def relax_request(self, error: S3Error) -> bool:
        """Return whether another request may still find the submitted bytes."""
        if isinstance(error, ObjectNotFoundError) and self._version_id:
            self._version_id = None
            return True
        # The request for an empty object has no range, so it would not notice a larger one.
        if isinstance(error, PreconditionFailedError) and self.size and not (self._checker or self.copy.size):
            self._checker = EtagChecker(self._etag, self.size)
            return self._checker.can_match
        return False

    def append_chunk(self, chunk: memoryview) -> None:
        self.copy.append_chunk(chunk)
        if self._checker:
            self._checker.add_chunk(chunk)

    def check_content(self) -> None:
        if self._checker and not self._checker.has_matched():
            raise self.build_change_error()

    def build_change_error(self) -> ExecutionError:
        return ExecutionError(
            ErrorKind.BAD_IN_PLACE_FILE,
            f"object {self.url!r} changed after submission, when it had {self.size:,} bytes and the ETag {self._etag}. "
            "Restore it and retry the job, or submit a new job.",
        )


def _is_object(file: ExternalFile) -> bool:
    return is_url(str(file.shared_path))


def _delete_copies(copies: Sequence[PartialFile]) -> None:
    for copy in copies:
        copy.path.unlink(missing_ok=True)


async def _run_in_batches(files: Sequence[SourceFile], function: Callable[[slice], Awaitable[None]]) -> None:
    has_objects = any(_is_object(file) for file, _ in files)
    concurrency = _CONCURRENT_OBJECT_BATCH_COUNT if has_objects else _CONCURRENT_FILE_BATCH_COUNT
    await call_concurrently(function, list(_split_files(files)), concurrency)


def _split_files(files: Sequence[SourceFile]) -> Iterator[slice]:
    start = byte_count = 0
    for end, (file, _) in enumerate(files, 1):
        byte_count += file.size
        if end == len(files) or end - start == _MAX_BATCH_FILE_COUNT or byte_count >= _MAX_BATCH_BYTES:
            yield slice(start, end)
            start, byte_count = end, 0
