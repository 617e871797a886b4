"""Garbage collection, repair and full disks, on real stores."""

import asyncio
import shutil
import subprocess
from dataclasses import replace
from hashlib import sha256
from pathlib import Path

import pytest

from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.sink.blobs import MAX_LISTED_UPLOADS
from tests.harness.blob_files import find_blob_path, list_blobs
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import compile_job, run_stores, serve_worker_blobs


async def delete_job(cluster, job_id):
    await cluster.client.cancel_job(job_id)
    await cluster.client.delete_job(job_id)


async def wait_for_blobs(cluster, digests):
    await wait_until(lambda: all(cluster.list_blobs(name) == set(digests) for name in cluster.stores))


@run_async
async def test_delete_frees_only_unshared_blobs(tmp_path):
    async with run_stores(tmp_path) as cluster:
        retained, deleted = [await cluster.claim_partition(await cluster.submit_job(job_id)) for job_id in "ab"]
        async with serve_worker_blobs(cluster, [b"shared", b"unshared"]) as (sources, (shared, unshared)):
            await retained.append_batch({shared: sources}, settled=True)
            await deleted.append_batch({shared: sources, unshared: sources})
        with pytest.raises(InvalidInputError, match="cancel it"):
            await cluster.client.delete_job("b")
        await wait_until(lambda: all(unshared in cluster.list_blobs(name) for name in cluster.stores))

        garbage = {unshared, deleted.job.manifest_digest, *await deleted.read_digests()}
        await delete_job(cluster, "b")
        await wait_until(lambda: not any(garbage & cluster.list_blobs(name) for name in cluster.stores))
        referenced = {shared, *compile_job("a").blobs, *await retained.read_digests()}
        assert all(referenced <= cluster.list_blobs(name) for name in cluster.stores)

        await cluster.kill_stores("store-2")
        await delete_job(cluster, "a")
        cluster.start_nodes("store-2")
        await wait_for_blobs(cluster, [])


@run_async
async def test_collection_spares_concurrent_submissions_of_the_same_blobs(tmp_path):
    async with run_stores(tmp_path) as cluster:
        compiled = compile_job("shared", 20)
        for index in range(25):
            await cluster.client.submit_job(f"job-{index}", compiled, True, 0)
            await asyncio.sleep(0.03)
            assert sum(compiled.blobs.keys() <= cluster.list_blobs(name) for name in cluster.stores) >= 2
            await delete_job(cluster, f"job-{index}")
            await asyncio.sleep(index / 1000)  # Moves the next submission across the phases of the collection.


@run_async
async def test_store_is_ready_only_once_it_has_replaced_missing_files(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batches(3)
        digests = [*await writer.read_digests(), *compile_job("job").blobs]
        await wait_for_blobs(cluster, digests)
        await cluster.kill_stores("store-0")
        find_blob_path(cluster.get_data_dir("store-0"), digests[0]).unlink()
        cluster.start_nodes("store-0")
        await cluster.wait_until_ready()
        assert cluster.list_blobs("store-0") == set(digests)

        # A blob that no store has keeps the stores neither from serving nor from deleting its job.
        await cluster.kill_stores(*cluster.stores)
        for name in cluster.stores:
            while digests[0] in cluster.list_blobs(name):
                find_blob_path(cluster.get_data_dir(name), digests[0]).unlink()
        cluster.start_nodes(*cluster.stores)
        await cluster.wait_until_ready()
        with pytest.raises(BlobUnavailableError):
            await cluster.client.read_blob(digests[0])
        await delete_job(cluster, "job")
        await wait_for_blobs(cluster, [])


@run_async
async def test_submission_with_more_blobs_than_a_request_lists_reaches_every_store(tmp_path):
    async with run_stores(tmp_path) as cluster:
        compiled = compile_job("job")
        blobs = {sha256(data := b"%d" % index).digest(): data for index in range(MAX_LISTED_UPLOADS)} | compiled.blobs
        await cluster.client.submit_job("job", replace(compiled, blobs=blobs), True, 0)
        await wait_until(lambda: all(cluster.list_blobs(name).issuperset(blobs) for name in cluster.stores))


@run_async
async def test_full_disk_on_one_store(tmp_path):
    script = 'mkdir -p "$0" && mount -t tmpfs -o size=400m tmpfs "$0" && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, tmp_path / "data/store-2"]
    if not shutil.which("unshare") or subprocess.run([*prefix, "true"], check=False).returncode:
        pytest.skip("this user cannot mount a tmpfs in a namespace")
    async with run_stores(tmp_path, start=False) as cluster:
        cluster.start_nodes("store-0", "store-1", bootstrap=True)
        cluster.start_nodes("store-2", prefix=prefix)
        await cluster.wait_until_ready()
        data_dir = Path(f"/proc/{cluster.processes['store-2'].pid}/root{cluster.get_data_dir('store-2')}")
        with pytest.raises(OSError, match="No space"), open(data_dir / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))

        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batches(100)
        await writer.check_log()
        digests = await writer.read_digests()
        assert digests[-1] not in list_blobs(data_dir)

        (data_dir / "filler").unlink()
        await wait_until(lambda: list_blobs(data_dir).issuperset(digests))
        await cluster.wait_until_ready()
        await cluster.kill_stores("store-0")
        await writer.append_batch()
        await writer.check_log()
