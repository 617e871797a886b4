"""Outputs that no recomputation reproduces, when workers and checkpoints are lost. See invariant 17."""

from functools import partial

import pytest
from msgspec.structs import replace

from forerun.partition.commit.planner import MAX_PLACEMENT_WAIT_S, MAX_ROOT_WAIT_S, MAX_SETTLEMENT_WAIT_S
from tests.simulation import internals
from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    WIDE_CPUS,
    add_wide_workers,
    count_attempts,
    drain_all,
    finish_job,
    finish_on_new_workers,
    get_owner_name,
    list_recomputed,
    list_replaced,
    list_stored,
    lose_all_blobs,
    lose_all_checkpoints,
    make_stamped,
    make_wide_consumer,
    start_cluster,
    sum_counter,
    wait_for_commit,
    wait_for_rows,
)
from tests.simulation.turnover import drain_workers, replace_workers

SAMPLE_STEPS = {"trim": ["reference"], "align": ["{}/trim"], "sort": ["{}/align"], "call": ["{}/sort"]}


def make_cohort(step_s=0.1, **joint_fields):
    """Every step writes the time. The report of a sample reads its `sort` again after the cohort step."""
    make_step, groups = partial(make_stamped, duration_s=step_s), ["s0", "s1", "s2"]
    lines = [make_step("reference")]
    for group in groups:
        for step, inputs in SAMPLE_STEPS.items():
            lines.append(make_step(f"{group}/{step}", [each.format(group) for each in inputs], group=group))
    lines.append(make_step("joint", [f"{group}/call" for group in groups], **joint_fields))
    return lines + [make_step(f"{group}/report", [f"{group}/sort", "joint"], group=group) for group in groups]


def restart_schedulers(cluster, _job=None):
    for name in cluster.scheduler_names:
        cluster.restart_node(name)


def cancel_and_retry(cluster, job):
    cluster.sink.cancel_job(job)
    cluster.run_for(1)
    cluster.sink.retry_job(job)


EVENTS = pytest.mark.parametrize(
    "cause_event",
    [lambda *_: None, restart_schedulers, cancel_and_retry, lambda cluster, _: drain_all(cluster)],
    ids=["undisturbed", "failover", "retry", "drain"],
)


def submit_waiting_consumer(cluster, is_in_cut, output_bytes=BLOB_BYTES, **options):
    """Return a job whose chain of `a` and `b` is logged. If the consumer is in their group, they stay revocable."""
    lines = [make_stamped("a", group="s0"), make_stamped("b", ["a"], output_bytes, group="s0")]
    job = cluster.submit_job([*lines, make_wide_consumer("b", group="other" if is_in_cut else "s0")], **options)
    cluster.run_until(lambda: job["b"].committed_attempt if is_in_cut else job["b"].logged_attempt)
    return job


@EVENTS
@pytest.mark.parametrize("partitions", [None, [0, 0, 1]], ids=["one partition", "two partitions"])
def test_committed_output_survives_the_loss_of_every_worker_and_checkpoint(partitions, cause_event):
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    job = submit_waiting_consumer(cluster, is_in_cut=True, output_bytes=10 << 30, partitions=partitions)
    cause_event(cluster, job)
    lose_all_checkpoints(cluster)

    finish_on_new_workers(cluster, job)

    assert (list_stored(job), list_replaced(job), list_recomputed(job)) == (["b"], [], [])


@EVENTS
def test_lost_revocable_output_is_replaced_with_its_descendants(cause_event):
    job = submit_waiting_consumer(cluster := start_cluster(tick_interval_s=0.1), is_in_cut=False)
    cause_event(cluster, job)
    assert not cluster.counts["commits"]
    lose_all_checkpoints(cluster)

    finish_on_new_workers(cluster, job)

    assert (list_stored(job), list_replaced(job)) == ([], ["a", "b"])
    assert sum_counter(job, "revoked_count") == 2


@EVENTS
def test_revocable_output_that_is_not_lost_runs_once(cause_event):
    job = submit_waiting_consumer(cluster := start_cluster(tick_interval_s=0.1), is_in_cut=False)
    cause_event(cluster, job)
    add_wide_workers(cluster)

    finish_job(cluster, job)

    assert list_stored(job) == list_recomputed(job) == list_replaced(job) == []


