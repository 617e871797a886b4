"""Writes a file with an edited header, and records where its records have moved."""

import os
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import repeat, takewhile
from typing import IO, Literal

from forerun.normalize.compression import (
    BGZF_BLOCK_BYTES,
    BGZF_END,
    compress_bgzf_block,
    open_chunks,
    read_bgzf_block,
)
from forerun.normalize.edits import MalformedFileError, apply_edits, iterate_chunks
from forerun.normalize.headers import HeaderEdits

_MISSING_OFFSETS = (0, 2**64 - 1)  # An index has these for a region without records.


@dataclass
class BlockTable:
    """For each of some consecutive BGZF blocks and for their end, its *address* in the file and its *position* in the
    uncompressed content."""

    addresses: "array[int]" = field(default_factory=lambda: array("Q", [0]))
    positions: "array[int]" = field(default_factory=lambda: array("Q", [0]))

    def add_block(self, size: int, content_size: int) -> None:
        self.addresses.append(self.addresses[-1] + size)
        self.positions.append(self.positions[-1] + content_size)

    def get_position(self, virtual_offset: int) -> int:
        index = bisect_left(self.addresses, address := virtual_offset >> 16)
        if index < len(self.addresses) and self.addresses[index] == address:
            position = self.positions[index] + (virtual_offset & 0xFFFF)
            if position <= self.positions[min(index + 1, len(self.positions) - 1)]:
                return position
        raise MalformedFileError(f"the offset {virtual_offset:#x} is not in a block of the file")

    def get_virtual_offset(self, position: int) -> int:
        index = bisect_right(self.positions, position) - 1
        return self.addresses[index] << 16 | position - self.positions[index]


@dataclass
class Relocation:
    """The first old_end bytes of a file of old_size bytes were replaced by new_end bytes. The others were copied."""

    kind: Literal["plain", "bgzf", "cram"]
    old_size: int
    old_end: int = 0
    new_end: int = 0
    # For BGZF, of the replaced bytes:
    old_blocks: BlockTable = field(default_factory=BlockTable)
    new_blocks: BlockTable = field(default_factory=BlockTable)
    header_end: int = 0  # A position of old_blocks.
    position_change: int = 0

    @property
    def is_recompressed(self) -> bool:
        return self.kind == "bgzf" and self.old_end == self.old_size

    @property
    def first_record_offset(self) -> int:
        """As an index of the old file has it."""
        return self.old_blocks.get_virtual_offset(self.header_end) if self.kind == "bgzf" else self.old_end

    def move_offset(self, offset: int) -> int:
        if offset and not self.old_end <= offset <= self.old_size:
            raise MalformedFileError(f"the offset {offset:,} is not that of a record in the file")
        return offset and offset + self.new_end - self.old_end

    def move_virtual_offset(self, offset: int) -> int:
        if offset in _MISSING_OFFSETS:
            return offset
        if self.kind != "bgzf" or (offset >> 16 >= self.old_end and not self.is_recompressed):
            return self.move_offset(offset >> 16) << 16 | offset & 0xFFFF
        if (position := self.old_blocks.get_position(offset)) < self.header_end:
            raise MalformedFileError(f"the offset {offset:#x} is in the header of the file")
        return self.new_blocks.get_virtual_offset(position + self.position_change)


def rewrite_bgzf(file: IO[bytes], header: HeaderEdits, relocation: Relocation) -> Iterator[bytes]:
    """Yield the edited file, and complete relocation.

    The blocks after the header's are copied, unless their boundaries depend on the length of what the edits overwrite.
    A header of fixed size keeps the boundaries of its own blocks too.
    """
    old_blocks, new_blocks = relocation.old_blocks, relocation.new_blocks
    relocation.header_end, relocation.position_change = header.end, header.size_change

    def can_copy_remainder() -> bool:
        position = old_blocks.positions[-1]
        return position == header.end or (position > header.end and header.has_fixed_size)

    def read_blocks() -> Iterator[bytes]:
        while (address := file.tell()) < relocation.old_size and not can_copy_remainder():
            block = read_bgzf_block(file)
            old_blocks.add_block(file.tell() - address, len(block))
            yield block

    def iterate_block_sizes() -> Iterator[int]:
        if header.has_fixed_size:
            while content.peek(1):  # This reads the next of old_blocks.
                position = new_blocks.positions[-1]
                yield old_blocks.positions[bisect_right(old_blocks.positions, position)] - position
            return
        # The records start a block, so that the next edit of the header can copy them.
        block_count, remainder = divmod(header.end + header.size_change, BGZF_BLOCK_BYTES)
        yield from [BGZF_BLOCK_BYTES] * block_count + [remainder] * bool(remainder)
        yield from repeat(BGZF_BLOCK_BYTES)

    content = open_chunks(apply_edits(open_chunks(read_blocks()), header.edits))
    for block in takewhile(bool, map(content.read, iterate_block_sizes())):
        yield (compressed := compress_bgzf_block(block))
        new_blocks.add_block(len(compressed), len(block))
    relocation.old_end, relocation.new_end = old_blocks.addresses[-1], new_blocks.addresses[-1]
    if relocation.is_recompressed:  # A file without the marker may be truncated, which its readers must still notice.
        file.seek(-len(BGZF_END), os.SEEK_END)
        yield BGZF_END * (file.read() == BGZF_END)
    yield from iterate_chunks(file)
