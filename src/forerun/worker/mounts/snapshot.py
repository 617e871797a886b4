"""Computes the fingerprint of one mount, reading only the files whose stat data has changed. Everything blocks."""

import os
import re
import stat
from array import array
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from hashlib import sha256
from itertools import takewhile
from pathlib import Path
from zlib import crc32

from msgspec import Struct, field

from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.images.paths import read_link
from forerun.tools.names import ABSENT, STAMP, VERSION_BYTES
from forerun.worker.command.files import get_version, is_recently_changed
from forerun.worker.listings import save_listing
from forerun.worker.mounts.content import HashBudget, hash_entry
from forerun.worker.mounts.keys import has_private_key
from forerun.worker.mounts.layout import get_denied_access
from forerun.worker.mounts.tree import FileBatch, read_status
from forerun.worker.request import MountLinks

# A commit or a tag changes one of these or a subdirectory, and so what `git describe` prints.
_GIT_ENTRIES = (b"HEAD", b"logs/HEAD", b"packed-refs", b"refs", b"reftable")
_SCAN_FILE_COUNT = 1024  # A collision only causes another hash.


class MountSnapshot(Struct, eq=False):
    """What one scan found in a mount."""

    fingerprint: bytes = ABSENT
    root: bytes = b""
    image_id: bytes = b""  # Random, on a filesystem whose stat data does not identify content.
    stamp: bytes = b""  # What reuse compares besides the fingerprint. Starts with a listing's digest.
    generation: int = 0  # Grows when files are written.
    error: str = ""
    is_cacheable: bool = False  # Whether equal stat data will imply equal content.
    versions: Sequence[int] = ()  # Sorted hashes of each file's path and get_version.
    git_paths: list[bytes] = []
    large_files: dict[bytes, float] = {}  # The ctime by path below root, the latest first.
    links: MountLinks = field(default_factory=lambda: MountLinks([]))

    def has_version(self, path: bytes) -> bool:
        """Return whether the file at the absolute path is as the scan found it."""
        with suppress(OSError, IndexError):
            version = hash((path, get_version(read_status(path))))
            return self.versions[bisect_left(self.versions, version)] == version
        return False

    def select_large_files(self, paths: list[bytes] | None, min_ctime: float) -> list[bytes]:
        """Return the large files among paths, by path below root. None stands for all files.

        Those changed since min_ctime are added to any others, or else an update of two files could be pinned for one
        of them after the job has finished with the other.
        """
        if not (suffixes := {path.removeprefix(self.root) for path in paths or ()} & self.large_files.keys()):
            return list(self.large_files) if paths is None else []
        return sorted(suffixes.union(takewhile(lambda each: self.large_files[each] >= min_ctime, self.large_files)))


class _SavedScan(Struct):
    digests: dict[bytes, bytes] = {}  # Of each batch of files, by the digest of its stat data.
    # By path: the mtime, the ignored names, and the mtime without the changes that came with those names.
    directories: dict[bytes, tuple[int, list[bytes], int]] = {}
    key_paths: dict[bytes, list[bytes]] = {}  # By the keys of digests, the files for which has_private_key holds.


_SCAN_FORMAT = StoredFormat("mount-scan", 2, _SavedScan)


