"""What the blob half of a store needs from its ordering half."""

from collections.abc import Mapping
from typing import Protocol

from forerun.sink.protocol import LogEntry
from forerun.sink.records import JobRecord

MAX_PAGE_ENTRIES = 16_384

Acknowledgements = Mapping[str, int]  # Store name -> the incarnation under which it made a write's blobs durable.


class Catalog(Protocol):
    """A read shows only durable writes, and every write that is ordered before an earlier register_incarnation.

    Any method may raise a ForerunError, after which it is called again.
    """

    async def register_incarnation(self, store_name: str) -> int:
        """Return an incarnation that the store never had. Its earlier acknowledgements can no longer commit."""

    async def list_jobs(self) -> list[JobRecord]: ...

    async def list_tombstones(self) -> list[JobRecord]:
        """Return the last record of every deleted job."""

    async def list_sealed_digests(self) -> Mapping[int, list[bytes]]:
        """Return, by job key, the blobs that hold the job's sealed records."""

    async def read_logs(self, job: JobRecord, start_indices: Mapping[int, int]) -> dict[int, list[LogEntry]]:
        """Return the first MAX_PAGE_ENTRIES entries, sealed or not, from start_indices on."""
