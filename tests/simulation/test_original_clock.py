"""Lost outputs that hold the day of their execution."""

import pytest
from msgspec.structs import replace

from forerun.partition.checkpoints.policy import SECONDS_PER_DAY
from tests.simulation.jobs import BLOB_BYTES, Program, make_command
from tests.simulation.scenarios import finish_job, start_cluster, wait_for_commit
from tests.simulation.test_reuse import make_lines, run_first_night, run_next_night
from tests.simulation.test_turnover import WIDE_CPUS, add_wide_workers
from tests.simulation.test_unreproducible import (
    NO_CHECKPOINTS,
    commit_dated_outputs,
    count_retained,
    finish_on_new_workers,
    make_dated,
    make_wide_consumer,
)
from tests.simulation.worker import WorkerOptions


def get_logged_start_time(job, task_id):
    rows = (row for log in job.logs for batch in log for row in zip(batch.tasks, batch.start_times, strict=True))
    return next(start_time for task, start_time in rows if job.tasks[task].id == task_id)


def test_start_time_is_kept_through_a_chain_of_reuse():
    cluster, first = run_first_night(make_lines())
    second, _ = run_next_night(cluster, [first], make_lines())
    third, _ = run_next_night(cluster, [second], make_lines(call={"version": 1}))

    assert get_logged_start_time(third, "align") == get_logged_start_time(first, "align") > 0


@pytest.mark.parametrize("output_bytes", [BLOB_BYTES, 10 << 30])
@pytest.mark.parametrize("remaining_s", [40_000, 12], ids=["noon", "close to midnight"])
def test_dated_output_is_recomputed_by_slower_workers_on_a_later_day(remaining_s, output_bytes):
    cluster = start_cluster(checkpoint_capacities=NO_CHECKPOINTS, tick_interval_s=0.25)
    cluster.command_clock_offset_s = 20_000 * SECONDS_PER_DAY - remaining_s - cluster.loop.now
    cluster.dated_task_ids.add("qc")
    dated = make_command("qc", [], Program(duration_s=10, output_bytes=output_bytes))
    job = cluster.submit_job([dated, make_wide_consumer("qc")])
    wait_for_commit(cluster, job["qc"])
    assert cluster.written_days == {"qc": 19_999}
    cluster.command_clock_offset_s += SECONDS_PER_DAY
    for worker in cluster.list_workers():
        cluster.kill_node(worker.name)
    for index in range(2):
        cluster.add_worker(WorkerOptions(f"slow-{index}", slots=WIDE_CPUS, slowdown=2))

    finish_job(cluster, job)

    assert count_retained(job) == 0


def test_input_time_is_kept_through_a_chain_of_reuse():
    cluster, first = run_first_night(make_lines())
    second, _ = run_next_night(cluster, [first], make_lines())
    third, _ = run_next_night(cluster, [second], make_lines(call={"version": 1}))

    input_times = {item for log in third.logs for batch in log for item in batch.input_times.items()}
    assert input_times == {(first.record.id, first.record.input_time)}


def start_untraced_cluster(available_bytes):
    cluster = start_cluster(checkpoint_capacities=NO_CHECKPOINTS, tick_interval_s=0.1)
    cluster.can_shift_clock = False
    set_available_bytes(cluster, available_bytes)
    return cluster


def set_available_bytes(cluster, available_bytes):
    for store in cluster.checkpoint_stores:
        store.available_bytes = available_bytes


@pytest.mark.parametrize("fitting_count", [0, 2])
def test_unreplayable_outputs_do_not_block_small_stores(fitting_count):
    job = commit_dated_outputs(cluster := start_untraced_cluster(2 * fitting_count * BLOB_BYTES), BLOB_BYTES, count=8)
    set_available_bytes(cluster, fitting_count * BLOB_BYTES)  # The simulated stores do not subtract what they retain.
    cluster.restart_node("scheduler-0")
    cluster.run_for(10)

    assert count_retained(job) == cluster.sink.evict_blobs(job) == fitting_count
    add_wide_workers(cluster)
    finish_job(cluster, job)


