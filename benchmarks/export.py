"""Run a workload, then time the export of its ledger and of single groups. Each command is a new process.

python benchmarks/export.py nightly --time-scale 0 --workers 4 --slots 8 --schedulers 4
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from forerun import start_local_cluster
from forerun.workloads.generate import Workload

API_GROUP_COUNT = 20


def time_command(label: str, *arguments: object) -> None:
    started_at = time.monotonic()
    subprocess.run([sys.executable, "-m", "forerun", *map(str, arguments)], check=True, capture_output=True)
    print(f"{label}: {time.monotonic() - started_at:.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    Workload.add_arguments(parser)
    for name in ("--workers", "--slots", "--schedulers"):
        parser.add_argument(name, type=int)
    arguments = parser.parse_args()
    size = {"workers": arguments.workers, "slots": arguments.slots, "schedulers": arguments.schedulers}
    with tempfile.TemporaryDirectory() as directory:
        job_file, cluster, ledger, crate = (Path(directory, name) for name in ("job", "cluster", "ledger", "crate"))
        Workload.from_arguments(arguments).write_job_file(job_file)
        with start_local_cluster(cluster, **size) as client:
            job_id = client.wait(client.submit(job_file)).job_id
            groups, job = list(client.iterate_released_groups(job_id)), (job_id, "--cluster", cluster)
            time_command("results", "results", *job, "--ledger", ledger)
            time_command("verify", "verify", "--ledger", ledger)
            time_command("status --group", "status", *job, "--group", groups[-1])
            time_command("results --group --ro-crate", "results", *job, "--group", groups[-1], "--ro-crate", crate)
            durations_s = []
            for group in groups[-API_GROUP_COUNT:]:
                started_at = time.monotonic()
                client.export_group(job_id, group, ledger=ledger, output_directory=Path(directory, "groups", group))
                durations_s.append(time.monotonic() - started_at)
            print(f"Client.export_group, median: {statistics.median(durations_s):.3f} s")


if __name__ == "__main__":
    main()
