"""Fairness and use of slots. Durations are in simulated seconds, so they do not depend on the machine."""

from dataclasses import replace

import pytest

from tests.simulation.jobs import Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    finish_job,
    make_tasks,
    make_workers,
    start_cluster,
    sum_counter,
)
from tests.simulation.worker import WorkerOptions, WorkerProcess


@pytest.mark.parametrize("scheduler_count", [1, 3])
@pytest.mark.parametrize("host_count", [2, 3, 6])
def test_independent_tasks_keep_the_slots_busy(scheduler_count, host_count):
    workers = [WorkerOptions(host=f"host-{index % host_count}", slots=4) for index in range(6)]
    cluster = start_cluster(workers, scheduler_count=scheduler_count)
    job = cluster.submit_job(make_tasks("a", 600, sleep_ms=50), partition_count=scheduler_count)

    assert finish_job(cluster, job) < 1.2 * (2 * 600 * 0.05 / 24)


@pytest.mark.parametrize("scheduler_count", [1, 2, 3])
@pytest.mark.parametrize("partition_count", [2, 8])
def test_small_job_gets_a_fair_share_beside_a_large_one(scheduler_count, partition_count):
    cluster = start_cluster(make_workers(4, slots=4), scheduler_count=scheduler_count)
    large = cluster.submit_job(make_tasks("large", 800, sleep_ms=100), partition_count=partition_count)
    cluster.run_for(1)
    small = cluster.submit_job(make_tasks("small", 40, sleep_ms=100))

    assert finish_job(cluster, small) < 1.5 * (2 * 40 * 0.1 / 8)
    assert large.record.state == "succeeded"


@pytest.mark.parametrize("scheduler_count", [1, 3])
@pytest.mark.parametrize("resources", [{"cpus": 4}, {"memory_mb": 1000}])
def test_task_that_needs_a_whole_worker_is_not_starved(scheduler_count, resources):
    cluster = start_cluster(make_workers(3, slots=4, memory_mb=1000), scheduler_count=scheduler_count)
    small_resources = dict.fromkeys(resources, 1)
    lines = [make_synthetic(f"small-{n}", sleep_ms=100 + n % 7 * 30, **small_resources) for n in range(300)]
    cluster.submit_job(lines, partition_count=scheduler_count)
    cluster.run_for(1)
    job = cluster.submit_job([make_synthetic("large", sleep_ms=100, **resources)])

    assert finish_job(cluster, job) < 2  # The small tasks run for 9 s.


def test_successive_attempts_on_an_idle_cluster_use_different_workers():
    cluster = start_cluster(make_workers(12))
    finish_job(cluster, cluster.submit_job([make_synthetic("a", corrupt_attempts=2)]))
    assert len({each.worker.name for each in cluster.executions.values()}) == 6

    cluster.executions.clear()
    finish_job(cluster, cluster.submit_job([make_synthetic(str(n), [str(n - 1)] * bool(n)) for n in range(4)]))
    assert len({each.worker.name for each in cluster.executions.values()}) == 8


@pytest.mark.parametrize("step", ["long", "short-*"])
def test_executions_queued_behind_a_long_one_are_recalled(step):
    cluster = start_cluster(make_workers(4, slots=1))
    lines = make_tasks("short", 400, sleep_ms=5)
    lines.insert(200, make_synthetic("long", sleep_ms=10_000, step=step))
    job = cluster.submit_job(lines, partitions=[0] * len(lines))

    cluster.run_for(4)

    assert [task.id for task in job.tasks if not task.committed_attempt] == ["long"]
    assert cluster.counts["recalled executions"] or step == "long"  # Only an underestimated task has a queue behind it.
    finish_job(cluster, job)
    assert sum_counter(job, "execution_count") == 2 * len(lines)


def test_execution_on_a_slow_worker_is_reissued():
    slow, *others = make_workers(4, slots=1)
    cluster = start_cluster([replace(slow, slowdown=100), *others])
    job = cluster.submit_job(make_tasks("a", 2, sleep_ms=500))

    assert finish_job(cluster, job) < 5


