"""A job's report and a group's status as text."""

import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from forerun.atomic import open_atomically
from forerun.cli.output import format_duration, format_json, format_table, format_time, format_time_left, indent_text
from forerun.client.groups.status import GroupStatus
from forerun.client.status.explain import TaskStatus
from forerun.client.status.notices import MAX_NAMED_NODES, Notice
from forerun.client.status.report import Failure, FailureCause, Report, Rollback, StepSummary
from forerun.text import format_bytes, format_quantity, join_names

MAX_PRINTED_FAILURES = 10
MAX_PRINTED_INCIDENTS = 20


def write_report(report: Report, path: Path) -> None:
    with open_atomically(path) as file:
        file.write(f"{format_json(report)}\n".encode())


def format_rollback(rollback: Rollback) -> str:
    if rollback.unacknowledged_count:
        outcome = f"{rollback.unacknowledged_count:,} of {rollback.message_count:,} messages not acknowledged"
    else:
        outcome = f"contained in {rollback.containment_ms:,.0f} ms with {rollback.message_count:,} messages"
    return f"{rollback.invalidated_count:,} attempts invalidated, {outcome}"


def format_report(report: Report, show_all: bool = False) -> Iterator[str]:
    yield f"job {report.job_id} {report.state}: {report.committed_count:,} of {report.task_count:,} tasks committed"
    if report.actions:
        yield "  actions: " + ", ".join(
            f"{each.kind} by {each.user} at {format_time(each.time)}" for each in report.actions
        )
    if report.is_open:
        activity = "its tasks so far have ended" if report.is_idle else "the figures cover its tasks so far"
        yield f"  open: {format_quantity(report.append_count, 'append')}; {activity}. `forerun close` lets it end."
    if report.has_expired_files:
        yield "  files: deleted; the ledger is kept"
    if report.verified_count:
        yield f"  verified: {report.verified_count:,} more tasks, which are not committed"
    if report.group_count:
        yield f"  samples: {report.released_group_count:,} of {report.group_count:,} released"
    if report.skipped_count:
        names = report.skipped_groups
        samples = f", in {format_quantity(len(names), 'sample')}: {join_names(names)}" if names else ""
        yield f"  skipped: {format_quantity(report.skipped_count, 'task')}{samples}"
    if report.state == "running":
        end = "" if report.remaining_s is None else f", at about {format_time(time.time() + report.remaining_s)}"
        time_left = format_time_left(report.remaining_s, report.is_remaining_uncertain)
        yield f"  progress: {report.committed_percent}%, ETA {time_left}{end}"
        yield (
            f"  in progress: {report.running_count:,} running, {report.unverified_count:,} unverified, "
            f"{report.ready_count:,} ready, {report.throttled_count:,} throttled"
        )
    yield f"  time: {report.submit_s:.2f} s to submit, {report.makespan_s:.2f} s until the last commit"
    yield (
        f"  work: {report.execution_count:,} executions, {report.audit_failure_count:,} failed audits, "
        f"{report.invalidated_count:,} attempts rolled back, {report.stale_result_count:,} stale results refused"
    )
    if report.reused_count:
        yield f"  reused: {report.reused_count:,} results of earlier jobs"
    if report.transferred_bytes:
        yield f"  transferred: {format_bytes(report.transferred_bytes)} to workers"
    if report.cut_bytes:
        yield f"  durable intermediates: {format_bytes(report.cut_bytes)} copied to the stores"
    if report.largest_rollback.invalidated_count:
        yield f"  largest rollback: {format_rollback(report.largest_rollback)}"
    if report.input_mismatch_count:
        yield f"  ALARM: {report.input_mismatch_count:,} attempts failed the check of input digests and were redone"
    for step in report.unreproducible_steps:
        yield (
            f"  warning: step {step!r} passes its audits only after mismatches, so its outputs are not reproducible. "
            "See docs/reproducible-outputs.md."
        )
    yield from (
        ["  `forerun status --steps` shows time and memory by step."]
        if report.steps is None
        else _format_steps(report.steps)
    )
    # A terminal shows the end of a long report.
    yield from (f"  {line}" for line in (*format_turnover(report), *format_disagreements(report), *report.wait_reasons))
    yield from _format_incidents(report, show_all)
    if report.failed_count:
        yield f"  failures: {report.failed_count:,} failed, {report.blocked_count:,} blocked by a failed ancestor"
        yield from format_causes(report.failure_causes)
        if 0 < len(report.failures) < report.failed_count:
            yield f"    These are the causes of the first {len(report.failures):,} failures."
    yield from _format_omissions(report.omitted_inputs)
    yield from format_failures(report.failures)


def format_disagreements(report: Report) -> Iterator[str]:
    for step in report.disagreeing_steps:
        yield (
            f"WARNING: step {step!r} has failed every audit so far: its two executions give different outputs. "
            "See docs/reproducible-outputs.md."
        )


def format_turnover(report: Report) -> Iterator[str]:
    if report.departure_count or report.recomputed_count or report.checkpointed_bytes:
        yield (
            f"turnover: {format_quantity(report.departure_count, 'worker')} departed, "
            f"{format_quantity(report.recomputed_count, 'lost output')} recomputed, "
            f"{format_quantity(report.revoked_count, 'verified attempt')} revoked, "
            f"{report.checkpointed_bytes:,} bytes checkpointed"
        )
    if names := report.awaited_workers:
        yield f"waiting for {format_quantity(len(names), 'absent worker')}: {join_names(names)}"


