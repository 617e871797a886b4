"""Copies the referenced blobs that a store lacks or has damaged, and finds out which ones no store holds."""

import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from hashlib import sha256

from forerun.blobs.protocol import MAX_BATCH_BLOBS
from forerun.concurrency import run_for_each, split_batches
from forerun.errors import BlobUnavailableError, ClusterUnavailableError, ForerunError
from forerun.sink.blob_protocol import (
    FindMissingBlobs,
    StoreFullError,
    get_owning_bucket,
    get_parent_bucket,
    get_result_bucket,
)
from forerun.sink.pool import StorePool
from forerun.sink.records import JobRecord
from forerun.store.catalog import Catalog, StoredJob
from forerun.store.disk.layout import ROOT_BUCKET
from forerun.store.disk.storage import BlobStorage
from forerun.store.disk.write_queue import DiskError
from forerun.store.maintenance.expiry import ExpiredFiles
from forerun.store.maintenance.freeing import FreedBlobs
from forerun.store.maintenance.references import ReferenceCursor
from forerun.store.maintenance.retries import DUTY_CYCLE
from forerun.store.replica import Replica

logger = logging.getLogger(__name__)

LOST_BLOB_RETRY_INTERVAL_S = 600.0
_LOSS_MARKER = b"lost"  # Follows a fingerprint if the job lacks only blobs that every store had lacked.
_CONCURRENT_JOBS = 4


