"""Every event of one partition under one epoch. Events come in batches, and actions leave as Instructions."""

from collections.abc import Callable, Container, Hashable, Iterator, Sequence
from itertools import compress
from math import inf
from typing import Any

import numpy as np

from forerun.job.format.graph import COMMAND_FLAG
from forerun.lineage.tags import TASK_MASK, get_attempt_epoch
from forerun.lineage.tasks import COMMITTED, SUPERSEDED, VERIFIED, WAITING
from forerun.messages.checkpoints import HeldCheckpoints
from forerun.messages.peer import Envelope, StepMessage
from forerun.messages.worker import (
    AUDIT,
    HASH,
    PRIMARY,
    Contained,
    DefinePartition,
    DispatchEntry,
    Failure,
    Inventory,
    InventoryEntry,
    Result,
)
from forerun.outputs import SKIPPED_OUTPUT, FileSet, Output, compute_output_digest
from forerun.partition.activity import ShortExecutionMeter
from forerun.partition.components import Components, StoredPartition
from forerun.partition.edges.handler import apply_envelope
from forerun.partition.failures.reboots import RebootChecks
from forerun.partition.failures.retries import Site, TaskHistory
from forerun.partition.failures.sink_checks import CHECK_BATCH_ID
from forerun.partition.failures.survey import StepSurvey
from forerun.partition.forecast import Forecaster
from forerun.partition.holdings import Holdings
from forerun.partition.interfaces import Claim, Instructions, Replicas
from forerun.partition.reuse.handler import ResultReuse
from forerun.partition.state.attempts import CLOSED, Attempt, EndedExecution, Requirements
from forerun.partition.state.outputs import BlobOutput
from forerun.partition.takeover.slices import split_slices
from forerun.sink.records import Assignment, Ownership