def format_group_status(status: GroupStatus) -> Iterator[str]:
    yield (
        f"group {status.group} of job {status.job_id} {status.state}: "
        f"{status.committed_count:,} of {status.task_count:,} tasks committed"
    )
    if status.state == "waiting":
        yield from format_awaited_tasks(status.waiting_for, status.waiting_for_count)
    yield from (f"  {reason}" for reason in status.wait_reasons)
    yield from format_failures(status.failures)


def _format_steps(steps: list[StepSummary]) -> Iterator[str]:
    rows = [
        (
            *(step.step, step.task_count, f"{step.duration_s.p50:,.1f} / {step.duration_s.max:,.1f}"),
            *(f"{step.cpu_s.p50:,.1f} / {step.cpu_s.max:,.1f}", step.cpus),
            *(f"{step.peak_memory_mb.p50:,.0f} / {step.peak_memory_mb.max:,.0f}", step.memory_mb or "-"),
        )
        for step in steps
    ]
    if rows:
        yield "  steps (median / maximum):"
        header = ("STEP", "TASKS", "DURATION_S", "CPU_S", "CPUS", "PEAK_MEMORY_MB", "MEMORY_MB")
        yield from format_table(header, rows, indent="    ")


def _format_omissions(omitted_inputs: dict[str, list[str]]) -> Iterator[str]:
    for task_id, inputs in list(omitted_inputs.items())[:MAX_PRINTED_FAILURES]:
        remainder = f" and {len(inputs) - MAX_PRINTED_FAILURES:,} more" if len(inputs) > MAX_PRINTED_FAILURES else ""
        yield f"task {task_id} ran without {', '.join(inputs[:MAX_PRINTED_FAILURES])}{remainder}"
    if len(omitted_inputs) > MAX_PRINTED_FAILURES:
        yield f"{len(omitted_inputs) - MAX_PRINTED_FAILURES:,} more tasks with omitted inputs are in the JSON report."


def format_awaited_tasks(tasks: list[TaskStatus], total_count: int) -> Iterator[str]:
    if tasks:
        yield f"  It waits for {format_quantity(total_count, 'task')}, and then for the descendants:"
        rows = [(task.id, task.state, task.attempt, task.worker or "") for task in tasks]
        yield from format_table(("TASK", "STATE", "ATTEMPT", "WORKER"), rows, indent="  ")


def format_notice(notice: Notice, show_all: bool = False) -> str:
    since = "" if notice.started_at is None else f" (since {format_time(notice.started_at)})"
    return f"WARNING: {notice.text}{since}{_format_all_nodes(notice) * show_all}"


def _format_all_nodes(notice: Notice) -> str:
    return f"; all of them: {', '.join(notice.nodes)}" * (len(notice.nodes) > MAX_NAMED_NODES)


def _format_incidents(report: Report, show_all: bool) -> Iterator[str]:
    ongoing = [each for each in report.incidents if each.ended_at is None and report.state == "running"]
    rows = [
        (
            format_time(each.started_at or 0),
            "to the end" if each.ended_at is None else format_duration(each.ended_at - (each.started_at or 0)),
            each.text + _format_all_nodes(each) * show_all,
        )
        for each in report.incidents
        if each.ended_at is not None or report.state != "running"
    ]
    if rows:
        is_cut = len(rows) > MAX_PRINTED_INCIDENTS and not show_all
        yield f"  the last of {len(rows):,} incidents (`forerun status --all` lists all):" if is_cut else "  incidents:"
        yield from format_table(("START", "DURATION", "INCIDENT"), rows[-MAX_PRINTED_INCIDENTS * is_cut :], "    ")
    if report.dropped_incident_count:
        yield f"    {report.dropped_incident_count:,} shorter incidents were not kept."
    yield from (f"  {format_notice(notice, show_all)}" for notice in ongoing)


def format_causes(causes: list[FailureCause], limit: int | None = MAX_PRINTED_FAILURES) -> Iterator[str]:
    if rows := [(each.task_count, ", ".join(each.steps), each.cause) for each in causes[:limit]]:
        yield from format_table(("TASKS", "STEPS", "CAUSE"), rows, indent="    ")
    if len(causes) > len(rows):
        yield f"    {len(causes) - len(rows):,} more causes"


def format_failures(failures: list[Failure], limit: int | None = MAX_PRINTED_FAILURES) -> Iterator[str]:
    """Above limit, print only the first failure of each cause."""
    printed = failures
    if limit is not None and len(failures) > limit:
        examples = {failure.cause: failure for failure in reversed(failures)}
        printed = [examples[cause] for cause, _ in Counter(each.cause for each in failures).most_common(limit)]
    for failure in printed:
        yield f"task {failure.id} failed (attempt {failure.attempt}, worker {failure.worker or 'none'}):"
        yield from indent_text(failure.message, "    ")
    if len(failures) > len(printed):
        yield "These are examples of the causes. `forerun status JOB_ID --failures` prints every failure."
