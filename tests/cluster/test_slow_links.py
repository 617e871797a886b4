"""A client whose link needs longer than any timeout for the bytes that it has queued."""

import os
from dataclasses import replace
from hashlib import sha256

from msgspec import structs

from forerun.net.tls import Role
from forerun.sink.client import SinkClient
from tests.harness.coroutines import run_async
from tests.harness.slow_link import run_slow_link
from tests.harness.stores import compile_job, run_stores


@run_async
async def test_submission_over_a_slow_link(tmp_path):
    blobs = {sha256(data := os.urandom(2_000_000)).digest(): data for _ in range(4)}
    compiled = compile_job("job")
    async with run_stores(tmp_path) as cluster:
        config = cluster.get_config(Role.CLIENT)
        async with run_slow_link([store.address for store in config.stores], megabits_per_s=10) as addresses:
            stores = [
                structs.replace(store, address=each) for store, each in zip(config.stores, addresses, strict=True)
            ]
            async with SinkClient(structs.replace(config, stores=stores)) as sink:
                await sink.submit_job("job", replace(compiled, blobs=compiled.blobs | blobs), True, 0)
        assert await cluster.client.blobs.read_blobs(blobs) == blobs
