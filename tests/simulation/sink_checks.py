"""Checks of what the sink is sent and what it holds."""

from forerun.client.status.report import count_released_groups
from forerun.lineage.tags import TASK_MASK, make_attempt_id
from forerun.messages.worker import AUDIT, PRIMARY
from forerun.outputs import (
    DIGEST_BYTES,
    OMITTED_DIGEST,
    SKIPPED_OUTPUT,
    FileSet,
    combine_input_digests,
    compute_output_digest,
)
from tests.simulation.jobs import list_blobs
from tests.simulation.omission_checks import check_omissions, find_lost_tasks
from tests.simulation.violations import require


def _list_attempts(job, rows):
    attempt_ids = list(map(make_attempt_id, rows.tasks, rows.attempts))
    require(job.attempts.keys() >= set(attempt_ids), "P1", "{} names an attempt that was never launched", rows)
    return [job.attempts[attempt_id] for attempt_id in attempt_ids]


def check_sent_batch(job, epoch, batch):
    """Even an entry that is fenced reaches the stores, so it may hold only verified bytes."""
    for attempt in _list_attempts(job, batch):
        attempt.irrevocable_epochs.add(epoch)
    for rows in filter(None, (batch, batch.verified)):
        for attempt, output in zip(_list_attempts(job, rows), rows.outputs, strict=True):
            require(attempt.is_verified, "unverified bytes", "the sink is sent {}, which is not verified", attempt)
            is_correct = output is None or compute_output_digest(output) == attempt.expected_digest
            if isinstance(output, FileSet) and isinstance(attempt.expected_output, FileSet):
                is_correct = output == attempt.expected_output
            require(is_correct, "unverified bytes", "the sink is sent a wrong output of {}", attempt)


def check_append(job, partition):
    """Check the entry that was just appended to the partition's log, and record its rows."""
    log = job.logs[partition]
    _record_revocations(job, batch := log[-1])
    for row, attempt in enumerate(_list_attempts(job, batch)):
        _check_row(job, partition, batch, row)
        _record_commit(attempt, batch.outputs[row])
    for row in range(len(batch.verified.tasks) if batch.verified else 0):
        _check_row(job, partition, batch.verified, row)
    check_omissions(job, batch, len(log) - 1)
    _check_summary(job, partition)


def _record_revocations(job, batch):
    """An entry revokes a row together with the rows of all its descendants."""
    revoked = [job.attempts[each] for each in batch.superseded if job.tasks[each & TASK_MASK].has_row(each)]
    for attempt in revoked:
        require(attempt.task.committed_attempt is None, "P1", "the commit of {} is retracted", attempt)
        attempt.task.logged_attempt = None
    for attempt in filter(None, (task.logged_attempt for task in job.tasks)) if revoked else ():
        _check_ancestors_are_logged(attempt)


def _check_ancestors_are_logged(attempt):
    for each in attempt.ancestors.values():
        is_own = each.task.partition == attempt.task.partition
        logged = each.task.logged_attempt if is_own else each.task.committed_attempt
        require(logged is each, "sink closure", "the log has {} without its ancestor {}", attempt, each)


def _check_row(job, partition, rows, row):
    attempt, epoch = job.attempts[make_attempt_id(rows.tasks[row], rows.attempts[row])], job.owners[partition].epoch
    task, columns = attempt.task, slice(row * DIGEST_BYTES, (row + 1) * DIGEST_BYTES)
    require(task.committed_attempt is None, "P3", "{} is logged after the commit of {}", attempt, task)
    require(task.logged_attempt in (None, attempt), "P3", "{} is logged beside {}", attempt, task.logged_attempt)
    require(task.partition == partition and not job.is_logged_superseded(attempt), "P3", "{} is superseded", attempt)
    require(all(each.id <= attempt.id for each in task.attempts), "P3", "{} is logged after a replacement", attempt)
    require(epoch in attempt.verified_epochs, "P4", "{} is logged after its epoch ended", attempt)
    require(not job.rests_on_deleted_pins(attempt), "one version", "{} is logged after a change of pins", attempt)
    require(rows.digests[columns] == attempt.expected_digest, "P2", "{} is logged with a wrong digest", attempt)
    if task.logged_attempt is None:
        task.logged_attempt, attempt.logged_epoch = attempt, epoch
    _check_ancestors_are_logged(attempt)
    _check_inputs(attempt, rows, rows.input_digests[columns])
    _check_executions(attempt, rows, row)


def _record_commit(attempt, output):
    task = attempt.task
    for each in attempt.parents:
        is_committed = each.task.committed_attempt is each
        require(is_committed, "sink closure", "{} commits without its input {}", attempt, each)
    require(not task.is_omitted_by_commit, "omission", "{} commits after a consumer has omitted it", attempt)
    for each in attempt.list_omitted_tasks():
        require(not each.committed_attempt, "omission", "{} omits the committed {}", attempt, each)
        each.is_omitted_by_commit = True
    task.committed_attempt, task.committed_output = attempt, output


