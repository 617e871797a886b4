"""Jobs whose intermediate outputs exceed the disks of the workers that can run them."""

import pytest

from tests.simulation.jobs import BLOB_BYTES, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    WIDE_CPUS,
    add_wide_workers,
    finish_job,
    finish_on_new_workers,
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

SMALL_DISK = {"max_blob_count": 12, "disk_blob_count": 16, "memory_mb": 4000}
STORE_CAPACITIES = pytest.mark.parametrize("capacity_bytes", [0, 1 << 40], ids=["full stores", "empty stores"])


def make_cohort(sample_count, duration_s=0.3, chain_length=1, is_stamped=False):
    """Each sample has a blob that is read before and after the cohort step. No task reads two blobs."""

    def make_step(task_id, inputs, output_bytes=32):
        program = Program(duration_s=duration_s, output_bytes=output_bytes, is_stamped=is_stamped and output_bytes > 32)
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


@STORE_CAPACITIES
@pytest.mark.parametrize(("worker_count", "slots"), [(2, 1), (4, 2), (3, 4)])
def test_outputs_leave_equal_disks(worker_count, slots, capacity_bytes):
    cluster = start_small_cluster(make_workers(worker_count, slots=slots, **SMALL_DISK), capacity_bytes)
    finish_job(cluster, run_cohort(cluster))
    assert bool(cluster.counts["recomputations"]) == (not capacity_bytes)


@STORE_CAPACITIES
@pytest.mark.parametrize("is_busy", [False, True], ids=["idle", "busy"])
def test_workers_that_cannot_run_the_job_do_not_count(is_busy, capacity_bytes):
    small_workers = [WorkerOptions(f"small-{index}", slots=8, memory_mb=500) for index in range(2)]
    cluster = start_small_cluster([*make_workers(2, slots=1, **SMALL_DISK), *small_workers], capacity_bytes)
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


@pytest.mark.parametrize("duration_s", [0.3, 2])
def test_chains_are_evicted_and_recomputed_beside_full_stores(duration_s):
    workers = [WorkerOptions(f"host-{count}", count, **SMALL_DISK) for count in (1, 4)]
    run_cohort(start_small_cluster(workers, 0), 24, timeout_s=900, duration_s=duration_s, chain_length=3)


def test_outputs_for_another_partition_leave_the_disks_beside_full_stores():
    cluster = start_small_cluster(make_workers(2, **SMALL_DISK), 0)
    job = cluster.submit_job(make_cohort(48), partitions=[0] * 48 + [1] * 97)
    cluster.run_for(150)
    assert job.record.state == "succeeded"


def test_audits_run_on_a_disk_that_their_inputs_have_filled_beside_full_stores():
    disk = SMALL_DISK | {"max_blob_count": 10, "disk_blob_count": 14}
    workers = [WorkerOptions(f"host-{index}", count, **disk) for index, count in enumerate((4, 1))]
    cluster = start_small_cluster(workers, 0, scheduler_count=2)
    job = cluster.submit_job(make_cohort(48, chain_length=2), partitions=[0] * 193)
    cluster.run_for(300)
    assert job.record.state == "succeeded"


@pytest.mark.parametrize("sample_count", [12, 36])
def test_output_that_an_eviction_has_replaced_is_not_evicted_again(sample_count):
    """It would be evicted, recomputed and replaced for ever. The job ends, and a retry finishes it with more space."""
    cluster = start_small_cluster(make_workers(3, **SMALL_DISK | {"max_blob_count": 6, "disk_blob_count": 8}), 0)
    job = cluster.submit_job(make_cohort(sample_count, is_stamped=True))

    cluster.run_until(lambda: not job.is_running, timeout_s=600)

    assert max(sum(each.is_verified for each in job[f"align-{n}"].attempts) for n in range(sample_count)) <= 2
    assert all("Add disk space" in message for message in job.get_failures().values())
    cluster.sink.storage.capacity_bytes = 1 << 40
    cluster.sink.retry_job(job)
    finish_job(cluster, job)


