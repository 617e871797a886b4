"""Lists and hashes the files and directories that a job takes from the client's filesystem."""

import hashlib
import os
import stat
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import CancelledError, Executor, Future, wait
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from forerun.job.format import limits
from forerun.job.format.paths import find_path_violation
from forerun.job.format.schema import quote_value
from forerun.job.format.versions import format_file_version
from forerun.paths import parse_local_path

HASH_BLOCK_BYTES = 1 << 20
_MIN_THREADED_HASH_BYTES = 256 << 10  # With smaller files, threads lose more time to the GIL than they gain.
_CANCELLATION_POLL_INTERVAL_S = 0.1
_MAX_MTIME_NS = (1 << 63) - 1  # The year 2262.


class SourceEntry(NamedTuple):
    suffix: str  # Of its name: empty if the source is a file, and ending in "/" for a directory.
    path: str  # The real path of a file, the target of a link to a directory, or empty for an empty directory.
    size: int = 0
    executable: bool = False
    mtime_ns: int = 0
    version: str = ""  # See job/format/versions.py.


class ObjectListing(NamedTuple):
    """What list_source gives for a path, for a URL."""

    entries: list[SourceEntry]
    directory_mtimes: dict[str, int]


class FileContent(NamedTuple):
    digest: bytes
    size: int
    executable: bool
    mtime_ns: int


class UnreadableFileError(Exception):
    def __init__(self, path: str, cause: Exception) -> None:
        super().__init__(path, cause)
        self.path = path
        self.cause = cause

    def __str__(self) -> str:
        return str(self.cause)


def list_source(
    base_directory: Path, path: str, resolve_directory: Callable[[str], str], directory_mtimes: dict[str, int]
) -> list[SourceEntry]:
    """Return up to MAX_FILE_COUNT + 1 entries, or raise OSError or ValueError. resolve_directory caches realpath.

    directory_mtimes gets the time of each directory and of each link to one, by its suffix without a final "/".
    """
    if not path:
        raise ValueError("the path is empty")
    if not path.startswith("/"):
        parse_local_path("path", path)
    full_path = os.path.join(base_directory, path)
    if stat.S_ISREG((status := os.lstat(full_path.rstrip("/") or "/")).st_mode):
        directory, name = os.path.split(full_path.rstrip("/"))
        entries = [_build_entry("", os.path.join(resolve_directory(directory), name), status)]
    else:
        walk = _walk_files("", _resolve_path(full_path), (), directory_mtimes)
        entries = list(islice(walk, limits.MAX_FILE_COUNT + 1))
        if all(entry.suffix.endswith("/") for entry in entries):
            raise ValueError("the directory contains no files")
    for entry in entries:
        entry.path.encode()  # Raises for a file name that is not UTF-8.
        is_long = len(entry.suffix.encode()) > limits.MAX_SEGMENT_BYTES
        if is_long and (violation := find_path_violation(name := entry.suffix.strip("/"))):
            raise ValueError(f"{quote_value(name)} {violation}")
    return entries


def hash_files(
    sizes: Mapping[str, int], executor: Executor, on_large_file: Callable[[str, FileContent], Future[None] | None]
) -> dict[str, FileContent]:
    """Hash the files at the keys of sizes, or raise UnreadableFileError.

    A thread waits for the future that on_large_file returns, so an upload finds its file in the page cache.
    """
    cancelled = threading.Event()

    def hash_large_file(path: str) -> FileContent:
        if future := on_large_file(path, content := hash_file(path, cancelled)):
            while not (cancelled.is_set() or future.done()):
                wait([future], _CANCELLATION_POLL_INTERVAL_S)
            future.cancel()
        return content

    contents = {}
    try:
        large_paths = [path for path, size in sizes.items() if size >= _MIN_THREADED_HASH_BYTES]
        large_paths.sort(key=sizes.__getitem__, reverse=True)  # The hash of one file cannot use several threads.
        futures = {path: executor.submit(hash_large_file, path) for path in large_paths}
        for path in sizes:
            if path not in futures:
                contents[path] = hash_file(path, cancelled)
        for path, future in futures.items():
            contents[path] = future.result()
    except (OSError, ValueError) as error:
        raise UnreadableFileError(path, error) from error
    finally:
        cancelled.set()  # After an error or Ctrl-C, no thread reads a large file to its end.
    return contents


