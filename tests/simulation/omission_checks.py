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


def _declares_data_error(task):
    program = task.program
    return program.exit_status == 65 and program.behavior in (Behavior.ALWAYS_FAILS, Behavior.FAILS_UNTIL_RETRY)


def lacks_evidence_to_omit(job, failure):
    """Return whether a task failed without running, because of an ancestor whose program does not exit with 65."""
    causes = {each.task for each in job.list_failures() if each.attempt} & job.tasks[failure.task].ancestors
    return not failure.attempt and not all(_declares_data_error(job.tasks[index]) for index in causes)


def check_omissions(job, batch, log_index):
    """Check the failures and omissions of the entry that was just appended, and record the omissions."""
    for failure in batch.failures:
        task = job.tasks[failure.task]
        is_own_fault = task.is_omitted_by_commit or (_declares_data_error(task) and len(task.data_error_hosts) > 1)
        require(is_own_fault or not failure.is_omissible, "omission", "machines caused the failure of {}", task)
        if not (failure.attempt or task.is_omitted_by_commit):
            causes = {each.task for each in job.list_failures() if not each.is_omissible}
            has_failed_hash = len(task.failed_hash_hosts[job.record.execution_run]) > 1
            require(causes & task.ancestors or has_failed_hash, "needless failure", "{} fails without an attempt", task)
    omissible = find_lost_tasks(job, omissible_only=True) if batch.omissions else ()
    for index, input_index in batch.omissions:
        task = job.tasks[index]
        require(input_index in omissible, "omission", "{} omits {}, which has not failed", task, job.tasks[input_index])
        task.omissions[batch.run].setdefault(input_index, log_index)
        require(len(task.omissions[batch.run]) <= task.max_failed_inputs, "omission", "{} omits too many", task)
