"""Tells the files that a command created, replaced or edited from those that were staged for it."""

import fcntl
import os
import stat
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from io import FileIO

from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.sandbox.protocol import ROOT_NAME, Launch
from forerun.sandbox.trees import hash_file

_FS_IOC_GETVERSION = 0x8008_7601


class StagedFiles:
    """Create this before the command starts. Host paths are relative to scratch_fd, as in OutputCollector."""

    def __init__(self, launch: Launch, scratch_fd: int, check_cancellation: Callable[[], None]) -> None:
        self._root = f"{os.path.basename(launch.directory)}/{ROOT_NAME}"
        self._scratch_fd = scratch_fd
        self._check_cancellation = check_cancellation
        prefix = f"{launch.working_directory[1:]}/"
        self._entries: dict[str, tuple[os.stat_result, bytes, bytes | str]] = {}  # Status, generation, content.
        for name, mode, content, _ in launch.entries:
            if name.startswith(prefix) and not name.startswith(f"{prefix}{INPUTS_DIRECTORY}/"):
                generation = self._read_generation(name) if stat.S_ISREG(mode) else b""
                self._entries[name] = self._read_status(name), generation, content
        self._parent_names = {
            os.path.dirname(name) for name in (*self._entries, *(path[1:] for path in launch.shared_paths))
        }
        for name in launch.link_names:
            self._entries.pop(prefix + name, None)

    def is_unchanged(self, path: str) -> bool:
        """Return whether the command's path is the staged file with its content. Times and modes may differ."""
        self._check_cancellation()
        try:
            status = self._read_status(name := path[1:])
        except (FileNotFoundError, NotADirectoryError):
            return True  # Only a lower layer has it. After a change to such a file, nothing is collected.
        if name not in self._entries:
            return False
        original, generation, content = self._entries[name]
        if stat.S_IFMT(original.st_mode) != stat.S_IFMT(status.st_mode):
            return False
        if stat.S_ISDIR(status.st_mode):
            os.chmod(path, stat.S_IRWXU)
            return not (name in self._parent_names or os.listdir(path))
        if stat.S_ISLNK(status.st_mode):
            return os.fsencode(os.readlink(path)) == os.fsencode(content)
        if _get_version(status) == _get_version(original):
            return True
        if status.st_size != original.st_size:
            return False
        if not status.st_mode & stat.S_IRUSR:
            os.chmod(path, status.st_mode | stat.S_IRUSR)
        if (status.st_ino, self._read_generation(name)) != (original.st_ino, generation):
            return False
        digest = sha256(content).digest() if isinstance(content, bytes) else bytes.fromhex(os.path.basename(content))
        return hash_file(path, self._check_cancellation) == digest

    def _read_status(self, name: str) -> os.stat_result:
        return os.lstat(f"{self._root}/{name}", dir_fd=self._scratch_fd)

    def _open_file(self, name: str) -> FileIO:
        return FileIO(os.open(f"{self._root}/{name}", os.O_RDONLY, dir_fd=self._scratch_fd))

    def _read_generation(self, name: str) -> bytes:
        """A new file may get the inode number of a deleted one, but not its generation."""
        with self._open_file(name) as file, suppress(OSError):
            return fcntl.ioctl(file, _FS_IOC_GETVERSION, bytes(8))
        return b""


def check_digests(launch: Launch, check_cancellation: Callable[[], None]) -> None:
    """In the sandbox, raise OSError unless the disk has the files of launch.digests intact."""
    for path, digest in launch.digests:
        with FileIO(path) as file:  # Cached pages would hide damage that the command may read after their eviction.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if hash_file(path, check_cancellation) != digest:
            raise OSError(f"the staged file {path!r} is damaged")


def _get_version(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
