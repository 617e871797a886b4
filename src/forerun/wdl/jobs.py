"""Runs a workflow as one open job: passes each commit to a JobPlanner, and appends what that plans."""

import math
import time
import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial
from hashlib import sha256
from itertools import chain
from pathlib import Path
from typing import TypeVar

from msgspec import json

from forerun.atomic import open_atomically
from forerun.client.api import Client, PreparedJob, prepare_job
from forerun.client.retry import MAX_OUTAGE_S, RETRY_INTERVAL_S
from forerun.client.status.report import Report
from forerun.errors import AccessDeniedError, BlobUnavailableError, ClusterUnavailableError, InvalidInputError
from forerun.job.compile.appends import JobTail
from forerun.job.compile.compiler import Listeners
from forerun.job.compile.parser import Chunk, parse_chunk
from forerun.job.format.limits import MAX_APPEND_COUNT
from forerun.job.format.schema import LineError, Order
from forerun.outputs import FileSet
from forerun.wdl.calls import CallOptions, TaskLine
from forerun.wdl.document import Invocation
from forerun.wdl.input_versions import InputVersions, list_source_paths
from forerun.wdl.listings import find_staging_error
from forerun.wdl.paths import is_object_url
from forerun.wdl.planner import Append, JobPlanner, create_failing_line, create_placeholders, pause_garbage_collection
from forerun.wdl.run_directory import RunDirectory

T = TypeVar("T")
ProgressListener = Callable[[Report], object]

# After a quarter of the limit, appends are this fraction of the run's age apart. A year then takes 2,400 more.
APPEND_INTERVAL_FRACTION = 1 / 200


