"""Replaces the fields of encoded commands from `files` on, with one encoding for all rows in which those are equal."""

from collections.abc import Callable, Iterator, Sequence
from io import BytesIO
from itertools import chain, islice

import numpy as np
from msgspec import msgpack

from forerun.job.arrays import Array, RaggedArray
from forerun.job.format.spec import CommandSpec, encode_command, encode_leading_fields

Fields = tuple[bytes, bytes]  # The header of the MessagePack array, and the items from `files` on.

_PARTS_PER_BLOCK = 4096
_ARRAY_16 = 0xDC  # Starts a MessagePack array of more than 15 items.
_decode_command = msgpack.Decoder(CommandSpec).decode


class SpecSplicer:
    """The specs of the rows in each of groups must be commands that differ only in the fields before `files`."""

    def __init__(self, specs: RaggedArray, groups: Sequence[list[int]]) -> None:
        self._specs = specs
        self._first_rows = [rows[0] for rows in groups]
        self._leading_sizes = [len(encode_leading_fields(self.decode_spec(index))) for index in range(len(groups))]
        rows = np.fromiter(chain.from_iterable(groups), np.intp)
        order = rows.argsort()
        self._rows = rows[order]  # Those in any group. The next three arrays are parallel to it.
        self._group_indices = np.arange(len(groups)).repeat(list(map(len, groups)))[order]
        header_sizes = np.array([_get_header_size(specs.get_row(row).data) for row in self._first_rows], np.intp)
        trailing_sizes = specs.lengths[self._first_rows] - header_sizes - np.array(self._leading_sizes, np.intp)
        self._kept_starts = specs.offsets[self._rows] + header_sizes[self._group_indices]
        self._kept_ends = specs.offsets[self._rows + 1] - trailing_sizes[self._group_indices]

    def decode_spec(self, group_index: int) -> CommandSpec:
        """Return the spec of the group's first row."""
        return _decode_command(self._specs.get_row(self._first_rows[group_index]).data)

    def encode_fields(self, group_index: int, spec: CommandSpec) -> Fields:
        """spec is the result of decode_spec, with other values from `files` on."""
        data = encode_command(spec)
        header_size = _get_header_size(data)
        return data[:header_size], data[header_size + self._leading_sizes[group_index] :]

    def compute_lengths(self, fields: Sequence[Fields]) -> Array:
        """Return the size of each row's spec, given the new fields of each group."""
        added_sizes = np.array([len(header) + len(tail) for header, tail in fields], np.intp)
        lengths = self._specs.lengths.astype(np.int32)
        lengths[self._rows] = self._kept_ends - self._kept_starts + added_sizes[self._group_indices]
        return lengths

    def join_specs(self, fields: Sequence[Fields]) -> RaggedArray:
        """Return the specs of all rows."""
        buffer = BytesIO()
        buffer.writelines(self.iterate_parts(fields.__getitem__))
        return RaggedArray(self.compute_lengths(fields), np.frombuffer(buffer.getbuffer(), np.uint8))

    def iterate_blocks(self, fields: Sequence[Fields]) -> Iterator[bytes]:
        """Yield the values of join_specs in few blocks, because hashing each one releases the GIL."""
        parts = self.iterate_parts(fields.__getitem__)
        while block := list(islice(parts, _PARTS_PER_BLOCK)):
            yield b"".join(block)

    def iterate_parts(self, get_fields: Callable[[int], Fields]) -> Iterator[bytes | memoryview]:
        """Yield the values of join_specs in bounded memory. Consecutive rows without a group form one part."""
        data, offsets, position = self._specs.values.data, self._specs.offsets, 0
        columns = self._group_indices, offsets[self._rows], self._kept_starts, self._kept_ends, offsets[self._rows + 1]
        for index, start, kept_start, kept_end, end in zip(*(each.data for each in columns), strict=True):
            header, tail = get_fields(index)
            yield from (data[position:start], header, data[kept_start:kept_end], tail)
            position = end
        yield data[position:]


def _get_header_size(encoded_spec: bytes | memoryview) -> int:
    return 3 if encoded_spec[0] == _ARRAY_16 else 1
