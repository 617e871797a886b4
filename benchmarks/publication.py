"""Measures how fast three stores pull results of 64 KiB from 600 sources: python -m benchmarks.publication"""

import asyncio
import multiprocessing
import os
import random
import tempfile
import time
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace

import uvloop

from forerun.blobs.server import register_blob_handlers
from forerun.net.listener import Listener
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from tests.harness.stores import run_stores

BLOB_COUNT, BLOB_BYTES = 16_384, 64 << 10
PROCESS_COUNT, SOURCES_PER_PROCESS, SCHEDULER_COUNT = 8, 75, 16


async def serve_blobs(credentials, blobs, address_queue):
    server = RpcServer()
    source = SimpleNamespace(read_cached_entries=lambda digests, size: [*map(blobs.get, digests[: size // BLOB_BYTES])])
    register_blob_handlers(server, source, [Role.STORE], source)
    listeners = [Listener("127.0.0.1:0", credentials, server.get_acceptors()) for _ in range(SOURCES_PER_PROCESS)]
    address_queue.put([f"127.0.0.1:{listener.port}" for listener in listeners])
    await asyncio.Event().wait()


async def measure_publication(directory):
    suffix = os.urandom(BLOB_BYTES - 8)
    blobs = {sha256(data := index.to_bytes(8) + suffix).digest(): data for index in range(2 * BLOB_COUNT)}
    async with run_stores(directory) as cluster:
        context, credentials = multiprocessing.get_context("fork"), cluster.get_config(Role.WORKER).credentials
        queue = context.Queue()
        for _ in range(PROCESS_COUNT):
            context.Process(target=lambda: uvloop.run(serve_blobs(credentials, blobs, queue)), daemon=True).start()
        addresses = [address for _ in range(PROCESS_COUNT) for address in queue.get()]
        items = [(digest, (BLOB_BYTES, random.sample(addresses, 2))) for digest in blobs]
        sinks = [cluster.connect(Role.SCHEDULER).blobs for _ in range(SCHEDULER_COUNT)]
        job = await cluster.submit_job("job")
        for name, half in (("new connections", items[:BLOB_COUNT]), ("open connections", items[BLOB_COUNT:])):
            started_at = time.monotonic()
            calls = (sink.copy_to_sink(job, dict(half[index::SCHEDULER_COUNT])) for index, sink in enumerate(sinks))
            assert not any(await asyncio.gather(*calls))
            print(f"{name}: {BLOB_COUNT / (time.monotonic() - started_at):.0f} blobs/s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        uvloop.run(measure_publication(Path(directory_name)))
