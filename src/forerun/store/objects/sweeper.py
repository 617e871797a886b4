"""Lists the bucket, deletes what a majority of stores finds to be garbage, and reports lost objects."""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple, NoReturn

from msgspec import Struct

from forerun.blobs.protocol import MAX_READ_S
from forerun.concurrency import split_batches
from forerun.errors import ClusterUnavailableError
from forerun.sink.objects.names import get_job_owner, get_owner_job_key, list_chunk_ranges, parse_name
from forerun.sink.objects.protocol import IsUploadHeld, SelectGarbage
from forerun.sink.pool import StorePool
from forerun.sink.records import JobRecord
from forerun.store import commands, tables
from forerun.store.maintenance.retries import DUTY_CYCLE, REPAIR_INTERVAL_S, ErrorLog
from forerun.store.objects.bucket import Bucket
from forerun.store.objects.garbage import GarbageSelector
from forerun.store.objects.index import ObjectIndex
from forerun.store.ordering.replication import ReplicatedRecords
from forerun.store.ordering.table import RecordReader

logger = logging.getLogger(__name__)

ABANDONED_UPLOAD_TIMEOUT_S = 10.0  # A client that has lost its connections is back sooner. CloseUpload is the fence.
_MAX_IDLE_LISTING_INTERVAL_S = 60.0
_MAX_SWEEP_INTERVAL_S = 24 * 3600.0
_OWNER_DUTY_CYCLE = 0.02  # For each owner, and for the list of owners.
_NAMES_PER_REQUEST = 32_768


class _OwnerState(NamedTuple):
    """Changes whenever a record, apart from the entries of a running job, can turn an object into garbage."""

    job: JobRecord | None = None
    deletion_revision: int = 0  # Set once only other jobs can need the objects.


@dataclass
class _Schedule:
    state: _OwnerState
    changed_at: float
    due_at: float = -math.inf
    unheld_since: float | None = None
    lost_count: int = 0
    absent_names: Set[str] = frozenset()  # Of a running job: those in its log that the last listing lacked.
    is_reported: bool = False  # As belonging to no job.


