"""A failed operation frees its buffers without the cycle collector, which workers and schedulers run rarely."""

import asyncio
import gc
import tracemalloc
from contextlib import closing, suppress

import pytest

from forerun.blobs.client import BlobClient
from forerun.blobs.protocol import CHUNK_BYTES, WriteBlobs
from forerun.blocking import run_blocking
from forerun.concurrency import run_until_all, run_until_first
from forerun.errors import BlobUnavailableError, ClusterUnavailableError, ForerunError
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.sink.pool import StorePool
from tests.harness.config import create_config


def raise_error(data, error_type=ClusterUnavailableError):
    raise error_type(f"refused {len(data)} bytes")


async def fail_later(data, error_type=ClusterUnavailableError):
    await asyncio.sleep(0)
    raise_error(data, error_type)


async def fail_on_stores(data, names, error_type=ClusterUnavailableError, method=StorePool.run_on_all):
    async def write_data(link):
        await (fail_later(data, error_type) if link.name in names else asyncio.sleep(0.001))

    config = create_config(dict.fromkeys("abc", ""))
    with closing(StorePool(config)) as pool:
        await method(pool, write_data)


async def fail_on_server(data, client, address):
    await client.call_server(address, WriteBlobs("0" * 32, {bytes(32): data}))


OPERATIONS = {
    "thread": lambda data, *_: run_blocking(raise_error, data),
    "first task": lambda data, *_: run_until_first(fail_later(data), asyncio.sleep(60)),
    "all tasks": lambda data, *_: run_until_all(fail_later(data), asyncio.sleep(60)),
    "one store": lambda data, *_: fail_on_stores(data, "a"),
    "two stores": lambda data, *_: fail_on_stores(data, "ab"),
    "missing blob": lambda data, *_: fail_on_stores(data, "abc", BlobUnavailableError, StorePool.run_on_majority),
    "any store": lambda data, *_: fail_on_stores(data, "abc", BlobUnavailableError, StorePool.run_on_any),
    "server": fail_on_server,
}


@pytest.mark.parametrize("name", OPERATIONS)
async def test_failure_leaves_no_buffer_to_the_cycle_collector(network, name):
    server = network.add_resource(RpcServer())
    server.register(WriteBlobs, lambda request: fail_later(request.blobs[bytes(32)]), [Role.CLIENT])
    address = network.start_listener(server.get_acceptors())[1]
    client = network.add_resource(BlobClient(network.credentials[Role.CLIENT], Role.STORE))
    gc.collect()
    gc.disable()
    tracemalloc.start()
    try:
        for _ in range(10):
            with suppress(ForerunError):
                await asyncio.create_task(OPERATIONS[name](bytes(CHUNK_BYTES), client, address))
        used_bytes = tracemalloc.get_traced_memory()[0]
        gc.collect()
        assert used_bytes - tracemalloc.get_traced_memory()[0] < CHUNK_BYTES
    finally:
        tracemalloc.stop()
        gc.enable()
