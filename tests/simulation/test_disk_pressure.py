"""Jobs whose intermediate outputs exceed the disks of the workers that can run them."""

import pytest

from tests.simulation.jobs import BLOB_BYTES, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    add_wide_workers,
    describe_waits,
    finish_job,
    list_recomputed,
    list_replaced,
    lose_all_checkpoints,
    make_stamped,
    make_wide_consumer,
    make_workers,
    start_cluster,
    wait_for_rows,
)
from tests.simulation.worker import WorkerOptions

pytestmark = pytest.mark.usefixtures("keep_unplaced_inputs_revocable")

SMALL_DISK = {"max_blob_count": 12, "disk_blob_count": 16, "memory_mb": 4000}


def make_cohort(sample_count, duration_s=0.3, chain_length=1):
    """Each sample has a blob that is read before and after the cohort step. No task reads two blobs."""

    def make_step(task_id, inputs, output_bytes=32):
        program = Program(duration_s=duration_s, output_bytes=output_bytes, is_stamped=True)
        return make_command(task_id, inputs, program, memory_mb=1000)

    samples, steps = range(sample_count), ["trim", "sort", "align"][-chain_length:]
    return [
        *(
            make_step(f"{step}-{index}", [f"{steps[level - 1]}-{index}"] * (level > 0), BLOB_BYTES)
            for level, step in enumerate(steps)
            for index in samples
        ),
        *(make_step(f"stats-{index}", [f"align-{index}"]) for index in samples),
        make_step("cohort", [f"stats-{index}" for index in samples]),
        *(make_step(f"call-{index}", [f"align-{index}", "cohort"]) for index in samples),
    ]


def start_small_cluster(workers, capacity_bytes=1 << 40, **options):
    cluster = start_cluster(workers, tick_interval_s=0.1, checkpoint_capacities=(capacity_bytes,) * 3, **options)
    cluster.sink.storage.capacity_bytes = capacity_bytes
    return cluster


def run_cohort(cluster, sample_count=48, partitions=None, timeout_s=300, **options):
    job = cluster.submit_job(make_cohort(sample_count, **options), partitions=partitions)
    cluster.run_until(lambda: not job.is_running, timeout_s=timeout_s)
    assert job.record.state == "succeeded"
    return job


@pytest.mark.parametrize(("worker_count", "slots"), [(2, 1), (4, 2), (3, 4)])
def test_outputs_leave_equal_disks(worker_count, slots):
    cluster = start_small_cluster(make_workers(worker_count, slots=slots, **SMALL_DISK))
    finish_job(cluster, run_cohort(cluster))
    assert not cluster.counts["recomputations"]


@pytest.mark.parametrize("is_busy", [False, True], ids=["idle", "busy"])
def test_workers_that_cannot_run_the_job_do_not_count(is_busy):
    small_workers = [WorkerOptions(f"small-{index}", slots=8, memory_mb=500) for index in range(2)]
    cluster = start_small_cluster([*make_workers(2, slots=1, **SMALL_DISK), *small_workers])
    if is_busy:
        cluster.submit_job([make_synthetic("long", sleep_ms=5_000_000, cpus=8)])
    run_cohort(cluster, 34)


def test_long_task_on_the_same_workers_delays_no_move_to_the_stores():
    cluster = start_small_cluster(make_workers(2, **SMALL_DISK))
    cluster.submit_job([make_synthetic("long", sleep_ms=5_000_000)])
    run_cohort(cluster)


@pytest.mark.parametrize("scheduler_count", [1, 2])
def test_inputs_from_another_partition_leave_the_disks(scheduler_count):
    cluster = start_small_cluster(make_workers(2, **SMALL_DISK), scheduler_count=scheduler_count)
    finish_job(cluster, run_cohort(cluster, partitions=[0] * 48 + [1] * 97))
    assert not cluster.counts["recomputations"]


