"""Stalled disks and the crash of a minority need no operator, and `recover` can exclude a store whose disk hangs.

For longer runs with other seeds: python -m tests.cluster.test_store_stalls STORE_COUNT SEED ROUND_COUNT
"""

import asyncio
import logging
import math
import os
import random
import signal
import sys
import tempfile
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path

import psutil
import pytest

from forerun import Client
from forerun.blobs.protocol import MAX_READ_S
from forerun.errors import ClusterUnavailableError
from forerun.messages.checkpoints import Checkpoint, SyncCheckpoints
from forerun.net.tls import Role
from forerun.sink.blob_protocol import CopyBlobs, FindMissingBlobs, InstallReceivedBlob, PullOutputs, get_result_bucket
from forerun.sink.client import SinkClient
from tests.harness.coroutines import run_async, wait_until
from tests.harness.faulty_store import build_faulty_module
from tests.harness.stalled_store import build_stalled_module, get_blocked_path, get_index_stall_path
from tests.harness.stores import run_load, run_stores, serve_worker_blobs, wait_for_appends
from tests.harness.support import run_forerun, write_job_file


async def start_stores(cluster):
    """Return, by store, the path whose existence stalls its flushes."""
    stall_paths = {name: cluster.directory / f"{name}.stall" for name in cluster.stores}
    for name, path in stall_paths.items():
        cluster.launch_options[name].module = build_stalled_module(path)
    cluster.start_nodes(*cluster.stores, bootstrap=True)
    await cluster.wait_until_ready()
    return stall_paths


async def stall_and_stop_members(cluster, stall_paths):
    """A store stops a stalled etcd member only after 15 s, so this ends the members itself."""
    for path in stall_paths.values():
        path.touch()
    for process in list(map(cluster.get_etcd_process, cluster.stores)):
        process.kill()
    await wait_until(lambda: any(get_blocked_path(path).exists() for path in stall_paths.values()))


@pytest.mark.parametrize(("store_count", "victims"), [(3, ["store-0"]), (3, ["store-2"]), (5, ["store-0", "store-3"])])
@run_async
async def test_stores_that_never_restarted_resume_without_a_crashed_minority(tmp_path, store_count, victims):
    async with run_stores(tmp_path, store_count, start=False) as cluster:
        stall_paths = await start_stores(cluster)
        async with run_load(cluster) as writers:
            await wait_for_appends(writers)
            await stall_and_stop_members(cluster, stall_paths)
            await cluster.kill_stores(*victims)
            for path in stall_paths.values():
                path.unlink()
            await wait_for_appends(writers)
            cluster.start_nodes(*victims)
            await cluster.wait_until_ready()


@run_async
async def test_append_and_close_outlast_stalled_disks_of_a_majority(tmp_path, caplog):
    caplog.set_level(logging.INFO, "forerun.sink.pool")
    first_path, append_path = (write_job_file(tmp_path / name, [{"id": name, "command": "true"}]) for name in "ab")
    async with run_stores(tmp_path, start=False) as cluster:
        stall_paths = await start_stores(cluster)
        with Client(cluster.config_directory) as client:
            for job_id in "appended", "closed":
                await asyncio.to_thread(client.submit, first_path, job_id=job_id, open=True)
            for name in "store-0", "store-1":
                stall_paths[name].touch()
            calls = asyncio.gather(
                asyncio.to_thread(client.submit, append_path, append="appended"),
                asyncio.to_thread(client.close_job, "closed"),
                asyncio.to_thread(client.submit, first_path, job_id="new"),
            )
            await wait_until(lambda: calls.done() or caplog.text.count("retrying after a failure: no majority") >= 3)
            for name in "store-0", "store-1":
                stall_paths[name].unlink()
            await calls
        assert (await cluster.client.get_job("appended"))[0].task_count == 2
        assert not (await cluster.client.get_job("closed"))[0].is_open
        assert (await cluster.client.get_job("new"))[0].task_count == 1


@run_async
async def test_append_outlasts_an_outage_while_it_plans_its_reuse(tmp_path, caplog):
    caplog.set_level(logging.INFO, "forerun.sink.pool")
    first_path, append_path = (write_job_file(tmp_path / name, [{"id": name, "command": "true"}]) for name in "ab")
    async with run_stores(tmp_path) as cluster:

        def prepare_reuse(job_ids):
            del client._prepare_reuse
            cluster.signal_nodes(signal.SIGSTOP, "store-0", "store-1")
            return client._prepare_reuse(job_ids)

        with Client(cluster.config_directory) as client:
            await asyncio.to_thread(client.submit, write_job_file(tmp_path / "c", []), job_id="earlier", open=True)
            await asyncio.to_thread(client.submit, first_path, job_id="job", open=True)
            client._prepare_reuse = prepare_reuse
            client._plan_reuse = lambda job, *_: (job.compiled, None)  # It needs a scheduler.
            call = asyncio.create_task(asyncio.to_thread(client.submit, append_path, append="job", reuse="earlier"))
            await wait_until(lambda: call.done() or "retrying after a failure: no majority" in caplog.text)
            cluster.signal_nodes(signal.SIGCONT, "store-0", "store-1")
            await call
        assert (await cluster.client.get_job("job"))[0].task_count == 2


