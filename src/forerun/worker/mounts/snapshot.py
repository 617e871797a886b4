"""Computes the fingerprint of one mount, reading only the files whose stat data has changed. All methods block."""

import logging
import os
from array import array
from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.messages.fingerprints import EMPTY_FINGERPRINT
from forerun.outputs import DIGEST_BYTES
from forerun.worker.command.files import drop_cached_pages, get_version, is_recently_changed
from forerun.worker.mounts.content import HashBudget, hash_entry
from forerun.worker.mounts.tree import Directory, FileGroup

logger = logging.getLogger(__name__)

# A commit or a tag changes one of these, and so what `git describe` prints.
_GIT_ENTRIES = (b"HEAD", b"logs/HEAD", b"packed-refs", b"refs/heads", b"refs/tags")
_STAMP_BYTES = 8
_DIGESTS_FORMAT = StoredFormat("mount-digests", 2, dict[bytes, bytes])


@dataclass(frozen=True, eq=False)
class MountSnapshot:
    """What one scan found in a mount. The defaults describe one without files."""

    fingerprint: bytes = EMPTY_FINGERPRINT
    root: bytes = b""
    metadata_digest: bytes = b""  # Of what commands can see, but may differ between equal copies.
    git_paths: Sequence[bytes] = ()
    budget: HashBudget = field(default_factory=lambda: HashBudget(()))
    large_file_parents: Sequence[bytes] = ()  # Their directories, or root if it is a large file itself.
    versions: Sequence[int] = ()  # Sorted hashes of each file's path and FileVersion.
    is_cacheable: bool = True  # Whether equal stat data will imply equal content.
    image_id: bytes = b""  # Random, on a filesystem whose stat data does not identify content.

    def has_version(self, path: bytes, status: os.stat_result) -> bool:
        """Return whether the file at the absolute path is as the scan found it."""
        index = bisect_left(self.versions, version := _hash_version(path, status))
        return index < len(self.versions) and self.versions[index] == version

    def is_large(self, path: bytes, status: os.stat_result) -> bool:
        return self.budget.is_large(path.removeprefix(self.root), status)

    def read_stamp(self) -> bytes:
        """Return what a reused result needs to be equal besides the fingerprint."""
        hasher = sha256(self.metadata_digest)
        for path in self.git_paths:  # They have no watches.
            with suppress(OSError):
                hasher.update(b"%s\0%d\0" % (path, os.stat(path).st_ctime_ns))
        return hasher.digest()[:_STAMP_BYTES]


class SnapshotBuilder:
    """Saves the digest of each group of files at digests_path, by the digest of its stat data."""

    def __init__(self, digests_path: Path, on_progress: Callable[[], None]) -> None:
        self._digests_path = digests_path
        self._on_progress = on_progress

    def build_snapshot(
        self, root: bytes, walk: Callable[[], Iterator[Directory | FileGroup]], has_image: bool, is_rehash: bool
    ) -> MountSnapshot:
        """With is_rehash, the files are read from the disk again."""
        budget = HashBudget(file for each in walk() if isinstance(each, FileGroup) for file in each.files)
        saved_digests = {} if has_image or is_rehash else self._load_digests()
        image_id = os.urandom(_STAMP_BYTES) if has_image else b""
        hasher, metadata_hasher, versions, is_cacheable = sha256(), sha256(), array("q"), not has_image
        digests, git_paths, large_file_parents = {}, [], set()
        for group in walk():
            if isinstance(group, Directory):
                metadata_hasher.update(b"%s\0%d\0" % (group.path, group.status.st_mtime_ns))
                if b".git" in group.ignored_names:
                    git_paths += [group.path + b"/.git/" + name for name in _GIT_ENTRIES]
                continue
            large_flags = [budget.is_large(path, status) for path, status in group.files]
            for (path, status), is_large in zip(group.files, large_flags, strict=True):
                versions.append(_hash_version(root + path, status))
                metadata_hasher.update(b"%d %d\0" % (status.st_mode, status.st_mtime_ns))
                if is_large:
                    metadata_hasher.update(b"%d %s\0" % (status.st_ctime_ns, image_id))
                    large_file_parents.add(root + path.rpartition(b"/")[0])
                elif is_rehash:
                    drop_cached_pages(root + path)
            key = sha256(b"".join(group.encode_stat_data()) + bytes(large_flags)).digest()
            is_group_cacheable = not any(is_recently_changed(status.st_ctime_ns) for _, status in group.files)
            hasher.update(digest := saved_digests.get(key) or self._hash_group(root, group, large_flags))
            is_cacheable &= is_group_cacheable
            if is_group_cacheable:
                digests[key] = digest
        if is_rehash or digests != saved_digests:
            self._save_digests(digests)
        return MountSnapshot(
            hasher.digest(),
            root,
            metadata_hasher.digest(),
            git_paths,
            budget,
            sorted(large_file_parents),
            array("q", sorted(versions)),
            is_cacheable,
            image_id,
        )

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


def _hash_version(path: bytes, status: os.stat_result) -> int:
    return hash((path, get_version(status)))
