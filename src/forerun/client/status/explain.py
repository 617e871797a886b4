"""The provenance of one task: its commit record, or what keeps it from being released."""

from typing import Literal, Self

from msgspec import Struct

from forerun.client.export.definitions import describe_command
from forerun.client.export.entries import get_row_digest
from forerun.client.export.ledger import ExternalSource, Tools
from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.index import JobIndex
from forerun.client.status.monitor import ClusterMonitor
from forerun.client.status.release import read_release_state
from forerun.job.format.graph import COMMAND_FLAG
from forerun.messages.status import ExplainTasks, TaskExplanation, TaskState
from forerun.outputs import SKIPPED_DIGEST
from forerun.sink.records import CommitBatch, JobRecord, join_tool_sets

MAX_TAG_LENGTH = 100_000

STATE_REASONS: dict[str, str] = {
    "waiting": "It waits for the outputs of its inputs.",
    "ready": "It waits for free slots in two failure domains.",
    "throttled": "The speculation policy defers it until more of its ancestry is verified.",
    "running": "Its primary execution has not ended.",
    "unaudited": "It waits for the verdict of its audit.",
    "audited": "It passed its own audit, and waits until its inputs are verified.",
    "verified": "It is no result until it commits, and runs again if its output is lost before that.",
    "failed": "It has exhausted its retries. `forerun retry` runs it again after the job has ended.",
    "blocked": "One of its ancestors has failed.",
}


class TaskStatus(Struct):
    id: str
    # The default applies if no scheduler has the task. "skipped" is a committed skip.
    state: TaskState | Literal["uncommitted", "skipped"] = "uncommitted"
    attempt: int = 0
    worker: str | None = None
    auditor: str | None = None
    digest: str | None = None  # This and the next field are set only once it is committed.
    committed_at: float | None = None
    worker_domain: str | None = None  # This and the next field are set once it is verified.
    auditor_domain: str | None = None

    @classmethod
    def create(cls, task_id: str, reply: TaskExplanation | None) -> Self:
        return cls(task_id, reply.state, reply.attempt, reply.worker, reply.auditor) if reply else cls(task_id)


class UnverifiedAttempt(Struct, frozen=True):
    id: str
    attempt: int
    audited: bool


class Explanation(Struct):
    task: TaskStatus
    inputs: list[TaskStatus]
    history: list[str]  # Why earlier attempts failed, as far as the owner or the sink knows.
    record: list[UnverifiedAttempt]  # The unverified attempts in the task's ancestry, the unaudited ones first.
    record_truncated: bool
    wait_reasons: list[str]
    failed_ancestors: list[str] = []  # Of an uncommitted task.
    # The remaining fields are those of the ledger. files and the last three are set only by the commit.
    group: str | None = None
    command: str | None = None
    external_files: dict[str, ExternalSource] | None = None
    links: dict[str, str] | None = None
    tools: Tools | None = None
    files: dict[str, str] | None = None
    duration_s: float | None = None
    cpu_s: float | None = None
    peak_memory_mb: float | None = None
    omitted_inputs: list[str] | None = None
    reused_from: str | None = None
    record_digest: str | None = None


async def explain_task(monitor: ClusterMonitor, index: JobIndex, task_id: str) -> Explanation:
    catalog = index.catalog
    job, summaries = await catalog.read_progress()
    task = await catalog.find_task(task_id)
    inputs = await catalog.get_task_inputs(task)
    live = await query_owners(monitor, job, [task, *inputs])
    tag = await _collect_tag(monitor, catalog, job, live[task]) if task in live else []
    statuses = {each: TaskStatus.create(await catalog.get_task_id(each), live.get(each)) for each in [task, *inputs]}
    unknown = {each for each, status in statuses.items() if status.state == "uncommitted"}
    if statuses[task].state == "verified":
        unknown.add(task)
    own_row = None
    async for batch in index.read_verified_rows(unknown - await index.find_committed(unknown)):
        _apply_rows(batch, statuses, is_committed=False)
        own_row = batch if task in batch.tasks else own_row
    # The commits are read last, so a task that commits meanwhile is shown as committed.
    async for batch in index.read_records(list(statuses)):
        _apply_rows(batch, statuses, is_committed=True)
    failures = index.get_failures(job.run)
    for each, status in statuses.items():
        if each in failures and status.state != "committed":
            statuses[each] = TaskStatus(status.id, "failed", failures[each].attempt, failures[each].worker)
        elif status.state == "uncommitted" and job.state == "failed":
            status.state = "blocked"

    status = statuses[task]
    history = list(live[task].history) if task in live else []
    reasons, failed_ancestors = [], []
    if status.state == "committed":
        tag = []
    else:
        report = await monitor.create_count_report(job, summaries)
        if task in failures:
            history.append(failures[task].message)
        else:
            ancestry = await read_release_state(monitor, index, job, summaries, [task])
            failed_ancestors = [failure.id for failure in ancestry.failures.values()]
            if status.state == "uncommitted" and ancestry.is_blocked:
                status.state = "blocked"
        lost_count = sum(statuses[each].state in ("failed", "blocked") for each in inputs)
        limit = await catalog.get_max_failed_inputs(task)
        if status.state != "uncommitted" and (status.attempt or status.state != "failed"):
            reasons.append(STATE_REASONS[status.state])
        if lost_count > limit > 0:
            reasons.append(f"{lost_count:,} of its inputs are failed or blocked, and max_failed_inputs is {limit:,}.")
        reasons += report.wait_reasons if job.state == "running" else [f"The job has ended as {job.state}."]
    for status_with_skip in (each for each in statuses.values() if each.digest == SKIPPED_DIGEST.hex()):
        status_with_skip.state = "skipped"
    input_statuses = [statuses[each] for each in inputs]
    if status.state == "skipped":
        reasons.append(await _describe_skip(catalog, task, input_statuses))
    explanation = Explanation(status, input_statuses, history, tag, len(tag) >= MAX_TAG_LENGTH, reasons)
    explanation.failed_ancestors = failed_ancestors
    await _add_provenance(index, task, own_row or CommitBatch(job.run), explanation)
    return explanation


