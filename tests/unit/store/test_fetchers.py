"""A burst of results reaches a store's disk through real fetcher processes."""

import asyncio
import errno
import fcntl
import os
import signal
from contextlib import ExitStack, asynccontextmanager, closing
from types import SimpleNamespace

import psutil
import pytest

from forerun.blobs.protocol import CHUNK_BYTES, ProbeServer, ReadBlobs, ReadChunk, VerifyBlob
from forerun.cluster.certificates import create_authority, issue_credentials
from forerun.net.listener import Listener
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.store.disk.write_queue import DiskError
from forerun.store.fetchers import pool, process
from forerun.store.replica import BURST_BLOB_COUNT, Replica
from tests.harness.blob_files import list_blobs
from tests.harness.coroutines import run_async, wait_until
from tests.unit.store.test_blob_storage import BUCKET, OTHER_BUCKET, create_blobs, open_storage, read_blobs

AUTHORITY = create_authority("test")
BURST = create_blobs(*range(5000, 5000 + BURST_BLOB_COUNT))


class Worker:
    def __init__(self, blobs):
        self.blobs = blobs
        self.requests = []
        self.may_reply = asyncio.Event()
        self.may_reply.set()
        server = RpcServer()
        server.register(ReadBlobs, self.read_blobs, [Role.STORE])
        server.register(ReadChunk, lambda request: blobs[request.digest][request.offset :][:CHUNK_BYTES], [Role.STORE])
        for request_type in (ProbeServer, VerifyBlob):
            server.register(request_type, lambda request: None, [Role.STORE])
        listener = Listener("127.0.0.1:0", issue_credentials(AUTHORITY, Role.WORKER), server.get_acceptors())
        self.address, self.close = f"127.0.0.1:{listener.port}", listener.close

    async def read_blobs(self, request):
        self.requests.append(request.digests)
        await self.may_reply.wait()
        contents = map(self.blobs.get, request.digests)
        return [len(data) if data and len(data) > CHUNK_BYTES else data for data in contents]


@asynccontextmanager
async def open_store(data_dir, *workers):
    """store.pull_blobs names workers as the sources of each blob, in order."""
    other_children = set(psutil.Process().children())

    def list_fetchers():
        return set(psutil.Process().children()) - other_children

    def pull_blobs(digests, bucket=BUCKET):
        sources = dict.fromkeys(digests, tuple(worker.address for worker in workers))
        return asyncio.create_task(replica.pull_blobs(bucket, sources))

    async with open_storage(data_dir) as storage:
        replica = Replica("a", storage, issue_credentials(AUTHORITY, Role.STORE), SimpleNamespace(rank_links=list))
        with ExitStack() as stack:
            for resource in (*workers, replica):
                stack.enter_context(closing(resource))
            yield SimpleNamespace(storage=storage, pull_blobs=pull_blobs, list_fetchers=list_fetchers)
        await wait_until(lambda: not list_fetchers())


@pytest.fixture(autouse=True)
def use_one_fetcher(monkeypatch):
    monkeypatch.setattr(pool, "get_core_count", lambda: 1)


@pytest.mark.parametrize("has_direct_io", [True, False])
@run_async
async def test_padded_and_unpadded_records_share_packs_that_survive_the_index(tmp_path, monkeypatch, has_direct_io):
    def refuse_direct_io(descriptor, command, flags):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "Invalid argument")

    if not has_direct_io:
        monkeypatch.setattr(fcntl, "fcntl", refuse_direct_io)
    before, after = create_blobs(1), create_blobs(2)
    burst = BURST | create_blobs(0, *range(CHUNK_BYTES - 12, CHUNK_BYTES + 1))
    async with open_store(tmp_path, worker := Worker(burst)) as store:
        await store.storage.write_blobs(BUCKET, before)
        assert await store.pull_blobs(burst) == []
        await store.storage.write_blobs(BUCKET, after)
        assert worker.requests == [list(burst)] and store.list_fetchers()
        expected = before | burst | after
        await store.storage.check_disk()
        assert await read_blobs(store.storage, expected) == expected
        assert store.storage.damage.report_count == 0
    next((tmp_path / "blobs").glob("index*")).unlink()
    async with open_storage(tmp_path) as storage:
        assert await read_blobs(storage, expected) == expected


