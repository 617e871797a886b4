"""Checks each launch, release and rollback of one partition against naive transitive sets."""

from collections import Counter, defaultdict
from math import inf

from msgspec import msgpack
from msgspec.structs import replace

from forerun.lineage.tags import ATTEMPTS_PER_EPOCH, TASK_BITS, make_attempt_id, split_hubs
from forerun.messages.status import ExplainTasks
from forerun.messages.worker import AUDIT, PRIMARY
from forerun.outputs import SKIPPED_OUTPUT, FileSet, compute_output_digest
from forerun.scheduler.introspection import explain_tasks
from forerun.tools.names import VERSION_BYTES
from forerun.tools.sets import decode_tool_set
from tests.simulation import internals
from tests.simulation.internals import PartitionProbe
from tests.simulation.jobs import list_blobs, make_stamp
from tests.simulation.violations import require

MAX_TAG_BYTES = 64
MAX_SHORTAGE_AGE_S = 15.0  # An older shortage of disk space justifies no rollback.
# A task may fail only after this many errors or mismatches on verified inputs.
MIN_ERROR_COUNT = 3
MIN_TERMINATION_COUNT = 16  # These retries can stay within one attempt.
MIN_DISPUTED_ERROR_COUNT = 24  # So can these: 12 rounds of two errors, beside the other execution's result.
MIN_COMMAND_MISMATCH_COUNT = 12
MIN_SYNTHETIC_MISMATCH_COUNT = 64
MAX_RETRY_COUNT = 300


def get_tool_versions(outcome):
    return list(decode_tool_set(outcome.command.tool_set).versions.items()) if outcome.command else []


def get_source_versions(execution, outcome):
    pairs = zip(execution.sources, outcome.command.source_digests if outcome.command else (), strict=False)
    return [(source.pin_name, digest[:VERSION_BYTES]) for source, digest in pairs if source.is_shared]


def has_other_version(tool_versions, pins):
    return any(pins.get(tool, version) != version for tool, version in tool_versions)


class Progress:
    """The results that the owner of one epoch has accepted for an attempt."""

    def __init__(self):
        self.executions = {}  # ObservedExecution by role.
        self.digests = {}  # By role.
        self._contents = {}  # What the audit compares, by role.
        self.primary_output = None
        self.tool_versions = []  # Of both roles.

    def accept_result(self, execution, result):
        """Returns False if the role has a result already, or the other role has one from the same host."""
        if any(
            role == execution.role or each.worker.host == execution.worker.host
            for role, each in self.executions.items()
        ):
            return False
        input_digest, output = result.input_digest, result.output
        self.tool_versions += get_tool_versions(result)
        self.executions[execution.role] = execution
        self.digests[execution.role] = compute_output_digest(output)
        input_digest += (source_digests := b"".join(result.command.source_digests if result.command else ()))
        if source_digests and any(each.endswith(source_digests) for each, _ in self._contents.values()):
            self.tool_versions += get_source_versions(execution, result)  # Different ones fail the audit at once.
        self._contents[execution.role] = input_digest, output.files if isinstance(output, FileSet) else output
        if execution.role == PRIMARY:
            _, self.primary_output = self._contents[PRIMARY]
        return True

    def accept_reused(self, digest):
        self.digests = self._contents = {PRIMARY: digest, AUDIT: digest}

    @property
    def is_audited(self):
        return len(self.digests) == 2 and self._contents[PRIMARY] == self._contents[AUDIT]

    @property
    def has_mismatch(self):
        return len(self.digests) == 2 and not self.is_audited


