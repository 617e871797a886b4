"""A worker that computes or reads wrongly is remembered and fails no task, and healthy workers are not blamed."""

import os
import signal

import pytest

from tests.faults.cluster import build_bind_prefix
from tests.faults.jobs import (
    BARRIER,
    BARRIER_WAIT,
    RELEASED_STATUS,
    SubmittedJob,
    create_command,
    list_suspected_workers,
    release_executions,
)
from tests.faults.load import create_task
from tests.harness.support import wait_until

TASK_IDS = [f"task-{index}" for index in range(40)]


def create_in_place_readers(path, task_ids, *statements):
    files = {"reads": {"path": str(path), "in_place": True}}
    return [create_command(task_id, *statements, "cat reads > output", files=files) for task_id in task_ids]


@pytest.mark.usefixtures("require_mount_namespaces")
@pytest.mark.parametrize("damaged_mtime_s", [1, 2])
def test_worker_that_misreads_an_in_place_file_fails_no_task(open_cluster, tmp_path, damaged_mtime_s):
    """Each task has a file of its own, because a worker copies a shared one from other workers."""
    reads, damaged = tmp_path / "reads", tmp_path / "damaged"
    for directory, text, mtime_s in (reads, "ACGT", 1), (damaged, "ACGA", damaged_mtime_s):
        directory.mkdir()
        for name in [*TASK_IDS, "last"]:
            (directory / name).write_text(text)
            os.utime(directory / name, (0, mtime_s))
    with open_cluster(worker_count=3) as cluster:
        (bad_worker,) = cluster.add_workers(1, prefix=build_bind_prefix(damaged, reads))
        cluster.wait_until_ready()
        names = [*TASK_IDS, "last"]
        job = SubmittedJob(cluster, [create_in_place_readers(reads / name, [name], BARRIER)[0] for name in names])

        def list_blocked_executions(*workers):
            return [each for each in job.list_blocked_executions(*workers) if each.task_id != "last"]

        def release_until_committed(report):
            release_executions(list_blocked_executions())
            return report.committed_count >= len(TASK_IDS) or report.failed_count

        # The healthy workers fill up, so bad_worker gets executions however late it has the job's trees.
        job.wait_while_running(
            lambda report: (
                list_blocked_executions(bad_worker)
                or bad_worker in " ".join(list_suspected_workers(cluster) + report.wait_reasons)
            )
        )
        job.wait_while_running(release_until_committed)
        job.wait_for_commits(len(TASK_IDS))
        job.wait_while_running(
            lambda report: bad_worker in " ".join(list_suspected_workers(cluster) + report.wait_reasons)
        )
        job.run_to_end()
        assert set(job.read_outputs().values()) == {"ACGT"}
        assert set(list_suspected_workers(cluster)) <= {bad_worker}


def test_in_place_file_that_changed_for_every_worker_fails_its_tasks_and_blames_none(open_cluster, tmp_path):
    reads = tmp_path / "reads"
    reads.write_text("ACGT")
    with open_cluster() as cluster:
        with cluster.keep_paused(*cluster.workers):
            job = SubmittedJob(cluster, create_in_place_readers(reads, TASK_IDS))
            mtime_ns = reads.stat().st_mtime_ns
            reads.write_text("ACGA")
        report = job.run_to_end("failed")
        assert [str(reads) in failure.message for failure in report.failures] == [True] * len(TASK_IDS)
        assert list_suspected_workers(cluster) == []
        reads.write_text("ACGT")
        os.utime(reads, ns=(0, mtime_ns))
        job.run_command("retry", job.id)
        job.run_to_end()


def get_worker_states(cluster):
    return {worker.name: worker.state for worker in cluster.get_status().workers}


def add_quarantined_worker(cluster):
    (name,) = cluster.add_workers(1, options=["--corrupt-rate", "1"])
    cluster.wait_until_ready()
    SubmittedJob(cluster, [create_task(f"task-{index}", sleep_ms=5) for index in range(400)], "evidence").run_to_end()
    wait_until(lambda: get_worker_states(cluster)[name] == "quarantined")
    return name


def test_quarantine_survives_a_restart_of_the_schedulers_and_the_worker(open_cluster):
    with open_cluster(worker_count=3) as cluster:
        bad_worker = add_quarantined_worker(cluster)
        tasks = [create_task(task_id, sleep_ms=5) for task_id in TASK_IDS]
        SubmittedJob(cluster, tasks, "before").run_to_end()
        cluster.kill_nodes(*cluster.schedulers, bad_worker)
        cluster.start_nodes(*cluster.schedulers, bad_worker)
        cluster.wait_until_ready()
        assert SubmittedJob(cluster, tasks, "after").run_to_end().audit_failure_count == 0
        assert get_worker_states(cluster)[bad_worker] == "quarantined"


def test_correct_tasks_do_not_fail_when_the_probation_of_a_corrupting_worker_expires(open_cluster):
    with open_cluster(scheduler_count=1, worker_count=2) as cluster:
        with cluster.keep_killed("scheduler-0"):
            cluster.launch_options["scheduler-0"].module = ["tests.faults.adjustable_clock"]
        bad_worker = add_quarantined_worker(cluster)
        with cluster.keep_killed("worker-0"):  # Every remaining pair includes bad_worker.
            job = SubmittedJob(cluster, [create_command("task", "printf ACGT > output")])
            for _ in range(3):
                job.check_keeps_running(2)
                cluster.processes["scheduler-0"].send_signal(signal.SIGUSR1)
            job.check_keeps_running(2)
        job.run_to_end()
        assert job.read_outputs() == {"task": "ACGT"}
        assert list_suspected_workers(cluster) == [bad_worker]


def test_nondeterministic_task_blames_no_worker(open_cluster):
    # An execution that SIGUSR2 releases has a unique output.
    statement = f"{BARRIER_WAIT} || (($? == {RELEASED_STATUS})) || head -c 16 /dev/urandom > output"
    with open_cluster() as cluster:
        job = SubmittedJob(cluster, [create_command("task", "printf ACGT > output", statement)])
        released = []
        for _ in range(6):
            executions = job.wait_for_blocked_executions(2, excluded=released)
            release_executions(executions, signal.SIGUSR2)
            released += executions
        job.wait_for_blocked_executions(2, excluded=released)
        assert job.run_to_end().audit_failure_count == 6
        assert job.read_outputs() == {"task": "ACGT"}
        assert list_suspected_workers(cluster) == []
