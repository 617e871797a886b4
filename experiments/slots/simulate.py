"""Run a case of benchmarks/sharing.py, or a workload of benchmarks/run.py, in simulated time.

python -m experiments.slots.simulate CASE

The real scheduler and worker state machines run without the simulator's checks, and use no CPU time.
"""

import argparse
import logging
import random
from collections import Counter
from graphlib import TopologicalSorter
from statistics import median
from unittest.mock import patch

from experiments.slots.model import compute_floor_s, simulate_job
from experiments.slots.unchecked import disable_checks
from forerun.job.compile.partitioning import choose_partition_count
from forerun.workloads.generate import WORKLOADS, Workload
from forerun.workloads.sharing import CASES, MIXED_FLEET, Case
from tests.simulation.network import Endpoint
from tests.simulation.scenarios import start_cluster, sum_counter
from tests.simulation.worker import WorkerOptions


def build_case(arguments):
    if arguments.case in CASES:
        return CASES[arguments.case](random.Random(arguments.seed))
    with patch("forerun.workloads.lab.convert_to_command", lambda task: task):  # The simulator runs no commands.
        tasks = list(Workload(arguments.case, arguments.samples, seed=arguments.seed).generate_tasks())
    workers = MIXED_FLEET if arguments.case == "mixed" else [(arguments.slots, 1000)] * arguments.workers
    return Case(workers, 4, tasks, audit_failure_rate=0.005)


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
    tasks, failure_rate = sort_tasks(case.night), 0 if arguments.no_failures else case.audit_failure_rate
    partition_count = arguments.partitions or choose_partition_count(len(tasks), count)
    night = cluster.submit_job(
        tasks, partition_count=partition_count, audit_failure_rate=failure_rate, injection_seed=arguments.seed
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
    model_s = median(simulate_job(tasks, case.workers, failure_rate, seed)[0] for seed in range(3))
    times = f"{len(busy_counts) / 10} s; model {model_s:.1f} s; floor {compute_floor_s(tasks, case.workers):.1f} s"
    return f"{times}; {extra_share:.1%} extra attempts; busy slots {timeline}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=[*CASES, *WORKLOADS])
    parser.add_argument("--samples", type=int, default=1600)
    parser.add_argument("--workers", type=int, default=24, help="this and --slots are for equal tasks")
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--partitions", type=int, help="default: as the compiler chooses")
    parser.add_argument("--schedulers", type=int)
    parser.add_argument("--no-failures", action="store_true", help="the model's audits fail for other tasks")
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
