"""Run a case of benchmarks/sharing.py, `mixed` or `nightly` in simulated time.

python -m experiments.slots.simulate CASE

The real scheduler and worker state machines run without the simulator's checks, and use no CPU time.
"""

import argparse
import logging
import random
from collections import Counter
from graphlib import TopologicalSorter
from unittest.mock import patch

from experiments.slots.unchecked import disable_checks
from forerun.workloads import mixed
from forerun.workloads.generate import Workload
from forerun.workloads.sharing import CASES, Case
from tests.simulation.network import Endpoint
from tests.simulation.scenarios import start_cluster, sum_counter
from tests.simulation.worker import WorkerOptions


def build_case(arguments):
    if arguments.case in CASES:
        return CASES[arguments.case](random.Random(arguments.seed))
    tasks = list(Workload(arguments.case, arguments.samples, seed=arguments.seed).generate_tasks())
    fleet = [(slots, memory_gb << 10) for slots, memory_gb in mixed.FLEET]
    return Case(fleet if arguments.case == "mixed" else [(1, 1000)] * arguments.workers, 4, tasks)


def sort_tasks(tasks):
    by_id = {task["id"]: task | {"synthetic": {"output_bytes": 32} | task["synthetic"]} for task in tasks}
    return [by_id[each] for each in TopologicalSorter({task["id"]: task["inputs"] for task in tasks}).static_order()]


def time_job(cluster, tasks, **options):
    job, started_at = cluster.submit_job(tasks, **options), cluster.loop.now
    cluster.run_until(lambda: not job.is_running, 1000)
    return round(cluster.loop.now - started_at, 2)


def run_case(arguments):
    case = build_case(arguments)
    count, guest = arguments.schedulers or case.scheduler_count, sort_tasks(case.guest)
    workers = [WorkerOptions(f"host-{index}", *size) for index, size in enumerate(case.workers)]
    cluster = start_cluster(workers, scheduler_count=count, step_delay_s=0.002)
    if case.times_guest:
        print("idle:", time_job(cluster, guest))
    elif guest:
        cluster.submit_job(guest, priority=1)
    failure_rate = 0 if arguments.case in CASES else 0.005
    night = cluster.submit_job(
        sort_tasks(case.night), partition_count=count, audit_failure_rate=failure_rate, injection_seed=arguments.seed
    )
    if case.times_guest:
        cluster.run_for(20)
        return [cluster.run_for(1) or time_job(cluster, guest, priority=1) for _ in range(arguments.repeats)]
    busy_counts = []
    while night.is_running:
        cluster.run_for(0.1)
        busy_counts.append(sum(each.hello.slots - each.slots._free_slots for each in cluster.list_workers()))
    timeline = [round(sum(busy_counts[start : start + 30]) / 30) for start in range(0, len(busy_counts), 30)]
    extra_share = sum_counter(night, "attempt_count") / len(night.tasks) - 1
    return f"{len(busy_counts) / 10} s; {extra_share:.1%} extra attempts; busy slots {timeline}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=[*CASES, "mixed", "nightly"])
    parser.add_argument("--samples", type=int, default=1600)
    parser.add_argument("--workers", type=int, default=24, help="for nightly")
    parser.add_argument("--schedulers", type=int)
    parser.add_argument("--repeats", type=int, default=10)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    logging.disable()
    counts, send_frame = Counter(), Endpoint.send_frame

    def count_frame(endpoint, messages):
        counts.update(["frames", *(type(message).__name__ for message in messages)])
        counts["returned"] += sum(len(getattr(message, "returned", ())) for message in messages)
        return send_frame(endpoint, messages)

    with disable_checks(), patch.object(Endpoint, "send_frame", count_frame):
        outcome = run_case(arguments)
    print(arguments.case, outcome, {name: counts[name] for name in ("frames", "Dispatch", "Demands", "returned")})


if __name__ == "__main__":
    main()
