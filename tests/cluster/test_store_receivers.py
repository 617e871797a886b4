"""Large files reach a majority of stores through upload streams, and by RPC when a stream fails."""

import asyncio
import os
import signal
from contextlib import closing
from hashlib import sha256

import psutil
import pytest

from forerun.errors import ClusterUnavailableError
from forerun.net.tls import Role
from forerun.sink import uploads
from forerun.sink.blob_protocol import InstallReceivedBlob, OpenReceiver
from forerun.sink.pool import StorePool
from forerun.sink.upload_chains import UploadChains
from forerun.sink.upload_stream import FILE_HEADER, STREAM_BLOCK_BYTES, TOKEN_BYTES, UploadStream
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores
from tests.harness.support import find_paths, read_command_line

BUCKET = "0" * 32


def write_file(directory, size):
    digest = sha256(data := os.urandom(size)).digest()
    (path := directory / digest.hex()).write_bytes(data)
    return digest, path


def list_receivers(cluster, name):
    children = psutil.Process(cluster.processes[name].pid).children()
    return [child for child in children if "forerun.store.receivers.process" in read_command_line(child)]


async def wait_for_cleanup(cluster):
    await wait_until(lambda: not any(list_receivers(cluster, name) for name in cluster.stores))
    await wait_until(lambda: not find_paths(cluster.directory, "data/*/blobs/tmp/*"))


@run_async
async def test_chain_stores_checked_files_on_each_of_its_stores(tmp_path):
    sizes = [
        STREAM_BLOCK_BYTES - 1,
        STREAM_BLOCK_BYTES,
        STREAM_BLOCK_BYTES + 1,
        STREAM_BLOCK_BYTES + 4096,
        5 * STREAM_BLOCK_BYTES,
        9 * STREAM_BLOCK_BYTES + 5000,
    ]
    files = dict(write_file(tmp_path, size) for size in sizes)
    async with run_stores(tmp_path) as cluster:
        config = cluster.get_config(Role.CLIENT)
        with closing(StorePool(config)) as pool, closing(UploadChains(config.credentials)) as chains:
            links = list(pool.links.values())
            await asyncio.gather(*(chains.upload_file(links, BUCKET, *file) for file in files.items()))
            with pytest.raises(ClusterUnavailableError, match="lacks blob 0000"):
                await chains.upload_file(links, BUCKET, bytes(32), write_file(tmp_path, STREAM_BLOCK_BYTES)[1])
            await wait_for_cleanup(cluster)
        assert all(cluster.list_blobs(name) == set(files) for name in cluster.stores)
        assert await cluster.client.blobs.read_blobs(files) == {key: path.read_bytes() for key, path in files.items()}


@run_async
async def test_stream_needs_a_token_and_the_certificate_of_a_client(tmp_path):
    token, digest = os.urandom(TOKEN_BYTES), sha256(b"data").digest()
    async with run_stores(tmp_path) as cluster:

        def send_file(role):
            config = cluster.get_config(role)
            with closing(UploadStream(config.stores[0].address, config.credentials, token)) as stream:
                stream.send_bytes(FILE_HEADER.pack(digest, 4) + b"data")

        with pytest.raises(OSError):
            send_file(Role.CLIENT)
        await cluster.call_store(Role.CLIENT, OpenReceiver(token, None), None)
        installation = cluster.call_store(Role.CLIENT, InstallReceivedBlob(token, BUCKET, digest), None)
        with pytest.raises(ClusterUnavailableError, match=r"role worker may not upload|has ended"):
            await asyncio.gather(installation, asyncio.to_thread(send_file, Role.WORKER))
        await wait_for_cleanup(cluster)
        assert cluster.list_blobs("store-0") == set()


@pytest.mark.parametrize("fault", ["killed receiver", "killed store", "paused store"])
@run_async
async def test_upload_continues_after_a_fault_in_the_middle_of_a_file(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(uploads, "MIN_STREAMED_BYTES", 0)
    send_bytes, size, victims = UploadStream.send_bytes, 16 * STREAM_BLOCK_BYTES, []
    async with run_stores(tmp_path) as cluster:

        def send_with_fault(stream, data):
            if len(data) == STREAM_BLOCK_BYTES and not victims:
                victims.append(name := next(name for name in cluster.stores if list_receivers(cluster, name)))
                if fault == "killed receiver":
                    list_receivers(cluster, name)[0].kill()
                else:
                    cluster.signal_nodes(signal.SIGKILL if fault == "killed store" else signal.SIGSTOP, name)
            send_bytes(stream, data)

        monkeypatch.setattr(UploadStream, "send_bytes", send_with_fault)
        uploader = cluster.client.blobs.create_uploader("job")
        for _ in range(2):
            digest, path = write_file(tmp_path, size)
            await uploader.upload_file(digest, path, size)
        assert victims
        assert sum(digest in cluster.list_blobs(name) for name in cluster.stores) == 2