def test_lost_output_that_a_recomputation_reproduces_revokes_nothing():
    cluster = start_cluster(tick_interval_s=0.1)
    align = make_command("align", ["header"], Program(output_bytes=BLOB_BYTES))
    job = cluster.submit_job([make_stamped("header", output_bytes=32), align, make_wide_consumer("align")])
    wait_for_rows(cluster, [job["align"]])
    restart_schedulers(cluster)

    finish_on_new_workers(cluster, job)

    assert (list_recomputed(job), sum_counter(job, "revoked_count")) == (["align"], 0)


@pytest.mark.parametrize("is_in_cut", [False, True])
def test_output_that_full_stores_refuse_does_not_commit_and_survives_its_workers(is_in_cut):
    cluster = start_cluster(tick_interval_s=0.1, checkpoint_capacities=(0, 0, 0))
    cluster.sink.storage.capacity_bytes = 0
    job = cluster.submit_job(
        [make_stamped("a", group="s0"), make_wide_consumer("a", group="s1" if is_in_cut else "s0")]
    )
    cluster.run_for(10)
    assert job["a"].logged_attempt and not job["a"].committed_attempt

    finish_on_new_workers(cluster, job)


@pytest.mark.parametrize("is_in_cut", [False, True])
@pytest.mark.parametrize("delay_s", [0, 0.3, 2])
def test_output_survives_an_eviction_during_or_after_a_drain(delay_s, is_in_cut):
    job = submit_waiting_consumer(cluster := start_cluster(tick_interval_s=0.1), is_in_cut)
    drain_workers(cluster, workers := cluster.list_workers(), timeout_s=1000)
    cluster.run_for(delay_s)

    lose_all_checkpoints(cluster)
    cluster.sink.storage.delete_unlisted_blobs()

    cluster.run_until(lambda: not any(worker.is_alive for worker in workers), timeout_s=30)
    finish_on_new_workers(cluster, job)


@pytest.mark.parametrize("partition_count", [1, 3])
@pytest.mark.parametrize("restarts_schedulers", [False, True])
def test_night_of_stamps_survives_the_loss_of_every_disk_at_any_time(restarts_schedulers, partition_count):
    revoked_count = 0
    for index in range(1, 12):
        cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
        cluster.sink.storage.bytes_per_s = 10 * BLOB_BYTES
        job = cluster.submit_job(make_cohort(), partition_count=partition_count, hub_reach=8)
        for _ in range(3):
            cluster.run_for(0.2 * index)
            replace_workers(cluster, cluster.list_workers())
            lose_all_checkpoints(cluster)
            cluster.sink.storage.delete_unlisted_blobs()
            if restarts_schedulers:
                restart_schedulers(cluster)
        finish_job(cluster, job)
        revoked_count += cluster.counts["revoked attempts"]
    assert revoked_count


@pytest.mark.parametrize("partition_count", [1, 3])
def test_undisturbed_night_copies_only_its_cuts_and_frees_them_at_their_consumers_commits(partition_count):
    cluster = start_cluster(scheduler_count=2)
    lines = [*make_cohort(step_s=0.5), make_synthetic("late", sleep_ms=10_000)]
    partitions = [int(line.get("group", "s0")[1]) % partition_count for line in lines]
    job = cluster.submit_job(lines, partitions=partitions)

    cluster.run_for(8)

    cuts = [f"s{index}/{step}" for index in range(3) for step in ("call", "sort")]
    assert list_stored(job) == ["joint", "reference", *cuts]
    assert cluster.counts["copied cut bytes"] == sum_counter(job, "cut_bytes") == 8 * BLOB_BYTES
    assert job.is_running and cluster.sink.storage.count_cut_bytes(job.record.key) == 0


def test_workers_release_a_revocable_output_once_its_consumers_are_verified():
    job = submit_waiting_consumer(cluster := start_cluster(), is_in_cut=False)

    cluster.run_for(6)

    assert {job.tasks[key[2]].id for worker in cluster.list_workers() for key in worker.executor.holds} == {"b"}


def test_loss_before_the_cohort_step_revokes_no_finished_sample():
    cluster = start_cluster(tick_interval_s=0.1)
    job = cluster.submit_job(make_cohort(cpus=WIDE_CPUS))
    cluster.run_for(5)

    finish_on_new_workers(cluster, job)

    assert list_replaced(job) == list_recomputed(job) == []


def test_synthetic_output_of_a_stamped_input_is_in_the_cut():
    cluster = start_cluster(tick_interval_s=0.1)
    lines = [make_stamped("a", group="s0"), make_synthetic("b", ["a"], output_bytes=BLOB_BYTES, group="s0")]
    job = cluster.submit_job([*lines, make_wide_consumer("b")])
    wait_for_commit(cluster, job["b"])

    finish_on_new_workers(cluster, job)

    assert (list_stored(job), list_recomputed(job)) == (["b"], [])


