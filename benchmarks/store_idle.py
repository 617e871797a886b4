"""Measures the CPU that idle stores use while they retain many jobs: python -m benchmarks.store_idle."""

import argparse
import asyncio
import tempfile
from pathlib import Path

import psutil
import uvloop

from forerun.concurrency import run_for_each
from tests.harness.stores import compile_job, run_stores

SETTLING_S = 10
BACKLOG_JOBS_PER_S = 40  # Jobs end faster here than the stores check their blobs and write their histories.


async def print_cpu_usage(cluster, label, duration_s):
    await asyncio.sleep(SETTLING_S)
    stores = [psutil.Process(process.pid) for process in cluster.processes.values()]
    members = list(map(cluster.get_etcd_process, cluster.stores))
    for process in stores + members:
        process.cpu_percent()
    await asyncio.sleep(duration_s)
    store, etcd = (max(process.cpu_percent() for process in processes) for processes in (stores, members))
    print(f"{label}: the busiest store uses {store:.1f}% of a core, and the busiest etcd {etcd:.1f}%", flush=True)


async def measure_stores(directory, job_count, duration_s):
    compiled = compile_job("job")

    async def finish_job(index):
        job = await cluster.client.submit_job(str(index), compiled, True, 0)
        await (await cluster.claim_partition(job)).append_batch(settled=True)

    async with run_stores(directory) as cluster:
        await run_for_each(finish_job, range(job_count), 16)
        await asyncio.sleep(job_count / BACKLOG_JOBS_PER_S)
        await print_cpu_usage(cluster, f"{job_count:,} jobs", duration_s)
        await cluster.restart_stores(*cluster.stores)
        await print_cpu_usage(cluster, "after a restart", duration_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=10_000)
    parser.add_argument("--seconds", type=float, default=30)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as path:
        uvloop.run(measure_stores(Path(path), arguments.jobs, arguments.seconds))
