"""A job's pins leave and enter the stores in pages."""

import os

import pytest

from forerun.errors import InvalidInputError
from forerun.sink.backup import back_up_sink
from forerun.sink.pin_pages import stage_pin_sets
from forerun.sink.protocol import PinTools, ReadPins
from forerun.sink.records import PartitionSummary, PinSet
from forerun.sink.restore import restore_sink
from forerun.store.ordering.files import RecordFile
from forerun.tools.names import SOURCE_SET_NAME
from forerun.tools.sets import pack_pins, unpack_pins
from tests.cluster.test_store_records import restore_copy
from tests.harness.coroutines import run_async
from tests.harness.stores import run_stores


def create_pin_set(count, version_bytes=8):
    return PinSet(pack_pins({os.urandom(8): os.urandom(version_bytes) for _ in range(count)}))


@run_async
async def test_pins_that_exceed_a_message_are_backed_up_and_restored(tmp_path):
    pin_sets = {"": create_pin_set(20_000, 24), SOURCE_SET_NAME: create_pin_set(80_000)}
    async with run_stores(tmp_path) as cluster:
        client = cluster.client
        for link in client._pool.links.values():
            link.client._max_frame_bytes = 1 << 20  # In place of 64 MiB, which 4 million pins fill.
        await stage_pin_sets(client._pool, "copy", {"": create_pin_set(40_000)})  # A restore that was killed.
        await restore_copy(cluster, await cluster.submit_job("job"), "copy", [PartitionSummary()], pin_sets)
        await back_up_sink(client, tmp_path / "backup")
        await client.cancel_job("copy")
        await client.delete_job("copy")
        await restore_sink(client, tmp_path / "backup")
        image = await client.get_job_image("copy")
        assert image.pin_sets == pin_sets

        await cluster.scheduler.pin_tools(PinTools(job := image.assignment.job, {}, [{"/large": b"12345678"}]))
        assert len(unpack_pins([(await client.get_job_image("copy")).pin_sets[""].pins])) == 20_001
        await client.retry_job("copy", accept_changed_mounts=True)
        assert await client._pool.call_any(ReadPins(job, 0), object) is None
        assert (await client.get_job_image("copy")).pin_sets == {SOURCE_SET_NAME: pin_sets[SOURCE_SET_NAME]}
        await client.cancel_job("copy")
        await client.delete_job("copy")
        await cluster.kill_stores(*cluster.stores)
        copies = [RecordFile(cluster.get_data_dir(name)).load_copy().snapshot.tables for name in cluster.stores]
        assert sum(not (each.get("pin-set-buckets") or each.get("pin-uploads")) for each in copies) >= 2


@run_async
async def test_job_is_not_created_with_the_pins_of_another_restore(tmp_path, monkeypatch):
    async def stage_twice(pool, job_id, pin_sets):
        staged = await stage_pin_sets(pool, job_id, pin_sets)
        await stage_pin_sets(pool, job_id, {"": create_pin_set(40_000)})
        return staged

    async with run_stores(tmp_path) as cluster:
        job = await cluster.submit_job("job")
        monkeypatch.setattr("forerun.sink.client.stage_pin_sets", stage_twice)
        with pytest.raises(InvalidInputError, match="another restore"):
            await restore_copy(cluster, job, "copy", [PartitionSummary()], {"": create_pin_set(40_000)})
        assert await cluster.client.list_jobs() == [job]
