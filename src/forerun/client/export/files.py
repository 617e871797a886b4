"""Atomic, durable writes of published files."""

import os
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from forerun.atomic import sync_paths
from forerun.blocking import run_blocking
from forerun.client.export.staging import StagingArea, open_staging_area
from forerun.client.export.verify import has_digest
from forerun.client.retry import add_outage_retries
from forerun.errors import BlobUnavailableError, ForerunError, InvalidInputError
from forerun.job.format.paths import STAGING_DIRECTORY_NAME, find_path_violation, iterate_ancestors
from forerun.outputs import OutputFile
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord
from forerun.text import join_names

MAX_STAGED_FILES = 10_000
MAX_STAGED_BYTES = 1 << 30


class _StagedFile(NamedTuple):
    name: str  # In its staging directory. An empty directory has no entry there.
    relative_path: str
    file: OutputFile


class FileExporter:
    """Stages published files, and renames them into place in groups once they are checked and durable."""

    def __init__(
        self, sink: SinkClient, job: JobRecord, output_directory: Path, staging_area: StagingArea, follow: bool
    ) -> None:
        self.lost_paths: list[str] = []  # Of the files that no store has. The others are still exported.
        self._follow = follow
        self._download_blobs = add_outage_retries(sink.blobs.download_blobs, follow)
        self._output_directory = output_directory
        self._staging_area = staging_area
        # With one time for all files of a job, no index is older than its data, whichever task or export wrote them.
        self._mtime = int(job.submitted_at)
        self._downloads: dict[Path, bytes] = {}  # Staging path -> digest.
        self._staged: defaultdict[Path, list[_StagedFile]] = defaultdict(list)  # By staging directory.
        self._staged_count = self._staged_bytes = 0
        self._unsynced_paths: set[str] = set()  # Relative to output_directory.
        self._digests_by_inode: dict[tuple[int, int], bytes] = {}  # Of the files that this export wrote or kept.

    async def add_files(self, files_by_task: Mapping[str, list[OutputFile]]) -> None:
        """Start to export the files. Once flush returns, they are in place and durable, or in lost_paths."""
        for task_id, files in files_by_task.items():
            for file in files:
                await self._stage_file(_join_export_path(task_id, file.path), file)
                if self._staged_count >= MAX_STAGED_FILES or self._staged_bytes >= MAX_STAGED_BYTES:
                    await self.flush()

    async def flush(self) -> None:
        lost_digests = await self._download_files()
        staged, self._staged = self._staged, defaultdict(list)
        for entries in staged.values() if lost_digests else ():
            self.lost_paths += [each.relative_path for each in entries if each.file.digest in lost_digests]
            entries[:] = [each for each in entries if each.file.digest not in lost_digests]
        await run_blocking(self._install_files, staged)
        paths = [self._output_directory / path for path in self._unsynced_paths]
        await run_blocking(sync_paths, list(filter(Path.exists, paths)) if lost_digests else paths)
        self._unsynced_paths.clear()
        self._staged_count = self._staged_bytes = 0

    def check_lost_files(self) -> None:
        if self.lost_paths:
            names = join_names(list(map(repr, self.lost_paths)))
            raise BlobUnavailableError(f"no store has an intact copy of {names}; the other files were exported")

    async def _download_files(self) -> set[bytes]:
        """Return the digests that every store has reported as missing or corrupt."""
        downloads, self._downloads, lost_digests = self._downloads, {}, set[bytes]()
        while downloads:
            try:
                await self._download_blobs(downloads)
                break
            except BlobUnavailableError as error:
                if self._follow or error.unreachable_sources or error.slow_sources or not error.digests:
                    raise
                lost_digests.update(error.digests)
                downloads = {
                    path: each for path, each in downloads.items() if not (each in lost_digests or path.exists())
                }
        return lost_digests

    async def _stage_file(self, relative_path: str, file: OutputFile) -> None:
        path = self._output_directory / relative_path
        self._unsynced_paths.update(".", iterate_ancestors(relative_path))
        if path.exists() and await run_blocking(self._keep_existing_file, file, path):
            self._unsynced_paths.add(relative_path)  # Its writer may not have flushed it.
            return
        directory, name = self._staging_area.get_directory(relative_path.rpartition("/")[0]), str(self._staged_count)
        if file.data is None:
            self._downloads[directory / name] = file.digest
        elif not file.is_directory:
            (directory / name).write_bytes(check_inline_data(file, file.data))
        self._staged[directory].append(_StagedFile(name, relative_path, file))
        self._staged_count += 1
        self._staged_bytes += file.size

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


@asynccontextmanager
async def open_file_exporter(
    sink: SinkClient, job: JobRecord, output_directory: Path, follow: bool = False
) -> AsyncIterator[FileExporter]:
    """Yield the only exporter to output_directory, and flush it if the block completes."""
    with open_staging_area(output_directory) as staging_area:
        exporter = FileExporter(sink, job, output_directory, staging_area, follow)
        yield exporter
        await exporter.flush()
        exporter.check_lost_files()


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
