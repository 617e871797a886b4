"""Packs: append-only files of small blobs. They describe themselves, so the index can be rebuilt from them.

An entry is the marker, the blob's SHA-256, its size as 4 big-endian bytes, and its content. Zeros may precede it.
"""

import errno
import fcntl
import os
import struct
from collections.abc import Iterable, Mapping
from contextlib import suppress
from hashlib import sha256
from itertools import pairwise
from pathlib import Path

from forerun.atomic import sync_path
from forerun.blobs.protocol import SEGMENT_BYTES
from forerun.blobs.reads import iterate_chunks
from forerun.spare_files import deallocate_range

Extent = tuple[bytes, int, int]  # A blob's digest, and the offset and size of its content.

_MARKER = b"\xf0FRpack1"  # Ends in the format's version. A scan resumes at the next marker after a damaged entry.
_HEADER = struct.Struct(">8s32sI")
ENTRY_HEADER_BYTES = _HEADER.size
_BLOCK_BYTES = 4096  # The alignment for direct I/O.


def encode_entries(blobs: Mapping[bytes, bytes], is_padded: bool = False) -> tuple[bytes, list[Extent]]:
    """With is_padded, the data consists of whole blocks. The padding comes first, so a pack ends with an entry."""
    offset = -sum(_HEADER.size + len(data) for data in blobs.values()) % _BLOCK_BYTES if is_padded else 0
    parts = [bytes(offset)]
    extents = []
    for digest, data in blobs.items():
        parts += [_HEADER.pack(_MARKER, digest, len(data)), data]
        extents.append((digest, offset + _HEADER.size, len(data)))
        offset += _HEADER.size + len(data)
    return b"".join(parts), extents


def append_entries(path: Path, pack_size: int, entries: memoryview, is_aligned: bool) -> int:
    """Durably append to a pack of pack_size bytes, or create it if that is 0, and return the offset of entries.

    is_aligned says that entries is padded and starts at a page boundary. After an error, use a new pack.
    """
    offset = pack_size + (-pack_size % _BLOCK_BYTES if is_aligned else 0)
    descriptor = os.open(path, os.O_WRONLY | (0 if pack_size else os.O_CREAT | os.O_EXCL), 0o600)
    try:
        write_durably(descriptor, entries, offset, is_aligned)
        if not pack_size:
            sync_path(path.parent)
    except OSError:
        with suppress(OSError):  # Frees a full disk at once.
            os.ftruncate(descriptor, pack_size)
            if not pack_size:
                path.unlink()
        raise
    finally:
        os.close(descriptor)
    return offset


def write_durably(descriptor: int, data: memoryview, offset: int, is_aligned: bool) -> None:
    """Like write_range, with a flush after each segment."""
    for start in range(0, len(data), SEGMENT_BYTES):
        write_range(descriptor, data[start : start + SEGMENT_BYTES], offset + start, is_aligned)
        os.fdatasync(descriptor)


def write_range(descriptor: int, data: memoryview, offset: int, is_aligned: bool) -> None:
    """is_aligned says that data and offset are at page boundaries. Whole blocks then bypass the page cache."""
    blocks = data[: len(data) - len(data) % _BLOCK_BYTES]
    written_bytes = _write_directly(descriptor, blocks, offset) if is_aligned else 0
    while written_bytes < len(data):
        written_bytes += os.pwrite(descriptor, data[written_bytes:], offset + written_bytes)


def _write_directly(descriptor: int, data: memoryview, offset: int) -> int:
    """Bypass the page cache. Return the number of bytes written, which is 0 if the file system has no direct I/O."""
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        return os.pwrite(descriptor, data, offset)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return 0
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)


def deallocate_gaps(path: Path, extents: Iterable[Extent], end_offset: int) -> None:
    """Free the blocks before end_offset that belong to no entry of extents. Needs no free space."""
    entries = sorted((offset - _HEADER.size, offset + size) for _, offset, size in extents)
    with open(path, "r+b") as file:
        if os.fstat(file.fileno()).st_nlink > 1:  # A set-aside copy has the other link, and keeps every blob.
            return
        for (_, start), (end, _) in pairwise([(0, 0), *entries, (end_offset, end_offset)]):
            if end - start >= _BLOCK_BYTES:
                deallocate_range(file, start, end - start)
        os.fdatasync(file)  # Some file systems reuse the blocks only after their next commit.


def scan_pack(path: Path, start_offset: int) -> list[Extent]:
    """Return the intact entries from start_offset on, and make them durable. Runs within run_reads."""
    extents = parse_entries(b"".join(iterate_chunks(path, start_offset)))
    sync_path(path)
    return [(digest, start_offset + offset, size) for digest, offset, size in extents]


def parse_entries(data: bytes) -> list[Extent]:
    """Return the entries in data whose content has their digest."""
    extents = []
    position = 0
    while 0 <= (position := data.find(_MARKER, position)) <= len(data) - _HEADER.size:
        _, digest, size = _HEADER.unpack_from(data, position)
        offset = position + _HEADER.size
        if offset + size <= len(data) and sha256(memoryview(data)[offset : offset + size]).digest() == digest:
            extents.append((digest, offset, size))
            position = offset + size
        else:
            position += 1
    return extents
