"""Copies the sink of a running cluster to a directory or a bucket."""

import asyncio
from collections import deque
from collections.abc import Callable, Mapping, Sequence, Set
from contextlib import AbstractContextManager, ExitStack, suppress
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import NoReturn, Protocol

from msgspec.structs import replace

from forerun.blobs.client import SmallBlobSaver
from forerun.concurrency import run_for_each, run_until_first
from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.sink.backup_archive import BackupArchive, DamagedBackupError, Index, JobIdentity, identify_job
from forerun.sink.backup_checks import CONCURRENT_READS, BlobChecker
from forerun.sink.backup_directory import BackupDirectory
from forerun.sink.backup_job import (
    SAVED_JOB_FORMAT,
    JobArchive,
    Logs,
    SavedJob,
    list_direct_digests,
    list_published_list_digests,
    read_saved_job,
)
from forerun.sink.formats import SEGMENT_FORMAT
from forerun.sink.list_parts import list_append_parts, list_object_parts
from forerun.sink.manifests import list_manifest_digests
from forerun.sink.protocol import SEGMENT_LENGTH, JobImage, LogEntry, Segment
from forerun.sink.records import JobRecord

PROGRESS_INTERVAL_S = 10.0


class _BlobSource(Protocol):
    async def read_small_blobs(self, digests: Sequence[bytes], save: SmallBlobSaver) -> None: ...

    async def download_blobs(self, digests: Mapping[Path, bytes]) -> None: ...

    def hold_freed_blobs(self, job: JobRecord) -> AbstractContextManager[None]: ...


class BackupSource(Protocol):
    """The part of SinkClient that a backup uses. It reads a job's log entries before its blobs."""

    @property
    def blobs(self) -> _BlobSource: ...

    async def list_jobs(self, deleted: bool = False) -> list[JobRecord]: ...

    async def get_job_image(self, job_id: str, has_pin_sets: bool = True) -> JobImage: ...

    async def read_log_entries(self, job: JobRecord, start_indices: Mapping[int, int]) -> dict[int, list[LogEntry]]: ...


@dataclass
class BackupSummary:
    number: int
    job_count: int = 0
    copied_blob_count: int = 0
    copied_bytes: int = 0
    # The Unix time since which every blob has been hashed. None if this call has hashed all, and 0 if some never were.
    oldest_check_time: float | None = None


@dataclass(frozen=True)
class BackupProgress:
    saved_job_count: int
    job_count: int
    copied_blob_count: int
    copied_bytes: int
    reread_bytes: int  # Of files that the destination had already.


async def back_up_sink(
    sink: BackupSource, root: Path | BackupArchive, on_progress: Callable[[BackupProgress], object] | None = None
) -> BackupSummary:
    """Add a backup to root, with each job as of one revision. Copies the blobs that root lacks or has damaged."""
    archive = BackupDirectory(root) if isinstance(root, Path) else root
    jobs = await sink.list_jobs()
    async with archive.open_for_writing():
        writer = _BackupWriter(sink, archive, max(await archive.list_numbers(), default=0) + 1)
        summary = writer.summary

        async def report_progress() -> NoReturn:
            while True:
                await asyncio.sleep(PROGRESS_INTERVAL_S)
                if on_progress:
                    counts = len(writer.saved_jobs), len(jobs), summary.copied_blob_count, summary.copied_bytes
                    on_progress(BackupProgress(*counts, archive.hashed_bytes))

        errors = await run_until_first(writer.write_backup(jobs), report_progress())
    if errors:
        raise BlobUnavailableError(f"backup {summary.number} could not copy {len(errors)} jobs; {errors[0]}")
    return summary


async def copy_job(sink: BackupSource, archive: BackupArchive, job: JobRecord) -> bytes:
    """Add the blobs of one job to archive, without an index. Return the digest of its SavedJob."""
    async with archive.open_for_writing():
        return await _JobWriter(sink, archive, await JobArchive.open(archive, job), BackupSummary(0)).save_job(job)


