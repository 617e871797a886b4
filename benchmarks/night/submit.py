"""Submit the prepared job, record its progress in OUTPUT/run.json, and then check its ledger."""

import argparse
import json
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import msgspec

from forerun import Client
from forerun.workloads import check_ledger

TASK_STATES = ["ready", "throttled", "running", "unverified", "verified", "committed", "execution"]
PRINT_INTERVAL_S = 10


class ReleaseFields(check_ledger.CheckedFields, total=False):
    group: str
    committed_at: float


def warm_hosts(client, duration_s):
    """Keep every slot busy with a job of its own, in which each host hashes its system and copies what differs."""
    task_count = round(sum(each.slots for each in client.get_status(ended_job_limit=0).workers) * duration_s / 10)
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        for index in range(task_count):
            print(json.dumps({"id": f"warm/up{index}", "command": "sleep 5 && true", "outputs": []}), file=file)
        file.flush()
        report = client.wait(client.submit(file.name))
    print(f"{duration_s:g} s of commands {report.state} after {report.makespan_s:.1f} s", flush=True)


def run_job(client, job_file):
    timeline, status = [], client.get_status(ended_job_limit=0)

    def record_report(report):
        row = {"time": time.time()} | {state: getattr(report, f"{state}_count") for state in TASK_STATES}
        if timeline and row["time"] // PRINT_INTERVAL_S > timeline[-1]["time"] // PRINT_INTERVAL_S:
            print(row | {"time": round(row["time"] - started_at)}, *report.wait_reasons[:2], flush=True)
        timeline.append(row)

    started_at = time.time()
    report = client.wait(client.submit(job_file), on_progress=record_report)
    print(report.state, f"after {report.submit_s:.1f} + {report.makespan_s:.1f} s", flush=True)
    return {
        "report": msgspec.to_builtins(report),
        "timeline": timeline,
        "slots_per_worker": status.workers[0].slots,
        "worker_count": len(status.workers),
        "worker_states": Counter(each.state for each in client.get_status(ended_job_limit=0).workers),
    }


def check_job(client, job_id, expected_path):
    """Return the violations by kind, the time at which each sample was released, and the commits of each second."""
    released_at, commit_counts, started_at = defaultdict(float), Counter(), time.monotonic()

    def read_records(ledger):
        for record in check_ledger.read_json_lines(ledger, ReleaseFields):
            commit_counts[int(record["committed_at"])] += 1
            if group := record.get("group"):
                released_at[group] = max(released_at[group], record["committed_at"])
            yield record

    expected = msgspec.msgpack.decode(expected_path.read_bytes(), type=check_ledger.Expectation)
    with tempfile.TemporaryDirectory() as directory:
        client.export_results(job_id, ledger=(ledger := Path(directory, "ledger.jsonl")))
        export_s = time.monotonic() - started_at
        violations = Counter(kind for kind, _ in check_ledger.find_record_violations(expected, read_records(ledger)))
    print(f"ledger exported in {export_s:.1f} s; violations: {dict(violations)}", flush=True)
    return {
        "violations": violations,
        "released_at": released_at,
        "commit_counts": commit_counts,
        "ledger_export_s": export_s,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="from prepare")
    parser.add_argument("cluster", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--warm-up", type=float, metavar="SECONDS", help="first run this much work on every slot")
    arguments = parser.parse_args()
    run = {"plan": json.loads((arguments.directory / "plan.json").read_text())}
    with Client(arguments.cluster) as client:
        if arguments.warm_up:
            warm_hosts(client, arguments.warm_up)
        run |= run_job(client, arguments.directory / "job.jsonl.gz")
        (arguments.output / "run.json").write_text(json.dumps(run))
        run |= check_job(client, run["report"]["job_id"], arguments.directory / "expected")
        (arguments.output / "run.json").write_text(json.dumps(run))
    return run["report"]["state"] != "succeeded" or bool(run["violations"])


if __name__ == "__main__":
    sys.exit(main())
