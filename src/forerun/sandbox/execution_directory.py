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
from forerun.sandbox.root import list_mount_points
from forerun.sandbox.trees import create_tree, open_directory, read_attributes, read_inode_flags, remove_directory

OVERLAY_NAME = "overlay"  # Beside ROOT_NAME, an overlay's work directory.

_MODE = stat.S_IFDIR | 0o755
_Kind = int | bytes | str  # One of the following, or a symbolic link's target.
_DIRECTORY, _MOUNT_POINT, _MOUNTED_FILE = range(1, 4)
_OWN_ENTRIES: list[Entry] = [(name, _MODE, b"", None) for name in (ROOT_NAME, OVERLAY_NAME)]


class ExecutionDirectory:
    """Names are relative to Launch.directory, which the worker deletes after the supervisor's exit.

    The end of an execution's thread closes the descriptors that these methods leave open.
    """

    def __init__(self) -> None:
        self._new_properties: tuple[object, ...] = ()  # From _reset_directory, for a directory that was never used.
        self._expected: dict[str, _Kind] = {}  # By name, the present execution's entries that may stay.
        self._left: dict[str, _Kind] = {}  # What clear_files has left, innermost first.

    def stage_files(self, launch: Launch, check_cancellation: Callable[[], None]) -> None:
        if not self._new_properties:
            self._new_properties = _reset_directory(open_directory(launch.directory, None))
        entries = _OWN_ENTRIES + [(f"{ROOT_NAME}/{entry[0]}", *entry[1:]) for entry in launch.entries]
        prefix = f"{ROOT_NAME}{launch.working_directory}/"
        mount_points = {ROOT_NAME + path for path in list_mount_points(launch)}
        self._expected = {
            name: _MOUNT_POINT if name in mount_points else _DIRECTORY if mode == _MODE else content
            for name, mode, content, _ in entries
            if mode in (_MODE, stat.S_IFLNK) and (not name.startswith(prefix) or name == prefix + INPUTS_DIRECTORY)
        }
        for name, kind in self._left.items():
            if self._expected.get(name) != kind:
                with suppress(FileNotFoundError):  # Sites purge old directories from scratch space.
                    (remove_directory if kind in (_DIRECTORY, _MOUNT_POINT) else os.unlink)(
                        f"{launch.directory}/{name}"
                    )
        create_tree(launch.directory, entries, check_cancellation, self._left)

    def clear_files(self, directory_fd: int) -> None:
        """Raises OSError or RecursionError, after which the directory must not be used again."""
        self._left = {}
        fd = os.open(".", os.O_RDONLY, dir_fd=directory_fd)  # Btrfs lists only the entries that precede the open.
        self._clear_directory(fd, "")

    def _clear_directory(self, fd: int, prefix: str) -> None:
        for entry in list(os.scandir(fd)):
            kind = self._expected.get(name := prefix + entry.name)
            if entry.is_dir(follow_symlinks=False):
                # Whatever is below a mount stays hidden until stage_files deletes it.
                if kind != _MOUNT_POINT and not (kind == _DIRECTORY and self._clear_subdirectory(fd, entry.name, name)):
                    remove_directory(entry.name, fd)
                    continue
            elif not (kind and entry.is_symlink() and kind == os.readlink(entry.name, dir_fd=fd)):
                try:
                    os.unlink(entry.name, dir_fd=fd)
                    continue
                except OSError as error:
                    if error.errno != errno.EBUSY:
                        raise
                    kind = _MOUNTED_FILE
            self._left[name] = kind

    def _clear_subdirectory(self, parent_fd: int, base_name: str, name: str) -> bool:
        """Return False, and leave its entries, if the directory cannot be made as new."""
        fd = open_directory(base_name, parent_fd)
        try:
            if is_as_new := _reset_directory(fd) == self._new_properties:
                self._clear_directory(fd, f"{name}/")
            return is_as_new
        finally:
            os.close(fd)


def _reset_directory(fd: int) -> tuple[object, ...]:
    """Undo what a command or an overlay may have set. Returns all that can then differ, but for entries and times."""
    if (status := os.fstat(fd)).st_mode != _MODE:
        os.chmod(fd, stat.S_IMODE(_MODE))
    attributes = read_attributes(fd)
    for name in [name for name in attributes if name.startswith("user.")]:
        os.removexattr(fd, name)
        del attributes[name]
    is_large = status.st_blocks * BLOCK_BYTES > status.st_blksize  # It may keep that size when it is emptied.
    return status.st_dev, is_large, read_inode_flags(fd), attributes  # A Btrfs subvolume has its own device.
