"""A new owner discards no running work, however few of the workers it reaches at first."""

import pytest
from msgspec import msgpack

from forerun.messages.peer import Offer
from forerun.messages.worker import PartitionKey
from forerun.partition.takeover import launches
from tests.simulation.jobs import BLOB_BYTES, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    finish_job,
    get_owner_name,
    make_tasks,
    make_workers,
    start_cluster,
    wait_for_commit,
    wait_for_dispatch,
)


def cut_workers(cluster, scheduler, names, duration_s):
    cluster.network.cut_links([link for name in names for link in ((name, scheduler), (scheduler, name))], duration_s)


def assert_nothing_discarded(cluster, job):
    assert set(count_attempts(job).values()) == {1}
    assert not cluster.counts["discarded long executions"]


def test_restarted_scheduler_keeps_the_executions_of_600_workers_that_reconnect_slowly():
    cluster = start_cluster(make_workers(600, slots=1), tick_interval_s=0.25, step_delay_s=0.05)
    job = cluster.submit_job(make_tasks("a", 300, sleep_ms=20_000))
    cluster.run_for(7)
    for index, name in enumerate(cluster.worker_options):
        cut_workers(cluster, "scheduler-0", [name], index / 100)
    cluster.restart_node("scheduler-0")

    assert finish_job(cluster, job) < 20 + 3
    assert_nothing_discarded(cluster, job)


@pytest.mark.parametrize("output_bytes", [32, BLOB_BYTES])
@pytest.mark.parametrize("outage_s", [6, 45])
@pytest.mark.parametrize("cause", ["kill_node", "stop_scheduler"])
@pytest.mark.parametrize(("source_s", "delay_s", "long_s", "fault_at_s"), [(12, 40, 60, 22), (0.1, 80, 120, 60)])
def test_successor_that_reaches_two_workers_keeps_long_executions_on_unaudited_inputs(
    cause, outage_s, output_bytes, source_s, delay_s, long_s, fault_at_s
):
    cluster = start_cluster(make_workers(20, slots=1), scheduler_count=2, tick_interval_s=0.25)
    sources = make_tasks(
        "source", 9, sleep_ms=source_s * 1000, audit_delay_ms=delay_s * 1000, output_bytes=output_bytes
    )
    lines = [make_synthetic(f"long-{index}", [f"source-{index}"], sleep_ms=long_s * 1000) for index in range(9)]
    job = cluster.submit_job(sources + lines, partitions=[0, 1, 1] * 3 + [0, 1, 0] * 3)
    cluster.run_for(fault_at_s)
    cut_workers(cluster, "scheduler-1", list(cluster.worker_options)[2:], outage_s)
    getattr(cluster, cause)("scheduler-0")

    assert finish_job(cluster, job) < int(source_s) + long_s + 3
    assert_nothing_discarded(cluster, job)


def test_launches_of_a_store_outage_are_logged_in_entries_of_bounded_size(monkeypatch):
    monkeypatch.setattr(launches, "MAX_LAUNCH_BYTES", 100)
    cluster = start_cluster(make_workers(20, slots=4), tick_interval_s=0.25)
    sources = make_tasks("source", 20, sleep_ms=2000, audit_delay_ms=80_000)
    lines = [make_synthetic(f"long-{index}", [f"source-{index}"], sleep_ms=60_000) for index in range(20)]
    job = cluster.submit_job(sources + lines, partitions=[0] * 20 + [0, 1] * 10)
    wait_for_dispatch(cluster, job["source-0"])
    cluster.sink.is_available = False
    cluster.loop.call_later(5, setattr, cluster.sink, "is_available", True)
    cluster.run_for(10)
    cut_workers(cluster, "scheduler-0", list(cluster.worker_options)[2:], 6)
    cluster.restart_node("scheduler-0")

    finish_job(cluster, job)

    assert_nothing_discarded(cluster, job)
    assert max(len(msgpack.encode(batch.launches)) for log in job.logs for batch in log) <= 100


def test_pending_attempt_outlives_a_second_takeover():
    cluster = start_cluster(make_workers(4, slots=1), tick_interval_s=0.25)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=60_000)])
    names = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(20)
    cut_workers(cluster, "scheduler-0", names, 15)
    for _ in range(2):
        cluster.restart_node("scheduler-0")
        cluster.run_for(6)

    assert finish_job(cluster, job) < 60 + 3
    assert_nothing_discarded(cluster, job)


def test_pending_attempt_whose_workers_never_return_runs_again_while_others_commit():
    cluster = start_cluster(tick_interval_s=0.25)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=60_000), make_synthetic("b", ["a"])])
    names = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(20)
    for name in names:
        cluster.kill_node(name)
    cluster.restart_node("scheduler-0")
    other = cluster.submit_job([make_synthetic("c")])
    wait_for_commit(cluster, other["c"])

    assert cluster.loop.now < other.record.submitted_at + 3
    assert finish_job(cluster, job) < 20 + 60 + 3


def test_late_execution_that_read_a_corrupt_output_of_a_pending_input_is_superseded():
    workers = make_workers(2, slots=1, corrupt_rate=1) + make_workers(6, slots=2)[2:]
    cluster = start_cluster(workers, tick_interval_s=0.25)
    source_workers, long_workers, spare_workers = ([f"worker-{n}", f"worker-{n + 1}"] for n in (0, 2, 4))
    for name in long_workers + spare_workers:
        cluster.kill_node(name)
    lines = [make_synthetic("a", audit_delay_ms=10_000), make_synthetic("b", ["a"], sleep_ms=60_000, cpus=2)]
    job = cluster.submit_job(lines)
    wait_for_dispatch(cluster, job["a"])
    for name in long_workers:
        cluster.start_node(name)
    cluster.run_for(5)
    cut_workers(cluster, "scheduler-0", long_workers, 8)
    for killed, started in zip(source_workers, spare_workers, strict=True):
        cluster.kill_node(killed)
        cluster.start_node(started)
    cluster.restart_node("scheduler-0")

    finish_job(cluster, job)

    assert count_attempts(job) == {"a": 1, "b": 2}


def test_owner_yields_to_a_peer_that_reaches_many_more_workers_and_declines_offers():
    cluster = start_cluster(make_workers(20, slots=1), scheduler_count=2, tick_interval_s=0.25)
    job = cluster.submit_job(make_tasks("a", 30, sleep_ms=20_000), partition_count=1)
    cluster.run_for(5)
    previous = get_owner_name(job, "a-0")
    cut_workers(cluster, previous, list(cluster.worker_options)[2:], 60)
    cluster.run_for(30)
    cluster.nodes[get_owner_name(job, "a-0")].send_if_connected(previous, Offer(PartitionKey(job.record.key, 0)))

    assert finish_job(cluster, job) < 60 + 3
    assert job.owners[0].epoch == 2
    assert_nothing_discarded(cluster, job)


def test_takeover_does_not_wait_again_for_workers_that_fell_silent_with_the_owner():
    cluster = start_cluster(make_workers(6), scheduler_count=2)
    job = cluster.submit_job(make_tasks("a", 2000, sleep_ms=50))
    cluster.run_for(6)
    for name in get_owner_name(job, "a-0"), "worker-0", "worker-1":
        cluster.nodes[name].pause()
    cluster.run_for(0.1)
    commit_count = cluster.counts["commits"]

    cluster.run_until(lambda: cluster.counts["commits"] > commit_count, timeout_s=2.6)
