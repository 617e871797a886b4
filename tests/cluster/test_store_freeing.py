"""Log entries that free retained blobs, on real stores."""

import asyncio
import os

import pytest

from forerun.sink.backup import back_up_sink
from forerun.sink.restore import restore_sink
from forerun.store.maintenance.retries import REPAIR_INTERVAL_S
from tests.harness.backups import has_intact_blobs
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores, serve_worker_blobs


async def retain_blobs(cluster, writer, contents):
    async with serve_worker_blobs(cluster, contents) as (sources, digests):
        await writer.append_batch(dict.fromkeys(digests, sources), retained_digests=frozenset(digests))
        await wait_until(lambda: count_copies(cluster, digests) == 3 * len(digests))
    return list(digests)


def count_copies(cluster, digests):
    return sum(len(cluster.list_blobs(name).intersection(digests)) for name in cluster.stores)


@pytest.mark.parametrize("is_cancelled", [False, True])
@run_async
async def test_freed_blobs_leave_the_disks_and_are_not_reported_as_lost(tmp_path, is_cancelled):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        contents = list(map(os.urandom, (5000, 2 << 20, 100_000, 2 << 20)))
        digests = await retain_blobs(cluster, writer, contents)
        await cluster.kill_stores("store-2")

        await writer.append_batch(freed_digests=digests[2:])
        if is_cancelled:
            await cluster.client.cancel_job("job")
        cluster.start_nodes("store-2")

        await wait_until(lambda: not count_copies(cluster, digests[2:]))
        await cluster.restart_stores(*cluster.stores)
        assert count_copies(cluster, digests) == 6
        assert [await cluster.client.read_blob(digest) for digest in digests[:2]] == contents[:2]
        assert not any("blobs:" in store.detail for store in await cluster.client.get_store_statuses())


@run_async
async def test_blob_stays_if_another_partition_or_a_later_entry_retains_it(tmp_path):
    async with run_stores(tmp_path) as cluster:
        job = await cluster.submit_job("job", 2)
        first, second = [await cluster.claim_partition(job, partition) for partition in range(2)]
        contents = [os.urandom(2 << 20) for _ in range(3)]
        shared, repeated, unshared = digests = await retain_blobs(cluster, first, contents)
        await retain_blobs(cluster, second, contents[:1])

        await first.append_batch(freed_digests=digests)
        await retain_blobs(cluster, first, contents[1:2])

        await wait_until(lambda: not count_copies(cluster, [unshared]))
        await asyncio.sleep(REPAIR_INTERVAL_S)
        assert count_copies(cluster, [shared, repeated]) == 6
        await second.append_batch(freed_digests=[shared])
        await wait_until(lambda: not count_copies(cluster, [shared]))


@run_async
async def test_backup_and_restore_omit_a_blob_that_was_freed_meanwhile(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        kept, freed = await retain_blobs(cluster, writer, [os.urandom(2 << 20) for _ in range(2)])
        await back_up_sink(cluster.client, tmp_path / "old")
        read_log_entries = cluster.client.read_log_entries

        async def read_after_freeing(*arguments):
            cluster.client.read_log_entries = read_log_entries
            await writer.append_batch(freed_digests=[freed])
            await wait_until(lambda: not count_copies(cluster, [freed]))
            return await read_log_entries(*arguments)

        cluster.client.read_log_entries = read_after_freeing
        await back_up_sink(cluster.client, tmp_path / "new")

        assert [await has_intact_blobs(tmp_path / "new", each) for each in (kept, freed)] == [True, False]
        assert (await restore_sink(cluster.client, tmp_path / "old")).unchanged_count == 1
        assert not count_copies(cluster, [freed])


@run_async
async def test_all_jobs_share_the_space_for_retained_blobs(tmp_path):
    async with run_stores(tmp_path) as cluster:
        size = min(store.disk.available_bytes for store in await cluster.client.get_store_statuses()) // 3
        first, second = [await cluster.submit_job(job_id) for job_id in "ab"]
        reserve_space = cluster.scheduler.reserve_cut_space

        assert await reserve_space(first, {b"a" * 32: size}, False)
        assert not await reserve_space(second, {b"b" * 32: size}, False)
        assert await reserve_space(first, {b"a" * 32: size}, False)


@run_async
async def test_backup_ends_although_its_job_frees_each_cut_before_that_is_copied(tmp_path, monkeypatch):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        cuts = await retain_blobs(cluster, writer, [os.urandom(2 << 20)])
        download_blobs = cluster.client.blobs.download_blobs

        async def download_after_next_commit(digests):
            if cuts[-1] in digests.values():
                assert len(cuts) < 4
                await writer.append_batch(freed_digests=cuts[-1:])
                cuts.extend(await retain_blobs(cluster, writer, [os.urandom(2 << 20)]))
                await asyncio.sleep(2 * REPAIR_INTERVAL_S)
            await download_blobs(digests)

        monkeypatch.setattr(cluster.client.blobs, "download_blobs", download_after_next_commit)

        await back_up_sink(cluster.client, tmp_path / "backup")

        assert await has_intact_blobs(tmp_path / "backup", cuts[-2])
        await wait_until(lambda: not count_copies(cluster, cuts[:-1]))


@run_async
async def test_backup_copies_a_blob_that_was_freed_and_retained_again_meanwhile(tmp_path, monkeypatch):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await retain_blobs(cluster, writer, contents := [os.urandom(2 << 20)])
        download_blobs = cluster.client.blobs.download_blobs

        async def download_while_freed(digests):
            if digest not in digests.values():
                return await download_blobs(digests)
            monkeypatch.undo()
            await writer.append_batch(freed_digests=[digest])
            await wait_until(lambda: not count_copies(cluster, [digest]))
            try:
                await download_blobs(digests)
            finally:
                await retain_blobs(cluster, writer, contents)

        monkeypatch.setattr(cluster.client.blobs, "download_blobs", download_while_freed)

        await back_up_sink(cluster.client, tmp_path / "backup")

        assert len(writer.batches) == 3
        assert await has_intact_blobs(tmp_path / "backup", digest)
