"""Reads that never wait for the disk. They call libc, because os.preadv accepts no flags in conda-forge's Python."""

import ctypes
import errno
import os
from contextlib import suppress
from pathlib import Path

_NO_WAIT_FLAG = 8  # RWF_NOWAIT
_preadv2 = getattr(ctypes.CDLL(None, use_errno=True), "preadv2", None)  # Since glibc 2.26.


class _IoVector(ctypes.Structure):
    _fields_ = (("address", ctypes.c_void_p), ("size", ctypes.c_size_t))


def read_cached_range(descriptor: int, size: int, offset: int) -> bytes:
    """Like os.pread, but ends before the first page that is not cached. Raises BlockingIOError if that is the first."""
    if _preadv2 is None:
        raise BlockingIOError(errno.EAGAIN, "libc has no preadv2")
    buffer = bytearray(size or 1)
    vector = _IoVector(ctypes.addressof(ctypes.c_char.from_buffer(buffer)), size)
    if (byte_count := _preadv2(descriptor, ctypes.byref(vector), 1, ctypes.c_int64(offset), _NO_WAIT_FLAG)) < 0:
        if (code := ctypes.get_errno()) == errno.EOPNOTSUPP:  # tmpfs does not support RWF_NOWAIT, and does not need it.
            return os.pread(descriptor, size, offset)
        raise OSError(code, os.strerror(code))
    return bytes(memoryview(buffer)[:byte_count])


def read_cached_file(path: Path, size: int) -> bytes | None:
    """Return up to size bytes from the page cache, or None after an error."""
    with suppress(OSError):
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            return read_cached_range(descriptor, size, 0)
        finally:
            os.close(descriptor)
    return None
