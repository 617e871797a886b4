"""Removes every worker at a random time of each seed, and requires that a job which cannot end then reports demand.

python -m experiments.open_nights.simulate FIRST_SEED --count N
"""

from random import Random

from forerun.scheduler.introspection import describe_waiting_work
from tests.simulation import __main__ as runner
from tests.simulation import seeds
from tests.simulation.violations import require

DEMAND_TIMEOUT_S = 300


def run_without_workers(cluster, rng, _turnover_rng, submit_jobs):
    def has_demand():
        return any(describe_waiting_work(each.core).executions for each in cluster.list_schedulers())

    def list_running_jobs():
        return [job for job in cluster.sink.jobs.values() if job.is_running]

    random = Random(rng.random())
    submit_jobs(cluster, rng, False, 0.3)
    for _ in range(3):
        cluster.run_for(random.choice([0.01, 0.03, 0.1, 0.3, 1]) * random.random())
        for name in cluster.worker_options:
            cluster.kill_node(name)
        cluster.run_for(3)
        deadline = cluster.loop.now + DEMAND_TIMEOUT_S
        while (jobs := list_running_jobs()) and not has_demand():
            require(cluster.loop.now < deadline, "no demand", "{}", cluster._describe_stall(jobs))
            cluster.run_for(1)
        cluster.counts["faults"] += 1
        cluster.counts["runs with demand"] += bool(jobs)
        for name, options in cluster.worker_options.items():
            cluster.worker_options[name] = seeds.replace(options, corrupt_rate=0)
            cluster.start_node(name)
    return True


if __name__ == "__main__":
    seeds._run_with_faults = run_without_workers
    runner.main()
