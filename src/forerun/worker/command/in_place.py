"""Checks that files read in place from a shared filesystem still have their pinned content."""

import asyncio
import os
import stat
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple
from weakref import WeakValueDictionary

from forerun.blobs.files import hash_file
from forerun.blocking import CHUNK_BYTES, raise_if_cancelled, run_blocking
from forerun.job.format.spec import ExternalFile
from forerun.lru import LruCache
from forerun.messages.worker import ErrorKind
from forerun.worker.command.files import FileVersion, drop_cached_pages, get_version, is_recently_changed
from forerun.worker.request import ExecutionError

_MAX_VERIFIED_FILE_COUNT = 200_000


class InPlaceFile(NamedTuple):
    """One version of an in-place file, and the digest that it is expected to have."""

    path: str
    real_path: str  # On this worker, which may reach the filesystem through a symbolic link.
    version: FileVersion
    digest: bytes


class InPlaceVerifier:
    """Hashes each intact version of an in-place file once per worker.

    A mismatch is never remembered: it may be a misread, and the next read may be right.
    """

    def __init__(self) -> None:
        self._verified: LruCache[InPlaceFile, bool] = LruCache(_MAX_VERIFIED_FILE_COUNT)
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def verify_files(self, files: Sequence[ExternalFile]) -> dict[str, InPlaceFile]:
        """Return the in-place files among files by name, or raise ExecutionError if one differs from its pin."""
        if all(file.shared_path is None for file in files):
            return {}
        current_files = await run_blocking(_inspect_files, files)
        unverified = [file for file in current_files.values() if not self.is_verified(file)]
        # Concurrent executions share the hash of a large file. Small files share one switch to a thread.
        batches = [[file] for file in unverified if file.version.size > CHUNK_BYTES]
        batches.append([file for file in unverified if file.version.size <= CHUNK_BYTES])
        for batch in filter(None, batches):
            async with self._locks.setdefault(batch[0].path, asyncio.Lock()):
                await self._hash_files([file for file in batch if not self.is_verified(file)])
        return current_files

    async def verify_unchanged(self, files: Sequence[ExternalFile], earlier_files: dict[str, InPlaceFile]) -> None:
        """Raise ExecutionError if a file was written since verify_files returned it, even if it was restored."""
        for name, file in (await self.verify_files(files)).items():
            if file != earlier_files[name]:
                reason = f"in-place file {file.path!r} was modified while the task ran"
                raise ExecutionError(ErrorKind.TASK_FAILED, reason, is_inconclusive=True)

    def is_verified(self, file: InPlaceFile) -> bool:
        return bool(self._verified.get(file))

    async def _hash_files(self, files: list[InPlaceFile]) -> None:
        cacheable_files = [file for file in files if not is_recently_changed(file.version.ctime_ns)]
        await run_blocking(_check_digests, files)
        for file in cacheable_files:
            self._verified[file] = True


def _inspect_files(files: Sequence[ExternalFile]) -> dict[str, InPlaceFile]:
    current_files = {}
    for file in files:
        if (path := file.shared_path) is None:
            continue
        raise_if_cancelled()
        try:
            fd = os.open(path, os.O_RDONLY | os.O_NONBLOCK)  # NFS revalidates its attributes on open, but not on stat.
            try:
                status, real_path = os.fstat(fd), os.readlink(f"/proc/self/fd/{fd}")
            finally:
                os.close(fd)
        except OSError as error:
            raise _build_read_error(path, error) from error
        if not stat.S_ISREG(status.st_mode) or status.st_size != file.size:
            raise _build_change_error(path, file.size, file.digest)
        current_files[file.name] = InPlaceFile(path, real_path, get_version(status), file.digest)
    return current_files


def _check_digests(files: list[InPlaceFile]) -> None:
    for file in files:
        try:
            if hash_file(Path(file.path))[0] != file.digest:
                drop_cached_pages(file.real_path)
                raise _build_change_error(file.path, file.version.size, file.digest)
        except OSError as error:
            raise _build_read_error(file.path, error) from error


def _build_read_error(path: str, error: OSError) -> ExecutionError:
    return ExecutionError(ErrorKind.BAD_IN_PLACE_FILE, f"cannot read in-place file {path!r}: {error.strerror}")


def _build_change_error(path: str, size: int, digest: bytes) -> ExecutionError:
    return ExecutionError(
        ErrorKind.BAD_IN_PLACE_FILE,
        f"in-place file {path!r} changed after submission, when it had {size:,} bytes and SHA-256 {digest.hex()}. "
        "Restore it and retry the job, or submit a new job.",
    )
