"""Rollbacks that overlap, nest, outgrow the tag, or meet another fault."""

import pytest

from forerun.client.status.report import merge_rollbacks
from forerun.lineage.tags import MAX_HUBS
from tests.simulation.jobs import Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    count_running_executions,
    finish_job,
    get_owner_name,
    make_tasks,
    make_workers,
    start_cluster,
    sum_counter,
    wait_for_dispatch,
    wait_for_output,
)


def test_overlapping_rollbacks_redo_the_shared_descendant_once_each():
    cluster = start_cluster(scheduler_count=2)
    lines = [
        make_synthetic("left", corrupt_attempts=1, audit_delay_ms=1000),
        make_synthetic("right", corrupt_attempts=1, audit_delay_ms=1500),
        make_synthetic("left-only", ["left"]),
        make_synthetic("right-only", ["right"]),
        make_synthetic("shared", ["left-only", "right-only"]),
    ]
    job = cluster.submit_job(lines, partitions=[0, 1, 1, 0, 2], hub_reach=1)

    finish_job(cluster, job)

    assert count_attempts(job) == {"left": 2, "right": 2, "left-only": 2, "right-only": 2, "shared": 3}
    assert sum_counter(job, "invalidated_count") == 4


def test_outer_rollback_supersedes_the_audited_retry_of_a_nested_one():
    cluster = start_cluster(scheduler_count=2)
    lines = [
        make_synthetic("outer", corrupt_attempts=1, audit_delay_ms=2000),
        make_synthetic("inner", ["outer"], corrupt_attempts=1, audit_delay_ms=500),
        make_synthetic("leaf", ["inner"]),
    ]
    job = cluster.submit_job(lines, partitions=[0, 1, 0], hub_reach=1)

    finish_job(cluster, job)

    assert count_attempts(job) == {"outer": 2, "inner": 3, "leaf": 3}
    assert job["inner"].attempts[1].latest_progress.is_audited and job["inner"].attempts[1].is_superseded


@pytest.mark.parametrize("failing_index", range(MAX_HUBS + 2))
def test_rollback_stops_executions_whether_or_not_the_hub_fits_in_their_tag(failing_index):
    cluster = start_cluster(make_workers(4, slots=4), scheduler_count=2)
    hubs = [make_synthetic(f"hub-{n}", [f"hub-{n - 1}"] if n else [], audit_delay_ms=3000) for n in range(MAX_HUBS + 2)]
    hubs[failing_index] |= {
        "corrupt_attempts": 1,
        "audit_delay_ms": 2000,
        "synthetic": {"sleep_ms": 300, "output_bytes": 32},
    }
    leaves = make_tasks("leaf", 2, [hubs[-1]["id"]], sleep_ms=5000)
    job = cluster.submit_job(hubs + leaves, partitions=[0] * len(hubs) + [1] * len(leaves), hub_reach=2)
    wait_for_dispatch(cluster, job["leaf-1"])
    assert len(job["leaf-1"].attempts[0].tag_hubs) < MAX_HUBS

    cluster.run_until(lambda: job[f"hub-{failing_index}"].attempts[0].is_superseded)
    assert count_running_executions(cluster) == 2 * len(leaves)
    cluster.nodes[job.owners[1].scheduler].pause()  # So only the revocation can stop the leaves.
    cluster.run_for(0.01)
    assert count_running_executions(cluster) == 2  # The hub's retry and its audit.
    cluster.nodes[job.owners[1].scheduler].resume()

    finish_job(cluster, job)
    expected_counts = [1] * failing_index + [2] * (len(job.tasks) - failing_index)
    assert list(count_attempts(job).values()) == expected_counts


def test_revocation_stops_descendants_while_their_scheduler_is_paused():
    cluster = start_cluster(scheduler_count=2)
    lines = [
        make_synthetic("hub", corrupt_attempts=1, audit_delay_ms=500),
        *make_tasks("leaf", 2, ["hub"], sleep_ms=2000),
    ]
    job = cluster.submit_job(lines, partitions=[0, 1, 1], hub_reach=2)
    cluster.run_for(0.4)
    assert count_running_executions(cluster) == 4
    consumer = cluster.nodes[get_owner_name(job, "leaf-0")]

    consumer.pause()
    cluster.run_for(0.3)

    assert count_running_executions(cluster) == 0
    consumer.resume()
    finish_job(cluster, job)


