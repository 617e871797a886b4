"""Retained blobs on real stores whose disks are full."""

import asyncio
import os
import shutil
from array import array
from contextlib import ExitStack, asynccontextmanager

import pytest

from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.messages.checkpoints import Checkpoint, SyncCheckpoints
from forerun.net.tls import Role
from forerun.sink.backup import back_up_sink
from forerun.sink.backup_directory import BackupDirectory
from forerun.sink.blob_protocol import CheckSpace, FindMissingBlobs, PublishBlobs, StoreFullError, get_result_bucket
from forerun.sink.restore import restore_sink
from forerun.sink.retained import map_confirmations, map_eviction_markers
from forerun.store.recovery.salvage import SalvagedSink
from forerun.store.space import EVICTION_DELAY_S
from tests.cluster.test_full_disks import MEGABYTE, mount_small_disk
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores, serve_worker_blobs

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


async def append_blobs(cluster, writer, sizes, pinned_count=None):
    """Publish the blobs if pinned_count is None. Otherwise retain them, and pin the last pinned_count."""
    async with serve_worker_blobs(cluster, list(map(os.urandom, sizes))) as (sources, digests):
        digests, fields = list(digests), {}
        if pinned_count is not None:
            fields = {"retained_digests": frozenset(digests), "pinned_digests": digests[len(digests) - pinned_count :]}
        await asyncio.wait_for(writer.append_batch(dict.fromkeys(digests, sources), **fields), APPEND_TIMEOUT_S)
    return digests


