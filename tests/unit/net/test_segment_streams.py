"""Large blobs that a thread sends and a child process decrypts."""

import asyncio
import itertools
import os
import signal
import threading
from types import SimpleNamespace

import psutil
import pytest

from forerun.blobs.directory import BlobDirectory
from forerun.blobs.protocol import CHUNK_BYTES, SEGMENT_BYTES, ReadChunk
from forerun.blobs.server import register_blob_handlers
from forerun.blobs.streams import pool, server
from forerun.blobs.streams.pool import DecryptorPool
from forerun.blobs.streams.protocol import SEGMENT_MARKER
from forerun.blobs.streams.server import SegmentServer
from forerun.net.listener import Listener
from forerun.net.rpc import RpcClient, RpcServer
from forerun.net.tls import Role
from tests.harness.blob_files import write_blob
from tests.harness.coroutines import wait_until
from tests.harness.support import read_command_line
from tests.unit.net.test_blobs import corrupt_blob, create_blob, create_client, list_files

SIZE = 3 * SEGMENT_BYTES + CHUNK_BYTES + 7


@pytest.fixture(autouse=True)
def stream_every_blob(monkeypatch):
    monkeypatch.setattr(pool, "MIN_STREAMED_BYTES", 0)
    monkeypatch.setattr(pool, "SEGMENT_TIMEOUT_S", 60)


@pytest.fixture
def rpc_offsets(monkeypatch):
    """The offsets of the chunks that were requested over RPC."""
    offsets, call = [], RpcClient.call

    def record_and_call(client, request, *arguments):
        offsets.extend([request.offset] if isinstance(request, ReadChunk) else [])
        return call(client, request, *arguments)

    monkeypatch.setattr(RpcClient, "call", record_and_call)
    return offsets


async def start_source(network, root, data, role=Role.STORE):
    """Replace find_path of the result to affect only the streams."""
    directory, rpc_server, credentials = BlobDirectory(root), network.add_resource(RpcServer()), network.credentials
    source = SimpleNamespace(directory=directory, find_path=directory.get_path)
    source.digest = await write_blob(directory, data)
    register_blob_handlers(rpc_server, directory, [Role.CLIENT])
    source.server = SegmentServer(lambda digest: source.find_path(digest), credentials[role], [Role.CLIENT])
    raw_acceptors = {SEGMENT_MARKER: source.server.accept_stream}
    source.listener = Listener("127.0.0.1:0", credentials[role], rpc_server.get_acceptors(), raw_acceptors)
    source.address = f"127.0.0.1:{network.add_resource(source.listener).port}"
    return source


async def read_blob(client, *sources):
    return (await client.read_blobs([sources[0].digest], [each.address for each in sources]))[sources[0].digest]


def list_decryptors():
    children = psutil.Process().children()
    return [each for each in children if "forerun.blobs.streams.process" in read_command_line(each)]


async def test_concurrent_blobs_arrive_through_a_bounded_number_of_processes(network, tmp_path, rpc_offsets):
    source, client = await start_source(network, tmp_path / "source", b""), create_client(network)
    blobs = dict(map(create_blob, [CHUNK_BYTES + 1, SEGMENT_BYTES, SEGMENT_BYTES + 1, *range(SIZE, SIZE + 8)]))
    await source.directory.write_blobs(blobs)
    target = BlobDirectory(tmp_path / "target")
    await asyncio.gather(*(client.copy_blobs([digest], [source.address], target) for digest in blobs))
    assert all(target.get_path(digest).read_bytes() == data for digest, data in blobs.items())
    assert rpc_offsets == []
    assert 0 < len(list_decryptors()) <= pool.MAX_DECRYPTORS
    client.close()
    await wait_until(lambda: not list_decryptors())


async def test_client_with_few_bytes_starts_no_process(network, tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "MIN_STREAMED_BYTES", SIZE + 1)
    source, client = await start_source(network, tmp_path, data := create_blob(SIZE)[1]), create_client(network)
    assert (await read_blob(client, source) == data, list_decryptors()) == (True, [])
    assert await read_blob(client, source) == data
    assert list_decryptors()


