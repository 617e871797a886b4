"""Moves the offsets in BAI, CSI, TBI, CRAI, GZI and Tribble indexes. Each function yields the uncompressed index."""

import struct
from collections.abc import Callable, Iterator
from typing import IO, NamedTuple

from forerun.normalize.compression import MAX_BGZF_BLOCK_BYTES
from forerun.normalize.edits import MalformedFileError, iterate_chunks, read_exactly, read_fields, read_string
from forerun.normalize.relocation import Relocation

TRIBBLE_MAGIC = b"TIDX"

_BAI_DEPTH = 5
_TRIBBLE_VERSION, _LINEAR_TYPE, _INTERVAL_TYPE = 3, 1, 2
_UNKNOWN = -1  # A size or time in a Tribble index.
_MAX_CRAI_LINE_BYTES = 256


def _relocate_binning_index(index: IO[bytes], relocation: Relocation) -> Iterator[bytes]:
    depth, header = _BAI_DEPTH, read_exactly(index, 8)
    count = header[4:]
    if is_csi := header.startswith(b"CSI\1"):
        depth, size = struct.unpack("<II", fields := read_exactly(index, 8))
        header += fields + read_exactly(index, size) + (count := read_exactly(index, 4))
    elif header.startswith(b"TBI\1"):
        header += (fields := read_exactly(index, 28)) + read_exactly(index, int.from_bytes(fields[-4:], "little"))
    elif not header.startswith(b"BAI\1"):
        raise MalformedFileError(f"it starts with {header[:4]!r}")
    yield header
    statistics_bin = ((1 << 3 * min(depth, 10) + 3) - 1) // 7 + 1
    for _ in range(int.from_bytes(count, "little")):
        yield (count := read_exactly(index, 4))
        for _ in range(int.from_bytes(count, "little")):
            number, *first_offset, chunk_count = read_fields(index, "IQI" if is_csi else "II")
            offsets = _read_offsets(index, 2 * chunk_count)
            offsets, counts = (offsets[:2], offsets[2:]) if number == statistics_bin else (offsets, [])
            if relocation.is_recompressed and len(offsets) > 2:
                offsets = _merge_chunks(offsets, relocation)
            values = [*map(relocation.move_virtual_offset, offsets), *counts]
            yield struct.pack("<I", number) + _pack_offsets(list(map(relocation.move_virtual_offset, first_offset)))
            yield struct.pack("<I", len(values) // 2) + _pack_offsets(values)
        if not is_csi:
            offsets = _read_offsets(index, *read_fields(index, "I"))
            yield struct.pack("<I", len(offsets)) + _pack_offsets(list(map(relocation.move_virtual_offset, offsets)))
    yield from iterate_chunks(index)


def _merge_chunks(offsets: list[int], relocation: Relocation) -> list[int]:
    """Writers merge the chunks of a bin that touch one block. Merge all that could have, whatever the boundaries."""
    merged, get_position = offsets[:2], relocation.old_blocks.get_position
    for start, end in zip(offsets[2::2], offsets[3::2], strict=True):
        if 0 <= get_position(start) - get_position(merged[-1]) <= MAX_BGZF_BLOCK_BYTES:
            merged[-1] = end
        else:
            merged += start, end
    return merged


def _relocate_crai(index: IO[bytes], relocation: Relocation) -> Iterator[bytes]:
    while line := index.readline(_MAX_CRAI_LINE_BYTES):
        if len(fields := line.split(b"\t")) != 6 or not fields[3].isdigit():
            raise MalformedFileError(f"it has the line {line!r}")
        fields[3] = b"%d" % relocation.move_offset(int(fields[3]))
        yield b"\t".join(fields)


def _relocate_gzi(index: IO[bytes], relocation: Relocation) -> Iterator[bytes]:
    """It has the address and the position of each block but the first."""
    values, blocks = _read_offsets(index, 2 * read_fields(index, "Q")[0]), relocation.new_blocks
    entries = [each for pair in zip(blocks.addresses[1:-1], blocks.positions[1:-1], strict=True) for each in pair]
    for address, position in zip(values[::2], values[1::2], strict=True):
        if address >= relocation.old_end and not relocation.is_recompressed:
            entries += relocation.move_offset(address), position + relocation.position_change
        elif relocation.old_blocks.get_position(address << 16) != position:
            raise MalformedFileError(f"the block at offset {address:,} does not start at position {position:,}")
    yield _pack_offsets([len(entries) // 2, *entries])


def relocate_tribble(index: IO[bytes], relocation: Relocation | None) -> Iterator[bytes]:
    """Also removes the indexed file's modification time and checksum."""
    move_offset = relocation.move_offset if relocation else int
    magic, index_type, version = read_fields(index, "4sII")
    if (magic, version) != (TRIBBLE_MAGIC, _TRIBBLE_VERSION) or index_type not in (_LINEAR_TYPE, _INTERVAL_TYPE):
        raise MalformedFileError(f"it starts with {magic!r}, and has type {index_type} and version {version}")
    yield struct.pack("<4sII", magic, index_type, version) + read_string(index)
    size, _ = read_fields(index, "qq")
    read_string(index)
    yield struct.pack("<qqx", size if size == _UNKNOWN else move_offset(size), _UNKNOWN)
    yield (fields := read_exactly(index, 8))  # The flags, and the number of properties.
    yield from (read_string(index) for _ in range(2 * int.from_bytes(fields[4:], "little")))
    yield (count := read_exactly(index, 4))
    for _ in range(int.from_bytes(count, "little")):
        yield read_string(index)
        if index_type == _LINEAR_TYPE:
            yield (fields := read_exactly(index, 20))
            block_count = int.from_bytes(fields[4:8], "little")
            yield _pack_offsets(list(map(move_offset, _read_offsets(index, block_count + 1))))
            continue
        yield (count := read_exactly(index, 4))
        for _ in range(int.from_bytes(count, "little")):
            interval, offset, size = read_fields(index, "8sQI")
            yield struct.pack("<8sQI", interval, start := move_offset(offset), move_offset(offset + size) - start)
    yield from iterate_chunks(index)


def _read_offsets(index: IO[bytes], count: int) -> list[int]:
    data = read_exactly(index, 8 * count)
    return list(struct.unpack(f"<{count}Q", data))


def _pack_offsets(offsets: list[int]) -> bytes:
    return struct.pack(f"<{len(offsets)}Q", *offsets)


class IndexFormat(NamedTuple):
    relocate: Callable[[IO[bytes], Relocation], Iterator[bytes]]
    magic: bytes | None  # Of its uncompressed content.
    kinds: tuple[str, ...]  # The values of Relocation.kind that it can index.
    data_suffixes: tuple[str, ...]  # Its suffix may replace these, instead of following them.


INDEX_FORMATS = {
    ".bai": IndexFormat(_relocate_binning_index, b"BAI\1", ("bgzf", "cram"), (".bam", ".cram")),
    ".csi": IndexFormat(_relocate_binning_index, b"CSI\1", ("bgzf",), (".bam", ".bcf", ".gz", ".vcf.gz")),
    ".tbi": IndexFormat(_relocate_binning_index, b"TBI\1", ("bgzf",), (".gz", ".vcf.gz")),
    ".crai": IndexFormat(_relocate_crai, None, ("cram",), (".cram",)),
    ".gzi": IndexFormat(_relocate_gzi, None, ("bgzf",), (".gz",)),
    ".idx": IndexFormat(relocate_tribble, TRIBBLE_MAGIC, ("plain",), ()),
}
