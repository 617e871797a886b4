"""Run jobs under random faults and check the history: python -m experiments.promise_check --seed 1 --duration 120"""

import argparse
import json
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checks import check_history, count_coverage, read_history
from .clients import JobClient, run_jobs
from .cluster import Cluster
from .faults import FaultInjector


def run_clients(cluster, options, inject_until):
    (cluster.root / "probe.jsonl").write_text('{"id": "probe", "synthetic": {}}\n')
    deadline = time.time() + options.duration
    with ThreadPoolExecutor(options.clients) as pool:
        futures = [
            pool.submit(run_jobs, cluster, index, options.seed, deadline, deadline + options.completion_timeout)
            for index in range(options.clients)
        ]
        inject_until(deadline)
        last_id = f"job-{options.seed}-last"
        last_client = JobClient(cluster, last_id, options.seed, time.time() + options.completion_timeout)
        last_client.run_job()
        clients = [last_client, *(client for future in futures for client in future.result())]
        clients = [client for client in clients if client.job_id not in cluster.deleted_ids or client.has_job()]
        list(pool.map(JobClient.read_final_state, clients))
    return clients


def read_restored_backup(cluster, clients):
    """Complete the backup, restore it into a new cluster, and export every job from that one."""
    cluster.run_client("backup", cluster.root / "backup", kind="final_backup")
    directory = cluster.root / "restored"
    try:
        cluster.run_cli("cluster", "up", directory, "--workers", 2, "--schedulers", 1)
        cluster.connection_file = directory
        cluster.run_client("restore", cluster.root / "backup")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda client: client.export_results("restored"), clients))
            list(pool.map(JobClient.read_logs, clients))
    finally:
        cluster.run_cli("cluster", "down", directory)


def record_history(root, options):
    cluster = Cluster(root, options.cluster)
    if options.cluster:
        clients = run_clients(cluster, options, lambda deadline: time.sleep(max(0, deadline - time.time())))
        return read_restored_backup(cluster, clients)
    size = ["--workers", options.workers, "--slots", 4, "--schedulers", options.schedulers, "--stores", options.stores]
    try:
        cluster.run_cli("cluster", "up", cluster.directory, *size)
        injector = FaultInjector(
            cluster, random.Random(options.seed), options.time_scale, options.damage_files, options.turnover
        )
        clients = run_clients(cluster, options, injector.inject_until)
        injector.record_unexpected_exits()
        read_restored_backup(cluster, clients)
    finally:
        cluster.run_cli("cluster", "down", cluster.directory)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="determines the jobs and faults, but not their timing")
    parser.add_argument("--duration", type=float, default=120, help="seconds of faults")
    parser.add_argument("--completion-timeout", type=float, default=180, help="seconds after that for jobs to end")
    parser.add_argument("--time-scale", type=float, default=1, help="multiplies fault durations and intervals")
    parser.add_argument("--damage-files", action="store_true", help="also damage any file of one minority of stores")
    parser.add_argument("--turnover", type=float, default=0.3, help="share of the faults that replace every worker")
    parser.add_argument("--stores", type=int, choices=[3, 5], default=3)
    parser.add_argument("--schedulers", type=int, default=3)
    parser.add_argument("--workers", type=int, default=5)
    parser.add_argument("--clients", type=int, default=3, help="concurrent jobs")
    parser.add_argument("--directory", type=Path, help="a new directory for the history and logs, which is kept")
    parser.add_argument("--cluster", type=Path, help="use this connection file; inject faults from outside")
    parser.add_argument("--check-only", action="store_true", help="check the history in --directory again")
    options = parser.parse_args()
    if options.directory and not options.check_only:
        options.directory.mkdir(parents=True)
    root = (options.directory or Path(tempfile.mkdtemp(prefix="promise-check-"))).resolve()
    print(f"history and logs: {root}", flush=True)
    if not options.check_only:
        record_history(root, options)
    history = read_history(root)
    violations = list(dict.fromkeys(check_history(root, history)))
    print(json.dumps(count_coverage(history)))
    for promise, description in violations:
        print(f"{promise}: {description}")
    print(f"seed {options.seed}: {len(violations)} violations")
    if not violations and not options.directory:
        shutil.rmtree(root)
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
