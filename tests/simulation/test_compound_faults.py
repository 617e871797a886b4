"""Faults that meet the response to another fault."""

from dataclasses import replace

import pytest
from msgspec import structs

from forerun.messages.worker import AUDIT, PRIMARY, RECOMPUTE, ErrorKind
from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    finish_job,
    lose_all_blobs,
    make_workers,
    start_cluster,
    wait_for_dispatch,
    wait_for_output,
)
from tests.simulation.trees import EMPTY_VERSION


@pytest.mark.parametrize(
    ("kind", "damaged_count"), [(ErrorKind.TASK_FAILED, 6), (ErrorKind.BAD_IN_PLACE_FILE, 6), (ErrorKind.PERMANENT, 2)]
)
def test_hosts_that_fail_quickly_do_not_use_up_the_retries(kind, damaged_count):
    cluster = start_cluster(make_workers(60, slots=1), tick_interval_s=0.1)
    for worker in cluster.list_workers()[::10][:damaged_count]:
        worker.executor.error_kind, worker.options = kind, replace(worker.options, slowdown=0.001)
    job = cluster.submit_job([make_command(f"a-{n}", [], Program(duration_s=30)) for n in range(300)])
    cluster.run_until(lambda: not job.is_running, timeout_s=2000)
    assert len(job.get_failures()) == 0


def test_job_with_an_empty_mount_starts_while_a_worker_is_paused():
    cluster = start_cluster(tick_interval_s=0.1)
    for worker in cluster.list_workers():
        worker.executor.trees.mount_version = EMPTY_VERSION
    cluster.nodes["worker-0"].pause()
    cluster.submit_job([make_command("a", [], Program())], mounts=["/opt/empty"])
    cluster.wait_for_jobs()


def hang_next_execution(cluster, is_selected):
    """The first worker that starts a selected execution hangs in every execution from then on."""
    hanging = []
    for worker in cluster.list_workers():

        def run_request(request, role, attempt_id, slowdown, name=worker.name, original=worker.executor.run_request):
            if not hanging and is_selected(role):
                hanging.append(name)
            return original(request, role, attempt_id, 1e9 if name in hanging else slowdown)

        worker.executor.run_request = run_request
    return hanging


def test_recomputation_on_a_hanging_worker_is_duplicated():
    cluster = start_cluster(make_workers(6), tick_interval_s=0.1, checkpoint_capacities=(0, 0, 0))
    lines = [
        make_command("lost", [], Program(output_bytes=BLOB_BYTES)),
        make_synthetic("slow", sleep_ms=3000),
        make_synthetic("last", ["lost", "slow"]),
    ]
    cluster.submit_job(lines)
    cluster.run_for(2)
    lose_all_blobs(cluster)
    hanging = hang_next_execution(cluster, lambda role: role == RECOMPUTE)
    cluster.wait_for_jobs()
    assert hanging


def test_duplicate_on_a_hanging_worker_is_duplicated_again():
    cluster = start_cluster(make_workers(6), tick_interval_s=0.1)
    job = cluster.submit_job([make_command("a", [], Program(duration_s=2))])
    worker, _ = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(1)
    hanging = hang_next_execution(cluster, lambda role: True)
    cluster.kill_node(worker)
    cluster.wait_for_jobs()
    assert hanging


@pytest.mark.parametrize("duration_s", [1, 20])
def test_attempt_whose_executions_both_hang_is_duplicated_by_the_durations_of_its_step(duration_s):
    cluster = start_cluster(make_workers(4, slots=1), tick_interval_s=0.25)
    program = Program(duration_s=duration_s)
    cluster.submit_job([make_command("a", [], program, step="s"), make_command("b", ["a"], program, step="s")])
    cluster.run_for(duration_s / 2)
    hanging = [hang_next_execution(cluster, lambda role, hung=hung: role == hung) for hung in (PRIMARY, AUDIT)]
    cluster.run_for(16 * duration_s)
    assert all(hanging) and len(cluster.executions) == 4
    cluster.run_until(lambda: len(cluster.executions) == 5, timeout_s=16 * duration_s + 40)


def test_only_task_of_a_step_is_duplicated_if_both_of_its_executions_hang():
    cluster = start_cluster(make_workers(4, slots=1), tick_interval_s=1)
    hanging = [hang_next_execution(cluster, lambda role, hung=hung: role == hung) for hung in (PRIMARY, AUDIT)]
    job = cluster.submit_job([make_command("index", [], Program(duration_s=1))])

    cluster.run_until(lambda: job["index"].attempts and job["index"].attempts[0].primary_digests, timeout_s=3700)
    assert all(hanging) and len(cluster.executions) == 3


def test_containers_of_a_rebooted_host_stay_one_domain():
    cluster = start_cluster(make_workers(3), tick_interval_s=0.1)

    def boot(name, kernel_id):
        cluster.restart_node(name)
        cluster.nodes[name].hello = structs.replace(cluster.nodes[name].hello, kernel_id=kernel_id)
        cluster.run_for(1)

    boot("worker-0", "boot-1"), boot("worker-1", "boot-1")
    workers = cluster.nodes["scheduler-0"].core.tables.registry.workers
    domain = workers["worker-0"].site.domain  # A primary's result is recorded under it.
    cluster.kill_node("worker-0")
    boot("worker-1", "boot-2")
    assert workers["worker-1"].site.domain == domain


def test_terminations_keep_the_result_of_the_other_execution():
    cluster = start_cluster(make_workers(6), tick_interval_s=0.1)
    job = cluster.submit_job([make_command("a", [], Program(duration_s=20))])
    worker, _ = wait_for_dispatch(cluster, job["a"])
    for each in cluster.list_workers():
        if each.name != worker:
            each.executor.error_kind = ErrorKind.TERMINATED
    cluster.run_for(45)
    for each in cluster.list_workers():
        each.executor.error_kind = None
    finish_job(cluster, job)
    assert count_attempts(job) == {"a": 1}


def test_recomputation_of_a_discarded_output_must_report_the_verified_sizes():
    cluster = start_cluster(tick_interval_s=0.1, checkpoint_capacities=(0, 0, 0))
    chain = [make_command(name, inputs, Program(output_bytes=BLOB_BYTES)) for name, inputs in [("a", []), ("b", ["a"])]]
    job = cluster.submit_job([*chain, make_synthetic("slow", sleep_ms=3000), make_synthetic("last", ["b", "slow"])])
    cluster.run_for(2)
    lose_all_blobs(cluster)
    for worker in cluster.list_workers():
        worker.executor.misreports_files = True
        worker.executor._misreport_files = lambda output: structs.replace(
            output, files=[structs.replace(file, size=1) for file in output.files]
        )
    cluster.run_until(lambda: cluster.counts["revoked attempts"], timeout_s=30)
    for worker in cluster.list_workers():
        worker.executor.misreports_files = False
    finish_job(cluster, job)


def test_adopted_attempt_gets_the_doubled_memory_of_its_primary_again():
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    task = make_command("a", [], Program(Behavior.NEEDS_MORE_MEMORY), memory_mb=100, audit_delay_ms=5000)
    job = cluster.submit_job([task])
    wait_for_output(cluster, job["a"])
    cluster.kill_node("scheduler-0")
    cluster.restart_node(job["a"].attempts[-1].executions[AUDIT].worker.name)
    cluster.start_node("scheduler-0")
    finish_job(cluster, job)
    assert cluster.counts["adopted attempts"] == 1