def build_snapshot(
    name: str, root: bytes, walk: Callable[[], Iterator[FileBatch]], image_id: bytes, is_rehash: bool
) -> MountSnapshot:
    """The workers of a host share what they have hashed. With is_rehash, the files are read from the disk again."""
    budget = HashBudget(file for batch in walk() for file in batch.files)
    link_paths, possible_keys, unlisted_directories = list[str](), list[Path](), list[str]()
    links = MountLinks(link_paths, possible_keys=possible_keys, unlisted_directories=unlisted_directories)
    snapshot = MountSnapshot(root=root, image_id=image_id, is_cacheable=True, links=links)
    hasher, versions = sha256(), array("q")
    listing = bytearray()  # What commands can see, but may differ between equal copies.

    def update_scan(saved: _SavedScan | None) -> _SavedScan:
        saved, scan = saved or _SavedScan(), _SavedScan()
        for batch in walk():
            if batch.directory:
                path, status, names = batch.directory
                if get_denied_access(status):
                    link_paths.append(os.fsdecode(path.removeprefix(root)))
                if b".git" in names:
                    snapshot.git_paths += _list_git_paths(path)
                mtime_ns, saved_names, age_ns = saved.directories.get(path, (None, names, 0))
                is_kept = mtime_ns == status.st_mtime_ns or saved_names != names  # As after a new __pycache__.
                scan.directories[path] = status.st_mtime_ns, names, age_ns if is_kept else status.st_mtime_ns
            if batch.unlisted_directory:
                unlisted_directories.append(os.fsdecode(batch.unlisted_directory))
            if batch.files:
                hasher.update(add_files(batch, _SavedScan() if is_rehash else saved, scan))
        directories = defaultdict(list)  # By parent. Their order by age is what `ls -td` shows.
        for path, (_, _, age_ns) in scan.directories.items():
            directories[os.path.dirname(path)].append((age_ns, path))
        for siblings in directories.values():
            listing.extend(b"".join(b"%s/\0%d\n" % (path, rank) for rank, (_, path) in enumerate(sorted(siblings))))
        return saved if scan == saved else scan

    def add_files(batch: FileBatch, saved: _SavedScan, scan: _SavedScan) -> bytes:
        files = [(path, status, budget.is_large(path, status)) for path, status in batch.files]
        for path, status, is_large in files:
            versions.append(hash((root + path, get_version(status))))
            listing.extend(b"%s\0%d %d %d\n" % (root + path, status.st_mode, status.st_size, status.st_mtime_ns))
            target = (stat.S_ISLNK(status.st_mode) and read_link(os.fsdecode(root + path))) or ""
            if get_denied_access(status) or target.startswith("/") or ".." in target:
                link_paths.append(os.fsdecode(path))
            if is_large:
                snapshot.large_files[path] = status.st_ctime
        listing.extend(batch.encode_dangling_links())
        key = sha256(batch.encode_writes() + batch.encode_ctimes() + image_id)
        key.update(bytes(is_large for _, _, is_large in files))
        entries = (path + b"\0" + hash_entry(root + path, status, large, is_rehash) for path, status, large in files)
        if digest := saved.digests.get(key.digest()):
            key_paths = saved.key_paths.get(key.digest(), [])
        else:
            digest = sha256(b"".join(entries)).digest()
            key_paths = [path for path, status, large in files if not large and has_private_key(root + path, status)]
        possible_keys.extend(Path(os.fsdecode(root + path)) for path in key_paths)
        if any(is_recently_changed(status.st_ctime_ns) for _, status in batch.files):
            snapshot.is_cacheable = False
        else:
            scan.digests[key.digest()] = digest
            scan.key_paths |= {key.digest(): key_paths} if key_paths else {}
        return digest

    update_cached_value(f"mount-{crc32(root, os.stat(root).st_ino) % _SCAN_FILE_COUNT}", _SCAN_FORMAT, update_scan)
    snapshot.fingerprint, snapshot.versions = hasher.digest(), array("q", sorted(versions))
    snapshot.large_files = dict(sorted(snapshot.large_files.items(), key=lambda item: -item[1]))
    listing += image_id if snapshot.large_files else b""
    snapshot.stamp = save_listing(STAMP + name, bytes(listing))[:VERSION_BYTES]
    return snapshot


def _list_git_paths(work_tree: bytes) -> list[bytes]:
    """The `.git` of a submodule is a file that names its directory. That of a linked worktree names a common one."""
    directories = [work_tree + b"/.git"]
    for suffix in b"", b"/commondir":
        if os.path.isfile(path := directories[-1] + suffix):
            with suppress(OSError), open(path, "rb") as file:
                if match := re.fullmatch(rb"(?:gitdir: )?([^\0\r\n]+)\s*", file.read(4096)):
                    directories.append(os.path.join(os.path.dirname(path), match[1]))
    return [directory + b"/" + name for directory in directories for name in _GIT_ENTRIES]
