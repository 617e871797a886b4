"""Reads and writes gzip and BGZF.

The host's zlib only inflates. Its compressed bytes depend on its implementation, as with zlib-ng, so everything is
compressed by the one version of libdeflate that the package `deflate` contains.
"""

import io
import struct
import zlib
from collections.abc import Iterable, Iterator
from typing import IO, Any

from deflate import deflate_compress

from forerun.normalize.edits import MalformedFileError, read_exactly, read_fields, read_string

GZIP_MAGIC = b"\x1f\x8b\x08"
GZIP_HEADER = GZIP_MAGIC + bytes(6) + b"\xff"
GZIP_WBITS = 31
HEADER_CRC_FLAG = 2
BGZF_BLOCK_BYTES = 0xFF00  # Of content.
MAX_BGZF_BLOCK_BYTES = 1 << 16
BGZF_END = bytes.fromhex("1f8b08040000000000ff0600424302001b0003000000000000000000")

_LEVEL = 3  # Twice as fast as 6, and 3 to 8% larger.
_PIECE_LEVEL, _PIECE_BYTES = 1, 1 << 15  # Higher levels split such a piece into several blocks.
_EXTRA_FLAG, _NAME_FLAG, _COMMENT_FLAG = 4, 8, 16
_BGZF_HEADER_BYTES = 18
_BGZF_SUBFIELD = slice(10, 16)
_FINAL_BLOCK = b"\x03\x00"  # An empty deflate block with BFINAL.
# An empty stored block without BFINAL, after a byte whose padding has room for its three header bits, and otherwise.
_STORED_BLOCKS = (b"\x00\x00\xff\xff", b"\x00\x00\x00\xff\xff")


class _ChunkStream(io.RawIOBase):
    def __init__(self, chunks: Iterable[bytes]) -> None:
        self._chunks = filter(None, chunks)
        self._remainder = memoryview(b"")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        chunk = self._remainder or memoryview(next(self._chunks, b""))
        size = min(len(buffer), len(chunk))
        buffer[:size], self._remainder = chunk[:size], chunk[size:]
        return size


def open_chunks(chunks: Iterable[bytes]) -> io.BufferedReader:
    return io.BufferedReader(_ChunkStream(chunks))


def is_bgzf(head: bytes) -> bool:
    return head[:4] == BGZF_END[:4] and head[_BGZF_SUBFIELD] == BGZF_END[_BGZF_SUBFIELD]


def read_bgzf_block(file: IO[bytes]) -> bytes:
    """Return the checked content of the next block."""
    if not is_bgzf(header := read_exactly(file, _BGZF_HEADER_BYTES)):
        raise MalformedFileError("a block has no BGZF header")
    block = header + read_exactly(file, int.from_bytes(header[-2:], "little") + 1 - len(header))
    inflater = zlib.decompressobj(GZIP_WBITS)
    content = inflater.decompress(block, MAX_BGZF_BLOCK_BYTES + 1)
    if not inflater.eof or inflater.unused_data:
        raise MalformedFileError("a BGZF block does not have its declared size")
    return content


def compress_bgzf_block(content: bytes) -> bytes:
    body = bytes(deflate_compress(content, _LEVEL)) + struct.pack("<II", zlib.crc32(content), len(content))
    if _BGZF_HEADER_BYTES + len(body) > MAX_BGZF_BLOCK_BYTES:
        raise MalformedFileError("the content of a block is incompressible")
    return BGZF_END[: _BGZF_HEADER_BYTES - 2] + struct.pack("<H", _BGZF_HEADER_BYTES + len(body) - 1) + body


def compress_bgzf(chunks: Iterable[bytes]) -> Iterator[bytes]:
    content = open_chunks(chunks)
    while block := content.read(BGZF_BLOCK_BYTES):
        yield compress_bgzf_block(block)
    yield BGZF_END


def read_gzip_header(file: IO[bytes]) -> bytes:
    header = read_exactly(file, len(GZIP_HEADER))
    if not header.startswith(GZIP_MAGIC):
        raise MalformedFileError("a member has no gzip header")
    if (flags := header[3]) & _EXTRA_FLAG:
        (size,) = read_fields(file, "H")
        header += struct.pack("<H", size) + read_exactly(file, size)
    header += b"".join(read_string(file) for flag in (_NAME_FLAG, _COMMENT_FLAG) if flags & flag)
    return header + read_exactly(file, 2 if flags & HEADER_CRC_FLAG else 0)


def compress_gzip(chunks: Iterable[bytes], header: bytes = GZIP_HEADER) -> Iterator[bytes]:
    """Yield one member, because some readers stop after the first, as Python's tarfile does in a pipe."""
    content, checksum, size = open_chunks(chunks), 0, 0
    yield header
    while piece := content.read(_PIECE_BYTES):
        checksum, size = zlib.crc32(piece, checksum), size + len(piece)
        yield _deflate_piece(piece)
    yield _FINAL_BLOCK + struct.pack("<II", checksum, size & 0xFFFF_FFFF)


def deflate_member(content: bytes) -> bytes:
    return bytes(deflate_compress(content, _LEVEL))


def _deflate_piece(piece: bytes) -> bytes:
    """Return deflate blocks that end at a byte boundary, and that further blocks can follow.

    libdeflate writes only complete streams. BFINAL has a known position only in a stream of one block.
    """
    stream = deflate_compress(piece, _PIECE_LEVEL)
    if not stream[0] & 1:
        return _deflate_piece(piece[: len(piece) // 2]) + _deflate_piece(piece[len(piece) // 2 :])
    stream[0] ^= 1
    inflater = zlib.decompressobj(-zlib.MAX_WBITS)
    inflater.decompress(stream)
    try:
        inflater.decompress(_STORED_BLOCKS[0] + _FINAL_BLOCK)
    except zlib.error:
        return bytes(stream) + _STORED_BLOCKS[1]
    return bytes(stream) + _STORED_BLOCKS[not inflater.eof]
