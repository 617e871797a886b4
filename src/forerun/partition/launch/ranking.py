"""The order in which a partition launches its runnable tasks (journal/speculation-policy.md, journal/launch-order.md).

Tasks launch by longest remaining path. Paths are measured in *levels*, a fixed fraction of the verdict latency, and a
task counts as its step's duration or as one level, whichever is longer. That puts the most time between a short task
and its consumers, so few descendants exist when an audit fails. It also finishes every sample at the very end, so a
job that is long enough is split into *waves* that run one after another. A task belongs to the first wave whose sinks
depend on it.

A job that is too short for waves would write all of its large outputs at once, and publish them in one burst. Its
groups therefore start one after another and end together: an early group leaves more time between its short tasks.

In the order "groups", each group is due when the work that precedes it is done. A task launches by the time that its
first dependent group is due, less its remaining path (journal/panel-night.md).

The tasks of a segment that read the same output launch together. A short side branch would otherwise keep that output
on the workers, and put it into the cut of every result that commits meanwhile (journal/durable-frontier.md).
"""

from array import array
from typing import Any

import numpy as np
from numpy.typing import NDArray

from forerun.costs.estimates import CostEstimates
from forerun.costs.samples import BUCKET_EDGES_S
from forerun.job.format.graph import LAST_POSITION, PartitionGraph
from forerun.lineage.tasks import TaskTable, copy_to_narrow_array, narrow_integers
from forerun.outputs import MAX_INLINE_BYTES
from forerun.partition.commit.segments import SegmentTable
from forerun.partition.launch.paths import RemainingPaths

MAX_WAVE_COUNT = 8  # A power of two, so that halving the count merges whole waves.
LEVELS_PER_VERDICT = 8
MAX_LEVELS_PER_TASK = 1024
RANKS_PER_LEVEL = 8
LONG_PATH_SHARE = 0.01  # The longest paths reach into earlier waves.
MAX_LEVEL_ERROR = 1.5  # Paths are computed again when a step's levels have changed by this factor.
MAX_JOB_LEVELS = 1 << 16


class Ranking:
    def __init__(self, graph: PartitionGraph, tasks: TaskTable, costs: CostEstimates, segments: SegmentTable) -> None:
        self._shared_edges = segments.list_shared_edges()
        self.paths = RemainingPaths(graph, tasks)
        self._costs = costs
        self._step_levels = np.ones(len(costs.task_counts))
        self._path_levels = self._compute_path_levels()
        self._stagger_levels = float(LEVELS_PER_VERDICT)
        self._slack_levels: NDArray[Any] | None = None  # The part of each path that is no execution.
        self._positions = graph.positions
        self._level_s = 0.0
        self._job_levels = float(MAX_JOB_LEVELS)

        # Nothing is known about a remote consumer, so it is assumed to be in the first wave.
        self._waves = (np.diff(graph.export_offsets) == 0) * np.uint8(MAX_WAVE_COUNT - 1)
        sinks = np.flatnonzero(graph.heights == 0)
        deepest_first = sinks[(-graph.levels[sinks]).argsort(kind="stable")]
        self._waves[deepest_first] = np.linspace(0, MAX_WAVE_COUNT, len(sinks), endpoint=False)
        self.paths.propagate_minimum(self._waves)

        is_grouped = costs.groups > 0
        self._is_staggered = bool(is_grouped.any()) and any(
            np.ptp(needs[is_grouped]) for needs in (graph.cpus, graph.memory_mb)
        )
        rows, first_vertices = np.unique(costs.row_indices, return_index=True)
        self._sampled_vertices = first_vertices[np.isnan(costs.mean_durations_s[rows])]
        self.apply_costs()

    def apply_costs(self) -> bool:
        """Returns whether the paths have changed."""
        costs, durations_s = self._costs, self._costs.presume_step_durations_s()
        if durations_s is None or (latency_s := costs.estimate_mean_verdict_latency_s()) is None:
            return False
        level_s = max(latency_s / LEVELS_PER_VERDICT, durations_s.max() / MAX_LEVELS_PER_TASK, BUCKET_EDGES_S[0])
        step_levels, self._level_s = durations_s / level_s, level_s
        has_large_outputs = not self._is_staggered and costs.has_output_above(MAX_INLINE_BYTES)
        # Below one level, a duration matters only for the offsets between groups.
        floor = 1 / RANKS_PER_LEVEL if self._is_staggered or has_large_outputs else 1
        errors = np.log(step_levels.clip(floor) / self._step_levels.clip(floor))
        if np.abs(errors).max() < np.log(MAX_LEVEL_ERROR) and (self._slack_levels is not None) >= has_large_outputs:
            return False
        self._step_levels = step_levels
        self._path_levels = self._compute_path_levels()
        if self._is_staggered:
            work_levels = self.paths.compute_lengths(step_levels[costs.row_indices] * (costs.groups > 0), 0, 0)
            self._stagger_levels = max(float(work_levels.max()), LEVELS_PER_VERDICT)
        elif has_large_outputs:
            busy_levels = self.paths.compute_lengths(step_levels[costs.row_indices], 0, 0)
            self._slack_levels = (self._path_levels - busy_levels).clip(0).astype(np.float16)
        return True

    def apply_job_duration(self, duration_s: float) -> bool:
        """Returns whether the ranks have changed."""
        if not (len(self._positions) and self._level_s):
            return False
        job_levels = min(max(duration_s / self._level_s, 1), MAX_JOB_LEVELS)
        if 1 / MAX_LEVEL_ERROR < job_levels / self._job_levels < MAX_LEVEL_ERROR:
            return False
        self._job_levels = job_levels
        return True

    def _compute_path_levels(self) -> NDArray[Any]:
        levels = self._step_levels.clip(1).round().astype(np.float32)[self._costs.row_indices]
        return narrow_integers(self.paths.compute_lengths(levels, LEVELS_PER_VERDICT, round(levels.mean())))

    def compute_ranks(self, wave_count: int) -> "array[int]":
        """Return the rank of each task, given a divisor of MAX_WAVE_COUNT. The lowest rank launches first."""
        ranks = -self._path_levels.astype(np.float32)
        if len(self._positions):
            ranks += np.float32(self._job_levels / LAST_POSITION) * self._positions
        elif self._is_staggered:
            ranks += self._stagger_levels * self._compute_group_shares()
        elif self._slack_levels is not None:
            ranks -= self._slack_levels * (1 - self._compute_group_shares())
        span = ranks.max() - np.quantile(ranks, LONG_PATH_SHARE, method="lower") + 1
        ranks += span * (self._waves // (MAX_WAVE_COUNT // wave_count))
        self._align_siblings(ranks)
        ranks[self._sampled_vertices] -= np.ptp(ranks) + 1
        ranks *= RANKS_PER_LEVEL
        return copy_to_narrow_array(ranks.round(out=ranks))

    def _compute_group_shares(self) -> NDArray[np.float32]:
        """Return, by task, the share of the partition's groups that precede its own."""
        groups = self._costs.groups
        indices = np.cumsum(np.bincount(groups) > 0)
        return np.asarray((indices - indices[0]) / indices[-1], np.float32)[groups]

    def _align_siblings(self, ranks: NDArray[np.float32]) -> None:
        producers, consumers = self._shared_edges
        if len(producers):
            best_ranks = np.full(len(ranks), np.inf, np.float32)
            np.minimum.at(best_ranks, producers, ranks[consumers])
            np.minimum.at(ranks, consumers, best_ranks[producers])

    def compute_depth_first_ranks(self) -> "array[int]":
        return copy_to_narrow_array(self._path_levels)
