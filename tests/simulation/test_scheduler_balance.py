"""A partition moves only because of a fault, and the owners are balanced again once it has ended."""

from collections import Counter

from tests.simulation.scenarios import finish_job, make_tasks, make_workers, start_cluster


def count_partitions(job):
    return sorted(Counter(owner.scheduler for owner in job.owners).values())


def test_scheduler_that_returns_gets_an_equal_share_and_nothing_else_moves():
    cluster = start_cluster(make_workers(4, slots=4), scheduler_count=4, tick_interval_s=0.25)
    job = cluster.submit_job(make_tasks("a", 8 * 24, sleep_ms=5000), partitions=sorted([*range(8)] * 24))
    cluster.run_for(15)
    assert {owner.epoch for owner in job.owners} == {1}
    cluster.kill_node("scheduler-0")
    cluster.run_for(3)
    assert count_partitions(job) == [2, 3, 3]
    cluster.start_node("scheduler-0")

    cluster.run_until(lambda: count_partitions(job) == [2, 2, 2, 2], timeout_s=50)
    finish_job(cluster, job)
    assert sum(owner.epoch - 1 for owner in job.owners) == 4
