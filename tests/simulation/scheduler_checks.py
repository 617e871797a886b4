"""Checks the messages that one scheduler process receives and sends."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from forerun.job.format.spec import Source, decode_spec
from forerun.lineage.tags import TASK_MASK
from forerun.messages.worker import (
    AUDIT,
    HASH,
    PRIMARY,
    RECOMPUTE,
    Dispatch,
    ErrorKind,
    Failure,
    Hello,
    Inventory,
    Report,
)
from forerun.outputs import FileSet, compute_output_digest
from tests.simulation import internals
from tests.simulation.jobs import list_blobs
from tests.simulation.lineage_checks import (
    LineageChecker,
    ObservedAttempt,
    get_source_versions,
    get_tool_versions,
    has_other_version,
)
from tests.simulation.violations import require

MIN_STARVATION_S = 4.0


class ObservedExecution(NamedTuple):
    attempt: ObservedAttempt
    role: int
    worker: Hello
    hubs: bytes
    sources: Sequence[Source] = ()


class SchedulerChecker:
    def __init__(self, core, cluster):
        self.loop = cluster.loop
        self.lineages = {}  # LineageChecker by partition key.
        self.workers = {}  # The latest Hello of each worker that has ever connected.
        self.core = core
        self._jobs = cluster.sink.jobs
        self.counts = cluster.counts
        self.cluster = cluster
        self.may_preempt = False  # The present event is a tick or has a Preempt message.
        self._executions = cluster.executions
        self._deferred_checks = []

    def add_partition(self, claim, partition):
        self.lineages[claim.key] = LineageChecker(self._jobs[claim.job.key], claim, partition, self)

    def find_job(self, job_id):
        return next(job for job in self._jobs.values() if job.record.id == job_id)

    def lacks_tools(self, job):
        """Return whether no two responsive hosts have the job's pinned trees, and equal or pinned large files."""
        hosts, keys = defaultdict(set), [(name, each) for name, pin in job.trees.items() for each in pin.versions]
        has_differences = False
        for worker in self.cluster.list_workers():
            trees = worker.executor.trees
            has_pins = all(trees.has_tree(*key) for key in keys) and {*job.pins.values()} <= {trees.large_file_version}
            has_differences |= not has_pins
            if has_pins and internals.is_worker_responsive(self.core, worker.name):
                hosts[trees.large_file_version].add(self.workers[worker.name].host)
        return (has_differences or len(hosts) > 1) and all(len(each) < 2 for each in hosts.values())

    def may_have_lost_blobs(self, name):
        if name in self.cluster.workers_with_full_disks:  # Its second copies may have been released.
            return any(map(self._is_damaged_or_absent, self.cluster.worker_options))
        return self._is_damaged_or_absent(name)

    def _is_damaged_or_absent(self, name):
        return name in self.cluster.workers_with_lost_blobs or not internals.is_worker_responsive(self.core, name)

    def remove_worker(self, name):
        for lineage in self.lineages.values():
            lineage.pending_outcomes.pop(name, None)

    def has_starved_execution(self):
        """Return whether an audit anywhere has waited long enough to preempt, or a recomputation may have."""
        return any(
            map(internals.has_open_recomputation, (each.core for each in self.cluster.list_schedulers()))
        ) or any(
            attempt.is_unavailable
            or (len(attempt.progress) > 1 and attempt.task.committed_attempt is not attempt)
            or min(attempt.compared_at, self.loop.now) - attempt.launched_at > MIN_STARVATION_S
            for job in self._jobs.values()
            for attempt in job.attempts.values()
            if attempt.primary_digests and (attempt.latest_progress.has_mismatch or not attempt.is_superseded)
        )

    def defer_check(self, check, *args):
        """Run check after the present event, when the state that caused an action can be read."""
        self._deferred_checks.append((check, args))

    def check_event(self, may_preempt):
        self.may_preempt = may_preempt
        for lineage in self.lineages.values():
            if internals.is_partition_active(self.core, lineage.partition):
                while lineage.adopted_results:
                    self._record_outcome(lineage, lineage.adopted_results.pop(0))
                for name in list(lineage.pending_outcomes):
                    for outcome in lineage.pending_outcomes.pop(name):
                        self._record_outcome(lineage, outcome)
                lineage.check_changes()
        for lineage in self.lineages.values():
            if lineage.dropped_remote_attempts:
                lineage.check_remote_rollbacks()
        for check, args in self._deferred_checks:
            check(*args)
        self._deferred_checks.clear()

    def check_sent_frame(self, endpoint, messages):
        for dispatch in messages:
            if isinstance(dispatch, Dispatch):
                for execution_id, message in enumerate(dispatch.entries, dispatch.first_execution):
                    require(execution_id not in self._executions, "execution id", "{} is reused", execution_id)
                    self._executions[execution_id] = self._check_execution(
                        self.workers[endpoint.peer_name], dispatch, message
                    )

    def _check_execution(self, worker, dispatch, message):
        lineage = self.lineages[dispatch.partition_key]
        if dispatch.role == HASH:  # It belongs to no attempt.
            self.counts["hashes of sources"] += 1
            return ObservedExecution(None, HASH, worker, message.hubs)
        attempt = lineage.job.attempts.get(message.attempt_id)
        require(attempt, "dispatch", "{} has no such attempt", lineage.job.tasks[message.attempt_id & TASK_MASK])
        sources = getattr(decode_spec(message.spec), "sources", ())
        execution = ObservedExecution(attempt, dispatch.role, worker, message.hubs, sources)
        if dispatch.role == RECOMPUTE:
            require(attempt.is_verified, "dispatch", "the unverified {} is recomputed", attempt)
            is_committed = lineage.epoch in attempt.irrevocable_epochs or lineage.knows_commit(attempt)
            require(
                not is_committed or self.cluster.sink.allows_lost_commits,
                "dead end",
                "the committed {} is recomputed",
                attempt,
            )
            attempt.task.recomputation_count += 1
            self.counts["recomputations"] += 1
            self.counts["recomputations of reused results"] += bool(attempt.origin)
        elif dispatch.role in (PRIMARY, AUDIT):
            is_due = lineage.is_live(attempt) and dispatch.role not in lineage.get_progress(attempt).digests
            require(is_due, "dispatch", "role {} of {} is superseded or complete", dispatch.role, attempt)
            attempt.check_tag(message.hubs, lineage.job.hub_aliases)
            attempt.executions[dispatch.role] = execution
            for index, (parent, value) in enumerate(zip(attempt.parents, message.inputs, strict=True)):
                is_unread = index in (message.unread_indices or ())
                require(
                    is_unread or parent.task.id in attempt.task.read_ids, "dispatch", "{} reads {}", attempt, parent
                )
                digest = value if is_unread or isinstance(value, int) else compute_output_digest(value)
                is_parent_output = isinstance(value, int) or digest in parent.primary_digests
                require(is_parent_output, "dispatch", "{} is not sent the output of {}", attempt, parent)
        return execution

    def record_received_frame(self, name, messages):
        """Record the current results and errors among messages. Returns the number of superseded ones."""
        stale_count = 0
        for message in messages:
            if isinstance(message, Inventory):
                self._record_inventory(name, message)
            elif isinstance(message, Report):
                follows_inventory = any(isinstance(each, Inventory) for each in messages)
                stale_count += self._record_report(name, message, follows_inventory)
        self.counts["stale results"] += stale_count
        return stale_count

    def _record_inventory(self, name, inventory):
        lineage = self.lineages.get(inventory.partition_key)
        if lineage and lineage.epoch == inventory.epoch:
            results = [entry for entry in inventory.entries if entry.output is not None]
            if lineage.is_active:
                for result in results:
                    if lineage.is_live(self._executions[result.execution].attempt):
                        self._record_outcome(lineage, result)
            else:
                lineage.pending_outcomes[name] = results

    def _record_report(self, name, report, follows_inventory):
        self.counts["recalled executions"] += len(report.returned)
        lineage, stale_count = self.lineages.get(report.partition_key), 0
        if lineage and not lineage.is_active:
            lineage.pending_outcomes.get(name, []).extend(report.results + report.failures)
            return 0
        for outcome in report.results + report.failures:
            execution = self._executions[outcome.execution]
            attempt = execution.attempt
            if internals.is_execution_assigned(self.core, name, outcome.execution):
                require(lineage, "stale result", "an execution of {} is awaited after its epoch", attempt)
                is_current = execution.role > AUDIT or lineage.is_live(attempt)
                require(is_current, "stale result", "an execution of the superseded {} is awaited", attempt)
            elif not (follows_inventory and lineage and (execution.role > AUDIT or lineage.is_live(attempt))):
                stale_count += 1
                continue
            stale_count += not self._record_outcome(lineage, outcome)
        return stale_count

    def _record_outcome(self, lineage, outcome):
        """Returns whether the scheduler must accept outcome."""
        execution = self._executions[outcome.execution]
        if execution.role == HASH:
            return True
        if has_other_version(get_tool_versions(outcome) + get_source_versions(execution, outcome), lineage.known_pins):
            return isinstance(outcome, Failure)  # A void error is dropped without being counted.
        if execution.role <= AUDIT:
            lineage.record_report(execution.attempt)
        if isinstance(outcome, Failure):
            _record_failure(lineage, execution, outcome)
            return True
        return _record_result(lineage, execution, outcome)

    def check_copy_batch(self, claim, digests):
        """Returns the attempts that the blobs belong to."""
        tasks = [task for task in self._jobs[claim.job.key].tasks if task.partition == claim.partition]
        attempts = [attempt for task in tasks for attempt in task.attempts if attempt.is_verified]
        allowed = {digest for attempt in attempts for digest in list_blobs(attempt.expected_output)}
        require(allowed.issuperset(digests), "unverified bytes", "the stores are told to pull {}", digests)
        return attempts


