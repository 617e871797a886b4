"""The format of a series of backups: blobs by digest, and one numbered index for each backup."""

from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Collection, Set
from contextlib import AbstractAsyncContextManager
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import astuple, replace

from forerun.concurrency import split_batches
from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.sink.downloads import BlobDownloader, CopyRecorder
from forerun.sink.formats import SEGMENT_FORMAT, PublishedList, decode_kept_manifest, decode_published_list
from forerun.sink.manifests import list_manifest_digests
from forerun.sink.protocol import JobImage, LogEntry, Segment
from forerun.sink.records import JobRecord
from forerun.sink.retained import LISTS_PER_READ, RetainedBlobs

_CHECKSUM_BYTES = 32


class DamagedBackupError(InvalidInputError):
    """A file of a backup is missing, unreadable or altered."""


class SavedJob(Struct, frozen=True):
    image: JobImage
    segments: list[list[Segment]]  # By partition.


Index = list[tuple[JobRecord, bytes]]  # Each job, and the digest of its SavedJob.

JobIdentity = tuple[str, float]

SAVED_JOB_FORMAT = StoredFormat("backup-job", 3, SavedJob, oldest_version=1)
_INDEX_FORMAT = StoredFormat("backup-index", 1, Index)


class JobBlobs(NamedTuple):
    """The digests that a job's manifest and log entries refer to."""

    metadata: set[bytes]
    files: set[bytes]  # Stored inputs and published files.
    retained: RetainedBlobs

    def list_digests(self) -> set[bytes]:
        return self.metadata.union(self.files, self.retained.partitions)


class RereadResult(NamedTuple):
    damaged_jobs: set[JobIdentity]  # select_missing now reports their damaged blobs.
    oldest_check_time: float | None  # As in BackupSummary.


class BackupArchive(ABC):
    """A directory or a prefix in a bucket. A method that reads raises DamagedBackupError."""

    name: str

    @abstractmethod
    def open_for_writing(self) -> AbstractAsyncContextManager[None]:
        """Refuses a location that holds anything else."""

    @abstractmethod
    async def list_numbers(self) -> list[int]: ...

    @abstractmethod
    async def select_damaged(self, digests: Collection[bytes]) -> set[bytes]:
        """Hash the blobs, and return those of digests that are missing or damaged."""

    async def select_missing(self, digests: Collection[bytes]) -> set[bytes]:
        """Like select_damaged, for blobs that an earlier backup has hashed. It may leave damage to reread_blobs."""
        return await self.select_damaged(digests)

    async def reread_blobs(self, index: Index, new_jobs: Set[JobIdentity], added_bytes: int) -> RereadResult:
        """Hash some of the blobs that select_missing has not. Every blob of new_jobs has just been hashed."""
        return RereadResult(set(), None)

    @abstractmethod
    async def select_present(self, digests: Collection[bytes]) -> set[bytes]: ...

    @abstractmethod
    async def copy_blobs(
        self, digests: Collection[bytes], download_blobs: BlobDownloader, record: CopyRecorder
    ) -> None:
        """Add blobs from the sink."""

    @abstractmethod
    async def write_blob(self, data: bytes) -> bytes:
        """Return the digest."""

    @abstractmethod
    async def read_blobs(self, digests: Collection[bytes]) -> list[bytes]: ...

    @abstractmethod
    async def split_blobs(self, digests: Collection[bytes]) -> list[list[bytes]]:
        """Return at least one batch. open_blobs needs little disk space for each."""

    @abstractmethod
    def open_blobs(self, digests: Collection[bytes]) -> AbstractAsyncContextManager[dict[bytes, Path]]:
        """Yield a local file for each digest, after hashing it."""

    @abstractmethod
    async def _read_index_file(self, path: str) -> bytes: ...

    @abstractmethod
    async def _write_index_file(self, path: str, data: bytes) -> None:
        """The blobs must be durable first."""

    async def read_index(self, number: int) -> Index:
        data = await self._read_index_file(path := f"indexes/{number}")
        if sha256(data[_CHECKSUM_BYTES:]).digest() != data[:_CHECKSUM_BYTES]:
            raise DamagedBackupError(f"{self.name.removesuffix('/')}/{path} does not match its checksum")
        return _INDEX_FORMAT.decode(data[_CHECKSUM_BYTES:])

    async def write_index(self, number: int, index: Index) -> None:
        data = _INDEX_FORMAT.encode(index)
        await self._write_index_file(f"indexes/{number}", sha256(data).digest() + data)

    async def load_logs(self, digest: bytes) -> tuple[SavedJob, list[list[LogEntry]]]:
        """Return a job and the log of each partition."""
        saved, logs = SAVED_JOB_FORMAT.decode((await self.read_blobs([digest]))[0]), []
        for segments in saved.segments:
            contents = await self.read_blobs([segment.digest for segment in segments])
            logs.append([entry for data in contents for entry in SEGMENT_FORMAT.decode(data)])
        return saved, logs

    async def load_job_blobs(self, digest: bytes) -> tuple[SavedJob, JobBlobs]:
        saved, logs = await self.load_logs(digest)
        return saved, await self.list_job_blobs(saved.image.assignment.job, logs)

    async def list_job_blobs(self, job: JobRecord, logs: list[list[LogEntry]]) -> JobBlobs:
        """The blobs of list_direct_digests and the manifests must be present."""
        digests = await list_manifest_digests(job, self.read_blobs)
        metadata, files, retained = list_direct_digests(job, logs).union(digests), set[bytes](), RetainedBlobs()
        for manifest in (decode_kept_manifest(data, job) for data in await self.read_blobs(digests)):
            metadata.update(replace(manifest, file_digests=[]).list_blob_digests())
            files.update(manifest.file_digests)
        for partition, log in enumerate(logs):
            async for listed in self._iterate_published_lists(job, log):
                files.update(listed.published)
                retained.apply_list(partition, listed)
        return JobBlobs(metadata, files - metadata, retained)

    async def _iterate_published_lists(self, job: JobRecord, log: list[LogEntry]) -> AsyncIterator[PublishedList]:
        for digests in split_batches(filter(None, (entry.published_list_digest for entry in log)), LISTS_PER_READ):
            for data in await self.read_blobs(digests):
                yield decode_published_list(data, job)


def get_blob_path(digest: bytes) -> str:
    return f"blobs/{digest[:1].hex()}/{digest.hex()}"


def list_direct_digests(job: JobRecord, logs: list[list[LogEntry]]) -> set[bytes]:
    digests = (digest for log in logs for entry in log for digest in astuple(entry))
    return {job.manifest_digest, *filter(None, [job.appends_digest, *digests])}


def identify_job(job: JobRecord) -> JobIdentity:
    """Return what identifies a job across clusters. Its key does not, because a restored job gets a new one."""
    return job.id, job.submitted_at
