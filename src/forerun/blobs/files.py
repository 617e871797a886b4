"""File operations for blobs. They block, so callers run them through run_disk_io."""

import errno
import hashlib
import os
import shutil
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Protocol, Self, TypeVar, TypeVarTuple

from forerun.blobs.protocol import CHUNK_BYTES
from forerun.blocking import read_chunks, run_blocking
from forerun.errors import ForerunError

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class DiskFullError(ForerunError):
    """A write failed for lack of space or quota. It left no partial file."""


class DigestMismatchError(ForerunError):
    """Bytes do not have the digest that they were supplied under. They were discarded."""


class BlobTarget(Protocol):
    """Where received blobs are saved."""

    @property
    def temporary_directory(self) -> Path: ...

    async def write_blobs(self, blobs: Mapping[bytes, bytes]) -> None:
        """Write the data of each digest. Raises DigestMismatchError, and writes nothing, if one does not match."""

    async def install_file(self, digest: bytes, path: Path) -> None:
        """Take over a file in temporary_directory. The caller has computed digest from its content."""


async def run_disk_io(function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """Call function in a thread, and report a full disk as DiskFullError."""
    try:
        return await run_blocking(function, *arguments)
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise DiskFullError(f"disk full: {error}") from error
        raise


def check_free_space(directory: Path, size: int) -> None:
    """Refuse a file that cannot fit, before it fills the disk under other writers."""
    if size > (free_bytes := shutil.disk_usage(directory).free):
        raise DiskFullError(f"disk full: a blob has {size} bytes, and {directory} has {free_bytes} free")


def check_digest(expected: bytes, actual: bytes) -> None:
    if actual != expected:
        raise DigestMismatchError(f"expected bytes with digest {expected.hex()}, got digest {actual.hex()}")


def read_descriptor_if_small(descriptor: int) -> bytes | int:
    """Return the content of a file, or its size if that exceeds CHUNK_BYTES."""
    size = os.fstat(descriptor).st_size
    return size if size > CHUNK_BYTES else os.pread(descriptor, size, 0)


def hash_file(path: Path) -> tuple[bytes, int]:
    """Return the SHA-256 digest and the size of the file at path."""
    hasher = hashlib.sha256()
    size = 0
    for chunk in read_chunks(path):
        hasher.update(chunk)
        size += len(chunk)
    return hasher.digest(), size


class PartialFile:
    """A new temporary file that hashes what is appended. Leaving the context deletes it unless it was renamed."""

    def __init__(self, directory: Path) -> None:
        self.path = directory / f".partial-{os.urandom(12).hex()}"
        self.size = 0
        self._hasher = hashlib.sha256()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.path.unlink(missing_ok=True)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await run_blocking(self.__exit__)  # Deleting a large file can take seconds.

    def append_chunk(self, chunk: bytes | memoryview) -> None:
        """Makes few calls, because each takes the GIL from the event loop when it returns."""
        self.hash_chunk(chunk)
        descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)
        try:
            while chunk:
                chunk = chunk[os.write(descriptor, chunk) :]
        finally:
            os.close(descriptor)

    def hash_chunk(self, chunk: bytes | memoryview) -> None:
        """For a caller that appends chunk to the file itself."""
        self._hasher.update(chunk)
        self.size += len(chunk)

    def get_digest(self) -> bytes:
        return self._hasher.digest()


def install_copies(source: Path, destinations: Sequence[Path]) -> None:
    """Move source to the first of destinations, and copy it to the others. Each appears only when it is complete."""
    for path in destinations[1:]:
        with PartialFile(path.parent) as file:
            os.replace(shutil.copyfile(source, file.path), path)
    os.replace(source, destinations[0])
