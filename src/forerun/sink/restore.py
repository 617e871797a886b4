"""Loads jobs from a backup directory into a running cluster. It never removes a result that the cluster holds."""

import asyncio
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

from msgspec.structs import replace

from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.sink.backup_directory import BackupDirectory, DamagedBackupError, Index, identify_job, list_direct_digests
from forerun.sink.blob_protocol import StoreFullError
from forerun.sink.client import SinkClient
from forerun.sink.formats import SEGMENT_FORMAT
from forerun.sink.protocol import JobVersion, LogEntry, Segment
from forerun.sink.records import JobRecord
from forerun.sink.retained import RetainedBlobFollower

_JobWithLogs = tuple[JobRecord, list[list[LogEntry]]]


@dataclass
class RestoreSummary:
    numbers: list[int]  # Of the backups that the jobs came from.
    job_count: int = 0
    unchanged_count: int = 0  # Of those jobs, the ones of which the cluster already had everything.
    skipped_numbers: list[int] = field(default_factory=list)  # Of the searched backups whose index is damaged.


async def restore_sink(
    sink: SinkClient, root: Path, number: int | None = None, job_ids: Collection[str] = ()
) -> RestoreSummary:
    """Load backup number, by default the last, or only job_ids, each by default from the last backup that has it.

    Safe to repeat.
    """
    directory = BackupDirectory(root)
    if not (numbers := directory.list_numbers()):
        raise InvalidInputError(f"{root} holds no backup")
    if number not in (None, *numbers):
        raise InvalidInputError(f"{root} has no backup {number}; its last is {numbers[-1]}")
    candidates = numbers[::-1] if number is None else [number]
    skipped_numbers: list[int] = []
    if job_ids:
        indexes, skipped_numbers = _select_jobs(directory, candidates, set(job_ids))
    else:
        indexes = {candidates[0]: directory.read_index(candidates[0])}
        _refuse_other_jobs(directory, await sink.list_jobs())
    summary, errors = RestoreSummary(sorted(indexes), skipped_numbers=skipped_numbers), []
    error_type: type[Exception] = InvalidInputError
    for job, digest in (item for each in summary.numbers for item in indexes[each]):
        try:
            summary.unchanged_count += not await _restore_job(sink, directory, digest)
            summary.job_count += 1
        except (InvalidInputError, BlobUnavailableError, StoreFullError) as error:
            error_type = StoreFullError if isinstance(error, StoreFullError) else error_type
            errors.append(f"job {job.id!r}: {error}")
    if errors:
        heading = f"restored {summary.job_count} of {summary.job_count + len(errors)} jobs"
        raise error_type("\n".join([heading, *errors]))
    return summary


def _select_jobs(
    directory: BackupDirectory, numbers: list[int], missing_ids: set[str]
) -> tuple[dict[int, Index], list[int]]:
    """Take each of missing_ids from the first of numbers that has it. Also return the damaged numbers."""
    indexes = {}
    errors: dict[int, str] = {}
    for number in numbers:
        try:
            index = [(job, digest) for job, digest in directory.read_index(number) if job.id in missing_ids]
        except DamagedBackupError as error:
            errors[number] = str(error)
            continue
        if index:
            indexes[number] = index
        if not (missing_ids := missing_ids - {job.id for job, _ in index}):
            return indexes, list(errors)
    if errors:
        raise DamagedBackupError(f"found job {min(missing_ids)!r} in no intact index; {'; '.join(errors.values())}")
    scope = f"backup {numbers[0]}" if len(numbers) == 1 else "any backup"
    raise InvalidInputError(f"job {min(missing_ids)!r} is not in {scope} of {directory.root}")


def _refuse_other_jobs(directory: BackupDirectory, jobs: Iterable[JobRecord]) -> None:
    others, indexes = set(map(identify_job, jobs)), _iterate_intact_indexes(directory)
    while others:
        if (index := next(indexes, None)) is None:
            raise InvalidInputError(
                f"restoring every job needs an empty cluster, but this one holds job {min(others)[0]!r}, "
                f"which no backup in {directory.root} has; name the jobs to restore with --job"
            )
        others -= {identify_job(job) for job, _ in index}


def _iterate_intact_indexes(directory: BackupDirectory) -> Iterator[Index]:
    for number in reversed(directory.list_numbers()):
        with suppress(DamagedBackupError):
            yield directory.read_index(number)


