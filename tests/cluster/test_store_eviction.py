"""Which writes may evict a checkpoint that is an only copy, on stores with small file systems."""

import asyncio
import os
import time
from array import array
from contextlib import ExitStack, asynccontextmanager
from hashlib import sha256

import pytest

from forerun.errors import ClusterUnavailableError
from forerun.messages.checkpoints import Checkpoint, SyncCheckpoints
from forerun.net.tls import Role
from forerun.sink.backup import back_up_sink
from forerun.sink.blob_protocol import (
    BlobSet,
    FindMissingBlobs,
    StoreBlobs,
    StoreFullError,
    get_result_bucket,
    get_retained_bucket,
    get_staging_bucket,
)
from forerun.sink.restore import restore_sink
from forerun.store.maintenance.unlogged import UNLOGGED_TIMEOUT_S
from tests.cluster.test_full_disks import MEGABYTE, mount_small_disk
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores, serve_worker_blobs

pytestmark = pytest.mark.usefixtures("require_mount_namespaces")

UPLOAD_BUCKET = "0" * 32
CHECKPOINT_COUNT = 4


class NearlyFullStore:
    """store-0, with checkpoints of 2 MiB each and 4 MiB of free space beyond its reserve."""

    def __init__(self, cluster, job):
        self.cluster, self.job = cluster, job

    async def count_checkpoints(self, added=()):
        request = SyncCheckpoints(self.job.key, list(added), [])
        return len(array("q", (await self.cluster.scheduler.blobs.sync_checkpoints("store-0", request)).attempt_ids))

    async def store_blobs(self, bucket, blobs, name="store-0"):
        """Return whether blobs fit."""
        try:
            return bool(await self.cluster.call_store(Role.STORE, StoreBlobs(bucket, blobs), object, name))
        except StoreFullError:
            return False


def create_blobs(size_mb):
    return BlobSet({sha256(data := os.urandom(size_mb * MEGABYTE)).digest(): data})


@asynccontextmanager
async def run_nearly_full_store(tmp_path):
    with ExitStack() as stack:
        async with run_stores(tmp_path, start=False) as cluster:
            disk = stack.enter_context(mount_small_disk(cluster.get_data_dir("store-0"), 260))
            cluster.launch_options["store-0"].prefix = disk.prefix
            cluster.start_nodes(*cluster.stores, bootstrap=True)
            await cluster.wait_until_ready()
            store = NearlyFullStore(cluster, await cluster.submit_job("running"))
            contents = [os.urandom(2 * MEGABYTE) for _ in range(CHECKPOINT_COUNT)]
            async with serve_worker_blobs(cluster, contents) as (sources, digests):
                added = [Checkpoint(task, {digest: 2 * MEGABYTE}, sources) for task, digest in enumerate(digests)]
                assert await store.count_checkpoints(added) == CHECKPOINT_COUNT
            (disk.root / "filler").write_bytes(bytes(disk.get_free_bytes() - (13 + 4) * MEGABYTE))
            await cluster.wait_for_status("store-0", lambda status: status.disk.available_bytes < 13 * MEGABYTE)
            yield store


@run_async
async def test_no_copy_of_a_submission_or_restore_evicts_an_only_copy(tmp_path):
    async with run_nearly_full_store(tmp_path) as store:
        assert await store.store_blobs(get_result_bucket(store.job), create_blobs(3))
        for bucket in ("1" * 32, get_staging_bucket("2" * 32)):
            assert not await store.store_blobs(bucket, blobs := create_blobs(3))
            assert await store.store_blobs(bucket, blobs, "store-1")
            assert not await store.store_blobs(bucket, BlobSet(uploaded=[*blobs.inline]))
        assert await store.count_checkpoints() == CHECKPOINT_COUNT


@run_async
async def test_result_takes_the_space_of_an_abandoned_upload_first_and_then_evicts_only_its_shortage(tmp_path):
    async with run_nearly_full_store(tmp_path) as store:
        assert await store.store_blobs(UPLOAD_BUCKET, create_blobs(3))
        await wait_until(lambda: store.store_blobs(get_result_bucket(store.job), create_blobs(3)))
        assert await store.count_checkpoints() == CHECKPOINT_COUNT
        await wait_until(lambda: store.store_blobs(get_result_bucket(store.job), create_blobs(2)))
        assert await store.count_checkpoints() == CHECKPOINT_COUNT - 1


@run_async
async def test_restore_is_refused_before_it_uploads_retained_outputs_that_do_not_fit(tmp_path):
    async with run_stores(tmp_path / "source") as source:
        writer = await source.claim_partition(await source.submit_job("job"))
        async with serve_worker_blobs(source, [os.urandom(2_000_000) for _ in range(3)]) as (sources, digests):
            await writer.append_batch(dict.fromkeys(digests, sources), retained_digests=frozenset(digests))
        await back_up_sink(source.client, tmp_path / "backup")
    async with run_nearly_full_store(tmp_path / "target") as store:
        await store.cluster.kill_stores("store-2")  # Every majority then includes store-0.
        await store.cluster.submit_job("small")
        jobs, client = await store.cluster.client.list_jobs(), store.cluster.client
        client.blobs = store.cluster.connect(Role.CLIENT, outage_timeout_s=1).blobs
        with pytest.raises(ClusterUnavailableError, match=r"the job needs 6\.0 MB"):
            await restore_sink(client, tmp_path / "backup", job_ids=["job"])
        assert await store.cluster.call_store(Role.STORE, FindMissingBlobs(digests), list[bytes]) == digests
        assert await client.list_jobs() == jobs
        assert await store.count_checkpoints() == CHECKPOINT_COUNT


@run_async
async def test_result_evicts_a_retained_blob_that_was_never_logged(tmp_path):
    async with run_nearly_full_store(tmp_path) as store:
        bucket = get_result_bucket(store.job)
        await store.store_blobs(get_retained_bucket(bucket), create_blobs(3))
        await store.cluster.claim_partition(store.job)  # The new owner does not know of the blob.
        deadline = time.monotonic() + UNLOGGED_TIMEOUT_S + 10
        async with serve_worker_blobs(store.cluster, [os.urandom(MEGABYTE) for _ in range(11)]) as (sources, digests):
            for digest in digests:
                while not await store.store_blobs(bucket, BlobSet(published={digest: sources})):
                    assert time.monotonic() < deadline
                    await asyncio.sleep(0.5)