async def _describe_skip(catalog: JobCatalog, task: int, inputs: list[TaskStatus]) -> str:
    rules, skipped_ids = await catalog.get_input_rules(task), [each.id for each in inputs if each.state == "skipped"]
    if rules.gate is None or (skipped_ids and not rules.has_optional_inputs):
        return f"Its input {skipped_ids[0]!r} is skipped."
    return f"The output of {inputs[rules.gate].id!r} has no file {rules.gate_file!r}."


async def _add_provenance(index: JobIndex, task: int, verified: CommitBatch, explanation: Explanation) -> None:
    catalog = index.catalog
    explanation.group = await catalog.get_group(task)
    graph = (await catalog.load_inputs(catalog.find_partition(task))).command_graph
    if graph and graph.flags[task - graph.first_task] & COMMAND_FLAG:
        record = join_tool_sets(verified.commands, verified.tool_sets).get(task)
        _copy_fields(describe_command(graph, task, catalog.settings, verified, record), explanation)
        if record:
            explanation.duration_s, explanation.cpu_s = record.duration_s, record.cpu_s
            explanation.peak_memory_mb = record.peak_memory_mb
    if explanation.task.committed_at is not None:
        _copy_fields((await index.read_entries([task]))[task].entry, explanation)


def _copy_fields(source: Struct, explanation: Explanation) -> None:
    names = explanation.__struct_fields__
    for name in names[names.index("group") :]:
        if (value := getattr(source, name, None)) is not None:
            setattr(explanation, name, value)


async def query_owners(
    monitor: ClusterMonitor, job: JobRecord, tasks: list[int], include_tags: bool = True
) -> dict[int, TaskExplanation]:
    if job.state != "running" or not tasks:
        return {}
    replies = await monitor.call_schedulers(ExplainTasks(job.key, tasks, include_tags), list[TaskExplanation])
    return {explanation.task: explanation for reply in replies for explanation in reply}


async def _collect_tag(
    monitor: ClusterMonitor, catalog: JobCatalog, job: JobRecord, start: TaskExplanation
) -> list[UnverifiedAttempt]:
    """Follow the tag of start across partitions, breadth first."""
    attempts: set[tuple[int, int, bool]] = set()
    visited = {start.task}
    frontier = [start]
    while frontier and len(attempts) < MAX_TAG_LENGTH:
        attempts.update(attempt for reply in frontier for attempt in reply.tag)
        remote_tasks = {task for reply in frontier for task in reply.remote_inputs} - visited
        visited |= remote_tasks
        frontier = list((await query_owners(monitor, job, sorted(remote_tasks))).values())
    # An attempt can pass its audit between two replies; sorting puts its later state last.
    audited_by_attempt = {(task, attempt): audited for task, attempt, audited in sorted(attempts)}
    tag = [
        UnverifiedAttempt(await catalog.get_task_id(task), attempt, audited)
        for (task, attempt), audited in audited_by_attempt.items()
    ]
    return sorted(tag, key=lambda attempt: attempt.audited)


def _apply_rows(batch: CommitBatch, statuses: dict[int, TaskStatus], is_committed: bool) -> None:
    attempts = batch.list_executed_attempts()
    for row, task in enumerate(batch.tasks):
        statuses[task] = TaskStatus(
            id=statuses[task].id,
            state="committed" if is_committed else "verified",
            attempt=attempts[row],
            worker=batch.workers[row],
            auditor=batch.auditors[row],
            digest=get_row_digest(batch, row).hex() if is_committed else None,
            committed_at=batch.committed_at if is_committed else None,
            worker_domain=batch.domains.get(batch.workers[row]),
            auditor_domain=batch.domains.get(batch.auditors[row]),
        )
