"""A store's checkpoints: what it lists, serves, restores, shares and evicts."""

import asyncio
import os
import shutil
from array import array
from contextlib import asynccontextmanager, suppress
from hashlib import sha256
from unittest.mock import AsyncMock, Mock

import pytest

from forerun.blobs.directory import BlobDirectory
from forerun.blobs.files import DiskFullError
from forerun.blobs.protocol import CHUNK_BYTES, MAX_READ_S, SLOW_READ_S, SlowReadError
from forerun.blobs.reads import run_reads
from forerun.errors import BlobUnavailableError
from forerun.messages.checkpoints import Checkpoint, SyncCheckpoints
from forerun.sink.blob_protocol import StoreFullError
from forerun.store.checkpoints import service
from forerun.store.checkpoints.service import CheckpointService
from forerun.store.disk.window import WriteWindow
from forerun.store.space import DiskSpace
from tests.harness.blob_files import make_reads_fail, make_reads_fail_temporarily, make_reads_hang
from tests.harness.coroutines import run_async
from tests.harness.support import find_paths

BLOCK_BYTES = 4096
FIRST, SECOND, THIRD = CONTENTS = [letter * 1000 for letter in (b"a", b"b", b"c")]


def get_digest(content):
    return sha256(content).digest()


class FakeWorkers:
    """Stands in for a BlobClient. Only the worker "holder" has blobs."""

    rank_sources = list

    def __init__(self, contents):
        self.blobs = {get_digest(content): content for content in contents}
        self.fills_disk = False

    async def copy_blobs(self, digests, sources, target, *options):
        blobs = {digest: self.blobs[digest] for digest in digests if sources == ["holder"] and digest in self.blobs}
        await target.write_blobs(blobs)
        if self.fills_disk:
            raise DiskFullError("disk full")
        if missing := set(digests) - blobs.keys():
            raise BlobUnavailableError("missing", [], missing)


class Store:
    def __init__(self, directory, contents=CONTENTS, capacity_bytes=1 << 30):
        self.root, self.workers = directory / "checkpoints", FakeWorkers(contents)
        self.service = CheckpointService(
            self.root,
            BlobDirectory(directory / "sink"),
            self.workers,
            WriteWindow(),
            lambda: capacity_bytes - self.cache.size_bytes,
        )
        self.cache = self.service.cache

    async def sync_tasks(self, added=(), dropped=(), job_key=1):
        """added maps a task index to the contents of its blobs. Returns the listed tasks."""
        checkpoints = [
            Checkpoint(task, {get_digest(each): len(each) for each in contents}, ["empty", "holder"])
            for task, contents in dict(added).items()
        ]
        reply = await self.service.sync_checkpoints(SyncCheckpoints(job_key, checkpoints, list(dropped)))
        return sorted(array("q", reply.attempt_ids))

    async def read_blobs(self, contents=CONTENTS, timeout_s=MAX_READ_S):
        return await run_reads(lambda: self.service.read_entries(list(map(get_digest, contents))), timeout_s)

    def list_files(self):
        return [path for path in find_paths(self.root, "**") if path.is_file()]

    def measure_disk_usage(self):
        return sum(path.stat().st_blocks * 512 for path in self.list_files())


@run_async
async def test_shared_blob_stays_until_its_last_checkpoint_is_dropped(tmp_path):
    store = Store(tmp_path)
    assert await store.sync_tasks() == [] and not store.root.exists()
    assert await store.sync_tasks({1: [FIRST, SECOND], 2: [SECOND]}) == [1, 2]
    assert await store.sync_tasks({7: [SECOND]}, job_key=2) == [7]
    assert await store.sync_tasks(dropped=[1, 2]) == []
    assert (await store.read_blobs(), store.cache.size_bytes) == ([None, SECOND, None], store.measure_disk_usage())
    await store.sync_tasks(dropped=[7], job_key=2)
    assert (store.list_files(), store.cache.size_bytes) == ([], 0)