async def test_idle_processes_exit_and_closed_streams_are_opened_again(network, tmp_path, rpc_offsets, monkeypatch):
    monkeypatch.setattr(server, "STREAM_TIMEOUT_S", 2)
    source, client = await start_source(network, tmp_path, data := create_blob(SIZE)[1]), create_client(network)
    assert await read_blob(client, source) == data
    await wait_until(lambda: not source.server.streams)
    monkeypatch.setattr(server, "STREAM_TIMEOUT_S", 60)
    monkeypatch.setattr(pool, "IDLE_TIMEOUT_S", 0)
    for _ in range(2):
        assert await read_blob(client, source) == data
        await wait_until(lambda: not list_decryptors())
    assert rpc_offsets == []


async def test_corrupt_source_is_reported_and_the_next_one_is_used(network, tmp_path):
    data = create_blob(SIZE)[1]
    corrupt, intact = [await start_source(network, tmp_path / name, data) for name in ("corrupt", "intact")]
    corrupt_blob(corrupt.directory, corrupt.digest)
    assert await read_blob(create_client(network), corrupt, intact) == data
    await wait_until(lambda: list_files(corrupt.directory.root) == [])


@pytest.mark.parametrize("fault", ["missing", "short", "hanging", "killed", "stopped"])
async def test_blob_continues_over_rpc_where_its_stream_failed(network, tmp_path, rpc_offsets, monkeypatch, fault):
    monkeypatch.setattr(pool, "MAX_DECRYPTORS", 1)
    source, client = await start_source(network, tmp_path, data := create_blob(SIZE)[1]), create_client(network)
    resumed, segment_indices = threading.Event(), itertools.count()
    (tmp_path / "short").write_bytes(bytes(2 * SEGMENT_BYTES + CHUNK_BYTES + 1))

    def find_path(digest):
        if (index := next(segment_indices)) == 1 and fault in ("hanging", "stopped"):
            monkeypatch.setattr(pool, "SEGMENT_TIMEOUT_S", 1)  # It applies from the next segment on.
        if index >= 2:
            if fault in ("missing", "short"):
                return tmp_path / fault
            if fault != "hanging":
                os.kill(list_decryptors()[0].pid, signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
            resumed.wait()
        return source.directory.get_path(digest)

    source.find_path = find_path
    try:
        assert await read_blob(client, source) == data
    finally:
        resumed.set()
    assert rpc_offsets == list(range(2 * SEGMENT_BYTES, SIZE, CHUNK_BYTES))
    assert await read_blob(client, source) == data
    assert list_decryptors() == []  # The source is not tried again at once.


@pytest.mark.parametrize(("client_role", "server_role"), [(Role.WORKER, Role.STORE), (Role.CLIENT, Role.WORKER)])
async def test_stream_needs_the_expected_role_on_both_sides(network, tmp_path, client_role, server_role):
    source = await start_source(network, tmp_path, create_blob(SIZE)[1], server_role)
    requested_digests = []
    source.find_path = requested_digests.append
    decryptors = network.add_resource(DecryptorPool(network.credentials[client_role], Role.STORE))
    assert [each async for each in decryptors.iterate_segments(source.address, source.digest, SIZE)] == []
    assert requested_digests == []


async def test_buffer_of_a_cancelled_fetch_is_not_lent_while_it_is_written(network, tmp_path):
    slow = await start_source(network, tmp_path / "slow", bytes(SEGMENT_BYTES))
    fast = await start_source(network, tmp_path / "fast", data := create_blob(SEGMENT_BYTES)[1])
    decryptors = network.add_resource(DecryptorPool(network.credentials[Role.CLIENT], Role.STORE))
    requested, resumed = threading.Event(), threading.Event()
    slow.find_path = lambda digest: requested.set() or (resumed.wait() and slow.directory.get_path(digest))
    with decryptors.start_fetch(slow.address, slow.digest, 0, SEGMENT_BYTES) as abandoned:
        await wait_until(requested.is_set)
    with decryptors.start_fetch(fast.address, fast.digest, 0, SEGMENT_BYTES) as fetch:
        segment = await fetch
        resumed.set()
        await abandoned
        assert segment == data


async def test_server_with_too_many_streams_leaves_the_rest_to_rpc(network, tmp_path, rpc_offsets, monkeypatch):
    monkeypatch.setattr(server, "MAX_STREAMS", 0)
    source = await start_source(network, tmp_path, data := create_blob(SIZE)[1])
    assert await read_blob(create_client(network), source) == data
    assert rpc_offsets == list(range(0, SIZE, CHUNK_BYTES))
