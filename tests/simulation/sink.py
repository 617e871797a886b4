"""The stores as one linearizable state that is available or not. The real commands decide each change of a job."""

from collections import Counter
from functools import partial

from msgspec.structs import asdict, replace

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.reliance import CommittedOutputs
from forerun.errors import FencedError
from forerun.job.format.spec import SOURCE_PIN_PREFIX
from forerun.sink.protocol import JobImage, LogEntry, Pins
from forerun.sink.records import Assignment, Assignments, JobRecord, Ownership, PartitionSummary
from forerun.store import commands, tables
from forerun.store.ordering.position import Head, Position
from forerun.store.ordering.table import Transaction, apply_changes
from tests.simulation.sink_checks import check_append, check_durable_frontier, check_outcome
from tests.simulation.storage import BlobStorage
from tests.simulation.violations import require

SPREAD_DELAY_S = 10  # As journal/adoption.md states.
_LOG_ENTRY = LogEntry(bytes(32), None)  # The batches are in Job.logs instead of blobs.


class Sink:
    def __init__(self, loop, mean_delay_s, can_fetch_blob):
        self.mean_delay_s = mean_delay_s
        self.is_available = True
        self.fault_rate = 0.0  # Of slow requests, slow replies, lost replies and stale assignments.
        self.jobs = {}  # By job key.
        self.worker_records = {}
        self.history = [Assignments(0, [])]  # Indexed by revision.
        # While set, schedulers keep the partitions of jobs that have succeeded, so that their state can be checked.
        self.hides_successes = False
        self.hidden_successes = {}  # The last running JobRecord, by job key.
        self.allows_lost_commits = False  # For an earlier release's log, or damage beyond the fault model.
        self.watchers = {}  # Callbacks by scheduler name.
        self.counts = Counter()
        self.storage = BlobStorage(loop, self.counts, can_fetch_blob)
        self._loop = loop
        self._tables = {}
        self._heartbeats = {}
        self._claim_times = {}  # The latest of each scheduler.

    def draw_fault(self):
        return self.fault_rate and self._loop.rng.random() < self.fault_rate

    def draw_delay(self):
        return self._loop.rng.random() * (1.5 if self.draw_fault() else 2 * self.mean_delay_s)

    def reveal_successes(self):
        self.hides_successes = False
        for key in self.hidden_successes:
            self._put_record(self.jobs[key].record)
        self.hidden_successes.clear()
        self._add_revision()

    def _get_visible_record(self, job):
        return self.hidden_successes.get(job.record.key, job.record)

    def _add_revision(self):
        assignments = [
            Assignment(self._get_visible_record(job), job.owners.copy(), trees=job.trees) for job in self.jobs.values()
        ]
        running = [assignment for assignment in assignments if assignment.job.state == "running"]
        resumable_keys = [key for key, job in self.jobs.items() if job.record.state in ("failed", "cancelled")]
        self.history.append(
            Assignments(
                len(self.history), running, worker_records=self.worker_records.copy(), resumable_keys=resumable_keys
            )
        )
        for notify_watcher in self.watchers.values():
            notify_watcher()

    def _begin_transaction(self):
        """Its revision is that of the next element of history."""
        return Transaction(Head(0, Position(0, len(self.history) - 1, b"")), self._tables, {})

    def _put_record(self, record):
        transaction = self._begin_transaction()
        commands.put_assignment(transaction, replace(tables.get_assignment(transaction, record.key), job=record))
        apply_changes(self._tables, transaction.changes)

    def _execute_command(self, job, command):
        """Return the command's result, after copying any new assignment to job and history."""
        result = command.execute(transaction := self._begin_transaction())
        apply_changes(self._tables, transaction.changes)
        if (tables.JOBS.name, tables.format_job_key(job.record.key)) in transaction.changes:
            self._show_assignment(job, tables.get_assignment(transaction, job.record.key))
        return result

    def _show_assignment(self, job, assignment):
        previous, record = job.record, assignment.job
        if self.hides_successes and record.state == "succeeded":
            self.hidden_successes[record.key] = replace(record, state="running")
            self._put_record(self.hidden_successes[record.key])
            if previous.state == "succeeded":  # A later entry has ended the hidden job again.
                return
        if record.key in self.hidden_successes:
            record = replace(record, state="succeeded")
        if record != previous:
            self._loop.trace_event("job", record.key, "changes to", record)
        job.record, job.owners, job.trees = record, assignment.owners, assignment.trees
        job.summaries = [each.summary for each in tables.list_log_states(self._begin_transaction(), record)]
        job.logs += [[] for _ in range(len(job.logs), record.partition_count)]
        self._add_revision()

    def _check_end(self, job, was_running):
        """Independently of the commands: a closed job ends once it is settled, and succeeds if every task commits."""
        is_settled = not job.record.is_open and all(summary.settled for summary in job.summaries)
        if not was_running or (job.is_running and not is_settled):
            return
        check_outcome(job)
        is_complete = sum(summary.committed_count for summary in job.summaries) == len(job.tasks)
        expected_state = ("succeeded" if is_complete else "failed") if is_settled else "running"
        require(job.record.state == expected_state, "outcome", "the job is {}", job.record.state)
        if is_complete:
            self.storage.delete_cuts(job.record.key)

    def set_priority(self, job, priority):
        """No command does this. It stands for a priority in the job file."""
        job.record = replace(job.record, priority=priority)
        self._put_record(job.record)
        self._add_revision()

    # Requests of clients

    def submit_job(self, job, job_id=None):
        key, partition_count = len(self.history), job.compiled.manifest.partition_count
        job.record = JobRecord(
            id=job_id or f"job-{key}",
            key=key,
            name=job.manifest.name,
            manifest_digest=b"",
            content_digest=job.manifest.content_digest,
            task_count=job.compiled.manifest.task_count,
            partition_count=partition_count,
            speculation=job.speculation,
            state="running",
            run=1,
            submit_s=0,
            submitted_at=self._loop.now,
            priority=job.priority,
            limits=job.limits,
            is_open=job.compiled.manifest.is_open,
            shared_groups=job.compiled.manifest.shared_groups,
        )
        self._loop.trace_event(
            "job", key, "is submitted:", [(task, [each.id for each in task.inputs]) for task in job.tasks]
        )
        assignment = Assignment(job.record, [Ownership()] * partition_count)
        image = JobImage(assignment, [PartitionSummary()] * partition_count, [0] * partition_count)
        self.jobs[key] = job
        assert self._execute_command(job, commands.CreateJob(image, [[]] * partition_count, 0, {})).key == key

    def append_tasks(self, job):
        """Record the job's next append. Returns False if it is not running."""
        append_count = job.record.append_count + 1
        manifest = job.submissions[append_count].manifest
        extended = replace(
            job.record,
            appends_digest=append_count.to_bytes(4),
            append_count=append_count,
            task_count=manifest.task_count,
            partition_count=manifest.partitions.stop,
            shared_groups=manifest.shared_groups,
        )
        command = commands.ExtendJob(extended, job.record.appends_digest, [], {}, {})
        is_extended = self._execute_command(job, command) is not None
        self.counts["appends"] += is_extended
        return is_extended

    def close_job(self, job):
        was_running = job.is_running
        self._execute_command(job, commands.CloseJob(job.record))
        self._check_end(job, was_running)

    def cancel_job(self, job):
        if job.record.key not in self.hidden_successes:
            self._execute_command(job, commands.CancelJob(job.record))

    def accept_changed_mounts(self, job):
        """Returns False if the client refuses, or the job has succeeded."""
        outputs = CommittedOutputs(JobGraph(job.manifest, job.blobs))
        outputs.add_batches(batch for log in job.logs for batch in log)
        if job.record.state == "succeeded" or outputs.list_needed_without_bytes():
            self.counts["refused changes of pins"] += job.record.state != "succeeded"
            return False
        job.pins = {name: pin for name, pin in job.pins.items() if name.startswith(SOURCE_PIN_PREFIX)}
        job.repinned_epochs = [each.epoch for each in job.owners]
        job.deleted_trees.append((job.repinned_epochs, job.trees))
        self.retry_job(job, accept_changed_mounts=True)
        self.counts["changes of pins"] += 1
        return True

    def retry_job(self, job, accept_changed_mounts=False):
        if (previous := job.record).state != "succeeded":
            self._execute_command(job, commands.RetryJob(previous, accept_changed_mounts))
            self.counts["job retries"] += job.record.run - previous.run
            self.counts["retries of running jobs"] += job.record.continued_run_count - previous.continued_run_count

    # Requests of schedulers

    def read_assignments(self, known_revision):
        return self._loop.rng.choice(self.history[known_revision:]) if self.draw_fault() else self.history[-1]

    def read_cost_seed(self, record):
        for key, job in reversed(self.jobs.items()):
            if key < record.key and job.record.name == record.name and job.record.state in ("succeeded", "failed"):
                return max((log[-1] for log in job.logs), key=lambda batch: batch.committed_at).job_step_costs
        return b""

    def exchange_heartbeat(self, name, heartbeat):
        self._heartbeats[name] = heartbeat
        return self._heartbeats.copy()

    def claim_partitions(self, expected, name, incarnation):
        job, epochs = self.jobs[expected[0].job.key], {each.partition: each.ownership.epoch + 1 for each in expected}
        is_spread, previous_owners = self._is_spread_due(expected[0].ownership.scheduler, name), job.owners
        self._execute_command(job, commands.ClaimPartitions(expected[0].job, epochs, name, incarnation))
        for claim in [each for each in expected if job.owners[each.partition] != previous_owners[each.partition]]:
            self._loop.trace_event("partition", claim.key, "goes to", job.owners[claim.partition])
            self.counts["takeovers"] += claim.ownership.scheduler is not None
            self.counts["spread partitions"] += is_spread and claim is expected[0]
            self._claim_times[name] = self._loop.now

    def _is_spread_due(self, owner, claimant):
        """A scheduler that has had several partitions for SPREAD_DELAY_S gives one to a scheduler without any."""
        counts = Counter(each.scheduler for assignment in self.history[-1].jobs for each in assignment.owners)
        is_uneven = owner is not None and counts[owner] > 1 and not counts[claimant]
        return is_uneven and self._loop.now >= self._claim_times[owner] + SPREAD_DELAY_S

    def pin_tools(self, request):
        if request.job.key in self.hidden_successes:
            return Pins()
        job = self.jobs[request.job.key]
        pins = self._execute_command(job, commands.PinTools(**asdict(request)))
        job.pins.update(pins.files)
        return pins

    def put_worker_record(self, name, record):
        self.worker_records[name] = record
        if record is None:
            del self.worker_records[name]
        self._add_revision()

    def copy_to_sink(self, job_key, blobs, cut_digests, is_required):
        """Return the arguments of Scheduler.end_copy_batch, or None while results wait for space."""
        storage, running_keys = self.storage, [key for key, job in self.jobs.items() if job.is_running]
        oversized = [digest for digest, (size, _) in blobs.items() if size > storage.max_blob_bytes]
        if oversized and (is_required or not cut_digests):
            return [], cut_digests, dict.fromkeys(oversized, "the file exceeds the stores' disks")
        cut = {digest: blobs[digest] for digest in blobs if digest in cut_digests}
        is_admitted = not oversized and storage.admit_cut(job_key, cut, is_required, running_keys)
        results = {digest: blobs[digest] for digest in blobs if digest not in cut_digests}
        if not storage.admit_results(job_key, results):
            return None
        missing = storage.copy_blobs(job_key, blobs if is_admitted else results, cut_digests)
        return missing, frozenset() if is_admitted else cut_digests, {}

    def append_batch(self, claim, append):
        """Return whether the entry is committed. Repeating a request changes nothing."""
        job = self.jobs[claim.job.key]
        log = job.logs[claim.partition]
        if log[append.log_index : append.log_index + 1] == [append.batch]:
            return True
        command = commands.AppendEntry(
            claim.job, claim.partition, claim.ownership, append.log_index, _LOG_ENTRY, append.summary, {}
        )
        if not self._may_append(command):
            self.counts["fenced appends"] += 1
            return False
        if self.storage.copy_blobs(claim.job.key, append.blobs, append.retained_digests):
            return False
        self._loop.trace_event("partition", claim.key, "commits", append)
        log.append(append.batch)
        job.summaries[claim.partition] = append.summary
        self.counts["commits"] += len(append.batch.tasks)
        self.counts["reused results"] += sum(map(len, append.batch.reused_from.values()))
        self.counts["omitted inputs"] += sum(map(len, append.batch.omitted_inputs.values()))
        self.counts["revocable rows"] += len(append.batch.verified.tasks) if append.batch.verified else 0
        self.counts["freed outputs"] += len(append.batch.freed)
        self.storage.apply_entry(claim.job.key, claim.partition, append)
        check_append(job, claim.partition)
        if not self.allows_lost_commits:
            check_durable_frontier(job, partial(self.storage.is_listed, claim.job.key))
        was_running = job.is_running
        assert self._execute_command(job, command)
        self._check_end(job, was_running)
        return True

    def _may_append(self, command):
        try:
            return command.check_fences(self._begin_transaction())[1].length == command.log_index
        except FencedError:
            return False
