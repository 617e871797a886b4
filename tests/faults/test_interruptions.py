"""An interruption discards no execution on a surviving worker, and no verified output."""

import time
from hashlib import sha256
from signal import SIGINT, SIGKILL, SIGTERM

import pytest

from tests.faults.cluster import SLOT_COUNT
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, release_executions

SAMPLE_COUNT = 4
PADDING_BYTES = 20_000  # Too large to travel inline, so only workers hold an unpublished output.
SHORT_OUTAGE_S = 4
LONG_OUTAGE_S = 16  # Connections time out after 12 s.


def create_step(sample, step, is_blocked, **fields):
    """Return a task that hashes the sample's previous step."""
    inputs = [f"sample-{sample}/step-{step - 1}"] if step else []
    read = f"cat inputs/{inputs[0]}/output" if step else f"printf {sample}"
    write = f"{{ {read} | sha256sum; printf %{PADDING_BYTES}s; }} > output"
    statements = [BARRIER, write] if is_blocked else [write]
    return create_command(f"sample-{sample}/step-{step}", *statements, inputs=inputs, group=str(sample), **fields)


def submit_chains(cluster, step_count=2):
    """Submit a chain for each sample. Return when each first step is logged and each second step is blocked."""
    tasks = [create_step(sample, step, step > 0) for sample in range(SAMPLE_COUNT) for step in range(step_count)]
    job = SubmittedJob(cluster, tasks, partition_count=2)
    job.wait_for_logged_rows(SAMPLE_COUNT)
    return job, job.wait_for_blocked_executions(2 * SAMPLE_COUNT)


def check_outputs(job, step_count=2, sample_count=SAMPLE_COUNT):
    expected = {}
    for sample in range(sample_count):
        text = str(sample)
        for _ in range(step_count):
            text = f"{sha256(text.encode()).hexdigest()}  -\n{' ' * PADDING_BYTES}"
        expected[f"sample-{sample}/step-{step_count - 1}"] = text
    assert job.read_outputs() == expected


def finish_with_original_executions(cluster, job, executions):
    """Check that executions outlast the recovery and complete the job. A duplicate never passes the barrier."""
    cluster.wait_until_ready()
    job.wait_while_running(lambda report: report.running_count == SAMPLE_COUNT)
    job.check_keeps_running(1)
    assert [execution for execution in executions if not execution.is_running()] == []
    report = job.run_to_end(executions=executions)
    check_nothing_was_redone(job, report)
    return report


def check_nothing_was_redone(job, report):
    check_outputs(job)
    assert report.recomputed_count == 0
    assert {record["attempt"] for record in job.read_ledger().values()} == {1}


def select_workers(cluster, executions, scope):
    return cluster.workers if scope == "all" else [executions[0].worker]


def select_schedulers(cluster, scope):
    return cluster.schedulers if scope == "all" else [cluster.find_busiest_scheduler()]


@pytest.mark.parametrize(
    ("scope", "outage_s"), [("all", SHORT_OUTAGE_S), ("all", LONG_OUTAGE_S), ("one", LONG_OUTAGE_S)]
)
def test_executions_survive_on_workers_that_are_cut_off(open_cluster, scope, outage_s):
    with open_cluster(namespaces=True) as cluster:
        job, executions = submit_chains(cluster)
        with cluster.keep_isolated(*select_workers(cluster, executions, scope)):
            time.sleep(outage_s)
        finish_with_original_executions(cluster, job, executions)


@pytest.mark.parametrize("scope", ["one", "all"])
def test_executions_survive_on_paused_workers(open_cluster, scope):
    with open_cluster() as cluster:
        job, executions = submit_chains(cluster)
        with cluster.keep_paused(*select_workers(cluster, executions, scope)):
            time.sleep(SHORT_OUTAGE_S)
        finish_with_original_executions(cluster, job, executions)


def test_duplicates_complete_the_attempts_of_a_paused_worker(open_cluster):
    with open_cluster() as cluster:
        job, executions = submit_chains(cluster)
        paused_worker = executions[0].worker
        with cluster.keep_paused(paused_worker):
            report = job.run_to_end()
        check_nothing_was_redone(job, report)
        paused_count = sum(execution.worker == paused_worker for execution in executions)
        assert report.execution_count <= 2 * SAMPLE_COUNT + len(executions) + paused_count


@pytest.mark.parametrize("signal_number", [SIGKILL, SIGTERM], ids=lambda number: number.name)
@pytest.mark.parametrize("scope", ["one", "all"])
def test_running_executions_are_adopted_after_schedulers_stop(open_cluster, scope, signal_number):
    with open_cluster() as cluster:
        job, executions = submit_chains(cluster)
        names = select_schedulers(cluster, scope)
        job.stop_nodes(signal_number, *names)
        if scope == "one":
            job.wait_while_running(lambda report: report.running_count == SAMPLE_COUNT)
        cluster.start_nodes(*names)
        report = finish_with_original_executions(cluster, job, executions)
        assert report.adopted_count >= (SAMPLE_COUNT if scope == "all" else 1)
        assert report.execution_count <= 2 * SAMPLE_COUNT + len(executions)


