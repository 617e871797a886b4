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
from forerun.wdl.labels import LabelTable
from forerun.wdl.publications import Publications, list_publisher_ids
from forerun.wdl.run_directory import RunDirectory
from forerun.wdl.values import iterate_outputs
from forerun.worker.command.failure import format_failure

MAX_VERSIONS_OF_A_VALUE = 4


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
        while (lines := list(self._publications.iterate_lines(self.expansion.lines))) != submitted:
            job_id = self._submit_job(client, list(map(self._replace_failed_line, lines)), reuse, priority)
            report, submitted = client.wait(job_id, on_progress=on_progress), lines
            if report.state == "cancelled":
                break
            self._record_failures(report, lines)
            file_sets = client.list_outputs(job_id)
            self._expand_workflow(JobResults(file_sets, list_publisher_ids(lines, file_sets), client.read_file))
            self._check_convergence()
        return report

    def _replace_failed_line(self, line: TaskLine) -> TaskLine:
        """A call that has failed does not run again. It fails at once, so that its group is not released."""
        if not (failure := self.failures.get(line["id"])) or failure.line != line:
            return line
        message = f"The call failed in the job {failure.job_id}. Repeat `forerun wdl` to run it again."
        return _create_failing_line(line, message)

    def _record_failures(self, report: Report, lines: list[TaskLine]) -> None:
        messages, earlier = {failure.id: failure.message for failure in report.failures}, self.failures
        self.failures = {
            line["id"]: failure
            if (failure := earlier.get(line["id"])) and failure.line == line
            else FailedCall(line, report.job_id, self._restore_command(messages[line["id"]], line))
            for line in lines
            if line["id"] in messages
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
        job_id = f"{self._directory.run_id}-{len(self.job_ids) + 1}-{content}"
        if not _has_job(client, job_id):
            earlier_ids = [
                each for each in self.job_ids[-1:] + self._directory.earlier_job_ids if _has_job(client, each)
            ]
            client.submit(job, job_id=job_id, priority=priority, reuse=list(dict.fromkeys([*earlier_ids, *reuse])))
            self._directory.record_job(job_id)
        elif client.get_report(job_id).state in ("failed", "cancelled"):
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
