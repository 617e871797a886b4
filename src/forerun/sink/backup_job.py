"""One job in a backup: its records, its logs, and its blobs, whether they are packed or loose."""

import tempfile
from collections.abc import AsyncIterator, Collection, Iterable, Set
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import NamedTuple, Self

from msgspec import Struct
from msgspec.structs import astuple, replace

from forerun.blocking import run_blocking
from forerun.formats import StoredFormat
from forerun.sink.backup_archive import BackupArchive, DamagedBackupError, identify_job
from forerun.sink.backup_packs import BlobConsumer, JobPacks
from forerun.sink.formats import SEGMENT_FORMAT, decode_kept_manifest, decode_published_list
from forerun.sink.list_parts import list_append_parts
from forerun.sink.manifests import list_manifest_digests
from forerun.sink.protocol import JobImage, LogEntry, Segment
from forerun.sink.records import JobRecord
from forerun.sink.retained import RetainedBlobs

MAX_MEMORY_BYTES = 256 << 20  # Of one call of open_blobs. Further packed blobs become temporary files.

Logs = list[list[LogEntry]]  # By partition.


class SavedJob(Struct, frozen=True):
    """It is a loose blob. Up to version 3, so are all that it refers to."""

    image: JobImage
    segments: list[list[Segment]]  # By partition.

    @property
    def job(self) -> JobRecord:
        return self.image.assignment.job

    def list_segment_digests(self) -> set[bytes]:
        return {segment.digest for log in self.segments for segment in log}


SAVED_JOB_FORMAT = StoredFormat("backup-job", 4, SavedJob, oldest_version=1)


class JobBlobs(NamedTuple):
    """The digests that a job's manifest and log entries refer to."""

    metadata: set[bytes]
    files: Set[bytes]  # Stored inputs and published files, in the order in which the stores got them.
    retained: RetainedBlobs

    def list_digests(self) -> set[bytes]:
        return self.metadata.union(self.files, self.retained.partitions)


