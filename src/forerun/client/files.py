"""Checks of output paths, and atomic, durable writes of published files."""

import asyncio
import ctypes
import fcntl
import os
import shutil
import tempfile
from collections.abc import AsyncIterator, Collection, Mapping
from contextlib import ExitStack, asynccontextmanager
from hashlib import sha256
from pathlib import Path

from forerun.atomic import sync_path
from forerun.blocking import run_blocking
from forerun.client.retry import add_outage_retries
from forerun.client.verify import has_digest
from forerun.errors import ForerunError, InvalidInputError
from forerun.job.paths import STAGING_DIRECTORY_NAME, find_path_violation, iterate_ancestors
from forerun.outputs import OutputFile
from forerun.sink.client import SinkClient

MAX_CONCURRENT_DOWNLOADS = 8
MAX_STAGED_FILES = 10_000
MAX_STAGED_BYTES = 1 << 30
MAX_FSYNC_COUNT = 200


def check_output_file(path: Path) -> None:
    """Raise InvalidInputError unless open_atomically can write path."""
    try:
        if path.exists() and not path.is_file():
            raise InvalidInputError(f"cannot write {str(path)!r}: it exists and is not a regular file")
        tempfile.TemporaryFile(dir=path.resolve().parent).close()
    except OSError as error:
        raise InvalidInputError(f"cannot write {str(path)!r}: {error.strerror}") from error


def create_output_directory(path: Path) -> None:
    """Create path if it is absent. Raise InvalidInputError unless it is a writable directory."""
    try:
        path.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=path).close()
    except OSError as error:
        raise InvalidInputError(f"cannot use {str(path)!r} as the output directory: {error.strerror}") from error


def lock_exclusively(descriptor: int, path: Path) -> None:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise InvalidInputError(f"another export is writing to {str(path)!r}") from None


class FileExporter:
    """Stages published files, and renames them into place in groups once they are checked and durable."""

    def __init__(self, sink: SinkClient, output_directory: Path, directory_descriptor: int, follow: bool) -> None:
        self._download_blob = add_outage_retries(sink.download_blob, follow)
        self._directory_descriptor = directory_descriptor
        self._output_directory = output_directory
        self._staging_directory = output_directory / STAGING_DIRECTORY_NAME
        # The directory was created under the umask, which cannot be read without a race between threads.
        self._executable_mode = self._staging_directory.stat().st_mode & 0o777
        self._downloads: set[asyncio.Task[None]] = set()
        self._staged: list[tuple[Path, str, bool]] = []  # Staging path, relative final path, executable.
        self._staged_bytes = 0

    async def add_files(self, files_by_task: Mapping[str, list[OutputFile]]) -> None:
        """Start to export the files. They are in place and durable once flush returns."""
        for task_id, files in files_by_task.items():
            for file in files:
                await self._stage_file(_join_export_path(task_id, file.path), file)
                if len(self._staged) >= MAX_STAGED_FILES or self._staged_bytes >= MAX_STAGED_BYTES:
                    await self.flush()

    async def flush(self) -> None:
        await self._wait_for_downloads(0)
        if self._staged:
            await run_blocking(self._install_staged_files)
            self._staged, self._staged_bytes = [], 0

    async def cancel_downloads(self) -> None:
        for download in self._downloads:
            download.cancel()
        await asyncio.gather(*self._downloads, return_exceptions=True)

    async def _stage_file(self, relative_path: str, file: OutputFile) -> None:
        path = self._output_directory / relative_path
        if path.exists() and await run_blocking(_is_current, file, path):
            return
        staging_path = self._staging_directory / str(len(self._staged))
        if file.data is None:
            await self._wait_for_downloads(MAX_CONCURRENT_DOWNLOADS - 1)
            self._downloads.add(asyncio.create_task(self._download_blob(file.digest, staging_path)))
        else:
            staging_path.write_bytes(check_inline_data(file, file.data))
        self._staged.append((staging_path, relative_path, file.executable))
        self._staged_bytes += file.size

    async def _wait_for_downloads(self, max_count: int) -> None:
        while len(self._downloads) > max_count:
            done, _ = await asyncio.wait(self._downloads, return_when=asyncio.FIRST_COMPLETED)
            for download in done:
                self._downloads.remove(download)
                download.result()

    def _install_staged_files(self) -> None:
        for staging_path, _, executable in self._staged:
            staging_path.chmod(self._executable_mode if executable else self._executable_mode & 0o666)
        self._sync_paths(self._staging_directory, [staging_path.name for staging_path, _, _ in self._staged])
        directories = {"."}
        for staging_path, relative_path, _ in self._staged:
            path = os.path.join(self._output_directory, relative_path)
            os.makedirs(os.path.dirname(path), exist_ok=True)
            os.replace(staging_path, path)
            directories.update(iterate_ancestors(relative_path))
        self._sync_paths(self._output_directory, directories)

    def _sync_paths(self, directory: Path, relative_paths: Collection[str]) -> None:
        """One syncfs is faster than many fsyncs, but it also waits for the writes of other programs."""
        if len(relative_paths) <= MAX_FSYNC_COUNT:
            for path in relative_paths:
                sync_path(directory / path)
        elif ctypes.CDLL(None, use_errno=True).syncfs(self._directory_descriptor) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(directory))


@asynccontextmanager
async def open_file_exporter(
    sink: SinkClient, output_directory: Path, follow: bool = False
) -> AsyncIterator[FileExporter]:
    """Lock output_directory for one export, and remove the temporary files of an export that was killed."""
    create_output_directory(output_directory)
    staging_directory = output_directory / STAGING_DIRECTORY_NAME
    with ExitStack() as stack:
        descriptor = os.open(output_directory, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        lock_exclusively(descriptor, output_directory)
        shutil.rmtree(staging_directory, ignore_errors=True)
        staging_directory.mkdir()
        stack.callback(shutil.rmtree, staging_directory, ignore_errors=True)
        exporter = FileExporter(sink, output_directory, descriptor, follow)
        try:
            yield exporter
            await exporter.flush()
        finally:
            await exporter.cancel_downloads()


def check_inline_data(file: OutputFile, data: bytes) -> bytes:
    if sha256(data).digest() != file.digest:
        raise ForerunError(f"the inline content of {file.path!r} does not match its digest {file.digest.hex()}")
    return data


def _is_current(file: OutputFile, path: Path) -> bool:
    return has_digest(path, file.digest.hex()) and bool(path.stat().st_mode & 0o100) == file.executable


def _join_export_path(task_id: str, file_path: str) -> str:
    path = f"{task_id}/{file_path}"
    if path.startswith(f"{STAGING_DIRECTORY_NAME}/") or any(map(find_path_violation, (task_id, file_path))):
        raise ForerunError(f"cannot export {path!r}: the path is reserved or not a safe relative path")
    return path