@pytest.mark.parametrize("task_id", ["hub", "middle", "leaf"])
def test_rollback_completes_when_an_owner_dies_before_its_messages_arrive(task_id):
    cluster = start_cluster(scheduler_count=3, network_delay_s=0.02)
    lines = [
        make_synthetic("hub", corrupt_attempts=1, audit_delay_ms=2000),
        make_synthetic("middle", ["hub"]),
        make_synthetic("leaf", ["middle"]),
    ]
    job = cluster.submit_job(lines, partitions=[0, 1, 2], hub_reach=1)
    wait_for_output(cluster, job["leaf"])
    cluster.run_until(lambda: job["hub"].attempts[0].is_superseded)
    cluster.kill_node(get_owner_name(job, task_id))

    finish_job(cluster, job)

    assert {task.id for task in job.tasks if task.committed_attempt.logged_epoch == 2} == {task_id}
    assert not any(task.committed_attempt is task.attempts[0] for task in job.tasks)


@pytest.mark.parametrize(
    "behavior",
    [Behavior.CRASHES_ON_CORRUPT_INPUT, Behavior.HANGS_ON_CORRUPT_INPUT, Behavior.FILLS_DISK_ON_CORRUPT_INPUT],
)
def test_errors_on_unverified_inputs_use_no_retries(behavior):
    cluster = start_cluster()
    lines = [make_synthetic("a", corrupt_attempts=10, audit_delay_ms=300), make_command("b", ["a"], Program(behavior))]
    job = cluster.submit_job(lines)

    finish_job(cluster, job)

    assert job["b"].attempts[0].parents == [job["a"].attempts[0]]


@pytest.mark.parametrize(("audit_delay_ms", "attempt_count"), [(0, 3), (5000, 4)])
def test_error_on_inputs_that_are_verified_later_uses_no_retry(audit_delay_ms, attempt_count):
    cluster = start_cluster()
    consumer = make_command("b", ["a"], Program(Behavior.ALWAYS_FAILS, duration_s=0.1))
    job = cluster.submit_job([make_synthetic("a", audit_delay_ms=audit_delay_ms), consumer])

    finish_job(cluster, job, "failed")

    assert len(job["b"].attempts) == attempt_count


@pytest.mark.parametrize("scheduler_count", [1, 2])
def test_audit_preempts_tasks_that_hang_on_its_corrupted_output(scheduler_count):
    cluster = start_cluster(make_workers(3, slots=1), scheduler_count=scheduler_count)
    consumers = [make_command(f"b-{n}", ["a"], Program(Behavior.HANGS_ON_CORRUPT_INPUT)) for n in range(8)]
    lines = [make_synthetic("a", corrupt_attempts=1, audit_delay_ms=2000), *consumers]
    job = cluster.submit_job(lines, partitions=[0] + [1] * len(consumers))
    _, auditor = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(1)
    cluster.kill_node(auditor)
    assert count_running_executions(cluster) == 2  # No slot is left for the reissued audit.

    finish_job(cluster, job)

    assert cluster.counts["preemptions"] == 1


def start_failing_root(cluster, hub_reach):
    lines = [
        make_synthetic("root", corrupt_attempts=1, audit_delay_ms=500),
        *make_tasks("leaf", 2, ["root"], sleep_ms=2000),
    ]
    job = cluster.submit_job(lines, partitions=[0, 1, 1], hub_reach=hub_reach)
    wait_for_dispatch(cluster, job["leaf-1"])
    assert job.owners[0].scheduler != job.owners[1].scheduler
    return job


def get_root_rollback(job):
    return merge_rollbacks([summary.counters for summary in job.summaries])[job["root"].attempts[0].id]


def test_containment_includes_the_delay_of_a_scheduler_with_another_clock():
    cluster = start_cluster(scheduler_count=2)
    job = start_failing_root(cluster, hub_reach=1000)
    cluster.run_until(lambda: job["root"].attempts[0].is_superseded)
    cluster.nodes[job.owners[1].scheduler].pause()
    cluster.run_for(0.3)
    cluster.nodes[job.owners[1].scheduler].resume()
    finish_job(cluster, job)

    rollback = get_root_rollback(job)
    assert (rollback.containment_ms, rollback.unacknowledged_count) == (pytest.approx(300, abs=10), 0)


def test_revocation_that_a_worker_never_acknowledges_is_reported():
    cluster = start_cluster(make_workers(4, slots=2), scheduler_count=2)
    job = start_failing_root(cluster, hub_reach=2)
    cluster.run_until(lambda: job["root"].attempts[0].is_superseded)
    cluster.kill_node("worker-0")
    finish_job(cluster, job)

    assert get_root_rollback(job).unacknowledged_count == 1
