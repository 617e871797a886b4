"""Jobs that reuse the results of earlier ones."""

import pytest

from tests.simulation.jobs import BLOB_BYTES, Behavior, Job, Program, make_command, make_synthetic
from tests.simulation.reuse import submit_with_reuse
from tests.simulation.scenarios import (
    add_wide_workers,
    finish_job,
    get_owner_name,
    list_recomputed,
    list_stored,
    lose_all_blobs,
    make_stamped,
    make_wide_consumer,
    start_cluster,
    sum_counter,
    wait_for_dispatch,
    wait_for_rows,
)

PIPELINE = {"index": [], "trim": [], "align": ["trim", "index"], "call": ["align"], "report": ["call"]}
LAYOUTS = pytest.mark.parametrize("partitions", [None, [0, 1, 1, 1, 1]], ids=["one partition", "two partitions"])


def make_lines(graph=PIPELINE, is_dated=False, **edits):
    """edits are the fields of Program that differ, by task id."""
    return [
        make_command(name, inputs, Program(**{"output_bytes": BLOB_BYTES, "is_dated": is_dated} | edits.get(name, {})))
        for name, inputs in graph.items()
    ]


def run_first_night(lines, expected_state="succeeded", **options):
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job(lines, **options)
    finish_job(cluster, job, expected_state)
    return cluster, job


def run_next_night(cluster, sources, lines, cached_fraction=1.0, expected_state="succeeded", **options):
    job = Job(lines, day=len(cluster.sink.jobs), **options)
    preview = submit_with_reuse(cluster, job, sources, cached_fraction)
    finish_job(cluster, job, expected_state)
    return job, preview


def list_executed(job):
    return {task.id for task in job.tasks if any(not attempt.origin for attempt in task.attempts)}


@LAYOUTS
def test_identical_job_needs_no_intermediate(partitions):
    cluster, first = run_first_night(make_lines())

    job, preview = run_next_night(cluster, [first], make_lines(), cached_fraction=0, partitions=partitions)

    assert list_executed(job) == set() and not cluster.counts["recomputations"]
    assert sum_counter(job, "reused_count") == preview.reused_count == 5


@pytest.mark.parametrize("output_bytes", [32, 100, BLOB_BYTES])
def test_synthetic_task_is_reused_when_it_gains_or_loses_its_command_consumer(output_bytes):
    lines = [make_synthetic("a", output_bytes=output_bytes), make_synthetic("b", ["a"], sleep_ms=2000)]
    cluster, first = run_first_night(lines)

    second, _ = run_next_night(cluster, [first], [*lines, make_command("c", ["a"], Program())])
    third, _ = run_next_night(cluster, [second], [*lines, make_synthetic("d", ["a"])])

    assert (list_executed(second), list_executed(third)) == ({"c"}, {"d"})


def test_changed_task_starts_before_its_many_reused_ancestors_are_committed():
    lines = [make_synthetic(f"a-{index}") for index in range(100)]
    lines += [make_synthetic(f"b-{index}", [f"a-{index}"]) for index in range(100)]
    cluster, first = run_first_night(lines)
    job = Job([*lines, make_synthetic("join", [f"b-{index}" for index in range(100)])])
    submit_with_reuse(cluster, job, [first], 1.0)

    cluster.run_until(lambda: job["join"].attempts)
    assert not sum_counter(job, "reused_count")

    finish_job(cluster, job)
    assert list_executed(job) == {"join"}


def test_many_consumers_of_a_changed_and_verified_input_all_run():
    consumers = [make_synthetic(f"b-{index}", ["a"]) for index in range(40)]
    cluster, first = run_first_night([make_synthetic("a"), *consumers])

    job, _ = run_next_night(cluster, [first], [make_synthetic("a", output_bytes=33), *consumers], speculation=False)

    assert len(list_executed(job)) == 41


