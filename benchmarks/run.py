"""Generate a reference workload, run it, check its ledger, and print the measurements. The last line is the headline.

python benchmarks/run.py panel --workers 6 --slots 16                     # the main job; needs 45 GB of disk
python benchmarks/run.py nightly --workers 600 --slots 1                  # the same graph with synthetic tasks
python benchmarks/run.py nightly --time-scale 0 --workers 16 --slots 64   # scheduler overhead only
python benchmarks/run.py nightly --samples 1600 --workers 24 --fault kill-store --fault-at 30
python benchmarks/run.py lab --samples 160 --workers 24 --slots 1         # commands and files
python benchmarks/run.py mixed --nights 2                                 # unequal steps and workers, a second night
python benchmarks/run.py mixed --output-bytes 8192 --turnover drain       # every worker is replaced each 30 s
python benchmarks/run.py storm --cluster client.json                      # an existing cluster

Exits 1 if the job does not succeed or its ledger has a violation.
"""

import argparse
import asyncio
import json
import math
import os
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, suppress
from dataclasses import asdict, replace
from hashlib import sha256
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec
import psutil
from appends import append_files, retry_unavailable, split_job_file
from bucket_night import measure_export, upload_sources
from byte_meter import ByteMeter, list_process_tree
from fleet import Turnover, WorkerSeries, add_turnover_arguments, run_fleet
from platformdirs import user_cache_path
from timeline import Timeline

from forerun import Client, Report
from forerun.atomic import open_atomically
from forerun.cli.progress import show_progress
from forerun.client.reading.commits import iterate_batches
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.cluster.processes import is_node_running
from forerun.cluster.state import NodeEntry
from forerun.config import load_cluster_config
from forerun.sink.client import SinkClient
from forerun.workloads import check_ledger, generate, lab, mixed, panel
from forerun.workloads.generate import Workload

Metrics = dict[str, Any]

FAULTS = [f"{action}-{target}" for action in ("kill", "pause") for target in ("store", "scheduler", "workers")]
# Gaps that begin later than this after a fault are waits for audits in the job's tail, not effects of the fault.
FAULT_WINDOW_S = 5.0
MIXED_SCHEDULER_COUNT = 4
CHILD_ROLES = {"store": "etcd", "worker": "commands"}  # Where the CPU time of a node's child processes counts.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    Workload.add_arguments(parser)
    parser.add_argument("--speculation", choices=["on", "off"], default="on")
    parser.add_argument("--order", choices=["makespan", "groups"])
    for name in ("workers", "slots", "schedulers", "stores"):
        parser.add_argument(f"--{name}", type=int, help="as in `forerun cluster up`")
    location = parser.add_mutually_exclusive_group()
    location.add_argument("--cluster", type=Path, help="use this running cluster; CPU and memory are not measured")
    location.add_argument("--cluster-dir", type=Path, help="keep the local cluster's data and logs here")
    parser.add_argument("--bucket", type=Path, metavar="DIR", help="read from and write to a server in DIR")
    parser.add_argument("--cache-dir", type=Path, default=user_cache_path("forerun") / "workloads")
    parser.add_argument("--generate-only", action="store_true", help="fill the cache and print the job file's path")
    parser.add_argument("--timeline", type=Path, help="write task counts and machine use, twice a second, as CSV")
    parser.add_argument("--json", type=Path, help="write all measurements as one JSON object")
    parser.add_argument("--ledger", type=Path, help="keep the ledger in this file")
    parser.add_argument(
        "--fault", choices=FAULTS, help="affects the etcd leader, a partition's owner or 10%% of workers"
    )
    parser.add_argument("--fault-at", type=float, default=30, help="seconds after the acknowledgement; default 30")
    parser.add_argument("--fault-duration", type=float, help="resume or restart the nodes after this many seconds")
    parser.add_argument("--nights", type=int, default=1, help="first run this many jobs less one, with later seeds")
    parser.add_argument("--appends", type=int, help="submit an open job, send the tasks in this many appends, close it")
    parser.add_argument("--append-with", choices=["python", "command"], default="python")
    add_turnover_arguments(parser)
    arguments = parser.parse_args()
    if arguments.cluster and (arguments.fault or arguments.turnover):
        parser.error("--fault and --turnover need a local cluster, so they exclude --cluster")
    return arguments


