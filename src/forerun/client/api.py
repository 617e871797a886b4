"""The synchronous client. docs/python-api.md is its manual."""

import os
import time
import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from subprocess import CompletedProcess
from typing import TYPE_CHECKING, BinaryIO, Self, TypeVar

from forerun.atomic import open_atomically
from forerun.client.expiry import DeletedJob, check_files_kept, delete_job, delete_old_jobs
from forerun.client.export.exporter import export_results
from forerun.client.export.files import Destination, check_inline_data, open_file_exporter
from forerun.client.export.ledger import LedgerEntry
from forerun.client.export.locations import LedgerTarget, parse_destination, parse_ledger_location
from forerun.client.groups.ancestry import GroupLedger, read_group_ledger
from forerun.client.groups.export import write_crate, write_group
from forerun.client.groups.status import GroupStatus, get_group_status, wait_for_group
from forerun.client.loop_thread import LoopThread, call_outside_loop
from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import iterate_commits
from forerun.client.reading.index import JobIndex
from forerun.client.reading.listings import follow_file_sets, read_file_sets
from forerun.client.retry import repeat_while_disks_stall, repeat_while_stores_reply, retry_while_stores_reply
from forerun.client.reuse.preview import ReusePreview
from forerun.client.status.cluster import ClusterStatus
from forerun.client.status.explain import Explanation, explain_task
from forerun.client.status.monitor import DEFAULT_ENDED_JOB_LIMIT, ClusterMonitor
from forerun.client.status.report import Report
from forerun.client.status.task_logs import TaskLogs, read_task_logs
from forerun.client.submit.early_start import run_sources
from forerun.client.submit.waiting import watch_job
from forerun.cluster.options import ClusterOptions, ClusterSize
from forerun.cluster.state import read_state
from forerun.config import load_cluster_config
from forerun.errors import InvalidInputError
from forerun.job.format.spec import SourceTask
from forerun.machine import fix_mmap_threshold
from forerun.messages.early_start import StartSources
from forerun.outputs import FileSet, OutputFile, create_directory_entry
from forerun.paths import parse_local_path
from forerun.s3.locations import parse_path_or_location
from forerun.sink.backup import BackupProgress, BackupSummary, back_up_sink
from forerun.sink.backup_archive import BackupArchive
from forerun.sink.job_ids import check_job_id
from forerun.sink.records import JobRecord, JobState
from forerun.sink.restore import RestoreSummary, restore_sink

if TYPE_CHECKING:
    from forerun.client.submit.appending import Appender
    from forerun.job.builder.job import Job
    from forerun.job.compile.appends import JobTail
    from forerun.job.compile.compiler import CompiledJob, Listeners
    from forerun.job.format.schema import Order

T = TypeVar("T")
StrPath = str | os.PathLike[str]

PROGRESS_INTERVAL_S = 0.5
MAX_PRIORITY = 1_000_000


@dataclass(frozen=True)
class PreparedJob:
    """A job that was validated and compiled before a cluster was available."""

    compiled: "CompiledJob"
    compile_s: float  # Counts toward submit_s.


def prepare_job(
    job: "Job | StrPath",
    scheduler_count: int,
    listeners: "Listeners | None" = None,
    order: "Order | None" = None,
    tail: "JobTail | None" = None,
) -> PreparedJob:
    """tail is JobTail() for the first submission of an open job, and a result of Client.read_job_tail for an append."""
    from forerun.job.compile.compiler import compile_job_file  # Only a submission pays for importing the compiler.

    started_at = time.monotonic()
    if isinstance(job, str | os.PathLike):
        compiled = compile_job_file(parse_local_path("job", job), scheduler_count, listeners, order, tail)
    else:
        compiled = job.compile(scheduler_count, listeners, order, tail)
    return PreparedJob(compiled, time.monotonic() - started_at)


