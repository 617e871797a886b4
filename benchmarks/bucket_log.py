"""Measures what nights of objects cost the stores: python -m benchmarks.bucket_log

Each night's log names --objects results. Only --stored of the last night's exist in the bucket, with one byte each.
"""

import argparse
import asyncio
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import uvloop

from forerun.cluster.provision import add_bucket
from forerun.concurrency import split_batches
from forerun.net.tls import Role
from forerun.sink.objects.names import ObjectOrigin, create_name, get_job_owner, get_root
from forerun.sink.protocol import ProbeResult, ProbeStore
from forerun.sink.records import CommitBatch, PartitionSummary
from tests.harness.s3 import run_s3_server
from tests.harness.stores import run_stores

OBJECTS_PER_ENTRY = 200
SIZE = 30_000_000


async def write_night(cluster, job_id, object_count):
    writer = await cluster.claim_partition(job := await cluster.submit_job(job_id))
    origin = ObjectOrigin(get_job_owner(job.key), "result", await cluster.client.read_generation(), 0, 1)
    names = {digest: create_name(origin, digest, SIZE) for digest in (os.urandom(32) for _ in range(object_count))}
    batches = split_batches(names, OBJECTS_PER_ENTRY)
    for index, digests in enumerate(batches):
        summary, objects = PartitionSummary(settled=index + 1 == len(batches)), {each: names[each] for each in digests}
        arguments = job, 0, writer.ownership, index, CommitBatch(job.run), summary, dict.fromkeys(digests, ())
        await writer.sink.append_batch(*arguments, objects=objects)
    return job, names


async def probe_stores(cluster, delays_s):
    sink = cluster.connect(Role.CLIENT)
    while True:
        started_at = time.monotonic()
        await sink.call_stores(ProbeStore(), ProbeResult)
        delays_s.append(time.monotonic() - started_at)
        await asyncio.sleep(0.02)


async def measure_nights(directory, server, arguments):
    async with run_stores(directory, start=False) as cluster:
        await asyncio.to_thread(add_bucket, cluster.config_directory, f"s3://{(bucket := server.create_bucket())}")
        cluster.start_nodes(*cluster.stores, bootstrap=True)
        await cluster.wait_until_ready()
        stores, delays_s = [psutil.Process(each.pid) for each in cluster.processes.values()], []
        probes, started_at, cpu_s = asyncio.create_task(probe_stores(cluster, delays_s)), time.monotonic(), [0] * 3

        def report_step(step):
            nonlocal started_at, cpu_s
            previous_cpu_s, cpu_s = cpu_s, [sum(each.cpu_times()[:2]) for each in stores]
            files = (path for path in cluster.get_data_dir("store-0").rglob("*") if "etcd" not in path.parts)
            print(
                f"{step}: {time.monotonic() - started_at:.1f} s; the busiest store has used "
                f"{max(map(float.__sub__, cpu_s, previous_cpu_s)):.1f} CPU s, and has "
                f"{max(each.memory_info().rss for each in stores) / 1e6:.0f} MB of memory and "
                f"{sum(path.stat().st_size for path in files) / 1e6:.0f} MB of disk; "
                f"slowest probe {max(delays_s, default=0):.2f} s",
                flush=True,
            )
            delays_s.clear()
            started_at = time.monotonic()

        report_step("start")
        reader = cluster.connect(Role.CLIENT).blobs.objects
        for night in range(arguments.nights):
            job, names = await write_night(cluster, f"night-{night}", arguments.objects)
            report_step(f"night {night}")
        assert await reader.find_objects(names) == names
        report_step("find every object")
        publisher = cluster.scheduler.blobs.create_object_uploader(job.key, 0, 0, 1)
        digests = list(names)[: arguments.stored]
        assert len(await publisher.store_objects(dict.fromkeys(digests, (SIZE, ())), ())) == len(digests)
        report_step(f"reuse {len(digests)}")
        keys = [f"{get_root(cluster.get_config(Role.CLIENT)).key}{names[each]}.0" for each in digests]
        with ThreadPoolExecutor(8) as threads:
            await asyncio.to_thread(list, threads.map(lambda key: server.write_object(bucket, key, b"1"), keys))
        report_step(f"sweep while {len(keys)} are written")
        await cluster.client.delete_job(job.id)
        while (await asyncio.to_thread(server.client.list_objects_v2, Bucket=bucket, MaxKeys=1))["KeyCount"]:
            await asyncio.sleep(0.5)
        report_step("delete")
        probes.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=int, default=5)
    parser.add_argument("--objects", type=int, default=120_000)
    parser.add_argument("--stored", type=int, default=20_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, run_s3_server(Path(name, "server")) as s3_server:
        os.environ.update(s3_server.environment)
        uvloop.run(measure_nights(Path(name), s3_server, options))
