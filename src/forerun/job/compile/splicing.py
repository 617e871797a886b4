"""Replaces the fields of encoded commands from `files` on, with one encoding for all rows in which those are equal."""

from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from itertools import chain

import numpy as np
from msgspec import msgpack

from forerun.job.arrays import RaggedArray
from forerun.job.format.spec import CommandSpec, encode_command, encode_leading_fields

Fields = tuple[bytes, bytes]  # The header of the MessagePack array, and the items from `files` on.

_ARRAY_16 = 0xDC  # Starts a MessagePack array of more than 15 items.
_decode_command = msgpack.Decoder(CommandSpec).decode


class SpecSplicer:
    """The specs of the rows in each of groups must be commands that differ only in the fields before `files`."""

    def __init__(self, specs: RaggedArray, groups: Sequence[list[int]]) -> None:
        self._specs = specs
        self._first_rows = [rows[0] for rows in groups]
        self._leading_sizes = [len(encode_leading_fields(self.decode_spec(index))) for index in range(len(groups))]
        self._group_indices = np.full(len(specs), len(groups))  # The last index stands for no group.
        rows = np.fromiter(chain.from_iterable(groups), np.intp)
        self._group_indices[rows] = np.arange(len(groups)).repeat(list(map(len, groups)))
        header_sizes = np.array([_get_header_size(specs.get_row(row).data) for row in self._first_rows], np.intp)
        trailing_sizes = np.append(specs.lengths[self._first_rows] - header_sizes - self._leading_sizes, 0)
        starts = specs.offsets[:-1] + np.append(header_sizes, 0)[self._group_indices]
        ends = specs.offsets[1:] - trailing_sizes[self._group_indices]
        self._kept_sizes = ends - starts
        data = specs.values.tobytes()
        self._kept_parts = [data[start:end] for start, end in zip(starts.tolist(), ends.tolist(), strict=True)]

    def decode_spec(self, group_index: int) -> CommandSpec:
        """Return the spec of the group's first row."""
        return _decode_command(self._specs.get_row(self._first_rows[group_index]).data)

    def encode_fields(self, group_index: int, spec: CommandSpec) -> Fields:
        """spec is the result of decode_spec, with other values from `files` on."""
        data = encode_command(spec)
        header_size = _get_header_size(data)
        return data[:header_size], data[header_size + self._leading_sizes[group_index] :]

    def join_specs(self, fields: Sequence[Fields]) -> RaggedArray:
        """Return the specs of all rows, given the new fields of each group."""
        headers, tails = (np.array(column, object) for column in zip(*fields, (b"", b""), strict=True))
        parts = [b""] * (3 * len(self._kept_parts))
        parts[0::3] = headers[self._group_indices].tolist()
        parts[1::3] = self._kept_parts
        parts[2::3] = tails[self._group_indices].tolist()
        data = bytearray()
        for start in range(0, len(parts), 4096):  # join needs 80 bytes for each part.
            data += b"".join(parts[start : start + 4096])
        added_sizes = np.array([*(len(header) + len(tail) for header, tail in fields), 0])[self._group_indices]
        return RaggedArray((self._kept_sizes + added_sizes).astype(np.int32), np.frombuffer(data, np.uint8))

    def iterate_parts(self, encode_fields: Callable[[int], Fields]) -> Iterator[bytes]:
        """Like join_specs, in bounded memory."""
        get_fields = lru_cache(maxsize=64)(encode_fields)
        for index, part in zip(self._group_indices.tolist(), self._kept_parts, strict=True):
            header, tail = get_fields(index) if index < len(self._first_rows) else (b"", b"")
            yield from (header, part, tail)


def _get_header_size(encoded_spec: bytes | memoryview) -> int:
    return 3 if encoded_spec[0] == _ARRAY_16 else 1
