"""Loads jobs from a backup into a running cluster. It never removes a result that the cluster holds."""

import asyncio
import tempfile
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import takewhile, zip_longest
from operator import eq
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from forerun.concurrency import split_batches
from forerun.errors import AccessDeniedError, BlobUnavailableError, InvalidInputError
from forerun.sink.backup import copy_job
from forerun.sink.backup_archive import BackupArchive, DamagedBackupError, Index, identify_job
from forerun.sink.backup_directory import BackupDirectory
from forerun.sink.backup_job import JobArchive, JobBlobs, Logs, SavedJob, read_saved_job
from forerun.sink.blob_protocol import StoreFullError
from forerun.sink.client import SinkClient
from forerun.sink.formats import BATCH_FORMAT, SEGMENT_FORMAT
from forerun.sink.list_parts import list_object_parts, read_append_parts, rebuild_earlier_head
from forerun.sink.manifests import list_manifest_digests
from forerun.sink.objects.names import parse_digests, parse_name
from forerun.sink.protocol import JobVersion, LogEntry, Segment
from forerun.sink.records import JobRecord
from forerun.sink.retained import BlobLoader, RetainedBlobFollower

_BATCHES_PER_READ = 64
_OBJECTS_PER_CHECK = 128  # In an outage of the bucket, the first repair ends the restore.


class _JobVersion(NamedTuple):
    job: JobRecord
    manifest_digests: list[bytes]
    logs: Logs


@dataclass
class RestoreSummary:
    numbers: list[int]  # Of the backups that the jobs came from.
    job_count: int = 0
    unchanged_count: int = 0  # Of those jobs, the ones of which the cluster already had everything.
    skipped_numbers: list[int] = field(default_factory=list)  # Of the searched backups whose index is damaged.


async def restore_sink(
    sink: SinkClient, root: Path | BackupArchive, number: int | None = None, job_ids: Collection[str] = ()
) -> RestoreSummary:
    """Load backup number, by default the last, or only job_ids, each by default from the last backup that has it.

    Safe to repeat.
    """
    archive = BackupDirectory(root) if isinstance(root, Path) else root
    if not (numbers := await archive.list_numbers()):
        raise InvalidInputError(f"{archive.name} holds no backup")
    if number not in (None, *numbers):
        raise InvalidInputError(f"{archive.name} has no backup {number}; its last is {numbers[-1]}")
    candidates = numbers[::-1] if number is None else [number]
    skipped_numbers: list[int] = []
    if job_ids:
        indexes, skipped_numbers = await _select_jobs(archive, candidates, set(job_ids))
    else:
        indexes = {candidates[0]: await archive.read_index(candidates[0])}
        await _refuse_other_jobs(archive, numbers, await sink.list_jobs())
    summary, errors = RestoreSummary(sorted(indexes), skipped_numbers=skipped_numbers), []
    error_type: type[Exception] = InvalidInputError
    for job, digest in (item for each in summary.numbers for item in indexes[each]):
        try:
            saved = await read_saved_job(archive, digest)
            summary.unchanged_count += not await _restore_job(sink, await JobArchive.open(archive, job), saved)
            summary.job_count += 1
        except AccessDeniedError:
            raise
        except (InvalidInputError, BlobUnavailableError, StoreFullError) as error:
            error_type = StoreFullError if isinstance(error, StoreFullError) else error_type
            errors.append(f"job {job.id!r}: {error}")
    if errors:
        heading = f"restored {summary.job_count} of {summary.job_count + len(errors)} jobs"
        raise error_type("\n".join([heading, *errors]))
    return summary


async def _select_jobs(
    archive: BackupArchive, numbers: list[int], missing_ids: set[str]
) -> tuple[dict[int, Index], list[int]]:
    """Take each of missing_ids from the first of numbers that has it. Also return the damaged numbers."""
    indexes = {}
    errors: dict[int, str] = {}
    for number in numbers:
        try:
            index = [(job, digest) for job, digest in await archive.read_index(number) if job.id in missing_ids]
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
    raise InvalidInputError(f"job {min(missing_ids)!r} is not in {scope} of {archive.name}")


