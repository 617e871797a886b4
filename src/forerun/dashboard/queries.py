"""Answers the page's requests. The cluster is queried only while a page is open, and all pages share the replies."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Annotated, Any

from msgspec import Meta, Struct, json

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.index import JobIndex
from forerun.client.status.lookup import Lookup, look_up_name, search_samples
from forerun.client.status.monitor import ClusterMonitor
from forerun.client.status.report import Report
from forerun.dashboard.job_view import FailurePage, JobDetails, build_failure_page, read_details
from forerun.dashboard.query_cache import QueryCache
from forerun.sink.records import JobRecord, PartitionSummary

RECENT_JOB_COUNT = 20
MAX_OPEN_JOBS = 3  # The names of a job of 2M tasks take about 50 MB.


class Parameters(Struct, frozen=True):
    job: str = ""
    text: str = ""
    cause: str = ""
    task: str = ""
    limit: Annotated[int, Meta(ge=0)] = 0
    start: float = 0  # With end, the Unix times of the day or month that text names, in the time zone of the browser.
    end: float = 0


class EndedJobs(Struct, frozen=True):
    match_count: int
    reports: list[Report]  # The newest first.


class DashboardQueries:
    def __init__(self, monitor: ClusterMonitor) -> None:
        self._monitor = monitor
        self._cache = QueryCache()
        self._indexes: dict[tuple[int, float], JobIndex] = {}  # The least recently used first.
        self.handlers: dict[str, Callable[[Parameters], Coroutine[Any, Any, object]]] = {
            "cluster": lambda _: monitor.get_cluster_status(RECENT_JOB_COUNT),
            "ended-jobs": lambda parameters: monitor.read_unless_outage(self._list_ended_jobs(parameters)),
            "job": lambda parameters: monitor.read_unless_outage(self._read_details(parameters)),
            "failures": lambda parameters: monitor.read_unless_outage(self._read_failures(parameters)),
            "lookup": lambda parameters: monitor.read_unless_outage(self._look_up_name(parameters)),
            "samples": lambda parameters: monitor.read_unless_outage(
                search_samples(monitor, self._load_index, parameters.text)
            ),
        }

    def close(self) -> None:
        self._cache.close()

    async def run_query(self, name: str, parameters: Parameters) -> bytes:
        """Return the JSON of the handler with that name."""

        async def encode_answer() -> bytes:
            return json.encode(await self.handlers[name](parameters))

        return await self._cache.run_query((name, parameters), encode_answer)

    async def _list_ended_jobs(self, parameters: Parameters) -> EndedJobs:
        jobs = [
            job
            for job in reversed(await self._cache.run_query("jobs", self._monitor.sink.list_jobs_by_submission))
            if job.state != "running" and _is_selected(job, parameters)
        ]
        read_report = partial(self._monitor.read_ended_report, generation=await self._monitor.sink.read_generation())
        reports = await asyncio.gather(*map(read_report, jobs[: parameters.limit]))
        return EndedJobs(len(jobs), list(filter(None, reports)))

    async def _read_details(self, parameters: Parameters) -> JobDetails:
        return await read_details(self._monitor, *await self._open_job(parameters.job))

    async def _read_failures(self, parameters: Parameters) -> FailurePage:
        index, job, summaries = await self._open_job(parameters.job)
        failures = await index.read_failures(job.run, summaries)
        return build_failure_page(failures, parameters.text, parameters.cause, parameters.task, parameters.limit)

    async def _look_up_name(self, parameters: Parameters) -> Lookup:
        index, _, _ = await self._open_job(parameters.job)
        return await look_up_name(self._monitor, index, parameters.text)

    async def _open_job(self, job_id: str) -> tuple[JobIndex, JobRecord, list[PartitionSummary]]:
        job, summaries = await self._monitor.sink.get_job(job_id)
        return await self._load_index(job), job, summaries

    async def _load_index(self, job: JobRecord) -> JobIndex:
        sink, key = self._monitor.sink, (job.key, job.submitted_at)  # A restored cluster can give a key to another job.
        index = self._indexes.get(key) or JobIndex(sink, await JobCatalog.load(sink, job))
        index = await index.revalidate_cache()
        self._indexes.pop(key, None)
        self._indexes = dict([*self._indexes.items(), (key, index)][-MAX_OPEN_JOBS:])
        return index


def _is_selected(job: JobRecord, parameters: Parameters) -> bool:
    description = f"{job.id} {job.name} {job.state}".casefold()
    return parameters.text.casefold() in description or parameters.start <= job.submitted_at < parameters.end
