"""The one request with which a partition's owner adds, drops and lists its checkpoints on a store."""

from msgspec import Struct


class Checkpoint(Struct, array_like=True, gc=False):
    """The blobs of one verified output."""

    attempt_id: int  # Earlier releases stored the task index, which reads as attempt number 0.
    sizes: dict[bytes, int]  # By blob digest.
    sources: list[str]  # Blob addresses of workers.
    objects: list[str] = []  # Only in a store's manifest: those that hold the large blobs, which sizes then omits.


class CheckpointOwner(Struct, frozen=True, array_like=True):
    """The claim under which a scheduler manages the checkpoints of a partition."""

    generation: int
    partition: int
    epoch: int


class SyncCheckpoints(Struct, tag=True):
    """Answered by HeldCheckpoints, once each of added is copied or has failed."""

    job_key: int
    added: list[Checkpoint]
    dropped: list[int]  # Attempt ids. The store ignores them if owner has been replaced.
    owner: CheckpointOwner | None = None  # None for a job that has ended.


class HeldCheckpoints(Struct):
    attempt_ids: bytes  # An int64 for each of the job's attempts that has a checkpoint on the store.
    free_bytes: int  # For further checkpoints.
    available_bytes: int  # The same after an eviction of all checkpoints.
    reserve_bytes: int = 0  # A result may use this much more than available_bytes.
