"""The details of one job, which are loaded only while a page shows that job."""

import asyncio
import math
import time
from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import replace

from forerun.client.catalog import JobCatalog
from forerun.client.monitor import ClusterMonitor
from forerun.client.report import Failure, Report, Rollback, build_report, merge_rollbacks, select_live_partitions
from forerun.dashboard.history import History, Point
from forerun.lineage.tags import TASK_BITS, TASK_MASK
from forerun.net.status import GetStatus, LevelCounts, PartitionStatus, SchedulerStatus
from forerun.sink.records import Counters, JobRecord

REFRESH_INTERVAL_S = 1.0
CATALOG_IDLE_TIMEOUT_S = 60.0
MAX_ROLLBACKS = 7
MAX_FAILURES = 5


class NamedRollback(Struct, frozen=True):
    task_id: str
    attempt: int
    reach: Rollback


class JobDetails(Struct, frozen=True):
    report: Report
    history: list[Point]
    levels: LevelCounts | None  # None if unknown: only schedulers count by level, and only while the job runs.
    rollbacks: list[NamedRollback]  # The largest first.
    failures: list[Failure]  # The first few, once the job has ended.


class JobView:
    """Queries the cluster at most once per REFRESH_INTERVAL_S, however many pages ask."""

    def __init__(self, monitor: ClusterMonitor, report: Report) -> None:
        self.submitted_at = report.submitted_at
        self._monitor = monitor
        self._job_id = report.job_id
        self._history = History()
        self._was_running = False
        self._refresh: asyncio.Task[JobDetails] | None = None
        self._refreshed_at = -math.inf
        self._complete_levels: LevelCounts | None = None  # The latest counts that covered every partition.
        self._catalog: JobCatalog | None = None
        self._task_ids: dict[int, str] = {}  # By task index, for the roots of the listed rollbacks.
        self._failures: dict[JobRecord, list[Failure]] = {}  # At most one entry.

    def record_report(self, report: Report) -> None:
        is_running = report.state == "running"
        if is_running or self._was_running:
            time_s = report.makespan_s if report.state == "succeeded" else time.time() - report.submitted_at
            counts = report.committed_count, report.unverified_count, report.running_count, report.invalidated_count
            self._history.add_point(Point(round(max(time_s, 0), 2), *counts))
        self._was_running = is_running

    def release_idle_catalog(self) -> None:
        """Free the task names if no page has asked for CATALOG_IDLE_TIMEOUT_S."""
        if time.monotonic() - self._refreshed_at > CATALOG_IDLE_TIMEOUT_S:
            self._catalog = None

    async def get_details(self) -> JobDetails:
        is_stale = time.monotonic() - self._refreshed_at >= REFRESH_INTERVAL_S
        if self._refresh is None or (is_stale and self._refresh.done()):
            self._refreshed_at = time.monotonic()
            self._refresh = asyncio.create_task(self._load_details())
        return await asyncio.shield(self._refresh)

    def close(self) -> None:
        if self._refresh:
            self._refresh.cancel()

    async def _load_details(self) -> JobDetails:
        job, summaries = await self._monitor.sink.get_job(self._job_id)
        schedulers = []
        if job.state == "running":
            schedulers = await self._monitor.call_schedulers(GetStatus(job.key, include_levels=True), SchedulerStatus)
        elif job not in self._failures:
            self._failures = {job: (await self._monitor.read_failures(job, summaries))[:MAX_FAILURES]}
        live = select_live_partitions(job, schedulers)
        counters = [live.get(partition, summary).counters for partition, summary in enumerate(summaries)]
        return JobDetails(
            report=build_report(job, summaries, schedulers),
            history=self._history.points,
            levels=self._compute_levels(job, live.values()),
            rollbacks=await self._list_rollbacks(job, counters),
            failures=self._failures.get(job, []),
        )

    def _compute_levels(self, job: JobRecord, partitions: Iterable[PartitionStatus]) -> LevelCounts | None:
        if job.state == "succeeded" and (levels := self._complete_levels):
            zeros = [0] * len(levels.total)
            return replace(levels, running=zeros, unverified=zeros, committed=levels.total)
        levels = merge_levels(partitions)
        if levels and sum(levels.total) == job.task_count:
            self._complete_levels = levels
        return levels

    async def _list_rollbacks(self, job: JobRecord, counters: list[Counters]) -> list[NamedRollback]:
        reaches = {root: reach for root, reach in merge_rollbacks(counters).items() if reach.invalidated_count}
        roots = sorted(reaches, key=lambda root: -reaches[root].invalidated_count)[:MAX_ROLLBACKS]
        self._task_ids = {root & TASK_MASK: await self._get_task_id(job, root & TASK_MASK) for root in roots}
        return [NamedRollback(self._task_ids[root & TASK_MASK], root >> TASK_BITS, reaches[root]) for root in roots]

    async def _get_task_id(self, job: JobRecord, task: int) -> str:
        if task in self._task_ids:
            return self._task_ids[task]
        self._catalog = self._catalog or await JobCatalog.load(self._monitor.sink, job)
        return await self._catalog.get_task_id(task)


def merge_levels(partitions: Iterable[PartitionStatus]) -> LevelCounts | None:
    """Add up the level counts of one job's partitions."""
    parts = [partition.levels for partition in partitions if partition.levels]
    if not parts:
        return None
    columns = zip(*((part.total, part.running, part.unverified, part.committed) for part in parts), strict=True)
    sums = ([sum(counts) for counts in zip(*column, strict=True)] for column in columns)
    return LevelCounts(parts[0].level_count, parts[0].levels_per_bin, *sums)
