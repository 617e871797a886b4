"""The file descriptors of a store."""

import resource
from contextlib import AsyncExitStack

import psutil

from forerun.messages.checkpoints import Checkpoint, HeldCheckpoints, SyncCheckpoints
from forerun.net.tls import Role
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores, serve_worker_blobs


@run_async
async def test_shortage_of_file_descriptors_is_not_reported_as_damage(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batch()
        pid = cluster.processes["store-2"].pid
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        await wait_until(lambda: "cannot write the records" in str(cluster.read_log("store-2")))
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

        await writer.append_batch()
        await cluster.wait_until_ready()

        assert "damage" not in (await cluster.get_statuses())["store-2"].detail
        await writer.check_log()


@run_async
async def test_store_keeps_its_connections_to_the_sources_of_checkpoints(tmp_path):
    async with run_stores(tmp_path) as cluster, AsyncExitStack() as stack:
        job, checkpoints = await cluster.submit_job("job"), []
        for task in range(48):
            sources, (digest,) = await stack.enter_async_context(serve_worker_blobs(cluster, [b"%03d" % task]))
            checkpoints.append(Checkpoint(task, {digest: 3}, sources))

        await cluster.call_store(Role.SCHEDULER, SyncCheckpoints(job.key, checkpoints, []), HeldCheckpoints)

        connections = psutil.Process(cluster.processes["store-0"].pid).net_connections()
        addresses = {f"{each.raddr.ip}:{each.raddr.port}" for each in connections if each.raddr}
        assert addresses >= {each.sources[0] for each in checkpoints}
