"""Detects the changes of one mount, scanning it only if inotify cannot rule them out."""

import logging
import os
import time
from collections.abc import Callable, Iterator
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from forerun.worker.command.sandbox import is_reserved_mount
from forerun.worker.mounts.open_recorder import OpenRecorder
from forerun.worker.mounts.snapshot import MountSnapshot, SnapshotBuilder
from forerun.worker.mounts.tree import Directory, FileGroup, is_ignored_name, walk_mount
from forerun.worker.mounts.watcher import ChangeWatcher, WatchSet

logger = logging.getLogger(__name__)

# Only this kernel writes to these filesystems, so inotify sees their changes.
LOCAL_FILESYSTEMS = frozenset(
    ("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "ramfs", "overlay")
)
# Reproducible images give different files equal inodes and timestamps, so a digest lasts only until an event.
IMAGE_FILESYSTEMS = frozenset(("squashfs", "erofs", "iso9660"))

# A watched mount is still scanned now and then, for the writes that inotify misses.
_MIN_SCAN_INTERVAL_S = 60.0
_MAX_SCAN_TIME_SHARE = 0.01
_MAX_REWRITE_COUNT = 3
_REWRITE_EXPIRY_S = 86_400.0

_Walk = Callable[[Callable[[bytes, bool], None]], Iterator[Directory | FileGroup]]


class MountState(NamedTuple):
    snapshot: MountSnapshot = MountSnapshot(b"")
    generation: int = 0  # Grows when files are written, also if their content is restored before the next scan.
    error: str = ""
    stamp: bytes = b""
    keeps_changing: bool = False  # Whether several changes in a row have kept the fingerprint.

    @property
    def fingerprint(self) -> bytes:
        """Empty if the mount is missing or unreadable."""
        return self.snapshot.fingerprint


class _StatDigests(NamedTuple):
    writes: bytes = b""  # Of the files' paths, inodes, sizes and mtimes.
    ctimes: bytes = b""  # Of the modes and ctimes, also of directories.
    links: bytes = b""  # Of the link counts and the ignored names, which change ctimes but nothing that matters.

    def shows_write(self, earlier: "_StatDigests") -> bool:
        return self.writes != earlier.writes or (self.ctimes != earlier.ctimes and self.links == earlier.links)


class MountScanner:
    """Scans the mount at path, apart from private_paths. Methods block, and one thread at a time may call them."""

    def __init__(self, path: str, private_paths: list[Path], digests_path: Path, watcher: ChangeWatcher) -> None:
        self.progress_count = 0  # Grows while a scan is not hanging.
        self.large_file_opens = OpenRecorder()
        self._path = Path(path)
        self._private_paths = private_paths
        self._builder = SnapshotBuilder(digests_path, self._record_progress)
        self._watcher = watcher
        self._watch_set = WatchSet()
        self._unwatched_file_opens = OpenRecorder()
        self._checked_position = 0  # In _unwatched_file_opens.
        self._next_scan_at = 0.0
        self._state = MountState()
        self._identity: list[int] = []
        self._stat_digests = _StatDigests()  # For which _state is valid.
        self._rewrite_count = 0
        self._rewritten_at = 0.0
        self._needs_scan = self._needs_rehash = False

    @property
    def is_watched(self) -> bool:
        return bool(self._watch_set.descriptors)

    def request_scan(self, needs_rehash: bool = False) -> None:
        """Make read_state scan, and with needs_rehash read every file. Any thread may call this; it does not block."""
        self._needs_rehash |= needs_rehash
        self._needs_scan = True

    def read_state(self) -> MountState:
        """Return a state that reflects every change made before this call."""
        try:
            identity = self._read_identity()
            is_unchanged = self._watcher.is_unchanged(self._watch_set) and identity == self._identity
            is_due = self._needs_scan or time.monotonic() >= self._next_scan_at
            if is_due or not (is_unchanged and self._are_opened_files_unchanged()):
                self._identity, self._needs_scan = identity, False
                self._scan_mount(is_unchanged)
        except OSError as error:
            self.close()
            self._stat_digests = _StatDigests()
            if str(error) != self._state.error:
                logger.warning("cannot read mount %s: %s", self._path, error)
            self._state = MountState(generation=self._state.generation + 1, error=str(error))
        return self._state._replace(stamp=self._state.snapshot.read_stamp())

    def close(self) -> None:
        self._watcher.remove_watches(self._watch_set)
        self._unwatched_file_opens.close()
        self.large_file_opens.close()

    def _read_identity(self) -> list[int]:
        """Return what changes when the path comes to name another directory, which has no watches."""
        link, target = os.lstat(self._path), os.stat(self._path)
        return [target.st_dev, target.st_ino, link.st_ino, 0 if os.path.samestat(link, target) else link.st_ctime_ns]

    def _record_progress(self, *_: object) -> None:
        self.progress_count += 1

    def _are_opened_files_unchanged(self) -> bool:
        """A file without a watch may have been written through a hard link. That matters once it is opened here."""
        position, self._checked_position = self._checked_position, self._unwatched_file_opens.read_events()
        if (paths := self._unwatched_file_opens.list_opened_files(position)) is None:
            return False
        paths = [path for path in paths if not (path.endswith(b".pyc") or is_ignored_name(os.path.basename(path)))]
        try:
            return all(self._state.snapshot.has_version(path, os.lstat(path)) for path in paths)
        except OSError:
            return False

    def _scan_mount(self, has_no_events: bool) -> None:
        root = Path(os.path.realpath(self._path))
        private_paths = [Path(os.path.realpath(path)) for path in self._private_paths]
        if is_reserved_mount(root) or any(map(root.is_relative_to, [Path("/sys"), *private_paths])):
            self._state = MountState(MountSnapshot())  # These never stop changing, and hold no tools.
            return
        walk = partial(walk_mount, bytes(root), set(map(bytes, private_paths)))
        filesystems = _list_filesystems(root)
        types = set(filesystems.values())
        previous_watch_set, self._watch_set = self._watch_set, WatchSet()
        started_at = time.monotonic()
        try:
            stat_digests = self._hash_stat_data(walk, types <= LOCAL_FILESYSTEMS | IMAGE_FILESYSTEMS)
        finally:
            self._watcher.remove_watches(previous_watch_set)
        if not self._watch_set.is_complete:
            self._watcher.remove_watches(self._watch_set)
            if previous_watch_set.is_complete:
                logger.warning("no inotify watches are left for mount %s, so it is scanned after executions", root)
        scan_s = time.monotonic() - started_at
        snapshot = self._state.snapshot
        is_rehash, self._needs_rehash = self._needs_rehash, False
        is_trusted = snapshot.is_cacheable or (bool(snapshot.image_id) and has_no_events)
        if is_rehash or stat_digests != self._stat_digests or not is_trusted:
            has_image = not types.isdisjoint(IMAGE_FILESYSTEMS)
            snapshot = self._builder.build_snapshot(
                bytes(root), partial(walk, self._record_progress), has_image, is_rehash
            )
        # The opens of a file that is a mount point do not reach the watch of its directory.
        paths = {*snapshot.large_file_parents, *(bytes(path) for path in filesystems if path.is_file())}
        has_watches = self.large_file_opens.set_paths(sorted(paths) if snapshot.large_file_parents else ())
        if not has_watches and snapshot is not self._state.snapshot:
            logger.warning("no inotify watches are left for mount %s, so all its files will be hashed", root)
        self._next_scan_at = time.monotonic() + max(_MIN_SCAN_INTERVAL_S, scan_s / _MAX_SCAN_TIME_SHARE)
        self._update_state(snapshot, stat_digests, previous_watch_set)

    def _hash_stat_data(self, walk: _Walk, is_local: bool) -> _StatDigests:
        """Also add the watches."""
        write_hasher, ctime_hasher, link_hasher = sha256(repr(self._identity).encode()), sha256(), sha256()
        unwatched_parents: dict[bytes, None] = {}
        directory = b""

        def visit_path(path: bytes, is_directory: bool) -> None:
            self.progress_count += 1
            if is_local:
                self._watcher.add_watch(self._watch_set, path, is_directory)

        for group in walk(visit_path):
            if isinstance(group, Directory):
                directory = group.path
                ctime_hasher.update(b"%s\0%d\0" % (directory, group.status.st_ctime_ns))
                link_hasher.update(b"".join(group.ignored_names))
                continue
            writes, ctimes = group.encode_stat_data()
            write_hasher.update(writes)
            ctime_hasher.update(ctimes)
            link_hasher.update(b"%d\0" % sum(status.st_nlink for _, status in group.files))
            if self._watch_set.has_unwatched_files:
                unwatched_parents[directory] = None
        self._unwatched_file_opens.set_paths(unwatched_parents if self._watch_set.is_complete else ())
        return _StatDigests(write_hasher.digest(), ctime_hasher.digest(), link_hasher.digest())

    def _update_state(self, snapshot: MountSnapshot, stat_digests: _StatDigests, watch_set: WatchSet) -> None:
        """watch_set has the events since the previous scan."""
        generation = self._state.generation
        if snapshot.fingerprint != self._state.fingerprint:
            logger.info("mount %s has fingerprint %s", self._path, snapshot.fingerprint.hex())
            self._rewrite_count = 0
            generation += 1
        elif watch_set.has_writes or stat_digests.shows_write(self._stat_digests):
            is_repeated = time.monotonic() - self._rewritten_at < _REWRITE_EXPIRY_S
            self._rewrite_count = self._rewrite_count + 1 if is_repeated else 1
            self._rewritten_at = time.monotonic()
            is_touched = watch_set.has_events and not watch_set.has_writes
            generation += self._rewrite_count <= _MAX_REWRITE_COUNT or not is_touched
        self._stat_digests = stat_digests
        self._state = MountState(snapshot, generation, keeps_changing=self._rewrite_count > _MAX_REWRITE_COUNT)


def _list_filesystems(root: Path) -> dict[Path, str]:
    """Return the type of the filesystem that holds root, and of each that is mounted below it."""
    import psutil  # Most workers never see a mount, and 600 of them may share a machine.

    types = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    root_type = next((types[path] for path in (root, *root.parents) if path in types), "unknown")
    return {root: root_type} | {path: name for path, name in types.items() if path.is_relative_to(root)}