@pytest.mark.parametrize(("budget_bytes", "expected"), [(64, {"late"}), (63, {"a", "late"})])
def test_value_that_commits_with_its_consumer_is_kept_within_a_budget(monkeypatch, budget_bytes, expected):
    monkeypatch.setattr("forerun.partition.commit.row_encoder.MAX_REUSABLE_VALUE_BYTES", budget_bytes)
    lines = [make_synthetic("a", audit_delay_ms=1000), make_synthetic("b", ["a"])]
    cluster, first = run_first_night(lines)

    job, _ = run_next_night(cluster, [first], [*lines, make_synthetic("late", ["a"])])

    assert list_executed(job) == expected


def test_changed_last_step_stores_no_intermediate():
    cluster, first = run_first_night(make_lines())

    job, preview = run_next_night(cluster, [first], make_lines(report={"version": 2}))

    assert (list_executed(job), list_stored(job), list_recomputed(job)) == ({"report"}, [], [])
    assert not any(store.entries for store in cluster.checkpoint_stores)
    assert (preview.reused_count, preview.run_count, preview.conditional_count, preview.cached_count) == (4, 1, 0, 1)


@LAYOUTS
@pytest.mark.parametrize("speculation", [True, False])
def test_unchanged_output_of_a_changed_task_needs_no_other_intermediate(partitions, speculation):
    cluster, first = run_first_night(make_lines())
    lines = make_lines(index={"duration_s": 3})

    job, preview = run_next_night(cluster, [first], lines, 0, partitions=partitions, speculation=speculation)

    assert list_executed(job) == {"index"}
    assert preview.conditional_count == 3


@LAYOUTS
def test_tasks_whose_needed_outputs_are_gone_run_afresh_with_other_outputs(partitions):
    cluster, first = run_first_night(make_lines(is_dated=True))

    job, _ = run_next_night(cluster, [first], make_lines(is_dated=True, call={"version": 2}), 0, partitions=partitions)

    assert list_executed(job) == PIPELINE.keys()


@pytest.mark.parametrize("partitions", [None, [0, 1, 1, 1, 1, 2]], ids=["one partition", "three partitions"])
def test_result_stays_revocable_while_another_input_of_its_reused_consumer_may_change(partitions):
    """The late sample needs the index, which is gone and comes out differently, so align needs trim after all."""
    options = {"is_dated": True, "report": {"output_bytes": 32}}
    cluster, first = run_first_night(make_lines(**options))
    cluster.sink.mean_delay_s = 0.3  # Commits are planned while the outcome is open.
    lines = make_lines(PIPELINE | {"late": ["index"]}, **options)

    job, _ = run_next_night(cluster, [first], lines, cached_fraction=0, partitions=partitions)

    assert list_executed(job) == {*PIPELINE, "late"}


@pytest.mark.parametrize("speculation", [True, False])
def test_result_does_not_wait_for_its_own_descendant(speculation):
    """The reuse of report is certain only once call is verified, which waits for trim, an input of report."""
    graph = PIPELINE | {"report": ["call", "trim"]}
    cluster, first = run_first_night(make_lines(graph))

    job, _ = run_next_night(cluster, [first], make_lines(graph, call={"duration_s": 1}), speculation=speculation)

    assert list_executed(job) == {"call"}


def fail_last_step(is_dated):
    """Return the cluster and a failed job that has reused all other tasks. No worker has kept any other file."""
    cluster, first = run_first_night(make_lines(is_dated=is_dated))
    lines = make_lines(is_dated=is_dated, report={"behavior": Behavior.FAILS_UNTIL_RETRY})
    job, _ = run_next_night(cluster, [first], lines, expected_state="failed")
    cluster.cached_blobs.clear()
    return cluster, job


def test_input_of_a_failed_consumer_is_held_for_the_retry():
    cluster, job = fail_last_step(is_dated=True)

    cluster.sink.retry_job(job)
    finish_job(cluster, job)

    assert (list_executed(job), cluster.counts["recomputations"]) == ({"report"}, 0)


@pytest.mark.parametrize("is_dated", [False, True])
def test_retry_reads_the_reused_results_that_the_log_lists_as_stored(is_dated):
    cluster, job = fail_last_step(is_dated)
    assert [job.tasks[task].id for batch in job.logs[0] for task in batch.stored] == ["call"]
    lose_all_blobs(cluster)

    cluster.sink.retry_job(job)
    finish_job(cluster, job)

    assert (list_executed(job), cluster.counts["recomputations"]) == ({"report"}, 0)


