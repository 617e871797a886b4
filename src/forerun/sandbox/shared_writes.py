"""Notices each change that a command makes to a shared file. See journal/shared-inputs.md.

The overlay answers one with a copy, which has another inode number and which an earlier mapping does not show.
"""

import os
import struct
from contextlib import suppress

from forerun.sandbox import linux
from forerun.sandbox.renames import list_renamed_directories
from forerun.sandbox.transfers import Call

_CHANGE_EVENTS = 0x2 | 0x8 | 0x800  # IN_MODIFY, IN_CLOSE_WRITE, IN_MOVE_SELF.
_IN_ATTRIB, _IN_DELETE_SELF, _IN_Q_OVERFLOW = 0x4, 0x400, 0x4000
_IN_DONT_FOLLOW, _IN_MASK_ADD = 0x200_0000, 0x2000_0000
_EVENT_MASK = _CHANGE_EVENTS | _IN_ATTRIB | _IN_DELETE_SELF
_EVENT = struct.Struct("iI8x")  # The wd and mask of a struct inotify_event without a name.
_MAX_EVENT_COUNT = 256


class SharedWriteDetector:
    """Create this in the sandbox. A deletion is no change, unless the file had been changed or has no watch."""

    def __init__(self, shared_paths: tuple[str, ...]) -> None:
        self.written_paths: set[str] = set()
        self.deleted_paths: set[str] = set()
        self._fd: int | None = None
        self._versions = {path: _read_version(path) for path in shared_paths}
        self._unwatched_paths: set[str] = set()  # Of the files that may be changed without an event.
        try:
            if shared_paths:
                fd = linux.create_inotify_instance()  # The end of the execution's thread closes it.
                self._paths, self._fd = {linux.add_watch(fd, path, _EVENT_MASK): path for path in shared_paths}, fd
        except OSError:  # The user's inotify instances or watches are exhausted.
            self._unwatched_paths.update(shared_paths)

    def record_rename(self, pid: int, call: Call) -> None:
        """Call this at the entry of a renaming call. An unprivileged overlay cannot rename a directory of a layer."""
        prefixes = tuple(f"{path}/" for path in list_renamed_directories(pid, call))
        self.written_paths.update(path for path in self._versions if prefixes and path.startswith(prefixes))

    def check_unwatched_files(self) -> None:
        """Call this after the command. An unwatched file that is gone or has another ctime may have been changed."""
        self.has_write()
        self.written_paths.update(path for path in self._unwatched_paths if _read_version(path) != self._versions[path])

    def has_write(self) -> bool:
        """Update written_paths. A write through a mapping shows only once the file is closed."""
        if self._fd is None:
            return bool(self.written_paths)
        with suppress(BlockingIOError):
            while True:
                data = os.read(self._fd, size := _EVENT.size * _MAX_EVENT_COUNT)
                for watch, mask in _EVENT.iter_unpack(data):
                    self._handle_event(self._fd, watch, mask)
                if len(data) < size:
                    break
        return bool(self.written_paths)

    def _handle_event(self, fd: int, watch: int, mask: int) -> None:
        if mask & _IN_Q_OVERFLOW:
            self.written_paths = self.written_paths or set(self._versions)
        elif (path := self._paths.get(watch)) is None:
            pass
        elif mask & _CHANGE_EVENTS or (mask & _IN_ATTRIB and _has_watch(fd, path, watch)):
            self.written_paths.add(path)
        elif mask & _IN_ATTRIB:  # It is unlinked. A new hard link gets another inode once its dentry is evicted.
            self._unwatched_paths.add(path)
        elif mask & _IN_DELETE_SELF:  # The link count is 0, so no link has had another inode.
            self._unwatched_paths.discard(path)
            self.deleted_paths.add(path)


def _has_watch(fd: int, path: str, watch: int) -> bool:
    """Return whether path still names the file of watch. Any other file gets a watch whose events are ignored."""
    with suppress(OSError):
        return linux.add_watch(fd, path, _IN_DELETE_SELF | _IN_DONT_FOLLOW | _IN_MASK_ADD) == watch
    return False


def _read_version(path: str) -> tuple[int, ...]:
    with suppress(OSError):
        return (status := os.lstat(path)).st_ino, status.st_mtime_ns, status.st_ctime_ns
    return ()
