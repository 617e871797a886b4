"""Asks every store which blobs it holds."""

import asyncio
from collections import Counter
from collections.abc import Collection
from contextlib import suppress

from forerun.blobs.protocol import MAX_BATCH_BLOBS
from forerun.concurrency import split_batches
from forerun.errors import ForerunError
from forerun.sink.blob_protocol import FindMissingBlobs
from forerun.sink.pool import StoreLink, StorePool


class CopyCounts:
    """A store that did not answer counts neither as having nor as lacking a blob."""

    def __init__(self, pool: StorePool) -> None:
        self._pool = pool
        self._present_counts = Counter[bytes]()
        self._missing_counts = Counter[bytes]()

    def is_missing_on_majority(self, digest: bytes) -> bool:
        return self._missing_counts[digest] >= self._pool.majority

    def is_present_in_every_majority(self, digest: bytes) -> bool:
        return self._present_counts[digest] > len(self._pool.links) - self._pool.majority

    def is_present(self, digest: bytes) -> bool:
        return self._present_counts[digest] > 0

    async def query_stores(self, digests: Collection[bytes]) -> None:
        async def query_store(link: StoreLink) -> None:
            with suppress(ForerunError):
                for batch in split_batches(digests, MAX_BATCH_BLOBS):
                    missing = set(await link.call(FindMissingBlobs(batch), list[bytes]))
                    self._missing_counts.update(missing)
                    self._present_counts.update(set(batch) - missing)

        await asyncio.gather(*map(query_store, self._pool.links.values()))
