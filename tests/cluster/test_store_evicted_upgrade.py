"""Stores and a backup in which 2a12099 evicted blobs open whole. fixtures/write_evicted_stores.py describes them."""

import tarfile
from hashlib import sha256
from pathlib import Path

import pytest

from forerun.sink.backup import back_up_sink
from forerun.sink.restore import restore_sink
from forerun.store.recovery.salvage import SalvagedSink
from tests.cluster.fixtures.write_evicted_stores import BLOB_NAMES, JOB_STATES, get_content
from tests.harness.backups import load_saved_jobs
from tests.harness.coroutines import run_async
from tests.harness.stores import run_stores


def list_digests(names):
    return {sha256(get_content(job_id, name)).digest() for job_id in JOB_STATES for name in names}


async def list_saved_digests(root):
    saved = {each for _, _, digests in await load_saved_jobs(root) for each in digests}
    return saved & list_digests(BLOB_NAMES)


@pytest.mark.parametrize("origin", ["data", "backup"])
@run_async
async def test_evicted_blobs_are_no_damage_and_the_others_are_kept(tmp_path, origin):
    with tarfile.open(Path(__file__).with_name("fixtures") / "evicted-stores.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Absent before Python 3.11.4.
        archive.extractall(tmp_path, [member for member in archive if member.name.startswith(origin)])
    expected = list_digests(["result", "pinned", "kept"])
    async with run_stores(tmp_path) as cluster:
        if origin == "backup":
            await restore_sink(cluster.client, tmp_path / "backup")
            await cluster.restart_stores(*cluster.stores)
        assert {job.id: job.state for job in await cluster.client.list_jobs()} == JOB_STATES
        for name in cluster.stores:
            assert (await cluster.wait_for_status(name, lambda status: status.state != "unreachable")).detail == ""

        for name in cluster.stores:
            await cluster.kill_stores(name)
            cluster.replace_disk(name, None)
            cluster.start_nodes(name)
            await cluster.wait_until_ready()
        assert not any("blobs:" in store.detail for store in await cluster.client.get_store_statuses())
        assert all(cluster.list_blobs(name) >= expected for name in cluster.stores)
        await back_up_sink(cluster.client, tmp_path / "new")
        assert (await restore_sink(cluster.client, tmp_path / "new")).unchanged_count == len(JOB_STATES)
        await cluster.kill_stores(*cluster.stores)
        await back_up_sink(SalvagedSink(cluster.get_data_dir("store-0"), list(JOB_STATES), []), tmp_path / "salvaged")

    assert await list_saved_digests(tmp_path / "new") == await list_saved_digests(tmp_path / "salvaged") == expected