def _record_result(lineage, execution, result):
    attempt, task = execution.attempt, execution.attempt.task
    has_same_tag = (result.attempt_id, result.hubs) == (attempt.id, execution.hubs)
    require(has_same_tag, "tag", "a result of {} has another tag than its execution", attempt)
    has_wrong_files = getattr(result.output, "files", None) != getattr(attempt.expected_output, "files", None)
    has_wrong_files &= isinstance(attempt.expected_output, FileSet) or _has_wrong_size(result.output)
    digest = compute_output_digest(result.output)
    if is_wrong := has_wrong_files or digest != attempt.expected_digest:
        task.failing_hosts.add(execution.worker.host)
    if task.first_digests.setdefault((execution.worker.host, result.input_digest), digest) != digest:
        task.failing_hosts.add(execution.worker.host)
    if execution.role == RECOMPUTE:
        attempt.has_failed_recomputation |= is_wrong
        return True
    return lineage.get_progress(attempt).accept_result(execution, result)


def _has_wrong_size(output):
    """A small synthetic output is an inline file if a command consumes it."""
    return isinstance(output, FileSet) and output.files[0].size != len(output.files[0].data or b"")


def _record_failure(lineage, execution, failure):
    attempt = execution.attempt
    if failure.kind is ErrorKind.INPUT_UNAVAILABLE:
        for index in failure.failed_sources:
            attempt.parents[index].is_unavailable = True
        return
    attempt.task.failing_hosts.add(execution.worker.host)
    if not failure.is_inconclusive:
        attempt.task.data_error_hosts.add(execution.worker.host)
    if execution.role == RECOMPUTE:
        attempt.has_failed_recomputation |= failure.kind is not ErrorKind.WORKER_FAULT
    else:
        attempt.has_error = True
        attempt.unchecked_error_hosts.add(execution.worker.host)
        attempt.task.command_error_count += failure.kind is ErrorKind.TASK_FAILED and lineage.has_released_inputs(
            attempt
        )
        attempt.task.termination_count += failure.kind is ErrorKind.TERMINATED and lineage.has_released_inputs(attempt)
