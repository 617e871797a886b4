"""Every write to the sink's records. Each store executes the same commands in the same order. Performs no I/O.

A command can arrive more than once, and arbitrarily late. It therefore names the state that it expects, and a
repetition changes nothing.
"""

from collections.abc import Sequence
from hashlib import sha256
from itertools import zip_longest
from typing import Self

from msgspec import Struct, ValidationError, msgpack
from msgspec.structs import replace

from forerun.errors import FencedError, InvalidInputError
from forerun.sink import protocol
from forerun.sink.blob_protocol import Acknowledgement, get_result_bucket, get_staging_bucket, get_submission_bucket
from forerun.sink.protocol import MAX_WORKER_RECORD_BYTES, SEGMENT_LENGTH, JobImage, JobVersion, LogEntry, Pins, Segment
from forerun.sink.records import Action, Assignment, JobRecord, JobState, Ownership, PartitionSummary, PinSet, TreePin
from forerun.store import tables
from forerun.store.ordering.table import RecordReader, Transaction
from forerun.store.tables import JobOwners, LogState, format_entry_key, format_job_key, format_log_key
from forerun.store.tool_pins import (
    FilePins,
    adopt_pin_upload,
    delete_pin_sets,
    extend_pin_sets,
    import_pin_sets,
    stage_pins,
)

MAX_WORKER_RECORDS = 4096
_MIN_FINAL_SEGMENT_LENGTH = 4  # Fewer entries take about as much space as the record of their segment.
_EXTENDED_FIELDS = (  # Of JobRecord.
    *("appends_digest", "append_count", "task_count", "partition_count"),
    *("group_count", "group_names_digest", "shared_groups", "objects"),
)


class CreateJob(Struct, tag=True):
    """Submits a job, or restores one whose logs are all in segments."""

    image: JobImage
    segments: list[list[Segment]]
    deletion_revision: int
    acknowledgements: dict[str, Acknowledgement]
    replaced: JobVersion | None = None  # An earlier state of the restored job.
    action: Action | None = None
    shared_job_keys: list[int] = []
    pin_upload: protocol.PinUpload | None = None

    def execute(self, transaction: Transaction) -> JobRecord | None:
        """Return the job that has the id, or None if a deletion or a restart has voided the command."""
        assignment = self.image.assignment
        if existing := tables.find_assignment(transaction, assignment.job.id):
            log_lengths = [log.length for log in tables.list_log_states(transaction, existing.job)]
            if (existing.job, log_lengths) != self.replaced:
                return existing.job
        if (objects := assignment.job.objects) and transaction.get_record(tables.CLOSED_UPLOADS, objects.owner):
            raise FencedError(f"the stores have given up the uploads of job {assignment.job.id!r}")
        deleted_revision = transaction.get_record(tables.JOB_DELETIONS, assignment.job.id) or 0
        # A revision beyond the counter is from a history that the stores have lost.
        if (
            not deleted_revision
            <= self.deletion_revision
            <= tables.get_counter(transaction, tables.JOB_DELETION_REVISION)
        ):
            return None
        if not _have_files(transaction, self.shared_job_keys):
            return None
        bucket = get_submission_bucket(assignment.job.id, assignment.job.bucket_key)
        if _is_any_revoked(transaction, self.acknowledgements, bucket, get_staging_bucket(bucket)):
            return None
        if existing:
            DeleteJob(CancelJob(existing.job).execute(transaction) or existing.job).execute(transaction)
        job = replace(assignment.job, key=transaction.revision)
        sealed_lengths = [segments[-1].end_index if segments else 0 for segments in self.segments]
        counts = {job.partition_count, len(assignment.owners), len(self.image.summaries), len(sealed_lengths)}
        if len(counts) > 1 or sealed_lengths != self.image.log_lengths:
            raise InvalidInputError(f"the owners, summaries and logs of job {job.id!r} do not match its partitions")
        for partition, (length, summary) in enumerate(zip(sealed_lengths, self.image.summaries, strict=True)):
            transaction.put_record(
                tables.SEGMENTS, format_log_key(job.key, partition), self.segments[partition] or None
            )
            put_log_state(transaction, job, partition, LogState(length, length, summary))
        transaction.put_record(tables.HISTORIES, format_job_key(job.key), self.image.history or None)
        import_pin_sets(transaction, job.key, self.image.pin_sets)
        if self.pin_upload:
            adopt_pin_upload(transaction, job, self.pin_upload)
        _log_action(transaction, self.action)
        put_assignment(transaction, replace(assignment, job=job, owners=_clear_owners(assignment.owners)))
        return job


