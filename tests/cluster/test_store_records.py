"""Incarnations, pinned mounts, worker records, sealing and paging, on real stores."""

import os
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forerun.errors import FencedError, InvalidInputError
from forerun.net.tls import Role
from forerun.sink import protocol
from forerun.sink.protocol import SEGMENT_LENGTH, JobImage, LogEntry, PinTools
from forerun.sink.records import Assignment, CommitBatch, Ownership, PartitionSummary, PinSet, TreePin
from forerun.store import commands, tables
from forerun.store.metadata import MAX_PAGE_BYTES, MAX_PAGE_ENTRIES
from forerun.store.ordering.files import RecordFile
from forerun.trees.versions import TreeId
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import compile_job, restore_long_job, run_stores


@run_async
async def test_restart_revokes_acknowledgements_but_deletion_of_another_job_does_not(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        entry = LogEntry(writer.job.manifest_digest, None)

        async def append_with(acknowledgements):
            arguments = writer.job, 0, writer.ownership, 0, entry, PartitionSummary(), acknowledgements
            await cluster.run_command(commands.AppendEntry(*arguments))
            return await writer.read_digests()

        old_acknowledgements = await cluster.get_acknowledgement("store-1")
        await cluster.restart_stores("store-1")
        assert await append_with(old_acknowledgements) == []

        garbage = await cluster.submit_job("garbage")
        await wait_until(lambda: garbage.manifest_digest in cluster.list_blobs("store-0"))
        old_acknowledgements = await cluster.get_acknowledgement("store-0")
        await cluster.client.cancel_job("garbage")
        await cluster.client.delete_job("garbage")
        await wait_until(lambda: garbage.manifest_digest not in cluster.list_blobs("store-0"))
        assert await append_with(old_acknowledgements) == [entry.batch_digest]


@run_async
async def test_pinned_mounts_and_worker_records(tmp_path):
    async with run_stores(tmp_path) as cluster:
        client, scheduler = cluster.client, cluster.scheduler

        async def get_fingerprints():
            return {name: pin.versions[0] for name, pin in (await scheduler.watch_assignments(0)).jobs[0].trees.items()}

        async def pin_mount(job, version):
            pin = TreePin((TreeId(version, b"", b""),) * 2, ("a", "b"))
            await scheduler.pin_tools(PinTools(job, {"/tools": pin}, []))

        job = await cluster.submit_job("job")
        await pin_mount(job, b"first")
        await pin_mount(job, b"second")
        await client.cancel_job("job")
        assert (await scheduler.watch_assignments(0)).resumable_keys == [job.key]
        writer = await cluster.claim_partition(await client.retry_job("job"))
        assert await get_fingerprints() == {"/tools": b"first"}

        retried = await client.retry_job("job", accept_changed_mounts=True)
        assert [action.kind for action in retried.actions] == ["submit", "cancel", "retry", "retry"]
        changes = {"run": 3, "repinned_run": 3, "repinned_partition_count": job.partition_count}
        assert retried == replace(job, actions=retried.actions, **changes)
        await pin_mount(writer.job, b"from an earlier run")
        assert await get_fingerprints() == {}
        with pytest.raises(FencedError, match="run 2 has ended"):
            await writer.append_batch()

        for name, value in [("a", b"1"), ("b", b"2"), ("a", b"3"), ("b", None), ("c", b"")]:
            await scheduler.put_worker_record(name, value)
        for delayed in (protocol.PutWorkerRecord("a", b"1", job.key), protocol.PutWorkerRecord("b", b"2", job.key)):
            assert await cluster.call_store(Role.SCHEDULER, delayed, int) > job.key
        with pytest.raises(InvalidInputError, match="512 bytes"):
            await scheduler.put_worker_record("a", bytes(513))
        assignments = await scheduler.watch_assignments(0)
        assert (assignments.worker_records, assignments.resumable_keys) == ({"a": b"3", "c": b""}, [])
        await cluster.restart_stores(*cluster.stores)
        restarted = await scheduler.watch_assignments(0)
        assert restarted.generation > assignments.generation  # A cold start begins another.
        assert replace(restarted, generation=assignments.generation) == assignments


@run_async
async def test_sealed_logs_read_and_fence_like_unsealed_ones(tmp_path):
    async with run_stores(tmp_path) as cluster:

        def count_unsealed_entries():
            snapshot = RecordFile(cluster.get_data_dir("store-0")).load_copy().snapshot
            return len(snapshot.tables[tables.LOG_ENTRIES.name])

        job = await cluster.submit_job("job")
        writer = await cluster.claim_partition(job)
        await writer.append_batches(SEGMENT_LENGTH + 5)
        await wait_until(lambda: count_unsealed_entries() == 5)
        digests = await writer.read_digests()
        for start_index in (1, SEGMENT_LENGTH - 1, SEGMENT_LENGTH, SEGMENT_LENGTH + 5, SEGMENT_LENGTH + 9):
            assert await cluster.client.read_logs(job, {0: start_index}) == {0: digests[start_index:]}

        await cluster.client.cancel_job("job")
        await wait_until(lambda: count_unsealed_entries() == 0)
        await writer.sink.append_batch(job, 0, writer.ownership, 3, writer.batches[3], PartitionSummary(), {})
        with pytest.raises(FencedError, match="log_index=3"):
            await writer.sink.append_batch(job, 0, writer.ownership, 3, CommitBatch(1), PartitionSummary(), {})

        await cluster.kill_stores(*cluster.stores)
        cluster.replace_disk("store-0")
        cluster.start_nodes(*cluster.stores)
        writer.job = await cluster.client.retry_job("job")
        writer.ownership = (await cluster.claim_partition(writer.job, epoch=1)).ownership
        await writer.append_batch()
        await writer.check_log()


@run_async
async def test_long_logs_and_job_lists_are_read_in_pages(tmp_path):
    async with run_stores(tmp_path) as cluster:
        job, logs = await restore_long_job(cluster.client, "🧬" * 200, 3, MAX_PAGE_ENTRIES + 7)
        jobs = [job]
        for index in range(6):
            draft = replace(job, id=str(index), name=os.urandom(MAX_PAGE_BYTES // 8).hex(), state="running")
            image = JobImage(Assignment(draft, [Ownership()] * 3), [PartitionSummary()] * 3, [0] * 3)
            jobs.append(await cluster.client.restore_job(image, [[]] * 3, compile_job(job.id, 3).blobs))
        await cluster.kill_stores(*cluster.stores)
        cluster.replace_disk("store-1")
        cluster.start_nodes(*cluster.stores)
        await cluster.wait_until_ready()

        assert await cluster.client.read_log_entries(job, dict.fromkeys(logs, 0)) == logs
        assert await cluster.client.list_jobs() == jobs
        assert [each.job for each in (await cluster.scheduler.watch_assignments(0)).jobs] == jobs[1:]


async def restore_copy(cluster, job, job_id, summaries, pin_sets, trees=None):
    count = len(summaries)
    draft = replace(job, id=job_id, partition_count=count, group_count=100_000)
    image = JobImage(
        Assignment(draft, [Ownership()] * count, trees=trees or {}), summaries, [0] * count, pin_sets=pin_sets
    )
    await cluster.client.restore_job(image, [[]] * count, compile_job(job.id).blobs)
    return await cluster.client.get_job_image(job_id)


@run_async
async def test_job_with_many_pins_and_shared_groups_is_restored(tmp_path):
    async with run_stores(tmp_path) as cluster:
        pin_sets = {"": PinSet(b"".join(sorted(os.urandom(16) for _ in range(90_000))))}
        summaries = [PartitionSummary(committed_count=7, shared_groups=os.urandom(25_000))] * 32
        image = await restore_copy(cluster, await cluster.submit_job("job"), "copy", summaries, pin_sets)
        assert image.pin_sets == pin_sets and image.summaries == summaries


@run_async
async def test_job_with_a_mount_for_each_of_20000_samples_is_restored(tmp_path):
    def create_id(path):
        return TreeId(*(os.urandom(32) for _ in range(3)), ((b"", f"0:51:{path}".encode()),))

    paths = [f"/data/runs/2027-01/sample-{index:05}" for index in range(20_000)]
    trees = {path: TreePin((create_id(path), create_id(path)), ("worker-1", "worker-2")) for path in paths}
    async with run_stores(tmp_path) as cluster:
        job = await cluster.submit_job("job")
        await restore_copy(cluster, job, "copy", [PartitionSummary()], {}, trees)
        await cluster.restart_stores(*cluster.stores)
        assert [
            each.trees for each in (await cluster.scheduler.watch_assignments(0)).jobs if each.job.id == "copy"
        ] == [trees]


@run_async
async def test_job_whose_obsolete_pins_of_workers_exceed_one_command_is_restored(tmp_path):
    async with run_stores(tmp_path) as cluster:
        pin_sets = {
            name: PinSet(b"".join(sorted(os.urandom(16) for _ in range(count))))
            for name, count in {"": 90_000, "workers": 150_000}.items()
        }
        image = await restore_copy(cluster, await cluster.submit_job("job"), "copy", [PartitionSummary()], pin_sets)
        assert image.pin_sets == {"": pin_sets[""]}


@run_async
async def test_job_that_was_saved_without_its_pins_does_not_get_an_older_copy_of_them(tmp_path):
    async with run_stores(tmp_path) as cluster:
        job, summaries = await cluster.submit_job("job"), [PartitionSummary()]
        await restore_copy(cluster, job, "saved earlier", summaries, {"/mount": PinSet(bytes(16))})
        image = await restore_copy(cluster, job, "saved later", summaries, {"/mount": PinSet(None)})
        assert image.pin_sets == {"": PinSet(None)}


@run_async
async def test_clock_of_a_store_that_is_ahead_does_not_date_inputs(tmp_path, monkeypatch):
    """The stores are other processes, so the client's clock is set back instead."""
    client_time = time.time() - 3600
    async with run_stores(tmp_path) as cluster:
        monkeypatch.setattr("forerun.sink.client.time", SimpleNamespace(**vars(time) | {"time": lambda: client_time}))
        job = await cluster.submit_job("job")
        assert job.input_time == client_time < job.submitted_at
