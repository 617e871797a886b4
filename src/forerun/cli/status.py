"""forerun status."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Annotated, Any, TypeVar

import typer

from forerun.cli.options import ClusterOption, GroupOption, JsonOption
from forerun.cli.output import format_table, format_time_left, print_value
from forerun.cli.reports import (
    format_awaited_tasks,
    format_causes,
    format_disagreements,
    format_failures,
    format_group_status,
    format_notice,
    format_report,
    format_turnover,
)
from forerun.client.groups.status import GroupStatus, get_group_status
from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.index import JobIndex
from forerun.client.status.cluster import ClusterStatus, SchedulerSummary
from forerun.client.status.failures import FailureList, select_failures
from forerun.client.status.lookup import MAX_MATCHES, Lookup, SampleSearch, look_up_name, search_samples
from forerun.client.status.monitor import DEFAULT_ENDED_JOB_LIMIT, ClusterMonitor
from forerun.client.status.report import Report
from forerun.config import load_cluster_config
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.messages.status import WorkerStatus
from forerun.sink.records import JobRecord
from forerun.text import format_quantity

T = TypeVar("T")

MAX_LISTED_ACTIONS = 10
MAX_LISTED_WORKERS = 20
MAX_SUMMARIZED_FAILURES = 4000


def show_status(
    cluster: ClusterOption,
    job_id: Annotated[str | None, typer.Argument(metavar="JOB_ID", help="Show this job's report so far.")] = None,
    as_json: JsonOption = False,
    show_all: Annotated[
        bool, typer.Option("--all", help="List every worker, ended job, action, incident or node.")
    ] = False,
    group: GroupOption = None,
    find: Annotated[
        str | None,
        typer.Option(
            metavar="TEXT",
            help="Look up a sample in every job, or a sample or task in JOB_ID. With --failures, search them.",
        ),
    ] = None,
    failures: Annotated[bool, typer.Option("--failures", help="Print every failure, grouped by cause.")] = False,
    steps: Annotated[bool, typer.Option("--steps", help="Show time and memory by step, also for a large job.")] = False,
) -> None:
    """Show the nodes and jobs, or one job's progress, samples, failures and incidents."""
    if (selection_count := (group is not None) + (find is not None or failures) + steps) > 1:
        raise InvalidInputError("of --group, --find, --failures and --steps, only --failures --find can be combined")
    if job_id is None and (group is not None or failures or steps):
        raise InvalidInputError("--group, --failures and --steps need a JOB_ID")

    if job_id is None and find is not None:
        return _show_sample(cluster, find, as_json)
    if job_id is None:
        limit = None if show_all else DEFAULT_ENDED_JOB_LIMIT
        status = _query_cluster(cluster, lambda monitor: monitor.get_cluster_status(limit))
        print_value(status, lambda status: _format_cluster(status, show_all), as_json)
        raise typer.Exit(ClusterUnavailableError.exit_status if status.jobs is None else 0)

    async def read_job(monitor: ClusterMonitor) -> Report | GroupStatus | FailureList | Lookup:
        job, summaries = await monitor.sink.get_job(job_id)
        if steps or not selection_count:
            return await monitor.create_full_report(
                job, summaries, steps, math.inf if as_json else MAX_SUMMARIZED_FAILURES
            )
        index = await _open_index(monitor, job)
        if group is not None:
            return await get_group_status(monitor, index, group)
        if failures:
            return select_failures((await index.read_failures(job.run, summaries)).values(), find or "")
        return await look_up_name(monitor, index, find or "")

    match answer := _query_cluster(cluster, lambda monitor: monitor.read_unless_outage(read_job(monitor))):
        case Report():
            print_value(answer, lambda report: format_report(report, show_all), as_json)
        case GroupStatus():
            print_value(answer, format_group_status, as_json)
        case FailureList():
            print_value(answer, _format_failure_list, as_json)
        case Lookup(group=None, task=None, matching_groups=[], matching_tasks=[]):
            raise InvalidInputError(f"job {job_id!r} has no group or task whose name contains {find!r}")
        case Lookup():
            print_value(answer, _format_lookup, as_json)


def _show_sample(cluster: Path, name: str, as_json: bool) -> None:
    search = _query_cluster(
        cluster,
        lambda monitor: monitor.read_unless_outage(search_samples(monitor, partial(_open_index, monitor), name)),
    )
    if not (search.jobs or search.matching_groups):
        raise InvalidInputError(f"no job has a group whose name contains {name!r}; to find a task, give its JOB_ID")
    print_value(search, _format_search, as_json)


async def _open_index(monitor: ClusterMonitor, job: JobRecord) -> JobIndex:
    return JobIndex(monitor.sink, await JobCatalog.load(monitor.sink, job))


def _query_cluster(cluster: Path, query: Callable[[ClusterMonitor], Coroutine[Any, Any, T]]) -> T:
    async def run_query() -> T:
        async with ClusterMonitor(load_cluster_config(cluster)) as monitor:
            return await query(monitor)

    return asyncio.run(run_query())


def _format_failure_list(selection: FailureList) -> Iterator[str]:
    yield f"{len(selection.failures):,} of {selection.failed_count:,} failed tasks"
    yield from format_causes(selection.causes, None)
    yield from format_failures(selection.failures, None)


