"""Writes published files to a destination, in concurrent batches."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO, Protocol

from forerun.client.expiry import check_files_kept
from forerun.client.retry import add_outage_retries
from forerun.concurrency import cancel_tasks
from forerun.errors import BlobUnavailableError, ForerunError
from forerun.job.format.paths import STAGING_DIRECTORY_NAME, find_path_violation
from forerun.outputs import OutputFile
from forerun.sink.client import SinkClient
from forerun.sink.downloads import BlobDownloader
from forerun.sink.records import JobRecord
from forerun.text import join_names

MAX_STAGED_FILES = 10_000
MAX_STAGED_BYTES = 256 << 20
_CONCURRENT_BATCHES = 4

Batch = list[tuple[str, OutputFile]]  # With paths relative to the destination.
# Returns once each file has its name, is checked and is durable. Calls may overlap.
BatchWriter = Callable[[Batch], Awaitable[None]]


class Destination(Protocol):
    """A local directory or a prefix in a bucket. A file appears only when it is complete. Paths are relative."""

    def get_location(self) -> Path | str:
        """Return the directory, or the s3:// URL with a final slash."""

    def join(self, directory: str) -> "Destination": ...

    async def create_directory(self) -> None:
        """Raise an error at once if the destination is unusable."""

    def open_writer(
        self, sink: SinkClient, job: JobRecord, download_blobs: BlobDownloader
    ) -> AbstractAsyncContextManager[BatchWriter]: ...

    def replace_ledger(self, path: str) -> AbstractAsyncContextManager[BinaryIO]:
        """Yield a file that replaces the ledger at path if the block completes."""

    def fetch_file(self, path: str) -> AbstractAsyncContextManager[Path]:
        """Yield a local path that has the content of path, or does not exist."""

    async def list_names(self) -> set[str]:
        """Return the names of the files and directories directly inside. A ledger's lock file is among them."""

    async def write_file(self, path: str, data: bytes) -> None: ...

    async def delete_file(self, path: str) -> None: ...


class FileExporter:
    def __init__(self, write_batch: BatchWriter, follow: bool) -> None:
        self.lost_paths: list[str] = []  # Of the files that the sink has lost. The others are still exported.
        self._write_batch = write_batch
        self._follow = follow
        self._batch: Batch = []
        self._batch_bytes = 0
        self._writes: set[asyncio.Task[None]] = set()

    async def add_files(self, files_by_task: Mapping[str, list[OutputFile]]) -> None:
        """Start to export the files. Once flush returns, they are in place and durable, or in lost_paths."""
        for task_id, files in files_by_task.items():
            for file in files:
                self._batch.append((_join_export_path(task_id, file.path), file))
                self._batch_bytes += file.size
                if len(self._batch) >= MAX_STAGED_FILES or self._batch_bytes >= MAX_STAGED_BYTES:
                    await self._start_batch(_CONCURRENT_BATCHES - 1)

    async def flush(self) -> None:
        await self._start_batch(0)

    async def cancel_writes(self) -> None:
        await cancel_tasks(self._writes)

    def check_lost_files(self) -> None:
        if self.lost_paths:
            names = join_names(list(map(repr, sorted(self.lost_paths))))
            raise BlobUnavailableError(f"the sink has no intact copy of {names}; the other files were exported")

    async def _start_batch(self, max_pending_count: int) -> None:
        if self._batch:
            self._writes.add(asyncio.create_task(self._write_available_files(self._batch)))
            self._batch, self._batch_bytes = [], 0
        while len(self._writes) > max_pending_count:
            for write in (await asyncio.wait(self._writes, return_when=asyncio.FIRST_COMPLETED))[0]:
                self._writes.remove(write)
                write.result()

    async def _write_available_files(self, batch: Batch) -> None:
        while batch:
            try:
                return await self._write_batch(batch)
            except BlobUnavailableError as error:
                if self._follow or not error.is_confirmed:
                    raise
                lost_digests = set(error.digests)
            self.lost_paths += [path for path, file in batch if file.digest in lost_digests]
            batch = [(path, file) for path, file in batch if file.digest not in lost_digests]


@asynccontextmanager
async def open_file_exporter(
    sink: SinkClient, job: JobRecord, destination: Destination, follow: bool = False
) -> AsyncIterator[FileExporter]:
    """Yield an exporter, and flush it if the block completes."""
    check_files_kept(job, "export files")
    async with destination.open_writer(sink, job, add_outage_retries(sink.blobs.download_blobs, follow)) as write_batch:
        exporter = FileExporter(write_batch, follow)
        try:
            yield exporter
            await exporter.flush()
        finally:
            await exporter.cancel_writes()
        exporter.check_lost_files()


def needs_released_groups(destination: Destination | None, has_ledger: bool, follow: bool) -> bool:
    """Return whether a group's files must wait for its release, because their reader has only a bucket to follow."""
    return follow and not has_ledger and destination is not None and isinstance(destination.get_location(), str)


def check_inline_data(file: OutputFile, data: bytes) -> bytes:
    if sha256(data).digest() != file.digest:
        raise ForerunError(f"the inline content of {file.path!r} does not match its digest {file.digest.hex()}")
    return data


def _join_export_path(task_id: str, file_path: str) -> str:
    path = f"{task_id}/{file_path}"
    is_unsafe = any(map(find_path_violation, (task_id, file_path.removesuffix("/"))))
    if is_unsafe or path.startswith(f"{STAGING_DIRECTORY_NAME}/"):
        raise ForerunError(f"cannot export {path!r}: the path is reserved or not a safe relative path")
    return path