@pytest.mark.parametrize("partitions", [None, [0, 0, 1, 1, 1]], ids=["one partition", "two partitions"])
def test_recomputation_takes_a_small_reused_input_from_the_sink(partitions):
    options = {"trim": {"output_bytes": 32, "is_dated": True}}
    cluster, first = run_first_night(make_lines(**options))
    lines = make_lines(align={"version": 2}, call={"duration_s": 30}, **options)
    submit_with_reuse(cluster, job := Job(lines, day=1, partitions=partitions), [first])
    wait_for_rows(cluster, [job["align"]])
    cluster.sink.cancel_job(job)  # A failure would commit align with a copy.
    cluster.run_for(1)
    lose_all_blobs(cluster)
    for store in cluster.checkpoint_stores:
        store.drop_entries(list(store.entries))

    cluster.sink.retry_job(job)
    finish_job(cluster, job)

    assert list_recomputed(job) == ["align"] and list_executed(job) == {"align", "call", "report"}


def test_output_that_replaces_a_stored_result_does_not_count_as_stored():
    def make_night(graph):
        lines = make_lines(graph, is_dated=True)
        lines[2] |= {"publish": True, "audit_delay_ms": 3000}
        return lines

    cluster, first = run_first_night(make_night(PIPELINE))
    job = Job(make_night(PIPELINE | {"late": ["align", "index"]}), day=1)
    submit_with_reuse(cluster, job, [first], cached_fraction=0)
    wait_for_dispatch(cluster, job["align"])
    cluster.run_for(1)
    lose_all_blobs(cluster)

    finish_job(cluster, job)


def test_superseded_results_are_never_offered_even_after_a_restart():
    """https://github.com/broadinstitute/cromwell/issues/2000"""
    lines = make_lines()
    lines[0] |= {"corrupt_attempts": 1, "audit_delay_ms": 3000}
    cluster = start_cluster()
    first = cluster.submit_job(lines)
    cluster.run_for(2)
    assert first["report"].attempts[0].latest_progress.is_audited
    cluster.sink.cancel_job(first)
    cluster.counts["faults"] += 1
    cluster.restart_node("scheduler-0")

    job, _ = run_next_night(cluster, [first], lines)

    assert list_executed(job) == PIPELINE.keys() - {"trim"}


def test_results_come_from_the_job_that_read_the_same_inputs():
    cluster, first = run_first_night(make_lines())
    second, _ = run_next_night(cluster, [first], make_lines(align={"version": 2}))

    job, preview = run_next_night(cluster, [second, first], make_lines(), cached_fraction=0)

    assert preview.reused_count == 5
    assert {task.committed_attempt.origin for task in job.tasks} == {first}


@LAYOUTS
def test_failover_commits_each_reused_result_once(partitions):
    cluster, first = run_first_night(make_lines())
    job = Job(make_lines(call={"duration_s": 10}), partitions=partitions)
    submit_with_reuse(cluster, job, [first])
    wait_for_dispatch(cluster, job["call"])
    cluster.kill_node(get_owner_name(job, "call"))

    finish_job(cluster, job)

    assert (list_executed(job), sum_counter(job, "reused_count")) == ({"call"}, 4)


def test_nothing_is_reused_if_a_mount_changes_after_the_submission():
    cluster, first = run_first_night(make_lines(), mounts=["/reference"])
    job = Job(make_lines(), mounts=["/reference"])
    preview = submit_with_reuse(cluster, job, [first])
    for worker in cluster.list_workers():
        worker.executor.trees.mount_version = b"v2"

    finish_job(cluster, job)

    assert (preview.reused_count, sum_counter(job, "reused_count")) == (5, 0)


