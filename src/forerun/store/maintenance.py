"""Keeps a store's blobs equal to what the catalog references: catch-up, repair and scrubbing."""

import asyncio
import logging
import math
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from hashlib import sha256
from typing import NoReturn

from forerun.blobs.protocol import MAX_BATCH_BLOBS
from forerun.concurrency import run_for_each, run_until_first, split_batches
from forerun.errors import ClusterUnavailableError, ForerunError
from forerun.sink.blob_protocol import (
    FindMissingBlobs,
    StoreFullError,
    get_owning_bucket,
    get_parent_bucket,
    get_result_bucket,
    get_retained_bucket,
    get_staging_bucket,
)
from forerun.sink.copy_counts import CopyCounts
from forerun.sink.pool import StorePool
from forerun.sink.records import JobRecord
from forerun.sink.retained import RetainedBlobFollower, map_confirmations, map_eviction_markers
from forerun.store.abandoned_blobs import AbandonedBlobs
from forerun.store.catalog import Catalog, RetainedJob
from forerun.store.collection import Collector
from forerun.store.disk.layout import ROOT_BUCKET
from forerun.store.disk.storage import BlobStorage
from forerun.store.disk.write_queue import DiskError
from forerun.store.eviction import EvictionMarkers, evict_retained_blobs
from forerun.store.references import ReferenceCursor
from forerun.store.replica import Replica

logger = logging.getLogger(__name__)

REPAIR_INTERVAL_S = 2.0
LOST_BLOB_RETRY_INTERVAL_S = 600.0
_LOSS_MARKER = b"lost"  # Follows a fingerprint if the job lacks only blobs that every store had lacked.
SCRUB_INTERVAL_S = 24 * 3600.0
_CONCURRENT_JOBS = 4
_SCRUB_DUTY_CYCLE = 0.1
_SCRUB_PAUSE_PER_JOB_S = 1e-4  # After each job, for each retained one: the longer a pass, the less CPU it uses.
_MAX_EVICTION_BATCH_BLOBS = 16_384  # Their markers fit the reserve.
_SCRUB_BATCH_BLOBS = 256
_CATCH_UP_RETRY_INTERVAL_S = 0.25


class _EvictableRepairError(StoreFullError):
    """A job's repair lacks only blobs that do not fit, and that the store may evict or has evicted."""


