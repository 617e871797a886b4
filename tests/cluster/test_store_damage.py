"""A minority of stores with damaged files or memory, and crashes at each step of a recovery, lose nothing.

The load checks every read, so nothing wrong is served either. For longer runs with other seeds:

    python -m tests.cluster.test_store_damage STORE_COUNT SEED ROUND_COUNT
"""

import itertools
import os
import random
import shutil
import sys
import tempfile
from contextlib import closing, suppress
from pathlib import Path

import pytest

from forerun.blobs.client import BlobClient
from forerun.errors import BlobUnavailableError
from forerun.net.tls import Role
from forerun.store.ordering.files import RecordFile
from tests.harness.coroutines import TIMEOUT_S, run_async, wait_until
from tests.harness.disk_damage import damage_file, flip_bits_at
from tests.harness.faulty_store import FAULTY_LOG_INDEX, MEMORY_FAULTS, RECOVERY_STEPS, build_faulty_module
from tests.harness.stores import run_load, run_stores, wait_for_appends

DAMAGE_KINDS = ("flip", "truncate", "delete", "roll back")
STOPPED_SETS = ("none", "victims", "all")


async def wait_for_repair(cluster, name, expected_text):
    await cluster.wait_for_status(name, lambda status: status.state == "ready" and expected_text in status.detail)


async def wait_for_current_file(cluster, name):
    revision = (await cluster.scheduler.watch_assignments(0)).revision

    def is_file_current():
        copy = RecordFile(cluster.get_data_dir(name)).load_copy()
        return copy.snapshot and not copy.damage and copy.snapshot.head.position.revision >= revision

    await wait_until(is_file_current)


async def wait_for_witnessed_flush(cluster, name):
    """Wait until every other record file shows that store name has flushed what any store has now."""

    def load_copies():
        return [RecordFile(cluster.get_data_dir(other)).load_copy() for other in cluster.stores if other != name]

    revision = max(copy.snapshot.head.position.revision for copy in load_copies())
    await wait_until(lambda: all(copy.peer_revisions.get(name, 0) >= revision for copy in load_copies()))


def flip_bits_in_store(cluster, name, pattern):
    data_dir = cluster.get_data_dir(name)
    for path in data_dir.glob("etcd/*/member/snap/db"):
        flip_bits_at(path, pattern)
    assert flip_bits_at(data_dir / "records", pattern)


@run_async
async def test_flipped_bit_in_a_job_or_a_log_entry_is_reported_and_repaired(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("the-finished-job"))
        await writer.append_batch()
        await writer.append_batch(settled=True)
        jobs = await cluster.client.list_jobs()

        for pattern in (b"the-finished-job", (await writer.read_digests())[-1]):
            leader = await cluster.find_leader()
            await wait_for_current_file(cluster, leader)
            await cluster.kill_stores(*cluster.stores)
            flip_bits_in_store(cluster, leader, pattern)
            cluster.start_nodes(*cluster.stores, bootstrap=True)
            await wait_for_repair(cluster, leader, "invalid frame")
            await cluster.wait_until_ready()

        flip_bits_in_store(cluster, leader := await cluster.find_leader(), b"the-finished-job")
        await wait_for_repair(cluster, leader, "differs from what was written")
        for name in [*sorted(set(cluster.stores) - {leader}), leader]:
            await cluster.restart_stores(name)
        assert await cluster.client.list_jobs() == jobs
        await writer.check_log()


@run_async
async def test_cold_start_tells_a_rolled_back_disk_from_a_store_that_was_behind(tmp_path):
    async with run_stores(tmp_path, 5) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        image = cluster.copy_disk("store-0")
        await writer.append_batch()
        await wait_for_witnessed_flush(cluster, "store-0")
        await cluster.kill_stores("store-0", "store-1")
        await writer.append_batch()
        await cluster.kill_stores(*cluster.processes)
        cluster.replace_disk("store-0", image)
        cluster.start_nodes(*cluster.stores)
        await wait_for_repair(cluster, "store-0", "although this store had reached revision")
        await cluster.wait_until_ready()
        assert [count_damage_notices(cluster, name) for name in cluster.stores] == [1, 0, 0, 0, 0]
        await writer.check_log()


@pytest.mark.parametrize("fault", MEMORY_FAULTS)
@run_async
async def test_store_with_bad_memory_is_outvoted_and_repairs_itself(tmp_path, fault):
    async with run_stores(tmp_path, start=False) as cluster:
        cluster.start_nodes("store-0", bootstrap=True, module=build_faulty_module(fault))
        cluster.start_nodes("store-1", "store-2")
        await cluster.wait_until_ready()
        await cluster.kill_stores("store-2")  # Every read and write now depends on the faulty store.
        async with run_load(cluster) as writers:
            await wait_for_appends(writers, FAULTY_LOG_INDEX + 3)
            await wait_until(lambda: any(count_damage_notices(cluster, name) for name in cluster.stores))
            await wait_for_current_file(cluster, "store-0")


