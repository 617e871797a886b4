"""Builds the PartitionSummary that is stored with each log entry, from which clients read a partition's status."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from forerun.lineage.tasks import COMMITTED, TaskTable
from forerun.partition.commit.groups import GroupCounter, encode_task_bitmap
from forerun.partition.failures.omissions import Omissions
from forerun.partition.state.statistics import Statistics
from forerun.partition.state.steps import StepTable
from forerun.partition.takeover.replay import ReplayedLog
from forerun.sink.records import CommitBatch, PartitionSummary

MAX_BITMAP_BYTES = 16_384  # Of PartitionSummary.committed_tasks.


class SummaryBuilder:
    def __init__(
        self, log: ReplayedLog, tasks: TaskTable, omissions: Omissions, statistics: Statistics, steps: StepTable
    ) -> None:
        self._tasks = tasks
        self._omissions = omissions
        self._statistics = statistics
        self._steps = steps
        self._groups = GroupCounter(log.graph, log.committed, log.skipped_tasks)
        self._omitting_entries = log.omitting_entries

    def record_entry(self, entry_index: int, batch: CommitBatch, vertices: NDArray[np.int32], cut_bytes: int) -> None:
        """Count an entry that commits vertices, and adds cut_bytes to the stored cuts."""
        self._groups.record_skips(skipped_tasks := batch.list_skipped_tasks())
        self._groups.record_commits(vertices)
        self._statistics.add_counts(
            skipped_count=len(skipped_tasks),
            command_count=len(batch.commands),
            reused_count=sum(map(len, batch.reused_from.values())),
            cut_bytes=cut_bytes,
        )
        if batch.omitted_inputs:
            self._omitting_entries = [*self._omitting_entries, entry_index]

    def build_summary(
        self,
        batch: CommitBatch,
        vertices: NDArray[np.int32],
        *,
        committed_count: int,
        failed_count: int,
        verified_count: int,
        is_settled: bool,
    ) -> PartitionSummary:
        """Return the summary after the recorded entry. committed_count and failed_count are those before it."""
        steps = self._steps.suspected.values()
        self._statistics.set_unreproducible_steps([step.name for step in steps if step.is_unreproducible])
        summary = PartitionSummary(
            committed_count=committed_count + len(vertices),
            failed_count=failed_count + len(batch.failures),
            blocked_count=self._omissions.blocked_count,
            settled=is_settled,
            committed_at=batch.committed_at,
            counters=self._statistics.take_logged_counters(),
            omitting_entries=self._omitting_entries,
            released_group_count=self._groups.released_count,
            shared_groups=self._groups.shared_groups,
            skipped_tasks=self._groups.skipped_tasks,
            verified_count=verified_count,
        )
        if is_settled and summary.committed_count < self._tasks.task_count:
            bitmap = encode_task_bitmap(self._tasks, [COMMITTED], vertices.tolist())
            summary = replace(summary, committed_tasks=bitmap if len(bitmap) <= MAX_BITMAP_BYTES else b"")
        return summary
