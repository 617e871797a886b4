"""The tables of the sink's records. A change to a record's type needs a new version of the record file's formats."""

from typing import Any

from msgspec import Raw, Struct, field, msgpack

from forerun.sink.protocol import LogEntry, Segment
from forerun.sink.records import Action, Assignment, JobRecord, Ownership, PartitionSummary
from forerun.store.ordering.table import RecordReader, Table


class LogState(Struct, frozen=True, array_like=True):
    """One partition's log. The entries before sealed_length are in segments, and the others in LOG_ENTRIES."""

    length: int = 0
    sealed_length: int = 0
    summary: PartitionSummary = field(default_factory=PartitionSummary)


class JobOwners(Struct, frozen=True):
    """The part of an Assignment that a request for one partition reads. A job may have thousands of owners and pins."""

    job: JobRecord
    owners: list[Raw]

    def decode_owner(self, partition: int) -> Ownership:
        return msgpack.decode(self.owners[partition], type=Ownership)


JOB_KEYS = Table("job-keys", int)  # By job id.
JOB_DELETIONS = Table("job-deletions", int)  # Likewise: the revision at which a job with that id was last deleted.
# By format_job_key.
JOBS = Table("jobs", Assignment)
_JOB_OWNERS = Table(JOBS.name, JobOwners)  # Only for reads.
RUNNING_JOBS = Table("running-jobs", bool)
RESUMABLE_JOBS = Table("resumable-jobs", bool)
TOMBSTONES = Table("tombstones", JobRecord)
HISTORIES = Table("job-histories", bytes)
# By format_log_key.
LOG_STATES = Table("log-states", LogState)
SEGMENTS = Table("segments", list[Segment])
SEALABLE_LOGS = Table("sealable-logs", bool)
LOG_ENTRIES = Table("log-entries", LogEntry)  # By format_entry_key.
JOB_FRAGMENTS = Table("job-fragments", list[bytes])  # By job id, for an entry with its partition: a command's start.
INCARNATIONS = Table("incarnations", int)  # By store name.
REVOCATIONS = Table("revocations", int)  # By format_revocation_key: the last revoked sequence of this incarnation.
WORKER_RECORDS = Table("worker-records", tuple[int, bytes])  # By worker name: the revision of the write, and the value.
CLOSED_UPLOADS = Table("closed-uploads", bool)  # By SubmittedObjects.owner.
APPEND_UPLOADS = Table("append-uploads", int)  # Likewise, for those that an append has replaced: the job's key.
ACTIONS = Table("actions", Action)  # By format_job_key of the revision. Like tombstones, they are permanent.
RECOVERIES = Table("recoveries", bool)  # By OverrideStart.request_id.
# By the names below.
COUNTERS = Table("counters", int)
CONTROL_REVISION = "control-revision"  # Of the last change that Assignments shows.
JOB_DELETION_REVISION = "job-deletion-revision"
WORKER_DELETION_REVISION = "worker-deletion-revision"
WORKER_RECORD_COUNT = "worker-record-count"


def format_job_key(job_key: int) -> str:
    """Return a key that sorts in the order of submission."""
    return f"{job_key:020}"


def format_log_key(job_key: int, partition: int) -> str:
    return f"{job_key}/{partition}"


def format_entry_key(log_key: str, log_index: int) -> str:
    return f"{log_key}/{log_index}"


def format_revocation_key(store_name: str, scope: str) -> str:
    return f"{store_name}/{scope}"


def parse_log_key(log_key: str) -> tuple[int, int]:
    job_key, partition = log_key.split("/")
    return int(job_key), int(partition)


def list_job_keys(records: RecordReader, table: Table[Any]) -> list[int]:
    return list(map(int, records.list_keys(table)))


def get_counter(records: RecordReader, name: str) -> int:
    return records.get_record(COUNTERS, name) or 0


def get_assignment(records: RecordReader, job_key: int) -> Assignment | None:
    return records.get_record(JOBS, format_job_key(job_key))


def get_job_owners(records: RecordReader, job_key: int) -> JobOwners | None:
    return records.get_record(_JOB_OWNERS, format_job_key(job_key))


def find_assignment(records: RecordReader, job_id: str) -> Assignment | None:
    job_key = records.get_record(JOB_KEYS, job_id)
    return None if job_key is None else records.require_record(JOBS, format_job_key(job_key))


def get_history(records: RecordReader, job_key: int) -> bytes:
    return records.get_record(HISTORIES, format_job_key(job_key)) or b""


def get_log_state(records: RecordReader, job_key: int, partition: int) -> LogState:
    return records.require_record(LOG_STATES, format_log_key(job_key, partition))


def list_log_states(records: RecordReader, job: JobRecord) -> list[LogState]:
    return [get_log_state(records, job.key, partition) for partition in range(job.partition_count)]


def list_entries(records: RecordReader, log_key: str, indices: range) -> list[LogEntry]:
    """Return entries that are not sealed."""
    return [records.require_record(LOG_ENTRIES, format_entry_key(log_key, index)) for index in indices]