class ExtendJob(Struct, tag=True):
    """Adds the partitions of an append."""

    job: JobRecord
    previous_digest: bytes
    shared_job_keys: list[int]
    acknowledgements: dict[str, Acknowledgement]
    pin_sets: dict[str, PinSet]

    def execute(self, transaction: Transaction) -> JobRecord | None:
        """Return the job if it has this append as its last one, and otherwise None."""
        current, new = tables.get_assignment(transaction, self.job.key), self.job
        if current is None or (job := current.job).submitted_at != new.submitted_at:
            return None
        if job.appends_digest == new.appends_digest:
            return job
        # A state recurs after a retry, which may also have deleted the pins that the append was planned for.
        if not job.is_open or (job.run, job.state, job.appends_digest) != (new.run, "running", self.previous_digest):
            return None
        if _is_any_revoked(transaction, self.acknowledgements, get_submission_bucket(job.id, job.bucket_key)):
            return None
        if new.objects and new.objects != job.objects:
            is_closed = transaction.get_record(tables.CLOSED_UPLOADS, new.objects.owner)
            if is_closed or not _have_files(transaction, self.shared_job_keys):
                return None
            if job.objects:
                transaction.put_record(tables.APPEND_UPLOADS, job.objects.owner, job.key)
        extend_pin_sets(transaction, job, self.pin_sets)
        for partition in range(job.partition_count, new.partition_count):
            put_log_state(transaction, job, partition, LogState())
        owners = current.owners + [Ownership()] * (new.partition_count - job.partition_count)
        job = replace(job, **{name: getattr(new, name) for name in _EXTENDED_FIELDS})
        put_assignment(transaction, replace(current, job=job, owners=owners))
        return job


class CloseJob(Struct, tag=True):
    job: JobRecord

    def execute(self, transaction: Transaction) -> JobRecord | None:
        if (current := tables.get_assignment(transaction, self.job.key)) and current.job.is_open:
            put_assignment(transaction, current := replace(current, job=replace(current.job, is_open=False)))
            if current.job.state == "running":
                _end_settled_job(transaction, current.job)
        return _get_job(transaction, self.job.key)


class AddJobFragment(Struct, tag=True):
    """A part of an encoded LargeCommand that exceeds the size of one command, as with thousands of pins."""

    key: str  # Of tables.JOB_FRAGMENTS.
    index: int
    data: bytes
    digest: bytes = b""  # Of all parts, in the last one.

    def execute(self, transaction: Transaction) -> JobRecord | bool | None:
        """The last one returns that command's result, or None if it must be sent again from the first."""
        fragments = [*(transaction.get_record(tables.JOB_FRAGMENTS, self.key) or [])[: self.index], self.data]
        transaction.put_record(tables.JOB_FRAGMENTS, self.key, None if self.digest else fragments)
        if self.digest and sha256(data := b"".join(fragments)).digest() == self.digest:
            command: LargeCommand = msgpack.decode(data, type=LargeCommand)
            return command.execute(transaction)
        return None


class StagePins(protocol.StagePins, tag=True):
    def execute(self, transaction: Transaction) -> None:
        stage_pins(transaction, self)


class CloseUpload(Struct, tag=True):
    """Keeps every later submission from naming the upload, so that its unused objects can be deleted."""

    owner: str

    def execute(self, transaction: Transaction) -> None:
        transaction.put_record(tables.CLOSED_UPLOADS, self.owner, True)


class CancelJob(Struct, tag=True):
    job: JobRecord

    def execute(self, transaction: Transaction) -> JobRecord | None:
        if (current := _get_same_run(transaction, self.job)) and current.job.state == "running":
            _end_job(transaction, current, "cancelled")
        return _get_job(transaction, self.job.key)


