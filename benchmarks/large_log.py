"""Measure --reuse and the lookups of single tasks after a night of commands that each print logs.

python benchmarks/large_log.py --samples 40000            # 2M commands, whose commit log is written directly
python benchmarks/large_log.py --samples 2000 --execute   # 100,000 commands that really run

The graph is that of `nightly`. Each command line is a new process. Memory is the peak, summed over processes.
"""

import argparse
import asyncio
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import numpy as np
import psutil
from msgspec import json
from msgspec.structs import replace

from forerun import Client, Job
from forerun.client.reuse.graph import JobGraph
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.concurrency import split_batches
from forerun.config import load_cluster_config
from forerun.job.format.codec import decode_manifest
from forerun.job.format.graph import PUBLISH_FLAG
from forerun.net.tls import Role
from forerun.outputs import FileSet, OutputFile, combine_input_digests, compute_output_digest
from forerun.sink.client import SinkClient
from forerun.sink.log_index import LogIndexer
from forerun.sink.records import (
    CommandRecord,
    CommitBatch,
    Counters,
    JobRecord,
    Ownership,
    PartitionSummary,
    join_tool_sets,
    split_tool_sets,
)
from forerun.workloads.generate import Workload

OUTPUT_BYTES = 5000
FIRST_SUBMISSION_S = 10  # Without --execute, the schedulers' memory is that of a night which has only begun.


def format_command(task_id: str, log_bytes: int) -> str:
    log = f"od -An -tu4 -N{log_bytes // 2 * 16 // 45} /dev/urandom"  # od prints 45 characters for 16 bytes.
    return f"{log}; {log} >&2; printf '%{OUTPUT_BYTES}s' {task_id} > output"


def write_job_file(path: Path, sample_count: int, log_bytes: int) -> None:
    with path.open("wb") as file:
        for task in Workload("nightly", sample_count).generate_tasks():
            line = {name: task[name] for name in ("id", "inputs", "group", "publish", "audit_delay_ms") if name in task}
            file.write(json.encode(line | {"command": format_command(task["id"], log_bytes), "outputs": ["output"]}))
            file.write(b"\n")


