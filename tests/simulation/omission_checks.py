"""Checks failures and omissions in the logs against the whole job's graph."""

from tests.simulation.jobs import Behavior
from tests.simulation.violations import require


def find_lost_tasks(job, omissible_only):
    """Return the indices of the tasks that the current run's failures, or only its omissible ones, fail or block."""
    lost = {each.task for each in job.list_failures() if each.is_omissible or not omissible_only}
    for task in job.tasks_by_id.values():
        if sum(each.index in lost for each in task.inputs) > task.max_failed_inputs:
            lost.add(task.index)
    return lost


def _find_qualified_hosts(job, task):
    """Return the hosts that blame task and have run a committed task of its step, unless it is the step's only task."""
    others = [each for each in job.list_step_tasks(task) if each is not task]
    indices = {each.index for each in others if each.committed_attempt and not each.committed_attempt.origin}
    hosts = {
        batch.domains[name]
        for log in job.logs
        for batch in log
        for index, *names in zip(batch.tasks, batch.workers, batch.auditors, strict=True)
        for name in names
        if index in indices
    }
    return task.blaming_hosts & hosts if others else task.blaming_hosts


def lacks_evidence_to_omit(job, failure):
    """Return whether a task failed without running, because an ancestor's failure cannot be shown to be its own."""
    causes = {each.task for each in job.list_failures() if each.attempt and not each.is_omissible}
    ancestors = [job.tasks[index] for index in causes & job.tasks[failure.task].ancestors]
    return not failure.attempt and any(
        len(_find_qualified_hosts(job, each)) < 2 or _may_pass_by_chance(job, each) for each in ancestors
    )


def _may_pass_by_chance(job, task):
    return task.program.behavior is Behavior.NEVER_AGREES and _has_passed_by_chance(job, task.id)


def _has_passed_by_chance(job, task_id):
    """Return whether a task in the step of task_id has, in this job or in one that it reuses."""
    tasks = job.list_step_tasks(job[task_id]) if task_id in job.tasks_by_id else []
    attempts = (attempt for each in tasks if each.committed_attempt for attempt in each.attempts)
    return any(map(has_two_wrong_results, attempts)) or any(
        _has_passed_by_chance(each, task_id) for each in job.reused_jobs
    )


def has_two_wrong_results(attempt):
    """Return whether a command has failed its audit on correct inputs, and neither of its outputs was correct."""
    has_correct_inputs = all(parent.expected_digest in parent.primary_digests for parent in attempt.parents)
    return (
        attempt.task.program.is_command
        and has_correct_inputs
        and any(
            each.has_mismatch and attempt.expected_digest not in each.digests.values()
            for each in attempt.progress.values()
        )
    )


def check_omissions(job, batch, log_index):
    """Check the failures and omissions of the entry that was just appended, and record the omissions."""
    for failure in batch.failures:
        task = job.tasks[failure.task]
        is_own_fault = task.is_omitted_by_commit or (failure.worker and len(_find_qualified_hosts(job, task)) > 1)
        require(is_own_fault or not failure.is_omissible, "omission", "machines caused the failure of {}", task)
        if not (failure.attempt or task.is_omitted_by_commit):
            causes = {each.task for each in job.list_failures() if not each.is_omissible}
            require(causes & task.ancestors, "needless failure", "{} fails without an attempt", task)
    omissible = find_lost_tasks(job, omissible_only=True) if batch.omissions else ()
    for index, input_index in batch.omissions:
        task = job.tasks[index]
        require(input_index in omissible, "omission", "{} omits {}, which has not failed", task, job.tasks[input_index])
        task.omissions[batch.run].setdefault(input_index, log_index)
        require(len(task.omissions[batch.run]) <= task.max_failed_inputs, "omission", "{} omits too many", task)
