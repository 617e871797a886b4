"""Measure the cores that each role uses without a job, and beside one sleeping task: python -m benchmarks.idle_cpu."""

import argparse
import time
from collections import Counter

import psutil

from forerun import Client, Job
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions

SETTLING_S = 10


def read_usage(cluster: LocalCluster) -> tuple[Counter[str], Counter[str]]:
    """Return the CPU seconds and the voluntary context switches of all threads, by role."""
    cpu_s, switch_counts = Counter[str](), Counter[str]()
    for node in cluster.list_nodes():
        process = psutil.Process(node.pid)
        for each in [process, *(child for child in process.children() if child.name() == "etcd")]:
            role = str(node.role) if each is process else "etcd"
            cpu_s[role] += sum(each.cpu_times()[:2])
            switch_counts[role] += sum(psutil.Process(id).num_ctx_switches().voluntary for id, *_ in each.threads())
    return cpu_s, switch_counts


def print_usage(label: str, cluster: LocalCluster, duration_s: float) -> None:
    time.sleep(SETTLING_S)
    before = read_usage(cluster)
    time.sleep(duration_s)
    cpu_s, switch_counts = (end - start for start, end in zip(before, read_usage(cluster), strict=True))
    rates = (f"{role} {cpu_s[role] / duration_s:.3f} ({switch_counts[role] / duration_s:.0f})" for role in cpu_s)
    print(f"{label}, cores (wake-ups/s):", ", ".join(rates), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--schedulers", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=20)
    arguments = parser.parse_args()
    options = ClusterOptions(workers=6, slots=1, schedulers=arguments.schedulers)
    with run_local_cluster(None, options) as cluster, Client(cluster.directory) as client:
        print_usage("no job", cluster, arguments.seconds)
        (job := Job("idle")).add_synthetic("sleep", sleep_ms=3_600_000)
        client.submit(job)
        print_usage("one task", cluster, arguments.seconds)


if __name__ == "__main__":
    main()
