"""Estimates exposure from levels, in a partition whose tasks have most of their ancestors elsewhere.

Such a partition cannot count exposure: it sees neither which ancestors its remote inputs share, nor which of those
have been audited since. It can measure how fast ancestry widens, and how many levels are verified
(journal/crossing-edges.md).
"""

from collections.abc import Callable, Container, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

SAMPLE_COUNT = 32
MAX_DEPTH = 32
MAX_SAMPLED_WIDTH = 64
EXPOSURE_PER_WIDTH = 1.7  # The unaudited ancestors of a task, relative to those in its farthest unverified level.
MAX_EXTRA_ATTEMPTS_PER_LEVEL = 0.17  # Per task, for each level of the window's depth.


class LevelWindow:
    def __init__(self, levels: NDArray[np.int32], ancestry_widths: list[float]) -> None:
        self._cumulative_counts = np.concatenate(([0], np.bincount(levels).cumsum()))
        self._ancestry_widths = ancestry_widths

    def find_last_level(self, verified_count: int, exposure_limit: float, extra_attempt_share: float = 0) -> int:
        """Return the highest level whose typical task is within exposure_limit, or -1 while too much is redone."""
        depth = _find_position(self._ancestry_widths, exposure_limit / EXPOSURE_PER_WIDTH)
        if extra_attempt_share > MAX_EXTRA_ATTEMPTS_PER_LEVEL * depth:
            return -1
        return int(_find_position(self._cumulative_counts, verified_count) + depth)


def _find_position(ascending: Sequence[float] | NDArray[np.int64], value: float) -> float:
    """Return the fractional index at which ascending reaches value, limited to its ends."""
    index = int(np.searchsorted(ascending, value, "right"))
    if index in (0, len(ascending)):
        return max(index - 1, 0)
    return index - 1 + float((value - ascending[index - 1]) / (ascending[index] - ascending[index - 1]))


def measure_ancestry_widths(
    tasks: Sequence[int], own_tasks: Container[int], get_inputs: Callable[[int], Iterable[int]]
) -> list[float]:
    """Return a typical task's number of ancestors at each distance from 0, by following the own ones among them."""
    frontiers = [[tasks[index * len(tasks) // SAMPLE_COUNT]] for index in range(SAMPLE_COUNT)]
    widths, growth = [1.0], 1.0
    for _ in range(MAX_DEPTH):
        input_lists = [list(filter(None, map(get_inputs, frontier))) for frontier in frontiers]
        ancestors = [set[int]().union(*each) for each in input_lists]
        if (followed_count := sum(map(len, input_lists))) >= SAMPLE_COUNT // 4:
            growth = max(sum(map(len, ancestors)) / followed_count, 1)
        widths.append(widths[-1] * growth)
        frontiers = [
            [task for task in each if task in own_tasks] for each in ancestors if len(each) <= MAX_SAMPLED_WIDTH
        ]
    return widths
