"""Run a nightly job on a local cluster in which worker-1 corrupts outputs or is slow."""

import argparse
import tempfile
from pathlib import Path

from forerun import Client
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.workloads.generate import Workload
from tests.harness.support import find_violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Workload.add_arguments(parser)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--corrupt-rate", type=float, default=0)
    parser.add_argument("--slowdown", type=float, default=1)
    arguments = parser.parse_args()

    options = ClusterOptions(
        workers=arguments.workers,
        slots=1,
        schedulers=2,
        corrupt_rates={"worker-1": arguments.corrupt_rate},
        slowdowns={"worker-1": arguments.slowdown},
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        run_local_cluster(options=options) as cluster,
        Client(cluster.directory) as client,
    ):
        job_file, ledger = Path(directory, "job.jsonl"), Path(directory, "ledger.jsonl")
        Workload.from_arguments(arguments).write_job_file(job_file)
        report = client.wait(client.submit(job_file))
        client.export_results(report.job_id, ledger=ledger)
        workers = client.get_status().workers
        print(
            f"makespan_s={report.makespan_s:.1f} audit_failure_count={report.audit_failure_count}",
            f"extra_attempt_count={report.attempt_count - report.task_count}",
            f"violation_count={len(find_violations(job_file, ledger))}",
            *(f"{each.name}={each.state},blamed:{each.blame_count}" for each in workers if each.state != "healthy"),
        )


if __name__ == "__main__":
    main()
