"""Interrupt a night of tasks from seconds to an hour, in simulated time: python -m experiments.interruptions.simulate.

Prints each fault's makespan, and how many executions older than 5 s were stopped although their role had no result.
"""

import argparse
import logging
from random import Random

from tests.simulation.jobs import BLOB_BYTES, make_synthetic
from tests.simulation.scenarios import make_workers, start_cluster
from tests.simulation.test_adoption import cut_workers


def restart_schedulers(cluster, outage_s):
    """The workers reconnect over outage_s."""
    for scheduler in cluster.scheduler_names:
        for index, name in enumerate(cluster.worker_options):
            cut_workers(cluster, scheduler, [name], outage_s * index / len(cluster.worker_options))
        cluster.restart_node(scheduler)


def leave_two_workers(cluster, outage_s):
    cut_workers(cluster, "scheduler-1", list(cluster.worker_options)[2:], outage_s)
    cluster.kill_node("scheduler-0")


FAULTS = {
    "none": lambda *_: None,
    "restart-schedulers": restart_schedulers,
    "leave-two-workers": leave_two_workers,
    "isolate-half": lambda cluster, outage_s: cluster.isolate_nodes(list(cluster.worker_options)[::2], outage_s),
    "isolate-all": lambda cluster, outage_s: cluster.isolate_nodes(list(cluster.worker_options), outage_s),
}


def make_night(sample_count, longest_s):
    rng, lines = Random(0), []
    for index in range(sample_count):
        inputs, durations_s = [], {"trim": rng.uniform(1, 9), "align": longest_s ** rng.uniform(0.5, 1), "report": 2}
        for step, duration_s in durations_s.items():
            fields = {"group": f"s{index}", "audit_delay_ms": rng.uniform(30, 170) * longest_s}
            lines.append(make_synthetic(f"s{index}/{step}", inputs, 1000 * duration_s, 0, BLOB_BYTES, **fields))
            inputs = [lines[-1]["id"]]
    return lines


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=FAULTS)
    for name, default in ("workers", 600), ("longest-s", 3600), ("fault-at-s", 300), ("outage-s", 300):
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    logging.disable()
    workers = make_workers(arguments.workers, slots=1)
    cluster = start_cluster(workers, scheduler_count=2, tick_interval_s=0.25, step_delay_s=0.05)
    job = cluster.submit_job(make_night(arguments.workers // 2, arguments.longest_s), partition_count=2)
    cluster.run_for(arguments.fault_at_s)
    FAULTS[arguments.fault](cluster, arguments.outage_s)
    cluster.run_until(lambda: not job.is_running, 10 * arguments.longest_s)
    names = "discarded long executions", "preemptions", "recomputations"
    counts = {name: cluster.counts[name] for name in names} | {"extra attempts": len(job.attempts) - len(job.tasks)}
    print(vars(arguments), f"{cluster.loop.now - job.record.submitted_at:.1f} s", counts)


if __name__ == "__main__":
    main()
