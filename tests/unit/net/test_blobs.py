import asyncio
import errno
import gc
import os
import random
import threading
import time
import tracemalloc
from contextlib import nullcontext, suppress
from hashlib import sha256

import pytest

from forerun.blobs.client import BlobClient
from forerun.blobs.directory import BlobDirectory
from forerun.blobs.files import DigestMismatchError, DiskFullError, PartialFile
from forerun.blobs.protocol import CHUNK_BYTES, MAX_BATCH_BLOBS, SLOW_READ_S, ProbeServer, ReadBlobs, ReadChunk
from forerun.blobs.reads import list_hanging_paths
from forerun.blobs.server import register_blob_handlers
from forerun.blobs.uploads import register_upload_handlers
from forerun.errors import AccessDeniedError, BlobUnavailableError
from forerun.net.rpc import MAX_BULK_REPLIES, PeerUnreachableError, RpcServer
from forerun.net.tls import Role
from tests.harness.blob_files import make_reads_fail_temporarily, make_reads_hang, write_blob
from tests.harness.coroutines import wait_until
from tests.harness.slow_link import run_slow_link
from tests.harness.support import find_paths

BUCKET = "0" * 32
LARGE_BYTES = 5 * CHUNK_BYTES + 7
with_both_sizes = pytest.mark.parametrize("size", [100, LARGE_BYTES])


def create_blob(size):
    data = random.Random(size).randbytes(size)
    return sha256(data).digest(), data


def create_client(network, role=Role.CLIENT, stall_timeout_s=60):
    return network.add_resource(BlobClient(network.credentials[role], Role.STORE, stall_timeout_s))


def start_server(network, root):
    directory = BlobDirectory(root)
    server = network.add_resource(RpcServer())
    register_blob_handlers(server, directory, [Role.CLIENT, Role.WORKER])
    register_upload_handlers(
        server, directory.temporary_directory, lambda bucket: nullcontext(directory), [Role.CLIENT]
    )
    return directory, network.start_listener(server.get_acceptors())[1]


def start_mock_server(network, handlers):
    """Start a server that claims to have one blob of LARGE_BYTES, and return its address."""
    server = network.add_resource(RpcServer())
    defaults = {ReadBlobs: lambda request: [LARGE_BYTES], ProbeServer: lambda request: None}
    for request_type, handler in (defaults | handlers).items():
        server.register(request_type, handler, list(Role))
    return network.start_listener(server.get_acceptors())[1]


def list_files(root):
    return [path for path in find_paths(root, "**") if path.is_file()]


def corrupt_blob(directory, digest):
    data = bytearray(directory.get_path(digest).read_bytes())
    data[-1] ^= 1
    directory.get_path(digest).write_bytes(data)


async def test_blobs_of_every_size_survive_upload_and_fetch(network, tmp_path):
    _, address = start_server(network, tmp_path / "source")
    client = create_client(network)
    boundary_blobs = dict(map(create_blob, [0, CHUNK_BYTES, CHUNK_BYTES + 1, 2 * CHUNK_BYTES, LARGE_BYTES]))
    blobs = boundary_blobs | dict(map(create_blob, range(MAX_BATCH_BLOBS + 10)))
    await client.upload_blobs(address, BUCKET, blobs)
    assert await client.read_blobs(blobs, [address]) == blobs
    target = BlobDirectory(tmp_path / "target")
    await client.copy_blobs(blobs, [address], target)
    assert {digest: target.get_path(digest).read_bytes() for digest in target.list_digests()} == blobs

    _, second_address = start_server(network, tmp_path / "second")
    await client.upload_blobs(second_address, BUCKET, {digest: target.get_path(digest) for digest in boundary_blobs})
    paths = {digest: [tmp_path / f"{digest.hex()}-{index}" for index in range(2)] for digest in boundary_blobs}
    await client.download_blobs(paths, [second_address])
    for digest, data in boundary_blobs.items():
        assert [path.read_bytes() for path in paths[digest]] == [data, data]


