"""Loads jobs from a backup directory into a running cluster. It never removes a result that the cluster holds."""

import asyncio
from collections import deque
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

from msgspec.structs import replace

from forerun.errors import BlobUnavailableError, ClusterUnavailableError, InvalidInputError
from forerun.sink.backup_directory import BackupDirectory, DamagedBackupError, Index, identify_job, list_direct_digests
from forerun.sink.blob_protocol import StoreFullError
from forerun.sink.client import SinkClient
from forerun.sink.formats import SEGMENT_FORMAT
from forerun.sink.protocol import JobVersion, LogEntry, Segment
from forerun.sink.records import JobRecord
from forerun.sink.retained import RetainedBlobFollower, build_eviction_markers

_JobWithLogs = tuple[JobRecord, list[list[LogEntry]]]


@dataclass
class RestoreSummary:
    numbers: list[int]  # Of the backups that the jobs came from.
    job_count: int = 0
    unchanged_count: int = 0  # Of those jobs, the ones of which the cluster already had everything.
    evicted_count: int = 0  # Of the evictable retained blobs that did not fit.
    skipped_numbers: list[int] = field(default_factory=list)  # Of the searched backups whose index is damaged.
    evictable_digests: set[bytes] = field(
        default_factory=set
    )  # Restored for ended jobs. Any later upload may evict them.


class _JobQueue:
    """A job whose evictable blobs could take the space of later jobs is deferred: a second pass uploads them."""

    def __init__(self, sink: SinkClient, directory: BackupDirectory, index: Index) -> None:
        self.is_current_deferred = False
        self.repeated: Index = []
        self.upload_holds = ExitStack()  # Of the deferred jobs that only the second pass creates.
        self._sink = sink
        self._directory = directory
        self._remaining = deque(index)
        self._job_sizes: dict[bytes, int] = {}  # By the digest of the SavedJob.

    def iterate_jobs(self) -> Iterator[tuple[JobRecord, bytes]]:
        while self._remaining or self.repeated:
            self.is_current_deferred = False
            yield self._remaining.popleft() if self._remaining else self.repeated.pop(0)

    async def defer_if_space_is_short(self, digest: bytes) -> bool:
        """Return whether the current job, which has digest, and the later ones may not all fit a majority of stores."""
        if self._remaining:
            digests = [digest, *(each for _, each in self._remaining)]
            byte_count = await asyncio.to_thread(lambda: sum(map(self._measure_job, digests)))
            stores = await self._sink.get_store_statuses()
            fitting_count = sum(bool(each.disk and each.disk.available_bytes >= byte_count) for each in stores)
            self.is_current_deferred = 2 * fitting_count <= len(stores)
        return self.is_current_deferred

    def _measure_job(self, digest: bytes) -> int:
        if digest not in self._job_sizes:
            self._job_sizes[digest] = 0
            with suppress(InvalidInputError):  # Its own restore reports the error.
                paths = self._directory.load_job(digest)[1].values()
                self._job_sizes[digest] = sum(path.stat().st_size for path in paths)
        return self._job_sizes[digest]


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
    queue = _JobQueue(sink, directory, [item for each in summary.numbers for item in indexes[each]])
    written_digests = set()
    with queue.upload_holds:
        for job, digest in queue.iterate_jobs():
            try:
                if await _restore_job(sink, directory, digest, summary, queue):
                    written_digests.add(digest)
                if queue.is_current_deferred:
                    queue.repeated.append((job, digest))
                else:
                    summary.unchanged_count += digest not in written_digests
                    summary.job_count += 1
            except (InvalidInputError, BlobUnavailableError, StoreFullError) as error:
                error_type = StoreFullError if isinstance(error, StoreFullError) else error_type
                errors.append(f"job {job.id!r}: {error}")
    if errors:
        heading = f"restored {summary.job_count} of {summary.job_count + len(errors)} jobs"
        raise error_type("\n".join([heading, *errors]))
    summary.evicted_count += len(await sink.blobs.find_minority_digests(summary.evictable_digests))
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


