"""Decides whether a JSON Lines file is gzip-compressed: by name for a writer, and by content for a reader."""

import gzip
from collections.abc import Iterator
from contextlib import contextmanager
from io import BufferedReader, FileIO
from pathlib import Path
from typing import BinaryIO, cast

_BUFFER_BYTES = 1 << 20
_GZIP_FIRST_BYTE = b"\x1f"  # No JSON text starts with it.


def has_gzip_name(path: Path) -> bool:
    """Return whether path, or the file that it links to, ends in `.gz`."""
    return ".gz" in (path.suffix.lower(), path.resolve().suffix.lower())


@contextmanager
def open_decompressed(path: Path) -> Iterator[BinaryIO]:
    with BufferedReader(FileIO(path), _BUFFER_BYTES) as file:
        yield cast(BinaryIO, gzip.GzipFile(fileobj=file)) if file.peek(1).startswith(_GZIP_FIRST_BYTE) else file
