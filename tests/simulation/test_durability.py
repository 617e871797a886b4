"""Committed outputs with an unnoticed date, when workers give them up or stores lose them."""

import pytest

from forerun.messages.checkpoints import Checkpoint, SyncCheckpoints
from forerun.partition.checkpoints.table import MAX_STORE_WAIT_S
from tests.simulation.jobs import BLOB_BYTES, Program, make_command
from tests.simulation.scenarios import finish_job, lose_all_blobs, make_workers, start_cluster, wait_for_commit
from tests.simulation.test_turnover import WIDE_CPUS, add_wide_workers, drain_all, list_checkpoints
from tests.simulation.test_unreproducible import (
    checkpoint_unnoticed_date,
    commit_dated_outputs,
    count_retained,
    finish_on_new_workers,
    make_aligned,
    make_dated,
    make_revealing,
    make_wide_consumer,
)
from tests.simulation.turnover import drain_workers
from tests.simulation.worker import WorkerOptions


def lose_all_checkpoints(cluster):
    for store in cluster.checkpoint_stores:
        store.drop_entries(list(store.entries))


def set_available_bytes(cluster, byte_count):
    for store in cluster.checkpoint_stores:
        store.available_bytes = byte_count


@pytest.mark.parametrize("has_remaining_worker", [False, True])
def test_output_survives_any_loss_straight_after_a_drain(has_remaining_worker):
    job = commit_dated_outputs(cluster := start_cluster(make_workers(2)), BLOB_BYTES, 6)
    holders = cluster.list_workers()
    if has_remaining_worker:
        cluster.add_worker(WorkerOptions("remaining"))
    cluster.run_for(2)
    drain_workers(cluster, holders, timeout_s=1000)
    cluster.run_until(lambda: not all(worker.is_alive for worker in holders))

    assert count_retained(job) == 6
    lose_all_checkpoints(cluster)
    cluster.restart_node("scheduler-0")
    finish_on_new_workers(cluster, job)


def test_full_workers_keep_what_the_stores_cannot_retain_while_a_task_runs():
    cluster = start_cluster(make_workers(2, max_blob_count=4), tick_interval_s=0.1)
    set_available_bytes(cluster, BLOB_BYTES)
    cluster.submit_job([make_command("long", [], Program(duration_s=60))])
    commit_dated_outputs(cluster, BLOB_BYTES, 4)

    cluster.run_for(30)

    assert [len(worker.executor.blobs) for worker in cluster.list_workers()] == [4, 4]


def test_unreproducible_output_is_retained_once_the_stores_have_space():
    set_available_bytes(cluster := start_cluster(tick_interval_s=0.1), 0)
    job = cluster.submit_job([make_revealing(1), make_dated("s1/qc", duration_s=10), make_wide_consumer("s1/qc")])
    wait_for_commit(cluster, job["s1/qc"])

    set_available_bytes(cluster, 1 << 40)
    cluster.run_for(5)

    assert count_retained(job) == 1


@pytest.mark.parametrize(("blob_counts", "expected_count"), [((100, 0, 0), 0), ((0, 100, 100), 1)])
def test_retention_is_sized_by_a_majority_of_stores(blob_counts, expected_count):
    cluster = start_cluster(tick_interval_s=0.1)
    for store, blob_count in zip(cluster.checkpoint_stores, blob_counts, strict=True):
        store.available_bytes = blob_count * BLOB_BYTES
    job = commit_dated_outputs(cluster, BLOB_BYTES)
    cluster.run_for(2)

    drain_all(cluster)

    assert count_retained(job) == expected_count


def test_drain_beside_a_remaining_holder_ends_although_the_stores_take_nothing():
    commit_dated_outputs(cluster := start_cluster(make_workers(2), tick_interval_s=0.1), BLOB_BYTES)
    cluster.run_for(2)
    cluster.nodes["scheduler-0"].publish_blobs = lambda *_: None

    drain_workers(cluster, [worker := cluster.list_workers()[0]], timeout_s=1000)
    cluster.run_for(90)

    assert not worker.is_alive


def test_drain_retains_nothing_if_the_outputs_need_the_space_for_one_copy_each():
    set_available_bytes(cluster := start_cluster(tick_interval_s=0.1), 4 * BLOB_BYTES)
    job = commit_dated_outputs(cluster, BLOB_BYTES, 10)

    drain_all(cluster)

    assert (count_retained(job), len(list_checkpoints(cluster, job))) == (0, 10)


