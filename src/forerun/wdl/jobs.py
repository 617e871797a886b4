"""Submits a workflow's jobs until an expansion asks for the job that has just ended.

An expansion sees the results of the latest job alone. So when the series ends, every value in every command of the last
job comes from a result that this job committed, whether it was reused or executed again.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from hashlib import sha256
from itertools import chain
from shlex import quote
from typing import NamedTuple

from msgspec import json

from forerun.atomic import open_atomically
from forerun.client.api import Client, prepare_job
from forerun.client.status.report import Report
from forerun.errors import ForerunError, InvalidInputError
from forerun.job.compile.parser import Chunk, parse_chunk
from forerun.job.format.schema import LineError
from forerun.wdl.calls import CallOptions, TaskLine
from forerun.wdl.document import Invocation
from forerun.wdl.expansion import Expansion
from forerun.wdl.files import JobResults, RunFiles
from forerun.wdl.labels import LabelTable, format_segment
from forerun.wdl.publications import Publications, list_publisher_ids
from forerun.wdl.run_directory import RunDirectory
from forerun.wdl.values import iterate_outputs
from forerun.worker.command.failure import format_failure

MAX_VERSIONS_OF_A_VALUE = 4
_UNEXPANDED_STEP = "unexpanded+calls"


class FailedCall(NamedTuple):
    line: TaskLine
    job_id: str  # Of the job that executed line.
    message: str


class JobSeries:
    """The constructor expands the workflow without any result. expansion is always the latest one."""

    def __init__(self, invocation: Invocation, options: CallOptions, directory: RunDirectory) -> None:
        self._invocation, self._options, self._directory = invocation, options, directory
        self._publications, self._labels = Publications(), LabelTable()
        self._source_digests: set[tuple[str, str]] = set()
        self.job_ids: list[str] = []
        self.failures: dict[str, FailedCall] = {}  # Those of the latest job, by task id.
        self._expand_workflow(JobResults())

    def run_jobs(
        self, client: Client, reuse: Sequence[str], priority: int, on_progress: Callable[[Report], object] | None
    ) -> Report | None:
        """Return the report of the last job, or None if the workflow has no call."""
        report, submitted = None, list[TaskLine]()
        while (lines := self._list_lines(submitted)) != submitted:
            job_id = self._submit_job(client, list(map(self._replace_failed_line, lines)), reuse, priority)
            report, submitted = client.wait(job_id, on_progress=on_progress), lines
            if report.state == "cancelled":
                break
            self._record_failures(report, lines)
            file_sets = client.list_outputs(job_id)
            self._expand_workflow(JobResults(file_sets, list_publisher_ids(lines, file_sets), client.read_file))
            self._check_convergence()
        return report

    def _list_lines(self, submitted: list[TaskLine]) -> list[TaskLine]:
        """Return the next job's lines, with which no group that lacks a call can be released.

        While a further job may complete such a group, its lines have no group. Otherwise one of its lines fails.
        """
        lines = list(self._publications.iterate_lines(self.expansion.lines))
        incomplete_groups = self.expansion.list_incomplete_groups()
        incomplete_groups -= {line.get("group") for line in lines if self._find_failure(line)}
        if not incomplete_groups:
            return lines
        calls = [_omit_fields(line, "group") for line in submitted if line["step"] != _UNEXPANDED_STEP]
        if calls != [_omit_fields(line, "group") for line in lines]:
            return [_omit_fields(line, "group") if line.get("group") in incomplete_groups else line for line in lines]
        for group in sorted(incomplete_groups):
            line = {"id": f"{format_segment(group)}/{_UNEXPANDED_STEP}", "step": _UNEXPANDED_STEP, "group": group}
            message = "A call or an expression that this group needs has failed."
            lines.append(_create_failing_line({**line, "publish": False}, message))
        return lines

    def _find_failure(self, line: TaskLine) -> FailedCall | None:
        failure, names = self.failures.get(line["id"]), ("group", "publish")
        return failure if failure and _omit_fields(failure.line, *names) == _omit_fields(line, *names) else None

    def _replace_failed_line(self, line: TaskLine) -> TaskLine:
        """A call that has failed does not run again. It fails at once, so that its group is not released."""
        if not (failure := self._find_failure(line)):
            return line
        message = f"The call failed in the job {failure.job_id}. Repeat `forerun wdl` to run it again."
        return _create_failing_line(line, message)

    def _record_failures(self, report: Report, lines: list[TaskLine]) -> None:
        messages = {failure.id: failure.message for failure in report.failures}
        self.failures = {
            line["id"]: self._find_failure(line)
            or FailedCall(line, report.job_id, self._restore_command(messages[line["id"]], line))
            for line in lines
            if line["id"] in messages and line["step"] != _UNEXPANDED_STEP
        }

    def _restore_command(self, message: str, line: TaskLine) -> str:
        """Replace the script in a failure's message with the command that it runs."""
        script: str = line["command"]
        command = self.expansion.commands.get(line["id"], script)
        return message.replace(format_failure("", script, None), format_failure("", command, None), 1)

    def _expand_workflow(self, results: JobResults) -> None:
        invocation = self._invocation
        files = RunFiles(self._directory.path / "files", invocation.host_paths, results)
        self.expansion = Expansion(invocation.target, invocation.inputs, files, self._options, self._labels)
        outputs = chain(files.unavailable_outputs, *map(iterate_outputs, self.expansion.outputs.values()))
        self._publications.add_outputs(output for output in outputs if not files.is_published(output))

    def _submit_job(self, client: Client, lines: list[TaskLine], reuse: Sequence[str], priority: int) -> str:
        """The id follows from the content, so a repeated run finds the jobs that it has submitted."""
        header = {"job": {"name": self._invocation.target.name, "entrypoint": False}}
        with open_atomically(job_file := self._directory.path / "job.jsonl") as file:
            file.writelines([json.encode(header), b"\n", *_encode_lines(lines)])
        job = prepare_job(job_file, client.scheduler_count)
        content = sha256(job.compiled.manifest.content_digest).hexdigest()[:8]
        if any(each.endswith(content) for each in self.job_ids):
            raise ForerunError(
                f"the results of the jobs {self.job_ids} alternate; make the calls' outputs reproducible"
            )
        directory = self._directory
        job_id = f"{directory.run_id}-{directory.job_offset + len(self.job_ids) + 1}-{content}"
        state = client.get_report(job_id).state if _has_job(client, job_id) else None
        earlier_ids = [each for each in directory.earlier_job_ids if each != job_id and _has_job(client, each)]
        if state != "succeeded":
            directory.record_job(job_id)
            for earlier_id in earlier_ids:  # A superseded job would keep its slots.
                if earlier_id.startswith(directory.run_id) or self._options.max_size:
                    client.cancel(earlier_id)
        if state is None:
            reuse = list(dict.fromkeys([*self.job_ids[-1:], *earlier_ids, *reuse]))
            client.submit(job, job_id=job_id, priority=priority, reuse=reuse)
        elif state in ("failed", "cancelled"):
            client.retry(job_id)
        self.job_ids.append(job_id)
        return job_id

    def _check_convergence(self) -> None:
        self._source_digests.update(self.expansion.evaluator.files.list_source_digests().items())
        for task_id, count in Counter(task_id for task_id, _ in self._source_digests).most_common(1):
            if count > MAX_VERSIONS_OF_A_VALUE:
                raise ForerunError(
                    f"the call {task_id!r} was not reused and had {count} different outputs in as many jobs, so the "
                    "commands that depend on its values keep changing; make its output reproducible"
                )


def _omit_fields(line: TaskLine, *names: str) -> TaskLine:
    return {name: value for name, value in line.items() if name not in names}


def _create_failing_line(line: TaskLine, message: str) -> TaskLine:
    names = sorted(line.keys() & {"id", "step", "group", "image", "publish"})
    return {name: line[name] for name in names} | {"command": f"echo {quote(message)} >&2; exit 1"}


def _encode_lines(lines: list[TaskLine]) -> Iterator[bytes]:
    """An invalid line would make the whole job invalid, so its task only fails with the reason."""
    try:
        parse_chunk(Chunk(1, data := json.Encoder().encode_lines(lines)))
    except (LineError, UnicodeEncodeError) as error:
        if middle := len(lines) // 2:
            yield from chain(_encode_lines(lines[:middle]), _encode_lines(lines[middle:]))
            return
        data = json.encode(_create_failing_line(lines[0], f"The call is invalid: {error.reason}")) + b"\n"
    yield data


def _has_job(client: Client, job_id: str) -> bool:
    try:
        return client.get_task_count(job_id) > 0
    except InvalidInputError:
        return False
