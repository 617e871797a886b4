"""Source tasks that start before their job is acknowledged."""

from math import inf

import pytest

from forerun.messages.early_start import LEASE_S
from forerun.messages.worker import ErrorKind
from tests.simulation.early_start import start_sources
from tests.simulation.jobs import BLOB_BYTES, Job, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    count_running_executions,
    finish_job,
    make_tasks,
    make_workers,
    start_cluster,
    sum_counter,
)
from tests.simulation.worker import WorkerOptions

SOURCE_S = 20
SOURCES = {
    "synthetic": make_synthetic("source", sleep_ms=1000 * SOURCE_S),
    "blob": make_synthetic("source", sleep_ms=1000 * SOURCE_S, output_bytes=BLOB_BYTES),
}


def make_job(source, **options):
    return Job([source, make_synthetic("consumer", ["source"])], **options)


def submit_after(cluster, job, compile_s):
    start_sources(cluster, job, "night", compile_s)
    cluster.run_for(compile_s)
    cluster.sink.submit_job(job, "night")


@pytest.mark.parametrize("kind", SOURCES)
@pytest.mark.parametrize("compile_s", [12, 40])
def test_the_job_continues_the_early_executions_whether_they_run_or_have_ended(kind, compile_s):
    cluster, job = start_cluster(scheduler_count=2), make_job(SOURCES[kind])
    submit_after(cluster, job, compile_s)
    assert finish_job(cluster, job) == pytest.approx(max(SOURCE_S - compile_s, 0), abs=1)
    assert (sum_counter(job, "execution_count"), sum_counter(job, "attempt_count")) == (4, 2)


def test_the_audit_delay_counts_from_the_early_execution_and_a_failed_audit_rolls_back():
    cluster, job = start_cluster(), make_job(make_synthetic("source", audit_delay_ms=6000, corrupt_attempts=1))
    submit_after(cluster, job, 2)
    assert 10 <= finish_job(cluster, job) < 11
    assert count_attempts(job) == {"source": 2, "consumer": 2}


def test_an_early_error_is_reported_once_the_job_exists():
    cluster, job = start_cluster(), make_job(SOURCES["blob"])
    for worker in cluster.list_workers():
        worker.executor.error_kind = ErrorKind.PERMANENT
    submit_after(cluster, job, 2)
    cluster.wait_for_jobs()
    assert "the machine is broken" in job.get_failures()["source"]


@pytest.mark.parametrize("compile_s", [2, 30])
def test_an_abandoned_submission_leaves_nothing(compile_s):
    cluster = start_cluster()
    start_sources(cluster, make_job(SOURCES["blob"]), "night", compile_s)
    cluster.run_for(compile_s)
    assert count_running_executions(cluster) + sum(len(each.executor.holds) for each in cluster.list_workers()) == 2
    cluster.run_for(LEASE_S)
    assert not count_running_executions(cluster) and not any(each.executor.blobs for each in cluster.list_workers())
    cluster.finish_jobs()
    assert not cluster.sink.jobs and not cluster.sink.storage.sizes


@pytest.mark.parametrize(
    ("changes", "options"), [({"cpus": 2}, {}), ({"audit_delay_ms": 1}, {}), ({}, {"environment": {"MODE": "strict"}})]
)
def test_another_job_with_the_same_id_runs_its_own_executions(changes, options):
    cluster, job = start_cluster(), make_job(SOURCES["blob"] | changes, **options)
    start_sources(cluster, make_job(SOURCES["blob"]), "night", 10)
    cluster.run_for(10)
    cluster.sink.submit_job(job, "night")
    assert SOURCE_S <= finish_job(cluster, job) < SOURCE_S + 1


@pytest.mark.parametrize("node", ["scheduler-0", "scheduler-1", "worker-0", "worker-1"])
def test_a_restart_during_the_submission_costs_only_time(node):
    cluster, job = start_cluster(scheduler_count=2), make_job(SOURCES["blob"])
    cluster.loop.call_later(1.5, cluster.restart_node, node, True)
    submit_after(cluster, job, 4)
    assert finish_job(cluster, job) < SOURCE_S + 1
    assert count_attempts(job) == {"source": 1, "consumer": 1}


def test_offer_of_a_hung_worker_does_not_prevent_a_later_early_start():
    cluster, job = start_cluster(), make_job(SOURCES["blob"])
    start_sources(cluster, make_job(SOURCES["blob"]), "night", 1)
    cluster.run_for(1)
    busy_worker = next(each for each in cluster.list_workers() if not each.slots.is_idle)
    cluster.kill_node(busy_worker.name, peer_delay_s=inf)
    cluster.run_for(20)
    submit_after(cluster, job, 2)
    assert count_running_executions(cluster) == 2
    finish_job(cluster, job)


def test_only_free_pairs_of_failure_domains_are_used():
    cluster = start_cluster([WorkerOptions("host-0"), WorkerOptions("host-0"), WorkerOptions("host-1")])
    job = Job(make_tasks("source", 10, sleep_ms=3000))
    submit_after(cluster, job, 1)
    assert count_running_executions(cluster) == 4
    finish_job(cluster, job)


def test_nothing_starts_early_beside_a_running_job():
    cluster = start_cluster()
    cluster.submit_job([SOURCES["synthetic"]])
    cluster.run_for(1)
    start_sources(cluster, make_job(SOURCES["blob"]), "night", 2)
    cluster.run_for(2)
    assert count_running_executions(cluster) == 2


def test_an_execution_that_is_claimed_and_cancelled_before_it_starts_leaves_nothing():
    cluster, job = start_cluster(make_workers(2, slots=1)), make_job(SOURCES["synthetic"])
    for worker in cluster.list_workers():
        worker.pause()  # So that scheduler-0 does not learn that the slots are taken.
        cluster.loop.call_later(0.2, worker.resume)
    start_sources(cluster, make_job(SOURCES["synthetic"]), "other", 1)
    cluster.run_for(0.1)
    submit_after(cluster, job, 1)
    cluster.run_until(lambda: job["source"].attempts)
    cluster.run_for(0.1)
    cluster.sink.cancel_job(job)
    finish_job(cluster, job, "cancelled")
