"""Lets a command rename a directory of a lower layer, which an unprivileged overlay refuses with EXDEV."""

import errno
import os
import stat
from collections.abc import Callable

from forerun.sandbox import linux, seccomp
from forerun.sandbox.linux import ORIG_RAX, R10, RAX, RDI, RDX, RIP, RSI

_RENAME = 82
_RENAMEAT2, _RENAME_EXCHANGE = 316, 2


class DirectoryRenames:
    """Only directories below working_directory are rebuilt. check_space returns True if the disk is full."""

    def __init__(self, working_directory: str, check_space: Callable[[], bool]) -> None:
        self._prefix = f"{working_directory}/"
        self._check_space = check_space
        self._directories: dict[int, list[str]] = {}  # By thread, those that its present call moves.
        self._repeating_threads: set[int] = set()

    def __contains__(self, pid: int) -> bool:
        return pid in self._directories

    def start_call(self, pid: int, registers: list[int]) -> bool:
        """Return whether the call moves a directory. If so, call finish_call at its exit."""
        if (number := registers[ORIG_RAX]) not in seccomp.RENAMING_CALLS:
            return False
        if pid in self._repeating_threads:
            self._repeating_threads.remove(pid)
            return False
        arguments = [(None, RDI), (None, RSI)] if number == _RENAME else [(registers[RDI], RSI), (registers[RDX], R10)]
        paths = []
        for fd, register in arguments:
            parent, name = os.path.split(linux.read_absolute_path(pid, fd, registers[register]).rstrip("/"))
            paths.append(os.path.join(parent := os.path.realpath(parent), name))
            if not os.path.isdir(parent) or os.stat(parent).st_dev != os.stat("/").st_dev:
                return False  # The call fails in any directory.
        is_exchange = number == _RENAMEAT2 and registers[linux.R8] & _RENAME_EXCHANGE
        directories = [path for path in paths[: 2 if is_exchange else 1] if _is_directory(path)]
        if directories and all(path.startswith(self._prefix) for path in directories):
            self._directories[pid] = directories
        return pid in self._directories

    def finish_call(self, pid: int) -> None:
        """After EXDEV, rebuild the directories in the upper layer, and have the thread repeat its call."""
        directories, registers = self._directories.pop(pid), linux.read_registers(pid)
        if registers[RAX] != -errno.EXDEV:
            return
        try:
            for path in directories:
                self._move_tree(path, temporary_path := f"{os.path.dirname(path)}/.{os.urandom(8).hex()}")
                os.rename(temporary_path, path)
        except OSError as error:
            if self._check_space():
                return
            raise RuntimeError(f"cannot rebuild the directory {path!r}: {error}") from error
        registers[RAX], registers[RIP] = registers[ORIG_RAX], registers[RIP] - linux.SYSCALL_INSTRUCTION_BYTES
        linux.write_registers(pid, registers)
        self._repeating_threads.add(pid)

    def forget_thread(self, pid: int) -> None:
        self._directories.pop(pid, None)
        self._repeating_threads.discard(pid)

    def _move_tree(self, source: str, destination: str) -> None:
        """The overlay copies each file that is renamed."""
        status = os.stat(source)
        os.chmod(source, stat.S_IRWXU)
        os.mkdir(destination)
        for name in os.listdir(source):
            if self._check_space():
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            try:
                os.rename(f"{source}/{name}", f"{destination}/{name}")
            except OSError as error:
                if error.errno not in (errno.EXDEV, errno.EACCES):
                    raise
                self._move_tree(f"{source}/{name}", f"{destination}/{name}")
        os.rmdir(source)
        os.chmod(destination, stat.S_IMODE(status.st_mode))
        os.utime(destination, ns=(status.st_atime_ns, status.st_mtime_ns))


def _is_directory(path: str) -> bool:
    return os.path.isdir(path) and not os.path.islink(path)