class _BackupWriter:
    def __init__(self, sink: BackupSource, archive: BackupArchive, number: int) -> None:
        self.summary = BackupSummary(number)
        self.saved_jobs: set[JobIdentity] = set()
        self._sink = sink
        self._archive = archive
        self._checker = BlobChecker(archive)
        self._replaced_jobs: set[JobIdentity] = set()  # A user has deleted their saved state, or restored another.

    async def write_backup(self, jobs: list[JobRecord]) -> list[str]:
        """Return the error of each job that could not be copied."""
        archive, checker, summary = self._archive, self._checker, self.summary
        previous: Index = []
        with suppress(DamagedBackupError):
            previous = await archive.read_index(summary.number - 1) if summary.number > 1 else []
        deleted = await self._sink.list_jobs(deleted=True)
        known = set(map(identify_job, jobs + deleted))
        if unknown := [job.id for job, _ in previous if identify_job(job) not in known]:
            raise InvalidInputError(
                f"{archive.name} holds job {unknown[0]!r}, which this cluster neither has nor has deleted; "
                "restore the backup first, or choose another directory"
            )
        deleted_keys = {(identify_job(job), job.key) for job in deleted}
        self._replaced_jobs = {identify_job(job) for job, _ in previous if (identify_job(job), job.key) in deleted_keys}
        await checker.load_record()
        index, errors = await self._save_jobs(jobs, previous)
        new_jobs = {identify_job(job) for job, _ in index} - {identify_job(job) for job, _ in previous}
        if damaged_jobs := await checker.reread_blobs(index, new_jobs, summary.copied_bytes):
            repeated_jobs = [job for job, _ in index if identify_job(job) in damaged_jobs]
            repaired, repair_errors = await self._save_jobs(repeated_jobs, index)
            entries = {identify_job(job): (job, digest) for job, digest in index + repaired}
            index, errors = list(entries.values()), errors | repair_errors
        await checker.save_record()
        await archive.write_index(summary.number, index)
        summary.job_count, summary.oldest_check_time = len(index), checker.get_oldest_check_time()
        return list(errors.values())

    async def _save_jobs(self, jobs: list[JobRecord], previous: Index) -> tuple[Index, dict[JobIdentity, str]]:
        """Return the index, and the error of each job that could not be copied. Such a job keeps its previous entry."""
        sink, previous_digests = self._sink, {identify_job(job): digest for job, digest in previous}
        index: Index = []
        errors = {}
        unchanged_jobs = await self._select_unchanged(jobs, previous_digests)
        pending = deque({identify_job(job): job for job in jobs}.values())
        while pending:
            job = pending.popleft()
            previous_digest = previous_digests.get(identify_job(job))
            try:
                if previous_digest and identify_job(job) in unchanged_jobs:
                    index.append((job, previous_digest))
                else:
                    index.append((job, await self._save_job(job, previous_digest)))
                self.saved_jobs.add(identify_job(job))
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

    async def _select_unchanged(self, jobs: list[JobRecord], digests: Mapping[JobIdentity, bytes]) -> set[JobIdentity]:
        """Return the ended jobs that equal the SavedJob with their digest, and have no known damage."""
        unchanged = set()

        async def compare_job(job: JobRecord) -> None:
            if (identity := identify_job(job)) in digests and not self._checker.get_damaged_digests(identity):
                with suppress(InvalidInputError):  # _save_job handles a damaged backup and a deleted job.
                    saved = await read_saved_job(self._archive, digests[identity])
                    # Only a running job changes its pins, but an earlier release may not have saved them.
                    lacks_pins = any(each.pins is None for each in saved.image.pin_sets.values())
                    image = await self._sink.get_job_image(job.id, lacks_pins)
                    expected_image = saved.image if lacks_pins else replace(saved.image, pin_sets={})
                    if saved.job.state != "running" and image == expected_image:
                        unchanged.add(identity)

        await run_for_each(compare_job, (job for job in jobs if job.state != "running"), CONCURRENT_READS)
        return unchanged

    async def _save_job(self, job: JobRecord, previous_digest: bytes | None) -> bytes:
        """Return the digest of the SavedJob."""
        damaged, previous = self._checker.get_damaged_digests(identify_job(job)), None
        with suppress(DamagedBackupError):
            previous = await read_saved_job(self._archive, previous_digest) if previous_digest else None
        if previous and identify_job(job) not in self._replaced_jobs:
            image = await self._sink.get_job_image(job.id, False)
            if image.assignment.job.key == job.key:
                _refuse_earlier_state(image, previous.image)
        writer = _JobWriter(self._sink, self._archive, await JobArchive.open(self._archive, job), self.summary)
        with suppress(DamagedBackupError):
            if previous:
                await writer.inherit_blobs(previous, damaged)
        digest = await writer.save_job(job)
        damaged.clear()
        return digest