class RetryJob(Struct, tag=True):
    job: JobRecord
    accept_changed_mounts: bool
    reused_count: int | None = None

    def execute(self, transaction: Transaction) -> JobRecord | None:
        current = _get_same_run(transaction, self.job)
        if current is None or not (
            self.job.state != "running" or self.accept_changed_mounts or _has_open_failure(transaction, current.job)
        ):
            return _get_job(transaction, self.job.key)
        if current.job.state == "succeeded":
            raise InvalidInputError(f"job {self.job.id!r} has succeeded; only a failed or cancelled job can be retried")
        if current.job.has_expired_files:
            raise InvalidInputError(f"job {self.job.id!r} cannot be retried, because its files were deleted")
        logs = tables.list_log_states(transaction, current.job)
        if self.reused_count not in (None, sum(log.summary.counters.reused_count for log in logs)):
            return current.job
        job = replace(current.job, state="running", run=current.job.run + 1)
        if current.job.state == "running" and not self.accept_changed_mounts:
            job = replace(job, continued_run_count=job.continued_run_count + 1)
        for partition, log in enumerate(logs):
            has_remaining = log.summary.failed_count or log.summary.blocked_count or log.summary.verified_count
            stays_settled = log.summary.settled and job.append_count > 0 and not has_remaining  # It may be dormant.
            summary = replace(log.summary, settled=stays_settled, failed_count=0, blocked_count=0)
            put_log_state(transaction, job, partition, replace(log, summary=summary))
        if self.accept_changed_mounts:
            delete_pin_sets(transaction, job.key, keeps_sources=True)
            job = replace(job, repinned_run=job.run, repinned_partition_count=job.partition_count)
            current = Assignment(job, current.owners)
        put_assignment(transaction, current := replace(current, job=job, owners=_clear_owners(current.owners)))
        _end_settled_job(transaction, current.job)  # It may have no task.
        return _get_job(transaction, job.key)


class DeleteJob(Struct, tag=True):
    job: JobRecord
    files_only: bool = False

    def execute(self, transaction: Transaction) -> JobRecord | None:
        if (current := _get_same_run(transaction, self.job)) is None:
            return _get_job(transaction, self.job.key)
        job = current.job
        if "running" in (job.state, self.job.state):
            raise InvalidInputError(f"job {job.id!r} is running; cancel it before you delete it")
        transaction.put_record(tables.JOB_DELETIONS, job.id, transaction.revision)
        if self.files_only:
            put_assignment(transaction, replace(current, job=(job := replace(job, has_expired_files=True))))
            _put_revisions(transaction, tables.JOB_DELETION_REVISION)
            return job
        for partition, log in enumerate(tables.list_log_states(transaction, job)):
            log_key = format_log_key(job.key, partition)
            _delete_entries(transaction, log_key, log.sealed_length, log.length)
            transaction.delete_records(log_key, tables.LOG_STATES, tables.SEGMENTS, tables.SEALABLE_LOGS)
        delete_pin_sets(transaction, job.key)
        transaction.delete_records(job.id, tables.JOB_KEYS)
        transaction.delete_records(format_job_key(job.key), tables.JOBS, tables.RESUMABLE_JOBS, tables.HISTORIES)
        transaction.put_record(tables.TOMBSTONES, format_job_key(job.key), job)
        _put_revisions(transaction, tables.CONTROL_REVISION, tables.JOB_DELETION_REVISION)
        return None


class ChangeJob(Struct, tag=True):
    """Executes command, and records action if that has changed the job."""

    command: CancelJob | RetryJob | DeleteJob | CloseJob
    action: Action

    def execute(self, transaction: Transaction) -> JobRecord | None:
        previous = _get_job(transaction, key := self.command.job.key)
        job = self.command.execute(transaction)
        if previous and job != previous:
            _log_action(transaction, action := replace(self.action, job_id=previous.id))
            if job and (current := tables.get_assignment(transaction, key)):
                job = replace(job, actions=(*job.actions, action))
                put_assignment(transaction, replace(current, job=job))
        return job


class RecordRecovery(Struct, tag=True):
    """Each store that received the request sends this."""

    request_id: str
    action: Action

    def execute(self, transaction: Transaction) -> None:
        if not transaction.get_record(tables.RECOVERIES, self.request_id):
            transaction.put_record(tables.RECOVERIES, self.request_id, True)
            _log_action(transaction, self.action)


