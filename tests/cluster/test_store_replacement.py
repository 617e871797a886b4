"""Replacing stores and their directories, with no other guidance than the state `ready`."""

import asyncio
import os
import shutil
from hashlib import sha256

import pytest

from forerun.cluster.local import LocalCluster
from forerun.errors import ClusterUnavailableError
from forerun.locks import hold_lock_file
from forerun.net.tls import Role
from forerun.store.commands import RegisterIncarnation
from tests.harness.blob_files import find_blob_path, iterate_copies
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_load, run_stores, serve_worker_blobs, wait_for_appends


async def replace_store(cluster, name):
    await cluster.kill_stores(name)
    cluster.replace_disk(name)
    cluster.start_nodes(name)
    await cluster.wait_until_ready()


@run_async
async def test_every_store_is_replaced_in_turn_under_load(tmp_path):
    async with run_stores(tmp_path) as cluster, run_load(cluster) as writers:
        for index, name in enumerate(cluster.stores):
            paused_name, damaged_name = cluster.stores[index - 1], cluster.stores[index - 2]
            with cluster.keep_paused(paused_name):
                await asyncio.sleep(6)  # The other stores close their connections after 5 s.
                await wait_for_appends(writers)
                digests = await writers[0].read_digests()
            await cluster.wait_until_ready()
            assert set(digests) <= cluster.list_blobs(paused_name)
            await cluster.kill_stores(damaged_name)
            find_blob_path(cluster.get_data_dir(damaged_name), digests[-1]).unlink()
            cluster.start_nodes(damaged_name)
            await cluster.wait_until_ready()
            assert set(digests) <= cluster.list_blobs(damaged_name)
            await replace_store(cluster, name)
            assert set(digests) <= cluster.list_blobs(name)


@run_async
async def test_replacement_stores_a_shared_file_once(tmp_path):
    content = os.urandom(8 << 20)
    async with run_stores(tmp_path) as cluster:
        async with serve_worker_blobs(cluster, [content]) as (sources, digests):
            for index in range(4):
                writer = await cluster.claim_partition(await cluster.submit_job(f"job-{index}"))
                await writer.append_batch(dict.fromkeys(digests, sources), settled=True)
        await replace_store(cluster, "store-0")
        copies = iterate_copies(cluster.get_data_dir("store-0"))
        assert [path.stat().st_nlink for digest, path, _ in copies if digest == sha256(content).digest()] == [4] * 4


@run_async
async def test_waiting_stores_find_records_that_appear_later(tmp_path):
    async with run_stores(tmp_path) as cluster:
        await cluster.kill_stores("store-2")
        job, names = await cluster.submit_job("job"), cluster.stores[:2]
        await cluster.kill_stores(*names)
        for name in names:
            (cluster.get_data_dir(name) / "records").rename(tmp_path / f"{name}.records")
        cluster.start_nodes(*cluster.stores)
        await cluster.wait_for_status("store-2", lambda status: "hold no records" in status.detail)
        for name in names:
            (tmp_path / f"{name}.records").rename(cluster.get_data_dir(name) / "records")
        await cluster.wait_until_ready()
        assert await cluster.client.list_jobs() == [job]


@run_async
async def test_store_exits_when_another_node_has_locked_its_path(tmp_path):
    async with run_stores(tmp_path) as cluster:
        with hold_lock_file(tmp_path / "other.lock", None):
            shutil.move(tmp_path / "other.lock", cluster.get_data_dir("store-0") / "node.lock")
            assert await wait_until(cluster.processes.pop("store-0").poll) == 1


@run_async
async def test_incarnation_that_a_crashed_store_had_not_flushed_is_no_damage(tmp_path):
    async with run_stores(tmp_path) as cluster:
        incarnation = (await cluster.get_acknowledgement("store-0"))["store-0"].incarnation
        await cluster.kill_stores("store-0")
        await cluster.run_command(RegisterIncarnation("store-0", incarnation))
        cluster.start_nodes("store-0")
        assert (await cluster.wait_for_status("store-0", lambda status: status.state == "ready")).detail == ""


def test_interrupted_creation_of_a_local_cluster_can_be_repeated(tmp_path, monkeypatch):
    def raise_interruption(*arguments):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("forerun.cluster.provision.issue_certificates", raise_interruption)
        LocalCluster(tmp_path / "cluster").create()
    assert LocalCluster(tmp_path / "cluster").create().stores == 3


@run_async
async def test_store_exits_when_its_directory_is_deleted(tmp_path):
    async with run_stores(tmp_path) as cluster:
        with cluster.keep_paused("store-0"):
            cluster.get_etcd_process("store-0").kill()
            shutil.rmtree(cluster.get_data_dir("store-0"))
        await wait_until(cluster.processes["store-0"].poll)
        assert cluster.processes.pop("store-0").poll() == 1


@run_async
async def test_replacement_stores_a_small_shared_blob_at_most_twice(tmp_path):
    async with run_stores(tmp_path) as cluster:
        async with serve_worker_blobs(cluster, [os.urandom(100_000)]) as (sources, digests):
            for index in range(6):
                writer = await cluster.claim_partition(await cluster.submit_job(f"job-{index}"))
                await writer.append_batch(dict.fromkeys(digests, sources), settled=True)
        await replace_store(cluster, "store-0")
        copies = iterate_copies(cluster.get_data_dir("store-0"))
        assert len({path.stat().st_ino for digest, path, _ in copies if digest in digests}) == 2


@run_async
async def test_store_and_client_with_another_list_of_stores_are_refused(tmp_path):
    async with run_stores(tmp_path) as cluster:
        original_directory, moved_directory = cluster.config_directory, tmp_path / "moved"
        shutil.copytree(original_directory, moved_directory)
        address = cluster.get_config(Role.CLIENT).get_member("store-0").address
        for path in moved_directory.glob("*.json"):
            path.write_text(path.read_text().replace(address, address.replace("127.0.0.1", "127.0.0.2")))
        await cluster.kill_stores("store-2")
        cluster.config_directory = moved_directory
        cluster.start_nodes("store-2")
        with pytest.raises(ClusterUnavailableError, match=r"lists other stores \(store-0 at 127\.0\.0\.1"):
            await cluster.connect(Role.CLIENT, outage_timeout_s=1).list_jobs()
        cluster.config_directory = original_directory

        await cluster.wait_for_status("store-2", lambda status: "stores (store-0 at 127.0.0.2" in status.detail)
        await cluster.submit_job("job")
        assert not cluster.list_blobs("store-2")
        assert cluster.count_messages("store-1", "lists other stores") == 1
        await cluster.restart_stores("store-2")
