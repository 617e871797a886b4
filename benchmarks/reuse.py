"""Run a workload, then submit it again with one sample changed and --reuse, and compare the two times.

python benchmarks/reuse.py nightly --workers 600 --slots 1

Exits 1 if a job does not succeed or the last ledger has a violation.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path

from forerun import Client, Report, start_local_cluster
from forerun.workloads import check_ledger
from forerun.workloads.generate import Workload


def write_changed_job(original: Path, path: Path, sample: int) -> None:
    """Remove the reference from the inputs of a sample's first task, which changes each of the sample's outputs."""
    prefix = b'{"id":"s%05d/ingest"' % sample
    with original.open("rb") as lines, path.open("wb") as output:
        for line in lines:
            output.write(
                f"{json.dumps(json.loads(line) | {'inputs': []})}\n".encode() if line.startswith(prefix) else line
            )


def run_job(client: Client, job_file: Path, reuse: list[str]) -> Report:
    report = client.wait(client.submit(job_file, reuse=reuse))
    fields = "reused_count", "execution_count", "audit_failure_count", "recomputed_count"
    print(
        f"{report.state} total_s={report.submit_s + report.makespan_s:.1f} submit_s={report.submit_s:.1f}",
        *(f"{name}={getattr(report, name)}" for name in fields),
        flush=True,
    )
    if report.state != "succeeded":
        sys.exit(1)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    Workload.add_arguments(parser)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--slots", type=int)
    parser.add_argument("--repeats", type=int, default=3, help="resubmissions, each with another sample changed")
    arguments = parser.parse_args()
    if arguments.name not in ("nightly", "storm"):
        parser.error(f"name={arguments.name!r} has no synthetic samples to change; choose nightly or storm")
    with tempfile.TemporaryDirectory() as directory:
        original, changed, ledger = (Path(directory, name) for name in ("original", "changed", "ledger"))
        Workload.from_arguments(arguments).write_job_file(original)
        sample_count = original.read_bytes().count(b'/ingest","inputs"')
        with start_local_cluster(workers=arguments.workers, slots=arguments.slots) as client:
            first = run_job(client, original, [])
            ratios = []
            for index in range(arguments.repeats):
                write_changed_job(original, changed, sample_count * index // arguments.repeats)
                report = run_job(client, changed, [first.job_id])
                ratios.append((report.submit_s + report.makespan_s) / (first.submit_s + first.makespan_s))
            client.export_results(report.job_id, ledger=ledger)
        violations = list(
            check_ledger.find_violations(check_ledger.load_job(changed), check_ledger.read_json_lines(ledger), False)
        )
    print(*violations[:10], sep="\n")
    print(f"violation_count={len(violations)} ratios:", *(f"{ratio:.3f}" for ratio in ratios))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
