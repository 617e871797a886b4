"""The filters `gzip`, `tar` and `zip`, which overwrite times, and the edit of a zip archive's member."""

import io
import os
import re
import struct
import time
import zlib
from collections.abc import Callable, Iterator
from itertools import chain
from typing import IO, NamedTuple

from forerun.blocking import CHUNK_BYTES, raise_if_cancelled
from forerun.normalize.compression import GZIP_HEADER, GZIP_WBITS, HEADER_CRC_FLAG, deflate_member, read_gzip_header
from forerun.normalize.edits import Edit, MalformedFileError, compute_crc, iterate_chunks, read_exactly, read_fields

ZIP_MAGIC = b"PK\3\4"
TAR_MAGIC, TAR_MAGIC_OFFSET = b"ustar", 257

_DATED_GZIP_HEADER = re.compile(rb"\x1f\x8b\x08[\0-\x1f](?!\0{4})....[\0\2\4][\0-\x14\xff]", re.DOTALL)
_INFLATED_READ_BYTES = 1 << 16

_TAR_BLOCK_BYTES = 512
_TAR_SIZE, _TAR_MTIME, _TAR_CHECKSUM = slice(124, 136), slice(136, 148), slice(148, 156)
_TAR_NAME = slice(100)
_GNU_TIMES = slice(345, 357), slice(357, 369)
_TAR_TYPE_OFFSET, _GNU_SPARSE_EXTENSION_OFFSET = 156, 482
_PAX_RECORD = re.compile(rb"([1-9]\d{0,9}) ([^=\n]+)=")
_PAX_TIMES = (b"mtime", b"atime", b"ctime", b"LIBARCHIVE.creationtime")

_ZIP_END_MAGIC, _ZIP_END_BYTES, _ZIP64_LOCATOR_BYTES = b"PK\5\6", 22, 20
_ZIP_LOCAL_BYTES, _ZIP_CENTRAL_BYTES = 30, 46
_ZIP64_MARKER, _ZIP64_FIELD = 0xFFFF_FFFF, 1
_ENCRYPTED_FLAG, _DESCRIPTOR_FLAG, _DEFLATED_METHOD = 1, 8, 8
_NTFS_FIELD, _NTFS_EPOCH_OFFSET_S = 0x000A, 11_644_473_600
# By the id of an extra field: the offset of its times, and their largest number.
_ZIP_TIME_FIELDS = {_NTFS_FIELD: (8, 3), 0x000D: (0, 2), 0x5455: (1, 3), 0x5855: (0, 2)}


class Summary(NamedTuple):
    crc: int  # Of an archive's names and contents, without its times.
    file_names: set[bytes]


def iterate_gzip_edits(file: IO[bytes]) -> Iterator[Edit]:
    """Only inflation finds the end of a member. That is slow, so it needs bytes that resemble a later, dated header."""
    file.seek(1)
    has_later_time = _contains_dated_header(file)
    size, offset = file.seek(0, os.SEEK_END), 0
    while offset < size:
        file.seek(offset)
        header = read_gzip_header(file)
        end = _inflate_member(file, offset, size if has_later_time else offset + len(header) + 1)
        if any(header[4:8]):
            edited = header[:4] + bytes(4) + header[8:]
            if header[3] & HEADER_CRC_FLAG:
                edited = edited[:-2] + struct.pack("<H", zlib.crc32(edited[:-2]) & 0xFFFF)
            yield Edit(offset, len(header), edited)
        offset = end if has_later_time else size


def _contains_dated_header(file: IO[bytes]) -> bool:
    previous = b""
    for chunk in iterate_chunks(file):
        if _DATED_GZIP_HEADER.search(previous + chunk[: len(GZIP_HEADER)]) or _DATED_GZIP_HEADER.search(chunk):
            return True
        previous = chunk[-len(GZIP_HEADER) :]
    return False


def _inflate_member(file: IO[bytes], offset: int, limit: int) -> int:
    """Check the member at offset, at least up to the offset limit. Returns the offset at which that ended."""
    file.seek(offset)
    inflater = zlib.decompressobj(GZIP_WBITS)
    while not inflater.eof and (data := inflater.unconsumed_tail or file.read(_INFLATED_READ_BYTES)):
        raise_if_cancelled()
        inflater.decompress(data, CHUNK_BYTES)
        if file.tell() >= limit and not inflater.unconsumed_tail:
            break
    return file.tell() - len(inflater.unused_data)


