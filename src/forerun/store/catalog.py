"""What the blob half of a store needs from its ordering half."""

from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple, Protocol

from forerun.messages.checkpoints import CheckpointOwner
from forerun.sink.blob_protocol import Acknowledgement
from forerun.sink.protocol import LogEntry, Segment
from forerun.sink.records import JobRecord

MAX_PAGE_ENTRIES = 16_384

Acknowledgements = Mapping[str, Acknowledgement]  # By store name.


class StoredJob(NamedTuple):
    job: JobRecord
    sealed_digests: list[bytes]  # The blobs that hold its sealed records.


ChangeReader = Callable[[], Awaitable[dict[int, StoredJob | None]]]  # By ascending key. None for a deleted job.


class Catalog(Protocol):
    """A read shows only durable writes, and every write that is ordered before an earlier revocation.

    Any method may raise a ForerunError, after which it is called again.
    """

    async def register_incarnation(self, store_name: str) -> int:
        """Return an incarnation that the store never had. Its earlier acknowledgements can no longer commit."""

    async def revoke_acknowledgements(self, store_name: str, scope: str, last: Acknowledgement) -> None:
        """Keep the store's acknowledgements of scope, up to last, from committing."""

    def is_owner_replaced(self, job_key: int, owner: CheckpointOwner) -> bool:
        """Consults only this store's records, which may lag."""

    async def list_jobs(self) -> list[JobRecord]: ...

    async def list_tombstones(self) -> list[JobRecord]:
        """Return the last record of every deleted job."""

    async def list_segments(self, job: JobRecord) -> list[list[Segment]]:
        """Return the sealed segments of each partition, without reading them. Raises UnknownJobError."""

    def follow_jobs(self) -> ChangeReader:
        """Return a function whose first call returns every job, and each later one the jobs that have changed."""

    async def read_logs(self, job: JobRecord, start_indices: Mapping[int, int]) -> dict[int, list[LogEntry]]:
        """Return the first MAX_PAGE_ENTRIES entries, sealed or not, from start_indices on.

        A partition that start_indices lacks is read from its start, even if it is newer than job.
        """
