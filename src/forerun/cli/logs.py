"""forerun logs."""

from collections.abc import Iterator

from forerun.cli.options import ClusterOption, JobIdArgument, JsonOption, TaskIdArgument
from forerun.cli.output import format_usage, indent_text, print_value
from forerun.client.api import Client
from forerun.client.status.task_logs import TaskLogs


def show_logs(
    job_id: JobIdArgument, task_id: TaskIdArgument, cluster: ClusterOption, as_json: JsonOption = False
) -> None:
    """Show the end of stdout and stderr of a verified, committed or failed task."""
    with Client(cluster) as client:
        logs = client.get_logs(job_id, task_id)
    print_value(logs, _format_logs, as_json)


def _format_logs(logs: TaskLogs) -> Iterator[str]:
    yield f"task {logs.id}: {logs.state} (attempt {logs.attempt}, worker {logs.worker or 'none'})"
    if logs.duration_s is None:
        yield from indent_text(logs.message or "No execution of a command was recorded.", "  ")
        return
    if logs.message:
        yield from indent_text(logs.message, "  ")[:1]
    yield f"  {format_usage(logs.duration_s, logs.cpu_s, logs.peak_memory_mb)}"
    for name, text in (("stdout", logs.stdout), ("stderr", logs.stderr)):
        yield from [f"end of {name}:", *indent_text(text, "")] if text else [f"{name} is empty"]