class Sweeper:
    """Only etcd's leader sweeps, to save requests. Any number of stores could do so at once."""

    def __init__(
        self, bucket: Bucket, records: ReplicatedRecords, pool: StorePool, selector: GarbageSelector, index: ObjectIndex
    ) -> None:
        self.deleted_count = 0
        self._bucket = bucket
        self._records = records
        self._pool = pool
        self._selector = selector
        self._index = index
        self._errors = ErrorLog()
        self._schedules: dict[str, _Schedule] = {}  # By owner.
        self._revision = 0  # The last CONTROL_REVISION.
        self._changed_at = self._listed_at = self._next_listing_at = -math.inf

    def count_lost_objects(self) -> int:
        return sum(schedule.lost_count for schedule in self._schedules.values())

    async def sweep_continuously(self, is_leader: Callable[[], Awaitable[bool]]) -> NoReturn:
        cost_s = 0.0
        while True:
            await asyncio.sleep(min(max(REPAIR_INTERVAL_S, cost_s / DUTY_CYCLE), _MAX_IDLE_LISTING_INTERVAL_S))
            cost_s = 0.0
            with self._errors.record_errors():
                if await is_leader():
                    await self._list_owners_if_due()
                    cost_s = await self._sweep_due_owners()
                else:
                    self._schedules = {}  # The new leader reports the losses that remain.

    async def _list_owners_if_due(self) -> None:
        records, now = self._records.get_records(), time.monotonic()
        revision = tables.get_counter(records, tables.CONTROL_REVISION)
        if revision != self._revision or records.list_keys(tables.RUNNING_JOBS):
            self._revision, self._changed_at = revision, now
        interval_s = min(self._listed_at - self._changed_at, _MAX_IDLE_LISTING_INTERVAL_S)
        if now < self._next_listing_at or now - self._listed_at < interval_s:
            return
        owners = set(await self._bucket.list_owners())
        with suppress(ClusterUnavailableError):  # The index adds only those whose objects are all lost.
            owners |= await self._index.list_owners()
        started_at, previous = time.monotonic(), self._schedules
        self._schedules = {
            owner: previous[owner] if owner in previous and previous[owner].state == state else _Schedule(state, now)
            for owner, state in _describe_owners(self._records.get_records(), owners).items()
        }
        self._listed_at, self._next_listing_at = now, now + (time.monotonic() - started_at) / _OWNER_DUTY_CYCLE

    async def _sweep_due_owners(self) -> float:
        """Return the CPU time. A pass is short, so that a new change never waits for the owners of a whole year."""
        deadline, total_cost_s = time.monotonic() + REPAIR_INTERVAL_S, 0.0
        by_urgency = sorted(self._schedules.items(), key=lambda item: (item[1].due_at, -item[1].changed_at))
        for owner, schedule in by_urgency:
            if schedule.due_at <= (started_at := time.monotonic()) < deadline:
                is_active, cpu_started_at = True, time.process_time()
                with self._errors.record_errors():
                    is_active = await self._sweep_owner(owner, schedule)
                ended_at = time.monotonic()
                # An upload can arrive at any time after its fence, so an owner is listed at growing intervals.
                interval_s = 0 if is_active else min(ended_at - schedule.changed_at, _MAX_SWEEP_INTERVAL_S)
                cost_s = min(ended_at - started_at, time.process_time() - cpu_started_at)
                schedule.due_at = ended_at + max(interval_s, cost_s / _OWNER_DUTY_CYCLE)
                total_cost_s += cost_s
        return total_cost_s

    async def _sweep_owner(self, owner: str, schedule: _Schedule) -> bool:
        """Return whether the owner may still write."""
        chunks, job, is_upload = defaultdict(list), schedule.state.job, get_owner_job_key(owner) is None
        if is_upload and not (job or await self._is_abandoned(owner, schedule)):
            return True
        async for name, index in self._bucket.list_chunks(owner):
            chunks[name].append(index)
        garbage, permanent_names = await self._selector.select_garbage(owner, chunks)
        if is_upload and chunks.keys() - permanent_names and not self._is_closed(owner):
            await self._records.run_command(commands.CloseUpload(owner))
            return True
        if is_upload and job and permanent_names & chunks.keys() and not await self._bucket.has_receipt(owner):
            await self._bucket.write_receipt(owner)  # The client has failed before its ConfirmUpload.
        if is_upload and not chunks and self._is_closed(owner):
            await self._bucket.delete_receipt(owner)
        if job is None and chunks.keys() - garbage and not schedule.is_reported:
            message = "%s belongs to no job of this history; delete it unless another history may be salvaged"
            logger.warning(message, self._bucket.get_prefix(owner))
            schedule.is_reported = True
        has_checkpoints = job is not None and job.state != "succeeded" and not schedule.state.deletion_revision
        for batch in split_batches(garbage, _NAMES_PER_REQUEST):
            names = await self._confirm_garbage(owner, batch, has_checkpoints)
            await self._bucket.delete_chunks((name, index) for name in names for index in chunks[name])
            self.deleted_count += len(names)
        is_active = bool(job and job.state == "running" and not (is_upload or schedule.state.deletion_revision))
        await self._report_losses(schedule, permanent_names, chunks, is_active)
        return is_active

    async def _confirm_garbage(self, owner: str, names: list[str], has_checkpoints: bool) -> set[str]:
        """One store's memory error must not delete the only copy of a result."""
        replies = await self._call_stores(SelectGarbage(owner, names), set[str])
        garbage = set(names).intersection(*replies)
        if len(replies) == len(self._pool.links):
            return garbage
        # An absent store may have the checkpoint, or another history that names an earlier generation's object.
        origins, generation = {name: parse_name(name).origin for name in garbage}, self._records.get_start_revision()
        return {
            name
            for name, origin in origins.items()
            if origin.generation == generation and not (has_checkpoints and origin.kind == "checkpoint")
        }

    def _is_closed(self, owner: str) -> bool:
        return self._records.get_records().get_record(tables.CLOSED_UPLOADS, owner) is not None

    async def _is_abandoned(self, owner: str, schedule: _Schedule) -> bool:
        if self._is_closed(owner):
            return True
        is_held, now = any(await self._call_stores(IsUploadHeld(owner), bool)), time.monotonic()
        schedule.unheld_since = None if is_held else schedule.unheld_since or now
        return now - (schedule.unheld_since or now) >= ABANDONED_UPLOAD_TIMEOUT_S

    async def _report_losses(
        self, schedule: _Schedule, names: Iterable[str], chunks: Mapping[str, Collection[str]], is_active: bool
    ) -> None:
        def is_absent(name: str) -> bool:
            return len(chunks.get(name, ())) < len(list_chunk_ranges(parse_name(name).size))

        absent = await asyncio.to_thread(list, filter(is_absent, names))
        if is_active:  # Its log may name objects that were written after this listing, but not after the next.
            absent, schedule.absent_names = [each for each in absent if each in schedule.absent_names], set(absent)
        if absent and await self._bucket.has_object(absent[0]):  # It was written after the listing.
            absent = []
        if absent and len(absent) != schedule.lost_count:
            logger.error("the bucket has lost %d objects that a job refers to, such as %s", len(absent), absent[0])
        schedule.lost_count = len(absent)

    async def _call_stores(self, request: Struct, reply_type: Any) -> list[Any]:
        """Return the reply of every store that answers, which must be a majority."""
        calls = (asyncio.wait_for(link.call(request, reply_type), MAX_READ_S) for link in self._pool.links.values())
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
        replies = [each for each in outcomes if not isinstance(each, BaseException)]
        if len(replies) < self._pool.majority:
            errors = "; ".join(str(each) for each in outcomes if isinstance(each, BaseException))
            raise ClusterUnavailableError(f"no majority of stores has checked the objects to delete ({errors})")
        return replies


def _describe_owners(records: RecordReader, owners: Collection[str]) -> dict[str, _OwnerState]:
    if not owners:
        return {}
    states, revision = {}, tables.get_counter(records, tables.JOB_DELETION_REVISION)
    deleted = [_OwnerState(job, revision) for job in records.read_table(tables.TOMBSTONES).values()]
    jobs = (assignment.job for assignment in records.read_table(tables.JOBS).values())
    for state in *deleted, *(_OwnerState(job, revision * job.has_expired_files) for job in jobs):
        assert state.job
        states[get_job_owner(state.job.key)] = state
        if state.job.objects:
            states[state.job.objects.owner] = state
    for owner, job_key in records.read_table(tables.APPEND_UPLOADS).items():
        states[owner] = states[get_job_owner(job_key)]
    return {owner: states.get(owner, _OwnerState()) for owner in owners}