async def _refuse_other_jobs(archive: BackupArchive, numbers: list[int], jobs: Iterable[JobRecord]) -> None:
    others, numbers = set(map(identify_job, jobs)), numbers.copy()
    while others:
        if not numbers:
            raise InvalidInputError(
                f"restoring every job needs an empty cluster, but this one holds job {min(others)[0]!r}, "
                f"which no backup in {archive.name} has; name the jobs to restore with --job"
            )
        with suppress(DamagedBackupError):
            others -= {identify_job(job) for job, _ in await archive.read_index(numbers.pop())}


async def _restore_job(sink: SinkClient, archive: JobArchive, saved: SavedJob) -> bool:
    """Make the cluster's job extend the saved one, and return whether that needed a write."""
    job, logs, is_written = saved.job, await archive.load_logs(saved), False
    metadata, files, cuts = await _select_blobs(archive, await archive.list_job_blobs(job, logs))
    saved_segments = saved.list_segment_digests()
    restorer = _JobRestorer(sink, archive, saved, metadata | saved_segments, files, cuts)
    manifest_digests = await list_manifest_digests(job, archive.read_blobs)
    while True:  # The write has no effect if the cluster's job changes meanwhile.
        replaced: JobVersion | None = None
        if existing := await sink.find_job(job.id):
            if identify_job(existing) != identify_job(job):
                raise InvalidInputError("another job was submitted under its id")
            async with archive.open_blobs(saved_segments) as paths:
                segments = await asyncio.to_thread(_encode_segments, await sink.list_segments(existing), logs, paths)
                is_written |= await sink.blobs.restore_lost_blobs(existing, segments)
            start_indices = dict.fromkeys(range(existing.partition_count), 0)
            existing_logs = list((await sink.read_log_entries(existing, start_indices)).values())
            saved_version = _JobVersion(job, manifest_digests, logs)
            digests = await _list_existing_manifests(sink, archive, existing, saved_version)
            existing_version = _JobVersion(existing, digests, existing_logs)
            if not (_is_extension(existing_version, saved_version) or _is_extension(saved_version, existing_version)):
                existing_version = await _remove_idle_tails(existing_version, logs, sink.read_blobs)
                saved_version = await _remove_idle_tails(saved_version, existing_logs, archive.read_blobs)
            has_written_list, has_lost_list = await _restore_object_list(restorer, existing)
            is_written |= has_written_list
            if has_lost_list:
                if not _is_extension(saved_version, existing_version):
                    raise InvalidInputError(
                        "the stores have lost the list of its objects, which it has changed since this backup; "
                        "to replace it with the backup's earlier state, delete it and restore again"
                    )
                await restorer.create_job(job, (existing, list(map(len, existing_logs))))
                is_written = True
                continue
            if _is_extension(existing_version, saved_version):
                if saved_version.logs != logs:
                    shared = (await archive.list_job_blobs(job, saved_version.logs)).list_digests()
                    metadata, files, cuts = metadata & shared, files & shared, cuts & shared
                # Its log is readable, so it needs none of the saved segments.
                is_written |= await restorer.restore_lost_blobs(existing, metadata)  # It names the objects.
                is_written |= await restorer.restore_lost_files(existing, files)
                if not existing.is_final and cuts:
                    is_written |= await restorer.restore_lost_files(
                        existing, await _select_unfreed(sink, existing, cuts), True
                    )
                return is_written
            replaced = existing, list(map(len, existing_logs))
            if not _is_extension(saved_version, existing_version):
                unexpired_version = existing_version._replace(job=replace(existing, has_expired_files=False))
                if not _is_extension(unexpired_version, saved_version):
                    raise InvalidInputError(
                        f"it has continued differently in this cluster, where its state is {existing.state!r}; "
                        "to give up what only the cluster has, delete it and restore again"
                    )
                await _restore_deleted_files(sink, archive, replaced)
                is_written = True
                continue
        await restorer.create_job(job, replaced)
        is_written = True


async def _list_existing_manifests(
    sink: SinkClient, archive: JobArchive, job: JobRecord, saved: _JobVersion
) -> list[bytes]:
    """Needs no blob of the cluster, which may have lost it, if job has the first appends of saved."""
    digests = saved.manifest_digests[: job.append_count + 1]
    if job.appends_digest in (saved.job.appends_digest, b""):
        return digests
    head = rebuild_earlier_head(await read_append_parts(saved.job, archive.read_blobs), job)
    if sha256(head).digest() == job.appends_digest:
        return digests

    async def read_blobs(digests: list[bytes]) -> list[bytes]:
        present = await archive.select_present(digests)
        return [(await (archive if each in present else sink).read_blobs([each]))[0] for each in digests]

    return await list_manifest_digests(job, read_blobs)


