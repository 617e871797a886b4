"""Follows the files of a live tree that no version covers, from a write until a scan has checked them for keys.

Using a tool writes such files, so a write alone must not disturb a command. But one that is read and then deleted or
overwritten can no longer be checked. Performs no I/O. See journal/bugs/key-in-live-cache-reaches-result.md.
"""

from collections import Counter

from forerun.trees.manifest import get_parent, is_in_git_directory

IN_MODIFY, IN_ATTRIB, IN_CLOSE_WRITE, IN_MOVE, IN_CREATE, IN_ISDIR = 0x2, 0x4, 0x8, 0xC0, 0x100, 0x4000_0000


class UnscannedFiles:
    """Paths are real ones, and positions are those of a Watcher."""

    def __init__(self) -> None:
        self._write_positions: dict[bytes, int] = {}  # A new directory stands for all of its files.
        self._reader_counts = Counter[bytes]()  # Opens, without those that have ended as a writer's.

    def record_open(self, path: bytes) -> None:
        if self._write_positions and self._is_unscanned(path):
            self._reader_counts[path] += 1

    def record_change(self, path: bytes, mask: int, position: int) -> bool:
        """mask is that of an inotify event. Returns whether a process may have read what no scan will see."""
        if mask & IN_CLOSE_WRITE and self._reader_counts[path]:
            self._reader_counts[path] -= 1
        if mask & (IN_CLOSE_WRITE | IN_ATTRIB):
            return False
        if is_in_git_directory(path) and path + b".lock" in self._write_positions:  # Git rewrites a file that it read.
            self._reader_counts.pop(path, None)
        self._write_positions[path] = position
        if mask & IN_ISDIR:
            return bool(mask & IN_MOVE)
        writer_count = 1 if mask & IN_MODIFY else 0
        return self._reader_counts[path] > writer_count

    def record_scan(self, position: int) -> None:
        """A scan that started at position has ended."""
        self._write_positions = {path: each for path, each in self._write_positions.items() if each > position}
        self._reader_counts = Counter({path: n for path, n in self._reader_counts.items() if self._is_unscanned(path)})

    def _is_unscanned(self, path: bytes) -> bool:
        return path in self._write_positions or get_parent(path) in self._write_positions