def test_stores_keep_a_cut_for_a_consumer_that_is_verified_and_then_revoked():
    cluster = start_cluster(tick_interval_s=0.1)
    lines = [make_stamped("a", group="s0"), make_stamped("b", ["a"], group="s1")]
    job = cluster.submit_job([*lines, make_wide_consumer("b", group="s1")])
    wait_for_rows(cluster, [job["b"]])
    cluster.run_for(5)

    finish_on_new_workers(cluster, job)

    assert list_replaced(job) == ["b"]


def test_producer_keeps_a_cut_until_the_commit_of_its_remote_consumer_is_logged():
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    job = cluster.submit_job([make_stamped("a"), make_stamped("b", ["a"], 32, duration_s=5)], partitions=[0, 1])
    cluster.run_for(4)
    owner = get_owner_name(job, "b")
    assert owner != get_owner_name(job, "a")
    cluster.nodes[owner].append_delay_s = 30
    cluster.run_for(5)
    assert job["b"].attempts[0].is_verified and not job["b"].logged_attempt
    cluster.kill_node(owner)

    finish_on_new_workers(cluster, job)

    assert list_recomputed(job) == []


def test_segment_that_exceeds_an_entry_survives_a_loss_after_each_entry():
    lines = [make_stamped(f"t{index}", [f"t{index - 1}"] * (index > 0), group="s0") for index in range(7)]
    for entry_count in range(1, 4):
        with internals.reduce_limits(["MAX_BATCH_TASKS"]):
            cluster = start_cluster(tick_interval_s=0.1)
            job = cluster.submit_job(lines)
            wait_for_commit(cluster, job[f"t{2 * entry_count - 1}"])
            restart_schedulers(cluster)
            finish_on_new_workers(cluster, job)
        assert list_stored(job) == ["t1", "t3", "t5"]


@pytest.mark.parametrize("is_published", [False, True], ids=["unpublished leaf", "result"])
def test_root_commits_after_a_bounded_wait_for_the_rest_of_its_segment(is_published):
    cluster = start_cluster(tick_interval_s=0.1)
    lines = [make_stamped("a", group="s0"), make_stamped("root", ["a"], group="s0", publish=is_published)]
    job = cluster.submit_job([*lines, make_wide_consumer("a", group="s0")])
    wait_for_rows(cluster, [job["root"]])

    cluster.run_until(lambda: job["root"].committed_attempt, timeout_s=MAX_ROOT_WAIT_S + 0.5)

    finish_on_new_workers(cluster, job)
    assert (list_stored(job), list_replaced(job)) == (["a"], [])


def test_input_of_a_task_that_fits_no_worker_commits_after_a_bounded_wait():
    job = submit_waiting_consumer(cluster := start_cluster(tick_interval_s=0.1), is_in_cut=False)

    cluster.run_until(lambda: job["b"].committed_attempt, timeout_s=MAX_PLACEMENT_WAIT_S + 1)

    finish_on_new_workers(cluster, job)
    assert (list_stored(job), list_recomputed(job)) == (["b"], [])


@pytest.mark.parametrize("kind", ["hub", "crossing edge"])
def test_awaited_output_commits_without_the_rest_of_its_segment(kind):
    cluster = start_cluster(scheduler_count=2)
    lines = [make_stamped("a", group="s0"), make_stamped("shared", ["a"], group="s0")]
    lines += [make_wide_consumer("a", group="s0"), *(make_stamped(f"leaf-{n}", ["shared"]) for n in range(3))]
    options = {"hub_reach": 3} if kind == "hub" else {"partitions": [0, 0, 0, 1, 1, 1]}
    job = cluster.submit_job(lines, **options)

    cluster.run_until(lambda: job["shared"].committed_attempt, timeout_s=1)

    finish_on_new_workers(cluster, job)


