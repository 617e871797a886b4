"""The longest paths from a partition's tasks to the sinks of the job."""

from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from forerun.job.arrays import RaggedArray
from forerun.job.format.graph import PartitionGraph
from forerun.lineage.tasks import TaskTable, narrow_integers

WIDE_JOIN_INPUT_COUNT = 32
MAX_ANALYZED_HEIGHTS = 10_000  # Each costs several numpy calls. The paths of a deeper partition follow its heights.


class RemainingPaths:
    def __init__(self, graph: PartitionGraph, tasks: TaskTable) -> None:
        self._tasks = tasks
        self._heights = narrow_integers(graph.heights)
        self._height_offsets = np.unique(np.bincount(graph.heights).cumsum()).tolist()
        self._is_too_deep = np.ptp(graph.heights) >= MAX_ANALYZED_HEIGHTS
        self._exported = np.flatnonzero(np.diff(graph.export_offsets)).astype(np.int32)

    def compute_lengths(self, lengths: NDArray[Any], join_length: float, remote_length: float) -> NDArray[Any]:
        """Return the longest path from each task on, given each task's own length.

        A wide join waits for the audits of its inputs, which adds join_length. A remote task has remote_length.
        """
        tasks, exported, lengths = self._tasks, self._exported, lengths.astype(np.float32)
        if self._is_too_deep:
            return np.asarray((self._heights + 1.0) * lengths.mean(), np.float32)
        # A remote consumer is assumed to be a wide join, unless it resembles the task's many local ones.
        has_remote_join = np.diff(tasks.consumer_offsets)[exported] < WIDE_JOIN_INPUT_COUNT
        tails = np.zeros(len(tasks.states), np.float32)
        tails[exported] = self._heights[exported] * float(remote_length) + has_remote_join * join_length
        for vertices, inputs in self._iterate_heights():
            lengths[vertices] = paths = lengths[vertices] + tails[vertices]
            paths += (inputs.lengths >= WIDE_JOIN_INPUT_COUNT) * np.float32(join_length)
            np.maximum.at(tails, inputs.values, paths.repeat(inputs.lengths))
        return lengths

    def propagate_minimum(self, values: NDArray[Any]) -> None:
        """Lower each task's value to the least among its descendants."""
        if self._is_too_deep:
            return values.fill(values.min())
        for vertices, inputs in self._iterate_heights():
            is_own = inputs.values < len(values)
            np.minimum.at(values, inputs.values[is_own], values[vertices].repeat(inputs.lengths)[is_own])

    def _iterate_heights(self) -> Iterator[tuple[NDArray[Any], RaggedArray]]:
        """Yield the tasks of each height and their inputs, in ascending order. No array spans all edges."""
        order = self._heights.argsort(kind="stable").astype(np.int32)
        for start, stop in pairwise([0, *self._height_offsets]):
            yield order[start:stop], self._tasks.gather_inputs(order[start:stop])
