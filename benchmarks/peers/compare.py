"""Run one generated job on forerun, Ray and Dask in turn, on the same cores, check each ledger and print a table.

python -m benchmarks.peers.compare night       # CPU-bound tasks with slow audits, on 24 slots
python -m benchmarks.peers.compare lab         # the same night with commands and files
python -m benchmarks.peers.compare panel       # with a gene panel's durations and bytes, on 96 slots
python -m benchmarks.peers.compare mixed       # unequal steps on 26 unequal workers
python -m benchmarks.peers.compare overhead    # empty tasks: verified tasks per second
python -m benchmarks.peers.compare saturated   # few slots for the work, so speculation gains little
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from msgspec import json, structs

from benchmarks.peers.isolation import isolate_command
from benchmarks.peers.run_peer import PeerConfig
from forerun.workloads.check_ledger import (
    Expectation,
    compute_floor_s,
    find_record_violations,
    load_job,
    read_json_lines,
)
from forerun.workloads.generate import Workload
from forerun.workloads.mixed import FLEET

PANEL_WORKER_SLOTS = 16
FORERUN_SYSTEMS = {"forerun": "on", "forerun-off": "off"}  # The value of --speculation.
# Settings for tasks that take time, and for empty ones. journal/peers.md gives the evidence.
WORK_TUNING = {
    "ray-tasks": PeerConfig("ray_driver", "TaskBackend", coordinator_count=2, depth=16),
    "ray-actors": PeerConfig("ray_driver", "ActorBackend", coordinator_count=2, depth=8),
    "dask-tasks": PeerConfig("dask_driver", "TaskBackend", coordinator_count=1, depth=64, tick_ms=50),
    "dask-actors": PeerConfig("dask_driver", "ActorBackend", coordinator_count=3, depth=8),
}
OVERHEAD_TUNING = {
    "ray-tasks": PeerConfig("ray_driver", "TaskBackend", coordinator_count=2, depth=128),
    "ray-actors": PeerConfig("ray_driver", "ActorBackend", coordinator_count=12, depth=256),
    "dask-tasks": PeerConfig("dask_driver", "TaskBackend", coordinator_count=1, depth=1024, tick_ms=100),
    "dask-actors": PeerConfig("dask_driver", "ActorBackend", coordinator_count=12, depth=256),
}
COMMAND_TUNING = {
    "ray-tasks": PeerConfig("ray_driver", "TaskBackend", coordinator_count=1, depth=2),
    "ray-actors": PeerConfig("ray_driver", "ActorBackend", coordinator_count=1, depth=1),
}
FLEET_TUNING = {"ray-actors": PeerConfig("ray_driver", "FleetBackend", coordinator_count=1, depth=100_000)}


@dataclass(frozen=True)
class Case:
    workload: Workload
    worker_count: int  # Worker processes. Each has one slot, except in mixed. In panel, forerun joins them.
    tuning: dict[str, PeerConfig]


CASES = {
    "night": Case(Workload("nightly", 1600), 24, WORK_TUNING),
    "lab": Case(Workload("lab", 160), 24, COMMAND_TUNING),
    "panel": Case(Workload("panel", 400), 96, COMMAND_TUNING),
    "mixed": Case(Workload("mixed", 1600), len(FLEET), FLEET_TUNING),
    "overhead": Case(Workload("nightly", 2000, time_scale=0), 16, OVERHEAD_TUNING),
    "saturated": Case(Workload("nightly", 1700, time_scale=0.004), 8, WORK_TUNING),
}


def build_command(system: str, case: Case, directory: Path, arguments: argparse.Namespace) -> list[str]:
    options = [str(directory / "job.jsonl"), "--workers", str(case.worker_count)]
    options += ["--report", str(directory / "report.json"), "--ledger", str(directory / "ledger.jsonl")]
    if system in FORERUN_SYSTEMS and case.workload.name == "mixed":  # `forerun run` starts only equal workers.
        command = [sys.executable, str(Path(__file__).parent.with_name("run.py")), "mixed"]
        values = {"samples": case.workload.samples, "seed": case.workload.seed, "schedulers": arguments.schedulers}
        values |= {"json": directory / "report.json", "ledger": directory / "ledger.jsonl"}
        values |= {"work": arguments.work, "speculation": FORERUN_SYSTEMS[system]}
        return command + [f"--{name}={value}" for name, value in values.items() if value is not None]
    if system in FORERUN_SYSTEMS:
        slots = min(PANEL_WORKER_SLOTS, case.worker_count // 2) if case.workload.name == "panel" else 1
        options += [
            "--workers",
            str(case.worker_count // slots),
            "--slots",
            str(slots),
            "--speculation",
            FORERUN_SYSTEMS[system],
        ]
        if arguments.schedulers:
            options += ["--schedulers", str(arguments.schedulers)]
        return [str(Path(sys.executable).with_name("forerun")), "run", *options]
    config = json.encode(structs.asdict(case.tuning[system]) | arguments.tuning).decode()
    return isolate_command([sys.executable, "-m", "benchmarks.peers.run_peer", "--config", config, *options])


def run_system(command: list[str], directory: Path, expected: Expectation, timeout_s: int) -> dict[str, Any] | None:
    """Return the run's report, or None if it failed or its ledger has a violation."""
    timed_command = ["timeout", "--foreground", "--kill-after=20", str(timeout_s), *command]
    process = subprocess.run(timed_command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if process.returncode:
        print(f"{process.stdout[-4000:]}\nexit status {process.returncode}")
        return None
    if violation := next(find_record_violations(expected, read_json_lines(directory / "ledger.jsonl")), None):
        print(f"ledger violation: {violation}")
        return None
    report = json.decode((directory / "report.json").read_bytes())
    return report.get("report", report) | {"total_s": report["submit_s"] + report["makespan_s"]}


def print_table(reports: dict[str, list[Any]]) -> None:
    """Print medians. The ratio is to the first system without a failed run."""
    print(f"{'system':12}{'total_s':>9}{'range':>16}{'tasks/s':>9}{'executions':>12}{'failed_audits':>15}{'ratio':>8}")
    reference_s = None
    for system, runs in reports.items():
        if None in runs:
            print(f"{system:12} FAILED in {runs.count(None)} of {len(runs)} runs")
            continue
        times = [run["total_s"] for run in runs]
        total_s, execution_count, failure_count = (
            statistics.median(run[field] for run in runs)
            for field in ("total_s", "execution_count", "audit_failure_count")
        )
        reference_s = reference_s or total_s
        print(
            f"{system:12}{total_s:9.2f}{f'{min(times):.2f}-{max(times):.2f}':>16}"
            f"{runs[0]['task_count'] / total_s:9,.0f}{execution_count:12,.0f}{failure_count:15,.0f}"
            f"{total_s / reference_s:7.2f}x"
        )


def parse_arguments() -> argparse.Namespace:
    systems = [*FORERUN_SYSTEMS, *WORK_TUNING]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--systems", nargs="+", choices=systems, help="default: all that the case has")
    parser.add_argument("--repeats", type=int, default=1, help="rounds over all systems, each with the next seed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--samples", type=int, help="replaces the case's sample count")
    parser.add_argument(
        "--work", choices=["cpu", "sleep"], help="sleep needs fewer cores than workers; commands always sleep"
    )
    parser.add_argument("--workers", type=int, help="replaces the case's count of one-slot workers")
    parser.add_argument("--schedulers", type=int, help="forerun's scheduler count; default: its own choice")
    parser.add_argument("--timeout", type=int, default=600, help="seconds for one run; default 600")
    parser.add_argument("--tuning", type=json.decode, default={}, help='replaces PeerConfig fields: {"depth": 8}')
    arguments = parser.parse_args()
    for name, minimum in ("workers", 2), ("samples", 1), ("repeats", 1):
        if (value := getattr(arguments, name)) is not None and value < minimum:
            parser.error(f"--{name} must be at least {minimum}; found {value}")
    available = [*FORERUN_SYSTEMS, *CASES[arguments.case].tuning]
    arguments.systems = arguments.systems or available
    if not set(arguments.systems) <= set(available):
        parser.error(f"--systems for {arguments.case} must be among {available}; found {arguments.systems}")
    if arguments.case in ("lab", "panel") and arguments.work == "cpu":
        parser.error(f"the commands of {arguments.case} sleep, so --work cpu does not apply")
    arguments.work = arguments.work or ("sleep" if arguments.case in ("lab", "panel", "mixed") else "cpu")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    case = CASES[arguments.case]
    case = replace(case, worker_count=arguments.workers or case.worker_count)
    workload = replace(case.workload, samples=arguments.samples or case.workload.samples, work=arguments.work)
    reports: dict[str, list[Any]] = {system: [] for system in arguments.systems}
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        for seed in range(arguments.seed, arguments.seed + arguments.repeats):
            case = replace(case, workload=replace(workload, seed=seed))
            case.workload.write_job_file(directory / "job.jsonl")
            tasks = load_job(directory / "job.jsonl")
            expected = Expectation.compute(tasks)
            for system, runs in reports.items():
                command = build_command(system, case, directory, arguments)
                report = run_system(command, directory, expected, arguments.timeout)
                runs.append(report)
                print(f"seed {seed} {system}:", f"{report['total_s']:.2f} s" if report else "failed", flush=True)
    slot_count = sum(size.slots for size in FLEET) if arguments.case == "mixed" else case.worker_count
    print(
        f"\n{arguments.case}: {len(tasks):,} tasks, {slot_count} slots, "
        f"{len(os.sched_getaffinity(0))} cores, floor {compute_floor_s(tasks, slot_count):.1f} s"
    )
    print_table(reports)
    return int(any(None in runs for runs in reports.values()))


if __name__ == "__main__":
    sys.exit(main())
