"""Groups commits, revocable rows, supersessions and failures into log entries, one in flight at a time."""

from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace
from numpy.typing import NDArray

from forerun.costs.estimates import CostEstimates
from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tasks import COMMITTED, TaskTable
from forerun.outputs import SKIPPED_OUTPUT, Output
from forerun.partition.commit.cuts import CutTable
from forerun.partition.commit.groups import GroupCounter, encode_task_bitmap
from forerun.partition.commit.rows import (
    BYTES_PER_FILE,
    MAX_BATCH_FILES,
    MAX_BATCH_TASKS,
    count_fitting_rows,
    encode_rows,
)
from forerun.partition.edges.exports import Exports
from forerun.partition.failures.omissions import Omissions
from forerun.partition.interfaces import Append, Claim, Instructions
from forerun.partition.state.attempts import Attempt, AttemptTable
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.partition.state.steps import StepTable
from forerun.partition.takeover.launches import UnloggedLaunches
from forerun.partition.takeover.replay import ReplayedLog
from forerun.sink.command_logs import has_inline_logs, split_logs
from forerun.sink.log_index import LogIndexer
from forerun.sink.records import CommitBatch, PartitionSummary, TaskFailure, TreePin
from forerun.tools.sets import decode_tool_set

MAX_BITMAP_BYTES = 16_384  # Of PartitionSummary.committed_tasks.
MAX_REUSABLE_VALUE_BYTES = 128 << 20  # Per job: inline values that are logged only so that a later job can reuse them.
MAX_UNLOGGED_TASKS = 200_000  # Launches pause above this, which bounds memory while the stores are unavailable.

# Between two entries a partition waits for a fraction of the audit turnaround, which the release has already taken.
LINGER_FRACTION = 0.01
MIN_LINGER_S = 0.2  # Applies unless something may be idle until the entry is logged.
MAX_LINGER_S = 1.0


