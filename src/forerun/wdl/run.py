"""The entry point: runs a workflow on a cluster and writes its outputs."""

import json
import os
import re
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from WDL import Error, Value

from forerun.atomic import open_atomically
from forerun.client.api import Client, StrPath, start_local_cluster
from forerun.client.status.report import Report
from forerun.cluster.options import ClusterOptions
from forerun.cluster.state import STATE_FILE_NAME, read_state
from forerun.errors import ForerunError, InvalidInputError
from forerun.job.format.schema import Order
from forerun.paths import parse_local_path
from forerun.wdl.calls import CallOptions
from forerun.wdl.document import Invocation, describe_error
from forerun.wdl.expansion import Expansion
from forerun.wdl.exports import archive_job, replace_export
from forerun.wdl.files import JobResults, RunFiles
from forerun.wdl.images import ImageTable
from forerun.wdl.jobs import WorkflowJob, list_readable_jobs
from forerun.wdl.manifests import rewrite_references
from forerun.wdl.paths import CallOutput, parse_output_path, resolve_aliases
from forerun.wdl.planner import PLACEHOLDER_STEP, JobPlanner
from forerun.wdl.preview import Preview
from forerun.wdl.run_directory import compute_input_digest, open_run_directory
from forerun.wdl.runtime import parse_filter_option
from forerun.wdl.values import PathValue, iterate_paths, require_value
from forerun.worker.command.failure import format_failure

LOCAL_WORKER_COUNT = 2  # The fewest that can audit, so that each is as large as possible.
MAX_REPORTED_ERRORS = 10

_NETWORK_ERROR = re.compile(
    "network is unreachable|resolve host|name resolution|name or service not known|bad address '|failed to connect"
    "|connection refused|unknownhostexception|failure resolving|dial (tcp|udp)",
    re.IGNORECASE,
)


@dataclass(frozen=True)
class WdlResult:
    outputs: dict[str, Any]  # As JSON, by qualified name. A file is an absolute path.
    directory: Path
    job_ids: list[str]  # One, unless the workflow has no call.