class Maintenance:
    def __init__(
        self, replica: Replica, storage: BlobStorage, catalog: Catalog, pool: StorePool, excluded_stores: set[str]
    ) -> None:
        self.eviction_token = secrets.randbits(62)  # As in HeldCheckpoints.
        self.last_error = ""
        self.disk_error = ""  # Why this store's disk failed the latest repair.
        self.repaired_report_count = 0  # How many of the damage reports have been dealt with.
        self.repaired_until = -math.inf  # The time.monotonic() at which the last complete repair began.
        self.write_failed_at = -math.inf  # When this store's disk last failed to take blobs that may be committed.
        self.collector = Collector(replica, storage, catalog, self._renew_incarnation)
        self.abandoned_blobs = AbandonedBlobs(storage, catalog)
        self._replica = replica
        self._storage = storage
        self._markers = EvictionMarkers(storage)
        self._catalog = catalog
        self._read_job_changes = catalog.follow_jobs()
        self._jobs: dict[int, RetainedJob] = {}  # By key.
        self._incomplete_keys: set[int] = set()  # Of the jobs that run, or whose blobs may not all be here.
        self._pool = pool
        self._excluded_stores = excluded_stores
        self._renewal_lock = asyncio.Lock()  # The replica must get the incarnation that was registered last.
        self._fence_lock = asyncio.Lock()
        self._collection_requested = asyncio.Event()
        self._next_collection = asyncio.Event()  # Set once a collection that has not begun yet has ended.
        self._stale_buckets: set[str] = set()  # Their jobs must be repaired from the start.
        self._rescan_times: dict[str, float] = {}  # By bucket: the earliest time.monotonic() of its next rescan.
        # By result bucket.
        self._cursors: dict[str, ReferenceCursor] = {}  # Every blob before the cursor is here, or deferred.
        self._fingerprints: dict[str, bytes] = {}  # Of the ended jobs whose blobs are all here. Survives a restart.
        self._lost_digests: defaultdict[str, set[bytes]] = defaultdict(set)  # Referenced, but on no store.
        self._deferred_digests: defaultdict[str, set[bytes]] = defaultdict(set)  # Evictable, so repaired last.

    def count_lost_blobs(self) -> int:
        return sum(map(len, self._lost_digests.values()))

    @contextmanager
    def record_failed_writes(self) -> Iterator[None]:
        try:
            yield
        except (DiskError, StoreFullError):
            self.write_failed_at = time.monotonic()
            raise

    def request_collection(self) -> None:
        self._collection_requested.set()

    async def wait_for_collection(self) -> None:
        """Return once the garbage from before this call is deleted, if the store has caught up."""
        self.request_collection()
        if self._replica.incarnation is not None:
            await self._next_collection.wait()

    async def run_maintenance(self) -> NoReturn:
        """Catch up, let the replica acknowledge writes, and maintain it until cancelled."""
        self._storage.space.evict_recomputable_bytes = self._evict_for_result
        await run_until_first(self._maintain_replica(), self._evict_continuously())  # Catching up may need the space.

    async def _maintain_replica(self) -> NoReturn:
        try:
            self._replica.incarnation = await self._catch_up()
            self._excluded_stores.clear()
            logger.info("ready as incarnation %d", self._replica.incarnation)
            await run_until_first(
                self._repair_continuously(),
                self._collect_continuously(),
                self._scrub_continuously(),
                self._confirm_evictions_continuously(),
            )
        finally:
            self._replica.incarnation = None
            self._next_collection.set()
            self._next_collection = asyncio.Event()

    async def _catch_up(self) -> int:
        self._cursors.clear()
        while True:
            with self._record_errors():
                await self.collector.collect_buckets()  # The repair may need the space.
            with self._record_errors():
                self._fingerprints = await self._storage.read_fingerprints()
                for bucket in await self._storage.list_set_aside_buckets():  # Its job may have ended differently there.
                    self._fingerprints.pop(bucket, None)
                self._incomplete_keys.update(self._jobs)
                # In this order: every commit that an earlier incarnation acknowledged is then visible to the repair.
                incarnation = await self._catalog.register_incarnation(self._replica.name)
                with suppress(_EvictableRepairError):  # The continuous repair retries those blobs.
                    await self._repair_jobs()
                await self._storage.delete_migrated_files()
                return incarnation
            is_full = self._storage.space.is_full
            await self._wait_for_collection_request(REPAIR_INTERVAL_S if is_full else _CATCH_UP_RETRY_INTERVAL_S)

    async def _repair_continuously(self) -> NoReturn:
        retried_at = time.monotonic()
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            if time.monotonic() - retried_at > LOST_BLOB_RETRY_INTERVAL_S:
                retried_at = time.monotonic()
                for bucket in list(self._lost_digests):
                    self._retry_lost_blobs(bucket)
            with self._record_errors():
                await self._repair_jobs()

    async def _collect_continuously(self) -> NoReturn:
        while True:
            if await self._wait_for_collection_request(REPAIR_INTERVAL_S) or self.collector.is_collection_due():
                finished, self._next_collection = self._next_collection, asyncio.Event()
                try:
                    with self._record_errors():
                        await self.collector.collect_buckets()
                finally:
                    finished.set()

    async def _evict_continuously(self) -> NoReturn:
        while True:
            await self._evict_for_result(await self._storage.space.wait_for_lasting_shortage())

    async def _confirm_evictions_continuously(self) -> NoReturn:
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            for job in self._markers.list_unconfirmed_jobs():
                with self._record_errors():
                    await self._confirm_evictions(job)

    async def _confirm_evictions(self, job: JobRecord) -> None:
        async with self._fence_lock:
            markers = map_eviction_markers(job, await self._markers.find_unconfirmed(job))
        await (counts := CopyCounts(self._pool)).query_stores(markers)
        digests = [markers[each] for each in filter(counts.is_present_in_every_majority, markers)]
        if digests and not self._storage.space.is_full:
            async with self._replica.open_bucket(get_retained_bucket(get_result_bucket(job))), self._fence_lock:
                await self._markers.write_confirmations(job, digests[:_MAX_EVICTION_BATCH_BLOBS])

    async def _evict_for_result(self, shortage_bytes: int) -> bool:
        is_evicted = False
        with self._record_errors():
            is_evicted = await self.evict_retained_bytes(shortage_bytes, is_result=True)
        return is_evicted

    async def evict_retained_bytes(self, shortage_bytes: int, is_result: bool) -> bool:
        return await evict_retained_blobs(
            self._storage,
            self._catalog,
            self.abandoned_blobs,
            self._replica.read_blobs,
            self._evict_blobs,
            shortage_bytes,
            is_result,
        )

    async def _evict_blobs(self, job: JobRecord, retained: RetainedBlobFollower, digests: set[bytes]) -> None:
        bucket = get_result_bucket(job)
        async with self._replica.open_bucket(get_retained_bucket(bucket)), self._fence_retained_bucket(bucket):
            if not await retained.apply_new_entries(job):
                return
            if abandoned := digests & await self.abandoned_blobs.find_digests(job, retained):
                await self._storage.delete_blobs(get_retained_bucket(bucket), abandoned)
            for batch in split_batches(set(filter(retained.is_evictable, digests)), _MAX_EVICTION_BATCH_BLOBS):
                try:
                    await self._markers.replace_blobs(job, batch)
                finally:
                    self.eviction_token += 1

    @asynccontextmanager
    async def _fence_retained_bucket(self, result_bucket: str) -> AsyncIterator[None]:
        """An entry that retains a blob again is visible in the context, or needs a new pull after it."""
        async with self._fence_lock:
            with self._storage.delay_adoption(get_retained_bucket(result_bucket)):
                if self._replica.incarnation is not None:  # A store that is catching up has passed its fence.
                    await self._renew_incarnation()
                yield

    async def _exclude_evicted(
        self, job: JobRecord, cursor: ReferenceCursor, bucket: str, missing: list[bytes]
    ) -> list[bytes]:
        if not missing or bucket == get_owning_bucket(bucket):
            return missing
        evicted = await self._markers.find_marked(job, filter(cursor.retained.is_evictable, missing))
        return [digest for digest in missing if digest not in evicted]

    async def _wait_for_collection_request(self, timeout_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._collection_requested.wait()
            self._collection_requested.clear()
            return True
        return False

    async def _renew_incarnation(self) -> None:
        """Retry until the outcome is known, because the current incarnation may have been revoked."""
        while True:
            with self._record_errors():
                async with self._renewal_lock:
                    incarnation = await self._catalog.register_incarnation(self._replica.name)
                    if self._replica.incarnation is not None:
                        self._replica.incarnation = incarnation
                return
            await asyncio.sleep(_CATCH_UP_RETRY_INTERVAL_S)

    async def _repair_jobs(self) -> None:
        """Tries every job before it raises an error. It raises _EvictableRepairError only if there is no other."""
        report_count, started_at = self._storage.damage.report_count, time.monotonic()
        for bucket, lost in list(self._lost_digests.items()):  # `restore` or a mounted disk may have supplied some.
            if await self._is_any_blob_available(list(lost)):
                self._retry_lost_blobs(bucket)
        for key, retained in (await self._read_job_changes()).items():
            self._apply_job_change(key, retained)
        await self._reset_damaged_jobs()
        errors = []

        async def repair_job(key: int) -> None:
            try:
                with self.record_failed_writes():
                    await self._repair_job(*self._jobs[key])
                job = self._jobs[key].job
                if job.state != "running" and not self._deferred_digests.get(get_result_bucket(job)):
                    self._incomplete_keys.remove(key)
            except (ForerunError, OSError) as error:
                errors.append(error)

        await run_for_each(repair_job, sorted(self._incomplete_keys, reverse=True), _CONCURRENT_JOBS)
        self.disk_error = next((str(error) for error in errors if isinstance(error, DiskError)), "")
        if errors:
            raise min(errors, key=lambda error: isinstance(error, _EvictableRepairError))
        self.repaired_report_count, self.repaired_until = report_count, started_at

    async def _is_any_blob_available(self, digests: list[bytes]) -> bool:
        for batch in split_batches(digests, MAX_BATCH_BLOBS):
            missing_lists = [await self._storage.find_missing_digests(None, batch)]
            for name, link in self._pool.links.items():
                if name != self._replica.name and not link.is_suspected:
                    with suppress(ForerunError):
                        missing_lists.append(await link.call(FindMissingBlobs(batch), list[bytes]))
            if min(map(len, missing_lists)) < len(batch):
                return True
        return False

    def _retry_lost_blobs(self, bucket: str) -> None:
        """Repair the job from the start. It keeps its fingerprint, and so the record that the loss was confirmed."""
        self._cursors.pop(bucket, None)
        self._lost_digests.pop(bucket, None)
        self._incomplete_keys.update(key for key, (job, _) in self._jobs.items() if get_result_bucket(job) == bucket)

    def _apply_job_change(self, key: int, retained: RetainedJob | None) -> None:
        previous = self._jobs.pop(key, None)
        if previous and not (retained and get_result_bucket(retained.job) == get_result_bucket(previous.job)):
            self._discard_progress(get_result_bucket(previous.job))
            self._incomplete_keys.discard(key)
            self.abandoned_blobs.forget_job(previous.job)
        if retained:
            self._jobs[key] = retained
            self._incomplete_keys.add(key)
        if retained and retained.job.state == "succeeded":  # Its retained blobs are garbage, even lost ones.
            self.request_collection()
            self.abandoned_blobs.forget_job(retained.job)
            if (bucket := get_result_bucket(retained.job)) in self._lost_digests:
                self._discard_progress(bucket)

    async def _reset_damaged_jobs(self) -> None:
        self._stale_buckets |= self._storage.damage.take_buckets()  # ROOT_BUCKET includes the index, so it affects all.
        if not self._stale_buckets:
            return
        for key, (job, _) in self._jobs.items():
            if self._stale_buckets.isdisjoint(
                (bucket := get_result_bucket(job), get_parent_bucket(bucket), ROOT_BUCKET)
            ):
                continue
            if self._fingerprints.get(bucket):
                await self._storage.create_bucket(bucket)
                await self._storage.write_fingerprint(bucket, b"")
            self._discard_progress(bucket)
            self._incomplete_keys.add(key)
        self._stale_buckets.clear()

    def _discard_progress(self, bucket: str) -> None:
        for table in (self._cursors, self._fingerprints, self._lost_digests, self._deferred_digests):
            table.pop(bucket, None)
        self._markers.forget_bucket(bucket)

    async def _repair_job(self, job: JobRecord, sealed_digests: list[bytes]) -> None:
        bucket = get_result_bucket(job)
        has_ended = job.state != "running"
        fingerprint = sha256(b"%d:%b" % (job.run, b"".join(sealed_digests))).digest()
        if has_ended and self._fingerprints.get(bucket) == fingerprint:
            return
        if bucket not in self._cursors:
            await self._storage.create_bucket(bucket)
            self._cursors[bucket] = ReferenceCursor(self._catalog, self._replica.read_blobs)
        await self._delete_freed_blobs(job)  # The repair may need the space.
        is_loss_confirmed = has_ended and self._fingerprints.get(bucket) == fingerprint + _LOSS_MARKER
        cursor = self._cursors[bucket]
        repair_blobs = partial(self._repair_unevictable_blobs, job, cursor, is_loss_confirmed)
        await cursor.visit_new_references(job, sealed_digests, repair_blobs)
        try:
            await self._repair_deferred_blobs(job, cursor, is_loss_confirmed)
        finally:
            if self._markers.has_markers(job):
                async with self._fence_lock:
                    await self._markers.delete_stale_markers(job)
        is_damaged = any(map(self._storage.damage.is_repair_requested, (bucket, get_parent_bucket(bucket))))
        if has_ended and not (is_damaged or self._deferred_digests.get(bucket)):
            fingerprint += _LOSS_MARKER if bucket in self._lost_digests else b""
            await self._storage.write_fingerprint(bucket, fingerprint)
            self._fingerprints[bucket] = fingerprint

    async def _delete_freed_blobs(self, job: JobRecord) -> None:
        bucket = get_result_bucket(job)
        retained = self._cursors[bucket].retained
        buckets = await self._storage.select_existing_buckets([get_retained_bucket(bucket), get_staging_bucket(bucket)])
        if not ((buckets or bucket in self._lost_digests) and await retained.apply_new_entries(job)):
            return
        freed = retained.freed_digests.copy()
        if present := freed.difference(await self._storage.find_missing_digests(get_retained_bucket(bucket), freed)):
            async with self._fence_retained_bucket(bucket):
                if not await retained.apply_new_entries(job):
                    return
                for name in buckets:
                    await self._storage.delete_blobs(name, present & retained.freed_digests)
        retained.freed_digests -= freed
        if lost := self._lost_digests.pop(bucket, set()) - freed:
            self._lost_digests[bucket] = lost

    async def _repair_unevictable_blobs(
        self, job: JobRecord, cursor: ReferenceCursor, is_loss_confirmed: bool, bucket: str, digests: list[bytes]
    ) -> set[bytes]:
        if bucket != get_owning_bucket(bucket):
            deferred = {*await self._markers.find_marked(job, digests), *filter(cursor.retained.is_evictable, digests)}
            self._deferred_digests[get_result_bucket(job)] |= deferred
            digests = [digest for digest in digests if digest not in deferred]
        return await self._repair_blobs(job, cursor, is_loss_confirmed, bucket, digests)

    async def _repair_deferred_blobs(self, job: JobRecord, cursor: ReferenceCursor, is_loss_confirmed: bool) -> None:
        if deferred := self._deferred_digests.get(bucket := get_result_bucket(job)):
            digests = await cursor.retained.select_unfreed(job, list(deferred))
            self._deferred_digests[bucket] = set()  # _repair_blobs may defer some again.
            try:
                await self._repair_blobs(job, cursor, is_loss_confirmed, get_retained_bucket(bucket), digests)
            except BaseException as error:
                self._deferred_digests[bucket] |= deferred
                if isinstance(error, StoreFullError):
                    raise _EvictableRepairError(str(error)) from error
                raise

    async def _repair_blobs(
        self, job: JobRecord, cursor: ReferenceCursor, is_loss_confirmed: bool, bucket: str, digests: list[bytes]
    ) -> set[bytes]:
        missing = await self._storage.find_missing_digests(bucket, digests)
        missing = await self._exclude_evicted(job, cursor, bucket, missing)
        if not missing:
            return set()
        lost = await self._replica.pull_blobs(bucket, dict.fromkeys(missing, ()), is_repair=True)
        if lost and bucket != get_owning_bucket(bucket):  # The other stores may have evicted them, before any pin.
            lost = await self._exclude_evicted_by_majority(job, lost)
        if lost and await self._rescan_if_due(job, bucket):
            lost = list(await self._storage.verify_blobs(bucket, lost))
        if lost:
            if not is_loss_confirmed:  # Waiting for an absent store a second time would only stop the cluster.
                await self._confirm_loss(job, lost)
            if bucket != get_owning_bucket(bucket):
                lost = [] if await self._has_succeeded(job) else await cursor.retained.select_unfreed(job, lost)
        if lost:
            logger.error("no store holds %d blobs of job %r, such as %s", len(lost), job.id, lost[0].hex())
            self._lost_digests[get_result_bucket(job)].update(lost)
        return set(lost)

    async def _exclude_evicted_by_majority(self, job: JobRecord, digests: list[bytes]) -> list[bytes]:
        """Return those of digests, which no store supplied, that eviction markers do not explain.

        A marker is copied only if a store has its confirmation, or no majority can lack it. Its blob is deferred while
        that depends on an absent store.
        """
        bucket, markers = get_result_bucket(job), map_eviction_markers(job, digests)
        confirmations = map_confirmations(job, digests)
        await (counts := CopyCounts(self._pool)).query_stores(markers | confirmations)
        confirmed_digests = {digest for key, digest in confirmations.items() if counts.is_present(key)}
        confirmed = {
            key: () for key in markers if counts.is_present_in_every_majority(key) or markers[key] in confirmed_digests
        }
        absent = await self._replica.pull_blobs(get_retained_bucket(bucket), confirmed, is_repair=True)
        marked = await self._markers.find_marked(job, digests)
        lost = []
        for marker in (markers.keys() - confirmed.keys()).union(absent):
            if (counts.is_present(marker) or markers[marker] in marked) and not counts.is_missing_on_majority(marker):
                self._deferred_digests[bucket].add(markers[marker])
            else:
                lost.append(markers[marker])
        return lost

    async def _has_succeeded(self, job: JobRecord) -> bool:
        return any(each.key == job.key and each.state == "succeeded" for each in await self._catalog.list_jobs())

    async def _rescan_if_due(self, job: JobRecord, bucket: str) -> bool:
        """A copy that was unreadable may have recovered, and the only other one may be on an absent store."""
        started_at = time.monotonic()
        if get_result_bucket(job) in self._lost_digests or started_at < self._rescan_times.get(bucket, 0):
            return False
        await self._storage.rescan_bucket(bucket)
        self._rescan_times[bucket] = started_at + (time.monotonic() - started_at) / _SCRUB_DUTY_CYCLE
        return True

    async def _confirm_loss(self, job: JobRecord, digests: list[bytes]) -> None:
        """Raise ClusterUnavailableError unless every other store lacks digests too."""
        for name in self._pool.links.keys() - self._excluded_stores - {self._replica.name}:
            for batch in split_batches(digests, MAX_BATCH_BLOBS):
                try:
                    missing = await self._pool.links[name].call(FindMissingBlobs(batch), list[bytes])
                except ForerunError:
                    missing = []
                if len(missing) < len(batch):
                    raise ClusterUnavailableError(f"waiting for {name}, which may hold {len(digests)} missing blobs")
        await self._catalog.read_logs(job, {})  # Raises UnknownJobError if the blobs went with their job.

    async def _scrub_continuously(self) -> NoReturn:
        """Hash every referenced blob, newest job first. It is found through the index, so that is checked too."""
        while True:
            keys = sorted(self._jobs, reverse=True)
            cursors = {key: ReferenceCursor(self._catalog, self._replica.read_blobs) for key in keys}
            await self._scrub_jobs(cursors)
            next_pass_at = time.monotonic() + SCRUB_INTERVAL_S
            while cursors and time.monotonic() < next_pass_at:
                await self._scrub_jobs(cursors)
            await asyncio.sleep(next_pass_at - time.monotonic())

    async def _scrub_jobs(self, cursors: dict[int, ReferenceCursor]) -> None:
        """Advance cursors, which are by job key, and remove all but those that had an error."""
        for key, cursor in list(cursors.items()):
            with self._record_errors():
                if retained := self._jobs.get(key):
                    await cursor.visit_new_references(*retained, partial(self._scrub_blobs, retained.job, cursor))
                del cursors[key]
            job_count = max(len(self._jobs), 1)
            pause_s = min(job_count * _SCRUB_PAUSE_PER_JOB_S, SCRUB_INTERVAL_S / job_count)
            await asyncio.sleep(REPAIR_INTERVAL_S if key in cursors else pause_s)

    async def _scrub_blobs(
        self, job: JobRecord, cursor: ReferenceCursor, bucket: str, digests: list[bytes]
    ) -> set[bytes]:
        lost = self._lost_digests.get(get_result_bucket(job), set())
        for batch in split_batches(digests, _SCRUB_BATCH_BLOBS):
            started_at = time.monotonic()
            missing = await self._storage.verify_blobs(bucket, batch) - lost
            if await self._exclude_evicted(job, cursor, bucket, list(missing)):
                self._storage.damage.request_repair(bucket)
            await asyncio.sleep((time.monotonic() - started_at) * (1 / _SCRUB_DUTY_CYCLE - 1))
        return lost.intersection(digests)

    @contextmanager
    def _record_errors(self) -> Iterator[None]:
        """Suppress and log the errors that a later attempt may not have."""
        try:
            yield
        except (ForerunError, OSError) as error:
            if str(error) != self.last_error:
                logger.warning("blob maintenance will be retried: %s", error)
            self.last_error = str(error)