@pytest.mark.parametrize("slots", [(2, 1), (2, 4), (4, 1)])
def test_job_continues_after_a_batch_of_short_tasks_has_overfilled_the_disks(slots):
    workers = [WorkerOptions(f"host-{index}", count, **SMALL_DISK) for index, count in enumerate(slots)]
    run_cohort(start_small_cluster(workers), timeout_s=900, duration_s=0.01, chain_length=3)


@pytest.mark.parametrize("task_id", ["committed", "waiting"])
def test_stale_outputs_leave_full_disks(task_id):
    cluster = start_small_cluster(make_workers(2, **SMALL_DISK), BLOB_BYTES)
    program = Program(duration_s=5, output_bytes=BLOB_BYTES)
    job = cluster.submit_job([make_command("committed", [], program), make_command("waiting", ["committed"], program)])
    cluster.run_for(1)
    for worker in cluster.list_workers():
        for index in range(SMALL_DISK["disk_blob_count"] - 1):
            worker.executor.blobs.add(digest := bytes([index + 1]) * 32)
            worker.executor.holds[job.record.key, 0, job[task_id].index, digest] = {digest}
    cluster.restart_node("scheduler-0")

    cluster.run_for(60)

    assert job.record.state == "succeeded"


def start_unequal_cluster(max_blob_count, slot_counts, capacity_bytes, scheduler_count):
    disk = SMALL_DISK | {"max_blob_count": max_blob_count, "disk_blob_count": max_blob_count + 4}
    workers = [WorkerOptions(f"host-{index}", count, **disk) for index, count in enumerate(slot_counts)]
    return start_small_cluster(workers, capacity_bytes, scheduler_count=scheduler_count)


# The size of each disk, the slots of each worker, the schedulers, and the arguments of make_cohort.
LAYOUTS = [
    (12, (1, 4), 1, (24, 0.3, 3)),
    (12, (2, 2), 1, (48, 0.3, 1)),
    (10, (4, 1), 2, (48, 0.3, 2)),
    (10, (4, 4), 1, (48, 0.01, 2)),
    (8, (4, 2), 2, (16, 0.3, 3)),
    (8, (2, 1, 1), 2, (48, 0.01, 3)),
    (6, (4, 1), 2, (16, 0.01, 3)),
    (6, (4, 2), 1, (24, 0.3, 2)),
]


@pytest.mark.parametrize("store_blob_count", [2, 1000])
@pytest.mark.parametrize("is_split", [False, True], ids=["one partition", "two partitions"])
@pytest.mark.parametrize("layout", LAYOUTS, ids=str)
def test_cohort_that_exceeds_the_disks_waits_for_the_stores_and_loses_nothing(layout, is_split, store_blob_count):
    *disks, scheduler_count, (sample_count, *options) = layout
    cluster = start_unequal_cluster(*disks, store_blob_count * BLOB_BYTES, scheduler_count)
    lines = make_cohort(sample_count, *options)
    job = cluster.submit_job(lines, partitions=[is_split and index >= sample_count for index in range(len(lines))])
    if store_blob_count < sample_count:
        cluster.run_for(30)
        assert any(job.record.state == "succeeded" or "space" in describe_waits(cluster) for _ in range(30))
        add_store_space(cluster)

    finish_job(cluster, job)

    assert list_recomputed(job) == list_replaced(job) == []


def test_speculative_outputs_yield_their_space_to_the_audits_of_their_ancestors():
    cluster = start_unequal_cluster(12, (1, 4), 0, 1)
    job = cluster.submit_job(make_cohort(24, 2, 3), partitions=[0] * 24 + [1] * 97)
    cluster.run_for(62)
    add_store_space(cluster)

    finish_job(cluster, job)

    assert list_recomputed(job) == []


def add_store_space(cluster):
    for store in cluster.sink.storage, *cluster.checkpoint_stores:
        store.capacity_bytes = 1 << 40


