"""Restoring into stores that already hold jobs."""

import asyncio
import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forerun.blobs.client import BlobClient
from forerun.client.status import lookup
from forerun.client.status.monitor import select_jobs
from forerun.errors import FencedError, InvalidInputError
from forerun.net.tls import Role
from forerun.sink.backup import back_up_sink
from forerun.sink.backup_directory import BackupDirectory
from forerun.sink.blob_protocol import (
    BlobSet,
    CheckSpace,
    StoreBlobs,
    StoreFullError,
    get_staging_bucket,
    get_submission_bucket,
)
from forerun.sink.records import PinSet
from forerun.sink.restore import restore_sink
from forerun.store.maintenance.retries import REPAIR_INTERVAL_S
from forerun.store.recovery.salvage import SalvagedSink
from tests.harness.backups import has_intact_blobs, load_saved_jobs, unpack_blobs
from tests.harness.blob_files import corrupt_blobs, find_blob_path, make_reads_fail
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import LogWriter, compile_job, run_stores, serve_worker_blobs
from tests.harness.support import find_paths


async def read_job(cluster, job_id="job"):
    job, _ = await cluster.client.get_job(job_id)
    digests = await LogWriter(cluster.client, job, 0, None).read_digests()
    return job.state, job.run, await cluster.client.read_batches(digests)


async def continue_job(cluster):
    image = await cluster.client.get_job_image("job")
    writer = await cluster.claim_partition(image.assignment.job, epoch=image.assignment.owners[0].epoch)
    _, _, writer.batches = await read_job(cluster)
    return writer


@run_async
async def test_later_backup_extends_a_restored_job_and_an_earlier_one_removes_nothing(tmp_path):
    backup = tmp_path / "backup"
    async with run_stores(tmp_path / "source") as source, run_stores(tmp_path / "target") as target:
        for job_id in ("job", "deleted"):
            await (await source.claim_partition(await source.submit_job(job_id))).append_batches(3)
            await source.client.cancel_job(job_id)
        await back_up_sink(source.client, backup)
        await source.client.delete_job("deleted")
        await source.client.retry_job("job")
        writer = await continue_job(source)
        await writer.append_batches(6)
        await writer.append_batch(settled=True)
        await back_up_sink(source.client, backup)

        await restore_sink(target.client, backup, 1)
        assert await read_job(target) == ("cancelled", 1, writer.batches[:3])
        assert (await restore_sink(target.client, backup, 2)).unchanged_count == 0
        assert (await restore_sink(target.client, backup, 1)).unchanged_count == 2
        await target.restart_stores(*target.stores)  # Each has then collected the replaced job.
        assert await read_job(target) == ("succeeded", 2, writer.batches)
        assert len((await read_job(target, "deleted"))[2]) == 3


@pytest.mark.parametrize("commit_time", ["before", "during", "after"])
@run_async
async def test_restore_over_a_running_job_never_retracts_a_commit(tmp_path, commit_time):
    backup = tmp_path / "backup"
    async with run_stores(tmp_path) as cluster:
        original = await cluster.claim_partition(await cluster.submit_job("job"))
        for is_last in (False, True):
            await original.append_batch(settled=is_last)
            await back_up_sink(cluster.client, backup)
        await cluster.client.delete_job("job")
        await restore_sink(cluster.client, backup, 1)
        writer, restore_job = await continue_job(cluster), cluster.client.restore_job

        async def commit_and_restore(*arguments):
            await writer.append_batch()
            return await restore_job(*arguments)

        if commit_time == "after":
            await restore_sink(cluster.client, backup)
            with pytest.raises(FencedError):
                await writer.append_batch()
            assert await read_job(cluster) == ("succeeded", 1, original.batches)
            return
        if commit_time == "before":
            await writer.append_batch()
        else:
            cluster.client.restore_job = commit_and_restore
        with pytest.raises(InvalidInputError, match="continued differently"):
            await restore_sink(cluster.client, backup)
        assert await read_job(cluster) == ("running", 1, writer.batches)


