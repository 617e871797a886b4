"""forerun status."""

from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from typing import Annotated

import typer

from forerun.cli.options import ClusterOption, GroupOption, JsonOption
from forerun.cli.output import format_group_status, format_json, format_report, format_table, print_lines
from forerun.client.api import Client
from forerun.client.monitor import DEFAULT_ENDED_JOB_LIMIT, ClusterStatus
from forerun.client.report import Report
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.net.status import WorkerStatus

MAX_LISTED_WORKERS = 20


def show_status(
    cluster: ClusterOption,
    job_id: Annotated[str | None, typer.Argument(metavar="[JOB_ID]", help="Show this job's report so far.")] = None,
    as_json: JsonOption = False,
    show_all: Annotated[bool, typer.Option("--all", help="List every worker and every job that has ended.")] = False,
    group: GroupOption = None,
    steps: Annotated[bool, typer.Option("--steps", help="Show time and memory by step, also for a large job.")] = False,
) -> None:
    """List the jobs and nodes, or show one job or one of its groups, and say what they wait for."""
    if job_id is None and (group is not None or steps):
        raise InvalidInputError("--group and --steps need a JOB_ID")
    with Client(cluster) as client:
        if job_id is not None:
            try:
                report = (
                    client.get_report(job_id, steps=steps) if group is None else client.get_group_status(job_id, group)
                )
            except ClusterUnavailableError as error:
                raise ClusterUnavailableError("\n".join(client.get_status().problems) or error) from error
            lines = format_report(report) if isinstance(report, Report) else format_group_status(report)
            print_lines(format_json(report).split("\n") if as_json else lines)
            return
        status = client.get_status(ended_job_limit=None if show_all else DEFAULT_ENDED_JOB_LIMIT)
    print_lines(format_json(status).split("\n") if as_json else _format_cluster(status, show_all))
    if status.jobs is None:
        raise typer.Exit(ClusterUnavailableError.exit_status)


def _format_cluster(status: ClusterStatus, show_all: bool) -> Iterator[str]:
    stores = [
        (store.name, store.address, store.state, store.detail or ("etcd leader" if store.is_leader else ""))
        for store in status.stores
    ]
    schedulers = [
        (node.name, node.address, node.state, f"{node.partition_count} partitions, {node.worker_count} workers")
        if node.state == "ready"
        else (node.name, node.address, node.state, "")
        for node in status.schedulers
    ]
    yield from format_table(("NODE", "ADDRESS", "STATE", "DETAIL"), [*stores, *schedulers])
    yield ""
    yield from _format_workers(status.workers, show_all)
    if status.jobs is not None:
        yield ""
        yield from _format_jobs(status.jobs) if status.jobs else ["no jobs"]
    if status.problems:
        yield from ["", *status.problems]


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
    yield from format_table(
        ("JOB", "NAME", "STATE", "SUBMITTED", "TASKS", "COMMITTED", "UNVERIFIED", "RUNNING", "FAILED"),
        (
            (
                *(job.job_id, job.name, job.state, f"{datetime.fromtimestamp(job.submitted_at):%Y-%m-%d %H:%M}"),
                *(job.task_count, job.committed_count, job.unverified_count, job.running_count, job.failed_count),
            )
            for job in jobs
        ),
    )
    yield from (f"{job.job_id}: {reason}" for job in jobs for reason in job.wait_reasons)
