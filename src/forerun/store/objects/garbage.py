"""Decides which objects no job can ever need. What is garbage stays garbage, so a deletion may arrive late."""

import asyncio
from collections.abc import Callable, Collection, Set
from pathlib import Path

from forerun.sink.backup_archive import identify_job
from forerun.sink.blob_protocol import get_result_bucket
from forerun.sink.objects.names import ObjectOrigin, get_job_owner, get_owner_job_key, parse_name
from forerun.sink.records import Assignment, JobRecord
from forerun.sink.retained import BlobLoader
from forerun.store import tables
from forerun.store.catalog import Catalog
from forerun.store.objects.bucket import Bucket
from forerun.store.objects.references import ObjectFollower, read_submitted_names
from forerun.store.ordering.replication import ReplicatedRecords
from forerun.store.set_aside import list_set_aside_copies


class GarbageSelector:
    def __init__(
        self,
        data_dir: Path,
        bucket: Bucket,
        records: ReplicatedRecords,
        catalog: Catalog,
        read_blobs: BlobLoader,
        is_checkpoint_needed: Callable[[str], bool],
        is_job_held: Callable[[str], bool],
    ) -> None:
        """is_checkpoint_needed takes an object's name. is_job_held takes a result bucket, as in HoldFreedBlobs."""
        self._data_dir = data_dir
        self._bucket = bucket
        self._records = records
        self._catalog = catalog
        self._read_blobs = read_blobs
        self._is_checkpoint_needed = is_checkpoint_needed
        self._is_job_held = is_job_held

    async def select_garbage(self, owner: str, names: Collection[str]) -> tuple[set[str], set[str]]:
        """Return the garbage among names, which were listed before this call, and the owner's results and files in use.

        A checkpoint is garbage only if every store says so, or the job needs none.
        """
        origins = await asyncio.to_thread(_parse_origins, owner, names)
        records = await self._records.read_records()
        generation, job_key = self._records.get_start_revision(), get_owner_job_key(owner)
        permanent_names: set[str] = set()
        if job_key is None:
            is_closed = records.get_record(tables.CLOSED_UPLOADS, owner) is not None
            garbage, permanent_names = await self._select_uploaded(owner, origins.keys(), is_closed)
        elif (assignment := tables.get_assignment(records, job_key)) and not assignment.job.has_expired_files:
            garbage, permanent_names = await self._select_unlogged_or_freed(assignment, origins, generation)
        elif assignment or records.get_record(tables.TOMBSTONES, tables.format_job_key(job_key)):
            tombstone = records.get_record(tables.TOMBSTONES, tables.format_job_key(job_key))
            permanent_names = await self._list_submitted_names(owner, jobs := await self._catalog.list_jobs())
            garbage = origins.keys() - permanent_names
            if tombstone and any(
                identify_job(job) == identify_job(tombstone) for job in jobs if not job.has_expired_files
            ):
                # `restore` has replaced the job, of which a disk that is missing may have later entries.
                garbage = {name for name in garbage if origins[name].generation == generation}
        else:
            garbage = set()  # The job belongs to another history.
        set_aside_copies = await asyncio.to_thread(list_set_aside_copies, self._data_dir)
        if set_aside_copies:  # Their logs may name any object of an earlier generation.
            garbage = {name for name in garbage if origins[name].generation == generation}
        return garbage if generation == self._records.get_start_revision() else set(), permanent_names

    async def _select_unlogged_or_freed(
        self, assignment: Assignment, origins: dict[str, ObjectOrigin], generation: int
    ) -> tuple[set[str], set[str]]:
        """The logs are read after assignment, so they have every entry of an epoch that it shows as fenced."""
        job, garbage = assignment.job, set()
        await (follower := ObjectFollower(job.key, self._catalog.read_logs, self._read_blobs)).read_changes(job)
        is_held = job.state == "running" and self._is_job_held(get_result_bucket(job))
        for name, origin in origins.items():
            if name in follower.added_names:
                continue
            if origin.kind == "checkpoint":
                is_garbage = job.state == "succeeded" or not self._is_checkpoint_needed(name)
            elif name in follower.freed_names:
                is_garbage = not is_held
            else:
                is_garbage = origin.generation == generation and _is_fenced(assignment, origin)
            if is_garbage:
                garbage.add(name)
        prefix = f"{get_job_owner(job.key)}/result-"
        return garbage, {name for name in follower.added_names if name.startswith(prefix)}

    async def _select_uploaded(self, owner: str, names: Set[str], is_closed: bool) -> tuple[set[str], set[str]]:
        """The jobs are read after is_closed, so no later submission can name the upload."""
        jobs = await self._catalog.list_jobs()
        job_key = self._records.get_records().get_record(tables.APPEND_UPLOADS, owner)
        own_jobs = [job for job in jobs if _has_upload(job, owner) or job.key == job_key]
        own_names = {name for job in own_jobs for name in await read_submitted_names(job, self._read_blobs)}
        garbage = set(names - own_names) if is_closed else set()
        if garbage and not (
            own_jobs or job_key or any(_has_upload(job, owner) for job in await self._catalog.list_tombstones())
        ):
            garbage = set() if await self._bucket.has_receipt(owner) else garbage  # Another history has the job.
        has_own_list = any(not job.has_expired_files for job in own_jobs)  # Other jobs then share only what it names.
        needed_names = await self._list_submitted_names(owner, own_jobs if has_own_list and not garbage else jobs)
        return garbage - needed_names, needed_names

    async def _list_submitted_names(self, owner: str, jobs: list[JobRecord]) -> set[str]:
        """A submission that shares an object of a job that is not among jobs is refused."""
        names, prefix = set[str](), f"{owner}/"
        for job in jobs:
            names.update(name for name in await read_submitted_names(job, self._read_blobs) if name.startswith(prefix))
        return names


def _parse_origins(owner: str, names: Collection[str]) -> dict[str, ObjectOrigin]:
    return {name: origin for name in names if (origin := parse_name(name).origin).owner == owner}


def _has_upload(job: JobRecord, owner: str) -> bool:
    return job.objects is not None and job.objects.owner == owner


def _is_fenced(assignment: Assignment, origin: ObjectOrigin) -> bool:
    """Return whether the epoch of origin can append no further entry."""
    ownership = assignment.owners[origin.partition]
    has_ended = assignment.job.state != "running" or ownership.scheduler is None
    return origin.epoch < ownership.epoch + has_ended
