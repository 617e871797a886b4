"""Gathers the status of jobs and nodes from the stores and the schedulers."""

import asyncio
import math
import time
from collections import ChainMap
from collections.abc import Coroutine, Iterable, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from functools import partial
from itertools import chain
from typing import Any, NamedTuple, NoReturn, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import iterate_batches
from forerun.client.status.cluster import ClusterStatus, build_cluster_status, describe_store_outage
from forerun.client.status.eta import estimate_time_left
from forerun.client.status.failures import FailureLog, summarize_causes
from forerun.client.status.notices import CLIENT_NAME, describe_incidents
from forerun.client.status.report import Report, build_report
from forerun.client.status.steps import read_step_summaries
from forerun.cluster.renewal import follow_renewals
from forerun.concurrency import discard_tasks, run_for_each, run_until_first
from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.messages.certificates import GetCertificateExpiries
from forerun.messages.status import GetForgottenWorkers, GetStatus, SchedulerStatus
from forerun.monitoring.history import (
    JobHistory,
    StatusesByJob,
    build_point,
    decode_history,
    extend_history,
    observe_job,
)
from forerun.monitoring.incidents import Incident, assess_health, has_majority
from forerun.net.expiry import get_expiry_time
from forerun.net.handshake import LINK_TIMEOUT_S
from forerun.net.membership import Membership
from forerun.net.rpc import RpcClient
from forerun.net.tls import Role
from forerun.sink.client import SinkClient
from forerun.sink.pool import exchange_membership
from forerun.sink.quorum import compute_majority
from forerun.sink.records import Action, JobRecord, PartitionSummary, StoreStatus

T = TypeVar("T")

SCHEDULER_TIMEOUT_S = 1.0
REPEATED_TIMEOUT_S = 0.1  # Directly after a timeout, so that one command waits for a silent scheduler only once.
OUTAGE_CHECK_INTERVAL_S = 0.25
ELECTION_TIMEOUT_S = 2.0
REFUSAL_TIMEOUT_S = 0.9  # A node that is found unreachable within this time has refused, and is not merely slow.
DEFAULT_ENDED_JOB_LIMIT = 50
MAX_OLDER_FAILED_JOBS = 50  # Those beyond the limit are read for their notices.
MAX_HISTORY_AGE_S = 60.0  # An older history of a running job ends at an outage that the stores have yet to record.
MAX_CACHED_REPORTS = 1000
MAX_CONCURRENT_REPORTS = 64  # Thousands of requests at once would keep a store from answering its probes.


class NodeStatuses(NamedTuple):
    stores: list[StoreStatus]
    schedulers: list[SchedulerStatus]  # Of those that answered.