def make_samples(count, **edits):
    """Each sample is a group of stamped steps. edits are the fields of Program that differ in its last one."""
    lines = []
    for group in (f"s{index}" for index in range(count)):
        lines += [
            make_stamped(f"{group}/trim", group=group),
            make_stamped(f"{group}/align", [f"{group}/trim"], group=group),
        ]
        lines.append(make_command(f"{group}/call", [f"{group}/align"], Program(**edits), group=group))
    return lines


@pytest.mark.parametrize("ending", ["cancellation", "failure", "failure beside full stores"])
@pytest.mark.parametrize("cached_fraction", [1, 0], ids=["cached", "gone"])
def test_fix_of_a_late_step_redoes_only_that_step_unless_its_inputs_are_gone(cached_fraction, ending):
    cluster = start_cluster(tick_interval_s=0.1)
    cluster.sink.storage.capacity_bytes *= ending != "failure beside full stores"
    broken = {"duration_s": 1000} if ending == "cancellation" else {"behavior": Behavior.ALWAYS_FAILS}
    first = cluster.submit_job(make_samples(3, **broken))
    if ending == "cancellation":
        wait_for_rows(cluster, [first[f"s{index}/align"] for index in range(3)])
        cluster.sink.cancel_job(first)
        cluster.counts["faults"] += 1
    cluster.finish_jobs()
    assert bool(cluster.counts["commits"]) == (ending == "failure")
    if not cached_fraction:
        lose_all_blobs(cluster)

    job, preview = run_next_night(cluster, [first], make_samples(3), cached_fraction)

    assert (preview.reused_count, preview.run_count) == (6, 3)
    assert len(list_executed(job)) == (3 if cached_fraction or ending == "failure" else 9)


def test_revoked_row_is_not_reused():
    cluster = start_cluster(tick_interval_s=0.1)
    first = cluster.submit_job([make_stamped("align", duration_s=10), make_wide_consumer("align")])
    wait_for_rows(cluster, [first["align"]])
    lose_all_blobs(cluster)
    add_wide_workers(cluster)
    cluster.run_until(lambda: not first["align"].logged_attempt)
    cluster.sink.cancel_job(first)
    cluster.counts["faults"] += 1

    _, preview = run_next_night(cluster, [first], first.lines)

    assert preview.reused_count == 0


@pytest.mark.parametrize("blob_count", [0, 4])
@pytest.mark.parametrize("partitions", [None, [0, 0, 0, 1, 1, 1] * 3], ids=["one partition", "two partitions"])
def test_reuse_needs_no_space_for_intermediates(partitions, blob_count):
    cluster, first = run_first_night(make_samples(6))
    cluster.sink.storage.capacity_bytes = blob_count * BLOB_BYTES

    job, _ = run_next_night(cluster, [first], make_samples(6, version=1), partitions=partitions)

    assert (sum_counter(job, "reused_count"), list_stored(job), list_recomputed(job)) == (12, [], [])


@pytest.mark.parametrize("restart_at_s", [None, 3, 5.2, 5.5, 6])
def test_reused_cut_is_copied_once_and_leaves_its_space_after_its_last_consumer(restart_at_s):
    lines = [make_stamped("align", group="s0"), make_stamped("call", ["align"], duration_s=5)]
    cluster, first = run_first_night(lines)
    job = Job([lines[0], make_stamped("other", ["align"], duration_s=5), make_stamped("late", duration_s=100)], day=1)
    submit_with_reuse(cluster, job, [first], 1.0)
    cluster.counts["copied cut bytes"] = 0
    for name in cluster.scheduler_names if restart_at_s else ():
        cluster.loop.call_later(restart_at_s, cluster.restart_node, name)

    cluster.run_for(30)

    assert (list_executed(job), list_stored(job)) == ({"other", "late"}, ["align"])
    assert cluster.counts["copied cut bytes"] == BLOB_BYTES
    assert cluster.sink.storage.count_cut_bytes(job.record.key) == 0


def test_partition_without_commands_learns_the_pins_that_its_plan_expects():
    lines = [make_synthetic("a"), make_command("b", ["a"], Program())]
    cluster, first = run_first_night(lines)

    job, _ = run_next_night(cluster, [first], lines, partitions=[0, 1])

    assert list_executed(job) == set()
