"""Derives the blobs that a job retains from the published lists of its logs."""

from collections.abc import Awaitable, Callable, Iterable, Mapping
from hashlib import sha256

from forerun.concurrency import split_batches
from forerun.errors import BlobUnavailableError
from forerun.sink.formats import PublishedList, decode_published_list
from forerun.sink.protocol import LogEntry
from forerun.sink.records import JobRecord

BlobLoader = Callable[[list[bytes]], Awaitable[list[bytes]]]
LogLoader = Callable[[JobRecord, Mapping[int, int]], Awaitable[dict[int, list[LogEntry]]]]

LISTS_PER_READ = 256


def build_eviction_marker(job: JobRecord, digest: bytes) -> bytes:
    """Return the blob that a store writes before it evicts job's blob with digest.

    A blob that no store holds is lost if a majority lacks its marker: one of those stores had the blob.
    The marker does not depend on job.key, which `restore` changes.
    """
    return f"evicted {job.submitted_at:f} {job.id}".encode() + digest


def map_eviction_markers(job: JobRecord, digests: Iterable[bytes]) -> dict[bytes, bytes]:
    """Return digests by the digest of their eviction markers."""
    return {sha256(build_eviction_marker(job, digest)).digest(): digest for digest in digests}


def build_eviction_markers(job: JobRecord, digests: Iterable[bytes]) -> dict[bytes, bytes]:
    """Return the eviction markers of digests, by their own digest."""
    return {key: build_eviction_marker(job, digest) for key, digest in map_eviction_markers(job, digests).items()}


def map_confirmations(job: JobRecord, digests: Iterable[bytes]) -> dict[bytes, bytes]:
    """Return digests by the digest of their confirmations."""
    return {sha256(build_confirmation(job, digest)).digest(): digest for digest in digests}


def build_confirmation(job: JobRecord, digest: bytes) -> bytes:
    """Return the blob that a store writes once no majority lacks the eviction marker of job's blob with digest."""
    return b"confirmed " + build_eviction_marker(job, digest)


class RetainedBlobs:
    """Several partitions can retain an equal blob. It is freed once all of them have freed it."""

    def __init__(self) -> None:
        self.partitions: dict[bytes, set[int]] = {}  # By retained digest.
        self.freed_digests: set[bytes] = set()  # A store removes those that it has deleted.
        self._pinned_digests: set[bytes] = set()

    def is_evictable(self, digest: bytes) -> bool:
        return digest in self.partitions and digest not in self._pinned_digests

    def list_evictable(self) -> list[bytes]:
        return list(filter(self.is_evictable, self.partitions))

    def apply_list(self, partition: int, listed: PublishedList) -> None:
        """The lists of one partition must be applied in their order."""
        for digest in listed.retained:
            self.partitions.setdefault(digest, set()).add(partition)
            self.freed_digests.discard(digest)
        self._pinned_digests.update(listed.retained if listed.pinned is None else listed.pinned)
        for digest in listed.freed:
            if remaining := self.partitions.pop(digest, set()) - {partition}:
                self.partitions[digest] = remaining
            else:
                self.freed_digests.add(digest)
                self._pinned_digests.discard(digest)


class RetainedBlobFollower(RetainedBlobs):
    def __init__(self, read_logs: LogLoader, read_blobs: BlobLoader, max_page_entries: int | None = None) -> None:
        """read_logs returns at most max_page_entries entries, if that is given."""
        super().__init__()
        self._max_page_entries = max_page_entries
        self._read_logs = read_logs
        self._read_blobs = read_blobs
        self._log_lengths: dict[int, int] = {}

    async def apply_new_entries(self, job: JobRecord) -> bool:
        """Returns False if a list is unavailable. A freed blob may then be retained again."""
        self._log_lengths = self._log_lengths or dict.fromkeys(range(job.partition_count), 0)
        try:
            while True:
                logs = await self._read_logs(job, self._log_lengths)
                for partition, log in logs.items():
                    for entries in split_batches(log, LISTS_PER_READ):
                        digests = [entry.published_list_digest for entry in entries if entry.published_list_digest]
                        for data in await self._read_blobs(digests):
                            self.apply_list(partition, decode_published_list(data, job))
                        self._log_lengths[partition] += len(entries)
                if sum(map(len, logs.values())) != self._max_page_entries:
                    return True
        except BlobUnavailableError:
            return False

    async def select_unfreed(self, job: JobRecord, digests: list[bytes]) -> list[bytes]:
        """Return those of digests, which an entry has retained, that the job may still retain."""
        return [each for each in digests if each in self.partitions] if await self.apply_new_entries(job) else digests