def run_wdl(
    path: StrPath,
    inputs: Mapping[str, Any] | None = None,
    directory: StrPath = ".",
    *,
    client: Client | None = None,
    task: str | None = None,
    images: bool = True,
    in_place: bool = False,
    allowed_paths: Sequence[StrPath] = (),
    postprocess: Mapping[str, str] | None = None,
    reuse: str | Sequence[str] = (),
    priority: int = 0,
    order: Order | None = None,
    on_progress: Callable[[Report], object] | None = None,
    normalize: str | Sequence[str] = (),
) -> WdlResult:
    """Run the workflow or the lone task in the WDL file at path, in a new directory under directory.

    Without client, it starts a local cluster. Raises InvalidInputError if nothing was run, and ForerunError if a call
    or an expression failed. Repeating a failed or interrupted call continues its run.
    """
    invocation = Invocation(parse_local_path("path", path), inputs or {}, task)
    directory = parse_local_path("directory", directory)
    invocation.host_paths.allow_paths(allowed_paths)
    reuse = [reuse] if isinstance(reuse, str) else reuse
    if reuse and not client:
        raise InvalidInputError(f"reuse={list(reuse)} needs the cluster that holds those jobs")
    if unknown_names := sorted(set(postprocess or ()) - invocation.task_names):
        raise InvalidInputError(f"postprocess names {unknown_names}, but the tasks are {sorted(invocation.task_names)}")
    name = invocation.target.name
    key = [os.path.abspath(path), name, invocation.input_data]
    local_size = ClusterOptions(workers=LOCAL_WORKER_COUNT).resolve_defaults()
    input_paths = [each.value for value in invocation.inputs.values() for each in iterate_paths(value)]
    input_digest = compute_input_digest(invocation.host_paths, input_paths, in_place)
    is_local = client is None
    with (
        open_run_directory(directory.resolve(), name, key, input_digest, invocation.host_paths.objects) as run,
        ExitStack() as stack,
    ):
        if (run.cluster_path / STATE_FILE_NAME).exists():  # An existing cluster keeps its size.
            local_size = read_state(run.cluster_path).size
        image_table = ImageTable(run.path / "images.json", keeps_pins=bool(run.interrupted_job_id))
        options = CallOptions(
            fetch_image=image_table.resolve_image if images else None,
            postprocess=postprocess or {},
            normalize=parse_filter_option(normalize),
            max_size=None if client else (local_size.slots, local_size.memory_mb),
            in_place_paths=lambda file: in_place and not file.startswith(f"{run.path}/"),
        )
        job = WorkflowJob(invocation, options, run, order)
        if job.planner.expansion.errors:
            raise InvalidInputError(_format_errors(job.planner.expansion.errors))
        if not job.planner.expansion.is_complete:
            files = RunFiles(run.path / "files", invocation.host_paths, JobResults())
            references = Preview(invocation.target, invocation.inputs, files).image_references
            if images:
                image_table.pin_images(sorted(references))
        if job.planner.expansion.open_nodes or job.planner.expansion.unverified_groups:
            job.record_files(in_place)
        errors = []
        if job.planner.expansion.lines:
            client = client or stack.enter_context(start_local_cluster(run.cluster_path, workers=LOCAL_WORKER_COUNT))
            report = job.run_job(client, reuse, priority, on_progress)
            errors = job.errors + _list_failures(report, job.planner)
            replace_export(client, job.job_id, run.path)
            other_ids = [each for each in run.unexported_job_ids if is_local and each != job.job_id]
            for job_id in (archived_ids := list_readable_jobs(client, other_ids)):
                archive_job(client, job_id, run.locate_job(job_id))
            run.record_exports([job.job_id, *archived_ids])
        expansion, job_ids = job.planner.expansion, [job.job_id] * bool(job.job_id)
        if not (errors := errors + expansion.errors) and (not expansion.is_complete or job.planner.plan_append().lines):
            errors = [f"the job {job.job_id!r} was closed before it had every call"]
        if errors:
            run.record_failure()
            raise ForerunError(
                f"{_format_errors(errors)}\nThe finished outputs are in {str(run.path)!r}. Repeat to continue."
            )
        try:
            outputs = _export_outputs(expansion, name, run.path)
        except Error.RuntimeError as error:
            run.record_failure()
            raise ForerunError(f"{describe_error(error)}\nThe finished outputs are in {str(run.path)!r}.") from None
        for file_name, data in ("values", expansion.evaluator.files.list_source_digests()), ("outputs", outputs):
            with open_atomically(run.path / f"{file_name}.json") as file:
                file.write(json.dumps(data, indent=2).encode())
        stack.close()
        run.end_run(deletes_cluster=is_local and bool(job_ids))
    return WdlResult(outputs, run.path, job_ids)


def _export_outputs(expansion: Expansion, namespace: str, directory: Path) -> dict[str, Any]:
    files = expansion.evaluator.files

    def locate_directory(output: CallOutput) -> str:
        publisher_id = files.find_publisher_id(output)
        assert publisher_id, output
        return str(directory / "calls" / publisher_id)

    def locate_file(path: PathValue) -> str:
        if output := parse_output_path(path.value):
            return f"{locate_directory(output)}/{output.path}"
        return str(path.value)

    values = {
        name: rewrite_references(require_value(each), files, locate_directory)
        for name, each in expansion.outputs.items()
    }
    return {f"{namespace}.{name}": Value.rewrite_paths(value, locate_file).json for name, value in values.items()}


def _list_failures(report: Report, planner: JobPlanner) -> list[str]:
    """A message shows a call's command instead of the script around it."""
    if report.state == "succeeded":
        return []
    failures = [each for each in report.failures if not each.id.startswith(PLACEHOLDER_STEP)]
    errors = [f"the job {report.job_id!r} has the state {report.state!r}"]
    if failures:
        errors[0] += f", and {report.failed_count - len(report.failures) + len(failures):,} of its calls failed"
    for failure in failures:
        message = failure.message
        if task := planner.history.tasks.get(failure.id):
            script, command = (format_failure("", each, None) for each in (task.line["command"], task.command))
            message = message.replace(script, command, 1)
        if _NETWORK_ERROR.search(message):
            message += "\nCommands have no network. Download the file beforehand and make it an input."
        errors.append(f"{failure.id}: {message}")
    return errors


def _format_errors(errors: list[str]) -> str:
    remainder = [f"and {len(errors) - MAX_REPORTED_ERRORS:,} more"] if len(errors) > MAX_REPORTED_ERRORS else []
    return resolve_aliases("\n".join(errors[:MAX_REPORTED_ERRORS] + remainder))
