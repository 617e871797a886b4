"""Serves the long polls on jobs and their owners."""

from bisect import bisect_right
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from forerun.sink.protocol import MAX_POLL_S, AssignmentPage, ReadSummaries, WatchAssignments
from forerun.sink.records import Assignments, JobRecord, PartitionSummary
from forerun.store import tables
from forerun.store.commands import check_partition
from forerun.store.metadata import UnknownJobError, take_page
from forerun.store.ordering.replication import ReplicatedRecords
from forerun.store.ordering.table import RecordReader

_MAX_RESUMABLE_KEYS = 1000


async def wait_for_assignments(records: ReplicatedRecords, request: WatchAssignments) -> AssignmentPage | None:
    if request.known_revision == 0 or request.generation not in (0, records.get_start_revision()):
        await records.read_records()  # This store may be behind, or in a generation that the others have left.
    elif not await records.wait_for_records(partial(_is_newer, request.known_revision), MAX_POLL_S):
        return None
    reader = records.get_records()
    keys = reader.list_keys(tables.RUNNING_JOBS)
    del keys[: bisect_right(keys, tables.format_job_key(request.after_key))]
    jobs, is_last = take_page(reader.require_encoded(tables.JOBS, key) for key in keys)
    worker_records = {name: value for name, (_, value) in reader.read_table(tables.WORKER_RECORDS).items()}
    resumable_keys = tables.list_job_keys(reader, tables.RESUMABLE_JOBS)[-_MAX_RESUMABLE_KEYS:]
    generation = records.get_start_revision()
    return Assignments(_get_revision(reader), jobs, worker_records, resumable_keys, generation), is_last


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
