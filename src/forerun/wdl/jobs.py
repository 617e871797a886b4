"""Submits a workflow's jobs until an expansion asks for the job that has just ended.

An expansion sees the results of the latest job alone. A value in a command has no edge, so the next job may commit only
those same results for the value's source and its ancestors. One that changes fails, and runs again without its values.
"""

import gc
import time
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from hashlib import sha256
from itertools import chain
from shlex import quote
from typing import NamedTuple

from msgspec import json

from forerun.atomic import open_atomically
from forerun.client.api import Client, PreparedJob, prepare_job
from forerun.client.reuse.preview import Reason, ReusePreview
from forerun.client.status.report import Report
from forerun.errors import BlobUnavailableError, ClusterUnavailableError, ForerunError, InvalidInputError
from forerun.job.compile.compiler import Listeners
from forerun.job.compile.parser import Chunk, parse_chunk
from forerun.job.format.reuse import REPLACED_RESULT_MESSAGE
from forerun.job.format.schema import LineError, Order
from forerun.outputs import compute_output_digest
from forerun.wdl.calls import CallOptions, TaskLine
from forerun.wdl.document import Invocation
from forerun.wdl.expansion import Expansion
from forerun.wdl.exports import archive_job, replace_export
from forerun.wdl.files import JobResults, RunFiles
from forerun.wdl.image_search import ImageSearch
from forerun.wdl.input_versions import InputVersions
from forerun.wdl.labels import LabelTable
from forerun.wdl.manifests import iterate_referenced_outputs
from forerun.wdl.paths import CallOutput
from forerun.wdl.publications import Publications, list_publisher_ids
from forerun.wdl.run_directory import RunDirectory, iterate_file_versions
from forerun.wdl.values import iterate_outputs, list_undecided_operands
from forerun.worker.command.failure import format_failure

MAX_VERSIONS_OF_A_VALUE = 4
RESUBMISSION_DELAY_S = 1.0
_UNEXPANDED_STEP = "unexpanded+calls"


class _ToolsChangedError(Exception):
    """A further job would execute a committed call with other tools, so the call may fail or yield other values."""


class FailedCall(NamedTuple):
    line: TaskLine
    job_id: str  # Of the job that executed line.
    message: str