@pytest.mark.parametrize(("is_cancelled", "blob_bytes"), [(True, 4 * MEGABYTE), (False, MEGABYTE // 16)])
@run_async
async def test_result_evicts_unpinned_blobs_of_another_job(tmp_path, is_cancelled, blob_bytes):
    async with run_small_stores(tmp_path, 40) as (cluster, _):
        old, new = [await cluster.claim_partition(await cluster.submit_job(job_id)) for job_id in ("old", "new")]
        *unpinned, pinned = await append_blobs(cluster, old, [blob_bytes] * (20 * MEGABYTE // blob_bytes), 1)
        if is_cancelled:
            await cluster.client.cancel_job("old")

        await append_blobs(cluster, new, [25 * MEGABYTE])

        await cluster.restart_stores(*cluster.stores)
        assert not any("blobs:" in store.detail for store in await cluster.client.get_store_statuses())
        await back_up_sink(cluster.client, tmp_path / "backup")
        is_saved = BackupDirectory(tmp_path / "backup").is_blob_intact
        assert is_saved(pinned)
        assert 0 < sum(map(is_saved, unpinned)) < len(unpinned)
    (tmp_path / "restored").mkdir()
    async with run_stores(tmp_path / "restored") as cluster:
        await restore_sink(cluster.client, tmp_path / "backup")
        await cluster.restart_stores(*cluster.stores)
        assert not any("blobs:" in store.detail for store in await cluster.client.get_store_statuses())
        assert len(await cluster.client.read_blob(pinned)) == blob_bytes


@run_async
async def test_result_evicts_unpinned_blobs_before_an_only_checkpoint(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        old, new = [await cluster.claim_partition(await cluster.submit_job(job_id)) for job_id in ("old", "new")]
        (retained,) = await append_blobs(cluster, old, [20 * MEGABYTE], 0)
        await wait_until(lambda: all(list(disk.root.rglob(retained.hex())) for disk in disks))
        await cluster.client.cancel_job("old")
        job = await cluster.submit_job("running")

        async def count_checkpoints(added=()):
            request = SyncCheckpoints(job.key, list(added), [])
            replies = [await cluster.scheduler.blobs.sync_checkpoints(name, request) for name in cluster.stores]
            return sum(len(array("i", reply.tasks)) for reply in replies)

        async with serve_worker_blobs(cluster, [os.urandom(16 * MEGABYTE)]) as (sources, digests):
            assert await count_checkpoints([Checkpoint(0, dict.fromkeys(digests, 16 * MEGABYTE), sources)]) == 3

        await append_blobs(cluster, new, [30 * MEGABYTE])

        assert await count_checkpoints() == 3


@run_async
async def test_result_that_would_still_not_fit_evicts_nothing(tmp_path):
    async with run_small_stores(tmp_path, 20) as (cluster, _):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        digests = await append_blobs(cluster, writer, sizes := [2 * MEGABYTE, 8 * MEGABYTE], 1)

        with pytest.raises(TimeoutError):
            await asyncio.wait_for(append_blobs(cluster, writer, [15 * MEGABYTE]), EVICTION_DELAY_S + 7)

        assert [len(await cluster.client.read_blob(digest)) for digest in digests] == sizes


@run_async
async def test_submission_evicts_only_blobs_of_ended_jobs(tmp_path):
    async with run_small_stores(tmp_path, 40) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [20 * MEGABYTE], 0)
        await wait_until(lambda: list(disks[0].root.rglob(digest.hex())))
        link = cluster.client._pool.links["store-0"]
        with pytest.raises(StoreFullError):
            await link.call(CheckSpace(30 * MEGABYTE), None)

        await cluster.client.cancel_job("job")
        await link.call(CheckSpace(30 * MEGABYTE), None)

        assert disks[0].get_free_bytes() > (RESERVE_MB + 30) * MEGABYTE


@run_async
async def test_backup_reports_an_unpinned_blob_that_is_lost_without_an_eviction(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [9 * MEGABYTE], 0)
        await wait_until(lambda: len(list((tmp_path / "data").rglob(digest.hex()))) == 3)
        await cluster.kill_stores(*cluster.stores)
        for path in list((tmp_path / "data").rglob(digest.hex())):
            path.unlink()
        cluster.start_nodes(*cluster.stores)

        with pytest.raises(BlobUnavailableError):
            await back_up_sink(cluster.client, tmp_path / "backup")


@run_async
async def test_entry_that_frees_blobs_is_written_into_the_reserve(tmp_path):
    async with run_small_stores(tmp_path, 40) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        digests = await append_blobs(cluster, writer, [16 * MEGABYTE], 1)
        await wait_until(lambda: all(list(disk.root.rglob(digests[0].hex())) for disk in disks))
        for disk in disks:
            disk.fill_space((RESERVE_MB - 1) * MEGABYTE)
        async with asyncio.timeout(APPEND_TIMEOUT_S):
            while {store.state for store in await cluster.client.get_store_statuses()} != {"full"}:
                await asyncio.sleep(0.1)

        await asyncio.wait_for(writer.append_batch(freed_digests=digests), APPEND_TIMEOUT_S)

        await wait_until(lambda: all(disk.get_free_bytes() > (RESERVE_MB + 10) * MEGABYTE for disk in disks))


@run_async
async def test_other_unpinned_blobs_are_repaired_after_an_eviction(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (kept,) = await append_blobs(cluster, writer, [9 * MEGABYTE], 0)
        (evicted,) = await append_blobs(cluster, writer, [18 * MEGABYTE], 0)

        await wait_until(lambda: count_copies(disks, kept) == count_copies(disks, evicted) == 3)
        await cluster.client.cancel_job("job")
        await cluster.client._pool.links["store-0"].call(CheckSpace(42 * MEGABYTE), None)
        await cluster.kill_stores("store-0")
        for path in list(disks[0].root.rglob(kept.hex())):
            path.unlink()

        cluster.start_nodes("store-0")
        await cluster.wait_until_ready()

        await wait_until(lambda: count_copies(disks, kept) == 3)
        assert count_copies(disks, evicted) == 2


@pytest.mark.parametrize("is_pinned_later", [False, True])
@run_async
async def test_job_with_an_evicted_blob_is_backed_up_and_salvaged(tmp_path, is_pinned_later):
    async with run_small_stores(tmp_path, 40) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        evicted, kept = await append_blobs(cluster, writer, [20 * MEGABYTE, MEGABYTE], 1)
        await wait_until(lambda: all(list(disk.root.rglob(evicted.hex())) for disk in disks))
        (result,) = await append_blobs(cluster, writer, [25 * MEGABYTE])
        async with asyncio.timeout(APPEND_TIMEOUT_S):
            while not all(list(disk.root.rglob(result.hex())) for disk in disks):
                await asyncio.sleep(0.1)
        await writer.append_batch(pinned_digests=[evicted] * is_pinned_later)

        await cluster.restart_stores(*cluster.stores)
        assert not any("blobs:" in store.detail for store in await cluster.client.get_store_statuses())
        await back_up_sink(cluster.client, tmp_path / "backup")
        await cluster.kill_stores(*cluster.stores)
        await back_up_sink(SalvagedSink(disks[0].root, ["job"], []), tmp_path / "salvaged")

    for directory in BackupDirectory(tmp_path / "backup"), BackupDirectory(tmp_path / "salvaged"):
        ((_, saved_digest),) = directory.read_index(1)
        assert directory.load_job(saved_digest)[1].keys() & {evicted, kept, result} == {kept, result}


@run_async
async def test_refusal_of_a_full_store_is_neither_an_answer_in_an_outage_nor_a_loss(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        job = await cluster.submit_job("job")
        writer = await cluster.claim_partition(job)
        disks[2].fill_space((RESERVE_MB + 2) * MEGABYTE)
        (digest,) = await append_blobs(cluster, writer, [10 * MEGABYTE], 1)
        await cluster.kill_stores("store-0")
        assert not await cluster.scheduler.reserve_retained_space({digest: 10 * MEGABYTE})
        assert await cluster.scheduler.blobs.find_missing_digests([digest, bytes(32)]) == {bytes(32)}

        async def time_out_call(*_):
            await asyncio.sleep(0.5)
            raise ClusterUnavailableError("the store is paused")

        for name in "store-0", "store-1":
            cluster.scheduler._pool.links[name].call = time_out_call
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cluster.scheduler.reserve_retained_space({digest: 10 * MEGABYTE}), 3)


@pytest.mark.parametrize("evictable_mb", [4, 12], ids=["fits_without_results", "never_fits"])
@run_async
async def test_restore_omits_unpinned_blobs_and_skips_a_job_that_does_not_fit(tmp_path, evictable_mb):
    async with run_stores(tmp_path / "source") as source:
        large, small = [await source.claim_partition(await source.submit_job(each)) for each in ("large", "small")]
        await append_blobs(source, large, [30 * MEGABYTE], 1)
        *unpinned, pinned = await append_blobs(source, small, [evictable_mb * MEGABYTE] * 2 + [2 * MEGABYTE], 1)
        (published,) = await append_blobs(source, small, [13 * MEGABYTE])
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 20) as (cluster, disks):
        with pytest.raises(StoreFullError, match=r"restored 1 of 2 jobs\njob 'large'"):
            await restore_sink(cluster.client, tmp_path / "backup")
        assert (await restore_sink(cluster.client, tmp_path / "backup", job_ids=["small"])).evicted_count == 2
        await cluster.restart_stores(*cluster.stores)
        assert not any("blobs:" in store.detail for store in await cluster.client.get_store_statuses())
        assert len(await cluster.client.blobs.read_blobs([pinned, published])) == 2

        for disk in disks:
            disk.free_space()
        assert (await restore_sink(cluster.client, tmp_path / "backup", job_ids=["small"])).evicted_count == 0
        assert len(await cluster.client.blobs.read_blobs(unpinned)) == 2


def count_copies(disks, digest):
    return sum(any(disk.root.rglob(digest.hex())) for disk in disks)


@run_async
async def test_stores_without_space_for_a_marker_evict_for_a_commit(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [25 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        for disk in disks[1:]:
            disk.fill_space(RESERVE_MB // 3 * MEGABYTE)

        await append_blobs(cluster, writer, [9 * MEGABYTE])

        await cluster.restart_stores(*cluster.stores)
        assert not any("blobs:" in store.detail for store in await cluster.client.get_store_statuses())


@run_async
async def test_restarted_stores_acknowledge_commits_although_evictable_blobs_do_not_fit(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [20 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await cluster.kill_stores("store-1", "store-2")
        for disk in disks[1:]:
            next(disk.root.rglob(digest.hex())).unlink()
            disk.fill_space((RESERVE_MB + 10) * MEGABYTE)
        cluster.start_nodes("store-1", "store-2")

        await append_blobs(cluster, writer, [MEGABYTE])

        for disk in disks[1:]:
            disk.free_space()
        await wait_until(lambda: count_copies(disks, digest) == 3)


async def evict_blobs(cluster, writer, store_names):
    """Make the stores evict the unpinned blobs of "job" for a submission, and return the writer of its next run."""
    await cluster.client.cancel_job("job")
    for name in store_names:
        await cluster.client._pool.links[name].call(CheckSpace(50 * MEGABYTE), None)
    next_writer = await cluster.claim_partition(await cluster.client.retry_job("job"), epoch=writer.ownership.epoch)
    next_writer.batches = writer.batches
    return next_writer


@run_async
async def test_pin_repairs_a_blob_that_a_majority_has_evicted(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [20 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await cluster.restart_stores(*cluster.stores)  # Their repair has then passed the entry.
        writer = await evict_blobs(cluster, writer, ["store-1", "store-2"])
        assert count_copies(disks, digest) == 1

        await writer.append_batch(pinned_digests=[digest])

        await wait_until(lambda: count_copies(disks, digest) == 3)


@pytest.mark.parametrize("is_restarted", [False, True])
@run_async
async def test_backup_reports_the_loss_of_a_blob_that_was_retained_again_after_its_eviction(tmp_path, is_restarted):
    async with (
        run_small_stores(tmp_path, 60) as (cluster, disks),
        serve_worker_blobs(cluster, [os.urandom(20 * MEGABYTE)]) as (sources, (digest,)),
    ):
        writer = await cluster.claim_partition(job := await cluster.submit_job("job"))
        await writer.append_batch({digest: sources}, retained_digests=frozenset([digest]), pinned_digests=[])
        await wait_until(lambda: count_copies(disks, digest) == 3)
        writer = await evict_blobs(cluster, writer, cluster.stores)
        if is_restarted:
            await cluster.restart_stores(*cluster.stores)
        assert not count_copies(disks, digest)
        assert not await cluster.scheduler.blobs.publish_blobs(job, {digest: (20 * MEGABYTE, sources)}, [digest])
        request = FindMissingBlobs(list(map_eviction_markers(job, [digest])))
        async with asyncio.timeout(APPEND_TIMEOUT_S):
            for link in cluster.scheduler._pool.links.values():
                while not await link.call(request, list[bytes]):
                    await asyncio.sleep(0.1)

        await cluster.kill_stores(*cluster.stores)
        for disk in disks:
            next(disk.root.rglob(digest.hex())).unlink()
        cluster.start_nodes(*cluster.stores)

        with pytest.raises(BlobUnavailableError):
            await back_up_sink(cluster.client, tmp_path / "backup")


@run_async
async def test_restore_gives_space_to_later_results_before_unpinned_blobs(tmp_path):
    async with run_stores(tmp_path / "source") as source:
        small, large, last = [await source.claim_partition(await source.submit_job(each)) for each in "abc"]
        (unpinned,) = await append_blobs(source, small, [2 * MEGABYTE], 0)
        await append_blobs(source, large, [20 * MEGABYTE], 0)
        (published,) = await append_blobs(source, last, [25 * MEGABYTE])
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 40) as (cluster, _):
        summary = await restore_sink(cluster.client, tmp_path / "backup")

        assert (summary.job_count, summary.unchanged_count, summary.evicted_count) == (3, 0, 1)
        assert len(await cluster.client.blobs.read_blobs([unpinned, published])) == 2


@run_async
async def test_checkpoint_reply_reports_an_eviction(tmp_path):
    async with run_small_stores(tmp_path, 40) as (cluster, disks):
        writer = await cluster.claim_partition(job := await cluster.submit_job("job"))
        digests = await append_blobs(cluster, writer, [20 * MEGABYTE, MEGABYTE], 1)
        await wait_until(lambda: list(disks[0].root.rglob(digests[0].hex())))
        request = SyncCheckpoints(job.key, [], [], retained=digests[:1])
        before = await cluster.scheduler.blobs.sync_checkpoints("store-0", request)

        await cluster.client.cancel_job("job")
        await cluster.client._pool.links["store-0"].call(CheckSpace(30 * MEGABYTE), None)

        after = await cluster.scheduler.blobs.sync_checkpoints("store-0", request)
        assert after.missing == digests[:1]
        assert after.eviction_token != before.eviction_token


@run_async
async def test_backup_reports_the_loss_of_a_blob_that_only_one_store_evicted(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [20 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await evict_blobs(cluster, writer, ["store-0"])
        await cluster.kill_stores(*cluster.stores)
        for disk in disks[1:]:
            next(disk.root.rglob(digest.hex())).unlink()
        cluster.start_nodes(*cluster.stores)

        try:
            await back_up_sink(cluster.client, tmp_path / "backup")
        except BlobUnavailableError:
            return
        raise AssertionError("expected BlobUnavailableError, but the backup succeeded")


@run_async
async def test_loss_after_a_minority_eviction_is_reported_by_stores_and_by_each_backup(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [20 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        (result,) = await append_blobs(cluster, await evict_blobs(cluster, writer, ["store-0"]), [1000])
        await cluster.kill_stores(*cluster.stores)
        for disk in disks[1:]:
            next(disk.root.rglob(digest.hex())).unlink()
        cluster.start_nodes(*cluster.stores)

        for name in "store-1", "store-2":
            await cluster.wait_for_status(name, lambda status: "no store holds 1" in status.detail)
        for number in 1, 2:
            with pytest.raises(BlobUnavailableError, match="saved 1 jobs without retained outputs"):
                await back_up_sink(cluster.client, tmp_path / "backup")
            ((_, saved_digest),) = (directory := BackupDirectory(tmp_path / "backup")).read_index(number)
            assert result in directory.load_job(saved_digest)[1]


@pytest.mark.parametrize("evicting_stores", [["store-0"], ["store-0", "store-2"]], ids=["minority", "majority"])
@run_async
async def test_store_decides_on_an_evicted_blob_once_an_absent_store_returns(tmp_path, evicting_stores):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        writer = await cluster.claim_partition(job := await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [20 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await evict_blobs(cluster, writer, evicting_stores)
        await cluster.client.cancel_job("job")
        await cluster.kill_stores("store-2")
        next(disks[1].root.rglob(digest.hex())).unlink()
        with pytest.raises(BlobUnavailableError):  # store-1 notices the damage.
            await cluster.client.blobs._blob_client.read_blobs(
                [digest], [cluster.client._pool.links["store-1"].address]
            )
        await cluster.wait_for_status("store-1", lambda status: status.state == "ready" and "repaired" in status.detail)
        await back_up_sink(cluster.client, tmp_path / "backup")

        cluster.start_nodes("store-2")

        request = FindMissingBlobs([digest] if len(evicting_stores) == 1 else [*map_eviction_markers(job, [digest])])
        async with asyncio.timeout(APPEND_TIMEOUT_S):
            while await cluster.scheduler._pool.links["store-1"].call(request, list[bytes]):
                await asyncio.sleep(0.1)
        assert not any("no store holds" in store.detail for store in await cluster.client.get_store_statuses())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the result waits until space is added")
@run_async
async def test_result_beside_pinned_blobs_of_another_job_commits_or_fails(tmp_path):
    async with run_small_stores(tmp_path, 40) as (cluster, disks):
        old, new = [await cluster.claim_partition(await cluster.submit_job(job_id)) for job_id in ("old", "new")]
        (digest,) = await append_blobs(cluster, old, [15 * MEGABYTE], 1)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await cluster.client.cancel_job("old")

        append = asyncio.create_task(append_blobs(cluster, new, [30 * MEGABYTE]))
        done, _ = await asyncio.wait([append], timeout=EVICTION_DELAY_S + 10)
        append.cancel()
        await asyncio.gather(append, return_exceptions=True)

        assert done


@run_async
async def test_result_beside_pinned_blobs_shows_full_stores_until_their_job_is_deleted(tmp_path):
    async with run_small_stores(tmp_path, 40) as (cluster, disks):
        old, new = [await cluster.claim_partition(await cluster.submit_job(job_id)) for job_id in ("old", "new")]
        (digest,) = await append_blobs(cluster, old, [15 * MEGABYTE], 1)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await cluster.client.cancel_job("old")

        async def are_stores_full():
            return all(store.state == "full" for store in await cluster.client.get_store_statuses())

        append = asyncio.create_task(append_blobs(cluster, new, [30 * MEGABYTE]))
        await wait_until(are_stores_full)

        await cluster.client.delete_job("old")
        await append


@run_async
async def test_restore_uploads_unpinned_blobs_before_it_creates_a_deferred_job(tmp_path, monkeypatch):
    async with run_stores(tmp_path / "source") as source:
        small, large = [await source.claim_partition(await source.submit_job(each)) for each in "ab"]
        (unpinned,) = await append_blobs(source, small, [2 * MEGABYTE], 0)
        await append_blobs(source, large, [40 * MEGABYTE], 0)
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 20) as (cluster, disks):
        restore_job, copy_counts = cluster.client.restore_job, {}

        async def count_copies_and_restore_job(image, *arguments):
            copy_counts[image.assignment.job.id] = count_copies(disks, unpinned)
            return await restore_job(image, *arguments)

        monkeypatch.setattr(cluster.client, "restore_job", count_copies_and_restore_job)

        summary = await restore_sink(cluster.client, tmp_path / "backup")

        assert copy_counts["a"] >= 2
        assert (summary.job_count, summary.unchanged_count, summary.evicted_count) == (2, 0, 1)


@run_async
async def test_result_evicts_only_the_unlogged_blob_whose_owner_was_replaced(tmp_path):
    async with (
        run_small_stores(tmp_path, 60) as (cluster, disks),
        serve_worker_blobs(cluster, [os.urandom(size * MEGABYTE) for size in (20, 20, 9)]) as (sources, digests),
    ):
        job = await cluster.submit_job("job", partition_count=2)
        writers = [await cluster.claim_partition(job, partition) for partition in range(2)]
        (abandoned, unlogged), pinned = sorted(digests[:2]), digests[2]  # The greater digest would be evicted first.
        for digest, partition in (abandoned, 0), (unlogged, 1), (pinned, 0):
            assert not await cluster.scheduler.blobs.publish_blobs(
                job, {digest: (1, sources)}, [digest], (partition, 1)
            )
            await wait_until(lambda digest=digest: count_copies(disks, digest) == 3)  # No repair covers it.
        await writers[0].append_batch({pinned: sources}, retained_digests=frozenset([pinned]), pinned_digests=[pinned])
        await cluster.claim_partition(job, 0, epoch=1)

        await append_blobs(cluster, writers[1], [20 * MEGABYTE])

        assert count_copies(disks, abandoned) < 2
        assert count_copies(disks, unlogged) == count_copies(disks, pinned) == 3


@run_async
async def test_submission_evicts_an_unlogged_blob_of_an_ended_job_but_no_marker(tmp_path):
    async with (
        run_small_stores(tmp_path, 60) as (cluster, disks),
        serve_worker_blobs(cluster, [os.urandom(20 * MEGABYTE)]) as (sources, (unlogged,)),
    ):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (evicted,) = await append_blobs(cluster, writer, [20 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, evicted) == 3)
        writer = await evict_blobs(cluster, writer, cluster.stores)
        owner = 0, writer.ownership.epoch
        assert not await cluster.scheduler.blobs.publish_blobs(writer.job, {unlogged: (1, sources)}, [unlogged], owner)
        await wait_until(lambda: count_copies(disks, unlogged) == 3)

        await evict_blobs(cluster, writer, cluster.stores)

        assert not count_copies(disks, unlogged)
        await back_up_sink(cluster.client, tmp_path / "backup")


@run_async
async def test_restore_creates_a_deferred_job_after_the_last_job_has_filled_the_stores(tmp_path, monkeypatch):
    async with run_stores(tmp_path / "source") as source:
        first, last = [await source.claim_partition(await source.submit_job(each)) for each in "ab"]
        await append_blobs(source, first, [40 * MEGABYTE], 0)
        await append_blobs(source, last, [10 * MEGABYTE], 0)
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 20) as (cluster, disks):
        for name in cluster.stores:
            await cluster.wait_for_status(name, lambda status: status.disk.available_bytes < 21 * MEGABYTE)
        restore_job = cluster.client.restore_job

        async def fill_stores_and_restore_job(image, *arguments):
            if image.assignment.job.id == "a":
                for name, disk in zip(cluster.stores, disks, strict=True):
                    (disk.root / "results").write_bytes(bytes(disk.get_free_bytes() - (RESERVE_MB - 1) * MEGABYTE))
                    await cluster.wait_for_status(name, lambda status: status.state == "full")
            return await restore_job(image, *arguments)

        monkeypatch.setattr(cluster.client, "restore_job", fill_stores_and_restore_job)

        summary = await restore_sink(cluster.client, tmp_path / "backup")

        assert (summary.job_count, summary.evicted_count) == (2, 1)


@run_async
async def test_loss_of_the_other_stores_files_is_no_loss_of_a_blob_that_all_had_evicted(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        writer = await cluster.claim_partition(job := await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [20 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await evict_blobs(cluster, writer, cluster.stores)

        async def has_blobs(name, digests):
            return not await cluster.scheduler._pool.links[name].call(FindMissingBlobs(list(digests)), list[bytes])

        await wait_until(lambda: has_blobs("store-0", map_confirmations(job, [digest])))
        await cluster.kill_stores("store-1", "store-2")
        for disk in disks[1:]:
            shutil.rmtree(disk.root / "blobs")
        cluster.start_nodes("store-1", "store-2")
        await cluster.wait_until_ready()

        await wait_until(lambda: has_blobs("store-1", map_eviction_markers(job, [digest])))
        assert not any("no store holds" in store.detail for store in await cluster.client.get_store_statuses())
        await back_up_sink(cluster.client, tmp_path / "backup")


@run_async
async def test_restore_counts_the_blobs_that_a_later_job_evicts(tmp_path):
    async with run_stores(tmp_path / "source") as source:
        for job_id in "ab":
            await append_blobs(
                source, await source.claim_partition(await source.submit_job(job_id)), [25 * MEGABYTE], 0
            )
            await source.client.cancel_job(job_id)
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 40) as (cluster, _):
        await cluster.kill_stores("store-2")  # Both uploads then go to the same stores.

        summary = await restore_sink(cluster.client, tmp_path / "backup")

        assert (summary.job_count, summary.evicted_count) == (2, 1)


@run_async
async def test_restore_omits_a_blob_that_one_store_refuses_while_another_is_down(tmp_path):
    async with run_stores(tmp_path / "source") as source:
        await append_blobs(source, await source.claim_partition(await source.submit_job("job")), [20 * MEGABYTE], 0)
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 10) as (cluster, disks):
        await cluster.kill_stores("store-2")
        await cluster.submit_job("other")
        disks[1].free_space()
        cluster.client.blobs = cluster.connect(Role.CLIENT, outage_timeout_s=3).blobs

        summary = await restore_sink(cluster.client, tmp_path / "backup", job_ids=["job"])

        assert (summary.job_count, summary.evicted_count) == (1, 1)


@run_async
async def test_download_names_every_blob_that_no_store_holds(tmp_path):
    async with run_stores(tmp_path) as cluster:
        digests = {tmp_path / f"blob-{index}": bytes([index]) * 32 for index in range(100)}

        with pytest.raises(BlobUnavailableError) as raised:
            await cluster.client.blobs.download_blobs(digests)

        assert set(raised.value.digests) == set(digests.values())


@run_async
async def test_restore_evicts_an_ended_jobs_blob_for_that_of_a_running_job(tmp_path):
    async with run_stores(tmp_path / "source") as source:
        writer = await source.claim_partition(await source.submit_job("saved"))
        digests = await append_blobs(source, writer, [25 * MEGABYTE], 0)
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 40) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("live"))
        (digest,) = await append_blobs(cluster, writer, [25 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await cluster.client.cancel_job("live")

        summary = await restore_sink(cluster.client, tmp_path / "backup", job_ids=["saved"])

        assert summary.evicted_count == 0
        assert not await cluster.client.blobs.find_minority_digests(digests)


@pytest.mark.parametrize("full_stores", [(0, 1, 2), (0,)], ids=["majority", "minority"])
@run_async
async def test_restore_evicts_nothing_for_evictable_blobs_of_an_ended_job(tmp_path, full_stores):
    async with run_stores(tmp_path / "source") as source:
        await append_blobs(source, await source.claim_partition(await source.submit_job("saved")), [25 * MEGABYTE], 0)
        await source.client.cancel_job("saved")
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 40) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("live"))
        (digest,) = await append_blobs(cluster, writer, [25 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await cluster.client.cancel_job("live")
        for disk in disks[len(full_stores) :]:
            disk.free_space()

        summary = await restore_sink(cluster.client, tmp_path / "backup", job_ids=["saved"])

        assert count_copies(disks, digest) >= 2
        assert (summary.job_count, summary.evicted_count) == (1, int(len(full_stores) == 3))


@pytest.mark.parametrize("job_ids", [("ended", "running"), ("running", "ended"), ("ended", "running", "last")])
@run_async
async def test_restore_gives_space_to_a_running_job_before_ended_ones(tmp_path, job_ids):
    digests = {}
    async with run_stores(tmp_path / "source") as source:
        for job_id in job_ids:
            writer = await source.claim_partition(await source.submit_job(job_id))
            digests[job_id] = await append_blobs(source, writer, [25 * MEGABYTE], 0)
            if job_id != "running":
                await source.client.cancel_job(job_id)
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_small_stores(tmp_path / "target", 40) as (cluster, _):
        for name in cluster.stores:
            await cluster.wait_for_status(name, lambda status: status.disk.available_bytes < 41 * MEGABYTE)
        await cluster.kill_stores("store-2")  # All uploads then go to the same stores.

        summary = await restore_sink(cluster.client, tmp_path / "backup")

        assert (summary.job_count, summary.evicted_count) == (len(job_ids), len(job_ids) - 1)
        assert not await cluster.client.blobs.find_minority_digests(digests["running"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a full store writes no confirmation")
@run_async
async def test_eviction_is_no_loss_after_the_disks_beside_a_full_store_are_lost(tmp_path):
    async with run_small_stores(tmp_path, 60) as (cluster, disks):
        writer = await cluster.claim_partition(job := await cluster.submit_job("job"))
        (digest,) = await append_blobs(cluster, writer, [20 * MEGABYTE], 0)
        await wait_until(lambda: count_copies(disks, digest) == 3)
        await evict_blobs(cluster, writer, ["store-0"])  # One marker is not confirmed.
        (disks[0].root / "other").write_bytes(bytes(disks[0].get_free_bytes() - (RESERVE_MB - 1) * MEGABYTE))
        await cluster.wait_for_status("store-0", lambda status: status.state == "full")
        await cluster.client.cancel_job("job")
        for name in "store-1", "store-2":
            await cluster.client._pool.links[name].call(CheckSpace(50 * MEGABYTE), None)
        request = FindMissingBlobs(list(map_confirmations(job, [digest])))

        async def is_confirmed():
            return not await cluster.scheduler._pool.links["store-1"].call(request, list[bytes])

        await wait_until(is_confirmed)
        await cluster.kill_stores("store-1", "store-2")
        for disk in disks[1:]:
            shutil.rmtree(disk.root / "blobs")
        cluster.start_nodes("store-1", "store-2")
        await cluster.wait_until_ready("store-1", "store-2")

        assert not any("no store holds" in store.detail for store in await cluster.client.get_store_statuses())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its owner may still log it")
@run_async
async def test_result_evicts_a_blob_that_its_current_owner_never_logs(tmp_path):
    async with (
        run_small_stores(tmp_path, 40) as (cluster, disks),
        serve_worker_blobs(cluster, [os.urandom(20 * MEGABYTE)]) as (sources, (unlogged,)),
    ):
        writer = await cluster.claim_partition(job := await cluster.submit_job("job"))
        owner = 0, writer.ownership.epoch
        await cluster.scheduler.blobs.publish_blobs(job, {unlogged: (1, sources)}, [unlogged], owner)
        await wait_until(lambda: count_copies(disks, unlogged) == 3)
        await writer.append_batch()

        append = asyncio.create_task(append_blobs(cluster, writer, [25 * MEGABYTE]))
        done, _ = await asyncio.wait([append], timeout=EVICTION_DELAY_S + 10)
        append.cancel()
        await asyncio.gather(append, return_exceptions=True)

        assert done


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
        next(disks[0].root.rglob(committed.hex())).unlink()
        cluster.start_nodes("store-0")  # It cannot catch up alone.
        request = PublishBlobs(get_result_bucket(job), {waiting: sources})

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
