"""The files of a worker's blobs, and what is known about each. BlobCache decides when to hash and delete them."""

import logging
import math
import os
import threading
import time
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from forerun.blobs.directory import BlobDirectory
from forerun.blobs.files import PartialFile

logger = logging.getLogger(__name__)

_BLOCK_BYTES = 4096


@dataclass(slots=True, eq=False)
class BlobCopy:
    """A blob's file, for as long as nothing is known to have changed it. Times are monotonic."""

    inode: int
    size: int
    mtime_ns: int
    hashed_at: float  # When the last hash started.
    suspected_at: float = -math.inf  # No execution uses the file until a hash has started after this time.
    is_unreadable: bool = False  # Its last hash had a read error. It counts as missing, so that a fetch replaces it.
    is_spare: bool = False  # Fetched, or produced by an audit. Another node flushes the blob and keeps it for reuse.

    @property
    def disk_bytes(self) -> int:
        return -(-max(self.size, 1) // _BLOCK_BYTES) * _BLOCK_BYTES


class BlobFiles(BlobDirectory):
    """A BlobDirectory with an index in memory. Methods that use the disk block, and may run in any thread.

    A blob's file may be *lent* to a tree that commands read. Its path is then a symbolic link to the file.
    """

    def __init__(self, root: Path) -> None:
        self.byte_count = 0
        self.hashed_bytes = 0  # Of the files that were hashed for this process, here or by a supervisor.
        self._copies: dict[bytes, BlobCopy] = {}
        self._lock = threading.Lock()
        self._lending_lock = threading.Lock()  # Held during I/O.
        self._lent_paths: dict[bytes, str] = {}
        super().__init__(root)
        for entry in list(os.scandir(root)):
            if entry.is_symlink():  # The previous process had lent the file.
                with suppress(OSError):
                    os.replace(root / os.readlink(entry), entry)

    def contains_blobs(self, digests: Iterable[bytes]) -> bool:
        return not self.select_missing(digests)

    def select_missing(self, digests: Iterable[bytes]) -> list[bytes]:
        return [digest for digest in digests if (copy := self._copies.get(digest)) is None or copy.is_unreadable]

    def get_copies(self, digests: Iterable[bytes]) -> dict[bytes, BlobCopy]:
        """Return the current copy of each of digests that is present."""
        return {digest: copy for digest in digests if (copy := self._copies.get(digest))}

    def list_hashed_before(self, cutoff: float) -> list[bytes]:
        return [digest for digest, copy in self._copies.copy().items() if copy.hashed_at < cutoff]

    def restore_files(self, sizes: Mapping[bytes, int]) -> list[bytes]:
        """Index the files of a previous process as suspect. Return their digests, the least recently changed first."""
        change_times = {}
        for digest in self.list_digests():
            try:
                status = self._register_file(digest, -math.inf, time.monotonic())
            except OSError:
                if self.is_deleted(digest):  # A dangling link to a lent file.
                    self.delete_blob(digest)
                continue
            change_times[digest] = status.st_ctime_ns
            if status.st_size != sizes.get(digest, status.st_size):  # Probably truncated by a power loss.
                self.hash_files([digest])
        return sorted(change_times, key=change_times.__getitem__)

    def suspect_copies(self, digests: Iterable[bytes]) -> None:
        """Require a new hash of each of digests before its next use."""
        for copy in self.get_copies(digests).values():
            copy.suspected_at = time.monotonic()

    def keep_copies(self, digests: Iterable[bytes]) -> None:
        """Make the copies of the held digests the ones that stay for reuse."""
        for copy in self.get_copies(digests).values():
            copy.is_spare = False

    def hash_files(self, digests: Iterable[bytes]) -> None:
        """Hash the files of digests, and delete the corrupt ones."""
        for digest, copy in self.get_copies(digests).items():
            started_at = time.monotonic()
            self.hashed_bytes += copy.size
            try:
                if not self._is_intact(digest):
                    copy.is_unreadable = True
                elif self.is_unchanged(digest, copy):
                    copy.hashed_at = started_at
                else:  # An execution that has the old copy may have read other content.
                    self._register_file(digest, time.monotonic())
            except OSError as error:
                self._record_read_error(digest, error)
                copy.is_unreadable = True
            if copy.is_unreadable and self.is_deleted(digest):
                self.delete_blob(digest)

    def delete_if_unreadable(self, digest: bytes) -> None:
        """Hash the file again, and keep it only if it is intact. A peer may just have read it and deleted its own."""
        self.hash_files([digest])
        if self.select_missing([digest]):
            self.delete_blob(digest)

    def is_unchanged(self, digest: bytes, copy: BlobCopy) -> bool:
        """Return whether copy is current and readable, and its file still has its size and mtime."""
        if copy.is_unreadable:
            return False
        if self._has_metadata(digest, copy):
            return True
        with self._lending_lock:  # The file may just have been moving.
            return self._has_metadata(digest, copy)

    def find_unchanged_size(self, digest: bytes) -> int | None:
        """Return the size of a readable file that still has its size and mtime. Runs on the event loop."""
        copy = self._copies.get(digest)
        return copy.size if copy and not copy.is_unreadable and self._has_metadata(digest, copy) else None

    def lend_file(self, digest: bytes, path: str, mtime_ns: int) -> bool:
        """Move the file of digest to path and date it, unless it is lent already. Readers never find it missing."""
        with self._lending_lock, PartialFile(self.temporary_directory) as link:
            copy = self._copies.get(digest)
            if digest in self._lent_paths or copy is None or not self._has_metadata(digest, copy):
                return False
            os.symlink(os.path.relpath(path, self.root), link.path)
            os.link(self.get_path(digest), path)
            os.replace(link.path, self.get_path(digest))
            self._lent_paths[digest] = path
            os.chown(path, -1, os.getegid())  # An overlay cannot copy a file whose group the sandbox lacks.
            os.utime(path, ns=(time.time_ns(), mtime_ns))
            copy.mtime_ns = os.stat(path).st_mtime_ns
            return True

    def select_lent(self, digests: Iterable[bytes]) -> set[bytes]:
        return {digest for digest in digests if digest in self._lent_paths}

    def reclaim_file(self, digest: bytes, path: str) -> None:
        """Undo lend_file. The caller then deletes path."""
        with self._lending_lock, suppress(OSError), PartialFile(self.temporary_directory) as link:
            if self._lent_paths.get(digest) == path:
                os.link(self._lent_paths.pop(digest), link.path)
                os.replace(link.path, self.get_path(digest))

    def delete_blob(self, digest: bytes) -> None:
        """The blob server calls this too, for a blob that a peer found corrupt."""
        self._replace_copy(digest, None)
        try:
            with self._lending_lock:
                super().delete_blob(digest)
                if lent_path := self._lent_paths.pop(digest, None):
                    Path(lent_path).unlink(missing_ok=True)
        except OSError as error:
            logger.error("cannot delete %s: %s", self.get_path(digest), error)

    def write_file(self, digest: bytes, data: bytes, is_spare: bool = False) -> None:
        """Add a blob whose digest was just checked."""
        with PartialFile(self.temporary_directory) as file:
            file.path.write_bytes(data)
            self.move_file(digest, file.path, is_spare)

    def move_file(self, digest: bytes, path: Path, is_spare: bool = False) -> None:
        """Take over a file whose digest was just checked."""
        os.replace(path, f"{self.root}/{digest.hex()}")
        self._lent_paths.pop(digest, None)
        with suppress(FileNotFoundError):
            size = self._register_file(digest, time.monotonic(), is_spare=is_spare).st_size
            self.hashed_bytes += size

    def delete_duplicate(self, path: Path) -> None:
        """Delete a file that was just hashed, instead of taking it over."""
        self.hashed_bytes += path.stat().st_size
        path.unlink()

    def _register_file(
        self, digest: bytes, hashed_at: float, suspected_at: float = -math.inf, is_spare: bool = False
    ) -> os.stat_result:
        status = self._read_status(digest)
        copy = BlobCopy(status.st_ino, status.st_size, status.st_mtime_ns, hashed_at, suspected_at, is_spare=is_spare)
        self._replace_copy(digest, copy)
        return status

    def _record_read_error(self, digest: bytes, error: OSError) -> None:
        super()._record_read_error(digest, error)
        if copy := self._copies.get(digest):  # The next use or scrub hashes it.
            copy.hashed_at, copy.suspected_at = -math.inf, time.monotonic()

    def _read_status(self, digest: bytes) -> os.stat_result:
        return os.stat(f"{self.root}/{digest.hex()}")  # Building a Path takes longer than the call.

    def _has_metadata(self, digest: bytes, copy: BlobCopy) -> bool:
        try:
            status = self._read_status(digest)
        except OSError:
            return False
        expected = copy.inode, copy.size, copy.mtime_ns
        return self._copies.get(digest) is copy and (status.st_ino, status.st_size, status.st_mtime_ns) == expected

    def _write_blobs(self, blobs: Mapping[bytes, bytes]) -> None:
        """Skips the digest check. A worker accepts no uploads, and BlobClient has checked what it fetched."""
        for digest, data in blobs.items():
            self.write_file(digest, data, is_spare=True)

    def _install_files(self, paths: Mapping[bytes, Path]) -> None:
        for digest, path in paths.items():
            self.move_file(digest, path, is_spare=True)

    def _replace_copy(self, digest: bytes, copy: BlobCopy | None) -> None:
        with self._lock:
            if previous := self._copies.get(digest):
                self.byte_count -= previous.disk_bytes
            if copy:
                self._copies[digest] = copy
                self.byte_count += copy.disk_bytes
            else:
                self._copies.pop(digest, None)
