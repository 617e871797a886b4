"""Tells clients which groups are released, without their reading the log. job/compile/groups.py numbers the groups."""

import zlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from forerun.job.format.graph import PartitionGraph
from forerun.lineage.tasks import TaskTable


class GroupCounter:
    """A group within one partition is counted here. One that is shared is released once all its partitions say so.

    shared_groups is zlib-compressed, with a uint16 for each shared group: the number of its partitions if this one
    has committed its part, and otherwise 0. It is empty while all are 0. In an open job it has the indices of
    JobRecord.shared_groups, which also counts the partitions of other submissions.
    """

    def __init__(self, graph: PartitionGraph, committed: NDArray[np.bool_], skipped_tasks: Sequence[int] = ()) -> None:
        self.released_count = 0
        self.skipped_tasks = b""  # As in PartitionSummary.
        self._skipped_tasks: dict[int, int] = {}  # By group number.
        self._first_task = graph.first_task
        self.shared_groups = b""
        self._numbers = graph.group_numbers.astype(np.min_scalar_type(graph.group_numbers.max(initial=0)))
        self._partition_counts = graph.group_partition_counts
        self._indices = graph.shared_group_indices
        if not len(self._indices):
            self._indices = np.arange(len(self._partition_counts), dtype=np.int32)
        self._shared_states = np.zeros(self._indices.max(initial=-1) + 1, np.uint16)
        self._uncommitted_counts = np.bincount(self._numbers).astype(np.int32)
        self.record_commits(np.flatnonzero(committed[: graph.task_count]))
        self.record_skips(skipped_tasks)

    def record_skips(self, tasks: Sequence[int]) -> None:
        group_count = len(self._skipped_tasks)
        for task in tasks if len(self._numbers) else ():
            self._skipped_tasks.setdefault(self._numbers.item(task - self._first_task), task)
        if len(self._skipped_tasks) > group_count:
            self.skipped_tasks = zlib.compress(np.fromiter(self._skipped_tasks.values(), "<i4").data, zlib.Z_BEST_SPEED)

    def record_commits(self, vertices: NDArray[np.integer]) -> None:
        if not len(self._numbers):
            return
        numbers, counts = np.unique(self._numbers[vertices], return_counts=True)
        self._uncommitted_counts[numbers] -= counts
        complete = numbers[(self._uncommitted_counts[numbers] == 0) & (numbers > 0)].astype(np.intp) - 1
        shared = complete[complete < len(self._partition_counts)]
        self.released_count += len(complete) - len(shared)
        if len(shared):
            self._shared_states[self._indices[shared]] = self._partition_counts[shared]
            self.shared_groups = zlib.compress(self._shared_states.astype("<u2").data, zlib.Z_BEST_SPEED)


def encode_task_bitmap(tasks: TaskTable, states: list[int], vertices: Sequence[int] = ()) -> bytes:
    """Return a zlib-compressed bit for each own task, which is set if it has one of states or is one of vertices."""
    is_selected = np.isin(np.frombuffer(tasks.states, np.uint8, tasks.task_count), states, kind="sort")
    is_selected[list(vertices)] = True
    return zlib.compress(np.packbits(is_selected).data, zlib.Z_BEST_SPEED)