class _TarEntry(NamedTuple):
    offset: int
    header: bytes
    size: int
    records: list[tuple[bytes, bytes, bytes]] | None  # Of a pax header.


def summarize_tar(file: IO[bytes]) -> Summary:
    names = set()

    def iterate_content() -> Iterator[bytes]:
        for entry in _iterate_tar_entries(file):
            if entry.records is None:
                if chr(entry.header[_TAR_TYPE_OFFSET]) in "0\0":
                    names.add(entry.header[_TAR_NAME].rstrip(b"\0"))
                yield entry.header[: _TAR_MTIME.start]
                yield from iterate_chunks(file, entry.size)

    return Summary(compute_crc(iterate_content()), names)


def iterate_tar_edits(file: IO[bytes], mtime: int) -> Iterator[Edit]:
    """Every member keeps its offset. A time of 0 stands for none, and stays."""
    for offset, header, size, records in _iterate_tar_entries(file):
        edited = header
        for field in (_TAR_MTIME, *(_GNU_TIMES if header.startswith(b"ustar  \0", TAR_MAGIC_OFFSET) else ())):
            if header[field].strip(b"0 \0"):
                edited = _set_tar_field(edited, field, b"%011o\0" % mtime)
        if records and (data := _edit_pax_records(records, mtime, size)) != b"".join(each[2] for each in records):
            edited = _set_tar_field(edited, _TAR_SIZE, b"%011o\0" % len(data)) + data.ljust(_pad_size(size), b"\0")
        if edited != header:
            yield Edit(offset, len(edited), edited)


def _iterate_tar_entries(file: IO[bytes]) -> Iterator[_TarEntry]:
    """While an entry without records is yielded, file is at its data."""
    offset, pax_size = 0, None
    while any(header := read_exactly(file, _TAR_BLOCK_BYTES)):
        if _parse_tar_number(header[_TAR_CHECKSUM]) != _compute_tar_checksum(header):
            raise MalformedFileError(f"the header at offset {offset:,} has a wrong checksum")
        entry_type, size, records = chr(header[_TAR_TYPE_OFFSET]), _parse_tar_number(header[_TAR_SIZE]), None
        if entry_type == "S" and header[_GNU_SPARSE_EXTENSION_OFFSET]:
            raise MalformedFileError("it has an extended sparse header")
        if entry_type not in "xgLK":  # Those describe the next member.
            size, pax_size = 0 if entry_type in "123456" else size if pax_size is None else pax_size, None
        if entry_type in "xg":
            records = list(_iterate_pax_records(read_exactly(file, size)))
            sizes = [int(value) for key, value, _ in records if key == b"size" and value.isdigit()]
            pax_size = sizes[-1] if sizes else pax_size
        yield _TarEntry(offset, header, size, records)
        file.seek(offset := offset + len(header) + _pad_size(size))


def _edit_pax_records(records: list[tuple[bytes, bytes, bytes]], mtime: int, size: int) -> bytes:
    """Return records that fill as many blocks as size bytes do. Failing that, the member's header has the time."""
    data = b"".join(_format_pax_record(key, b"%d" % mtime) if key in _PAX_TIMES else each for key, _, each in records)
    if _pad_size(len(data)) == _pad_size(size):
        return data
    data = b"".join(record for key, _, record in records if key not in _PAX_TIMES)
    gap = _pad_size(size) - len(data)
    return data if gap < _TAR_BLOCK_BYTES else data + (b"%d comment=" % gap).ljust(gap - 1) + b"\n"


def _format_pax_record(key: bytes, value: bytes) -> bytes:
    """The record of a time has 10 to 99 bytes."""
    return b"%d %s=%s\n" % (len(key) + len(value) + 5, key, value)


def _pad_size(size: int) -> int:
    return size + -size % _TAR_BLOCK_BYTES


