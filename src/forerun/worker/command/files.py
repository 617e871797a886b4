"""File operations that staging, collection and the check of in-place files share. All of them block."""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from forerun.blocking import raise_if_cancelled

# Two writes this close together may leave equal timestamps. Lustre's resolution, the coarsest in use, is 1 s.
TIMESTAMP_RESOLUTION_S = 1.0
_COPY_CHUNK_BYTES = 8 << 20

FileContent = bytes | str | Callable[[], bytes]  # A string is the path of a file that has the bytes.


class FileVersion(NamedTuple):
    """Metadata that every write changes. A user can restore mtime but not ctime."""

    inode: int
    size: int
    mtime_ns: int
    ctime_ns: int


def get_version(status: os.stat_result) -> FileVersion:
    return FileVersion(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def is_recently_changed(ctime_ns: int) -> bool:
    """Return whether a write at this moment could keep the file's version."""
    return abs(time.time() - ctime_ns / 1e9) < TIMESTAMP_RESOLUTION_S


def read_version(path: str) -> FileVersion | None:
    """Return the version of the directory entry at path, or None if it cannot be read."""
    try:
        return get_version(os.lstat(path))
    except OSError:
        return None


def copy_content(source: str, destination_fd: int) -> None:
    """Append the file at source to destination_fd, within a run_blocking call."""
    with open(source, "rb", buffering=0) as file:
        while os.sendfile(destination_fd, file.fileno(), None, _COPY_CHUNK_BYTES):
            raise_if_cancelled()


def write_file(path: str, content: FileContent, mode: int, mtime_ns: int) -> None:
    content = content() if callable(content) else content
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    try:
        if isinstance(content, str):
            copy_content(content, fd)
        else:
            while content:
                content = content[os.write(fd, content) :]
        os.fchmod(fd, mode)
        os.utime(fd, ns=(mtime_ns, mtime_ns))
    finally:
        os.close(fd)


def create_directory(path: str) -> None:
    os.mkdir(path)
    os.chmod(path, 0o755)  # Whatever the worker's umask is.


def drop_cached_pages(path: str | bytes) -> None:
    """Make the next read of path come from the disk, because the page cache would repeat a misread."""
    with suppress(OSError):
        fd = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW)
        try:
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        finally:
            os.close(fd)
