"""The requests that a store answers, besides those for blobs. Each is safe to send more than once."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from forerun.blobs.protocol import Digest
from forerun.messages.status import SchedulerStatus
from forerun.sink.blob_protocol import BlobSet
from forerun.sink.records import (
    Assignment,
    Assignments,
    Heartbeat,
    JobRecord,
    Ownership,
    PartitionSummary,
    PinSet,
    TreePin,
)

Index = Annotated[int, Meta(ge=0)]
JobProgress = tuple[JobRecord, list[PartitionSummary]]
JobVersion = tuple[JobRecord, list[int]]  # With the lengths of its logs.
PinPage = tuple[dict[str, PinSet], int]  # With the start_index of the next page, which is 0 after the last.
ProbeResult = Literal["serving", "late", "unavailable"]  # A late store serves, but another may be faster.

MAX_ACTION_PAGE_LENGTH = 4096
APPEND_RESERVATION_S = 10.0  # For this long, a client that was paused delays the appends of others.
MAX_POLL_S = 5.0
STATUS_INTERVAL_S = 1.0
SEGMENT_LENGTH = 1024
MAX_WORKER_RECORD_BYTES = 512


# Requests of clients and schedulers.


class ProbeStore(Struct, tag=True):
    """Answered by a ProbeResult."""


class GetStoreStatus(Struct, tag=True):
    """Answered by StoreStatus."""


class HasDiskStalled(Struct, tag=True):
    """Answered by whether the disk of the store's records is stalled, or has just been."""


class GetStoreTime(Struct, tag=True):
    """Answered by the store's Unix time."""


class SaveMembership(Struct, tag=True):
    """Answered by the store's bucket, once its membership record is durable. The connection relays the record."""


class ListJobs(Struct, tag=True):
    """Answered by a list of the next JobRecord in the order of their keys, and whether they are the last."""

    after_key: int = 0
    deleted: bool = False  # Selects the tombstones instead.


class GetUser(Struct, tag=True):
    """Answered by the caller's User."""


class ListActions(Struct, tag=True):
    """Answered by the last count Actions, before before_key if that is set, by key and oldest first."""

    count: Annotated[int, Meta(ge=1, le=MAX_ACTION_PAGE_LENGTH)]
    before_key: str = ""


class GetGeneration(Struct, tag=True):
    """Answered by Assignments.generation. Within one generation, logs only grow."""


class GetJob(Struct, tag=True):
    """Answered by JobProgress, once the job has ended or wait_s has passed."""

    job_id: str
    wait_s: Annotated[float, Meta(ge=0, le=MAX_POLL_S)] = 0


class ReadSummaries(Struct, tag=True):
    """Answered by the PartitionSummary of each of partitions."""

    job: JobRecord
    partitions: list[Index]


class ReadLogs(Struct, tag=True):
    """Answered, for each partition in start_indices, by a page of LogEntry and by the length of its log."""

    job: JobRecord
    start_indices: dict[Index, Index]


# Requests of clients.


class Segment(Struct, frozen=True, array_like=True):
    """A blob with at most SEGMENT_LENGTH consecutive entries of a log, from the previous segment's end_index on."""

    end_index: Index
    digest: Digest


class JobImage(Struct, frozen=True):
    """Everything that the sink records about a job at one revision, apart from the entries of its logs."""

    assignment: Assignment
    summaries: list[PartitionSummary]
    log_lengths: list[int]
    history: bytes = b""
    pin_sets: dict[str, PinSet] = {}


class GetJobImage(Struct, tag=True):
    """Answered by a JobImage without pin_sets."""

    job_id: str


class ReadPins(Struct, tag=True):
    """Answered by a PinPage, or by None if the job was deleted or has cleared its pins since this record."""

    job: JobRecord
    start_index: Index


class PinUpload(Struct, frozen=True):
    """The pages that one restore has sent ahead of its job."""

    id: bytes
    page_count: int = 0


class StagePins(Struct, tag=True):
    """Adds the next page to upload. The first one discards any other upload for job_id."""

    job_id: str
    upload: PinUpload
    set_name: str
    pins: bytes


class ListSegments(Struct, tag=True):
    """Answered by each partition's list of Segment."""

    job: JobRecord


class GetHistory(Struct, tag=True):
    """Answered by the job's encoded JobHistory, which may be outdated or empty, and by the store's Unix time."""

    job_key: int


class RestoreJob(Struct, tag=True):
    """Like SubmitJob, for a job from a backup. It gets a new key."""

    image: JobImage
    segments: list[list[Segment]]  # Every entry of each partition's log.
    blobs: BlobSet
    deletion_revision: int
    replaced: JobVersion | None = None  # Deleted in the same transaction, unless it has changed.
    shared_job_keys: list[int] = []
    pin_upload: PinUpload | None = None  # In addition to image.pin_sets.


class PrepareSubmission(Struct, tag=True):
    """Answered by the JobRecord if the id is taken, and otherwise by the deletion_revision for SubmitJob."""

    job_id: str
    replaced_key: int = 0  # The job with this key does not count.


