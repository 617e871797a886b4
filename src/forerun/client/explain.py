"""The provenance of one task: its commit record, or what keeps it from being released."""

from typing import Literal

from msgspec import Struct

from forerun.client.catalog import JobCatalog
from forerun.client.commits import get_row_digest, iterate_batches
from forerun.client.monitor import ClusterMonitor
from forerun.net.status import ExplainTasks, TaskExplanation, TaskState

MAX_RECORD_LENGTH = 100_000

_STATE_REASONS: dict[TaskState, str] = {
    "waiting": "It waits for the outputs of its inputs.",
    "ready": "It waits for free slots in two failure domains.",
    "throttled": "The speculation policy defers it until more of its ancestry is verified.",
    "running": "Its primary execution has not ended.",
    "unaudited": "It waits for the verdict of its audit.",
    "audited": "It passed its own audit, and waits until its inputs are verified.",
    "verified": "It waits for a majority of stores to record its commit.",
    "failed": "It has exhausted its retries. `forerun retry` runs it again after the job has ended.",
    "blocked": "One of its ancestors has failed.",
}


class TaskStatus(Struct):
    id: str
    state: TaskState | Literal["uncommitted"] = "uncommitted"  # The default applies if no scheduler has the task.
    attempt: int = 0
    worker: str | None = None
    auditor: str | None = None
    digest: str | None = None  # This and the next fields are set only once it is committed.
    committed_at: float | None = None
    worker_domain: str | None = None
    auditor_domain: str | None = None


class UnverifiedAttempt(Struct, frozen=True):
    id: str
    attempt: int
    audited: bool


class Explanation(Struct, frozen=True):
    task: TaskStatus
    inputs: list[TaskStatus]
    history: list[str]  # Why earlier attempts failed, as far as the owner or the sink knows.
    record: list[UnverifiedAttempt]  # The unverified attempts in the task's ancestry, the unaudited ones first.
    record_truncated: bool
    wait_reasons: list[str]


async def explain_task(monitor: ClusterMonitor, job_id: str, task_id: str) -> Explanation:
    job, summaries = await monitor.sink.get_job(job_id)
    catalog = await JobCatalog.load(monitor.sink, job)
    task = await catalog.find_task(task_id)
    inputs = await catalog.get_task_inputs(task)
    statuses = {index: TaskStatus(await catalog.get_task_id(index)) for index in [task, *inputs]}
    live = await _query_owners(monitor, catalog, list(statuses))
    record = await _collect_record(monitor, catalog, live[task]) if task in live else []
    for index, reply in live.items():
        statuses[index] = TaskStatus(statuses[index].id, reply.state, reply.attempt, reply.worker, reply.auditor)
    # The sink is read last, so a task that commits meanwhile is shown as committed.
    await _apply_commit_records(monitor, catalog, statuses)

    status = statuses[task]
    history = list(live[task].history) if task in live else []
    reasons = []
    if status.state == "committed":
        record = []
    else:
        report = await monitor.create_full_report(job, summaries)
        for failure in report.failures:
            if failure.id == task_id:
                status = TaskStatus(task_id, "failed", failure.attempt, failure.worker)
                history.append(failure.message)
        failed_ids = {failure.id for failure in report.failures}
        for index in inputs:
            if statuses[index].id in failed_ids:
                statuses[index].state = "failed"
                status.state = "blocked"
        if status.state != "uncommitted":
            reasons.append(_STATE_REASONS[status.state])
        reasons += report.wait_reasons if job.state == "running" else [f"The job has ended as {job.state}."]
    input_statuses = [statuses[index] for index in inputs]
    return Explanation(status, input_statuses, history, record, len(record) >= MAX_RECORD_LENGTH, reasons)


async def _query_owners(monitor: ClusterMonitor, catalog: JobCatalog, tasks: list[int]) -> dict[int, TaskExplanation]:
    if catalog.job.state != "running" or not tasks:
        return {}
    replies = await monitor.call_schedulers(ExplainTasks(catalog.job.key, tasks), list[TaskExplanation])
    return {explanation.task: explanation for reply in replies for explanation in reply}


async def _collect_record(
    monitor: ClusterMonitor, catalog: JobCatalog, start: TaskExplanation
) -> list[UnverifiedAttempt]:
    """Follow the record of start across partitions, breadth first."""
    attempts: set[tuple[int, int, bool]] = set()
    visited = {start.task}
    frontier = [start]
    while frontier and len(attempts) < MAX_RECORD_LENGTH:
        attempts.update(attempt for reply in frontier for attempt in reply.record)
        remote_tasks = {task for reply in frontier for task in reply.remote_inputs} - visited
        visited |= remote_tasks
        frontier = list((await _query_owners(monitor, catalog, sorted(remote_tasks))).values())
    # An attempt can pass its audit between two replies; sorting puts its later state last.
    audited_by_attempt = {(task, attempt): audited for task, attempt, audited in sorted(attempts)}
    record = [
        UnverifiedAttempt(await catalog.get_task_id(task), attempt, audited)
        for (task, attempt), audited in audited_by_attempt.items()
    ]
    return sorted(record, key=lambda attempt: attempt.audited)


async def _apply_commit_records(monitor: ClusterMonitor, catalog: JobCatalog, statuses: dict[int, TaskStatus]) -> None:
    logs = await monitor.sink.read_logs(catalog.job, dict.fromkeys(map(catalog.find_partition, statuses), 0))
    async for batch in iterate_batches(monitor.sink, [digest for log in logs.values() for digest in log]):
        for row, task in enumerate(batch.tasks):
            if task in statuses:
                statuses[task] = TaskStatus(
                    id=statuses[task].id,
                    state="committed",
                    attempt=batch.attempts[row],
                    worker=batch.workers[row],
                    auditor=batch.auditors[row],
                    digest=get_row_digest(batch, row).hex(),
                    committed_at=batch.committed_at,
                    worker_domain=batch.domains.get(batch.workers[row]),
                    auditor_domain=batch.domains.get(batch.auditors[row]),
                )
