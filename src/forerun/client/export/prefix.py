"""A prefix in a bucket as the destination of an export. It has no lock, and S3Prefix fences late writes."""

import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import BinaryIO

from forerun.blobs.files import hash_file
from forerun.blocking import run_blocking
from forerun.client.export.files import Batch, BatchWriter, check_inline_data
from forerun.client.export.ledger_file import replace_ledger
from forerun.concurrency import run_for_each
from forerun.s3.prefix import CONCURRENT_REQUESTS, S3Prefix
from forerun.sink.blob_copies import copy_blobs
from forerun.sink.client import SinkClient
from forerun.sink.downloads import BlobDownloader
from forerun.sink.records import JobRecord


class PrefixDestination:
    def __init__(self, prefix: S3Prefix) -> None:
        self._prefix = prefix

    def get_location(self) -> str:
        return str(self._prefix)

    def join(self, directory: str) -> "PrefixDestination":
        return PrefixDestination(self._prefix.join(directory))

    async def create_directory(self) -> None:
        await self._prefix.check_access()

    @asynccontextmanager
    async def open_writer(
        self, sink: SinkClient, job: JobRecord, download_blobs: BlobDownloader
    ) -> AsyncIterator[BatchWriter]:
        prefix = self._prefix
        has_objects = await prefix.check_access()
        await prefix.find_earlier_uploads()

        async def write_batch(batch: Batch) -> None:
            files, digests = dict(batch), {}

            async def write_inline_file(path: str) -> None:
                file = files[path]
                if has_objects and await prefix.has_file(path, file.digest, file.size):
                    return
                if file.data is None:
                    digests[path] = file.digest
                else:  # An empty directory becomes an empty object whose key ends in "/".
                    await prefix.write_bytes(path, check_inline_data(file, file.data))

            await run_for_each(write_inline_file, files, CONCURRENT_REQUESTS)
            await copy_blobs(sink, prefix, digests, download_blobs, len(batch))

        yield write_batch

    @asynccontextmanager
    async def replace_ledger(self, path: str) -> AsyncIterator[BinaryIO]:
        await self._prefix.check_access()
        await self._prefix.find_earlier_uploads()
        with tempfile.TemporaryDirectory(prefix="forerun-") as directory:
            with replace_ledger(file := Path(directory, f"ledger{Path(path).suffix}")) as writer:
                yield writer
            await self._prefix.upload_file(path, file, (await run_blocking(hash_file, file))[0], is_mutable=True)

    @asynccontextmanager
    async def fetch_file(self, path: str) -> AsyncIterator[Path]:
        await self._prefix.check_access()
        with tempfile.TemporaryDirectory(prefix="forerun-") as directory:
            file = Path(directory, f"file{Path(path).suffix}")
            with file.open("wb") as writer:
                if not await self._prefix.download_file(path, writer):
                    file.unlink()
            yield file

    async def list_names(self) -> set[str]:
        return {path.partition("/")[0] for path in await self._prefix.list_files()} - {""}

    async def write_file(self, path: str, data: bytes) -> None:
        await self._prefix.write_bytes(path, data)

    async def delete_file(self, path: str) -> None:
        await self._prefix.delete_files([path])
