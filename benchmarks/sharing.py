"""Time nights on unequal or shared clusters. forerun.workloads.sharing describes the cases.

python benchmarks/sharing.py fits-two alone          # a night beside a job that fits two machines, and without it
python benchmarks/sharing.py urgent --repeats 20     # an urgent sample on an idle cluster, then beside a night
python benchmarks/sharing.py small-jobs              # an urgent job of 0.4 s among 1,500 small ones
"""

import argparse
import json
import random
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import run_fleet

from forerun import Client
from forerun.cluster.options import ClusterOptions
from forerun.workloads.generate import Task
from forerun.workloads.sharing import CASES, GB, Case, create_task

SMALL_JOB_COUNT = 1500
WARM_UP_S = 20.0  # Until the night's long tasks occupy most slots.
GUEST_INTERVAL_S = 1.0


def write_job(path: Path, tasks: list[Task], audit_failure_rate: float = 0) -> Path:
    inject = {"audit_failure_rate": audit_failure_rate, "seed": 1}
    lines = [{"job": {"name": path.stem, "format_version": 1, "inject": inject}}, *tasks]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


def time_job(client: Client, path: Path, priority: int = 0) -> float:
    report = client.wait(client.submit(path, priority=priority))
    if report.state != "succeeded":
        sys.exit(f"job {path.stem} is {report.state}")
    return round(report.submit_s + report.makespan_s, 2)


def measure_case(client: Client, case: Case, directory: Path, night_count: int, repeat_count: int) -> str:
    night = write_job(directory / "night.jsonl", case.night, case.audit_failure_rate)
    guest = write_job(directory / "guest.jsonl", case.guest)
    if not case.times_guest:
        if case.guest:
            client.submit(guest, priority=1)
        return f"night_s={time_job(client, night)}"
    idle_s = min(time_job(client, guest) for _ in range(2))
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(client.submit, [night] * night_count))
    time.sleep(WARM_UP_S if night_count == 1 else 0)
    times_s = []
    for _ in range(repeat_count):
        times_s.append(time_job(client, guest, priority=1))
        time.sleep(GUEST_INTERVAL_S)
    if not client.get_status(ended_job_limit=0).jobs:
        sys.exit(f"the other jobs ended before the last of {times_s}; lower --repeats")
    return f"{times_s} idle_s={idle_s} median_s={statistics.median(times_s):.2f} worst_s={max(times_s)}"


def build_small_jobs(_rng: random.Random) -> Case:
    night = [create_task(f"step{index}", [f"step{index - 1}"] if index else [], 0.2) for index in range(10)]
    return Case([(16, 64 * GB)] * 8, 4, night, night[:2], times_guest=True)


def main() -> None:
    builders = CASES | {"small-jobs": build_small_jobs}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=list(builders))
    parser.add_argument("--schedulers", type=int, help="default: the case's")
    parser.add_argument("--repeats", type=int, default=5, help="of an urgent job; default 5")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for name in arguments.cases:
        case = builders[name](random.Random(arguments.seed))
        options = ClusterOptions(schedulers=arguments.schedulers or case.scheduler_count)
        night_count = SMALL_JOB_COUNT if name == "small-jobs" else 1
        with (
            tempfile.TemporaryDirectory(prefix="forerun-benchmark-") as directory,
            run_fleet(None, options, case.workers) as (cluster, _),
            Client(cluster.directory) as client,
        ):
            print(name, measure_case(client, case, Path(directory), night_count, arguments.repeats), flush=True)


if __name__ == "__main__":
    main()
