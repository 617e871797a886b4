"""Divides a partition's tasks into the segments that commit together (journal/durable-frontier.md).

An edge is *internal* if both ends have the same group or, without groups, if it is narrow. Internal edges connect the
tasks of a *unit*. A task's *stage* rises with each other edge that may descend from its own unit, such as the edge from
a cohort step back to a sample. A *segment* is one stage of one unit. Stages rise along every edge between segments, so
no segment waits for one that waits for it, in this partition or another.
"""

from functools import cached_property
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from forerun.job.arrays import mark_run_starts, sort_indices
from forerun.job.compile.analysis import label_components
from forerun.job.format.graph import COMMAND_FLAG, HUB_FLAG, NETWORK_FLAG, PUBLISH_FLAG, PartitionGraph
from forerun.lineage.tasks import TaskTable, narrow_integers

MAX_INTERNAL_FAN = 16  # Without groups, a task with more inputs or consumers is taken to connect samples.


class SegmentTable:
    """The properties are by own task. A job without blobs computes none of them."""

    def __init__(self, graph: PartitionGraph, tasks: TaskTable) -> None:
        self._tasks = tasks
        self._levels = narrow_integers(np.append(graph.levels, graph.remote_levels))
        self._groups = narrow_integers(graph.group_numbers)
        self._is_exported = np.diff(graph.export_offsets) > 0

    def get_level(self, vertex: int) -> int:
        return int(self._levels[vertex])

    @cached_property
    def numbers(self) -> memoryview:
        tasks, levels = self._tasks, self._levels.astype(np.int32)
        producers, consumers = self._list_edges()
        is_internal = self._find_internal_edges(producers, consumers)
        units = label_components(tasks.task_count, producers[is_internal], consumers[is_internal])
        # An input below the level of a unit's first output to another unit cannot descend from that unit.
        exits = self._is_exported.copy()
        exits[producers[~is_internal & (producers < tasks.task_count)]] = True
        exit_levels = np.full(units.max() + 1, levels.max() + 1, np.int32)
        np.minimum.at(exit_levels, units[exits], levels[: tasks.task_count][exits])
        stages = exit_levels[units] - 1
        np.maximum.at(stages, consumers[~is_internal], levels[producers[~is_internal]])
        edges = np.flatnonzero(is_internal)
        edges = edges[sort_indices(levels[consumers[edges]])]
        for start, stop in pairwise([*np.flatnonzero(mark_run_starts(levels[consumers[edges]])), len(edges)]):
            np.maximum.at(stages, consumers[edges[start:stop]], stages[producers[edges[start:stop]]])
        return narrow_integers(np.unique(units.astype(np.int64) << 32 | stages + 1, return_inverse=True)[1]).data

    @cached_property
    def is_boundary(self) -> bytes:
        """Whether the stores need the task's output even if its whole segment commits at once."""
        numbers, (producers, consumers) = np.asarray(self.numbers), self._list_own_edges()
        is_boundary = self._is_exported | (self._get_flags() & PUBLISH_FLAG > 0)
        is_boundary[producers[numbers[producers] != numbers[consumers]]] = True
        return is_boundary.tobytes()

    @cached_property
    def is_awaited(self) -> bytes:
        """Whether other tasks wait for the task's commit, or a revocation would be costly or repeat side effects."""
        flags, (producers, consumers) = self._get_flags(), self._list_own_edges()
        is_awaited = self._is_exported | (flags & (HUB_FLAG | NETWORK_FLAG) > 0)
        is_awaited[producers[flags[consumers] & NETWORK_FLAG > 0]] = True
        return is_awaited.tobytes()

    @cached_property
    def awaited_level_count(self) -> int:
        """The levels that have remote inputs or awaited tasks: at most how many commits one path waits for in turn."""
        is_awaited = self._is_exported | (self._get_flags() & (HUB_FLAG | NETWORK_FLAG) > 0)
        task_count = self._tasks.task_count
        return len(np.union1d(self._levels[:task_count][is_awaited], self._levels[task_count:]))

    def list_shared_edges(self) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
        """Return the producers and consumers of the commands' outputs that several tasks of one segment alone read."""
        is_shared = (self._get_flags() & COMMAND_FLAG > 0) & (np.diff(self._tasks.consumer_offsets) > 1)[
            : self._tasks.task_count
        ]
        if not is_shared.any():
            return np.zeros(0, np.int32), np.zeros(0, np.int32)
        producers, consumers = self._list_own_edges()
        is_selected = (is_shared & ~np.frombuffer(self.is_boundary, np.bool_))[producers]
        return producers[is_selected], consumers[is_selected]

    def _get_flags(self) -> NDArray[np.uint8]:
        return np.frombuffer(self._tasks.flags, np.uint8)

    def _list_edges(self) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
        """Return the producer and the consumer of each edge."""
        own = np.arange(self._tasks.task_count, dtype=np.int32)
        return np.frombuffer(self._tasks.inputs, np.int32), own.repeat(np.diff(self._tasks.input_offsets))

    def _list_own_edges(self) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
        producers, consumers = self._list_edges()
        return producers[is_own := producers < self._tasks.task_count], consumers[is_own]

    def _find_internal_edges(self, producers: NDArray[np.int32], consumers: NDArray[np.int32]) -> NDArray[np.bool_]:
        tasks = self._tasks
        groups = np.full(len(tasks.states), -1, np.int32)  # No own task has the group of a remote one.
        groups[: tasks.task_count] = self._groups if len(self._groups) else 0
        fans = np.maximum(np.diff(tasks.consumer_offsets)[producers], np.diff(tasks.input_offsets)[consumers])
        is_internal: NDArray[np.bool_] = groups[producers] == groups[consumers]
        return is_internal & ((groups[consumers] > 0) | (fans <= MAX_INTERNAL_FAN))
