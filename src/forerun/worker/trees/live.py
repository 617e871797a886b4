"""Follows what this host has under one name, scanning it only on request or if inotify cannot rule out a change."""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from forerun.tools.names import describe_tree
from forerun.trees.manifest import get_parent
from forerun.worker.command import files
from forerun.worker.trees.cache import TreeCache
from forerun.worker.trees.calls import BlockingCalls
from forerun.worker.trees.filesystems import MountTable
from forerun.worker.trees.keys import select_cluster_keys
from forerun.worker.trees.roots import RefusedMountError, TreeLocation, locate_tree
from forerun.worker.trees.scanner import Scan, Scanner
from forerun.worker.trees.walk import UnreadableEntryError
from forerun.worker.trees.watcher import CHANGES, MOVES, OPENS, Watcher, WatchSet

logger = logging.getLogger(__name__)

MAX_UNWATCHED_AGE_S = 1.0  # Of the scan before an execution. The check after it finds a change in that time.
_MAX_WATCH_ROUND_COUNT = 3


class Host(NamedTuple):
    """What the live trees of one worker share."""

    cluster_id: str
    private_paths: list[Path]  # No tree has these, nor a copy of a key among them.
    cache: TreeCache
    calls: BlockingCalls
    mount_table: MountTable
    # Background copies take turns, so that each knows the space that the others need. The system's has its own lock.
    copy_locks: dict[bool, asyncio.Lock]
    get_watcher: Callable[[], Watcher]
    get_large_file_watcher: Callable[[], Watcher]  # It has a queue of its own, which other events cannot overflow.


class LiveState(NamedTuple):
    scan: Scan | None = None  # None after an error.
    location: TreeLocation | None = None
    generation: int = 0  # Grows when a bindable part is written, even if that is undone.
    error: str = ""
    is_refused: bool = False  # As in TreeReport.