class JobArchive:
    """The blobs that all backups have of one job. A method that returns content raises DamagedBackupError."""

    def __init__(self, archive: BackupArchive, packs: JobPacks) -> None:
        self.name = archive.name
        self.packs = packs
        self._archive = archive

    @classmethod
    async def open(cls, archive: BackupArchive, job: JobRecord) -> Self:
        await (packs := JobPacks(archive, identify_job(job))).load_tables()
        return cls(archive, packs)

    async def select_damaged(self, digests: Iterable[bytes]) -> set[bytes]:
        """Hash the blobs, and return those of digests that are missing or damaged."""
        return await self._archive.select_damaged(await self.packs.select_damaged(digests))

    async def select_present(self, digests: Collection[bytes]) -> set[bytes]:
        await self._load_deferred_tables(digest for digest in digests if digest not in self.packs.sizes)
        packed = self.packs.sizes.keys() & digests
        return packed.union(await self._archive.measure_blobs(set(digests) - packed))

    async def read_blobs(self, digests: Collection[bytes]) -> list[bytes]:
        blobs: dict[bytes, bytes] = {}

        async def keep_blobs(packed: dict[bytes, bytes]) -> None:
            blobs.update(packed)

        if loose := await self._read_packed_blobs(digests, keep_blobs):
            blobs.update(zip(loose, await self._archive.read_blobs(loose), strict=True))
        return [blobs[digest] for digest in digests]

    async def split_blobs(self, digests: Collection[bytes]) -> list[list[bytes]]:
        """Return at least one batch. open_blobs needs little memory and disk space for each."""
        await self._load_deferred_tables(digest for digest in digests if digest not in self.packs.sizes)
        groups = self.packs.group_digests(digests).values()
        batches, packed_bytes = await self._archive.split_blobs(set(digests).difference(*groups)), 0
        for group in groups:
            group_bytes = sum(map(self.packs.sizes.__getitem__, group))
            if packed_bytes and packed_bytes + group_bytes > MAX_MEMORY_BYTES:
                batches.append([])
                packed_bytes = 0
            batches[-1] += group
            packed_bytes += group_bytes
        return batches

    @asynccontextmanager
    async def open_blobs(self, digests: Collection[bytes]) -> AsyncIterator[dict[bytes, bytes | Path]]:
        """Yield the content or a local file for each digest, after hashing it. A large blob is always a file."""
        blobs: dict[bytes, bytes | Path] = {}
        memory_bytes, directory = 0, None

        async def keep_blobs(packed: dict[bytes, bytes]) -> None:
            nonlocal memory_bytes, directory
            memory_bytes += sum(map(len, packed.values()))
            if memory_bytes <= MAX_MEMORY_BYTES:
                return blobs.update(packed)
            if directory is None:
                directory = tempfile.TemporaryDirectory(prefix="forerun-")
                stack.push_async_callback(run_blocking, directory.cleanup)
            paths = {digest: Path(directory.name, digest.hex()) for digest in packed}
            await run_blocking(lambda: [path.write_bytes(packed[digest]) for digest, path in paths.items()])
            blobs.update(paths)

        async with AsyncExitStack() as stack:
            loose = await self._read_packed_blobs(digests, keep_blobs)
            blobs.update(await stack.enter_async_context(self._archive.open_blobs(loose)))
            yield blobs

    async def load_logs(self, saved: SavedJob) -> Logs:
        digests = saved.list_segment_digests()
        parts = dict(zip(digests, map(SEGMENT_FORMAT.decode, await self.read_blobs(digests)), strict=True))
        return [[entry for segment in log for entry in parts[segment.digest]] for log in saved.segments]

    async def list_job_blobs(self, job: JobRecord, logs: Logs) -> JobBlobs:
        """The blobs of list_direct_digests, the parts of the append list and the manifests must be present."""
        digests = await list_manifest_digests(job, self.read_blobs)
        metadata, files, retained = list_direct_digests(job, logs).union(digests), list[bytes](), RetainedBlobs()
        metadata.update(await list_append_parts(job, self.read_blobs))
        for manifest in (decode_kept_manifest(data, job) for data in await self.read_blobs(digests)):
            metadata.update(replace(manifest, file_digests=[]).list_blob_digests())
            files += manifest.file_digests
        list_digests = list_published_list_digests(logs)
        lists = dict(zip(list_digests, await self.read_blobs(list_digests), strict=True))
        for partition, log in enumerate(logs):
            for digest in filter(None, (entry.published_list_digest for entry in log)):
                files += (listed := decode_published_list(lists[digest], job)).published
                retained.apply_list(partition, listed)
        return JobBlobs(metadata, {each: None for each in files if each not in metadata}.keys(), retained)

    async def _read_packed_blobs(self, digests: Collection[bytes], consume: BlobConsumer) -> set[bytes]:
        """Return those of digests that must be read as loose blobs."""
        loose = await self.packs.read_blobs(digests, consume)
        if await self._load_deferred_tables(loose):
            loose = await self.packs.read_blobs(loose, consume)
        if damaged := await self._archive.select_damaged(self.packs.sizes.keys() & loose):
            raise DamagedBackupError(f"{self.packs.describe_location(min(damaged))} is missing or damaged")
        return loose

    async def _load_deferred_tables(self, unpacked_digests: Iterable[bytes]) -> bool:
        """Wait for the unserved tables only if a blob is not loose either, since a backup may have replaced them.

        Return whether the tables were loaded again.
        """
        if not self.packs.has_deferred_tables:
            return False
        digests = set(unpacked_digests)
        if is_missing := len(await self._archive.measure_blobs(digests)) < len(digests):
            await self.packs.load_tables(is_required=True)
        return is_missing


async def read_saved_job(archive: BackupArchive, digest: bytes) -> SavedJob:
    return SAVED_JOB_FORMAT.decode((await archive.read_blobs([digest]))[0])


def list_direct_digests(job: JobRecord, logs: Logs) -> set[bytes]:
    digests = (digest for log in logs for entry in log for digest in astuple(entry))
    return {job.manifest_digest, *filter(None, [job.appends_digest, *digests])}


def list_published_list_digests(logs: Logs) -> set[bytes]:
    return {entry.published_list_digest for log in logs for entry in log if entry.published_list_digest}