def find_content(contents: Mapping[str, FileContent], path: str) -> FileContent | None:
    """Return the earlier result of hash_file among contents, unless the file's size, mode or time has changed."""
    with suppress(KeyError, OSError):
        content, entry = contents[path], _build_entry("", path, os.stat(path))
        return content if content[1:] == (entry.size, entry.executable, entry.mtime_ns) else None
    return None


def hash_file(path: str, cancelled: threading.Event | None = None) -> FileContent:
    digest = hashlib.sha256()
    size = 0
    with open(path, "rb", buffering=0) as file:
        before = os.fstat(file.fileno())
        buffer = memoryview(bytearray(min(before.st_size + 1, HASH_BLOCK_BYTES)))
        while block_size := file.readinto(buffer):
            if cancelled and cancelled.is_set():
                raise CancelledError
            digest.update(buffer[:block_size])
            size += block_size
        if (size, os.fstat(file.fileno()).st_mtime_ns) != (before.st_size, before.st_mtime_ns):
            raise ValueError("the file changed while it was read")
    return FileContent(digest.digest(), size, bool(before.st_mode & stat.S_IXUSR), _get_mtime_ns(before))


def _build_entry(suffix: str, path: str, status: os.stat_result) -> SourceEntry:
    is_executable = bool(status.st_mode & stat.S_IXUSR)
    return SourceEntry(suffix, path, status.st_size, is_executable, _get_mtime_ns(status), format_file_version(status))


def _get_mtime_ns(status: os.stat_result) -> int:
    return max(-_MAX_MTIME_NS, min(status.st_mtime_ns, _MAX_MTIME_NS))


def _walk_files(
    suffix: str, real_path: str, ancestors: tuple[str, ...], directory_mtimes: dict[str, int]
) -> Iterator[SourceEntry]:
    """Yield the entries of real_path, following symbolic links."""
    status = os.stat(real_path)
    if stat.S_ISDIR(status.st_mode):
        directory_mtimes[suffix] = _get_mtime_ns(status)
    if stat.S_ISREG(status.st_mode):
        yield _build_entry(suffix, real_path, status)
    elif not stat.S_ISDIR(status.st_mode):
        raise ValueError(f"{real_path!r} is neither a regular file nor a directory")
    elif children := sorted((each.name, each.path, each.is_symlink()) for each in os.scandir(real_path)):
        ancestors = (*ancestors, real_path)
        root = ancestors[0]
        for name, path, is_link in children:
            child = _resolve_path(path) if is_link else path
            if child in ancestors:
                raise ValueError(f"{path!r} leads back to {child!r} and forms a loop")
            if is_link and real_path == root + suffix and child.startswith(f"{root}/") and os.path.isdir(child):
                # If this link were expanded, `find` would list every file of its target twice.
                directory_mtimes[f"{suffix}/{name}"] = _get_mtime_ns(os.lstat(path))
                yield SourceEntry(f"{suffix}/{name}/", os.path.relpath(child, real_path))
            else:
                yield from _walk_files(f"{suffix}/{name}", child, ancestors, directory_mtimes)
    else:
        yield SourceEntry(f"{suffix}/", "")


def _resolve_path(path: str) -> str:
    try:
        return os.path.realpath(path, strict=True)
    except OSError as error:
        if not os.path.islink(path):
            raise
        raise ValueError(
            f"cannot follow the symbolic link {path!r} to {os.readlink(path)!r}: {error.strerror}"
        ) from error
