"""Columns of millions of strings, matched exactly without a Python object for each."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from forerun.job.arrays import RaggedArray, join_buffers, mark_run_starts, sort_pairs
from forerun.job.compile.parser import PackedStrings

MIN_VECTORIZED_COUNT = 500


@dataclass(frozen=True)
class StringColumn:
    rows: RaggedArray  # UTF-8 bytes, each row with a terminating NUL.
    hashes: NDArray[np.uint32]

    @classmethod
    def concatenate(cls, parts: Sequence[PackedStrings]) -> Self:
        rows = RaggedArray(
            join_buffers([part.sizes for part in parts], np.int32),
            join_buffers([part.data for part in parts], np.uint8),
        )
        return cls(rows, join_buffers([part.hashes for part in parts], np.uint32))

    def get_string(self, index: int) -> str:
        return self.rows.get_row(index)[:-1].tobytes().decode()

    def find_first_occurrences(self) -> NDArray[np.int32]:
        """Return, for each string, the lowest index of an equal string."""
        first_indices = np.arange(len(self.rows), dtype=np.int32)
        unresolved = first_indices.copy()
        if len(self.rows) >= MIN_VECTORIZED_COUNT:
            # Compare the bytes of each string with those of the first string that has its hash.
            hashes, indices = sort_pairs(self.hashes, first_indices)
            positions = (~mark_run_starts(hashes)).nonzero()[0]
            run_starts = np.maximum.accumulate(np.where(mark_run_starts(hashes[positions]), positions - 1, 0))
            repeats, candidates = sort_pairs(indices[positions], indices[run_starts])
            first_indices[repeats] = candidates
            unresolved = repeats[~self.rows.compare_rows(repeats, self.rows, candidates)].astype(np.int32)
        # A string that differs from the first with its hash can only equal another such string.
        seen: dict[str, int] = {}
        strings = unpack_strings(self.rows.take_rows(unresolved).values.tobytes())
        first_indices[unresolved] = list(map(seen.setdefault, strings, unresolved.tolist()))
        return first_indices


def unpack_strings(data: bytes) -> list[str]:
    """Split UTF-8 data in which a NUL byte follows each string."""
    return data.decode().split("\0")[:-1]


def count_strings(strings: PackedStrings) -> int:
    return len(strings.hashes) // 4
