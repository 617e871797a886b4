"""Steps that pass their audits by chance."""

from unittest.mock import Mock

import pytest

from forerun.partition.checkpoints.policy import SECONDS_PER_DAY
from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    finish_job,
    get_owner_name,
    lose_all_blobs,
    make_workers,
    start_cluster,
    sum_counter,
    wait_for_commit,
)
from tests.simulation.test_turnover import WIDE_CPUS, add_wide_workers, drain_all, list_checkpoints
from tests.simulation.turnover import drain_workers, replace_workers
from tests.simulation.worker import WorkerOptions

NO_CHECKPOINTS = (0, 0, 0)


def make_dated(task_id, inputs=(), output_bytes=BLOB_BYTES, **program_fields):
    program = Program(Behavior.DIFFERS_WHEN_RECOMPUTED, output_bytes=output_bytes, **program_fields)
    return make_command(task_id, inputs, program, group=task_id.partition("/")[0])


def make_revealing(duration_s):
    """Return a task whose failed audits show that the step `qc` is unreproducible."""
    return make_dated("s0/qc", differing_attempt_count=2, duration_s=duration_s)


def make_wide_consumer(*inputs):
    return make_command("consumer", inputs, Program(), cpus=WIDE_CPUS)


def finish_on_new_workers(cluster, job):
    replace_workers(cluster, cluster.list_workers())
    add_wide_workers(cluster)
    finish_job(cluster, job)


def test_outputs_are_on_the_stores_when_the_step_is_first_named():
    cluster = start_cluster(checkpoint_capacities=NO_CHECKPOINTS)
    job = cluster.submit_job([make_revealing(2), make_dated("s1/qc"), make_wide_consumer("s0/qc", "s1/qc")])
    wait_for_commit(cluster, job["s0/qc"])
    cluster.sink.cancel_job(job)
    cluster.run_for(1)
    replace_workers(cluster, cluster.list_workers())
    cluster.sink.retry_job(job)

    finish_on_new_workers(cluster, job)

    assert cluster.counts["recomputations"] == 0


@pytest.mark.parametrize("output_bytes", [32, BLOB_BYTES])
@pytest.mark.parametrize("is_revealed_first", [False, True])
def test_output_that_was_derived_from_a_released_one_stays_available(is_revealed_first, output_bytes):
    cluster = start_cluster(checkpoint_capacities=NO_CHECKPOINTS)
    lines = [make_dated("s1/qc", output_bytes=output_bytes, duration_s=10 if is_revealed_first else 0.1)]
    lines += [make_command("derived", ["s1/qc"], Program(output_bytes=BLOB_BYTES)), make_wide_consumer("derived")]
    job = cluster.submit_job([make_revealing(2), *lines])
    cluster.run_for(20)
    cluster.restart_node("scheduler-0")

    finish_on_new_workers(cluster, job)


def test_output_that_another_partition_derived_from_a_released_one_stays_available():
    cluster = start_cluster(scheduler_count=2, checkpoint_capacities=NO_CHECKPOINTS)
    lines = [make_revealing(2), make_dated("s1/qc")]
    lines += [
        make_command(name, [source], Program(output_bytes=BLOB_BYTES)) for name, source in [("a", "s1/qc"), ("b", "a")]
    ]
    job = cluster.submit_job([*lines, make_wide_consumer("b")], partitions=[0, 0, 1, 2, 2])
    cluster.run_for(20)

    finish_on_new_workers(cluster, job)


def count_retained(job):
    return sum(len(batch.stored) for log in job.logs for batch in log)


def test_late_retention_is_logged_in_entries_of_bounded_size(monkeypatch):
    monkeypatch.setattr("forerun.partition.commit.pipeline.MAX_BATCH_FILES", 4)
    cluster = start_cluster(checkpoint_capacities=NO_CHECKPOINTS)
    lines = [make_revealing(5), *(make_dated(f"s{index}/qc") for index in range(1, 20))]
    job = cluster.submit_job([*lines, make_wide_consumer(*(line["id"] for line in lines))])
    wait_for_commit(cluster, job["s0/qc"])
    cluster.run_for(0.5)

    assert count_retained(job) == 20
    assert max(len(set(batch.stored).difference(batch.tasks)) for batch in job.logs[0]) == 4
    finish_on_new_workers(cluster, job)