def _check_summary(job, partition):
    summary, tasks = job.summaries[partition], [each for each in job.tasks if each.partition == partition]
    committed_count = sum(bool(each.committed_attempt) for each in tasks)
    verified_count = sum(bool(each.logged_attempt) for each in tasks) - committed_count
    failed_count = sum(len(each.failures) for each in job.logs[partition] if each.run == job.record.run)
    expected, actual = (committed_count, failed_count), (summary.committed_count, summary.failed_count)
    require(actual == expected, "summary", "the (committed, failed) counts are {}, not {}", actual, expected)
    skipped_count = sum(
        each.committed_attempt.expected_output == SKIPPED_OUTPUT for each in tasks if each.committed_attempt
    )
    require(summary.counters.skipped_count == skipped_count, "summary", "skipped_count is not {}", skipped_count)
    require(summary.verified_count == verified_count, "summary", "verified_count is not {}", verified_count)
    failed = [failure.task for each in job.logs[partition] if each.run == job.record.run for failure in each.failures]
    require(len(set(failed)) == len(failed), "outcome", "a task has several failures among {}", failed)
    settled_count = committed_count + verified_count + failed_count + summary.blocked_count
    require(settled_count <= len(tasks), "outcome", "{} of {} tasks have an outcome", settled_count, len(tasks))
    require(settled_count == len(tasks) or not summary.settled, "outcome", "partition {} settles early", partition)
    if job.compiled.manifest.is_open:
        _check_released_groups(job)
    require(not summary.counters.input_mismatch_count, "input mismatch", "partition {} raised the alarm", partition)


def _check_released_groups(job):
    """A group counts as released only once every task of it has committed, those of later appends too."""
    groups = {line["group"] for line in job.lines if "group" in line}
    groups -= {line.get("group") for line in job.lines if not job[line["id"]].committed_attempt}
    count = count_released_groups(job.summaries, job.record)
    require(count == len(groups), "summary", "{} groups count as released, and not {}", count, len(groups))


def check_durable_frontier(job, is_listed):
    """Invariant 17, from the job's graph and the stores' contents alone. Published outputs stay for good.

    is_listed says whether an entry has listed a blob digest, and no later one has freed it. A reused result may commit
    without its bytes, but then LineageChecker requires that no consumer runs.
    """
    needed = {each for task in job.tasks if not task.committed_attempt for each in task.inputs}
    needed.update(job[task_id] for task_id in job.kept_ids if job.record.state != "succeeded")
    for task in job.tasks:
        if (attempt := task.committed_attempt) and (task.is_published or task in needed):
            output = task.committed_output
            is_durable = output is not None and all(map(is_listed, list_blobs(output)))
            require(is_durable or not task.is_published, "published output", "the sink lacks the output of {}", task)
            attempt.is_irrecoverable = not is_durable
            is_allowed = is_durable or (attempt.origin and not attempt.was_durable)
            require(is_allowed, "durable frontier", "the committed {} is needed, and the sink lacks it", task)
            attempt.was_durable = is_durable


def _check_inputs(attempt, rows, input_digest):
    task, digests = attempt.task, {parent.task: parent.expected_digest for parent in attempt.parents}
    expected = combine_input_digests(digests.get(each, OMITTED_DIGEST) for each in task.inputs)
    require(input_digest == expected, "P2", "{} is logged with a wrong input digest", attempt)
    omitted = [each.index for each in attempt.list_omitted_tasks()]
    require(rows.omitted_inputs.get(task.index, []) == omitted, "ledger", "{} omitted {}", attempt, omitted)


def _check_executions(attempt, rows, row):
    executed = attempt.original or attempt
    origins = [job_id for job_id, tasks in rows.reused_from.items() if attempt.task.index in tasks]
    require(origins == ([attempt.origin.record.id] if attempt.origin else []), "ledger", "{} has {}", attempt, origins)
    require(rows.list_executed_attempts()[row] == executed.number, "ledger", "{} was {}", attempt, executed)
    workers = [executed.logged_progress.executions[role].worker for role in (PRIMARY, AUDIT)]
    logged = [(name, rows.domains[name]) for name in (rows.workers[row], rows.auditors[row])]
    require(logged == [(each.name, each.host) for each in workers], "ledger", "{} ran on {}", attempt, workers)
    require(workers[0].host != workers[1].host, "audit placement", "{} ran twice on one host", attempt)


def check_outcome(job):
    """When a job ends, each task is exactly one of logged, failed and blocked, and each logged result is committed."""
    failed = {job[task_id].index for task_id in job.get_failures()}
    lost, blocked_count = find_lost_tasks(job, omissible_only=False), 0
    for task in job.tasks:
        # A task that failed while speculating can have a failed ancestor.
        is_blocked = task.index not in failed and task.index in lost
        outcomes = task.logged_attempt is not None, task.index in failed, is_blocked
        require(sum(outcomes) == 1, "outcome", "(logged, failed, blocked) is {} for {}", outcomes, task)
        if task.logged_attempt and not task.committed_attempt:
            require(lost and not task.is_published, "outcome", "the job ends with the revocable {}", task)
        blocked_count += is_blocked
    totals = sum(each.failed_count for each in job.summaries), sum(each.blocked_count for each in job.summaries)
    require(totals == (len(failed), blocked_count), "summary", "the (failed, blocked) counts are {}", totals)