@pytest.mark.parametrize("hub_reach", [2, 1000], ids=["hub", "no hub"])
@pytest.mark.parametrize("partitions", [None, [0, 0, 1, 1, 2]], ids=["one partition", "three partitions"])
def test_output_that_is_lost_during_its_copy_is_revoked_with_every_descendant(partitions, hub_reach):
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    cluster.sink.storage.bytes_per_s = BLOB_BYTES / 3
    lines = [make_stamped("shared", group="g"), make_stamped("near", ["shared"], 32, group="s0")]
    lines += [make_stamped("far", ["shared"], 32, group="s1"), make_stamped("running", ["shared"], 32, 20, group="s2")]
    lines.append(make_stamped("farthest", ["far"], 32, group="s3"))
    job = cluster.submit_job(lines, partitions=partitions, hub_reach=hub_reach)
    cluster.run_for(2)
    assert job["shared"].logged_attempt and job["farthest"].attempts and not cluster.counts["commits"]

    lose_all_blobs(cluster)

    assert finish_job(cluster, job) < 30
    assert min(count_attempts(job).values()) == 2


def test_revocation_that_a_dead_owner_has_not_logged_is_repeated():
    job = submit_waiting_consumer(cluster := start_cluster(scheduler_count=2), is_in_cut=False)
    cluster.nodes[owner := get_owner_name(job, "a")].append_delay_s = 30
    lose_all_blobs(cluster)
    add_wide_workers(cluster)
    cluster.run_until(lambda: cluster.counts["revoked attempts"])
    cluster.kill_node(owner)

    finish_job(cluster, job)

    assert cluster.counts["revoked attempts"] == 4


def test_verified_cohort_that_omitted_a_sample_does_not_commit_once_a_retry_has_it():
    cluster = start_cluster(tick_interval_s=0.1)
    cluster.sink.storage.bytes_per_s = BLOB_BYTES / 5
    failing = make_command("s0/call", [], Program(Behavior.FAILS_UNTIL_RETRY, exit_status=65), group="s0")
    lines = [failing, make_command("s1/call", [], Program(), group="s1")]
    job = cluster.submit_job([*lines, make_stamped("cohort", ["s0/call", "s1/call"], max_failed_inputs=1)])
    wait_for_rows(cluster, [job["cohort"]])
    assert not job["cohort"].committed_attempt

    cancel_and_retry(cluster, job)
    finish_job(cluster, job)

    assert not job["cohort"].committed_attempt.list_omitted_tasks()


def submit_typo(cluster, sample_count=20):
    """The last step of each sample reads a large intermediate of its own segment, and fails."""
    lines = []
    for group in (f"s{index}" for index in range(sample_count)):
        lines.append(make_stamped(f"{group}/align", output_bytes=1 << 30, group=group))
        program = Program(Behavior.FAILS_UNTIL_RETRY)
        lines.append(make_command(f"{group}/refine", [f"{group}/align"], program, group=group))
    return cluster.submit_job(lines)


@pytest.mark.parametrize("stores", ["slow", "full"])
@pytest.mark.parametrize("loses_workers", [False, True])
def test_job_with_a_typo_in_a_late_step_fails_without_a_copy_of_its_intermediates(loses_workers, stores):
    storage = (cluster := start_cluster(tick_interval_s=0.1)).sink.storage
    storage.bytes_per_s, storage.capacity_bytes = (1e7, 1 << 50) if stores == "slow" else (1e12, 0)
    job = submit_typo(cluster)
    cluster.run_until(lambda: len(job.get_failures()) == 20)

    cluster.run_until(lambda: job.record.state == "failed", timeout_s=MAX_SETTLEMENT_WAIT_S + 1)

    assert (job.summaries[0].verified_count, cluster.counts["copied cut bytes"]) == (20, 0)
    cluster.run_for(20)
    if loses_workers:
        replace_workers(cluster, cluster.list_workers())
    cluster.sink.retry_job(job)
    finish_job(cluster, job)
    assert sum(task.id.endswith("align") and len(task.attempts) > 1 for task in job.tasks) == 20 * loses_workers


def test_failed_job_commits_the_inputs_of_its_failed_tasks_if_that_is_quick():
    job = submit_typo(cluster := start_cluster(tick_interval_s=0.1), sample_count=2)
    finish_job(cluster, job, "failed")
    cluster.sink.retry_job(job)

    finish_on_new_workers(cluster, job)

    assert (list_stored(job), list_recomputed(job)) == (["s0/align", "s1/align"], [])


def submit_lost_commit(cluster, is_stamped, is_published=False, partitions=None):
    """Return a job whose committed `align` is needed, and is on no store."""
    program = Program(output_bytes=BLOB_BYTES, is_stamped=is_stamped)
    lines = [make_command("trim", [], program, group="s0")]
    lines.append(make_command("align", ["trim"], program, group="s0", publish=is_published))
    job = cluster.submit_job([*lines, make_wide_consumer("align")], partitions=partitions)
    wait_for_commit(cluster, job["align"])
    cluster.sink.allows_lost_commits = True
    cluster.sink.storage.sizes.clear()
    return job