def _format_lookup(lookup: Lookup) -> Iterator[str]:
    if lookup.group:
        yield from format_group_status(lookup.group)
    if found := lookup.task:
        group = "" if found.group is None else f" of group {found.group}"
        yield f"task {found.task.id}{group}: {found.task.state}"
        if found.task.worker:
            yield f"  attempt {found.task.attempt}: worker {found.task.worker}, auditor {found.task.auditor or '-'}"
        yield from (f"  {reason}" for reason in found.reasons)
        yield from format_awaited_tasks(found.waiting_for, found.waiting_for_count)
        yield from format_failures(found.failures)
    if not (lookup.group or lookup.task):
        yield f"no group or task is named {lookup.query}"
        yield from _format_matches("groups", lookup.matching_groups)
        yield from _format_matches("tasks", lookup.matching_tasks)


def _format_search(search: SampleSearch) -> Iterator[str]:
    if not search.jobs:
        yield f"no job has a group named {search.query}"
        yield from _format_matches("groups", search.matching_groups)
        return
    cut = f" (the newest {len(search.jobs)})" * (len(search.jobs) < search.job_count)
    yield f"group {search.query} is in {format_quantity(search.job_count, 'job')}{cut}:"
    rows = [(each.job_id, each.job_name, _format_submission(each.submitted_at), each.state) for each in search.jobs]
    yield from format_table(("JOB", "NAME", "SUBMITTED", "SAMPLE"), rows, indent="  ")
    if any(each.state not in ("released", "skipped") for each in search.jobs):
        yield "`forerun status JOB_ID --find NAME` says why a sample is not released."


def _format_matches(noun: str, names: list[str]) -> Iterator[str]:
    if names:
        yield f"matching {noun}{f' (the first {MAX_MATCHES})' * (len(names) == MAX_MATCHES)}:"
        yield from (f"  {name}" for name in names)


def _format_submission(submitted_at: float) -> str:
    return f"{datetime.fromtimestamp(submitted_at):%Y-%m-%d %H:%M}"


def _format_cluster(status: ClusterStatus, show_all: bool) -> Iterator[str]:
    stores = [
        (store.name, store.address, store.state, store.detail or ("etcd leader" if store.is_leader else ""))
        for store in status.stores
    ]
    schedulers = [
        (node.name, node.address, node.state, _describe_scheduler(node) if node.state == "ready" else "")
        for node in status.schedulers
    ]
    yield from format_table(("NODE", "ADDRESS", "STATE", "DETAIL"), [*stores, *schedulers])
    yield ""
    yield from _format_workers(status.workers, show_all)
    if status.jobs is not None:
        yield ""
        yield from _format_jobs(status.jobs) if status.jobs else ["no jobs"]
    if actions := status.actions if show_all else status.actions[-MAX_LISTED_ACTIONS:]:
        rows = [(_format_submission(each.time), each.user, each.kind, each.job_id or "-") for each in actions]
        yield from ["", *format_table(("TIME", "USER", "ACTION", "JOB"), rows)]
    # A terminal shows the end of a long listing.
    if status.notices or status.problems:
        yield from ["", *(format_notice(each, show_all) for each in status.notices), *status.problems]


def _describe_scheduler(node: SchedulerSummary) -> str:
    return f"{format_quantity(node.partition_count, 'partition')}, {format_quantity(node.worker_count, 'worker')}"


def _format_workers(workers: list[WorkerStatus], show_all: bool) -> Iterator[str]:
    lists_healthy = show_all or len(workers) <= MAX_LISTED_WORKERS
    rows = [
        (each.name, each.host, each.state, each.slots, each.assigned_count, each.execution_count, each.blame_count)
        for each in workers
        if lists_healthy or each.state != "healthy"
    ]
    if rows:
        yield from format_table(("WORKER", "DOMAIN", "STATE", "SLOTS", "ASSIGNED", "EXECUTIONS", "BLAMED"), rows)
    states = "".join(f", {count:,} {state}" for state, count in Counter(each.state for each in workers).items())
    yield f"{len(workers):,} workers with {sum(each.slots for each in workers):,} slots{states}"


def _format_jobs(jobs: list[Report]) -> Iterator[str]:
    counts = "TASKS", "COMMITTED", "VERIFIED", "UNVERIFIED", "RUNNING", "FAILED"
    yield from format_table(
        ("JOB", "NAME", "STATE", "SUBMITTED", *counts, "DONE", "ETA", "SAMPLES", "USER"),
        (
            (
                *(job.job_id, job.name, job.state + " (open)" * job.is_open + " (no files)" * job.has_expired_files),
                _format_submission(job.submitted_at),
                *(job.task_count, job.committed_count, job.verified_count, job.unverified_count),
                *(job.running_count, job.failed_count),
                *(f"{job.committed_percent}%", format_time_left(job.remaining_s, job.is_remaining_uncertain)),
                f"{job.released_group_count:,}/{job.group_count:,}" if job.group_count else "-",
                job.submitter or "-",
            )
            for job in jobs
        ),
    )
    for job in jobs:
        turnover = format_turnover(job) if job.state == "running" else ()
        yield from (f"{job.job_id}: {line}" for line in (*turnover, *format_disagreements(job), *job.wait_reasons))