@run_async
async def test_hanging_checkpoint_is_kept_but_not_awaited(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "HANG_TIMEOUT_S", 1.5 * SLOW_READ_S)
    store = Store(tmp_path)
    await store.sync_tasks({1: [FIRST], 2: [SECOND]})
    with make_reads_hang(store.cache.directory.get_path(get_digest(FIRST))):
        with pytest.raises(SlowReadError):  # A client's first request has the short timeout.
            await store.read_blobs(timeout_s=SLOW_READ_S)
        assert await asyncio.wait_for(store.read_blobs(), MAX_READ_S / 2) == [None, SECOND, None]
        assert await store.sync_tasks() == [1, 2]


@run_async
async def test_incomplete_or_refused_checkpoint_leaves_no_file(tmp_path):
    store = Store(tmp_path, [FIRST, THIRD], capacity_bytes=2 * BLOCK_BYTES + 500)
    assert await store.sync_tasks({1: [FIRST, SECOND], 2: [THIRD]}) == []
    store.workers.fills_disk = True
    assert await store.sync_tasks({2: [THIRD]}) == []
    assert store.list_files() == []


@run_async
async def test_small_files_count_with_their_blocks(tmp_path):
    contents = [b"%d" % index for index in range(50)]
    assert await Store(tmp_path, contents, capacity_bytes=BLOCK_BYTES).sync_tasks({1: contents}) == []
    for store in Store(tmp_path, contents), Store(tmp_path, []):  # The second one has restarted.
        assert await store.sync_tasks({1: contents}) == [1]
        assert store.cache.size_bytes == store.measure_disk_usage() >= 50 * 512


@run_async
async def test_listed_checkpoint_has_been_flushed(tmp_path, monkeypatch):
    store, flushed_paths = Store(tmp_path), set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: flushed_paths.add(os.readlink(f"/proc/self/fd/{descriptor}")))
    assert await store.sync_tasks({1: [FIRST, SECOND]}) == [1]
    assert len(files := store.list_files()) == 3
    assert {str(path) for file in files for path in (file, file.parent)} | {str(tmp_path)} <= flushed_paths


@run_async
async def test_listing_is_bounded_by_the_checkpoints_that_a_job_may_have(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "MAX_JOB_CHECKPOINTS", 2)
    store = Store(tmp_path)
    assert await store.sync_tasks({1: [FIRST], 2: [SECOND], 3: [THIRD]}) == [1, 2]
    assert (await store.service.sync_checkpoints(SyncCheckpoints(1, [], []))).free_bytes == 0
    assert await store.sync_tasks({3: [THIRD]}, job_key=2) == [3]
    assert await store.sync_tasks({3: [THIRD]}, dropped=[1]) == [2, 3]


@pytest.mark.parametrize(("damage", "expected_tasks"), [("none", [1, 2]), ("blob", [2]), ("manifest", [])])
@run_async
async def test_restart_restores_the_complete_checkpoints(tmp_path, damage, expected_tasks):
    store = Store(tmp_path)
    await store.sync_tasks({1: [FIRST, SECOND], 2: [THIRD]})
    if damage == "blob":
        store.cache.directory.delete_blob(get_digest(FIRST))
    elif damage == "manifest":
        next(store.root.glob("*.manifest")).write_bytes(b"")
    store = Store(tmp_path, [])
    assert await store.sync_tasks() == expected_tasks
    await store.sync_tasks(dropped=expected_tasks)
    assert store.list_files() == []


@pytest.mark.parametrize("damage", ["corrupt", "deleted"])
@run_async
async def test_damaged_checkpoint_is_unlisted_and_can_be_copied_again(tmp_path, damage):
    store = Store(tmp_path)
    await store.sync_tasks({1: [FIRST], 2: [SECOND]})
    path = store.cache.directory.get_path(get_digest(FIRST))
    if damage == "corrupt":
        path.write_bytes(THIRD)
        assert not await store.service.verify_blob(get_digest(FIRST))
    else:
        path.unlink()
        await store.read_blobs()
    assert await store.sync_tasks() == [2]
    assert await store.sync_tasks({1: [FIRST]}) == [1, 2]
    assert await store.read_blobs() == [FIRST, SECOND, None]