class Repairer:
    def __init__(
        self,
        replica: Replica,
        storage: BlobStorage,
        catalog: Catalog,
        pool: StorePool,
        excluded_stores: set[str],
        freed_blobs: FreedBlobs,
        expired_files: ExpiredFiles,
        request_collection: Callable[[], None],
    ) -> None:
        self.jobs: dict[int, StoredJob] = {}  # By key, as of the last repair.
        self.disk_error = ""  # Why this store's disk failed the latest repair.
        self.repaired_report_count = 0  # How many of the damage reports have been dealt with.
        self.repaired_until = -math.inf  # The time.monotonic() at which the last complete repair began.
        self.write_failed_at = -math.inf  # When this store's disk last failed to take blobs that may be committed.
        self._replica = replica
        self._storage = storage
        self._catalog = catalog
        self._pool = pool
        self._excluded_stores = excluded_stores
        self._freed_blobs = freed_blobs
        self._expired_files = expired_files
        self._request_collection = request_collection
        self._read_job_changes = catalog.follow_jobs()
        self._incomplete_keys: set[int] = set()  # Of the jobs that run, or whose blobs may not all be here.
        self._stale_buckets: set[str] = set()  # Their jobs must be repaired from the start.
        self._rescan_times: dict[str, float] = {}  # By bucket: the earliest time.monotonic() of its next rescan.
        self._losses_retried_at = time.monotonic()
        # By result bucket.
        self._cursors: dict[str, ReferenceCursor] = {}  # Every blob before the cursor is here.
        self._fingerprints: dict[str, bytes] = {}  # Of the ended jobs whose blobs are all here. Survives a restart.
        self._lost_digests: defaultdict[str, set[bytes]] = defaultdict(set)  # Referenced, but on no store.
        self._lost_cut_digests: defaultdict[str, set[bytes]] = defaultdict(set)  # Those that an entry may free.

    def count_lost_blobs(self) -> int:
        return sum(map(len, self._lost_digests.values()))

    def get_lost_digests(self, job: JobRecord) -> set[bytes]:
        return self._lost_digests.get(get_result_bucket(job), set())

    def has_ended(self, job_key: int) -> bool:
        return job_key in self.jobs and self.jobs[job_key].job.state != "running"

    @contextmanager
    def record_failed_writes(self) -> Iterator[None]:
        try:
            yield
        except (DiskError, StoreFullError):
            self.write_failed_at = time.monotonic()
            raise

    def reset_cursors(self) -> None:
        self._cursors.clear()

    async def load_fingerprints(self) -> None:
        """The next repair checks every job that the disk does not know to be complete."""
        self._fingerprints = await self._storage.read_fingerprints()
        for bucket in await self._storage.list_set_aside_buckets():  # Its job may have ended differently there.
            self._fingerprints.pop(bucket, None)
        self._incomplete_keys.update(self.jobs)

    async def repair_jobs(self) -> None:
        """Tries every job before it raises an error."""
        report_count, started_at = self._storage.damage.report_count, time.monotonic()
        if is_retry_due := started_at - self._losses_retried_at > LOST_BLOB_RETRY_INTERVAL_S:
            self._losses_retried_at = started_at
        for bucket, lost in list(self._lost_digests.items()):  # `restore` or a mounted disk may have supplied some.
            if is_retry_due or await self._is_any_blob_available(list(lost)):
                self._retry_lost_blobs(bucket)
        for key, stored in (await self._read_job_changes()).items():
            self._apply_job_change(key, stored)
        await self._reset_damaged_jobs()
        errors = []

        async def repair_job(key: int) -> None:
            try:
                with self.record_failed_writes():
                    is_space_freed = await self._repair_job(*self.jobs[key])
                if is_space_freed and self.has_ended(key):
                    self._incomplete_keys.remove(key)
            except (ForerunError, OSError) as error:
                errors.append(error)

        await run_for_each(repair_job, sorted(self._incomplete_keys, reverse=True), _CONCURRENT_JOBS)
        self.disk_error = next((str(error) for error in errors if isinstance(error, DiskError)), "")
        if errors:
            raise errors[0]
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
        self._incomplete_keys.update(key for key, (job, _) in self.jobs.items() if get_result_bucket(job) == bucket)

    def _apply_job_change(self, key: int, stored: StoredJob | None) -> None:
        previous = self.jobs.pop(key, None)
        if previous and not (stored and get_result_bucket(stored.job) == get_result_bucket(previous.job)):
            self._discard_progress(get_result_bucket(previous.job))
            self._incomplete_keys.discard(key)
        if stored:
            self.jobs[key] = stored
            self._incomplete_keys.add(key)
        if stored and stored.job.is_final:  # Its retained blobs are garbage, even lost ones.
            self._request_collection()
            if (bucket := get_result_bucket(stored.job)) in self._lost_digests:
                self._discard_progress(bucket)

    async def _reset_damaged_jobs(self) -> None:
        self._stale_buckets |= self._storage.damage.take_buckets()  # ROOT_BUCKET includes the index, so it affects all.
        if not self._stale_buckets:
            return
        for key, (job, _) in self.jobs.items():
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
        for table in (self._cursors, self._fingerprints, self._lost_digests, self._lost_cut_digests):
            table.pop(bucket, None)

    async def _repair_job(self, job: JobRecord, sealed_digests: list[bytes]) -> bool:
        """Return False if expired files of job still take space."""
        bucket = get_result_bucket(job)
        has_ended = job.state != "running"
        fingerprint = sha256(
            b"%d:%b" % (job.run, b"".join(sealed_digests)) + b"expired" * job.has_expired_files
        ).digest()
        if has_ended and self._fingerprints.get(bucket) == fingerprint:
            return True
        if bucket not in self._cursors:
            await self._storage.create_bucket(bucket)
            self._cursors[bucket] = ReferenceCursor(self._catalog, self._replica.read_blobs)
        cursor = self._cursors[bucket]
        await self._freed_blobs.delete_blobs(job, cursor.retained)  # The repair may need the space.
        if has_undeleted_files := job.has_expired_files:
            with suppress(BlobUnavailableError):
                await self._expired_files.delete_files(job, sealed_digests, set())
                has_undeleted_files = False
        await self._forget_freed_losses(job, cursor)
        is_loss_confirmed = has_ended and self._fingerprints.get(bucket) == fingerprint + _LOSS_MARKER
        repair_blobs = partial(self._repair_blobs, job, cursor, is_loss_confirmed)
        await cursor.visit_new_references(job, sealed_digests, repair_blobs)
        self._replica.pending_acknowledgements.remove_logged(bucket, cursor.log_lengths)
        if has_undeleted_files:  # The repair has found out which of its lists are lost.
            await self._expired_files.delete_files(job, sealed_digests, self.get_lost_digests(job))
        if job.has_expired_files and not await self._expired_files.free_space(job):
            return False
        is_damaged = any(map(self._storage.damage.is_repair_requested, (bucket, get_parent_bucket(bucket))))
        if has_ended and not is_damaged:
            fingerprint += _LOSS_MARKER if bucket in self._lost_digests else b""
            await self._storage.write_fingerprint(bucket, fingerprint)
            self._fingerprints[bucket] = fingerprint
        return True

    async def _forget_freed_losses(self, job: JobRecord, cursor: ReferenceCursor) -> None:
        bucket = get_result_bucket(job)
        if lost := self._lost_cut_digests.get(bucket):
            freed = lost.difference(await cursor.retained.select_unfreed(job, list(lost)))
            lost -= freed
            if remaining := self._lost_digests.pop(bucket, set()) - freed:
                self._lost_digests[bucket] = remaining

    async def _repair_blobs(
        self, job: JobRecord, cursor: ReferenceCursor, is_loss_confirmed: bool, bucket: str, digests: list[bytes]
    ) -> set[bytes]:
        await self._storage.wait_for_bucket(bucket)  # A deletion may not have seen the entry that lists digests.
        missing = await self._storage.find_missing_digests(bucket, digests)
        if optional := cursor.select_optional(bucket, missing):
            missing = [digest for digest in missing if digest not in optional]
            with suppress(StoreFullError):
                await self._replica.pull_blobs(bucket, dict.fromkeys(optional, ()), is_repair=True)
        if not missing:
            return set()
        lost = await self._replica.pull_blobs(bucket, dict.fromkeys(missing, ()), is_repair=True)
        if lost and bucket != get_owning_bucket(bucket):  # The other stores may have deleted freed ones.
            lost = await cursor.retained.select_unfreed(job, lost)
        if lost and await self._rescan_if_due(job, bucket):
            lost = list(await self._storage.verify_blobs(bucket, lost))
        if lost:
            if not is_loss_confirmed:  # Waiting for an absent store a second time would only stop the cluster.
                await self._confirm_loss(job, lost)
            if bucket != get_owning_bucket(bucket):
                lost = [] if await self._is_final(job) else await cursor.retained.select_unfreed(job, lost)
                self._lost_cut_digests[get_result_bucket(job)].update(lost)
        if lost:
            logger.error("no store holds %d blobs of job %r, such as %s", len(lost), job.id, lost[0].hex())
            self._lost_digests[get_result_bucket(job)].update(lost)
        return set(lost)

    async def _is_final(self, job: JobRecord) -> bool:
        return any(each.key == job.key and each.is_final for each in await self._catalog.list_jobs())

    async def _rescan_if_due(self, job: JobRecord, bucket: str) -> bool:
        """A copy that was unreadable may have recovered, and the only other one may be on an absent store."""
        started_at = time.monotonic()
        if get_result_bucket(job) in self._lost_digests or started_at < self._rescan_times.get(bucket, 0):
            return False
        await self._storage.rescan_bucket(bucket)
        self._rescan_times[bucket] = started_at + (time.monotonic() - started_at) / DUTY_CYCLE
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
        await self._catalog.list_segments(job)  # Raises UnknownJobError if the blobs went with their job.
