"""Copies the sink of a running cluster to a directory."""

import asyncio
from collections import deque
from collections.abc import Collection, Mapping
from contextlib import AbstractContextManager, ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.sink.backup_directory import (
    SAVED_JOB_FORMAT,
    BackupDirectory,
    DamagedBackupError,
    Index,
    SavedJob,
    identify_job,
    list_direct_digests,
)
from forerun.sink.formats import SEGMENT_FORMAT
from forerun.sink.protocol import SEGMENT_LENGTH, JobImage, LogEntry, Segment
from forerun.sink.records import JobRecord

_BLOBS_PER_FLUSH = 1000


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


async def back_up_sink(sink: BackupSource, root: Path) -> BackupSummary:
    """Add a backup to root, with each job as of one revision. Copies the blobs that root lacks or has damaged."""
    directory = BackupDirectory(root)
    jobs = await sink.list_jobs()
    with directory.lock_for_writing():
        last_number = max(directory.list_numbers(), default=0)
        previous: Index = []
        with suppress(DamagedBackupError):
            previous = directory.read_index(last_number) if last_number else []
        known = set(map(identify_job, jobs + await sink.list_jobs(deleted=True)))
        if unknown := [job.id for job, _ in previous if identify_job(job) not in known]:
            raise InvalidInputError(
                f"{root} holds job {unknown[0]!r}, which this cluster neither has nor has deleted; "
                "restore the backup first, or choose another directory"
            )
        writer = _BackupWriter(sink, directory, BackupSummary(last_number + 1))
        previous_digests = {identify_job(job): digest for job, digest in previous}
        index: Index = []
        errors = []
        pending = deque({identify_job(job): job for job in jobs}.values())
        while pending:
            job = pending.popleft()
            previous_digest = previous_digests.get(identify_job(job))
            try:
                index.append((job, await writer.save_job(job, previous_digest)))
            except (InvalidInputError, BlobUnavailableError) as error:
                if all(each.key != job.key for each in await sink.list_jobs(deleted=True)):
                    errors.append(f"job {job.id!r}: {error}")
                    index += [(job, previous_digest)] if previous_digest else []
                else:  # `restore` replaces a job by deleting its key.
                    pending.extendleft(
                        each for each in await sink.list_jobs() if identify_job(each) == identify_job(job)
                    )
        await asyncio.to_thread(directory.write_index, last_number + 1, index)
    if errors:
        raise BlobUnavailableError(f"backup {last_number + 1} could not copy {len(errors)} jobs; {errors[0]}")
    writer.summary.job_count = len(index)
    return writer.summary


class _BackupWriter:
    def __init__(self, sink: BackupSource, directory: BackupDirectory, summary: BackupSummary) -> None:
        self.summary = summary
        self._sink = sink
        self._directory = directory
        self._intact_digests: set[bytes] = set()  # Of the job that is being saved.

    async def save_job(self, job: JobRecord, previous_digest: bytes | None) -> bytes:
        """Return the digest of the SavedJob."""
        directory, image = self._directory, await self._sink.get_job_image(job.id)
        with suppress(DamagedBackupError):
            if previous_digest is not None:
                is_complete = await asyncio.to_thread(self._is_saved_completely, previous_digest, image)
                if is_complete:
                    return previous_digest
        self._intact_digests.clear()
        unavailable: set[bytes] = set()
        with ExitStack() as stack:
            while True:
                logs = await self._copy_logs(job, image)
                retained = await asyncio.to_thread(directory.load_retained_blobs, image.assignment.job, logs)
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
        entries = [entry for log in logs for entry in log]
        await self._copy_blobs(await asyncio.to_thread(directory.list_indirect_digests, job, entries))
        segments = [await asyncio.to_thread(self._write_segments, log) for log in logs]
        return directory.write_blob(SAVED_JOB_FORMAT.encode(SavedJob(image, segments)))

    async def _copy_logs(self, job: JobRecord, image: JobImage) -> list[list[LogEntry]]:
        """Return the logs as of image, after copying the blobs of their entries."""
        longer_logs = await self._sink.read_log_entries(job, dict.fromkeys(range(job.partition_count), 0))
        logs = [longer_logs[partition][:length] for partition, length in enumerate(image.log_lengths)]
        await self._copy_blobs(list_direct_digests(job, [entry for log in logs for entry in log]))
        return logs

    def _is_saved_completely(self, digest: bytes, image: JobImage) -> bool:
        """Return whether the SavedJob with digest has image, and even its optional blobs."""
        saved, paths = self._directory.load_job(digest)
        if saved.image != image:
            return False
        retained = self._directory.load_retained_blobs(image.assignment.job, self._directory.load_logs(digest)[1])
        return retained.partitions.keys() <= paths.keys()

    async def _copy_blobs(self, digests: Collection[bytes]) -> None:
        directory, unchecked = self._directory, [each for each in digests if each not in self._intact_digests]
        missing = await asyncio.to_thread(lambda: [each for each in unchecked if not directory.is_blob_intact(each)])
        self._intact_digests.update(set(unchecked).difference(missing))
        for start in range(0, len(missing), _BLOBS_PER_FLUSH):
            paths = {directory.get_staging_path(digest): digest for digest in missing[start : start + _BLOBS_PER_FLUSH]}
            try:
                await self._sink.blobs.download_blobs(paths)
            except BlobUnavailableError:
                await self._install_blobs({path: digest for path, digest in paths.items() if path.exists()})
                raise
            await self._install_blobs(paths)

    async def _install_blobs(self, digests: dict[Path, bytes]) -> None:
        self.summary.copied_blob_count += len(digests)
        self.summary.copied_bytes += sum(path.stat().st_size for path in digests)
        await asyncio.to_thread(self._directory.install_blobs, digests)
        self._intact_digests.update(digests.values())

    def _write_segments(self, log: list[LogEntry]) -> list[Segment]:
        parts = {start: log[start : start + SEGMENT_LENGTH] for start in range(0, len(log), SEGMENT_LENGTH)}
        write_blob = self._directory.write_blob
        return [Segment(start + len(part), write_blob(SEGMENT_FORMAT.encode(part))) for start, part in parts.items()]
