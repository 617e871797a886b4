"""Large blobs that spread in pieces."""

import asyncio
import os
from collections import Counter

import pytest
from msgspec.structs import replace

from forerun.blobs.pieces import ReadPiece
from forerun.blobs.protocol import CHUNK_BYTES, ReadChunk
from forerun.blobs.streams import pool
from forerun.job.format.spec import SyntheticSpec
from forerun.messages.worker import ErrorKind, PartitionKey
from forerun.net.rpc import PeerUnreachableError, RpcClient
from forerun.worker.request import ExecutionError
from forerun.worker.transfer import downloads, swarm
from tests.unit.executor.harness import JOB_KEY, SYSTEM_TREES, create_command, create_request

PIECE_COUNT = 13
SIZE = (PIECE_COUNT - 1) * CHUNK_BYTES + 12345


class Network:
    """Counts the pieces from each address, and passes each through the coroutine function `intercept`."""

    def __init__(self):
        self.sent_counts = Counter()
        self.intercept = None


@pytest.fixture
def network(monkeypatch):
    network, call = Network(), RpcClient.call

    async def call_and_intercept(client, request, *arguments):
        reply = await call(client, request, *arguments)
        if isinstance(request, ReadPiece) and network.intercept:
            await network.intercept(client.address, request, reply)
        network.sent_counts[client.address] += isinstance(request, ReadPiece | ReadChunk)
        return reply

    monkeypatch.setattr(RpcClient, "call", call_and_intercept)
    return network


@pytest.fixture
def output(peer):
    return peer.run(create_request(SyntheticSpec("reference", output_bytes=SIZE))).output


def start_download(harness, worker, output):
    request = create_request(SyntheticSpec("unused"), [output])
    return harness.start_task(worker.executor.replicate_outputs(request.partition_key, request.input_tasks, [output]))


def wait_for_tasks(harness, *tasks):
    harness.wait_until(lambda: all(task.done() for task in tasks))
    return [task.result() for task in tasks]


def is_intact(worker, peer, output):
    return worker.read_file(output.files[0]) == peer.read_file(output.files[0])