@run_async
async def test_append_and_close_are_not_repeated_while_no_store_runs(tmp_path, monkeypatch):
    monkeypatch.setattr("forerun.client.status.monitor.SinkClient", partial(SinkClient, outage_timeout_s=0.1))
    monkeypatch.setattr("forerun.client.retry.MAX_OUTAGE_S", math.inf)
    async with run_stores(tmp_path, start=False) as cluster:
        with Client(cluster.config_directory) as client:
            with pytest.raises(ClusterUnavailableError, match="no majority"):
                client.submit(write_job_file(tmp_path / "append", []), append="job")
            with pytest.raises(ClusterUnavailableError, match="no majority"):
                client.close_job("job")


@run_async
async def test_blob_requests_in_progress_fail_once_the_disk_of_the_records_hangs(tmp_path):
    async with run_stores(tmp_path, start=False) as cluster:
        stall_paths = await start_stores(cluster)
        stall_paths["store-0"].touch()
        digest = (await cluster.submit_job("job")).manifest_digest
        for request in (CopyBlobs("0" * 32, [digest]), PullOutputs("1" * 32, {digest: []})):
            with pytest.raises(ClusterUnavailableError, match="the disk has not completed"):
                await cluster.call_store(Role.SCHEDULER, request, list[bytes])
        with pytest.raises(ClusterUnavailableError, match="the disk has not completed"):
            await cluster.call_store(Role.CLIENT, InstallReceivedBlob(bytes(16), "0" * 32, digest), None)
        stall_paths["store-0"].unlink()
        await cluster.wait_until_ready()


@run_async
async def test_upload_whose_first_store_hangs_reaches_the_next_one(tmp_path, monkeypatch):
    async with run_stores(tmp_path, start=False) as cluster:
        stall_path = (await start_stores(cluster))["store-0"]
        stall_path.touch()
        get_index_stall_path(stall_path).touch()
        await cluster.submit_job("other")
        monkeypatch.setattr(random, "sample", lambda links, count: links)
        uploader = cluster.connect(Role.CLIENT).blobs.create_uploader("job")
        (path := tmp_path / "reads").write_bytes(content := os.urandom(2 << 20))
        digest = sha256(content).digest()
        await asyncio.wait_for(uploader.upload_file(digest, path, len(content)), MAX_READ_S / 2)
        assert digest in cluster.list_blobs("store-1")


@run_async
async def test_copy_of_an_upload_does_not_wait_for_a_store_whose_reads_hang(tmp_path):
    async with run_stores(tmp_path, start=False) as cluster:
        get_index_stall_path((await start_stores(cluster))["store-0"]).touch()
        copy = cluster.call_store(Role.CLIENT, CopyBlobs("0" * 32, [bytes(32)]), list[bytes], "store-1")
        assert await asyncio.wait_for(copy, MAX_READ_S / 2) == [bytes(32)]


@run_async
async def test_publication_without_workers_does_not_wait_for_a_store_whose_reads_hang(tmp_path):
    async with run_stores(tmp_path, start=False) as cluster:
        stall_path = get_index_stall_path((await start_stores(cluster))["store-0"])
        job, blobs = await cluster.submit_job("job"), cluster.scheduler.blobs
        async with serve_worker_blobs(cluster, [b"checkpointed"]) as (sources, (digest,)):
            await blobs.sync_checkpoints(
                "store-0", SyncCheckpoints(job.key, [Checkpoint(0, {digest: 12}, sources)], [])
            )
        stall_path.touch()
        publication = dict.fromkeys([digest, sha256(b"recomputed").digest()], (12, []))
        async with asyncio.timeout(MAX_READ_S / 3):
            assert set(await blobs.copy_to_sink(job, publication)) == set(publication)
            async with serve_worker_blobs(cluster, [b"recomputed"]) as (sources, digests):
                assert await blobs.copy_to_sink(job, dict.fromkeys(digests, (10, sources))) == []
        stall_path.unlink()  # A disk that is only slow still supplies its copy.
        await wait_until(lambda: all(digest in cluster.list_blobs(name) for name in ("store-1", "store-2")))


@run_async
async def test_store_catches_up_although_its_snapshot_outlasts_the_compaction_interval(tmp_path):
    async with run_stores(tmp_path, start=False) as cluster:
        for name in cluster.stores:
            cluster.launch_options[name].module = build_faulty_module("delay_snapshots")
        cluster.start_nodes(*cluster.stores, bootstrap=True)
        await cluster.wait_until_ready()
        async with run_load(cluster):
            await cluster.restart_stores("store-2")