class ClaimPartitions(Struct, tag=True):
    job: JobRecord
    epochs: dict[int, int]
    scheduler: str
    incarnation: int

    def execute(self, transaction: Transaction) -> list[int]:
        current = _get_same_run(transaction, self.job)
        if current is None or current.job.state != "running":
            return []
        check_partition(current.job, max(self.epochs, default=0))
        owners = current.owners.copy()
        claimed = {index: Ownership(self.scheduler, self.incarnation, epoch) for index, epoch in self.epochs.items()}
        for index, ownership in claimed.items():
            if ownership.epoch == owners[index].epoch + 1:
                owners[index] = ownership
        if owners != current.owners:
            put_assignment(transaction, replace(current, owners=owners))
        return [index for index, ownership in claimed.items() if owners[index] == ownership]


class PinTools(Struct, tag=True):
    job: JobRecord
    trees: dict[str, TreePin]
    file_proposals: list[dict[str, bytes | None]]
    has_earlier_pins: bool = False

    def execute(self, transaction: Transaction) -> Pins:
        if (current := _get_same_run(transaction, self.job)) is None or current.job.state != "running":
            return Pins()
        files = (file_pins := FilePins(transaction, current)).pin_versions(self.file_proposals)
        trees = {name: current.trees.get(name, pin) for name, pin in self.trees.items()}
        if new_names := trees.keys() - current.trees.keys():
            if not self.has_earlier_pins and (earlier := file_pins.read_earlier_pins(new_names)):
                return Pins({}, files, earlier)
            put_assignment(transaction, replace(current, trees=current.trees | trees))
        return Pins(trees, files)


class PutHistory(Struct, tag=True):
    """Replaces a job's history, unless another store has done so meanwhile."""

    job_key: int
    previous_digest: bytes
    data: bytes

    @classmethod
    def create(cls, job: JobRecord, previous_data: bytes, data: bytes) -> Self:
        return cls(job.key, sha256(previous_data).digest(), data)

    def execute(self, transaction: Transaction) -> None:
        is_current = sha256(tables.get_history(transaction, self.job_key)).digest() == self.previous_digest
        if is_current and _get_job(transaction, self.job_key):
            transaction.put_record(tables.HISTORIES, format_job_key(self.job_key), self.data)


class AppendEntry(Struct, tag=True):
    """The commit point."""

    job: JobRecord
    partition: int
    ownership: Ownership
    log_index: int
    entry: LogEntry
    summary: PartitionSummary
    acknowledgements: dict[str, Acknowledgement]
    generation: int = 0

    def execute(self, transaction: Transaction) -> bool:
        """Return False if log_index is taken or an acknowledgement is outdated. Raises FencedError."""
        if self.generation not in (0, transaction.start_revision):
            raise self.create_error("the stores have started another generation")
        current, log = self.check_fences(transaction)
        if self.log_index < log.length or _is_any_revoked(
            transaction, self.acknowledgements, get_result_bucket(self.job)
        ):
            return False
        entry_key = format_entry_key(format_log_key(self.job.key, self.partition), self.log_index)
        transaction.put_record(tables.LOG_ENTRIES, entry_key, self.entry)
        put_log_state(
            transaction, current.job, self.partition, LogState(log.length + 1, log.sealed_length, self.summary)
        )
        if self.summary.settled and not log.summary.settled:
            _end_settled_job(transaction, current.job, self.partition)
        return True

    def check_fences(self, records: RecordReader) -> tuple[JobOwners, LogState]:
        """Raise FencedError unless log_index is taken already, or this writer may append it."""
        if (current := tables.get_job_owners(records, self.job.key)) is None:
            raise self.create_error("the job was deleted")
        check_partition(current.job, self.partition)
        log = tables.get_log_state(records, self.job.key, self.partition)
        if self.log_index < log.length:
            return current, log
        self.check_writer(current)
        if self.log_index > log.length:
            raise self.create_error("the log is shorter")
        return current, log

    def check_writer(self, current: JobOwners) -> None:
        """Raise FencedError if the writer's run has ended or it has lost the partition."""
        if (current.job.run, current.job.state) != (self.job.run, "running"):
            raise self.create_error(f"run {self.job.run} has ended; run {current.job.run} is {current.job.state}")
        if current.decode_owner(self.partition) != self.ownership or self.ownership.scheduler is None:
            owner = self.ownership
            raise self.create_error(f"{owner.scheduler} does not own the partition in epoch {owner.epoch}")

    def create_error(self, reason: str) -> FencedError:
        return FencedError(
            f"cannot append log_index={self.log_index} to partition {self.partition} of job {self.job.id!r}: {reason}"
        )


