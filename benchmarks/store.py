"""Measures three real stores, with no scheduler or worker: python -m benchmarks.store [--only MEASUREMENT ...]"""

import argparse
import asyncio
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from hashlib import sha256
from pathlib import Path

import psutil
import uvloop

from forerun.concurrency import split_batches
from forerun.net.tls import Role
from tests.harness.stores import compile_job, run_stores, serve_worker_blobs
from tests.harness.support import write_job_file

FILES_PER_TASK = 100


def print_durations(name, durations_s):
    low, median, high = (1000 * function(durations_s) for function in (min, statistics.median, max))
    print(f"{name}: median {median:.1f} ms, range {low:.1f}-{high:.1f} ms, n={len(durations_s)}", flush=True)


async def measure_duration(awaitable):
    started_at = time.monotonic()
    await awaitable
    return time.monotonic() - started_at


def get_cpu_seconds(cluster):
    """Return the mean CPU time of the store processes and of the etcd processes."""
    stores = [psutil.Process(process.pid) for process in cluster.processes.values()]
    groups = (stores, map(cluster.get_etcd_process, cluster.stores))
    return [statistics.mean(sum(process.cpu_times()[:2]) for process in group) for group in groups]


async def print_cpu_use(name, cluster, awaitable):
    before = get_cpu_seconds(cluster)
    duration_s = await measure_duration(awaitable)
    store, etcd = ((end - start) / duration_s for start, end in zip(before, get_cpu_seconds(cluster), strict=True))
    print(f"{name}: each store {store:.1%} of a core, each etcd {etcd:.1%}", flush=True)


async def measure_small_job(cluster):
    async def run_job(job_id):
        job = await cluster.submit_job(job_id)
        completion = asyncio.create_task(cluster.client.wait_for_job(job_id, None))
        await cluster.scheduler.watch_assignments(job.key - 1)
        writer = await cluster.claim_partition(job)
        await cluster.scheduler.read_blob(job.manifest_digest)
        await writer.read_digests()
        await writer.append_batch()
        await writer.append_batch(settled=True)
        await completion

    print_durations("small job", [await measure_duration(run_job(f"small-{index}")) for index in range(30)])


async def measure_appends(cluster, duration_s=5, output_bytes=20_000):
    job = await cluster.submit_job(f"appends-{time.monotonic()}", 16)
    durations_s = []

    async def append_continuously(partition):
        writer = await cluster.claim_partition(job, partition)
        writer.sink = cluster.connect(Role.SCHEDULER)
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            durations_s.append(await measure_duration(writer.append_batch(output_bytes=output_bytes)))
            writer.batches[-1] = None

    await print_cpu_use("appends", cluster, asyncio.gather(*map(append_continuously, range(16))))
    print_durations(f"16 writers, {output_bytes} B batches, {len(durations_s) / duration_s:.0f}/s", durations_s)
    await cluster.client.cancel_job(job.id)
    await cluster.client.delete_job(job.id)


async def measure_large_appends(cluster):
    await measure_appends(cluster, 3, 2 << 20)


async def measure_growth(cluster):
    for _ in range(10):
        await measure_appends(cluster, 15, 1000)
        status = (await cluster.get_statuses())["store-0"]
        store, etcd = psutil.Process(cluster.processes["store-0"].pid), cluster.get_etcd_process("store-0")
        print(
            f"etcd database {status.etcd_bytes >> 20} MiB, etcd RSS {etcd.memory_info().rss >> 20} MiB, "
            f"store RSS {store.memory_info().rss >> 20} MiB"
        )


