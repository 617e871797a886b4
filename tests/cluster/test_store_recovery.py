"""Stores that are killed, paused, or restarted with old or empty disks keep every acknowledged write."""

import asyncio
import random
import shutil
import signal

import pytest
from msgspec.structs import replace

from forerun.errors import ClusterUnavailableError
from forerun.net.tls import Role
from forerun.sink.protocol import CancelJob
from forerun.store.etcd.client import EtcdError
from forerun.store.etcd.process import SNAPSHOT_INTERVAL_ENTRIES, EtcdLauncher, find_etcd, get_peer_url
from forerun.store.ordering.files import RecordFile
from tests.harness.coroutines import run_async, wait_until
from tests.harness.disk_damage import flip_bits_at
from tests.harness.faulty_store import build_faulty_module
from tests.harness.stores import compile_job, run_stores
from tests.harness.support import run_forerun


async def start_writer(cluster):
    writer = await cluster.claim_partition(await cluster.submit_job("job"))
    await writer.append_batches(3)
    return writer


async def check_recovery(cluster, writer):
    await cluster.wait_until_ready()
    await writer.check_log()
    await writer.append_batch()


@run_async
async def test_unsupervised_etcd_loses_writes_when_a_member_returns_with_an_old_disk(tmp_path):
    """The reason for the start-up procedure. The next test runs the same scenario on stores."""
    async with run_stores(tmp_path, start=False) as cluster, cluster.connect_etcd("store-1") as etcd:
        config = cluster.get_config(Role.STORE)
        initial_cluster = ",".join(f"{store.name}={get_peer_url(store)}" for store in config.stores)
        members = {}

        async def start_members(*names):
            for name in names:
                launcher = EtcdLauncher(find_etcd(), config.get_member(name), "127.0.0.1", config.etcd_credentials)
                flags = {"data-dir": cluster.get_data_dir(name), "initial-cluster": initial_cluster}
                members[name] = asyncio.create_task(launcher.run_etcd(flags, asyncio.Event().wait))
            await wait_until(lambda: write_key(b"started"))

        async def stop_members(*names):
            for name in names:
                members[name].cancel()
                await asyncio.wait([members.pop(name)])

        async def write_key(key):
            try:
                return await etcd.put_key(key, bytes)
            except EtcdError:
                return None

        await start_members(*cluster.stores)
        await wait_until(lambda: all(any(cluster.get_data_dir(name).glob("member/wal/*.wal")) for name in members))
        await stop_members("store-2", "store-1")
        image = shutil.copytree(cluster.get_data_dir("store-1"), tmp_path / "image")
        await start_members("store-1")
        await wait_until(lambda: write_key(b"acknowledged"))
        await stop_members("store-0", "store-1")
        cluster.replace_disk("store-1", image)
        await start_members("store-1", "store-2")
        assert [item.key for item in await etcd.read_all_keys()] == [b"started"]
        await stop_members(*members)


@pytest.mark.parametrize("disk", ["old", "empty"])
@run_async
async def test_stores_wait_for_the_only_current_disk(tmp_path, disk):
    async with run_stores(tmp_path) as cluster:
        writer = await start_writer(cluster)
        image = cluster.copy_disk("store-1") if disk == "old" else None
        await cluster.kill_stores("store-2")
        await writer.append_batches(10)
        await cluster.kill_stores("store-0", "store-1")
        cluster.replace_disk("store-1", image)

        cluster.start_nodes("store-1", "store-2", bootstrap=True)
        for name in ("store-1", "store-2"):
            await cluster.wait_for_status(name, lambda status: "waiting for store-0, which" in status.detail)
        with pytest.raises(ClusterUnavailableError, match="waiting for store-0"):
            await cluster.connect(Role.CLIENT, outage_timeout_s=2).list_jobs()

        cluster.start_nodes("store-0")
        await cluster.wait_until_ready()
        await cluster.kill_stores("store-0")
        await writer.append_batch()
        await writer.check_log()


