"""A worker's directory of blobs, each in a file named by its SHA-256 digest in hexadecimal."""

import errno
import logging
import os
import re
import shutil
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

from forerun.blobs.files import PartialFile, check_digest, hash_file, run_disk_io
from forerun.blobs.protocol import CHUNK_BYTES, BlobEntry
from forerun.blobs.reads import read_if_small, read_ranges

T = TypeVar("T")

logger = logging.getLogger(__name__)

_BLOB_NAME_PATTERN = re.compile("[0-9a-f]{64}")


class BlobDirectory:
    """Blobs appear atomically. Reads are unchecked: the receiver compares the digest. One process owns the directory.

    A corrupt blob is deleted. An unreadable one is reported as missing too, but kept, as the error may be transient.
    A write to a full disk raises DiskFullError. Nothing is flushed, so a power loss may corrupt blobs.
    """

    def __init__(self, root: Path) -> None:
        self.root = root
        self.temporary_directory = root / "tmp"
        root.mkdir(mode=0o700, parents=True, exist_ok=True)
        shutil.rmtree(self.temporary_directory, ignore_errors=True)
        self.temporary_directory.mkdir(exist_ok=True)

    def get_path(self, digest: bytes) -> Path:
        return self.root / digest.hex()

    def list_digests(self) -> list[bytes]:
        return [bytes.fromhex(name) for name in os.listdir(self.root) if _BLOB_NAME_PATTERN.fullmatch(name)]

    def is_deleted(self, digest: bytes) -> bool:
        """Return whether the blob's file is known not to exist. Blocks."""
        try:
            self.get_path(digest).stat()
        except OSError as error:
            return isinstance(error, FileNotFoundError)
        return False

    def delete_blob(self, digest: bytes) -> None:
        self.get_path(digest).unlink(missing_ok=True)

    async def write_blobs(self, blobs: Mapping[bytes, bytes]) -> None:
        """Write the data of each digest. Raises DigestMismatchError, and writes nothing, if one does not match."""
        await run_disk_io(self._write_blobs, blobs)

    def read_entries(self, digests: list[bytes]) -> list[BlobEntry]:
        entries: list[BlobEntry] = []
        byte_count = 0
        for digest in digests:
            entries.append(entry := self._read_file(digest, read_if_small))
            byte_count += len(entry) if isinstance(entry, bytes) else 0
            if byte_count >= CHUNK_BYTES:
                break
        return entries

    def read_chunk(self, digest: bytes, offset: int) -> bytes | None:
        return self._read_file(digest, lambda path: read_ranges(path, [(offset, CHUNK_BYTES)])[0])

    async def verify_blob(self, digest: bytes) -> bool:
        """Return whether the blob exists and is intact."""
        return await run_disk_io(self._is_intact, digest)

    async def install_file(self, digest: bytes, path: Path) -> None:
        """Rename a file into the directory. The caller has computed digest from its content."""
        await run_disk_io(self._install_files, {digest: path})

    def _write_blobs(self, blobs: Mapping[bytes, bytes]) -> None:
        with ExitStack() as stack:
            paths = {}
            for digest, data in blobs.items():
                file = stack.enter_context(PartialFile(self.temporary_directory))
                file.append_chunk(data)
                check_digest(digest, file.get_digest())
                paths[digest] = file.path
            self._install_files(paths)

    def _install_files(self, paths: Mapping[bytes, Path]) -> None:
        for digest, path in paths.items():
            os.replace(path, self.get_path(digest))

    def _is_intact(self, digest: bytes) -> bool:
        actual_digest = self._read_file(digest, lambda path: hash_file(path)[0])
        if actual_digest is not None and actual_digest != digest:
            logger.error("deleting corrupt blob %s: its content has digest %s", digest.hex(), actual_digest.hex())
            self.delete_blob(digest)
        return actual_digest == digest

    def _read_file(self, digest: bytes, read: Callable[[Path], T]) -> T | None:
        try:
            return read(self.get_path(digest))
        except FileNotFoundError:
            return None
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            self._record_read_error(digest, error)
            return None

    def _record_read_error(self, digest: bytes, error: OSError) -> None:
        logger.error("cannot read blob %s: %s", digest.hex(), error)
