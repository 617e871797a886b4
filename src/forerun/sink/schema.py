"""The keys in etcd and the formats of stored values. docs/storage.md describes them."""

from urllib.parse import quote, unquote

from msgspec.structs import replace

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.sink.protocol import LogEntry
from forerun.sink.records import CommitBatch, JobRecord, Ownership, PartitionSummary

MAX_JOB_ID_LENGTH = 200

JOB_FORMAT = StoredFormat("job", 1, JobRecord)
LOG_ENTRY_FORMAT = StoredFormat("log-entry", 1, LogEntry)
# These two values carry the run that wrote them, so that a retry outdates them without rewriting them.
OWNER_FORMAT = StoredFormat("owner", 1, tuple[int, Ownership])
SUMMARY_FORMAT = StoredFormat("summary", 1, tuple[int, PartitionSummary])
# Blobs.
BATCH_FORMAT = StoredFormat("commit-batch", 2, CommitBatch, oldest_version=1)
PUBLISHED_LIST_FORMAT = StoredFormat("published-list", 1, list[bytes])

CONTROL_PREFIX = b"control/"
JOBS_PREFIX = b"control/jobs/"
OWNERS_PREFIX = b"control/owners/"
CONTROL_REVISION_KEY = b"control/revision"  # Written with every other key under CONTROL_PREFIX.
DELETION_REVISION_KEY = b"deletion-revision"
LOGS_PREFIX = b"logs/"
SUMMARIES_PREFIX = b"summaries/"
OUTCOMES_PREFIX = b"outcomes/"


def check_job_id(job_id: str) -> None:
    if not 1 <= len(job_id) <= MAX_JOB_ID_LENGTH or not job_id.isprintable():
        raise InvalidInputError(
            f"job id {job_id[: MAX_JOB_ID_LENGTH + 1]!r} must have 1 to {MAX_JOB_ID_LENGTH} printable characters"
        )


def get_job_key(job_id: str) -> bytes:
    return get_job_prefix(JOBS_PREFIX, job_id).removesuffix(b"/")


def get_job_prefix(prefix: bytes, job_id: str) -> bytes:
    check_job_id(job_id)
    return b"%b%b/" % (prefix, quote(job_id, safe="").encode())


def get_partition_key(prefix: bytes, job: JobRecord, partition: int) -> bytes:
    if not 0 <= partition < job.partition_count:
        raise InvalidInputError(f"job {job.id!r} has no partition {partition}: partition_count={job.partition_count}")
    return b"%b%d" % (get_job_prefix(prefix, job.id), partition)


def get_log_prefix(job: JobRecord, partition: int) -> bytes:
    return get_partition_key(LOGS_PREFIX, job, partition) + b"/"


def get_log_key(job: JobRecord, partition: int, log_index: int) -> bytes:
    return b"%b%010d" % (get_log_prefix(job, partition), log_index)


def get_incarnation_key(store_name: str) -> bytes:
    return b"incarnations/" + store_name.encode()


def parse_job_key(key: bytes) -> str:
    return unquote(key.removeprefix(JOBS_PREFIX))


def parse_partition_key(key: bytes) -> tuple[str, int]:
    *_, job_id, partition = key.split(b"/")
    return unquote(job_id), int(partition)


def encode_job(job: JobRecord) -> bytes:
    """Return a deterministic encoding, which transactions compare. key is the value's create revision."""
    return JOB_FORMAT.encode(replace(job, key=0))


def decode_job(value: bytes, create_revision: int) -> JobRecord:
    return replace(JOB_FORMAT.decode(value), key=create_revision)
