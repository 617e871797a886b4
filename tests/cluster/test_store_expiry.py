"""The deletion of a job's files on real stores."""

import asyncio
import os
import time
from contextlib import suppress
from hashlib import sha256

import pytest

from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import compile_tasks
from forerun.sink.backup import back_up_sink
from forerun.sink.formats import BATCH_FORMAT
from forerun.store.maintenance.retries import REPAIR_INTERVAL_S
from tests.cluster import test_store_space as space
from tests.harness.backups import load_saved_jobs
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores, serve_worker_blobs
from tests.harness.support import find_paths


def count_copies(cluster, digests):
    return sum(len(cluster.list_blobs(name).intersection(digests)) for name in cluster.stores)


def count_packed_bytes(disk):
    byte_count = 0
    for path in find_paths(disk.root, "**/*.pack"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_blocks * 512
    return byte_count


@run_async
async def test_absent_store_deletes_later_and_no_store_repairs_the_files_or_loses_the_log(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batch()
        contents = [os.urandom(2 << 20), os.urandom(2 << 20), BATCH_FORMAT.encode(writer.batches[0])]
        async with serve_worker_blobs(cluster, contents) as (sources, digests):  # The last equals a blob of the log.
            await writer.append_batch(dict.fromkeys(digests, sources), retained_digests=frozenset(digests[:1]))
            await wait_until(lambda: count_copies(cluster, digests) == 9)
        with pytest.raises(InvalidInputError, match="is running"):
            await cluster.client.delete_run(writer.job, files_only=True)
        first_run = await cluster.client.cancel_job("job")
        await cluster.client.retry_job("job")
        second_run = await cluster.client.cancel_job("job")
        assert not await cluster.client.delete_run(first_run, files_only=True)
        await cluster.kill_stores("store-2")

        assert await cluster.client.delete_run(second_run, files_only=True)
        await wait_until(lambda: count_copies(cluster, digests[:2]) == 2)
        cluster.start_nodes("store-2")

        await wait_until(lambda: not count_copies(cluster, digests[:2]))
        await cluster.restart_stores(*cluster.stores)
        assert count_copies(cluster, digests) == 3
        await writer.check_log()
        assert not any("blobs:" in store.detail for store in await cluster.client.get_store_statuses())


@run_async
async def test_job_that_is_submitted_again_keeps_its_inputs(tmp_path):
    (tmp_path / "input").write_bytes(content := os.urandom(2 << 20))
    compiled = compile_tasks([{"id": "a", "command": "true", "files": {"i": str(tmp_path / "input")}}])
    digest = sha256(content).digest()
    async with run_stores(tmp_path) as cluster:
        for _ in range(3):
            await cluster.client.submit_job("job", compiled, True, time.time())
            assert await cluster.client.read_blob(digest) == content
            await cluster.client.delete_run(await cluster.client.cancel_job("job"), files_only=True)
            await wait_until(lambda: count_copies(cluster, [digest]) < 3)
            await cluster.client.delete_job("job")
        await cluster.client.submit_job("job", compiled, True, time.time())
        await cluster.restart_stores(*cluster.stores)
        assert count_copies(cluster, [digest]) == 3


@run_async
async def test_files_are_deleted_from_full_disks(tmp_path, require_mount_namespaces):
    async with space.run_small_stores(tmp_path, 40) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await space.append_blobs(cluster, writer, [30 << 20])
        await wait_until(lambda: space.count_copies(disks, digest) == 3)
        job = await cluster.client.cancel_job("job")
        for disk in disks:
            disk.fill_space(0)

        assert await cluster.client.delete_run(job, files_only=True)

        await wait_until(lambda: not space.count_copies(disks, digest))
        await writer.check_log()


@pytest.mark.parametrize("is_pack_linked", [False, True])
@run_async
async def test_space_of_packed_files_is_freed_on_full_disks(tmp_path, require_mount_namespaces, is_pack_linked):
    """A pack with a second link must stay whole, so its space is freed only once it can be copied."""
    async with space.run_small_stores(tmp_path, 40) as (cluster, disks):
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        for _ in range(4):  # The batches share the packs with the files.
            await space.append_blobs(cluster, writer, [500_000] * 10)
        await wait_until(lambda: min(map(count_packed_bytes, disks)) > 20_000_000)
        job = await cluster.client.cancel_job("job")
        packs = [path for disk in disks for path in disk.root.glob("**/*.pack")]
        contents = {path.with_suffix(".link"): path.read_bytes() for path in packs if is_pack_linked}
        for link in contents:
            os.link(link.with_suffix(".pack"), link)
        for disk in disks:
            disk.fill_space(0)

        assert await cluster.client.delete_run(job, files_only=True)

        if is_pack_linked:
            await asyncio.sleep(3 * REPAIR_INTERVAL_S)  # The stores delete the blobs, and forget that in the restart.
            await cluster.kill_stores(*cluster.stores)
            for disk in disks:
                disk.free_space()
            cluster.start_nodes(*cluster.stores)
            await cluster.wait_until_ready()
        await wait_until(lambda: sum(map(count_packed_bytes, disks)) < 3 << 20)
        assert all(link.read_bytes().startswith(content) for link, content in contents.items())  # The seal may follow.
        await writer.check_log()


@run_async
async def test_backup_saves_the_ledger_of_a_job_whose_files_are_deleted_meanwhile(tmp_path, monkeypatch):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        (digest,) = await space.append_blobs(cluster, writer, [2 << 20])
        job, download_blobs = await cluster.client.cancel_job("job"), cluster.client.blobs.download_blobs

        async def download_after_deletion(digests):
            if digest in digests.values():
                await cluster.client.delete_run(job, files_only=True)
                await wait_until(lambda: not count_copies(cluster, [digest]))
            await download_blobs(digests)

        monkeypatch.setattr(cluster.client.blobs, "download_blobs", download_after_deletion)
        await back_up_sink(cluster.client, tmp_path / "backup")
        ((saved, _, _),) = await load_saved_jobs(tmp_path / "backup")
        assert saved.image.assignment.job.has_expired_files