@contextmanager
def _pause_garbage_collection() -> Iterator[None]:
    """With 40,000 calls, the collector takes 30% of the time to traverse objects that stay in use."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


class JobSeries:
    """The constructor expands the workflow without any result. expansion is always the latest one."""

    def __init__(
        self, invocation: Invocation, options: CallOptions, directory: RunDirectory, order: Order | None = None
    ) -> None:
        self._order = order
        self._invocation, self._options, self._directory = invocation, options, directory
        self._is_local = options.max_size is not None
        self._publications, self._labels = Publications(), LabelTable()
        self._input_versions = InputVersions(invocation.host_paths)
        self._added_outputs: defaultdict[str, set[CallOutput]] = defaultdict(set)  # By task id. It only grows.
        self._partial_use_keys: set[Hashable] = set()
        self._required_digests: dict[str, bytes] = {}  # By task id: the results on which expansion rests.
        self._replacement_counts = Counter[str]()  # By task id: the jobs in which it lacked its required digest.
        self.job_ids: list[str] = []
        self.failures: dict[str, FailedCall] = {}  # Those of the latest job, by task id.
        self._expand_workflow(JobResults())

    def list_pending_images(self) -> list[str]:
        """Return the known names of the images of calls that the first expansion may lack."""
        if self.expansion.gap_count == 0:
            return []
        invocation = self._invocation
        return sorted(ImageSearch(invocation.target, invocation.inputs, self._create_files(JobResults())).references)

    def run_jobs(
        self, client: Client, reuse: Sequence[str], priority: int, on_progress: Callable[[Report], object] | None
    ) -> Report | None:
        """Return the report of the last job, or None if the workflow has no call."""
        report, submitted = None, list[TaskLine]()
        earlier_id, earlier_results = "", JobResults()  # Of the latest job that rests on no outdated result.
        while True:
            lines = self._add_skipped_samples(self._list_lines(submitted))
            try:
                self._input_versions.check_snapshots()
                if lines == submitted:
                    break
                job_id, submitted = self._submit_or_defer(client, lines, submitted, reuse, priority)
            except InvalidInputError as error:
                self._directory.record_failure()
                if report is None:
                    raise
                replace_export(client, report.job_id, path := self._directory.path)
                raise ForerunError(
                    f"the job after {report.job_id!r} was refused: {error}\nThe finished outputs are in {str(path)!r}."
                ) from None
            report = client.wait(job_id, on_progress=on_progress)
            if report.state == "cancelled":
                for previous_id in self.job_ids[-2:-1]:  # Its results may not have been reused yet.
                    archive_job(client, previous_id, self._directory.path)
                break
            self._record_failures(report, lines)
            file_sets = client.list_outputs(job_id, include_verified=True)  # A failed job may leave some uncommitted.
            publisher_ids = list_publisher_ids(lines, file_sets)
            failed_ids = {line["id"] for line in lines} - file_sets.keys()
            results = JobResults(file_sets, publisher_ids, client.read_file, failed_ids)
            if _has_superseded_outputs(earlier_results, results):
                archive_job(client, earlier_id, self._directory.path)
                earlier_results = JobResults()
            if submitted is lines:
                earlier_id, earlier_results = job_id, results
            if replaced_ids := self._take_replaced_ids():
                results, submitted = replace(results, failed_ids=failed_ids - _add_descendants(lines, replaced_ids)), []
            self._expand_workflow(results)
            while self._allow_partial_use(submitted):
                self._expand_workflow(results)
            self._check_convergence()
        if self.job_ids:
            self._supersede_earlier_jobs(client)
        return report

    def list_unexported_jobs(self, client: Client) -> list[str]:
        """Return the jobs of interrupted invocations that this one has not continued."""
        return self._list_other_jobs(client, self._directory.unexported_job_ids)

    def _allow_partial_use(self, submitted: list[TaskLine]) -> bool:
        """If no further job would yield a value, let one more node use partial items. Returns whether there is one."""
        key = self.expansion.evaluator.partial_uses.first_denied_key
        if key is None or not _has_same_calls(list(self._publications.iterate_lines(self.expansion.lines)), submitted):
            return False
        self._partial_use_keys.add(key)
        return True

    def _list_lines(self, submitted: list[TaskLine]) -> list[TaskLine]:
        """Return the next job's lines, with which no group that lacks a call or a published file can be released.

        While a further job may complete such a group, it has another name. In the end, one that lacks a call fails.
        """
        lines = list(self._publications.iterate_lines(self.expansion.lines))
        failed_groups = {line.get("group") for line in lines if self._find_failure(line)}
        incomplete_groups = self.expansion.list_incomplete_groups() - failed_groups
        groups = {line["group"] for line in lines if "group" in line} - failed_groups
        if not (self.expansion.has_undecided_outputs or self.expansion.has_unnamed_failures):
            groups &= self.expansion.unverified_groups
        deferred_groups = incomplete_groups | groups
        if not deferred_groups:
            return lines
        if not _has_same_calls(lines, submitted):
            return self._rename_groups(lines, deferred_groups)
        message = "A call or an expression that this group needs has failed."
        placeholders = _create_placeholders(lines, sorted(incomplete_groups), self._labels)
        return lines + [_create_failing_line(each, message) for each in placeholders]

    def _take_replaced_ids(self) -> set[str]:
        """Return the tasks that have failed only because their output changed, and let them run again."""
        task_ids = {task_id for task_id, each in self.failures.items() if each.message == REPLACED_RESULT_MESSAGE}
        self.failures = {task_id: each for task_id, each in self.failures.items() if task_id not in task_ids}
        self._replacement_counts.update(task_ids)
        return task_ids

    def _rename_groups(self, lines: list[TaskLine], deferred_groups: set[str]) -> list[TaskLine]:
        """An export redacts only the names of the job's groups, so a deferred group without a call gets a task."""
        groups = {line["group"] for line in lines if "group" in line}
        if groups - deferred_groups:
            lines = lines + _create_placeholders(lines, sorted(deferred_groups - groups), self._labels)
        names = {group: self._labels.get_incomplete_label(group) for group in deferred_groups}
        return [line | {"group": names[line["group"]]} if line.get("group") in names else line for line in lines]

    def _add_skipped_samples(self, lines: list[TaskLine]) -> list[TaskLine]:
        """Like _rename_groups, give a task to each sample whose calls are all skipped, if another can be exported."""
        groups = {line["group"] for line in lines if "group" in line}
        names = self.expansion.list_sample_names() - groups
        skipped_groups = {name for name in names if self._labels.get_incomplete_label(name) not in groups}
        return self._rename_groups(lines, skipped_groups) if skipped_groups else lines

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

    def _create_files(self, results: JobResults) -> RunFiles:
        return RunFiles(self._directory.path / "files", self._invocation.host_paths, results)

    @_pause_garbage_collection()
    def _expand_workflow(self, results: JobResults) -> None:
        """A task that did not keep a file which its outputs name gets a line that does, and counts as uncommitted."""
        target, inputs = self._invocation.target, self._invocation.inputs
        while True:
            files = self._create_files(results)
            self.expansion = Expansion(
                target, inputs, files, self._options, self._labels, self._added_outputs, self._partial_use_keys
            )
            if not files.uncollected_outputs:
                break
            file_sets = dict(results.file_sets)
            for output in files.uncollected_outputs:
                self._added_outputs[output.task_id].add(output)
                file_sets.pop(output.task_id, None)
            results = replace(results, file_sets=file_sets)
        source_ids = _add_ancestors(self.expansion.lines, files.list_source_digests()) & results.file_sets.keys()
        self._required_digests = {task_id: compute_output_digest(results.file_sets[task_id]) for task_id in source_ids}
        values = list(self.expansion.outputs.values())
        if results.failed_ids or self.expansion.errors:  # An output may never get a value, but samples are released.
            values += list_undecided_operands(values)
        referenced = (iterate_referenced_outputs(value, files) for value in values)
        outputs = chain(files.unavailable_outputs, *map(iterate_outputs, values), *referenced)
        self._publications.add_outputs(output for output in outputs if not files.is_published(output))

    def _submit_or_defer(
        self, client: Client, lines: list[TaskLine], submitted: list[TaskLine], reuse: Sequence[str], priority: int
    ) -> tuple[str, list[TaskLine]]:
        """Return the job's id and lines. It releases no group if it executes a call again with other tools."""
        try:
            return self._submit_job(client, lines, reuse, priority, requires_same_tools=True), lines
        except _ToolsChangedError:
            self.job_ids.pop()
        groups = {line["group"] for line in self.expansion.lines if "group" in line}
        deferred = self._rename_groups(lines, groups & {line.get("group") for line in lines})
        if deferred != submitted:
            return self._submit_job(client, deferred, reuse, priority), deferred
        # The previous job had the same tasks, so this one only renames groups and needs none of the workers' programs.
        return self._submit_job(client, lines, reuse, priority, keeps_programs=True), lines

    def _submit_job(
        self,
        client: Client,
        lines: list[TaskLine],
        reuse: Sequence[str],
        priority: int,
        *,
        requires_same_tools: bool = False,
        keeps_programs: bool = False,
    ) -> str:
        """The id ends in a digest of the job, so an interrupted invocation's jobs are found again."""
        lines = _set_placeholder_images(list(map(self._replace_failed_line, lines)))
        header = {"job": {"name": self._invocation.target.name, "entrypoint": False}}
        listings = {url: each for url, each in self._invocation.host_paths.objects.listings.items() if each.entries}
        with _pause_garbage_collection():
            with open_atomically(job_file := self._directory.path / "job.jsonl") as file:
                file.writelines([json.encode(header), b"\n", *_encode_lines(lines)])
            job = prepare_job(job_file, client.scheduler_count, Listeners(object_listings=listings), self._order)
        job = replace(
            job,
            keeps_programs=keeps_programs,
            required_digests=self._required_digests,
            continued_job_id="".join(self.job_ids[-1:]),
        )
        assert job.compiled.get_source_digests
        for path in _list_source_paths(lines):
            if digests := job.compiled.get_source_digests(path):  # An invalid line stages nothing.
                self._input_versions.add_source(path, digests)
        suffix = _compute_job_digest(job, lines, self._replacement_counts.total())
        if any(each.endswith(suffix) for each in self.job_ids):
            self._directory.record_failure()
            raise ForerunError(
                f"the results of the jobs {self.job_ids} alternate; make the calls' outputs reproducible"
            )
        job_id = self._find_interrupted_job(client, suffix) or self._directory.create_job_id(suffix)
        self.job_ids.append(job_id)
        if not _has_job(client, job_id):
            sheet_digests = self._input_versions.list_sheet_digests()
            self._directory.record_jobs(self.job_ids, sheet_digests, _list_source_paths(lines))
            earlier_ids = self._supersede_earlier_jobs(client)
            previous_ids = self.job_ids[-2:-1]

            def check_preview(preview: ReusePreview) -> None:
                is_suspected = requires_same_tools and previous_ids and _has_changed_tools(preview)
                # preview also covers the jobs of other invocations.
                if is_suspected and _has_changed_tools(client.preview_reuse(job, previous_ids)):
                    raise _ToolsChangedError

            source_ids = previous_ids if keeps_programs else [*previous_ids, *earlier_ids, *reuse]
            _submit_with_retries(client, job, job_id, priority, source_ids, check_preview)
        return job_id

    def _find_interrupted_job(self, client: Client, suffix: str) -> str | None:
        """A failed job is replaced, because a tool may have been repaired, unless its successor is executing calls."""
        job_ids, index = self._directory.interrupted_job_ids, len(self.job_ids)
        if index >= len(job_ids) or job_ids[:index] != self.job_ids or not job_ids[index].endswith(suffix):
            return None
        state = _get_job_state(client, job_ids[index])
        if state == "failed" and not self._is_local and _get_job_state(client, job_ids[-1]) == "running":
            return job_ids[index]
        return None if state in ("failed", "cancelled", "expired") else job_ids[index]

    def _supersede_earlier_jobs(self, client: Client) -> list[str]:
        """Return the jobs of earlier invocations. Cancel those of this run or a local cluster, to free the slots."""
        earlier_ids = self._list_other_jobs(client, self._directory.earlier_job_ids)
        for job_id in earlier_ids:
            if self._is_local or job_id.startswith(self._directory.run_id):
                client.cancel(job_id)
        return earlier_ids

    def _list_other_jobs(self, client: Client, job_ids: list[str]) -> list[str]:
        return [
            each
            for each in job_ids
            if each not in self.job_ids and _get_job_state(client, each) not in (None, "expired")
        ]

    def _check_convergence(self) -> None:
        for task_id, count in self._replacement_counts.most_common(1):
            if count >= MAX_VERSIONS_OF_A_VALUE:
                self._directory.record_failure()
                raise ForerunError(
                    f"the call {task_id!r} was not reused and had another output in {count} jobs, so the "
                    "commands that depend on its values keep changing; make its output reproducible"
                )


