"""Checks of what the sink is sent and what it holds."""

from forerun.lineage.tags import make_attempt_id
from forerun.messages.worker import AUDIT, PRIMARY
from forerun.outputs import DIGEST_BYTES, OMITTED_DIGEST, FileSet, combine_input_digests, compute_output_digest
from forerun.partition.takeover.replay import collect_retained_tasks
from tests.simulation.jobs import list_blobs
from tests.simulation.omission_checks import check_omissions, find_lost_tasks
from tests.simulation.violations import require


def _list_attempts(job, batch):
    attempt_ids = list(map(make_attempt_id, batch.tasks, batch.attempts))
    require(job.attempts.keys() >= set(attempt_ids), "P1", "{} names an attempt that was never launched", batch)
    return [job.attempts[attempt_id] for attempt_id in attempt_ids]


def check_sent_batch(job, batch):
    """Even an entry that is fenced reaches the stores, so it may hold only verified bytes."""
    for attempt, output in zip(_list_attempts(job, batch), batch.outputs, strict=True):
        require(attempt.is_verified, "unverified bytes", "the sink is sent {}, which is not verified", attempt)
        is_correct = output is None or compute_output_digest(output) == attempt.expected_digest
        if isinstance(output, FileSet) and isinstance(attempt.expected_output, FileSet):
            is_correct = output == attempt.expected_output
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
        require(batch.digests[columns] == attempt.expected_digest, "P2", "{} commits a wrong digest", attempt)
        _check_inputs(attempt, batch, batch.input_digests[columns])
        _check_executions(attempt, batch, row, epoch)
        output = batch.outputs[row]
        is_stored = output is not None and all((job.record.key, digest) in blobs for digest in list_blobs(output))
        require(is_stored or not task.is_published, "published output", "the sink lacks the output of {}", attempt)
        require(is_stored or task.index not in batch.stored, "dead end", "the sink lacks the output of {}", attempt)
        attempt.is_irrecoverable = attempt.origin and not is_stored
        task.committed_attempt, task.committed_epoch = attempt, epoch
    check_omissions(job, batch, len(log) - 1)
    committed_count = sum(len(each.tasks) for each in log)
    failed_count = sum(len(each.failures) for each in log if each.run == job.record.run)
    is_consistent = (summary.committed_count, summary.failed_count) == (committed_count, failed_count)
    require(is_consistent, "summary", "{} after {} commits and {} failures", summary, committed_count, failed_count)
    require(not summary.counters.input_mismatch_count, "input mismatch", "partition {} raised the alarm", partition)


def check_retained_blobs(job, append):
    """The stores repair only the blobs that an entry lists, and free the retained ones when the job succeeds."""
    for task in map(job.tasks.__getitem__, append.batch.stored):
        is_listed = append.published.keys() >= set(list_blobs(task.committed_attempt.expected_output))
        require(is_listed, "dead end", "the entry that retains {} does not list its blobs", task)
    for task in map(job.tasks.__getitem__, append.batch.tasks):
        is_freed = not append.retained_digests.isdisjoint(list_blobs(task.committed_attempt.expected_output))
        require(not (is_freed and task.is_published), "published output", "the output of {} is only retained", task)


def check_freed_outputs(job, batch, blobs):
    """No uncommitted task would need a freed output if only the sink's outputs remained, and the others are intact."""
    retained = {job.tasks[index] for log in job.logs for index in collect_retained_tasks(log)}
    for task in retained:
        is_stored = all((job.record.key, each) in blobs for each in list_blobs(task.committed_attempt.expected_output))
        require(is_stored, "dead end", "a blob of the retained {} is freed", task)

    def is_in_sink(task):
        is_inline = task.program.is_command and not list_blobs(task.committed_attempt.expected_output)
        return task in retained or task.is_published or is_inline

    needed = [task for task in job.tasks if not task.committed_attempt]
    for task in needed:
        require(task.index not in batch.freed, "dead end", "{} is freed while it is needed", task)
        needed += [each for each in task.inputs if each not in needed and not is_in_sink(each)]


def _check_inputs(attempt, batch, input_digest):
    task, digests = attempt.task, {parent.task: parent.expected_digest for parent in attempt.parents}
    expected = combine_input_digests(digests.get(each, OMITTED_DIGEST) for each in task.inputs)
    require(input_digest == expected, "P2", "{} commits a wrong input digest", attempt)
    omitted = [each for each in task.inputs if each not in digests]
    is_named = batch.omitted_inputs.get(task.index, []) == [each.index for each in omitted]
    require(is_named, "ledger", "{} omitted {}", attempt, omitted)
    require(not task.is_omitted_by_commit, "omission", "{} commits after a consumer has omitted it", attempt)
    for each in omitted:
        require(not each.committed_attempt, "omission", "{} omits the committed {}", attempt, each)
        each.is_omitted_by_commit = True


def _check_executions(attempt, batch, row, epoch):
    executed = attempt
    origins = [job_id for job_id, tasks in batch.reused_from.items() if attempt.task.index in tasks]
    require(origins == ([attempt.origin.record.id] if attempt.origin else []), "ledger", "{} has {}", attempt, origins)
    if attempt.origin:
        original = attempt.origin[attempt.task.id]
        executed, epoch = original.committed_attempt, original.committed_epoch
        require(executed and not executed.origin, "ledger", "{} was not executed in {}", attempt, origins)
    require(batch.list_executed_attempts()[row] == executed.number, "ledger", "{} was {}", attempt, executed)
    workers = [executed.progress[epoch].executions[role].worker for role in (PRIMARY, AUDIT)]
    logged = [(name, batch.domains[name]) for name in (batch.workers[row], batch.auditors[row])]
    require(logged == [(each.name, each.host) for each in workers], "ledger", "{} ran on {}", attempt, workers)
    require(workers[0].host != workers[1].host, "audit placement", "{} ran twice on one host", attempt)


def check_outcome(job):
    """When a job ends, each task is exactly one of committed, failed and blocked."""
    failed = {job[task_id].index for task_id in job.get_failures()}
    lost, blocked_count = find_lost_tasks(job, omissible_only=False), 0
    for task in job.tasks:
        # A task that failed while speculating can have a failed ancestor.
        is_blocked = task.index not in failed and task.index in lost
        outcomes = task.committed_attempt is not None, task.index in failed, is_blocked
        require(sum(outcomes) == 1, "outcome", "(committed, failed, blocked) is {} for {}", outcomes, task)
        blocked_count += is_blocked
    totals = sum(each.failed_count for each in job.summaries), sum(each.blocked_count for each in job.summaries)
    require(totals == (len(failed), blocked_count), "summary", "the (failed, blocked) counts are {}", totals)
