"""Copies the sink of a running cluster to a directory or a bucket."""

from collections import deque
from collections.abc import Mapping, Set
from contextlib import AbstractContextManager, ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from msgspec.structs import replace

from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.sink.backup_archive import (
    SAVED_JOB_FORMAT,
    BackupArchive,
    DamagedBackupError,
    Index,
    JobIdentity,
    SavedJob,
    identify_job,
    list_direct_digests,
)
from forerun.sink.backup_directory import BackupDirectory
from forerun.sink.formats import SEGMENT_FORMAT
from forerun.sink.manifests import list_manifest_digests
from forerun.sink.protocol import SEGMENT_LENGTH, JobImage, LogEntry, Segment
from forerun.sink.records import JobRecord


class _BlobSource(Protocol):
    async def download_blobs(self, digests: Mapping[Path, bytes]) -> None: ...

    def hold_freed_blobs(self, job: JobRecord) -> AbstractContextManager[None]: ...


class BackupSource(Protocol):
    """The part of SinkClient that a backup uses. It reads a job's log entries before its blobs."""

    @property
    def blobs(self) -> _BlobSource: ...

    async def list_jobs(self, deleted: bool = False) -> list[JobRecord]: ...

    async def get_job_image(self, job_id: str) -> JobImage: ...

    async def read_log_entries(self, job: JobRecord, start_indices: Mapping[int, int]) -> dict[int, list[LogEntry]]: ...


@dataclass
class BackupSummary:
    number: int
    job_count: int = 0
    copied_blob_count: int = 0
    copied_bytes: int = 0
    # The Unix time since which every blob has been hashed. None if this call has hashed all, and 0 if some never were.
    oldest_check_time: float | None = None


async def back_up_sink(sink: BackupSource, root: Path | BackupArchive) -> BackupSummary:
    """Add a backup to root, with each job as of one revision. Copies the blobs that root lacks or has damaged."""
    archive = BackupDirectory(root) if isinstance(root, Path) else root
    jobs = await sink.list_jobs()
    async with archive.open_for_writing():
        last_number = max(await archive.list_numbers(), default=0)
        previous: Index = []
        with suppress(DamagedBackupError):
            previous = await archive.read_index(last_number) if last_number else []
        known = set(map(identify_job, jobs + await sink.list_jobs(deleted=True)))
        if unknown := [job.id for job, _ in previous if identify_job(job) not in known]:
            raise InvalidInputError(
                f"{archive.name} holds job {unknown[0]!r}, which this cluster neither has nor has deleted; "
                "restore the backup first, or choose another directory"
            )
        writer = _BackupWriter(sink, archive, BackupSummary(last_number + 1))
        index, errors = await writer.save_jobs(jobs, previous)
        new_jobs = {identify_job(job) for job, _ in index} - {identify_job(job) for job, _ in previous}
        damaged_jobs, writer.summary.oldest_check_time = await archive.reread_blobs(
            index, new_jobs, writer.summary.copied_bytes
        )
        if damaged_jobs:
            repeated_jobs = [job for job, _ in index if identify_job(job) in damaged_jobs]
            repaired, repair_errors = await writer.save_jobs(repeated_jobs, index)
            entries = {identify_job(job): (job, digest) for job, digest in index + repaired}
            index, errors = list(entries.values()), errors | repair_errors
        await archive.write_index(last_number + 1, index)
    if first_error := next(iter(errors.values()), None):
        raise BlobUnavailableError(f"backup {last_number + 1} could not copy {len(errors)} jobs; {first_error}")
    writer.summary.job_count = len(index)
    return writer.summary


async def copy_job(sink: BackupSource, archive: BackupArchive, job: JobRecord) -> bytes:
    """Add the blobs of one job to archive, without an index. Return the digest of its SavedJob."""
    async with archive.open_for_writing():
        return await _BackupWriter(sink, archive, BackupSummary(0)).save_job(job, None)