@pytest.mark.parametrize("size", [CHUNK_BYTES, LARGE_BYTES])
async def test_transfer_leaves_no_buffer_to_the_cycle_collector(network, tmp_path, size):
    """Workers and schedulers run it rarely."""
    digest, data = create_blob(size)
    addresses = [start_server(network, tmp_path / name)[1] for name in ("empty", "source")]
    client, target = create_client(network), BlobDirectory(tmp_path / "target")
    gc.disable()
    tracemalloc.start()
    try:
        for _ in range(20):
            await client.upload_blobs(addresses[1], BUCKET, {digest: data})
            await client.read_blobs([digest], addresses)
            with suppress(BlobUnavailableError):
                await client.copy_blobs([digest, bytes(32)], addresses, target)
        used_bytes = tracemalloc.get_traced_memory()[0]
        gc.collect()
        assert used_bytes - tracemalloc.get_traced_memory()[0] < CHUNK_BYTES
    finally:
        tracemalloc.stop()
        gc.enable()


async def test_transfer_whose_frames_take_longer_than_the_stall_timeout_succeeds(network, tmp_path):
    blobs = dict([create_blob(CHUNK_BYTES + 1)])
    client = create_client(network, stall_timeout_s=2)
    async with run_slow_link([start_server(network, tmp_path)[1]], megabits_per_s=3) as addresses:
        await client.upload_blobs(addresses[0], BUCKET, blobs)
        assert await client.read_blobs(blobs, addresses) == blobs


async def test_partial_upload_is_deleted_when_its_client_disconnects(network, tmp_path):
    directory, address = start_server(network, tmp_path)
    async with run_slow_link([address], megabits_per_s=40) as addresses:
        upload = asyncio.create_task(
            create_client(network).upload_blobs(addresses[0], BUCKET, dict([create_blob(10 * LARGE_BYTES)]))
        )
        await wait_until(lambda: list_files(directory.root))
    with pytest.raises(PeerUnreachableError):
        await upload
    await wait_until(lambda: not list_files(directory.root))


async def test_each_source_supplies_the_blobs_that_it_has(network, tmp_path):
    blobs = dict(map(create_blob, [1, LARGE_BYTES, 3]))
    addresses = []
    for index, data in enumerate(blobs.values()):
        directory, address = start_server(network, tmp_path / str(index))
        await write_blob(directory, data)
        addresses.append(address)
    assert await create_client(network).read_blobs(blobs, addresses) == blobs
    with pytest.raises(BlobUnavailableError, match=create_blob(3)[0].hex()):
        await create_client(network).read_blobs(blobs, addresses[:2])


@with_both_sizes
@pytest.mark.parametrize("method", ["copy_blobs", "read_blobs", "download_blobs"])
async def test_corrupt_copy_is_refused_and_deleted_at_its_source(network, tmp_path, size, method):
    digest, data = create_blob(size)
    source, address = start_server(network, tmp_path / "source")
    await write_blob(source, data)
    corrupt_blob(source, digest)
    target = BlobDirectory(tmp_path / "target")
    arguments = {
        "copy_blobs": ([digest], [address], target),
        "read_blobs": ([digest], [address]),
        "download_blobs": ({digest: [target.root / "download"]}, [address]),
    }
    with pytest.raises(BlobUnavailableError, match=f"{address}: corrupt"):
        await getattr(create_client(network), method)(*arguments[method])
    assert list_files(target.root) == []
    async with asyncio.timeout(60):
        while source.get_path(digest).exists():
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("request_type", [ReadBlobs, ReadChunk])
async def test_stalled_source_is_abandoned_and_then_tried_last(network, tmp_path, request_type):
    stalled_requests = []

    async def stall_request(request):
        stalled_requests.append(request)
        await asyncio.Event().wait()

    digest, data = create_blob(LARGE_BYTES)
    stalled_address = start_mock_server(network, {request_type: stall_request, ProbeServer: stall_request})
    healthy, healthy_address = start_server(network, tmp_path / "healthy")
    await write_blob(healthy, data)
    client = create_client(network, stall_timeout_s=3)
    assert await client.read_blobs([digest], [stalled_address, healthy_address]) == {digest: data}
    assert stalled_requests
    stalled_requests.clear()
    assert await client.read_blobs([digest], [stalled_address, healthy_address]) == {digest: data}
    assert stalled_requests == []


