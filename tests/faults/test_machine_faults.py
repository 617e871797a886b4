"""A machine's fault neither fails a job that other machines can finish, nor stalls one without a diagnosis."""

import re
import signal
from contextlib import suppress

import psutil
import pytest

from tests.faults.cluster import NAMESPACE_PREFIX, SLOT_COUNT
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, list_descendants, release_executions
from tests.faults.load import create_task
from tests.harness.support import read_command_line, wait_until

BLOB_PORT = 7500
MAX_ATTEMPTS = 3  # After errors, as documented.


def test_job_waits_for_large_workers_that_are_away_during_a_scheduler_restart(open_cluster):
    with open_cluster(worker_count=2) as cluster:
        large_workers = cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
        cluster.wait_until_ready()
        job = SubmittedJob(cluster, [create_command("task", BARRIER, "printf ACGT > output", cpus=2 * SLOT_COUNT)])
        job.wait_for_blocked_executions(2)
        with cluster.keep_killed(*large_workers):
            cluster.kill_nodes(*cluster.schedulers)
            cluster.start_nodes(*cluster.schedulers)
            job.check_keeps_running(20)
            job.wait_for_reason("cpus")
        job.run_to_end()
        assert job.read_outputs() == {"task": "ACGT"}


@pytest.mark.parametrize("departure", ["before the error", "during the retry"])
def test_out_of_memory_retry_fits_the_remaining_workers(open_cluster, departure):
    statements = ["((FORERUN_MEMORY_MB > 200)) || kill -KILL $$", BARRIER, "printf ACGT > output"]
    with open_cluster(worker_count=0) as cluster:
        cluster.add_workers(2, options=["--memory-mb", "300"])
        large_workers = cluster.add_workers(2, options=["--memory-mb", "4000"])
        cluster.wait_until_ready()
        if departure == "before the error":
            cluster.signal_nodes(signal.SIGTERM, *large_workers)
            cluster.wait_for_exits(*large_workers)
        job = SubmittedJob(cluster, [create_command("task", *statements, memory_mb=200)])
        if departure == "during the retry":
            assert {execution.worker for execution in job.wait_for_blocked_executions(2)} == set(large_workers)
            cluster.kill_nodes(*large_workers)
        job.run_to_end()
        assert job.read_outputs() == {"task": "ACGT"}


@pytest.mark.parametrize("target", ["script", "worker and descendants"])
def test_sigterm_from_a_batch_system_uses_no_retry(open_cluster, target):
    with open_cluster() as cluster:
        job = SubmittedJob(cluster, [create_command("task", BARRIER, "printf ACGT > output")])
        terminated = []
        for _ in range(MAX_ATTEMPTS + 1):
            execution = job.wait_for_blocked_executions(2, excluded=terminated)[0]
            terminated.append(execution)
            if target == "script":
                terminate_processes([execution.process.parent(), execution.process])
            else:
                terminate_processes(list_descendants(cluster.processes[execution.worker]))
                cluster.processes[execution.worker].terminate()
                wait_until(lambda name=execution.worker: terminate_commands(cluster.processes[name]))
                cluster.wait_for_exits(execution.worker)
                cluster.start_nodes(execution.worker)
            job.check_keeps_running(0.5)
        job.run_to_end()
        assert job.read_outputs() == {"task": "ACGT"}


def test_sigterm_to_every_process_of_forerun_drains_the_worker(open_cluster):
    """They are selected as by `pkill -f forerun`."""
    with open_cluster() as cluster:
        job = SubmittedJob(cluster, [create_command("task", BARRIER, "printf ACGT > output")])
        executions = job.wait_for_blocked_executions(2)
        worker_process = cluster.processes[executions[0].worker]
        descendants = sorted(list_descendants(worker_process), key=lambda each: each.pid)
        matches = [each for each in descendants if "forerun" in str(read_command_line(each))]
        terminate_processes([worker_process, *matches])
        job.check_keeps_running(1)
        assert all(execution.is_running() for execution in executions)
        release_executions(executions)
        cluster.wait_for_exits(executions[0].worker)
        job.run_to_end()
        record = job.read_ledger()["task"]
        assert {record["worker"], record["auditor"]} == {execution.worker for execution in executions}


def terminate_processes(processes):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.terminate()


def terminate_commands(worker_process):
    """Return whether the worker has exited."""
    terminate_processes(list_descendants(worker_process))
    return worker_process.poll() is not None


def test_command_that_always_terminates_itself_fails(open_cluster):
    with open_cluster() as cluster:
        report = SubmittedJob(cluster, [create_command("task", "kill -TERM $$")]).run_to_end("failed")
        assert "SIGTERM" in report.failures[0].message


@pytest.mark.usefixtures("require_mount_namespaces")
def test_output_too_large_for_every_disk_fails_with_a_diagnosis(open_cluster, tmp_path):
    prefix = [*NAMESPACE_PREFIX, 'mount -t tmpfs -o size=16m tmpfs "$0" && exec "$@"', tmp_path / "data"]
    tasks = [
        create_task("synthetic", output_bytes=20 << 20),
        create_command("command", "head -c 20M /dev/zero > output"),
        create_command("small", "printf ACGT > output"),
    ]
    with open_cluster(worker_count=0) as cluster:
        cluster.add_workers(3, slot_count=1, prefix=prefix)
        cluster.wait_until_ready()
        job = SubmittedJob(cluster, tasks)
        failures = job.run_to_end("failed").failures
        assert {failure.id for failure in failures} == {"synthetic", "command"}
        assert all(re.search("disk|space", failure.message) for failure in failures)
        assert job.read_outputs() == {"small": "ACGT"}


def submit_with_unreachable_blob_ports(cluster, unreachable_count):
    """Block the blob port of some of four workers, and submit a job that needs transfers to workers and stores."""
    workers = cluster.add_workers(4, options=["--port", str(BLOB_PORT)])
    cluster.wait_until_ready()
    for name in workers[:unreachable_count]:
        cluster.network.drop_packets(set(cluster.nodes) - {name}, [name], BLOB_PORT)
    parts = [create_command(f"part-{index}", f"printf %20000s {index} > output", publish=True) for index in range(16)]
    join = create_command("join", "cat inputs/*/output | wc -c > output", inputs=[part["id"] for part in parts])
    return SubmittedJob(cluster, [*parts, join])


def test_job_finishes_although_two_blob_ports_are_unreachable(open_cluster):
    with open_cluster(namespaces=True, worker_count=0) as cluster:
        job = submit_with_unreachable_blob_ports(cluster, unreachable_count=2)
        job.run_to_end()
        assert job.read_outputs()["join"] == "320000\n"


def test_status_names_a_worker_if_every_blob_port_is_unreachable(open_cluster):
    with open_cluster(namespaces=True, worker_count=0) as cluster:
        job = submit_with_unreachable_blob_ports(cluster, unreachable_count=4)
        job.wait_for_reason("worker-")
        cluster.network.heal_partitions()
        job.run_to_end()
        assert job.read_outputs()["join"] == "320000\n"
