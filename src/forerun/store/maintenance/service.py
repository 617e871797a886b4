"""Catches a store's blobs up, and then runs their repair, scrubbing and deletion side by side."""

import asyncio
import logging
from contextlib import suppress
from typing import NoReturn

from forerun.concurrency import run_until_first
from forerun.sink.pool import StorePool
from forerun.store.catalog import Catalog
from forerun.store.disk.storage import BlobStorage
from forerun.store.maintenance.collection import Collector
from forerun.store.maintenance.expiry import ExpiredFiles
from forerun.store.maintenance.fence import Fence
from forerun.store.maintenance.freeing import FreedBlobs
from forerun.store.maintenance.repair import Repairer
from forerun.store.maintenance.retries import REPAIR_INTERVAL_S, RETRY_INTERVAL_S, ErrorLog
from forerun.store.maintenance.scrub import Scrubber
from forerun.store.maintenance.unlogged import UnloggedBlobs
from forerun.store.replica import Replica

logger = logging.getLogger(__name__)


class Maintenance:
    def __init__(
        self, replica: Replica, storage: BlobStorage, catalog: Catalog, pool: StorePool, excluded_stores: set[str]
    ) -> None:
        self.errors = ErrorLog()
        self._fence = fence = Fence(replica, storage, catalog)
        self.collector = Collector(replica, storage, catalog, fence)
        self.freed_blobs = FreedBlobs(replica, storage, fence)
        self.unlogged_blobs = UnloggedBlobs(replica, storage, catalog, fence, self.errors)
        expired_files = ExpiredFiles(replica, storage, catalog, fence)
        self.repairer = Repairer(
            replica, storage, catalog, pool, excluded_stores, self.freed_blobs, expired_files, self.request_collection
        )
        self._scrubber = Scrubber(replica, storage, catalog, self.repairer, self.errors)
        self._replica = replica
        self._storage = storage
        self._excluded_stores = excluded_stores
        self._collection_requested = asyncio.Event()
        self._next_collection = asyncio.Event()  # Set once a collection that has not begun yet has ended.

    def request_collection(self) -> None:
        self._collection_requested.set()

    async def wait_for_collection(self) -> None:
        """Return once the garbage from before this call is deleted, if the store has caught up."""
        self.request_collection()
        if self._replica.incarnation is not None:
            await self._next_collection.wait()

    async def run_maintenance(self) -> NoReturn:
        """Catch up, let the replica acknowledge writes, and maintain it until cancelled."""
        try:
            self._replica.incarnation = await self._catch_up()
            self._excluded_stores.clear()
            logger.info("ready as incarnation %d", self._replica.incarnation)
            await run_until_first(
                self._repair_continuously(),
                self._collect_continuously(),
                self._scrubber.scrub_continuously(),
                self._delete_unlogged_continuously(),
            )
        finally:
            self._replica.incarnation = None
            self._next_collection.set()
            self._next_collection = asyncio.Event()

    async def _catch_up(self) -> int:
        self.repairer.reset_cursors()
        incarnation = None
        while True:
            with self.errors.record_errors():
                # First: every commit that an earlier incarnation acknowledged is then visible to the steps below.
                incarnation = incarnation or await self._fence.register_incarnation()
                with self.errors.record_errors():
                    await self.collector.collect_buckets()  # The repair may need the space.
                await self.repairer.load_fingerprints()
                await self.unlogged_blobs.delete_if_needed()
                await self.repairer.repair_jobs()
                await self._storage.delete_migrated_files()
                return incarnation
            is_full = self._storage.space.is_full
            await self._wait_for_collection_request(REPAIR_INTERVAL_S if is_full else RETRY_INTERVAL_S)

    async def _repair_continuously(self) -> NoReturn:
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            with self.errors.record_errors():
                await self.repairer.repair_jobs()

    async def _delete_unlogged_continuously(self) -> NoReturn:
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            with self.errors.record_errors():
                await self.unlogged_blobs.delete_if_needed()

    async def _collect_continuously(self) -> NoReturn:
        while True:
            if await self._wait_for_collection_request(REPAIR_INTERVAL_S) or self.collector.is_collection_due():
                finished, self._next_collection = self._next_collection, asyncio.Event()
                try:
                    with self.errors.record_errors():
                        await self.collector.collect_buckets()
                finally:
                    finished.set()

    async def _wait_for_collection_request(self, timeout_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._collection_requested.wait()
            self._collection_requested.clear()
            return True
        return False
