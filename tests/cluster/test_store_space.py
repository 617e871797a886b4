"""Cuts, results and unlogged blobs on real stores whose disks are full."""

import asyncio
import os
import time
from contextlib import ExitStack, asynccontextmanager

import pytest

from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.net.tls import Role
from forerun.sink.backup import back_up_sink
from forerun.sink.blob_protocol import (
    CheckSpace,
    FindMissingBlobs,
    OversizedBlobError,
    PullOutputs,
    StoreFullError,
    get_result_bucket,
)
from forerun.sink.restore import restore_sink
from forerun.store.maintenance.unlogged import UNLOGGED_TIMEOUT_S
from tests.cluster.test_full_disks import MEGABYTE, mount_small_disk
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores, serve_worker_blobs
from tests.harness.support import find_paths

pytestmark = pytest.mark.usefixtures("require_mount_namespaces")

RESERVE_MB = 13
APPEND_TIMEOUT_S = 60


@asynccontextmanager
async def run_small_stores(directory, available_mb):
    with ExitStack() as stack:
        async with run_stores(directory, start=False) as cluster:
            disks = []
            for name in cluster.stores:
                disks.append(stack.enter_context(mount_small_disk(cluster.get_data_dir(name), 20 * RESERVE_MB)))
                cluster.launch_options[name].prefix = disks[-1].prefix
            cluster.start_nodes(*cluster.stores, bootstrap=True)
            await cluster.wait_until_ready()
            for disk in disks:
                disk.fill_space((RESERVE_MB + available_mb) * MEGABYTE)
            yield cluster, disks


async def append_blobs(cluster, writer, sizes, is_cut=False):
    async with serve_worker_blobs(cluster, list(map(os.urandom, sizes))) as (sources, digests):
        append = writer.append_batch(dict.fromkeys(digests, sources), retained_digests=frozenset(digests * is_cut))
        await asyncio.wait_for(append, APPEND_TIMEOUT_S)
    return digests


def find_copies(directory, digest):
    return find_paths(directory, f"**/{digest.hex()}")


def count_copies(disks, digest):
    return sum(bool(find_copies(disk.root, digest)) for disk in disks)


async def wait_until_full(cluster):
    for name in cluster.stores:
        await cluster.wait_for_status(name, lambda status: status.state == "full")


@run_async
async def test_result_takes_only_the_space_of_blobs_that_no_log_lists(tmp_path):
    contents = [os.urandom(size) for size in (12 * MEGABYTE, 12 * MEGABYTE, 5000)]
    async with (
        run_small_stores(tmp_path, 40) as (cluster, disks),
        serve_worker_blobs(cluster, contents) as (sources, unlogged),
    ):
        writer = await cluster.claim_partition(job := await cluster.submit_job("job"))
        logged = await append_blobs(cluster, writer, [2 * MEGABYTE] * 2, is_cut=True)
        logged += await append_blobs(cluster, writer, [2 * MEGABYTE])
        copied_at = time.monotonic()
        await cluster.scheduler.blobs.copy_to_sink(job, dict.fromkeys(unlogged, (1, sources)), unlogged[:1])
        await wait_until(lambda: all(count_copies(disks, digest) == 3 for digest in unlogged[:2]))

        (result,) = await append_blobs(cluster, writer, [25 * MEGABYTE])

        assert time.monotonic() - copied_at > UNLOGGED_TIMEOUT_S
        await wait_until(lambda: not any(count_copies(disks, digest) for digest in unlogged))
        await writer.append_batch({unlogged[2]: sources})  # An entry copies a deleted blob again.
        await cluster.restart_stores(*cluster.stores)
        assert [count_copies(disks, digest) for digest in [*logged, result]] == [3] * 4
        assert await cluster.client.read_blob(unlogged[2]) == contents[2]
        assert not any("blobs:" in store.detail for store in await cluster.client.get_store_statuses())
        await writer.check_log()


