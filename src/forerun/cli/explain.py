"""forerun explain."""

from collections.abc import Iterator, Sequence
from datetime import datetime

from forerun.cli.options import ClusterOption, JobIdArgument, JsonOption, TaskIdArgument
from forerun.cli.output import format_table, format_usage, indent_text, print_value
from forerun.client.api import Client
from forerun.client.export.ledger import Tools
from forerun.client.status.explain import Explanation

MAX_LISTED_TASKS = 50


def explain_task(
    job_id: JobIdArgument,
    task_id: TaskIdArgument,
    cluster: ClusterOption,
    as_json: JsonOption = False,
) -> None:
    """Show a task's command, files, tools, inputs, worker and auditor, and what its release waits for."""
    with Client(cluster) as client:
        explanation = client.explain_task(job_id, task_id)
    print_value(explanation, _format_explanation, as_json)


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
    if explanation.reused_from:
        yield f"  reused from job {explanation.reused_from}"
    if explanation.duration_s is not None:
        yield f"  {format_usage(explanation.duration_s, explanation.cpu_s, explanation.peak_memory_mb)}"
    yield from (f"  {reason}" for reason in explanation.wait_reasons)
    if explanation.failed_ancestors:
        yield f"failed ancestors: {len(explanation.failed_ancestors):,}"
        yield from _format_first_rows(("TASK",), [(task_id,) for task_id in explanation.failed_ancestors])
    if explanation.history:
        yield "failed attempts:"
        yield from indent_text("\n".join(explanation.history), "  ")
    yield from _format_definition(explanation)
    omitted = set(explanation.omitted_inputs or ())
    yield f"inputs: {len(explanation.inputs):,}" + (f", of which {len(omitted):,} omitted" if omitted else "")
    uncommitted_first = sorted(explanation.inputs, key=lambda status: status.state == "committed")
    yield from _format_first_rows(
        ("TASK", "STATE", "ATTEMPT", "DIGEST"),
        [
            (status.id, "omitted" if status.id in omitted else status.state, status.attempt, status.digest or "")
            for status in uncommitted_first
        ],
    )
    if explanation.record:
        bound = "at least " if explanation.record_truncated else ""
        yield f"unverified results in its record: {bound}{len(explanation.record):,}"
        yield from _format_first_rows(
            ("TASK", "ATTEMPT", "AUDIT"),
            [(each.id, each.attempt, "passed" if each.audited else "pending") for each in explanation.record],
        )


def _format_definition(explanation: Explanation) -> Iterator[str]:
    if explanation.command is None:
        return
    yield "command:"
    yield from indent_text(explanation.command.lstrip("\n"), "  ")
    if explanation.tools and (lines := list(_format_tools(explanation.tools))):
        yield from ["tools:", *lines]
    if sources := explanation.external_files:
        yield f"external files: {len(sources):,}"
        rows = [(name, source.path or "", source.digest or "not verified yet") for name, source in sources.items()]
        yield from _format_first_rows(("NAME", "PATH", "DIGEST"), rows)
    if explanation.files:
        yield f"output files: {len(explanation.files):,}"
        yield from _format_first_rows(("PATH", "DIGEST"), list(explanation.files.items()))


def _format_tools(tools: Tools) -> Iterator[str]:
    if tools.image:
        yield f"  image {tools.image} {tools.image_tag or ''}".rstrip()
    if tools.host_programs:
        yield f"  host programs {tools.host_programs}"
    yield from (f"  program {program.describe_version()}" for program in tools.programs.values())
    yield from (f"  mount {path} {fingerprint}".rstrip() for path, fingerprint in tools.mounts.items())
    yield from (f"  the audit saw {name} as {version}" for name, version in tools.audit_trees.items())
    yield from (f"  large files of mount {path} {version}" for path, version in tools.large_files.items())
    if tools.environment:
        yield f"  environment variables {', '.join(tools.environment)}"
    if tools.filters:
        yield f"  filters {', '.join(f'{name} {version}' for name, version in tools.filters.items())}"
    if not tools.confined:
        yield "  not confined"


def _format_first_rows(header: Sequence[str], rows: Sequence[Sequence[object]]) -> Iterator[str]:
    if rows:
        yield from format_table(header, rows[:MAX_LISTED_TASKS], indent="  ")
    if len(rows) > MAX_LISTED_TASKS:
        yield f"  {len(rows) - MAX_LISTED_TASKS:,} more; --json lists them"
