"""Tells, without reading a mount, that nothing on this machine has changed it."""

import ctypes
import errno
import os
import select
import struct
import threading
from contextlib import suppress
from dataclasses import dataclass, field

# A directory's watch misses a write through a hard link in another directory, such as conda's package cache.
# Watches are scarce, so only the files nearest to the root get their own.
MAX_WATCHED_FILES = 4096
MAX_WATCHED_DIRECTORIES = 65_536

# IN_MODIFY, IN_ATTRIB, IN_CLOSE_WRITE, IN_MOVE, IN_CREATE, IN_DELETE, IN_DELETE_SELF, IN_MOVE_SELF, IN_DONT_FOLLOW.
_WATCH_MASK = 0x2 | 0x4 | 0x8 | 0xC0 | 0x100 | 0x200 | 0x400 | 0x800 | 0x2000000
_OVERFLOW_DESCRIPTOR = -1
_EVENT_HEADER = struct.Struct("iIII")  # Watch descriptor, mask, cookie, length of the name.
_READ_BYTES = 1 << 16
_MAX_READS = 256  # Bounds a check while events arrive faster than they are read.

_LIBC = ctypes.CDLL(None, use_errno=True)


@dataclass(eq=False)
class WatchSet:
    """The watches of one scan. Only ChangeWatcher writes the fields."""

    descriptors: set[int] = field(default_factory=set)
    file_count: int = 0
    is_complete: bool = True  # False once a watch was refused.
    has_events: bool = False


class ChangeWatcher:
    """One inotify instance for all mounts of a worker, because a user gets only 128 by default. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._inotify: int = _LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)  # If -1, every watch is refused.
        self._mount_table = os.open("/proc/self/mountinfo", os.O_RDONLY)
        self._poller = select.poll()
        self._poller.register(self._mount_table, select.POLLPRI)
        self._watch_sets: dict[int, list[WatchSet]] = {}  # By descriptor, which is equal for equal inodes.

    def add_watch(self, watch_set: WatchSet, path: bytes, is_directory: bool) -> None:
        watch_set.file_count += not is_directory
        if not watch_set.is_complete or (not is_directory and watch_set.file_count > MAX_WATCHED_FILES):
            return
        descriptor = _LIBC.inotify_add_watch(self._inotify, path, _WATCH_MASK)  # May hang, so the lock is not held.
        if descriptor < 0:  # The parent's watch covers a path that is deleted or unreadable.
            watch_set.is_complete = ctypes.get_errno() in (errno.ENOENT, errno.EACCES)
        elif descriptor not in watch_set.descriptors:
            with self._lock:
                self._watch_sets.setdefault(descriptor, []).append(watch_set)
                watch_set.descriptors.add(descriptor)
            watch_set.is_complete = len(watch_set.descriptors) < MAX_WATCHED_DIRECTORIES + MAX_WATCHED_FILES

    def is_unchanged(self, watch_set: WatchSet) -> bool:
        """Return whether the watched paths and the mount table had no event. The kernel queues events synchronously."""
        with self._lock:
            descriptors = self._read_events()
            if self._poller.poll(0) or _OVERFLOW_DESCRIPTOR in descriptors:
                descriptors = set(self._watch_sets)
            for descriptor in descriptors:
                for affected in self._watch_sets.get(descriptor, ()):
                    affected.has_events = True
        return bool(watch_set.descriptors) and watch_set.is_complete and not watch_set.has_events

    def remove_watches(self, watch_set: WatchSet) -> None:
        with self._lock:
            while watch_set.descriptors:
                descriptor = watch_set.descriptors.pop()
                self._watch_sets[descriptor].remove(watch_set)
                if not self._watch_sets[descriptor]:
                    del self._watch_sets[descriptor]
                    _LIBC.inotify_rm_watch(self._inotify, descriptor)

    def close(self) -> None:
        with self._lock:
            for descriptor in (self._inotify, self._mount_table):
                with suppress(OSError):
                    os.close(descriptor)
            self._inotify = self._mount_table = -1

    def _read_events(self) -> set[int]:
        """Return the watch descriptors that have events."""
        descriptors: set[int] = set()
        for _ in range(_MAX_READS):
            try:
                data = os.read(self._inotify, _READ_BYTES)
            except BlockingIOError:
                return descriptors
            except OSError:
                break
            offset = 0
            while offset < len(data):
                descriptor, _, _, name_length = _EVENT_HEADER.unpack_from(data, offset)
                descriptors.add(descriptor)
                offset += _EVENT_HEADER.size + name_length
        return {_OVERFLOW_DESCRIPTOR}