@run_async
async def test_cut_of_an_ended_job_yields_its_space_only_to_a_deletion(tmp_path):
    async with run_small_stores(tmp_path, 40) as (cluster, disks):
        old, new = [await cluster.claim_partition(await cluster.submit_job(job_id)) for job_id in ("old", "new")]
        (digest,) = await append_blobs(cluster, old, [15 * MEGABYTE], is_cut=True)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await cluster.client.cancel_job("old")

        with pytest.raises(StoreFullError):
            await cluster.call_store(Role.CLIENT, CheckSpace(30 * MEGABYTE), None)
        append = asyncio.create_task(append_blobs(cluster, new, [30 * MEGABYTE]))
        await wait_until_full(cluster)
        assert not (await asyncio.wait([append], timeout=UNLOGGED_TIMEOUT_S + 5))[0]
        assert count_copies(disks, digest) == 3

        await cluster.client.delete_job("old")
        await append


DEADLOCKS = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="each job holds space that the other needs")


@pytest.mark.parametrize(
    ("job_ids", "blob_count"), [("abc", 6), ("a", 9), pytest.param("ab", 9, marks=DEADLOCKS, id="nearly_all_space")]
)
@run_async
async def test_jobs_whose_cuts_fit_only_one_at_a_time_all_finish(tmp_path, job_ids, blob_count):
    async def run_job(job_id, cut):
        writer = await cluster.claim_partition(await cluster.submit_job(job_id))
        for digest in cut:
            while not await cluster.scheduler.reserve_cut_space(writer.job, {digest: 4 * MEGABYTE}, True):
                await asyncio.sleep(0.1)
            await writer.append_batch({digest: sources}, retained_digests=frozenset([digest]))
        await writer.append_batch(freed_digests=cut, settled=True)
        return (await cluster.client.get_job(job_id))[0].state

    async with (
        run_small_stores(tmp_path, 40) as (cluster, _),
        serve_worker_blobs(cluster, [os.urandom(4 * MEGABYTE) for _ in range(18)]) as (sources, digests),
        asyncio.timeout(2 * APPEND_TIMEOUT_S),
    ):
        jobs = map(run_job, job_ids, [digests[index :: len(job_ids)][:blob_count] for index in range(len(job_ids))])
        assert await asyncio.gather(*jobs) == ["succeeded"] * len(job_ids)


@run_async
async def test_blob_waits_for_space_unless_it_exceeds_the_disks(tmp_path):
    contents = [os.urandom(30 * MEGABYTE), bytes(20 * RESERVE_MB * MEGABYTE)]
    async with (
        run_small_stores(tmp_path, 20) as (cluster, disks),
        serve_worker_blobs(cluster, contents) as (sources, (large, oversized)),
    ):
        job, sink = await cluster.submit_job("job"), cluster.scheduler
        sizes = {large: len(contents[0]), oversized: len(contents[1])}
        publication = {digest: (size, sources) for digest, size in sizes.items()}

        for request in (sink.reserve_cut_space(job, sizes, True), sink.blobs.copy_to_sink(job, publication)):
            with pytest.raises(OversizedBlobError, match=r"output of 272\.6 MB does not fit") as raised:
                await request
            assert raised.value.digests == [oversized]
        assert not await sink.reserve_cut_space(job, sizes, False)
        assert not await sink.reserve_cut_space(job, {large: sizes[large]}, True)
        copy = asyncio.create_task(sink.blobs.copy_to_sink(job, {large: publication[large]}))
        await wait_until_full(cluster)

        for disk in disks:
            disk.free_space()
        assert await copy == []


@run_async
async def test_restore_skips_a_job_whose_cut_does_not_fit_until_there_is_space(tmp_path):
    async with run_stores(tmp_path / "source") as source:
        large, small = [await source.claim_partition(await source.submit_job(each)) for each in ("large", "small")]
        digests = await append_blobs(source, large, [30 * MEGABYTE], is_cut=True)
        digests += await append_blobs(source, small, [2 * MEGABYTE], is_cut=True)
        digests += await append_blobs(source, small, [13 * MEGABYTE])
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 20) as (cluster, disks):
        with pytest.raises(StoreFullError, match=r"restored 1 of 2 jobs\njob 'large'"):
            await restore_sink(cluster.client, tmp_path / "backup")
        assert [job.id for job in await cluster.client.list_jobs()] == ["small"]

        for disk in disks:
            disk.free_space()
        assert (await restore_sink(cluster.client, tmp_path / "backup")).unchanged_count == 1
        assert len(await cluster.client.blobs.read_blobs(digests)) == 3