class LiveTree:
    def __init__(self, name: str, host: Host) -> None:
        self.name = name
        self.state = LiveState()  # The latest, however old.
        self.used_at = time.monotonic()
        self.is_scanning = False
        self._host = host
        self._is_watching = self._needs_watches = False
        self._watches = WatchSet(CHANGES | OPENS)
        self._parent_watches = WatchSet(MOVES)
        self._large_file_watches = WatchSet(OPENS)
        self._watched_digest: bytes | None = None  # From _hash_watched_paths, while the watches are current.
        self._key_paths: list[Path] = []
        self._suspected_paths: set[bytes] = set()
        self._earliest_start = 0.0
        self._overflow_count = 0  # That of _watches before the latest scan.

    @property
    def is_watched(self) -> bool:
        return self._watches.is_complete and self._parent_watches.is_complete

    def get_salt(self, location: TreeLocation) -> bytes:
        """Return what tells two images apart whose files have equal stat data."""
        return self._host.mount_table.read_token() if location.has_image else b""

    def suspect_file(self, source: bytes) -> None:
        """Make the next scan read the file from the disk, because it does not match its digest."""
        self._suspected_paths.add(source)

    async def scan_tree(self, earliest_start: float) -> LiveState:
        """Return a state that reflects every change before earliest_start, a monotonic time."""
        self.used_at = time.monotonic()
        self._earliest_start = max(self._earliest_start, earliest_start)
        try:
            return await self._host.calls.run_call(self._update_state)
        except TimeoutError as error:
            return LiveState(generation=-1, error=self._describe_error(error))

    async def watch_tree(self) -> LiveState:
        """Return the state before an execution that may bind the tree."""
        self._host.get_watcher(), self._host.get_large_file_watcher()  # They must be created on the event loop.
        self.used_at, self._needs_watches = time.monotonic(), True  # From here on, a running scan may use them.
        if self._is_watching and (scan := self.state.scan):
            is_recent = not self.is_watched and time.monotonic() < scan.started_at + MAX_UNWATCHED_AGE_S
            if is_recent or self._has_no_events():
                return self.state
        return await self.scan_tree(time.monotonic())

    def get_positions(self) -> tuple[int, int]:
        """Return what identifies this moment for check_tree and list_opened_large_files."""
        return self._host.get_watcher().read_events(), self._host.get_large_file_watcher().read_events()

    async def check_tree(self, position: int) -> LiveState:
        """Return the state after an execution that started at position."""
        self.used_at = time.monotonic()
        if self._has_no_events() and self._are_opened_files_unchanged(position):
            return self.state
        return await self.scan_tree(time.monotonic())

    def list_opened_large_files(self, position: int) -> list[bytes] | None:
        """Return the real paths, with those of some other files, or None if some may be missing."""
        return self._host.get_large_file_watcher().list_opened_files(self._large_file_watches, position)

    def stop_watching(self) -> None:
        """A later check then compares stat data."""
        self._needs_watches = False
        if self._is_watching and not self.is_scanning:
            self._remove_watches()

    def _has_no_events(self) -> bool:
        self._host.get_watcher().read_events()
        has_events = self._watches.has_changes or self._parent_watches.has_changes
        return self.is_watched and not (has_events or self.is_scanning)

    def _are_opened_files_unchanged(self, position: int) -> bool:
        """A directory's watch misses a write through a hard link elsewhere. That matters if the file was opened."""
        paths = self._host.get_watcher().list_opened_files(self._watches, position)
        if paths is None or not (scan := self.state.scan):
            return False
        try:
            ctimes_ns = [os.lstat(path).st_ctime_ns for path in paths]
        except OSError:
            return False
        min_ns, max_ns = scan.started_ns - files.TIMESTAMP_RESOLUTION_S * 1e9, time.time_ns()
        return not any(min_ns <= ctime_ns <= max_ns for ctime_ns in ctimes_ns)

    def _update_state(self) -> LiveState:
        self.is_scanning, previous = True, self.state
        try:
            has_writes, was_watched = self._take_writes(), self.is_watched
            overflow_count, self._overflow_count = self._overflow_count, self._watches.overflow_count
            position = self._host.get_watcher().read_events() if self._is_watching else None
            location, scan = self._scan_without_keys()
            if position is not None:
                self._host.get_watcher().record_scan(self._watches, position)
            if has_all_events := was_watched and self.is_watched:
                self._host.get_watcher().read_events()
                has_all_events = overflow_count == self._watches.overflow_count
            is_written = (
                has_writes
                or not previous.scan
                or scan.roots != previous.scan.roots  # Plans bind the earlier real paths.
                or scan.stat_digests.is_written_since(previous.scan.stat_digests, has_all_events)
            )
            if not previous.scan or previous.scan.id.version != scan.id.version:
                logger.info("%s has version %s", describe_tree(self.name), scan.id.version.hex()[:16])
            scan = replace(scan, watched_paths=[], cache_paths=[], directory_ages={})
            self.state = LiveState(scan, location, previous.generation + is_written)
        except (OSError, RefusedMountError, UnreadableEntryError) as error:
            if self._is_watching:
                self._remove_watches()
            if (message := self._describe_error(error)) != previous.error:
                logger.warning("%s", message)
            self.state = LiveState(None, None, previous.generation + 1, message, not isinstance(error, OSError))
        finally:
            self.is_scanning = False
        return self.state

    def _take_writes(self) -> bool:
        """Any event may concern a new directory, so it also outdates the watches."""
        watch_sets = (self._watches, self._parent_watches) if self._is_watching else ()
        events = [self._host.get_watcher().take_events(each) for each in watch_sets]
        if any(has_changes for has_changes, _ in events):
            self._watched_digest = None
        return any(has_writes for _, has_writes in events)

    def _scan_without_keys(self) -> tuple[TreeLocation, Scan]:
        private_paths, cluster_id = self._host.private_paths, self._host.cluster_id
        self._key_paths = select_cluster_keys(self._key_paths, cluster_id, private_paths)
        while True:
            location = locate_tree(self.name, [*private_paths, *self._key_paths])
            scan = self._scan_location(location)
            possible_keys = (Path(os.fsdecode(path)) for path in scan.possible_keys)
            if not (key_paths := select_cluster_keys(possible_keys, cluster_id, private_paths)):
                return location, scan
            self._key_paths += key_paths

    def _scan_location(self, location: TreeLocation) -> Scan:
        """A scan covers the time before the watches, so it must start after the last of them is added."""
        scanner = Scanner(self._host.cache, self.name, location, self.get_salt(location))
        suspected_paths, self._suspected_paths = self._suspected_paths, set()
        if not self._needs_watches:
            if self._is_watching:
                self._remove_watches()
            return scanner.scan_tree(self._earliest_start, suspected_paths)
        if self.is_watched and self._watched_digest is not None and self.state.scan:
            scan = scanner.scan_tree(max(self._earliest_start, self.state.scan.started_at), suspected_paths)
            if self._watched_digest == _hash_watched_paths(scan):
                return scan
        scan = scanner.load_scan() or scanner.scan_tree(self._earliest_start)
        self._is_watching = True
        for _ in range(_MAX_WATCH_ROUND_COUNT):
            self._watched_digest = _hash_watched_paths(scan)
            self._set_watches(scan, location.is_local)
            scan = scanner.scan_tree(time.monotonic(), suspected_paths)
            if self._watched_digest == _hash_watched_paths(scan):
                return scan
        self._remove_watches()
        return scan

    def _set_watches(self, scan: Scan, is_local: bool) -> None:
        paths, parents, large_file_paths = _list_watched_paths(scan)
        for watch_set, watched_paths in (self._watches, paths), (self._parent_watches, parents):
            if is_local:
                self._host.get_watcher().set_watches(watch_set, watched_paths, scan.cache_paths)
            else:
                self._host.get_watcher().remove_watches(watch_set)
        self._host.get_large_file_watcher().set_watches(self._large_file_watches, large_file_paths)

    def _remove_watches(self) -> None:
        self._is_watching = False
        self._host.get_watcher().remove_watches(self._watches)
        self._host.get_watcher().remove_watches(self._parent_watches)
        self._host.get_large_file_watcher().remove_watches(self._large_file_watches)

    def _describe_error(self, error: Exception) -> str:
        if isinstance(error, UnreadableEntryError):
            error = RefusedMountError(
                self.name,
                f"the permissions of {os.fsdecode(error.args[0])!r} do not let commands read it, and they have none of "
                "root's privileges; run `chmod o+rX` on it, mount a path without it, or run the workers as a user who "
                "has access",
            )
        if isinstance(error, RefusedMountError):
            return str(error)
        return f"{describe_tree(self.name)} is unreadable on this worker: {error}"


def _hash_watched_paths(scan: Scan) -> bytes:
    return sha256(msgpack.encode((_list_watched_paths(scan), scan.id.locations))).digest()


def _list_watched_paths(scan: Scan) -> tuple[list[bytes], list[bytes], list[bytes]]:
    """Return the paths of the three watch sets."""
    sources = sorted(map(scan.get_source, scan.bindable_inodes))
    parents = {bytes(parent) for source in sources for parent in Path(os.fsdecode(source)).parents}
    large_file_paths = {scan.get_source(get_parent(path)) for path in scan.large_files}
    return scan.watched_paths, [*sorted(parents), *sources], sorted(large_file_paths.union(scan.mounted_large_files))
