"""Detects the changes of one mount, scanning it only if inotify cannot rule them out."""

import logging
import operator
import os
import time
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path

from msgspec.structs import replace

from forerun.job.format.paths import is_reserved_mount
from forerun.messages.fingerprints import EMPTY_FINGERPRINT
from forerun.tools.names import VERSION_BYTES
from forerun.worker.mounts.calls import BlockingCalls
from forerun.worker.mounts.layout import list_aliases
from forerun.worker.mounts.snapshot import MountSnapshot, build_snapshot
from forerun.worker.mounts.tree import is_ignored_name, walk_mount
from forerun.worker.mounts.watcher import CHANGES, OPENS, Watcher, WatchSet

logger = logging.getLogger(__name__)

# Only this kernel writes to these filesystems, so inotify sees their changes.
LOCAL_FILESYSTEMS = frozenset(
    ("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "ramfs", "overlay")
)
# Reproducible images give different files equal inodes and timestamps, so a digest lasts only until an event.
IMAGE_FILESYSTEMS = frozenset(("squashfs", "erofs", "iso9660"))


class MountScanner:
    """Scans the mount at path, apart from private_paths.

    large_file_watcher has a queue of its own, which other events cannot overflow.
    """

    def __init__(
        self, path: str, private_paths: list[Path], watcher: Watcher, large_file_watcher: Watcher, calls: BlockingCalls
    ) -> None:
        self.read_at = time.monotonic()
        self.large_file_watches = WatchSet(OPENS)
        self.aliases: set[str] = set()  # Those of path at the last scan.
        self._calls = calls
        self._path = path
        self._private_paths = private_paths
        self._watcher = watcher
        self._large_file_watcher = large_file_watcher
        self._watch_set = WatchSet()
        self._checked_position = 0  # In _watcher.
        self._snapshot = self._last_answer = MountSnapshot()
        self._identity: list[int] = []
        self._digests = [b""] * 3  # Of the writes, ctimes and links for which _snapshot is valid.
        self._needs_scan = self._needs_rehash = False

    def request_scan(self, needs_rehash: bool = False) -> None:
        """Make read_snapshot scan, and with needs_rehash read every file. The links' targets are checked again too."""
        self._needs_rehash |= needs_rehash
        self._needs_scan = True
        self._snapshot.links.forget_checks()

    async def read_snapshot(self, max_age_s: float = 0) -> MountSnapshot:
        """It reflects every change before this call; without watches, every change that is older than max_age_s."""
        if self._watch_set.paths or not self._last_answer.fingerprint or time.monotonic() >= self.read_at + max_age_s:
            try:
                self._last_answer = await self._calls.run_call(self._update_snapshot)
            except TimeoutError as error:
                self._last_answer = MountSnapshot(error=str(error))
            self.read_at = time.monotonic()
        return self._last_answer

    def close(self) -> None:
        self._watcher.remove_watches(self._watch_set)
        self._large_file_watcher.remove_watches(self.large_file_watches)

    def _update_snapshot(self) -> MountSnapshot:
        try:
            target = os.stat(self._path)  # The path may have come to name another directory.
            identity = [target.st_dev, target.st_ino, os.lstat(self._path).st_ino]
            is_unchanged = self._watcher.is_unchanged(self._watch_set) and identity == self._identity
            if self._needs_scan or not (is_unchanged and self._are_opened_files_unchanged()):
                self._identity, self._needs_scan = identity, False
                self._scan_mount(is_unchanged)
        except OSError as error:
            self.close()
            if str(error) != self._snapshot.error:
                logger.warning("cannot read mount %s: %s", self._path, error)
            self._snapshot = MountSnapshot(generation=self._snapshot.generation + 1, error=str(error))
        git_times = b""
        for path in self._snapshot.git_paths:  # They have no watches.
            for each in sorted({path, *(directory for directory, _, _ in os.walk(path))}):
                with suppress(OSError):
                    git_times += b"%s\0%d\0" % (each, os.stat(each).st_mtime_ns)
        git_digest = git_times and sha256(git_times).digest()[:VERSION_BYTES]
        return replace(self._snapshot, stamp=self._snapshot.stamp + git_digest)

    def _are_opened_files_unchanged(self) -> bool:
        """A directory's watch misses a write through a hard link elsewhere. That matters once the file is opened."""
        position, self._checked_position = self._checked_position, self._watcher.read_events()
        return (paths := self._watcher.list_opened_files(self._watch_set, position)) is not None and all(
            path.endswith(b".pyc") or is_ignored_name(os.path.basename(path)) or self._snapshot.has_version(path)
            for path in paths
        )

    def _scan_mount(self, has_no_events: bool) -> None:
        self.aliases = list_aliases(self._path)
        root, previous = Path(os.path.realpath(self._path)), self._snapshot
        private_paths = [Path(os.path.realpath(path)) for path in self._private_paths]
        if is_reserved_mount(root) or any(map(root.is_relative_to, [Path("/sys"), *private_paths])):
            self._snapshot = MountSnapshot(EMPTY_FINGERPRINT)  # These never stop changing, and hold no tools.
            return
        walk = partial(walk_mount, bytes(root), set(map(bytes, private_paths)))
        filesystems = _list_filesystems(root)
        types, image_id = set(filesystems.values()), b""
        if types & IMAGE_FILESYSTEMS:
            image_id = (has_no_events and previous.image_id) or os.urandom(8)
        is_local = types <= LOCAL_FILESYSTEMS | IMAGE_FILESYSTEMS
        events, self._watch_set = self._watch_set, WatchSet(CHANGES | OPENS, is_complete=is_local)
        hashers = sha256(repr(self._identity).encode()), sha256(), sha256(image_id)
        mounted_files = {bytes(path) for path in filesystems if path.is_file()}  # No directory gets their events.
        try:
            for path in mounted_files:
                self._watcher.add_watch(self._watch_set, path)
            for batch in walk(partial(self._watcher.add_watch, self._watch_set)):
                hashers[0].update(batch.encode_writes())
                hashers[1].update(batch.encode_ctimes())
                hashers[2].update(batch.encode_links())
        finally:
            self._watcher.remove_watches(events)
        self._checked_position = self._watch_set.gap_position
        snapshot, is_rehash, self._needs_rehash = previous, self._needs_rehash, False
        digests = [hasher.digest() for hasher in hashers]
        has_writes, has_ctimes, has_links = map(operator.ne, digests, self._digests)
        if is_rehash or digests != self._digests or not previous.is_cacheable:
            snapshot = build_snapshot(self._path, bytes(root), walk, image_id, is_rehash)
        if snapshot.fingerprint != previous.fingerprint:
            logger.info("mount %s has fingerprint %s", self._path, snapshot.fingerprint.hex())
        parents = {snapshot.root + each.rpartition(b"/")[0] for each in snapshot.large_files}
        self._watch_large_files(parents and parents | mounted_files)
        # A new mtime is no write if the fingerprint covers every file's content and no event shows one.
        is_only_touched = events.has_changes and not snapshot.large_files
        is_written = events.has_writes or ((has_writes or (has_ctimes and not has_links)) and not is_only_touched)
        self._digests, self._snapshot = digests, replace(snapshot, generation=previous.generation + is_written)

    def _watch_large_files(self, paths: set[bytes]) -> None:
        """Equal watches are kept, because new ones know nothing of the earlier opens."""
        watches, previous = WatchSet(OPENS), self.large_file_watches
        for path in sorted(paths):
            self._large_file_watcher.add_watch(watches, path)
        if (watches.paths, watches.is_complete) != (previous.paths, previous.is_complete):
            self.large_file_watches, watches = watches, previous
        self._large_file_watcher.remove_watches(watches)


def _list_filesystems(root: Path) -> dict[Path, str]:
    """Return the type of the filesystem that holds root, and of each that is mounted below it."""
    import psutil  # Most workers never see a mount, and 600 of them may share a machine.

    types = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    root_type = next((types[path] for path in (root, *root.parents) if path in types), "unknown")
    return {root: root_type} | {path: name for path, name in types.items() if path.is_relative_to(root)}