@run_async
async def test_backup_reports_a_lost_cut(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [9 * MEGABYTE], is_cut=True)
        await wait_until(lambda: len(find_copies(tmp_path / "data", digest)) == 3)
        await cluster.kill_stores(*cluster.stores)
        for path in find_copies(tmp_path / "data", digest):
            path.unlink()
        cluster.start_nodes(*cluster.stores)

        with pytest.raises(BlobUnavailableError):
            await back_up_sink(cluster.client, tmp_path / "backup")


@run_async
async def test_entry_that_frees_blobs_is_written_into_the_reserve(tmp_path):
    async with run_small_stores(tmp_path, 40) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        digests = await append_blobs(cluster, writer, [16 * MEGABYTE], is_cut=True)
        await wait_until(lambda: count_copies(disks, digests[0]) == 3)
        for disk in disks:
            disk.fill_space((RESERVE_MB - 1) * MEGABYTE)
        async with asyncio.timeout(APPEND_TIMEOUT_S):
            while {store.state for store in await cluster.client.get_store_statuses()} != {"full"}:
                await asyncio.sleep(0.1)

        await asyncio.wait_for(writer.append_batch(freed_digests=digests), APPEND_TIMEOUT_S)

        await wait_until(lambda: all(disk.get_free_bytes() > (RESERVE_MB + 10) * MEGABYTE for disk in disks))


@run_async
async def test_refusal_of_a_full_store_is_neither_an_answer_in_an_outage_nor_a_loss(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        job = await cluster.submit_job("job")
        writer = await cluster.claim_partition(job)
        disks[2].fill_space((RESERVE_MB + 2) * MEGABYTE)
        (digest,) = await append_blobs(cluster, writer, [10 * MEGABYTE], is_cut=True)
        await cluster.kill_stores("store-0")
        assert not await cluster.scheduler.reserve_cut_space(job, {digest: 10 * MEGABYTE}, False)
        assert await cluster.scheduler.blobs.find_missing_digests([digest, bytes(32)]) == {bytes(32)}

        async def time_out_call(*_):
            await asyncio.sleep(0.5)
            raise ClusterUnavailableError("the store is paused")

        for name in "store-0", "store-1":
            cluster.scheduler._pool.links[name].call = time_out_call
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cluster.scheduler.reserve_cut_space(job, {digest: 10 * MEGABYTE}, False), 3)


@run_async
async def test_download_names_every_blob_that_no_store_holds(tmp_path):
    async with run_stores(tmp_path) as cluster:
        digests = {tmp_path / f"blob-{index}": bytes([index]) * 32 for index in range(100)}

        with pytest.raises(BlobUnavailableError) as raised:
            await cluster.client.blobs.download_blobs(digests)

        assert set(raised.value.digests) == set(digests.values())


@run_async
async def test_store_repairs_a_committed_result_before_it_takes_a_waiting_one(tmp_path):
    async with (
        run_small_stores(tmp_path, 40) as (cluster, disks),
        serve_worker_blobs(cluster, [os.urandom(25 * MEGABYTE)]) as (sources, (waiting,)),
    ):
        writer = await cluster.claim_partition(job := await cluster.submit_job("job"))
        (committed,) = await append_blobs(cluster, writer, [25 * MEGABYTE])
        await wait_until(lambda: count_copies(disks, committed) == 3)
        await cluster.kill_stores(*cluster.stores)
        find_copies(disks[0].root, committed)[0].unlink()
        cluster.start_nodes("store-0")  # It cannot catch up alone.
        request = PullOutputs(get_result_bucket(job), {waiting: sources})

        async def is_publication_answered():
            try:
                await cluster.call_store(Role.SCHEDULER, request, list[bytes])
            except ClusterUnavailableError as error:
                return "has not caught up" in str(error)
            return True

        await wait_until(is_publication_answered)

        cluster.start_nodes("store-1", "store-2")
        await cluster.wait_until_ready()

        link = cluster.scheduler._pool.links["store-0"]
        assert await link.call(FindMissingBlobs([committed, waiting]), list[bytes]) == [waiting]