def _set_tar_field(header: bytes, field: slice, value: bytes) -> bytes:
    edited = bytearray(header)
    edited[field] = value
    edited[_TAR_CHECKSUM] = b"%06o\0 " % _compute_tar_checksum(edited)
    return bytes(edited)


def _compute_tar_checksum(header: bytes | bytearray) -> int:
    return sum(header) - sum(header[_TAR_CHECKSUM]) + sum(b" " * 8)


def _parse_tar_number(field: bytes) -> int:
    if field[0] == 0x80:
        return int.from_bytes(field[-8:]) % 2**62
    if not re.fullmatch(rb"[0-7]*", digits := field.strip(b" \0")):
        raise MalformedFileError(f"a header has the number {field!r}")
    return int(digits or b"0", 8)


def _iterate_pax_records(data: bytes) -> Iterator[tuple[bytes, bytes, bytes]]:
    """Yield the key, the value and the whole of each."""
    offset = 0
    while offset < len(data):
        if not (match := _PAX_RECORD.match(data, offset)) or not match.end() < offset + int(match[1]) <= len(data):
            raise MalformedFileError("it has an invalid extended header")
        offset += int(match[1])
        yield match[2], data[match.end() : offset - 1], data[match.start() : offset]


class _ZipEntry(NamedTuple):
    offset: int  # Of header.
    header: bytes  # In the central directory, with the name and the extra fields.
    name: bytes
    local_offset: int


def summarize_zip(file: IO[bytes], dated_suffix: bytes) -> Summary:
    """Leaves out the members whose names end in dated_suffix."""
    crcs = {
        each.name: each.header[16:20] for each in _iterate_zip_entries(file) if not each.name.endswith(dated_suffix)
    }
    return Summary(compute_crc(map(b"".join, crcs.items())), {name for name in crcs if not name.endswith(b"/")})


