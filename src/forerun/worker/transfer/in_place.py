"""Copies in-place files from a shared filesystem into the cache, hashing the bytes that it writes."""

import os
import stat
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path

from forerun.blobs.files import PartialFile
from forerun.blocking import CHUNK_BYTES, raise_if_cancelled
from forerun.job.format.spec import ExternalFile
from forerun.messages.worker import ErrorKind
from forerun.worker.cache.blob_files import BlobFiles
from forerun.worker.command.files import drop_cached_pages
from forerun.worker.request import ExecutionError


def copy_in_place_files(files: list[ExternalFile], blobs: BlobFiles, private_paths: list[Path]) -> None:
    """Raise ExecutionError if a file differs from its size or digest at submission. Blocks."""
    for file in files:
        real_path = _resolve_path(file, private_paths)
        with PartialFile(blobs.temporary_directory) as copy:
            copy.append_chunk(b"")
            for chunk in _read_chunks(file, real_path):
                copy.append_chunk(chunk)
            if copy.get_digest() != file.digest:
                drop_cached_pages(str(real_path))
                raise _build_change_error(file)
            blobs.move_file(file.digest, copy.path)


def check_in_place_file(file: ExternalFile, private_paths: list[Path]) -> None:
    """Like copy_in_place_files, but uses no disk space."""
    real_path, hasher = _resolve_path(file, private_paths), sha256()
    for chunk in _read_chunks(file, real_path):
        hasher.update(chunk)
    if hasher.digest() != file.digest:
        drop_cached_pages(str(real_path))
        raise _build_change_error(file)


def _resolve_path(file: ExternalFile, private_paths: list[Path]) -> Path:
    real_path = Path(os.path.realpath(str(file.shared_path)))
    if private_path := next((each for each in private_paths if real_path.is_relative_to(each)), None):
        reason = f"cannot read {file.shared_path!r}: {str(private_path)!r} holds the cluster's keys or data"
        raise ExecutionError(ErrorKind.PERMANENT, reason)
    return real_path


def _read_chunks(file: ExternalFile, path: Path) -> Iterator[bytes]:
    try:
        with open(path, "rb", buffering=0, opener=lambda name, flags: os.open(name, flags | os.O_NONBLOCK)) as source:
            status = os.fstat(source.fileno())
            if not stat.S_ISREG(status.st_mode) or status.st_size != file.size:
                raise _build_change_error(file)
            while chunk := source.read(min(file.size + 1, CHUNK_BYTES)):
                raise_if_cancelled()
                yield chunk
    except OSError as error:
        reason = f"cannot read in-place file {file.shared_path!r}: {error.strerror}"
        raise ExecutionError(ErrorKind.BAD_IN_PLACE_FILE, reason) from error


def _build_change_error(file: ExternalFile) -> ExecutionError:
    return ExecutionError(
        ErrorKind.BAD_IN_PLACE_FILE,
        f"in-place file {file.shared_path!r} changed after submission, when it had {file.size:,} bytes and SHA-256 "
        f"{file.digest.hex()}. Restore it and retry the job, or submit a new job.",
    )