class ObservedAttempt:
    """An attempt with its full ancestry. Collections of attempts are dicts by attempt id."""

    def __init__(self, job, task, attempt_id, epoch, parents, launched_at, original):
        self.job = job
        self.task = task
        self.original = original  # If it is reused: the attempt that was executed, and its job.
        self.origin = original and original.job
        executed_job, executed_id = (self.origin, original.id) if original else (job, attempt_id)
        program = replace(task.program, day=executed_job.day, stamp=make_stamp(executed_job, executed_id))
        self.expected_output = SKIPPED_OUTPUT
        if (read_parents := task.select_read_parents(parents)) is not None:
            self.expected_output = program.compute_output(task.id, [parent.expected_output for parent in read_parents])
        self.expected_digest = compute_output_digest(self.expected_output)
        self.is_irrecoverable = False  # It is reused and committed, and the sink lacks its bytes.
        self.was_durable = False
        self.irrevocable_epochs = set()  # Their owners have sent an entry that commits it.
        self.logged_epoch = inf  # Of its first row.
        self.has_failed_recomputation = False
        self.id = attempt_id
        self.number = attempt_id >> TASK_BITS
        self.epoch = epoch
        self.parents = parents
        self.launched_at = launched_at
        self.compared_at = inf
        self.ancestors = {parent.id: parent for parent in parents}
        self.local_ancestors = self.ancestors.copy()  # Each path ends where it leaves the partition.
        for parent in parents:
            self.ancestors |= parent.ancestors
            if parent.task.partition == task.partition:
                self.local_ancestors |= parent.local_ancestors
        hubs = [each for each in self.ancestors.values() if each.task.is_hub]
        own_hub = {attempt_id} if task.is_hub else set()
        # The partition may not have heard yet that another partition's hub is verified.
        self.required_hubs = own_hub | {hub.id for hub in hubs if not hub.is_verified}
        self.allowed_hubs = self.required_hubs | {
            hub.id for hub in hubs if hub.task.partition != task.partition or epoch != min(hub.verified_epochs or [0])
        }
        self.tag_hubs = set()
        self.executions = {}  # The latest dispatched ObservedExecution of each role.
        self.progress = defaultdict(Progress, {epoch: Progress()})  # By epoch.
        self.has_error = False
        self.unchecked_error_hosts = set()  # Of the errors in the present event.
        self.verified_error_hosts = set()  # Of the errors that arrived after its inputs were released.
        self.is_unavailable = False  # A fetch of its output has failed.
        self.verified_epochs = set()
        self.current_epochs = {epoch}  # Their owners have launched, adopted or replayed it, and not superseded it.
        self.is_superseded = False  # By any owner. A later one may adopt it unless the log has that.

    def __repr__(self):
        return f"attempt {self.number} (id {self.id}) of {self.task}"

    @property
    def is_verified(self):
        return bool(self.verified_epochs)

    @property
    def latest_progress(self):
        return self.progress[max(self.progress)]

    @property
    def logged_progress(self):
        return self.progress[self.logged_epoch]

    def is_restored_in(self, epoch):
        """Return whether another owner has logged it. A replaced owner may have read the entries of a later one."""
        return self.logged_epoch not in (epoch, inf) and (self.logged_epoch < epoch or self.epoch > epoch)

    def list_omitted_tasks(self):
        present = {parent.task for parent in self.parents}
        return [each for each in self.task.inputs if each not in present]

    @property
    def primary_digests(self):
        """The outputs that its owners have accepted. They differ only if a duplicate of the primary was corrupt."""
        return {each.digests[PRIMARY] for each in self.progress.values() if PRIMARY in each.digests}

    @property
    def has_changed_output(self):
        """Whether two owners have accepted different outputs, if only in a misreported size."""
        outputs = [each.primary_output for each in self.progress.values() if each.primary_output is not None]
        return any(each != outputs[0] for each in outputs)

    def check_tag(self, hubs, aliases):
        size = len(msgpack.encode(self.id) + msgpack.encode(hubs))
        require(size <= MAX_TAG_BYTES, "tag size", "the tag of {} has {} bytes", self, size)
        entries = list(split_hubs(hubs))
        named = self.tag_hubs = {int.from_bytes(each, "big") for each in entries if each not in aliases}
        require(named <= self.allowed_hubs, "tag", "{} names {}; it may name {}", self, named, self.allowed_hubs)
        for entry in entries:
            entries += [each for each in split_hubs(aliases.get(entry, b"")) if each not in entries]
        named = {int.from_bytes(each, "big") for each in entries if each not in aliases}
        require(named <= {self.id, *self.ancestors}, "tag", "{} names {}, which are not all ancestors", self, named)
        require(named >= self.required_hubs, "tag", "{} names {}; it must name {}", self, named, self.required_hubs)