class SealEntries(Struct, tag=True):
    """Replaces log entries with the segments that hold them."""

    job_key: int
    segments: dict[int, tuple[int, Segment]]  # Partition -> the index of the segment's first entry, and the segment.
    acknowledgements: dict[str, Acknowledgement]

    def execute(self, transaction: Transaction) -> None:
        job = _get_job(transaction, self.job_key)
        if job is None or _is_any_revoked(transaction, self.acknowledgements, get_result_bucket(job)):
            return
        for partition, (start_index, segment) in self.segments.items():
            log_key, log = format_log_key(job.key, partition), tables.get_log_state(transaction, job.key, partition)
            if start_index == log.sealed_length:
                earlier = transaction.require_record(tables.SEGMENTS, log_key) if start_index else []
                transaction.put_record(tables.SEGMENTS, log_key, [*earlier, segment])
                _delete_entries(transaction, log_key, start_index, segment.end_index)
                put_log_state(transaction, job, partition, replace(log, sealed_length=segment.end_index))


class RegisterIncarnation(Struct, tag=True):
    store_name: str
    previous_incarnation: int | None

    def execute(self, transaction: Transaction) -> int:
        if transaction.get_record(tables.INCARNATIONS, self.store_name) == self.previous_incarnation:
            transaction.put_record(tables.INCARNATIONS, self.store_name, transaction.revision)
            for key in transaction.list_keys(tables.REVOCATIONS):
                if key.startswith(tables.format_revocation_key(self.store_name, "")):
                    transaction.delete_records(key, tables.REVOCATIONS)
        return transaction.require_record(tables.INCARNATIONS, self.store_name)


class RevokeAcknowledgements(Struct, tag=True):
    """Keeps a store's acknowledgements of one scope, up to last, from committing. See store/acknowledgements.py."""

    store_name: str
    scope: str
    last: Acknowledgement

    def execute(self, transaction: Transaction) -> None:
        if not _is_any_revoked(transaction, {self.store_name: self.last}, self.scope):
            key = tables.format_revocation_key(self.store_name, self.scope)
            transaction.put_record(tables.REVOCATIONS, key, self.last.sequence)


class PutWorkerRecord(Struct, tag=True):
    name: str
    value: bytes | None
    known_revision: int

    def execute(self, transaction: Transaction) -> int | None:
        """Return None if the record now has value, or else the known_revision with which to try again."""
        if max(len(self.name.encode()), len(self.value or b"")) > MAX_WORKER_RECORD_BYTES:
            raise InvalidInputError(f"a worker record's name and value may each have {MAX_WORKER_RECORD_BYTES} bytes")
        record = transaction.get_record(tables.WORKER_RECORDS, self.name)
        changed_revision, value = record or (tables.get_counter(transaction, tables.WORKER_DELETION_REVISION), None)
        if value == self.value:
            return None
        if changed_revision > self.known_revision:
            return transaction.revision
        count = tables.get_counter(transaction, tables.WORKER_RECORD_COUNT) + (value is None) - (self.value is None)
        if count > MAX_WORKER_RECORDS:
            raise InvalidInputError(f"cannot add a record for worker {self.name!r}: the limit is {MAX_WORKER_RECORDS}")
        if self.value is None:
            transaction.delete_records(self.name, tables.WORKER_RECORDS)
            _put_revisions(transaction, tables.WORKER_DELETION_REVISION)
        else:
            transaction.put_record(tables.WORKER_RECORDS, self.name, (transaction.revision, self.value))
        transaction.put_record(tables.COUNTERS, tables.WORKER_RECORD_COUNT, count)
        _put_revisions(transaction, tables.CONTROL_REVISION)
        return None


LargeCommand = CreateJob | ExtendJob | AppendEntry
_JobCommand = CreateJob | AddJobFragment | CloseUpload | CancelJob | RetryJob | DeleteJob | PinTools | PutHistory
_UserCommand = ChangeJob | RecordRecovery | ExtendJob | StagePins
_StoreCommand = SealEntries | RegisterIncarnation | RevokeAcknowledgements
Command = _JobCommand | _UserCommand | _StoreCommand | ClaimPartitions | AppendEntry | PutWorkerRecord
_COMMAND_DECODER: "msgpack.Decoder[Command]" = msgpack.Decoder(Command)


