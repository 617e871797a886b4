"""A new owner loads a finished append only when another partition needs it."""

import pytest

from forerun.scheduler.metrics import collect_samples
from tests.simulation.jobs import BLOB_BYTES, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    drain_all,
    finish_job,
    make_tasks,
    make_workers,
    start_cluster,
    wait_for_commit,
    wait_for_dispatch,
)
from tests.simulation.test_open_jobs import append_remaining
from tests.simulation.test_resources import watch_usage

SAMPLE_COUNT = 10


def submit_samples(cluster, last_lines, sleep_ms=10, **options):
    """Return a job whose samples have committed, each as one append. last_lines are its next append."""
    samples = make_tasks("sample", SAMPLE_COUNT, ["reference"], sleep_ms=sleep_ms, output_bytes=BLOB_BYTES, keep=True)
    lines = [make_synthetic("reference"), *samples, *last_lines]
    job = cluster.submit_job(lines, append_starts=list(range(1, SAMPLE_COUNT + 2)), **options)
    for _ in samples:
        cluster.sink.append_tasks(job)
    cluster.run_until(lambda: all(each.settled for each in job.summaries), timeout_s=1000)
    return job


def replace_schedulers(cluster):
    for scheduler in cluster.list_schedulers():
        cluster.restart_node(scheduler.name)
    cluster.run_for(3)


def list_loaded(cluster):
    return sorted(key.partition for each in cluster.list_schedulers() for key in each.core.partitions.active)


def test_takeover_loads_only_the_appends_that_a_later_one_reads():
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    job = submit_samples(cluster, [make_synthetic("cohort", ["sample-3", "sample-7"])])

    replace_schedulers(cluster)
    assert list_loaded(cluster) == [0] and all(each.epoch > 1 for each in job.owners)
    cluster.sink.append_tasks(job)
    wait_for_commit(cluster, job["cohort"])

    assert list_loaded(cluster) == [0, 4, 8, SAMPLE_COUNT + 1]
    cluster.sink.close_job(job)
    finish_job(cluster, job)
    assert set(count_attempts(job).values()) == {1}


def test_metrics_count_the_tasks_of_finished_appends():
    def count_committed():
        samples = [sample for each in cluster.list_schedulers() for sample in collect_samples(each.core)]
        return sum(each.value for each in samples if each.name == "tasks" and each.labels["state"] == "committed")

    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    submit_samples(cluster, [make_synthetic("late")])
    cluster.run_for(11)
    assert count_committed() == SAMPLE_COUNT + 1

    replace_schedulers(cluster)

    assert list_loaded(cluster) == [0] and count_committed() == SAMPLE_COUNT + 1


def test_finished_appends_leave_nothing_on_workers_and_delay_no_drain():
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    submit_samples(cluster, [make_synthetic("late")], sleep_ms=5000)
    assert any(worker.executor.holds for worker in cluster.list_workers())

    replace_schedulers(cluster)

    for worker in cluster.list_workers():
        assert not worker.executor.holds and {key.partition for key in worker.slots.list_partition_keys()} <= {0}
    started_at = cluster.loop.now
    drain_all(cluster)
    assert cluster.loop.now < started_at + 5


def test_worker_that_was_cut_off_drops_a_dormant_partition():
    cluster = start_cluster(make_workers(3, slots=1), scheduler_count=1, tick_interval_s=0.1)
    job = submit_samples(cluster, [make_synthetic("late", sleep_ms=1000)])
    cluster.sink.append_tasks(job)
    name, _ = wait_for_dispatch(cluster, job["late"])
    (worker,) = [each for each in cluster.list_workers() if each.name == name]
    key = job.record.key, job["late"].partition
    cluster.isolate_nodes([name], 60)
    wait_for_commit(cluster, job["late"])
    replace_schedulers(cluster)
    assert key in worker.slots.list_partition_keys()

    cluster.run_for(90)

    assert key not in worker.slots.list_partition_keys()


def test_limits_admit_an_append_beside_dormant_partitions():
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    job = submit_samples(cluster, make_tasks("late", 6, sleep_ms=1000, resources={"key": 1}), limits={"key": 2})
    peaks = watch_usage(cluster, job)
    replace_schedulers(cluster)

    append_remaining(cluster, job)

    finish_job(cluster, job)
    assert peaks["key"] == 2


def test_append_gets_the_whole_share_of_a_job_with_dormant_partitions():
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    job = submit_samples(cluster, make_tasks("late", 100, sleep_ms=1000))
    replace_schedulers(cluster)

    cluster.sink.append_tasks(job)
    cluster.run_for(2)

    assert sum(each.core.tables.progress.total_share for each in cluster.list_schedulers()) == pytest.approx(1, 0.01)
