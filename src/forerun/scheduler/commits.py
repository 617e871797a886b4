"""Groups a partition's verified attempts and failures into log entries. One entry is in flight at a time."""

from copy import deepcopy

from forerun.job.graph import PUBLISH_FLAG
from forerun.lineage.attempt import Attempt
from forerun.lineage.records import COMMITTED, FAILED, Lineage
from forerun.lineage.tags import MAX_TAG_BYTES, TASK_BITS
from forerun.outputs import FileSet, Output
from forerun.scheduler.effects import Append, Claim, SchedulerEffects
from forerun.scheduler.exports import Exports
from forerun.scheduler.output_table import OutputTable
from forerun.scheduler.replay import ReplayedLog
from forerun.sink.records import CommitBatch, Counters, PartitionSummary, TaskFailure

MAX_BATCH_TASKS = 8192
MAX_UNCOMMITTED_TASKS = 200_000  # Launches pause above this, which bounds memory while the stores are unavailable.

# Between two entries a partition waits for a fraction of the audit turnaround, which the release has already taken.
LINGER_FRACTION = 0.01
MIN_LINGER_S = 0.2  # Applies unless something may be idle until the commit.
MAX_LINGER_S = 1.0


class CommitPipeline:
    def __init__(
        self,
        claim: Claim,
        log: ReplayedLog,
        lineage: Lineage,
        outputs: OutputTable,
        exports: Exports,
        counters: Counters,
        effects: SchedulerEffects,
    ) -> None:
        self.committed_count = int(log.committed[: lineage.task_count].sum())
        self.failed_count = 0
        self.blocked_count = 0
        self.uncommitted_count = 0  # Verified tasks, queued or in flight.
        self.in_flight: CommitBatch | None = None
        self.appended_at = -MAX_LINGER_S
        self.tag_size_counts = [counters.tag_size_counts.get(size, 0) for size in range(MAX_TAG_BYTES + 1)]
        self._claim = claim
        self._lineage = lineage
        self._outputs = outputs
        self._exports = exports
        self._counters = counters
        self._effects = effects
        self._log_length = log.length
        self._committed_at = log.committed_at
        self._attempts: list[Attempt] = []
        self._values: list[Output | None] = []  # Taken at verification, so that a later loss cannot change an entry.
        self._failures: list[TaskFailure] = []
        self._has_exports = False
        self._unreferenced_nodes: list[int] = []
        self._is_settlement_recorded = False
        self._block_descendants(log.failed_nodes)

    def add_verified(self, attempts: list[Attempt]) -> None:
        values, is_exported = self._outputs.values, self._exports.is_exported
        self._attempts += attempts
        self.uncommitted_count += len(attempts)
        for attempt in attempts:
            self._values.append(values[attempt.node])
            if is_exported[attempt.node]:
                self._has_exports = True

    def add_failure(self, failure: TaskFailure) -> None:
        self._failures.append(failure)

    def count_unsettled(self) -> int:
        return self._lineage.task_count - self.committed_count - self.failed_count - self.blocked_count

    def copy_counters(self) -> Counters:
        self._counters.tag_size_counts = {size: count for size, count in enumerate(self.tag_size_counts) if count}
        return deepcopy(self._counters)

    def is_entry_due(self, now: float, turnaround_s: float, has_ready_tasks: bool) -> bool:
        if self.in_flight is not None or self._is_settlement_recorded:
            return False
        if not (self._attempts or self._failures) and self.count_unsettled():
            return False
        is_awaited = not has_ready_tasks and (self._has_exports or not self._lineage.live_count)
        linger_s = min(max(LINGER_FRACTION * turnaround_s, 0 if is_awaited else MIN_LINGER_S), MAX_LINGER_S)
        is_full = len(self._attempts) >= min(MAX_BATCH_TASKS, self.count_unsettled())
        return is_full or now >= self.appended_at + linger_s

    def append_entry(self, now: float) -> None:
        self.appended_at = now
        attempts, values = self._attempts[:MAX_BATCH_TASKS], self._values[:MAX_BATCH_TASKS]
        del self._attempts[:MAX_BATCH_TASKS], self._values[:MAX_BATCH_TASKS]
        nodes = [attempt.node for attempt in attempts]
        self._unreferenced_nodes = self._outputs.drop_commit_references(nodes)
        published = self._select_logged_values(nodes, values)
        if attempts or self._failures:
            self._committed_at = self._effects.get_wall_time()
        first_task = self._lineage.first_task
        batch = self.in_flight = CommitBatch(
            run=self._claim.job.run,
            committed_at=self._committed_at,
            tasks=[first_task + node for node in nodes],
            attempts=[attempt.id >> TASK_BITS for attempt in attempts],
            digests=b"".join([attempt.digest for attempt in attempts]),
            input_digests=b"".join([attempt.input_digest for attempt in attempts]),
            workers=[attempt.worker for attempt in attempts],
            auditors=[attempt.auditor for attempt in attempts],
            outputs=values,
            failures=self._failures,
        )
        self._failures = []
        self._has_exports = self._has_exports and bool(self._attempts)
        self._is_settlement_recorded = self.count_unsettled() == len(attempts) + len(batch.failures)
        summary = PartitionSummary(
            committed_count=self.committed_count + len(attempts),
            failed_count=self.failed_count + len(batch.failures),
            blocked_count=self.blocked_count,
            settled=self._is_settlement_recorded,
            committed_at=self._committed_at,
            counters=self.copy_counters(),
        )
        self._effects.append_batch(self._claim, Append(self._log_length, batch, summary, published))

    def _select_logged_values(self, nodes: list[int], values: list[Output | None]) -> dict[bytes, list[str]]:
        """Clear the values that neither the sink nor a new owner needs. Returns the published blobs' sources."""
        published: dict[bytes, list[str]] = {}
        flags, reference_counts = self._lineage.flags, self._outputs.reference_counts[nodes].tolist()
        for row, node in enumerate(nodes):
            value = values[row]
            if isinstance(value, FileSet):
                if flags[node] & PUBLISH_FLAG:
                    published |= dict.fromkeys(value.list_blob_digests(), value.sources)
            elif not (reference_counts[row] or flags[node] & PUBLISH_FLAG):
                values[row] = None
        return published

    def confirm_entry(self) -> None:
        """Apply the entry in flight, which the sink now holds."""
        assert self.in_flight is not None
        batch, self.in_flight = self.in_flight, None
        first_task, states = self._lineage.first_task, self._lineage.states
        nodes = [task - first_task for task in batch.tasks]
        for node in nodes:
            states[node] = COMMITTED
        self._log_length += 1
        self.committed_count += len(nodes)
        self.uncommitted_count -= len(nodes)
        self._exports.announce_outputs(nodes)
        self._outputs.release_unreferenced(self._unreferenced_nodes)
        self._block_descendants([failure.task - first_task for failure in batch.failures])

    def _block_descendants(self, failed_nodes: list[int]) -> None:
        """Only recorded failures block, so that no failover can unblock a task."""
        for node in failed_nodes:
            self._lineage.states[node] = FAILED
        self.failed_count += len(failed_nodes)
        self._exports.announce_blocked(failed_nodes)
        self.block_consumers(failed_nodes)

    def block_consumers(self, nodes: list[int]) -> None:
        blocked_nodes = self._lineage.block_descendants(nodes)
        self.blocked_count += len(blocked_nodes)
        self._exports.announce_blocked(blocked_nodes)