class ClusterMonitor(AbstractAsyncContextManager["ClusterMonitor"]):
    """Asynchronous, read-only view of a cluster. A node that does not answer costs SCHEDULER_TIMEOUT_S."""

    def __init__(self, config: ClusterConfig) -> None:
        self.sink = SinkClient(config)
        self.schedulers: dict[str, RpcClient] = {}
        self._config = config
        self._timeout_times: dict[RpcClient, float] = {}
        self._ended_reports: dict[tuple[JobRecord, int], Report] = {}  # By job and the stores' generation.
        self._repeat_until_current = config.credentials.tracker.repeat_until_current
        self.apply_membership(config.get_membership())
        config.credentials.tracker.add_listener(self)
        self._renewals = asyncio.create_task(follow_renewals(config))

    def apply_membership(self, membership: Membership) -> None:
        previous = {client.address: client for client in self.schedulers.values()}
        self.schedulers = {
            each.name: previous.get(each.address) or RpcClient(each.address, self._config.credentials, Role.SCHEDULER)
            for each in membership.schedulers
        }
        for client in set(previous.values()).difference(self.schedulers.values()):
            client.close()

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._renewals.cancel()
        for scheduler in self.schedulers.values():
            scheduler.close()
        await self.sink.close()

    # Nodes

    async def open_connections(self) -> None:
        """If every store has moved since the connection file was written, a scheduler relays their addresses."""
        if all(store.state == "unreachable" for store in await self.sink.get_store_statuses()):
            await exchange_membership(self._config)

    async def call_schedulers(self, request: Struct, reply_type: type[T]) -> list[T]:
        """Return the replies of the schedulers that answer in time."""

        async def call_scheduler(scheduler: RpcClient) -> T | None:
            started_at = time.monotonic()
            is_silent = started_at - self._timeout_times.get(scheduler, -math.inf) < SCHEDULER_TIMEOUT_S
            with suppress(ClusterUnavailableError):
                return await scheduler.call(
                    request, reply_type, REPEATED_TIMEOUT_S if is_silent else SCHEDULER_TIMEOUT_S
                )
            if time.monotonic() - started_at > REFUSAL_TIMEOUT_S:
                self._timeout_times[scheduler] = time.monotonic()
            return None

        replies = await self._repeat_until_current(
            lambda: asyncio.gather(*map(call_scheduler, self.schedulers.values()))
        )
        return [reply for reply in replies if reply is not None]

    async def select_scheduler(self) -> RpcClient | None:
        """Return the scheduler to which the most workers respond, or None if none answers."""
        statuses = await self.call_schedulers(GetStatus(job_key=0), SchedulerStatus)
        return self.schedulers.get(max(statuses, key=lambda status: status.worker_count).name) if statuses else None

    async def call_while_responsive(self, scheduler: RpcClient, request: Struct, reply_type: type[T]) -> T:
        """Await a reply that may take any time. Raises PeerUnreachableError if scheduler is paused meanwhile."""

        async def probe_scheduler() -> NoReturn:
            while True:
                await asyncio.sleep(SCHEDULER_TIMEOUT_S)
                await scheduler.call(GetStatus(job_key=0), SchedulerStatus, LINK_TIMEOUT_S)

        return await run_until_first(scheduler.call(request, reply_type, None), probe_scheduler())

    async def query_nodes(self, request: GetStatus) -> NodeStatuses:
        request = replace(request, include_forecasts=True)
        replies = await self._repeat_until_current(
            lambda: asyncio.gather(self.sink.get_store_statuses(), self.call_schedulers(request, SchedulerStatus))
        )
        return NodeStatuses(*replies)

    async def _query_expiry_times(self) -> dict[str, float]:
        request, reply_type = GetCertificateExpiries(), dict[str, float]
        stores, schedulers = await asyncio.gather(
            self.sink.call_stores(request, reply_type), self.call_schedulers(request, reply_type)
        )
        return dict(ChainMap({CLIENT_NAME: get_expiry_time(self._config.credentials)}, *stores, *schedulers))

    async def read_unless_outage(self, read: Coroutine[Any, Any, T]) -> T:
        """Await a read of the sink. Without a majority of stores, raise ClusterUnavailableError instead of retrying."""
        return await run_until_first(read, self._raise_on_outage())

    async def _raise_on_outage(self) -> NoReturn:
        while True:
            await asyncio.sleep(OUTAGE_CHECK_INTERVAL_S)
            started_at = time.monotonic()
            if not has_majority(stores := await self.sink.get_store_statuses()):
                break
        reachable_count = sum(store.state != "unreachable" for store in stores)
        if reachable_count >= compute_majority(len(stores)) or time.monotonic() - started_at > REFUSAL_TIMEOUT_S:
            await asyncio.sleep(ELECTION_TIMEOUT_S)
        raise ClusterUnavailableError("\n".join(describe_store_outage(stores)))

    async def get_cluster_status(self, ended_job_limit: int | None = DEFAULT_ENDED_JOB_LIMIT) -> ClusterStatus:
        """Return every node, every running job, and the latest ended_job_limit other jobs. Needs no majority."""
        querying = asyncio.create_task(self.query_nodes(GetStatus(include_workers=True)))
        expiry_query = asyncio.create_task(self._query_expiry_times())
        forgotten_query = asyncio.create_task(self.sink.call_stores(GetForgottenWorkers(), list[Incident]))
        incidents: list[Incident] = []
        actions: list[Action] = []

        reports_by_key: dict[int, Report | None] = {}

        async def split_statuses() -> StatusesByJob:
            return StatusesByJob((await asyncio.shield(querying)).schedulers)

        splitting = asyncio.create_task(split_statuses())

        async def read_report(generation: int, job: JobRecord) -> None:
            if job.state != "running":
                reports_by_key[job.key] = await self.read_ended_report(job, generation)
                return
            with suppress(InvalidInputError):  # The job was deleted after it was listed.
                current, summaries = await self.sink.get_job(job.id)
                statuses = await asyncio.shield(splitting)
                nodes = NodeStatuses(querying.result().stores, statuses.select_job(current.key))
                incidents.extend((await self._read_history(current, summaries, nodes)).incidents)
                reports_by_key[job.key] = _build_progress_report(current, summaries, nodes)

        def list_reports(jobs: list[JobRecord]) -> list[Report]:
            return list(filter(None, (reports_by_key.get(job.key) for job in jobs)))

        async def read_reports() -> tuple[list[Report], list[Report]]:
            generation, jobs = await self.sink.read_generation(), await self.sink.list_jobs_by_submission()
            actions.extend(await self.sink.list_actions(ended_job_limit))
            listed = select_jobs(jobs, ended_job_limit)
            keys = {job.key for job in listed}
            failed = [job for job in jobs if job.state == "failed" and job.key not in keys][-MAX_OLDER_FAILED_JOBS:]
            await run_for_each(partial(read_report, generation), [*listed, *failed], MAX_CONCURRENT_REPORTS)
            return list_reports(listed), list_reports(failed)

        try:
            reports, older_failed = None, list[Report]()
            with suppress(ClusterUnavailableError):
                reports, older_failed = await self.read_unless_outage(read_reports())
            incidents += chain.from_iterable(await forgotten_query)
            status = build_cluster_status(
                self._config, *await querying, reports, older_failed, incidents, await expiry_query
            )
            return replace(status, actions=actions)
        finally:
            discard_tasks([querying, splitting, expiry_query, forgotten_query])

    # Jobs

    async def read_ended_report(self, job: JobRecord, generation: int) -> Report | None:
        """Return the counts of a job that has ended, or None if it was deleted."""
        if (job, generation) not in self._ended_reports:
            try:
                report = build_report(*await self.sink.get_job(job.id), [])
            except InvalidInputError:
                return None
            if len(self._ended_reports) >= MAX_CACHED_REPORTS:
                self._ended_reports.clear()
            self._ended_reports[job, generation] = report
        return replace(self._ended_reports[job, generation])

    async def create_count_report(self, job: JobRecord, summaries: Sequence[PartitionSummary]) -> Report:
        """Return a report with only the counts and wait_reasons."""
        is_running = job.state == "running"
        schedulers = await self.call_schedulers(GetStatus(job.key), SchedulerStatus) if is_running else []
        return build_report(job, summaries, schedulers)

    async def create_progress_report(
        self, job: JobRecord, summaries: Sequence[PartitionSummary], nodes: NodeStatuses | None = None
    ) -> Report:
        """Return the report without failures, omitted_inputs, skipped_groups and steps, which need further reads."""
        if nodes is None:
            nodes = await self.query_nodes(GetStatus(job.key)) if job.state == "running" else NodeStatuses([], [])
        history = await self._read_history(job, summaries, nodes)
        report = _build_progress_report(job, summaries, nodes)
        report.timeline, report.incidents = history.points, describe_incidents(history.incidents)
        report.dropped_incident_count = history.dropped_incident_count
        return report

    async def create_full_report(
        self,
        job: JobRecord,
        summaries: Sequence[PartitionSummary],
        steps: bool = False,
        max_failure_count: float = math.inf,
    ) -> Report:
        """Return the report. It has the steps of a large job only if steps is set."""
        reporting = asyncio.create_task(self.create_progress_report(job, summaries))
        try:
            failures, omitted_inputs, skipped_groups = [], {}, []
            if any(summary.failed_count or summary.omitting_entries or summary.skipped_tasks for summary in summaries):
                catalog = await JobCatalog.load(self.sink, job)
                log = FailureLog(self.sink, catalog, job.run)
                failures = list((await log.read_failures(summaries, max_failure_count)).values())
                omitted_inputs = await self._read_omitted_inputs(catalog, summaries)
                skipped_groups = await catalog.list_skipped_groups(summaries)
            step_summaries = await read_step_summaries(self.sink, job, summaries, steps)
            report = await reporting
        finally:
            discard_tasks([reporting])
        report.failures, report.failure_causes = failures, summarize_causes(failures)
        report.omitted_inputs, report.skipped_groups, report.steps = omitted_inputs, skipped_groups, step_summaries
        return report

    async def _read_history(
        self, job: JobRecord, summaries: Sequence[PartitionSummary], nodes: NodeStatuses
    ) -> JobHistory:
        """Return the stored history, continued until now or until the job's end."""
        data, now = await self.sink.read_history(job)
        history = decode_history(job, data)
        if job.state == "running":
            health = assess_health(nodes.stores, self.schedulers, nodes.schedulers, now)
            observing_since = now if now - history.recorded_at > MAX_HISTORY_AGE_S else history.recorded_at
            return extend_history(history, observe_job(job, summaries, nodes.schedulers, health, observing_since))
        first, *others = history.points
        # The time of a cancellation is known only from the history.
        ended_at = max([first.time, *(summary.committed_at for summary in summaries)])
        ended_at = max(ended_at, history.recorded_at) if job.state == "cancelled" else ended_at
        points = [first, *(point for point in others if point.time < ended_at), build_point(summaries, {}, ended_at)]
        return replace(history, points=points)

    async def _read_omitted_inputs(
        self, catalog: JobCatalog, summaries: Sequence[PartitionSummary]
    ) -> dict[str, list[str]]:
        entries = {index: each.omitting_entries for index, each in enumerate(summaries) if each.omitting_entries}
        if not entries:
            return {}
        logs = await self.sink.read_logs(catalog.job, dict.fromkeys(entries, 0))
        digests = [logs[partition][index] for partition, indices in entries.items() for index in indices]
        omitted_inputs = {}
        async for batch in iterate_batches(self.sink, digests):
            for task, inputs in batch.omitted_inputs.items():
                omitted_inputs[await catalog.get_task_id(task)] = [await catalog.get_task_id(each) for each in inputs]
        return omitted_inputs


def select_jobs(jobs: Iterable[JobRecord], ended_job_limit: int | None) -> list[JobRecord]:
    """Return the running jobs and the last ended_job_limit others."""
    jobs = list(jobs)
    ended_keys = set([job.key for job in reversed(jobs) if job.state != "running"][:ended_job_limit])
    return [job for job in jobs if job.state == "running" or job.key in ended_keys]


def _build_progress_report(job: JobRecord, summaries: Sequence[PartitionSummary], nodes: NodeStatuses) -> Report:
    report = build_report(job, summaries, nodes.schedulers)
    full_names = ", ".join(store.name for store in nodes.stores if store.state == "full")
    ready_count = sum(store.state == "ready" for store in nodes.stores)
    if job.state == "running" and full_names and ready_count < compute_majority(len(nodes.stores)):
        report.wait_reasons.append(f"Results wait for disk space on {full_names}. Delete jobs or free space.")
    if job.state == "running" and any(scheduler.worker_count >= 2 for scheduler in nodes.schedulers):
        report.remaining_s, report.is_remaining_uncertain = estimate_time_left(job, summaries, nodes.schedulers)
    return report