async def _restore_job(sink: SinkClient, directory: BackupDirectory, digest: bytes) -> bool:
    """Make the cluster's job extend the saved one, and return whether that needed a write."""
    saved, logs = await asyncio.to_thread(directory.load_logs, digest)
    job, is_written = saved.image.assignment.job, False
    _, retained = await asyncio.to_thread(directory.load_job, digest)
    # Only what the job refers to even after its success may enter the submission bucket, which outlasts that.
    entries = [entry for log in logs for entry in log]
    digests = await asyncio.to_thread(directory.list_indirect_digests, job, entries)
    entry_digests = digests | list_direct_digests(job, entries)
    blobs = {
        each: retained.pop(each) for each in entry_digests.union(each.digest for log in saved.segments for each in log)
    }
    while True:  # The write has no effect if the cluster's job changes meanwhile.
        replaced: JobVersion | None = None
        if existing := await sink.find_job(job.id):
            if identify_job(existing) != identify_job(job):
                raise InvalidInputError("another job was submitted under its id")
            segments = await asyncio.to_thread(_encode_segments, await sink.list_segments(existing), logs, blobs)
            is_written |= await sink.blobs.restore_lost_blobs(existing, segments)
            start_indices = dict.fromkeys(range(job.partition_count), 0)
            existing_logs = list((await sink.read_log_entries(existing, start_indices)).values())
            if _is_extension((existing, existing_logs), (job, logs)):
                # Its log is readable, so it needs none of the saved segments.
                referenced = {each: blobs[each] for each in entry_digests}
                is_written |= await sink.blobs.restore_lost_blobs(existing, referenced)
                if existing.state != "succeeded" and retained:
                    is_written |= await _restore_unfreed_blobs(sink, existing, retained)
                return is_written
            if not _is_extension((job, logs), (existing, existing_logs)):
                raise InvalidInputError(
                    f"it has continued differently in this cluster, where its state is {existing.state!r}; "
                    "to replace it with the backup's, delete it and restore again"
                )
            replaced = existing, list(map(len, existing_logs))
            # The stores could not collect abandoned uploads from the bucket of the existing job.
            job = replace(job, upload_key=digest)
        image = replace(saved.image, assignment=replace(saved.image.assignment, job=job))
        with sink.blobs.hold_uploads(job.id, job.bucket_key):
            # Unlike restore_job, this hashes what the stores kept of an earlier attempt.
            await sink.blobs.restore_lost_blobs(replace(job, key=0), retained, are_retained=True)
            await sink.restore_job(image, saved.segments, blobs, replaced, retained)
        is_written = True


async def _restore_unfreed_blobs(sink: SinkClient, job: JobRecord, blobs: Mapping[bytes, Path]) -> bool:
    """Upload those of blobs that job may still retain, and return whether that needed a write."""

    async def read_blobs(listed: list[bytes]) -> list[bytes]:
        return list(map((await sink.blobs.read_blobs(listed)).__getitem__, listed))

    unfreed = await RetainedBlobFollower(sink.read_log_entries, read_blobs).select_unfreed(job, list(blobs))
    return await sink.blobs.restore_lost_blobs(job, {each: blobs[each] for each in unfreed}, are_retained=True)


def _encode_segments(
    segments: list[list[Segment]], logs: list[list[LogEntry]], saved_blobs: Mapping[bytes, Path]
) -> dict[bytes, bytes | Path]:
    """Return the blobs of those segments that logs cover. Unlike a backup, the stores end a segment with each run."""
    blobs: dict[bytes, bytes | Path] = {}
    for log_segments, log in zip(segments, logs, strict=True):
        start_index = 0
        for segment in log_segments:
            data, start_index = SEGMENT_FORMAT.encode(log[start_index : segment.end_index]), segment.end_index
            if segment.digest in saved_blobs or sha256(data).digest() == segment.digest:
                blobs[segment.digest] = saved_blobs.get(segment.digest, data)  # A saved one may have an older format.
    return blobs


def _is_extension(later: _JobWithLogs, earlier: _JobWithLogs) -> bool:
    """Return whether later has every commit, cancellation and retry of earlier."""
    later_stage, earlier_stage = ((job.run, job.state != "running") for job, _ in (later, earlier))
    log_pairs = zip(later[1], earlier[1], strict=True)
    return later_stage >= earlier_stage and all(log[: len(prefix)] == prefix for log, prefix in log_pairs)
