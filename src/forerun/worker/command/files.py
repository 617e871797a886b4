"""Tells whether a file outside the cache has changed. All functions block."""

import os
import time
from contextlib import suppress

# Two writes this close together may leave equal timestamps. Lustre's resolution, the coarsest in use, is 1 s.
TIMESTAMP_RESOLUTION_S = 1.0


def get_version(status: os.stat_result) -> tuple[int, int, int, int]:
    """Return metadata that every write changes. A user can restore mtime but not ctime."""
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def is_recently_changed(ctime_ns: int) -> bool:
    """Return whether a write at this moment could keep the file's version."""
    return abs(time.time() - ctime_ns / 1e9) < TIMESTAMP_RESOLUTION_S


def drop_cached_pages(path: str | bytes) -> None:
    """Make the next read of path come from the disk, because the page cache would repeat a misread."""
    with suppress(OSError):
        fd = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW)
        try:
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        finally:
            os.close(fd)