@pytest.mark.parametrize("partitions", [None, [0, 0, 1]], ids=["one partition", "two partitions"])
@pytest.mark.parametrize("is_published", [False, True])
def test_output_that_every_store_has_lost_is_recomputed(is_published, partitions):
    job = submit_lost_commit(cluster := start_cluster(tick_interval_s=0.1), False, is_published, partitions)

    finish_on_new_workers(cluster, job)

    assert list_recomputed(job) == ["align", "trim"]


@pytest.mark.parametrize("partitions", [None, [0, 0, 1]], ids=["one partition", "two partitions"])
@pytest.mark.parametrize("is_stamped", [False, True])
@pytest.mark.parametrize("departure", ["none", "drain", "kill"])
def test_job_of_an_earlier_release_continues_unless_a_lost_input_differs(departure, is_stamped, partitions):
    job = submit_lost_commit(cluster := start_cluster(tick_interval_s=0.1), is_stamped, partitions=partitions)
    job.logs[0][:] = [replace(batch, stored=[], verified=None, has_durable_cut=False) for batch in job.logs[0]]
    cluster.kill_node("scheduler-0")
    for worker in cluster.list_workers()[:2]:  # The earlier release kept a committed output on its workers.
        worker.executor.blobs.update(job["align"].committed_output.list_blob_digests())
        worker.executor.hold_output(job.record.key, 0, job["align"].index, job["align"].committed_output)
    if departure == "kill":
        replace_workers(cluster, cluster.list_workers())
    cluster.start_node("scheduler-0")
    cluster.run_for(5)
    if departure == "drain":
        drain_all(cluster)
    add_wide_workers(cluster)

    is_lost = is_stamped and departure == "kill"
    finish_job(cluster, job, "failed" if is_lost else "succeeded")

    assert bool(list_recomputed(job)) == (departure == "kill")
    assert not is_lost or "was lost and cannot be recomputed" in job.get_failures()["consumer"]


def mark_log_as_earlier_release(job):
    job.logs[0][:] = [replace(batch, verified=None, has_durable_cut=False) for batch in job.logs[0]]


@pytest.mark.parametrize("partitions", [None, [0, 0, 1]], ids=["one partition", "two partitions"])
@pytest.mark.parametrize("departure", ["drain", "kill"])
def test_output_that_an_earlier_release_evicted_is_copied_again(departure, partitions):
    job = submit_lost_commit(cluster := start_cluster(tick_interval_s=0.1), is_stamped=True, partitions=partitions)
    mark_log_as_earlier_release(job)
    cluster.kill_node("scheduler-0")
    for worker in cluster.list_workers()[:2]:
        worker.executor.blobs.update(job["align"].committed_output.list_blob_digests())
        worker.executor.hold_output(job.record.key, 0, job["align"].index, job["align"].committed_output)
    cluster.start_node("scheduler-0")
    cluster.run_for(5)
    if departure == "drain":
        drain_all(cluster)
    else:
        replace_workers(cluster, cluster.list_workers())
    add_wide_workers(cluster)

    finish_job(cluster, job)

    assert list_recomputed(job) == []
    assert [task for batch in job.logs[0] for task in batch.freed] == [job["align"].index] or partitions


def test_retained_ancestor_of_an_output_that_an_earlier_release_evicted_is_not_freed():
    program = Program(duration_s=5, output_bytes=BLOB_BYTES)
    lines = [make_stamped("trim", group="a"), make_command("align", ["trim"], program, group="b")]
    cluster = start_cluster(tick_interval_s=0.1)
    job, storage = cluster.submit_job([*lines, make_wide_consumer("align")]), cluster.sink.storage
    wait_for_commit(cluster, job["trim"])
    retained_sizes = storage.sizes.copy()
    wait_for_commit(cluster, job["align"])
    cluster.kill_node("scheduler-0")
    cluster.sink.allows_lost_commits = True
    mark_log_as_earlier_release(job)
    job.logs[0][:] = [replace(batch, freed=[]) for batch in job.logs[0]]  # 2a12099 kept trim, and evicted align.
    storage.sizes = retained_sizes
    replace_workers(cluster, cluster.list_workers())
    cluster.start_node("scheduler-0")
    cluster.run_for(5)
    add_wide_workers(cluster)

    finish_job(cluster, job)

    assert list_recomputed(job) == ["align"]
