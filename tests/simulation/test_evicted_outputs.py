"""Unreplayable outputs that the stores evict while workers still hold them."""

import pytest

from tests.simulation.jobs import BLOB_BYTES
from tests.simulation.scenarios import start_cluster
from tests.simulation.test_durability import lose_all_checkpoints, set_available_bytes
from tests.simulation.test_turnover import drain_all
from tests.simulation.test_unreproducible import add_wide_workers, commit_dated_outputs, finish_on_new_workers
from tests.simulation.turnover import drain_workers
from tests.simulation.worker import WorkerOptions

OUTPUT_COUNT = 3


def evict_unreplayable_outputs():
    cluster = start_cluster(tick_interval_s=0.1)
    cluster.can_shift_clock = False
    job = commit_dated_outputs(cluster, BLOB_BYTES, OUTPUT_COUNT)
    set_available_bytes(cluster, 0)
    cluster.run_for(3)
    assert cluster.sink.evict_blobs(job) == OUTPUT_COUNT
    cluster.run_for(3)
    return cluster, job


@pytest.mark.parametrize("is_failed_over", [False, True])
def test_evicted_output_is_retained_again_once_there_is_space(is_failed_over, monkeypatch):
    monkeypatch.setattr("forerun.partition.checkpoints.evictions.MAX_CHECKED_BLOBS", 2)
    cluster, job = evict_unreplayable_outputs()
    if is_failed_over:
        cluster.restart_node("scheduler-0")
    set_available_bytes(cluster, 100 * BLOB_BYTES)
    cluster.run_for(15)
    assert cluster.sink.evict_blobs(job) == OUTPUT_COUNT  # They are still not pinned.
    cluster.run_for(15)

    lose_all_checkpoints(cluster)
    finish_on_new_workers(cluster, job)


@pytest.mark.parametrize("failover", ["none", "before the drain", "after the drain"])
def test_drain_checkpoints_an_evicted_output(failover):
    cluster, job = evict_unreplayable_outputs()
    if failover == "before the drain":
        lose_all_checkpoints(cluster)
        cluster.restart_node("scheduler-0")
    drain_all(cluster)
    if failover == "after the drain":
        cluster.restart_node("scheduler-0")
    cluster.run_for(15)

    finish_on_new_workers(cluster, job)


@pytest.mark.parametrize("is_retried", [False, True])
def test_running_job_uses_outputs_that_a_repeated_restore_uploads(is_retried):
    cluster = start_cluster(tick_interval_s=0.5)
    cluster.can_shift_clock = False
    job = commit_dated_outputs(cluster, BLOB_BYTES)
    set_available_bytes(cluster, 0)
    cluster.run_for(3)
    saved_blobs = set(cluster.sink.blobs)
    cluster.command_clock_offset_s += 2 * cluster.stamp_period_s
    for worker in cluster.list_workers():
        cluster.kill_node(worker.name)
        cluster.add_worker(WorkerOptions(f"new-{worker.name}"))
    lose_all_checkpoints(cluster)
    cluster.sink.evict_blobs(job)
    cluster.restart_node("scheduler-0")
    cluster.run_for(15)

    cluster.sink.blobs |= saved_blobs
    if is_retried:
        cluster.sink.cancel_job(job)
        cluster.run_for(1)
        cluster.sink.retry_job(job)
    cluster.run_for(15)

    add_wide_workers(cluster)
    cluster.run_until(lambda: not job.is_running, timeout_s=4000)
    assert job.record.state == "succeeded"


def test_uploaded_outputs_beyond_one_request_are_used_and_can_be_evicted_again(monkeypatch):
    monkeypatch.setattr("forerun.partition.checkpoints.evictions.MAX_CHECKED_BLOBS", 1)
    cluster = start_cluster(tick_interval_s=0.5)
    cluster.can_shift_clock = False
    job = commit_dated_outputs(cluster, BLOB_BYTES, OUTPUT_COUNT)
    set_available_bytes(cluster, 0)
    cluster.run_for(3)
    saved_blobs = set(cluster.sink.blobs)
    (scheduler,) = cluster.list_schedulers()
    parts = scheduler.core.partitions.active[job.record.key, 0].reactor.parts

    for _ in range(2):
        cluster.sink.evict_blobs(job)
        cluster.run_for(10)
        assert sum(map(parts.outputs.is_published, parts.retained.blobs)) == 0
        cluster.sink.blobs |= saved_blobs
        cluster.run_for(10)
        assert sum(map(parts.outputs.is_published, parts.retained.blobs)) == OUTPUT_COUNT


LATE_EVICTION = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the eviction takes the only copies")


@pytest.mark.parametrize("delay_s", [0, pytest.param(0.3, marks=LATE_EVICTION), pytest.param(2, marks=LATE_EVICTION)])
def test_output_survives_an_eviction_during_or_after_a_drain(delay_s):
    cluster = start_cluster(tick_interval_s=0.1)
    cluster.can_shift_clock = False
    job = commit_dated_outputs(cluster, BLOB_BYTES, OUTPUT_COUNT)
    set_available_bytes(cluster, 0)
    cluster.run_for(3)
    drain_workers(cluster, workers := cluster.list_workers(), timeout_s=1000)
    cluster.run_for(delay_s)

    cluster.sink.evict_blobs(job)

    cluster.run_until(lambda: not any(worker.is_alive for worker in workers), timeout_s=30)
    finish_on_new_workers(cluster, job)
