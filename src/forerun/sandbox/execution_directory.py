"""The directory in which one supervisor's executions run, one after another. See journal/command-cost.md.

Creating and deleting a directory allocates and frees a block, which can wait for the disk. So those that most commands
have, such as /tmp and the mount points, are emptied instead, if nothing else tells them from new ones.
"""

import errno
import os
import stat
from collections.abc import Callable
from contextlib import suppress

from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.sandbox.process_tree import BLOCK_BYTES
from forerun.sandbox.protocol import ROOT_NAME, Entry, Launch
from forerun.sandbox.trees import create_tree, open_directory, read_inode_flags, remove_directory

OVERLAY_NAME = "overlay"  # Beside ROOT_NAME, an overlay's work directory.

_MAX_REUSED_BYTES = 4096  # A directory keeps its size when it is emptied.
_OWN_ENTRIES: list[Entry] = [(name, stat.S_IFDIR | 0o755, b"", None) for name in (ROOT_NAME, OVERLAY_NAME)]


class ExecutionDirectory:
    """Names are relative to Launch.directory, which the worker deletes after the supervisor's exit."""

    def __init__(self) -> None:
        self._expected_names: set[str] = set()  # Of the present execution's directories that may stay.
        self._left_names: dict[str, bool] = {}  # What clear_files has left, innermost first: is it a directory?

    def stage_files(self, launch: Launch, check_cancellation: Callable[[], None]) -> None:
        entries = _OWN_ENTRIES + [(f"{ROOT_NAME}/{entry[0]}", *entry[1:]) for entry in launch.entries]
        prefix = f"{ROOT_NAME}{launch.working_directory}/"
        self._expected_names = {
            name
            for name, mode, _, _ in entries
            if stat.S_ISDIR(mode) and (not name.startswith(prefix) or name == prefix + INPUTS_DIRECTORY)
        }
        for name, is_directory in self._left_names.items():
            if not (is_directory and name in self._expected_names):
                with suppress(FileNotFoundError):  # Sites purge old directories from scratch space.
                    (os.rmdir if is_directory else os.unlink)(f"{launch.directory}/{name}")
        create_tree(launch.directory, entries, check_cancellation, self._left_names)

    def clear_files(self, directory_fd: int) -> None:
        """Raises OSError or RecursionError, after which the directory must not be used again."""
        self._left_names = {}
        fd = os.open(".", os.O_RDONLY, dir_fd=directory_fd)  # Btrfs lists only the entries that precede the open.
        self._clear_directory(fd, "", _read_properties(fd))

    def _clear_directory(self, fd: int, prefix: str, properties: object) -> None:
        for entry in list(os.scandir(fd)):
            if entry.is_dir(follow_symlinks=False):
                self._clear_subdirectory(fd, entry.name, prefix + entry.name, properties)
                continue
            try:
                os.unlink(entry.name, dir_fd=fd)
            except OSError as error:
                if error.errno != errno.EBUSY:  # A mount point, until the execution's thread ends.
                    raise
                self._left_names[prefix + entry.name] = False

    def _clear_subdirectory(self, parent_fd: int, base_name: str, name: str, properties: object) -> None:
        if name in self._expected_names:
            fd = open_directory(base_name, parent_fd)
            try:
                if _reset_directory(fd) and _read_properties(fd) == properties:
                    self._clear_directory(fd, f"{name}/", properties)
                    os.utime(fd)
                    self._left_names[name] = True
                    return
            finally:
                os.close(fd)
        remove_directory(base_name, parent_fd)


def _reset_directory(fd: int) -> bool:
    """Undo what a command or an overlay may have set, and return whether the directory is small."""
    os.chmod(fd, stat.S_IRWXU)
    for name in _list_attributes(fd):
        if name.startswith("user."):
            os.removexattr(fd, name)
    return os.fstat(fd).st_blocks * BLOCK_BYTES <= _MAX_REUSED_BYTES


def _read_properties(fd: int) -> object:
    """Return what a directory has beside its entries, size, mode and times. A Btrfs subvolume has its own device."""
    return os.fstat(fd).st_dev, read_inode_flags(fd), [(name, os.getxattr(fd, name)) for name in _list_attributes(fd)]


def _list_attributes(fd: int) -> list[str]:
    try:
        return os.listxattr(fd)
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return []
