"""Everything that the scheduler's state machine asks of the outside world."""

from collections.abc import Sequence
from typing import Protocol

from forerun.messages.checkpoints import SyncCheckpoints
from forerun.messages.peer import PeerMessage
from forerun.messages.worker import ToWorker
from forerun.partition.interfaces import Append, BlobLocations, Claim
from forerun.sink.protocol import PinTools


class SchedulerEffects(Protocol):
    """No method blocks or calls back into the scheduler. Outcomes arrive later, through the method named."""

    def get_time(self) -> float:
        """Return monotonic seconds."""

    def get_wall_time(self) -> float:
        """Return Unix time. It is used for records and the length of quarantines only."""

    def send_to_worker(self, worker: str, messages: Sequence[ToWorker]) -> int:
        """Write one frame at once and return its size."""

    def is_sending(self, worker: str) -> bool:
        """Return whether the worker has a connection with unsent bytes."""

    def send_to_peer(self, scheduler: str, messages: Sequence[PeerMessage]) -> None: ...

    def claim_partitions(self, expected: list[Claim]) -> None:
        """Replace ownerships of one job. Success shows in Scheduler.apply_assignments; then Scheduler.end_claims."""

    def find_dormant_partitions(self, claims: list[Claim]) -> None:
        """Read the summaries of these partitions of one job; then Scheduler.start_loads."""

    def load_partition(self, claim: Claim) -> None:
        """Read the graph and the log, retrying as needed; then Scheduler.build_partition and add_partition."""

    def unload_partition(self, claim: Claim) -> None:
        """Stop the operations in progress for claim."""

    def append_batch(self, claim: Claim, append: Append) -> None:
        """Commit; then Scheduler.confirm_commit, or Scheduler.abandon_partition if it can never succeed."""

    def copy_to_sink(
        self, claim: Claim, batch_id: int, blobs: BlobLocations, retained_digests: frozenset[bytes], is_required: bool
    ) -> None:
        """Copy verified blobs to a majority of stores; then Scheduler.end_copy_batch."""

    def sync_checkpoints(self, claim: Claim, store_index: int, request: SyncCheckpoints) -> None:
        """Send request to one store; then Scheduler.end_checkpoint_request."""

    def count_stores(self) -> int: ...

    def has_bucket(self) -> bool: ...

    def get_bucket_error(self, claim: Claim) -> str: ...

    def pin_tools(self, request: PinTools) -> None:
        """Answered by Scheduler.confirm_pins."""

    def put_worker_record(self, worker: str, record: bytes | None) -> None:
        """Write or delete a record, which every scheduler then sees in Scheduler.apply_assignments."""
