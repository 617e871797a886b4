"""Notices a write to a shared file. The overlay then copies it, and a mapping may keep the original's bytes."""

import os
import struct
from contextlib import suppress

from forerun.worker.command.launcher import linux

_WRITE_EVENTS = 0x2 | 0x8  # IN_MODIFY, IN_CLOSE_WRITE.
_IN_Q_OVERFLOW = 0x4000
_EVENT = struct.Struct("4xI8x")  # The mask of a struct inotify_event without a name.
_MAX_EVENT_COUNT = 256


class SharedWriteDetector:
    """Create this in the sandbox. A watch follows its file through renames and links, and needs no tracer."""

    def __init__(self, shared_paths: tuple[str, ...]) -> None:
        self._has_write = False
        self._fd = linux.watch_files(shared_paths, _WRITE_EVENTS) if shared_paths else None

    def has_write(self) -> bool:
        """A write through a mapping shows only once the file is closed."""
        with suppress(BlockingIOError):
            while self._fd is not None and not self._has_write:
                events = _EVENT.iter_unpack(os.read(self._fd, _EVENT.size * _MAX_EVENT_COUNT))
                self._has_write = any(mask & (_WRITE_EVENTS | _IN_Q_OVERFLOW) for (mask,) in events)
        return self._has_write
