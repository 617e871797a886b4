"""Keeps a store's blobs equal to what etcd references: catch-up, repair, scrubbing and garbage collection."""

import asyncio
import logging
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from typing import NoReturn

from forerun.blobs.files import DiskFullError
from forerun.blocking import run_blocking
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.job.manifest import MANIFEST_FORMAT
from forerun.net.rpc import InternalError
from forerun.sink.blob_protocol import FindMissingBlobs
from forerun.sink.pool import StorePool
from forerun.sink.records import JobRecord
from forerun.sink.schema import PUBLISHED_LIST_FORMAT
from forerun.sink.tasks import run_for_each, run_until_all, run_until_first
from forerun.store.metadata import Metadata, UnknownJobError
from forerun.store.replica import Replica

logger = logging.getLogger(__name__)

REPAIR_INTERVAL_S = 2.0
FULL_PASS_INTERVAL_S = 3600.0
SCRUB_INTERVAL_S = 24 * 3600.0
_CONCURRENT_JOBS = 6
_CONCURRENT_FETCHES = 4  # For each job. A fetch flushes its blobs one by one.
_SCRUB_DUTY_CYCLE = 0.1
_SCRUB_BATCH_BLOBS = 16
_CATCH_UP_RETRY_INTERVAL_S = 0.25


