"""What the page shows of one job."""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.index import JobIndex
from forerun.client.status.failures import select_failures
from forerun.client.status.monitor import ClusterMonitor, NodeStatuses
from forerun.client.status.report import Failure, FailureCause, Report, Rollback, merge_rollbacks
from forerun.lineage.tags import TASK_BITS, TASK_MASK
from forerun.messages.status import GetStatus, LevelCounts, PartitionStatus
from forerun.monitoring.history import select_counters, select_live_partitions
from forerun.sink.records import JobRecord, PartitionSummary

MAX_ROLLBACKS = 7
MAX_CAUSES = 100


class NamedRollback(Struct, frozen=True):
    task_id: str
    attempt: int
    reach: Rollback


class JobDetails(Struct, frozen=True):
    report: Report
    run: int
    levels: LevelCounts | None  # Only schedulers count by level, and only while the job runs.
    rollbacks: list[NamedRollback]  # The largest first.


class FailurePage(Struct, frozen=True):
    match_count: int
    cause_count: int
    causes: list[FailureCause]  # The first MAX_CAUSES among the matches.
    row_count: int  # The matches that have the selected cause.
    rows: list[Failure]  # The first of those, without their messages.
    selected: Failure | None


async def read_details(
    monitor: ClusterMonitor, index: JobIndex, job: JobRecord, summaries: Sequence[PartitionSummary]
) -> JobDetails:
    nodes = NodeStatuses([], [])
    if job.state == "running":
        await index.catalog.add_appends(job)
        level_count = max(manifest.level_count for manifest in index.catalog.manifests)
        nodes = await monitor.query_nodes(GetStatus(job.key, level_count=level_count))
    live = select_live_partitions(job, nodes.schedulers)
    reaches = merge_rollbacks(select_counters(summaries, live))
    rollbacks = [
        NamedRollback(await index.catalog.get_task_id(root & TASK_MASK), root >> TASK_BITS, reach)
        for root, reach in sorted(reaches.items(), key=lambda item: -item[1].invalidated_count)[:MAX_ROLLBACKS]
        if reach.invalidated_count
    ]
    report = await monitor.create_progress_report(job, summaries, nodes)
    report.skipped_groups = await index.catalog.list_skipped_groups(summaries)
    if levels := _merge_levels(live.values()):
        levels = await _add_dormant_levels(levels, index.catalog, {*range(len(summaries))} - live.keys(), summaries)
    return JobDetails(report, job.run, levels, rollbacks)


async def _add_dormant_levels(
    levels: LevelCounts, catalog: JobCatalog, unreported: set[int], summaries: Sequence[PartitionSummary]
) -> LevelCounts:
    """No scheduler counts the tasks of a finished append that it has not loaded."""
    finished = [each for each in unreported if summaries[each].committed_count == len(catalog.get_task_range(each))]
    if not finished:
        return levels
    bins = np.concatenate(await catalog.load_levels(finished)) // levels.levels_per_bin
    counts = np.bincount(bins, minlength=len(levels.total))
    return replace(levels, total=(counts + levels.total).tolist(), committed=(counts + levels.committed).tolist())


def build_failure_page(failures: dict[int, Failure], text: str, cause: str, task_id: str, limit: int) -> FailurePage:
    """Rows are in the order of failure, so that a new one moves no other. An empty cause selects all."""
    matches = select_failures(failures.values(), text)
    rows = sorted((each for each in matches.failures if cause in ("", each.cause)), key=lambda each: each.failed_at)
    return FailurePage(
        match_count=len(matches.failures),
        cause_count=len(matches.causes),
        causes=matches.causes[:MAX_CAUSES],
        row_count=len(rows),
        rows=[replace(row, message="") for row in rows[:limit]],
        selected=next((row for row in rows if row.id == task_id), rows[0] if rows else None),
    )


def _merge_levels(partitions: Iterable[PartitionStatus]) -> LevelCounts | None:
    parts = [partition.levels for partition in partitions if partition.levels]
    if not parts:
        return None
    columns = list(zip(*map(astuple, parts), strict=True))[2:]
    sums = ([sum(counts) for counts in zip(*column, strict=True)] for column in columns)
    return LevelCounts(parts[0].level_count, parts[0].levels_per_bin, *sums)
