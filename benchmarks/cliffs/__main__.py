"""Run each job of cases.py at one size and at ten times that size, each on a new local cluster.

python -m benchmarks.cliffs [CASE ...]

The time runs from opening the job file until its results are exported. Memory is the growth of all nodes' peaks, plus
the largest client command's peak. `status` is polled throughout, and a second submission is cancelled while it runs.
Exits 1 if a job ends in an unexpected state or its export does not verify.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from benchmarks.cliffs.cases import CASES, Case
from benchmarks.run import ResourceMeter, read_memory_bytes
from forerun import Client, Job
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions

OPTIONS = ClusterOptions(workers=6, slots=2, schedulers=3, memory_mb=16_000)
STATUS_INTERVAL_S = 0.2


class Measurement(NamedTuple):
    submit_s: float
    run_s: float
    export_s: float
    node_cpu_s: float
    memory_mb: float
    status_s: float = 0  # The slowest call.
    cancel_s: float = 0

    @property
    def total_s(self) -> float:
        return self.submit_s + self.run_s + self.export_s


def run_cli(cluster: LocalCluster, *arguments: str | Path) -> tuple[float, int]:
    """Return the command's duration and its peak memory in bytes."""
    started_at = time.monotonic()
    command = [sys.executable, "-m", "forerun", *arguments]
    environment = os.environ | {"FORERUN_CLUSTER": str(cluster.directory)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
        stderr = process.stderr.read()
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        sys.exit(f"forerun {arguments[0]} failed: {stderr.decode()}")
    return time.monotonic() - started_at, usage.ru_maxrss * 1024


def run_job(case: Case, cluster: LocalCluster, client: Client, job_file: Path) -> Measurement:
    export_options = ["--ledger", job_file.with_name("ledger.jsonl"), "--output-dir", job_file.with_name("results")]
    meter, nodes = ResourceMeter(cluster), cluster.list_nodes()
    idle_bytes = sum(read_memory_bytes(node, "VmRSS") for node in nodes)
    submit_s, submit_bytes = run_cli(cluster, "submit", job_file, "--job-id", "measured")
    report = client.wait("measured")
    export_s, export_bytes = run_cli(cluster, "results", "measured", *export_options)
    growth_bytes = sum(read_memory_bytes(node, "VmHWM") for node in nodes) - idle_bytes
    cpu_s = meter.compute_metrics(report.task_count)["cpu_s"]
    if report.state != case.expected_state:
        sys.exit(f"expected state {case.expected_state}, found {report.state}: {report.failures[:1]}")
    run_cli(cluster, "verify", *export_options, *["--partial"] * (report.state == "failed"))
    memory_mb = (growth_bytes + max(submit_bytes, export_bytes)) / 1e6
    return Measurement(submit_s, report.makespan_s, export_s, sum(cpu_s.values()) - cpu_s["client"], memory_mb)


def write_job(case: Case, size: int, job_file: Path) -> None:
    job, data_directory = Job("cliff"), job_file.with_name("data")
    data_directory.mkdir()
    case.add_tasks(job, size, data_directory)
    job.write(job_file)


def measure_case(case: Case, size: int, directory: Path) -> Measurement:
    job_file = directory / "job.jsonl"
    with ProcessPoolExecutor(1) as process:  # A child's ru_maxrss starts at that of this process.
        process.submit(write_job, case, size, job_file).result()
    with run_local_cluster(None, OPTIONS) as cluster, Client(cluster.directory) as client:
        with ThreadPoolExecutor(1) as thread:
            run, status_s = thread.submit(run_job, case, cluster, client, job_file), 0.0
            while not run.done():
                started_at = time.monotonic()
                client.get_status()
                status_s = max(status_s, time.monotonic() - started_at)
                time.sleep(STATUS_INTERVAL_S)
        measurement = run.result()
        job_id = client.submit(job_file)
        time.sleep(measurement.run_s / 3)
        started_at = time.monotonic()
        client.cancel(job_id)
        return measurement._replace(status_s=status_s, cancel_s=time.monotonic() - started_at)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: all of {', '.join(CASES)}")
    names = parser.parse_args().cases or list(CASES)
    if unknown := set(names) - set(CASES):
        parser.error(f"unknown cases: {sorted(unknown)}")
    summaries = []
    for name in names:
        runs = []
        for size in CASES[name].base_size, 10 * CASES[name].base_size:
            with tempfile.TemporaryDirectory(prefix="forerun-benchmark-") as directory:
                runs.append(run := measure_case(CASES[name], size, Path(directory)))
            print(name, size, *(f"{field}={value:.2f}" for field, value in run._asdict().items()), flush=True)
        small, large = runs
        summaries.append(
            f"{name}: {large.total_s:.1f} s ({large.total_s / small.total_s:.1f}x), "
            f"{large.memory_mb:.0f} MB ({large.memory_mb / small.memory_mb:.1f}x), "
            f"status {max(small.status_s, large.status_s):.2f} s, cancel {max(small.cancel_s, large.cancel_s):.2f} s"
        )
    print(*summaries, sep="\n")


if __name__ == "__main__":
    main()