async def _restore_job(
    sink: SinkClient, directory: BackupDirectory, digest: bytes, summary: RestoreSummary, queue: _JobQueue
) -> bool:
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
    listed = await asyncio.to_thread(directory.load_retained_blobs, job, logs)
    evictable = {each: retained.pop(each) for each in listed.list_evictable() if each in retained}
    markers: dict[bytes, bytes] = {}
    if evictable and job.state != "succeeded" and await queue.defer_if_space_is_short(digest):
        markers, evictable = build_eviction_markers(job, evictable), {}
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
                if existing.state != "succeeded" and (retained or evictable):
                    is_written |= await _restore_unfreed_blobs(sink, existing, retained | evictable, summary)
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
        with ExitStack() as upload_hold:
            upload_hold.enter_context(sink.blobs.hold_uploads(job.id, job.bucket_key))
            # Unlike restore_job, this hashes what the stores kept of an earlier attempt.
            await sink.blobs.restore_lost_blobs(replace(job, key=0), retained, are_retained=True)
            if evictable or queue.is_current_deferred:  # Evictable outputs must not take the space of blobs.
                await sink.blobs.restore_lost_blobs(replace(job, key=0), blobs)
            await sink.blobs.restore_lost_blobs(replace(job, key=0), markers, are_retained=True)
            if queue.is_current_deferred and not existing:
                # A job starts at its creation, and ignores evictable blobs that are uploaded later.
                queue.upload_holds.push(upload_hold.pop_all())
                return is_written
            _, uploaded = await _restore_evictable_blobs(sink, replace(job, key=0), evictable)
            await sink.restore_job(image, saved.segments, blobs, replaced, {**retained, **uploaded, **markers})
        is_written = True


async def _restore_unfreed_blobs(
    sink: SinkClient, job: JobRecord, blobs: Mapping[bytes, Path], summary: RestoreSummary
) -> bool:
    """Upload those of blobs that job may still retain, and return whether that needed a write."""

    async def read_blobs(listed: list[bytes]) -> list[bytes]:
        return list(map((await sink.blobs.read_blobs(listed)).__getitem__, listed))

    follower = RetainedBlobFollower(sink.read_log_entries, read_blobs)
    required = {each: blobs[each] for each in await follower.select_unfreed(job, list(blobs))}
    evictable = {each: required.pop(each) for each in follower.list_evictable() if each in required}
    is_written = await sink.blobs.restore_lost_blobs(job, required, are_retained=True)
    is_evictable_written, uploaded = await _restore_evictable_blobs(sink, job, evictable)
    summary.evicted_count += len(evictable.keys() - uploaded.keys())
    if job.state != "running":
        summary.evictable_digests |= evictable.keys() & uploaded.keys()
    return is_written or is_evictable_written


async def _restore_evictable_blobs(
    sink: SinkClient, job: JobRecord, blobs: Mapping[bytes, Path]
) -> tuple[bool, Mapping[bytes, bytes | Path]]:
    """Return whether a write was needed, and blobs. Eviction markers replace the missing ones if those do not fit."""
    may_evict = job.state == "running"  # It fails if it needs an omitted output that holds a date.
    try:
        return await sink.blobs.restore_lost_blobs(job, blobs, are_retained=True, may_evict=may_evict), blobs
    except ClusterUnavailableError as error:  # Beside an absent store, one refusal prevents a majority.
        if not (isinstance(error, StoreFullError) or isinstance(error.__cause__, StoreFullError)):
            raise
        incomplete, _ = await sink.blobs.find_incomplete_blobs(job, blobs)
        markers = build_eviction_markers(job, incomplete)
        is_written = await sink.blobs.restore_lost_blobs(job, markers, are_retained=True)
        return is_written, {**markers, **{each: blobs[each] for each in blobs.keys() - incomplete}}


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
