"""A job's limits hold across appends."""

from tests.simulation.scenarios import finish_job, make_tasks, make_workers, start_cluster
from tests.simulation.test_open_jobs import append_remaining
from tests.simulation.test_resources import watch_usage


def submit_licensed_tasks(cluster, task_count, append_starts):
    lines = make_tasks("licensed", task_count, sleep_ms=3000, resources={"licence": 1})
    return cluster.submit_job(lines, append_starts=append_starts, limits={"licence": 2})


def test_idle_scheduler_is_offered_no_partition_of_a_job_with_limits():
    cluster = start_cluster(make_workers(2), scheduler_count=2, tick_interval_s=0.1)
    job = submit_licensed_tasks(cluster, 16, [8])
    append_remaining(cluster, job)

    finish_job(cluster, job)

    assert [each.epoch for each in job.owners] == [1, 1]


def test_first_partition_counts_the_units_of_an_append_that_is_being_adopted():
    cluster = start_cluster(make_workers(2), scheduler_count=1, tick_interval_s=0.1)
    job = submit_licensed_tasks(cluster, 12, [6])
    peaks = watch_usage(cluster, job)
    cluster.run_for(1)
    append_remaining(cluster, job)
    cluster.run_until(lambda: any(task.attempts for task in job.tasks[6:]))
    cluster.run_for(1)

    (scheduler,) = cluster.list_schedulers()
    scheduler.core.abandon_partition(max(scheduler.core.partitions.claims.values(), key=lambda each: each.partition))

    finish_job(cluster, job)
    assert job.owners[1].epoch > 1 and peaks["licence"] == 2