@run_async
async def test_eviction_spares_running_jobs_as_long_as_it_can(tmp_path):
    store = Store(tmp_path)
    await store.sync_tasks({1: [FIRST], 2: [SECOND]})
    await store.sync_tasks({1: [THIRD]}, job_key=2)
    store.cache.set_running_jobs({1})
    await store.cache.evict_bytes(2 * BLOCK_BYTES + 500)  # More than the second job has.
    assert await store.read_blobs() == [None, SECOND, None]


@run_async
async def test_submission_evicts_only_checkpoints_of_ended_jobs(tmp_path, monkeypatch):
    store = Store(tmp_path)
    for job_key, content in enumerate(CONTENTS, 1):
        store.cache.set_running_jobs({1})  # The third job is not known yet.
        await store.sync_tasks({1: [content]}, job_key=job_key)
    cache, job_bytes = store.cache, store.cache.size_bytes // 3
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (100_000, cache.size_bytes, 100_000 - cache.size_bytes))
    space = DiskSpace(tmp_path)
    space.set_cache(cache)

    with pytest.raises(StoreFullError, match="checkpoints of running jobs use"):
        await space.check_submission(95_001 - 2 * job_bytes)
    assert await store.read_blobs() == CONTENTS
    await space.check_submission(95_000 - 2 * job_bytes)
    assert await store.read_blobs() == [FIRST, None, THIRD]


@run_async
async def test_cache_above_its_allowance_keeps_checkpoints_of_running_jobs(tmp_path, monkeypatch):
    store = Store(tmp_path)
    await store.sync_tasks({1: [FIRST]})
    await store.sync_tasks({1: [SECOND]}, job_key=2)
    store = Store(tmp_path, capacity_bytes=0)
    catalog = AsyncMock()
    jobs = [Mock(key=1, state="running", is_final=False), Mock(key=2, state="failed", is_final=False)]
    catalog.list_jobs.side_effect = [jobs, EOFError]
    catalog.list_tombstones.return_value = []
    monkeypatch.setattr(service, "COLLECTION_INTERVAL_S", 0)

    with suppress(EOFError, TimeoutError):  # The second round raises EOFError if the cache still has a job.
        await asyncio.wait_for(store.service.collect_continuously(catalog), 10)

    assert await store.read_blobs() == [FIRST, None, None]


@run_async
async def test_checkpoints_of_an_ended_job_yield_to_those_of_a_running_one(tmp_path):
    store = Store(tmp_path, capacity_bytes=2 * BLOCK_BYTES)
    await store.sync_tasks({1: [FIRST]})
    store.cache.set_running_jobs({2})
    assert await store.sync_tasks({2: [SECOND]}) == [1]

    assert (await store.service.sync_checkpoints(SyncCheckpoints(2, [], []))).free_bytes == 2 * BLOCK_BYTES
    assert await store.sync_tasks({3: [THIRD]}, job_key=2) == [3]
    assert await store.read_blobs() == [None, None, THIRD]


async def fill_small_disk(tmp_path, monkeypatch):
    """Return a store with one checkpoint, and its DiskSpace, which has 95,000 bytes available."""
    store = Store(tmp_path)
    checkpoint = Checkpoint(1, {get_digest(FIRST): len(FIRST)}, ["holder"])
    await store.service.sync_checkpoints(SyncCheckpoints(1, [checkpoint], []))
    cache = store.cache
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (100_000, cache.size_bytes, 100_000 - cache.size_bytes))
    space = DiskSpace(tmp_path)
    space.set_cache(cache)
    return store, space


@run_async
async def test_submission_evicts_the_checkpoints_of_an_ended_job(tmp_path, monkeypatch):
    store, space = await fill_small_disk(tmp_path, monkeypatch)
    store.cache.set_running_jobs(set())
    await space.check_submission(95_000)
    assert await store.read_blobs([FIRST]) == [None]