@run_async
async def test_stores_discard_nothing_until_they_have_compared_it(tmp_path):
    async with run_stores(tmp_path) as cluster:
        job = await cluster.submit_job("the-only-job")
        await cluster.restart_stores(*cluster.stores)
        await cluster.kill_stores(*cluster.stores)
        paths = {name: cluster.get_data_dir(name) / "records" for name in cluster.stores}
        intact_content = paths["store-2"].read_bytes()
        for name in cluster.stores:
            flip_bits_in_store(cluster, name, b"the-only-job")
        contents = {
            path: path.read_bytes() for path in (*paths.values(), *tmp_path.glob("data/*/etcd/*/member/snap/db"))
        }

        cluster.start_nodes(*cluster.stores, bootstrap=True)
        for name in cluster.stores:
            await cluster.wait_for_status(name, lambda status: "too few are intact" in status.detail)
        assert all(path.read_bytes() == content for path, content in contents.items())

        # The records of another sink are not replaced either.
        await cluster.kill_stores(*cluster.stores)
        for name in cluster.stores:
            cluster.replace_disk(name)
        cluster.start_nodes(*cluster.stores, bootstrap=True)
        assert (await cluster.submit_job("new")).key > job.key
        await cluster.wait_until_ready()
        await cluster.kill_stores("store-2")
        paths["store-2"].write_bytes(intact_content)
        cluster.start_nodes("store-2")
        await cluster.wait_for_status("store-2", lambda status: "different clusters" in status.detail)
        assert paths["store-2"].read_bytes() == intact_content


@pytest.mark.parametrize("is_flush_witnessed", [True, False])
@pytest.mark.parametrize("store_count", [3, 5])
@run_async
async def test_damage_to_any_file_of_a_minority_under_load(tmp_path, store_count, is_flush_witnessed):
    seed, round_count = store_count, len(DAMAGE_KINDS) * len(STOPPED_SETS)
    await run_damage_rounds(tmp_path, store_count, seed, round_count, is_flush_witnessed)


async def run_damage_rounds(directory, store_count, seed, round_count, is_flush_witnessed=True):
    """Unless is_flush_witnessed, the damage comes at once after an acknowledgement."""
    generator = random.Random(seed)
    rounds = itertools.islice(itertools.cycle(itertools.product(DAMAGE_KINDS, STOPPED_SETS)), round_count)
    async with run_stores(directory, store_count) as cluster, run_load(cluster) as writers:
        # The same stores throughout, since damage can stay latent. They include the first leader.
        victims = cluster.stores[: store_count // 2]
        for kind, stopped_set in rounds:
            images = {name: cluster.copy_disk(name) for name in victims}
            await wait_for_appends(writers)
            for name in victims if is_flush_witnessed else ():
                await wait_for_witnessed_flush(cluster, name)
            stopped = {"none": [], "victims": victims, "all": cluster.stores}[stopped_set]
            await cluster.kill_stores(*stopped)
            notice_counts = {name: count_damage_notices(cluster, name) for name in victims}
            for name, image in images.items():
                damage_disk(cluster.get_data_dir(name), image, kind, generator)
                shutil.rmtree(image)
            cluster.start_nodes(*stopped)
            await wait_for_appends(writers)
            for name in victims:
                await wait_for_current_file(cluster, name)
                if is_flush_witnessed or (kind, stopped_set) != ("roll back", "all"):  # That may look like lagging.
                    assert count_damage_notices(cluster, name) > notice_counts[name], (kind, stopped_set)
            await cluster.wait_until_ready()
        digests = [digest for writer in writers for digest in await writer.read_digests()]
        for name in victims:
            await wait_until_blobs_are_served(cluster, name, digests)


async def wait_until_blobs_are_served(cluster, name, digests):
    config = cluster.get_config(Role.CLIENT)

    async def read_blobs():
        with suppress(BlobUnavailableError):
            return await client.read_blobs(digests, [config.get_member(name).address])

    with closing(BlobClient(config.credentials, Role.STORE, TIMEOUT_S)) as client:
        await wait_until(read_blobs)


def count_damage_notices(cluster, name):
    return cluster.count_messages(name, "found damage to the records")


def damage_disk(data_dir, image, kind, generator):
    """Damage the record file, and either every other file or a random half."""
    share = generator.choice([0.5, 1])
    for directory, _, file_names in sorted(os.walk(data_dir)):
        for path in (Path(directory, name) for name in sorted(file_names)):
            if path.name == "records" or generator.random() < share:
                with suppress(FileNotFoundError):
                    damage_file(kind, path, image / path.relative_to(data_dir), generator)


@pytest.mark.parametrize("first_step_index", range(3))  # Shares that can run in parallel.
@pytest.mark.parametrize("store_count", [3, 5])
@run_async
async def test_crash_at_each_step_of_a_recovery_under_load(tmp_path, store_count, first_step_index):
    """Every store that reaches the step crashes there, while a minority starts from an old or empty disk."""
    generator = random.Random(store_count)
    async with run_stores(tmp_path, store_count) as cluster, run_load(cluster) as writers:
        for step in list(RECOVERY_STEPS)[first_step_index::3]:
            victims = generator.sample(cluster.stores, store_count // 2)
            images = {name: cluster.copy_disk(name) if generator.random() < 0.5 else None for name in victims}
            await wait_for_appends(writers)
            await cluster.kill_stores(*cluster.stores)
            for name, image in images.items():
                cluster.replace_disk(name, image)
            cluster.start_nodes(*cluster.stores, module=build_faulty_module(step))
            if not await restart_crashed_stores(cluster):  # Only a join to a running cluster has this step.
                await cluster.kill_stores(*victims)
                cluster.start_nodes(*victims)
                assert await restart_crashed_stores(cluster), step


async def restart_crashed_stores(cluster):
    """Return the number of crashes once every store is ready."""
    crashed = []

    async def restart_and_check():
        names = [name for name, process in cluster.processes.items() if process.poll()]
        await cluster.kill_stores(*names)
        cluster.start_nodes(*names)
        crashed.extend(names)
        return all(status.state == "ready" for status in (await cluster.get_statuses()).values())

    await wait_until(restart_and_check)
    return len(crashed)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_async(run_damage_rounds)(Path(temporary_directory), *map(int, sys.argv[1:]))
