"""Drops of checkpoints from a replaced owner, on real stores."""

from array import array

from forerun.messages.checkpoints import Checkpoint, CheckpointOwner, SyncCheckpoints
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores, serve_worker_blobs


@run_async
async def test_only_the_present_owner_drops_checkpoints_also_after_a_restart_of_the_store(tmp_path):
    async with run_stores(tmp_path) as cluster:
        job = await cluster.submit_job("job")
        first = (await cluster.claim_partition(job)).ownership
        second = await cluster.scheduler.claim_partition(job, 0, first, "successor", 1)
        generation = await cluster.client.read_generation()

        async def sync_checkpoints(epoch, added=(), dropped=(), generation=generation):
            request = SyncCheckpoints(job.key, list(added), list(dropped), CheckpointOwner(generation, 0, epoch))
            return list(array("q", (await cluster.scheduler.blobs.sync_checkpoints("store-0", request)).attempt_ids))

        async with serve_worker_blobs(cluster, [b"output"]) as (sources, digests):
            checkpoint = Checkpoint(7, dict.fromkeys(digests, 6), sources)
            await wait_until(lambda: sync_checkpoints(second.epoch, [checkpoint]))
        assert await sync_checkpoints(first.epoch, dropped=[7]) == [7]
        await cluster.restart_stores("store-0")
        assert await sync_checkpoints(first.epoch, dropped=[7]) == [7]
        assert await sync_checkpoints(second.epoch + 1, dropped=[7], generation=generation + 1) == [7]
        assert await sync_checkpoints(second.epoch, dropped=[7]) == []