@run_async
async def test_concurrent_submissions_evict_no_only_copy(tmp_path, monkeypatch):
    store, space = await fill_small_disk(tmp_path, monkeypatch)
    with suppress(StoreFullError):
        for _ in range(2):
            await space.check_submission(47_000)
        async with space.admit_write(47_000), space.admit_write(47_000):
            pass
    assert await store.read_blobs([FIRST]) == [FIRST]


@run_async
async def test_checkpoint_that_is_added_while_it_is_dropped_stays_readable(tmp_path):
    store = Store(tmp_path)
    await store.sync_tasks({1: [FIRST]})
    await asyncio.gather(store.sync_tasks(dropped=[1]), store.sync_tasks({2: [FIRST]}))
    assert await store.read_blobs([FIRST]) == [FIRST]


@run_async
async def test_reply_with_checkpoints_is_bounded(tmp_path):
    contents = [bytes([index]) * (CHUNK_BYTES // 2) for index in range(8)]
    store = Store(tmp_path, contents)
    await store.sync_tasks({1: contents})
    assert await store.read_blobs(contents) == contents[:2]


@run_async
async def test_read_error_deletes_no_checkpoint(tmp_path):
    store = Store(tmp_path)
    await store.sync_tasks({1: [FIRST, SECOND]})

    with make_reads_fail_temporarily(store.cache.directory.get_path(get_digest(FIRST))):
        assert await store.read_blobs() == [None, SECOND, None]
        assert not await store.service.verify_blob(get_digest(FIRST))
        assert await store.sync_tasks() == [1]

    assert await store.read_blobs() == [FIRST, SECOND, None]


@run_async
async def test_manifest_that_is_unreadable_at_a_restart_is_read_again(tmp_path):
    await Store(tmp_path).sync_tasks({1: [FIRST]})
    store = Store(tmp_path)

    with make_reads_fail_temporarily(next(store.root.glob("*.manifest"))):
        assert await store.sync_tasks({2: [SECOND]}) == [2]

    assert await store.sync_tasks() == [1, 2]
    assert await store.read_blobs() == [FIRST, SECOND, None]


@asynccontextmanager
async def run_collection(store, monkeypatch):
    monkeypatch.setattr(service, "COLLECTION_INTERVAL_S", 0.01)
    catalog = AsyncMock(**{"list_jobs.return_value": [], "list_tombstones.return_value": []})
    collection = asyncio.create_task(store.service.collect_continuously(catalog))
    try:
        yield
    finally:
        collection.cancel()


async def wait_for_listing(store, expected_tasks):
    async with asyncio.timeout(20):
        while await store.sync_tasks() != expected_tasks:
            await asyncio.sleep(0.01)


@run_async
async def test_checkpoint_with_a_repeated_read_error_is_unlisted_until_it_is_readable_or_replaced(
    tmp_path, monkeypatch
):
    store = Store(tmp_path)
    await store.sync_tasks({1: [FIRST], 2: [SECOND]})
    path = store.cache.directory.get_path(get_digest(FIRST))
    async with run_collection(store, monkeypatch):
        with make_reads_fail_temporarily(path):
            assert await run_reads(lambda: store.service.read_chunk(get_digest(FIRST), 0), MAX_READ_S) is None
            await wait_for_listing(store, [2])
        await wait_for_listing(store, [1, 2])

        make_reads_fail(path)
        assert not await store.service.verify_blob(get_digest(FIRST))
        await wait_for_listing(store, [2])

    assert await store.sync_tasks({1: [FIRST]}) == [1, 2]
    assert await store.read_blobs() == [FIRST, SECOND, None]


@run_async
async def test_many_small_checkpoints_leave_threads_for_the_records(tmp_path, monkeypatch):
    contents, counts = [b"%d" % index for index in range(100)], [0]

    async def count_flushes(*arguments):
        counts.append(counts[-1] + 1)
        await asyncio.sleep(0.05)
        counts.append(counts[-1] - 1)

    monkeypatch.setattr(service, "run_disk_io", count_flushes)
    store = Store(tmp_path, contents)
    await asyncio.gather(*(store.sync_tasks({task: [content]}) for task, content in enumerate(contents)))

    assert len(await store.sync_tasks()) == len(contents)
    assert max(counts) <= 16
