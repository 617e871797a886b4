"""Says what the group or task with a given name waits for, or lists the names that contain it."""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec import Struct

from forerun.client.groups.status import MAX_LISTED_TASKS, GroupState, GroupStatus, get_group_status
from forerun.client.reading.index import JobIndex
from forerun.client.reading.search import search_groups
from forerun.client.status.explain import STATE_REASONS, TaskStatus, query_owners
from forerun.client.status.monitor import ClusterMonitor
from forerun.client.status.release import read_release_state
from forerun.client.status.report import Failure
from forerun.errors import InvalidInputError
from forerun.sink.records import JobRecord

MAX_MATCHES = 20
MAX_LISTED_JOBS = 10  # A sample's state in a job that has not succeeded is read from that job's graph.


class TaskLookup(Struct):
    task: TaskStatus  # Without the fields of its commit record.
    group: str | None
    reasons: list[str] = []  # Sentences about its state and its earlier attempts.
    # As in GroupStatus, but waiting_for never lists the task itself.
    waiting_for: list[TaskStatus] = []
    waiting_for_count: int = 0
    failures: list[Failure] = []


class Lookup(Struct):
    """group and task are set only for a name that equals the query: the state of S100 is no answer about S10."""

    query: str
    group: GroupStatus | None = None
    task: TaskLookup | None = None
    matching_groups: list[str] = []  # The first MAX_MATCHES, unless a name equals the query.
    matching_tasks: list[str] = []


class SampleInJob(Struct, frozen=True):
    job_id: str
    job_name: str
    submitted_at: float
    state: GroupState


class SampleSearch(Struct, frozen=True):
    query: str
    job_count: int  # The stored jobs with a group whose name equals the query.
    jobs: list[SampleInJob]  # The newest MAX_LISTED_JOBS of them, the newest first.
    matching_groups: list[str]  # At most MAX_MATCHES other names that contain the query, from the newest jobs.


async def search_samples(
    monitor: ClusterMonitor, open_index: Callable[[JobRecord], Awaitable[JobIndex]], query: str
) -> SampleSearch:
    """Search every stored job. open_index is not called for one that has succeeded without skips."""
    stored = await monitor.sink.list_jobs_by_submission()
    found = await search_groups(monitor.sink, reversed(stored), query, MAX_MATCHES)
    jobs, samples = [each.job for each in found if each.has_exact_match], []
    for job in jobs[:MAX_LISTED_JOBS]:
        with suppress(InvalidInputError):  # The job was deleted after it was listed.
            state: GroupState = "released"
            if job.state != "succeeded" or any(each.skipped_tasks for each in (await monitor.sink.get_job(job.id))[1]):
                state = (await get_group_status(monitor, await open_index(job), query)).state
            samples.append(SampleInJob(job.id, job.name, job.submitted_at, state))
    names = dict.fromkeys(name for each in found for name in each.groups)
    return SampleSearch(query, len(jobs), samples, list(names)[:MAX_MATCHES])


async def look_up_name(monitor: ClusterMonitor, index: JobIndex, query: str) -> Lookup:
    catalog, lookup = index.catalog, Lookup(query)
    group = query if await catalog.list_group_tasks(query) else None
    task = await catalog.find_task_index(query)
    if group is None and task is None:
        lookup.matching_groups, lookup.matching_tasks = await catalog.search_names(query, MAX_MATCHES)
    if group is not None:
        lookup.group = await get_group_status(monitor, index, group)
    if task is not None:
        lookup.task = await _look_up_task(monitor, index, task)
    return lookup


async def _look_up_task(monitor: ClusterMonitor, index: JobIndex, task: int) -> TaskLookup:
    catalog = index.catalog
    job, summaries = await catalog.read_progress()
    state = await read_release_state(monitor, index, job, summaries, [task])
    task_id, group = await catalog.get_task_id(task), await catalog.get_group(task)
    if not state.uncommitted:
        is_skipped = await index.find_skipped([task], summaries)
        return TaskLookup(TaskStatus(task_id, "skipped" if is_skipped else "committed"), group)
    awaited = [each for each in state.awaited if each != task]
    live = await query_owners(monitor, job, [task, *awaited[:MAX_LISTED_TASKS]], include_tags=False)
    status = TaskStatus.create(task_id, live.get(task))
    if task in state.failures:
        status.state = "failed"
    elif task not in live and [rows async for rows in index.read_verified_rows([task])]:
        status.state = "verified"
    elif job.state == "failed" or state.is_blocked:
        status.state = "blocked"
    reasons = [STATE_REASONS[status.state]] if status.state in STATE_REASONS else []
    if job.state == "cancelled":
        reasons.append("The job was cancelled.")
    return TaskLookup(
        task=status,
        group=group,
        reasons=reasons + (live[task].history if task in live else []),
        waiting_for=[
            TaskStatus.create(await catalog.get_task_id(each), live.get(each)) for each in awaited[:MAX_LISTED_TASKS]
        ],
        waiting_for_count=len(awaited),
        failures=list(state.failures.values()),
    )
