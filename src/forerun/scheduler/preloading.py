"""Loads the partitions of a silent scheduler while its timeout runs (journal/adoption.md)."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from itertools import islice

from forerun.concurrency import ignore_exception
from forerun.errors import ForerunError
from forerun.messages.worker import PartitionKey
from forerun.partition.interfaces import Claim
from forerun.placement.tables import Partition
from forerun.sink.client import SinkClient

MAX_PRELOAD_COUNT = 16  # The other partitions are loaded after their claim, in the order of LoadQueue.


class Preloader:
    def __init__(self, sink: SinkClient, load_partition: Callable[[Claim], Awaitable[Partition]]) -> None:
        self._sink = sink
        self._load_partition = load_partition
        self._loads: dict[PartitionKey, tuple[Claim, asyncio.Task[tuple[Partition, int]]]] = {}

    def set_expected_claims(self, claims: Iterable[Claim]) -> None:
        """Drop every other load. A retried job is not preloaded, because it depends on other partitions' logs."""
        expected = {
            each.key: each for each in islice((each for each in claims if each.job.run == 1), MAX_PRELOAD_COUNT)
        }
        for key in [key for key, (claim, _) in self._loads.items() if expected.get(key) != claim]:
            self._loads.pop(key)[1].cancel()
        for key in expected.keys() - self._loads.keys():
            task = asyncio.create_task(self._preload_partition(expected[key]))
            task.add_done_callback(ignore_exception)
            self._loads[key] = expected[key], task

    async def _preload_partition(self, claim: Claim) -> tuple[Partition, int]:
        log_length = await self._count_entries(claim, 0)
        return await self._load_partition(claim), log_length

    async def _count_entries(self, claim: Claim, start_index: int) -> int:
        return len((await self._sink.read_logs(claim.job, {claim.partition: start_index}))[claim.partition])

    async def load_partition(self, claim: Claim) -> Partition:
        """claim has fenced the previous owner, so a log that has not grown since before the preload is final."""
        expected, task = self._loads.pop(claim.key, (None, None))
        if task and expected != claim:
            task.cancel()
        elif task:
            with suppress(ForerunError):
                partition, log_length = await task
                if not await self._count_entries(claim, log_length):
                    return partition
        return await self._load_partition(claim)