@run_async
async def test_few_blobs_start_no_process(tmp_path):
    async with open_store(tmp_path, Worker(BURST)) as store:
        assert await store.pull_blobs(list(BURST)[1:]) == []
        assert not store.list_fetchers()


@run_async
async def test_publications_of_different_jobs_share_a_request(tmp_path):
    first, second = later = create_blobs(1, 2)
    async with open_store(tmp_path, worker := Worker(BURST | later)) as store:
        worker.may_reply.clear()
        burst = store.pull_blobs(BURST)
        await wait_until(lambda: worker.requests)
        pulls = store.pull_blobs([first]), store.pull_blobs([second], OTHER_BUCKET)
        await asyncio.sleep(1)
        worker.may_reply.set()
        assert await asyncio.gather(burst, *pulls) == [[], [], []]
        assert list(map(set, worker.requests)) == [set(BURST), set(later)]
        assert await store.storage.verify_blobs(BUCKET, later) == {second}
        assert await store.storage.verify_blobs(OTHER_BUCKET, later) == {first}


@run_async
async def test_large_missing_and_corrupt_blobs_come_from_another_source_or_are_reported(tmp_path):
    _, missing, corrupt, lost = special = create_blobs(CHUNK_BYTES + 1, 1, 2, 3)
    blobs = special | BURST
    workers = Worker(blobs | {missing: None, corrupt: b"wrong", lost: b"wrong"}), Worker(blobs | {lost: None})
    async with open_store(tmp_path, *workers) as store:
        assert await store.pull_blobs(blobs) == [lost]
        assert await store.storage.verify_blobs(BUCKET, blobs) == {lost}
        assert store.storage.damage.report_count == 0


@run_async
async def test_unreachable_worker_is_replaced_by_the_next_source(tmp_path):
    async with open_store(tmp_path, unreachable := Worker({}), Worker(BURST)) as store:
        unreachable.close()
        assert await store.pull_blobs(BURST) == []
    assert list_blobs(tmp_path) == set(BURST)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@run_async
async def test_pull_outlasts_its_fetcher_which_is_replaced(tmp_path, monkeypatch, signal_number):
    monkeypatch.setattr(pool, "RESTART_DELAY_S", 0)
    async with open_store(tmp_path, worker := Worker(BURST)) as store:
        worker.may_reply.clear()
        pull = store.pull_blobs(BURST)
        await wait_until(lambda: worker.requests)
        (fetcher,) = store.list_fetchers()
        fetcher.send_signal(signal_number)
        worker.may_reply.set()
        assert await pull == []
        await wait_until(lambda: store.list_fetchers() - {fetcher})
        assert not fetcher.is_running()
    assert list_blobs(tmp_path) == set(BURST)


@run_async
async def test_reply_after_a_cancellation_does_not_create_the_bucket(tmp_path):
    async with open_store(tmp_path, worker := Worker(BURST)) as store:
        worker.may_reply.clear()
        pull = store.pull_blobs(BURST)
        await wait_until(lambda: worker.requests)
        pull.cancel()
        await asyncio.wait([pull])
        worker.may_reply.set()
        assert await store.pull_blobs(BURST, OTHER_BUCKET) == []
        assert BUCKET not in await store.storage.list_buckets()


@run_async
async def test_failed_flush_is_not_acknowledged(tmp_path, monkeypatch):
    def fail_flush(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    async with open_store(tmp_path, Worker(BURST)) as store:
        monkeypatch.setattr(os, "fdatasync", fail_flush)
        with pytest.raises(DiskError, match="Input/output error"):
            await store.pull_blobs(BURST)
        assert await store.storage.find_missing_digests(BUCKET, BURST) == list(BURST)


@run_async
async def test_replies_share_a_result_while_further_ones_are_due(monkeypatch):
    monkeypatch.setattr(process, "_MAX_RESULT_LINGERS", 10**6)
    sender, results, unanswered = process._ResultSender(None), [], create_blobs(1, 2, 3)
    monkeypatch.setattr(sender, "_send_result", lambda result, data: results.append(len(result.extents)))
    sender.add_entry(BUCKET, *unanswered.popitem())
    sending = asyncio.create_task(sender.send_results(lambda: bool(unanswered)))
    while unanswered:
        await asyncio.sleep(2 * process._RESULT_LINGER_S)
        sender.add_entry(BUCKET, *unanswered.popitem())

    await wait_until(lambda: results)
    sending.cancel()
    assert results[0] == 3