@run_async
async def test_deleted_job_returns_to_a_cluster_in_use(tmp_path):
    backup = tmp_path / "backup"
    async with run_stores(tmp_path) as cluster:
        for job_id in ("job", "obsolete", "reused id"):
            await (await cluster.claim_partition(await cluster.submit_job(job_id))).append_batch(settled=True)
        expected = await read_job(cluster)
        await back_up_sink(cluster.client, backup)
        for job in await cluster.client.list_jobs():
            await cluster.client.delete_job(job.id)
        await wait_until(lambda: not any(map(cluster.list_blobs, cluster.stores)))
        await back_up_sink(cluster.client, backup)
        writer = await cluster.claim_partition(await cluster.submit_job("reused id"))

        for number, job_id, message in [(2, "job", "not in backup 2"), (None, "typo", "not in any backup")]:
            with pytest.raises(InvalidInputError, match=message):
                await restore_sink(cluster.client, backup, number, [job_id, "obsolete"])
        with pytest.raises(InvalidInputError, match="another job was submitted under its id"):
            await restore_sink(cluster.client, backup, job_ids=["reused id"])
        for _ in range(2):  # The second restore overlaps the collection.
            assert (await restore_sink(cluster.client, backup, job_ids=["job"])).numbers == [1]
            assert await read_job(cluster) == expected
            assert [job.id for job in await cluster.client.list_jobs()] == ["reused id", "job"]
            await cluster.client.delete_job("job")
        await writer.append_batch()
        await writer.check_log()


@run_async
async def test_backup_waits_for_no_other_file_system(tmp_path, monkeypatch):
    async with run_stores(tmp_path) as cluster:
        await cluster.submit_job("job")
        monkeypatch.delattr("os.sync")  # It blocks while any disk of the machine hangs.
        assert (await back_up_sink(cluster.client, tmp_path / "backup")).job_count == 1


@run_async
async def test_backup_adds_the_pins_that_an_earlier_release_omitted_from_an_ended_job(tmp_path, monkeypatch):
    async def get_image_with_lost_pins(job_id, has_pin_sets=True):
        return replace(await get_job_image(job_id, False), pin_sets={"": PinSet(None)} if has_pin_sets else {})

    async with run_stores(tmp_path) as cluster:
        client, root, pin_sets = cluster.client, tmp_path / "backup", {"": PinSet(bytes(range(16)))}
        await cluster.submit_job("job")
        await client.cancel_job("job")
        image = await client.get_job_image("job")
        await client.delete_job("job")
        await client.restore_job(replace(image, pin_sets=pin_sets), [[]], compile_job("job").blobs)
        with monkeypatch.context() as patch:
            get_job_image = client.get_job_image
            patch.setattr(client, "get_job_image", get_image_with_lost_pins)
            await back_up_sink(client, root)

        await back_up_sink(client, root)

        assert [saved.image.pin_sets for saved, _, _ in await load_saved_jobs(root)] == [pin_sets]


@run_async
async def test_restore_sends_each_blob_once(tmp_path, monkeypatch):
    sent_digests, upload_blobs = [], BlobClient.upload_blobs

    async def record_upload(client, address, bucket, blobs):
        sent_digests.extend(blobs)
        await upload_blobs(client, address, bucket, blobs)

    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        for output_bytes in (16, 3 << 20, 16):
            await writer.append_batch(output_bytes=output_bytes)
        await cluster.client.cancel_job("job")
        await back_up_sink(cluster.client, tmp_path / "backup")
        digests = await writer.read_digests()
        await cluster.client.delete_job("job")
        await cluster.restart_stores(*cluster.stores)  # Each has then collected the job.
        monkeypatch.setattr(BlobClient, "upload_blobs", record_upload)

        await restore_sink(cluster.client, tmp_path / "backup")

        assert [sent_digests.count(digest) for digest in digests] == [1, 1, 1]
        assert await read_job(cluster) == ("cancelled", 1, writer.batches)