class _JobWriter:
    def __init__(self, sink: BackupSource, archive: BackupArchive, blobs: JobArchive, summary: BackupSummary) -> None:
        self._sink = sink
        self._archive = archive
        self._blobs = blobs
        self._summary = summary
        self._saved_digests: set[bytes] = set()  # This backup or an earlier one has hashed them.

    async def inherit_blobs(self, previous: SavedJob, damaged: Set[bytes]) -> None:
        """Leave the blobs of the job's previous backup to BlobChecker."""
        blobs = await self._blobs.list_job_blobs(previous.job, await self._blobs.load_logs(previous))
        optional = filter(blobs.retained.is_optional, blobs.retained.partitions)
        self._saved_digests = blobs.list_digests().union(previous.list_segment_digests()).difference(damaged, optional)

    async def save_job(self, job: JobRecord) -> bytes:
        """Return the digest of the SavedJob."""
        try:
            saved = await self._copy_job(job)
        except BlobUnavailableError:
            await self._blobs.packs.flush_blobs()  # They may repair the job's earlier backups.
            raise
        await self._blobs.packs.flush_blobs()
        return await self._archive.write_blob(SAVED_JOB_FORMAT.encode(saved))

    async def _copy_job(self, job: JobRecord) -> SavedJob:
        unavailable: set[bytes] = set()
        with ExitStack() as stack:
            while True:
                image = await self._sink.get_job_image(job.id)
                logs = await self._copy_logs(job, image)
                metadata, files, retained = await self._blobs.list_job_blobs(image.assignment.job, logs)
                try:
                    await self._copy_blobs(retained.partitions.keys() - filter(retained.is_optional, unavailable))
                    break
                except BlobUnavailableError as error:  # The job may have freed a retained blob since the image.
                    if unavailable.issuperset(error.digests):
                        raise
                    if not unavailable:  # It might always free one before the last is copied.
                        stack.enter_context(self._sink.blobs.hold_freed_blobs(job))
                    unavailable.update(error.digests)
        await self._copy_blobs(metadata)
        await self._copy_blobs(files)
        if objects := image.assignment.job.objects:  # Only a restore into the same job needs this list.
            with suppress(BlobUnavailableError):
                await self._copy_blobs({objects.list_digest})
                await self._copy_blobs(set(await list_object_parts(image.assignment.job, self._blobs.read_blobs)))
        return SavedJob(image, [await self._write_segments(log) for log in logs])

    async def _copy_logs(self, job: JobRecord, image: JobImage) -> Logs:
        """Return the logs as of image, after copying the blobs of their entries."""
        job = replace(image.assignment.job, key=job.key)  # It may have more appends. Another key raises an error.
        longer_logs = await self._sink.read_log_entries(job, dict.fromkeys(range(job.partition_count), 0))
        logs = [longer_logs[partition][:length] for partition, length in enumerate(image.log_lengths)]
        await self._copy_blobs(list_published_list_digests(logs))  # Each backup reads them, so they share packs.
        await self._copy_blobs(list_direct_digests(job, logs))
        await self._copy_blobs(set(await list_append_parts(job, self._blobs.read_blobs)))
        await self._copy_blobs(set(await list_manifest_digests(job, self._blobs.read_blobs)))
        return logs

    async def _copy_blobs(self, digests: Set[bytes]) -> None:
        archive, source = self._archive, self._sink.blobs
        missing = await self._blobs.packs.select_damaged(digests - self._saved_digests - archive.intact_digests)

        async def pack_blobs(blobs: dict[bytes, bytes]) -> None:
            blobs = {digest: data for digest, data in blobs.items() if digest in missing}
            missing.difference_update(blobs)
            for digest, data in blobs.items():
                self._record_copy(digest, len(data))
            await self._blobs.packs.add_blobs(blobs)

        await source.read_small_blobs([digest for digest in digests if digest in missing], pack_blobs)
        await archive.copy_blobs(await archive.select_damaged(missing), source.download_blobs, self._record_copy)
        self._saved_digests.update(digests)

    def _record_copy(self, digest: bytes, size: int) -> None:
        self._summary.copied_blob_count += 1
        self._summary.copied_bytes += size

    async def _write_segments(self, log: list[LogEntry]) -> list[Segment]:
        segments, blobs = [], {}
        for start in range(0, len(log), SEGMENT_LENGTH):
            data = SEGMENT_FORMAT.encode(part := log[start : start + SEGMENT_LENGTH])
            blobs[digest := sha256(data).digest()] = data
            segments.append(Segment(start + len(part), digest))
        missing = await self._blobs.packs.select_damaged(blobs.keys() - self._saved_digests)
        await self._blobs.packs.add_blobs({digest: blobs[digest] for digest in missing})
        return segments


def _refuse_earlier_state(image: JobImage, saved_image: JobImage) -> None:
    """The stores may have lost writes, as after `recover`. A restore takes a job from the last backup that has it."""
    counts, saved_counts = (
        (sum(summary.committed_count for summary in each.summaries), each.assignment.job.append_count)
        for each in (image, saved_image)
    )
    if any(count < saved_count for count, saved_count in zip(counts, saved_counts, strict=True)):
        raise InvalidInputError(
            f"it has {counts[0]:,} results and {counts[1]:,} appends, but its previous backup, which is kept, has "
            f"{saved_counts[0]:,} and {saved_counts[1]:,}; load that with `forerun restore --job`"
        )
