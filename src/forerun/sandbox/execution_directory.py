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

_MODE = stat.S_IFDIR | 0o755
_OWN_ENTRIES: list[Entry] = [(name, _MODE, b"", None) for name in (ROOT_NAME, OVERLAY_NAME)]


class ExecutionDirectory:
    """Names are relative to Launch.directory, which the worker deletes after the supervisor's exit.

    The end of an execution's thread closes the descriptors that these methods leave open.
    """

    def __init__(self) -> None:
        self._new_properties: tuple[object, ...] = ()  # From _reset_directory, for a directory that was never used.
        self._expected_names: set[str] = set()  # Of the present execution's directories that may stay.
        self._left_names: dict[str, bool] = {}  # What clear_files has left, innermost first: is it a directory?

    def stage_files(self, launch: Launch, check_cancellation: Callable[[], None]) -> None:
        if not self._new_properties:
            self._new_properties = _reset_directory(open_directory(launch.directory, None))
        entries = _OWN_ENTRIES + [(f"{ROOT_NAME}/{entry[0]}", *entry[1:]) for entry in launch.entries]
        prefix = f"{ROOT_NAME}{launch.working_directory}/"
        self._expected_names = {
            name
            for name, mode, _, _ in entries
            if mode == _MODE and (not name.startswith(prefix) or name == prefix + INPUTS_DIRECTORY)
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
        self._clear_directory(fd, "")

    def _clear_directory(self, fd: int, prefix: str) -> None:
        for entry in list(os.scandir(fd)):
            if entry.is_dir(follow_symlinks=False):
                self._clear_subdirectory(fd, entry.name, prefix + entry.name)
                continue
            try:
                os.unlink(entry.name, dir_fd=fd)
            except OSError as error:
                if error.errno != errno.EBUSY:  # A mount point, until the execution's thread ends.
                    raise
                self._left_names[prefix + entry.name] = False

    def _clear_subdirectory(self, parent_fd: int, base_name: str, name: str) -> None:
        if name in self._expected_names:
            fd = open_directory(base_name, parent_fd)
            try:
                if _reset_directory(fd) == self._new_properties:
                    self._clear_directory(fd, f"{name}/")
                    os.utime(fd)
                    self._left_names[name] = True
                    return
            finally:
                os.close(fd)
        remove_directory(base_name, parent_fd)


def _reset_directory(fd: int) -> tuple[object, ...]:
    """Undo what a command or an overlay may have set. Returns all that can then differ, but for entries and times."""
    if (status := os.fstat(fd)).st_mode != _MODE:
        os.chmod(fd, stat.S_IMODE(_MODE))
    attributes = []
    for name in _list_attributes(fd):
        if name.startswith("user."):
            os.removexattr(fd, name)
        else:
            attributes.append((name, os.getxattr(fd, name)))
    is_large = status.st_blocks * BLOCK_BYTES > status.st_blksize  # It may keep that size when it is emptied.
    return status.st_dev, is_large, read_inode_flags(fd), attributes  # A Btrfs subvolume has its own device.


def _list_attributes(fd: int) -> list[str]:
    try:
        return os.listxattr(fd)
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return []
