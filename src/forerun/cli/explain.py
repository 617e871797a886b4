"""forerun explain."""

from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Annotated

import typer

from forerun.cli.options import ClusterOption, JobIdArgument, JsonOption
from forerun.cli.output import format_json, format_table, indent_text, print_lines
from forerun.client.api import Client
from forerun.client.explain import Explanation

MAX_LISTED_TASKS = 50


def explain_task(
    job_id: JobIdArgument,
    task_id: Annotated[str, typer.Argument(metavar="TASK_ID")],
    cluster: ClusterOption,
    as_json: JsonOption = False,
) -> None:
    """Show a task's inputs, attempts, worker and auditor, and what its release waits for."""
    with Client(cluster) as client:
        explanation = client.explain_task(job_id, task_id)
    print_lines(format_json(explanation).split("\n") if as_json else _format_explanation(explanation))


def _format_explanation(explanation: Explanation) -> Iterator[str]:
    task = explanation.task
    yield f"task {task.id}: {task.state}"
    if task.attempt:
        yield f"  attempt {task.attempt}: worker {task.worker or '-'}, auditor {task.auditor or '-'}"
    if task.worker_domain:
        yield f"  failure domains: {task.worker_domain}, {task.auditor_domain}"
    if task.committed_at is not None:
        yield f"  digest {task.digest}"
        yield f"  committed at {datetime.fromtimestamp(task.committed_at).astimezone().isoformat(' ', 'milliseconds')}"
    yield from (f"  {reason}" for reason in explanation.wait_reasons)
    if explanation.history:
        yield "failed attempts:"
        yield from indent_text("\n".join(explanation.history), "  ")
    yield f"inputs: {len(explanation.inputs):,}"
    uncommitted_first = sorted(explanation.inputs, key=lambda status: status.state == "committed")
    yield from _format_first_rows(
        ("TASK", "STATE", "ATTEMPT", "DIGEST"),
        [(status.id, status.state, status.attempt, status.digest or "") for status in uncommitted_first],
    )
    if explanation.record:
        bound = "at least " if explanation.record_truncated else ""
        yield f"unverified results in its record: {bound}{len(explanation.record):,}"
        yield from _format_first_rows(
            ("TASK", "ATTEMPT", "AUDIT"),
            [(each.id, each.attempt, "passed" if each.audited else "pending") for each in explanation.record],
        )


def _format_first_rows(header: Sequence[str], rows: Sequence[Sequence[object]]) -> Iterator[str]:
    if rows:
        yield from format_table(header, rows[:MAX_LISTED_TASKS], indent="  ")
    if len(rows) > MAX_LISTED_TASKS:
        yield f"  {len(rows) - MAX_LISTED_TASKS:,} more; --json lists them"
