"""Checks the directories of in-place files that one mount can stand for."""

import os
from typing import NamedTuple

from forerun.blocking import run_blocking
from forerun.job.format.spec import ExternalFile
from forerun.lru import LruCache
from forerun.messages.worker import ErrorKind
from forerun.worker.command.files import FileVersion, get_version
from forerun.worker.command.in_place import InPlaceFile, InPlaceVerifier
from forerun.worker.mounts.tree import read_status
from forerun.worker.request import ExecutionError

_MAX_CACHED_FILE_COUNT = 400_000  # Two directories of the largest size.


class InPlaceDirectory(NamedTuple):
    """A directory on the shared filesystem that holds exactly the pinned entries, and no symbolic link."""

    source: str
    entries: tuple[ExternalFile, ...]
    files: dict[str, InPlaceFile]  # By name in the working directory.
    versions: dict[bytes, FileVersion]  # By path, of every file and directory. A new entry changes its directory's.

    def is_unchanged(self) -> bool:
        """Blocks."""
        try:
            return all(get_version(read_status(path)) == version for path, version in self.versions.items())
        except OSError:
            return False


class InPlaceDirectoryVerifier:
    """Lists and hashes a directory once per worker. After that, a check takes one lstat per entry."""

    def __init__(self, file_verifier: InPlaceVerifier) -> None:
        self._file_verifier = file_verifier
        # By first entry.
        self._directories: LruCache[ExternalFile, InPlaceDirectory] = LruCache(
            _MAX_CACHED_FILE_COUNT, lambda directory: len(directory.entries)
        )

    async def verify_directory(self, name: str, entries: tuple[ExternalFile, ...]) -> InPlaceDirectory | None:
        """Return the directory that holds entries, if any, or raise ExecutionError if a file differs from its pin."""
        directory = self._directories.get(entries[0])
        if directory and directory.entries == entries and await run_blocking(directory.is_unchanged):
            return directory
        files = await self._file_verifier.verify_files(entries)
        directory = await run_blocking(_match_directory, name, entries, files)
        if directory is not None and all(map(self._file_verifier.is_verified, files.values())):
            self._directories[entries[0]] = directory
        return directory

    async def verify_unchanged(self, directory: InPlaceDirectory) -> None:
        if not await run_blocking(directory.is_unchanged):
            await self._file_verifier.verify_unchanged(directory.entries, directory.files)
            reason = f"in-place directory {directory.source!r} changed while the command ran"
            raise ExecutionError(ErrorKind.WORKER_FAULT, reason)


def _match_directory(
    name: str, entries: tuple[ExternalFile, ...], files: dict[str, InPlaceFile]
) -> InPlaceDirectory | None:
    sources = set()
    for entry in entries:
        suffix = entry.name.removeprefix(name)
        if not entry.is_directory:
            if entry.name not in files or not files[entry.name].real_path.endswith(suffix):
                return None
            sources.add(files[entry.name].real_path.removesuffix(suffix))
    if len(sources) != 1:
        return None
    (source,) = sources
    versions = {os.fsencode(file.real_path): file.version for file in files.values()}
    for suffix, expected_names in _list_expected_entries(name, entries).items():
        path = source + suffix
        try:
            versions[os.fsencode(path)] = get_version(os.lstat(path))
            if os.path.islink(path) or set(os.listdir(path)) != expected_names:
                return None
        except OSError:
            return None
    return InPlaceDirectory(source, entries, files, versions)


def _list_expected_entries(name: str, entries: tuple[ExternalFile, ...]) -> dict[str, set[str]]:
    """Return the listing of each directory, by the suffix that its path adds to name."""
    listings: dict[str, set[str]] = {}
    for entry in entries:
        suffix = entry.name.removeprefix(name)
        while suffix:
            suffix, _, child = suffix.rpartition("/")
            listings.setdefault(suffix, set()).update([child] if child else [])
    return listings
