"""Which retained outputs the stores may evict for results."""

import pytest

from tests.simulation.jobs import BLOB_BYTES, Program, make_command
from tests.simulation.scenarios import start_cluster, wait_for_commit
from tests.simulation.test_durability import lose_all_checkpoints
from tests.simulation.test_turnover import WIDE_CPUS, drain_all
from tests.simulation.test_unreproducible import (
    count_retained,
    finish_on_new_workers,
    make_dated,
    make_revealing,
    make_wide_consumer,
)
from tests.simulation.worker import WorkerOptions


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_evicted_output_is_recomputed(is_cancelled):
    cluster = start_cluster(tick_interval_s=0.1)
    job = cluster.submit_job([make_command("a", [], Program(output_bytes=BLOB_BYTES)), make_wide_consumer("a")])
    wait_for_commit(cluster, job["a"])
    drain_all(cluster)
    if is_cancelled:
        cluster.sink.cancel_job(job)
        cluster.run_for(1)

    assert cluster.sink.evict_blobs(job) == 1
    lose_all_checkpoints(cluster)
    if is_cancelled:
        cluster.sink.retry_job(job)

    finish_on_new_workers(cluster, job)
    assert cluster.counts["recomputations"]


def test_moved_output_is_pinned_once_its_step_is_found_unreproducible():
    cluster = start_cluster(tick_interval_s=0.1)
    revealing = make_revealing(1) | {"cpus": WIDE_CPUS - 1}
    job = cluster.submit_job([revealing, make_dated("s1/qc"), make_wide_consumer("s0/qc", "s1/qc")])
    wait_for_commit(cluster, job["s1/qc"])
    drain_all(cluster)
    assert count_retained(job) == 1 and not job.logs[0][-1].unreproducible_steps
    for index in range(4):
        cluster.add_worker(WorkerOptions(f"medium-{index}", slots=WIDE_CPUS - 1))
    wait_for_commit(cluster, job["s0/qc"])

    assert cluster.sink.evict_blobs(job) == 0


def test_unreproducible_output_stays_while_its_consumers_output_is_evictable():
    cluster = start_cluster(tick_interval_s=0.1)
    derived = make_command("derived", ["s0/qc"], Program(output_bytes=BLOB_BYTES))
    job = cluster.submit_job([make_revealing(1), derived, make_wide_consumer("derived")])
    wait_for_commit(cluster, job["derived"])
    drain_all(cluster)
    cluster.run_for(5)

    assert cluster.sink.evict_blobs(job) == 1
    lose_all_checkpoints(cluster)

    finish_on_new_workers(cluster, job)


@pytest.mark.parametrize("is_failed_over", [False, True])
def test_evicted_output_is_copied_again_once_its_step_is_found_unreproducible(is_failed_over):
    cluster = start_cluster(tick_interval_s=0.1)
    cluster.can_shift_clock = False  # The stores then retain each output, unpinned, while its workers hold it.
    job = cluster.submit_job([make_revealing(5), make_dated("s1/qc"), make_wide_consumer("s0/qc", "s1/qc")])
    cluster.run_until(lambda: count_retained(job))
    assert cluster.sink.evict_blobs(job) == 1
    cluster.run_until(lambda: job.logs[0][-1].unreproducible_steps)
    for name in cluster.scheduler_names if is_failed_over else ():
        cluster.restart_node(name)

    cluster.run_for(30)

    (digest,) = job["s1/qc"].committed_attempt.expected_output.list_blob_digests()
    assert (job.record.key, digest) in cluster.sink.blobs
    lose_all_checkpoints(cluster)
    finish_on_new_workers(cluster, job)
