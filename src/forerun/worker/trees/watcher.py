"""Tells, without reading a directory, whether anything on this machine has changed it, and which files were opened.

The kernel queues an inotify event before the system call that causes it returns, so a check misses none.
"""

import asyncio
import ctypes
import errno
import logging
import os
import struct
import threading
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from itertools import takewhile

from forerun.trees.manifest import is_git_reference
from forerun.worker.trees.calls import report_progress
from forerun.worker.trees.filesystems import MountTable
from forerun.worker.trees.unscanned import IN_CREATE, IN_ISDIR, UnscannedFiles
from forerun.worker.trees.walk import is_ignored_name

logger = logging.getLogger(__name__)

MAX_WATCH_COUNT = 262_144  # Of one WatchSet.

OPENS = 0x20
MOVES = 0x400 | 0x800  # Of the watched path itself: IN_DELETE_SELF and IN_MOVE_SELF.
_WRITES = MOVES | 0x2 | 0x4 | 0xC0 | 0x100 | 0x200  # IN_MODIFY, IN_ATTRIB, IN_MOVE, IN_CREATE and IN_DELETE.
CHANGES = _WRITES | 0x8  # IN_CLOSE_WRITE.
_IN_DONT_FOLLOW, _IN_MASK_ADD = 0x200_0000, 0x2000_0000
_OVERFLOW_DESCRIPTOR = -1  # Of the event that stands for lost events.
_EVENT_HEADER = struct.Struct("iIII")  # Watch descriptor, mask, cookie, length of the name.
_READ_INTERVAL_S = 0.01
_READ_BYTES = 1 << 16
_MAX_READ_COUNT = 256  # Bounds a call while events arrive faster than they are read.

_LIBC = ctypes.CDLL(None, use_errno=True)


@dataclass(eq=False)
class WatchSet:
    """Some watched paths and their events. Only Watcher writes the fields."""

    mask: int = CHANGES
    paths: dict[int, list[bytes]] = field(default_factory=dict)  # By watch descriptor.
    is_complete: bool = False  # Otherwise it has no watch.
    has_changes: bool = False
    has_writes: bool = False  # An event has changed what a version covers, or its times, or has lost an unscanned file.
    cache_paths: set[bytes] = field(default_factory=set)  # The directories of paths that are caches, or lie in one.
    unscanned_files: UnscannedFiles = field(default_factory=UnscannedFiles)
    open_positions: dict[bytes, int] = field(default_factory=dict)  # Of each file's last open, in ascending order.
    gap_position: int = 0  # Opens before it may be missing.
    overflow_count: int = 0