async def _restore_object_list(restorer: "_JobRestorer", job: JobRecord) -> tuple[bool, bool]:
    """Supply what the backup has of job's list. Return whether that needed a write, and whether a part stays lost."""
    if not job.objects:
        return False, False

    async def restore_blobs(digests: list[bytes]) -> tuple[bool, bool]:
        present = await restorer.archive.select_present(digests)
        is_written = bool(present) and await restorer.restore_lost_blobs(job, present)
        others = dict.fromkeys(set(digests) - present)
        return is_written, bool(others and (await restorer.sink.blobs.find_incomplete_blobs(job, others))[1])

    is_head_written, is_lost = await restore_blobs([job.objects.list_digest])
    if is_lost:
        return False, True
    is_written, is_lost = await restore_blobs(await list_object_parts(job, restorer.sink.read_blobs))
    return is_written or is_head_written, is_lost


async def _select_blobs(archive: JobArchive, blobs: JobBlobs) -> tuple[set[bytes], set[bytes], set[bytes]]:
    """Return the metadata, the files and the cuts to restore from archive."""
    # Only what the job refers to even after its success may enter the submission bucket, which outlasts that.
    cuts = blobs.retained.partitions.keys() - blobs.metadata - blobs.files
    optional = set(filter(blobs.retained.is_optional, cuts))
    return blobs.metadata, set(blobs.files), cuts - optional | await archive.select_present(optional)


async def _restore_deleted_files(sink: SinkClient, archive: JobArchive, existing: JobVersion) -> None:
    """Replace a job that keeps only its logs, and is newer than its backup, by itself with the files of archive."""
    with tempfile.TemporaryDirectory(prefix="forerun-") as directory:
        root = BackupDirectory(Path(directory))
        saved = await read_saved_job(root, await copy_job(sink, root, existing[0]))
        job, copy = replace(saved.job, has_expired_files=False), await JobArchive.open(root, saved.job)
        metadata, files, cuts = await _select_blobs(
            archive, await copy.list_job_blobs(job, await copy.load_logs(saved))
        )
        kept = await copy.select_present(metadata | saved.list_segment_digests())
        needed = (metadata - kept) | files | cuts
        if missing := needed - await archive.select_present(needed):
            raise InvalidInputError(
                f"its files were deleted, and {archive.name} lacks {len(missing):,} that it got after this backup; "
                "to replace it with the backup's earlier state, delete it and restore again"
            )
        async with copy.open_blobs(kept) as blobs:
            await _JobRestorer(sink, archive, saved, metadata - kept, files, cuts, blobs).create_job(job, existing)


