"""Reads the files of sources from a shared filesystem or from S3, and hashes them in the same pass."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from forerun.blobs.files import PartialFile, run_disk_io
from forerun.blocking import run_blocking
from forerun.concurrency import call_concurrently
from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError, ForerunError
from forerun.job.format.spec import ExternalFile
from forerun.job.format.versions import parse_object_version
from forerun.messages.sources import SignSources
from forerun.messages.worker import ErrorKind
from forerun.s3.errors import PreconditionFailedError
from forerun.s3.locations import PresignedRequest, is_url
from forerun.s3.transfer import download_range
from forerun.sink.pool import StorePool
from forerun.worker.request import ExecutionError
from forerun.worker.transfer.in_place import read_in_place_file

OUTAGE_TIMEOUT_S = 20.0  # Without a byte for this long, the execution moves to another worker, and uses no retry.
_FIRST_RETRY_DELAY_S = 0.1
_MAX_RETRY_DELAY_S = 4.0
_MAX_BATCH_FILE_COUNT = 64
_MAX_BATCH_BYTES = 8 << 20
_CONCURRENT_OBJECT_BATCH_COUNT = 32  # Each waits a round trip for each object.
_CONCURRENT_FILE_BATCH_COUNT = 4  # With small files, more threads only contend for the GIL.

# Takes over the temporary file of each digest.
InstallFiles = Callable[[dict[bytes, Path]], Awaitable[None]]
SignObjects = Callable[[SignSources], Awaitable[list[PresignedRequest]]]


class SourceFile(NamedTuple):
    file: ExternalFile
    version: str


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
        self.sign_objects: SignObjects = lambda request: self._stores.call_any(request, list[PresignedRequest])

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
        def read_in_place_files() -> None:
            for (file, version), copy in pairs:
                if not file.size:
                    copy.append_chunk(b"")
                for chunk in () if _is_object(file) else read_in_place_file(file, version, self._private_paths):
                    copy.append_chunk(chunk)

        pairs = list(zip(files, copies, strict=True))
        await run_disk_io(read_in_place_files)
        if objects := [pair for pair in pairs if _is_object(pair[0].file)]:
            await self._read_objects(job_key, objects)

    async def _read_objects(self, job_key: int, objects: list[tuple[SourceFile, PartialFile]]) -> None:
        """Continue after each transient error where it occurred, with new signatures."""
        delay_s, progress, deadline = _FIRST_RETRY_DELAY_S, None, 0.0
        while objects:
            try:
                names = [(str(file.shared_path), *parse_object_version(version)) for (file, version), _ in objects]
                for request in await self.sign_objects(SignSources(job_key, names)):
                    (file, _), copy = objects[0]
                    await download_range(request, copy.size, file.size - copy.size, copy.append_chunk)
                    del objects[0]
            except ClusterUnavailableError as error:
                if progress != (progress := (len(objects), objects[0][1].size)):
                    delay_s, deadline = _FIRST_RETRY_DELAY_S, time.monotonic() + OUTAGE_TIMEOUT_S
                if time.monotonic() > deadline:
                    message = f"{objects[0][0].file.shared_path!r} is unavailable: {error}"
                    raise ExecutionError(ErrorKind.INPUT_UNAVAILABLE, message) from error
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)
            except PreconditionFailedError as error:
                file, version = objects[0][0]
                raise ExecutionError(
                    ErrorKind.BAD_IN_PLACE_FILE,
                    f"object {file.shared_path!r} changed after submission, when it had {file.size:,} bytes and the "
                    f"ETag {parse_object_version(version)[0]}. Restore it and retry the job, or submit a new job.",
                ) from error
            except ForerunError as error:
                raise ExecutionError(ErrorKind.BAD_IN_PLACE_FILE, str(error)) from error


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
