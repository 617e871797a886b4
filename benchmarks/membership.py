"""Changes the membership of a local cluster during a job, and prints the longest gap between a partition's commits.

python -m benchmarks.membership [--rounds 3] [--workers 8] [--slots 16] [--tasks 100000]
"""

import argparse
import asyncio
import itertools
import json
import time
from datetime import datetime
from pathlib import Path

from forerun import Client
from forerun.client.api import PreparedJob
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.config import load_cluster_config
from forerun.job.compile.compiler import compile_tasks
from forerun.sink.client import SinkClient
from tests.harness.support import run_forerun

PARTITION_COUNT = 4
STEP_COUNT = 4
TASK_MS = 100
WINDOW_S = 6.0  # After each command has returned.


def generate_tasks(task_count: int) -> list[dict[str, object]]:
    """Chains, whose last outputs the stores pull from the workers."""
    return [
        {
            "id": f"task-{index}",
            "group": f"chain-{index // STEP_COUNT}",
            "inputs": [f"task-{index - 1}"] if index % STEP_COUNT else [],
            "synthetic": {"sleep_ms": TASK_MS, "output_bytes": 4096},
        }
        for index in range(task_count)
    ]


async def read_commit_times(directory: Path, job_id: str) -> list[list[float]]:
    async with SinkClient(load_cluster_config(directory)) as sink:
        job, _ = await sink.get_job(job_id)
        logs = await sink.read_logs(job, dict.fromkeys(range(job.partition_count), 0))
        return [[each.committed_at for each in await sink.read_batches(log) if each.tasks] for log in logs.values()]


def read_adoption_times(directory: Path, version: int) -> list[float]:
    lines = (line for path in (directory / "logs").glob("*.log") for line in path.read_text().splitlines())
    entries = (json.loads(line) for line in lines if f"adopted version {version} " in line)
    return [datetime.fromisoformat(entry["time"]).timestamp() for entry in entries]


def measure_round(workers: int, slots: int, task_count: int) -> None:
    options = ClusterOptions(workers=workers, slots=slots, schedulers=2)
    with run_local_cluster(None, options) as cluster, Client(cluster.directory) as client:
        tasks = generate_tasks(task_count)
        job_id = client.submit(
            PreparedJob(compile_tasks(tasks, PARTITION_COUNT, header={"order": "groups"}), compile_s=0)
        )
        windows = {}

        def run_change(label: str, *arguments: str) -> None:
            started_at = time.time()
            if arguments:
                run_forerun("cluster", *arguments, "--cluster", cluster.directory)
            windows[label] = started_at, time.time()
            time.sleep(WINDOW_S)

        def find_store(is_leader: bool) -> str:
            return next(store.name for store in client.get_status().stores if store.is_leader == is_leader)

        time.sleep(WINDOW_S)
        run_change("no change")
        run_change("add a scheduler", "add-scheduler", "added")
        busiest = max(client.get_status().schedulers, key=lambda scheduler: scheduler.partition_count)
        run_change("remove the busiest scheduler", "remove-scheduler", busiest.name)
        run_change("move a follower", "move-store", find_store(False))
        run_change("move the etcd leader", "move-store", find_store(True))
        run_forerun("cluster", "add-user", "user", "--role", "reader", "--cluster", cluster.directory)
        run_change("revoke a user", "revoke", "user")
        times = read_adoption_times(cluster.directory, load_cluster_config(cluster.directory).get_membership().version)
        assert len(times) == len(cluster.list_nodes())
        print(f"all {len(times)} nodes adopted the revocation within {max(times) - min(times):.2f} s of the first")
        time.sleep(WINDOW_S)
        assert client.cancel(job_id) == "cancelled"
        logs = asyncio.run(read_commit_times(cluster.directory, job_id))
    for label, (started_at, ended_at) in windows.items():
        assert min(times[-1] for times in logs) > ended_at + WINDOW_S, "a partition ended too early; raise --tasks"
        pairs = (pair for times in logs for pair in itertools.pairwise(times))
        gap_s = max(end - start for start, end in pairs if end > started_at and start < ended_at + WINDOW_S)
        print(f"{label}: command {ended_at - started_at:.2f} s, longest gap {gap_s:.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--slots", type=int, default=16)
    parser.add_argument("--tasks", type=int, default=100_000)
    arguments = parser.parse_args()
    for _ in range(arguments.rounds):
        measure_round(arguments.workers, arguments.slots, arguments.tasks)


if __name__ == "__main__":
    main()