async def measure_submit(cluster):
    durations_s = []
    for index in range(3):
        compiled = compile_job(f"large-{index}")
        blobs = {sha256(data).digest(): data for data in (os.urandom(200_000_000 // 64) for _ in range(64))}
        compiled = replace(compiled, blobs=compiled.blobs | blobs)
        durations_s.append(await measure_duration(cluster.client.submit_job(f"large-{index}", compiled, True, 0)))
        await asyncio.sleep(2)
    print_durations("submit of 200 MB", durations_s)


def write_small_file_job(directory, file_count):
    """Return the path of a job file whose tasks store file_count distinct files of 1 kB."""
    tasks = []
    for task_index in range(file_count // FILES_PER_TASK):
        (task_directory := directory / str(task_index)).mkdir(parents=True)
        for index in range(FILES_PER_TASK):
            (task_directory / str(index)).write_bytes(os.urandom(1000))
        tasks.append({"id": f"task-{task_index}", "command": "true", "files": {"data": str(task_directory)}})
    return write_job_file(directory / "job.jsonl", tasks)


async def measure_small_files(cluster):
    """Submit five jobs of 40,000 stored files each, and then replace a store's disk three times."""
    durations_s = []
    for index in range(5):
        job_file = write_small_file_job(cluster.directory / f"files-{index}", 40_000)
        command = [sys.executable, "-m", "forerun", "submit", job_file, "--cluster", cluster.config_directory]
        durations_s.append(await measure_duration(asyncio.to_thread(subprocess.check_output, command)))
    print_durations("forerun submit of 40,000 files", durations_s)
    for is_empty in (True, False):
        durations_s = []
        for name in cluster.stores:
            await cluster.kill_stores(name)
            if is_empty:
                cluster.replace_disk(name)
            cluster.start_nodes(name)
            durations_s.append(await measure_duration(cluster.wait_until_ready()))
        print_durations(f"start with {'an empty' if is_empty else 'its own'} disk, 200,000 blobs", durations_s)


async def measure_publication(cluster):
    publication_durations_s, download_durations_s = [], []
    for index in range(3):
        job = await cluster.submit_job(f"publication-{index}")
        async with serve_worker_blobs(cluster, [os.urandom(5120) for _ in range(4000)]) as (sources, digests):
            publication = cluster.scheduler.blobs.copy_to_sink(job, dict.fromkeys(digests, (5120, sources)))
            publication_durations_s.append(await measure_duration(publication))
        with tempfile.TemporaryDirectory() as directory:
            download = cluster.client.blobs.download_blobs({Path(directory, each.hex()): each for each in digests})
            download_durations_s.append(await measure_duration(download))
    print_durations("publication of 4,000 blobs of 5 KiB", publication_durations_s)
    print_durations("their download to files", download_durations_s)


async def measure_small_publications(cluster, partition_count=32, entry_count=40, blob_bytes=50_000):
    """As in the whole night: each partition has two copies of one result in flight, and then logs both."""
    job = await cluster.submit_job("small-publications", partition_count)
    contents = [os.urandom(blob_bytes) for _ in range(2 * partition_count * entry_count)]
    async with serve_worker_blobs(cluster, contents) as (sources, digests):

        async def publish_and_append(partition):
            writer = await cluster.claim_partition(job, partition)
            for pair in split_batches(digests[partition::partition_count], 2):
                blobs = writer.sink.blobs
                await asyncio.gather(*(blobs.copy_to_sink(job, {digest: (blob_bytes, sources)}) for digest in pair))
                await writer.append_batch(dict.fromkeys(pair, sources), output_bytes=5000)

        before_s = get_cpu_seconds(cluster)[0]
        duration_s = await measure_duration(asyncio.gather(*map(publish_and_append, range(partition_count))))
    cpu_ms = 1000 * (get_cpu_seconds(cluster)[0] - before_s) / len(digests)
    print(f"small publications: {len(digests) / duration_s:.0f}/s, each store {cpu_ms:.2f} ms of CPU for each")


async def measure_takeover(cluster):
    writer = await cluster.claim_partition(await cluster.submit_job("takeover"))
    for _ in range(1500):
        await writer.append_batch(output_bytes=8000)
    print_durations("read of 1,500 batches of 8 kB", [await measure_duration(writer.check_log()) for _ in range(3)])


async def measure_failover(cluster):
    """Signal the etcd leader, and time the slowest of 8 writers."""
    job = await cluster.submit_job("failover", 8)
    writers = [await cluster.claim_partition(job, partition) for partition in range(8)]
    for writer in writers:
        writer.sink = cluster.connect(Role.SCHEDULER)

    async def append_and_read(writer):
        await writer.append_batches(2)
        await writer.check_log()

    for signal_number in (signal.SIGKILL, signal.SIGSTOP):
        durations_s = []
        for _ in range(5):
            await asyncio.gather(*map(append_and_read, writers))
            leader = await cluster.find_leader()
            cluster.signal_nodes(signal_number, leader)
            durations_s.append(await measure_duration(asyncio.gather(*map(append_and_read, writers))))
            await cluster.kill_stores(leader)
            cluster.start_nodes(leader)
            await cluster.wait_until_ready()
        print_durations(f"commits and reads after {signal_number.name}", durations_s)


async def measure_restart(cluster):
    for names in (cluster.stores[:1], cluster.stores[:2], cluster.stores):
        durations_s = []
        for _ in range(5):
            await cluster.kill_stores(*names)
            cluster.start_nodes(*names)
            durations_s.append(await measure_duration(cluster.wait_until_ready()))
        print_durations(f"restart of {len(names)} stores", durations_s)


async def measure_idle(cluster):
    await print_cpu_use("idle", cluster, asyncio.sleep(10))


MEASUREMENTS = {
    "idle": measure_idle,
    "small-job": measure_small_job,
    "appends": measure_appends,
    "large-appends": measure_large_appends,
    "submit": measure_submit,
    "small-files": measure_small_files,
    "publication": measure_publication,
    "small-publications": measure_small_publications,
    "takeover": measure_takeover,
    "failover": measure_failover,
    "restart": measure_restart,
    "growth": measure_growth,
}


async def run_measurements(measurements):
    with tempfile.TemporaryDirectory() as directory:
        started_at = time.monotonic()
        async with run_stores(Path(directory)) as cluster:
            print_durations("first start", [time.monotonic() - started_at])
            for measurement in measurements:
                await measurement(cluster)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=MEASUREMENTS, default=list(MEASUREMENTS))
    uvloop.run(run_measurements([MEASUREMENTS[name] for name in parser.parse_args().only]))
