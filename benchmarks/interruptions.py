"""Measure the work and the time that an interruption costs a job of long tasks. The last line is the headline.

python benchmarks/interruptions.py --task-s 40                        # every fault, each on a new local cluster
python benchmarks/interruptions.py --fault cut-workers --outage-s 60
python benchmarks/interruptions.py --cluster client.json              # only runs the job: inject faults from outside

The job has chains of three synthetic tasks whose outputs only workers hold. The first is verified before the fault,
the second lasts --task-s and is interrupted, and the third reads both. The chains fill --load of the slots.

extra_s is the makespan beyond --task-s. excess_s is what remains of it after the interruption and, if workers were
killed, the time that their executions had run. extra_executions counts those beyond two for each task, duplicates
included. It misses those whose count died with a scheduler; these show in replaced_attempts, the number of long tasks
that committed another attempt than their first.

A local cluster is that of tests/faults, and cut-workers needs root. Exits 1 if a job fails or its ledger is wrong.
"""

import argparse
import json
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

from forerun import Client, Job
from forerun.workloads import check_ledger

sys.path.append(str(Path(__file__).resolve().parents[1]))

from tests.faults.cluster import FaultCluster
from tests.harness.network import LoopbackNetwork, NamespaceNetwork
from tests.harness.support import wait_until

Metrics = dict[str, Any]


def cut_workers(cluster: FaultCluster, outage_s: float) -> None:
    with cluster.keep_isolated(*cluster.workers):
        time.sleep(outage_s)


def pause_workers(cluster: FaultCluster, outage_s: float) -> None:
    with cluster.keep_paused(*cluster.workers):
        time.sleep(outage_s)


def kill_workers(cluster: FaultCluster, outage_s: float) -> None:
    with cluster.keep_killed(*cluster.workers):
        time.sleep(outage_s)


def kill_owner(cluster: FaultCluster, outage_s: float) -> None:
    with cluster.keep_killed(cluster.find_busiest_scheduler()):
        time.sleep(outage_s)


def kill_schedulers(cluster: FaultCluster, outage_s: float) -> None:
    with cluster.keep_killed(*cluster.schedulers):
        time.sleep(outage_s)


def stop_schedulers(cluster: FaultCluster, outage_s: float) -> None:
    cluster.signal_nodes(signal.SIGTERM, *cluster.schedulers)
    cluster.wait_for_exits(*cluster.schedulers)
    time.sleep(outage_s)
    cluster.start_nodes(*cluster.schedulers)


def restart_without_workers(cluster: FaultCluster, outage_s: float) -> None:
    with cluster.keep_paused(*cluster.workers[2:]):
        kill_schedulers(cluster, 0)
        time.sleep(outage_s)


FAULTS = {
    "none": None,
    "cut-workers": cut_workers,
    "pause-workers": pause_workers,
    "kill-workers": kill_workers,
    "kill-owner": kill_owner,
    "kill-schedulers": kill_schedulers,
    "stop-schedulers": stop_schedulers,
    "restart-without-workers": restart_without_workers,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--task-s", type=float, default=40, help="duration of the long tasks; default 40")
    parser.add_argument("--output-bytes", type=int, default=100_000, help="of each intermediate; default 100000")
    parser.add_argument("--load", type=float, default=0.75, help="share of the slots in use; default 0.75")
    parser.add_argument("--json", type=Path, help="write the measurements, by fault, as one JSON object")
    location = parser.add_mutually_exclusive_group()
    location.add_argument("--cluster", type=Path, help="use this running cluster and inject no fault")
    location.add_argument("--fault", choices=FAULTS, action="append", help="may be repeated; default: all")
    parser.add_argument("--fault-at", type=float, default=0.5, help="as a share of --task-s; default 0.5")
    parser.add_argument("--outage-s", type=float, default=4, help="time until the nodes return; default 4")
    for name, default in ("workers", 8), ("slots", 4), ("schedulers", 3):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"of a local cluster; default {default}")
    return parser.parse_args()


def write_job_file(path: Path, chain_count: int, arguments: argparse.Namespace) -> None:
    job = Job("interruptions")
    for index in range(chain_count):
        add_task = partial(job.add_synthetic, group=str(index), output_bytes=arguments.output_bytes)
        add_task(f"{index}/source", [])
        add_task(f"{index}/long", [f"{index}/source"], sleep_ms=1000 * arguments.task_s)
        add_task(f"{index}/report", [f"{index}/source", f"{index}/long"], output_bytes=32)
    job.write(path)


