"""Concurrent appends share etcd's entries, and each keeps its own outcome."""

import asyncio
import os

from msgspec.structs import replace

from forerun.errors import FencedError
from forerun.store.etcd.client import MAX_VALUE_BYTES
from tests.harness.coroutines import run_async
from tests.harness.stores import run_stores

PARTITION_COUNT = 48


async def read_etcd_revision(cluster):
    async with cluster.connect_etcd("store-0") as etcd:
        return await etcd.probe_quorum()


@run_async
async def test_concurrent_appends_share_entries_and_keep_their_own_fences(tmp_path):
    async with run_stores(tmp_path) as cluster:
        job = await cluster.submit_job("job", PARTITION_COUNT)
        writers = [await cluster.claim_partition(job, partition) for partition in range(PARTITION_COUNT)]
        fenced_writers = writers[1::3]
        for writer in fenced_writers:
            writer.ownership = replace(writer.ownership, epoch=2)
        first_revision = await read_etcd_revision(cluster)

        outcomes = await asyncio.gather(*(writer.append_batch() for writer in writers), return_exceptions=True)

        assert await read_etcd_revision(cluster) - first_revision < PARTITION_COUNT // 2
        for writer, outcome in zip(writers, outcomes, strict=True):
            if writer in fenced_writers:
                assert isinstance(outcome, FencedError)
                assert f"partition {writer.partition} of" in str(outcome)
            else:
                assert outcome is None
            await writer.check_log()


@run_async
async def test_entries_with_summaries_near_and_above_the_size_of_a_command(tmp_path):
    async with run_stores(tmp_path) as cluster:
        summaries = [os.urandom(int(MAX_VALUE_BYTES * factor)) for factor in (0.6, 0.6, 1.2, 1.2)]
        job = await cluster.submit_job("job", len(summaries))
        writers = [await cluster.claim_partition(job, partition) for partition in range(len(summaries))]

        await asyncio.gather(*(each.append_batch(skipped_tasks=summaries[each.partition]) for each in writers))

        assert [each.skipped_tasks for each in (await cluster.client.get_job("job"))[1]] == summaries
        for writer in writers:
            await writer.check_log()