class Watcher:
    """One inotify instance for many watch sets, because a user gets only 128 by default.

    Create and close it on the event loop. The other methods are thread-safe.
    """

    def __init__(self, mount_table: MountTable) -> None:
        self._lock = threading.Lock()
        self._fd: int = _LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)  # If that fails, every watch is refused.
        self._mount_table = mount_table
        self._mount_token = mount_table.read_token()
        self._watch_sets: dict[int, set[WatchSet]] = {}  # By descriptor, which is equal for equal inodes.
        self._released_descriptors: set[int] = set()
        self._addition_count = 0  # Of the calls of set_watches in progress.
        self._position = 0  # Counts the events and the added watches.
        self._loop = asyncio.get_running_loop()
        self._resume_reading()

    def set_watches(self, watch_set: WatchSet, paths: Iterable[bytes], cache_paths: Iterable[bytes] = ()) -> None:
        """Watch exactly paths and their entries, or nothing if a watch is refused. May hang."""
        with self._lock:
            watch_set.cache_paths = set(cache_paths)
            self._addition_count += 1
        try:
            self._set_watches(watch_set, paths)
        finally:
            with self._lock:
                self._addition_count -= 1
                self._remove_unused_watches()

    def _set_watches(self, watch_set: WatchSet, paths: Iterable[bytes]) -> None:
        watched_paths: dict[int, list[bytes]] = {}
        for path in paths:
            report_progress()
            descriptor = self._add_watch(watch_set, path)
            with self._lock:
                self._register_watch(watch_set, descriptor, path)
            if descriptor >= 0:
                watched_paths.setdefault(descriptor, []).append(path)
            # The parent's watch covers a path that is deleted or unreadable.
            is_refused = descriptor < 0 and ctypes.get_errno() not in (errno.ENOENT, errno.ENOTDIR, errno.EACCES)
            if is_refused or len(watched_paths) > MAX_WATCH_COUNT:
                _report_exhaustion()
                return self.remove_watches(watch_set)
        self._keep_watches(watch_set, watched_paths)
        watch_set.is_complete = True

    def _add_watch(self, watch_set: WatchSet, path: bytes) -> int:
        return int(_LIBC.inotify_add_watch(self._fd, path, watch_set.mask | _IN_DONT_FOLLOW | _IN_MASK_ADD))

    def _register_watch(self, watch_set: WatchSet, descriptor: int, path: bytes) -> None:
        if descriptor >= 0 and descriptor not in watch_set.paths:
            self._watch_sets.setdefault(descriptor, set()).add(watch_set)
            watch_set.paths[descriptor] = [path]
            watch_set.gap_position = self._position = self._position + 1

    def record_scan(self, watch_set: WatchSet, position: int) -> None:
        """A scan that started at position has checked the files for keys."""
        self.read_events()
        with self._lock:
            watch_set.unscanned_files.record_scan(position)

    def remove_watches(self, watch_set: WatchSet) -> None:
        watch_set.is_complete = False
        self._keep_watches(watch_set, {})
        watch_set.open_positions = {}

    def take_events(self, watch_set: WatchSet) -> tuple[bool, bool]:
        """Return and reset has_changes and has_writes."""
        self.read_events()
        with self._lock:
            events = watch_set.has_changes, watch_set.has_writes
            watch_set.has_changes = watch_set.has_writes = False
            return events

    def read_events(self) -> int:
        """Bring the watch sets up to date, and return the position for list_opened_files."""
        with self._lock:
            if self._mount_token != (token := self._mount_table.read_token()):
                self._mount_token = token
                for watch_set in set().union(*self._watch_sets.values()):
                    watch_set.has_changes = True
            for descriptor, mask, name in self._read_queue():
                self._position += 1
                if descriptor == _OVERFLOW_DESCRIPTOR:
                    for watch_set in set().union(*self._watch_sets.values()):
                        watch_set.has_changes, watch_set.gap_position = True, self._position
                        watch_set.overflow_count += 1
                for watch_set in self._watch_sets.get(descriptor, ()):
                    self._apply_event(watch_set, descriptor, mask & (watch_set.mask | IN_ISDIR), name)
            return self._position

    def list_opened_files(self, watch_set: WatchSet, position: int) -> list[bytes] | None:
        """Return the files that any process has opened since position, or None if some may be missing."""
        self.read_events()
        with self._lock:
            if position < watch_set.gap_position or not watch_set.is_complete:
                return None
            positions = watch_set.open_positions
            return list(takewhile(lambda path: positions[path] > position, reversed(positions)))

    def close(self) -> None:
        if self._fd >= 0:
            self._loop.remove_reader(self._fd)
        with self._lock, suppress(OSError):
            fd, self._fd = self._fd, -1
            os.close(fd)

    def _keep_watches(self, watch_set: WatchSet, paths: dict[int, list[bytes]]) -> None:
        with self._lock:
            for descriptor in watch_set.paths.keys() - paths.keys():
                self._watch_sets[descriptor].remove(watch_set)
                self._released_descriptors.add(descriptor)
                watch_set.gap_position = self._position = self._position + 1
            watch_set.paths = {each: paths[each] for each in paths.keys() & watch_set.paths.keys()}
            self._remove_unused_watches()

    def _remove_unused_watches(self) -> None:
        """During set_watches, the kernel may just have returned the descriptor of one for another set."""
        while self._released_descriptors and not self._addition_count:
            if not self._watch_sets[descriptor := self._released_descriptors.pop()]:
                del self._watch_sets[descriptor]
                _LIBC.inotify_rm_watch(self._fd, descriptor)

    def _resume_reading(self) -> None:
        """Read events in batches as they arrive. The kernel queues 16,384, and a scan causes two for each directory."""

        def read_batch() -> None:
            self._loop.remove_reader(self._fd)
            self._loop.call_later(_READ_INTERVAL_S, self._resume_reading)
            self.read_events()

        if self._fd >= 0:
            self._loop.add_reader(self._fd, read_batch)

    def _apply_event(self, watch_set: WatchSet, descriptor: int, mask: int, name: bytes) -> None:
        for parent in watch_set.paths[descriptor] if mask & CHANGES else ():
            watch_set.has_changes = True
            if _is_versioned(parent, name, parent in watch_set.cache_paths):
                watch_set.has_writes |= bool(mask & _WRITES)
            elif name:
                path = parent + b"/" + name
                watch_set.has_writes |= watch_set.unscanned_files.record_change(path, mask, self._position)
                if mask == IN_CREATE | IN_ISDIR:  # Only a local directory has watches for changes.
                    watch_set.cache_paths.add(path)
                    self._register_watch(watch_set, self._add_watch(watch_set, path), path)
        for parent in watch_set.paths[descriptor] if mask == OPENS else ():
            watch_set.open_positions.pop(path := parent + b"/" + name if name else parent, None)
            watch_set.open_positions[path] = self._position
            watch_set.unscanned_files.record_open(path)

    def _read_queue(self) -> Iterator[tuple[int, int, bytes]]:
        for _ in range(_MAX_READ_COUNT):
            try:
                data = os.read(self._fd, _READ_BYTES)
            except BlockingIOError:
                return
            except OSError:
                break
            offset = 0
            while offset < len(data):
                descriptor, mask, _, name_length = _EVENT_HEADER.unpack_from(data, offset)
                offset += _EVENT_HEADER.size + name_length
                yield descriptor, mask, data[offset - name_length : offset].rstrip(b"\0")
        yield _OVERFLOW_DESCRIPTOR, 0, b""


def _is_versioned(directory: bytes, name: bytes, is_cache: bool) -> bool:
    """name is empty for directory itself."""
    if is_cache:
        return is_git_reference(directory + b"/" + (name or b"name"))
    return not is_ignored_name(name)


@cache
def _report_exhaustion() -> None:
    logger.warning("no inotify watches are left, so commands wait for copies or scans of trees")
