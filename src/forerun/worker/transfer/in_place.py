"""Reads in-place files from a shared filesystem."""

import errno
import os
import stat
from collections.abc import Callable, Iterator
from hashlib import sha256
from pathlib import Path

from forerun.blobs.files import PartialFile
from forerun.blocking import CHUNK_BYTES, raise_if_cancelled
from forerun.job.format.spec import ExternalFile
from forerun.job.format.versions import format_file_version
from forerun.messages.worker import ErrorKind
from forerun.s3.locations import is_url
from forerun.worker.cache.blob_files import BlobFiles
from forerun.worker.command.files import drop_cached_pages
from forerun.worker.request import ExecutionError

# The filesystem has answered for the path. Any other error, such as EIO, ESTALE or ENOTCONN, may be its outage.
_PATH_ERRORS = FileNotFoundError, IsADirectoryError, NotADirectoryError, PermissionError
_PATH_ERRNOS = errno.ELOOP, errno.ENAMETOOLONG, errno.ENXIO


class UnreadableFileError(ExecutionError):
    """A read has failed although the filesystem answers. If that persists, the file has a bad block."""


def read_in_place_file(
    file: ExternalFile, version: str | None, private_paths: list[Path], offset: int = 0
) -> Iterator[bytes]:
    """Yield the content from offset. Blocks. Raises ExecutionError unless the file had version from start to end."""
    return _read_chunks(file, _resolve_path(file, private_paths), version, offset)


def copy_in_place_files(
    files: list[ExternalFile], blobs: BlobFiles, private_paths: list[Path], record_progress: Callable[[], None]
) -> None:
    """Copy files whose digests are known, or raise ExecutionError if one has another. Blocks."""
    for file in files:
        with PartialFile(blobs.temporary_directory) as copy:
            copy.append_chunk(b"")
            for chunk in read_in_place_file(file, None, private_paths):
                copy.append_chunk(chunk)
                record_progress()
            _check_digest(file, copy.get_digest())
            blobs.move_file(file.digest, copy.path)


def check_in_place_file(file: ExternalFile, private_paths: list[Path]) -> None:
    """Like copy_in_place_files, but uses no disk space."""
    hasher = sha256()
    for chunk in read_in_place_file(file, None, private_paths):
        hasher.update(chunk)
    _check_digest(file, hasher.digest())


def _check_digest(file: ExternalFile, digest: bytes) -> None:
    if digest != file.digest:
        drop_cached_pages(str(file.shared_path))
        raise _build_change_error(file, None)


def _resolve_path(file: ExternalFile, private_paths: list[Path]) -> Path:
    if is_url(str(file.shared_path)):  # The next execution reads the object again.
        raise ExecutionError(ErrorKind.WORKER_FAULT, f"the worker's copy of {file.shared_path!r} was damaged")
    real_path = Path(os.path.realpath(str(file.shared_path)))
    if private_path := next((each for each in private_paths if real_path.is_relative_to(each)), None):
        reason = f"cannot read {file.shared_path!r}: {str(private_path)!r} holds the cluster's keys or data"
        raise ExecutionError(ErrorKind.PERMANENT, reason)
    return real_path


def _read_chunks(file: ExternalFile, path: Path, version: str | None, offset: int) -> Iterator[bytes]:
    def check_status(status: os.stat_result, size: int) -> None:
        has_size = stat.S_ISREG(status.st_mode) and status.st_size == size == file.size
        if not has_size or version not in (None, format_file_version(status)):
            raise _build_change_error(file, version)

    try:
        with open(path, "rb", buffering=0, opener=lambda name, flags: os.open(name, flags | os.O_NONBLOCK)) as source:
            check_status(os.fstat(source.fileno()), file.size)
            size = source.seek(offset)
            while size <= file.size and (chunk := source.read(min(file.size + 1, CHUNK_BYTES))):
                raise_if_cancelled()
                size += len(chunk)
                yield chunk
            check_status(os.fstat(source.fileno()), size)
    except OSError as error:
        reason = f"cannot read in-place file {file.shared_path!r}: {error.strerror}"
        if error.errno == errno.EIO and _is_filesystem_up(path):
            raise UnreadableFileError(ErrorKind.BAD_IN_PLACE_FILE, reason) from error
        is_definite = isinstance(error, _PATH_ERRORS) or error.errno in _PATH_ERRNOS
        kind = ErrorKind.BAD_IN_PLACE_FILE if is_definite else ErrorKind.INPUT_UNAVAILABLE
        raise ExecutionError(kind, reason) from error


def _is_filesystem_up(path: Path) -> bool:
    """A network filesystem asks its server for this, whatever it has cached."""
    try:
        os.statvfs(path.parent)
    except OSError:
        return False
    return True


def _build_change_error(file: ExternalFile, version: str | None) -> ExecutionError:
    if version is None:
        identity = f"SHA-256 {file.digest.hex()}. Restore it"
    else:
        seconds, nanoseconds = divmod(int(version), 10**9)
        identity = f"the modification time @{seconds}.{nanoseconds:09}. Restore it with that time"
    return ExecutionError(
        ErrorKind.BAD_IN_PLACE_FILE,
        f"in-place file {file.shared_path!r} changed after submission, when it had {file.size:,} bytes and {identity} "
        "and retry the job, or submit a new job.",
    )