def _has_superseded_outputs(earlier: JobResults, later: JobResults) -> bool:
    """Return whether later lacks a published file of earlier after executing a task again, as for a replaced tool."""

    def list_published_files(results: JobResults) -> set[tuple[str, str, bytes]]:
        return {
            (call_id, file.path, file.digest)
            for call_id, task_ids in results.publisher_ids.items()
            for task_id in task_ids
            for file in results.file_sets[task_id].files
        }

    return not list_published_files(earlier) <= list_published_files(later) and any(
        task_id in later.failed_ids
        or compute_output_digest(later.file_sets.get(task_id, file_set)) != compute_output_digest(file_set)
        for task_id, file_set in earlier.file_sets.items()
        if not task_id.endswith(_UNEXPANDED_STEP)
    )


def _add_ancestors(lines: list[TaskLine], task_ids: Iterable[str]) -> set[str]:
    inputs = {line["id"]: line.get("inputs", ()) for line in lines}
    found = added = set(task_ids)
    while added := {each for task_id in added for each in inputs.get(task_id, ())} - found:
        found = found | added
    return found


def _add_descendants(lines: list[TaskLine], task_ids: set[str]) -> set[str]:
    found = added = task_ids
    while added := {line["id"] for line in lines if not added.isdisjoint(line.get("inputs", ()))} - found:
        found = found | added
    return found