async def test_busy_source_may_take_longer_than_the_stall_timeout(network):
    digest, data = create_blob(100)
    address = start_mock_server(network, {ReadBlobs: lambda request: asyncio.sleep(3.5, [data])})
    assert await create_client(network, stall_timeout_s=3).read_blobs([digest], [address]) == {digest: data}


async def test_cancelled_fetch_leaves_no_file(network, tmp_path):
    last_chunk_requested = asyncio.Event()

    async def read_chunk(request):
        if request.offset + CHUNK_BYTES > LARGE_BYTES:
            last_chunk_requested.set()
            await asyncio.Event().wait()
        return data[request.offset : request.offset + CHUNK_BYTES]

    digest, data = create_blob(LARGE_BYTES)
    address = start_mock_server(network, {ReadChunk: read_chunk})
    target = BlobDirectory(tmp_path / "target")
    fetch = asyncio.create_task(create_client(network).copy_blobs([digest], [address], target))
    await last_chunk_requested.wait()
    await wait_until(lambda: len(list_files(target.root)) == 1)
    fetch.cancel()
    await asyncio.wait([fetch])
    assert list_files(target.root) == []


@with_both_sizes
async def test_upload_under_another_digest_is_refused(network, tmp_path, size):
    directory, address = start_server(network, tmp_path)
    with pytest.raises(DigestMismatchError):
        await create_client(network).upload_blobs(address, BUCKET, {bytes(32): create_blob(size)[1]})
    assert list_files(directory.root) == []


@with_both_sizes
async def test_roles_limit_reads_and_writes(network, tmp_path, size):
    digest, data = create_blob(size)
    directory, address = start_server(network, tmp_path)
    with pytest.raises(AccessDeniedError):
        await create_client(network, Role.WORKER).upload_blobs(address, BUCKET, {digest: data})
    assert list_files(directory.root) == []
    await write_blob(directory, data)
    with pytest.raises(AccessDeniedError):
        await create_client(network, Role.SCHEDULER).read_blobs([digest], [address])


@with_both_sizes
async def test_full_disk_is_distinct_from_a_missing_blob(network, tmp_path, monkeypatch, size):
    def append_part_of_chunk(file, chunk):
        file.path.write_bytes(chunk[:10])
        raise OSError(errno.ENOSPC, "No space left on device")

    source, address = start_server(network, tmp_path / "source")
    digest = await write_blob(source, create_blob(size)[1])
    target = BlobDirectory(tmp_path / "target")
    monkeypatch.setattr(PartialFile, "append_chunk", append_part_of_chunk)
    with pytest.raises(DiskFullError):
        await create_client(network).copy_blobs([digest], [address], target)
    assert list_files(target.root) == []
    with pytest.raises(DiskFullError):
        await create_client(network).upload_blobs(address, BUCKET, dict([create_blob(50)]))


async def test_fetch_replaces_a_corrupt_local_copy(network, tmp_path):
    digest, data = create_blob(100)
    source, address = start_server(network, tmp_path / "source")
    target = BlobDirectory(tmp_path / "target")
    await asyncio.gather(write_blob(source, data), write_blob(target, data))
    corrupt_blob(target, digest)
    await create_client(network).copy_blobs([digest], [address], target)
    assert target.get_path(digest).read_bytes() == data


async def test_verification_deletes_a_corrupt_blob(tmp_path):
    directory = BlobDirectory(tmp_path / "blobs")
    digest = await write_blob(directory, b"data")
    corrupt_blob(directory, digest)
    assert not await directory.verify_blob(digest)
    assert list_files(tmp_path) == []


