"""Reads that never wait for the disk, and writeback that never fills its queue.

They call libc, because Python has no sync_file_range, and os.preadv accepts no flags in conda-forge's build.
"""

import ctypes
import errno
import os
from contextlib import suppress
from pathlib import Path

from forerun.blocking import raise_if_cancelled

WRITEBACK_SEGMENT_BYTES = 4 << 20

_NO_WAIT_FLAG = 8  # RWF_NOWAIT
_WRITE_AND_WAIT_FLAGS = 7  # SYNC_FILE_RANGE_WRITE_AND_WAIT
_libc = ctypes.CDLL(None, use_errno=True)
_preadv2 = getattr(_libc, "preadv2", None)  # Since glibc 2.26.


class CachedReader:
    """Reads up to max_bytes at a time through one buffer, so only one thread may use it."""

    def __init__(self, max_bytes: int) -> None:
        buffer = bytearray(max_bytes or 1)
        self._view = memoryview(buffer)[:max_bytes]
        self._vector = (ctypes.c_size_t * 2)(ctypes.addressof(ctypes.c_char.from_buffer(buffer)))  # struct iovec

    def read_range(self, descriptor: int, size: int, offset: int) -> memoryview:
        """Like os.pread, but ends before the first page that is not cached. The next call overwrites the result.

        Raises BlockingIOError if no byte is cached.
        """
        if _preadv2 is None:
            raise BlockingIOError(errno.EAGAIN, "libc has no preadv2")
        self._vector[1] = min(size, len(self._view))
        if (byte_count := _preadv2(descriptor, self._vector, 1, ctypes.c_int64(offset), _NO_WAIT_FLAG)) >= 0:
            return self._view[:byte_count]
        if (code := ctypes.get_errno()) == errno.EOPNOTSUPP:  # tmpfs does not support RWF_NOWAIT, and does not need it.
            return memoryview(os.pread(descriptor, size, offset))
        raise OSError(code, os.strerror(code))


def read_cached_file(path: Path | str, size: int, offset: int = 0) -> memoryview | None:
    """Return up to size bytes from the page cache, or None after an error."""
    with suppress(OSError):
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            return CachedReader(size).read_range(descriptor, size, offset)
        finally:
            os.close(descriptor)
    return None


def write_back_file(path: Path) -> None:
    """Write the dirty pages of path to the disk, one segment at a time, within run_blocking.

    The kernel would queue gigabytes at once, ahead of every other program's flush. This is no flush. Ignores errors.
    """
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        for offset in range(0, os.fstat(file.fileno()).st_size, WRITEBACK_SEGMENT_BYTES):
            raise_if_cancelled()
            arguments = ctypes.c_int64(offset), ctypes.c_int64(WRITEBACK_SEGMENT_BYTES), _WRITE_AND_WAIT_FLAGS
            _libc.sync_file_range(file.fileno(), *arguments)
