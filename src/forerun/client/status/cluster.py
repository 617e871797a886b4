"""A cluster's nodes and jobs, and what is wrong with them. docs/monitoring.md lists the fields."""

import shlex
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from forerun.client.status.notices import Notice, describe_certificates, describe_open_incidents, rank_node_name
from forerun.client.status.report import Report
from forerun.config import ClusterConfig
from forerun.messages.status import SchedulerStatus, WorkerState, WorkerStatus, describe_confinement_errors
from forerun.monitoring.incidents import Incident, assess_health, update_incidents
from forerun.sink.records import MISSING_DISKS_PREFIX, Action, StoreStatus
from forerun.text import format_bytes, format_quantity

JOB_NOTICE_DURATION_S = 12 * 3600.0  # After the job's last commit.
MAX_FAILURE_NOTICES = 3
MAX_NAMED_SLOW_WORKERS = 10

_WORKER_STATES_BY_SEVERITY: list[WorkerState] = [
    "healthy",
    "probation",
    "no-sandbox",
    "unresponsive",
    "draining",
    "quarantined",
]


class SchedulerSummary(Struct, frozen=True):
    name: str
    address: str
    state: Literal["ready", "unreachable"]
    worker_count: int = 0
    partition_count: int = 0
    stale_result_count: int = 0


class ClusterStatus(Struct, frozen=True):
    stores: list[StoreStatus]
    schedulers: list[SchedulerSummary]
    workers: list[WorkerStatus]  # The connected ones.
    jobs: list[Report] | None  # With only counts, remaining_s and wait_reasons. None without a majority of stores.
    problems: list[str]  # Sentences that say why no job can advance.
    notices: list[Notice]  # The most severe first.
    actions: list[Action] = []  # The latest changes by users, oldest first.


def build_cluster_status(
    config: ClusterConfig,
    stores: list[StoreStatus],
    schedulers: list[SchedulerStatus],
    jobs: list[Report] | None,
    older_failed_jobs: list[Report],
    incidents: Iterable[Incident],
    expiry_times: dict[str, float],
) -> ClusterStatus:
    """incidents are those that the stores know, also of faults that the schedulers have forgotten."""
    now, workers = time.time(), merge_workers(each.workers for each in schedulers)
    counts = {each.name: (each.worker_count, len(each.partitions), each.stale_result_count) for each in schedulers}
    members = config.get_membership().schedulers
    summaries = [
        SchedulerSummary(each.name, each.address, "ready", *counts[each.name])
        if each.name in counts
        else SchedulerSummary(each.name, each.address, "unreachable")
        for each in members
    ]
    latest_first = sorted(incidents, key=lambda incident: -incident.started_at)
    open_incidents = {(each.kind, each.node): each for each in latest_first if each.ended_at is None}
    health = assess_health(stores, [each.name for each in members], schedulers, now)
    node_notices = describe_open_incidents(update_incidents(open_incidents.values(), health), now)
    problems = [*(describe_store_outage(stores) if jobs is None else ()), *_list_problems(schedulers, workers)]
    notices = sorted(
        [
            *node_notices,
            *(
                Notice("no-sandbox", text)
                for text in describe_confinement_errors({each.name: each.confinement_error for each in workers})
            ),
            *_list_bucket_notices(stores),
            *_list_space_notices(stores),
            *_list_slowness_notices(workers),
            *describe_certificates(expiry_times),
            *_list_set_aside_notices(stores),
            *_list_job_notices([*older_failed_jobs, *(jobs or ())], now),
        ],
        key=lambda notice: notice.kind not in ("outage", "input-mismatch"),
    )
    return ClusterStatus(stores, summaries, workers, jobs, problems, notices)


def describe_store_outage(stores: Sequence[StoreStatus]) -> list[str]:
    return [
        f"No majority of the {len(stores)} stores is available, so nothing commits and no job is acknowledged.",
        *(f"{store.name} ({store.state}): {store.detail}" for store in stores if store.state != "ready"),
    ]


def merge_workers(views: Iterable[list[WorkerStatus]]) -> list[WorkerStatus]:
    """Add up the schedulers' counts for each worker, and take the most severe state that any of them reports."""
    merged: dict[str, WorkerStatus] = {}
    for view in views:
        for worker in view:
            if total := merged.get(worker.name):
                total.state = max(total.state, worker.state, key=_WORKER_STATES_BY_SEVERITY.index)
                total.assigned_count += worker.assigned_count
                total.execution_count += worker.execution_count
                total.blame_count += worker.blame_count
                total.slowness = total.slowness or worker.slowness
            else:
                merged[worker.name] = replace(worker)
    return sorted(merged.values(), key=lambda worker: rank_node_name(worker.name))


