"""Tells a DiskMonitor what a tracee's system call does to the space of a file."""

import ctypes
import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from forerun.sandbox import linux, seccomp
from forerun.sandbox.disk_space import SPACE_ERRORS, DiskMonitor
from forerun.sandbox.transfers import Call

# By call, the indices of the arguments with the directory's descriptor and the path of the file that loses its name.
_DELETING_CALLS: dict[int, tuple[int | None, int]] = {
    **dict.fromkeys((seccomp.UNLINK, seccomp.RMDIR), (None, 0)),
    **dict.fromkeys((seccomp.RENAMEAT, seccomp.RENAMEAT2), (2, 3)),
    seccomp.UNLINKAT: (0, 1),
    seccomp.RENAME: (None, 1),
}
# Likewise for the file that may lose its content.
_TRUNCATING_CALLS: dict[int, tuple[int | None, int]] = {
    **dict.fromkeys((seccomp.OPEN, seccomp.CREAT, seccomp.TRUNCATE), (None, 0)),
    **dict.fromkeys((seccomp.OPENAT, seccomp.OPENAT2), (0, 1)),
}
SPACE_CALLS = {*_DELETING_CALLS, *_TRUNCATING_CALLS, *seccomp.CLOSING_CALLS, seccomp.FTRUNCATE, seccomp.FALLOCATE}
_CLOSED_FD_INDICES = {seccomp.CLOSE: 0, seccomp.DUP2: 1, seccomp.DUP3: 1}
_DELETED_NAME_PARTS = (" (deleted)", "/.nfs", "/.fuse_hidden")
_FALLOC_FL_KEEP_SIZE = 1
# By the prefix of an absolute path, its replacement in the process's directory of /proc. The first match applies.
_PROCESS_LINKS = {
    **{f"/dev/{name}": f"fd/{fd}" for fd, name in enumerate(("stdin", "stdout", "stderr"))},
    "/dev/fd/": "fd/",
    "/proc/self/": "",
    "/proc/thread-self/": "",
    "/": "root/",
}


def start_space_call(pid: int, call: Call, disk: DiskMonitor) -> Callable[[int], None] | None:
    """call is one of SPACE_CALLS. Returns the function, if any, that takes its result."""
    try:
        return _start_call(pid, call, disk)
    except (FileNotFoundError, NotADirectoryError):  # The call has nothing to free.
        return None
    except OSError:
        disk.check_space()
        return None


def prepare_closing(pid: int, disk: DiskMonitor, fd: int | None = None) -> None:
    """Where deleted files cannot be held, call this before pid closes fd or, by default, any descriptor."""
    with suppress(FileNotFoundError):
        for each in map(int, os.listdir(f"/proc/{pid}/fd")) if fd is None else [fd]:
            with suppress(FileNotFoundError):
                target = os.readlink(path := _get_fd_path(pid, each))
                if any(part in target for part in _DELETED_NAME_PARTS) and not target.startswith("/memfd:"):
                    _hold_or_check(path, disk)


def _hold_or_check(path: str, disk: DiskMonitor) -> None:
    try:
        disk.hold_file(path, follows_link=True)
    except OSError:
        disk.check_space()


def _start_call(pid: int, call: Call, disk: DiskMonitor) -> Callable[[int], None] | None:
    number, arguments = call.number, call.arguments
    if number in _DELETING_CALLS:
        disk.hold_file(read_path_argument(pid, call, *_DELETING_CALLS[number]), follows_link=False)
    elif number in _TRUNCATING_CALLS:
        if (flags := _read_open_flags(pid, call)) & seccomp.TMPFILE_FLAG:
            return lambda fd: _hold_or_check(_get_fd_path(pid, fd), disk) if fd >= 0 else None
        if flags & os.O_TRUNC:
            disk.check_truncation(read_path_argument(pid, call, *_TRUNCATING_CALLS[number]))
    elif number == seccomp.FTRUNCATE:
        disk.check_truncation(_get_fd_path(pid, arguments[0]))
    elif number == seccomp.FALLOCATE:
        if arguments[1] & 0xFFFF_FFFF & ~_FALLOC_FL_KEEP_SIZE:  # The mode may punch a hole.
            disk.check_space()
        return partial(_finish_allocation, _get_fd_path(pid, arguments[0]), arguments[3], disk)
    else:
        index = _CLOSED_FD_INDICES.get(number)
        prepare_closing(pid, disk, None if index is None else arguments[index])
    return None


def _finish_allocation(path: str, byte_count: int, disk: DiskMonitor, result: int) -> None:
    """XFS and tmpfs refuse a fallocate as a whole, so the free space does not show that it failed."""
    if -result in SPACE_ERRORS:
        disk.record_refusal(path, byte_count)


def _read_open_flags(pid: int, call: Call) -> int:
    if call.number == seccomp.OPENAT2:
        return int.from_bytes(linux.read_memory(pid, call.arguments[2], 4), "little")
    if call.number in (seccomp.OPEN, seccomp.OPENAT):
        return call.arguments[_TRUNCATING_CALLS[call.number][1] + 1]
    return os.O_TRUNC


def read_path_argument(pid: int, call: Call, fd_index: int | None, path_index: int) -> str:
    """Return a path by which the supervisor reaches the file that the call names."""
    path = linux.read_path(pid, call.arguments[path_index])
    for prefix, name in _PROCESS_LINKS.items() if path.startswith("/") else ():
        if path.startswith(prefix):
            return f"/proc/{pid}/{name}{path.removeprefix(prefix)}"
    if fd_index is None or ctypes.c_int(call.arguments[fd_index]).value < 0:
        return f"/proc/{pid}/cwd/{path}"
    return f"{_get_fd_path(pid, call.arguments[fd_index])}/{path}"


def _get_fd_path(pid: int, fd: int) -> str:
    return f"/proc/{pid}/fd/{fd & 0xFFFF_FFFF}"