def _list_source_paths(lines: list[TaskLine]) -> list[str]:
    sources = (source for line in lines for source in line.get("files", {}).values())
    return sorted({each if isinstance(each, str) else each["path"] for each in sources})


def _compute_job_digest(job: PreparedJob, lines: list[TaskLine], replacement_count: int) -> str:
    """A job's content_digest omits mtimes, by which a command may reject an index."""
    versions = list(iterate_file_versions(_list_source_paths(lines)))
    data = job.compiled.manifest.content_digest + ascii(versions).encode() + bytes(replacement_count)
    return sha256(data).hexdigest()[:8]


def _has_changed_tools(preview: ReusePreview) -> bool:
    tool_reasons = Reason.SANDBOX, Reason.MOUNTS, Reason.HOST_PROGRAMS, Reason.PINS
    return any(Reason[each.reason.upper()] in tool_reasons for each in preview.reasons)


def _submit_with_retries(
    client: Client,
    job: PreparedJob,
    job_id: str,
    priority: int,
    reuse: list[str],
    on_preview: Callable[[ReusePreview], None],
) -> None:
    """Reuse asks the workers for their tools. Wait for them as a running job does, for as long as the stores answer."""
    while True:
        try:
            client.submit(
                job, job_id=job_id, priority=priority, reuse=list(dict.fromkeys(reuse)), on_preview=on_preview
            )
            return
        except ClusterUnavailableError as error:
            if not reuse or isinstance(error, BlobUnavailableError):
                raise
            if _has_job(client, job_id):
                return
            warnings.warn(f"the submission of job {job_id!r} is repeated until it succeeds: {error}", stacklevel=1)
            time.sleep(RESUBMISSION_DELAY_S)