class PartitionReactor:
    """The constructor issues no instruction, so it may run on another thread.

    Other packages use its methods and its public attributes, but never parts.
    """

    def __init__(self, claim: Claim, stored: StoredPartition, replicas: Replicas, instructions: Instructions) -> None:
        self.claim = claim
        self.current_job = claim.job  # Has the later appends too.
        self.key = claim.key
        self.parts = Components(claim, stored, replicas, instructions)
        self.costs, self.tools, self.failures = self.parts.costs, self.parts.tools, self.parts.failures
        self.task_flags = self.parts.tasks.flags  # By vertex.
        self.holdings = Holdings(self.parts)
        self.forecaster = Forecaster(self.parts, claim.job.speculation)
        self.short_executions = ShortExecutionMeter()
        self._instructions = instructions
        self._may_omit_inputs = stored.manifest.may_omit_inputs
        self._reboots = RebootChecks(self.parts.rollbacks)
        self._survey = StepSurvey(claim.partition, stored.manifest.partitions, self.parts, instructions)
        plan = stored.reuse_plan
        self._reuse = ResultReuse(claim, plan, self.parts, instructions) if plan else None

    # Launches

    @property
    def task_count(self) -> int:
        return self.parts.tasks.task_count

    @property
    def running_count(self) -> int:
        return self.parts.tasks.running_count

    @property
    def has_blobs(self) -> bool:
        return self.parts.outputs.has_blobs

    @property
    def is_settled(self) -> bool:
        return not self.parts.commits.count_unsettled()

    def count_remaining(self) -> int:
        """Count the tasks that may still run and have no output."""
        tasks, commits = self.parts.tasks, self.parts.commits
        return max(commits.count_unsettled() - commits.count_verified(), 0) - tasks.live_count + tasks.running_count

    def count_launchable(self) -> int:
        """Return an upper bound on the attempts that launch_attempts can open now."""
        parts = self.parts
        if runnable := parts.take_runnable():
            (self._reuse or parts.queue).offer_tasks(runnable)
        return parts.queue.ready_count if parts.commits.allows_launches else 0

    def set_size_classifier(self, classify: Callable[[Requirements], Hashable]) -> None:
        """Until the first call, every task has the size class None."""
        buckets = self.parts.queue.buckets
        buckets.set_sizes([classify(self.parts.attempts.build_requirements(each)) for each in buckets.example_vertices])

    def count_launchable_by_size(self) -> dict[Any, int]:
        return self.parts.queue.buckets.count_by_size() if self.count_launchable() else {}

    def get_best_rank(self, size: Hashable) -> int:
        """size must have a launchable task. A lower rank launches first."""
        return self.parts.queue.buckets.get_best_rank(size)

    def is_download_next(self, size: Hashable, defers_downloads: bool) -> bool:
        return self.parts.queue.buckets.is_download_next(size, defers_downloads)

    def launch_attempts(
        self, count: int, now: float, size: Hashable = None, excludes_downloads: bool = False
    ) -> list[Attempt]:
        """Open up to count attempts of a size class, and return those whose primary execution is due."""
        parts = self.parts
        vertices = parts.queue.launch_tasks(count, now, size, excludes_downloads)
        attempts = parts.attempts.open_attempts(vertices, now)
        parts.statistics.add_counts(attempt_count=len(attempts))
        parts.commits.launches.add_launches(vertices, now)
        for vertex in parts.attempts.histories.keys() & vertices:
            if parts.failures.defer_if_stalled(retry := parts.attempts.live[vertex], PRIMARY):
                attempts.remove(retry)
        return attempts

    def launch_sources(self, specs: Container[bytes], now: float) -> dict[bytes, Attempt]:
        """Open and return the first attempt of each task without inputs that has one of specs."""
        parts = self.parts
        if self._reuse or self.claim.ownership.epoch > 1:
            return {}
        states, numbers = parts.tasks.states, parts.tasks.attempt_numbers
        runnable = (vertex for vertex, count in enumerate(parts.tasks.missing_counts) if not count)
        sources = (vertex for vertex in runnable if states[vertex] == WAITING and not numbers[vertex])
        vertices = {spec: vertex for vertex in sources if (spec := parts.specs.read_spec(vertex)) in specs}
        for vertex in vertices.values():
            parts.queue.launch_source(vertex)
        parts.statistics.add_counts(attempt_count=len(vertices))
        parts.commits.launches.add_launches(list(vertices.values()), now)
        return dict(zip(vertices, parts.attempts.open_attempts(vertices.values(), now), strict=True))

    def get_definition(self) -> DefinePartition:
        return self.parts.builder.get_definition()

    def build_entries(self, attempts: list[Attempt], role: int, worker: str) -> list[DispatchEntry | None]:
        return self.parts.builder.build_entries(attempts, role, worker)

    def list_blob_inputs(self, attempt: Attempt) -> list[BlobOutput]:
        return self.parts.outputs.list_blob_inputs(attempt.vertex)

    def count_inputs(self, attempt: Attempt) -> int:
        return len(self.parts.tasks.get_inputs(attempt.vertex))

    def prefer_depth(self) -> None:
        self.parts.queue.prefer_depth()

    def is_adopted(self, attempt: Attempt) -> bool:
        return get_attempt_epoch(attempt.id) < self.claim.ownership.epoch

    def is_speculative(self, attempt: Attempt) -> bool:
        return attempt.role == PRIMARY and self.parts.tasks.unverified_counts[attempt.vertex] > 0

    # Reports

    def accept_results(
        self,
        site: Site,
        executions: Sequence[EndedExecution | None],
        results: list[Result],
        now: float,
        is_inventory: bool = False,
    ) -> list[int]:
        """Apply a worker's results, given the current execution of each. Returns the refused execution ids.

        is_inventory says that they come from an inventory, and so do not show that the worker still holds their blobs.
        """
        parts = self.parts
        valid_executions = parts.tools.remove_void_executions(site, executions, results)
        produced, outputs, compared, unrecorded = parts.attempts.record_results(
            site, valid_executions, results, parts.outputs.values, now
        )
        if self._may_omit_inputs:  # A cancellation discards the results without a rollback.
            parts.rollbacks.record_successes([each.attempt for each in valid_executions if each])
        if has_file_sets := FileSet in {type(result.output) for result in results}:
            outputs = list(map(self._name_output, produced, outputs))
        vertices = [attempt.vertex for attempt in produced]
        parts.outputs.store_outputs(vertices, outputs)
        if (has_file_sets or parts.outputs.has_blobs) and not is_inventory:
            self._add_holds(site.worker, executions, results)
        refused = []
        for execution, result in unrecorded:
            if execution and execution.role == HASH and self._reuse:
                self._reuse.accept_digests(execution.attempt, site, result.output)
                continue
            if execution and execution.role > AUDIT:
                self._accept_recomputation(execution.attempt, site, result)
                continue
            refused.append(result.execution)
            if execution:
                self._instructions.request_executions([execution.attempt], execution.role)
        if produced:
            # A report may be damaged. No execution is older than its attempt, or an early one than its submission.
            limit = now + self.claim.job.submit_s
            durations_s = [each.duration_s and min(each.duration_s, limit - each.launched_at) for each in produced]
            if SKIPPED_OUTPUT in outputs:  # A skip says nothing of its step's costs.
                are_run = [output != SKIPPED_OUTPUT for output in outputs]
                parts.costs.record_outputs(
                    list(compress(vertices, are_run)),
                    list(compress(durations_s, are_run)),
                    list(compress(outputs, are_run)),
                )
            else:
                parts.costs.record_outputs(vertices, durations_s, outputs)
            self._announce_produced(produced, vertices)
            if parts.attempts.histories:
                parts.failures.decide_deferred_audits(produced)
        if site.kernel:
            compared = self._reboots.select_decidable(compared)
        if compared := parts.tools.select_decidable(compared):
            self._apply_verdicts(compared, now)
        if parts.failures.held.errors:
            parts.failures.apply_held_errors([each.attempt for each in executions if each])
        return refused

    def _add_holds(self, worker: str, executions: Sequence[EndedExecution | None], results: list[Result]) -> None:
        """Record the blobs that worker has written and read."""
        live, add_hold = self.parts.attempts.live, self.parts.replicas.add_hold
        for execution, result in zip(executions, results, strict=True):
            output = result.output
            if type(output) is FileSet and output.list_blob_digests():
                is_live = execution and execution.attempt.vertex in live  # Its output is then needed.
                (add_hold if is_live else self.add_replica)(
                    result.attempt_id & TASK_MASK, compute_output_digest(output), worker, True
                )
            # The inputs of a delayed result were recorded when its execution ended.
            if execution and execution.role != HASH and execution.cpus:
                self.add_input_holds(worker, execution.attempt)

    def add_input_holds(self, worker: str, attempt: Attempt) -> None:
        """An execution of attempt has ended on worker, although its result may not be due yet."""
        for blob in self.parts.outputs.list_blob_inputs(attempt.vertex):
            self.parts.replicas.confirm_hold(blob.task, blob.digest, worker)

    def _name_output(self, attempt: Attempt, output: Output) -> Output:
        """Return output with every field that the audit does not compare taken from the job."""
        if isinstance(output, bytes):
            return output
        is_synthetic = not self.parts.tasks.flags[attempt.vertex] & COMMAND_FLAG
        return FileSet(output.files, self.parts.specs.read_task_id(attempt.vertex), is_synthetic)

    def _announce_produced(self, attempts: list[Attempt], vertices: list[int]) -> None:
        parts = self.parts
        parts.statistics.count_tags(attempts)
        parts.tasks.mark_produced(vertices)
        parts.exports.announce_outputs(vertices)
        if parts.adoption.unchecked:
            parts.adoption.check_consumers(vertices)

    def _apply_verdicts(self, attempts: list[Attempt], now: float) -> None:
        parts = self.parts
        values, passed, failed = parts.outputs.values, [], []
        for attempt in attempts:
            value, audit_files = values[attempt.vertex], attempt.audit_files
            if audit_files is None:
                has_equal_files = type(value) is bytes
            else:
                value = parts.outputs.get_output(attempt.vertex)
                has_equal_files = isinstance(value, FileSet) and value.files == audit_files.files
                has_equal_files &= attempt.source_digests == attempt.audit_source_digests
            if attempt.digest == attempt.audit_digest and attempt.input_digest and has_equal_files:
                passed.append(attempt)
                if audit_files is not None:
                    attempt.discard_audit_files()
            elif attempt.phase != CLOSED:
                failed.append(attempt)
        self._instructions.record_verdicts(attempts)
        parts.steps.record_verdicts(attempts, failed)
        if passed or failed:
            parts.queue.estimates.record_verdicts(passed, failed, now)
        if failed:
            parts.statistics.add_counts(audit_failure_count=len(failed))
            for attempt, value in [(attempt, parts.outputs.get_output(attempt.vertex)) for attempt in failed]:
                parts.failures.handle_mismatch(attempt, value)
        passed = [attempt for attempt in passed if attempt.phase != CLOSED]
        audited = [attempt.vertex for attempt in passed]
        parts.costs.record_verdicts(audited, [now - attempt.reported_at for attempt in passed])
        parts.tasks.mark_audited(audited)
        parts.frontier.verify_attempts(audited)

    def _accept_recomputation(self, attempt: Attempt, site: Site, result: Result) -> None:
        parts, output, digest = self.parts, result.output, compute_output_digest(result.output)
        if digest == parts.outputs.get_digest(attempt.vertex) and parts.outputs.has_verified_sizes(
            attempt.vertex, output
        ):
            parts.statistics.add_counts(recomputed_count=1)
            parts.checkpoints.record_recomputation(attempt.vertex)
            if parts.outputs.values[attempt.vertex] is None:
                parts.outputs.store_output(attempt.vertex, self._name_output(attempt, output))
            parts.recovery.resume_if_available(attempt.vertex)
        else:
            if digest != parts.outputs.get_digest(attempt.vertex) and isinstance(output, FileSet):
                parts.replicas.drop_worker_holds(site.worker, [(attempt.id & TASK_MASK, digest)])
            parts.failures.handle_wrong_recomputation(attempt, site, digest)

    def accept_error(self, site: Site, execution: EndedExecution, failure: Failure) -> None:
        if any(self.parts.tools.remove_void_executions(site, [execution], [failure])):
            self.parts.failures.handle_error(execution.attempt, execution.role, site, failure)

    def count_executions(self, started_count: int, stale_count: int, transferred_bytes: int = 0) -> None:
        self.parts.statistics.add_counts(
            execution_count=started_count, stale_result_count=stale_count, transferred_bytes=transferred_bytes
        )

    def record_containment(self, contained: Contained, now: float) -> None:
        self.parts.statistics.record_containment(contained, now)

    def record_slow_execution(self, attempt: Attempt, site: Site, elapsed_s: float) -> None:
        history = self.parts.attempts.get_history(attempt.vertex)
        history.add_note(attempt.id, [site], f"was duplicated after {elapsed_s:.1f} s")
        history.add_slow_attempt(attempt.id)
        self.parts.attempts.update_requirements(attempt)

    def record_restart(self, attempt: Attempt, site: Site, elapsed_s: float) -> None:
        self.parts.attempts.get_history(attempt.vertex).record_restart(attempt.id, site, elapsed_s)
        self.parts.attempts.update_requirements(attempt)

    def find_history(self, attempt: Attempt) -> TaskHistory | None:
        return self.parts.attempts.histories.get(attempt.vertex)

    def estimate_recomputation_s(self, attempt: Attempt) -> float:
        return self.parts.redo_costs.estimate_recomputation(attempt.vertex).path_s

    def supersede_attempt(self, attempt: Attempt) -> None:
        self.parts.rollbacks.supersede_attempt(attempt)

    def record_unreported_execution(self, attempt: Attempt, site: Site) -> None:
        self.parts.attempts.get_history(attempt.vertex).add_note(attempt.id, [site], "was never reported")
        self.parts.attempts.update_requirements(attempt)

    def preempt_attempt(self, attempt: Attempt, site: Site) -> None:
        self.parts.failures.stop_speculation(attempt, site, "was preempted by an audit")

    # Inventories

    def restore_rows(self) -> Iterator[None]:
        """The first phase of a takeover, which needs no inventory."""
        self._instructions.defer_requests()
        return self.parts.restoration.verify_rows(self.parts.tools.has_trees)

    def adopt_attempts(self, inventories: list[Inventory], now: float) -> Iterator[None]:
        """Open the attempts of earlier epochs that can continue. The caller then applies their executions."""
        parts = self.parts
        verified_count = parts.commits.committed_count + parts.commits.count_verified() + parts.tasks.live_count
        adopted, result_count = yield from parts.adoption.adopt_attempts(inventories, parts.levels.tolist(), now)
        parts.commits.add_adopted([attempt.id for attempt in adopted])
        parts.commits.launches.add_launches(vertices := [attempt.vertex for attempt in adopted], now)
        result_count -= sum(inventory.started_count for inventory in inventories)  # The caller adds these.
        parts.statistics.count_adoption(len(adopted), result_count, verified_count)
        for each in split_slices(vertices):
            parts.adoption.check_inputs(each)
            yield

    def add_reported_successes(self, successes: list[tuple[int, bytes]]) -> None:
        if self._may_omit_inputs:
            self.parts.rollbacks.add_reported_successes(successes)

    def check_late_inventory(self, inventory: Inventory, now: float) -> None:
        """Check the inputs of the executions of adopted attempts, before they are applied."""
        for entry in inventory.entries:
            if entry.role <= AUDIT and (attempt := self.find_awaiting_attempt(entry)) and self.is_adopted(attempt):
                self.parts.adoption.check_late_execution(attempt, entry, now)

    def request_adopted_executions(self) -> None:
        self._instructions.flush_requests()
        self.parts.adoption.request_executions()

    def find_awaiting_attempt(self, entry: InventoryEntry) -> Attempt | None:
        """Return the attempt that still needs the result of a worker's execution."""
        attempts = self.parts.attempts.live if entry.role <= AUDIT else self.parts.attempts.auxiliary
        attempt = attempts.get((entry.attempt_id & TASK_MASK) - self.parts.tasks.first_task)
        return attempt if attempt and attempt.id == entry.attempt_id and attempt.awaits_result(entry.role) else None

    def get_result_state(self, entry: InventoryEntry) -> int:
        """Return VERIFIED if a result that is not awaited may yet be logged, COMMITTED if it was, or SUPERSEDED."""
        tasks = self.parts.tasks
        vertex = (entry.attempt_id & TASK_MASK) - tasks.first_task
        if not (0 <= vertex < tasks.task_count and tasks.get_attempt_id(vertex) == entry.attempt_id):
            return SUPERSEDED
        if (attempt := self.parts.attempts.live.get(vertex)) and not attempt.is_logged:
            return VERIFIED if entry.execution in (attempt.primary_execution, attempt.audit_execution) else SUPERSEDED
        if tasks.states[vertex] == VERIFIED and self.parts.commits.has_result(entry.execution):
            return VERIFIED
        attempt = attempt or self.parts.attempts.verified.get(vertex)
        return COMMITTED if tasks.states[vertex] == COMMITTED or (attempt and attempt.is_logged) else SUPERSEDED

    def add_replica(self, task: int, digest: bytes, worker: str, is_complete: bool) -> None:
        """Record a hold, even that of a refused result, and drop it at once if nothing can need it."""
        tasks = self.parts.tasks
        if tasks.has_task(task):
            self.parts.replicas.add_hold(task, digest, worker, is_complete)
            if not self.parts.outputs.is_needed(tasks.get_vertex(task)):
                self.parts.replicas.drop_holds([task])

    def add_replicas(self, worker: str, replicas: list[tuple[int, bytes, bool]]) -> None:
        """Like add_replica, for Inventory.replicas or Replicated.replicas."""
        tasks, add_hold = self.parts.tasks, self.parts.replicas.add_hold
        own_tasks, vertices = range(tasks.first_task, tasks.first_task + tasks.task_count), []
        for task, digest, is_complete in replicas:
            if task in own_tasks:
                add_hold(task, digest, worker, is_complete)
                vertices.append(task - tasks.first_task)
            else:
                self.add_replica(task, digest, worker, is_complete)
        unneeded = (own := np.array(vertices, np.int32))[~self.parts.outputs.find_needed(own)]
        self.parts.replicas.drop_holds((unneeded + tasks.first_task).tolist())

    # Other partitions and the sink

    def apply_envelope(self, scheduler: str, envelope: Envelope) -> bool:
        if isinstance(envelope.body, StepMessage):
            owner = Ownership(scheduler, epoch=envelope.sender_epoch)
            self._survey.apply_message(envelope.sender, owner, envelope.body)
            return True
        return apply_envelope(self.parts, scheduler, envelope)

    def apply_assignment(self, assignment: Assignment, reachable_schedulers: Container[str | None]) -> None:
        self.current_job = assignment.job
        self._survey.set_owners(assignment.owners)
        self.parts.imports.update_owners(assignment.owners)
        self.parts.imports.send_subscriptions(reachable_schedulers)

    def apply_pins(self, now: float) -> None:
        """Catch up with the job's pins."""
        tools = self.parts.tools
        self.parts.commits.encoder.set_trees(tools.pins.trees)
        if self._reuse:
            self._reuse.set_trees(tools.pins.trees)
        if attempts := tools.take_decidable():
            self._apply_verdicts(attempts, now)

    def add_aliases(self, aliases: dict[bytes, bytes]) -> None:
        self.parts.tasks.hub_table.add_aliases(aliases)

    def remove_peer(self, scheduler: str) -> None:
        self.parts.exports.remove_subscribers(scheduler)
        self.parts.imports.reset_subscriptions(scheduler)

    @property
    def is_appending(self) -> bool:
        return self.parts.commits.in_flight is not None

    @property
    def appended_at(self) -> float:
        return self.parts.commits.appended_at

    def is_entry_due(self, now: float) -> bool:
        queue = self.parts.queue
        return self.parts.commits.is_entry_due(now, queue.estimates.turnaround_s, queue.ready_count > 0)

    def is_entry_deferrable(self, delay_s: float) -> bool:
        return self.parts.commits.is_entry_deferrable(
            self.parts.queue.ready_count > 0, self._may_defer_awaited(delay_s)
        )

    def _may_defer_awaited(self, delay_s: float) -> bool:
        """Return whether delaying each awaited commit of a path by delay_s adds less than one audit's turnaround."""
        turnaround_s = self.parts.queue.estimates.turnaround_s
        return delay_s <= turnaround_s and delay_s * self.parts.segments.awaited_level_count <= turnaround_s

    def append_entry(self, now: float) -> None:
        self.parts.commits.append_entry(now)

    def confirm_entry(self) -> None:
        vertices = self.parts.commits.confirm_entry()
        self.parts.rollbacks.forget_successes((vertices + self.parts.tasks.first_task).data)
        self.parts.imports.send_consumed()

    def start_copy_batches(self, delay_s: float = inf) -> None:
        """A deferred copy waits for start_deferred_copies, for at most delay_s."""
        self.parts.planner.advance_commits(self._instructions.get_time(), self._may_defer_awaited(delay_s))
        self.parts.recovery.sink_checks.start_batch()

    @property
    def has_deferred_copies(self) -> bool:
        return bool(self.parts.copier.deferred)

    def start_deferred_copies(self) -> None:
        self.parts.copier.queue_deferred()
        self.start_copy_batches()

    def end_copy_batch(
        self,
        batch_id: int,
        unavailable_digests: list[bytes],
        refused_digests: frozenset[bytes],
        errors: dict[bytes, str],
    ) -> None:
        """The stores have no space for refused_digests, and never will for the keys of errors."""
        if batch_id == CHECK_BATCH_ID:
            lost = self.parts.recovery.sink_checks.end_batch([*unavailable_digests, *refused_digests])
            self.parts.copier.request_copies(lost)
        else:
            self.parts.copier.end_batch(batch_id, unavailable_digests, bool(refused_digests), errors)

    def end_checkpoint_request(self, store_index: int, reply: HeldCheckpoints | None, now: float) -> None:
        self.parts.checkpoints.table.end_request(store_index, reply, now)

    def run_tick(self, now: float, reachable_schedulers: Container[str | None]) -> None:
        parts = self.parts
        if decidable := parts.tools.select_decidable(self._reboots.take_decidable()):
            self._apply_verdicts(decidable, now)
        parts.imports.send_subscriptions(reachable_schedulers)
        if not self.is_appending:
            parts.imports.send_consumed()
        if aliases := parts.tasks.hub_table.take_unannounced_aliases():
            self._instructions.announce_aliases(aliases)
        parts.adoption.request_executions()
        parts.queue.update_ranks()
        parts.queue.recheck_throttled(now)
        parts.recovery.check_missing(now)
        parts.frontier.verify_withheld()
        parts.checkpoints.run_tick(now)
        parts.planner.run_tick(now)
        parts.failures.request_due_retries(now)
        self._survey.run_tick(now)
        if self._reuse:
            self._reuse.run_tick()