class CommitPipeline:
    def __init__(
        self,
        claim: Claim,
        log: ReplayedLog,
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        cuts: CutTable,
        exports: Exports,
        omissions: Omissions,
        statistics: Statistics,
        costs: CostEstimates,
        steps: StepTable,
        instructions: Instructions,
    ) -> None:
        self.committed_count = int(log.committed[: tasks.task_count].sum())
        self.failed_count = 0
        self.uncommitted_count = 0  # Irrevocable tasks, queued or in flight.
        self.has_abandoned_revocable = False  # The revocable tasks count as settled, and stay as they are.
        self.in_flight: CommitBatch | None = None
        self.appended_at = -MAX_LINGER_S
        self.launches = UnloggedLaunches(tasks)
        self._claim = claim
        self._tasks = tasks
        self._outputs = outputs
        self._revocable = attempts.verified
        self._cuts = cuts
        self._exports = exports
        self._omissions = omissions
        self._statistics = statistics
        self._costs = costs
        self._steps = steps
        self._instructions = instructions
        self._groups = GroupCounter(log.graph, log.committed, log.skipped_tasks)
        self._log_length = log.length
        self._indexer = LogIndexer()
        self._omitting_entries = log.omitting_entries
        self._min_attempt_number = log.min_attempt_number
        self._committed_at = log.committed_at
        self._trees: dict[str, TreePin] = {}
        self._create_attempts: Callable[[list[int]], list[Attempt]] | None = None
        # What the next entry holds.
        self._committing: list[Attempt | int] = []  # An int is the vertex of a reused result that has no attempt yet.
        self._vertex_count = 0  # Of those.
        self._continued: set[Attempt] = set()  # Those that must share an entry with the next one.
        self._unlogged: list[Attempt] = []  # Revocable when they were added.
        self._superseded: list[Attempt] = []
        self._successes: list[tuple[int, bytes]] = []
        self._adopted_ids: list[int] | None = None
        self._failures: list[TaskFailure] = []
        self._has_exports = False
        self._is_urgent = False
        # What follows the entry in flight.
        self._logged_attempts: list[Attempt] = []
        self._reopened_vertices: list[int] = []
        self._durable_vertices: list[int] = []
        self._unreferenced_vertices: list[int] = []
        self._uncommitted_executions: set[int] | None = None  # Computed on demand.
        self._is_adoption_logged = claim.ownership.epoch == 1
        self._is_settlement_recorded = False
        self._record_failures(log.failures)

    @property
    def allows_launches(self) -> bool:
        unlogged_count = self.uncommitted_count - self._vertex_count + len(self._unlogged)
        return self._is_adoption_logged and unlogged_count < MAX_UNLOGGED_TASKS

    def set_trees(self, trees: dict[str, TreePin]) -> None:
        self._trees = trees

    @property
    def has_losses(self) -> bool:
        return bool(self.failed_count or self._omissions.blocked_count)

    @property
    def has_unlogged_losses(self) -> bool:
        """Whether a failure or an omission has yet to block or release a consumer."""
        batch = self.in_flight
        return bool(self._failures or self._omissions.unlogged or (batch and (batch.failures or batch.omissions)))

    def add_irrevocable(self, attempts: list[Attempt], is_atomic: bool = False) -> None:
        """Queue attempts for their commit. Their inputs must be irrevocable, and their cut on the stores."""
        is_exported = self._exports.is_exported
        self._committing += attempts
        self._continued.update(attempts[:-1] if is_atomic else ())
        self._uncommitted_executions = None
        self.uncommitted_count += len(attempts)
        self._has_exports = self._has_exports or any([is_exported[attempt.vertex] for attempt in attempts])  # noqa: C419

    def add_revocable(self, attempts: list[Attempt]) -> None:
        self._unlogged += [attempt for attempt in attempts if not attempt.is_logged]
        self._uncommitted_executions = None

    def abandon_revocable(self) -> None:
        self.has_abandoned_revocable = self._is_urgent = True

    def set_attempt_factory(self, create_attempts: Callable[[list[int]], list[Attempt]]) -> None:
        self._create_attempts = create_attempts

    def add_reused(self, vertices: list[int]) -> None:
        """Queue verified tasks that are not exported. The factory creates their attempts when their entry is built."""
        self._committing += vertices
        self._vertex_count += len(vertices)
        self.uncommitted_count += len(vertices)

    def add_superseded(self, attempts: list[Attempt], is_urgent: bool) -> None:
        """A rollback goes into one entry, so that no input is replaced before its consumers' supersession is logged."""
        self._superseded += attempts
        self._is_urgent |= is_urgent and bool(attempts)

    def add_success(self, task: int, input_digest: bytes) -> None:
        self._successes.append((task, input_digest))

    def add_adopted(self, attempt_ids: list[int]) -> None:
        self._adopted_ids, self._is_urgent = attempt_ids, True

    def add_failure(self, failure: TaskFailure) -> None:
        self._failures.append(failure)

    def has_result(self, execution: int) -> bool:
        """Return whether an execution of a verified attempt supplied one of its two results, and no row has it yet."""
        if self._uncommitted_executions is None:
            queued = [each for each in self._committing if isinstance(each, Attempt) and not each.is_logged]
            attempts = queued + self._unlogged + self._logged_attempts
            self._uncommitted_executions = {
                id for each in attempts for id in (each.primary_execution, each.audit_execution)
            }
        return execution in self._uncommitted_executions

    def count_unsettled(self) -> int:
        settled_count = self.committed_count + self.failed_count + self._omissions.blocked_count
        return self._tasks.task_count - settled_count - len(self._revocable) * self.has_abandoned_revocable

    def count_verified(self) -> int:
        """Count the verified tasks that are not committed."""
        return self.uncommitted_count + len(self._revocable)

    def is_entry_due(self, now: float, turnaround_s: float, has_ready_tasks: bool) -> bool:
        if self.in_flight is not None:
            return False
        has_unlogged_recovery = self._statistics.has_unlogged_recovery or self._cuts.has_unlogged_changes()
        if self._is_settlement_recorded:  # Other partitions may still need its outputs.
            return has_unlogged_recovery
        if self._is_urgent or self._omissions.unlogged or now >= self.launches.first_launched_at + MAX_LINGER_S:
            return True
        has_rows = self._committing or self._unlogged
        if not (has_rows or self._failures or self._superseded or self._successes) and self.count_unsettled():
            return has_unlogged_recovery and now >= self.appended_at + MIN_LINGER_S
        is_awaited = not has_ready_tasks and (self._has_exports or self._superseded or not self._tasks.live_count)
        linger_s = min(max(LINGER_FRACTION * turnaround_s, 0 if is_awaited else MIN_LINGER_S), MAX_LINGER_S)
        is_full = len(self._committing) >= min(MAX_BATCH_TASKS, self.count_unsettled())
        if self._vertex_count and self._tasks.running_count:  # Building entries at full speed would delay launches.
            is_full = False
        return is_full or now >= self.appended_at + linger_s

    def append_entry(self, now: float) -> None:
        self.appended_at = now
        attempts, revocable = self._take_committing(), self._take_revocable()
        logs = self._split_logs(attempts + revocable)
        vertices = np.fromiter([attempt.vertex for attempt in attempts], np.int32)
        self._unreferenced_vertices = self._outputs.drop_commit_references(vertices)
        stored = self._cuts.take_stored(attempts, MAX_BATCH_FILES)
        freed, freed_digests = self._cuts.take_freed(self._unreferenced_vertices)
        values, published = self._select_logged_values(attempts, vertices)
        failure_count = _count_fitting_failures(self._failures)
        self._failures, later_failures = self._failures[:failure_count], self._failures[failure_count:]
        if attempts or self._failures:
            self._committed_at = self._instructions.get_wall_time()
        self._is_settlement_recorded = not self._unlogged and self.count_unsettled() == len(attempts) + failure_count
        batch = self.in_flight = replace(
            self._build_batch(attempts, vertices, revocable),
            outputs=values,
            stored=list(map(self._tasks.get_task, stored)),
            freed=list(map(self._tasks.get_task, freed)),
        )
        self._groups.record_skips(skipped_tasks := batch.list_skipped_tasks())
        self._statistics.add_counts(
            skipped_count=len(skipped_tasks),
            command_count=len(batch.commands),
            reused_count=sum(map(len, batch.reused_from.values())),
            cut_bytes=sum(self._cuts.blobs[each].size for each in stored if each in self._cuts.blobs),
        )
        self._logged_attempts = attempts + revocable + self._superseded
        if self._outputs.has_blobs or self._outputs.has_reused_results:
            self._logged_attempts = [each for each in self._logged_attempts if not (each.is_logged or each.reused_from)]
        for attempt in revocable:
            attempt.mark_logged()
        self._reopened_vertices, self._durable_vertices = [each.vertex for each in self._superseded], published + stored
        self._failures, self._superseded, self._successes, self._adopted_ids = later_failures, [], [], None
        self._is_urgent = bool(later_failures or (self._committing and len(attempts) < MAX_BATCH_TASKS))
        self._is_urgent |= bool(self._unlogged and not self._committing)
        self._has_exports = self._has_exports and bool(self._committing)
        if batch.omitted_inputs:
            self._omitting_entries = [*self._omitting_entries, self._log_length]
        self._groups.record_commits(vertices)
        locate_blobs = self._outputs.locate_blobs
        results = {digest: location for each in published for digest, location in locate_blobs(each).items()}
        cut = {digest: location for each in stored for digest, location in locate_blobs(each).items()}
        summary, index = self._build_summary(batch, vertices), self._indexer.add_batch(batch)
        retained_digests = frozenset(cut.keys() - results.keys())
        self._instructions.append_batch(
            Append(self._log_length, batch, summary, cut | results, index, retained_digests, freed_digests, logs)
        )

    def _take_committing(self) -> list[Attempt]:
        end = min(MAX_BATCH_TASKS, len(self._committing))
        while self._continued and self._committing[end - 1] in self._continued:
            end += 1
        entries: list[Any] = self._committing[:end]
        if self._vertex_count and (vertices := [each for each in entries if type(each) is int]):
            assert self._create_attempts
            created = iter(self._create_attempts(vertices))
            entries = self._committing[:end] = [next(created) if type(each) is int else each for each in entries]
            self._vertex_count -= len(vertices)
        attempts = entries[: count_fitting_rows(entries, self._continued)]
        del self._committing[: len(attempts)]
        self._continued.difference_update(attempts if self._continued else ())
        return attempts

    def _take_revocable(self) -> list[Attempt]:
        """They follow every queued commit, so that the log has each row's inputs."""
        self._unlogged = [each for each in self._unlogged if self._revocable.get(each.vertex) is each]
        row_count = 0 if self._committing else count_fitting_rows(self._unlogged[:MAX_BATCH_TASKS], ())
        attempts, self._unlogged = self._unlogged[:row_count], self._unlogged[row_count:]
        return attempts

    def _split_logs(self, attempts: list[Attempt]) -> bytes:
        """Return the entry's blob of logs. A revocable attempt keeps only a reference to it until its commit."""
        commands = {row: each.command for row, each in enumerate(attempts) if each.command}
        if not any(map(has_inline_logs, commands.values())):
            return b""
        commands, logs = split_logs(commands)
        for row, command in commands.items():
            attempts[row].replace_command(command)
        return logs

    def _encode_rows(self, attempts: list[Attempt]) -> CommitBatch:
        batch = encode_rows(self._claim.job.run, attempts, self._outputs, self._omissions)
        names = {name for data in batch.tool_sets for name in decode_tool_set(data).trees}
        return replace(batch, trees={name: self._trees[name] for name in sorted(names & self._trees.keys())})

    def _build_batch(
        self, attempts: list[Attempt], vertices: NDArray[np.int32], revocable: list[Attempt]
    ) -> CommitBatch:
        committing = set((self._tasks.first_task + vertices).tolist() if self._successes else ())
        revocable_vertices = [attempt.vertex for attempt in revocable]
        values = list(map(self._outputs.get_output, revocable_vertices))
        return replace(
            self._encode_rows(attempts),
            committed_at=self._committed_at,
            failures=self._failures,
            superseded=[attempt.id for attempt in self._superseded],
            successes=[each for each in self._successes if each[0] not in committing],
            adoption_epoch=0 if self._adopted_ids is None else self._claim.ownership.epoch,
            adopted=self._adopted_ids or [],
            unreproducible_steps=self._steps.describe_suspected(),
            omissions=self._omissions.take_unlogged(),
            job_step_costs=self._costs.encode_job_samples() if self._is_settlement_recorded else b"",
            step_costs=self._costs.take_unlogged_samples(),
            launches=self.launches.take_launches(np.append(vertices, np.array(revocable_vertices, np.int32))),
            verified=replace(self._encode_rows(revocable), outputs=values) if revocable else None,
            has_durable_cut=True,
        )

    def _build_summary(self, batch: CommitBatch, vertices: NDArray[np.int32]) -> PartitionSummary:
        steps = self._steps.suspected.values()
        self._statistics.set_unreproducible_steps([step.name for step in steps if step.is_unreproducible])
        summary = PartitionSummary(
            committed_count=self.committed_count + len(vertices),
            failed_count=self.failed_count + len(batch.failures),
            blocked_count=self._omissions.blocked_count,
            settled=self._is_settlement_recorded,
            committed_at=self._committed_at,
            counters=self._statistics.take_logged_counters(),
            omitting_entries=self._omitting_entries,
            released_group_count=self._groups.released_count,
            shared_groups=self._groups.shared_groups,
            skipped_tasks=self._groups.skipped_tasks,
            verified_count=len(self._revocable) - len(self._unlogged),
        )
        if summary.settled and summary.committed_count < self._tasks.task_count:
            bitmap = encode_task_bitmap(self._tasks, [COMMITTED], vertices.tolist())
            summary = replace(summary, committed_tasks=bitmap if len(bitmap) <= MAX_BITMAP_BYTES else b"")
        return summary

    def _select_logged_values(
        self, attempts: list[Attempt], vertices: NDArray[np.int32]
    ) -> tuple[list[Output | None], list[int]]:
        """Return the values that the sink, a new owner or a later job needs, and the published vertices with files."""
        outputs = self._outputs
        is_published = np.frombuffer(self._tasks.flags, np.uint8)[vertices] & PUBLISH_FLAG > 0
        values: list[Any] = list(map(outputs.values.__getitem__, vertices.tolist()))
        published = []
        max_kept_bytes = max(MAX_REUSABLE_VALUE_BYTES // self._claim.job.task_count, len(SKIPPED_OUTPUT))
        for row, is_needed in enumerate((is_published | (outputs.reference_counts[vertices] > 0)).tolist()):
            if type(values[row]) is not bytes:
                values[row] = outputs.get_output(vertex := attempts[row].vertex)
                if is_published[row]:
                    published.append(vertex)
            elif len(values[row]) > max_kept_bytes and not (is_needed or attempts[row].reused_from):
                values[row] = None
        return values, published

    def confirm_entry(self) -> NDArray[np.int32]:
        """Apply the entry in flight, which the sink now holds. Returns the vertices that it commits."""
        assert self.in_flight is not None
        batch, self.in_flight = self.in_flight, None
        attempts, self._logged_attempts, self._uncommitted_executions = self._logged_attempts, [], None
        committed = np.fromiter(batch.tasks, np.int32) - np.int32(self._tasks.first_task)
        self._tasks.mark_committed(committed)
        self._outputs.mark_durable(self._durable_vertices)
        self._tasks.reopen_tasks(self._reopened_vertices, self._min_attempt_number)
        self._is_adoption_logged |= bool(batch.adoption_epoch)
        self._log_length += 1
        self.committed_count += len(committed)
        self.uncommitted_count -= len(committed)
        self._instructions.discard_results(attempts)
        self._exports.announce_outputs(
            committed[np.frombuffer(self._exports.is_exported, np.bool_)[committed]].tolist()
        )
        self._outputs.release_unreferenced(self._unreferenced_vertices + self._durable_vertices)
        self._tasks.confirm_omissions([task - self._tasks.first_task for task, _ in batch.omissions])
        self._record_failures(batch.failures)
        return committed

    def _record_failures(self, failures: list[TaskFailure]) -> None:
        """Only logged failures block, so that no failover can unblock a task."""
        self._tasks.mark_failed([failure.task - self._tasks.first_task for failure in failures])
        self.failed_count += len(failures)
        self.propagate_losses({failure.task: failure.is_omissible for failure in failures})

    def propagate_losses(self, lost_tasks: dict[int, bool]) -> None:
        """Block or release the consumers of failed and blocked tasks, given as task index -> is_omissible."""
        losses = {self._tasks.get_vertex(task): is_omissible for task, is_omissible in lost_tasks.items()}
        self._failures += self._omissions.propagate_losses(losses)


def _count_fitting_failures(failures: list[TaskFailure]) -> int:
    """Return the length of the prefix that fits an entry. All tasks of a step can fail at once."""
    byte_count = 0
    for index, failure in enumerate(failures):
        if byte_count >= MAX_BATCH_FILES * BYTES_PER_FILE:
            return index
        byte_count += len(msgpack.encode(failure))
    return len(failures)
