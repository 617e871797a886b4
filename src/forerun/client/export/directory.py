"""A local directory as the destination of an export."""

import os
import threading
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from itertools import count
from pathlib import Path
from typing import BinaryIO, NamedTuple

from forerun.atomic import open_atomically, sync_paths
from forerun.blocking import run_blocking
from forerun.client.export.destinations import create_output_directory, has_digest
from forerun.client.export.files import Batch, BatchWriter, check_inline_data
from forerun.client.export.ledger_file import replace_ledger
from forerun.client.export.staging import StagingArea, open_staging_area
from forerun.errors import InvalidInputError
from forerun.job.format.paths import iterate_ancestors
from forerun.outputs import OutputFile
from forerun.sink.client import SinkClient
from forerun.sink.downloads import BlobDownloader
from forerun.sink.records import JobRecord


class DirectoryDestination:
    def __init__(self, root: Path) -> None:
        self._root = root

    def get_location(self) -> Path:
        return self._root

    def join(self, directory: str) -> "DirectoryDestination":
        return DirectoryDestination(self._root / directory)

    async def create_directory(self) -> None:
        create_output_directory(self._root)

    @asynccontextmanager
    async def open_writer(
        self, sink: SinkClient, job: JobRecord, download_blobs: BlobDownloader
    ) -> AsyncIterator[BatchWriter]:
        """Refuses a second writer."""
        with open_staging_area(self._root) as staging_area:
            yield _DirectoryWriter(job, self._root, staging_area, download_blobs).write_batch

    @asynccontextmanager
    async def replace_ledger(self, path: str) -> AsyncIterator[BinaryIO]:
        with replace_ledger(self._root / path) as file:
            yield file

    @asynccontextmanager
    async def fetch_file(self, path: str) -> AsyncIterator[Path]:
        yield self._root / path

    async def list_names(self) -> set[str]:
        return set(os.listdir(self._root) if self._root.is_dir() else ())

    async def write_file(self, path: str, data: bytes) -> None:
        (self._root / path).parent.mkdir(exist_ok=True)
        with open_atomically(self._root / path) as file:
            file.write(data)

    async def delete_file(self, path: str) -> None:
        (self._root / path).unlink()


class _StagedFile(NamedTuple):
    name: str  # In its staging directory. An empty directory has no entry there.
    relative_path: str
    file: OutputFile


class _DirectoryWriter:
    """Stages the files of a batch, and renames them into place once they are checked and durable."""

    def __init__(
        self, job: JobRecord, output_directory: Path, staging_area: StagingArea, download_blobs: BlobDownloader
    ) -> None:
        self._download_blobs = download_blobs
        self._output_directory = output_directory
        self._staging_area = staging_area
        # With one time for all files of a job, no index is older than its data, whichever task or export wrote them.
        self._mtime = int(job.submitted_at)
        self._staging_names = map(str, count())
        self._digests_by_inode: dict[tuple[int, int], bytes] = {}  # Of the files that this export wrote or kept.
        self._rename_lock = threading.Lock()

    async def write_batch(self, batch: Batch) -> None:
        downloads: dict[Path, bytes] = {}  # Staging path -> digest.
        staged: defaultdict[Path, list[_StagedFile]] = defaultdict(list)  # By staging directory.
        unsynced_paths = {"."}  # Relative to output_directory.
        for relative_path, file in batch:
            path = self._output_directory / relative_path
            unsynced_paths.update(iterate_ancestors(relative_path))
            if path.exists() and await run_blocking(self._keep_existing_file, file, path):
                unsynced_paths.add(relative_path)  # Its writer may not have flushed it.
                continue
            directory = self._staging_area.get_directory(relative_path.rpartition("/")[0])
            name = next(self._staging_names)
            if file.data is None:
                downloads[directory / name] = file.digest
            elif not file.is_directory:
                (directory / name).write_bytes(check_inline_data(file, file.data))
            staged[directory].append(_StagedFile(name, relative_path, file))
        if downloads:
            await self._download_blobs(downloads)
        await run_blocking(self._install_files, staged)
        await run_blocking(sync_paths, [self._output_directory / path for path in unsynced_paths])

    def _keep_existing_file(self, file: OutputFile, path: Path) -> bool:
        """Correct the modification time of path and return True, or return False if it must be replaced."""
        if file.is_directory:
            return path.is_dir()
        status = path.stat()
        if bool(status.st_mode & 0o100) != file.executable or not has_digest(path, file.digest.hex()):
            return False
        if status.st_mtime != self._mtime:
            if path.is_symlink() or status.st_nlink > 1 or status.st_uid != os.geteuid():
                return False
            os.utime(path, (status.st_atime, self._mtime))
        self._digests_by_inode[status.st_dev, status.st_ino] = file.digest
        return True

    def _install_files(self, staged: dict[Path, list[_StagedFile]]) -> None:
        files: dict[Path, _StagedFile] = {}  # By staging path.
        for staging_directory, entries in staged.items():
            # The directory was created under the umask, which cannot be read without a race between threads.
            status = staging_directory.stat()
            for entry in entries:
                if not entry.file.is_directory:
                    files[path := staging_directory / entry.name] = entry
                    os.chmod(path, status.st_mode & (0o777 if entry.file.executable else 0o666))
                    os.utime(path, (status.st_mtime, self._mtime))
        sync_paths(files)
        relative_paths = [entry.relative_path for entries in staged.values() for entry in entries]
        # In sorted order, a parent precedes its children. os.makedirs would recurse once for each segment.
        for directory in sorted({each for path in relative_paths for each in iterate_ancestors(path)}):
            (self._output_directory / directory).mkdir(exist_ok=True)
        with self._rename_lock:
            for path, (_, relative_path, file) in files.items():
                self._replace_file(str(path), os.path.join(self._output_directory, relative_path), file.digest)

    def _replace_file(self, staging_path: str, path: str, digest: bytes) -> None:
        with suppress(FileNotFoundError):
            status = os.lstat(path)
            if self._digests_by_inode.pop((status.st_dev, status.st_ino), digest) != digest and status.st_nlink == 1:
                raise InvalidInputError(
                    f"cannot export {path!r}: it would overwrite another result of this job, because two directories "
                    "are links to the same one, or because the filesystem ignores case"
                )
        status = os.stat(staging_path)
        os.replace(staging_path, path)
        self._digests_by_inode[status.st_dev, status.st_ino] = digest
