"""Faults that other schedulers have had. Each docstring links to the report."""

from dataclasses import replace

import pytest

from forerun.messages.worker import PRIMARY
from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    finish_job,
    get_owner_name,
    lose_all_blobs,
    make_tasks,
    make_workers,
    start_cluster,
    sum_counter,
    wait_for_dispatch,
    wait_for_rows,
)


@pytest.mark.parametrize(("append_delay_s", "committed_epoch"), [(0.1, 1), (2, 2), (6, 2)])
def test_task_commits_once_in_any_order_of_two_attempts(append_delay_s, committed_epoch):
    """https://github.com/apache/spark/pull/21577

    A dead owner's append arrives before the takeover, soon after it, or long after the adopted attempt has committed.
    """
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=3000), make_synthetic("b", ["a"], sleep_ms=5000)])
    wait_for_dispatch(cluster, job["a"])
    owner = get_owner_name(job, "a")
    cluster.nodes[owner].append_delay_s = append_delay_s
    cluster.run_until(lambda: job["a"].attempts[0].is_verified)
    cluster.run_for(0.05)
    cluster.kill_node(owner)

    finish_job(cluster, job)
    cluster.run_for(append_delay_s)

    assert job["a"].committed_attempt.logged_epoch == committed_epoch
    assert cluster.counts["fenced appends"] == committed_epoch - 1
    assert [task for batch in job.logs[0] for task in batch.tasks] == [job["a"].index, job["b"].index]


@pytest.mark.parametrize(("isolation_s", "stale_count"), [(5, 0), (8, 1)], ids=["during the duplicate", "after it"])
def test_late_error_of_a_duplicated_execution_changes_nothing(isolation_s, stale_count):
    """https://github.com/apache/airflow/issues/72716"""
    cluster = start_cluster()
    job = cluster.submit_job([make_command("a", [], Program(duration_s=4, output_bytes=BLOB_BYTES))])
    worker, _ = wait_for_dispatch(cluster, job["a"])
    cluster.nodes[worker].executor.is_disk_full = True
    cluster.isolate_nodes([worker], duration_s=isolation_s)

    finish_job(cluster, job)

    assert job["a"].committed_attempt.number == 1
    assert job["a"].committed_attempt.executions[PRIMARY].worker.name != worker
    assert cluster.nodes["scheduler-0"].get_status().stale_result_count == stale_count


def test_forgotten_worker_returns_and_is_used_again():
    """https://github.com/Parsl/parsl/issues/3632"""
    cluster = start_cluster(make_workers(2))
    job = cluster.submit_job(make_tasks("a", 10, sleep_ms=100))
    cluster.run_for(0.05)
    cluster.isolate_nodes(["worker-0"], duration_s=15)
    cluster.run_for(14)
    assert [worker.name for worker in cluster.nodes["scheduler-0"].get_status().workers] == ["worker-1"]
    assert not any(batch.tasks or batch.failures or batch.superseded for batch in job.logs[0])

    finish_job(cluster, job)  # Every attempt needs both workers.


def test_rollback_reaches_every_descendant_and_nothing_else():
    """https://github.com/apache/spark/pull/25508"""
    cluster = start_cluster(scheduler_count=3)
    lines = [
        make_synthetic("producer", corrupt_attempts=1, audit_delay_ms=1000),
        make_synthetic("unrelated", audit_delay_ms=3000),
        make_command("crashing", ["producer"], Program(Behavior.CRASHES_ON_CORRUPT_INPUT)),
        make_synthetic("sibling", ["producer"]),
        make_synthetic("join", ["sibling", "unrelated"]),
    ]
    job = cluster.submit_job(lines, partitions=[0, 0, 0, 1, 2])
    cluster.run_for(0.9)
    assert job["join"].attempts[0].latest_progress.is_audited  # An audit on corrupted inputs passes.
    assert not cluster.counts["commits"]

    finish_job(cluster, job)

    assert count_attempts(job) == {"producer": 2, "unrelated": 1, "crashing": 2, "sibling": 2, "join": 2}


