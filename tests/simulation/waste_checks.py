"""Checks that no long execution is discarded or repeated without a cause."""

from math import inf

from forerun.messages.worker import AUDIT
from tests.simulation.violations import require

MIN_PROTECTED_AGE_S = 5.0


def check_aborted_execution(cluster, execution_id, job_key, run, age_s):
    """Call this when a worker stops an execution that has run for age_s."""
    execution, job = cluster.executions.get(execution_id), cluster.sink.jobs.get(job_key)
    if age_s < MIN_PROTECTED_AGE_S or not (execution and job.is_running and job.record.execution_run == run):
        return
    attempt, role = execution.attempt, execution.role
    if role > AUDIT or any(role in progress.digests for progress in attempt.progress.values()):
        return
    if any(each.is_superseded for each in (attempt, *attempt.ancestors.values())):
        return  # LineageChecker has checked the cause.
    if any(progress.has_mismatch for each in attempt.ancestors.values() for progress in each.progress.values()):
        return  # A new owner has seen the failed audit in its inventories, and has adopted no descendant.
    duplicates = [each for each in cluster.executions.values() if each.attempt is attempt and each.role == role]
    cluster.counts["discarded long executions"] += duplicates[0] is execution
    is_adoptable = _is_logged(job, attempt) and not any(map(job.is_logged_superseded, attempt.ancestors.values()))
    require(len(duplicates) > 1 or not is_adoptable, "wasted work", "{} is stopped after {:.1f} s", attempt, age_s)


def check_execution_count(cluster, job):
    """Call this after a synthetic job has run without faults."""
    if all(each.slowdown == 1 and each.max_blob_count == inf for each in cluster.worker_options.values()):
        count = sum(summary.counters.execution_count for summary in job.summaries)
        require(count <= 2 * len(job.attempts), "wasted work", "{} executions of {} attempts", count, len(job.attempts))


def _is_logged(job, attempt):
    """An owner that does not reach the sink cannot log its launches."""
    entries = [batch.launches for batch in job.logs[attempt.task.partition] if batch.launches]
    return any(attempt.id in attempt_ids for entry in entries for attempt_ids in entry.attempt_ids.values())