def test_paused_scheduler_cancels_no_adopted_execution_when_it_resumes(open_cluster):
    with open_cluster() as cluster:
        job, executions = submit_chains(cluster)
        with cluster.keep_paused(cluster.find_busiest_scheduler()):
            job.wait_while_running(lambda report: report.running_count == SAMPLE_COUNT)
        assert finish_with_original_executions(cluster, job, executions).adopted_count >= 1


def test_executions_that_end_without_any_scheduler_are_adopted(open_cluster):
    with open_cluster() as cluster:
        job, executions = submit_chains(cluster)
        with cluster.keep_killed(*cluster.schedulers):
            release_executions(executions)
        report = job.run_to_end()
        check_nothing_was_redone(job, report)
        assert report.adopted_count >= SAMPLE_COUNT
        assert report.execution_count <= 2 * SAMPLE_COUNT + len(executions)


@pytest.mark.parametrize("corrupt_attempts", [0, 1])
def test_speculative_attempts_are_adopted_and_still_depend_on_the_audit(open_cluster, corrupt_attempts):
    tasks = [create_step(0, 0, True, corrupt_attempts=corrupt_attempts), create_step(0, 1, False)]
    with open_cluster() as cluster:
        job = SubmittedJob(cluster, tasks)
        executions = job.wait_for_blocked_executions(2)
        primary_worker = cluster.observer.explain_task(job.id, tasks[0]["id"]).task.worker
        release_executions(execution for execution in executions if execution.worker == primary_worker)
        job.wait_while_running(lambda report: report.unverified_count == len(tasks))
        (audit,) = (execution for execution in executions if execution.worker != primary_worker)
        cluster.kill_nodes(*cluster.schedulers)
        cluster.start_nodes(*cluster.schedulers)
        job.wait_while_running(lambda report: report.unverified_count == len(tasks) or not audit.is_running())
        assert audit.is_running()
        report = job.run_to_end()
        check_outputs(job, sample_count=1)
        assert report.adopted_count >= len(tasks)
        assert report.audit_failure_count == corrupt_attempts
        assert {record["attempt"] > 1 for record in job.read_ledger().values()} == {bool(corrupt_attempts)}


@pytest.mark.parametrize("signal_number", [SIGKILL, SIGINT, SIGTERM], ids=lambda number: number.name)
def test_committed_outputs_survive_a_restart_of_every_worker(open_cluster, signal_number):
    with open_cluster() as cluster:
        job, _ = submit_chains(cluster, step_count=3)
        job.stop_nodes(signal_number, *cluster.workers)
        cluster.start_nodes(*cluster.workers)
        assert job.run_to_end().recomputed_count == 0
        check_outputs(job, step_count=3)


def test_committed_outputs_survive_a_restart_of_every_node(open_cluster):
    with open_cluster() as cluster:
        job, _ = submit_chains(cluster)
        cluster.kill_nodes(*cluster.nodes)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        assert job.run_to_end().recomputed_count == 0
        check_outputs(job)


def test_draining_workers_hand_over_the_outputs_that_only_they_hold(open_cluster):
    tasks = [create_command("large", BARRIER, ": > output", cpus=2 * SLOT_COUNT)]
    for sample in range(SAMPLE_COUNT):
        tasks += [create_step(sample, step, False) for step in range(2)]
        tasks[-1]["inputs"].append("large")  # So no consumer fetches its input before the drain has ended.
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        job.wait_for_logged_rows(SAMPLE_COUNT)
        old_workers = cluster.workers
        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
        cluster.wait_until_ready()
        job.stop_nodes(SIGTERM, *old_workers)
        assert job.run_to_end().recomputed_count == 0
        check_outputs(job)


def test_rolling_restart_of_every_node_redoes_nothing(open_cluster):
    with open_cluster() as cluster:
        # A chain advances by at most one step after each restart, and by one during each drain.
        step_count = len(cluster.nodes) + len(cluster.workers) + 2
        job, _ = submit_chains(cluster, step_count)
        attempts = set()  # (task id, attempt) of what ran when a node stopped.
        for name in cluster.nodes:
            for task_id in {execution.task_id for execution in job.list_blocked_executions()}:
                attempts.add((task_id, cluster.observer.explain_task(job.id, task_id).task.attempt))
            job.stop_nodes(SIGTERM, name)
            cluster.start_nodes(name)
            cluster.wait_until_ready()
            if name not in cluster.workers[:-1]:  # Every worker restarts while the same outputs are needed.
                release_executions(executions := job.list_blocked_executions())
                job.wait_for_blocked_executions(1, excluded=executions)
        assert job.run_to_end().recomputed_count == 0
        check_outputs(job, step_count)
        ledger = job.read_ledger()
        # The attempt is 0 while no scheduler has the task's partition.
        assert {
            (task_id, attempt) for task_id, attempt in attempts if attempt not in (0, ledger[task_id]["attempt"])
        } == set()