@pytest.mark.parametrize("size", [SIZE, 2 * CHUNK_BYTES])
def test_stored_file_reaches_most_workers_from_their_peers(harness, network, monkeypatch, size):
    monkeypatch.setattr(swarm, "PEER_STALL_TIMEOUT_S", 60)
    monkeypatch.setattr(swarm, "CLAIM_TIMEOUT_S", 60)
    monkeypatch.setattr("forerun.blobs.pieces._DIRECT_EXPIRY_S", 60)
    monkeypatch.setattr("forerun.blobs.pieces.MAX_DIRECT_DOWNLOADERS", 4)
    file = harness.store_file("reference", data := os.urandom(size))
    workers = [harness.start_worker(disk_mb=None) for _ in range(10)]
    for worker in workers:  # Ten concurrent checks of the host's copy would contend for this process's GIL.
        assert not worker.hold_trees(SYSTEM_TREES).errors
    requests = (worker.executor.run_request(create_command("touch out", files=[file])) for worker in workers)
    wait_for_tasks(harness, *map(harness.start_task, requests))
    assert all(worker.get_blob_path(file.digest).read_bytes() == data for worker in workers)
    assert {worker.executor.take_transferred_bytes(PartitionKey(JOB_KEY, 0)) for worker in workers} == {size}
    assert network.sent_counts[harness.config.stores[0].address] <= 4 * -(-size // CHUNK_BYTES)


@pytest.fixture
def stream_every_blob(monkeypatch):
    monkeypatch.setattr(pool, "MIN_STREAMED_BYTES", 0)
    monkeypatch.setattr(pool, "SEGMENT_TIMEOUT_S", 60)
    monkeypatch.setattr(swarm, "CLAIM_TIMEOUT_S", 60)


def test_two_downloaders_use_streams_and_a_third_uses_pieces(harness, peer, output, network, stream_every_blob):
    workers = [harness.start_worker() for _ in range(3)]
    wait_for_tasks(harness, *(start_download(harness, worker, output) for worker in workers[:2]))
    assert network.sent_counts.total() == 0
    wait_for_tasks(harness, start_download(harness, workers[2], output))
    assert network.sent_counts.total() == PIECE_COUNT
    assert all(is_intact(worker, peer, output) for worker in workers)
    assert {worker.executor.take_transferred_bytes(PartitionKey(JOB_KEY, 0)) for worker in workers} == {SIZE}


@pytest.mark.parametrize("damage", ["corrupt", "truncated"])
def test_streamed_download_survives_a_damaged_source(harness, worker, peer, output, stream_every_blob, damage):
    wait_for_tasks(harness, start_download(harness, faulty := harness.start_worker(), output))
    path = faulty.get_blob_path(output.files[0].digest)
    path.write_bytes(bytes(SIZE if damage == "corrupt" else SIZE // 2))
    sources = [peer.address, faulty.address]
    wait_for_tasks(harness, start_download(harness, worker, replace(output, sources=sources)))
    assert is_intact(worker, peer, output)


def test_partial_holder_serves_its_pieces(harness, worker, peer, output, network):
    is_resumed = asyncio.Event()

    async def pause_source(address, *_):
        if address == peer.address and network.sent_counts[address] >= 5:
            await is_resumed.wait()

    network.intercept = pause_source
    first = start_download(harness, worker, output)
    harness.wait_until(lambda: network.sent_counts[peer.address] == 5)
    second = start_download(harness, other := harness.start_worker(), output)
    harness.wait_until(lambda: network.sent_counts[worker.address] > 0)
    assert not first.done()
    harness.call(is_resumed.set)
    wait_for_tasks(harness, first, second)
    assert is_intact(other, peer, output)


def test_slow_source_is_not_asked_for_the_pieces_of_a_fast_one(harness, worker, peer, network, monkeypatch):
    monkeypatch.setattr(swarm, "CLAIM_TIMEOUT_S", 60)
    output = peer.run(create_request(SyntheticSpec("reference", output_bytes=40 * CHUNK_BYTES))).output
    wait_for_tasks(harness, start_download(harness, slow := harness.start_worker(), output))
    remove_claim = swarm.SwarmDownload._remove_claim

    def set_duration(download, key, holder, _):
        remove_claim(download, key, holder, 1.0 if holder.address == slow.address else 0.1)

    async def wait_for_fast_piece(address, *_):
        while address == slow.address and not network.sent_counts[peer.address]:
            await asyncio.sleep(0.01)

    monkeypatch.setattr(swarm.SwarmDownload, "_remove_claim", set_duration)
    network.sent_counts.clear()
    network.intercept = wait_for_fast_piece
    wait_for_tasks(harness, start_download(harness, worker, replace(output, sources=[slow.address, peer.address])))
    assert network.sent_counts[slow.address] <= 3
    assert is_intact(worker, peer, output)


def test_corrupt_piece_is_attributed_and_fetched_again_alone(harness, worker, peer, output, network, caplog):
    wait_for_tasks(harness, start_download(harness, faulty := harness.start_worker(), output))
    corrupt_pieces, is_corrupted = [], asyncio.Event()

    async def corrupt_one_piece(address, _, piece):
        if address == faulty.address and not corrupt_pieces:
            piece.data = memoryview(bytes(len(piece.data)))
            corrupt_pieces.append(piece)
            is_corrupted.set()
        await is_corrupted.wait()

    network.intercept = corrupt_one_piece
    wait_for_tasks(harness, start_download(harness, worker, output))
    (piece,) = corrupt_pieces
    assert is_intact(worker, peer, output)
    expected = f"piece {piece.index} of blob {output.files[0].digest.hex()} from {faulty.address} is corrupt"
    assert caplog.messages == [f"{expected} (corrupt_count=1)"]
    assert worker.executor.take_transferred_bytes(PartitionKey(JOB_KEY, 0)) == SIZE + len(piece.data)


@pytest.mark.parametrize("size", [SIZE, SIZE - CHUNK_BYTES], ids=["corrupt", "truncated"])
def test_damaged_source_is_replaced_by_another_or_else_reported(harness, worker, peer, output, size):
    wait_for_tasks(harness, start_download(harness, worker, output))
    peer.get_blob_path(output.files[0].digest).write_bytes(bytes(size))
    other = harness.start_worker()
    wait_for_tasks(harness, start_download(harness, other, replace(output, sources=[peer.address, worker.address])))
    assert is_intact(other, worker, output)
    for holder in (worker, other):
        holder.get_blob_path(output.files[0].digest).write_bytes(bytes(size))
    with pytest.raises(ExecutionError) as caught:
        wait_for_tasks(
            harness, start_download(harness, harness.start_worker(), replace(output, sources=[other.address]))
        )
    assert caught.value.kind == ErrorKind.INPUT_UNAVAILABLE
    harness.wait_until(lambda: not other.get_blob_path(output.files[0].digest).exists())


@pytest.mark.parametrize("fault", ["fails", "hangs"])
def test_busy_source_is_used_when_the_peers_supply_nothing(harness, worker, peer, output, network, monkeypatch, fault):
    wait_for_tasks(harness, start_download(harness, harness.start_worker(), output))
    monkeypatch.setattr("forerun.blobs.pieces.MAX_DIRECT_DOWNLOADERS", 0)
    monkeypatch.setattr(swarm, "CLAIM_TIMEOUT_S", 0.1)
    monkeypatch.setattr(swarm, "PEER_STALL_TIMEOUT_S", 0.1)

    async def block_peers(address, *_):
        if address != peer.address:
            await asyncio.sleep(600 if fault == "hangs" else 0)
            raise PeerUnreachableError("refused")

    network.intercept = block_peers
    wait_for_tasks(harness, start_download(harness, worker, output))
    assert is_intact(worker, peer, output)


@pytest.mark.parametrize("is_requested_again", [True, False])
def test_cancelled_download_is_resumed_or_deleted(harness, worker, output, network, monkeypatch, is_requested_again):
    monkeypatch.setattr(downloads, "ABANDON_DELAY_S", 60 if is_requested_again else 0)
    monkeypatch.setattr(swarm, "CLAIM_TIMEOUT_S", 60)
    is_resumed = asyncio.Event()

    async def pause_source(*_):
        if network.sent_counts.total() >= 5:
            await is_resumed.wait()

    def has_partial_file():
        return any(name.startswith("pieces-") for name in worker.list_files())

    network.intercept = pause_source
    task = start_download(harness, worker, output)
    harness.wait_until(has_partial_file)
    task.cancel()
    harness.wait_until(task.cancelled)
    if is_requested_again:
        task = start_download(harness, worker, output)
        harness.call(is_resumed.set)
        wait_for_tasks(harness, task)
        assert network.sent_counts.total() == PIECE_COUNT
    harness.wait_until(lambda: not has_partial_file())
    assert worker.get_blob_path(output.files[0].digest).exists() == is_requested_again


@pytest.mark.parametrize("supplied_count", [0, 4])
def test_downloads_whose_sources_are_each_other_end(harness, worker, peer, output, network, supplied_count):
    """The only complete holder fails after supplied_count pieces."""

    async def fail_holder(address, *_):
        if address == peer.address and network.sent_counts[address] >= supplied_count:
            peer.get_blob_path(output.files[0].digest).unlink(missing_ok=True)
            raise PeerUnreachableError("cut off")

    network.intercept = fail_holder
    workers = [worker, harness.start_worker()]
    sources = [each.address for each in workers] + [peer.address] * bool(supplied_count)
    tasks = [start_download(harness, each, replace(output, sources=sources)) for each in workers]

    harness.wait_until(lambda: all(each.done() for each in tasks))

    assert [each.exception().kind for each in tasks] == [ErrorKind.INPUT_UNAVAILABLE] * 2
