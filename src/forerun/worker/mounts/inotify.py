"""A non-blocking inotify instance. The kernel queues an event before the system call that causes it returns."""

import ctypes
import os
import struct
from collections.abc import Iterator
from contextlib import suppress

IN_MODIFY, IN_ATTRIB, IN_CLOSE_WRITE, IN_OPEN = 0x2, 0x4, 0x8, 0x20
IN_MOVE, IN_CREATE, IN_DELETE, IN_DELETE_SELF, IN_MOVE_SELF = 0xC0, 0x100, 0x200, 0x400, 0x800
IN_DONT_FOLLOW, IN_ISDIR = 0x200_0000, 0x4000_0000
OVERFLOW_DESCRIPTOR = -1  # Of the event that stands for lost events.

_EVENT_HEADER = struct.Struct("iIII")  # Watch descriptor, mask, cookie, length of the name.
_READ_BYTES = 1 << 16
_MAX_READS = 256  # Bounds a call while events arrive faster than they are read.

_LIBC = ctypes.CDLL(None, use_errno=True)


class Inotify:
    """If the user has no instance left, every watch is refused."""

    def __init__(self) -> None:
        self._fd: int = _LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)

    def add_watch(self, path: bytes, mask: int) -> int:
        """Return the watch descriptor, which is equal for equal inodes. May hang, and raises OSError."""
        descriptor: int = _LIBC.inotify_add_watch(self._fd, path, mask | IN_DONT_FOLLOW)
        if descriptor < 0:
            raise OSError(error_number := ctypes.get_errno(), os.strerror(error_number))
        return descriptor

    def remove_watch(self, descriptor: int) -> None:
        _LIBC.inotify_rm_watch(self._fd, descriptor)

    def read_events(self) -> Iterator[tuple[int, int, bytes]]:
        """Yield the watch descriptor, the mask and the entry's name of each queued event."""
        for _ in range(_MAX_READS):
            try:
                data = os.read(self._fd, _READ_BYTES)
            except BlockingIOError:
                return
            except OSError:
                break
            offset = 0
            while offset < len(data):
                descriptor, mask, _, name_length = _EVENT_HEADER.unpack_from(data, offset)
                offset += _EVENT_HEADER.size + name_length
                yield descriptor, mask, data[offset - name_length : offset].rstrip(b"\0")
        yield OVERFLOW_DESCRIPTOR, 0, b""

    def close(self) -> None:
        fd, self._fd = self._fd, -1
        with suppress(OSError):
            os.close(fd)
