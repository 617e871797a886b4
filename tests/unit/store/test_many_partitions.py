"""A store's work for thousands of appends or running jobs."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from forerun.sink.protocol import LogEntry
from forerun.sink.records import Assignment, Ownership, PartitionSummary, StoreStatus
from forerun.store import histories, tables
from forerun.store.commands import AppendEntry, CancelJob, RetryJob, put_assignment, put_log_state
from forerun.store.tables import LogState
from tests.unit.store.job_records import JobRecords

OWNER = Ownership("s", 1, 1)
COMMITTED = PartitionSummary(1, settled=True)


def create_appended_job(records, summaries):
    job = replace(records.create_job("night"), partition_count=len(summaries), append_count=len(summaries) - 1)
    put_assignment(records.transaction, Assignment(job, [OWNER] * len(summaries)))
    for partition, summary in enumerate(summaries):
        put_log_state(records.transaction, job, partition, LogState(summary=summary))
    return job


def test_retry_leaves_only_fully_committed_appends_settled():
    others = [replace(COMMITTED, **{name: 1}) for name in ("failed_count", "blocked_count", "verified_count")]
    job = create_appended_job(records := JobRecords(), [COMMITTED, *others, PartitionSummary(1)])

    job = records.run_command(RetryJob(records.run_command(CancelJob(job)), accept_changed_mounts=False))

    assert [log.summary.settled for log in tables.list_log_states(records.transaction, job)] == [True] + [False] * 4


@pytest.mark.parametrize("step", [1, -1, 77])
def test_appends_settle_in_any_order_without_quadratic_reads(monkeypatch, step):
    count = 300
    job = create_appended_job(records := JobRecords(), [PartitionSummary()] * count)
    monkeypatch.setattr(tables, "get_log_state", get_log_state := Mock(wraps=tables.get_log_state))

    for index in range(1, count + 1):
        assert tables.get_assignment(records.transaction, job.key).job.state == "running"
        partition = (index * step - (step > 0)) % count
        assert records.run_command(AppendEntry(job, partition, OWNER, 0, LogEntry(bytes(32), None), COMMITTED, {}))

    assert tables.get_assignment(records.transaction, job.key).job.state == "succeeded"
    assert get_log_state.call_count < 20 * count


def test_waiting_jobs_are_observed_in_turn_and_at_each_fault(monkeypatch):
    records, config, times = JobRecords(), Mock(), iter(range(1000, 2000))
    keys = [records.create_job(f"job-{index}").key for index in range(6)]
    config.get_membership().schedulers = []
    service = histories.HistoryService(config, Mock(get_records=lambda: records.transaction), 0)
    monkeypatch.setattr(histories, "MAX_WAITING_JOBS_PER_INTERVAL", 2)
    monkeypatch.setattr(histories, "observe_job", observe_job := Mock(wraps=histories.observe_job))

    def observe_jobs(state="ready"):
        monkeypatch.setattr(histories, "time", Mock(time=Mock(return_value=next(times))))
        observe_job.reset_mock()
        asyncio.run(service._read_jobs())
        asyncio.run(service._observe_jobs([StoreStatus("store-0", "", state)], 0, 2000))
        return [call.args[0].key for call in observe_job.call_args_list]

    assert observe_jobs() == keys
    turns = [observe_jobs() for _ in range(3)]
    assert list(map(len, turns)) == [2, 2, 2] and sorted(key for turn in turns for key in turn) == keys
    assert observe_jobs("full") == keys
    assert len(observe_jobs("full")) == 2
    records.run_command(CancelJob(tables.get_assignment(records.transaction, keys[0]).job))
    assert keys[0] in observe_jobs("full")