class _BackupWriter:
    def __init__(self, sink: BackupSource, archive: BackupArchive, summary: BackupSummary) -> None:
        self.summary = summary
        self._sink = sink
        self._archive = archive
        # Of the job that is being saved.
        self._intact_digests: set[bytes] = set()
        self._previous_digests: set[bytes] = set()  # The blobs of its previous backup.

    async def save_jobs(self, jobs: list[JobRecord], previous: Index) -> tuple[Index, dict[JobIdentity, str]]:
        """Return the index, and the error of each job that could not be copied. Such a job keeps its previous entry."""
        sink, previous_digests = self._sink, {identify_job(job): digest for job, digest in previous}
        index: Index = []
        errors = {}
        pending = deque({identify_job(job): job for job in jobs}.values())
        while pending:
            job = pending.popleft()
            previous_digest = previous_digests.get(identify_job(job))
            try:
                index.append((job, await self.save_job(job, previous_digest)))
            except (InvalidInputError, BlobUnavailableError) as error:
                # The job may have been deleted, or have lost its files. `restore` replaces it by deleting its key.
                is_deleted = any(each.key == job.key for each in await sink.list_jobs(deleted=True))
                current = [each for each in await sink.list_jobs() if identify_job(each) == identify_job(job)]
                if is_deleted or any(each.has_expired_files != job.has_expired_files for each in current):
                    pending.extendleft(current)
                else:
                    errors[identify_job(job)] = f"job {job.id!r}: {error}"
                    index += [(job, previous_digest)] if previous_digest else []
        return index, errors

    async def save_job(self, job: JobRecord, previous_digest: bytes | None) -> bytes:
        """Return the digest of the SavedJob."""
        archive, image = self._archive, await self._sink.get_job_image(job.id)
        self._intact_digests, self._previous_digests = set(), set()
        with suppress(DamagedBackupError):
            if previous_digest is not None:
                saved, blobs = await archive.load_job_blobs(previous_digest)
                self._previous_digests = blobs.list_digests()
                if saved.image == image and not await self._select_missing(self._previous_digests):
                    await self._copy_object_list(image)
                    return previous_digest
        unavailable: set[bytes] = set()
        with ExitStack() as stack:
            while True:
                logs = await self._copy_logs(job, image)
                metadata, files, retained = await archive.list_job_blobs(image.assignment.job, logs)
                try:
                    await self._copy_blobs(retained.partitions.keys() - filter(retained.is_optional, unavailable))
                    break
                except BlobUnavailableError as error:  # The job may have freed a retained blob since the image.
                    if unavailable.issuperset(error.digests):
                        raise
                    if not unavailable:  # It might always free one before the last is copied.
                        stack.enter_context(self._sink.blobs.hold_freed_blobs(job))
                    unavailable.update(error.digests)
                image = await self._sink.get_job_image(job.id)
        await self._copy_blobs(metadata | files)
        await self._copy_object_list(image)
        segments = [await self._write_segments(log) for log in logs]
        return await archive.write_blob(SAVED_JOB_FORMAT.encode(SavedJob(image, segments)))

    async def _copy_object_list(self, image: JobImage) -> None:
        """Only a restore into the same job needs it. A job that a restore creates gets its own."""
        if objects := image.assignment.job.objects:
            with suppress(BlobUnavailableError):
                await self._copy_blobs({objects.list_digest})

    async def _copy_logs(self, job: JobRecord, image: JobImage) -> list[list[LogEntry]]:
        """Return the logs as of image, after copying the blobs of their entries."""
        job = replace(image.assignment.job, key=job.key)  # It may have more appends. Another key raises an error.
        longer_logs = await self._sink.read_log_entries(job, dict.fromkeys(range(job.partition_count), 0))
        logs = [longer_logs[partition][:length] for partition, length in enumerate(image.log_lengths)]
        await self._copy_blobs(list_direct_digests(job, logs))
        await self._copy_blobs(set(await list_manifest_digests(job, self._archive.read_blobs)))
        return logs

    async def _select_missing(self, digests: Set[bytes]) -> set[bytes]:
        unknown = digests - self._intact_digests
        missing = await self._archive.select_missing(unknown & self._previous_digests)
        missing |= await self._archive.select_damaged(unknown - self._previous_digests)
        self._intact_digests.update(digests - missing)
        return missing

    async def _copy_blobs(self, digests: Set[bytes]) -> None:
        missing = await self._select_missing(digests)
        await self._archive.copy_blobs(missing, self._sink.blobs.download_blobs, self._record_copy)

    def _record_copy(self, digest: bytes, size: int) -> None:
        self.summary.copied_blob_count += 1
        self.summary.copied_bytes += size
        self._intact_digests.add(digest)

    async def _write_segments(self, log: list[LogEntry]) -> list[Segment]:
        parts = {start: log[start : start + SEGMENT_LENGTH] for start in range(0, len(log), SEGMENT_LENGTH)}
        return [
            Segment(start + len(part), await self._archive.write_blob(SEGMENT_FORMAT.encode(part)))
            for start, part in parts.items()
        ]
