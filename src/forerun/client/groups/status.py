"""Whether a group is released, and what it waits for."""

import asyncio
import math
import time
from typing import Literal

from msgspec import Struct

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.index import JobIndex
from forerun.client.retry import retry_during_outage
from forerun.client.status.explain import TaskStatus, query_owners
from forerun.client.status.monitor import ClusterMonitor
from forerun.client.status.release import read_release_state
from forerun.client.status.report import Failure
from forerun.errors import InvalidInputError
from forerun.sink.backup_archive import identify_job

MAX_LISTED_TASKS = 50
GROUP_POLL_INTERVAL_S = 0.25
OPEN_GROUP_REASON = "The group is open. It is released once an append has completed it, or the job is closed."

GroupState = Literal["waiting", "released", "skipped", "failed", "cancelled"]


class GroupStatus(Struct, kw_only=True):
    job_id: str
    group: str
    state: GroupState
    released: bool  # The group is complete, and its tasks are committed. If one of them is a skip, state is "skipped".
    task_count: int
    committed_count: int
    # See ReleaseState.awaited.
    waiting_for: list[TaskStatus] = []  # The first MAX_LISTED_TASKS.
    waiting_for_count: int = 0
    failures: list[Failure] = []  # In the group and its uncommitted ancestry.
    wait_reasons: list[str] = []


async def get_group_status(monitor: ClusterMonitor, index: JobIndex, group: str) -> GroupStatus:
    # The job's state is read before its logs, so the logs of a job that has ended are complete.
    job, summaries = await index.catalog.read_progress()
    is_open = group in index.catalog.list_open_groups(job)
    members = await (index.catalog.list_group_tasks if is_open else index.catalog.find_group)(group)
    if members and members[-1] >= job.task_count:  # A concurrent call has read a later append.
        return await get_group_status(monitor, index, group)
    state = await read_release_state(monitor, index, job, summaries, members)
    uncommitted = state.uncommitted
    status = GroupStatus(
        job_id=job.id,
        group=group,
        state="waiting" if uncommitted or is_open else "released",
        released=not (uncommitted or is_open),
        task_count=len(members),
        committed_count=len(members) - len(uncommitted),
    )
    if status.released:
        if await index.find_skipped(members, summaries):
            status.state = "skipped"
        return status
    listed, is_blocked = state.awaited[:MAX_LISTED_TASKS], state.is_blocked
    status.failures = list(state.failures.values())
    live, report = await asyncio.gather(
        query_owners(monitor, job, listed, include_tags=False),
        monitor.create_count_report(job, summaries),
    )
    status.waiting_for_count = len(state.awaited)
    status.waiting_for = [TaskStatus.create(await index.catalog.get_task_id(task), live.get(task)) for task in listed]
    if is_blocked or job.state != "running":
        status.state = "cancelled" if job.state == "cancelled" and not is_blocked else "failed"
    else:
        status.wait_reasons = [OPEN_GROUP_REASON] * is_open + report.wait_reasons
    return status


async def wait_for_group(monitor: ClusterMonitor, index: JobIndex, group: str, timeout_s: float | None) -> GroupStatus:
    """Return the status as soon as its state is not "waiting", or after timeout_s."""
    deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
    status, duration_s = await _get_awaited_status(monitor, index, group), 0.0
    while status.state == "waiting" and (remaining_s := deadline - time.monotonic()) > 0:
        # A large ancestry is polled less often.
        await asyncio.sleep(min(remaining_s, GROUP_POLL_INTERVAL_S + 4 * duration_s))
        started_at = time.thread_time()
        try:
            async with asyncio.timeout(
                None if timeout_s is None else deadline - time.monotonic() + GROUP_POLL_INTERVAL_S
            ):
                index, status = await retry_during_outage(_poll_group, monitor, index, group)
        except TimeoutError:
            break
        duration_s = time.thread_time() - started_at
    return status


async def _get_awaited_status(monitor: ClusterMonitor, index: JobIndex, group: str) -> GroupStatus:
    """An open job may yet get the group."""
    if index.catalog.job.is_open:
        job, _ = await index.catalog.read_progress()
        if job.is_open and job.state == "running" and not await index.catalog.list_group_tasks(group):
            reasons = ["The job is open, and has no task of this group so far."]
            return GroupStatus(
                job_id=job.id,
                group=group,
                state="waiting",
                released=False,
                task_count=0,
                committed_count=0,
                wait_reasons=reasons,
            )
    return await get_group_status(monitor, index, group)


async def _poll_group(monitor: ClusterMonitor, index: JobIndex, group: str) -> tuple[JobIndex, GroupStatus]:
    """Return the status and the index that it is from, which is a new one if a restore has replaced the job."""
    while True:
        index = await index.revalidate_cache()
        try:
            return index, await _get_awaited_status(monitor, index, group)
        except InvalidInputError:
            job, _ = await index.sink.get_job(index.catalog.job.id)
            if job.key == index.catalog.job.key or identify_job(job) != identify_job(index.catalog.job):
                raise
            index = JobIndex(index.sink, await JobCatalog.load(index.sink, job))
