"""Job ids, and the formats of the blobs that logs refer to. docs/storage.md describes them."""

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.sink.protocol import LogEntry
from forerun.sink.records import CommitBatch

MAX_JOB_ID_LENGTH = 200

BATCH_FORMAT = StoredFormat("commit-batch", 2, CommitBatch, oldest_version=1)
PUBLISHED_LIST_FORMAT = StoredFormat("published-list", 1, list[bytes])
SEGMENT_FORMAT = StoredFormat("log-segment", 1, list[LogEntry])


def check_job_id(job_id: str) -> None:
    if not 1 <= len(job_id) <= MAX_JOB_ID_LENGTH or not job_id.isprintable():
        raise InvalidInputError(
            f"job id {job_id[: MAX_JOB_ID_LENGTH + 1]!r} must have 1 to {MAX_JOB_ID_LENGTH} printable characters"
        )