class Maintenance:
    def __init__(self, replica: Replica, metadata: Metadata, pool: StorePool, excluded_stores: set[str]) -> None:
        self.last_error = ""
        self.repaired_count = 0
        self.collected_count = 0
        self.lost_digests: set[bytes] = set()  # Referenced, but on no store.
        self._replica = replica
        self._directory = replica.directory
        self._metadata = metadata
        self._pool = pool
        self._excluded_stores = excluded_stores
        self._collection_requested = asyncio.Event()
        self._repaired_lengths: dict[JobRecord, dict[int, int]] = {}  # The log prefixes whose blobs are all here.

    def request_collection(self) -> None:
        self._collection_requested.set()

    async def run_maintenance(self) -> NoReturn:
        """Catch up, let the replica acknowledge writes, and maintain it until cancelled."""
        try:
            self._replica.incarnation = await self._catch_up()
            self._excluded_stores.clear()
            logger.info("ready as incarnation %d", self._replica.incarnation)
            await run_until_first(self._repair_and_collect(), self._scrub_blobs())
        finally:
            self._replica.incarnation = None

    async def _catch_up(self) -> int:
        self._repaired_lengths.clear()
        while True:
            with self._record_errors():
                # In this order: every commit that an earlier incarnation acknowledged is then visible to the repair.
                incarnation = await self._metadata.register_incarnation(self._replica.name)
                await self._repair_jobs()
                return incarnation
            await asyncio.sleep(_CATCH_UP_RETRY_INTERVAL_S)

    async def _repair_and_collect(self) -> NoReturn:
        full_pass_at = time.monotonic()
        corrupt_count = self._directory.corrupt_count
        is_collection_due = True
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(REPAIR_INTERVAL_S):
                    is_collection_due = await self._collection_requested.wait()
            self._collection_requested.clear()
            if time.monotonic() - full_pass_at > FULL_PASS_INTERVAL_S or self._directory.corrupt_count > corrupt_count:
                full_pass_at, corrupt_count = time.monotonic(), self._directory.corrupt_count
                self._repaired_lengths.clear()
                self.lost_digests.clear()
                is_collection_due = True
            if is_collection_due:
                with self._record_errors():
                    await self._collect_garbage()
                    is_collection_due = False
            with self._record_errors():
                await self._repair_jobs()

    async def _repair_jobs(self) -> None:
        jobs = await self._metadata.list_jobs()
        self._repaired_lengths = {job: self._repaired_lengths[job] for job in jobs if job in self._repaired_lengths}
        await run_for_each(self._repair_job, jobs, _CONCURRENT_JOBS)

    async def _repair_job(self, job: JobRecord) -> None:
        if job.state == "running" or job not in self._repaired_lengths:
            digests, lengths = await self._list_references(job, self._repaired_lengths.get(job))
            await self._repair_blobs(job, digests)
            self._repaired_lengths[job] = lengths

    async def _repair_blobs(self, job: JobRecord, digests: list[bytes]) -> None:
        async def fetch_share(share: list[bytes]) -> None:
            try:
                await self._replica.fetch_from_stores(share)
                self.repaired_count += len(share)
            except BlobUnavailableError:
                await self._confirm_loss(job, await self._directory.find_missing_digests(share, verify=False))

        missing = await self._directory.find_missing_digests(list(set(digests)), verify=False)
        shares = (missing[index::_CONCURRENT_FETCHES] for index in range(_CONCURRENT_FETCHES))
        await run_until_all(*map(fetch_share, filter(None, shares)))

    async def _confirm_loss(self, job: JobRecord, digests: Collection[bytes]) -> None:
        """Record digests as lost if every other store lacks them too, and otherwise raise ClusterUnavailableError."""
        for name in self._pool.links.keys() - self._excluded_stores - {self._replica.name}:
            try:
                missing = await self._pool.links[name].call(FindMissingBlobs(list(digests)), list[bytes])
            except ClusterUnavailableError:
                missing = []
            if len(missing) < len(digests):
                raise ClusterUnavailableError(f"waiting for {name}, which may hold {len(digests)} missing blobs")
        await self._metadata.read_logs(job, {})  # Raises UnknownJobError if the blobs went with their job.
        for digest in set(digests) - self.lost_digests:
            logger.error("no store holds blob %s of job %r", digest.hex(), job.id)
        self.lost_digests.update(digests)

    async def _list_references(
        self, job: JobRecord, start_indices: dict[int, int] | None = None
    ) -> tuple[list[bytes], dict[int, int]]:
        """Return the digests that job references (after start_indices, if given), and the lengths of its logs."""
        starts = start_indices or dict.fromkeys(range(job.partition_count), 0)
        logs = await self._metadata.read_logs(job, starts)
        entries = [entry for log in logs.values() for entry in log]
        list_digests = [entry.published_list_digest for entry in entries if entry.published_list_digest]
        digests = [entry.batch_digest for entry in entries] + list_digests
        for data in await self._read_blobs(job, list_digests):
            digests += PUBLISHED_LIST_FORMAT.decode(data)
        if start_indices is None:
            digests.append(job.manifest_digest)
            for manifest in map(MANIFEST_FORMAT.decode, await self._read_blobs(job, [job.manifest_digest])):
                digests += manifest.graph_digests + manifest.names_digests + manifest.file_digests
        return digests, {partition: starts[partition] + len(log) for partition, log in logs.items()}

    async def _read_blobs(self, job: JobRecord, digests: list[bytes]) -> list[bytes]:
        """Return the content of those that are not lost. Writes nothing, so that collection works on a full disk."""
        with suppress(BlobUnavailableError):
            return await self._replica.read_blobs(digests)
        contents = []
        for digest in digests:
            try:
                contents += await self._replica.read_blobs([digest])
            except BlobUnavailableError:
                await self._confirm_loss(job, [digest])
        return contents

    async def _collect_garbage(self) -> None:
        candidates = set(await run_blocking(self._directory.list_digests))
        with self._replica.track_deletion_candidates(candidates):
            if not candidates:
                return
            # A write that began before this point can no longer commit with this store's acknowledgement, and a
            # later one removes its blobs from candidates. What is unreferenced below thus stays unreferenced.
            self._replica.incarnation = await self._renew_incarnation()
            for job in await self._metadata.list_jobs():
                digests, _ = await self._list_references(job)
                if not self.lost_digests.isdisjoint(digests):  # A lost blob may have listed others.
                    raise BlobUnavailableError(f"no blob is collected while job {job.id!r} has lost blobs")
                candidates.difference_update(digests)
            while candidates:
                self._directory.get_path(candidates.pop()).unlink(missing_ok=True)
                self.collected_count += 1
                await asyncio.sleep(0)

    async def _renew_incarnation(self) -> int:
        """Retry until the outcome is known, because the current incarnation may have been revoked."""
        while True:
            with self._record_errors():
                return await self._metadata.register_incarnation(self._replica.name)
            await asyncio.sleep(_CATCH_UP_RETRY_INTERVAL_S)

    async def _scrub_blobs(self) -> NoReturn:
        """Read every blob. The directory deletes and counts a corrupt one, which starts a full repair."""
        while True:
            digests = await run_blocking(self._directory.list_digests)
            while batch := digests[-_SCRUB_BATCH_BLOBS:]:
                del digests[-_SCRUB_BATCH_BLOBS:]
                started_at = time.monotonic()
                with self._record_errors():
                    await self._directory.find_missing_digests(batch, verify=True)
                await asyncio.sleep((time.monotonic() - started_at) * (1 / _SCRUB_DUTY_CYCLE - 1))
            await asyncio.sleep(SCRUB_INTERVAL_S)

    @contextmanager
    def _record_errors(self) -> Iterator[None]:
        """Suppress and log the errors that a later attempt may not have."""
        try:
            yield
        except (ClusterUnavailableError, DiskFullError, InternalError, UnknownJobError, OSError) as error:
            if str(error) != self.last_error:
                logger.warning("blob maintenance will be retried: %s", error)
            self.last_error = str(error)
