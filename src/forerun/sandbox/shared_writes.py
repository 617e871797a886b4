"""Notices a write to a shared file. The overlay then copies it, and a mapping may keep the original's bytes."""

import os
import struct
from contextlib import suppress

from forerun.sandbox import linux

_WRITE_EVENTS = 0x2 | 0x8  # IN_MODIFY, IN_CLOSE_WRITE.
_IN_ATTRIB, _IN_DELETE_SELF, _IN_Q_OVERFLOW = 0x4, 0x400, 0x4000
_EVENT = struct.Struct("iI8x")  # The wd and mask of a struct inotify_event without a name.
_MAX_EVENT_COUNT = 256


class SharedWriteDetector:
    """Create this in the sandbox. A watch follows its file through renames, and needs no tracer.

    It can miss a write through a new hard link, which gets another inode of the overlay once its dentry is evicted.
    """

    def __init__(self, shared_paths: tuple[str, ...]) -> None:
        self.written_paths: set[str] = set()
        self._fd: int | None = None
        self._versions = {path: _read_version(path) for path in shared_paths}
        self._unwatched_paths: set[str] = set()  # Of the files that may be written without an event.
        event_mask = _WRITE_EVENTS | _IN_ATTRIB | _IN_DELETE_SELF
        try:
            self._fd, self._paths = linux.watch_files(shared_paths, event_mask) if shared_paths else (None, {})
        except OSError:  # The user's inotify instances or watches are exhausted.
            self._unwatched_paths.update(shared_paths)

    def check_unwatched_files(self) -> None:
        """Call this after the command. An unwatched file that is gone or has another ctime may have been written."""
        self.has_write()
        self.written_paths.update(path for path in self._unwatched_paths if _read_version(path) != self._versions[path])

    def has_write(self) -> bool:
        """Update written_paths. A write through a mapping shows only once the file is closed."""
        with suppress(BlockingIOError):
            while self._fd is not None:
                data = os.read(self._fd, size := _EVENT.size * _MAX_EVENT_COUNT)
                for watch, mask in _EVENT.iter_unpack(data):
                    if mask & _IN_Q_OVERFLOW:
                        self.written_paths = self.written_paths or set(self._paths.values())
                    elif mask & _WRITE_EVENTS:
                        self.written_paths.add(self._paths[watch])
                    elif mask & _IN_ATTRIB:  # Among other causes, the link count has changed.
                        self._unwatched_paths.add(self._paths[watch])
                    elif mask & _IN_DELETE_SELF:  # The link count is 0, so no link has had another inode.
                        self._unwatched_paths.discard(self._paths[watch])
                if len(data) < size:
                    break
        return bool(self.written_paths)


def _read_version(path: str) -> tuple[int, ...]:
    with suppress(OSError):
        return (status := os.lstat(path)).st_ino, status.st_mtime_ns, status.st_ctime_ns
    return ()