async def test_restart_keeps_blobs_and_removes_partial_files(tmp_path):
    directory = BlobDirectory(tmp_path)
    digest = await write_blob(directory, b"data")
    PartialFile(directory.temporary_directory).append_chunk(b"da")
    assert BlobDirectory(tmp_path).list_digests() == [digest]
    assert list_files(tmp_path) == [directory.get_path(digest)]


@with_both_sizes
async def test_hanging_read_delays_neither_its_reader_nor_other_blobs(network, tmp_path, size):
    (hanging, hanging_address), (healthy, healthy_address) = (start_server(network, tmp_path / name) for name in "ab")
    digest, data = create_blob(size)
    await asyncio.gather(write_blob(hanging, data), write_blob(healthy, data))
    other_digest = await write_blob(hanging, b"other")
    with make_reads_hang(hanging.get_path(digest)):
        async with asyncio.timeout(60):
            for _ in range(3):
                client = create_client(network)
                assert await client.read_blobs([digest], [hanging_address, healthy_address]) == {digest: data}
                assert await client.read_blobs([other_digest], [hanging_address]) == {other_digest: b"other"}
        assert list_hanging_paths(0) == [hanging.get_path(digest)]


async def test_source_that_hangs_outside_a_file_read_is_abandoned(network, tmp_path):
    (hanging, hanging_address), (healthy, healthy_address) = (start_server(network, tmp_path / name) for name in "ab")
    digest = await write_blob(healthy, b"data")
    release = threading.Event()
    hanging.read_entries = lambda digests: release.wait()
    try:
        read = create_client(network).read_blobs([digest], [hanging_address, healthy_address])
        assert await asyncio.wait_for(read, 60) == {digest: b"data"}
    finally:
        release.set()


@pytest.mark.parametrize("other_client_count", [0, MAX_BULK_REPLIES])
async def test_read_does_not_queue_behind_reads_that_wait_for_a_hanging_disk(network, tmp_path, other_client_count):
    (hanging, hanging_address), (healthy, healthy_address) = (start_server(network, tmp_path / name) for name in "ab")
    digest = await write_blob(healthy, b"data")
    release, started_reads, client = threading.Event(), [], create_client(network)
    hanging.read_entries = lambda digests: started_reads.append(digests) or release.wait()
    waiting_clients = [create_client(network) for _ in range(other_client_count)] or [client]
    calls = asyncio.gather(*(each.call_server(hanging_address, ReadBlobs([digest]), bool) for each in waiting_clients))
    try:
        await wait_until(lambda: len(started_reads) == len(waiting_clients))
        read = client.read_blobs([digest], [hanging_address, healthy_address])
        assert await asyncio.wait_for(read, 60) == {digest: b"data"}
    finally:
        release.set()
        await calls


async def test_slow_disk_is_waited_for_if_no_other_source_has_the_blob(network, tmp_path, monkeypatch):
    (slow, slow_address), (_, empty_address) = (start_server(network, tmp_path / name) for name in "ab")
    digest = await write_blob(slow, b"data")
    pread = os.pread
    monkeypatch.setattr(os, "pread", lambda *arguments: time.sleep(1.5 * SLOW_READ_S) or pread(*arguments))
    assert await create_client(network).read_blobs([digest], [slow_address, empty_address]) == {digest: b"data"}


async def test_unreadable_blob_is_kept_and_reported_as_missing(network, tmp_path):
    directory, address = start_server(network, tmp_path)
    digest = await write_blob(directory, b"data")
    with make_reads_fail_temporarily(directory.get_path(digest)):
        assert not await directory.verify_blob(digest)
        with pytest.raises(BlobUnavailableError, match=f"{address}: missing"):
            await create_client(network).read_blobs([digest], [address])


async def test_blob_that_cannot_fit_is_not_streamed(network, tmp_path):
    requests = []
    address = start_mock_server(network, {ReadBlobs: lambda request: [1 << 60], ReadChunk: requests.append})
    with pytest.raises(DiskFullError):
        await create_client(network).copy_blobs([bytes(32)], [address], BlobDirectory(tmp_path))
    assert requests == []