@pytest.mark.parametrize("has_derived_output", [False, True])
@pytest.mark.parametrize("log", ["unread", "current", "version 5"])
def test_unreplayable_output_is_retained_once_the_stores_have_space(log, has_derived_output):
    cluster = start_untraced_cluster(available_bytes=0)
    lines = [make_dated("qc"), make_command("derived", ["qc"], Program(output_bytes=BLOB_BYTES))]
    del lines[1 + has_derived_output :]
    job = cluster.submit_job([*lines, make_wide_consumer(lines[-1]["id"])])
    wait_for_commit(cluster, job["qc"])
    cluster.can_shift_clock = True
    cluster.run_for(5)
    if log == "version 5":
        job.logs[0][:] = [replace(batch, unreplayable=None) for batch in job.logs[0]]
    if log != "unread":
        cluster.restart_node("scheduler-0")
    set_available_bytes(cluster, 100 * BLOB_BYTES)
    cluster.run_for(15)

    assert count_retained(job) == 1
    finish_on_new_workers(cluster, job)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no store has space for the output")
def test_unreplayable_output_survives_beside_full_stores():
    job = commit_dated_outputs(cluster := start_untraced_cluster(available_bytes=0), BLOB_BYTES)
    finish_on_new_workers(cluster, job)


@pytest.mark.parametrize(
    ("period_s", "zone_offset_s", "slowdown"),
    [
        pytest.param(60, 0, 1, id="minute, equal speed"),
        pytest.param(SECONDS_PER_DAY, -3600, 1, id="local day, equal speed"),
        pytest.param(60, 0, 2, id="minute, slower"),
        pytest.param(SECONDS_PER_DAY, -3600, 0.25, id="local day, faster"),
        pytest.param(60, 0, 0.1, id="minute, faster"),
    ],
)
def test_minute_or_local_day_is_recomputed(period_s, zone_offset_s, slowdown):
    check_recomputed_stamp(period_s, zone_offset_s, [slowdown] * 2)


def test_minute_is_recomputed_by_workers_of_unequal_speed():
    check_recomputed_stamp(60, 0, [2, 3])


@pytest.mark.parametrize("slowdown", [0.25, 3])
@pytest.mark.parametrize("stamp_progress", [0.6, 0.65])
def test_local_day_in_the_middle_of_a_command_is_recomputed(stamp_progress, slowdown):
    check_recomputed_stamp(SECONDS_PER_DAY, -3600, [slowdown] * 2, stamp_progress)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no start_time gives the original stamp")
def test_minute_in_the_middle_of_a_command_is_recomputed():
    check_recomputed_stamp(60, 0, [3] * 2, stamp_progress=0.5)


def check_recomputed_stamp(period_s, zone_offset_s, slowdowns, stamp_progress=1):
    """The original execution spans 01:00 UTC."""
    cluster = start_cluster(checkpoint_capacities=NO_CHECKPOINTS, tick_interval_s=0.5)
    cluster.command_clock_offset_s = 20_000 * SECONDS_PER_DAY + 3550 - cluster.loop.now
    cluster.stamp_period_s, cluster.zone_offset_s = period_s, zone_offset_s
    cluster.stamp_progress = stamp_progress
    cluster.dated_task_ids.add("qc")
    dated = make_command("qc", [], Program(duration_s=80, output_bytes=BLOB_BYTES))
    job = cluster.submit_job([dated, make_wide_consumer("qc")])
    cluster.run_until(lambda: job["qc"].committed_attempt, timeout_s=200)
    cluster.command_clock_offset_s += 2 * SECONDS_PER_DAY
    for worker in cluster.list_workers():
        cluster.kill_node(worker.name)
    for index, slowdown in enumerate(slowdowns):
        cluster.add_worker(WorkerOptions(f"new-{index}", slots=WIDE_CPUS, slowdown=slowdown))

    cluster.run_until(lambda: not job.is_running, timeout_s=4000)

    assert job.record.state == "succeeded"
