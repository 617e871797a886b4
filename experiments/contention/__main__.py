"""Simulated runs that are dense in preemptions, pending attempts, checkpoints and full disks.

python -m experiments.contention FIRST_SEED [--count N] [--trace]. See journal/promise-check-scheduler.md.
"""

from itertools import product
from math import inf
from random import Random

from forerun.placement.waiting import NEW
from tests.simulation import __main__ as runner
from tests.simulation import internals
from tests.simulation.cluster import Cluster, ClusterOptions
from tests.simulation.faults import RandomFaults, find_largest_pair
from tests.simulation.jobs import BLOB_BYTES, Behavior, Job, Program, make_command
from tests.simulation.violations import require
from tests.simulation.worker import WorkerOptions

MAX_DURATION_S = 20
MAX_IDLE_S = 8
MAX_CUT_S = 12
BEHAVIORS = Behavior.SUCCEEDS, Behavior.HANGS_ON_CORRUPT_INPUT, Behavior.CRASHES_ON_CORRUPT_INPUT


def draw_job(rng, max_cpus):
    lines, previous = [], []
    for step in "reference", "align", "call", "report":
        duration_s, behavior = rng.choice([0.01, 1, MAX_DURATION_S]), rng.choice(BEHAVIORS)
        size = {"cpus": rng.choice([1, 1, max_cpus]), "memory_mb": rng.choice([1, 1, 600])}
        task_ids = [f"s{index}/{step}" for index in range(rng.randint(1, 5))]
        for task_id in task_ids:
            program = Program(behavior, duration_s * rng.random(), rng.choice([32, BLOB_BYTES, BLOB_BYTES]))
            audit = {"corrupt_attempts": int(rng.random() < 0.3), "audit_delay_ms": rng.choice([0, 2000, 15_000])}
            inputs = rng.sample(previous, min(len(previous), rng.randint(1, 2)))
            lines.append(make_command(task_id, inputs, program, **size, **audit))
        previous = task_ids
    partitions = rng.choice([None, [index % 2 for index in range(len(lines))]])
    return Job(lines, priority=rng.choice([-1, 0, 1]), partitions=partitions, hub_reach=rng.choice([3, 1000]))


def iterate_wasted_workers(cluster):
    """Yield the workers that run nothing and hold no capacity, although an execution waits that they could run."""
    for scheduler in cluster.list_schedulers():
        tables = scheduler.core.tables
        for key in tables.executions.waiting.list_keys():
            if key.stage == NEW:
                continue  # It waits on purpose while a domain has a backlog of audits.
            if any(attempt.awaits_result(key.role) for attempt in tables.executions.waiting.get_subqueue(key)):
                candidates = tables.selector.find_candidates(
                    key.partition_key, key.size, key.excluded_domain, key.avoided
                )
                for name in [load.worker.name for load in candidates.list_loads()] if candidates else ():
                    slots = cluster.nodes[name].slots
                    if cluster.nodes[name].is_alive and not (slots._running or slots._grants._holds):
                        yield name


def check_idle_workers(cluster, idle_since):
    now = cluster.loop.now
    idle_since = {name: idle_since.get(name, now) for name in iterate_wasted_workers(cluster)}
    require(now - min(idle_since.values(), default=now) < MAX_IDLE_S, "idle worker", "idle since {}", idle_since)
    cluster.loop.call_later(0.37, check_idle_workers, cluster, idle_since)


def replace_owner_without_some_workers(cluster, rng):
    workers = rng.sample(list(cluster.worker_options), rng.randint(1, max(len(cluster.worker_options) - 2, 1)))
    schedulers = rng.choice([cluster.scheduler_names, [rng.choice(cluster.scheduler_names)]])
    cluster.network.cut_links([*product(workers, schedulers), *product(schedulers, workers)], rng.uniform(2, MAX_CUT_S))
    cluster.restart_node(rng.choice(cluster.scheduler_names))


def run_seed(seed, is_tracing=False):
    with internals.reduce_limits(["MAX_DEMAND_COUNT"] * (seed % 3 == 0)):
        return run_cluster(seed, is_tracing)


def run_cluster(seed, is_tracing):
    rng = Random(seed)
    slot_counts, blob_count = rng.choice([[1], [2], [1, 2, 4]]), rng.choice([inf, inf, 3, 8])
    options = ClusterOptions(
        scheduler_count=rng.randint(1, 3),
        workers=tuple(
            WorkerOptions(f"host-{index}", rng.choice(slot_counts), max_blob_count=blob_count)
            for index in range(rng.randint(2, 5))
        ),
        tick_interval_s=0.26,
        checkpoint_capacities=tuple(rng.choices([0, 2 * BLOB_BYTES, 1 << 40], k=3)),
    )
    cluster = Cluster(options, seed, is_tracing)
    cluster.loop.trace_event(options)
    max_cpus = cluster.worker_options[find_largest_pair(cluster.worker_options)[0]].slots
    jobs = [draw_job(rng, max_cpus) for _ in range(rng.randint(1, 3))]
    # A wait by cost can last as long as all the work of a job.
    cluster.longest_execution_s = sum(2 * task.cpus * task.program.duration_s for job in jobs for task in job.tasks)
    interval_s, faults = rng.choice([10, 40]), RandomFaults(cluster)
    for job in jobs:
        cluster.loop.call_later(rng.uniform(0, 5), cluster.sink.submit_job, job)
    if seed % 10 == 0:  # No worker fails, so no attempt may lose its output.
        cluster.counts["faults"] += 4
        for _ in range(4):
            cluster.loop.call_later(
                rng.uniform(0, interval_s), cluster.restart_node, rng.choice(cluster.scheduler_names)
            )
    else:
        faults.schedule_faults(rng.choice([2, 8, 24]), interval_s)
        if rng.random() < 0.5:
            faults.schedule_turnover(rng, interval_s)
    for _ in range(seed % 2 * 8):
        cluster.loop.call_later(rng.uniform(0, 60), replace_owner_without_some_workers, cluster, rng)
        faults.ends_at = max(faults.ends_at, 60 + MAX_CUT_S)
    cluster.run_for(interval_s)
    cluster.run_for(max(faults.ends_at - cluster.loop.now, 0) + 0.001)
    check_idle_workers(cluster, {})
    cluster.wait_for_jobs()
    for job in jobs:
        if job.record.state == "failed":  # Two damaged workers can fail a task.
            cluster.sink.retry_job(job)
    cluster.finish_jobs()
    require(all(job.record.state == "succeeded" for job in jobs), "P5", "{}", [job.get_failures() for job in jobs])
    return cluster


if __name__ == "__main__":
    runner.run_seed = run_seed
    runner.main()
