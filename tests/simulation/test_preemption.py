"""An audit takes the slot of a speculative execution only when waiting has cost as much as stopping it."""

import pytest

from tests.simulation import internals
from tests.simulation.jobs import Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    finish_job,
    make_tasks,
    make_workers,
    start_cluster,
    wait_for_dispatch,
)
from tests.simulation.worker import WorkerOptions


def submit_long_step(cluster, partition_count):
    """Every slot runs a task of 50 s, whose input's audit result is due after 30 s."""
    long_tasks = [make_synthetic(f"long-{n}", [f"short-{n}"], 50_000) for n in range(8)]
    lines = make_tasks("short", 8, sleep_ms=100, audit_delay_ms=30_000) + long_tasks
    return cluster.submit_job(lines, partition_count=partition_count)


@pytest.mark.parametrize("scheduler_count", [1, 2])
@pytest.mark.parametrize("pause_s", [5, 15])
def test_brief_pause_of_a_worker_preempts_nothing(scheduler_count, pause_s):
    cluster = start_cluster(make_workers(8), scheduler_count=scheduler_count, tick_interval_s=0.1)
    job = submit_long_step(cluster, scheduler_count)
    cluster.run_for(6)
    cluster.nodes["worker-0"].pause()
    cluster.loop.call_later(pause_s, cluster.nodes["worker-0"].resume)

    assert finish_job(cluster, job) < 51 + pause_s
    assert set(count_attempts(job).values()) == {1}


def start_starved_audit(cluster, consumer_program, earlier_lines=()):
    """Returns a job whose consumers fill two slots while the audit of their input has lost the third."""
    consumers = [make_command(f"b-{n}", ["a"], consumer_program, step="b") for n in range(2)]
    inputs = [line["id"] for line in earlier_lines]
    is_corrupt = consumer_program.behavior is Behavior.HANGS_ON_CORRUPT_INPUT
    lines = [
        *earlier_lines,
        make_synthetic("a", inputs, corrupt_attempts=int(is_corrupt), audit_delay_ms=60_000),
        *consumers,
    ]
    job = cluster.submit_job(lines, hub_reach=1000)
    _, auditor = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(10)
    cluster.kill_node(auditor)
    return job


def test_execution_of_an_unknown_step_outlasts_a_wait_that_is_shorter_than_it_had_run():
    cluster = start_cluster(make_workers(3, slots=1), tick_interval_s=0.1)
    start_starved_audit(cluster, Program(Behavior.HANGS_ON_CORRUPT_INPUT))

    cluster.run_for(20 + 28)  # The wait begins when the auditor has been absent for 20 s.
    assert cluster.counts["preemptions"] == 0
    cluster.run_for(6)
    assert cluster.counts["preemptions"] == 1


def test_execution_that_has_outrun_its_step_is_preempted_sooner():
    cluster = start_cluster(make_workers(3, slots=1), tick_interval_s=0.1)
    sample = make_command("sample", [], Program(duration_s=1), step="b")
    start_starved_audit(cluster, Program(Behavior.HANGS_ON_CORRUPT_INPUT), [sample])

    cluster.run_for(20 + 8)
    assert cluster.counts["preemptions"] == 1


def test_execution_within_the_durations_of_its_step_is_never_preempted():
    cluster = start_cluster(make_workers(3, slots=1), tick_interval_s=0.25)
    program = Program(duration_s=100)
    job = start_starved_audit(cluster, program, [make_command("sample", [], program, step="b")])

    finish_job(cluster, job)

    assert set(count_attempts(job).values()) == {1}


def test_recent_duplicate_does_not_make_a_long_attempt_cheap_to_preempt():
    cluster = start_cluster(make_workers(2, slots=1), tick_interval_s=0.25)
    lines = [make_synthetic("a", audit_delay_ms=200_000), make_synthetic("b", ["a"], 300_000, cpus=2)]
    job = cluster.submit_job(lines)
    absent = wait_for_dispatch(cluster, job["a"])
    for options in make_workers(5)[2:]:
        cluster.add_worker(options)
    worker, _ = wait_for_dispatch(cluster, job["b"])
    cluster.run_for(100)
    cluster.isolate_nodes([worker], duration_s=70)  # A duplicate takes the last free worker.
    cluster.run_for(5)
    cluster.isolate_nodes(absent, duration_s=65)

    assert finish_job(cluster, job) < 301
    assert set(count_attempts(job).values()) == {1}


