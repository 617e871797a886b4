"""A revocable output is recomputed while its holders may still return, because idle slots cost nothing."""

import pytest

from forerun.partition.commit.copier import MAX_BATCHES_IN_FLIGHT
from tests.simulation.jobs import BLOB_BYTES, Program, make_command
from tests.simulation.lineage_checks import LineageChecker
from tests.simulation.scenarios import (
    add_wide_workers,
    count_attempts,
    finish_job,
    list_recomputed,
    make_wide_consumer,
    make_workers,
    start_cluster,
    wait_for_rows,
)
from tests.simulation.trees import MISSING_VERSION

STEP_COUNT, STEP_S = 5, 20


@pytest.mark.parametrize("absence_s", [30, 1000])
def test_lost_chain_takes_the_shorter_of_its_recomputation_and_the_absence(absence_s):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.25)
    program, ids = Program(duration_s=STEP_S, output_bytes=BLOB_BYTES), [f"step{n}" for n in range(STEP_COUNT)]
    lines = [make_command(each, ids[:index][-1:], program, group="all") for index, each in enumerate(ids)]
    job = cluster.submit_job([*lines, make_wide_consumer(ids[-1], group="all")])
    wait_for_rows(cluster, [job[ids[-1]]], 200)
    holders, lost_at = cluster.list_workers(), cluster.loop.now
    for worker in holders:
        cluster.kill_node(worker.name)
        cluster.loop.call_later(absence_s, cluster.start_node, worker.name, True, True)
    add_wide_workers(cluster)
    cluster.run_until(lambda: not job.is_running, timeout_s=300)
    assert cluster.loop.now - lost_at < min(absence_s + 3, 1.25 * STEP_COUNT * STEP_S)
    finish_job(cluster, job)
    assert set(count_attempts(job).values()) == {1}


def test_lost_results_are_recomputed_before_their_turn_to_be_copied(monkeypatch):
    monkeypatch.setattr("forerun.partition.commit.copier.MAX_COPY_BATCH_BLOBS", 1)
    cluster = start_cluster(make_workers(2), tick_interval_s=0.25)
    cluster.sink.storage.bytes_per_s = BLOB_BYTES / 20
    job = cluster.submit_job([make_command(f"result{n}", [], Program(output_bytes=BLOB_BYTES)) for n in range(12)])
    cluster.run_for(5)
    for worker in cluster.list_workers():
        cluster.kill_node(worker.name)
    add_wide_workers(cluster)
    cluster.run_for(10)
    assert len(list_recomputed(job)) == 12 - MAX_BATCHES_IN_FLIGHT
    cluster.sink.storage.bytes_per_s = 1e9
    finish_job(cluster, job)


@pytest.mark.parametrize(("absence_s", "expected_state"), [(STEP_COUNT * STEP_S, "succeeded"), (1000, "failed")])
def test_early_recomputation_without_its_mount_waits_for_the_holders(absence_s, expected_state, monkeypatch):
    if expected_state == "failed":  # The checker's model has no revocation for a lack of trees.
        monkeypatch.setattr(LineageChecker, "_check_revocations", lambda *_: None)
    cluster = start_cluster(make_workers(2), tick_interval_s=0.25)
    program, ids = Program(duration_s=STEP_S, output_bytes=BLOB_BYTES), [f"step{n}" for n in range(STEP_COUNT)]
    fields = {"group": "all", "mounts": ["/reference"]}
    lines = [make_command(each, ids[:index][-1:], program, **fields) for index, each in enumerate(ids)]
    job = cluster.submit_job([*lines, make_wide_consumer(ids[-1], group="all")])
    wait_for_rows(cluster, [job[ids[-1]]], 200)
    for worker in cluster.list_workers():
        cluster.kill_node(worker.name)
        cluster.loop.call_later(absence_s, cluster.start_node, worker.name, True, True)
    add_wide_workers(cluster)
    for worker in cluster.list_workers():
        worker.executor.trees.mount_version = MISSING_VERSION
    cluster.run_until(lambda: not job.is_running, timeout_s=300)
    assert job.record.state == expected_state