class LogWriter:
    """Commits a job as its schedulers would. Only the published outputs have bytes."""

    def __init__(self, sink: SinkClient, job: JobRecord, graph: JobGraph, log_bytes: int) -> None:
        self._sink, self._job, self._graph, self._stream_bytes = sink, job, graph, log_bytes // 2
        self._digests = [compute_output_digest(self._create_output(task)) for task in range(len(graph))]
        self._text = b"".join(b"%11d" % random.getrandbits(32) for _ in range(1_000_000))

    def _create_output(self, task: int) -> FileSet:
        data = (task_id := self._graph.read_task_id(task)).encode()
        fields = (len(data), False, data) if self._graph.flags[task] & PUBLISH_FLAG else (OUTPUT_BYTES,)
        return FileSet([OutputFile("output", sha256(data).digest(), *fields)], task_id)

    def _draw_log(self) -> bytes:
        start = random.randrange(len(self._text) - self._stream_bytes)
        return self._text[start : start + self._stream_bytes]

    def _iterate_batches(self, partition: int, example: CommandRecord, entry_size: int) -> Iterator[CommitBatch]:
        graph, digests = self._graph, self._digests
        own_tasks = graph.list_tasks([partition])
        # Samples overlap in time, so that each has its tasks in many entries.
        order = np.lexsort((graph.levels[own_tasks], (own_tasks - own_tasks[0]) // 20_000))
        for tasks in split_batches(own_tasks[order].tolist(), entry_size):
            records = {
                task: replace(
                    example,
                    logs_digest=b"",
                    duration_s=random.random(),
                    stdout=self._draw_log(),
                    stderr=self._draw_log(),
                )
                for task in tasks
            }
            commands, tool_sets = split_tool_sets(records)
            inputs = (map(digests.__getitem__, graph.inputs.get_row(task).tolist()) for task in tasks)
            yield CommitBatch(
                run=1,
                committed_at=time.time(),
                tasks=tasks,
                attempts=[1] * len(tasks),
                digests=b"".join(map(digests.__getitem__, tasks)),
                input_digests=b"".join(map(combine_input_digests, inputs)),
                workers=["worker-0"] * len(tasks),
                auditors=["worker-1"] * len(tasks),
                outputs=list(map(self._create_output, tasks)),
                domains={name: name for name in ("worker-0", "worker-1")},
                commands=commands,
                tool_sets=tool_sets,
            )

    async def write_log(self, partition: int, example: CommandRecord, entry_size: int) -> None:
        ownership = await self._sink.claim_partition(self._job, partition, Ownership(), "scheduler-0", 1)
        assert ownership
        count, task_count, indexer = 0, len(self._graph.list_tasks([partition])), LogIndexer()
        for index, batch in enumerate(self._iterate_batches(partition, example, entry_size)):
            count += len(batch.tasks)
            summary = PartitionSummary(count, 0, 0, count == task_count, time.time(), Counters(command_count=count))
            await self._sink.append_batch(
                self._job, partition, ownership, index, batch, summary, {}, index=indexer.add_batch(batch)
            )


async def write_logs(directory: Path, example_id: str, job_id: str, log_bytes: int, entry_size: int) -> None:
    async with SinkClient(load_cluster_config(directory, Role.SCHEDULER)) as sink:
        batches = await sink.read_batches((await sink.read_logs((await sink.get_job(example_id))[0], {0: 0}))[0])
        (example,) = (record for each in batches for record in join_tool_sets(each.commands, each.tool_sets).values())
        job, _ = await sink.get_job(job_id)
        manifest = decode_manifest(await sink.read_blob(job.manifest_digest))
        graph = JobGraph(manifest, await sink.blobs.read_blobs(manifest.graph_digests + manifest.names_digests))
        writer = LogWriter(sink, job, graph, log_bytes)
        await asyncio.gather(*(writer.write_log(each, example, entry_size) for each in range(job.partition_count)))


def run_command(label: str, cluster: LocalCluster, *arguments: object) -> None:
    started_at, peak_bytes = time.monotonic(), 0
    command = [sys.executable, "-m", "forerun", *map(str, arguments), "--cluster", str(cluster.directory)]
    with psutil.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            with suppress(psutil.Error):
                processes = [process, *process.children()] if arguments[0] == "submit" else [process]
                peak_bytes = max(peak_bytes, sum(each.memory_info().rss for each in processes))
            time.sleep(0.02)
    if process.returncode:
        sys.exit(f"{label} ended with status {process.returncode}")
    print(f"{label}: {time.monotonic() - started_at:.2f} s, client {peak_bytes / 1e6:,.0f} MB", flush=True)


def measure_store_bytes(cluster: LocalCluster) -> int:
    """A file with several links counts once."""
    directory = cluster.list_nodes("store")[0].data_dir / "blobs/groups"
    return sum({status.st_ino: status.st_blocks * 512 for status in map(os.stat, directory.glob("*/*"))}.values())


def print_night(label: str, cluster: LocalCluster, started_at: float, store_bytes: int) -> None:
    statuses = (Path(f"/proc/{node.pid}/status").read_text() for node in cluster.list_nodes("scheduler"))
    peak_mb = sum(int(status.partition("VmHWM:")[2].split()[0]) for status in statuses) * 1024 / 1e6
    added_mb = (measure_store_bytes(cluster) - store_bytes) / 1e6
    duration_s = time.monotonic() - started_at
    print(f"{label}: {duration_s:.1f} s, schedulers {peak_mb:,.0f} MB, each store +{added_mb:,.0f} MB", flush=True)


def kill_schedulers(cluster: LocalCluster) -> None:
    for node in cluster.list_nodes("scheduler"):
        cluster.kill_node(node.name)


def run_first_night(arguments: argparse.Namespace, cluster: LocalCluster, client: Client, job_file: Path) -> None:
    example = Job("example")
    example.add_command("example", format_command("example", arguments.log_bytes), outputs="output")
    example_id = client.wait(client.submit(example)).job_id
    started_at, job_id = time.monotonic(), "first" if arguments.execute else "begun"
    run_command("submit", cluster, "submit", job_file, "--job-id", job_id)
    if arguments.execute:
        assert client.wait(job_id).state == "succeeded"
    else:
        time.sleep(FIRST_SUBMISSION_S)
        client.cancel(job_id)
    print_night(f"{job_id} night", cluster, started_at, 0)
    kill_schedulers(cluster)
    if not arguments.execute:
        client.submit(job_file, job_id="first")
        asyncio.run(write_logs(cluster.directory, example_id, "first", arguments.log_bytes, arguments.entry_size))
        print(f"written log: each store {measure_store_bytes(cluster) / 1e6:,.0f} MB", flush=True)
    cluster.start()


def time_lookups(cluster: LocalCluster, job_id: str, group: str, directory: Path) -> None:
    run_command(f"{job_id}: logs", cluster, "logs", job_id, f"{group}/report")
    run_command(f"{job_id}: explain", cluster, "explain", job_id, f"{group}/report")
    destinations = "--ledger", directory / f"{job_id}.jsonl", "--output-dir", directory / job_id
    run_command(f"{job_id}: results --group", cluster, "results", job_id, "--group", group, *destinations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--samples", type=int, default=2000, help="each has 50 commands")
    parser.add_argument("--log-bytes", type=int, default=8192, help="of each command, in random digits")
    parser.add_argument("--entry-size", type=int, default=42, help="commands per entry; 42 is a real night's")
    parser.add_argument("--execute", action="store_true", help="run the first night instead of writing its log")
    parser.add_argument("--schedulers", type=int, default=8)
    parser.add_argument("--workers", type=int, default=2)
    arguments = parser.parse_args()
    options = ClusterOptions(workers=arguments.workers, slots=4, schedulers=arguments.schedulers)
    group = f"s{arguments.samples - 1:05d}"
    with (
        tempfile.TemporaryDirectory() as directory,
        run_local_cluster(None, options) as cluster,
        Client(cluster.directory) as client,
    ):
        write_job_file(job_file := Path(directory, "job.jsonl"), arguments.samples, arguments.log_bytes)
        run_first_night(arguments, cluster, client, job_file)
        time_lookups(cluster, "first", group, Path(directory))
        expected_logs = client.get_logs("first", f"{group}/report")
        started_at, store_bytes = time.monotonic(), measure_store_bytes(cluster)
        run_command("submit --reuse", cluster, "submit", job_file, "--job-id", "second", "--reuse", "first")
        report = client.wait("second")
        print_night("reused night", cluster, started_at, store_bytes)
        client.delete("first")
        time_lookups(cluster, "second", group, Path(directory))
        assert report.reused_count == client.get_task_count("second"), report.reused_count
        assert client.get_logs("second", f"{group}/report") == expected_logs and expected_logs.stderr


if __name__ == "__main__":
    main()
