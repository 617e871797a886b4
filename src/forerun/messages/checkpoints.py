"""The one request with which a partition's owner adds, drops and lists its checkpoints on a store."""

from msgspec import Struct


class Checkpoint(Struct, array_like=True, gc=False):
    """The blobs of one verified output."""

    attempt_id: int  # Earlier releases stored the task index, which reads as attempt number 0.
    sizes: dict[bytes, int]  # By blob digest.
    sources: list[str]  # Blob addresses of workers.
    objects: list[str] = []  # Only in a store's manifest: those that hold the large blobs, which sizes then omits.


class SyncCheckpoints(Struct, tag=True):
    """Answered by HeldCheckpoints, once each of added is copied or has failed."""

    job_key: int
    added: list[Checkpoint]
    dropped: list[int]  # Attempt ids.


class HeldCheckpoints(Struct):
    attempt_ids: bytes  # An int64 for each of the job's attempts that has a checkpoint on the store.
    free_bytes: int  # For further checkpoints.
    available_bytes: int  # The same after an eviction of all checkpoints.
    reserve_bytes: int = 0  # A result may use this much more than available_bytes.