def test_moved_outputs_yield_to_a_result_that_has_read_them(monkeypatch):
    monkeypatch.setattr("tests.simulation.sink.check_freed_outputs", lambda *_: None)  # The consumer is uncommitted.
    set_available_bytes(cluster := start_cluster(tick_interval_s=0.1), 4 * BLOB_BYTES)
    merge = make_command("merge", ["s1/qc"], Program(output_bytes=5 * BLOB_BYTES), cpus=WIDE_CPUS)
    job = cluster.submit_job([make_dated("s1/qc"), merge])
    wait_for_commit(cluster, job["s1/qc"])
    drain_all(cluster)
    cluster.nodes["scheduler-0"].publish_blobs = lambda *_: None
    cluster.run_for(30)
    assert cluster.sink.blobs

    add_wide_workers(cluster)
    cluster.run_for(30)

    assert not cluster.sink.blobs


def start_small_cluster(store_blob_count):
    workers, capacities = make_workers(2, max_blob_count=6, disk_blob_count=8), (store_blob_count * BLOB_BYTES,) * 3
    cluster = start_cluster(workers, tick_interval_s=0.1, checkpoint_capacities=capacities)
    set_available_bytes(cluster, 4 * BLOB_BYTES)
    return cluster


@pytest.mark.parametrize("partition_count", [1, 2])
@pytest.mark.parametrize(("store_blob_count", "lost_store_index"), [(10, None), (40, 0), (40, 1), (40, 2)])
def test_irreplaceable_outputs_beyond_retention_spill(store_blob_count, lost_store_index, partition_count):
    cluster = start_small_cluster(store_blob_count)
    lines = [make_revealing(1), *(make_dated(f"s{index}/qc", ["s0/qc"]) for index in range(1, 30))]
    lines.append(make_wide_consumer(*(line["id"] for line in lines)))
    job = cluster.submit_job(lines, partitions=[index * partition_count // len(lines) for index in range(len(lines))])

    cluster.run_until(lambda: not job.is_running or all(task.committed_attempt for task in job["consumer"].inputs))

    assert job.is_running
    if lost_store_index is not None:
        store = cluster.checkpoint_stores[lost_store_index]
        store.drop_entries(list(store.entries))
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert not cluster.counts["recomputations"]


def test_job_whose_irreplaceable_outputs_fit_nowhere_fails_soon_and_loses_none():
    cluster = start_small_cluster(store_blob_count=4)
    lines = [make_dated(f"s{index}/qc", ["s0/qc"]) for index in range(1, 80)]
    lines += [make_command(f"wide-{each['id']}", [each["id"]], Program(), cpus=WIDE_CPUS) for each in lines]
    job = cluster.submit_job([make_revealing(1), *lines])

    cluster.run_for(200)

    assert job.record.state == "failed"
    set_available_bytes(cluster, 1 << 40)
    add_wide_workers(cluster)
    cluster.sink.retry_job(job)
    finish_job(cluster, job)
    assert not cluster.counts["recomputations"]


def test_step_that_faulty_machines_marked_finishes_beyond_the_space_of_the_stores():
    cluster = start_small_cluster(store_blob_count=4)
    lines = [
        make_aligned(0, differing_attempt_count=1),
        *(make_aligned(each, 2, corrupt_attempts=1) for each in (1, 2)),
    ]
    lines += [make_aligned(index) | {"inputs": ["s1/align", "s2/align"]} for index in range(3, 40)]
    consumers = [make_command(f"wide-{each['id']}", [each["id"]], Program(), cpus=WIDE_CPUS) for each in lines]
    job = cluster.submit_job(lines + consumers)

    cluster.run_until(lambda: not job.is_running or all(job[each["id"]].committed_attempt for each in lines), 600)

    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert job.summaries[0].counters.unreproducible_steps == ["align"]


def test_running_retry_outlasts_the_failure_of_tasks_that_do_not_fit():
    workers = make_workers(2, slots=3, max_blob_count=6, disk_blob_count=8)
    cluster = start_cluster(workers, tick_interval_s=0.1, checkpoint_capacities=(0, 0, 0))
    set_available_bytes(cluster, 4 * BLOB_BYTES)
    lines = [make_dated(f"s{index}/qc", ["s0/qc"]) for index in range(1, 80)]
    lines += [make_command(f"wide-{each['id']}", [each["id"]], Program(), cpus=WIDE_CPUS) for each in lines]
    retried = make_command("long", [], Program(duration_s=200, differing_attempt_count=1))
    job = cluster.submit_job([retried, make_revealing(1), *lines])

    cluster.run_for(600)

    assert job.record.state == "failed"
    assert job["long"].committed_attempt


def submit_preallocating_task(cluster, blob_count):
    for worker in cluster.list_workers():
        worker.executor.preallocated_counts["sort"] = blob_count
    return cluster.submit_job([make_command("sort", [], Program())])


def start_unequal_cluster(larger_count=30):
    workers = [WorkerOptions(f"host-{count}", max_blob_count=15, disk_blob_count=count) for count in (20, larger_count)]
    return start_cluster(workers, tick_interval_s=0.1)


@pytest.mark.parametrize("larger_count", [21, 30])
def test_held_outputs_move_to_the_stores_for_a_task_that_preallocates(larger_count):
    dated = commit_dated_outputs(cluster := start_unequal_cluster(larger_count), BLOB_BYTES, 6)
    job = submit_preallocating_task(cluster, 18)

    cluster.run_for(30)

    assert job.record.state == "succeeded"
    lose_all_checkpoints(cluster)
    finish_on_new_workers(cluster, dated)


def test_preallocating_task_fails_until_a_retry_if_the_stores_cannot_retain_the_held_outputs():
    set_available_bytes(cluster := start_unequal_cluster(), BLOB_BYTES)
    dated = commit_dated_outputs(cluster, BLOB_BYTES, 6)
    job = submit_preallocating_task(cluster, 18)

    cluster.run_for(120)

    assert job.record.state == "failed"
    assert "Add disk space" in job.get_failures()["sort"]
    assert [len(worker.executor.blobs) for worker in cluster.list_workers()] == [6, 6]
    set_available_bytes(cluster, 1 << 40)
    cluster.sink.retry_job(job)
    cluster.run_until(lambda: not job.is_running)
    assert job.record.state == "succeeded"
    finish_on_new_workers(cluster, dated)


@pytest.mark.parametrize("partitions", [None, [0, 1]])
@pytest.mark.parametrize("is_published", [False, True])
def test_output_that_every_store_has_lost_is_recomputed(is_published, partitions):
    cluster = start_cluster(tick_interval_s=0.1)
    producer = make_command("align", [], Program(output_bytes=BLOB_BYTES), publish=is_published)
    job = cluster.submit_job([producer, make_wide_consumer("align")], partitions=partitions)
    wait_for_commit(cluster, job["align"])
    drain_all(cluster)
    assert cluster.sink.blobs
    cluster.sink.blobs.clear()
    lose_all_checkpoints(cluster)
    add_wide_workers(cluster)

    cluster.run_for(60)

    assert job.record.state == "succeeded"


def test_job_fails_until_a_retry_if_the_store_with_the_only_copy_stays_absent():
    job, store = checkpoint_unnoticed_date(cluster := start_cluster(tick_interval_s=0.25))
    store.is_available = False
    add_wide_workers(cluster)

    cluster.run_for(MAX_STORE_WAIT_S + 100)

    assert job.record.state == "failed"
    assert "an absent store may have it" in job.get_failures()["consumer"]
    store.is_available, recomputation_count = True, cluster.counts["recomputations"]
    cluster.sink.retry_job(job)
    finish_job(cluster, job)
    assert cluster.counts["recomputations"] == recomputation_count


def test_late_drop_of_a_second_checkpoint_leaves_the_first():
    job, first = checkpoint_unnoticed_date(cluster := start_cluster(tick_interval_s=0.1))
    ((key, sizes),) = first.entries.items()
    second = next(store for store in cluster.checkpoint_stores if store is not first)
    second.keys_by_digest |= {digest: set() for digest in sizes}
    second.sync_checkpoints(SyncCheckpoints(key[0], [Checkpoint(key[1], sizes, [])], []))
    cluster.run_for(5)

    second.sync_checkpoints(SyncCheckpoints(key[0], [], [key[1]]))

    assert list_checkpoints(cluster, job) == ["s1/qc"]
    lose_all_blobs(cluster)
    finish_on_new_workers(cluster, job)