@pytest.mark.parametrize("is_address_reused", [False, True])
def test_executions_of_a_vanished_worker_are_reissued(is_address_reused):
    """https://github.com/dask/distributed/issues/3256"""
    cluster = start_cluster()
    job = cluster.submit_job([make_synthetic("last", sleep_ms=1000)])
    for name in wait_for_dispatch(cluster, job["last"]):
        cluster.kill_node(name, peer_delay_s=3600)  # The connection stays open at the scheduler.
        if is_address_reused:
            cluster.start_node(name, reuse_address=True)

    assert finish_job(cluster, job) < 10
    assert count_attempts(job) == {"last": 1}


def test_failed_audit_ends_in_a_rerun_or_a_diagnosis():
    """https://github.com/BOINC/boinc/issues/1005"""
    cluster = start_cluster()
    lines = [
        make_synthetic("transient", corrupt_attempts=32),
        make_command("nondeterministic", [], Program(Behavior.NEVER_AGREES)),
        make_synthetic("consumer", ["nondeterministic"]),
    ]
    job = cluster.submit_job(lines)

    finish_job(cluster, job, "failed")

    assert job["transient"].committed_attempt.number == 33
    assert list(job.get_failures()) == ["nondeterministic"]
    assert "never agreed with its audit" in job.get_failures()["nondeterministic"]
    assert "the outputs differ at offset 0" in job.get_failures()["nondeterministic"]


def test_corrupting_worker_is_quarantined():
    """https://github.com/BOINC/boinc/issues/3061"""
    corrupting, *healthy = make_workers(8)
    cluster = start_cluster([replace(corrupting, corrupt_rate=1), *healthy])
    job = cluster.submit_job(make_tasks("a", 600, sleep_ms=100))

    finish_job(cluster, job)

    workers = cluster.nodes["scheduler-0"].get_status().workers
    assert {worker.name: worker.state for worker in workers if worker.state != "healthy"} == {"worker-0": "quarantined"}
    assert [worker.name for worker in workers if worker.blame_count] == ["worker-0"]
    assert sum_counter(job, "audit_failure_count") < 30  # Without a quarantine: a quarter of 600.


def test_known_bad_worker_does_not_use_up_retries_while_a_healthy_one_is_down():
    corrupting, *healthy = make_workers(3)
    cluster = start_cluster([replace(corrupting, corrupt_rate=1), *healthy], tick_interval_s=0.25)
    finish_job(cluster, cluster.submit_job(make_tasks("a", 200, sleep_ms=100)))
    cluster.kill_node("worker-1")
    job = cluster.submit_job([make_synthetic("b")])
    cluster.run_for(900)  # Longer than its quarantine and probation.

    cluster.start_node("worker-1")
    finish_job(cluster, job)

    assert job.record.state == "succeeded"


def lose_verified_outputs(cluster, is_stamped):
    """Submit the chain a, b, c, and lose every copy of the outputs of a and b before c starts."""
    lines = [
        make_synthetic("a", output_bytes=BLOB_BYTES),
        make_command("b", ["a"], Program(output_bytes=BLOB_BYTES, is_stamped=is_stamped)),
        make_synthetic("slow", sleep_ms=2000),
        make_synthetic("c", ["b", "slow"]),
    ]
    job = cluster.submit_job(lines)
    wait_for_rows(cluster, [job["b"]])
    lose_all_blobs(cluster)
    return job


def test_lost_outputs_are_recomputed_without_a_second_commit():
    """https://github.com/ray-project/ray/issues/46425"""
    cluster = start_cluster(scheduler_count=2)
    job = lose_verified_outputs(cluster, is_stamped=False)

    finish_job(cluster, job)

    assert [job[task_id].recomputation_count for task_id in "ab"] == [1, 1]
    assert set(count_attempts(job).values()) == {1}


def test_recomputation_with_another_digest_replaces_the_output():
    """https://github.com/ray-project/ray/issues/46425"""
    cluster = start_cluster(scheduler_count=2)
    job = lose_verified_outputs(cluster, is_stamped=True)

    finish_job(cluster, job)

    assert count_attempts(job) == {"a": 1, "b": 2, "slow": 1, "c": 2}
