"""Plain-text and JSON output. Every line passes through escape_text, because most of them hold users' text."""

import json
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, TextIO

import msgspec

from forerun.atomic import open_atomically
from forerun.client.report import Failure, Report, Rollback, StepSummary
from forerun.text import escape_text

if TYPE_CHECKING:  # `verify` does not load numpy.
    from forerun.client.groups.status import GroupStatus

MAX_PRINTED_FAILURES = 10


def print_lines(lines: Iterable[str], file: TextIO | None = None) -> None:
    print("".join(f"{escape_text(line)}\n" for line in lines), end="", file=file, flush=True)


def format_json(value: object) -> str:
    # Unlike msgspec, the standard encoder escapes the C1 control characters.
    return json.dumps(msgspec.to_builtins(value), indent=2)


def write_report(report: Report, path: Path) -> None:
    with open_atomically(path) as file:
        file.write(f"{format_json(report)}\n".encode())


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]], indent: str = "") -> Iterator[str]:
    cells = [[f"{cell:,}" if isinstance(cell, int) else escape_text(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(header, *cells, strict=True)]
    for row in [header, *cells]:
        yield indent + "  ".join(map(str.ljust, row, widths)).rstrip()


def indent_text(text: str, indent: str) -> list[str]:
    return [indent + line for line in text.expandtabs().rstrip("\n").split("\n")]


def format_rollback(rollback: Rollback) -> str:
    return (
        f"{rollback.invalidated_count:,} attempts invalidated, contained in {rollback.containment_ms:,.0f} ms "
        f"with {rollback.message_count:,} messages"
    )


def format_report(report: Report) -> Iterator[str]:
    yield f"job {report.job_id} {report.state}: {report.committed_count:,} of {report.task_count:,} tasks committed"
    if report.state == "running":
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
        yield f"  transferred: {report.transferred_bytes:,} bytes to workers"
    if report.largest_rollback.invalidated_count:
        yield f"  largest rollback: {format_rollback(report.largest_rollback)}"
    if report.input_mismatch_count:
        yield f"  ALARM: {report.input_mismatch_count:,} attempts failed the check of input digests and were redone"
    yield from (f"  {reason}" for reason in report.wait_reasons)
    yield from (
        ["  `forerun status --steps` shows time and memory by step."]
        if report.steps is None
        else _format_steps(report.steps)
    )
    if report.failed_count:
        yield f"  failures: {report.failed_count:,} failed, {report.blocked_count:,} blocked by a failed ancestor"
    yield from _format_omissions(report.omitted_inputs)
    yield from _format_failures(report.failures)


def format_usage(duration_s: float | None, cpu_s: float | None, peak_memory_mb: float | None) -> str:
    return f"used {duration_s:,.2f} s, {cpu_s:,.2f} s of CPU and at most {peak_memory_mb:,.0f} MiB of memory"


def format_group_status(status: "GroupStatus") -> Iterator[str]:
    yield (
        f"group {status.group} of job {status.job_id} {status.state}: "
        f"{status.committed_count:,} of {status.task_count:,} tasks committed"
    )
    if status.state == "waiting" and status.waiting_for:
        yield f"  It waits for {status.waiting_for_count:,} tasks, and then for their descendants:"
        rows = [(task.id, task.state, task.attempt, task.worker or "") for task in status.waiting_for]
        yield from format_table(("TASK", "STATE", "ATTEMPT", "WORKER"), rows, indent="  ")
    yield from (f"  {reason}" for reason in status.wait_reasons)
    yield from _format_failures(status.failures)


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


def _format_failures(failures: list[Failure]) -> Iterator[str]:
    for failure in failures[:MAX_PRINTED_FAILURES]:
        yield f"task {failure.id} failed (attempt {failure.attempt}, worker {failure.worker or 'none'}):"
        yield from indent_text(failure.message, "    ")
    if len(failures) > MAX_PRINTED_FAILURES:
        yield f"{len(failures) - MAX_PRINTED_FAILURES:,} more failures are in the JSON report."