class LineageChecker:
    """Follows one partition in one epoch. Its collections are by task index and include remote inputs."""

    def __init__(self, job, claim, partition, scheduler_checker):
        self.job = job
        self.partition = partition
        self.dropped_remote_attempts = []
        self.epoch = claim.ownership.epoch
        self.is_active = self.epoch == 1  # Otherwise it collects inventories.
        self.pending_outcomes = {}  # Worker name -> what it has reported during the takeover.
        self.adopted_results = []  # Those that the takeover has applied. Their worker may have left since.
        self._claim = claim
        self._scheduler = scheduler_checker
        self._counts = scheduler_checker.counts
        self._probe = PartitionProbe(partition)
        self._probe.observe_launches(self._record_launches)
        self._probe.observe_inventory_results(lambda results: self.is_active or self.adopted_results.extend(results))
        self._hubs_verified_at_launch = {}  # By attempt id: what list_newly_verified_hubs returned at its launch.
        self._live = {}
        self._verified = {}
        self._left_by_drain = set()
        self._audited = {}  # A subset of _live.
        self._reported = []  # Attempts with a result or an error since the last check.
        self._held_attempts = []  # Those with both results whose verdicts await pins.
        self._retried_attempts = set()
        self._error_counts = Counter()  # Of the attempts that failed on two hosts on released inputs.
        self._other_error_counts = Counter()
        self._mismatch_counts = Counter()

    @property
    def known_pins(self):
        return self._probe.known_pins

    def list_newly_verified_hubs(self):
        """Return the ids of the own hubs that the present event has verified so far. check_changes checks them."""
        hubs = (each for each in self._live.values() if each.task.is_hub and self._is_own(each.task))
        return [hub.id for hub in hubs if self._probe.is_verified(hub.id)]

    def _record_launches(self, attempt_ids):
        """A scheduler's partitions exchange messages within one event, and are checked in another order."""
        others = (each for each in self._scheduler.lineages.values() if each.job is self.job and each is not self)
        active = (each for each in others if internals.is_partition_active(self._scheduler.core, each.partition))
        if hub_ids := {hub_id for each in active for hub_id in each.list_newly_verified_hubs()}:
            self._hubs_verified_at_launch |= dict.fromkeys(attempt_ids, hub_ids)

    def _awaits_pins(self, attempt):
        return any(tool not in self.known_pins for tool, _ in self.get_progress(attempt).tool_versions)

    def record_report(self, attempt):
        self._reported.append(attempt)

    def get_progress(self, attempt):
        return attempt.progress[self.epoch]

    def is_live(self, attempt):
        return self._live.get(attempt.task.index) is attempt

    def knows_commit(self, attempt):
        is_replaced_owner = self.job.owners[self._claim.partition].epoch > self.epoch
        return not is_replaced_owner and self._probe.is_committed(attempt.task.index)

    def has_released_inputs(self, attempt):
        return all(self._verified.get(parent.task.index) is parent for parent in attempt.parents)

    def _has_current_inputs(self, attempt):
        """The remote inputs of a logged row are committed, even if a new owner has not heard of them."""
        parents = [
            each for each in attempt.parents if self._is_own(each.task) or not attempt.is_restored_in(self.epoch)
        ]
        return all(self._find_current(parent.task) is parent for parent in parents)

    def _find_current(self, task):
        return self._live.get(task.index) or self._verified.get(task.index)

    def _is_own(self, task):
        return task.partition == self._claim.partition

    def check_changes(self):
        """Check what the last event or step did to the partition."""
        changes, is_takeover, self.is_active = self._probe.read_changes(), not self.is_active, True
        if not (changes or self._reported or self._held_attempts):
            return
        self.job.hub_aliases |= self._probe.hub_aliases
        if self.job.reuse_plans:
            self._observe_reused(changes)
        removed, launched, produced, verified, failed, adopted, revoked = [], [], [], [], [], [], []
        for index, state, attempt_id in changes:
            task, previous = self.job.tasks[index], self._live.pop(index, None)
            attempt = self.job.attempts.get(attempt_id)
            if state == "committed":
                attempt = task.committed_attempt
                require(attempt, "P4", "{} counts as committed, but the sink does not hold it", task)
            if self._verified.get(index, attempt) is not attempt:
                revoked.append(self._verified.pop(index))
            if is_restored := attempt and attempt.is_restored_in(self.epoch):
                attempt.progress[self.epoch] = attempt.logged_progress
            if attempt and self._is_own(task) and state != "committed" and attempt is not previous:
                require(is_takeover or is_restored, "attempt number", "{} is reused", attempt)
                adopted.append(attempt)
            if attempt and self._is_own(task):
                attempt.current_epochs.add(self.epoch)
            if state in ("verified", "committed"):
                self._verified[index] = attempt
                verified += [attempt] * (state == "verified")
            elif attempt_id and attempt is None:
                launched.append((task, attempt_id))
            elif attempt_id:
                self._live[index] = attempt
                produced += [attempt] * (state == "produced")
            if previous is not None and previous is not attempt:
                removed.append(previous)
                failed += [previous] * (state == "failed")
            elif state == "failed" and not self._exceeds_stores(task) and self._has_run_on_released_inputs(task):
                # A failure that a takeover replays from the log was checked in the epoch that decided it.
                is_replayed = is_takeover and any(each.task == index for each in self.job.list_failures())
                if not is_replayed:
                    self._check_failure(task)
        self._check_adoptions(adopted)
        self._check_reported()
        self._check_revocations(revoked)
        if removed or revoked:
            self._check_rollback(removed, failed)
        self._check_releases(verified)
        self._check_tags([self._check_launch(*each) for each in launched] + self._check_outputs(produced))

    def _observe_reused(self, changes):
        """A reused attempt can be verified within the event that opens it."""
        opened = [(self.job.tasks[index], id) for index, _, id in changes if id and id not in self.job.attempts]
        for task, attempt_id in sorted(opened, key=lambda each: len(each[0].ancestors)):
            job_id, number = self._probe.find_origin(attempt_id)
            if job_id:
                original = next(
                    each for each in self._scheduler.find_job(job_id)[task.id].attempts if each.number == number
                )
                require(original.logged_epoch < inf, "P1", "{} reuses {}, which no log has", task, original)
                attempt = self._check_launch(task, attempt_id, original)
                self.get_progress(attempt).accept_reused(attempt.expected_digest)

    def _check_adoptions(self, adopted):
        for attempt in adopted:
            is_replaced_owner = self.job.owners[attempt.task.partition].epoch > self.epoch
            require(
                is_replaced_owner or not self.job.is_logged_superseded(attempt),
                "adoption",
                "the log has superseded {}",
                attempt,
            )
            require(self._has_current_inputs(attempt), "adoption", "{} is adopted without the inputs it read", attempt)
            self._counts["adopted attempts"] += 1

    def _check_held(self):
        """The scheduler seeks the pins that a verdict awaits. Once it has them, the verdict is checked like any."""
        compared = (each for each in self._reported if len(self.get_progress(each).digests) == 2)
        earlier, self._held_attempts = self._held_attempts, []
        for attempt in dict.fromkeys([*earlier, *compared]):
            tool_versions = self.get_progress(attempt).tool_versions
            if self._awaits_pins(attempt):
                if self.is_live(attempt):
                    is_settled = len(set(tool_versions)) == len(dict(tool_versions)) or self._probe.has_disputes
                    require(is_settled, "verdict missed", "no dispute is open for {}", attempt)
                    self._held_attempts.append(attempt)
            elif has_other_version(tool_versions, self.known_pins):
                require(not self.is_live(attempt), "rollback missed", "{} survives with another version", attempt)
            elif attempt in earlier:
                self._reported.append(attempt)

    def _check_reported(self):
        self._check_held()
        for attempt in dict.fromkeys(self._reported):
            progress = self.get_progress(attempt)
            if attempt.unchecked_error_hosts and self.has_released_inputs(attempt):
                attempt.verified_error_hosts |= attempt.unchecked_error_hosts
            attempt.unchecked_error_hosts.clear()
            if len(progress.digests) == 2:
                attempt.compared_at = self._scheduler.loop.now
            if progress.is_audited:
                self._audited[attempt.task.index] = attempt
            elif progress.has_mismatch and not self._awaits_pins(attempt):
                require(not self.is_live(attempt), "rollback missed", "{} survives its failed audit", attempt)
                self._counts["failed audits"] += 1
                self._count_retry(attempt, self._mismatch_counts)
                if self._mismatch_counts[attempt.task.index] >= MIN_COMMAND_MISMATCH_COUNT:
                    attempt.task.exhausted_runs.add(self._claim.job.run)
            elif attempt.has_error and not self.is_live(attempt):  # A takeover may adopt and supersede it at once.
                self._count_error(attempt)
        self._reported.clear()

    def _count_error(self, attempt):
        uses_retry = len(attempt.verified_error_hosts) > 1
        self._count_retry(attempt, self._error_counts if uses_retry else self._other_error_counts)

    def _count_retry(self, attempt, counts):
        if self.has_released_inputs(attempt) and attempt not in self._retried_attempts:
            self._retried_attempts.add(attempt)
            counts[attempt.task.index] += 1
            self._counts["used retries"] += 1
            require(counts[attempt.task.index] <= MAX_RETRY_COUNT, "P5", "{} is retried without end", attempt.task)

    def _check_revocations(self, revoked):
        """A verified attempt is revoked only with an input, or if its output is lost and is not reproduced."""
        for attempt in revoked:
            is_replaced_owner = self.job.owners[self._claim.partition].epoch > self.epoch
            is_revocable = is_replaced_owner or attempt.task.committed_attempt is not attempt
            require(is_revocable and self._is_own(attempt.task), "P1", "the commit of {} is retracted", attempt)
            is_root = attempt.has_failed_recomputation
            has_cause = is_root or not self._has_current_inputs(attempt) or self._exceeds_stores(attempt.task)
            require(has_cause, "needless rollback", "{} is revoked without a cause", attempt)
            attempt.is_superseded = True
            attempt.current_epochs.remove(self.epoch)
            self._counts["revoked attempts"] += 1
        revoked_ids = {attempt.id for attempt in revoked}
        for attempt in self._verified.values() if revoked else ():
            is_intact = revoked_ids.isdisjoint(attempt.local_ancestors) or not self._is_own(attempt.task)
            require(is_intact, "rollback missed", "{} survives the revocation of an ancestor", attempt)

    def _exceeds_stores(self, task):
        return task.program.output_bytes > self._scheduler.cluster.sink.storage.max_blob_bytes

    def _check_rollback(self, removed, failed):
        for attempt in removed:
            if self._is_own(attempt.task) and attempt.has_error and not self.get_progress(attempt).has_mismatch:
                self._count_error(attempt)
            # Only a task with max_failed_inputs can fail through omissions in the event that supersedes its inputs.
            if attempt in failed and (self._has_current_inputs(attempt) or not attempt.task.max_failed_inputs):
                self._check_failure(attempt.task)
            elif self._is_own(attempt.task):
                is_root = self.get_progress(attempt).has_mismatch or attempt.has_error or self._is_lost(attempt)
                is_root = is_root or any(parent.has_changed_output for parent in attempt.parents)
                is_root = is_root or has_other_version(self.get_progress(attempt).tool_versions, self.job.pins)
                is_affected = is_root or not self._has_current_inputs(attempt)
                require(
                    is_affected or self._is_rolled_back_for_space(attempt) or self._is_preempted(attempt),
                    "needless rollback",
                    "{} is rolled back without a cause",
                    attempt,
                )
                self._counts["rolled back descendants"] += is_affected and not is_root
            if self._is_own(attempt.task):
                attempt.is_superseded = True
                attempt.current_epochs.remove(self.epoch)
        self.dropped_remote_attempts += [attempt for attempt in removed if not self._is_own(attempt.task)]
        for attempt in self._live.values():
            is_intact = not self._is_own(attempt.task) or self._has_current_inputs(attempt)
            require(is_intact, "rollback missed", "{} survives the rollback of an input", attempt)

    def _list_executions(self, attempt):
        """Return the executions whose results were accepted, in the earlier job if the attempt is reused."""
        return (
            attempt.original.logged_progress if attempt.original else self.get_progress(attempt)
        ).executions.values()

    def _is_lost(self, attempt):
        """Return whether a fetch of the attempt's output has failed, or all of its reporters have been absent."""
        if attempt.origin:
            self._counts["reused results that were gone"] += self._has_current_inputs(attempt)
            if not list_blobs(attempt.expected_output):
                return not attempt.task.program.is_command
            workers = [execution.worker.name for execution in self._list_executions(attempt)]
            return attempt.is_unavailable or all(map(self._scheduler.may_have_lost_blobs, workers))
        progress = self.get_progress(attempt)
        workers = [execution.worker.name for execution in progress.executions.values()]
        is_lost = attempt.is_unavailable or all(map(self._scheduler.may_have_lost_blobs, workers))
        # Without a verdict, the audit supplies the output unless one of its own inputs is gone.
        has_blob_inputs = any(list_blobs(parent.expected_output) for parent in attempt.parents)
        is_wrongly_run = attempt.expected_output == SKIPPED_OUTPUT != progress.primary_output  # After a corrupt gate.
        has_blobs = is_wrongly_run or list_blobs(attempt.expected_output)
        is_audit_blocked = PRIMARY in progress.digests and has_blobs and has_blob_inputs
        return is_lost and (progress.is_audited or is_audit_blocked)

    def _is_left_by_drain(self, attempt):
        """Such an attempt is not released until its output is back."""
        workers = [each.worker.name for each in self._list_executions(attempt)]
        has_drained = not self._scheduler.cluster.drained_workers.isdisjoint(workers)
        if list_blobs(attempt.expected_output) and has_drained and self._is_lost(attempt):
            self._left_by_drain.add(attempt)
        return attempt in self._left_by_drain

    def _is_rolled_back_for_space(self, attempt):
        since = self._scheduler.loop.now - MAX_SHORTAGE_AGE_S
        workers = [self._scheduler.cluster.nodes[name] for name in self._scheduler.cluster.workers_with_full_disks]
        return not self.has_released_inputs(attempt) and any(each.executor.shortage_at > since for each in workers)

    def _is_preempted(self, attempt):
        self._counts["preemptions"] += 1
        is_speculative = not self.get_progress(attempt).digests and not self.has_released_inputs(attempt)
        return is_speculative and self._scheduler.may_preempt and self._scheduler.has_starved_execution()

    def check_remote_rollbacks(self):
        """Call after check_changes of all the scheduler's partitions, which exchange messages within a step."""
        while self.dropped_remote_attempts:
            attempt = self.dropped_remote_attempts.pop()
            producer_epoch = self._probe.get_producer_epoch(attempt.task.partition)
            is_obsolete = producer_epoch not in attempt.current_epochs or attempt.has_changed_output
            require(is_obsolete, "needless rollback", "partition {} drops the live {}", self._claim.partition, attempt)

    def _check_failure(self, task):
        """A task fails only through its own errors or mismatches on verified inputs."""
        if self._scheduler.cluster.sink.allows_lost_commits:
            return
        if task.program.is_command and self._scheduler.lacks_tools(self.job):
            return
        min_mismatch_count = MIN_COMMAND_MISMATCH_COUNT if task.program.is_command else MIN_SYNTHETIC_MISMATCH_COUNT
        is_justified = (
            self._error_counts[task.index] >= MIN_ERROR_COUNT
            or ((self._error_counts + self._other_error_counts)[task.index] and self._has_whole_step_failed(task))
            or task.command_error_count >= MIN_DISPUTED_ERROR_COUNT
            or (task.command_error_count and any(pin.has_two_versions for pin in self.job.trees.values()))
            or task.termination_count >= MIN_TERMINATION_COUNT
            or self._mismatch_counts[task.index] >= min_mismatch_count
            or (self._mismatch_counts[task.index] and self._has_step_never_agreed(task))
        )
        require(is_justified, "needless failure", "{} fails before its retries are exhausted", task)
        hosts = task.failing_hosts
        has_evidence = len(hosts) > 1 or (self._has_step_never_agreed(task) and _has_two_correct_outputs(task))
        require(has_evidence, "needless failure", "{} fails on the reports of {} alone", task, hosts)
        self._counts["failed tasks"] += 1

    def _has_run_on_released_inputs(self, task):
        """Other tasks fail without a live attempt only through omissions, which check_omissions covers."""
        input_count = len(task.inputs) - len(task.omissions.get(self._claim.job.run, ()))
        attempts = (each for each in task.attempts[-1:] if len(each.parents) >= input_count)  # Not an earlier run's.
        return any(self.epoch in each.progress and self.has_released_inputs(each) for each in attempts)

    def _has_step_never_agreed(self, task):
        """No task of the partition's step is verified in this job, and two of the step have failed all their audits."""
        members = self.job.list_step_tasks(task)
        released = filter(None, (self._verified.get(each.index) for each in members if self._is_own(each)))
        exhausted = [each for each in members if self._claim.job.run in each.exhausted_runs]
        return task.program.is_command and all(attempt.origin for attempt in released) and len(exhausted) > 1

    def _has_whole_step_failed(self, task):
        """No task of the partition's step is verified in this job, and one of them has used all its retries."""
        members = [each for each in self.job.list_step_tasks(task) if self._is_own(each)]
        released = filter(None, (self._verified.get(each.index) for each in members))
        return all(attempt.origin for attempt in released) and any(
            self._error_counts[each.index] >= MIN_ERROR_COUNT for each in members
        )

    def _check_releases(self, verified):
        for attempt in verified:
            attempt.verified_epochs.add(self.epoch)
        for attempt in verified:
            require(self.get_progress(attempt).is_audited, "P1", "{} is released without a passed audit", attempt)
            is_pinned = self.job.pins.items() >= set(self.get_progress(attempt).tool_versions)
            require(is_pinned, "P1", "{} is released with a tool that the sink has not pinned", attempt)
            require(self.has_released_inputs(attempt), "P1", "{} is released before its inputs", attempt)
            for each in attempt.ancestors.values():
                require(each.is_verified, "P1", "{} is released, but {} is not verified", attempt, each)
        for index, attempt in list(self._audited.items()):
            if not self.is_live(attempt):
                del self._audited[index]
            elif not self._awaits_pins(attempt):
                is_due = self.has_released_inputs(attempt) and not self._is_left_by_drain(attempt)
                is_due = is_due and not self._probe.is_deferred(attempt.id)
                require(not is_due, "release missed", "{} has an empty tag", attempt)

    def _check_launch(self, task, attempt_id, original=None):
        epoch = self.epoch
        parents = list(map(self._find_current, task.list_present_inputs(self._claim.job.run, self._probe.log_length)))
        has_inputs = all(parent and parent.primary_digests for parent in parents)
        require(has_inputs, "launch", "{} launches before its inputs exist", task)
        attempt = ObservedAttempt(self.job, task, attempt_id, epoch, parents, self._scheduler.loop.now, original)
        attempt.required_hubs -= self._hubs_verified_at_launch.pop(attempt_id, set())
        is_replaced_owner = self.job.owners[task.partition].epoch > epoch
        can_run = original or is_replaced_owner or not any(parent.is_irrecoverable for parent in parents)
        require(can_run, "dead end", "{} needs a reused result that committed without its bytes", attempt)
        self.job.correct_digests.add(attempt.expected_digest)
        is_fresh = attempt_id not in self.job.attempts and attempt.number // ATTEMPTS_PER_EPOCH == epoch - 1
        require(is_fresh, "attempt number", "{} is reused or outside the range of epoch {}", attempt, epoch)
        unlogged = [each for each in task.attempts if each.id < attempt_id and not self.job.is_logged_superseded(each)]
        require(not unlogged, "P3", "{} is launched before the supersession of {} is logged", attempt, unlogged)
        is_allowed = original or self.job.speculation or self.has_released_inputs(attempt)
        require(is_allowed, "launch", "{} speculates although speculation is off", attempt)
        is_allowed = not task.has_network or all(parent.task.committed_attempt is parent for parent in parents)
        require(is_allowed, "unverified bytes", "{} has a network and an uncommitted input", attempt)
        self.job.attempts[attempt_id] = self._live[task.index] = attempt
        task.attempts.append(attempt)
        self._counts["attempts"] += 1
        return attempt

    def _check_outputs(self, produced):
        """Returns those of produced that belong to this partition."""
        for attempt in produced:
            require(attempt.primary_digests, "stale result", "{} has an output but no current result", attempt)
        return [attempt for attempt in produced if self._is_own(attempt.task)]

    def _check_tags(self, attempts):
        if not attempts:
            return
        request = ExplainTasks(self._claim.job.key, [attempt.task.index for attempt in attempts])
        for attempt, explanation in zip(attempts, explain_tasks(self._scheduler.core, request), strict=True):
            tag = {make_attempt_id(task, number) for task, number, _ in explanation.tag}
            tag.update(self._live[task].id for task in explanation.remote_inputs)
            expected = {key for key, each in attempt.local_ancestors.items() if each.task.index not in self._verified}
            for (
                each
            ) in attempt.local_ancestors.values():  # A new owner may not know yet that a remote one is committed.
                if each.task.index in self._verified and self._is_own(each.task):
                    expected -= each.ancestors.keys() - tag
            expected.add(attempt.id)
            for each in attempt.local_ancestors.values():  # A restored row is live before its remote inputs are known.
                if each.task.committed_attempt is each and self._find_current(each.task) is None:
                    expected.discard(each.id)
            require(tag == expected, "record", "the tag of {} is {}; expected {}", attempt, tag, expected)


def _has_two_correct_outputs(task):
    """Two hosts without a fault have reported different outputs for equal inputs, so the task is not reproducible."""
    outputs = {(key[1], digest) for key, digest in task.first_digests.items() if key[0] not in task.failing_hosts}
    return len(outputs) > len(dict(outputs))