@run_async
async def test_search_for_missing_blobs_fails_on_a_store_whose_reads_hang(tmp_path):
    async with run_stores(tmp_path, start=False) as cluster:
        get_index_stall_path((await start_stores(cluster))["store-0"]).touch()
        search = cluster.call_store(Role.STORE, FindMissingBlobs([bytes(32)]), list[bytes])
        with pytest.raises(ClusterUnavailableError, match="a disk read timed out"):
            await asyncio.wait_for(search, MAX_READ_S / 2)


@run_async
async def test_file_whose_flush_delays_the_disk_is_stored_after_its_request_has_failed(tmp_path):
    async with run_stores(tmp_path, start=False) as cluster:
        stall_paths = await start_stores(cluster)
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batch()
        async with serve_worker_blobs(cluster, [os.urandom(3 << 20)]) as (sources, digests):
            stall_paths["store-0"].touch()
            await writer.append_batch()
            request = PullOutputs(get_result_bucket(writer.job), dict.fromkeys(digests, sources))
            with pytest.raises(ClusterUnavailableError, match="the disk has not completed"):
                await cluster.call_store(Role.SCHEDULER, request, list[bytes])
            stall_paths["store-0"].unlink()
            await wait_until(lambda: set(digests) <= cluster.list_blobs("store-0"))


@run_async
async def test_stores_that_never_restarted_start_from_the_newer_of_their_copies(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        processes = [cluster.get_etcd_process(name) for name in ("store-1", "store-2")]
        processes[0].suspend()
        await writer.append_batches(3)
        await cluster.kill_stores("store-0")
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        await writer.check_log()
        await writer.append_batch()


@run_async
async def test_stores_that_never_restarted_resume_without_one_whose_disk_hangs(tmp_path):
    async with run_stores(tmp_path, start=False) as cluster:
        stall_paths = await start_stores(cluster)
        async with run_load(cluster) as writers:
            await stall_and_stop_members(cluster, {"store-0": stall_paths["store-0"]})
            await wait_for_appends(writers)
            stall_paths["store-0"].unlink()
            await cluster.wait_until_ready()


@run_async
async def test_recover_accepts_a_store_that_answers_but_whose_disk_hangs(tmp_path):
    async with run_stores(tmp_path, start=False) as cluster:
        stall_paths = await start_stores(cluster)
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        await writer.append_batches(3)
        await cluster.restart_stores("store-0")  # It then has the newest copy, so it proposes the next generation.
        await cluster.kill_stores("store-1", "store-2")
        stall_paths["store-0"].touch()
        cluster.start_nodes("store-1", "store-2")
        await cluster.wait_for_status("store-0", lambda status: "the disk has not completed" in status.detail)
        await cluster.wait_for_status("store-1", lambda status: "waiting for store-0, which" in status.detail)

        run_forerun("recover", "--cluster", cluster.config_directory, "--without=store-0")
        await writer.append_batch()
        stall_paths["store-0"].unlink()
        await cluster.wait_until_ready()
        await writer.check_log()


@run_async
async def test_minority_fails_at_random_steps_of_a_cold_start(tmp_path):
    await run_random_rounds(tmp_path, store_count=3, seed=3, round_count=3)


async def run_random_rounds(directory, store_count, seed, round_count):
    """Every member stops, and soon a minority is paused, or killed to return with any disk."""
    generator = random.Random(seed)
    async with run_stores(directory, store_count) as cluster, run_load(cluster) as writers:
        for _ in range(round_count):
            victims = generator.sample(cluster.stores, store_count // 2)
            fault = generator.choice(["pause", "crash", "old disk", "empty disk"])
            images = {name: cluster.copy_disk(name) if fault == "old disk" else None for name in victims}
            await wait_for_appends(writers)
            for process in filter(None, list(map(cluster.get_etcd_process, cluster.stores))):
                with suppress(psutil.NoSuchProcess):
                    process.kill()
            await asyncio.sleep(generator.uniform(0, 1) ** 2)
            cluster.signal_nodes(signal.SIGSTOP, *victims)
            if fault != "pause":
                await cluster.kill_stores(*victims)
            await wait_for_appends(writers)
            if fault == "pause":
                cluster.signal_nodes(signal.SIGCONT, *victims)
            else:
                for name in victims if fault != "crash" else ():
                    cluster.replace_disk(name, images[name])
                cluster.start_nodes(*victims)
            await asyncio.sleep(1)  # A store that was paused may still call itself ready.
            await cluster.wait_until_ready()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_async(run_random_rounds)(Path(temporary_directory), *map(int, sys.argv[1:]))
