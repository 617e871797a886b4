"""Records which files are opened on this machine, by any process and on any filesystem."""

import threading
from collections.abc import Iterable
from itertools import takewhile

from forerun.worker.mounts.inotify import IN_ISDIR, IN_OPEN, OVERFLOW_DESCRIPTOR, Inotify


class OpenRecorder:
    """Has its own inotify instance, if it has paths, so that other events cannot overflow its queue. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._inotify: Inotify | None = None
        self._paths: dict[int, list[bytes]] = {}  # By watch descriptor.
        self._position = 0  # Counts the events.
        self._open_positions: dict[bytes, int] = {}  # Of each file's last open, in ascending order.
        self._gap_position = 0  # Opens before it may be missing.
        self._has_all_watches = True

    def set_paths(self, paths: Iterable[bytes]) -> bool:
        """Record the opens of paths and of their entries. Return False if a watch was refused. May hang."""
        watched_paths: dict[int, list[bytes]] = {}
        has_all_watches = True
        try:
            for path in paths:
                self._inotify = self._inotify or Inotify()
                watched_paths.setdefault(self._inotify.add_watch(path, IN_OPEN), []).append(path)
        except OSError:
            watched_paths, has_all_watches = {}, False
        with self._lock:
            if not self._has_all_watches or any(self._paths.get(key) != each for key, each in watched_paths.items()):
                self._gap_position = self._position = self._position + 1
            if self._inotify is not None:
                for descriptor in self._paths.keys() - watched_paths.keys():
                    self._inotify.remove_watch(descriptor)
                if not watched_paths:
                    self._inotify.close()
                    self._inotify = None
                    self._open_positions.clear()
            self._paths, self._has_all_watches = watched_paths, has_all_watches
        return has_all_watches

    def read_events(self) -> int:
        """Empty the kernel's queue, and return the position for list_opened_files."""
        with self._lock:
            for descriptor, mask, name in self._inotify.read_events() if self._inotify else ():
                self._position += 1
                if descriptor == OVERFLOW_DESCRIPTOR:
                    self._gap_position = self._position
                for parent in self._paths.get(descriptor, ()) if mask & (IN_OPEN | IN_ISDIR) == IN_OPEN else ():
                    self._open_positions.pop(path := parent + b"/" + name if name else parent, None)
                    self._open_positions[path] = self._position
            return self._position

    def list_opened_files(self, position: int) -> list[bytes] | None:
        """Return the files opened between position and the last read_events, or None if some may be missing."""
        with self._lock:
            if position < self._gap_position or not self._has_all_watches:
                return None
            return list(takewhile(lambda path: self._open_positions[path] > position, reversed(self._open_positions)))

    def close(self) -> None:
        self.set_paths(())
