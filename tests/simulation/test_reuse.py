"""Jobs that reuse the results of earlier ones."""

import pytest

from tests.simulation.jobs import BLOB_BYTES, Behavior, Job, Program, list_blobs, make_command, make_synthetic
from tests.simulation.reuse import submit_with_reuse
from tests.simulation.scenarios import (
    finish_job,
    get_owner_name,
    lose_all_blobs,
    start_cluster,
    sum_counter,
    wait_for_dispatch,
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


def list_held(job):
    return {task.id for task in job.tasks if any(attempt.holders for attempt in task.attempts)}


def list_stored(cluster, job):
    stored = {digest for key, digest in cluster.sink.blobs | cluster.sink.freed_blobs if key == job.record.key}
    return {task.id for task in job.tasks if stored.intersection(list_blobs(task.committed_attempt.expected_output))}


@LAYOUTS
def test_identical_job_needs_no_intermediate(partitions):
    cluster, first = run_first_night(make_lines())

    job, preview = run_next_night(cluster, [first], make_lines(), cached_fraction=0, partitions=partitions)

    assert list_executed(job) == list_held(job) == set()
    assert sum_counter(job, "reused_count") == preview.reused_count == 5


@pytest.mark.parametrize("fitting_count", [0, 2])
@pytest.mark.parametrize("partitions", [None, [0, 0, 1, 1, 1, 0] * 3], ids=["one partition", "two partitions"])
def test_intermediates_beyond_half_of_the_stores_space_run_afresh(partitions, fitting_count):
    graph = {}
    for index in range(6):
        graph |= {f"trim{index}": [], f"align{index}": [f"trim{index}"], f"call{index}": [f"align{index}"]}
    cluster, first = run_first_night(make_lines(graph))
    for store in cluster.checkpoint_stores:
        store.available_bytes = 2 * fitting_count * BLOB_BYTES
    lines = make_lines(graph, **{f"call{index}": {"version": 1} for index in range(6)})

    job, _ = run_next_night(cluster, [first], lines, partitions=partitions)

    assert sum(len(batch.stored) for log in job.logs for batch in log) == fitting_count
    assert sum_counter(job, "reused_count") == 2 * fitting_count


def test_reused_intermediate_leaves_its_space_to_results_after_its_last_consumer():
    graph = {"align": [], "call": ["align"]}
    cluster, first = run_first_night(make_lines(graph))
    job = Job(make_lines(graph | {"late": []}, call={"version": 1}, late={"duration_s": 100}), day=1)
    submit_with_reuse(cluster, job, [first], 1.0)

    cluster.run_for(30)

    assert [task for batch in job.logs[0] for task in batch.stored] == [job["align"].index]
    (digest,) = list_blobs(job["align"].committed_attempt.expected_output)
    assert (job.record.key, digest) not in cluster.sink.blobs


def test_intermediate_that_the_stores_refuse_to_retain_runs_afresh():
    cluster, first = run_first_night(make_lines())
    for scheduler in cluster.list_schedulers():

        def refuse_retained(claim, batch_id, blobs, retained, scheduler=scheduler, publish=scheduler.publish_blobs):
            if not retained:
                return publish(claim, batch_id, blobs, retained)
            for store in cluster.checkpoint_stores:
                store.available_bytes = 0
            arguments = scheduler.core.end_publication, claim, batch_id, [], retained
            return cluster.loop.call_later(0.01, scheduler._deliver_event, *arguments)

        scheduler.publish_blobs = refuse_retained

    job, _ = run_next_night(cluster, [first], make_lines(report={"version": 2}))

    assert "call" in list_held(job) & list_executed(job)


@pytest.mark.parametrize(("result_blob_count", "is_freed"), [(5, True), (6, False)])
def test_reused_input_is_freed_early_only_if_its_waiting_result_then_fits(result_blob_count, is_freed, monkeypatch):
    monkeypatch.setattr("tests.simulation.sink.check_freed_outputs", lambda *_: None)  # The consumer is uncommitted.
    graph = {"align": [], "call": ["align"]}
    cluster, first = run_first_night(make_lines(graph))
    for store in cluster.checkpoint_stores:
        store.available_bytes = 4 * BLOB_BYTES
    lines = make_lines(graph, call={"version": 1, "duration_s": 10, "output_bytes": result_blob_count * BLOB_BYTES})
    submit_with_reuse(cluster, job := Job(lines, day=1), [first], 1.0)
    cluster.run_until(lambda: job["align"].committed_attempt)
    for scheduler in cluster.list_schedulers():
        scheduler.publish_blobs = lambda *_: None

    cluster.run_for(40)

    assert list_freed(job) == ["align"] * is_freed


def list_freed(job):
    return [job.tasks[index].id for log in job.logs for batch in log for index in batch.freed]


@pytest.mark.parametrize("restarts_schedulers", [False, True])
@pytest.mark.parametrize("partitions", [None, [0, 1, 1, 1, 0], [0, 0, 1, 2, 2]], ids=str)
def test_retained_output_stays_while_a_recomputation_could_read_it(partitions, restarts_schedulers):
    graph = {"align": [], "call": ["align"], "filter": ["call"], "report": ["filter"]}
    cluster, first = run_first_night(make_lines(graph))
    lines = make_lines(graph | {"late": []}, call={"version": 1}, report={"duration_s": 30}, late={"duration_s": 100})
    submit_with_reuse(cluster, job := Job(lines, day=1, partitions=partitions), [first], 1.0)
    cluster.run_for(10)
    for name in ("scheduler-0", "scheduler-1") * restarts_schedulers:
        cluster.restart_node(name)
    cluster.run_for(10)
    assert job["filter"].committed_attempt and list_freed(job) == []

    cluster.run_for(30)

    assert job.is_running and list_freed(job) == ["align"]


def test_failed_job_retains_only_what_a_retry_reads():
    graph = {"align0": [], "call0": ["align0"], "align1": [], "call1": ["align1"]}
    cluster, first = run_first_night(make_lines(graph))
    failing = {"version": 1, "behavior": Behavior.FAILS_UNTIL_RETRY}
    lines = make_lines(graph, call0={"version": 1, "duration_s": 30}, call1=failing)

    job, _ = run_next_night(cluster, [first], lines, expected_state="failed")

    assert list_freed(job) == ["align0"]
    lose_all_blobs(cluster)
    cluster.sink.retry_job(job)
    finish_job(cluster, job)
    assert not cluster.counts["recomputations"]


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
    monkeypatch.setattr("forerun.partition.commit.pipeline.MAX_REUSABLE_VALUE_BYTES", budget_bytes)
    lines = [make_synthetic("a", audit_delay_ms=1000), make_synthetic("b", ["a"])]
    cluster, first = run_first_night(lines)

    job, _ = run_next_night(cluster, [first], [*lines, make_synthetic("late", ["a"])])

    assert list_executed(job) == expected


def test_changed_last_step_stores_only_what_it_reads():
    cluster, first = run_first_night(make_lines())

    job, preview = run_next_night(cluster, [first], make_lines(report={"version": 2}))

    assert (list_executed(job), list_held(job), list_stored(cluster, job)) == ({"report"}, {"call"}, {"call", "report"})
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
    assert not cluster.counts["recomputations"]


@pytest.mark.parametrize("partitions", [None, [0, 1, 1, 1, 1, 2]], ids=["one partition", "three partitions"])
def test_commit_is_deferred_while_another_input_of_its_reused_consumer_may_change(partitions):
    """The late sample needs the index, which is gone and comes out differently, so align needs trim after all."""
    options = {"is_dated": True, "report": {"output_bytes": 32}}
    cluster, first = run_first_night(make_lines(**options))
    cluster.sink.mean_delay_s = 0.3  # The deferrals are reviewed while the outcome is open.
    lines = make_lines(PIPELINE | {"late": ["index"]}, **options)

    job, _ = run_next_night(cluster, [first], lines, cached_fraction=0, partitions=partitions)

    assert list_executed(job) == {*PIPELINE, "late"}


@pytest.mark.parametrize("speculation", [True, False])
def test_result_that_waits_for_its_own_descendant_is_held(speculation):
    """The reuse of report is certain only once call is verified, which waits for trim, an input of report."""
    graph = PIPELINE | {"report": ["call", "trim"]}
    cluster, first = run_first_night(make_lines(graph))

    job, _ = run_next_night(cluster, [first], make_lines(graph, call={"duration_s": 1}), speculation=speculation)

    assert list_executed(job) == {"call"}
    assert list_held(job) == {"align", "trim"}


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


def test_stores_do_not_evict_a_reused_result_that_a_retry_needs():
    cluster, job = fail_last_step(is_dated=True)
    assert cluster.sink.evict_blobs(job) == 0
    lose_all_blobs(cluster)

    cluster.sink.retry_job(job)
    finish_job(cluster, job)


def test_result_whose_only_holder_has_a_hanging_disk_runs_afresh():
    """That worker still answers pings, and the other one has evicted the output."""

    def hang_forever(_request):
        yield 1e9

    cluster, first = run_first_night(make_lines())
    job = Job(make_lines(report={"version": 2}))
    submit_with_reuse(cluster, job, [first], cached_fraction=0)
    hanging = next(iter(first["call"].committed_attempt.executions.values())).worker.name
    cluster.nodes[hanging].executor.replicate_outputs = hang_forever
    cluster.workers_with_lost_blobs.add(hanging)

    finish_job(cluster, job)

    assert list_executed(job) == PIPELINE.keys()


def test_step_whose_command_was_changed_no_longer_counts_as_unreproducible():
    cluster, first = run_first_night(make_lines())
    first.summaries[0].counters.unreproducible_steps = ["align", "call"]

    job, _ = run_next_night(cluster, [first], make_lines(call={"version": 2}))

    assert job.summaries[0].counters.unreproducible_steps == ["align"]


@pytest.mark.parametrize("partitions", [None, [0, 0, 1, 1, 1]], ids=["one partition", "two partitions"])
def test_recomputation_takes_a_small_reused_input_from_the_sink(partitions):
    options = {"trim": {"output_bytes": 32, "is_dated": True}}
    cluster, first = run_first_night(make_lines(**options))
    lines = make_lines(align={"version": 2}, call={"behavior": Behavior.FAILS_UNTIL_RETRY}, **options)
    job, _ = run_next_night(cluster, [first], lines, expected_state="failed", partitions=partitions)
    lose_all_blobs(cluster)
    for store in cluster.checkpoint_stores:
        store.drop_entries(list(store.entries))

    cluster.sink.retry_job(job)
    finish_job(cluster, job)

    assert [task.id for task in job.tasks if task.recomputation_counts] == ["align"]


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


@pytest.mark.parametrize(
    "has_holders",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the only copies"))],
)
def test_result_does_not_wait_for_a_reused_output_whose_consumer_waits_for_it(has_holders, monkeypatch):
    monkeypatch.setattr("tests.simulation.sink.check_freed_outputs", lambda *_: None)  # The consumer is uncommitted.
    graph = {"align": [], "call": ["align"], "report": ["align", "call"]}
    cluster, first = run_first_night(make_lines(graph))
    for store in cluster.checkpoint_stores:
        store.available_bytes = 4 * BLOB_BYTES
    lines = make_lines(graph, call={"version": 1, "duration_s": 10, "output_bytes": 5 * BLOB_BYTES})
    lines[1]["publish"] = True
    submit_with_reuse(cluster, job := Job(lines, day=1), [first], 1.0)
    cluster.run_until(lambda: job["align"].committed_attempt)
    for scheduler in cluster.list_schedulers():
        scheduler.publish_blobs = lambda *_: None
    cluster.run_for(15)
    if not has_holders:
        for worker in cluster.list_workers()[1:]:
            cluster.kill_node(worker.name)

    cluster.run_for(60)

    assert list_freed(job) == ["align"] or not job.is_running


@pytest.mark.parametrize(("result_blob_count", "expected_freed"), [(6, []), (7, ["align"]), (8, [])])
def test_reused_output_yields_to_a_result_that_needs_the_checkpoint_reserve(
    result_blob_count, expected_freed, monkeypatch
):
    monkeypatch.setattr("tests.simulation.sink.check_freed_outputs", lambda *_: None)  # The consumer is uncommitted.
    graph = {"align": [], "call": ["align"], "report": ["align", "call"]}
    cluster, first = run_first_night(make_lines(graph))
    for store in cluster.checkpoint_stores:
        store.available_bytes, store.reserve_bytes = 4 * BLOB_BYTES, 2 * BLOB_BYTES
    lines = make_lines(graph, call={"version": 1, "duration_s": 10, "output_bytes": result_blob_count * BLOB_BYTES})
    lines[1]["publish"] = True
    submit_with_reuse(cluster, job := Job(lines, day=1), [first], 1.0)
    cluster.run_until(lambda: job["align"].committed_attempt)
    for scheduler in cluster.list_schedulers():
        scheduler.publish_blobs = lambda *_: None

    cluster.run_for(75)

    assert list_freed(job) == expected_freed
