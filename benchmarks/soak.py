"""Run nightly jobs back to back on one local cluster, with a fault in each, and record every node's resource use.

python benchmarks/soak.py soak-run                          # 30 jobs of 200,000 tasks
python benchmarks/soak.py short-run --jobs 6 --samples 200

The new directory receives the cluster and measurements.jsonl, one line for each job. Only the last node of each role is
ever killed, so a leak accumulates in the others. Exits 1 if a job does not succeed or a ledger has a violation.
"""

import argparse
import json
import multiprocessing
import os
import random
import signal
import statistics
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from forerun import Client, Report
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.machine import limit_malloc_arenas
from forerun.workloads import check_ledger
from forerun.workloads.generate import Task, Workload

FAULTS = [(action, role) for action in ("kill", "pause") for role in ("worker", "scheduler", "store")]
FAULT_DURATION_S = 4.0
STORED_JOB_COUNT = 2
CLEANUP_DELAY_S = 1.0  # Nodes release a job's resources asynchronously.
LARGE_CHAIN_COUNT = 8
LARGE_CHAIN_LENGTH = 3
LARGE_OUTPUT_BYTES = 1_000_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    for name, default in {"jobs": 30, "samples": 4000, "workers": 4, "slots": 64, "schedulers": 3, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    parser.add_argument("--time-scale", type=float, default=0.003, help="1 is real time; default 0.003")
    arguments = parser.parse_args()
    if arguments.directory.exists():
        parser.error(f"directory {arguments.directory} already exists")
    return arguments


def generate_large_tasks(seed: int) -> Iterator[Task]:
    """Yield chains of outputs that reach the workers' and stores' disks. Their content is distinct for each seed."""
    for chain in range(LARGE_CHAIN_COUNT):
        previous = "ref/genome"
        for step in range(LARGE_CHAIN_LENGTH):
            task_id = f"large{seed}/chain{chain}/step{step}"
            yield {"id": task_id, "inputs": [previous], "synthetic": {"output_bytes": LARGE_OUTPUT_BYTES}}
            previous = task_id


def write_job_file(arguments: argparse.Namespace, job_index: int) -> Path:
    path = arguments.directory / f"job-{job_index}.jsonl"
    seed = arguments.seed + job_index
    Workload("nightly", arguments.samples, arguments.time_scale, seed=seed).write_job_file(path)
    with path.open("a") as file:
        file.writelines(f"{json.dumps(task)}\n" for task in generate_large_tasks(seed))
    return path


def count_violations(job_file: Path, ledger: Path) -> int:
    """Check ledger against job_file, and delete both unless there is a violation."""
    violations = check_ledger.find_violations(check_ledger.load_job(job_file), check_ledger.read_json_lines(ledger))
    violation_count = sum(1 for _ in violations)
    if not violation_count:
        job_file.unlink()
        ledger.unlink()
    return violation_count


def inject_fault(cluster: LocalCluster, action: str, role: str, rng: random.Random) -> str:
    """Kill or pause a node, restart or resume it after FAULT_DURATION_S, and return its name."""
    nodes = cluster.list_nodes(role)
    node = nodes[-1] if action == "kill" else rng.choice(nodes)
    os.killpg(node.pid, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    time.sleep(FAULT_DURATION_S)
    if action == "kill":
        cluster.start_node(node.name)
    else:
        os.killpg(node.pid, signal.SIGCONT)
    return node.name


def run_job(
    cluster: LocalCluster, client: Client, job_file: Path, job_index: int, rng: random.Random
) -> tuple[Report, str]:
    """Run a job, with a fault after a random share of its executions. Return the report and the fault."""
    action, role = FAULTS[job_index % len(FAULTS)]
    job_id = client.submit(job_file, job_id=f"soak-{job_index}")
    report = client.get_report(job_id)
    execution_threshold = rng.uniform(0.1, 1.5) * report.task_count  # A task has at least two executions.
    while report.state == "running" and report.execution_count < execution_threshold:
        time.sleep(0.1)
        report = client.get_report(job_id)
    fault = f"{action} {inject_fault(cluster, action, role, rng)}" if report.state == "running" else "none"
    return client.wait(job_id), fault


def measure_directory_mb(directory: Path) -> float:
    block_count = 0
    for parent, directory_names, file_names in os.walk(directory):
        for name in directory_names + file_names:
            with suppress(FileNotFoundError):
                block_count += Path(parent, name).lstat().st_blocks
    return block_count * 512 / 1e6


def measure_resources(cluster: LocalCluster, client: Client) -> dict[str, float]:
    processes = {"client": psutil.Process()}
    values = {f"{store.name}.etcd.database_mb": store.etcd_bytes / 1e6 for store in client.get_status().stores}
    for node in cluster.list_nodes():
        processes[node.name] = psutil.Process(node.pid)
        values[f"{node.name}.disk_mb"] = measure_directory_mb(node.data_dir)
        if node.role == "store":
            children = processes[node.name].children()
            (processes[f"{node.name}.etcd"],) = (child for child in children if child.name() == "etcd")
            values[f"{node.name}.blobs_mb"] = measure_directory_mb(Path(node.data_dir, "blobs"))
    for name, process in processes.items():
        values[f"{name}.rss_mb"] = process.memory_info().rss / 1e6
        values[f"{name}.descriptor_count"] = process.num_fds()
        values[f"{name}.thread_count"] = process.num_threads()
    values["logs.disk_mb"] = measure_directory_mb(cluster.directory / "logs")
    return {name: round(value, 2) for name, value in sorted(values.items())}


def print_trends(samples: list[dict[str, float]]) -> None:
    """Print the median of each measurement over each cycle through FAULTS."""
    starts = range(0, len(samples), len(FAULTS))
    print(f"{'median from job':36}", *(f"{start:8}" for start in starts))
    for name in samples[0]:
        cycles = ([sample[name] for sample in samples[start : start + len(FAULTS)]] for start in starts)
        print(f"{name:36}", *(f"{statistics.median(cycle):8.1f}" for cycle in cycles))


def main() -> int:
    arguments = parse_arguments()
    limit_malloc_arenas()  # As docs/python-api.md advises for a long-lived client.
    options = ClusterOptions(workers=arguments.workers, slots=arguments.slots, schedulers=arguments.schedulers)
    rng = random.Random(arguments.seed)
    samples, ledger_checks = [], []
    with (
        run_local_cluster(arguments.directory / "cluster", options) as cluster,
        Client(cluster.directory) as client,
        # Generates the next job and checks the previous ledger while the cluster runs the current job.
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool,
        (arguments.directory / "measurements.jsonl").open("w") as measurements,
    ):
        next_job_file = pool.submit(write_job_file, arguments, 0)
        for job_index in range(arguments.jobs):
            job_file = next_job_file.result()
            if job_index + 1 < arguments.jobs:
                next_job_file = pool.submit(write_job_file, arguments, job_index + 1)
            report, fault = run_job(cluster, client, job_file, job_index, rng)
            if report.state != "succeeded":
                sys.exit(f"{report.job_id} has state={report.state} after fault={fault}: {report.failures}")
            ledger = job_file.with_suffix(".ledger")
            client.export_results(report.job_id, ledger=ledger)
            ledger_checks.append(pool.submit(count_violations, job_file, ledger))
            if job_index >= STORED_JOB_COUNT:
                client.delete(f"soak-{job_index - STORED_JOB_COUNT}")
            cluster.wait_until_ready()
            time.sleep(CLEANUP_DELAY_S)
            samples.append(measure_resources(cluster, client))
            summary: dict[str, Any] = {
                "job_id": report.job_id,
                "fault": fault,
                "task_count": report.task_count,
                "makespan_s": round(report.makespan_s, 1),
                "largest_rollback": report.largest_rollback.invalidated_count,
            }
            print(json.dumps(summary), flush=True)
            print(json.dumps(summary | samples[-1]), file=measurements, flush=True)
    print_trends(samples)
    violation_count = sum(check.result() for check in ledger_checks)
    print(f"job_count={len(samples)} violation_count={violation_count}")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
