"""Reads a job's logs, and renders the sections of its page."""

from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from importlib.resources import files
from itertools import count

import numpy as np

from forerun.client.reading.catalog import JobCatalog
from forerun.client.report_page import charts
from forerun.client.report_page.charts import format_seconds, format_text, render_table
from forerun.client.status.measurements import Measurements, read_measurements
from forerun.client.status.monitor import ClusterMonitor
from forerun.client.status.notices import rank_node_name
from forerun.client.status.report import Distribution, Report, StepSummary, merge_rollbacks
from forerun.client.status.steps import compute_distribution, summarize_steps
from forerun.job.arrays import Array
from forerun.lineage.tags import TASK_BITS, TASK_MASK
from forerun.sink.records import JobRecord

MAX_LISTED_COUNT = 20
_CONTENT_POLICY = "default-src 'none'; img-src data:; style-src 'unsafe-inline'"


class _TimeAxis:
    """From the submission to the latest event. Other machines' clocks have dated the events, so times are clipped."""

    def __init__(self, report: Report, measurements: Measurements) -> None:
        self.start = report.submitted_at
        end = max(measurements.tasks["committed_at"].max(initial=0), report.timeline[-1].time)
        self.duration_s = max(float(end) - self.start, 0.001)

    def convert_to_bins(self, times: Array) -> Array:
        return np.clip((times - self.start) / self.duration_s, 0, 1) * charts.BIN_COUNT

    def format_time(self, time: float) -> str:
        return format_seconds(max(time - self.start, 0))


async def render_page(monitor: ClusterMonitor, job_id: str) -> str:
    job, summaries = await monitor.sink.get_job(job_id)
    report, catalog = await monitor.create_full_report(job, summaries, False), await JobCatalog.load(monitor.sink, job)
    measurements = await read_measurements(monitor.sink, catalog, range(job.partition_count))
    reaches = merge_rollbacks([each.counters for each in summaries])
    rollbacks = [
        (await catalog.get_task_id(root & TASK_MASK), root >> TASK_BITS, each.invalidated_count, each.containment_ms)
        for root, each in sorted(reaches.items(), key=lambda item: -item[1].invalidated_count)[:MAX_LISTED_COUNT]
    ]
    axis = _TimeAxis(report, measurements)
    sections = [
        *_render_summary(report, axis),
        *_render_timelines(measurements, axis),
        *_render_steps(await summarize_steps(catalog, measurements)),
        *_render_rollbacks(report, rollbacks, axis),
        *_render_releases(await _read_release_times(catalog, job, measurements), axis),
    ]
    style = files(__package__).joinpath("style.css").read_text()
    return (
        f'<!doctype html><html lang="en"><meta charset="utf-8"><title>{format_text(job.name)}</title>'
        f'<meta http-equiv="Content-Security-Policy" content="{_CONTENT_POLICY}">'
        f'<meta name="viewport" content="width=device-width"><style>{style}</style>{"".join(sections)}</html>\n'
    )


async def _read_release_times(catalog: JobCatalog, job: JobRecord, measurements: Measurements) -> dict[str, float]:
    """Return when each group was both committed and complete, which is infinite unless it is released."""
    numbers = defaultdict[str | None, int](count().__next__)
    names = await catalog.load_partition_names(range(job.partition_count))
    groups = np.fromiter(map(numbers.__getitem__, names.groups.tolist()), np.intp)
    committed_at, times = measurements.tasks["committed_at"], np.zeros(len(numbers))
    np.maximum.at(times, groups, np.where(committed_at > 0, committed_at, np.inf))
    closed_at = next((action.time for action in job.actions if action.kind == "close"), np.inf)
    completed_at = {name: closed_at for each in catalog.manifests for name in each.open_groups}
    for manifest in reversed(catalog.manifests):
        completed_at |= dict.fromkeys(manifest.complete_groups, manifest.input_time)
    pairs = zip(numbers, times.tolist(), strict=True)
    return {name: max(time, completed_at.get(name, 0)) for name, time in pairs if name is not None}


def _render_summary(report: Report, axis: _TimeAxis) -> Iterator[str]:
    submitted_at = datetime.fromtimestamp(report.submitted_at).astimezone().isoformat(" ", "seconds")
    yield f"<h1>{format_text(report.name)}: {report.state}</h1>"
    yield f"<p>Job {format_text(report.job_id)}, submitted at {submitted_at}. Times below count from then.</p>"
    counts = {
        "Duration": format_seconds(axis.duration_s),
        "Tasks": report.task_count,
        "Committed": report.committed_count,
        "Reused": report.reused_count,
        "Skipped": report.skipped_count,
        "Failed": report.failed_count,
        "Blocked": report.blocked_count,
        "Executions": report.execution_count,
    }
    yield render_table(list(counts), [list(counts.values())])
    causes = [(each.task_count, ", ".join(each.steps), each.cause) for each in report.failure_causes]
    yield render_table(("Failed tasks", "Steps", "Cause (not verified)"), causes)
    incidents = [
        (axis.format_time(each.started_at or 0), axis.format_time(each.ended_at) if each.ended_at else "", each.text)
        for each in report.incidents
    ]
    yield render_table(("From", "Until", "Incident"), incidents)