@pytest.mark.parametrize("large_count", [0, 1, 2])
def test_task_waits_with_a_reason_until_two_domains_have_large_workers(large_count):
    cluster = start_cluster([*make_workers(2), *[WorkerOptions("large", slots=8)] * large_count], tick_interval_s=0.25)
    job = cluster.submit_job([make_synthetic("large", cpus=8), make_synthetic("other")])
    cluster.run_for(100)
    cluster.restart_node("scheduler-0")
    cluster.run_for(100)
    (status,) = cluster.nodes["scheduler-0"].get_status().partitions
    assert any("cpus=8" in reason and "two failure domains" in reason for reason in status.wait_reasons)
    assert job["other"].committed_attempt

    for name in "large-0", "large-1":
        cluster.worker_options[name] = WorkerOptions(name, slots=8)
        cluster.start_node(name)
    finish_job(cluster, job)


def test_small_idle_worker_does_not_slow_tasks_of_many_sizes():
    cluster = start_cluster([*make_workers(8, slots=1, memory_mb=8000), WorkerOptions("small", 1, memory_mb=100)])
    job = cluster.submit_job([make_synthetic(f"a-{n}", sleep_ms=50, memory_mb=1000 + n) for n in range(400)])
    cluster.run_for(0.5)
    assert len(cluster.nodes["scheduler-0"].core.tables.executions.waiting.list_keys()) <= 9

    assert finish_job(cluster, job) < 1.2 * (2 * 400 * 0.05 / 8)


def test_task_waits_with_a_reason_while_a_large_worker_is_down():
    cluster = start_cluster([*make_workers(2, slots=8), *make_workers(2)], tick_interval_s=0.25)
    cluster.kill_node("worker-0")
    job = cluster.submit_job([make_synthetic("large", cpus=8)])
    cluster.run_for(60)
    (status,) = cluster.nodes["scheduler-0"].get_status().partitions
    assert any("cpus=8" in reason for reason in status.wait_reasons)

    cluster.start_node("worker-0")
    finish_job(cluster, job)


def test_quarantine_does_not_stop_a_task_that_fits_no_other_worker():
    unreliable, large, *small = make_workers(8)
    cluster = start_cluster([replace(unreliable, slots=3, corrupt_rate=0.7), replace(large, slots=3), *small])
    finish_job(cluster, cluster.submit_job(make_tasks("a", 200, sleep_ms=100)))
    assert "quarantined" in {worker.state for worker in cluster.nodes["scheduler-0"].get_status().workers}

    assert finish_job(cluster, cluster.submit_job([make_synthetic("large", cpus=3)])) < 5


def test_task_gets_more_memory_after_it_runs_out():
    cluster = start_cluster()
    job = cluster.submit_job([make_command("a", [], Program(Behavior.NEEDS_MORE_MEMORY), memory_mb=500)])

    finish_job(cluster, job)

    assert count_attempts(job) == {"a": 2}


@pytest.mark.parametrize("scheduler_count", [1, 3])
def test_job_with_a_higher_priority_gets_the_free_slots_first(scheduler_count):
    cluster = start_cluster(make_workers(4, slots=4), scheduler_count=scheduler_count)
    routine = cluster.submit_job(make_tasks("routine", 400, sleep_ms=200), partition_count=scheduler_count)
    cluster.run_for(1)
    urgent = cluster.submit_job(make_tasks("urgent", 160, sleep_ms=200))
    cluster.sink.set_priority(urgent, 1)

    assert finish_job(cluster, urgent) < 1.25 * (2 * 160 * 0.2 / 16)
    assert routine.record.state == "succeeded"


def test_task_with_its_own_mount_runs_only_where_that_fits_and_the_others_run_everywhere():
    cluster = start_cluster()
    for name in "worker-0", "worker-1":
        trees = cluster.nodes[name].executor.trees
        trees.mount_version, trees.has_space = b"", False
    mounted = [make_command(f"mounted-{n}", [], Program(duration_s=0.1), mounts=["/opt/tool"]) for n in range(10)]
    job = cluster.submit_job(mounted + make_tasks("plain", 10, sleep_ms=100))

    finish_job(cluster, job)

    used = {(each.attempt.task.id.split("-")[0], each.worker.name) for each in cluster.executions.values()}
    assert {name for kind, name in used if kind == "mounted"} == {"worker-2", "worker-3"}
    assert {name for kind, name in used if kind == "plain"} >= {"worker-0", "worker-1"}


