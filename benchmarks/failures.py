"""Run `panel` while machines fail, and compare it with a zero-overhead model that loses the same workers.

python benchmarks/failures.py rack                    # a third of the workers, a store and a scheduler, with all disks
python benchmarks/failures.py rack --named-racks      # each third of the workers is one failure domain
python benchmarks/failures.py rack --silent           # the lost nodes close no connection, as after a power cut
python benchmarks/failures.py rack --failing-reference --bucket /dev/shm --stall 20
python benchmarks/failures.py preemption              # one worker after another is killed and replaced by an empty one

loss_model.py states what survives in the model. Exits 1 if the job does not succeed or its ledger has a violation.
"""

import argparse
import asyncio
import itertools
import json
import os
import shutil
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
from fleet import WorkerSeries, run_fleet
from loss_model import Loss, Model
from platformdirs import user_cache_path
from run import Metrics, analyze_ledger, find_longest_gap_s, get_job_file, print_metrics, read_commit_times

from forerun import Client, Report
from forerun.cluster.local import LocalCluster
from forerun.cluster.options import ClusterOptions
from forerun.workloads import check_ledger
from forerun.workloads.generate import Workload

RACK_COUNT = 3
MODEL_SEED_COUNT = 9
MODEL_HORIZON_S = 1000
FAILING_REFERENCE = "ref/panel3"
REFERENCE_LEAD_S = 18  # Its second attempt starts after about 15 s, so it fails about 3 s before the loss.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=["quiet", "rack", "preemption"])
    for name, default in {"samples": 400, "seed": 5201, "workers": 6, "slots": 16}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    parser.add_argument("--fault-at", type=float, default=60, help="when the rack is lost; default 60 s")
    parser.add_argument("--lifetime", type=float, default=40, help="of a preempted worker; default 40 s")
    parser.add_argument("--named-racks", action="store_true")
    parser.add_argument("--silent", action="store_true", help="the rack's processes get SIGSTOP instead of SIGKILL")
    parser.add_argument("--failing-reference", action="store_true", help="an eighth of the samples is rolled back too")
    parser.add_argument("--bucket", type=Path, metavar="DIR", help="use a bucket, whose server keeps its data in DIR")
    parser.add_argument("--stall", type=float, default=0, help="pause the bucket for this many seconds at the loss")
    parser.add_argument("--cluster-dir", type=Path, help="keep the cluster's data and logs here")
    parser.add_argument("--cache-dir", type=Path, default=user_cache_path("forerun") / "workloads")
    parser.add_argument("--timeline", action="store_true", help="print the job's counters every 5 s")
    arguments = parser.parse_args()
    if arguments.stall and not arguments.bucket:
        parser.error("--stall needs --bucket")
    return arguments


def add_failing_reference(job_file: Path, fault_at_s: float) -> Path:
    """The first attempt of FAILING_REFERENCE is rolled back with the root, so two must be corrupt."""
    lines = list(check_ledger.read_json_lines(job_file))
    reference = next(line for line in lines if line.get("id") == FAILING_REFERENCE)
    reference.update(corrupt_attempts=2, audit_delay_ms=1000 * (fault_at_s - REFERENCE_LEAD_S))
    variant = job_file.with_stem(f"{job_file.stem}-failing-reference")
    variant.write_text("".join(json.dumps(line) + "\n" for line in lines))
    shutil.copy(job_file.with_suffix(".expected"), variant.with_suffix(".expected"))
    return variant


