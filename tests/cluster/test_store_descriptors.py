"""A store that runs out of file descriptors for a while."""

import resource

from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores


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
