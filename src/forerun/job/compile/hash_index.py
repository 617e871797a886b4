"""Finds the submissions of a job that have one of some hashes, in time that is logarithmic in their number."""

from collections.abc import Sequence

import numpy as np

from forerun.job.arrays import Array


class HashIndex:
    def __init__(self) -> None:
        # Sorted hashes, and the submission of each. A run is more than twice as long as the next one.
        self._runs: list[tuple[Array, Array]] = []
        self._submission_count = 0

    def add_submissions(self, hashes: Sequence[Array]) -> None:
        """Add the hashes of each of the next submissions."""
        if not hashes:
            return
        indices = np.arange(self._submission_count, self._submission_count + len(hashes), dtype=np.uint16)
        self._submission_count += len(hashes)
        run = np.concatenate(hashes), np.repeat(indices, list(map(len, hashes)))
        while self._runs and len(self._runs[-1][0]) <= 2 * len(run[0]):
            earlier = self._runs.pop()
            run = np.concatenate((earlier[0], run[0])), np.concatenate((earlier[1], run[1]))
        order = run[0].argsort(kind="stable")
        self._runs.append((run[0][order], run[1][order]))

    def find_submissions(self, hashes: Array) -> set[int]:
        found: set[int] = set()
        for values, submissions in self._runs:
            starts, stops = values.searchsorted(hashes), values.searchsorted(hashes, side="right")
            for start, stop in zip(starts[starts < stops].tolist(), stops[starts < stops].tolist(), strict=True):
                found.update(submissions[start:stop].tolist())
        return found
