"""The files of one output while filters replace them."""

import gzip
import io
import struct
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable
from hashlib import sha256
from pathlib import Path
from typing import IO, cast

from msgspec.structs import replace

from forerun.blocking import CHUNK_BYTES, raise_if_cancelled
from forerun.normalize.compression import GZIP_MAGIC
from forerun.normalize.edits import MalformedFileError
from forerun.outputs import OutputFile

HEAD_BYTES = 4096
MAX_TEXT_BYTES = 4 << 20
FORMAT_ERRORS = (MalformedFileError, gzip.BadGzipFile, zlib.error, struct.error, EOFError)

OpenFile = Callable[[OutputFile], IO[bytes]]


class Workspace:
    """open_original reads a file that is not inline. New content is written to directory, under its digest in hex."""

    def __init__(self, files: Iterable[OutputFile], open_original: OpenFile, directory: Path) -> None:
        self.originals = {file.path: file for file in files}
        self.files = dict(self.originals)
        self.filter_names = defaultdict[str, set[str]](set)  # By path, the filters that have changed or removed it.
        self._open_original = open_original
        self._directory = directory
        self._written_digests: set[bytes] = set()

    def open_file(self, file: OutputFile) -> IO[bytes]:
        if file.data is not None:
            return io.BytesIO(file.data)
        if file.digest in self._written_digests:
            return open(self._directory / file.digest.hex(), "rb")
        return self._open_original(file)

    def read_head(self, path: str) -> bytes:
        raise_if_cancelled()
        with self.open_file(self.files[path]) as file:
            return file.read(HEAD_BYTES)

    def read_text(self, path: str) -> bytes:
        """Return no bytes for a large or binary file."""
        if self.files[path].size > MAX_TEXT_BYTES or b"\0" in self.read_head(path):
            return b""
        with self.open_file(self.files[path]) as file:
            return b"" if b"\0" in (text := file.read()) else text

    def replace_content(self, path: str, chunks: Iterable[bytes], filter_names: Iterable[str]) -> None:
        """If chunks raises an exception, the file keeps its content."""
        digest, size = self.write_blob(chunks)
        if digest != self.files[path].digest:
            self.files[path] = replace(self.files[path], digest=digest, size=size, data=None)
            self.filter_names[path].update(filter_names)

    def restore_file(self, path: str) -> None:
        self.files[path] = self.originals[path]
        self.filter_names.pop(path, None)

    def restore_files(self) -> None:
        self.files = dict(self.originals)
        self.filter_names.clear()

    def write_blob(self, chunks: Iterable[bytes]) -> tuple[bytes, int]:
        hasher, partial_path = sha256(), self._directory / "normalized"
        with open(partial_path, "wb", CHUNK_BYTES) as file:
            for chunk in chunks:
                raise_if_cancelled()
                hasher.update(chunk)
                file.write(chunk)
            size = file.tell()
        partial_path.replace(self._directory / hasher.hexdigest())
        self._written_digests.add(hasher.digest())
        return hasher.digest(), size


def open_content(file: IO[bytes]) -> IO[bytes]:
    """Return file, which is at its start, or a reader of its content if it has the gzip format."""
    is_compressed = file.read(len(GZIP_MAGIC)) == GZIP_MAGIC
    file.seek(0)
    return cast(IO[bytes], gzip.GzipFile(fileobj=file, mode="rb")) if is_compressed else file
