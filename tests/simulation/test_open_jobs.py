"""Scripted appends. test_seeds.py has the random ones."""

from statistics import fmean

import pytest

from tests.simulation.jobs import make_synthetic
from tests.simulation.nights import make_night
from tests.simulation.scenarios import (
    count_attempts,
    finish_job,
    get_owner_name,
    make_tasks,
    make_workers,
    start_cluster,
    wait_for_commit,
    wait_for_output,
)
from tests.simulation.test_status import read_report
from tests.simulation.test_time_left import measure_errors


def append_remaining(cluster, job):
    for _ in job.submissions[job.record.append_count + 1 :]:
        cluster.sink.append_tasks(job)
    cluster.sink.close_job(job)


@pytest.mark.parametrize("killed_owner", [None, "reference", "sample", "report"])
def test_failed_audit_rolls_back_the_descendants_in_later_appends(killed_owner):
    cluster = start_cluster(scheduler_count=3, tick_interval_s=0.1)
    lines = [
        make_synthetic("reference", sleep_ms=2000, corrupt_attempts=1, audit_delay_ms=30_000),
        make_synthetic("sample", ["reference"]),
        make_synthetic("unrelated"),
        make_synthetic("report", ["sample", "unrelated"]),
    ]
    job = cluster.submit_job(lines, append_starts=[1, 3])
    for task_id in "reference", "sample":
        wait_for_output(cluster, job[task_id])
        cluster.sink.append_tasks(job)
    wait_for_output(cluster, job["report"])
    assert cluster.loop.now < 5
    if killed_owner:
        cluster.kill_node(get_owner_name(job, killed_owner))
    cluster.run_until(lambda: len(job["reference"].attempts) == 2)
    cluster.run_for(1)
    assert read_report(cluster, job).unverified_count == 0  # The rollback has not waited for the next output.
    wait_for_commit(cluster, job["report"])

    assert count_attempts(job) == {"reference": 2, "sample": 2, "unrelated": 1, "report": 2}
    assert job.is_running
    append_remaining(cluster, job)
    finish_job(cluster, job)


@pytest.mark.parametrize("appended_count", [1, 200])
def test_append_starts_beside_a_large_backlog(appended_count):
    cluster = start_cluster(make_workers(2, slots=4), scheduler_count=4, tick_interval_s=0.1)
    lines = make_tasks("night", 2000, sleep_ms=100) + make_tasks("late", appended_count, sleep_ms=100)
    job = cluster.submit_job(lines, append_starts=[2000], partitions=[*range(4)] * 500 + [0] * appended_count)
    cluster.run_for(5)
    append_remaining(cluster, job)

    cluster.run_until(lambda: any(task.attempts for task in job.tasks[2000:]), timeout_s=1)
    finish_job(cluster, job)


def test_running_count_adds_up_over_many_appends():
    cluster = start_cluster(make_workers(6, slots=2), scheduler_count=2)
    job = cluster.submit_job(make_tasks("task", 2400, sleep_ms=20), append_starts=list(range(0, 2400, 60)))
    append_remaining(cluster, job)
    cluster.run_for(2)
    counts = []
    for _ in range(10):
        cluster.run_for(0.37)
        counts.append(read_report(cluster, job).running_count)

    assert 4 <= fmean(counts) <= 8  # Audits occupy half of the 12 slots.


def test_time_left_covers_appends_whose_steps_have_not_run():
    cluster = start_cluster(make_workers(6, slots=1), scheduler_count=2, tick_interval_s=0.05)
    lines = make_night(80)
    job = cluster.submit_job(lines, append_starts=list(range(1, len(lines), 40)))
    append_remaining(cluster, job)

    errors = measure_errors(cluster, job)
    assert errors[0][1] and not errors[-1][1]
    assert max(abs(error) for error, _ in errors) < 0.5