def _list_problems(schedulers: Sequence[SchedulerStatus], workers: Sequence[WorkerStatus]) -> Iterator[str]:
    if not schedulers:
        yield "No scheduler answers, so no task can start."
    elif (worker_count := max(scheduler.worker_count for scheduler in schedulers)) < 2:
        yield f"An attempt needs two workers, and {worker_count} respond to the schedulers."
    elif len(domains := {worker.host for worker in workers}) == 1:
        yield (
            f"An audit needs a second failure domain, but every worker is in {domains.pop()!r}. "
            "Start a worker on another machine, or with another --failure-domain."
        )


def _list_slowness_notices(workers: Sequence[WorkerStatus]) -> Iterator[Notice]:
    if slow := {worker.name: worker.slowness for worker in workers if worker.slowness}:
        names = ", ".join(f"{name} ({slow[name]})" for name in list(slow)[:MAX_NAMED_SLOW_WORKERS])
        rest = f" and {len(slow) - MAX_NAMED_SLOW_WORKERS:,} more" * (len(slow) > MAX_NAMED_SLOW_WORKERS)
        yield Notice("slow", f"{len(slow):,} slow worker{'s' * (len(slow) > 1)}: {names}{rest}", list(slow))


def _list_bucket_notices(stores: Sequence[StoreStatus]) -> Iterator[Notice]:
    if problems := {store.name: store.bucket_problem for store in stores if store.bucket_problem}:
        yield Notice("bucket", f"The bucket fails: {min(problems.values())}", list(problems))


def _list_space_notices(stores: Sequence[StoreStatus]) -> Iterator[Notice]:
    if disks := {store.name: store.disk for store in stores if store.disk.is_low and store.state != "full"}:
        amounts = (
            f"{name} has {format_bytes(disk.available_bytes)} of {format_bytes(disk.total_bytes)} left"
            for name, disk in disks.items()
        )
        yield Notice("low-space", f"Low disk space: {', '.join(amounts)}", list(disks))


def _list_set_aside_notices(stores: Sequence[StoreStatus]) -> Iterator[Notice]:
    for store in stores:
        for path in store.set_aside_paths:
            location = store.set_aside_locations.get(path)
            if location and Path(path).name.startswith(MISSING_DISKS_PREFIX):
                text = f"the bucket keeps all objects from before `recover`, because the missing disks of {location} "
                text += f"may need them; once those are salvaged or lost, on the machine of {store.name}: rm -r"
            elif location:
                text = f"a store that has moved has set aside writes that this history lacks in {location}; "
                text += f"run forerun salvage there, and then, on the machine of {store.name}: rm -r"
            else:
                text = f"{store.name} has set aside writes that this history lacks; on its machine: forerun salvage"
            yield Notice("set-aside", f"{text} {shlex.quote(path)}", [store.name])


def _list_job_notices(jobs: Sequence[Report], now: float) -> Iterator[Notice]:
    """Alarms and failures outlast their job. The jobs in which most tasks cannot commit come first."""
    expired_at = now - JOB_NOTICE_DURATION_S
    recent = [job for job in reversed(jobs) if job.state == "running" or job.submitted_at + job.makespan_s > expired_at]
    for job in recent:
        if count := job.input_mismatch_count:
            attempts = format_quantity(count, "attempt")
            text = f"Input-mismatch alarm in job {job.job_id}: the check of input digests stopped {attempts}"
            yield Notice("input-mismatch", text, job_id=job.job_id)
    failed = sorted((job for job in recent if job.failed_count), key=lambda job: -job.failed_count - job.blocked_count)
    for job in failed[:MAX_FAILURE_NOTICES]:
        text = f"{format_quantity(job.failed_count, 'task')} failed in job {job.job_id}"
        yield Notice("failures", f"{text} ({job.name})" if job.name else text, job_id=job.job_id)
    if others := failed[MAX_FAILURE_NOTICES:]:
        yield Notice("failures", f"Tasks failed in {format_quantity(len(others), 'more job')}")
