"""The estimated time left is compared with the simulated time that the job then takes."""

import pytest

from forerun.client.status.eta import estimate_time_left
from forerun.messages.status import GetStatus
from forerun.scheduler.introspection import build_status
from tests.simulation.jobs import make_synthetic
from tests.simulation.nights import make_night
from tests.simulation.scenarios import finish_job, make_workers, start_cluster


def read_time_left(cluster, job):
    statuses = [build_status(each.core, GetStatus(include_forecasts=True)) for each in cluster.list_schedulers()]
    return estimate_time_left(job.record, job.summaries, statuses)


def measure_errors(cluster, job):
    """Return (error as a share of the makespan, is_uncertain) for each second from 20% of the makespan on."""
    estimates, started_at = [], job.record.submitted_at
    while not cluster.loop.run_until(lambda: not job.is_running, 1):
        estimates.append((cluster.loop.now - started_at, *read_time_left(cluster, job)))
    makespan_s = cluster.loop.now - started_at
    return [
        ((elapsed_s + remaining_s) / makespan_s - 1, is_uncertain)
        for elapsed_s, remaining_s, is_uncertain in estimates
        if elapsed_s >= 0.2 * makespan_s
    ]


@pytest.fixture
def cluster():
    return start_cluster(make_workers(6, slots=1), scheduler_count=2, tick_interval_s=0.05)


def test_first_night_is_uncertain_until_every_step_has_run(cluster):
    errors = measure_errors(cluster, cluster.submit_job(make_night(80), partition_count=2))
    assert errors[0][1] and not errors[-1][1]
    assert max(abs(error) for error, is_uncertain in errors if not is_uncertain) < 0.3


def test_estimate_is_never_certain_before_the_last_step_has_an_output(cluster):
    job = cluster.submit_job(make_night(20), partition_count=2)
    reports, marks = [task for task in job.tasks if task.id.endswith("/report")], set()

    def has_report_output():
        return any(attempt.primary_digests for task in reports for attempt in task.attempts)

    while not cluster.loop.run_until(has_report_output, 0.1):
        remaining_s, is_uncertain = read_time_left(cluster, job)
        marks.add(None if remaining_s is None else is_uncertain)

    assert marks == {None, True}


@pytest.mark.parametrize("change", ["samples", "workers", "outage"])
def test_earlier_night_gives_the_time_left(cluster, change):
    finish_job(cluster, cluster.submit_job(make_night(80), partition_count=2))
    job = cluster.submit_job(make_night(160 if change == "samples" else 80, seed=1), partition_count=2)
    for name in list(cluster.worker_options)[3:] if change == "workers" else ():
        cluster.kill_node(name)
    if change == "outage":
        cluster.run_for(5)
        cluster.isolate_nodes(list(cluster.worker_options), 8)
        cluster.run_for(8)

    errors = measure_errors(cluster, job)

    assert not any(is_uncertain for _, is_uncertain in errors)
    assert max(abs(error) for error, _ in errors) < 0.15


@pytest.mark.parametrize("speculation", [True, False])
def test_time_left_follows_a_chain_that_leaves_slots_idle(cluster, speculation):
    lines = [
        make_synthetic(f"a{index}", [f"a{index - 1}"][:index], sleep_ms=4000, audit_delay_ms=2000) for index in range(5)
    ]
    finish_job(cluster, cluster.submit_job(lines))
    errors = measure_errors(cluster, cluster.submit_job(lines, speculation=speculation))
    assert max(abs(error) for error, _ in errors) < 0.15


def test_overdue_task_makes_the_time_left_long_and_uncertain(cluster):
    sleeps_ms = {"a": 500, "b": 60_000}
    job = cluster.submit_job([make_synthetic(f"{name}/qc", [], each, group=name) for name, each in sleeps_ms.items()])
    cluster.run_for(10)
    assert read_time_left(cluster, job) == (pytest.approx(9.5, abs=1), True)


def test_repeated_audit_failures_make_the_time_left_long_and_uncertain(cluster):
    lines = [make_synthetic(f"{name}/qc", [], 1000, group=name) for name in "ab"]
    job = cluster.submit_job([lines[0], lines[1] | {"corrupt_attempts": 60}])
    assert cluster.loop.run_until(lambda: any(len(task.attempts) > 10 for task in job.tasks), 600)
    remaining_s, is_uncertain = read_time_left(cluster, job)
    assert remaining_s > 7 and is_uncertain


def test_time_left_is_unknown_before_the_first_output(cluster):
    job = cluster.submit_job([make_synthetic("a", sleep_ms=9000)])
    cluster.run_for(5)
    assert read_time_left(cluster, job) == (None, False)


@pytest.mark.parametrize("size", [{"cpus": 2}, {"memory_mb": 1 << 30}])
def test_time_left_is_unknown_while_a_task_fits_no_worker(cluster, size):
    job = cluster.submit_job([make_synthetic("small", sleep_ms=100), make_synthetic("large") | size])
    cluster.run_for(5)
    assert job.summaries[0].committed_count == 1
    assert read_time_left(cluster, job) == (None, False)
