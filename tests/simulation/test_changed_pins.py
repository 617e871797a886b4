"""After `retry --accept-changed-mounts`, nothing uncommitted that rests on the deleted pins commits."""

import pytest

from tests.simulation.jobs import BLOB_BYTES, Behavior, Job, Program, make_command
from tests.simulation.reuse import submit_with_reuse
from tests.simulation.scenarios import (
    add_wide_workers,
    finish_job,
    lose_all_blobs,
    make_stamped,
    make_wide_consumer,
    start_cluster,
    wait_for_rows,
)
from tests.simulation.test_reuse import list_executed, run_first_night, run_next_night
from tests.simulation.trees import MISSING_VERSION
from tests.simulation.turnover import drain_workers


def fail_after_one_reused_commit(**trim_fields):
    """The edited align fails until a retry, and then gives its earlier output, so that call has a candidate."""

    def make_lines(behavior):
        return [
            make_command("trim", [], Program(), **trim_fields),
            make_command("align", ["trim"], Program(behavior)),
            make_command("call", ["align"], Program()),
        ]

    cluster, first = run_first_night(make_lines(Behavior.SUCCEEDS))
    job, _ = run_next_night(cluster, [first], make_lines(Behavior.FAILS_UNTIL_RETRY), expected_state="failed")
    assert job["trim"].committed_attempt.origin
    return cluster, job


@pytest.mark.parametrize("accepts_changes", [False, True])
def test_reuse_plan_outlasts_only_a_retry_that_keeps_the_pins(accepts_changes):
    cluster, job = fail_after_one_reused_commit()

    (cluster.sink.accept_changed_mounts if accepts_changes else cluster.sink.retry_job)(job)

    finish_job(cluster, job)
    assert list_executed(job) == ({"align", "call"} if accepts_changes else {"align"})


def test_no_task_waits_for_a_mount_that_only_a_committed_one_had():
    cluster, job = fail_after_one_reused_commit(mounts=["/trimmer"])
    for worker in cluster.list_workers():
        worker.executor.trees.mount_version = MISSING_VERSION

    cluster.sink.accept_changed_mounts(job)

    finish_job(cluster, job)


def test_revocable_row_is_void_even_if_the_same_trees_are_pinned_before_its_partition_loads():
    """A tree's version omits the content of its large files."""
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    lines = [make_stamped("other", duration_s=30), make_stamped("align"), make_wide_consumer("align")]
    job = cluster.submit_job(lines, partitions=[0, 1, 1])
    wait_for_rows(cluster, [job["align"]])
    cluster.sink.cancel_job(job)
    cluster.counts["faults"] += 1
    (late_scheduler := cluster.nodes[job.owners[1].scheduler]).pause()

    cluster.sink.accept_changed_mounts(job)
    cluster.run_until(lambda: job.trees)
    cluster.sink.cancel_job(job)
    cluster.sink.retry_job(job)
    late_scheduler.resume()

    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert job["align"].committed_attempt is not job["align"].attempts[0]


def test_pins_stay_while_a_commit_without_bytes_relies_on_the_plan():
    lines = [make_command("align", [], Program(output_bytes=BLOB_BYTES, is_stamped=True))]
    lines.append(make_command("call", ["align"], Program()))
    cluster, first = run_first_night(lines)
    submit_with_reuse(cluster, job := Job(lines, partitions=[0, 1]), [first], cached_fraction=0)
    cluster.run_until(lambda: job["align"].committed_attempt)
    cluster.sink.cancel_job(job)
    assert not job["call"].committed_attempt
    cluster.run_for(10)
    lose_all_blobs(cluster)

    assert not cluster.sink.accept_changed_mounts(job)

    cluster.sink.retry_job(job)
    finish_job(cluster, job)
    assert list_executed(job) == set()


@pytest.mark.xfail(reason="no candidate is matched until every tree of its plan is pinned", strict=True)
def test_reused_task_does_not_wait_for_the_missing_mount_of_another():
    lines = [make_command("trim", [], Program(), mounts=["/trimmer"]), make_command("other", [], Program())]
    cluster, first = run_first_night(lines)
    submit_with_reuse(cluster, job := Job(lines), [first])
    for worker in cluster.list_workers():
        worker.executor.trees.mount_version = MISSING_VERSION

    cluster.run_until(lambda: job["other"].committed_attempt, timeout_s=40)


@pytest.mark.xfail(reason="only workers keep copies of a job's trees", strict=True)
def test_open_job_outlives_the_last_worker_with_its_trees():
    cluster = start_cluster(tick_interval_s=0.26)
    job = cluster.submit_job([make_command(name, [], Program()) for name in ("s1", "s2")], append_starts=[1])
    cluster.run_until(lambda: job["s1"].committed_attempt)
    drain_workers(cluster, earlier_workers := cluster.list_workers(), timeout_s=10)
    cluster.run_until(lambda: not any(worker.is_alive for worker in earlier_workers))
    for worker in cluster.list_workers():
        worker.executor.trees.system_version = b"v2"

    cluster.sink.append_tasks(job)
    cluster.sink.close_job(job)

    finish_job(cluster, job)
