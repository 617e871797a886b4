"""Array primitives of the compiler: ragged arrays in CSR form, and sorting."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

MIN_MEAN_RUN_LENGTH = 64  # From this many values per run, copying slices is faster than indexing each value.
MIN_RUNS_PER_LENGTH = 64  # From this many runs for each distinct row length, copying by length is faster still.
COMPARISON_BLOCK_SIZE = 16_384  # Keeps the temporary arrays in the CPU cache.


@dataclass(frozen=True)
class RaggedArray:
    """Rows of different lengths: row i is values[offsets[i]:offsets[i + 1]]."""

    lengths: Array
    values: Array

    @classmethod
    def concatenate(cls, parts: Sequence[Self]) -> Self:
        return cls(np.concatenate([part.lengths for part in parts]), np.concatenate([part.values for part in parts]))

    def __len__(self) -> int:
        return len(self.lengths)

    @cached_property
    def offsets(self) -> NDArray[np.int64]:
        return compute_offsets(self.lengths)

    @cached_property
    def row_indices(self) -> NDArray[np.int32]:
        """The row of each value."""
        return np.arange(len(self), dtype=np.int32).repeat(self.lengths)

    def get_row(self, row: int) -> Array:
        return self.values[self.offsets[row] : self.offsets[row + 1]]

    def take_rows(self, rows: Array) -> "RaggedArray":
        """Return a copy of the given rows, in that order. The copy may be read-only."""
        lengths = self.lengths.take(rows)
        starts = self.offsets.take(rows)
        ends = starts + lengths
        value_count = int(lengths.sum())
        breaks = (starts[1:] != ends[:-1]).nonzero()[0]
        if len(rows) < 8 * len(breaks) and 8 * len(rows) <= value_count:  # Few rows per run, and many values per row.
            sorted_lengths, order = sort_pairs(lengths, np.arange(len(rows)))
            group_starts = mark_run_starts(sorted_lengths).nonzero()[0]
            if len(group_starts) * MIN_RUNS_PER_LENGTH <= len(breaks):
                groups = np.split(order, group_starts[1:])
                return RaggedArray(lengths, _take_by_length(np.ascontiguousarray(self.values), starts, lengths, groups))
        if (len(breaks) + 1) * MIN_MEAN_RUN_LENGTH <= value_count:
            runs = zip([starts[0], *starts[breaks + 1].tolist()], [*ends[breaks].tolist(), ends[-1]], strict=True)
            # np.concatenate would release the GIL for each slice, and threads would spend their time contending for it.
            view = self.values.data
            data = b"".join([view[start:end] for start, end in runs])
            return RaggedArray(lengths, np.frombuffer(data, self.values.dtype))
        indices = (ends - lengths.cumsum()).repeat(lengths)
        indices += np.arange(value_count)
        return RaggedArray(lengths, self.values.take(indices))

    def compare_rows(self, rows: Array, other: "RaggedArray", other_rows: Array) -> NDArray[np.bool_]:
        """Return whether each of rows equals the corresponding one of other_rows in other."""
        is_equal: NDArray[np.bool_] = self.lengths[rows] == other.lengths[other_rows]
        for start in range(0, len(rows), COMPARISON_BLOCK_SIZE):
            pairs = start + is_equal[start : start + COMPARISON_BLOCK_SIZE].nonzero()[0]
            left, right = self.take_rows(rows[pairs]), other.take_rows(other_rows[pairs])
            differences = (left.values != right.values).nonzero()[0]
            is_equal[pairs[left.offsets.searchsorted(differences, "right") - 1]] = False
        return is_equal

    def transpose(self, column_count: int) -> "RaggedArray":
        """Return, for each value below column_count, the ascending rows that contain it."""
        lengths = np.bincount(self.values, minlength=column_count).astype(np.int32)
        return RaggedArray(lengths, sort_pairs(self.values, self.row_indices)[1])


def _take_by_length(values: Array, starts: Array, lengths: Array, groups: list[Array]) -> Array:
    """Concatenate slices. Each of groups has the indices of those with one length, which are copied as single items."""
    offsets = compute_offsets(lengths)
    result = np.empty(offsets[-1], values.dtype)
    for group in groups:
        if length := lengths.item(group[0]):
            _view_slices(result, length)[offsets[group]] = _view_slices(values, length)[starts[group]]
    return result


def _view_slices(values: Array, length: int) -> Array:
    """Return a view whose item i is values[i : i + length]."""
    return np.ndarray(len(values) - length + 1, f"V{length * values.itemsize}", values, strides=values.strides)


def compute_offsets(lengths: Array, dtype: type[np.integer[Any]] = np.int64) -> Array:
    """Return 0 followed by the cumulative sums of lengths."""
    offsets = np.zeros(len(lengths) + 1, dtype)
    offsets[1:] = lengths
    return offsets.cumsum(out=offsets)


def extend_array(values: Array, length: int) -> Array:
    """Return values with at least length rows. The added ones are zero, and take no memory until they are written."""
    if len(values) >= length:
        return values
    extended = np.zeros((max(length, 2 * len(values)), *values.shape[1:]), values.dtype)
    extended[: len(values)] = values
    return extended


def sort_pairs(keys: Array, values: Array) -> tuple[NDArray[np.uint32], NDArray[np.int32]]:
    """Sort pairs of nonnegative 32-bit integers by key, then by value.

    One SIMD sort of packed 64-bit words is several times faster than a stable argsort.
    """
    pairs = np.empty((len(keys), 2), "<u4")
    pairs[:, 0] = values
    pairs[:, 1] = keys
    pairs.reshape(-1).view("<u8").sort()
    return pairs[:, 1], pairs[:, 0].astype(np.int32)


def sort_indices(keys: Array) -> NDArray[np.int32]:
    """Return the stable argsort of nonnegative 32-bit keys."""
    return sort_pairs(keys, np.arange(len(keys), dtype=np.int32))[1]


def invert_permutation(permutation: Array) -> NDArray[np.int32]:
    inverse = np.empty(len(permutation), np.int32)
    inverse[permutation] = np.arange(len(permutation), dtype=np.int32)
    return inverse


def rank_representatives(representatives: Array) -> Array:
    """Number sets from 0 in order of their representatives, given the index of each item's representative."""
    is_representative = representatives == np.arange(len(representatives), dtype=np.int32)
    return compute_offsets(is_representative, np.int32)[representatives]


def mark_run_starts(values: Array) -> NDArray[np.bool_]:
    """Return whether each value differs from its predecessor; true for the first."""
    is_start = np.ones(len(values), np.bool_)
    np.not_equal(values[1:], values[:-1], out=is_start[1:])
    return is_start


def join_buffers(buffers: Sequence[bytes], dtype: type[np.generic]) -> Array:
    """Concatenate buffers that hold items of dtype."""
    return np.concatenate([np.frombuffer(buffer, dtype) for buffer in buffers])
