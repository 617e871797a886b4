"""File operations that staging, collection and the check of in-place files share. All of them block."""

import os
from typing import NamedTuple

from forerun.blocking import raise_if_cancelled

_COPY_CHUNK_BYTES = 8 << 20


class FileVersion(NamedTuple):
    """Metadata that every write changes. A user can restore mtime but not ctime."""

    inode: int
    size: int
    mtime_ns: int
    ctime_ns: int


def get_version(status: os.stat_result) -> FileVersion:
    return FileVersion(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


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
