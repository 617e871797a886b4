"""The order in which a partition launches its runnable tasks (journal/speculation-policy.md).

Tasks launch by longest remaining path. That puts the most time between a task and its consumers, so few descendants
exist when an audit fails. It also finishes every sample at the very end, so a job that is long enough is split into
*waves* that run one after another. A task belongs to the first wave whose sinks depend on it.
"""

from array import array
from itertools import pairwise

import numpy as np

from forerun.job.format.graph import PartitionGraph
from forerun.lineage.tasks import copy_to_narrow_array, narrow_integers

MAX_WAVE_COUNT = 8  # A power of two, so that halving the count merges whole waves.
WIDE_JOIN_INPUT_COUNT = 32
JOIN_DELAY_LEVELS = 8  # Added to the path through a wide join, which waits for the audits of its inputs.
MAX_ANALYZED_HEIGHTS = 10_000  # Each costs several numpy calls. Deeper partitions are ranked by height alone.


class Ranking:
    """The remaining path length and the wave of each task."""

    def __init__(self, graph: PartitionGraph) -> None:
        input_counts = np.diff(graph.input_offsets)
        is_local = graph.inputs < graph.task_count
        consumers = np.arange(graph.task_count, dtype=np.int32).repeat(input_counts)[is_local]
        order = graph.heights[consumers].argsort(kind="stable")
        consumers, producers = consumers[order], graph.inputs[is_local][order]
        height_starts = np.flatnonzero(np.diff(graph.heights[consumers], prepend=-1, append=-1))
        if len(height_starts) > MAX_ANALYZED_HEIGHTS:
            self._path_lengths, self._waves = graph.heights.copy(), np.zeros(graph.task_count, np.uint8)
            return

        # Nothing is known about a remote consumer, so it is assumed to be a wide join of the first wave. Those of a
        # task with many local consumers are assumed to resemble them.
        is_exported = np.diff(graph.export_offsets) > 0
        has_few_consumers = np.diff(graph.consumer_offsets)[: graph.task_count] < WIDE_JOIN_INPUT_COUNT
        path_lengths = graph.heights + (is_exported & has_few_consumers) * np.int32(JOIN_DELAY_LEVELS)
        waves = ~is_exported * np.uint8(MAX_WAVE_COUNT - 1)
        sinks = np.flatnonzero(graph.heights == 0)
        deepest_first = sinks[(-graph.levels[sinks]).argsort(kind="stable")]
        waves[deepest_first] = np.linspace(0, MAX_WAVE_COUNT, len(sinks), endpoint=False)

        edge_lengths = 1 + (input_counts >= WIDE_JOIN_INPUT_COUNT) * np.int32(JOIN_DELAY_LEVELS)
        for start, stop in pairwise(height_starts):
            sources, targets = producers[start:stop], consumers[start:stop]
            np.maximum.at(path_lengths, sources, path_lengths[targets] + edge_lengths[targets])
            np.minimum.at(waves, sources, waves[targets])
        self._path_lengths, self._waves = narrow_integers(path_lengths), waves

    def compute_ranks(self, wave_count: int) -> "array[int]":
        """Return the rank of each task, given a divisor of MAX_WAVE_COUNT. The lowest rank launches first."""
        waves = self._waves.astype(np.int32) // (MAX_WAVE_COUNT // wave_count)
        return copy_to_narrow_array(waves * (int(self._path_lengths.max()) + 1) - self._path_lengths)

    def compute_depth_first_ranks(self) -> "array[int]":
        return copy_to_narrow_array(self._path_lengths)