def _render_timelines(measurements: Measurements, axis: _TimeAxis) -> Iterator[str]:
    tasks = measurements.tasks
    if has_start_times := len(indices := np.flatnonzero(tasks["started_at"])) > 0:
        unit, description = "running", "The primary executions of the committed commands, without reused ones."
    else:
        indices = np.flatnonzero(tasks["committed_at"])
        unit, description = "commits", "The commits of the tasks. Only commands record when they ran."

    def compute_row(selected: Array) -> Array:
        if not has_start_times:
            return charts.count_events(axis.convert_to_bins(tasks["committed_at"][selected]))
        starts = tasks["started_at"][selected]
        return charts.integrate_intervals(*map(axis.convert_to_bins, (starts, starts + tasks["duration_s"][selected])))

    by_step = {name: compute_row(selected) for name, selected in measurements.group_by_step(indices).items()}
    yield f"<h2>Timeline by step</h2><p>{description} Each row has its own scale.</p>"
    yield charts.render_heat_map(by_step, unit, axis.duration_s, is_scale_shared=False)
    by_worker = measurements.group_by_worker(indices)
    rows = {name: compute_row(by_worker[name]) for name in sorted(by_worker, key=rank_node_name)}
    yield "<h2>Timeline by worker</h2><p>The same tasks, on one scale.</p>"
    yield charts.render_heat_map(rows, unit, axis.duration_s, is_scale_shared=True)


def _render_steps(steps: list[StepSummary]) -> Iterator[str]:
    def format_times(times: Distribution) -> str:
        return " / ".join(map(format_seconds, (times.p50, times.p99, times.max)))

    def format_memory(peaks: Distribution) -> str:
        return f"{peaks.p50:,.0f} / {peaks.p99:,.0f} / {peaks.max:,.0f}"

    rows = [
        (
            *(each.step, each.task_count, format_times(each.duration_s), format_times(each.cpu_s), each.cpus),
            *(format_memory(each.peak_memory_mb), each.memory_mb or "", each.largest_task),
        )
        for each in steps
    ]
    description = "Median / 99th percentile / maximum." if rows else "No command has committed."
    yield f"<h2>Time and memory by step</h2><p>{description}</p>"
    yield render_table(("Step", "Tasks", "Duration", "CPU time", "cpus", "Peak MiB", "memory_mb", "Most memory"), rows)


def _render_rollbacks(report: Report, largest: list[tuple[str, int, int, float]], axis: _TimeAxis) -> Iterator[str]:
    yield (
        f"<h2>Rollbacks</h2><p>Failed audits: {report.audit_failure_count:,}. "
        f"Descendants rolled back: {report.invalidated_count:,}.</p>"
    )
    if report.invalidated_count:
        times, totals = np.array([(point.time, point.invalidated_count) for point in report.timeline]).T
        counts = charts.count_events(axis.convert_to_bins(times), np.diff(np.maximum.accumulate(totals), prepend=0))
        yield charts.render_bars("Descendants rolled back", counts, axis.duration_s)
    rows = [(*fields, format_seconds(containment_ms / 1000)) for *fields, containment_ms in largest]
    yield render_table(("Largest rollbacks", "Attempt", "Descendants", "Contained in"), rows)


def _render_releases(times: dict[str, float], axis: _TimeAxis) -> Iterator[str]:
    released = np.array([time for time in times.values() if time < np.inf])
    yield f"<h2>Released samples</h2><p>{len(released):,} of {len(times):,} groups are released."
    if len(released):
        delays = compute_distribution(np.maximum(released - axis.start, 0))
        yield f" Half of those were by {format_seconds(delays.p50)}, and 99% by {format_seconds(delays.p99)}.</p>"
        yield charts.render_bars(
            "Released", charts.count_events(axis.convert_to_bins(released)).cumsum(), axis.duration_s
        )
    latest = sorted(times.items(), key=lambda item: -item[1])[:MAX_LISTED_COUNT]
    rows = [(name, axis.format_time(time) if time < np.inf else "not released") for name, time in latest]
    yield render_table(("Latest groups", "Released at"), rows)
