"""No single call of a scheduler takes time in proportion to the workers, their outputs or the ready tasks."""

from collections import Counter

import pytest

from forerun.placement.batches import Batcher
from forerun.placement.executions import ExecutionTable
from forerun.placement.replication import Replicator
from tests.simulation.jobs import BLOB_BYTES
from tests.simulation.scenarios import (
    add_wide_workers,
    count_running_executions,
    finish_job,
    list_recomputed,
    make_tasks,
    make_wide_consumer,
    make_workers,
    start_cluster,
    wait_for_rows,
)
from tests.simulation.turnover import drain_workers


def count_calls(monkeypatch, cluster, owner, method_name):
    """Return the number of the method's calls, by simulated time."""
    method, counts = getattr(owner, method_name), Counter()

    def count_call(*arguments):
        counts[cluster.loop.now] += 1
        return method(*arguments)

    monkeypatch.setattr(owner, method_name, count_call)
    return counts


def test_first_launches_are_spread_over_steps_and_fill_every_slot(monkeypatch):
    monkeypatch.setattr("forerun.placement.batches.MAX_PLACEMENTS_PER_STEP", 8, raising=False)
    cluster = start_cluster(make_workers(20), tick_interval_s=0.5)
    counts = count_calls(monkeypatch, cluster, Batcher, "send_batch")
    job = cluster.submit_job(make_tasks("task", 40, sleep_ms=1000))
    cluster.run_until(lambda: count_running_executions(cluster) == 40, timeout_s=0.3)
    finish_job(cluster, job)
    assert max(counts.values()) <= 8


@pytest.mark.parametrize("is_drained", [False, True])
def test_outputs_of_departing_workers_are_examined_over_several_checks(monkeypatch, is_drained):
    monkeypatch.setattr("forerun.placement.replication.MAX_EXAMINED_COUNT", 16, raising=False)
    cluster = start_cluster(make_workers(4), tick_interval_s=0.1)
    parts = make_tasks("part", 80, sleep_ms=200, output_bytes=BLOB_BYTES, group="all")
    job = cluster.submit_job([*parts, make_wide_consumer(*(each["id"] for each in parts), group="all")])
    wait_for_rows(cluster, [job[each["id"]] for each in parts])
    counts = count_calls(monkeypatch, cluster, Replicator, "_find_underreplicated")
    departing = cluster.list_workers()[:-1]
    if is_drained:
        drain_workers(cluster, departing, timeout_s=1000)
        cluster.run_until(lambda: not any(each.is_alive for each in departing), timeout_s=30)
    else:
        for worker in departing:  # Each loss is repaired before the next, while two domains remain.
            cluster.kill_node(worker.name)
            cluster.run_for(10)
    assert cluster.counts["replicated outputs"]
    assert max(counts.values()) <= 16
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert not list_recomputed(job)


def test_ticks_do_not_visit_workers_that_have_long_been_absent(monkeypatch):
    cluster = start_cluster(make_workers(4))
    job = cluster.submit_job(make_tasks("long", 4, sleep_ms=3000))
    cluster.run_for(0.5)
    cluster.kill_node("worker-0")
    cluster.run_for(0.5)
    counts = count_calls(monkeypatch, cluster, ExecutionTable, "duplicate_all")
    finish_job(cluster, job)
    assert not counts


def test_waiting_audits_are_not_examined_for_grants_that_they_cannot_fill(monkeypatch):
    cluster = start_cluster(make_workers(24, slots=1), scheduler_count=2)
    job = cluster.submit_job(make_tasks("task", 100, sleep_ms=500), partition_count=4)
    request_counts = count_calls(monkeypatch, cluster, Batcher, "_build_request")
    finish_job(cluster, job)
    assert request_counts.total() < 1.25 * len(cluster.executions)


@pytest.mark.parametrize("has_reservation", [False, True])
def test_changed_duration_of_a_demand_is_sent_only_to_a_worker_with_a_reservation(has_reservation):
    cluster = start_cluster(make_workers(2))
    job = cluster.submit_job(make_tasks("task", 20, sleep_ms=5000))
    cluster.run_for(1)
    if has_reservation:
        cluster.submit_job(make_tasks("wide", 2, sleep_ms=10, cpus=2), priority=1)
    cluster.run_for(1)
    tables, sent = cluster.list_schedulers()[0].core.tables, []
    load, demands = tables.loads.by_name["worker-0"], tables.demands
    assert load.grant.has_reservation == has_reservation and job.is_running
    tables.outbox.queue_message = lambda _worker, message: sent.append(message)
    for backlog in demands._backlogs.values():
        backlog.max_duration_s = 0.125
    demands.record_grant(load, load.grant)
    demands.send_demands(demands._backlogs, False, 0)
    assert [{each.max_duration_s for each in message.demands} for message in sent] == [{0.125}] * has_reservation
