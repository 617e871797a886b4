"""Neither bulk data nor a slow disk or processor costs the stores their quorum."""

import asyncio
import os
import re
import signal
from contextlib import closing
from hashlib import sha256

import aiohttp
import pytest

from forerun.blobs.client import BlobClient
from forerun.messages.checkpoints import Checkpoint, SyncCheckpoints
from forerun.net.tls import Role
from forerun.sink.blob_protocol import PullOutputs, get_result_bucket
from forerun.sink.protocol import ProbeResult, ProbeStore
from forerun.store.disk.window import SEGMENT_BYTES, WINDOW_BYTES
from forerun.store.etcd.credentials import get_client_context
from forerun.store.histories import StatusPoller
from tests.cluster.test_full_disks import MEGABYTE
from tests.cluster.test_store_space import run_small_stores
from tests.cluster.test_store_stalls import start_stores
from tests.harness.coroutines import run_async, wait_until
from tests.harness.slow_link import run_slow_link
from tests.harness.stalled_store import get_blocked_path
from tests.harness.stores import run_stores, serve_worker_blobs
from tests.harness.support import find_paths


def count_quorum_losses(cluster):
    return sum(cluster.count_messages(name, "lost contact") for name in cluster.stores)


def measure_temporary_files(data_dir):
    paths = [*find_paths(data_dir, "blobs/tmp/*"), *find_paths(data_dir, "checkpoints/**/*")]
    return sum(path.stat().st_size for path in paths)


async def copy_to_sink(cluster, job, blobs, sources):
    request = PullOutputs(get_result_bucket(job), dict.fromkeys(blobs, sources))
    assert await cluster.call_store(Role.SCHEDULER, request, list[bytes]) == []


async def add_checkpoints(cluster, job, blobs, sources):
    async def add_checkpoint(index, digest):
        checkpoint = Checkpoint(index, {digest: len(blobs[digest])}, sources)
        await cluster.scheduler.blobs.sync_checkpoints("store-0", SyncCheckpoints(job.key, [checkpoint], []))

    await asyncio.gather(*map(add_checkpoint, range(len(blobs)), blobs))


async def upload_blobs(cluster, job, blobs, sources):
    config = cluster.get_config(Role.CLIENT)
    with closing(BlobClient(config.credentials, Role.STORE)) as client:
        address = config.get_member("store-0").address
        await asyncio.gather(*(client.upload_blobs(address, "0" * 32, dict([item])) for item in blobs.items()))


@pytest.mark.parametrize("write_blobs", [copy_to_sink, add_checkpoints, upload_blobs])
@run_async
async def test_store_writes_only_a_window_ahead_of_its_flushes(tmp_path, write_blobs):
    blobs = {sha256(data := os.urandom(4 * SEGMENT_BYTES)).digest(): data for _ in range(4)}
    async with run_stores(tmp_path, start=False) as cluster:
        stall_path = (await start_stores(cluster))["store-0"]
        job = await cluster.submit_job("job")
        async with serve_worker_blobs(cluster, blobs.values()) as (sources, _):
            stall_path.touch()
            write = asyncio.create_task(write_blobs(cluster, job, blobs, sources))
            await wait_until(lambda: measure_temporary_files(cluster.get_data_dir("store-0")) > MEGABYTE)
            await asyncio.sleep(1.5)
            assert get_blocked_path(stall_path).exists()
            assert measure_temporary_files(cluster.get_data_dir("store-0")) <= WINDOW_BYTES + SEGMENT_BYTES
            stall_path.unlink()
            await write


@pytest.mark.usefixtures("require_mount_namespaces")
@run_async
async def test_result_in_transit_takes_its_space_once(tmp_path):
    async with (
        run_small_stores(tmp_path, 60) as (cluster, _),
        serve_worker_blobs(cluster, [os.urandom(50 * MEGABYTE)]) as (sources, digests),
        run_slow_link(sources, megabits_per_s=80) as addresses,
    ):
        job = await cluster.submit_job("large")
        await cluster.kill_stores("store-2")  # Every majority then includes store-0.
        copy = asyncio.create_task(copy_to_sink(cluster, job, digests, addresses))
        job_count = 0
        while not copy.done():
            await cluster.submit_job(f"small-{(job_count := job_count + 1)}")
            assert (await cluster.get_statuses())["store-0"].state != "full"
            await asyncio.sleep(0.2)
        await copy
        assert cluster.count_messages("store-0", "disk full") == 0


@run_async
async def test_slow_flush_delays_a_command_and_costs_no_quorum(tmp_path):
    async with run_stores(tmp_path, start=False) as cluster:
        stall_paths = (await start_stores(cluster)).values()
        await cluster.submit_job("job")
        for path in stall_paths:
            path.touch()
        cancellation = asyncio.create_task(cluster.connect(Role.CLIENT, outage_timeout_s=2).cancel_job("job"))
        await asyncio.sleep(6.5)
        assert not cancellation.done()
        for path in stall_paths:
            path.unlink()

        assert (await cancellation).state == "cancelled"
        assert count_quorum_losses(cluster) == 0


@run_async
async def test_etcd_waits_for_no_flush(tmp_path):
    async with run_stores(tmp_path) as cluster, aiohttp.ClientSession() as session:
        await cluster.submit_job("job")
        config = cluster.get_config(Role.STORE)
        url = f"https://127.0.0.1:{config.get_member('store-0').etcd_client_port}/metrics"

        async def count_flushes():
            async with session.get(url, ssl=get_client_context(config.etcd_credentials)) as response:
                return int(re.search(r"wal_fsync_duration_seconds_count (\d+)", await response.text())[1])

        flush_count = await count_flushes()
        await cluster.submit_job("other")
        assert await count_flushes() == flush_count


@run_async
async def test_store_whose_member_is_late_says_so_and_keeps_its_quorum(tmp_path):
    async with run_stores(tmp_path) as cluster:
        name = min(set(cluster.stores) - {await cluster.find_leader()})

        async def is_late():
            return await cluster.call_store(Role.CLIENT, ProbeStore(), ProbeResult, name) == "late"

        cluster.get_etcd_process(name).suspend()
        await wait_until(is_late)
        await asyncio.sleep(1)
        cluster.get_etcd_process(name).resume()

        await cluster.submit_job("job")
        assert count_quorum_losses(cluster) == 0


@run_async
async def test_history_takes_a_store_for_down_only_if_no_late_reply_arrives(tmp_path):
    async with run_stores(tmp_path) as cluster:
        poller = StatusPoller(sink := cluster.connect(Role.STORE))

        async def get_state():
            return (await poller.poll_stores())[0].state

        async def resume_until_reply():
            reply_count = sink.count_replies()["store-0"]
            cluster.signal_nodes(signal.SIGCONT, "store-0")
            await wait_until(lambda: sink.count_replies()["store-0"] > reply_count)

        assert await get_state() == "ready"
        cluster.signal_nodes(signal.SIGSTOP, "store-0")
        assert await get_state() == "unreachable"
        await resume_until_reply()
        cluster.signal_nodes(signal.SIGSTOP, "store-0")
        assert [await get_state(), await get_state()] == ["ready", "unreachable"]
        await resume_until_reply()