def test_starved_audit_without_a_victim_does_not_hide_another():
    """The audit of `first` has waited longer, but the workers that fit it run nothing speculative."""
    cluster = start_cluster(make_workers(2, slots=1, memory_mb=8000), tick_interval_s=0.25)
    lines = [make_synthetic("first", audit_delay_ms=500_000, memory_mb=8000)]
    first = cluster.submit_job([*lines, make_synthetic("blocked", ["first"], cpus=64)])
    names = wait_for_dispatch(cluster, first["first"])
    cluster.run_for(1)
    cluster.add_worker(WorkerOptions("spare", slots=1, memory_mb=8000))
    cluster.submit_job(make_tasks("filler", 2, sleep_ms=1_000_000, memory_mb=8000))
    cluster.run_for(1)
    for index in range(3):
        cluster.add_worker(WorkerOptions(f"small-{index}", slots=1))
    cluster.kill_node(names[1])
    sample = make_command("sample", [], Program(duration_s=1), step="b")
    start_starved_audit(cluster, Program(Behavior.HANGS_ON_CORRUPT_INPUT), [sample])

    cluster.run_for(20 + 8)
    assert cluster.counts["preemptions"] == 1


def delay_preparations(worker, is_blocked):
    """From now on, the worker prepares an execution only while it runs no other."""
    prepare_request = worker._prepare_request

    def prepare_when_idle(execution, request):
        worker.slots.set_blocked(execution, is_blocked)
        try:
            while internals.list_running_executions(worker.slots):
                yield 0.25
        finally:
            worker.slots.set_blocked(execution, False)
        yield from prepare_request(execution, request)

    worker._prepare_request = prepare_when_idle


@pytest.mark.parametrize("scheduler_count", [1, 2])
@pytest.mark.parametrize("is_blocked", [True, False], ids=["waits for disk space", "long transfer"])
def test_audit_with_a_slot_preempts_only_for_disk_space(is_blocked, scheduler_count):
    cluster = start_cluster(make_workers(3, slots=4), scheduler_count=scheduler_count, tick_interval_s=0.25)
    program = Program(Behavior.HANGS_ON_CORRUPT_INPUT)
    lines = [make_command("a", [], Program(), corrupt_attempts=1, audit_delay_ms=15_000)]
    lines += [make_command(f"b-{index}", ["a"], program, step="b") for index in range(3)]
    job = cluster.submit_job(lines, partitions=[0] + [scheduler_count - 1] * 3)
    _, auditor = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(5)
    for worker in cluster.list_workers():
        delay_preparations(worker, is_blocked)
    cluster.kill_node(auditor)

    cluster.run_for(150)
    assert (job.record.state == "succeeded") == bool(cluster.counts["preemptions"]) == is_blocked


def delay_starts(worker, holder):
    """From now on, the executions of worker wait in their slots while holder runs one."""
    execute_request = worker._execute_request

    def execute_when_disk_is_free(execution):
        worker.slots.set_blocked(execution, True)
        try:
            while internals.list_running_executions(holder.slots):
                yield 0.25
        finally:
            worker.slots.set_blocked(execution, False)
        yield from execute_request(execution)

    worker._execute_request = execute_when_disk_is_free


@pytest.mark.parametrize(
    ("address_host", "has_filler"),
    [("machine", False), ("machine", True), ("other", False)],
    ids=["the audit waits for the disk", "another task waits in its slot", "another machine"],
)
def test_audit_preempts_the_holder_of_a_disk_share_on_its_machine(address_host, has_filler):
    cluster = start_cluster(make_workers(2, slots=1, memory_mb=8000, address_host="machine"), tick_interval_s=0.25)
    lines = [
        make_command("a", [], Program(), corrupt_attempts=1, audit_delay_ms=15_000),
        make_command("b", ["a"], Program(Behavior.HANGS_ON_CORRUPT_INPUT), memory_mb=8000),
    ]
    job = cluster.submit_job(lines)
    holder, auditor = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(5)
    if has_filler:
        cluster.submit_job([make_command("filler", [], Program())], priority=1)
    cluster.kill_node(auditor)
    name = cluster.add_worker(WorkerOptions("new", slots=1, address_host=address_host))
    delay_starts(cluster.nodes[name], cluster.nodes[holder])

    cluster.run_for(150)

    assert bool(job["a"].committed_attempt) == bool(cluster.counts["preemptions"]) == (address_host == "machine")