def execute_command(transaction: Transaction, data: bytes) -> object:
    try:
        command = _COMMAND_DECODER.decode(data)
    except ValidationError as error:
        raise InvalidInputError(f"invalid command: {error}") from error
    return command.execute(transaction)


def check_partition(job: JobRecord, partition: int) -> None:
    if not 0 <= partition < job.partition_count:
        raise InvalidInputError(f"job {job.id!r} has no partition {partition}: partition_count={job.partition_count}")


def put_assignment(transaction: Transaction, assignment: Assignment) -> None:
    job, key = assignment.job, format_job_key(assignment.job.key)
    transaction.put_record(tables.JOBS, key, assignment)
    transaction.put_record(tables.JOB_KEYS, job.id, job.key)
    transaction.put_record(tables.RUNNING_JOBS, key, job.state == "running" or None)
    transaction.put_record(tables.RESUMABLE_JOBS, key, (job.state != "running" and not job.is_final) or None)
    _put_revisions(transaction, tables.CONTROL_REVISION)


def put_log_state(transaction: Transaction, job: JobRecord, partition: int, log: LogState) -> None:
    log_key = format_log_key(job.key, partition)
    min_length = SEGMENT_LENGTH if job.state == "running" else _MIN_FINAL_SEGMENT_LENGTH
    transaction.put_record(tables.LOG_STATES, log_key, log)
    transaction.put_record(tables.SEALABLE_LOGS, log_key, log.length - log.sealed_length >= min_length or None)


def _has_open_failure(records: RecordReader, job: JobRecord) -> bool:
    is_open = job.is_open and job.state == "running"
    return is_open and any(log.summary.failed_count for log in tables.list_log_states(records, job))


def _end_settled_job(transaction: Transaction, job: JobRecord, origin: int = 0) -> None:
    """Search outwards from the partition origin, so that n partitions settle in O(n log n) reads, in any order."""
    pairs = zip_longest(range(origin, job.partition_count), reversed(range(origin)))
    logs = (tables.get_log_state(transaction, job.key, each) for pair in pairs for each in pair if each is not None)
    if not job.is_open and all(log.summary.settled for log in logs):
        summaries = [each.summary for each in tables.list_log_states(transaction, job)]
        has_failed = any(summary.failed_count or summary.blocked_count for summary in summaries)
        assignment = transaction.require_record(tables.JOBS, format_job_key(job.key))
        _end_job(transaction, assignment, "failed" if has_failed else "succeeded")


def _end_job(transaction: Transaction, assignment: Assignment, state: JobState) -> None:
    job = replace(assignment.job, state=state)
    put_assignment(transaction, replace(assignment, job=job))
    for partition, log in enumerate(tables.list_log_states(transaction, job)):
        put_log_state(transaction, job, partition, log)  # The rest of the log can now be sealed.


def _log_action(transaction: Transaction, action: Action | None) -> None:
    transaction.put_record(tables.ACTIONS, format_job_key(transaction.revision), action)


def _get_job(records: RecordReader, job_key: int) -> JobRecord | None:
    current = tables.get_assignment(records, job_key)
    return current.job if current else None


def _have_files(records: RecordReader, job_keys: list[int]) -> bool:
    return all((job := _get_job(records, key)) and not job.has_expired_files for key in job_keys)


def _get_same_run(records: RecordReader, job: JobRecord) -> Assignment | None:
    current = tables.get_assignment(records, job.key)
    return current if current and current.job.run == job.run else None


def _clear_owners(owners: Sequence[Ownership]) -> list[Ownership]:
    return [Ownership(epoch=owner.epoch) for owner in owners]


def _is_any_revoked(records: RecordReader, acknowledgements: dict[str, Acknowledgement], *scopes: str) -> bool:
    return any(
        records.get_record(tables.INCARNATIONS, name) != incarnation
        or sequence <= (records.get_record(tables.REVOCATIONS, tables.format_revocation_key(name, scope)) or 0)
        for name, (incarnation, sequence) in acknowledgements.items()
        for scope in scopes
    )


def _delete_entries(transaction: Transaction, log_key: str, start_index: int, end_index: int) -> None:
    for log_index in range(start_index, end_index):
        transaction.delete_records(format_entry_key(log_key, log_index), tables.LOG_ENTRIES)


def _put_revisions(transaction: Transaction, *counter_names: str) -> None:
    for name in counter_names:
        transaction.put_record(tables.COUNTERS, name, transaction.revision)
