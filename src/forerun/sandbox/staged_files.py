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
_COPY_UP_ATTRIBUTE = "user.overlay.origin"


class StagedFiles:
    """Create this before the command starts. Host paths are relative to scratch_fd, as in OutputCollector."""

    def __init__(self, launch: Launch, scratch_fd: int, check_cancellation: Callable[[], None]) -> None:
        self._root = f"{os.path.basename(launch.directory)}/{ROOT_NAME}"
        self._layers = launch.layers
        self._scratch_fd = scratch_fd
        self._check_cancellation = check_cancellation
        prefix = f"{launch.working_directory[1:]}/"
        self._entries: dict[str, tuple[os.stat_result | None, bytes, bytes | str]] = {}  # Status, generation, content.
        for name, mode, content, _ in launch.entries:
            if name.startswith(prefix) and not name.startswith(f"{prefix}{INPUTS_DIRECTORY}/"):
                generation = self._read_generation(name) if stat.S_ISREG(mode) else b""
                self._entries[name] = self._read_status(f"{self._root}/{name}"), generation, content
        self._parent_names = set(map(os.path.dirname, self._entries))

    def is_unchanged(self, path: str) -> bool:
        """Return whether the command's path is the staged file with its content. Times and modes may differ."""
        self._check_cancellation()
        name = path[1:]
        if (status := self._read_status(f"{self._root}/{name}")) is None:
            return True  # Only a lower layer has it.
        lower_statuses = {each: self._read_status(each) for each in (f"{layer}/{name}" for layer in self._layers)}
        lower_path = next((each for each, lower_status in lower_statuses.items() if lower_status), None)
        staged_status, generation, content = self._entries.get(name, (None, b"", b""))
        original = staged_status or lower_statuses.get(lower_path or "")
        if original is None or stat.S_IFMT(original.st_mode) != stat.S_IFMT(status.st_mode):
            return False
        if stat.S_ISDIR(status.st_mode):
            os.chmod(path, stat.S_IRWXU)
            has_lower_entries = any(self._has_entries(each) for each, found in lower_statuses.items() if found)
            return not (name in self._parent_names or has_lower_entries or os.listdir(path))
        if stat.S_ISLNK(status.st_mode):
            target = content if staged_status else os.readlink(lower_path or "", dir_fd=self._scratch_fd)
            return os.fsencode(os.readlink(path)) == os.fsencode(target)
        if _get_version(status) == _get_version(original):
            return True
        if status.st_size != original.st_size:
            return False
        if not status.st_mode & stat.S_IRUSR:
            os.chmod(path, status.st_mode | stat.S_IRUSR)
        if staged_status:
            if (status.st_ino, self._read_generation(name)) != (original.st_ino, generation):
                return False
            digest = (
                sha256(content).digest() if isinstance(content, bytes) else bytes.fromhex(os.path.basename(content))
            )
        elif self._is_copied_up(name):
            digest = hash_file(lower_path or "", self._check_cancellation, self._scratch_fd)
        else:
            return False
        return hash_file(path, self._check_cancellation) == digest

    def _read_status(self, host_path: str) -> os.stat_result | None:
        try:
            return os.lstat(host_path, dir_fd=self._scratch_fd)
        except (FileNotFoundError, NotADirectoryError):
            return None

    def _open_file(self, name: str) -> FileIO:
        return FileIO(os.open(f"{self._root}/{name}", os.O_RDONLY, dir_fd=self._scratch_fd))

    def _read_generation(self, name: str) -> bytes:
        """A new file may get the inode number of a deleted one, but not its generation."""
        with self._open_file(name) as file, suppress(OSError):
            return fcntl.ioctl(file, _FS_IOC_GETVERSION, bytes(8))
        return b""

    def _is_copied_up(self, name: str) -> bool:
        with self._open_file(name) as file:
            return _COPY_UP_ATTRIBUTE in os.listxattr(file.fileno())

    def _has_entries(self, host_path: str) -> bool:
        fd = os.open(host_path, os.O_RDONLY, dir_fd=self._scratch_fd)
        try:
            return bool(os.listdir(fd))
        finally:
            os.close(fd)


def _get_version(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
