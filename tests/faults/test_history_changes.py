"""The stores continue from an older or another history while the schedulers, workers and clients keep running."""

import shutil

import pytest

from forerun.errors import InvalidInputError
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, release_executions
from tests.harness.faulty_store import build_faulty_module
from tests.harness.support import wait_until

TASK_COUNT = 4
EXPECTED_OUTPUTS = {f"task-{index}": f"{index}\n" for index in range(TASK_COUNT)}


def submit_blocked_job(cluster):
    """Return the job and its executions, which all wait at the barrier."""
    tasks = [create_command(f"task-{index}", BARRIER, f"echo {index} > output") for index in range(TASK_COUNT)]
    job = SubmittedJob(cluster, tasks)
    return job, job.wait_for_blocked_executions(2 * TASK_COUNT)


def copy_store_disks(cluster):
    images = {name: cluster.copy_disk(name) for name in cluster.stores}
    for image in images.values():
        shutil.rmtree(image / "etcd")
    return images


def replace_store_disks(cluster, images):
    with cluster.keep_killed(*cluster.stores):
        for name in cluster.stores:
            cluster.replace_disk(name, images.get(name))


def commit_task(job, task_id):
    def is_committed():
        release_executions(each for each in job.list_blocked_executions() if each.task_id == task_id)
        return task_id in job.read_outputs()

    wait_until(is_committed)


def test_job_whose_end_was_lost_runs_again_after_recover(open_cluster):
    with open_cluster(worker_count=2) as cluster:
        job, _ = submit_blocked_job(cluster)
        images = copy_store_disks(cluster)
        job.run_to_end()
        replace_store_disks(cluster, {"store-2": images["store-2"]})
        wait_until(lambda: all("hold no records" in store.detail for store in cluster.get_status().stores))
        job.run_command("recover")
        job.run_to_end()
        assert job.read_outputs() == EXPECTED_OUTPUTS


def test_workers_accept_an_epoch_that_a_lost_history_had_passed(open_cluster):
    with open_cluster(scheduler_count=1, worker_count=2) as cluster:
        job, _ = submit_blocked_job(cluster)
        images = copy_store_disks(cluster)
        for epoch in (2, 3):
            with cluster.keep_killed("scheduler-0"):
                pass
            wait_until(lambda epoch=epoch: cluster.count_messages("scheduler-0", f"in epoch {epoch}"))
        commit_task(job, "task-0")
        with cluster.keep_killed("scheduler-0"):
            replace_store_disks(cluster, images)
        cluster.wait_until_ready()
        job.run_to_end()
        assert job.read_outputs() == EXPECTED_OUTPUTS


def test_workers_accept_a_generation_with_a_slow_clock_after_a_lost_one(open_cluster):
    with open_cluster(scheduler_count=1, worker_count=2) as cluster:
        job, _ = submit_blocked_job(cluster)
        images = copy_store_disks(cluster)
        with cluster.keep_killed(*cluster.stores):
            pass
        cluster.wait_until_ready()
        commit_task(job, "task-0")
        for name in cluster.stores:
            cluster.launch_options[name].module = build_faulty_module("set_clock_back")
        replace_store_disks(cluster, images)
        cluster.wait_until_ready()
        job.run_to_end()
        assert job.read_outputs() == EXPECTED_OUTPUTS


def test_client_that_follows_a_job_fails_instead_of_skipping_results_of_the_new_history(open_cluster):
    with open_cluster(worker_count=2) as cluster:
        job, _ = submit_blocked_job(cluster)
        images = copy_store_disks(cluster)
        results = cluster.observer.iterate_results(job.id)
        for task_id in ("task-0", "task-1", "task-2"):
            commit_task(job, task_id)
            assert next(results).id == task_id
        assert cluster.observer.explain_task(job.id, "task-2").task.state == "committed"
        with cluster.keep_killed(*cluster.schedulers):
            replace_store_disks(cluster, images)
        cluster.wait_until_ready()
        commit_task(job, "task-3")
        job.run_to_end()
        with pytest.raises(InvalidInputError, match="read its results again"):
            list(results)
        assert cluster.observer.explain_task(job.id, "task-3").task.state == "committed"
        assert job.read_outputs() == EXPECTED_OUTPUTS


def test_cold_start_of_the_stores_repeats_no_execution(open_cluster):
    with open_cluster(worker_count=2) as cluster:
        job, executions = submit_blocked_job(cluster)
        with cluster.keep_killed(*cluster.stores):
            release_executions(each for each in executions if each.task_id == "task-0")
        cluster.wait_until_ready()
        job.wait_for_commits(1)
        job.run_to_end(executions=executions)
        assert job.read_outputs() == EXPECTED_OUTPUTS
