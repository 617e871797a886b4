"""Reads of blobs while the stores restart."""

import asyncio

import pytest

from forerun.errors import ClusterUnavailableError
from forerun.net.tls import Role
from tests.cluster.test_store_disks import finish_job
from tests.harness.coroutines import run_async
from tests.harness.stores import run_stores


@run_async
async def test_blob_reads_wait_for_a_majority_until_the_outage_timeout(tmp_path):
    async with run_stores(tmp_path) as cluster:
        (digest, content), _ = (await finish_job(cluster))[1].items()
        await cluster.kill_stores(*cluster.stores)
        client, path = cluster.client, tmp_path / "download"
        reads = asyncio.gather(client.read_blob(digest), client.blobs.download_blobs({path: digest}))

        with pytest.raises(ClusterUnavailableError):
            await cluster.connect(Role.CLIENT, outage_timeout_s=0.5).blobs.download_blobs({path: digest})
        cluster.start_nodes(*cluster.stores)

        assert (await reads)[0] == path.read_bytes() == content
