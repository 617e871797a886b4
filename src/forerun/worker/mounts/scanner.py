"""Computes the fingerprint of one mount, reading only what may have changed."""

import logging
import os
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from hashlib import sha256
from itertools import compress
from pathlib import Path
from typing import NamedTuple

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.outputs import DIGEST_BYTES
from forerun.worker.command.files import drop_cached_pages
from forerun.worker.command.in_place import TIMESTAMP_RESOLUTION_S
from forerun.worker.command.sandbox import is_reserved_mount
from forerun.worker.mounts.content import HashBudget, hash_entry
from forerun.worker.mounts.tree import FileGroup, walk_mount
from forerun.worker.mounts.watcher import ChangeWatcher, WatchSet

logger = logging.getLogger(__name__)

EMPTY_FINGERPRINT = sha256().digest()  # Of a mount without files, such as the mount point of a lost filesystem.
# Only this kernel writes to these filesystems, so inotify sees their changes.
LOCAL_FILESYSTEMS = frozenset(
    ("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "ramfs", "overlay")
)
# Reproducible images give different files equal inodes and timestamps, so their digests are never reused.
IMAGE_FILESYSTEMS = frozenset(("squashfs", "erofs", "iso9660"))

# A watched mount is still scanned now and then, for the writes that inotify misses.
_MIN_SCAN_INTERVAL_S = 60.0
_MAX_SCAN_TIME_SHARE = 0.01
# After this many changes in a row that kept the fingerprint, something is touching files and not swapping them.
_MAX_REWRITE_COUNT = 3
_REWRITE_EXPIRY_S = 86_400.0
_STAMP_BYTES = 8
# A commit or a tag changes one of these, and so what `git describe` prints.
_GIT_ENTRIES = (b"HEAD", b"logs/HEAD", b"packed-refs", b"refs/heads", b"refs/tags")

_DIGESTS_FORMAT = StoredFormat("mount-digests", 1, dict[bytes, bytes])

_Walk = Callable[[Callable[[bytes, bool], None]], Iterator[FileGroup]]


class MountState(NamedTuple):
    fingerprint: bytes  # Empty if the mount is missing or unreadable.
    generation: int = 0  # Grows when files are written, also if their content is restored before the next scan.
    error: str = ""
    # Covers what may differ between equal copies: directories, and the times of sampled files and of git's references.
    stamp: bytes = b""


class MountScanner:
    """Scans the mount at path, apart from private_paths. Methods block, and one thread at a time may call them."""

    def __init__(self, path: str, private_paths: list[Path], digests_path: Path, watcher: ChangeWatcher) -> None:
        self.progress_count = 0  # Grows while a scan is not hanging.
        self._path = Path(path)
        self._private_paths = private_paths
        self._digests_path = digests_path
        self._watcher = watcher
        self._watch_set = WatchSet()
        self._next_scan_at = 0.0
        self._state = MountState(b"")
        self._identity: list[tuple[int, int]] = []
        self._stat_digest = b""  # Of the stat data for which _state is valid.
        self._write_digest = b""  # The same without ctimes, which a new hard link changes too.
        self._rewrite_count = 0
        self._rewritten_at = 0.0
        self._needs_rehash = False
        self._git_paths: list[bytes] = []

    @property
    def is_watched(self) -> bool:
        return bool(self._watch_set.descriptors)

    def request_rehash(self) -> None:
        """Make the next scan read the files from the disk again. Any thread may call this, and it does not block."""
        self._needs_rehash = True

    def read_state(self) -> MountState:
        """Return a state that reflects every change made before this call."""
        try:
            identity = self._read_identity()
            is_current = identity == self._identity and time.monotonic() < self._next_scan_at
            if self._needs_rehash or not (self._watcher.is_unchanged(self._watch_set) and is_current):
                self._identity = identity
                self._scan_mount()
        except OSError as error:
            self.close()
            self._stat_digest = b""
            if str(error) != self._state.error:
                logger.warning("cannot read mount %s: %s", self._path, error)
            self._state = MountState(b"", self._state.generation + 1, str(error))
        hasher = sha256(self._state.stamp)
        for path in self._git_paths:  # They have no watches.
            with suppress(OSError):
                hasher.update(b"%s\0%d\0" % (path, os.stat(path).st_ctime_ns))
        return self._state._replace(stamp=hasher.digest()[:_STAMP_BYTES])

    def close(self) -> None:
        self._watcher.remove_watches(self._watch_set)

    def _read_identity(self) -> list[tuple[int, int]]:
        """Return what changes when the path comes to name another directory, which has no watches."""
        return [(status.st_dev, status.st_ino) for status in (os.lstat(self._path), os.stat(self._path))]

    def _record_progress(self, *_: object) -> None:
        self.progress_count += 1

    def _scan_mount(self) -> None:
        root = Path(os.path.realpath(self._path))
        private_paths = [Path(os.path.realpath(path)) for path in self._private_paths]
        if is_reserved_mount(root) or any(map(root.is_relative_to, [Path("/sys"), *private_paths])):
            self._state = MountState(EMPTY_FINGERPRINT)  # These never stop changing, and hold no tools.
            return
        walk = partial(walk_mount, bytes(root), set(map(bytes, private_paths)))
        filesystems = _list_filesystems(root)
        is_local = filesystems <= LOCAL_FILESYSTEMS | IMAGE_FILESYSTEMS
        previous_watch_set, self._watch_set = self._watch_set, WatchSet()
        started_at = time.monotonic()
        try:
            write_digest, stat_digest = self._hash_stat_data(walk, is_local)
        finally:
            self._watcher.remove_watches(previous_watch_set)
        if not self._watch_set.is_complete:
            self.close()
            if previous_watch_set.is_complete:
                logger.warning("no inotify watches are left for mount %s, so it is scanned after executions", root)
        scan_s = time.monotonic() - started_at
        fingerprint, stamp = self._state.fingerprint, self._state.stamp
        is_rehash, self._needs_rehash = self._needs_rehash, False
        if is_rehash or stat_digest != self._stat_digest:
            has_image = not filesystems.isdisjoint(IMAGE_FILESYSTEMS)
            fingerprint, stamp, is_reusable = self._hash_content(walk, has_image, is_rehash)
            self._stat_digest = stat_digest if is_reusable else b""
            scan_s = time.monotonic() - started_at if has_image else scan_s
        self._next_scan_at = time.monotonic() + max(_MIN_SCAN_INTERVAL_S, scan_s / _MAX_SCAN_TIME_SHARE)
        self._update_state(fingerprint, stamp, write_digest)

    def _hash_stat_data(self, walk: _Walk, is_local: bool) -> tuple[bytes, bytes]:
        """Add the watches, and return the digests of all stat data without and with ctimes."""
        write_hasher, ctime_hasher = sha256(repr(self._identity).encode()), sha256()

        def visit_path(path: bytes, is_directory: bool) -> None:
            self.progress_count += 1
            if is_directory:
                ctime_hasher.update(path + b"\0")
            if is_local:
                self._watcher.add_watch(self._watch_set, path, is_directory)

        for group in walk(visit_path):
            writes, ctimes = _encode_stat_data(group)
            write_hasher.update(writes)
            ctime_hasher.update(ctimes)
        return write_hasher.digest(), write_hasher.digest() + ctime_hasher.digest()

    def _hash_content(self, walk: _Walk, has_image: bool, is_rehash: bool) -> tuple[bytes, bytes, bool]:
        """Return the fingerprint, the stamp, and whether equal stat data will imply equal content."""
        budget, stamp_hasher = HashBudget(), sha256()
        self._git_paths = []

        def visit_path(path: bytes, is_directory: bool) -> None:
            self.progress_count += 1
            if is_directory:
                stamp_hasher.update(path + b"\0")
                if os.path.isdir(path + b"/.git"):
                    self._git_paths += (path + b"/.git/" + name for name in _GIT_ENTRIES)

        for group in walk(visit_path):
            for path, status in group.files:
                budget.add_file(path, status)
        budget.allocate()
        saved_digests = {} if has_image or is_rehash else self._load_digests()
        digests = {}
        hasher = sha256()
        is_reusable = not has_image
        for group in walk(self._record_progress):
            block_counts = [budget.get_block_count(path, status) for path, status in group.files]
            for _, status in compress(group.files, block_counts):
                stamp_hasher.update(b"%d %d\0" % (status.st_mtime_ns, status.st_ctime_ns))
            key = sha256(b"".join(_encode_stat_data(group)) + repr(block_counts).encode()).digest()
            now = time.time()
            for path, _ in group.files if is_rehash else ():
                drop_cached_pages(group.root + path)
            digest = saved_digests.get(key) or self._hash_group(group, block_counts)
            hasher.update(digest)
            if any(abs(now - status.st_ctime) < TIMESTAMP_RESOLUTION_S for _, status in group.files):
                is_reusable = False
            else:
                digests[key] = digest
        if is_rehash or digests != saved_digests:
            self._save_digests(digests)
        return hasher.digest(), stamp_hasher.digest(), is_reusable

    def _hash_group(self, group: FileGroup, block_counts: list[int]) -> bytes:
        hasher = sha256()
        for (path, status), block_count in zip(group.files, block_counts, strict=True):
            hasher.update(path + b"\0" + hash_entry(group.root + path, status, block_count, self._record_progress))
        return hasher.digest()

    def _update_state(self, fingerprint: bytes, stamp: bytes, write_digest: bytes) -> None:
        generation = self._state.generation
        if fingerprint != self._state.fingerprint:
            logger.info("mount %s has fingerprint %s", self._path, fingerprint.hex())
            self._rewrite_count = 0
            generation += 1
        elif write_digest != self._write_digest:
            is_repeated = time.monotonic() - self._rewritten_at < _REWRITE_EXPIRY_S
            self._rewrite_count = self._rewrite_count + 1 if is_repeated else 1
            self._rewritten_at = time.monotonic()
            generation += self._rewrite_count <= _MAX_REWRITE_COUNT
        self._write_digest = write_digest
        self._state = MountState(fingerprint, generation, stamp=stamp)

    def _load_digests(self) -> dict[bytes, bytes]:
        """Return the saved digest of each group of files, by the digest of its stat data."""
        with suppress(OSError, InvalidInputError):
            data = self._digests_path.read_bytes()
            if sha256(data[DIGEST_BYTES:]).digest() == data[:DIGEST_BYTES]:
                return _DIGESTS_FORMAT.decode(data[DIGEST_BYTES:])
        return {}

    def _save_digests(self, digests: dict[bytes, bytes]) -> None:
        data = _DIGESTS_FORMAT.encode(digests)
        try:
            self._digests_path.parent.mkdir(exist_ok=True)
            self._digests_path.write_bytes(sha256(data).digest() + data)
        except OSError as error:
            logger.warning("cannot save the digests of mount %s: %s", self._path, error)


def _encode_stat_data(group: FileGroup) -> tuple[bytes, bytes]:
    """Return the paths, inodes, sizes and mtimes of the files, and their modes and ctimes."""
    writes = (b"%s\0%d %d %d\0" % (path, each.st_ino, each.st_size, each.st_mtime_ns) for path, each in group.files)
    return b"".join(writes), b"".join(b"%d %d\0" % (each.st_mode, each.st_ctime_ns) for _, each in group.files)


def _list_filesystems(root: Path) -> set[str]:
    """Return the types of the filesystem that holds root and of those mounted below it."""
    import psutil  # Most workers never see a mount, and 600 of them may share a machine.

    types = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    root_type = next((types[path] for path in (root, *root.parents) if path in types), "unknown")
    return {root_type, *(name for path, name in types.items() if path.is_relative_to(root))}
