"""Keeps the space of a command's deleted files allocated, so that one check of the disk covers many deletions."""

import fcntl
import os
import resource
import stat
from contextlib import suppress

from forerun.sandbox.process_tree import BLOCK_BYTES
from forerun.sandbox.trees import write_file

_MAX_CLOSED_BYTES, _MAX_CLOSED_COUNT = 1 << 20, 256
_TRIAL_NAME, _PLACEHOLDER_PREFIX = "deleted", "placeholder-"

_supported_devices: set[int] = set()


class DeletedFiles:
    """Holds an O_PATH descriptor of each file, which frees nothing until it is released.

    Without is_supported, it instead writes a placeholder of each small file's size, and closing calls must stop too.
    """

    def __init__(self, directory_fd: int) -> None:
        device = os.fstat(directory_fd).st_dev
        self.is_supported = device in _supported_devices or _keeps_deleted_file(directory_fd)
        if self.is_supported:
            _supported_devices.add(device)
        self._max_open_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2
        self._open_fds: list[int] = []  # Of the files that the command has open, and may still write.
        self._closed_fds: list[int] = []
        self._closed_bytes = 0
        self._directory_fd = directory_fd
        self._placeholder_count = 0

    @property
    def has_closed_files(self) -> bool:
        return bool(self._closed_fds or self._placeholder_count)

    @property
    def needs_release(self) -> bool:
        """Whether the command would miss the space of the closed files, or the supervisor their descriptors."""
        closed_count = len(self._closed_fds) + self._placeholder_count
        return self._closed_bytes >= _MAX_CLOSED_BYTES or closed_count >= _MAX_CLOSED_COUNT

    def add_file(self, path: str, follows_link: bool) -> None:
        """Raises OSError."""
        if not self.is_supported:
            return self._add_placeholder(os.stat(path, follow_symlinks=follows_link))
        fd = os.open(path, os.O_PATH | os.O_NOFOLLOW * (not follows_link))
        if len(self._open_fds) < self._max_open_count and _is_open(fd):
            self._open_fds.append(fd)
        else:
            self._add_closed_file(fd)

    def collect_closed_files(self, checks_all: bool) -> None:
        """Without checks_all, stop at the newest file that is still open, which takes constant time on average."""
        open_fds: list[int] = []
        while self._open_fds and (checks_all or not open_fds):
            if _is_open(fd := self._open_fds.pop()):
                open_fds.append(fd)
            else:
                self._add_closed_file(fd)
        self._open_fds += reversed(open_fds)

    def release_closed_files(self) -> None:
        while self._closed_fds:
            os.close(self._closed_fds.pop())
        for index in range(self._placeholder_count):
            with suppress(OSError):
                os.unlink(f"{_PLACEHOLDER_PREFIX}{index}", dir_fd=self._directory_fd)
        self._closed_bytes = self._placeholder_count = 0

    def measure_bytes(self) -> int:
        """Return the space that only these descriptors keep allocated."""
        statuses = map(os.fstat, self._open_fds + self._closed_fds)
        return sum({each.st_ino: each.st_blocks * BLOCK_BYTES for each in statuses if not each.st_nlink}.values())

    def _add_placeholder(self, status: os.stat_result) -> None:
        size = max(status.st_size, status.st_blocks * BLOCK_BYTES)  # A server may not have got the blocks yet.
        self._closed_bytes += size
        if not self.needs_release:
            self._placeholder_count += 1
            write_file(f"{_PLACEHOLDER_PREFIX}{self._placeholder_count - 1}", bytes(size), dir_fd=self._directory_fd)

    def _add_closed_file(self, fd: int) -> None:
        self._closed_fds.append(fd)
        self._closed_bytes += os.fstat(fd).st_blocks * BLOCK_BYTES


def _is_open(fd: int) -> bool:
    """Linux grants a write lease only to the sole opener of a file. An O_PATH descriptor does not count.

    A file that the supervisor may not read or lease counts as open.
    """
    if not stat.S_ISREG(os.fstat(fd).st_mode):
        return False
    try:
        reader = os.open(f"/proc/thread-self/fd/{fd}", os.O_RDONLY | os.O_NONBLOCK)
        try:
            fcntl.fcntl(reader, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        finally:
            os.close(reader)
    except OSError:
        return True
    return False


def _keeps_deleted_file(directory_fd: int) -> bool:
    """NFS would rename a held file instead of deleting it, and most FUSE servers would free its space."""
    os.close(os.open(_TRIAL_NAME, os.O_CREAT | os.O_WRONLY, 0o600, dir_fd=directory_fd))
    fd = os.open(_TRIAL_NAME, os.O_PATH, dir_fd=directory_fd)
    is_kept = False
    with suppress(OSError):
        os.unlink(_TRIAL_NAME, dir_fd=directory_fd)
        is_kept = not os.fstat(fd).st_nlink and not _is_open(fd)
    os.close(fd)
    return is_kept