def make_aligned(index, duration_s=0.1, differing_attempt_count=0, **fields):
    program = Program(duration_s=duration_s, output_bytes=BLOB_BYTES, differing_attempt_count=differing_attempt_count)
    return make_command(f"s{index}/align", [], program, group=f"s{index}", **fields)


def run_alignments(cluster, lines):
    job = cluster.submit_job([*lines, make_wide_consumer(*(line["id"] for line in lines))])
    cluster.run_for(30)
    cluster.restart_node("scheduler-0")
    cluster.run_for(30)
    add_wide_workers(cluster)
    finish_job(cluster, job)
    return job


def test_retained_outputs_leave_half_of_the_space_to_the_results():
    cluster = start_cluster()
    for store in cluster.checkpoint_stores:
        store.available_bytes = 8 * BLOB_BYTES
    lines = [make_aligned(0, differing_attempt_count=1), *(make_aligned(index) for index in range(1, 20))]
    job = cluster.submit_job([*lines, make_wide_consumer(*(line["id"] for line in lines))])
    cluster.run_for(30)
    assert (count_retained(job), sum(bool(task.committed_attempt) for task in job.tasks)) == (4, 20)


@pytest.mark.parametrize("is_first", [False, True])
def test_audit_on_two_faulty_machines_is_outweighed_by_audits_on_one(is_first):
    lines = [make_aligned(0, 0.1 if is_first else 5, differing_attempt_count=1)]
    lines += [make_aligned(index, 2, corrupt_attempts=1) for index in (1, 2)]
    lines += [make_aligned(index, 15) for index in (3, 4)]

    job = run_alignments(start_cluster(make_workers(4, slots=4)), lines)

    assert count_retained(job) == len(lines) * is_first
    assert job.summaries[0].counters.unreproducible_steps == ["align"] * is_first


def test_marked_step_is_retained_after_audits_that_one_machine_failed():
    cluster = start_cluster(make_workers(4, slots=4))
    lines = [
        make_aligned(0, differing_attempt_count=1),
        *(make_aligned(each, 2, corrupt_attempts=1) for each in (1, 2)),
    ]
    job = cluster.submit_job([*lines, make_aligned(3, 15), make_wide_consumer("s3/align")])

    cluster.run_for(30)

    assert count_retained(job) == 1


def test_partition_that_was_in_a_takeover_learns_of_the_step():
    cluster = start_cluster(scheduler_count=2, checkpoint_capacities=NO_CHECKPOINTS)
    job = cluster.submit_job(
        [make_revealing(2), make_dated("s1/qc"), make_wide_consumer("s1/qc")], partitions=[0, 1, 1]
    )
    cluster.run_until(lambda: len(job["s0/qc"].attempts) == 3)
    cluster.run_for(1.8)
    assert get_owner_name(job, "s0/qc") != get_owner_name(job, "s1/qc")
    cluster.kill_node(get_owner_name(job, "s1/qc"))
    cluster.run_for(15)

    finish_on_new_workers(cluster, job)


def commit_dated_outputs(cluster, output_bytes, count=1):
    lines = [make_dated(f"s{index}/qc", output_bytes=output_bytes) for index in range(count)]
    job = cluster.submit_job([*lines, make_wide_consumer(*(line["id"] for line in lines))])
    cluster.run_until(lambda: all(task.committed_attempt for task in job["consumer"].inputs))
    return job


@pytest.mark.parametrize("output_bytes", [BLOB_BYTES, 1 << 30])
def test_output_with_an_unnoticed_date_outlives_its_workers(output_bytes):
    job = commit_dated_outputs(cluster := start_cluster(), output_bytes)
    cluster.run_for(1)
    finish_on_new_workers(cluster, job)


def test_drained_workers_hand_over_outputs_that_have_only_a_checkpoint():
    job = commit_dated_outputs(cluster := start_cluster(make_workers(2)), BLOB_BYTES, 6)
    cluster.run_for(2)
    assert len(list_checkpoints(cluster, job)) == 6
    holders = cluster.list_workers()
    cluster.add_worker(WorkerOptions("remaining"))
    cluster.run_for(2)
    drain_workers(cluster, holders, timeout_s=1000)
    cluster.run_until(lambda: not any(worker.is_alive for worker in holders))
    cluster.checkpoint_stores[0].drop_entries(list(cluster.checkpoint_stores[0].entries))

    add_wide_workers(cluster)
    finish_job(cluster, job)