class WorkflowJob:
    """The constructor expands the workflow without any result."""

    def __init__(
        self, invocation: Invocation, options: CallOptions, directory: RunDirectory, order: Order | None = None
    ) -> None:
        self._invocation, self._directory, self._order = invocation, directory, order
        self._is_local = options.max_size is not None
        self._create_planner = partial(JobPlanner, invocation, options, directory.path / "files")
        self._input_versions, self._listeners = InputVersions(invocation.host_paths), Listeners(file_contents={})
        self._submission_count, self._is_open = 0, True
        self.planner, self.job_id = self._create_planner(), ""
        self.errors: list[str] = []  # Those that are no call's or expression's.

    def record_files(self, in_place: bool) -> None:
        """Fix what a later append or expression may use. A file that is hashed may be rewritten with its content."""
        host_paths, contents = self._invocation.host_paths, self._listeners.file_contents
        assert contents is not None
        host_paths.record_named_files()
        contents |= {} if in_place else host_paths.hash_small_files()  # The compiler does not hash them again.

    def run_job(
        self, client: Client, reuse: Sequence[str], priority: int, on_progress: ProgressListener | None
    ) -> Report:
        """Return the report once the job has ended. Raises InvalidInputError if nothing was submitted."""
        self._client, self._earlier_ids = client, list_readable_jobs(client, self._directory.earlier_job_ids)
        suffix = sha256(json.encode([self._invocation.source_texts, self._order])).hexdigest()[:8]
        self.job_id = self._adopt_interrupted_job(suffix) or self._directory.create_job_id(suffix)
        self._reuse = [each for each in dict.fromkeys([*self._earlier_ids, *reuse]) if each != self.job_id]
        self.planner.results.read_file = client.read_file
        try:
            if self._is_open:
                self._submit_append(self.planner.plan_append(), priority)
            if not self.planner.expansion.is_complete:
                self._retry_operation(self._load_earlier_inputs)
            report = self._wait_for_end(partial(self._append_until_closed, on_progress), on_progress)
        except InvalidInputError as error:
            self._directory.record_failure()
            if not self._submission_count:
                raise
            self.errors.append(f"the remaining calls of the job {self.job_id!r} were refused: {error}")
            report = self._wait_for_end(partial(self._abandon_job, self.job_id), on_progress)
        try:
            self._add_results(client.list_outputs(self.job_id), is_idle=False)
        except InvalidInputError as error:
            self.errors = self.errors or [str(error)]
        return report

    def _wait_for_end(self, close_job: Callable[[], None], on_progress: ProgressListener | None) -> Report:
        """close_job returns early if the job is cancelled. After `retry`, that job would never end by itself."""
        while self._is_open:
            close_job()
            if self._is_open:
                report = self._retry_operation(partial(self._client.get_report, self.job_id))
                self._is_open = report.is_open
                if report.is_open and report.state != "running":
                    return report
        return self._client.wait(self.job_id, on_progress=on_progress)

    def _load_earlier_inputs(self) -> None:
        for job_id in reversed(self._reuse):
            with suppress(InvalidInputError):  # It has been deleted.
                results = self._client.iterate_results(job_id, follow=False, published_only=False)
                self.planner.history.earlier_inputs.update((each.id, each.record.inputs) for each in results)

    def _adopt_interrupted_job(self, suffix: str) -> str | None:
        """Return its id if it has the same calls and files. A failed one is replaced: a tool may have been repaired."""
        job_id, planner, client = self._directory.interrupted_job_id, self.planner, self._client
        if not (job_id.endswith(suffix) and job_id in self._earlier_ids):
            return None
        report = client.get_report(job_id)
        if report.state not in ("running", "succeeded") or (report.is_idle and report.failed_count):
            return None
        with suppress(FileNotFoundError):
            for path in map(self._directory.locate_job_file, range(report.append_count + 1)):
                header, *lines = json.Decoder().decode_lines(path.read_bytes())
                planner.record_append(Append(lines, header["job"]["open_groups"], header["job"]["complete_groups"]))
            planner.results.read_file = client.read_file
            planner.add_results(client.list_outputs(job_id))
            is_usable = planner.has_same_calls() and (report.is_open or not planner.plan_append().lines)
            if is_usable and self._input_versions.adopt_sources(self._directory.sources, planner.lines.values()):
                self._submission_count, self._is_open = report.append_count + 1, report.is_open
                return job_id
        self.planner = self._create_planner()
        return None

    def _append_until_closed(self, on_progress: ProgressListener | None) -> None:
        """Commits are collected for as long as the previous expansion took, unless the job has nothing to run."""
        started_at, due_at, file_sets = time.monotonic(), -math.inf, dict[str, FileSet]()
        for report, added_file_sets in self._client.follow_outputs(self.job_id):
            if not (report.is_open and report.state == "running"):
                return
            if on_progress:
                on_progress(report)
            if report.append_count >= self._submission_count:
                raise InvalidInputError("another process has appended to it")
            file_sets |= added_file_sets
            is_idle = report.is_idle and report.append_count + 1 == self._submission_count
            if ((now := time.monotonic()) >= due_at and file_sets) or is_idle:
                self._add_results(file_sets, is_idle)
                self._submit_append(self._retry_operation(partial(self.planner.plan_append, is_idle)))
                if not self._is_open:
                    return
                fraction = APPEND_INTERVAL_FRACTION if self._submission_count > MAX_APPEND_COUNT / 4 else 0
                due_at, file_sets = max(2 * time.monotonic() - now, now + fraction * (now - started_at)), {}

    def _add_results(self, file_sets: dict[str, FileSet], is_idle: bool) -> None:
        self._retry_operation(partial(self.planner.add_results, file_sets, is_idle))
        self._input_versions.check_snapshots()

    def _submit_append(self, append: Append, priority: int = 0) -> None:
        """The run's directory first gets what a repeated invocation needs to continue the job."""
        client, is_first = self._client, not self._submission_count
        if append.lines or append.open_groups or append.complete_groups:
            if is_first:
                self._directory.discard_job_files()
            tail = JobTail() if is_first else self._retry_operation(partial(client.read_job_tail, self.job_id))
            compile_append = self._compile_append if is_first else self._compile_valid_calls
            job = compile_append(append, self._directory.locate_job_file(self._submission_count), tail)
            assert job.compiled.get_source_digests
            self._input_versions.add_sources(append.lines, job.compiled.get_source_digests, is_first)
            self._directory.record_job(self.job_id, self._input_versions)
            if is_first:
                self._supersede_earlier_jobs()
            self._retry_operation(
                partial(client.submit, job, job_id=self.job_id, reuse=self._reuse, open=True, priority=priority)
                if is_first
                else partial(self._extend_job, job)
            )
            self.planner.record_append(append)
            self._submission_count += 1
        if append.is_last:
            self._retry_operation(partial(client.close_job, self.job_id))
            self._is_open = False

    def _extend_job(self, job: PreparedJob) -> None:
        """The jobs to reuse may be deleted once the first submission is acknowledged."""
        while True:
            try:
                self._client.submit(job, job_id=self.job_id, reuse=self._reuse, append=self.job_id)
                return
            except InvalidInputError:
                if (readable_ids := list_readable_jobs(self._client, self._reuse)) == self._reuse:
                    raise
                self._reuse = readable_ids

    def _compile_valid_calls(self, append: Append, path: Path, tail: JobTail) -> PreparedJob:
        """A call that the compiler refuses, as for an unreadable file, only fails with the reason.

        The compiler names one line at a time, so the others with an unreadable file or that image are found here.
        """
        lines, find_error = list(append.lines), cache(find_staging_error)
        while True:
            try:
                return self._compile_append(append._replace(lines=lines), path, tail)
            except LineError as error:
                if error.line_number < 2 or "outputs" not in (refused := lines[error.line_number - 2]):
                    raise
                image = refused.get("image") if "': image: " in error.reason else None
                for index, line in enumerate(lines):
                    errors = (find_error(each) for each in list_source_paths([line]) if not is_object_url(each))
                    is_refused = line is refused or (image and line.get("image") == image)
                    if reason := error.reason if is_refused else next(filter(None, errors), None):
                        fields = {name: value for name, value in line.items() if name != "image" or not image}
                        lines[index] = create_failing_line(fields, f"The call is invalid: {reason}")

    @pause_garbage_collection()
    def _compile_append(self, append: Append, path: Path, tail: JobTail) -> PreparedJob:
        groups = {"open_groups": append.open_groups, "complete_groups": append.complete_groups}
        header = {"name": self._invocation.target.name, "entrypoint": False, **groups}
        path.parent.mkdir(exist_ok=True)
        with open_atomically(path) as file:
            file.writelines([json.encode({"job": header}), b"\n", *_encode_lines(append.lines)])
        listings = {url: each for url, each in self._invocation.host_paths.objects.listings.items() if each.entries}
        listeners = self._listeners._replace(object_listings=listings)
        return prepare_job(path, self._client.scheduler_count, listeners, self._order, tail)

    def _supersede_earlier_jobs(self) -> None:
        """Cancel those of this run or of a local cluster, to free the slots. Another run's job goes on to its end."""
        for job_id in self._earlier_ids:
            with suppress(AccessDeniedError):  # Another user has run the workflow in this directory.
                if self._is_local or job_id.startswith(self._directory.run_id):
                    self._client.cancel(job_id)
                else:
                    self._abandon_job(job_id)

    def _abandon_job(self, job_id: str) -> None:
        """Let an open job end with the tasks that it has, but neither succeed nor release an open group."""
        client, report = self._client, self._client.get_report(job_id)
        if not (report.is_open and report.state == "running"):
            return
        try:
            tail, path = client.read_job_tail(job_id), self._directory.path / "appends/abandoned.jsonl"
            append = Append(create_placeholders(tail.list_open_groups()))
            client.submit(self._compile_append(append, path, tail), append=job_id)
            client.close_job(job_id)
        except InvalidInputError:
            client.cancel(job_id)

    def _retry_operation(self, operation: Callable[[], T]) -> T:
        """Wait as a running job does: for the workers, which reuse asks for their tools, and for the stores."""
        answered_at = time.monotonic() if self._submission_count else -math.inf
        while True:
            try:
                return operation()
            except ClusterUnavailableError as error:
                if self._reuse and _is_answered(self._client, self.job_id):
                    answered_at = time.monotonic()
                if isinstance(error, BlobUnavailableError) or time.monotonic() > answered_at + MAX_OUTAGE_S:
                    raise
                warnings.warn(f"a request for job {self.job_id!r} is repeated: {error}", stacklevel=1)
                time.sleep(RETRY_INTERVAL_S)


def list_readable_jobs(client: Client, job_ids: list[str]) -> list[str]:
    """Omit the jobs that were never submitted or were deleted, with or without their ledger."""
    readable_ids = []
    for job_id in job_ids:
        with suppress(InvalidInputError):
            if not client.get_report(job_id).has_expired_files:
                readable_ids.append(job_id)
    return readable_ids


def _is_answered(client: Client, job_id: str) -> bool:
    try:
        with suppress(InvalidInputError):
            client.get_task_count(job_id)
    except ClusterUnavailableError:
        return False
    return True


def _encode_lines(lines: list[TaskLine]) -> Iterator[bytes]:
    """An invalid line would make the whole append invalid, so its task only fails with the reason."""
    try:
        parse_chunk(Chunk(1, data := json.Encoder().encode_lines(lines)))
    except (LineError, UnicodeEncodeError) as error:
        if middle := len(lines) // 2:
            yield from chain(_encode_lines(lines[:middle]), _encode_lines(lines[middle:]))
            return
        data = json.encode(create_failing_line(lines[0], f"The call is invalid: {error.reason}")) + b"\n"
    yield data