def get_job_file(workload: Workload, cache_directory: Path) -> Path:
    """Return the workload's job file. It and its expected digests are cached for each version of their source code."""
    sources = b"".join(Path(module.__file__).read_bytes() for module in (generate, lab, mixed, panel, check_ledger))
    path = cache_directory / f"{workload.name}-{sha256(repr(workload).encode() + sources).hexdigest()[:16]}.jsonl"
    if not (path.exists() and path.with_suffix(".expected").exists()):
        cache_directory.mkdir(parents=True, exist_ok=True)
        workload.write_job_file(path)
        with open_atomically(path.with_suffix(".expected")) as file:
            file.write(msgspec.msgpack.encode(check_ledger.Expectation.compute(check_ledger.load_job(path))))
    return path


class ResourceMeter:
    """Measures the CPU time and memory of a local cluster's processes, from its construction on. Omits a fleet."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._cpu_s: dict[tuple[str, int], float] = {}  # By role and pid.
        self._peak_bytes: dict[str, int] = {}  # By scheduler name.
        self._idle_bytes = {node.name: read_memory_bytes(node, "VmRSS") for node in cluster.list_nodes() if node.pid}
        self.take_sample()
        self._initial_cpu_s = dict(self._cpu_s)

    def take_sample(self) -> None:
        """Must also be called before a node is killed."""
        self._cpu_s["client", os.getpid()] = time.process_time()
        for node in self._cluster.list_nodes():
            if not is_node_running(node):
                continue
            child_role = CHILD_ROLES.get(node.role, str(node.role))
            for pid in list_process_tree(node.pid):
                with suppress(psutil.NoSuchProcess):
                    times = (process := psutil.Process(pid)).cpu_times()
                    is_own = pid == node.pid or (node.role == "store" and process.name() != "etcd")  # Or a fetcher.
                    cpu_s = Counter({child_role: times.children_user + times.children_system})
                    cpu_s[str(node.role) if is_own else child_role] += times.user + times.system
                    self._cpu_s.update(((role, pid), seconds) for role, seconds in cpu_s.items())
            if node.role == "scheduler":
                self._peak_bytes[node.name] = max(self._peak_bytes.get(node.name, 0), read_memory_bytes(node, "VmHWM"))

    def compute_metrics(self, task_count: int) -> Metrics:
        self.take_sample()
        cpu_s: defaultdict[str, float] = defaultdict(float)
        for (role, pid), seconds in self._cpu_s.items():
            cpu_s[role] += seconds - self._initial_cpu_s.get((role, pid), 0)
        growth_bytes = sum(peak - self._idle_bytes[name] for name, peak in self._peak_bytes.items())
        worker_bytes = [self._idle_bytes[node.name] for node in self._cluster.list_nodes("worker") if node.pid]
        return {
            "cpu_s": {role: round(seconds, 2) for role, seconds in cpu_s.items()},
            "cpu_us_per_task": {role: round(seconds * 1e6 / task_count, 1) for role, seconds in cpu_s.items()},
            "scheduler_peak_bytes_per_task": round(growth_bytes / task_count),
            "idle_worker_rss_mb": round(statistics.median(worker_bytes) / 1e6, 1) if worker_bytes else None,
        }


def read_memory_bytes(node: NodeEntry, field: str) -> int:
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(status.partition(f"{field}:")[2].split()[0]) * 1024


class FaultInjector(threading.Thread):
    """Kills or pauses nodes fault_at seconds after it is started, and optionally brings them back."""

    def __init__(self, arguments: argparse.Namespace, cluster: LocalCluster, client: Client, meter: ResourceMeter):
        super().__init__()
        self._arguments = arguments
        self._cluster = cluster
        self._client = client
        self._meter = meter
        self._stop_requested = threading.Event()
        self._node_names: list[str] = []
        self._injected_at: float | None = None

    def run(self) -> None:
        action, target = self._arguments.fault.split("-")
        if self._stop_requested.wait(self._arguments.fault_at):
            return
        self._node_names = self._select_nodes(target)
        nodes = [node for node in self._cluster.list_nodes() if node.name in self._node_names]
        self._meter.take_sample()
        self._injected_at = time.time()
        for node in nodes:
            os.killpg(node.pid, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        if self._stop_requested.wait(self._arguments.fault_duration):
            return
        for node in nodes:
            if action == "kill":
                self._cluster.start_node(node.name)
            else:
                os.killpg(node.pid, signal.SIGCONT)

    def stop(self) -> None:
        self._stop_requested.set()
        self.join()

    def compute_metrics(self, report: Report) -> Metrics:
        if self._injected_at is None:
            sys.exit(f"the fault was not injected: the job ended after {report.makespan_s:.1f} s")
        logs = asyncio.run(read_commit_times(self._cluster.directory, report.job_id))
        gaps_s = [find_longest_gap_s([report.submitted_at, *times], self._injected_at) for times in logs]
        return {
            "kind": self._arguments.fault,
            "at_s": round(self._injected_at - report.submitted_at, 2),
            "node_count": len(self._node_names),
            "longest_commit_gap_s": [round(gap_s, 2) for gap_s in gaps_s],
        }

    def _select_nodes(self, target: str) -> list[str]:
        if target == "workers":
            return [node.name for node in self._cluster.list_nodes("worker")[::10]]
        status = self._client.get_status(ended_job_limit=0)
        if target == "store":
            return [max(status.stores, key=lambda store: store.is_leader).name]
        return [max(status.schedulers, key=lambda scheduler: scheduler.partition_count).name]


async def read_commit_times(cluster: Path, job_id: str) -> list[list[float]]:
    """Return the time of each commit batch, by partition."""
    sink = SinkClient(load_cluster_config(cluster))
    try:
        job, _ = await sink.get_job(job_id)
        logs = await sink.read_logs(job, dict.fromkeys(range(job.partition_count), 0))
        return [[batch.committed_at async for batch in iterate_batches(sink, logs[index])] for index in sorted(logs)]
    finally:
        await sink.close()


def find_longest_gap_s(times: Sequence[float], fault_at: float) -> float:
    gaps_s = (end - start for start, end in pairwise(times) if end > fault_at and start < fault_at + FAULT_WINDOW_S)
    return max(gaps_s, default=0.0)


def wait_with_timeline(client: Client, job_id: str, timeline: Timeline) -> Report:
    with show_progress() as display_report:

        def handle_report(report: Report) -> None:
            timeline.add_report(report)
            display_report(report)

        report = client.wait(job_id, on_progress=handle_report)
    timeline.add_report(report)
    return report


def start_bucket(parent: Path, stack: ExitStack) -> str:
    """Start SeaweedFS, point this process at it, and return the URL of an empty bucket."""
    sys.path.append(str(Path(__file__).resolve().parents[1]))
    from tests.harness.s3 import run_s3_server

    server = stack.enter_context(run_s3_server(Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))))
    os.environ.update(server.environment)
    return f"s3://{server.create_bucket()}"


def start_cluster(arguments: argparse.Namespace, stack: ExitStack) -> tuple[LocalCluster | None, list[WorkerSeries]]:
    """Return the local cluster, and its workers if the local launcher cannot provide them."""
    options = ClusterOptions(
        workers=arguments.workers, slots=arguments.slots, schedulers=arguments.schedulers, stores=arguments.stores
    )
    if arguments.cluster:
        return None, []
    if arguments.bucket:
        options = msgspec.structs.replace(options, bucket=start_bucket(arguments.bucket, stack))
    if arguments.name == "mixed" and not arguments.workers:
        options = msgspec.structs.replace(options, schedulers=arguments.schedulers or MIXED_SCHEDULER_COUNT)
        sizes = [(slots, memory_gb * 1024) for slots, memory_gb in mixed.FLEET]
    elif arguments.turnover:
        size = options.resolve_defaults()
        sizes = [(size.slots, size.memory_mb)] * size.workers
    else:
        return stack.enter_context(run_local_cluster(arguments.cluster_dir, options)), []
    return stack.enter_context(run_fleet(arguments.cluster_dir, options, sizes))


def run_earlier_nights(arguments: argparse.Namespace, client: Client) -> None:
    for night in range(1, arguments.nights):
        workload = replace(Workload.from_arguments(arguments), seed=arguments.seed + 100 * night)
        report = client.wait(client.submit(get_job_file(workload, arguments.cache_dir)))
        print(f"night {night}: seed={workload.seed} {report.state} in {report.submit_s + report.makespan_s:.2f} s")


def run_job(arguments: argparse.Namespace, job_file: Path, ledger: Path) -> tuple[Report, Metrics]:
    with ExitStack() as stack:
        cluster, fleet = start_cluster(arguments, stack)
        client = stack.enter_context(Client(arguments.cluster or cluster.directory))
        status = client.get_status(ended_job_limit=0)
        size = {role: len(getattr(status, role)) for role in ("stores", "schedulers", "workers")}
        metrics: Metrics = {"cluster": size | {"slots": sum(worker.slots for worker in status.workers)}}
        run_earlier_nights(arguments, client)
        if bucket := arguments.bucket and load_cluster_config(cluster.directory).bucket:
            job_file = upload_sources(job_file, f"{bucket}sources", ledger.parent)
        if arguments.appends:
            job_file, *append_paths = split_job_file(job_file, arguments.appends, ledger.parent)
        byte_meter = ByteMeter(cluster) if cluster else None
        meter = ResourceMeter(cluster) if cluster else None
        timeline = Timeline(cluster.directory if cluster else job_file)
        speculation, is_open = arguments.speculation == "on", bool(arguments.appends)
        job_id = client.submit(job_file, speculation=speculation, order=arguments.order, open=is_open)
        if is_open:
            location = arguments.cluster or cluster.directory
            metrics["appends_s"] = round(append_files(client, location, job_id, append_paths, arguments.append_with), 2)
            retry_unavailable(client.close_job, job_id)
        injector = FaultInjector(arguments, cluster, client, meter) if arguments.fault else None
        if injector:
            injector.start()
            stack.callback(injector.stop)
        if arguments.turnover:
            turnover = Turnover(fleet, arguments.turnover, arguments.turnover_period, time.time())
            turnover.start()
            stack.callback(turnover.stop)
        report = wait_with_timeline(client, job_id, timeline)
        metrics["time_left_error"] = timeline.compute_time_left_errors(report.makespan_s)
        metrics |= timeline.compute_metrics()
        if arguments.timeline:
            timeline.write_csv(arguments.timeline)
        if arguments.turnover:
            turnover.stop()
            metrics["drain_s"] = turnover.exit_durations_s if arguments.turnover == "drain" else None
        if meter:
            metrics |= meter.compute_metrics(report.task_count)
        if byte_meter:
            metrics |= byte_meter.compute_metrics(report.transferred_bytes > 0)
        if injector:
            metrics["fault"] = injector.compute_metrics(report)
        metrics["worker_states"] = Counter(worker.state for worker in client.get_status(ended_job_limit=0).workers)
        started_at = time.monotonic()
        client.export_results(job_id, ledger=ledger)
        metrics["ledger_export_s"] = round(time.monotonic() - started_at, 2)
        if bucket and report.state == "succeeded":
            metrics |= measure_export(client, job_id, f"{bucket}export")
    return report, metrics


class ReleaseFields(check_ledger.CheckedFields, total=False):
    group: str
    committed_at: float
    duration_s: float | None
    cpu_s: float | None


def analyze_ledger(job_file: Path, ledger: Path, report: Report) -> Metrics:
    """Check the ledger, and measure when the last task of each group was committed."""
    released_at: defaultdict[str, float] = defaultdict(float)
    command_totals: defaultdict[str, float] = defaultdict(float)

    def read_records() -> Iterator[dict[str, Any]]:
        for record in check_ledger.read_json_lines(ledger, ReleaseFields):
            if group := record.get("group"):
                released_at[group] = max(released_at[group], record["committed_at"])
            if record.get("duration_s"):
                command_totals["duration_s"] += record["duration_s"]
                command_totals["cpu_s"] += record["cpu_s"]
            yield record

    expected = msgspec.msgpack.decode(job_file.with_suffix(".expected").read_bytes(), type=check_ledger.Expectation)
    violations = []
    # A complete ledger is closed under ancestry, so the graph is needed only once there is a violation.
    if any(check_ledger.find_record_violations(expected, read_records())):
        violations = check_ledger.find_violations(check_ledger.load_job(job_file), read_records())
    metrics: Metrics = {"violations": Counter(kind for kind, _ in violations)}
    if times := sorted(released_at.values()):
        metrics["group_release_s"] = {
            f"p{percent}": round(times[math.ceil(len(times) * percent / 100) - 1] - report.submitted_at, 2)
            for percent in (10, 50, 99)
        }
    if command_totals:
        command_totals["drawn_s"] = sum(task.duration_ms for task in check_ledger.load_job(job_file).values()) / 1000
        metrics["committed_primaries"] = {name: round(total) for name, total in command_totals.items()}
    return metrics


def print_metrics(metrics: Metrics) -> None:
    for name, value in metrics.items():
        print(f"{name}: {json.dumps(value)}", flush=True)


def main() -> int:
    arguments = parse_arguments()
    workload = Workload.from_arguments(arguments)
    job_file = get_job_file(workload, arguments.cache_dir)
    if arguments.generate_only:
        print(job_file)
        return 0
    with tempfile.TemporaryDirectory(prefix="forerun-benchmark-") as directory:
        ledger = arguments.ledger or Path(directory, "ledger.jsonl")
        report, run_metrics = run_job(arguments, job_file, ledger)
        metrics = {"workload": asdict(workload), "report": msgspec.to_builtins(report), **run_metrics}
        extra_share = report.attempt_count / report.task_count - 1
        rollback_share = report.largest_rollback.invalidated_count / report.task_count
        metrics["extra_attempts_percent"] = {
            "all": round(100 * extra_share, 2),
            "without_largest_rollback": round(100 * (extra_share - rollback_share), 2),
        }
        print_metrics(metrics)
        ledger_metrics = analyze_ledger(job_file, ledger, report)
        print_metrics(ledger_metrics)
    total_s = report.submit_s + report.makespan_s
    headline = {
        "state": report.state,
        "violation_count": ledger_metrics["violations"].total(),
        "task_count": report.task_count,
        "execution_count": report.execution_count,
        "transferred_bytes": report.transferred_bytes,
        "recomputed_count": report.recomputed_count,
        "checkpointed_bytes": report.checkpointed_bytes,
        "submit_s": round(report.submit_s, 2),
        "makespan_s": round(report.makespan_s, 2),
        "total_s": round(total_s, 2),
        "verified_tasks_per_s": round(report.committed_count / total_s),
    }
    if arguments.json:
        arguments.json.write_text(json.dumps(metrics | ledger_metrics | headline, indent=2))
    print(workload.name, *(f"{name}={value}" for name, value in headline.items()))
    return 0 if report.state == "succeeded" and not headline["violation_count"] else 1


if __name__ == "__main__":
    sys.exit(main())