@pytest.mark.parametrize("task_id", ["committed", "waiting"])
def test_stale_outputs_leave_full_disks(task_id):
    cluster = start_small_cluster(make_workers(2, **SMALL_DISK), 0)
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


def test_attempt_whose_audit_awaits_an_evicted_input_is_not_rolled_back():
    cluster = start_unequal_cluster(8, (4, 2), 0, 2)
    run_cohort(cluster, 16, [0] * 16 + [1] * 65, timeout_s=3000, chain_length=3)


@pytest.mark.parametrize(
    ("layout", "sample_count", "chain_length"),
    [((10, (4, 4), 8 * BLOB_BYTES, 1), 48, 2), ((6, (4, 1), 1 << 40, 2), 16, 3)],
    ids=["small stores", "empty stores"],
)
def test_short_tasks_that_each_fit_a_small_disk_finish(layout, sample_count, chain_length):
    cluster = start_unequal_cluster(*layout)
    job = cluster.submit_job(make_cohort(sample_count, 0.01, chain_length))
    cluster.run_until(lambda: not job.is_running or cluster.loop.now > 600, timeout_s=700)
    assert job.record.state == "succeeded"


def test_recomputation_does_not_fail_for_space_while_another_schedulers_partition_advances():
    cluster = start_unequal_cluster(8, (2, 1, 1), 0, 2)
    run_cohort(cluster, 48, [0] * 48 + [1] * 193, timeout_s=3000, duration_s=0.01, chain_length=3)


@pytest.mark.parametrize(("max_blob_count", "slot_counts"), [(12, (4, 4)), (10, (4, 4)), (6, (4, 2))])
def test_evictions_roll_back_no_attempt(max_blob_count, slot_counts):
    cluster = start_unequal_cluster(max_blob_count, slot_counts, 0, 1)
    run_cohort(cluster, 24, [0] * 24 + [1] * 73, timeout_s=3000, chain_length=2)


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


def submit_excess_of_cuts(cluster, *other_lines):
    lines = [make_stamped(f"s{index}/qc", group=f"s{index}") for index in range(40)]
    lines += [make_command(f"wide-{each['id']}", [each["id"]], Program(), cpus=WIDE_CPUS) for each in lines]
    return cluster.submit_job([*other_lines, *lines])


def test_job_whose_cuts_fit_nowhere_fails_soon_and_loses_none():
    cluster = start_small_cluster(make_workers(2, max_blob_count=6, disk_blob_count=8), 4 * BLOB_BYTES)
    job = submit_excess_of_cuts(cluster)

    cluster.run_for(200)

    assert job.record.state == "failed"
    cluster.sink.storage.capacity_bytes = 1 << 40
    add_wide_workers(cluster)
    cluster.sink.retry_job(job)
    finish_job(cluster, job)
    assert not cluster.counts["recomputations"]


def test_running_retry_outlasts_the_failure_of_tasks_that_do_not_fit():
    cluster = start_small_cluster(make_workers(2, slots=3, max_blob_count=6, disk_blob_count=8), 0)
    job = submit_excess_of_cuts(cluster, make_command("long", [], Program(duration_s=200, differing_attempt_count=1)))

    cluster.run_for(600)

    assert job.record.state == "failed"
    assert job["long"].committed_attempt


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


def test_preallocating_task_fails_until_a_retry_if_the_stores_cannot_take_the_held_outputs():
    waiting = submit_waiting_outputs(cluster := start_small_cluster(make_unequal_disks(21), 0), 8, group="other")
    job = submit_preallocating_task(cluster, 18)

    cluster.run_for(120)

    assert job.record.state == "failed"
    assert "Add disk space" in job.get_failures()["sort"]
    cluster.sink.storage.capacity_bytes = 1 << 40
    cluster.sink.retry_job(job)
    cluster.run_until(lambda: not job.is_running)
    assert job.record.state == "succeeded"
    finish_on_new_workers(cluster, waiting)
    assert not cluster.counts["recomputations"]
