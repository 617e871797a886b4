"""Serves the long polls on jobs and their owners."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NoReturn

from forerun.sink.protocol import MAX_POLL_S, AssignmentPage, ReadSummaries, WatchAssignments
from forerun.sink.records import Assignment, Assignments, JobRecord, PartitionSummary
from forerun.store import tables
from forerun.store.commands import check_partition
from forerun.store.metadata import UnknownJobError, take_page
from forerun.store.ordering.replication import ReplicatedRecords
from forerun.store.ordering.table import RecordReader

_MAX_RESUMABLE_KEYS = 1000


class AssignmentService:
    def __init__(self, records: ReplicatedRecords) -> None:
        self._records = records
        self._position = 0, 0  # The generation and the revision of _jobs.
        # By ascending key, for each running job: its encoded record, and the first revision at which this store saw it.
        self._jobs: dict[str, tuple[bytes, int]] = {}

    async def wait_for_assignments(self, request: WatchAssignments) -> AssignmentPage | None:
        records = self._records
        if request.known_revision == 0 or request.generation not in (0, records.get_start_revision()):
            await records.read_records()  # This store may be behind, or in a generation that the others have left.
        elif not await records.wait_for_records(partial(_is_newer, request.known_revision), MAX_POLL_S):
            return None
        reader, generation = records.get_records(), records.get_start_revision()
        self._update_jobs(reader, generation, revision := _get_revision(reader))
        has_base = request.base_generation == generation and request.base_revision <= revision
        base_revision, after_key = request.base_revision if has_base else 0, tables.format_job_key(request.after_key)
        entries: Iterator[Assignment | int] = (
            reader.require_encoded(tables.JOBS, key) if seen_revision > base_revision else int(key)
            for key, (_, seen_revision) in self._jobs.items()
            if key > after_key
        )
        worker_records = {name: value for name, (_, value) in reader.read_table(tables.WORKER_RECORDS).items()}
        resumable_keys = tables.list_job_keys(reader, tables.RESUMABLE_JOBS)[-_MAX_RESUMABLE_KEYS:]
        header = Assignments(revision, [], worker_records, resumable_keys, generation)
        return AssignmentPage(header, *take_page(entries))

    def _update_jobs(self, reader: RecordReader, generation: int, revision: int) -> None:
        """A job's record never returns to an earlier value, so an equal value has not changed meanwhile."""
        if self._position != (generation, revision):
            previous = self._jobs if self._position[0] == generation else {}
            values, self._position = reader.copy_values(tables.JOBS), (generation, revision)
            self._jobs = {
                key: known if (known := previous.get(key)) and known[0] == value else (value, revision)
                for key in reader.list_keys(tables.RUNNING_JOBS)
                for value in [values.get(key, b"")]
            }


async def read_generation(records: ReplicatedRecords) -> int:
    await records.read_records()  # This store may be in a generation that the others have left.
    return records.get_start_revision()


async def read_summaries(records: ReplicatedRecords, request: ReadSummaries) -> dict[int, PartitionSummary]:
    reader, job = await records.read_records(), request.job
    if reader.get_record(tables.JOB_KEYS, job.id) != job.key:
        raise UnknownJobError(f"job {job.id!r} was deleted")
    check_partition(job, max(request.partitions, default=0))
    return {each: tables.get_log_state(reader, job.key, each).summary for each in request.partitions}


async def wait_for_job_end(records: ReplicatedRecords, job: JobRecord, timeout_s: float) -> None:
    """Return when the run of job, which this store has read as running, has ended, or after timeout_s."""
    checked_revision = 0

    def has_ended(reader: RecordReader) -> bool:
        nonlocal checked_revision
        if not _is_newer(checked_revision, reader):
            return False
        checked_revision = _get_revision(reader)
        current = tables.get_assignment(reader, job.key)
        return current is None or current.job != job

    await records.wait_for_records(has_ended, timeout_s)


async def follow_deletions(records: ReplicatedRecords, on_job_deleted: Callable[[], None]) -> NoReturn:
    known_revision = 0

    def has_new_deletion(reader: RecordReader) -> bool:
        return tables.get_counter(reader, tables.JOB_DELETION_REVISION) > known_revision

    while True:
        await records.wait_for_records(has_new_deletion, None)
        known_revision = tables.get_counter(records.get_records(), tables.JOB_DELETION_REVISION)
        on_job_deleted()


def _get_revision(reader: RecordReader) -> int:
    return tables.get_counter(reader, tables.CONTROL_REVISION) or 1


def _is_newer(revision: int, reader: RecordReader) -> bool:
    return _get_revision(reader) > revision
