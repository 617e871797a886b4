"""Runs the main job while polling `status`, restarts the whole cluster, and checks an export of every report.

python benchmarks/large_reports.py --report-bytes 65536 [--workers 600] [other options of run.py]
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from forerun import Client
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions

STATUS_INTERVAL_S = 0.5


def run_job(cluster_directory: Path, arguments: list[str | Path]) -> None:
    """run.py checks the ledger against digests that it computes without forerun."""
    command = [sys.executable, Path(__file__).with_name("run.py"), "nightly", "--cluster", cluster_directory]
    durations_s = []
    degraded_count = 0
    with Client(cluster_directory) as client, subprocess.Popen([*command, *arguments]) as process:
        while process.poll() is None:
            started_at = time.monotonic()
            status = client.get_status()
            durations_s.append(time.monotonic() - started_at)
            degraded_count += any(store.state != "ready" for store in status.stores)
            time.sleep(STATUS_INTERVAL_S)
    if process.returncode:
        sys.exit(process.returncode)
    print(
        f"status: {len(durations_s)} calls, median {statistics.median(durations_s):.3f} s, "
        f"slowest {max(durations_s):.3f} s, {degraded_count} with a store that was not ready",
        flush=True,
    )


def check_export(cluster_directory: Path, checked_ledger: Path, directory: Path) -> None:
    ledger, output_directory = directory / "restarted.jsonl", directory / "results"
    with Client(cluster_directory) as client:
        (report,) = client.get_status().jobs
        started_at = time.monotonic()
        client.export_results(report.job_id, ledger=ledger, output_directory=output_directory)
        print(f"export after a cold start: {time.monotonic() - started_at:.1f} s", flush=True)
    if sorted(ledger.read_bytes().splitlines()) != sorted(checked_ledger.read_bytes().splitlines()):
        sys.exit("the ledger differs after the cold start")
    verify = [sys.executable, "-m", "forerun", "verify", "--ledger", ledger, "--output-dir", output_directory]
    subprocess.run(verify, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--workers", type=int, default=600)
    arguments, run_arguments = parser.parse_known_args()
    options = ClusterOptions(workers=arguments.workers, slots=1)
    with tempfile.TemporaryDirectory(prefix="forerun-benchmark-") as name:
        cluster_directory, ledger = Path(name, "cluster"), Path(name, "ledger.jsonl")
        with run_local_cluster(cluster_directory, options):
            run_job(cluster_directory, [*run_arguments, "--ledger", ledger])
        with run_local_cluster(cluster_directory, options):
            check_export(cluster_directory, ledger, Path(name))


if __name__ == "__main__":
    main()
