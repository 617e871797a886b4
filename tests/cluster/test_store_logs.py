"""The logs of commands in the stores."""

import os
from dataclasses import replace as replace_fields

from msgspec.structs import replace

from forerun.sink.command_logs import join_logs
from forerun.sink.records import CommandRecord, CommitBatch, PartitionSummary
from tests.harness.coroutines import run_async
from tests.harness.stores import compile_job, run_stores


@run_async
async def test_logs_stay_out_of_their_batch_and_a_later_job_links_them(tmp_path):
    records = {task: CommandRecord(1, 1, 1, os.urandom(4096), os.urandom(4096), b"", 2) for task in range(3)}
    records[3] = CommandRecord(1, 1, 1, b"", b"", b"", 2)
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(job := await cluster.submit_job("first"))
        batch = CommitBatch(1, commands=records)
        await cluster.scheduler.append_batch(job, 0, writer.ownership, 0, batch, PartitionSummary(settled=True), {})
        ((entry,),) = (await cluster.client.read_log_entries(job, {0: 0})).values()
        compiled = compile_job("second")
        compiled = replace_fields(compiled, manifest=replace(compiled.manifest, file_digests=[entry.logs_digest]))

        await cluster.client.submit_job("second", compiled, True, 0)

        assert len(await cluster.client.read_blob(entry.batch_digest)) < 1000
        (stored,), logs = (
            await cluster.client.read_batches([entry.batch_digest]),
            await cluster.client.read_blob(entry.logs_digest),
        )
        assert {
            task: join_logs(each, logs) if each.logs_digest else each for task, each in stored.commands.items()
        } == records
        pattern = f"blobs/groups/*/{entry.logs_digest.hex()}"
        link_counts = [
            [path.stat().st_nlink for path in cluster.get_data_dir(name).glob(pattern)] for name in cluster.stores
        ]
        assert [2, 2] in link_counts  # Two majorities share a store.