def iterate_zip_edits(file: IO[bytes], mtime: int) -> Iterator[Edit]:
    year, month, day, hour, minute, second, *_ = time.gmtime(mtime)
    dos_time = struct.pack("<HH", hour << 11 | minute << 5 | second // 2, year - 1980 << 9 | month << 5 | day)
    unix_time, ntfs_time = struct.pack("<I", mtime), struct.pack("<Q", (mtime + _NTFS_EPOCH_OFFSET_S) * 10**7)
    local_offsets = sorted(entry.local_offset for entry in _iterate_zip_entries(file))
    local_headers = ((offset, _read_local_header(file, offset), 10, 26) for offset in local_offsets)
    central_headers = ((entry.offset, entry.header, 12, 28) for entry in _iterate_zip_entries(file))
    for offset, header, time_offset, sizes_offset in chain(local_headers, central_headers):
        edited = bytearray(header)
        edited[time_offset : time_offset + 4] = dos_time
        for field_id, start, end in _iterate_extra_fields(header, sizes_offset):
            if field_id in _ZIP_TIME_FIELDS:
                first_offset, max_count = _ZIP_TIME_FIELDS[field_id]
                value = ntfs_time if field_id == _NTFS_FIELD else unix_time
                times = value * min((end - start - first_offset) // len(value), max_count)
                edited[start + first_offset : start + first_offset + len(times)] = times
        if edited != header:
            yield Edit(offset, len(header), bytes(edited))


def iterate_member_edits(file: IO[bytes], suffix: bytes, edit_member: Callable[[bytes], bytes]) -> Iterator[Edit]:
    """Yield the edits that apply edit_member to the first member whose name ends in suffix."""
    if not (member := next((each for each in _iterate_zip_entries(file) if each.name.endswith(suffix)), None)):
        return
    flags, method, checksum, stored_size, size = struct.unpack_from("<HH4xIII", member.header, 8)
    local_header = bytearray(_read_local_header(file, member.local_offset))
    content = read_exactly(file, stored_size)
    if method == _DEFLATED_METHOD:
        content = read_exactly(io.BytesIO(zlib.decompressobj(-zlib.MAX_WBITS).decompress(content, size + 1)), size)
    end_offset, directory_offset, _, is_zip64 = _read_zip_end(file)
    if zlib.crc32(content) != checksum or is_zip64:
        raise MalformedFileError(f"the member {member.name!r} is damaged, or the archive has the ZIP64 format")
    if (edited := edit_member(content)) == content:
        return
    data = deflate_member(edited) if method == _DEFLATED_METHOD else edited
    sizes = struct.pack("<III", zlib.crc32(edited), len(data), len(edited))
    local_header[6:8], local_header[14:26] = (new_flags := struct.pack("<H", flags & ~_DESCRIPTOR_FLAG)), sizes
    later_offsets = (
        each.local_offset for each in _iterate_zip_entries(file) if each.local_offset > member.local_offset
    )
    old_size = min(later_offsets, default=directory_offset) - member.local_offset
    yield Edit(member.local_offset, old_size, bytes(local_header) + data)
    size_change = len(local_header) + len(data) - old_size
    for entry in _iterate_zip_entries(file):
        if entry == member:
            yield from (Edit(entry.offset + 8, 2, new_flags), Edit(entry.offset + 16, len(sizes), sizes))
        elif entry.local_offset > member.local_offset:
            yield Edit(entry.offset + 42, 4, struct.pack("<I", entry.local_offset + size_change))
    yield Edit(end_offset + 16, 4, struct.pack("<I", directory_offset + size_change))


def _read_zip_end(file: IO[bytes]) -> tuple[int, int, int, bool]:
    """Return the offset of the end record, the offset and the size of the central directory, and if it is ZIP64."""
    start = file.seek(max(file.seek(0, os.SEEK_END) - _ZIP_END_BYTES - _ZIP64_LOCATOR_BYTES - 0xFFFF, 0))
    if (index := (tail := file.read()).rfind(_ZIP_END_MAGIC)) < _ZIP64_LOCATOR_BYTES:
        raise MalformedFileError("it has no central directory")
    size, offset = struct.unpack_from("<II", tail, index + 12)
    if is_zip64 := tail.startswith(b"PK\6\7", index - _ZIP64_LOCATOR_BYTES):
        file.seek(min(struct.unpack_from("<Q", tail, index - 12)[0], start + index))
        size, offset = read_fields(file, "40xQQ")
    if offset + size > start + index:
        raise MalformedFileError("its central directory is truncated")
    return start + index, offset, size, is_zip64


def _iterate_zip_entries(file: IO[bytes]) -> Iterator[_ZipEntry]:
    _, directory_offset, size, _ = _read_zip_end(file)
    offset = directory_offset
    while offset < directory_offset + size:
        file.seek(offset)
        header = read_exactly(file, _ZIP_CENTRAL_BYTES)
        flags, *sizes, name_size, extra_size, comment_size, local_offset = struct.unpack_from(
            "<H10xIIHHH8xI", header, 8
        )
        header += (name := read_exactly(file, name_size)) + read_exactly(file, extra_size)
        for field_id, start, _ in _iterate_extra_fields(header, 28):
            if field_id == _ZIP64_FIELD and local_offset == _ZIP64_MARKER:
                (local_offset,) = struct.unpack_from("<Q", header, start + 8 * sizes.count(_ZIP64_MARKER))
        # The time of an encrypted member may be part of the check of its password.
        if not header.startswith(b"PK\1\2") or flags & _ENCRYPTED_FLAG or local_offset >= directory_offset:
            raise MalformedFileError(f"the entry at offset {offset:,} is invalid or encrypted")
        yield _ZipEntry(offset, header, name, local_offset)
        offset += len(header) + comment_size


def _read_local_header(file: IO[bytes], offset: int) -> bytes:
    file.seek(offset)
    if not (header := read_exactly(file, _ZIP_LOCAL_BYTES)).startswith(ZIP_MAGIC):
        raise MalformedFileError(f"it has no member at offset {offset:,}")
    return header + read_exactly(file, sum(struct.unpack_from("<HH", header, 26)))


def _iterate_extra_fields(header: bytes, sizes_offset: int) -> Iterator[tuple[int, int, int]]:
    """Yield each one's id, and the bounds of its data. The name's size, and then theirs, are at sizes_offset."""
    offset = len(header) - struct.unpack_from("<2xH", header, sizes_offset)[0]
    while offset + 4 <= len(header):
        field_id, size = struct.unpack_from("<HH", header, offset)
        yield field_id, offset + 4, min(offset := offset + 4 + size, len(header))
