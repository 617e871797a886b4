"""Backups under a prefix in a bucket, with the same names as in a directory."""

import io
import tempfile
from collections.abc import AsyncIterator, Collection, Set
from contextlib import asynccontextmanager
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO

from forerun.blocking import run_blocking
from forerun.concurrency import run_for_each
from forerun.errors import InvalidInputError
from forerun.s3.errors import PreconditionFailedError, TransientS3Error
from forerun.s3.prefix import CONCURRENT_REQUESTS, S3Prefix
from forerun.sink.backup_archive import (
    BackupArchive,
    DamagedBackupError,
    Index,
    JobIdentity,
    RereadResult,
    get_blob_path,
)
from forerun.sink.backup_checks import BlobChecker
from forerun.sink.blob_copies import copy_blobs
from forerun.sink.client import SinkClient
from forerun.sink.downloads import BlobDownloader, CopyRecorder

MAX_OPEN_BYTES = 2 << 30
_BLOBS_PER_DOWNLOAD = 8  # Their sizes are not known beforehand.


class BackupPrefix(BackupArchive):
    """It has no lock: all writes of one blob are equal, and an index is written only if its number is unused."""

    def __init__(self, prefix: S3Prefix, sink: SinkClient) -> None:
        self.name = str(prefix)
        self._prefix = prefix
        self._sink = sink
        self._checker = BlobChecker(prefix, self)
        self._is_writing = False

    @asynccontextmanager
    async def open_for_writing(self) -> AsyncIterator[None]:
        has_blobs = await self._prefix.join("blobs").check_access()
        if not (has_blobs or await self.list_numbers()) and set(await self._prefix.list_files()) - {""}:
            raise InvalidInputError(f"{self.name} is neither empty nor a backup")
        await self._prefix.find_earlier_uploads()
        await self._checker.load_record()
        self._is_writing = True
        yield

    async def list_numbers(self) -> list[int]:
        await self._prefix.check_access()
        return sorted(map(int, filter(str.isdecimal, await self._prefix.join("indexes").list_files())))

    async def select_damaged(self, digests: Collection[bytes]) -> set[bytes]:
        return await self._checker.select_damaged(digests)

    async def select_missing(self, digests: Collection[bytes]) -> set[bytes]:
        return await self._checker.select_missing(digests)

    async def reread_blobs(self, index: Index, new_jobs: Set[JobIdentity], added_bytes: int) -> RereadResult:
        return await self._checker.reread_blobs(index, new_jobs, added_bytes)

    async def select_present(self, digests: Collection[bytes]) -> set[bytes]:
        return {digest for digest, size in (await self._measure_blobs(digests)).items() if size is not None}

    async def copy_blobs(
        self, digests: Collection[bytes], download_blobs: BlobDownloader, record: CopyRecorder
    ) -> None:
        def record_copy(digest: bytes, size: int) -> None:
            self._checker.mark_intact(digest)
            record(digest, size)

        await copy_blobs(
            self._sink,
            self._prefix,
            {get_blob_path(each): each for each in digests},
            download_blobs,
            _BLOBS_PER_DOWNLOAD,
            record_copy,
        )

    async def write_blob(self, data: bytes) -> bytes:
        if await self.select_damaged([digest := sha256(data).digest()]):
            await self._prefix.write_bytes(get_blob_path(digest), data)
            self._checker.mark_intact(digest)
        return digest

    async def read_blobs(self, digests: Collection[bytes]) -> list[bytes]:
        buffers = {digest: io.BytesIO() for digest in digests}
        await run_for_each(lambda digest: self._download_blob(digest, buffers[digest]), buffers, CONCURRENT_REQUESTS)
        return [buffers[digest].getvalue() for digest in digests]

    async def split_blobs(self, digests: Collection[bytes]) -> list[list[bytes]]:
        batches, batch_bytes = [list[bytes]()], 0
        for digest, size in (await self._measure_blobs(digests)).items():
            if size is None:
                raise self._create_damage_error(digest)
            if batches[-1] and batch_bytes + size > MAX_OPEN_BYTES:
                batches.append([])
                batch_bytes = 0
            batches[-1].append(digest)
            batch_bytes += size
        return batches

    @asynccontextmanager
    async def open_blobs(self, digests: Collection[bytes]) -> AsyncIterator[dict[bytes, Path]]:
        directory = tempfile.TemporaryDirectory(prefix="forerun-")
        paths = {digest: Path(directory.name, digest.hex()) for digest in digests}

        async def download_blob(digest: bytes) -> None:
            with paths[digest].open("wb") as file:
                await self._download_blob(digest, file)

        try:
            await run_for_each(download_blob, paths, CONCURRENT_REQUESTS)
            yield paths
        finally:
            await run_blocking(directory.cleanup)

    async def _read_index_file(self, path: str) -> bytes:
        try:
            if not await self._prefix.download_file(path, buffer := io.BytesIO()):
                raise DamagedBackupError(f"{self.name}{path} is missing")
        except TransientS3Error as error:
            await self._prefix.check_access()  # Unless the whole server is down, only this index is lost.
            raise DamagedBackupError(str(error)) from None
        return buffer.getvalue()

    async def _write_index_file(self, path: str, data: bytes) -> None:
        try:
            await self._prefix.write_bytes(path, data, if_absent=True)
        except PreconditionFailedError:
            raise InvalidInputError(f"another backup has written {self.name}{path}; run this command again") from None
        if int(path.rpartition("/")[2]) not in await self.list_numbers():
            raise InvalidInputError(f"the server does not list {self.name}{path}; choose another prefix")

    async def _measure_blobs(self, digests: Collection[bytes]) -> dict[bytes, int | None]:
        sizes: dict[bytes, int | None] = dict.fromkeys(digests)

        async def measure_blob(digest: bytes) -> None:
            if info := await self._prefix.find_file(get_blob_path(digest)):
                sizes[digest] = info.size

        await run_for_each(measure_blob, sizes, CONCURRENT_REQUESTS)
        return sizes

    async def _download_blob(self, digest: bytes, file: BinaryIO) -> None:
        if self._is_writing and await self.select_damaged([digest]):  # A backup replaces a blob that is not served.
            raise self._create_damage_error(digest)
        info = await self._prefix.find_file(get_blob_path(digest))
        if info is None or not await self._prefix.read_checked_file(info, digest, file):
            raise self._create_damage_error(digest)

    def _create_damage_error(self, digest: bytes) -> DamagedBackupError:
        return DamagedBackupError(f"{self.name}{get_blob_path(digest)} is missing or damaged")
