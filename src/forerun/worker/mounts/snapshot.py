"""Computes the fingerprint of one mount, reading only the files whose stat data has changed. Everything blocks."""

import logging
import os
import stat
from array import array
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.images.paths import read_link
from forerun.messages.fingerprints import EMPTY_FINGERPRINT
from forerun.outputs import DIGEST_BYTES
from forerun.worker.command.files import drop_cached_pages, get_version, is_recently_changed
from forerun.worker.mounts.content import HashBudget, hash_entry
from forerun.worker.mounts.layout import get_denied_access
from forerun.worker.mounts.tree import Directory, FileGroup

logger = logging.getLogger(__name__)

# A commit or a tag changes one of these, and so what `git describe` prints.
_GIT_ENTRIES = (b"HEAD", b"logs/HEAD", b"packed-refs", b"refs/heads", b"refs/tags")
_DIGESTS_FORMAT = StoredFormat("mount-digests", 2, dict[bytes, bytes])


@dataclass(eq=False)
class MountSnapshot:
    """What one scan found in a mount. The defaults describe one without files."""

    fingerprint: bytes = EMPTY_FINGERPRINT
    root: bytes = b""
    image_id: bytes = b""  # Random, on a filesystem whose stat data does not identify content.
    is_cacheable: bool = True  # Whether equal stat data will imply equal content.
    versions: Sequence[int] = ()  # Sorted hashes of each file's path and get_version.
    git_paths: list[bytes] = field(default_factory=list)
    large_files: dict[bytes, float] = field(default_factory=dict)  # The ctime by path below root, the latest first.
    links: list[str] = field(default_factory=list)  # As in MountLinks.

    def has_version(self, path: bytes, status: os.stat_result) -> bool:
        """Return whether the file at the absolute path is as the scan found it."""
        index = bisect_left(self.versions, version := hash((path, get_version(status))))
        return index < len(self.versions) and self.versions[index] == version


class SnapshotBuilder:
    """Saves the digest of each group of files at digests_path, by the digest of its stat data."""

    def __init__(self, digests_path: Path, on_progress: Callable[[], None]) -> None:
        self._digests_path = digests_path
        self._on_progress = on_progress

    def build_snapshot(
        self, root: bytes, walk: Callable[[], Iterator[Directory | FileGroup]], has_image: bool, is_rehash: bool
    ) -> tuple[MountSnapshot, bytes]:
        """Also return a listing of what commands can see, but may differ between equal copies.

        With is_rehash, the files are read from the disk again.
        """
        budget = HashBudget(file for each in walk() if isinstance(each, FileGroup) for file in each.files)
        snapshot = MountSnapshot(b"", root, os.urandom(8) if has_image else b"", not has_image)
        saved_digests = {} if has_image or is_rehash else self._load_digests()
        hasher, listing, versions, digests = sha256(), bytearray(), array("q"), {}
        directories: defaultdict[bytes, list[tuple[int, bytes]]] = defaultdict(list)  # By parent.
        for group in walk():
            if isinstance(group, Directory):
                if get_denied_access(group.status):
                    snapshot.links.append(os.fsdecode(group.path.removeprefix(root)))
                if not group.has_python_source:  # A new __pycache__ would change its mtime.
                    directories[os.path.dirname(group.path)].append((group.status.st_mtime_ns, group.path))
                if b".git" in group.ignored_names:
                    snapshot.git_paths += [group.path + b"/.git/" + name for name in _GIT_ENTRIES]
                continue
            large_flags = [budget.is_large(path, status) for path, status in group.files]
            for (path, status), is_large in zip(group.files, large_flags, strict=True):
                versions.append(hash((root + path, get_version(status))))
                listing += b"%s\0%d %d %d\n" % (root + path, status.st_mode, status.st_size, status.st_mtime_ns)
                if get_denied_access(status) or (stat.S_ISLNK(status.st_mode) and _may_leave_mount(root + path)):
                    snapshot.links.append(os.fsdecode(path))
                if is_large:
                    snapshot.large_files[path] = status.st_ctime
                elif is_rehash:
                    drop_cached_pages(root + path)
            listing += group.encode_dangling_links(root)
            key = sha256(b"".join(group.encode_stat_data()) + bytes(large_flags)).digest()
            is_cacheable = not any(is_recently_changed(status.st_ctime_ns) for _, status in group.files)
            hasher.update(digest := saved_digests.get(key) or self._hash_group(root, group, large_flags))
            snapshot.is_cacheable &= is_cacheable
            if is_cacheable:
                digests[key] = digest
        if is_rehash or digests != saved_digests:
            self._save_digests(digests)
        for siblings in directories.values():  # Their order by age is what `ls -td` shows.
            listing += b"".join(b"%s/\0%d\n" % (path, rank) for rank, (_, path) in enumerate(sorted(siblings)))
        snapshot.fingerprint, snapshot.versions = hasher.digest(), array("q", sorted(versions))
        snapshot.large_files = dict(sorted(snapshot.large_files.items(), key=lambda item: -item[1]))
        return snapshot, bytes(listing + (snapshot.image_id if snapshot.large_files else b""))

    def _hash_group(self, root: bytes, group: FileGroup, large_flags: list[bool]) -> bytes:
        hasher = sha256()
        for (path, status), is_large in zip(group.files, large_flags, strict=True):
            hasher.update(path + b"\0" + hash_entry(root + path, status, is_large, self._on_progress))
        return hasher.digest()

    def _load_digests(self) -> dict[bytes, bytes]:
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
            logger.warning("cannot save the digests of a mount: %s", error)


def _may_leave_mount(link: bytes) -> bool:
    target = read_link(os.fsdecode(link)) or ""
    return target.startswith("/") or ".." in target
