"""Submission, commits and their fences, on real stores."""

import asyncio
import os
import time
from hashlib import sha256

import aiohttp
import pytest
from msgspec.structs import replace

from forerun.blobs.protocol import ReadBlobs, WriteBlobs
from forerun.errors import AccessDeniedError, BlobUnavailableError, FencedError, InvalidInputError
from forerun.job.compile.compiler import compile_tasks
from forerun.net.tls import Role, create_context
from forerun.sink import blob_protocol, protocol
from forerun.sink.blobs import MAX_INLINE_BLOB_BYTES
from forerun.sink.records import CommitBatch, Heartbeat, Ownership, PartitionSummary
from forerun.store.ordering.protocol import AdmitMember, ReadSnapshot
from forerun.store.recovery.protocol import DescribeCopy, OverrideStart
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import compile_job, run_stores, serve_worker_blobs


@run_async
async def test_submission(tmp_path):
    async with run_stores(tmp_path) as cluster:
        client = cluster.client
        first, second = await asyncio.gather(cluster.submit_job("a"), cluster.submit_job("a"))
        assert first == second == await cluster.submit_job("a")
        with pytest.raises(InvalidInputError, match="different content"):
            await client.submit_job("a", compile_job("other"), True, time.time())
        for job_id in ("", "line\nbreak", "x" * 201):
            with pytest.raises(InvalidInputError, match="printable characters"):
                await client.submit_job(job_id, compile_job("other"), True, time.time())
        with pytest.raises(InvalidInputError, match="no job has the id"):
            await client.get_job("b")

        job_ids = ["a/0", "a%2F0", "../é $(x)", *(f"concurrent-{index}" for index in range(100))]
        jobs = [first, *await asyncio.gather(*map(cluster.submit_job, job_ids))]
        jobs.sort(key=lambda job: job.key)
        assert await client.list_jobs() == jobs
        assert [assignment.job for assignment in (await cluster.scheduler.watch_assignments(0)).jobs] == jobs

        content = os.urandom(3 << 20)
        (tmp_path / "input").write_bytes(content)
        task = {"id": "t", "command": "cp input copy", "outputs": ["copy"], "files": {"input": "input"}}
        compiled = compile_tasks([task], base_directory=tmp_path)
        (tmp_path / "input").write_bytes(content[::-1])
        with pytest.raises(InvalidInputError, match="changed during the submission"):
            await client.submit_job("files", compiled, True, time.time())
        (tmp_path / "input").write_bytes(content)
        await client.submit_job("files", compiled, True, time.time())
        await cluster.kill_stores("store-0")
        await client.blobs.download_blobs({tmp_path / "download": sha256(content).digest()})
        assert (tmp_path / "download").read_bytes() == content


