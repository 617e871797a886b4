"""Backups under a prefix in a bucket, with the same names as in a directory."""

import io
import tempfile
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from forerun.blocking import run_blocking
from forerun.concurrency import run_for_each
from forerun.errors import InvalidInputError
from forerun.s3.errors import ObjectNotFoundError, PreconditionFailedError, TransientS3Error
from forerun.s3.prefix import CONCURRENT_REQUESTS, UNREADABLE_TIMEOUT_S, S3Prefix
from forerun.sink.backup_archive import BackupArchive, DamagedBackupError, get_blob_path
from forerun.sink.blob_copies import copy_blobs
from forerun.sink.client import SinkClient
from forerun.sink.downloads import BlobDownloader, CopyRecorder

MAX_OPEN_BYTES = 2 << 30
_BLOBS_PER_DOWNLOAD = 8  # Their sizes are not known beforehand.
_MAX_READ_COUNT = 3  # Of one file. The network may have caused the damage.


class BackupPrefix(BackupArchive):
    """It has no lock: all writes of one blob are equal, and an index is written only if its number is unused."""

    def __init__(self, prefix: S3Prefix, sink: SinkClient) -> None:
        super().__init__(str(prefix))
        self._prefix = prefix
        self._sink = sink

    @asynccontextmanager
    async def open_for_writing(self) -> AsyncIterator[None]:
        has_blobs = any([await self._prefix.join(each).check_access() for each in ("blobs", "packs")])
        if not (has_blobs or await self.list_numbers()) and set(await self._prefix.list_files()) - {""}:
            raise InvalidInputError(f"{self.name} is neither empty nor a backup")
        await self._prefix.find_earlier_uploads()
        self.is_writing = True
        yield

    async def list_numbers(self) -> list[int]:
        await self._prefix.check_access()
        return sorted(map(int, filter(str.isdecimal, await self._prefix.join("indexes").list_files())))

    async def list_files(self, directory: str) -> list[str]:
        files = await self._prefix.join(directory).list_files()
        return sorted(files, key=lambda name: -files[name].modified_ns)

    async def read_file(self, path: str, is_required: bool = True) -> bytes:
        """A backup replaces a file that is not served, so only a restore waits for it as for an outage."""
        buffer = io.BytesIO()
        for _ in range(_MAX_READ_COUNT):
            if (info := await self._prefix.find_file(path)) is None:
                break
            buffer, self.hashed_bytes = io.BytesIO(), self.hashed_bytes + info.size
            try:
                with suppress(ObjectNotFoundError, PreconditionFailedError):
                    timeout_s = UNREADABLE_TIMEOUT_S if self.is_writing else None if is_required else 0
                    if (await self._prefix.read_file(info, buffer, timeout_s)).hex() == info.sha256:
                        break
            except TransientS3Error:
                await self._prefix.find_file(path)  # Raises the error if the whole server is down.
                break
        return buffer.getvalue()

    async def write_file(self, path: str, data: bytes) -> None:
        await self._prefix.write_bytes(path, data)

    async def measure_blobs(self, digests: Collection[bytes]) -> dict[bytes, int]:
        sizes = {}

        async def measure_blob(digest: bytes) -> None:
            if info := await self._prefix.find_file(get_blob_path(digest)):
                sizes[digest] = info.size

        await run_for_each(measure_blob, digests, CONCURRENT_REQUESTS)
        return sizes

    async def copy_blobs(
        self, digests: Collection[bytes], download_blobs: BlobDownloader, record: CopyRecorder
    ) -> None:
        def record_copy(digest: bytes, size: int) -> None:
            self.intact_digests.add(digest)
            record(digest, size)

        await copy_blobs(
            self._sink,
            self._prefix,
            {get_blob_path(each): each for each in digests},
            download_blobs,
            _BLOBS_PER_DOWNLOAD,
            record_copy,
        )

    async def read_blobs(self, digests: Collection[bytes]) -> list[bytes]:
        buffers = {digest: io.BytesIO() for digest in digests}
        await run_for_each(lambda digest: self._download_blob(digest, buffers[digest]), buffers, CONCURRENT_REQUESTS)
        return [buffers[digest].getvalue() for digest in digests]

    async def split_blobs(self, digests: Collection[bytes]) -> list[list[bytes]]:
        batches, batch_bytes = [list[bytes]()], 0
        sizes = await self.measure_blobs(digests)
        if missing := set(digests) - sizes.keys():
            raise self._create_damage_error(min(missing))
        for digest, size in sizes.items():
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

    async def _hash_blobs(self, digests: Collection[bytes]) -> set[bytes]:
        intact = set()

        async def hash_blob(digest: bytes) -> None:
            if info := await self._prefix.find_file(get_blob_path(digest)):
                self.hashed_bytes += info.size
                if await self._prefix.has_content(info, digest):
                    intact.add(digest)

        await run_for_each(hash_blob, digests, CONCURRENT_REQUESTS)
        return intact

    async def _download_blob(self, digest: bytes, file: BinaryIO) -> None:
        if self.is_writing and await self.select_damaged([digest]):  # A backup replaces a blob that is not served.
            raise self._create_damage_error(digest)
        info = await self._prefix.find_file(get_blob_path(digest))
        if info is None or not await self._prefix.read_checked_file(info, digest, file):
            raise self._create_damage_error(digest)