class SubmitJob(Struct, tag=True):
    """Answered by the JobRecord that has the id, or None if a deletion or a restart has voided the request."""

    job: JobRecord  # The store sets key and submitted_at, and adds its own time to submit_s.
    blobs: BlobSet
    deletion_revision: int  # Keeps a delayed copy of this request from restoring a deleted job.
    pin_sets: dict[str, PinSet] = {}  # Of the results that the job reuses.
    shared_job_keys: list[int] = []  # Of the jobs whose objects it names. They must still have their files.


class PrepareAppend(Struct, tag=True):
    """Answered by the store's Unix time, once the job's present reservations with a lower ticket have ended."""

    job_key: int
    ticket: float


class ReserveAppend(Struct, tag=True):
    """Makes later appends wait in PrepareAppend, until it is cancelled or answered after APPEND_RESERVATION_S."""

    job: JobRecord
    ticket: float  # The answer to the append's first PrepareAppend.


class ExtendJob(Struct, tag=True):
    """Answered by whether the job now has the appends of job. If not, the client reads the job and tries again."""

    job: JobRecord  # With the new append.
    previous_digest: bytes  # The appends_digest that it continues.
    blobs: BlobSet
    shared_job_keys: list[int]  # As in SubmitJob.
    pin_sets: dict[str, PinSet] = {}


class CloseJob(Struct, tag=True):
    """Answered like CancelJob."""

    job: JobRecord


class CancelJob(Struct, tag=True):
    """Answered by the current JobRecord, or None if the job was deleted. Affects only the run of job."""

    job: JobRecord


class RetryJob(Struct, tag=True):
    """Answered like CancelJob."""

    job: JobRecord
    accept_changed_mounts: bool = False
    reused_count: int | None = None  # If set, the job stays as it is unless it has committed this many reused results.


class DeleteJob(Struct, tag=True):
    """Answered like CancelJob."""

    job: JobRecord
    files_only: bool = False


# Requests of schedulers.


class WatchAssignments(Struct, tag=True):
    """Answered by an AssignmentPage newer than known_revision, or by None after MAX_POLL_S.

    A page of another generation counts as newer, whatever its revision.
    """

    known_revision: int
    after_key: int = 0
    generation: int = 0  # Assignments.generation. 0 matches any.
    base_generation: int = 0  # This and the next are those of the Assignments that the caller has.
    base_revision: int = 0


class AssignmentPage(Struct):
    header: Assignments  # Without jobs.
    jobs: list[Assignment | int]  # The key stands for a job that has not changed since base_revision.
    is_last: bool


class FindPreviousJob(Struct, tag=True):
    """Answered by the JobProgress of the latest job with this name that has succeeded or failed, or by None."""

    name: str
    before_key: int


class PinTools(Struct, tag=True):
    """Answered by Pins, which is empty if job.run has ended. The first proposal for a tree wins.

    Each of file_proposals pins all of its unpinned large files, or none if one differs from a pin. None only asks.
    """

    job: JobRecord
    trees: dict[str, TreePin]
    file_proposals: list[dict[str, bytes | None]]
    has_earlier_pins: bool = False  # The donors were compared with Pins.earlier.


class Pins(Struct):
    trees: dict[str, TreePin] = {}  # Those of the request.
    files: dict[str, bytes] = {}
    earlier: dict[str, bytes] = {}  # An earlier release's pins of those trees, by tool. If set, no tree was pinned.


class PutWorkerRecord(Struct, tag=True):
    """Answered by None if the record now has value, or else by the known_revision with which to send it again."""

    name: str
    value: bytes | None
    known_revision: int  # Keeps a delayed copy of this request from undoing a later write.


class ExchangeHeartbeat(Struct, tag=True):
    """Answered by each scheduler's latest Heartbeat and its age in seconds."""

    scheduler: str
    heartbeat: Heartbeat


class ReportStatus(Struct, tag=True):
    """Sent to every store each STATUS_INTERVAL_S, for the jobs' histories and the list of lost workers."""

    status: SchedulerStatus


class ClaimPartitions(Struct, tag=True):
    """Answered by the partitions that this process now owns in the given epoch, which must be the next."""

    job: JobRecord
    epochs: dict[Index, int]  # By partition.
    scheduler: str
    incarnation: int


class LogEntry(Struct, frozen=True, array_like=True):
    """One element of a partition's log."""

    batch_digest: Digest
    published_list_digest: Digest | None  # A blob that lists the digests of the batch's published blobs.
    failure_batch_digest: Digest | None = None  # A CommitBatch with only the batch's diagnoses, which is quick to read.
    logs_digest: Digest | None = None  # The logs of the commands that were not reused. The manifest has the others.
    index_digest: Digest | None = None  # See log_index.py.


class AppendBatch(Struct, tag=True):
    job: JobRecord
    partition: Index
    ownership: Ownership
    log_index: Index
    entry: LogEntry
    summary: PartitionSummary
    blobs: BlobSet
    generation: int = 0  # As in WatchAssignments. Another generation refuses the batch.
