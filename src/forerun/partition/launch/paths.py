"""The longest paths from a partition's tasks to the sinks of the job."""

from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from forerun.job.format.graph import PartitionGraph
from forerun.lineage.tasks import TaskTable, narrow_integers

WIDE_JOIN_INPUT_COUNT = 32
MAX_ANALYZED_HEIGHTS = 10_000  # Each costs several numpy calls. The paths of a deeper partition follow its heights.


class RemainingPaths:
    def __init__(self, graph: PartitionGraph, tasks: TaskTable) -> None:
        self._tasks = tasks
        self._heights = narrow_integers(graph.heights)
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
        tails = np.zeros_like(lengths)
        tails[exported] = self._heights[exported] * float(remote_length) + has_remote_join * join_length
        edge_lengths = lengths + (np.diff(tasks.input_offsets) >= WIDE_JOIN_INPUT_COUNT) * np.float32(join_length)
        for producers, consumers in self._iterate_edges():
            np.maximum.at(tails, producers, tails[consumers] + edge_lengths[consumers])
        return np.asarray(tails + lengths)

    def propagate_minimum(self, values: NDArray[Any]) -> None:
        """Lower each task's value to the least among its descendants."""
        if self._is_too_deep:
            return values.fill(values.min())
        for producers, consumers in self._iterate_edges():
            np.minimum.at(values, producers, values[consumers])

    def _iterate_edges(self) -> Iterator[tuple[NDArray[np.int32], NDArray[np.int32]]]:
        """Yield the producers and consumers of the local edges, for each height of a consumer in ascending order."""
        tasks, inputs = self._tasks, np.frombuffer(self._tasks.inputs, np.int32)
        is_local = inputs < tasks.task_count
        consumers = np.arange(tasks.task_count, dtype=np.int32).repeat(np.diff(tasks.input_offsets))[is_local]
        order = self._heights[consumers].argsort(kind="stable")
        consumers, producers = consumers[order], inputs[is_local][order]
        for start, stop in pairwise(np.flatnonzero(np.diff(self._heights[consumers], prepend=-1, append=-1))):
            yield producers[start:stop], consumers[start:stop]
