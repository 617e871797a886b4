"""A large job keeps outputs on the workers that a small one sends through the schedulers."""

import asyncio
import json
from hashlib import shake_256

import pytest

from forerun import Client
from forerun.client.reading.commits import iterate_batches
from forerun.config import load_cluster_config
from forerun.outputs import MAX_INLINE_BYTES, FileSet
from forerun.partition.launch.builder import JOB_INLINE_BYTES
from forerun.sink.client import SinkClient

PRODUCER_IDS = [f"producer-{index}" for index in range(60)]


async def count_logged_file_sets(cluster, job_id):
    sink = SinkClient(load_cluster_config(cluster.directory))
    try:
        job, _ = await sink.get_job(job_id)
        logs = await sink.read_logs(job, dict.fromkeys(range(job.partition_count), 0))
        batches = [batch for log in logs.values() async for batch in iterate_batches(sink, log)]
        return sum(isinstance(output, FileSet) for batch in batches for output in batch.outputs)
    finally:
        await sink.close()


@pytest.mark.parametrize("other_task_count", [0, JOB_INLINE_BYTES // MAX_INLINE_BYTES])
def test_result_does_not_depend_on_the_inline_limit(start_cluster, tmp_path, other_task_count):
    work = {"output_bytes": MAX_INLINE_BYTES}
    tasks = [{"id": "source", "synthetic": work}]  # A source may start early, so it keeps the highest limit.
    tasks += [{"id": each, "inputs": ["source"], "synthetic": work} for each in PRODUCER_IDS]
    tasks.append({"id": "join", "inputs": PRODUCER_IDS, "synthetic": work})
    tasks += [{"id": f"other-{index}", "synthetic": {}, "publish": False} for index in range(other_task_count)]
    (job_file := tmp_path / "job.jsonl").write_text("\n".join(map(json.dumps, tasks)))
    cluster = start_cluster(workers=4, slots=2)
    with Client(cluster.directory) as client:
        report = client.wait(job_id := client.submit(job_file))
        (result,) = client.iterate_results(job_id)
        source = shake_256(b"source\0").digest(MAX_INLINE_BYTES)
        inputs = b"".join(shake_256(f"{each}\0".encode() + source).digest(MAX_INLINE_BYTES) for each in PRODUCER_IDS)
        assert result.read_bytes("output") == shake_256(b"join\0" + inputs).digest(MAX_INLINE_BYTES)
    assert report.audit_failure_count == 0
    assert asyncio.run(count_logged_file_sets(cluster, job_id)) == (len(PRODUCER_IDS) if other_task_count else 0)
