"""Groups commits, revocable rows, supersessions and failures into log entries, one in flight at a time."""

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace
from numpy.typing import NDArray

from forerun.costs.estimates import CostEstimates
from forerun.lineage.tags import make_attempt_id
from forerun.lineage.tasks import TaskTable
from forerun.partition.commit.cuts import CutTable
from forerun.partition.commit.row_encoder import RowEncoder, extract_logs
from forerun.partition.commit.row_queue import RowQueue
from forerun.partition.commit.rows import BYTES_PER_FILE, MAX_BATCH_FILES, MAX_BATCH_TASKS
from forerun.partition.commit.summaries import SummaryBuilder
from forerun.partition.edges.exports import Exports
from forerun.partition.failures.omissions import Omissions
from forerun.partition.interfaces import Append, Claim, Instructions
from forerun.partition.state.attempts import Attempt, AttemptTable
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.partition.state.steps import StepTable
from forerun.partition.takeover.launches import UnloggedLaunches
from forerun.partition.takeover.replay import ReplayedLog
from forerun.sink.log_index import LogIndexer
from forerun.sink.records import CommitBatch, TaskFailure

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
        self.rows = RowQueue(attempts, exports)
        self.encoder = RowEncoder(claim, tasks, outputs, omissions)
        self._summaries = SummaryBuilder(log, tasks, omissions, statistics, steps)
        self._epoch = claim.ownership.epoch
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
        self._log_length = log.length
        self._logged_row_ids = {  # The attempts of the revocable rows that apply, restored ones included.
            make_attempt_id(*row) for rows in log.verified_rows for row in zip(rows.tasks, rows.attempts, strict=True)
        }
        self._indexer = LogIndexer()
        self._min_attempt_number = log.min_attempt_number
        self._committed_at = log.committed_at
        # What the next entry holds besides its rows.
        self._superseded: list[Attempt] = []
        self._successes: list[tuple[int, bytes]] = []
        self._adopted_ids: list[int] | None = None
        self._failures: list[TaskFailure] = []
        self._is_urgent = False
        # What follows the entry in flight.
        self._logged_attempts: list[Attempt] = []
        self._reopened_vertices: list[int] = []
        self._durable_vertices: list[int] = []
        self._unreferenced_vertices: list[int] = []
        self._uncommitted_executions: set[int] | None = None  # Computed on demand.
        self._is_adoption_logged = claim.ownership.epoch == 1
        self._is_settlement_recorded = False
        self._failed_tasks: set[int] = set()  # Those with a queued or logged failure.
        self._record_failures(list(filter(self._mark_failed, log.failures)))

    @property
    def allows_launches(self) -> bool:
        unlogged_count = self.uncommitted_count - self.rows.vertex_count + len(self.rows.unlogged)
        return self._is_adoption_logged and unlogged_count < MAX_UNLOGGED_TASKS

    @property
    def has_losses(self) -> bool:
        return bool(self.failed_count or self._omissions.blocked_count)

    @property
    def has_unlogged_losses(self) -> bool:
        """Whether a failure or an omission has yet to block or unblock a consumer."""
        batch = self.in_flight
        return bool(self._failures or self._omissions.unlogged or (batch and (batch.failures or batch.omissions)))

    def add_irrevocable(self, attempts: list[Attempt], is_atomic: bool = False) -> None:
        """Queue attempts for their commit. Their inputs must be irrevocable, and their cut on the stores."""
        self.rows.add_irrevocable(attempts, is_atomic)
        self._add_uncommitted_executions(attempts)
        self.uncommitted_count += len(attempts)

    def add_revocable(self, attempts: list[Attempt]) -> None:
        self.rows.add_revocable(attempts)
        self._add_uncommitted_executions(attempts)

    def abandon_revocable(self) -> None:
        self.has_abandoned_revocable = self._is_urgent = True

    def add_reused(self, vertices: list[int]) -> None:
        """Queue verified tasks that are not exported. The factory creates their attempts when their entry is built."""
        self.rows.add_reused(vertices)
        self.uncommitted_count += len(vertices)

    def add_superseded(self, attempts: list[Attempt], is_urgent: bool) -> None:
        """A rollback goes into one entry, so that no input is replaced before its consumers' supersession is logged."""
        self._superseded += attempts
        self._is_urgent |= is_urgent and bool(attempts)

    def add_success(self, task: int, input_digest: bytes) -> None:
        self._successes.append((task, input_digest))

    def add_adopted(self, attempt_ids: list[int]) -> None:
        self._adopted_ids, self._is_urgent = attempt_ids, True

    def fail_task(self, failure: TaskFailure) -> None:
        """Queue the failure of a task without a live attempt, unless the task is blocked or already has one."""
        if self._mark_failed(failure):
            self._failures.append(failure)

    def _mark_failed(self, failure: TaskFailure) -> bool:
        if failure.task in self._failed_tasks or not self._tasks.mark_failed(failure.task - self._tasks.first_task):
            return False
        self._failed_tasks.add(failure.task)
        return True

    def has_result(self, execution: int) -> bool:
        """Return whether an execution of a verified attempt supplied one of its two results, and no row has it yet."""
        if self._uncommitted_executions is None:
            attempts = self.rows.list_unlogged_attempts() + self._logged_attempts
            self._uncommitted_executions = _collect_executions(attempts)
        return execution in self._uncommitted_executions

    def _add_uncommitted_executions(self, attempts: list[Attempt]) -> None:
        """Computing the set anew after each inventory would take the product of the workers and the attempts."""
        if self._uncommitted_executions is not None:
            self._uncommitted_executions |= _collect_executions([each for each in attempts if not each.is_logged])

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
        has_rows = self.rows.committing or self.rows.unlogged
        if not (has_rows or self._failures or self._superseded or self._successes) and self.count_unsettled():
            return has_unlogged_recovery and now >= self.appended_at + MIN_LINGER_S
        is_awaited = not has_ready_tasks and (self.rows.has_exports or self._superseded or not self._tasks.live_count)
        linger_s = min(max(LINGER_FRACTION * turnaround_s, 0 if is_awaited else MIN_LINGER_S), MAX_LINGER_S)
        is_full = len(self.rows.committing) >= min(MAX_BATCH_TASKS, self.count_unsettled())
        if self.rows.vertex_count and self._tasks.running_count:  # Building entries at full speed would delay launches.
            is_full = False
        return is_full or now >= self.appended_at + linger_s

    def is_entry_deferrable(self, has_ready_tasks: bool, may_defer_awaited: bool) -> bool:
        """Return whether a due entry can wait for a round. Without further tasks, the job's end may wait for it."""
        has_tasks = self._tasks.live_count or has_ready_tasks
        if self._is_urgent or self._failures or self._omissions.unlogged or not has_tasks:
            return False
        is_awaited = self.rows.has_exports or (self._superseded and not has_ready_tasks)
        return (may_defer_awaited or not is_awaited) and len(self.rows.committing) < MAX_BATCH_TASKS

    def append_entry(self, now: float) -> None:
        self.appended_at = now
        attempts, revocable = self.rows.take_committing(), self.rows.take_revocable()
        logs = extract_logs(attempts + revocable)
        vertices = np.fromiter([attempt.vertex for attempt in attempts], np.int32)
        self._unreferenced_vertices = self._outputs.drop_commit_references(vertices)
        stored = self._cuts.take_stored(attempts, MAX_BATCH_FILES)
        freed, freed_digests = self._cuts.take_freed(self._unreferenced_vertices)
        values, published = self.encoder.select_logged_values(attempts, vertices)
        failure_count = _count_fitting_failures(self._failures)
        self._failures, later_failures = self._failures[:failure_count], self._failures[failure_count:]
        if attempts or self._failures:
            self._committed_at = self._instructions.get_wall_time()
        self._is_settlement_recorded = (
            not self.rows.unlogged and self.count_unsettled() == len(attempts) + failure_count
        )
        batch = self.in_flight = replace(
            self._build_batch(attempts, vertices, revocable),
            outputs=values,
            stored=list(map(self._tasks.get_task, stored)),
            freed=list(map(self._tasks.get_task, freed)),
        )
        self._logged_attempts = attempts + revocable + self._superseded
        if self._outputs.has_blobs or self._outputs.has_reused_results:
            self._logged_attempts = [each for each in self._logged_attempts if not (each.is_logged or each.reused_from)]
        if self._logged_row_ids:
            self._logged_row_ids.difference_update(each.id for each in attempts + self._superseded)
        for attempt in revocable:
            attempt.mark_logged()
            self._logged_row_ids.add(attempt.id)
        self._reopened_vertices, self._durable_vertices = [each.vertex for each in self._superseded], published + stored
        self._failures, self._superseded, self._successes, self._adopted_ids = later_failures, [], [], None
        self._is_urgent = bool(later_failures or (self.rows.committing and len(attempts) < MAX_BATCH_TASKS))
        self._is_urgent |= bool(self.rows.unlogged and not self.rows.committing)
        locate_blobs = self._outputs.locate_blobs
        results = {digest: location for each in published for digest, location in locate_blobs(each).items()}
        cut = {digest: location for each in stored for digest, location in locate_blobs(each).items()}
        cut_bytes = sum(self._cuts.blobs[each].size for each in stored if each in self._cuts.blobs)
        self._summaries.record_entry(self._log_length, batch, vertices, cut_bytes)
        summary = self._summaries.build_summary(
            batch,
            vertices,
            committed_count=self.committed_count,
            failed_count=self.failed_count,
            verified_count=len(self._logged_row_ids),
            is_settled=self._is_settlement_recorded,
        )
        index = self._indexer.add_batch(batch)
        retained_digests = frozenset(cut.keys() - results.keys())
        self._instructions.append_batch(
            Append(self._log_length, batch, summary, cut | results, index, retained_digests, freed_digests, logs)
        )

    def _build_batch(
        self, attempts: list[Attempt], vertices: NDArray[np.int32], revocable: list[Attempt]
    ) -> CommitBatch:
        committing = set((self._tasks.first_task + vertices).tolist() if self._successes else ())
        revocable_vertices = [attempt.vertex for attempt in revocable]
        values = list(map(self._outputs.get_output, revocable_vertices))
        return replace(
            self.encoder.encode_attempts(attempts),
            committed_at=self._committed_at,
            failures=self._failures,
            superseded=[attempt.id for attempt in self._superseded],
            successes=[each for each in self._successes if each[0] not in committing],
            adoption_epoch=0 if self._adopted_ids is None else self._epoch,
            adopted=self._adopted_ids or [],
            unreproducible_steps=self._steps.describe_suspected(),
            omissions=self._omissions.take_unlogged(),
            job_step_costs=self._costs.encode_job_samples() if self._is_settlement_recorded else b"",
            step_costs=self._costs.take_unlogged_samples(),
            launches=self.launches.take_launches(np.append(vertices, np.array(revocable_vertices, np.int32))),
            verified=replace(self.encoder.encode_attempts(revocable), outputs=values) if revocable else None,
            has_durable_cut=True,
        )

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
        self._outputs.drop_unreferenced(self._unreferenced_vertices + self._durable_vertices)
        self._tasks.confirm_omissions([task - self._tasks.first_task for task, _ in batch.omissions])
        self._record_failures(batch.failures)
        return committed

    def _record_failures(self, failures: list[TaskFailure]) -> None:
        """Only logged failures block, so that no failover can unblock a task."""
        self.failed_count += len(failures)
        self.propagate_losses({failure.task: failure.is_omissible for failure in failures})

    def propagate_losses(self, lost_tasks: dict[int, bool]) -> None:
        """Block or unblock the consumers of failed and blocked tasks, given as task index -> is_omissible."""
        losses = {self._tasks.get_vertex(task): is_omissible for task, is_omissible in lost_tasks.items()}
        for failure in self._omissions.propagate_losses(losses):
            self.fail_task(failure)


def _collect_executions(attempts: list[Attempt]) -> set[int]:
    return {id for each in attempts for id in (each.primary_execution, each.audit_execution)}


def _count_fitting_failures(failures: list[TaskFailure]) -> int:
    """Return the length of the prefix that fits an entry. All tasks of a step can fail at once."""
    byte_count = 0
    for index, failure in enumerate(failures):
        if byte_count >= MAX_BATCH_FILES * BYTES_PER_FILE:
            return index
        byte_count += len(msgpack.encode(failure))
    return len(failures)
