"""Deletes the blobs that a scheduler has copied but no log lists, once their space is needed.

That is always safe: the entry that lists such a blob after all writes it again.
"""

import itertools
import logging
import time
from collections import deque
from collections.abc import Collection, Iterator
from contextlib import contextmanager

from forerun.sink.blob_protocol import get_result_bucket, get_retained_bucket
from forerun.store.catalog import Catalog, StoredJob
from forerun.store.disk.storage import BlobStorage
from forerun.store.maintenance.fence import Fence
from forerun.store.maintenance.references import ReferenceCursor
from forerun.store.maintenance.retries import DUTY_CYCLE, ErrorLog
from forerun.store.replica import Replica

logger = logging.getLogger(__name__)

UNLOGGED_TIMEOUT_S = 15.0  # A blob's entry normally follows its copy sooner. The fence provides the safety.


class UnloggedBlobs:
    def __init__(
        self, replica: Replica, storage: BlobStorage, catalog: Catalog, fence: Fence, errors: ErrorLog
    ) -> None:
        self._replica = replica
        self._storage = storage
        self._catalog = catalog
        self._fence = fence
        self._errors = errors
        self._next_search_at = 0.0
        self._request_ids = itertools.count()
        self._requests: dict[int, Collection[bytes]] = {}  # The digests of those in progress.
        self._ended_requests: deque[tuple[float, Collection[bytes]]] = deque()  # With the time of their end.
        self._clean_times: dict[str, float] = {}  # By bucket: the start of the last search that left nothing unlogged.

    @contextmanager
    def keep_blobs(self, digests: Collection[bytes]) -> Iterator[None]:
        """Spare digests in the context, and for UNLOGGED_TIMEOUT_S after it."""
        self._requests[request_id := next(self._request_ids)] = digests
        try:
            yield
        finally:
            self._ended_requests.append((time.monotonic(), self._requests.pop(request_id)))
            self._expire_requests()

    async def delete_if_needed(self) -> None:
        started_at = time.monotonic()
        if self._storage.space.has_recent_refusal and started_at >= self._next_search_at:
            await self._search_jobs()
            self._next_search_at = started_at + (time.monotonic() - started_at) / DUTY_CYCLE

    async def _search_jobs(self) -> None:
        buckets = set(await self._storage.list_buckets())
        self._clean_times = {bucket: self._clean_times[bucket] for bucket in buckets & self._clean_times.keys()}
        for stored in filter(None, reversed((await self._catalog.follow_jobs()()).values())):
            bucket = get_result_bucket(stored.job)
            for name in buckets & {bucket, get_retained_bucket(bucket)}:
                if self._replica.get_use_time(name) >= self._clean_times.get(name, 0):
                    with self._errors.record_errors():
                        await self._search_bucket(stored, name)

    async def _search_bucket(self, stored: StoredJob, bucket: str) -> None:
        started_at, cursor = time.monotonic(), ReferenceCursor(self._catalog, self._replica.read_blobs)
        unlogged = await self._storage.list_digests(bucket)

        async def exclude_blobs(_: str, digests: list[bytes]) -> set[bytes]:
            unlogged.difference_update(digests)
            return set()

        await cursor.visit_new_references(*stored, exclude_blobs)
        if not unlogged:
            self._clean_times[bucket] = started_at
        elif expired := self._select_expired(unlogged):
            async with self._replica.open_bucket(bucket), self._fence.fence_blobs(bucket, expired):
                if current := (await self._catalog.follow_jobs()()).get(stored.job.key):
                    await cursor.visit_new_references(*current, exclude_blobs)
                    expired = self._select_expired(expired & unlogged)
                    await self._storage.delete_blobs(bucket, expired)
                    logger.info("deleted %d blobs of job %r that no log lists", len(expired), current.job.id)

    def _select_expired(self, digests: set[bytes]) -> set[bytes]:
        self._expire_requests()
        return digests.difference(*self._requests.values(), *(each for _, each in self._ended_requests))

    def _expire_requests(self) -> None:
        while self._ended_requests and time.monotonic() - self._ended_requests[0][0] > UNLOGGED_TIMEOUT_S:
            self._ended_requests.popleft()
