"""Detects the changes of one mount, scanning it only if inotify cannot rule them out."""

import logging
import os
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from forerun.tools.names import ABSENT, STAMP, VERSION_BYTES
from forerun.worker.listings import save_listing
from forerun.worker.mounts.layout import is_reserved_mount
from forerun.worker.mounts.snapshot import MountSnapshot, SnapshotBuilder
from forerun.worker.mounts.tree import Directory, FileGroup, is_ignored_name, walk_mount
from forerun.worker.mounts.watcher import CHANGES, OPENS, Watcher, WatchSet

logger = logging.getLogger(__name__)

# Only this kernel writes to these filesystems, so inotify sees their changes.
LOCAL_FILESYSTEMS = frozenset(
    ("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "ramfs", "overlay")
)
# Reproducible images give different files equal inodes and timestamps, so a digest lasts only until an event.
IMAGE_FILESYSTEMS = frozenset(("squashfs", "erofs", "iso9660"))

_Walk = Callable[[Callable[[bytes, bool], None]], Iterator[Directory | FileGroup]]


class MountState(NamedTuple):
    snapshot: MountSnapshot = MountSnapshot(ABSENT)
    generation: int = 0  # Grows when files are written.
    error: str = ""
    stamp: bytes = (
        b""  # What a reused result needs to be equal besides the fingerprint. Starts with a listing's digest.
    )

    @property
    def fingerprint(self) -> bytes:
        return self.snapshot.fingerprint


class _StatDigests(NamedTuple):
    writes: bytes = b""  # Of the files' paths, inodes, sizes and mtimes.
    ctimes: bytes = b""  # Of the modes and ctimes, also of directories.
    links: bytes = b""  # Of the link counts, ignored names and dangling links, whose changes are no writes.

    def shows_write(self, earlier: "_StatDigests") -> bool:
        return self.writes != earlier.writes or (self.ctimes != earlier.ctimes and self.links == earlier.links)


class MountScanner:
    """Scans the mount at path, apart from private_paths. Methods block, and one thread at a time may call them.

    large_file_watcher has a queue of its own, which other events cannot overflow.
    """

    def __init__(
        self, path: str, private_paths: list[Path], digests_path: Path, watcher: Watcher, large_file_watcher: Watcher
    ) -> None:
        self.progress_count = 0  # Grows while a scan is not hanging.
        self.large_file_watcher = large_file_watcher
        self.large_file_watches = WatchSet(OPENS)
        self._path = path
        self._private_paths = private_paths
        self._builder = SnapshotBuilder(digests_path, self._record_progress)
        self._watcher = watcher
        self._watch_set = WatchSet()
        self._checked_position = 0  # In _watcher.
        self._state = MountState()
        self._identity: list[int] = []
        self._stat_digests = _StatDigests()  # For which _state is valid.
        self._needs_scan = self._needs_rehash = False

    @property
    def is_watched(self) -> bool:
        return bool(self._watch_set.paths)

    def request_scan(self, needs_rehash: bool = False) -> None:
        """Make read_state scan, and with needs_rehash read every file. Any thread may call this; it does not block."""
        self._needs_rehash |= needs_rehash
        self._needs_scan = True

    def read_state(self) -> MountState:
        """Return a state that reflects every change made before this call."""
        try:
            link, target = (
                os.lstat(self._path),
                os.stat(self._path),
            )  # The path may have come to name another directory.
            identity = [target.st_dev, target.st_ino, link.st_ino]
            is_unchanged = self._watcher.is_unchanged(self._watch_set) and identity == self._identity
            if self._needs_scan or not (is_unchanged and self._are_opened_files_unchanged()):
                self._identity, self._needs_scan = identity, False
                self._scan_mount(is_unchanged)
        except OSError as error:
            self.close()
            self._stat_digests = _StatDigests()
            if str(error) != self._state.error:
                logger.warning("cannot read mount %s: %s", self._path, error)
            self._state = MountState(generation=self._state.generation + 1, error=str(error))
        git_times = b""
        for path in self._state.snapshot.git_paths:  # They have no watches.
            with suppress(OSError):
                git_times += b"%s\0%d\0" % (path, os.stat(path).st_mtime_ns)
        return self._state._replace(
            stamp=self._state.stamp + (git_times and sha256(git_times).digest()[:VERSION_BYTES])
        )

    def close(self) -> None:
        self._watcher.remove_watches(self._watch_set)
        self.large_file_watcher.remove_watches(self.large_file_watches)

    def _record_progress(self, *_: object) -> None:
        self.progress_count += 1

    def _are_opened_files_unchanged(self) -> bool:
        """A directory's watch misses a write through a hard link elsewhere. That matters once the file is opened."""
        position, self._checked_position = self._checked_position, self._watcher.read_events()
        if (paths := self._watcher.list_opened_files(self._watch_set, position)) is None:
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
        events, self._watch_set = self._watch_set, WatchSet(CHANGES | OPENS)
        try:
            stat_digests = self._hash_stat_data(bytes(root), walk, types <= LOCAL_FILESYSTEMS | IMAGE_FILESYSTEMS)
        finally:
            self._watcher.remove_watches(events)
        self._checked_position = self._watch_set.gap_position
        if events.is_complete and not self._watch_set.is_complete:
            logger.warning("no inotify watches are left for mount %s, so it is scanned after executions", root)
        snapshot, generation, _, stamp = self._state
        is_rehash, self._needs_rehash = self._needs_rehash, False
        is_trusted = snapshot.is_cacheable or (bool(snapshot.image_id) and has_no_events)
        if is_rehash or stat_digests != self._stat_digests or not is_trusted:
            has_image = not types.isdisjoint(IMAGE_FILESYSTEMS)
            walk_silently = partial(walk, self._record_progress)
            snapshot, listing = self._builder.build_snapshot(bytes(root), walk_silently, has_image, is_rehash)
            stamp = save_listing(STAMP + self._path, listing)[:VERSION_BYTES]
        # The opens of a file that is a mount point do not reach the watch of its directory.
        mounted_files = [bytes(path) for path in filesystems if snapshot.large_files and path.is_file()]
        self._watch_large_files(
            {snapshot.root + each.rpartition(b"/")[0] for each in snapshot.large_files}.union(mounted_files)
        )
        if snapshot.fingerprint != self._state.fingerprint:
            logger.info("mount %s has fingerprint %s", self._path, snapshot.fingerprint.hex())
        # A new mtime is no write if the fingerprint covers every file's content and no event shows one.
        is_only_touched = events.has_changes and not snapshot.large_files
        generation += events.has_writes or (stat_digests.shows_write(self._stat_digests) and not is_only_touched)
        self._stat_digests, self._state = stat_digests, MountState(snapshot, generation, "", stamp)

    def _hash_stat_data(self, root: bytes, walk: _Walk, is_local: bool) -> _StatDigests:
        """Also add the watches."""
        write_hasher, ctime_hasher, link_hasher = sha256(repr(self._identity).encode()), sha256(), sha256()

        def visit_path(path: bytes, needs_watch: bool) -> None:
            self.progress_count += 1
            if is_local and needs_watch:
                self._watcher.add_watch(self._watch_set, path)

        for group in walk(visit_path):
            if isinstance(group, Directory):
                ctime_hasher.update(b"%s\0%d\0" % (group.path, group.status.st_ctime_ns))
                link_hasher.update(b"".join(group.ignored_names))
            else:
                writes, ctimes = group.encode_stat_data()
                write_hasher.update(writes)
                ctime_hasher.update(ctimes)
                link_hasher.update(b"%d\0" % sum(status.st_nlink for _, status in group.files))
                link_hasher.update(group.encode_dangling_links(root))
        return _StatDigests(write_hasher.digest(), ctime_hasher.digest(), link_hasher.digest())

    def _watch_large_files(self, paths: set[bytes]) -> None:
        """Equal watches are kept, because new ones know nothing of the earlier opens."""
        watches, previous = WatchSet(OPENS), self.large_file_watches
        for path in sorted(paths):
            self.large_file_watcher.add_watch(watches, path)
        if (watches.paths, watches.is_complete) != (previous.paths, previous.is_complete):
            if not watches.is_complete:
                logger.warning("no inotify watches are left for mount %s, so all its files are hashed", self._path)
            self.large_file_watches, watches = watches, previous
        self.large_file_watcher.remove_watches(watches)


def _list_filesystems(root: Path) -> dict[Path, str]:
    """Return the type of the filesystem that holds root, and of each that is mounted below it."""
    import psutil  # Most workers never see a mount, and 600 of them may share a machine.

    types = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    root_type = next((types[path] for path in (root, *root.parents) if path in types), "unknown")
    return {root: root_type} | {path: name for path, name in types.items() if path.is_relative_to(root)}