def test_output_that_left_full_workers_survives_the_loss_of_its_checkpoint():
    job = commit_dated_outputs(cluster := start_cluster(make_workers(2, max_blob_count=4)), BLOB_BYTES, 12)
    cluster.run_for(10)
    for store in cluster.checkpoint_stores:
        store.drop_entries(list(store.entries))
    add_wide_workers(cluster)

    cluster.run_until(lambda: not job.is_running)

    assert job.record.state == "succeeded"


@pytest.mark.parametrize("cause", [None, "full disks", "lost worker", "failover"])
def test_stores_learn_that_checkpoints_may_be_only_copies(cause):
    cluster = start_cluster(make_workers(2, max_blob_count=4 if cause == "full disks" else 100))
    store = cluster.checkpoint_stores[0]
    store.sync_checkpoints = Mock(wraps=store.sync_checkpoints)
    commit_dated_outputs(cluster, BLOB_BYTES, 12)
    if cause == "lost worker":
        cluster.kill_node("worker-0")
    if cause == "failover":
        cluster.restart_node("scheduler-0")

    cluster.run_for(10)

    assert store.sync_checkpoints.call_args.args[0].is_redundant == (cause is None)


def test_drain_hands_a_checkpointed_output_over_only_once():
    commit_dated_outputs(cluster := start_cluster(make_workers(2), tick_interval_s=0.1), BLOB_BYTES, 12)
    cluster.submit_job([make_synthetic("long", sleep_ms=60_000)])
    cluster.run_for(2)
    holders = cluster.list_workers()
    cluster.add_worker(WorkerOptions("small", max_blob_count=4))
    replicator = cluster.nodes["scheduler-0"].core._replicator
    replicator.end_request = Mock(wraps=replicator.end_request)
    cluster.run_for(2)

    drain_workers(cluster, holders, timeout_s=1000)
    cluster.run_for(30)

    assert 12 <= sum(len(call.args[1].replicas) for call in replicator.end_request.call_args_list) <= 12 * len(holders)


def test_outputs_beyond_the_rate_limit_are_copied_when_their_day_ends():
    cluster = start_cluster(tick_interval_s=0.25)
    (scheduler,) = cluster.list_schedulers()
    scheduler.get_wall_time = lambda: SECONDS_PER_DAY - 20 + cluster.loop.now
    job = commit_dated_outputs(cluster, 10 << 30, count=4)
    cluster.run_for(10)
    assert cluster.counts["checkpoints"] == 1
    cluster.run_for(20)
    finish_on_new_workers(cluster, job)


@pytest.mark.parametrize(("output_bytes", "delay_s"), [(BLOB_BYTES, 0), (10 << 30, 30)], ids=["at once", "backlog"])
def test_output_with_an_unnoticed_date_survives_any_loss_of_workers(output_bytes, delay_s):
    """No recomputation restores these outputs. test_original_clock.py has the commands whose clock can be shifted."""
    cluster = start_cluster()
    cluster.can_shift_clock = False
    job = commit_dated_outputs(cluster, output_bytes, count=4)
    cluster.run_for(delay_s)
    finish_on_new_workers(cluster, job)


def checkpoint_unnoticed_date(cluster, inputs=()):
    """Return a job whose consumer needs the only checkpoint, and the store that has it."""
    for store in cluster.checkpoint_stores:
        store.available_bytes = BLOB_BYTES  # Too little to retain it.
    lines = [make_dated("s1/qc"), *(make_command(name, ["s1/qc"], Program(output_bytes=BLOB_BYTES)) for name in inputs)]
    job = cluster.submit_job([*lines, make_wide_consumer(lines[-1]["id"])])
    cluster.run_for(5)
    drain_all(cluster)
    cluster.run_for(5)
    assert list_checkpoints(cluster, job) == [lines[-1]["id"]]
    return job, next(store for store in cluster.checkpoint_stores if store.entries)


@pytest.mark.parametrize("inputs", [(), ("derived",)])
@pytest.mark.parametrize("restarts_scheduler", [False, True])
def test_checkpoint_that_cannot_be_recomputed_is_awaited(restarts_scheduler, inputs):
    cluster = start_cluster(tick_interval_s=0.1)
    job, store = checkpoint_unnoticed_date(cluster, inputs)
    store.is_available = False
    cluster.loop.call_later(100, setattr, store, "is_available", True)
    if restarts_scheduler:
        cluster.restart_node("scheduler-0")

    finish_on_new_workers(cluster, job)


