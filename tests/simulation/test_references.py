"""Where large shared inputs go. Durations are in simulated seconds."""

from collections import defaultdict

import pytest

from tests.simulation.executor import Executor
from tests.simulation.jobs import make_synthetic
from tests.simulation.scenarios import finish_job, make_workers, start_cluster
from tests.simulation.turnover import replace_workers
from tests.simulation.worker import WorkerProcess

REFERENCE_BYTES = 100_000_000


def make_consumers(reference, count):
    return [make_synthetic(f"{reference}-{index}", [reference], 100) for index in range(count)]


def list_workers(job, prefix):
    attempts = [task.committed_attempt for task in job.tasks if task.id.startswith(prefix)]
    return [each.worker.name for attempt in attempts for each in attempt.latest_progress.executions.values()]


def make_panel(reference, sleep_ms, consumer_count):
    line = make_synthetic(reference, [], sleep_ms, output_bytes=REFERENCE_BYTES)
    return [line, *make_consumers(reference, consumer_count)]


@pytest.mark.parametrize(("early_ms", "reports_transfers"), [(500, False), (500, True), (3000, True)])
def test_first_of_two_references_does_not_go_to_every_worker(early_ms, reports_transfers, monkeypatch):
    if reports_transfers:  # The horizon then follows the durations.
        monkeypatch.setattr(WorkerProcess, "take_transferred_bytes", lambda *_: 1)
    cluster = start_cluster(make_workers(16, slots=1), scheduler_count=2)
    lines = [*make_panel("early", early_ms, 100), *make_panel("late", early_ms + 1000, 100)]
    job = cluster.submit_job(lines, partition_count=2)

    finish_job(cluster, job)

    assert len(set(list_workers(job, "early-"))) <= 10


def test_idle_workers_of_another_partition_fetch_a_reference_for_a_lasting_backlog():
    cluster = start_cluster(make_workers(8, slots=1), scheduler_count=2)
    job = cluster.submit_job([*make_panel("early", 500, 300), *make_panel("late", 15_000, 300)], partition_count=2)

    finish_job(cluster, job)

    assert len(set(list_workers(job, "early-"))) >= 6


def test_few_workers_of_a_saturated_cluster_fetch_a_second_reference():
    cluster = start_cluster(make_workers(16, slots=1), scheduler_count=4)
    job = cluster.submit_job([line for name in "abcd" for line in make_panel(name, 500, 300)], partition_count=4)

    finish_job(cluster, job)

    assert sum(len(set(list_workers(job, f"{name}-"))) for name in "abcd") <= 21


def test_reference_is_built_on_the_workers_that_will_read_it():
    cluster = start_cluster(make_workers(8, slots=4), scheduler_count=4)
    lines = make_panel("root", 500, 0)
    for name in "abcd":
        lines += [make_synthetic(name, ["root"], 500, output_bytes=REFERENCE_BYTES), *make_consumers(name, 100)]
    job = cluster.submit_job(lines, partition_count=4, hub_reach=50)

    finish_job(cluster, job)

    builders = [each.worker.name for name in "abcd" for each in job[name].committed_attempt.executions.values()]
    assert len(set(builders)) == 8


@pytest.mark.parametrize("capacity_bytes", [0, 1 << 50], ids=["lost", "durable"])
def test_replaced_workers_do_not_fetch_every_reference_while_attempts_wait(monkeypatch, capacity_bytes):
    """Each worker receives one reference at a time, in 4 s. Every reference on every worker would be 128 fetches."""
    hold_inputs, arrival_times = Executor.hold_inputs, defaultdict(dict)

    def hold_inputs_slowly(executor, request):
        times = arrival_times[executor]
        for task in request.input_tasks:
            times.setdefault(task, max([cluster.loop.now, *times.values()]) + 4)
        yield from hold_inputs(executor, request)
        yield max([cluster.loop.now, *map(times.get, request.input_tasks)]) - cluster.loop.now

    monkeypatch.setattr(Executor, "hold_inputs", hold_inputs_slowly)
    monkeypatch.setattr(WorkerProcess, "take_transferred_bytes", lambda *_: 1)
    cluster = start_cluster(make_workers(16, slots=1), scheduler_count=4, tick_interval_s=0.1)
    cluster.sink.storage.capacity_bytes = capacity_bytes
    panels = [make_panel(name, 500, 200) for name in "abcdefgh"]
    lines = [line for pair in zip(*panels, strict=True) for line in pair]

    job = cluster.submit_job(lines, partitions=[index % 4 for index in range(len(lines))])
    cluster.run_for(12)
    arrival_times.clear()
    replace_workers(cluster, cluster.list_workers())

    finish_job(cluster, job)

    assert sum(map(len, arrival_times.values())) <= 56  # Each partition reads two.


def test_partitions_stay_in_step_after_losing_their_first_workers():
    cluster = start_cluster(make_workers(6, slots=2), scheduler_count=8)
    lines = [line for name in "abcdefgh" for line in make_panel(name, 100, 150)]
    job = cluster.submit_job(lines, partition_count=8)
    cluster.run_for(3)
    for name in "worker-0", "worker-1":
        cluster.kill_node(name)

    cluster.run_until(lambda: cluster.counts["commits"] > 0.75 * len(lines))

    assert min(summary.committed_count for summary in job.summaries) > 150 / 3
