"""A model of the stores: one linearizable state that is available or not."""

from collections import Counter
from functools import partial

from msgspec.structs import replace

from forerun.sink.protocol import Pins
from forerun.sink.records import Assignment, Assignments, JobRecord, Ownership, PartitionSummary
from tests.simulation.sink_checks import check_append, check_durable_frontier, check_outcome
from tests.simulation.storage import BlobStorage

SPREAD_DELAY_S = 10  # As journal/adoption.md states.


def _identify_run(record):
    return record.run, record.state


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
        self._heartbeats = {}
        self._claim_times = {}  # The latest of each scheduler.

    def draw_fault(self):
        return self.fault_rate and self._loop.rng.random() < self.fault_rate

    def draw_delay(self):
        return self._loop.rng.random() * (1.5 if self.draw_fault() else 2 * self.mean_delay_s)

    def reveal_successes(self):
        self.hides_successes = False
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

    def _update_job(self, job, **changes):
        self._loop.trace_event("job", job.record.key, "changes:", changes)
        if self.hides_successes and changes.get("state") == "succeeded":
            self.hidden_successes[job.record.key] = job.record
        job.record = replace(job.record, **changes)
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
        job.owners = [Ownership()] * partition_count
        job.logs = [[] for _ in range(partition_count)]
        job.summaries = [PartitionSummary() for _ in range(partition_count)]
        self.jobs[key] = job
        self._add_revision()

    def append_tasks(self, job):
        """Record the job's next append. Returns False if it is not running."""
        if not job.is_running:
            return False
        manifest = job.submissions[job.record.append_count + 1].manifest
        self.counts["appends"] += 1
        job.owners += [Ownership()] * manifest.partition_count
        job.logs += [[] for _ in manifest.partitions]
        job.summaries += [PartitionSummary() for _ in manifest.partitions]
        self._update_job(
            job,
            append_count=job.record.append_count + 1,
            task_count=manifest.task_count,
            partition_count=manifest.partitions.stop,
            shared_groups=manifest.shared_groups,
        )
        return True

    def close_job(self, job):
        self._update_job(job, is_open=False)
        self._end_settled_job(job)

    def cancel_job(self, job):
        if job.is_running:
            self._update_job(job, state="cancelled")

    def retry_job(self, job):
        is_continued = job.is_running and job.record.is_open and any(each.failed_count for each in job.summaries)
        if job.record.state in ("failed", "cancelled") or is_continued:
            self.counts["job retries"] += 1
            self.counts["retries of running jobs"] += is_continued
            job.owners = [Ownership(epoch=owner.epoch) for owner in job.owners]
            job.summaries = [replace(each, failed_count=0, blocked_count=0, settled=False) for each in job.summaries]
            continued_count = job.record.continued_run_count + is_continued
            self._update_job(job, state="running", run=job.record.run + 1, continued_run_count=continued_count)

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

    def _is_current(self, claim):
        job = self.jobs[claim.job.key]
        is_same_run = _identify_run(self._get_visible_record(job)) == _identify_run(claim.job)
        return is_same_run and job.owners[claim.partition] == claim.ownership

    def claim_partition(self, expected, name, incarnation):
        if self._is_current(expected):
            ownership = Ownership(name, incarnation, expected.ownership.epoch + 1)
            self._loop.trace_event("partition", expected.key, "goes to", ownership)
            self.counts["takeovers"] += expected.ownership.scheduler is not None
            self.counts["spread partitions"] += self._is_spread_due(expected.ownership.scheduler, name)
            self._claim_times[name] = self._loop.now
            self.jobs[expected.job.key].owners[expected.partition] = ownership
            self._add_revision()

    def _is_spread_due(self, owner, claimant):
        """A scheduler that has had several partitions for SPREAD_DELAY_S gives one to a scheduler without any."""
        counts = Counter(each.scheduler for assignment in self.history[-1].jobs for each in assignment.owners)
        is_uneven = owner is not None and counts[owner] > 1 and not counts[claimant]
        return is_uneven and self._loop.now >= self._claim_times[owner] + SPREAD_DELAY_S

    def pin_tools(self, request):
        if _identify_run((job := self.jobs[request.job.key]).record) != _identify_run(request.job):
            return Pins()
        for proposal in request.file_proposals:
            if all(
                version is not None and job.pins.get(tool, version) == version for tool, version in proposal.items()
            ):
                job.pins.update(proposal)
        if request.trees.keys() - job.trees.keys():
            job.trees = request.trees | job.trees
            self._add_revision()
        files = {tool: job.pins[tool] for proposal in request.file_proposals for tool in proposal if tool in job.pins}
        return Pins({name: job.trees[name] for name in request.trees}, files)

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
        if not self._is_current(claim) or append.log_index != len(log):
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
        self._end_settled_job(job)
        return True

    def _end_settled_job(self, job):
        if job.is_running and not job.record.is_open and all(summary.settled for summary in job.summaries):
            check_outcome(job)
            is_complete = sum(summary.committed_count for summary in job.summaries) == len(job.tasks)
            self._update_job(job, state="succeeded" if is_complete else "failed")
            if is_complete:
                self.storage.delete_cuts(job.record.key)