def generate_job_id() -> str:
    return f"{time.strftime('%Y%m%d-%H%M%S')}-{os.urandom(4).hex()}"


@dataclass(frozen=True)
class Result:
    """A committed task."""

    record: LedgerEntry
    files: dict[str, OutputFile]  # By path; empty unless the task is published.
    _client: "Client" = field(repr=False, compare=False)
    _job: JobRecord = field(repr=False, compare=False)

    @property
    def id(self) -> str:
        return self.record.id

    @property
    def group(self) -> str | None:
        return self.record.group

    def read_bytes(self, path: str | None = None) -> bytes:
        """Return the checked content of a published file. path may be omitted if the task has exactly one."""
        if path is None and len(self.files) == 1:
            (path,) = self.files
        if path not in self.files:
            raise InvalidInputError(f"path={path!r} is not among the published files of {self.id!r}: {[*self.files]}")
        check_files_kept(self._job, f"read {path!r}")
        return self._client.read_file(self.files[path])

    def read_text(self, path: str | None = None) -> str:
        return self.read_bytes(path).decode()


class Client:
    """A connection to the cluster that a cluster directory or a connection file describes. Safe to share by threads.

    Methods raise InvalidInputError for an invalid argument or an unknown job, and ClusterUnavailableError if no
    majority of stores answers. A job that fails is no exception: its report has the state "failed".
    """

    def __init__(self, cluster: StrPath) -> None:
        self._config = config = load_cluster_config(parse_local_path("cluster", cluster))

        async def create_monitor() -> ClusterMonitor:
            return ClusterMonitor(config)

        self._local_size: ClusterSize | None = None  # Set by start_local_cluster.
        self._index: JobIndex | None = None  # Of the job whose tasks or groups were requested last.
        self._appender: Appender | None = None  # Of the job that was appended to last.
        self._loop = LoopThread()
        self._monitor = self._loop.run(create_monitor())
        self._sink = self._monitor.sink
        self._loop.start(self._monitor.open_connections())  # Connects while the caller builds its first job.

    @property
    def scheduler_count(self) -> int:
        return len(self._config.get_membership().schedulers)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections. Jobs keep running."""
        if not self._loop.is_stopped:
            self._loop.run(self._monitor.close())
            self._loop.stop()

    def submit(
        self,
        job: "Job | StrPath | PreparedJob",
        *,
        job_id: str | None = None,
        speculation: bool = True,
        priority: int = 0,
        order: "Order | None" = None,
        reuse: str | Sequence[str] = (),
        on_preview: Callable[[ReusePreview], object] | None = None,
        open: bool = False,
        append: str | None = None,
    ) -> str:
        """Submit a Job or a job file, and return its id once a majority of stores has recorded it.

        Repeating the call with the same job_id and content changes nothing, so it is safe after an unknown outcome.
        It issues a UserWarning if the existing job has other options, has failed or was cancelled.

        reuse names earlier jobs whose identical results are taken over. on_preview then receives the result of
        preview_reuse before anything is submitted. order replaces that of the job's header.

        With open, the job takes appends until close_job. append names such a job, which gets the tasks of job.
        """
        if append is not None:
            if open or job_id not in (None, append) or not speculation or priority:
                raise InvalidInputError(
                    "an append cannot set open, job_id, speculation or priority; they are the job's"
                )
            self._append_tasks(append, job, order, reuse, on_preview)
            return append
        job_id = generate_job_id() if job_id is None else job_id
        check_job_id(job_id)
        if type(priority) is not int or abs(priority) > MAX_PRIORITY:
            raise InvalidInputError(
                f"priority must be an integer from {-MAX_PRIORITY:,} to {MAX_PRIORITY:,}; found {priority!r}"
            )

        def repeat(function: Callable[[], T]) -> T:
            return repeat_while_disks_stall(self._loop, self._sink, function)

        with ExitStack() as stack:
            is_new = reuse and not repeat(lambda: self._loop.run(self._sink.find_job(job_id)))
            sources = repeat(lambda: self._prepare_reuse(reuse)) if is_new else []
            prepared, upload_key = self._prepare_submission(job, job_id, order, not reuse, stack, open)
            started_at, compiled = time.time() - prepared.compile_s, prepared.compiled
            if compiled.relink or compiled.manifest.is_open != open:
                raise InvalidInputError(f"the job was not prepared for a first submission with open={open}")
            repeat(lambda: self._check_requirements(compiled))
            if sources:
                compiled, preview = repeat(lambda: self._plan_reuse(prepared, sources))
                if on_preview:
                    on_preview(preview)
            arguments = job_id, compiled, speculation, started_at, priority, upload_key
            record = repeat(lambda: self._loop.run(self._sink.submit_job(*arguments)))
        prefix = f"the submission changed nothing: job {job_id!r} already exists"
        if record.speculation != speculation:
            warnings.warn(f"{prefix}, with speculation {'on' if record.speculation else 'off'}", stacklevel=2)
        if record.priority != priority:
            warnings.warn(f"{prefix}, with priority {record.priority}", stacklevel=2)
        if reuse and not is_new:
            warnings.warn(f"{prefix}, and reuses only what its first submission named", stacklevel=2)
        if record.has_expired_files:
            warnings.warn(f"{prefix}, and its files were deleted", stacklevel=2)
        elif record.state in ("failed", "cancelled"):
            warnings.warn(f"{prefix}, in the state {record.state!r}; `retry` resumes it", stacklevel=2)
        return job_id

    def close_job(self, job_id: str) -> None:
        """Accept no more appends, and complete every group. The job ends once its tasks have. Safe to repeat."""
        self._loop.run(retry_while_stores_reply(self._sink, self._sink.close_job, job_id))

    def read_job_tail(self, job_id: str) -> "JobTail":
        """Return what prepare_job needs for an append to an open job."""
        with (appender := self._get_appender(job_id)).lock:
            appender.read_job()
            return appender.tail

    def preview_reuse(
        self,
        job: "Job | StrPath | PreparedJob",
        reuse: str | Sequence[str],
        *,
        open: bool = False,
        append: str | None = None,
    ) -> ReusePreview:
        """Return how many tasks a submission with reuse would run, and why. Submits nothing."""
        from forerun.job.compile.appends import JobTail, RepeatedAppendError

        def prepare_with_tail(tail: JobTail | None) -> PreparedJob:
            return job if isinstance(job, PreparedJob) else prepare_job(job, self.scheduler_count, tail=tail)

        if append is None:
            sources = self._prepare_reuse(reuse)
            return self._plan_reuse(prepare_with_tail(JobTail() if open else None), sources)[1]
        with (appender := self._get_appender(append)).lock, suppress(RepeatedAppendError):
            record = appender.read_job()
            compiled = appender.link_tasks(record, prepare_with_tail(appender.tail).compiled)
            return self._plan_reuse(PreparedJob(compiled, 0), self._prepare_reuse(reuse), appender.tail)[1]
        return ReusePreview(0, 0, 0, 0, 0, [])

    def _append_tasks(
        self,
        job_id: str,
        job: "Job | StrPath | PreparedJob",
        order: "Order | None",
        reuse: str | Sequence[str],
        on_preview: Callable[[ReusePreview], object] | None,
    ) -> None:
        from forerun.job.compile.appends import RepeatedAppendError

        def add_reuse(compiled: "CompiledJob") -> "CompiledJob":
            if reuse:
                sources = self._prepare_reuse(reuse)  # A repeated append does not need them, so they may be deleted.
                compiled, preview = self._plan_reuse(replace(prepared, compiled=compiled), sources, appender.tail)
                if on_preview:
                    on_preview(preview)
            return compiled

        def repeat(function: Callable[["CompiledJob"], T], compiled: "CompiledJob") -> T:
            return repeat_while_stores_reply(self._loop, self._sink, function, compiled)

        if reuse:
            fix_mmap_threshold()
        with (appender := self._get_appender(job_id)).lock, suppress(RepeatedAppendError):
            record = appender.read_job()
            prepared = (
                job
                if isinstance(job, PreparedJob)
                else prepare_job(job, self.scheduler_count, None, order, appender.tail)
            )
            repeat(self._check_requirements, prepared.compiled)
            appender.append_tasks(record, prepared.compiled, lambda each: repeat(add_reuse, each))

    def _get_appender(self, job_id: str) -> "Appender":
        from forerun.client.submit.appending import Appender

        if (appender := self._appender) is None or appender.job_id != job_id:
            appender = self._appender = Appender(self._loop, self._sink, job_id)
        return appender

    def _check_requirements(self, compiled: "CompiledJob") -> None:
        if self._local_size:
            from forerun.client.submit.requirements import check_local_confinement, check_local_requirements

            check_local_requirements(compiled, self._local_size)
            check_local_confinement(compiled, lambda: self.get_status(ended_job_limit=0).workers)
        if compiled.source_urls:
            from forerun.client.submit.requirements import check_source_access

            self._loop.run(check_source_access(self._config, compiled.source_urls))

    def _prepare_submission(
        self,
        job: "Job | StrPath | PreparedJob",
        job_id: str,
        order: "Order | None",
        starts_early: bool,
        stack: ExitStack,
        is_open: bool,
    ) -> tuple[PreparedJob, bytes]:
        """Compile job, uploading each large file as soon as it is hashed. Also return JobRecord.upload_key.

        With starts_early, the job's source tasks start meanwhile, and their leases are renewed until stack closes.
        """
        from forerun.job.compile.appends import JobTail
        from forerun.job.compile.compiler import Listeners

        def start_sources(settings: bytes, tasks: list[SourceTask]) -> None:
            stack.callback(self._loop.start(run_sources(self._monitor, StartSources(job_id, settings, tasks))).cancel)

        if isinstance(job, PreparedJob):
            return job, b""
        uploader = self._sink.blobs.create_uploader(job_id)
        stack.callback(self._loop.start(uploader.hold_uploads()).cancel)
        listeners = Listeners(
            lambda *file: self._loop.start(uploader.upload_file(*file)), start_sources if starts_early else None
        )
        return prepare_job(
            job, self.scheduler_count, listeners, order, JobTail() if is_open else None
        ), uploader.upload_key

    def _prepare_reuse(self, job_ids: str | Sequence[str]) -> list[JobRecord]:
        """Call this before the compilation, whose threads would otherwise keep as much memory as the plans need."""
        fix_mmap_threshold()
        jobs = list(map(self._get_job, [job_ids] if isinstance(job_ids, str) else dict.fromkeys(job_ids)))
        for job in jobs:
            check_files_kept(job, "reuse its results")
        return jobs

    def _plan_reuse(
        self, job: PreparedJob, sources: list[JobRecord], tail: "JobTail | None" = None
    ) -> tuple["CompiledJob", ReusePreview]:
        from forerun.client.reuse.submission import plan_reuse

        return plan_reuse(self._loop, self._monitor, job.compiled, sources, tail.manifests if tail else [])

    def wait(
        self, job_id: str, *, timeout_s: float | None = None, on_progress: Callable[[Report], object] | None = None
    ) -> Report:
        """Return the report as soon as the job has ended, or raise WaitTimeoutError after timeout_s.

        on_progress is called in this thread with a report every PROGRESS_INTERVAL_S, and with the final one.
        """
        interval_s = PROGRESS_INTERVAL_S if on_progress else None
        for report in self._loop.iterate(watch_job(self._monitor, job_id, timeout_s, interval_s)):
            if on_progress:
                on_progress(report)
        return report

    def get_report(self, job_id: str, *, steps: bool = False) -> Report:
        """Return the report so far. With steps, it has the summary by step however many records that takes to read."""
        job, summaries = self._loop.run(self._sink.get_job(job_id))
        return self._loop.run(self._monitor.create_full_report(job, summaries, steps))

    def write_report(self, job_id: str, path: str | os.PathLike[str]) -> None:
        """Write the HTML file of `forerun report`."""
        from forerun.client.report_page.page import render_page

        with open_atomically(parse_local_path("path", path)) as file:
            file.write(self._loop.run(render_page(self._monitor, job_id)).encode())

    def get_task_count(self, job_id: str) -> int:
        """Return the number of tasks in a job. Unlike get_report, this waits for no scheduler."""
        return self._get_job(job_id).task_count

    def get_status(self, *, ended_job_limit: int | None = DEFAULT_ENDED_JOB_LIMIT) -> ClusterStatus:
        """Return the nodes, the running jobs and the latest ended_job_limit other jobs. Needs no majority."""
        return self._loop.run(self._monitor.get_cluster_status(ended_job_limit))

    def debug_task(self, job_id: str, task_id: str, script: str | None = None) -> CompletedProcess[str]:
        """Run a shell in the task's sandbox on this machine, with its verified inputs.

        The shell runs script, whose output is returned, or else uses this process's stdin, stdout and stderr.
        """
        from forerun.client.debug import shell  # Imports the worker, which no other method needs.

        check_files_kept(self._get_job(job_id), f"debug task {task_id!r}")
        index = self._open_index(job_id)
        return shell.run_shell(
            lambda fds: self._loop.run(shell.debug_task(self._config, self._monitor, index, task_id, fds)), script
        )

    def explain_task(self, job_id: str, task_id: str) -> Explanation:
        """Return a task's provenance and attempts and, until it is committed, what it waits for."""
        return self._loop.run(explain_task(self._monitor, self._open_index(job_id), task_id))

    def get_logs(self, job_id: str, task_id: str) -> TaskLogs:
        """Return the end of stdout and stderr of a verified, committed or failed task."""
        return self._loop.run(read_task_logs(self._open_index(job_id), task_id))

    def get_group_status(self, job_id: str, group: str) -> GroupStatus:
        """Return whether every task of a group is committed and, if not, what the group waits for."""
        return self._loop.run(get_group_status(self._monitor, self._open_index(job_id), group))

    def wait_for_group(self, job_id: str, group: str, *, timeout_s: float | None = None) -> GroupStatus:
        """Return the status once the group is released, failed or cancelled. After timeout_s, it is "waiting"."""
        return self._loop.run(wait_for_group(self._monitor, self._open_index(job_id), group, timeout_s))

    def iterate_released_groups(self, job_id: str, *, follow: bool = True) -> Iterator[str]:
        """Yield each group once all of its tasks are committed. With follow, continue until the job has ended."""
        job = self._get_job(job_id)
        for commits in self._loop.iterate(
            iterate_commits(self._sink, job, follow, published_only=True, track_groups=True)
        ):
            yield from commits.released_groups

    def iterate_results(self, job_id: str, *, follow: bool = True, published_only: bool = True) -> Iterator[Result]:
        """Yield each committed task once, after its inputs. With follow, continue until the job has ended."""
        job = self._get_job(job_id)
        for commits in self._loop.iterate(iterate_commits(self._sink, job, follow, published_only)):
            for entry in commits.entries:
                files = commits.published_files.get(entry.id, ())
                yield Result(entry, {file.path: file for file in files if not file.is_directory}, self, job)

    def list_outputs(self, job_id: str, *, include_verified: bool = False) -> dict[str, FileSet]:
        """Return the names, sizes and digests of each committed command's files, published or not, by task id.

        include_verified adds the verified commands, which may yet run again with another output.
        """
        return self._loop.run(read_file_sets(self._sink, self._get_job(job_id), include_verified))

    def follow_outputs(self, job_id: str) -> Iterator[tuple[Report, dict[str, FileSet]]]:
        """Yield a report several times a second until the job has ended, with what list_outputs has gained by then."""
        return self._loop.iterate(follow_file_sets(self._monitor, job_id))

    def read_file(self, file: OutputFile) -> bytes:
        """Return the checked content of one of a Result's files."""
        if file.data is None:
            return self._loop.run(self._sink.read_blob(file.digest))
        return check_inline_data(file, file.data)

    def export_result(self, result: Result, output_directory: StrPath) -> Path | str:
        """Stream one task's published files to output_directory/<task id>/, and return that Path or s3:// URL."""
        directory = parse_destination("output_directory", output_directory)
        directories = result.record.directories if result.record.published else None

        async def export_files() -> None:
            async with open_file_exporter(self._sink, result._job, directory) as exporter:
                await exporter.add_files(
                    {result.id: [*result.files.values(), *map(create_directory_entry, directories or ())]}
                )

        self._loop.run(export_files())
        return directory.join(result.id).get_location()

    def export_results(
        self,
        job_id: str,
        *,
        ledger: StrPath | BinaryIO | None = None,
        output_directory: StrPath | None = None,
        follow: bool = False,
        on_group_released: Callable[[str], object] | None = None,
    ) -> int:
        """Write the ledger and the published files committed so far, and return the number of commit records.

        With follow, continue until the job has ended; a ledger file from an interrupted call is resumed.
        on_group_released is called in this thread with each group whose files and ledger lines are all written.
        """
        paths = _parse_destinations(ledger, output_directory)
        export = export_results(self._sink, self._get_job(job_id), *paths, follow, on_group_released is not None)
        for progress in self._loop.iterate(export):
            try:
                for group in progress.released_groups:
                    assert on_group_released
                    on_group_released(group)
            except BaseException:
                self._loop.run(export.aclose())  # Releases the export's locks.
                raise
        return progress.record_count

    def export_group(
        self,
        job_id: str,
        group: str,
        *,
        ledger: StrPath | BinaryIO | None = None,
        output_directory: StrPath | None = None,
        ro_crate: StrPath | None = None,
        resume: bool = False,
    ) -> GroupLedger:
        """Write a group's published files and the ledger of its ancestry, as far as they are committed.

        Other groups appear only as digests. ro_crate is a directory that receives both as a Workflow Run RO-Crate;
        for that, the group must be released. With resume, a ledger file that holds anything else is refused.
        """
        target, directory = _parse_destinations(ledger, output_directory)
        crate_directory = None if ro_crate is None else parse_destination("ro_crate", ro_crate)
        job, content = self._get_job(job_id), self._loop.run(read_group_ledger(self._open_index(job_id), group))
        self._loop.run(write_group(self._sink, job, content, target, directory, resume))
        if crate_directory is not None:
            self._loop.run(write_crate(self._sink, job, content, crate_directory))
        return content

    def cancel(self, job_id: str) -> JobState:
        """Stop a running job and return its final state. What is committed stays."""
        return self._loop.run(self._sink.cancel_job(job_id)).state

    def retry(self, job_id: str, *, accept_changed_mounts: bool = False) -> bool:
        """Resume a failed or cancelled job from its committed results. Returns False if nothing was done.

        In a running open job, it runs the failed tasks again.

        With accept_changed_mounts, the uncommitted tasks use the mounts and the hosts' programs as they are now, also
        in a running job.
        """
        job = self._get_job(job_id)
        if accept_changed_mounts:
            from forerun.client.reuse.reliance import check_plans_are_dispensable

            while True:  # Another reused result may commit after the check.
                reused_count = self._loop.run(check_plans_are_dispensable(self._sink, job_id))
                current = self._loop.run(self._sink.retry_job(job_id, True, reused_count))
                if (current.key, current.run) != (job.key, job.run):
                    return True
        return self._loop.run(self._sink.retry_job(job_id)).run != job.run

    def delete(self, job_id: str, *, files_only: bool = False, dry_run: bool = False) -> DeletedJob:
        """Remove a job that has ended, and all of its results, from the sink. With files_only, its ledger stays."""
        return self._loop.run(delete_job(self._sink, job_id, files_only, dry_run))

    def delete_older_than(
        self,
        days: float,
        *,
        files_only: bool = False,
        dry_run: bool = False,
        on_deleted: Callable[[DeletedJob], object] = lambda job: None,
    ) -> list[DeletedJob]:
        """Like delete, for each ended job whose submission and last commit were at least days ago."""
        jobs = []
        for job in self._loop.iterate(delete_old_jobs(self._sink, days, files_only, dry_run)):
            jobs.append(job)
            on_deleted(job)
        return jobs

    def backup(
        self, directory: StrPath, *, on_progress: Callable[[BackupProgress], object] | None = None
    ) -> BackupSummary:
        """Add a backup of every job to a directory or an s3:// prefix. Copies only the blobs that it lacks.

        on_progress is called every 10 s, and must not block or use this client.
        """
        return self._loop.run(back_up_sink(self._sink, self._open_archive(directory), on_progress))

    def restore(self, directory: StrPath, *, number: int | None = None, job_ids: Sequence[str] = ()) -> RestoreSummary:
        """Load backup number, by default the last, or only job_ids, each from the last backup that has it."""
        job_ids = [job_ids] if isinstance(job_ids, str) else job_ids
        return self._loop.run(restore_sink(self._sink, self._open_archive(directory), number, job_ids))

    def _open_archive(self, directory: StrPath) -> Path | BackupArchive:
        if isinstance(location := parse_path_or_location("directory", directory), Path):
            return location
        from forerun.s3.prefix import S3Prefix  # Imports botocore.
        from forerun.sink.backup_prefix import BackupPrefix

        return BackupPrefix(S3Prefix(location), self._sink)

    def _get_job(self, job_id: str) -> JobRecord:
        return self._loop.run(self._sink.get_job(job_id))[0]

    def _open_index(self, job_id: str) -> JobIndex:
        job = self._get_job(job_id)
        index = self._index
        if index is None or (index.catalog.job.key, index.catalog.job.submitted_at) != (job.key, job.submitted_at):
            index = JobIndex(self._sink, self._loop.run(JobCatalog.load(self._sink, job)))
        index = self._index = self._loop.run(index.revalidate_cache())
        return index


def _parse_destinations(
    ledger: StrPath | BinaryIO | None, output_directory: StrPath | None
) -> tuple[LedgerTarget, Destination | None]:
    target = parse_ledger_location(ledger) if isinstance(ledger, str | os.PathLike) else ledger
    return target, None if output_directory is None else parse_destination("output_directory", output_directory)


@contextmanager
def start_local_cluster(
    directory: StrPath | None = None,
    *,
    workers: int | None = None,
    slots: int | None = None,
    schedulers: int | None = None,
    stores: int | None = None,
) -> Iterator[Client]:
    """Yield a client of a cluster on this machine, which stops when the context ends or this process dies.

    The cluster's data stays in directory. Without a directory it is deleted, so read the results inside the context.
    """
    from forerun.cluster.local import run_local_cluster  # Only this function needs cryptography.

    options = ClusterOptions(workers=workers, slots=slots, schedulers=schedulers, stores=stores)
    launcher = run_local_cluster(None if directory is None else parse_local_path("directory", directory), options)
    with ExitStack() as stack:
        cluster = call_outside_loop(lambda: stack.enter_context(launcher))
        client = stack.enter_context(Client(cluster.directory))
        client._local_size = read_state(cluster.directory).size
        yield client