@run_async
async def test_paused_stores(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await start_writer(cluster)
        for name in cluster.stores:  # These include the etcd leader and the store that the writer prefers.
            cluster.signal_nodes(signal.SIGSTOP, name)
            await writer.append_batches(2)
            await writer.check_log()
            cluster.signal_nodes(signal.SIGCONT, name)

        cluster.signal_nodes(signal.SIGSTOP, "store-1", "store-2")
        append = asyncio.create_task(writer.append_batch())
        with pytest.raises(ClusterUnavailableError, match="no majority"):
            await cluster.connect(Role.CLIENT, outage_timeout_s=2).submit_job("other", compile_job("other"), True, 0)
        assert not append.done()
        cluster.signal_nodes(signal.SIGCONT, "store-1")
        await append
        await writer.check_log()
        assert await cluster.client.list_jobs() == [writer.job]


@run_async
async def test_crashes_during_a_join(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await start_writer(cluster)
        etcd_process = cluster.get_etcd_process("store-2")
        etcd_process.kill()
        await wait_until(lambda: cluster.get_etcd_process("store-2") not in (None, etcd_process))
        await cluster.kill_stores("store-2")  # Its old member is removed, and its learner has only just started.
        await writer.append_batches(3)

        # Only two members vote, and one of them loses its disk.
        await cluster.kill_stores("store-0", "store-1")
        cluster.replace_disk("store-0")
        cluster.start_nodes(*cluster.stores)
        await check_recovery(cluster, writer)


@run_async
async def test_join_from_an_etcd_snapshot_even_if_the_leader_is_damaged(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await start_writer(cluster)
        async with cluster.connect_etcd("store-0") as etcd:
            while (await etcd.get_status()).raft_index < SNAPSHOT_INTERVAL_ENTRIES + 100:
                await asyncio.gather(*(etcd.probe_quorum() for _ in range(64)), return_exceptions=True)
        await writer.append_batches(50)  # The leader now lacks the start of its log, and sends a snapshot instead.
        await cluster.restart_stores("store-1")
        await writer.append_batch()

        # A running member never reads its list of members from its database. One that receives the database does.
        leader = await cluster.find_leader()
        (path,) = cluster.get_data_dir(leader).glob("etcd/*/member/snap/db")
        assert flip_bits_at(path, b'"peerURLs"')
        for name in [*sorted(set(cluster.stores) - {leader}), leader]:
            await cluster.restart_stores(name)
            await check_recovery(cluster, writer)


@run_async
async def test_torn_writes_on_every_store(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await start_writer(cluster)
        await cluster.kill_stores(*cluster.stores)
        for name in cluster.stores:
            path = cluster.get_data_dir(name) / "records"
            file = RecordFile(path.parent)
            file.write_snapshot(snapshot := file.load_copy().snapshot)
            file.append_changes(snapshot.head, {("table", "key"): b"torn" * 2000}, {})
            content = path.read_bytes()
            path.write_bytes(content.rstrip(b"\0")[:-4096].ljust(len(content), b"\0"))
        cluster.replace_disk("store-1")
        cluster.start_nodes(*cluster.stores)
        await check_recovery(cluster, writer)


@run_async
async def test_disk_from_interrupted_cold_starts_does_not_outrank_current_ones(tmp_path):
    async with run_stores(tmp_path) as cluster:
        await cluster.kill_stores("store-2", "store-1", "store-0")
        cluster.start_nodes("store-1", "store-2")
        for _ in range(2):
            cluster.start_nodes("store-0", module=build_faulty_module("write_snapshot"))
            await wait_until(lambda: cluster.processes["store-0"].poll())
            await cluster.kill_stores("store-0")
        image = cluster.get_data_dir("store-0").rename(tmp_path / "image")
        cluster.start_nodes("store-0")
        writer = await start_writer(cluster)
        revision = (await cluster.scheduler.watch_assignments(0)).revision

        await cluster.wait_until_ready()
        await cluster.kill_stores(*cluster.stores)
        cluster.replace_disk("store-0", image)
        cluster.start_nodes(*cluster.stores)
        await check_recovery(cluster, writer)
        job = await cluster.submit_job("later")
        assert revision < job.key <= (await cluster.scheduler.watch_assignments(revision)).revision


@pytest.mark.parametrize("has_operator", [False, True])
@run_async
async def test_two_of_five_stores_are_no_majority_whatever_etcd_counts(tmp_path, has_operator):
    async with run_stores(tmp_path, 5) as cluster, cluster.connect_etcd("store-0") as etcd:
        writer = await start_writer(cluster)
        await cluster.kill_stores("store-3", "store-4")
        for member in await etcd.list_members():
            if member.name in ("store-3", "store-4"):  # As if they had crashed while rejoining.
                await etcd.remove_member(member.id)
        client = cluster.connect(Role.CLIENT, outage_timeout_s=1)

        async def check_unavailable(*operations):
            await etcd.probe_quorum()
            results = await asyncio.gather(*operations, return_exceptions=True)
            assert all(isinstance(result, ClusterUnavailableError) for result in results), results

        cluster.get_etcd_process("store-2").suspend()
        await check_unavailable(client.submit_job("other", compile_job("other"), True, 0))
        await cluster.kill_stores("store-2")
        cancellation = cluster.call_store(Role.CLIENT, CancelJob(replace(writer.job, run=0)), object)
        await check_unavailable(client.list_jobs(), client.read_logs(writer.job, {0: 0}), cancellation)

        cluster.start_nodes("store-3")  # With an old disk, it could have left this generation with the other two.
        await cluster.wait_for_status("store-3", lambda status: "waiting for store-2, store-4, which" in status.detail)
        if has_operator:
            run_forerun("recover", "--cluster", cluster.config_directory, "--without=store-2", "--without=store-4")
        else:
            cluster.start_nodes("store-2", "store-4")
        await writer.append_batch()
        await writer.check_log()


@run_async
async def test_operator_override(tmp_path):
    async with run_stores(tmp_path) as cluster:

        def recover_without(*names, expected_status=0):
            arguments = ["recover", "--cluster", cluster.config_directory, *(f"--without={name}" for name in names)]
            return run_forerun(*arguments, expected_status=expected_status)

        writer = await start_writer(cluster)
        await cluster.kill_stores("store-1", "store-2")
        assert "must remain" in recover_without("store-1", "store-2", expected_status=2).stderr
        cluster.start_nodes("store-1")
        await cluster.wait_for_status("store-1", lambda status: "waiting for store-2, which" in status.detail)
        assert "answers" in recover_without("store-0", expected_status=2).stderr

        recover_without("store-2")
        await writer.append_batches(3)
        await cluster.kill_stores("store-1")  # The exclusion does not apply to the next outage.
        cluster.start_nodes("store-1")
        for name in ("store-0", "store-1"):
            await cluster.wait_for_status(name, lambda status: "waiting for store-2, which" in status.detail)
        status = await cluster.wait_for_status("store-0", lambda status: status.state != "unreachable")
        assert status.state == "no quorum"
        await cluster.kill_stores("store-0", "store-1")
        cluster.start_nodes(*cluster.stores)  # The excluded store's log must not outrank the recovered one.
        await check_recovery(cluster, writer)


@pytest.mark.parametrize("store_count", [3, 5])
@run_async
async def test_random_restarts_under_load(tmp_path, store_count):
    await run_random_restarts(tmp_path, store_count, seed=store_count, round_count=3)


async def run_random_restarts(directory, store_count, seed, round_count):
    """Kill random stores, replace a minority's disks, and kill some again while they start."""
    generator = random.Random(seed)
    async with run_stores(directory, store_count) as cluster:
        job = await cluster.submit_job("job", 2)
        writers = [await cluster.claim_partition(job, partition) for partition in range(2)]
        is_finished = False

        async def write_and_read(writer):
            while not is_finished:
                await writer.append_batch()
                assert len(await writer.read_digests()) == len(writer.batches)
                await asyncio.sleep(0.02)

        async with asyncio.TaskGroup() as tasks:
            for writer in writers:
                tasks.create_task(write_and_read(writer))
            for _ in range(round_count):
                names = generator.sample(cluster.stores, generator.randint(1, store_count))
                images = {
                    name: cluster.copy_disk(name) if generator.random() < 0.5 else None
                    for name in names[: store_count // 2]
                }
                await asyncio.sleep(0.3)
                await cluster.kill_stores(*names)
                for name, image in images.items():
                    cluster.replace_disk(name, image)
                cluster.start_nodes(*names)
                await asyncio.sleep(generator.uniform(0.7, 3))
                await cluster.restart_stores(*generator.sample(cluster.stores, generator.randint(0, store_count)))
            is_finished = True
        for writer in writers:
            await writer.check_log()