def _get_job_state(client: Client, job_id: str) -> str | None:
    """A job whose files were deleted is "expired"."""
    report = client.get_report(job_id) if _has_job(client, job_id) else None
    return None if report is None else "expired" if report.has_expired_files else report.state


def _has_same_calls(lines: list[TaskLine], submitted: list[TaskLine]) -> bool:
    calls = [_omit_fields(line, "group") for line in submitted if line["step"] != _UNEXPANDED_STEP]
    return calls == [_omit_fields(line, "group") for line in lines]


def _omit_fields(line: TaskLine, *names: str) -> TaskLine:
    return {name: value for name, value in line.items() if name not in names}


def _create_placeholder(group: str, segment: str) -> TaskLine:
    task_id = f"{segment}/{_UNEXPANDED_STEP}"
    return {"id": task_id, "step": _UNEXPANDED_STEP, "group": group, "publish": False, "command": ":"}


def _create_placeholders(lines: list[TaskLine], groups: list[str], labels: LabelTable) -> list[TaskLine]:
    """The name of a filtered sample is no label, so its segment may equal another's. No segment contains "+"."""
    owners = {line["id"].partition("/")[0]: line["group"] for line in lines if "group" in line}
    numbers: dict[str, int] = {}  # The last suffix, by segment.
    placeholders = []
    for group in groups:
        segment = base = labels.get_segment(group)
        while owners.setdefault(segment, group) != group:
            numbers[base] = numbers.get(base, 1) + 1
            segment = f"{base}+{numbers[base]}"
        placeholders.append(_create_placeholder(group, segment))
    return placeholders


def _set_placeholder_images(lines: list[TaskLine]) -> list[TaskLine]:
    """If every call has an image, the hosts' bash may differ, so placeholders run in the first call's image."""
    images = [line.get("image") for line in lines if line["step"] != _UNEXPANDED_STEP]
    if not (images and all(images)):
        return lines
    return [line | {"image": images[0]} if line["step"] == _UNEXPANDED_STEP else line for line in lines]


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