@run_async
async def test_fences(tmp_path):
    async with run_stores(tmp_path) as cluster:
        scheduler = cluster.scheduler
        job = await cluster.submit_job("job")
        claims = await asyncio.gather(*(scheduler.claim_partition(job, 0, Ownership(), name, 7) for name in "abcd"))
        (winner,) = filter(None, claims)
        assert await scheduler.claim_partition(job, 0, Ownership(), winner.scheduler, 7) == winner

        writer = await cluster.claim_partition(job, epoch=1)
        await writer.append_batches(2)

        async def append_batch(ownership, log_index, batch):
            await scheduler.append_batch(job, 0, ownership, log_index, batch, PartitionSummary(), {})

        for ownership, log_index, reason in [
            (winner, 2, "does not own"),
            (replace(writer.ownership, incarnation=2), 2, "does not own"),
            (writer.ownership, 1, "another batch"),
            (writer.ownership, 3, "shorter"),
        ]:
            with pytest.raises(FencedError, match=reason):
                await append_batch(ownership, log_index, CommitBatch(1))

        assert (await cluster.client.cancel_job("job")).state == "cancelled"
        with pytest.raises(FencedError, match="cancelled"):
            await writer.append_batch()
        assert await scheduler.claim_partition(job, 0, writer.ownership, "a", 7) is None
        await append_batch(writer.ownership, 1, writer.batches[1])  # A repetition learns that it had committed.

        retried = await cluster.client.retry_job("job")
        assert [action.kind for action in retried.actions] == ["submit", "cancel", "retry"]
        assert retried == replace(job, run=2, actions=retried.actions) == await cluster.client.retry_job("job")
        assert (await scheduler.watch_assignments(0)).jobs[0].owners == [Ownership(epoch=2)]
        with pytest.raises(FencedError, match="run 1 has ended"):
            await writer.append_batch()
        assert await cluster.call_store(Role.CLIENT, protocol.CancelJob(job), type(job)) == retried  # A delayed copy.
        await writer.check_log()
        assert (await cluster.client.get_job("job"))[1][0].committed_count == 2

        await cluster.client.cancel_job("job")
        await cluster.client.delete_job("job")
        delayed_submission = protocol.SubmitJob(job, blob_protocol.BlobSet(compile_job("job").blobs), 0)
        assert await cluster.call_store(Role.CLIENT, delayed_submission, object) is None
        successor = await cluster.submit_job("job")
        assert await scheduler.claim_partition(successor, 0, Ownership(), winner.scheduler, 7) == winner
        with pytest.raises(FencedError, match="deleted"):
            await append_batch(winner, 0, CommitBatch(1))


@run_async
async def test_job_end(tmp_path):
    async with run_stores(tmp_path) as cluster:
        client = cluster.client
        job = await cluster.submit_job("job", 8)
        writers = [await cluster.claim_partition(job, partition) for partition in range(8)]
        revision = (await cluster.scheduler.watch_assignments(0)).revision
        watch = asyncio.create_task(cluster.scheduler.watch_assignments(revision))
        completion = asyncio.create_task(client.wait_for_job("job", None))
        await writers[0].append_batch(settled=True, failed_count=1)
        await asyncio.gather(*(writer.append_batch(settled=True) for writer in writers[1:-1]))
        assert (await client.wait_for_job("job", 0.05))[0].state == "running"
        assert not watch.done() and not completion.done()
        await writers[-1].append_batch(settled=True)
        assert (await completion)[0].state == "failed"
        assert (await watch).jobs == []

        job = await client.retry_job("job")
        assert (await client.get_job("job"))[1] == [PartitionSummary(committed_count=1)] * 8
        for writer in writers:
            writer.job, writer.ownership = job, (await cluster.claim_partition(job, writer.partition, 1)).ownership
        await writers[0].append_batch(settled=True, output_bytes=MAX_INLINE_BLOB_BYTES)
        assert (await client.get_job("job"))[0].state == "running"
        await asyncio.gather(*(writer.append_batch(settled=True) for writer in writers[1:]))
        assert (await client.cancel_job("job")).state == "succeeded"
        with pytest.raises(InvalidInputError, match="has succeeded"):
            await client.retry_job("job")
        await writers[0].check_log()


@run_async
async def test_published_blobs(tmp_path):
    async with run_stores(tmp_path) as cluster:
        job = await cluster.submit_job("job")
        writer = await cluster.claim_partition(job)
        contents = [os.urandom(size) for size in (5000, 3 << 20, 5000)]
        async with serve_worker_blobs(cluster, contents) as (sources, (early, large, lost)):
            assert await cluster.scheduler.blobs.copy_to_sink(job, {early: (5000, sources)}) == []
            await writer.append_batch({large: sources})
        with pytest.raises(BlobUnavailableError):
            await writer.append_batch({early: sources, lost: sources})
        await wait_until(lambda: all({early, large} <= cluster.list_blobs(name) for name in cluster.stores))

        await cluster.kill_stores("store-1")
        assert await cluster.scheduler.blobs.copy_to_sink(job, dict.fromkeys([early, lost], (5000, sources))) == [lost]
        await writer.append_batch({early: sources})
        await writer.check_log()
        assert [await cluster.client.read_blob(digest) for digest in (early, large)] == contents[:2]