def measure_job(
    client: Client, directory: Path, arguments: argparse.Namespace, inject_fault: Callable[[], None] | None = None
) -> Metrics:
    job_file, ledger = directory / "job.jsonl", directory / "ledger.jsonl"
    slot_count = sum(worker.slots for worker in client.get_status(ended_job_limit=0).workers)
    chain_count = max(1, int(arguments.load * slot_count / 2))
    write_job_file(job_file, chain_count, arguments)
    job_id = client.submit(job_file)
    wait_until(lambda: (report := client.get_report(job_id)).committed_count + report.verified_count >= chain_count)
    print(f"job {job_id}: {chain_count} long tasks have verified inputs at Unix time {time.time():.1f}", flush=True)
    fault_metrics = {}
    if inject_fault:
        submitted_at = client.get_report(job_id).submitted_at
        time.sleep(max(0, submitted_at + arguments.fault_at * arguments.task_s - time.time()))
        if client.get_report(job_id).state != "running":
            sys.exit(f"the job ended before the fault; --task-s {arguments.task_s:g} is too short")
        injected_at = time.time()
        inject_fault()
        fault_metrics = {"fault_at_s": injected_at - submitted_at, "interruption_s": time.time() - injected_at}
    report = client.wait(job_id)
    client.export_results(job_id, ledger=ledger)
    records = list(check_ledger.read_json_lines(ledger, check_ledger.CheckedFields))
    return {
        "state": report.state,
        "violation_count": len(list(check_ledger.find_violations(check_ledger.load_job(job_file), records))),
        "task_count": report.task_count,
        "replaced_attempts": sum(record["attempt"] > 1 for record in records if record["id"].endswith("/long")),
        "extra_executions": report.execution_count - 2 * report.task_count,
        "recomputed_count": report.recomputed_count,
        "adopted_count": report.adopted_count,
        **fault_metrics,
        "extra_s": report.makespan_s - arguments.task_s,
    }


def measure_on_local_cluster(directory: Path, arguments: argparse.Namespace, fault: str) -> Metrics:
    with (
        closing(NamespaceNetwork() if fault == "cut-workers" else LoopbackNetwork()) as network,
        closing(FaultCluster(directory, network, scheduler_count=arguments.schedulers, worker_count=0)) as cluster,
    ):
        cluster.start_nodes(*cluster.nodes, bootstrap=True)
        cluster.add_workers(arguments.workers, slot_count=arguments.slots)
        cluster.wait_until_ready()
        inject_fault = FAULTS[fault] and partial(FAULTS[fault], cluster, arguments.outage_s)
        metrics = measure_job(cluster.observer, directory, arguments, inject_fault)
    killed_work_s = metrics["fault_at_s"] if fault == "kill-workers" else 0
    return metrics | {"excess_s": metrics["extra_s"] - metrics.get("interruption_s", 0) - killed_work_s}


def print_metrics(label: str, metrics: Metrics) -> None:
    rounded = {name: round(value, 2) if isinstance(value, float) else value for name, value in metrics.items()}
    print(label, *(f"{name}={value}" for name, value in rounded.items()), flush=True)


def main() -> int:
    arguments = parse_arguments()
    results: dict[str, Metrics] = {}
    for fault in ["external"] if arguments.cluster else arguments.fault or FAULTS:
        with tempfile.TemporaryDirectory(prefix="forerun-benchmark-") as directory:
            if arguments.cluster:
                with Client(arguments.cluster) as client:
                    results[fault] = measure_job(client, Path(directory), arguments)
            else:
                results[fault] = measure_on_local_cluster(Path(directory), arguments, fault)
        print_metrics(fault, results[fault])
    if len(results) > 1:
        names = ("violation_count", "replaced_attempts", "recomputed_count", "excess_s")
        print_metrics("worst", {name: max(metrics[name] for metrics in results.values()) for name in names})
    if arguments.json:
        arguments.json.write_text(json.dumps(results, indent=2))
    return 0 if all(each["state"] == "succeeded" and not each["violation_count"] for each in results.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