def test_chains_stay_on_the_workers_that_hold_their_inputs():
    cluster = start_cluster(make_workers(12, slots=1))
    lines = [
        make_synthetic(
            f"{chain}-{step}", [f"{chain}-{step - 1}"] if step else [], 30 + chain % 5 * 10, output_bytes=1 << 20
        )
        for chain in range(60)
        for step in range(6)
    ]
    job = cluster.submit_job(lines)

    assert finish_job(cluster, job) < 1.2 * (2 * 360 * 0.05 / 12)

    def list_workers(task):
        return {each.worker.name for each in task.committed_attempt.latest_progress.executions.values()}

    transfer_count = sum(len(list_workers(task) - list_workers(task.inputs[0])) for task in job.tasks if task.inputs)
    assert transfer_count < 0.25 * 2 * 300  # Placement without regard to the inputs transfers five in six.


def test_task_whose_two_executions_hang_on_two_hosts_finishes():
    cluster = start_cluster(make_workers(20, slots=1), tick_interval_s=0.25)
    job = cluster.submit_job(
        [make_synthetic("root", sleep_ms=1000)]
        + [make_command(f"a-{n}", ["root"], Program(duration_s=1)) for n in range(100)]
    )
    for name in "worker-4", "worker-5":
        cluster.nodes[name].options = replace(cluster.nodes[name].options, slowdown=1e9)

    finish_job(cluster, job)


def test_wide_joins_are_sent_a_few_at_a_time(monkeypatch):
    monkeypatch.setattr("forerun.placement.dispatcher.MAX_UNSENT_WIDE_INPUTS", 100)
    cluster = start_cluster(make_workers(8, slots=4))
    producers = make_tasks("producer", 64)
    job = cluster.submit_job(producers + make_tasks("join", 12, [line["id"] for line in producers], sleep_ms=1000))
    cluster.run_until(lambda: len(cluster.executions) > 2 * len(producers))
    assert len(cluster.executions) <= 2 * len(producers) + 2

    assert finish_job(cluster, job) < 2


def test_executions_of_several_schedulers_share_the_memory_of_a_worker():
    cluster = start_cluster(make_workers(2, slots=4, memory_mb=1000), scheduler_count=3)
    job = cluster.submit_job(make_tasks("a", 30, sleep_ms=100, memory_mb=600), partition_count=3)

    assert finish_job(cluster, job) >= 30 * 0.1


def test_lagging_partition_gets_the_workers_that_it_shares():
    cluster = start_cluster(make_workers(2, slots=8), scheduler_count=2)
    lines = make_tasks("short", 400, sleep_ms=40) + make_tasks("long", 400, sleep_ms=120)
    job = cluster.submit_job(lines, partitions=[0] * 400 + [1] * 400)
    cluster.run_until(lambda: any(summary.settled for summary in job.summaries))

    assert sum(summary.committed_count for summary in job.summaries) > 0.8 * len(lines)


@pytest.mark.parametrize(("slots", "max_depth"), [(1, 6), (16, 3)])
def test_worker_with_transfers_queues_about_what_it_can_prepare(monkeypatch, slots, max_depth):
    monkeypatch.setattr(WorkerProcess, "take_transferred_bytes", lambda *_: 1)
    cluster = start_cluster(make_workers(2, slots=slots))
    cluster.submit_job(make_tasks("a", 60 * slots, sleep_ms=300))
    cluster.run_for(5)
    executions = [each for each in cluster.executions.values() if each.worker.name == "worker-0"]
    unfinished_count = len(executions) - slots * int(5 / 0.3)

    assert 0.6 * max_depth * slots <= unfinished_count <= max_depth * slots


def test_next_command_is_queued_behind_a_long_one_without_any_transfer():
    cluster = start_cluster(make_workers(2, slots=4))
    cluster.submit_job([make_command(str(index), [], Program(duration_s=1)) for index in range(100)])
    cluster.run_for(10.5)

    assert all(worker.slots._queue.executions for worker in cluster.list_workers())


def test_lagging_partition_gets_the_first_workers_of_the_others():
    cluster = start_cluster(make_workers(4, slots=4), scheduler_count=4)
    lines = make_tasks("short", 600, sleep_ms=200) + make_tasks("long", 200, sleep_ms=600)
    job = cluster.submit_job(lines, partitions=[index // 200 for index in range(800)])
    cluster.run_until(lambda: any(summary.settled for summary in job.summaries))

    assert job.summaries[3].committed_count > 0.8 * 200
