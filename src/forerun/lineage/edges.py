"""Removes edges from arrays in CSR form."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike, NDArray


def remove_entries(
    offsets: ArrayLike, values: ArrayLike, entries: Iterable[tuple[int, int]]
) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
    """Return offsets and values without the given (row, value) entries."""
    offsets, values = np.asarray(offsets), np.asarray(values)
    values_by_row: dict[int, list[int]] = {}
    for row, value in entries:
        values_by_row.setdefault(row, []).append(value)
    is_removed = np.zeros(len(values), np.bool_)
    for row, removed in values_by_row.items():
        is_removed[offsets[row] : offsets[row + 1]] = np.isin(values[offsets[row] : offsets[row + 1]], removed)
    return (offsets - np.flatnonzero(is_removed).searchsorted(offsets)).astype(np.int32), values[~is_removed]
