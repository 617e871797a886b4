"""The files that concurrent executions mount: cached blobs, and the copies and trees that are derived from them."""

import itertools
import os
import stat
import threading
import time
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from forerun.blocking import raise_if_cancelled
from forerun.messages.worker import ErrorKind
from forerun.worker.cache.blob_files import MAX_MTIME_OFFSET_S, STAGED_MTIME_S, BlobFiles
from forerun.worker.cache.packs import PackStore
from forerun.worker.command.directory import remove_tree
from forerun.worker.command.files import write_file
from forerun.worker.command.timestamps import NS_PER_S, StagedFile
from forerun.worker.request import ExecutionError

IDLE_TIMEOUT_S = 60.0

_CANCELLATION_POLL_INTERVAL_S = 0.05


@dataclass(eq=False)
class _Entry:
    directory: Path
    origin: bytes
    is_unpacked_blob: bool
    lock: threading.Lock = field(default_factory=threading.Lock)  # Held while the directory is built.
    is_built: bool = False
    user_count: int = 0
    released_at: float = 0.0


class SharedFiles:
    """Thread-safe. Entering a context blocks, within a run_blocking call; leaving one does not."""

    def __init__(self, blobs: BlobFiles, packs: PackStore, root: Path) -> None:
        self.blobs = blobs
        self.packs = packs
        self._root = root
        self._lock = threading.Lock()
        self._metadata_lock = threading.Lock()  # Held during I/O, so leaving a context must not take it.
        self._mount_counts: Counter[bytes] = Counter()
        self._entries: dict[Hashable, _Entry] = {}
        self._entry_numbers = itertools.count()

    @property
    def has_directories(self) -> bool:
        return bool(self._entries)

    def has_unpacked_blob(self, digest: bytes) -> bool:
        return self.get_blob_version(digest) in self._entries

    @contextmanager
    def hold_blob(self, file: StagedFile) -> Iterator[str]:
        """Yield a path with the content, mode and mtime of file, whose blob the caller holds in the cache.

        It is the blob itself, unless file has its real mtime or another execution uses the blob with other metadata.
        """
        if not self._claim_blob(file):
            with self._hold_copy(file) as path:
                yield path
            return
        try:
            yield str(file.content)
        finally:
            with self._lock:
                self._mount_counts[file.digest] -= 1
                if not self._mount_counts[file.digest]:
                    del self._mount_counts[file.digest]

    @contextmanager
    def hold_directory(
        self, key: Hashable, origin: bytes, build: Callable[[Path], None], is_unpacked_blob: bool = False
    ) -> Iterator[Path]:
        """Yield the directory of key, which build fills once. It is kept while the cache has the blob origin.

        If is_unpacked_blob, key is origin's version, and the directory expires with that instead of when it is idle.
        """
        with self._lock:
            if (entry := self._entries.get(key)) is None:
                directory = self._root / f"shared-{next(self._entry_numbers)}"
                entry = self._entries[key] = _Entry(directory, origin, is_unpacked_blob)
            entry.user_count += 1
        try:
            _build_entry(entry, build)
            yield entry.directory
        finally:
            self._release_entry(entry)

    @contextmanager
    def hold_built_directory(self, key: Hashable) -> Iterator[Path | None]:
        """Yield the directory of key, or None if it is not built. Entering this context does not block."""
        with self._lock:
            if entry := self._entries.get(key):
                entry.user_count += 1
        try:
            yield entry.directory if entry and entry.is_built else None
        finally:
            if entry:
                self._release_entry(entry)

    def get_blob_version(self, digest: bytes) -> Hashable:
        """Return a key for copies of a blob. The cache hashes no copy, so suspecting the blob must replace them."""
        copy = self.blobs.get_copies([digest]).get(digest)
        return digest, copy, copy and copy.suspected_at

    def remove_idle_directories(self, is_forced: bool) -> None:
        """Delete the unused directories that have expired or lost their origin, or all if is_forced. Blocks."""

        def is_expired(key: Hashable, entry: _Entry) -> bool:
            is_old = time.monotonic() - entry.released_at >= IDLE_TIMEOUT_S
            if entry.is_unpacked_blob:
                is_old = key != self.get_blob_version(entry.origin)
            return is_forced or is_old or not self.blobs.contains_blobs([entry.origin])

        with self._lock:
            keys = [key for key, entry in self._entries.items() if not entry.user_count and is_expired(key, entry)]
            directories = [self._entries.pop(key).directory for key in keys]
        for directory in directories:
            remove_tree(directory)

    def _release_entry(self, entry: _Entry) -> None:
        with self._lock:
            entry.user_count -= 1
            entry.released_at = time.monotonic()

    def _claim_blob(self, file: StagedFile) -> bool:
        path = str(file.content)
        with self._metadata_lock:
            if not has_metadata(path, file):
                # The cache takes an mtime outside this range for a write.
                is_in_range = abs(file.mtime_ns / NS_PER_S - STAGED_MTIME_S) <= MAX_MTIME_OFFSET_S
                if file.digest in self._mount_counts or not is_in_range:
                    return False
                copy = self.blobs.get_copies([file.digest]).get(file.digest)
                if copy is None or not self.blobs.is_unchanged(file.digest, copy):  # A new mtime would hide the write.
                    raise build_change_error(file)
                os.chmod(path, file.mode)
                os.utime(path, ns=(file.mtime_ns, file.mtime_ns))
            with self._lock:
                self._mount_counts[file.digest] += 1
        return True

    @contextmanager
    def _hold_copy(self, file: StagedFile) -> Iterator[str]:
        def copy_blob(directory: Path) -> None:
            write_file(f"{directory}/copy", file.content, file.mode, file.mtime_ns)

        key = self.get_blob_version(file.digest), file.mode, file.mtime_ns
        with self.hold_directory(key, file.digest, copy_blob) as directory:
            yield f"{directory}/copy"


def has_metadata(path: str, file: StagedFile) -> bool:
    status = os.stat(path)
    return (status.st_size, stat.S_IMODE(status.st_mode), status.st_mtime_ns) == (file.size, file.mode, file.mtime_ns)


def build_change_error(file: StagedFile) -> ExecutionError:
    return ExecutionError(ErrorKind.WORKER_FAULT, f"the worker's copy of {file.name!r} has changed")


def _build_entry(entry: _Entry, build: Callable[[Path], None]) -> None:
    while not entry.lock.acquire(timeout=_CANCELLATION_POLL_INTERVAL_S):
        raise_if_cancelled()
    try:
        if not entry.is_built:
            entry.directory.mkdir(parents=True)
            build(entry.directory)
            entry.is_built = True
    except BaseException:
        remove_tree(entry.directory)
        raise
    finally:
        entry.lock.release()
