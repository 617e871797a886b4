"""Checks of what the sink is sent and what it holds."""

from forerun.lineage.tags import make_attempt_id
from forerun.net.messages import AUDIT, PRIMARY
from forerun.outputs import DIGEST_BYTES, FileSet, combine_input_digests, compute_output_digest
from tests.simulation.violations import require


def _list_attempts(job, batch):
    attempt_ids = list(map(make_attempt_id, batch.tasks, batch.attempts))
    require(job.attempts.keys() >= set(attempt_ids), "P1", "{} names an attempt that was never launched", batch)
    return [job.attempts[attempt_id] for attempt_id in attempt_ids]


def check_sent_batch(job, batch):
    """Even an entry that is fenced reaches the stores, so it may hold only verified bytes."""
    for attempt, output in zip(_list_attempts(job, batch), batch.outputs, strict=True):
        require(attempt.is_verified, "unverified bytes", "the sink is sent {}, which is not verified", attempt)
        is_correct = output is None or compute_output_digest(output) == attempt.task.expected_digest
        if isinstance(output, FileSet) and isinstance(attempt.task.expected_output, FileSet):
            is_correct = output == attempt.task.expected_output
        require(is_correct, "unverified bytes", "the sink is sent a wrong output of {}", attempt)


def check_append(job, partition, blobs):
    """Check the entry that was just appended to the partition's log, and record its commits."""
    log, summary = job.logs[partition], job.summaries[partition]
    batch, epoch = log[-1], job.owners[partition].epoch
    for row, attempt in enumerate(_list_attempts(job, batch)):
        task, columns = attempt.task, slice(row * DIGEST_BYTES, (row + 1) * DIGEST_BYTES)
        require(task.committed_attempt is None, "P3", "{} commits after {}", attempt, task.committed_attempt)
        require(
            task.partition == partition and not job.is_logged_superseded(attempt), "P3", "{} is superseded", attempt
        )
        require(all(each.id <= attempt.id for each in task.attempts), "P3", "{} commits after a replacement", attempt)
        require(epoch in attempt.verified_epochs, "P4", "{} commits after its epoch ended", attempt)
        for ancestor in attempt.ancestors.values():
            is_committed = ancestor.task.committed_attempt is ancestor
            require(is_committed, "sink closure", "{} commits without its ancestor {}", attempt, ancestor)
        require(batch.digests[columns] == task.expected_digest, "P2", "{} commits a wrong digest", attempt)
        input_digest = combine_input_digests(each.expected_digest for each in task.inputs)
        require(batch.input_digests[columns] == input_digest, "P2", "{} commits a wrong input digest", attempt)
        workers = [attempt.progress[epoch].executions[role].worker for role in (PRIMARY, AUDIT)]
        logged = [(name, batch.domains[name]) for name in (batch.workers[row], batch.auditors[row])]
        require(logged == [(each.name, each.host) for each in workers], "ledger", "{} ran on {}", attempt, workers)
        require(workers[0].host != workers[1].host, "audit placement", "{} ran twice on one host", attempt)
        if task.is_published:
            output = batch.outputs[row]
            digests = output.list_blob_digests() if isinstance(output, FileSet) else []
            is_stored = output is not None and all((job.record.key, digest) in blobs for digest in digests)
            require(is_stored, "published output", "the sink lacks the output of {}", attempt)
        task.committed_attempt, task.committed_epoch = attempt, epoch
    committed_count = sum(len(each.tasks) for each in log)
    failed_count = sum(len(each.failures) for each in log if each.run == job.record.run)
    is_consistent = (summary.committed_count, summary.failed_count) == (committed_count, failed_count)
    require(is_consistent, "summary", "{} after {} commits and {} failures", summary, committed_count, failed_count)
    require(not summary.counters.input_mismatch_count, "input mismatch", "partition {} raised the alarm", partition)


def check_outcome(job):
    """When a job ends, each task is exactly one of committed, failed and blocked."""
    failed = {job[task_id].index for task_id in job.get_failures()}
    blocked_count = 0
    for task in job.tasks:
        # A task that failed while speculating can have a failed ancestor.
        is_blocked = task.index not in failed and not failed.isdisjoint(task.ancestors)
        outcomes = task.committed_attempt is not None, task.index in failed, is_blocked
        require(sum(outcomes) == 1, "outcome", "(committed, failed, blocked) is {} for {}", outcomes, task)
        blocked_count += is_blocked
    totals = sum(each.failed_count for each in job.summaries), sum(each.blocked_count for each in job.summaries)
    require(totals == (len(failed), blocked_count), "summary", "the (failed, blocked) counts are {}", totals)
