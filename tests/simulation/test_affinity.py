"""Placement of executions with small inputs."""

from forerun.messages.worker import AUDIT, PRIMARY
from tests.simulation.jobs import make_synthetic
from tests.simulation.scenarios import finish_job, make_workers, start_cluster


def get_workers(task):
    return frozenset(task.attempts[-1].executions[role].worker.name for role in (PRIMARY, AUDIT))


def test_chains_stay_on_their_workers_and_keep_the_slots_busy():
    cluster = start_cluster(make_workers(8, slots=1), scheduler_count=1)
    lines = [
        make_synthetic(f"{chain}-{step}", [f"{chain}-{step - 1}"] * bool(step), sleep_ms=50, output_bytes=16384)
        for chain in range(100)
        for step in range(6)
    ]
    job = cluster.submit_job(lines, partition_count=1)

    assert finish_job(cluster, job) < 1.3 * (2 * 600 * 0.05 / 8)
    moved = [task for task in job.tasks if task.inputs and get_workers(task) != get_workers(task.inputs[0])]
    assert len(moved) < 150
    assert len(set(map(get_workers, job.tasks))) > 8
