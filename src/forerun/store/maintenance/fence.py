"""Revokes a store's uncommitted acknowledgements, which must precede every deletion."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from forerun.store.catalog import Catalog
from forerun.store.disk.storage import BlobStorage
from forerun.store.maintenance.retries import RETRY_INTERVAL_S, ErrorLog
from forerun.store.replica import Replica


class Fence:
    def __init__(self, replica: Replica, storage: BlobStorage, catalog: Catalog, errors: ErrorLog) -> None:
        self._replica = replica
        self._storage = storage
        self._catalog = catalog
        self._errors = errors
        self._renewal_lock = asyncio.Lock()  # The replica must get the incarnation that was registered last.
        self._bucket_lock = asyncio.Lock()

    async def renew_incarnation(self) -> None:
        """Retry until the outcome is known, because the current incarnation may have been revoked."""
        while True:
            with self._errors.record_errors():
                async with self._renewal_lock:
                    incarnation = await self._catalog.register_incarnation(self._replica.name)
                    if self._replica.incarnation is not None:
                        self._replica.incarnation = incarnation
                return
            await asyncio.sleep(RETRY_INTERVAL_S)

    @asynccontextmanager
    async def fence_bucket(self, bucket: str) -> AsyncIterator[None]:
        """An entry that lists a blob of bucket is visible in the context, or needs a new write after it."""
        async with self._bucket_lock:
            with self._storage.lock_bucket(bucket):
                if self._replica.incarnation is not None:  # A store that is catching up has passed its fence.
                    await self.renew_incarnation()
                yield