def submit_waiting_outputs(cluster, count, group="all"):
    """Return a job with count stamped outputs. They are revocable if group is "all", and otherwise in a cut."""
    lines = [make_stamped(f"qc-{index}", group="all") for index in range(count)]
    job = cluster.submit_job([*lines, make_wide_consumer(*(line["id"] for line in lines), group=group)])
    wait_for_rows(cluster, job["consumer"].inputs)
    return job


def test_full_workers_keep_the_last_copies_that_the_stores_cannot_take_while_a_task_runs():
    cluster = start_small_cluster(make_workers(2, max_blob_count=4), 0)
    cluster.submit_job([make_command("long", [], Program(duration_s=60))])
    submit_waiting_outputs(cluster, 4)

    cluster.run_for(30)

    assert len(set().union(*(worker.executor.blobs for worker in cluster.list_workers()))) == 4


@pytest.mark.parametrize("group", ["all", "other"], ids=["revocable", "committed"])
@pytest.mark.parametrize("loses_checkpoints", [False, True])
def test_stamped_outputs_leave_full_workers_for_the_stores(loses_checkpoints, group):
    cluster = start_small_cluster(make_workers(2, max_blob_count=6, disk_blob_count=8))
    job = submit_waiting_outputs(cluster, 30, group)
    cluster.run_for(5)
    if loses_checkpoints:
        lose_all_checkpoints(cluster)
    add_wide_workers(cluster)

    finish_job(cluster, job)

    assert bool(list_recomputed(job)) == bool(list_replaced(job)) == (loses_checkpoints and group == "all")


def submit_preallocating_task(cluster, blob_count):
    for worker in cluster.list_workers():
        worker.executor.preallocated_counts["sort"] = blob_count
    return cluster.submit_job([make_command("sort", [], Program())])


def make_unequal_disks(larger_count=30):
    return [WorkerOptions(f"host-{count}", max_blob_count=15, disk_blob_count=count) for count in (20, larger_count)]


@pytest.mark.parametrize("larger_count", [21, 30])
def test_held_outputs_move_to_the_stores_for_a_task_that_preallocates(larger_count):
    waiting = submit_waiting_outputs(cluster := start_small_cluster(make_unequal_disks(larger_count)), 6)
    job = submit_preallocating_task(cluster, 18)

    cluster.run_for(30)

    assert job.record.state == "succeeded"
    add_wide_workers(cluster)
    finish_job(cluster, waiting)
    assert not cluster.counts["recomputations"]


def test_preallocating_task_waits_and_says_so_if_the_stores_cannot_take_the_held_outputs():
    waiting = submit_waiting_outputs(cluster := start_small_cluster(make_unequal_disks(21), 0), 8)
    job = submit_preallocating_task(cluster, 18)
    cluster.run_for(400)
    assert job.is_running and "Add disk space to the workers or the stores" in describe_waits(cluster)

    add_store_space(cluster)

    cluster.run_until(lambda: job.record.state == "succeeded", timeout_s=60)
    add_wide_workers(cluster)
    finish_job(cluster, waiting)
    assert not cluster.counts["recomputations"]


def test_task_that_fits_no_empty_disk_fails_once_the_held_outputs_have_left():
    submit_waiting_outputs(cluster := start_small_cluster(make_unequal_disks(21)), 8)
    job = submit_preallocating_task(cluster, 22)

    cluster.run_until(lambda: not job.is_running, timeout_s=400)

    assert "No space left on device" in job.get_failures()["sort"]


def test_mismatched_recomputations_do_not_fill_the_disks():
    cluster = start_small_cluster(make_workers(3, **SMALL_DISK | {"max_blob_count": 6, "disk_blob_count": 8}))
    job = cluster.submit_job([line | {"group": "all"} for line in make_cohort(36)])
    wait_for_rows(cluster, [job[f"align-{index}"] for index in range(36)])
    lose_all_checkpoints(cluster)

    cluster.run_for(300)

    assert job.record.state == "succeeded" and list_replaced(job)