@dataclass
class _JobRestorer:
    """Opens the files of a saved job in batches, because those of a bucket need not fit this machine's disk."""

    sink: SinkClient
    archive: JobArchive
    saved: SavedJob
    metadata: set[bytes]
    files: set[bytes]
    cuts: set[bytes]
    local_metadata: Mapping[bytes, bytes | Path] = field(default_factory=dict)  # Further ones, which archive may lack.

    async def restore_lost_files(self, job: JobRecord, digests: Collection[bytes], are_retained: bool = False) -> bool:
        """Repair each file where job refers to it, in the bucket or on the stores. Return whether one was lost."""
        repairer, is_written = self.sink.blobs.object_repairer, False
        names = await repairer.list_names(job.key, digests)
        for checked_names in split_batches(names, _OBJECTS_PER_CHECK):
            damaged = {name: parse_name(name).digest for name in await repairer.select_damaged(checked_names)}
            for batch in await self.archive.split_blobs(set(damaged.values())):
                async with self.archive.open_blobs(batch) as blobs:
                    paths = {digest: each for digest, each in blobs.items() if isinstance(each, Path)}  # All are large.
                    await repairer.repair_objects({name: paths[key] for name, key in damaged.items() if key in paths})
            is_written |= bool(damaged)
        return await self.restore_lost_blobs(job, set(digests) - parse_digests(names), are_retained) or is_written

    async def restore_lost_blobs(self, job: JobRecord, digests: Collection[bytes], are_retained: bool = False) -> bool:
        """Upload those of digests that the stores lack, and return whether a majority lacked one."""
        incomplete, _ = await self.sink.blobs.find_incomplete_blobs(job, dict.fromkeys(digests))
        is_written = False
        for batch in await self.archive.split_blobs(incomplete):
            async with self.archive.open_blobs(batch) as paths:
                is_written |= await self.sink.blobs.restore_lost_blobs(job, paths, are_retained)
        return is_written

    async def create_job(self, job: JobRecord, replaced: JobVersion | None) -> None:
        if replaced:  # The stores could not collect abandoned uploads from the bucket of the existing job.
            job = replace(job, upload_key=sha256(b"%b%d" % (replaced[0].bucket_key, replaced[0].key)).digest())
        sink, saved, draft = self.sink, self.saved, replace(job, key=0)
        image = replace(saved.image, assignment=replace(saved.image.assignment, job=job))
        *batches, last_batch = await self.archive.split_blobs(self.files)
        staged_digests: list[bytes] = []
        with sink.blobs.hold_uploads(job.id, job.bucket_key), sink.blobs.open_upload() as upload:
            if upload:
                upload.cut_digests = self.cuts
            for batch in batches:
                async with self.archive.open_blobs(batch) as paths:
                    object_digests = await upload.upload_files(paths) if upload else set()
                    await sink.blobs.restore_lost_blobs(draft, paths)
                    staged_digests += paths.keys() - object_digests
            async with (
                self.archive.open_blobs(self.metadata.union(last_batch)) as blobs,
                self.archive.open_blobs(self.cuts) as cuts,
            ):
                # Unlike restore_job, this hashes what the stores kept of an earlier attempt.
                await sink.blobs.restore_lost_blobs(draft, cuts, are_retained=True)
                blobs |= self.local_metadata
                await sink.restore_job(image, saved.segments, blobs, replaced, cuts, upload, staged_digests)


async def _select_unfreed(sink: SinkClient, job: JobRecord, digests: Collection[bytes]) -> list[bytes]:
    return await RetainedBlobFollower(sink.read_log_entries, sink.read_blobs).select_unfreed(job, list(digests))


def _encode_segments(
    segments: list[list[Segment]], logs: Logs, saved_blobs: Mapping[bytes, bytes | Path]
) -> dict[bytes, bytes | Path]:
    """Return the blobs of those segments that logs cover. Unlike a backup, the stores end a segment with each run."""
    blobs: dict[bytes, bytes | Path] = {}
    for log_segments, log in zip(segments, logs, strict=False):
        start_index = 0
        for segment in log_segments:
            data, start_index = SEGMENT_FORMAT.encode(log[start_index : segment.end_index]), segment.end_index
            if segment.digest in saved_blobs or sha256(data).digest() == segment.digest:
                blobs[segment.digest] = saved_blobs.get(segment.digest, data)  # A saved one may have an older format.
    return blobs


async def _remove_idle_tails(version: _JobVersion, other_logs: Logs, read_blobs: BlobLoader) -> _JobVersion:
    """Cut each log where it leaves other_logs, unless a result or a failure follows. Each new owner writes an entry."""

    async def has_outcome(entries: list[LogEntry]) -> bool:
        with suppress(BlobUnavailableError):
            for digests in split_batches((entry.batch_digest for entry in entries), _BATCHES_PER_READ):
                if any(batch.tasks or batch.failures for batch in map(BATCH_FORMAT.decode, await read_blobs(digests))):
                    return True
            return False
        return True

    logs = []
    for log, other_log in zip_longest(version.logs, other_logs[: len(version.logs)], fillvalue=list[LogEntry]()):
        length = sum(1 for _ in takewhile(bool, map(eq, log, other_log)))
        logs.append(log if await has_outcome(log[length:]) else log[:length])
    return version._replace(logs=logs)


def _is_extension(later: _JobVersion, earlier: _JobVersion) -> bool:
    """Return whether later has every append, close, commit, cancellation and retry of earlier, and has its files."""
    later_stage, earlier_stage = ((each.job.run, each.job.state != "running") for each in (later, earlier))
    log_pairs = zip(later.logs, earlier.logs, strict=False)
    if later.job.has_expired_files > earlier.job.has_expired_files or later.job.is_open > earlier.job.is_open:
        return False
    if later.manifest_digests[: len(earlier.manifest_digests)] != earlier.manifest_digests:
        return False
    return later_stage >= earlier_stage and all(log[: len(prefix)] == prefix for log, prefix in log_pairs)
