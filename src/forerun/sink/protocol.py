"""The requests that a store answers, besides those for blobs. Each is safe to send more than once."""

from typing import Annotated

from msgspec import Meta, Struct

from forerun.blobs.protocol import Digest
from forerun.sink.blob_protocol import BlobSet
from forerun.sink.records import Heartbeat, JobRecord, Ownership, PartitionSummary

Index = Annotated[int, Meta(ge=0)]
JobProgress = tuple[JobRecord, list[PartitionSummary]]

MAX_POLL_S = 5.0


# Requests of clients and schedulers.


class ProbeStore(Struct, tag=True):
    """Answered by whether the store is ready."""


class GetStoreStatus(Struct, tag=True):
    """Answered by StoreStatus."""


class ListJobs(Struct, tag=True):
    """Answered by a list of JobRecord."""


class GetJob(Struct, tag=True):
    """Answered by JobProgress, once the job has ended or wait_s has passed."""

    job_id: str
    wait_s: Annotated[float, Meta(ge=0, le=MAX_POLL_S)] = 0


class ReadLogs(Struct, tag=True):
    """Answered by the batch digests of each partition in start_indices."""

    job: JobRecord
    start_indices: dict[Index, Index]


# Requests of clients.


class PrepareSubmission(Struct, tag=True):
    """Answered by the JobRecord if the id is taken, and otherwise by the deletion_revision for SubmitJob."""

    job_id: str


class SubmitJob(Struct, tag=True):
    """Answered by the JobRecord that has the id, or None if deletion_revision is outdated."""

    job: JobRecord  # The store sets key and submitted_at, and adds its own time to submit_s.
    blobs: BlobSet
    deletion_revision: int  # Keeps a delayed copy of this request from restoring a deleted job.


class CancelJob(Struct, tag=True):
    """Answered by the current JobRecord, or None if the job was deleted. Has no effect unless job is current."""

    job: JobRecord


class RetryJob(Struct, tag=True):
    """Answered like CancelJob."""

    job: JobRecord


class DeleteJob(Struct, tag=True):
    """Answered like CancelJob."""

    job: JobRecord


class ExcludeStores(Struct, tag=True):
    """The operator's override: the current start-up stops waiting for these stores."""

    names: list[str]


# Requests of schedulers.


class WatchAssignments(Struct, tag=True):
    """Answered by Assignments newer than known_revision, or by None after MAX_POLL_S."""

    known_revision: int


class ExchangeHeartbeat(Struct, tag=True):
    """Answered by each scheduler's latest Heartbeat and its age in seconds."""

    scheduler: str
    heartbeat: Heartbeat


class ClaimPartition(Struct, tag=True):
    """Answered by whether the partition now has this ownership, whose epoch must be the next."""

    job: JobRecord
    partition: Index
    ownership: Ownership


class LogEntry(Struct, frozen=True, array_like=True):
    """One element of a partition's log in etcd."""

    batch_digest: Digest
    published_list_digest: Digest | None  # A blob that lists the digests of the batch's published blobs.


class AppendBatch(Struct, tag=True):
    job: JobRecord
    partition: Index
    ownership: Ownership
    log_index: Index
    entry: LogEntry
    summary: PartitionSummary
    blobs: BlobSet


# Requests of other stores.


class GetMemberReport(Struct, tag=True):
    """Answered by MemberReport."""


class AdmitMember(Struct, tag=True):
    """Replaces the store's etcd member with a learner. Answered by the new list of EtcdMember."""

    name: str


class PromoteMember(Struct, tag=True):
    member_id: int