@run_async
async def test_restore_uploads_a_blob_that_every_store_has_lost(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batch(settled=True)
        await back_up_sink(cluster.client, tmp_path / "backup")
        (digest,) = await writer.read_digests()
        await wait_until(lambda: all(digest in cluster.list_blobs(name) for name in cluster.stores))
        with cluster.keep_paused(*cluster.stores):
            for name in cluster.stores:
                corrupt_blobs(cluster.get_data_dir(name), [digest])
        assert (await restore_sink(cluster.client, tmp_path / "backup")).unchanged_count == 0
        await writer.check_log()


@run_async
async def test_backup_includes_a_job_that_a_restore_replaces_meanwhile(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        for is_last in (False, True):
            await writer.append_batch(settled=is_last)
            await back_up_sink(cluster.client, tmp_path / "old")
        await cluster.client.delete_job("job")
        await restore_sink(cluster.client, tmp_path / "old", 1)
        get_job_image = cluster.client.get_job_image

        async def restore_and_get_image(job_id):
            await restore_sink(cluster.client, tmp_path / "old")
            return await get_job_image(job_id)

        cluster.client.get_job_image = restore_and_get_image
        assert (await back_up_sink(cluster.client, tmp_path / "new")).job_count == 1


@run_async
async def test_restore_of_one_job_skips_and_names_a_damaged_index(tmp_path):
    async with run_stores(tmp_path) as cluster:
        await cluster.submit_job("job")
        for _ in range(2):
            await back_up_sink(cluster.client, tmp_path / "backup")
        (tmp_path / "backup/indexes/2").write_bytes(b"")
        summary = await restore_sink(cluster.client, tmp_path / "backup", job_ids=["job"])
        assert (summary.numbers, summary.skipped_numbers) == ([1], [2])
        with pytest.raises(InvalidInputError, match="indexes/2 does not match"):
            await restore_sink(cluster.client, tmp_path / "backup", 2, ["job"])


@run_async
async def test_backup_deletes_the_partial_files_of_a_killed_one(tmp_path):
    async with run_stores(tmp_path) as cluster:
        await back_up_sink(cluster.client, tmp_path / "backup")
        (path := tmp_path / "backup/blobs/00/.partial-0123").touch()
        await back_up_sink(cluster.client, tmp_path / "backup")
        assert not path.exists()


@run_async
async def test_restored_job_keeps_its_age_in_a_search(tmp_path, monkeypatch):
    async def match_every_job(sink, jobs, *arguments):
        return [SimpleNamespace(job=job, has_exact_match=True, groups=[]) for job in jobs]

    monkeypatch.setattr(lookup, "search_groups", match_every_job)
    async with run_stores(tmp_path) as cluster:
        for job_id in ("old", "new"):
            await (await cluster.claim_partition(await cluster.submit_job(job_id))).append_batch(settled=True)
        await back_up_sink(cluster.client, tmp_path / "backup")
        await cluster.client.delete_job("old")
        await restore_sink(cluster.client, tmp_path / "backup", job_ids=["old"])
        search = await lookup.search_samples(SimpleNamespace(sink=cluster.client), None, "sample")
        assert [job.job_id for job in search.jobs] == ["new", "old"]
        assert [job.id for job in select_jobs(await cluster.client.list_jobs_by_submission(), 1)] == ["new"]


async def lose_files(cluster, digests):
    """Delete the files that hold digests from every store, and wait until each store says so."""
    await wait_until(lambda: all(set(digests) <= cluster.list_blobs(name) for name in cluster.stores))
    await cluster.kill_stores(*cluster.stores)
    for name in cluster.stores:
        while remaining := set(digests) & cluster.list_blobs(name):
            find_blob_path(cluster.get_data_dir(name), remaining.pop()).unlink()
    cluster.start_nodes(*cluster.stores)
    for name in cluster.stores:
        await cluster.wait_for_status(
            name, lambda status: status.state == "ready" and "no store holds" in status.detail
        )


@run_async
async def test_restore_repairs_every_store_and_every_job_that_shared_a_lost_file(tmp_path):
    async with run_stores(tmp_path) as cluster:
        async with serve_worker_blobs(cluster, [os.urandom(3 << 20)]) as (sources, digests):
            for job_id in ("first", "second"):
                writer = await cluster.claim_partition(await cluster.submit_job(job_id))
                await writer.append_batch(dict.fromkeys(digests, sources), settled=True)
        await back_up_sink(cluster.client, tmp_path / "backup")
        await lose_files(cluster, digests)
        assert (await restore_sink(cluster.client, tmp_path / "backup")).unchanged_count == 0
        await cluster.client.delete_job("first")
        for name in cluster.stores:
            await cluster.wait_for_status(name, lambda status: "no store holds" not in status.detail)
            await wait_until(lambda name=name: set(digests) <= cluster.list_blobs(name))


async def list_sealed_digests(cluster, job, log_length):
    """Return the digests of the segments if they cover log_length entries, and otherwise a false value."""
    (segments,) = await cluster.client.list_segments(job)
    return segments and segments[-1].end_index == log_length and [each.digest for each in segments]


@run_async
async def test_restore_repairs_a_lost_log_segment(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batches(4)
        await writer.append_batch(settled=True)
        await back_up_sink(cluster.client, tmp_path / "backup")
        ((saved, _, _),) = await load_saved_jobs(tmp_path / "backup")
        ((segment,),) = saved.segments
        await wait_until(lambda: list_sealed_digests(cluster, writer.job, log_length=5))
        await lose_files(cluster, [segment.digest])
        await restore_sink(cluster.client, tmp_path / "backup")
        await writer.check_log()


@run_async
async def test_confirmed_loss_does_not_keep_a_majority_waiting_for_an_absent_store(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batch(settled=True, output_bytes=3 << 20)
        await lose_files(cluster, await writer.read_digests())
        await cluster.kill_stores("store-2")
        cluster.get_etcd_process("store-0").kill()
        await asyncio.sleep(2)
        await cluster.submit_job("next")
        await cluster.wait_for_status("store-0", lambda status: "no store holds" in status.detail)


@run_async
async def test_restore_writes_nothing_to_an_intact_job(tmp_path):
    async with run_stores(tmp_path) as cluster:
        await (await cluster.claim_partition(await cluster.submit_job("job"))).append_batch(settled=True)
        for _ in range(2):
            await back_up_sink(cluster.client, tmp_path / "backup")
        make_reads_fail(tmp_path / "backup/indexes/2")
        summary = await restore_sink(cluster.client, tmp_path / "backup", job_ids=["job"])
        assert (summary.unchanged_count, summary.skipped_numbers) == (1, [2])


@run_async
async def test_backup_keeps_the_finished_downloads_of_a_killed_one(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batch(output_bytes=2 << 20)
        await back_up_sink(cluster.client, (directory := BackupDirectory(tmp_path / "backup")).root)
        (digest,) = await writer.read_digests()
        directory.get_path(digest).rename(directory.get_staging_path(digest))
        (directory.root / "indexes/1").unlink()
        assert (await back_up_sink(cluster.client, directory.root)).copied_blob_count == 0


@run_async
async def test_salvage_saves_the_retained_outputs_of_a_submitted_and_of_a_restored_job(tmp_path):
    async def salvage_job(cluster, backup):
        await cluster.kill_stores(*cluster.stores)
        copies = list(map(cluster.get_data_dir, cluster.stores))
        for sink in (SalvagedSink(copy, (), copies) for copy in copies):
            if [job.state for job in await sink.list_jobs()] == ["cancelled"]:  # A minority may lag.
                assert (await back_up_sink(sink, backup)).job_count == 1
        assert await has_intact_blobs(backup, *digests)

    async with run_stores(tmp_path / "source") as source, run_stores(tmp_path / "target") as target:
        writer = await source.claim_partition(await source.submit_job("job"))
        async with serve_worker_blobs(source, [os.urandom(5000), os.urandom(2 << 20)]) as (sources, digests):
            await writer.append_batch(dict.fromkeys(digests, sources), retained_digests=frozenset(digests))
        await source.client.cancel_job("job")
        await salvage_job(source, tmp_path / "first")
        await restore_sink(target.client, tmp_path / "first")
        await salvage_job(target, tmp_path / "second")


@run_async
async def test_restore_repairs_the_lost_log_segments_of_a_retried_job(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batches(5)
        await cluster.client.cancel_job("job")
        await wait_until(lambda: list_sealed_digests(cluster, writer.job, log_length=5))
        await cluster.client.retry_job("job")
        writer = await continue_job(cluster)
        await writer.append_batches(4)
        await writer.append_batch(settled=True)
        digests = await wait_until(lambda: list_sealed_digests(cluster, writer.job, log_length=10))
        await back_up_sink(cluster.client, tmp_path / "backup")
        await lose_files(cluster, digests)
        await restore_sink(cluster.client, tmp_path / "backup")
        await writer.check_log()


@run_async
async def test_stores_keep_the_retained_outputs_of_a_deleted_job_during_its_restore(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        async with serve_worker_blobs(cluster, [content := os.urandom(2 << 20)]) as (sources, (digest,)):
            await writer.append_batch({digest: sources}, retained_digests=frozenset([digest]))
        await cluster.client.cancel_job("job")
        await back_up_sink(cluster.client, tmp_path / "backup")
        await cluster.client.delete_job("job")
        await wait_until(lambda: not any(digest in cluster.list_blobs(name) for name in cluster.stores))
        restore_job = cluster.client.restore_job

        async def restore_after_collection(*arguments):
            await asyncio.sleep(3 * REPAIR_INTERVAL_S)
            assert await cluster.client.read_blob(digest) == content
            return await restore_job(*arguments)

        cluster.client.restore_job = restore_after_collection
        assert (await restore_sink(cluster.client, tmp_path / "backup")).job_count == 1


@run_async
async def test_uploads_of_an_abandoned_replacement_are_deleted_when_their_space_is_needed(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        for is_last in (False, True):
            await writer.append_batch(settled=is_last, output_bytes=2 << 20)  # Too large to be sent inline.
            await back_up_sink(cluster.client, tmp_path / "backup")
        _, last_digest = await writer.read_digests()

        def is_last_batch_stored():
            return any(last_digest in cluster.list_blobs(name) for name in cluster.stores)

        async def stage_and_abort(*arguments):
            await stage_submission(*arguments)
            assert is_last_batch_stored()
            raise InterruptedError

        await cluster.client.delete_job("job")
        await wait_until(lambda: not is_last_batch_stored())
        await restore_sink(cluster.client, tmp_path / "backup", 1)
        client = cluster.connect(Role.CLIENT)
        stage_submission, client.blobs.stage_submission = client.blobs.stage_submission, stage_and_abort
        with pytest.raises(InterruptedError):
            await restore_sink(client, tmp_path / "backup")

        async def request_space():
            for name in cluster.stores:
                with pytest.raises(StoreFullError):
                    await cluster.call_store(Role.CLIENT, CheckSpace(1 << 60), None, name)
            return not is_last_batch_stored()

        await wait_until(request_space)
        await restore_sink(cluster.client, tmp_path / "backup")
        assert await read_job(cluster) == ("succeeded", writer.job.run, writer.batches)


@run_async
async def test_restored_retained_output_is_stored_once_and_repaired(tmp_path):
    def count_copies(name):
        return sum(
            path.read_bytes().count(content) for path in find_paths(target.get_data_dir(name), "blobs/*/*/*.pack")
        )

    async with run_stores(tmp_path / "source") as source, run_stores(tmp_path / "target") as target:
        writer = await source.claim_partition(await source.submit_job("job"))
        async with serve_worker_blobs(source, [content := os.urandom(5000)]) as (sources, (digest,)):
            await writer.append_batch({digest: sources}, retained_digests=frozenset([digest]))
        await source.client.cancel_job("job")
        await back_up_sink(source.client, tmp_path / "backup")
        await restore_sink(target.client, tmp_path / "backup")
        await target.restart_stores(*target.stores)
        assert list(map(count_copies, target.stores)) == [1, 1, 1]
        await target.kill_stores(*target.stores)
        for name in target.stores[:2]:
            find_blob_path(target.get_data_dir(name), digest).unlink()
        target.start_nodes(*target.stores)
        await target.wait_until_ready()
        assert list(map(count_copies, target.stores)) == [1, 1, 1]


async def back_up_and_delete_job(cluster, directory, retained_content):
    """Return the staging bucket of the job, and the digest of its retained output."""
    writer = await cluster.claim_partition(await cluster.submit_job("job"))
    async with serve_worker_blobs(cluster, [retained_content]) as (sources, (digest,)):
        await writer.append_batch({digest: sources}, retained_digests=frozenset([digest]))
    await cluster.client.cancel_job("job")
    await back_up_sink(cluster.client, directory)
    await wait_until(lambda: count_holders(cluster, digest) == 3)
    await cluster.client.delete_job("job")
    await wait_until(lambda: not count_holders(cluster, digest))
    return get_staging_bucket(get_submission_bucket("job", writer.job.bucket_key)), digest


def count_holders(cluster, digest):
    return sum(digest in cluster.list_blobs(name) for name in cluster.stores)


async def restore_and_count_holders(cluster, directory, digest):
    """Return how many stores hold digest as soon as the restored job is recorded."""
    restore_job, holder_counts = cluster.client.restore_job, []

    async def restore_and_count(*arguments):
        await restore_job(*arguments)
        holder_counts.append(count_holders(cluster, digest))

    cluster.client.restore_job = restore_and_count
    await restore_sink(cluster.client, directory)
    return holder_counts[0]


@run_async
async def test_repeated_restore_brings_a_retained_output_from_one_store_to_a_majority(tmp_path):
    async with run_stores(tmp_path) as cluster:
        bucket, digest = await back_up_and_delete_job(cluster, tmp_path / "backup", content := os.urandom(5000))
        await cluster.kill_stores("store-2")
        (job,) = await cluster.client.list_jobs(deleted=True)
        with cluster.client.blobs.hold_uploads(job.id, job.bucket_key):  # As the interrupted restore did.
            await cluster.call_store(Role.STORE, StoreBlobs(bucket, BlobSet({digest: content})), object)
        assert await restore_and_count_holders(cluster, tmp_path / "backup", digest) == 2


@run_async
async def test_restore_uploads_a_retained_output_again_after_the_replacement_of_its_stores(tmp_path):
    async with run_stores(tmp_path) as cluster:
        _, digest = await back_up_and_delete_job(cluster, tmp_path / "backup", os.urandom(5000))
        stage_submission = cluster.client.blobs.stage_submission

        async def stage_and_replace_disks(*arguments):
            cluster.client.blobs.stage_submission = stage_submission
            staged = await stage_submission(*arguments)
            for name in [name for name in cluster.stores if digest in cluster.list_blobs(name)]:
                await cluster.kill_stores(name)
                cluster.replace_disk(name, None)
                cluster.start_nodes(name)
                await cluster.wait_until_ready()
            return staged

        cluster.client.blobs.stage_submission = stage_and_replace_disks
        assert await restore_and_count_holders(cluster, tmp_path / "backup", digest) >= 2


@run_async
async def test_restore_names_a_read_error_of_the_backup_during_its_uploads(tmp_path):
    async with run_stores(tmp_path) as cluster:
        await back_up_and_delete_job(cluster, tmp_path / "backup", b"retained")
        await unpack_blobs(tmp_path / "backup")  # Packed blobs are read before the upload.
        stage_submission = cluster.client.blobs.stage_submission

        async def fail_reads_and_stage(job_id, bucket_key, blobs, *arguments):
            for path in blobs.values():
                path.unlink()
                path.symlink_to(path)
            return await stage_submission(job_id, bucket_key, blobs, *arguments)

        cluster.client.blobs.stage_submission = fail_reads_and_stage
        with pytest.raises(InvalidInputError, match=r"cannot read a file for its upload.*backup/blobs"):
            await restore_sink(cluster.client, tmp_path / "backup")
        assert await cluster.client.list_jobs() == []
