"""Groups a partition's verified attempts, supersessions and failures into log entries, one in flight at a time."""

from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace
from numpy.typing import NDArray

from forerun.costs.estimates import CostEstimates
from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tasks import COMMITTED, VERIFIED, TaskTable
from forerun.outputs import Output
from forerun.partition.commit.freeing import RetainedOutputs
from forerun.partition.commit.groups import GroupCounter, encode_task_bitmap
from forerun.partition.edges.exports import Exports
from forerun.partition.failures.omissions import Omissions
from forerun.partition.interfaces import Append, Claim, Instructions, PublishedBlobs
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.partition.state.steps import StepTable
from forerun.partition.takeover.launches import UnloggedLaunches
from forerun.partition.takeover.replay import ReplayedLog
from forerun.sink.log_index import LogIndexer
from forerun.sink.records import CommitBatch, PartitionSummary, TaskFailure, split_tool_sets

MAX_BATCH_TASKS = 8192
MAX_BATCH_FILES = 32_768
FILES_PER_COMMAND = 15  # A command's fixed fields count as this many. The lookup of a task reads its whole entry.
MAX_BITMAP_BYTES = 16_384  # Of PartitionSummary.committed_tasks.
BYTES_PER_FILE = 128  # This much of a CommandRecord counts as one file.
MAX_REUSABLE_VALUE_BYTES = 128 << 20  # Per job: inline values that are logged only so that a later job can reuse them.
MAX_UNCOMMITTED_TASKS = 200_000  # Launches pause above this, which bounds memory while the stores are unavailable.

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
        outputs: OutputTable,
        retained: RetainedOutputs,
        exports: Exports,
        omissions: Omissions,
        statistics: Statistics,
        costs: CostEstimates,
        steps: StepTable,
        instructions: Instructions,
    ) -> None:
        self.committed_count = int(log.committed[: tasks.task_count].sum())
        self.failed_count = 0
        self.uncommitted_count = 0  # Verified tasks, queued or in flight.
        self.in_flight: CommitBatch | None = None
        self.appended_at = -MAX_LINGER_S
        self.launches = UnloggedLaunches(tasks)
        self._claim = claim
        self._tasks = tasks
        self._outputs = outputs
        self._retained = retained
        self._exports = exports
        self._omissions = omissions
        self._statistics = statistics
        self._costs = costs
        self._steps = steps
        self._instructions = instructions
        self._groups = GroupCounter(log.graph, log.committed)
        self._log_length = log.length
        self._indexer = LogIndexer()
        self._omitting_entries = log.omitting_entries
        self._min_attempt_number = log.min_attempt_number
        self._committed_at = log.committed_at
        self._mount_fingerprints: dict[str, bytes] = {}
        self._original_attempts: dict[int, int] = {}  # By the id of a reused attempt.
        self._input_times: dict[str, float] = {}  # As in ReusePlan.
        self._create_attempts: Callable[[list[int]], list[Attempt]] | None = None
        # What the next entry holds.
        self._verified: list[Attempt | int] = []  # An int is the vertex of a reused result that has no attempt yet.
        self._vertex_count = 0  # Of those.
        self._superseded: list[Attempt] = []
        self._successes: list[tuple[int, bytes]] = []
        self._adopted_ids: list[int] | None = None
        self._failures: list[TaskFailure] = []
        self._has_exports = False
        self._is_urgent = False
        # What follows the entry in flight.
        self._logged_attempts: list[Attempt] = []
        self._unreferenced_vertices: list[int] = []
        self._uncommitted_executions: set[int] | None = None  # Computed on demand.
        self._is_adoption_logged = claim.ownership.epoch == 1
        self._is_settlement_recorded = False
        self._record_failures(log.failures)

    @property
    def allows_launches(self) -> bool:
        return self._is_adoption_logged and self.uncommitted_count - self._vertex_count < MAX_UNCOMMITTED_TASKS

    def set_mount_fingerprints(self, fingerprints: dict[str, bytes]) -> None:
        self._mount_fingerprints = fingerprints

    @property
    def has_unlogged_losses(self) -> bool:
        """Whether a failure or an omission has yet to block or release a consumer."""
        batch = self.in_flight
        return bool(self._failures or self._omissions.unlogged or (batch and (batch.failures or batch.omissions)))

    def set_original_attempt(self, attempt_id: int, attempt_number: int) -> None:
        self._original_attempts[attempt_id] = attempt_number

    def set_input_times(self, input_times: dict[str, float]) -> None:
        self._input_times = input_times

    def add_verified(self, attempts: list[Attempt]) -> None:
        is_exported = self._exports.is_exported
        self._verified += attempts
        self._uncommitted_executions = None
        self.uncommitted_count += len(attempts)
        self._has_exports = self._has_exports or any([is_exported[attempt.vertex] for attempt in attempts])  # noqa: C419

    def set_attempt_factory(self, create_attempts: Callable[[list[int]], list[Attempt]]) -> None:
        self._create_attempts = create_attempts

    def add_reused(self, vertices: list[int]) -> None:
        """Queue verified tasks that are not exported. The factory creates their attempts when their entry is built."""
        self._verified += vertices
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
        """Return whether an execution of a verified, uncommitted attempt supplied one of its two results."""
        if self._uncommitted_executions is None:
            attempts = [each for each in self._verified if isinstance(each, Attempt)] + self._logged_attempts
            self._uncommitted_executions = {
                id for each in attempts for id in (each.primary_execution, each.audit_execution)
            }
        return execution in self._uncommitted_executions

    def count_unsettled(self) -> int:
        return self._tasks.task_count - self.committed_count - self.failed_count - self._omissions.blocked_count

    def is_entry_due(self, now: float, turnaround_s: float, has_ready_tasks: bool) -> bool:
        if self.in_flight is not None:
            return False
        has_unlogged_recovery = self._statistics.has_unlogged_recovery or self._outputs.has_unlogged_retained
        has_unlogged_recovery |= self._retained.has_obsolete_outputs or self._retained.has_unlogged_pins
        if self._is_settlement_recorded:  # Other partitions may still need its outputs.
            return has_unlogged_recovery
        if self._is_urgent or self._omissions.unlogged or now >= self.launches.first_launched_at + MAX_LINGER_S:
            return True
        if not (self._verified or self._failures or self._superseded or self._successes) and self.count_unsettled():
            return has_unlogged_recovery and now >= self.appended_at + MIN_LINGER_S
        is_awaited = not has_ready_tasks and (self._has_exports or self._superseded or not self._tasks.live_count)
        linger_s = min(max(LINGER_FRACTION * turnaround_s, 0 if is_awaited else MIN_LINGER_S), MAX_LINGER_S)
        is_full = len(self._verified) >= min(MAX_BATCH_TASKS, self.count_unsettled())
        if self._vertex_count and self._tasks.running_count:  # Building entries at full speed would delay launches.
            is_full = False
        return is_full or now >= self.appended_at + linger_s

    def append_entry(self, now: float) -> None:
        self.appended_at = now
        attempts, domains = _select_batch(self._list_next_attempts())
        del self._verified[: len(attempts)]
        vertices = np.fromiter([attempt.vertex for attempt in attempts], np.int32)
        self._unreferenced_vertices = self._outputs.drop_commit_references(vertices)
        retained, has_later_retained = self._outputs.take_retained_vertices(vertices, MAX_BATCH_FILES)
        values, blobs = self._select_logged_values(attempts, vertices)
        blobs |= {vertex: self._outputs.locate_blobs(vertex) for vertex in retained}
        failure_count = _count_fitting_failures(self._failures)
        self._failures, later_failures = self._failures[:failure_count], self._failures[failure_count:]
        if attempts or self._failures:
            self._committed_at = self._instructions.get_wall_time()
        if not has_later_retained:  # A failed job takes no further entry.
            self._is_settlement_recorded = self.count_unsettled() == len(attempts) + len(self._failures)
        stored = list(map(self._tasks.get_task, retained))
        batch = replace(self._build_batch(attempts, vertices, values, domains), stored=stored)
        freed, freed_digests = self._retained.prepare_entry(batch, self._is_settlement_recorded, now)
        batch = self.in_flight = replace(batch, freed=freed)
        self._statistics.add_counts(
            command_count=len(batch.commands), reused_count=sum(map(len, batch.reused_from.values()))
        )
        self._logged_attempts = attempts + self._superseded
        self._failures, self._superseded, self._successes, self._adopted_ids = later_failures, [], [], None
        self._is_urgent = bool(later_failures or (self._verified and len(attempts) < MAX_BATCH_TASKS))
        self._is_urgent |= has_later_retained
        self._has_exports = self._has_exports and bool(self._verified)
        if batch.omitted_inputs:
            self._omitting_entries = [*self._omitting_entries, self._log_length]
        self._groups.record_commits(vertices)
        summary = PartitionSummary(
            committed_count=self.committed_count + len(attempts),
            failed_count=self.failed_count + len(batch.failures),
            blocked_count=self._omissions.blocked_count,
            settled=self._is_settlement_recorded,
            committed_at=self._committed_at,
            counters=self._statistics.take_logged_counters(),
            omitting_entries=self._omitting_entries,
            released_group_count=self._groups.released_count,
            shared_groups=self._groups.shared_groups,
        )
        if summary.settled and summary.committed_count < self._tasks.task_count:
            bitmap = encode_task_bitmap(self._tasks, [VERIFIED, COMMITTED])
            summary = replace(summary, committed_tasks=bitmap if len(bitmap) <= MAX_BITMAP_BYTES else b"")
        published = {digest: location for each in blobs.values() for digest, location in each.items()}
        index, retained_digests = self._indexer.add_batch(batch), self._outputs.select_retained_digests(blobs)
        pinned_digests = self._retained.take_pinned_digests()
        self._instructions.append_batch(
            Append(self._log_length, batch, summary, published, index, retained_digests, freed_digests, pinned_digests)
        )

    def _list_next_attempts(self) -> list[Attempt | int]:
        entries = self._verified[:MAX_BATCH_TASKS]
        if self._vertex_count and (vertices := [each for each in entries if type(each) is int]):
            assert self._create_attempts
            attempts = iter(self._create_attempts(vertices))
            entries = self._verified[:MAX_BATCH_TASKS] = [
                next(attempts) if type(each) is int else each for each in entries
            ]
            self._vertex_count -= len(vertices)
        return entries

    def _build_batch(
        self, attempts: list[Any], vertices: NDArray[np.int32], values: list[Output | None], domains: dict[str, str]
    ) -> CommitBatch:
        first_task, omissions = self._tasks.first_task, self._omissions
        digests, input_digests, workers, auditors, reused, commands, omitted_inputs = [], [], [], [], [], {}, {}
        for attempt in attempts:  # One pass, because the attempts of an entry do not fit the cache.
            digests.append(attempt.digest)
            input_digests.append(attempt.input_digest)
            workers.append(attempt.worker.worker)
            auditors.append(attempt.auditor.worker)
            if attempt.command:
                commands[first_task + attempt.vertex] = attempt.command
            if attempt.reused_from:
                reused.append(attempt)
        for row, vertex in enumerate(vertices.tolist() if omissions.omitted else ()):
            if vertex in omissions.omitted:
                omitted_inputs[first_task + vertex] = omissions.list_omitted_tasks(vertex)
                input_digests[row] = omissions.compute_input_digest(vertex, self._outputs.get_digest)
        reused_from: dict[str, list[int]] = {}
        for attempt in reused:
            reused_from.setdefault(attempt.reused_from, []).append(first_task + attempt.vertex)
        committing = set(vertices.tolist() if self._successes else ())
        commands, tool_sets = split_tool_sets(commands)
        return CommitBatch(
            run=self._claim.job.run,
            committed_at=self._committed_at,
            tasks=(first_task + vertices).tolist(),
            attempts=np.frombuffer(self._tasks.attempt_numbers, np.int64)[vertices].tolist(),
            digests=b"".join(digests),
            input_digests=b"".join(input_digests),
            workers=workers,
            auditors=auditors,
            outputs=values,
            failures=self._failures,
            domains=domains,
            mount_fingerprints=self._mount_fingerprints,
            superseded=[attempt.id for attempt in self._superseded],
            successes=[each for each in self._successes if each[0] - first_task not in committing],
            adoption_epoch=0 if self._adopted_ids is None else self._claim.ownership.epoch,
            adopted=self._adopted_ids or [],
            commands=commands,
            tool_sets=tool_sets,
            start_times=[each.command.started_at if each.command else 0 for each in attempts] if commands else [],
            durations_s=[each.command.duration_s if each.command else 0 for each in attempts] if commands else [],
            input_times={job_id: self._input_times[job_id] for job_id in reused_from if job_id in self._input_times},
            unreplayable=[task for task, record in commands.items() if record.is_unreplayable],
            reused_from=reused_from,
            unreproducible_steps=self._steps.describe_unreproducible(),
            original_attempts={
                first_task + each.vertex: self._original_attempts.pop(each.id)
                for each in reused
                if each.id in self._original_attempts
            },
            omitted_inputs=omitted_inputs,
            omissions=omissions.take_unlogged(),
            job_step_costs=self._costs.encode_job_samples() if self._is_settlement_recorded else b"",
            step_costs=self._costs.take_unlogged_samples(),
            launches=self.launches.take_launches(vertices),
        )

    def _select_logged_values(
        self, attempts: list[Attempt], vertices: NDArray[np.int32]
    ) -> tuple[list[Output | None], dict[int, PublishedBlobs]]:
        """Return the values that the sink, a new owner or a later job needs, and the blobs of the published ones."""
        outputs = self._outputs
        is_published = np.frombuffer(self._tasks.flags, np.uint8)[vertices] & PUBLISH_FLAG > 0
        values: list[Any] = list(map(outputs.values.__getitem__, vertices.tolist()))
        published: dict[int, PublishedBlobs] = {}
        max_kept_bytes = MAX_REUSABLE_VALUE_BYTES // self._claim.job.task_count
        for row, is_needed in enumerate((is_published | (outputs.reference_counts[vertices] > 0)).tolist()):
            if type(values[row]) is not bytes:
                values[row] = outputs.get_output(vertex := attempts[row].vertex)
                if is_published[row]:
                    published[vertex] = outputs.locate_blobs(vertex)
            elif len(values[row]) > max_kept_bytes and not (is_needed or attempts[row].reused_from):
                values[row] = None
        return values, published

    def confirm_entry(self) -> NDArray[np.int32]:
        """Apply the entry in flight, which the sink now holds. Returns the vertices that it commits."""
        assert self.in_flight is not None
        batch, self.in_flight = self.in_flight, None
        attempts, self._logged_attempts = self._logged_attempts, []
        committed = np.fromiter(batch.tasks, np.int32) - np.int32(self._tasks.first_task)
        superseded = [attempt.vertex for attempt in attempts[len(committed) :]]
        self._tasks.mark_committed(committed)
        self._steps.record_commits(batch)
        self._outputs.mark_committed(committed)
        self._tasks.reopen_tasks(superseded, self._min_attempt_number)
        self._is_adoption_logged |= bool(batch.adoption_epoch)
        self._log_length += 1
        self.committed_count += len(committed)
        self.uncommitted_count -= len(committed)
        self._instructions.discard_results(
            [each for each in attempts if not each.reused_from] if batch.reused_from else attempts
        )
        self._exports.announce_outputs(
            committed[np.frombuffer(self._exports.is_exported, np.bool_)[committed]].tolist()
        )
        self._outputs.release_unreferenced(self._unreferenced_vertices)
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


def _select_batch(attempts: list[Any]) -> tuple[list[Any], dict[str, str]]:
    """Return the prefix of attempts that fits an entry, in which each worker has one domain, and those domains."""
    domains: dict[str, str] = {}
    checked_worker = checked_auditor = None
    file_count = 0
    for index, attempt in enumerate(attempts):
        if attempt.file_count or attempt.command:
            if file_count >= MAX_BATCH_FILES:
                return attempts[:index], domains
            file_count += attempt.file_count
            if attempt.command:
                record = attempt.command
                file_count += FILES_PER_COMMAND
                file_count += (len(record.stdout) + len(record.stderr) + len(record.tool_set)) // BYTES_PER_FILE
        if attempt.worker is not checked_worker or attempt.auditor is not checked_auditor:
            checked_worker, checked_auditor = attempt.worker, attempt.auditor
            for site in checked_worker, checked_auditor:
                if domains.setdefault(site.worker, site.domain) != site.domain:
                    return attempts[:index], domains
    return attempts, domains
