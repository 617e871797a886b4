"""Gathers the status of jobs and nodes from the stores and the schedulers."""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import Literal, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from forerun.client.catalog import JobCatalog
from forerun.client.commits import iterate_batches
from forerun.client.report import Failure, Report, build_report
from forerun.client.steps import summarize_steps
from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.net.rpc import RpcClient
from forerun.net.status import GetStatus, SchedulerStatus, WorkerState, WorkerStatus
from forerun.net.tls import Role
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord, PartitionSummary, StoreStatus, TaskFailure

T = TypeVar("T")

SCHEDULER_TIMEOUT_S = 1.0
ELECTION_TIMEOUT_S = 2.0
DEFAULT_ENDED_JOB_LIMIT = 50
_WORKER_STATES_BY_SEVERITY: list[WorkerState] = ["healthy", "probation", "unresponsive", "draining", "quarantined"]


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
    workers: list[WorkerStatus]
    jobs: list[Report] | None  # Without failures. None if no majority of stores answered.
    problems: list[str]  # Sentences that say why no job can advance.


class ClusterMonitor:
    """Asynchronous, read-only view of a cluster. A scheduler that does not answer costs SCHEDULER_TIMEOUT_S."""

    def __init__(self, config: ClusterConfig) -> None:
        self.sink = SinkClient(config)
        self.schedulers = {
            member.name: RpcClient(member.address, config.credentials, Role.SCHEDULER) for member in config.schedulers
        }

    async def close(self) -> None:
        for scheduler in self.schedulers.values():
            scheduler.close()
        await self.sink.close()

    async def call_schedulers(self, request: Struct, reply_type: type[T]) -> list[T]:
        """Return the replies of the schedulers that answer in time."""

        async def call_scheduler(scheduler: RpcClient) -> T | None:
            with suppress(ClusterUnavailableError):
                return await scheduler.call(request, reply_type, SCHEDULER_TIMEOUT_S)
            return None

        replies = await asyncio.gather(*map(call_scheduler, self.schedulers.values()))
        return [reply for reply in replies if reply is not None]

    async def create_report(self, job: JobRecord, summaries: Sequence[PartitionSummary]) -> Report:
        """Return the report without failures, omitted_inputs and steps, which are read from the logs."""
        is_running = job.state == "running"
        schedulers = await self.call_schedulers(GetStatus(job.key), SchedulerStatus) if is_running else []
        return build_report(job, summaries, schedulers)

    async def create_full_report(
        self, job: JobRecord, summaries: Sequence[PartitionSummary], steps: bool = False
    ) -> Report:
        """Return the report. It has the steps of a large job only if steps is set."""
        report = await self.create_report(job, summaries)
        report.failures = await self.read_failures(job, summaries)
        report.omitted_inputs = await self._read_omitted_inputs(job, summaries)
        report.steps = await summarize_steps(self.sink, job, summaries, steps)
        return report

    async def _read_omitted_inputs(self, job: JobRecord, summaries: Sequence[PartitionSummary]) -> dict[str, list[str]]:
        entries = {
            partition: each.omitting_entries for partition, each in enumerate(summaries) if each.omitting_entries
        }
        if not entries:
            return {}
        catalog = await JobCatalog.load(self.sink, job)
        logs = await self.sink.read_logs(job, dict.fromkeys(entries, 0))
        digests = [logs[partition][index] for partition, indices in entries.items() for index in indices]
        omitted_inputs = {}
        async for batch in iterate_batches(self.sink, digests):
            for task, inputs in batch.omitted_inputs.items():
                omitted_inputs[await catalog.get_task_id(task)] = [await catalog.get_task_id(each) for each in inputs]
        return omitted_inputs

    async def read_failures(self, job: JobRecord, summaries: Sequence[PartitionSummary]) -> list[Failure]:
        """Return the diagnoses of the job's current run."""
        start_indices = {partition: 0 for partition, summary in enumerate(summaries) if summary.failed_count}
        if not start_indices:
            return []
        catalog = await JobCatalog.load(self.sink, job)
        failures: list[TaskFailure] = []
        for partition, digests in (await self.sink.read_logs(job, start_indices)).items():
            expected_count = len(failures) + summaries[partition].failed_count
            async for batch in iterate_batches(self.sink, digests[::-1]):
                failures += batch.failures if batch.run == job.run else []
                if batch.run < job.run or len(failures) >= expected_count:
                    break
        return [
            Failure(await catalog.get_task_id(failure.task), failure.attempt, failure.worker, failure.message)
            for failure in sorted(failures, key=lambda failure: failure.task)
        ]

    async def get_cluster_status(self, ended_job_limit: int | None = DEFAULT_ENDED_JOB_LIMIT) -> ClusterStatus:
        """Return every node, every running job, and the latest ended_job_limit other jobs. Needs no majority."""
        stores, schedulers = await asyncio.gather(
            self.sink.get_store_statuses(), self.call_schedulers(GetStatus(include_workers=True), SchedulerStatus)
        )
        workers = merge_workers(schedulers)
        problems = []
        try:
            async with asyncio.timeout(None if has_majority(stores) else ELECTION_TIMEOUT_S):
                jobs = [build_report(*progress, schedulers) for progress in await self.read_jobs(ended_job_limit)]
        except (TimeoutError, ClusterUnavailableError):
            jobs = None
            problems = describe_store_outage(stores)
        if not schedulers:
            problems.append("No scheduler answers, so no task can start.")
        elif (worker_count := max(scheduler.worker_count for scheduler in schedulers)) < 2:
            problems.append(f"An attempt needs two workers, and {worker_count} respond to the schedulers.")
        elif len(domains := {worker.host for worker in workers}) == 1:
            problems.append(
                f"An audit needs a second failure domain, but every worker is in {domains.pop()!r}. "
                "Start a worker on another machine, or with another --failure-domain."
            )
        return ClusterStatus(stores, self.summarize_schedulers(schedulers), workers, jobs, problems)

    async def read_jobs(self, ended_job_limit: int | None) -> list[tuple[JobRecord, list[PartitionSummary]]]:
        async def read_job(job: JobRecord) -> tuple[JobRecord, list[PartitionSummary]] | None:
            with suppress(InvalidInputError):  # The job was deleted after it was listed.
                return await self.sink.get_job(job.id)
            return None

        jobs = await self.sink.list_jobs()
        ended_keys = set([job.key for job in reversed(jobs) if job.state != "running"][:ended_job_limit])
        selected = [job for job in jobs if job.state == "running" or job.key in ended_keys]
        return list(filter(None, await asyncio.gather(*map(read_job, selected))))

    def summarize_schedulers(self, statuses: Iterable[SchedulerStatus]) -> list[SchedulerSummary]:
        counts = {each.name: (each.worker_count, len(each.partitions), each.stale_result_count) for each in statuses}
        return [
            SchedulerSummary(name, client.address, "ready" if name in counts else "unreachable", *counts.get(name, ()))
            for name, client in self.schedulers.items()
        ]


def merge_workers(schedulers: Iterable[SchedulerStatus]) -> list[WorkerStatus]:
    """Add up the schedulers' counts for each worker, and take the most severe state that any of them reports."""
    merged: dict[str, WorkerStatus] = {}
    for scheduler in schedulers:
        for worker in scheduler.workers:
            if total := merged.get(worker.name):
                total.state = max(total.state, worker.state, key=_WORKER_STATES_BY_SEVERITY.index)
                total.assigned_count += worker.assigned_count
                total.execution_count += worker.execution_count
                total.blame_count += worker.blame_count
            else:
                merged[worker.name] = replace(worker)
    return sorted(merged.values(), key=lambda worker: (len(worker.name), worker.name))


def has_majority(stores: Sequence[StoreStatus]) -> bool:
    return 2 * sum(store.state == "ready" for store in stores) > len(stores)


def describe_store_outage(stores: Sequence[StoreStatus]) -> list[str]:
    return [
        f"No majority of the {len(stores)} stores is available, so nothing commits and no job is acknowledged.",
        *(f"{store.name} ({store.state}): {store.detail}" for store in stores if store.state != "ready"),
    ]
