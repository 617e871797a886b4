"""What a partition is, and everything that it asks of the rest of the scheduler."""

from collections.abc import Iterable
from typing import NamedTuple, Protocol

from msgspec import Struct

from forerun.messages.checkpoints import SyncCheckpoints
from forerun.messages.peer import EdgeMessage, StepMessage
from forerun.messages.worker import Cause, Message, PartitionKey
from forerun.partition.failures.retries import CapableWorker, Site
from forerun.partition.state.attempts import Attempt, Requirements
from forerun.partition.state.steps import StepVerdicts
from forerun.sink.records import CommitBatch, JobRecord, Ownership, PartitionSummary

BlobLocations = dict[bytes, tuple[int, list[str]]]  # Blob digest -> (size, workers' blob addresses).


class Claim(Struct, frozen=True):
    """One partition of a job under one ownership."""

    job: JobRecord
    partition: int
    ownership: Ownership
    generation: int = 0  # Assignments.generation. Another one may have lost this epoch, and may use its number again.

    @property
    def key(self) -> PartitionKey:
        return PartitionKey(self.job.key, self.partition)


class Append(Struct):
    """One entry for a partition's log."""

    log_index: int
    batch: CommitBatch
    summary: PartitionSummary
    blobs: BlobLocations
    index: bytes  # From LogIndexer.
    retained_digests: frozenset[bytes]  # Those of blobs that belong to no published task.
    freed_digests: list[bytes]  # As in PublishedList.freed.
    logs: bytes  # From split_logs, if the commands of batch refer to a new blob.


class Fleet(NamedTuple):
    """The workers, as a partition's owner has seen them."""

    worker_count: int = 0  # This and slot_count count the responsive workers.
    slot_count: int = 0
    departure_count: int = 0  # Like Counters.departure_count, for this epoch.


class Instructions(Protocol):
    """No method blocks or calls back into the partition. Outcomes arrive later as events."""

    def get_time(self) -> float: ...

    def get_wall_time(self) -> float: ...

    def request_executions(self, attempts: list[Attempt], role: int) -> None:
        """Run role for each of attempts, unless it is running already."""

    def defer_requests(self) -> None:
        """Keep the later calls of request_executions from placement, until flush_requests."""

    def flush_requests(self) -> None: ...

    def withdraw_executions(
        self, attempts: list[Attempt], cause: Cause | None, has_blobs: bool = False
    ) -> list[Message]:
        """Stop the executions of closed attempts, and refuse their results. Returns the messages that this takes."""

    def revoke_hub(self, cause: Cause) -> list[int]:
        """Send every worker a Revoke at once. Returns the size of each frame."""

    def announce_aliases(self, aliases: dict[bytes, bytes]) -> None:
        """Tell the job's other partitions; then their PartitionReactor.add_aliases."""

    def discard_results(self, attempts: list[Attempt]) -> None:
        """Let the workers forget the accepted results of attempts."""

    def record_verdicts(self, attempts: list[Attempt]) -> None:
        """Count the compared attempts toward their workers' health."""

    def record_mismatch(self, worker: Site, auditor: Site, step: StepVerdicts) -> None: ...

    def record_blame(self, blamed: Site, partner: Site, step: StepVerdicts | None) -> None:
        """step is that of the failed audit, or None if blamed had an error."""

    def list_capable_workers(self, requirements: Requirements) -> list[CapableWorker]: ...

    def recheck_inputs(self, sites: list[Site], replicas: list[tuple[int, bytes]]) -> None: ...

    def send_to_partition(self, receiver: int, owner: Ownership, body: EdgeMessage | StepMessage) -> Message: ...

    def append_batch(self, append: Append) -> None:
        """Commit; then PartitionReactor.confirm_entry."""

    def copy_to_sink(
        self, batch_id: int, blobs: BlobLocations, retained_digests: frozenset[bytes], is_required: bool
    ) -> None:
        """Copy verified blobs to a majority of stores; then PartitionReactor.end_copy_batch.

        retained_digests is as in Append. is_required says that the job cannot go on without them.
        """

    def sync_checkpoints(self, store_index: int, request: SyncCheckpoints) -> None:
        """Send request once; then CheckpointTable.end_request."""

    def count_stores(self) -> int: ...

    def has_bucket(self) -> bool:
        """Return whether large blobs go to a bucket instead of the stores."""

    def get_bucket_error(self) -> str:
        """Return why a copy of the partition waits for the bucket, or an empty string."""


class Replicas(Protocol):
    """The workers' copies of the partition's outputs and inputs. placement.replicas.ReplicaIndex documents it."""

    @property
    def has_seen_drain(self) -> bool: ...

    def add_hold(self, task: int, digest: bytes, worker: str, is_complete: bool) -> None: ...

    def confirm_hold(self, task: int, digest: bytes, worker: str) -> None: ...

    def add_holders(self, task: int, digest: bytes, workers: Iterable[str]) -> None: ...

    def add_relayed_sources(self, task: int, digest: bytes, addresses: dict[str, str]) -> None: ...

    def locate_holders(self, task: int, digest: bytes) -> dict[str, str]: ...

    def list_holders(self, task: int, digest: bytes) -> list[str]: ...

    def list_sources(self, task: int, digest: bytes) -> list[str]: ...

    def get_absent_since(self, task: int, digest: bytes) -> float: ...

    def get_responsive_since(self, worker: str) -> float | None: ...

    def has_left_in_drain(self, task: int, digest: bytes) -> bool: ...

    def measure_fleet(self) -> Fleet: ...

    def record_failed_fetch(self, task: int, digest: bytes, address: str, reader: str | None) -> None: ...

    def remove_holders(self, task: int, digest: bytes, workers: list[str]) -> None: ...

    def take_failed_holders(self, task: int) -> list[str]: ...

    def drop_worker_holds(self, worker: str, holds: list[tuple[int, bytes]]) -> None: ...

    def drop_holds(self, tasks: Iterable[int]) -> None: ...
