"""Tells, without reading a mount, that nothing on this machine has changed it."""

import select
import threading
from dataclasses import dataclass, field

from forerun.worker.mounts import inotify
from forerun.worker.mounts.tree import is_ignored_name

# A directory's watch misses a write through a hard link in another directory, such as conda's package cache.
# Watches are scarce, so only the files nearest to the root get their own.
MAX_WATCHED_FILES = 4096
MAX_WATCHED_DIRECTORIES = 65_536

_ENTRY_MASK = inotify.IN_MOVE | inotify.IN_CREATE | inotify.IN_DELETE | inotify.IN_DELETE_SELF | inotify.IN_MOVE_SELF
_WRITE_MASK = inotify.IN_MODIFY | _ENTRY_MASK
_WATCH_MASK = _WRITE_MASK | inotify.IN_ATTRIB | inotify.IN_CLOSE_WRITE


@dataclass(eq=False)
class WatchSet:
    """The watches of one scan. Only ChangeWatcher writes the fields."""

    descriptors: set[int] = field(default_factory=set)
    file_count: int = 0
    is_complete: bool = True  # False once a watch was refused.
    has_events: bool = False
    has_writes: bool = False  # Whether an event concerned more than timestamps, modes, links and ignored names.

    @property
    def has_unwatched_files(self) -> bool:
        return self.file_count > MAX_WATCHED_FILES


class ChangeWatcher:
    """One inotify instance for all mounts of a worker, because a user gets only 128 by default. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._inotify = inotify.Inotify()
        self._mount_table = open("/proc/self/mountinfo", "rb", buffering=0)  # noqa: SIM115
        self._poller = select.poll()
        self._poller.register(self._mount_table, select.POLLPRI)
        self._watch_sets: dict[int, list[WatchSet]] = {}  # By descriptor.

    def add_watch(self, watch_set: WatchSet, path: bytes, is_directory: bool) -> None:
        watch_set.file_count += not is_directory
        if not watch_set.is_complete or (not is_directory and watch_set.has_unwatched_files):
            return
        try:
            descriptor = self._inotify.add_watch(path, _WATCH_MASK)  # May hang, so the lock is not held.
        except OSError as error:  # The parent's watch covers a path that is deleted or unreadable.
            watch_set.is_complete = isinstance(error, (FileNotFoundError, PermissionError))
            return
        if descriptor not in watch_set.descriptors:
            with self._lock:
                self._watch_sets.setdefault(descriptor, []).append(watch_set)
                watch_set.descriptors.add(descriptor)
            watch_set.is_complete = len(watch_set.descriptors) < MAX_WATCHED_DIRECTORIES + MAX_WATCHED_FILES

    def is_unchanged(self, watch_set: WatchSet) -> bool:
        """Return whether the watched paths and the mount table had no event."""
        with self._lock:
            writes = dict.fromkeys(self._watch_sets, False) if self._poller.poll(0) else {}
            for descriptor, mask, name in self._inotify.read_events():
                if descriptor == inotify.OVERFLOW_DESCRIPTOR:
                    writes = dict.fromkeys(self._watch_sets, False) | writes
                elif not writes.get(descriptor):
                    writes[descriptor] = bool(mask & _WRITE_MASK) and not is_ignored_name(name)
            for descriptor, is_write in writes.items():
                for affected in self._watch_sets.get(descriptor, ()):
                    affected.has_events = True
                    affected.has_writes |= is_write
        return bool(watch_set.descriptors) and watch_set.is_complete and not watch_set.has_events

    def remove_watches(self, watch_set: WatchSet) -> None:
        with self._lock:
            while watch_set.descriptors:
                descriptor = watch_set.descriptors.pop()
                self._watch_sets[descriptor].remove(watch_set)
                if not self._watch_sets[descriptor]:
                    del self._watch_sets[descriptor]
                    self._inotify.remove_watch(descriptor)

    def close(self) -> None:
        with self._lock:
            self._inotify.close()
            self._mount_table.close()
