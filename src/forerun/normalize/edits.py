"""A filter finds edits, and all other bytes are copied."""

import math
import struct
import zlib
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import IO, Any, NamedTuple

from forerun.blocking import CHUNK_BYTES, raise_if_cancelled

MAX_FIELD_BYTES = 64 << 20  # Of anything that is held in memory whole, such as a line of a header.


class MalformedFileError(Exception):
    """A file does not have the format that its first bytes indicate."""


class NormalizationError(Exception):
    """A filter would invalidate another output."""


class Edit(NamedTuple):
    """Replaces size bytes at offset with data."""

    offset: int
    size: int
    data: bytes


def apply_edits(file: IO[bytes], edits: Iterable[Edit]) -> Iterator[bytes]:
    """Yield the content of file, which is at its start. edits are in order, and are not read from the same object."""
    offset = 0
    for edit in edits:
        if edit.offset < offset:
            raise MalformedFileError(f"two structures overlap at offset {edit.offset}")
        yield from iterate_chunks(file, edit.offset - offset)
        read_exactly(file, edit.size)
        yield edit.data
        offset = edit.offset + edit.size
    yield from iterate_chunks(file)


def peek_edits(edits: Iterable[Edit]) -> Iterator[Edit] | None:
    """Return an iterator over edits, or None if there are none."""
    iterator = iter(edits)
    return None if (first := next(iterator, None)) is None else chain([first], iterator)


def iterate_chunks(file: IO[bytes], size: float = math.inf) -> Iterator[bytes]:
    """Yield the next size bytes of file, or by default all that remain."""
    while chunk := file.read(int(min(size, CHUNK_BYTES))):
        raise_if_cancelled()
        size -= len(chunk)
        yield chunk
    if 0 < size < math.inf:
        raise MalformedFileError("it is truncated")


def compute_crc(chunks: Iterable[bytes]) -> int:
    crc = 0
    for chunk in chunks:
        crc = zlib.crc32(chunk, crc)
    return crc


def read_exactly(file: IO[bytes], size: int) -> bytes:
    raise_if_cancelled()
    if not 0 <= size <= MAX_FIELD_BYTES:
        raise MalformedFileError(f"a field has {size:,} bytes; the limit is {MAX_FIELD_BYTES:,}")
    if len(data := file.read(size)) < size:
        raise MalformedFileError("it is truncated")
    return data


def read_fields(file: IO[bytes], layout: str) -> tuple[Any, ...]:
    """layout is a format of the module struct, without the byte order, which is little-endian."""
    return struct.unpack(f"<{layout}", read_exactly(file, struct.calcsize(f"<{layout}")))


def read_string(file: IO[bytes]) -> bytes:
    """Read up to a NUL byte, and return the bytes with it."""
    text = bytearray()
    while not text.endswith(b"\0"):
        if len(text) > CHUNK_BYTES:
            raise MalformedFileError(f"a string has more than {CHUNK_BYTES:,} bytes")
        text += read_exactly(file, 1)
    return bytes(text)
