"""Tells with one system call that no program has changed any copy. See journal/copy-integrity.md.

A ChangeFlag is an inotify instance whose events are never read. The system tree needs 14,000 watches, and a user has
only enough for a few instances of that size, so the workers of a host share one.
"""

import ctypes
import fcntl
import os
import struct
import termios
import weakref
from contextlib import suppress
from pathlib import Path

_ENTRY_CHANGES = 0x2 | 0x4 | 0xC0 | 0x100 | 0x200  # IN_MODIFY, IN_ATTRIB, IN_MOVE, IN_CREATE and IN_DELETE.
_IN_MOVE_SELF, _IN_MASK_ADD = 0x800, 0x2000_0000
_SYS_PIDFD_OPEN, _SYS_PIDFD_GETFD = 434, 438
_FLOCK = struct.Struct("hhqqi4x")  # Type, whence, start, length and process id.
_NO_EVENTS = bytes(4)
_ID_BYTES = 16

_LIBC = ctypes.CDLL(None)


class ChangeFlag:
    """Once it is set, it stays so. Each process that has it locks the byte of path at its descriptor's number."""

    def __init__(self, path: Path) -> None:
        """Take the unset flag of another process, or else create one."""
        fds: list[int] = []
        weakref.finalize(self, _close_descriptors, fds)
        self.id = os.urandom(_ID_BYTES).hex()  # Equal in the processes that share it.
        self._fd = -1
        with suppress(OSError):
            fds.append(os.open(path, os.O_RDWR))  # The lock must end before the descriptor.
            self._fd = _take_descriptor(fds[0])
        if is_new := self.is_set():
            _close_descriptors([*fds, self._fd])
            fds.clear()
            self._fd = _LIBC.inotify_init1(os.O_CLOEXEC)
        fds.append(self._fd)
        with suppress(OSError):  # On a full disk, it is only not shared.
            if is_new:
                path.unlink(missing_ok=True)
                fds.insert(0, os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600))
                with suppress(OSError):
                    os.write(fds[0], bytes.fromhex(self.id))
            self.id = os.pread(fds[0], _ID_BYTES, 0).hex() or self.id
            fcntl.lockf(fds[0], fcntl.LOCK_SH | fcntl.LOCK_NB, 1, self._fd)

    def is_set(self) -> bool:
        return self._fd < 0 or fcntl.ioctl(self._fd, termios.FIONREAD, _NO_EVENTS) != _NO_EVENTS

    def watch_entries(self, directory: bytes) -> bool:
        """Return whether a change of an entry of directory will set the flag."""
        return bool(_LIBC.inotify_add_watch(self._fd, directory, _ENTRY_CHANGES | _IN_MASK_ADD) >= 0)

    def watch_location(self, path: Path) -> bool:
        """Return whether a move of path, or of an ancestor that this user may read, will set the flag."""
        return all(
            _LIBC.inotify_add_watch(self._fd, bytes(each), _IN_MOVE_SELF | _IN_MASK_ADD) >= 0
            for each in (path, *path.parents)
            if os.access(each, os.R_OK)
        )


def _take_descriptor(file_fd: int) -> int:
    """Return a duplicate of the descriptor that another process has announced in the file of file_fd, or -1."""

    def find_holder() -> tuple[int, int]:
        query = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        _, _, start, _, pid = _FLOCK.unpack(fcntl.fcntl(file_fd, fcntl.F_GETLK, query))
        return pid, start

    with suppress(OSError):
        pid, number = find_holder()
        pid_fd = _LIBC.syscall(_SYS_PIDFD_OPEN, pid, 0)
        fd: int = _LIBC.syscall(_SYS_PIDFD_GETFD, pid_fd, number, 0)
        _close_descriptors([pid_fd])
        if find_holder() == (pid, number):
            return fd
        _close_descriptors([fd])
    return -1


def _close_descriptors(fds: list[int]) -> None:
    for fd in fds:
        if fd >= 0:
            os.close(fd)
