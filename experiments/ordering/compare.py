"""Compare launch orders over two nights in simulated time: python -m experiments.ordering.compare CASE --variant NAME.

The real scheduler and worker state machines run without the simulator's checks. journal/launch-order.md has results.
"""

import argparse
import logging
from contextlib import nullcontext
from copy import copy
from unittest.mock import patch

from experiments.slots.simulate import build_case, sort_tasks
from experiments.slots.unchecked import disable_checks
from forerun.partition.launch.ranking import Ranking
from tests.simulation.jobs import Task
from tests.simulation.scenarios import start_cluster, sum_counter
from tests.simulation.test_time_left import measure_errors
from tests.simulation.worker import WorkerOptions


def fix_attribute(name, value, owner=Ranking):
    return patch.object(owner, name, property(lambda _: value, lambda *_: None), create=True)


VARIANTS = {
    "shipped": nullcontext(),
    "no-stagger": fix_attribute("_is_staggered", False),
    "no-group-sizes": fix_attribute("_work_levels", None),
    "no-durations": patch.object(Ranking, "apply_costs", lambda _: False),
}


def run_nights(arguments):
    workers = [WorkerOptions(f"host-{index}", *size) for index, size in enumerate(build_case(arguments).workers)]
    cluster = start_cluster(workers, scheduler_count=arguments.schedulers, step_delay_s=0.002)
    for night in range(arguments.nights):
        options = copy(arguments)
        options.seed += night
        tasks = sort_tasks(build_case(options).night)
        job = cluster.submit_job(
            tasks, partition_count=arguments.schedulers, audit_failure_rate=0.005, injection_seed=options.seed
        )
        errors = measure_errors(cluster, job)
        worst = {
            label: round(max((error for error, is_uncertain in errors if is_uncertain == index), key=abs, default=0), 2)
            for index, label in enumerate(["certain", "uncertain"])
        }
        print(
            f"{arguments.case} {arguments.variant} night {night + 1} seed {options.seed}:",
            f"{cluster.loop.now - job.record.submitted_at:.1f} s;",
            f"{sum_counter(job, 'attempt_count') / len(tasks) - 1:.1%} extra attempts; errors of the time left {worst}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", help="as for experiments.slots.simulate")
    parser.add_argument("--variant", choices=VARIANTS, default="shipped")
    for name, default in ("samples", 1600), ("workers", 24), ("schedulers", 4), ("nights", 2), ("seed", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    logging.disable()
    with disable_checks(), fix_attribute("ancestors", (), Task), VARIANTS[arguments.variant]:
        run_nights(arguments)


if __name__ == "__main__":
    main()
