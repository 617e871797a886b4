"""The reads and writes of jobs, logs and incarnations that the rest of a store uses."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from hashlib import sha256
from typing import TypeVar, cast

from msgspec import msgpack
from msgspec.structs import replace

from forerun.errors import InvalidInputError
from forerun.messages.checkpoints import CheckpointOwner
from forerun.sink.blob_protocol import Acknowledgement
from forerun.sink.formats import SEGMENT_FORMAT
from forerun.sink.job_ids import check_job_id
from forerun.sink.protocol import (
    AppendBatch,
    ExtendJob,
    FindPreviousJob,
    JobImage,
    JobProgress,
    LogEntry,
    PinPage,
    ReadPins,
    RestoreJob,
    Segment,
    SubmitJob,
)
from forerun.sink.records import Action, Assignment, JobRecord, Ownership, PartitionSummary
from forerun.sink.retained import BlobLoader
from forerun.store import commands, tables
from forerun.store.catalog import MAX_PAGE_ENTRIES, Acknowledgements, ChangeReader, StoredJob
from forerun.store.etcd.client import MAX_VALUE_BYTES
from forerun.store.job_follower import JobFollower
from forerun.store.ordering.replication import Command, ReplicatedRecords
from forerun.store.ordering.table import RecordReader
from forerun.store.tool_pins import export_pin_sets, read_pin_page, select_pin_sets

T = TypeVar("T")

_FRAGMENT_BYTES = MAX_VALUE_BYTES // 2
MAX_PAGE_BYTES = 4 << 20


class UnknownJobError(InvalidInputError):
    """The job was never submitted, or it was deleted."""


class JobReader:
    """Reads jobs and their logs from the records that read_records returns."""

    def __init__(self, read_records: Callable[[], Awaitable[RecordReader]], read_blobs: BlobLoader) -> None:
        self._read_records = read_records
        self._read_blobs = read_blobs
        self._keys_by_name = defaultdict[str, list[int]](list)  # Of jobs, ascending. Some may be deleted.
        self._last_indexed_key = ""

    async def list_jobs(self) -> list[JobRecord]:
        return [assignment.job for assignment in (await self._read_records()).read_table(tables.JOBS).values()]

    async def list_tombstones(self) -> list[JobRecord]:
        return list((await self._read_records()).read_table(tables.TOMBSTONES).values())

    async def find_last_job(self) -> JobRecord | None:
        records = await self._read_records()
        keys = records.list_keys(tables.JOBS)
        return records.require_record(tables.JOBS, keys[-1]).job if keys else None

    async def read_job_page(self, after_key: int, deleted: bool) -> tuple[list[JobRecord], bool]:
        records = await self._read_records()
        keys = records.list_keys(tables.TOMBSTONES if deleted else tables.JOBS)
        del keys[: bisect_right(keys, tables.format_job_key(after_key))]
        if deleted:
            return take_page(records.require_record(tables.TOMBSTONES, key) for key in keys)
        return take_page(records.require_record(tables.JOBS, key).job for key in keys)

    async def find_previous_job(self, request: FindPreviousJob) -> JobProgress | None:
        records = await self._read_records()
        keys = records.list_keys(tables.JOBS)
        for key in keys[bisect_right(keys, self._last_indexed_key) :]:
            self._keys_by_name[records.require_record(tables.JOBS, key).job.name].append(int(key))
            self._last_indexed_key = key
        running_keys = set(tables.list_job_keys(records, tables.RUNNING_JOBS))
        for job_key in reversed(self._keys_by_name.get(request.name, ())):
            if job_key < request.before_key and job_key not in running_keys:
                assignment = tables.get_assignment(records, job_key)
                if assignment and assignment.job.state != "cancelled":
                    return assignment.job, [log.summary for log in tables.list_log_states(records, assignment.job)]
        return None

    def follow_jobs(self) -> ChangeReader:
        follower = JobFollower()

        async def read_changes() -> dict[int, StoredJob | None]:
            return follower.read_changes(await self._read_records())

        return read_changes

    async def get_job_image(self, job_id: str, has_pin_sets: bool = False) -> JobImage:
        records = await self._read_records()
        if (assignment := tables.find_assignment(records, job_id)) is None:
            raise UnknownJobError(f"no job has the id {job_id!r}")
        logs = tables.list_log_states(records, assignment.job)
        history = tables.get_history(records, assignment.job.key)
        pin_sets = export_pin_sets(records, assignment.job.key) if has_pin_sets else {}
        return JobImage(assignment, [log.summary for log in logs], [log.length for log in logs], history, pin_sets)

    async def read_pin_page(self, request: ReadPins) -> PinPage | None:
        return read_pin_page(await self._read_records(), request)

    async def list_segments(self, job: JobRecord) -> list[list[Segment]]:
        records = await self._read_records()
        if (current := tables.get_assignment(records, job.key)) is None:
            raise UnknownJobError(f"job {job.id!r} was deleted")
        log_keys = (tables.format_log_key(job.key, partition) for partition in range(current.job.partition_count))
        return [records.get_record(tables.SEGMENTS, log_key) or [] for log_key in log_keys]

    async def read_logs(self, job: JobRecord, start_indices: Mapping[int, int]) -> dict[int, list[LogEntry]]:
        """See Catalog.read_logs."""
        return (await self.read_log_page(job, start_indices, reads_all=True))[0]

    async def read_log_page(
        self,
        job: JobRecord,
        start_indices: Mapping[int, int],
        max_count: int = MAX_PAGE_ENTRIES,
        reads_all: bool = False,
    ) -> tuple[dict[int, list[LogEntry]], dict[int, int]]:
        """Return at most max_count entries from start_indices on, and the lengths of those logs."""
        records = await self._read_records()
        if (current := tables.get_job_owners(records, job.key)) is None:
            raise UnknownJobError(f"job {job.id!r} was deleted")
        if reads_all:
            start_indices = dict.fromkeys(range(current.job.partition_count), 0) | dict(start_indices)
        lengths, parts, remaining_count = {}, {}, max_count
        for partition, start_index in start_indices.items():
            commands.check_partition(current.job, partition)
            log = tables.get_log_state(records, job.key, partition)
            indices = range(start_index, log.length)[:remaining_count]
            remaining_count -= len(indices)
            lengths[partition] = log.length
            parts[partition] = _locate_entries(records, tables.format_log_key(job.key, partition), log, indices)
        digests = [digest for slices, _ in parts.values() for digest, _ in slices]
        blobs = dict(zip(digests, await self._read_blobs(digests), strict=True)) if digests else {}
        return {
            partition: [entry for digest, part in slices for entry in SEGMENT_FORMAT.decode(blobs[digest])[part]] + tail
            for partition, (slices, tail) in parts.items()
        }, lengths


class Metadata(JobReader):
    """Reads are linearizable, and a write returns once it is durable. Repeating a write has no further effect."""

    def __init__(self, records: ReplicatedRecords, read_blobs: BlobLoader) -> None:
        super().__init__(records.read_records, read_blobs)
        self._records = records

    async def prepare_submission(self, job_id: str, replaced_key: int) -> JobRecord | int:
        records = await self._records.read_records()
        assignment = tables.find_assignment(records, job_id)
        if assignment and assignment.job.key != replaced_key:
            return assignment.job
        return tables.get_counter(records, tables.JOB_DELETION_REVISION)

    async def create_job(
        self, job: JobRecord, request: SubmitJob, acknowledgements: Acknowledgements
    ) -> JobRecord | None:
        """Return the answer to request. job replaces request.job."""
        check_job_id(job.id)
        count = job.partition_count
        image = JobImage(
            Assignment(job, [Ownership()] * count), [PartitionSummary()] * count, [0] * count, pin_sets=request.pin_sets
        )
        command = commands.CreateJob(
            image,
            [[]] * count,
            request.deletion_revision,
            dict(acknowledgements),
            None,
            job.actions[0],
            request.shared_job_keys,
        )
        return await self._run_large_command(job.id, command)

    async def restore_job(
        self, request: RestoreJob, acknowledgements: Acknowledgements, action: Action
    ) -> JobRecord | None:
        """Like create_job, for a job that has logs."""
        check_job_id(request.image.assignment.job.id)
        image = replace(request.image, pin_sets=select_pin_sets(request.image.pin_sets))
        command = commands.CreateJob(
            image,
            request.segments,
            request.deletion_revision,
            dict(acknowledgements),
            request.replaced,
            action,
            request.shared_job_keys,
            request.pin_upload,
        )
        return await self._run_large_command(image.assignment.job.id, command)

    async def extend_job(self, request: ExtendJob, acknowledgements: Acknowledgements) -> bool:
        command = commands.ExtendJob(
            request.job, request.previous_digest, request.shared_job_keys, dict(acknowledgements), request.pin_sets
        )
        return await self._run_large_command(request.job.id, command) is not None

    async def _run_large_command(self, key: str, command: Command[T], is_grouped: bool = False) -> T | None:
        """Run a LargeCommand. Also returns None if another command with key has replaced one of its fragments."""
        if len(data := msgpack.encode(command)) <= MAX_VALUE_BYTES:
            return await (self._records.run_grouped_command if is_grouped else self._records.run_command)(command)
        result, offsets = None, range(0, len(data), _FRAGMENT_BYTES)
        for index, offset in enumerate(offsets):
            digest = sha256(data).digest() if offset == offsets[-1] else b""
            fragment = data[offset : offset + _FRAGMENT_BYTES]
            result = await self._records.run_command(commands.AddJobFragment(key, index, fragment, digest))
        return cast(T | None, result)

    async def append_entry(self, request: AppendBatch, acknowledgements: Acknowledgements) -> bool:
        """Commit a batch. Return False if only an acknowledgement is outdated. Raises FencedError."""
        key = f"{request.job.id}\n{request.partition}"  # No job id has a line break.
        command = _build_append_command(request, acknowledgements)
        is_appended = await self._run_large_command(key, command, is_grouped=True)
        return is_appended or await self.is_entry_appended(request)

    async def is_entry_appended(self, request: AppendBatch) -> bool:
        """Return whether an earlier copy of request has committed. Raises FencedError if none ever can."""
        command = _build_append_command(request, {})
        current, log = command.check_fences(await self._records.read_records())
        if request.log_index >= log.length:
            return False
        try:
            logs, _ = await self.read_log_page(request.job, {request.partition: request.log_index}, 1)
        except UnknownJobError:
            raise command.create_error("the job was deleted") from None
        if logs[request.partition][0] != request.entry:
            command.check_writer(current)
            raise command.create_error("another batch has that index")
        return True

    def is_owner_replaced(self, job_key: int, owner: CheckpointOwner) -> bool:
        """See Catalog.is_owner_replaced."""
        if owner.generation not in (0, self._records.get_start_revision()):
            return True
        current = tables.get_assignment(self._records.get_records(), job_key)
        owners = current.owners if current else []
        return owner.partition < len(owners) and owner.epoch < owners[owner.partition].epoch

    async def register_incarnation(self, store_name: str) -> int:
        """Return a new incarnation of a store. Its earlier acknowledgements can no longer commit anything."""
        previous = (await self._records.read_records()).get_record(tables.INCARNATIONS, store_name)
        return await self._records.run_command(commands.RegisterIncarnation(store_name, previous))

    async def revoke_acknowledgements(self, store_name: str, scope: str, last: Acknowledgement) -> None:
        await self._records.run_command(commands.RevokeAcknowledgements(store_name, scope, last))


def take_page(items: Iterable[T]) -> tuple[list[T], bool]:
    """Return the first items that fill MAX_PAGE_BYTES, and whether they are all."""
    page: list[T] = []
    byte_count = 0
    for item in items:
        if byte_count >= MAX_PAGE_BYTES:
            return page, False
        page.append(item)
        byte_count += len(msgpack.encode(item))
    return page, True


def _locate_entries(
    records: RecordReader, log_key: str, log: tables.LogState, indices: range
) -> tuple[list[tuple[bytes, slice]], list[LogEntry]]:
    """Return the slices of segments that hold the sealed entries among indices, and the other entries."""
    slices, start_index = [], 0
    if indices and indices.start < log.sealed_length:
        for segment in records.require_record(tables.SEGMENTS, log_key):
            if indices.start < segment.end_index and start_index < indices.stop:
                slices.append((segment.digest, slice(max(indices.start - start_index, 0), indices.stop - start_index)))
            start_index = segment.end_index
    return slices, tables.list_entries(records, log_key, range(max(indices.start, log.sealed_length), indices.stop))


def _build_append_command(request: AppendBatch, acknowledgements: Acknowledgements) -> commands.AppendEntry:
    return commands.AppendEntry(
        request.job,
        request.partition,
        request.ownership,
        request.log_index,
        request.entry,
        request.summary,
        dict(acknowledgements),
        request.generation,
    )
