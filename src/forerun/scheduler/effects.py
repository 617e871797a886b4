"""Everything that the scheduler's state machines ask of the outside world."""

from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct

from forerun.net.messages import ToWorker
from forerun.net.peer_messages import PeerMessage
from forerun.sink.records import CommitBatch, JobRecord, Ownership, PartitionSummary


class Claim(Struct, frozen=True):
    """One partition of a job under one ownership."""

    job: JobRecord
    partition: int
    ownership: Ownership

    @property
    def key(self) -> tuple[int, int]:
        return self.job.key, self.partition


class Append(Struct):
    """One entry for a partition's log."""

    log_index: int
    batch: CommitBatch
    summary: PartitionSummary
    published: dict[bytes, list[str]]  # Blob digest -> worker blob addresses.


class SchedulerEffects(Protocol):
    """No method blocks or calls back into the scheduler. Outcomes arrive later, through the method named."""

    def get_time(self) -> float:
        """Return monotonic seconds."""

    def get_wall_time(self) -> float:
        """Return Unix time. It is used for records and measurements only."""

    def send_to_worker(self, worker: str, messages: Sequence[ToWorker]) -> int:
        """Write one frame at once and return its size."""

    def send_to_peer(self, scheduler: str, messages: Sequence[PeerMessage]) -> None: ...

    def claim_partition(self, expected: Claim) -> None:
        """Replace expected.ownership. Success shows in Scheduler.apply_assignments; then Scheduler.end_claim."""

    def load_partition(self, claim: Claim) -> None:
        """Read the graph and the log, retrying as needed; then Scheduler.add_partition."""

    def unload_partition(self, claim: Claim) -> None:
        """Stop the operations in progress for claim."""

    def append_batch(self, claim: Claim, append: Append) -> None:
        """Commit; then Scheduler.confirm_commit, or Scheduler.abandon_partition if it can never succeed."""

    def publish_blobs(self, claim: Claim, attempt_id: int, digests: list[bytes], sources: list[str]) -> None:
        """Copy verified blobs to a majority of stores; then Scheduler.end_publication."""
