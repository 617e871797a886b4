"""Derives the blobs that a job retains from the published lists of its logs."""

from collections.abc import Awaitable, Callable, Mapping

from forerun.concurrency import split_batches
from forerun.errors import BlobUnavailableError
from forerun.sink.formats import PublishedList, decode_published_list
from forerun.sink.protocol import LogEntry
from forerun.sink.records import JobRecord

BlobLoader = Callable[[list[bytes]], Awaitable[list[bytes]]]
LogLoader = Callable[[JobRecord, Mapping[int, int]], Awaitable[dict[int, list[LogEntry]]]]

LISTS_PER_READ = 256


class RetainedBlobs:
    """Several partitions can retain an equal blob. It is freed once all of them have freed it."""

    def __init__(self) -> None:
        self.partitions: dict[bytes, set[int]] = {}  # By retained digest.
        self.freed_digests: set[bytes] = set()  # A store removes those that it has deleted.
        self._evictable: set[tuple[int, bytes]] = set()  # Partitions and digests.

    def is_optional(self, digest: bytes) -> bool:
        """Return whether an earlier release may have evicted the blob, so that its absence is no damage."""
        partitions = self.partitions.get(digest, ())
        return bool(partitions) and all((partition, digest) in self._evictable for partition in partitions)

    def apply_list(self, partition: int, listed: PublishedList) -> None:
        """The lists of one partition must be applied in their order."""
        # listed.pinned is the stored name. A later list may have protected a blob that was already evicted.
        protected = None if listed.pinned is None else set(listed.pinned)
        for digest in listed.retained:
            self.partitions.setdefault(digest, set()).add(partition)
            self.freed_digests.discard(digest)
            if protected is None or digest in protected:
                self._evictable.discard((partition, digest))
            else:
                self._evictable.add((partition, digest))
        for digest in listed.freed:
            if remaining := self.partitions.pop(digest, set()) - {partition}:
                self.partitions[digest] = remaining
            else:
                self.freed_digests.add(digest)


class RetainedBlobFollower(RetainedBlobs):
    def __init__(self, read_logs: LogLoader, read_blobs: BlobLoader, max_page_entries: int | None = None) -> None:
        """read_logs returns at most max_page_entries entries, if that is given."""
        super().__init__()
        self._max_page_entries = max_page_entries
        self._read_logs = read_logs
        self._read_blobs = read_blobs
        self.log_lengths: dict[int, int] = {}  # By partition: the number of applied entries.

    async def apply_new_entries(self, job: JobRecord) -> bool:
        """Returns False if a list is unavailable. A freed blob may then be retained again."""
        self.log_lengths = dict.fromkeys(range(job.partition_count), 0) | self.log_lengths
        try:
            while True:
                logs = await self._read_logs(job, self.log_lengths)
                for partition, log in logs.items():
                    for entries in split_batches(log, LISTS_PER_READ):
                        digests = [entry.published_list_digest for entry in entries if entry.published_list_digest]
                        for data in await self._read_blobs(digests):
                            self.apply_list(partition, decode_published_list(data, job))
                        self.log_lengths[partition] = self.log_lengths.get(partition, 0) + len(entries)
                if sum(map(len, logs.values())) != self._max_page_entries:
                    return True
        except BlobUnavailableError:
            return False

    async def select_unfreed(self, job: JobRecord, digests: list[bytes]) -> list[bytes]:
        """Return those of digests, which an entry has retained, that the job may still retain."""
        return [each for each in digests if each in self.partitions] if await self.apply_new_entries(job) else digests
