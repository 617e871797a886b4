"""The rate of requests to the stores does not grow with the number of schedulers, and awaited writes do not wait."""

import pytest

from forerun.scheduler import sink_writes
from tests.simulation.jobs import make_synthetic
from tests.simulation.scenarios import finish_job, make_tasks, make_workers, start_cluster, wait_for_commit

SCHEDULER_COUNT = 8
SMALL_BYTES = 5000


def record_calls(cluster, monkeypatch, name):
    """Return a list that receives the first argument of each call of the sink's method."""
    calls, method = [], getattr(cluster.sink, name)

    def record_call(*arguments):
        calls.append(arguments[0])
        return method(*arguments)

    monkeypatch.setattr(cluster.sink, name, record_call)
    return calls


@pytest.mark.parametrize("method_name", ["append_batch", "copy_to_sink"])
def test_schedulers_share_one_rate_of_requests(monkeypatch, method_name):
    cluster = start_cluster(make_workers(4, slots=4), scheduler_count=SCHEDULER_COUNT, tick_interval_s=0.05)
    calls = record_calls(cluster, monkeypatch, method_name)
    lines = [
        make_synthetic(
            f"result-{index}", [], 1, output_bytes=SMALL_BYTES, audit_delay_ms=index % 50 * 100, publish=True
        )
        for index in range(50 * SCHEDULER_COUNT)
    ]
    job = cluster.submit_job(lines, partition_count=SCHEDULER_COUNT)
    cluster.run_for(1.5)
    calls.clear()
    cluster.run_for(3)

    assert len({owner.scheduler for owner in job.owners}) == SCHEDULER_COUNT
    assert sink_writes.ROUNDS_PER_S < len(calls) <= 3 * sink_writes.ROUNDS_PER_S + SCHEDULER_COUNT
    finish_job(cluster, job)


@pytest.mark.parametrize("method_name", ["append_batch", "copy_to_sink"])
def test_exports_join_the_rounds_if_audits_take_much_longer(monkeypatch, method_name):
    cluster = start_cluster(make_workers(4, slots=4), scheduler_count=SCHEDULER_COUNT, tick_interval_s=0.05)
    calls = record_calls(cluster, monkeypatch, method_name)
    lines = [
        make_synthetic(f"part-{index}", [], 1, output_bytes=SMALL_BYTES, audit_delay_ms=5000 + index // 8 * 100)
        for index in range(50 * SCHEDULER_COUNT)
    ]
    lines.append(make_synthetic("cohort", [line["id"] for line in lines]))
    partitions = [index % SCHEDULER_COUNT for index in range(len(lines))]
    job = cluster.submit_job(lines, partition_count=SCHEDULER_COUNT, partitions=partitions)
    cluster.run_for(6.5)
    calls.clear()
    cluster.run_for(3)

    assert sink_writes.ROUNDS_PER_S < len(calls) <= 3 * sink_writes.ROUNDS_PER_S + SCHEDULER_COUNT
    finish_job(cluster, job)


def test_awaited_writes_wait_for_no_round_that_is_longer_than_their_audits(monkeypatch):
    monkeypatch.setattr(sink_writes, "ROUNDS_PER_S", 0.001)
    cluster = start_cluster(scheduler_count=2)
    lines = [
        make_synthetic(f"link-{index}", [f"link-{index - 1}"][:index], output_bytes=SMALL_BYTES, publish=True)
        for index in range(6)
    ]
    lines += make_tasks("slow", 2, audit_delay_ms=8000, output_bytes=SMALL_BYTES, publish=True)
    job = cluster.submit_job(lines, speculation=False, partition_count=2, partitions=[0, 1] * 4)

    wait_for_commit(cluster, job["link-4"])
    assert cluster.loop.now < 4
    cluster.run_until(lambda: not job.is_running, timeout_s=10)
    finish_job(cluster, job)


def test_job_with_many_due_partitions_takes_turns_with_another_job(monkeypatch):
    cluster = start_cluster(make_workers(4, slots=16))
    (scheduler,), claims = cluster.list_schedulers(), record_calls(cluster, monkeypatch, "append_batch")
    scheduler.append_delay_s = 0.5
    wide = cluster.submit_job(make_tasks("wide", 24), partition_count=24)
    cluster.run_until(lambda: claims)
    narrow = cluster.submit_job(make_tasks("narrow", 1))

    cluster.run_until(lambda: not narrow.is_running)
    assert len(claims) <= 4 * sink_writes.MAX_APPENDS_IN_FLIGHT
    finish_job(cluster, wide)


def test_rate_of_entries_does_not_grow_with_the_appends(monkeypatch):
    monkeypatch.setattr(sink_writes, "ROUNDS_PER_S", 2)
    cluster = start_cluster(make_workers(4, slots=32), scheduler_count=1, tick_interval_s=0.05)
    calls = record_calls(cluster, monkeypatch, "append_batch")
    lines = [make_synthetic(f"link-{index}", [f"link-{index - 1}"][: index % 10], 900) for index in range(240)]
    job = cluster.submit_job(lines, append_starts=list(range(10, 240, 10)))
    for _ in job.submissions[1:]:
        cluster.sink.append_tasks(job)
    cluster.sink.close_job(job)
    cluster.run_for(2)
    calls.clear()
    cluster.run_for(4)

    assert 0 < len(calls) <= (4 * sink_writes.ROUNDS_PER_S + 1) * sink_writes.MAX_ROUND_WRITES_PER_JOB
    finish_job(cluster, job)
