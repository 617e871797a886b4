"""Applies the filters of SAM headers to the header container of a CRAM file of version 2 or 3."""

import io
import struct
import zlib
from collections.abc import Container
from typing import IO

from forerun.normalize.compression import compress_gzip
from forerun.normalize.edits import MAX_FIELD_BYTES, Edit, MalformedFileError, apply_edits, read_exactly, read_fields
from forerun.normalize.headers import edit_sam_text
from forerun.normalize.values import mask_temporary_names
from forerun.normalize.workspace import open_content

CRAM_MAGICS = (b"CRAM\2", b"CRAM\3")

_RAW, _GZIP = 0, 1  # The methods of compression that a header block may have.
_MIN_PADDING_BYTES = 10_000
_ITF8_LIMIT, _LTF8_LIMIT = 4, 8  # The most bytes that follow the first one of an integer.


def find_cram_edit(file: IO[bytes], filters: Container[str]) -> Edit | None:
    """Return an edit of everything before the first container of records."""
    magic, major_version, minor_version, file_id = read_fields(file, "4sBB20s")
    has_checksums = major_version >= 3

    def skip_checksum(start: int) -> None:
        if has_checksums:
            size = file.tell() - start
            file.seek(start)
            if (zlib.crc32(read_exactly(file, size)),) != read_fields(file, "I"):
                raise MalformedFileError("its header has a wrong checksum")

    def add_checksum(data: bytes) -> bytes:
        return data + struct.pack("<I", zlib.crc32(data)) if has_checksums else data

    def encode_block(method: int, content: bytes) -> bytes:
        data = b"".join(compress_gzip([content])) if method == _GZIP else content
        return add_checksum(bytes([method, 0, 0]) + _encode_integer(len(data)) + _encode_integer(len(content)) + data)

    container_start, (container_size,) = file.tell(), read_fields(file, "I")
    for limit in (*[_ITF8_LIMIT] * 4, _LTF8_LIMIT, _LTF8_LIMIT, _ITF8_LIMIT):
        _read_integer(file, limit)
    for _ in range(_read_integer(file)):  # The landmarks.
        _read_integer(file)
    skip_checksum(container_start)
    block_start, (method, content_type) = file.tell(), read_fields(file, "BB")
    _, stored_size, text_size = (_read_integer(file) for _ in range(3))
    stored = io.BytesIO(read_exactly(file, stored_size))
    skip_checksum(block_start)
    if content_type or method not in (_RAW, _GZIP) or file.tell() > block_start + container_size:
        raise MalformedFileError("its first block is no header")
    text = read_exactly(open_content(stored) if method == _GZIP else stored, text_size)
    header = edit_sam_text(io.BytesIO(text), 0, filters)
    has_temporary_id = "sam" in filters and mask_temporary_names(file_id) != file_id  # Writers store the file's path.
    if not (header.edits or has_temporary_id):
        return None
    text = b"".join(apply_edits(io.BytesIO(text[: header.end]), header.edits))
    # The header keeps at least the padding that htslib gives it for `samtools reheader -i`, whose size varies too. That
    # is a second block in version 3, and follows the text before.
    padding = bytes(max(_MIN_PADDING_BYTES, len(text) // 2))
    blocks = (
        [encode_block(method, text), encode_block(_RAW, padding)]
        if has_checksums
        else [encode_block(method, text + padding)]
    )
    landmarks = [0, len(blocks[0])][: len(blocks)]
    fields = bytes([0, 0, 0, 0, 0, 0, len(blocks), len(blocks)]) + b"".join(
        map(_encode_integer, landmarks)
    )  # No records.
    container = add_checksum(struct.pack("<I", sum(map(len, blocks))) + fields)
    definition = struct.pack("<4sBB20s", magic, major_version, minor_version, b"" if has_temporary_id else file_id)
    return Edit(0, block_start + container_size, definition + container + b"".join(blocks))


def _read_integer(file: IO[bytes], limit: int = _ITF8_LIMIT) -> int:
    """Read an ITF-8 or LTF-8 integer. The result is only a lower bound if it has limit further bytes."""
    (first,) = read_exactly(file, 1)
    count = min(8 - (first ^ 0xFF).bit_length(), limit)
    value = int.from_bytes(bytes([first & 0xFF >> count]) + read_exactly(file, count))
    return value if count < limit else MAX_FIELD_BYTES + 1


def _encode_integer(value: int) -> bytes:
    """Return the ITF-8 form of a value below 2**28."""
    count = max(value.bit_length() - 1, 0) // 7
    return ((0xFF00 >> count & 0xFF) << 8 * count | value).to_bytes(count + 1)
