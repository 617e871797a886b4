"""Compare the estimated time left with the truth, over successive nights on one local cluster.

python benchmarks/time_left.py mixed
python benchmarks/time_left.py nightly --samples 1600 --workers 6 --slots 4 --nights first outage

The errors are shares of the night, from 20% of it on. Those before the end of an outage are left out.
"""

import argparse
import os
import signal
import time
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from fleet import destroy_workers, run_fleet
from platformdirs import user_cache_path
from run import MIXED_SCHEDULER_COUNT, get_job_file

from forerun import Client
from forerun.cluster.options import ClusterOptions
from forerun.workloads import mixed
from forerun.workloads.generate import WORKLOADS, Workload

NIGHTS = ["first", "same", "twice-the-samples", "outage", "half-the-workers"]
POLL_INTERVAL_S = 0.5
OUTAGE_START_PERCENT = 20  # Of the committed tasks.
OUTAGE_S = 20


def pause_processes(pids: Sequence[int]) -> None:
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(OUTAGE_S)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def measure_night(client: Client, job_file: Path, paused_pids: Sequence[int]) -> str:
    job_id, started_at = client.submit(job_file), time.monotonic()
    estimates: list[tuple[float, float, bool]] = []
    while (report := client.get_report(job_id)).state == "running":
        if report.remaining_s is not None:
            estimates.append((time.monotonic() - started_at, report.remaining_s, report.is_remaining_uncertain))
        if paused_pids and report.committed_percent >= OUTAGE_START_PERCENT:
            pause_processes(paused_pids)
            estimates, paused_pids = [], []
        time.sleep(POLL_INTERVAL_S)
    words = [f"{report.state} in {report.makespan_s:.1f} s"]
    for label in ("uncertain", "certain"):
        if errors := [
            (elapsed_s + remaining_s) / report.makespan_s - 1
            for elapsed_s, remaining_s, is_uncertain in estimates
            if elapsed_s >= 0.2 * report.makespan_s and is_uncertain == (label == "uncertain")
        ]:
            words.append(f"{label} {min(errors):+.0%} to {max(errors):+.0%}")
    return ", ".join(words)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    Workload.add_arguments(parser)
    parser.add_argument("--workers", type=int, help="equal workers; the default is the fleet of `mixed`")
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--nights", nargs="+", choices=NIGHTS, default=NIGHTS)
    parser.add_argument("--cluster-dir", type=Path, help="keep the cluster's data and logs here")
    arguments = parser.parse_args()
    sizes = [(arguments.slots, 64)] * arguments.workers if arguments.workers else mixed.FLEET
    options = ClusterOptions(schedulers=MIXED_SCHEDULER_COUNT)
    with (
        run_fleet(arguments.cluster_dir, options, [(slots, 1024 * gb) for slots, gb in sizes]) as (cluster, workers),
        Client(cluster.directory) as client,
    ):
        for index, night in enumerate(arguments.nights):
            workload = replace(Workload.from_arguments(arguments), seed=arguments.seed + 100 * index)
            if night == "twice-the-samples":
                workload = replace(workload, samples=2 * (workload.samples or WORKLOADS[workload.name][1]))
            if night == "half-the-workers":
                destroy_workers(workers[2::2])  # Some tasks of `mixed` fit only the first two.
            nodes = [*cluster.list_nodes("store"), *(worker.process for worker in workers)]
            paused_pids = [node.pid for node in nodes] if night == "outage" else []
            job_file = get_job_file(workload, user_cache_path("forerun") / "workloads")
            print(f"{night}: {measure_night(client, job_file, paused_pids)}", flush=True)


if __name__ == "__main__":
    main()