@run_async
async def test_roles_heartbeats_and_metrics(tmp_path):
    async with run_stores(tmp_path) as cluster:
        job = await cluster.submit_job("job")
        ownership, blobs = Ownership("a", 1, 1), blob_protocol.BlobSet()
        entry = protocol.LogEntry(bytes(32), None)
        allowed_roles = [
            (protocol.AppendBatch(job, 0, ownership, 0, entry, PartitionSummary(), blobs), {Role.SCHEDULER}),
            (protocol.ClaimPartitions(job, {0: 1}, "a", 7), {Role.SCHEDULER}),
            (protocol.ExchangeHeartbeat("a", Heartbeat(1, 1, 1)), {Role.SCHEDULER}),
            (blob_protocol.PullOutputs(bucket := "0" * 32, {}), {Role.SCHEDULER}),
            (blob_protocol.PrepareUpload(bucket, []), {Role.CLIENT, Role.SCHEDULER}),
            (protocol.SubmitJob(job, blobs, 0), {Role.CLIENT}),
            (protocol.CancelJob(job), {Role.CLIENT}),
            (protocol.DeleteJob(job), {Role.CLIENT}),
            (OverrideStart(["store-1"]), {Role.CLIENT}),
            (DescribeCopy(), {Role.CLIENT}),
            (AdmitMember("store-1", b""), {Role.STORE}),
            (ReadSnapshot("store-1", 1, 0), {Role.STORE}),
            (protocol.PinTools(job, {}, []), {Role.SCHEDULER}),
            (protocol.PutWorkerRecord("a", None, 0), {Role.SCHEDULER}),
            (protocol.RestoreJob(await cluster.client.get_job_image("job"), [], blobs, 0), {Role.CLIENT}),
            (blob_protocol.StoreBlobs(bucket, blobs), {Role.STORE}),
            (protocol.ReadLogs(job, {}), {Role.CLIENT, Role.SCHEDULER}),
            (WriteBlobs(bucket, {sha256(b"").digest(): b""}), {Role.CLIENT, Role.SCHEDULER}),
        ]
        for request, roles in allowed_roles:
            for role in set(Role) - roles:
                with pytest.raises(AccessDeniedError):
                    await cluster.call_store(role, request, object)
        with pytest.raises(InvalidInputError, match="published"):
            request = protocol.SubmitJob(job, blob_protocol.BlobSet(published={bytes(32): []}), 0)
            await cluster.call_store(Role.CLIENT, request, object)
        (manifest,) = await cluster.call_store(Role.WORKER, ReadBlobs([job.manifest_digest]), list[bytes])
        assert sha256(manifest).digest() == job.manifest_digest

        await cluster.scheduler.exchange_heartbeat("a", Heartbeat(1, 5, 2))
        await cluster.kill_stores("store-2")
        heartbeats = await cluster.connect(Role.SCHEDULER).exchange_heartbeat("b", Heartbeat(2, 1, 0))
        assert heartbeats == {"a": Heartbeat(1, 5, 2), "b": Heartbeat(2, 1, 0)}

        context = create_context(cluster.get_config(Role.CLIENT).credentials, False)
        url = f"https://{cluster.metrics_addresses['store-0']}/metrics"
        async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
            assert "forerun_store_lost_blobs 0.0" in await response.text()


@run_async
async def test_cancellation_stops_the_run_of_a_concurrent_retry(tmp_path):
    async with run_stores(tmp_path) as cluster:
        await cluster.submit_job("job")
        await cluster.client.cancel_job("job")
        get_job = cluster.client.get_job

        async def get_job_and_retry(job_id):
            cluster.client.get_job = get_job
            progress = await get_job(job_id)
            await cluster.client.retry_job(job_id)
            return progress

        cluster.client.get_job = get_job_and_retry
        job = await cluster.client.cancel_job("job")
        assert (job.state, job.run) == ("cancelled", 2)