def list_losses(arguments: argparse.Namespace) -> list[Loss]:
    if arguments.scenario == "rack":
        return [Loss(arguments.fault_at, worker, False) for worker in range(arguments.workers // RACK_COUNT)]
    interval_s = arguments.lifetime / arguments.workers
    count = int(MODEL_HORIZON_S / interval_s) if arguments.scenario == "preemption" else 0
    return [Loss((index + 1) * interval_s, index % arguments.workers, True) for index in range(count)]


class Faults:
    def __init__(self, arguments: argparse.Namespace, stack: ExitStack) -> None:
        self.stop_requested = threading.Event()
        self.lost_at: float | None = None  # When the rack was lost.
        self._arguments, self._stack = arguments, stack
        self._bucket_pid = 0

    def start_bucket(self) -> str:
        sys.path.append(str(Path(__file__).resolve().parents[1]))
        from tests.harness.s3 import run_s3_server

        directory = self._stack.enter_context(tempfile.TemporaryDirectory(dir=self._arguments.bucket))
        server = self._stack.enter_context(run_s3_server(Path(directory)))
        os.environ.update(server.environment)
        (self._bucket_pid,) = server.process_ids
        return f"s3://{server.create_bucket()}"

    def preempt_workers(self, workers: list[WorkerSeries], submitted_at: float) -> None:
        with ThreadPoolExecutor() as pool:
            for loss in list_losses(self._arguments):
                if self.stop_requested.wait(submitted_at + loss.at_s - time.time()):
                    return
                worker = workers[loss.worker]
                directory = worker.data_directory
                worker.process.kill()
                worker.process.wait()
                worker.start_process()
                pool.submit(shutil.rmtree, directory, ignore_errors=True)

    def lose_rack(self, cluster: LocalCluster, workers: list[WorkerSeries], submitted_at: float) -> None:
        """The store is the leader, and the scheduler has the most partitions. None of the nodes returns."""
        arguments = self._arguments
        if self.stop_requested.wait(submitted_at + arguments.fault_at - 2 - time.time()):
            return
        with Client(cluster.directory) as client:
            status = client.get_status(ended_job_limit=0)
        store = max(status.stores, key=lambda each: each.is_leader)
        scheduler = max(status.schedulers, key=lambda each: each.partition_count)
        roots = [psutil.Process(cluster.get_node(each.name).pid) for each in (store, scheduler)]
        roots += [psutil.Process(workers[loss.worker].process.pid) for loss in list_losses(arguments)]
        processes = [*roots, *(child for root in roots for child in root.children(recursive=True))]
        self._stack.callback(signal_processes, processes, signal.SIGKILL)
        time.sleep(max(submitted_at + arguments.fault_at - time.time(), 0))
        self.lost_at = time.time()
        signal_processes(processes, signal.SIGSTOP if arguments.silent else signal.SIGKILL)
        if arguments.stall:
            os.kill(self._bucket_pid, signal.SIGSTOP)
            time.sleep(arguments.stall)
            os.kill(self._bucket_pid, signal.SIGCONT)


def signal_processes(processes: list[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def create_timeline_printer() -> Callable[[Report], None]:
    started_at, due_times = time.monotonic(), itertools.count(5, 5)
    due_s = next(due_times)

    def print_counters(report: Report) -> None:
        nonlocal due_s
        if (elapsed_s := time.monotonic() - started_at) >= due_s:
            counts = report.committed_count, report.execution_count, report.recomputed_count
            print(f"{elapsed_s:.0f} s:", *counts, f"{report.transferred_bytes / 1e9:.1f}", flush=True)
            due_s = next(due_times)

    return print_counters


def run_job(arguments: argparse.Namespace, job_file: Path, ledger: Path) -> tuple[Report, Metrics]:
    with ExitStack() as stack:
        faults = Faults(arguments, stack)
        bucket = faults.start_bucket() if arguments.bucket else None
        options = ClusterOptions(workers=arguments.workers, slots=arguments.slots, bucket=bucket)
        size = options.resolve_defaults()
        sizes, domain_size = [(size.slots, size.memory_mb)] * size.workers, size.workers // RACK_COUNT
        cluster, workers = stack.enter_context(
            run_fleet(arguments.cluster_dir, options, sizes, domain_size if arguments.named_racks else 1)
        )
        client = stack.enter_context(Client(cluster.directory))
        pool = stack.enter_context(ThreadPoolExecutor())
        stack.callback(faults.stop_requested.set)
        submitted_at = time.time()
        job_id = client.submit(job_file)
        if arguments.scenario == "rack":
            injection = pool.submit(faults.lose_rack, cluster, workers, submitted_at)
        else:
            injection = pool.submit(faults.preempt_workers, workers, submitted_at)
        report = client.wait(job_id, on_progress=create_timeline_printer() if arguments.timeline else None)
        faults.stop_requested.set()
        injection.result()
        client.export_results(job_id, ledger=ledger)
        metrics: Metrics = {}
        if arguments.scenario == "rack":
            if faults.lost_at is None:
                sys.exit(f"the job ended after {report.makespan_s:.1f} s, before --fault-at")
            logs = asyncio.run(read_commit_times(cluster.directory, job_id))
            gaps_s = [find_longest_gap_s([report.submitted_at, *times], faults.lost_at) for times in logs]
            commit_times = sorted(record["committed_at"] for record in check_ledger.read_json_lines(ledger))
            metrics["longest_commit_gap_s"] = round(find_longest_gap_s(commit_times, faults.lost_at), 2)
            metrics["longest_commit_gap_s_by_partition"] = [round(gap_s, 2) for gap_s in gaps_s]
    return report, metrics


def run_model(arguments: argparse.Namespace, job_file: Path, failure_rate: float) -> Metrics:
    tasks, slots = list(check_ledger.load_job(job_file).values()), [arguments.slots] * arguments.workers
    losses = list_losses(arguments)
    outcomes = [Model(tasks, slots, failure_rate, seed).run_night(losses) for seed in range(MODEL_SEED_COUNT)]
    medians = map(statistics.median, zip(*outcomes, strict=True))
    metrics: Metrics = {name: round(median, 3) for name, median in zip(outcomes[0]._fields, medians, strict=True)}
    return metrics | {"night_range_s": [round(min(outcomes).night_s, 1), round(max(outcomes).night_s, 1)]}


def main() -> int:
    arguments = parse_arguments()
    workload = Workload("panel", arguments.samples, seed=arguments.seed)
    job_file = get_job_file(workload, arguments.cache_dir)
    if arguments.failing_reference:
        job_file = add_failing_reference(job_file, arguments.fault_at)
    with tempfile.TemporaryDirectory(prefix="forerun-benchmark-") as directory:
        report, metrics = run_job(arguments, job_file, ledger := Path(directory, "ledger.jsonl"))
        metrics |= analyze_ledger(job_file, ledger, report)
    model, total_s = run_model(arguments, job_file, workload.audit_failure_rate), report.submit_s + report.makespan_s
    print_metrics(metrics | {"model": model})
    headline = {
        "state": report.state,
        "violation_count": metrics["violations"].total(),
        "attempt_count": report.attempt_count,
        "execution_count": report.execution_count,
        "recomputed_count": report.recomputed_count,
        "transferred_gb": round(report.transferred_bytes / 1e9, 1),
        "checkpointed_gb": round(report.checkpointed_bytes / 1e9, 1),
        "total_s": round(total_s, 1),
        "over_model": round(total_s / model["night_s"], 3),
    }
    print(arguments.scenario, *(f"{name}={value}" for name, value in headline.items()))
    return 0 if report.state == "succeeded" and not headline["violation_count"] else 1


if __name__ == "__main__":
    sys.exit(main())
