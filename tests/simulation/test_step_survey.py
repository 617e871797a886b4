"""The survey of steps that have undecided tasks."""

import pytest

from tests.simulation.jobs import Behavior, Program, make_command
from tests.simulation.scenarios import finish_job, make_workers, start_cluster, wait_for_commit


def test_failure_does_not_wait_for_many_other_undecided_steps():
    lines = [make_command("slow", [], Program(duration_s=20)), make_command("delay", [], Program(duration_s=2))]
    for step in (f"step{index}" for index in range(66)):
        lines += [
            make_command(f"bad/{step}", [], Program(Behavior.ALWAYS_FAILS), step=step),
            make_command(f"good/{step}", ["slow"], Program(), step=step),
        ]
    lines += [
        make_command("bad/last", ["delay"], Program(Behavior.ALWAYS_FAILS), step="last"),
        make_command("good/last", ["delay"], Program(duration_s=2), step="last"),
    ]
    cluster = start_cluster(tick_interval_s=0.1)
    job = cluster.submit_job(lines)

    wait_for_commit(cluster, job["slow"])

    assert "bad/last" in job.get_failures()
    finish_job(cluster, job, "failed")


@pytest.mark.parametrize(("worker_count", "execution_count"), [(2, 4), (3, 3), (4, 3)])
def test_step_that_never_agrees_is_established_by_two_tasks(worker_count, execution_count):
    lines = [make_command(f"s{index}/qc", [], Program(Behavior.NEVER_AGREES), step="qc") for index in range(50)]
    cluster = start_cluster(make_workers(worker_count), tick_interval_s=0.1)
    job = cluster.submit_job(lines)

    finish_job(cluster, job, "failed")

    messages = list(job.get_failures().values())
    assert len(messages) == 50
    assert sum("never agreed with its audit in 12 attempts" in each for each in messages) == 2
    assert sum("Two other tasks of step 'qc' never agreed" in each for each in messages) == 48
    counts = [sum(len(attempt.executions) for attempt in task.attempts) for task in job.tasks]
    assert sorted(counts)[:48] == [execution_count] * 48


def test_tasks_that_wait_for_a_disagreeing_step_run_again_once_one_agrees():
    lines = [make_command(f"bad{index}/qc", [], Program(Behavior.NEVER_AGREES), step="qc") for index in range(2)]
    lines += [
        make_command(f"s{index}/qc", [], Program(duration_s=1), step="qc", corrupt_attempts=1) for index in range(5)
    ]
    lines += [
        make_command("delay", [], Program(duration_s=60)),
        make_command("late/qc", ["delay"], Program(), step="qc"),
    ]
    cluster = start_cluster(tick_interval_s=0.1)
    job = cluster.submit_job(lines)

    finish_job(cluster, job, "failed")

    assert job.get_failures().keys() == {"bad0/qc", "bad1/qc"}


@pytest.mark.parametrize("worker_count", [2, 3, 4])
def test_one_corrupt_execution_fails_no_task_of_a_disagreeing_step(worker_count):
    lines = [make_command(f"bad{index}/qc", [], Program(Behavior.NEVER_AGREES), step="qc") for index in range(2)]
    lines.append(make_command("healthy/qc", [], Program(duration_s=1), step="qc", corrupt_attempts=1))
    cluster = start_cluster(make_workers(worker_count), tick_interval_s=0.1)
    job = cluster.submit_job(lines)

    finish_job(cluster, job, "failed")

    assert job.get_failures().keys() == {"bad0/qc", "bad1/qc"}


@pytest.mark.parametrize(("sample_count", "interval_s"), [(10, 0), (24, 2)])
def test_step_that_never_agrees_is_established_by_two_tasks_of_an_open_job(sample_count, interval_s):
    lines = [make_command(f"s{n}/qc", [], Program(Behavior.NEVER_AGREES), step="qc") for n in range(sample_count)]
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    job = cluster.submit_job(lines, append_starts=range(sample_count))
    for _ in lines:
        cluster.sink.append_tasks(job)
        cluster.run_for(interval_s)
    cluster.sink.close_job(job)

    finish_job(cluster, job, "failed")

    assert sorted(len(task.attempts) for task in job.tasks) == [2] * (sample_count - 2) + [12] * 2