def test_failed_reads_delete_no_checkpoint():
    cluster = start_cluster(tick_interval_s=0.1)
    job, _ = checkpoint_unnoticed_date(cluster)
    add_wide_workers(cluster)
    for worker in cluster.list_workers():
        worker.executor.reaches_stores = False
        cluster.loop.call_later(60, setattr, worker.executor, "reaches_stores", True)

    finish_job(cluster, job)


def test_bypassed_checkpoint_is_read_again_if_no_worker_can_recompute_it():
    cluster = start_cluster(make_workers(2, slots=2 * WIDE_CPUS, memory_mb=100), tick_interval_s=0.1)
    producer = make_command("align", [], Program(output_bytes=BLOB_BYTES), cpus=2 * WIDE_CPUS)
    job = cluster.submit_job([producer, make_wide_consumer("align") | {"memory_mb": 500}])
    cluster.run_until(lambda: list_checkpoints(cluster, job))
    for worker in cluster.list_workers():
        cluster.kill_node(worker.name)
    add_wide_workers(cluster)
    for worker in cluster.list_workers():
        worker.executor.reaches_stores = False
        cluster.loop.call_later(30, setattr, worker.executor, "reaches_stores", True)

    cluster.run_until(lambda: job.record.state == "succeeded", timeout_s=90)


@pytest.mark.parametrize("restarts_scheduler", [False, True])
@pytest.mark.parametrize("partitions", [None, [0, 1, 1]])
def test_recomputation_reads_the_committed_bytes_of_a_small_input(partitions, restarts_scheduler):
    cluster = start_cluster(checkpoint_capacities=NO_CHECKPOINTS)
    lines = [make_dated("header", output_bytes=32), make_command("align", ["header"], Program(output_bytes=BLOB_BYTES))]
    job = cluster.submit_job([*lines, make_wide_consumer("align")], partitions=partitions)
    cluster.run_for(5)
    if restarts_scheduler:
        cluster.restart_node("scheduler-0")

    finish_on_new_workers(cluster, job)

    assert [task.id for task in job.tasks if task.recomputation_counts] == ["align"]


@pytest.mark.parametrize("partitions", [None, [0, 1, 0, 1, 1]])
def test_step_is_named_and_its_outputs_outlive_the_workers(partitions):
    cluster = start_cluster(scheduler_count=2, checkpoint_capacities=NO_CHECKPOINTS)
    lines = [
        make_command("s1/qc", [], Program(output_bytes=BLOB_BYTES, differing_attempt_count=7), group="s1"),
        make_command("s2/qc", [], Program(Behavior.DIFFERS_WHEN_RECOMPUTED, output_bytes=BLOB_BYTES), group="s2"),
        make_command("corrupted", [], Program(output_bytes=BLOB_BYTES), corrupt_attempts=3),
        make_synthetic("slow", sleep_ms=20_000),
    ]
    job = cluster.submit_job([*lines, make_synthetic("join", [each["id"] for each in lines])], partitions=partitions)
    cluster.run_for(15)
    assert {name for summary in job.summaries for name in summary.counters.unreproducible_steps} == {"qc"}
    lose_all_blobs(cluster)

    finish_job(cluster, job)

    assert sum_counter(job, "recomputed_count") == 1


def test_task_that_never_passes_in_such_a_step_is_not_omitted():
    cluster = start_cluster()
    lines = [
        make_command("s1/qc", [], Program(differing_attempt_count=2)),
        make_command("s2/qc", [], Program(Behavior.NEVER_AGREES)),
        make_synthetic("cohort", ["s1/qc", "s2/qc"], max_failed_inputs=1),
    ]
    job = cluster.submit_job(lines)

    finish_job(cluster, job, "failed")

    assert job.get_failures().keys() == {"s2/qc", "cohort"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the result waits until space is added")
def test_result_does_not_wait_for_an_unreproducible_output_whose_consumer_waits_for_it():
    cluster = start_cluster()
    for store in cluster.checkpoint_stores:
        store.available_bytes = 4 * BLOB_BYTES
    result = make_command("call", ["s0/align"], Program(duration_s=10, output_bytes=5 * BLOB_BYTES), publish=True)
    report = make_command("report", ["s0/align", "call"], Program())
    job = cluster.submit_job([make_aligned(0, differing_attempt_count=1), result, report])
    wait_for_commit(cluster, job["s0/align"])
    for scheduler in cluster.list_schedulers():
        scheduler.publish_blobs = lambda *_: None

    cluster.run_for(75)

    assert any(batch.freed for log in job.logs for batch in log) or not job.is_running or not count_retained(job)
