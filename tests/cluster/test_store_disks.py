"""Damaged, unreadable, hanging and unwritable blob files, on real stores."""

import asyncio
import os
import shutil
from contextlib import closing, suppress

import pytest

from forerun.blobs.client import BlobClient
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.net.tls import Role
from tests.harness.blob_files import corrupt_blobs, find_blob_path, make_reads_fail, make_reads_hang
from tests.harness.coroutines import run_async, wait_until
from tests.harness.disk_damage import flip_bits
from tests.harness.stores import compile_job, run_stores, serve_worker_blobs


async def finish_job(cluster):
    """Commit a packed and an unpacked blob. Return the writer and those blobs once every store has all blobs."""
    writer = await cluster.claim_partition(await cluster.submit_job("job"))
    contents = [os.urandom(5000), os.urandom(2 << 20)]
    async with serve_worker_blobs(cluster, contents) as (sources, digests):
        await writer.append_batch(dict.fromkeys(digests, sources), settled=True)
        await wait_until(lambda: len({frozenset(cluster.list_blobs(name)) for name in cluster.stores}) == 1)
    return writer, dict(zip(digests, contents, strict=True))


async def wait_for_repair(cluster, name):
    """Wait until the store has reported a repair, and check that it alone can serve every blob."""
    digests = cluster.list_blobs(cluster.stores[-1])
    await wait_until(lambda: cluster.list_blobs(name) == digests)
    await cluster.wait_for_status(name, lambda status: status.state == "ready" and "blobs: repaired" in status.detail)
    config = cluster.get_config(Role.CLIENT)
    with closing(BlobClient(config.credentials, Role.STORE)) as client:
        assert (await client.read_blobs(digests, [config.get_member(name).address])).keys() == digests


@run_async
async def test_damaged_files_of_an_ended_job_are_reported_and_repaired(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer, blobs = await finish_job(cluster)
        data_dir = cluster.get_data_dir("store-0")
        faults = (
            lambda path: corrupt_blobs(data_dir),
            lambda path: os.truncate(path, 50),
            os.unlink,
            make_reads_fail,
            lambda path: shutil.rmtree(path.parent, ignore_errors=True),
        )
        for damage_file in faults:
            await cluster.kill_stores("store-0")
            for path in [find_blob_path(data_dir, digest) for digest in blobs]:
                damage_file(path)
            cluster.start_nodes("store-0")
            await wait_for_repair(cluster, "store-0")
        await writer.check_log()


@run_async
async def test_store_becomes_ready_although_a_running_job_has_an_unreadable_blob(tmp_path):
    async with run_stores(tmp_path) as cluster:
        job = await cluster.submit_job("job")
        await wait_until(lambda: all(job.manifest_digest in cluster.list_blobs(name) for name in cluster.stores))
        await cluster.kill_stores("store-0")
        make_reads_fail(find_blob_path(cluster.get_data_dir("store-0"), job.manifest_digest))
        cluster.start_nodes("store-0")
        await wait_for_repair(cluster, "store-0")


@run_async
async def test_hanging_reads_do_not_hold_up_readers_and_are_repaired(tmp_path):
    async with run_stores(tmp_path) as cluster:
        _, blobs = await finish_job(cluster)
        packed_path, unpacked_path = (find_blob_path(cluster.get_data_dir("store-0"), digest) for digest in blobs)
        config = cluster.get_config(Role.CLIENT)
        with make_reads_hang(packed_path), make_reads_hang(unpacked_path):
            for digest, content in blobs.items():
                with closing(BlobClient(config.credentials, Role.STORE)) as client:
                    read = client.read_blobs([digest], [member.address for member in config.stores])
                    assert await asyncio.wait_for(read, 60) == {digest: content}
            await wait_for_repair(cluster, "store-0")


@run_async
async def test_blob_that_no_store_has_is_reported_and_stops_nothing(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer, (lost, intact) = await finish_job(cluster)
        await cluster.kill_stores(*cluster.stores)
        for name in cluster.stores:
            assert corrupt_blobs(cluster.get_data_dir(name), {lost})
        cluster.start_nodes(*cluster.stores)
        for name in cluster.stores:
            await cluster.wait_for_status(name, lambda status: status.state == "ready" and "no store" in status.detail)
        with pytest.raises(BlobUnavailableError):
            await cluster.client.read_blob(lost)
        await cluster.client.read_blob(intact)
        await writer.check_log()


@run_async
async def test_copy_that_was_misread_once_is_served_while_a_store_is_paused(tmp_path):
    async with run_stores(tmp_path) as cluster:
        (digest, content), _ = (await finish_job(cluster))[1].items()
        path = find_blob_path(cluster.get_data_dir("store-0"), digest)
        offset = path.read_bytes().index(content)

        async def read_blob():
            with suppress(BlobUnavailableError):
                return await cluster.client.read_blob(digest)

        with cluster.keep_paused("store-2"):
            flip_bits(path, [offset])
            find_blob_path(cluster.get_data_dir("store-1"), digest).unlink()  # As if it had not yet copied the blob.
            assert await read_blob() is None
            await wait_until(lambda: cluster.count_messages("store-0", "waiting for store-2"))
            flip_bits(path, [offset])
            assert await wait_until(read_blob) == content


@run_async
async def test_store_that_cannot_write_blobs_is_not_ready_until_it_can(tmp_path):
    async with run_stores(tmp_path) as cluster:
        buckets_path = cluster.get_data_dir("store-0") / "blobs/groups"
        buckets_path.rmdir()
        buckets_path.touch()  # Unlike a change of mode, this also stops root.
        job = await cluster.submit_job("job")
        status = await cluster.wait_for_status("store-0", lambda status: status.state == "faulty")
        assert "cannot write blobs" in status.detail
        buckets_path.unlink()
        await cluster.wait_until_ready()
        await wait_until(lambda: job.manifest_digest in cluster.list_blobs("store-0"))


@run_async
async def test_majority_for_the_records_is_not_enough_without_one_for_the_blobs(tmp_path):
    async with run_stores(tmp_path) as cluster:
        paths = [cluster.get_data_dir(name) / "blobs/groups" for name in ("store-1", "store-2")]
        for path in paths:
            path.rmdir()
            path.touch()
        with pytest.raises(ClusterUnavailableError, match="no majority"):
            await cluster.connect(Role.CLIENT, outage_timeout_s=3).submit_job("job", compile_job("job"), True, 0)
        assert await cluster.client.list_jobs() == []
        paths[0].unlink()
        assert [await cluster.submit_job("job")] == await cluster.client.list_jobs()
