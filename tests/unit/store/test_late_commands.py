"""A copy of a command can arrive arbitrarily late. One that was refused stays without effect."""

from msgspec.structs import replace

from forerun.sink.records import Assignment, Counters, Ownership, PartitionSummary
from forerun.store.commands import CancelJob, ExtendJob, RetryJob, put_assignment, put_log_state
from forerun.store.tables import LogState
from tests.unit.store.job_records import JobRecords


def test_append_that_a_cancelled_job_has_refused_is_not_recorded_after_its_retry():
    records = JobRecords()
    job = replace(records.create_job("night"), is_open=True)
    put_assignment(records.transaction, Assignment(job, [Ownership()]))
    append = ExtendJob(replace(job, appends_digest=b"first", append_count=1, partition_count=2), b"", [], {}, {})
    cancelled = records.run_command(CancelJob(job))
    assert records.run_command(append) is None

    retried = records.run_command(RetryJob(cancelled, accept_changed_mounts=False))

    assert records.run_command(append) is None
    assert records.run_command(replace(append, job=replace(append.job, run=retried.run))).append_count == 1


def test_pins_stay_if_a_reused_result_has_committed_since_the_client_checked_them():
    job = (records := JobRecords()).create_job("night")
    put_log_state(records.transaction, job, 0, LogState(1, 0, PartitionSummary(1, counters=Counters(reused_count=1))))

    assert records.run_command(RetryJob(job, accept_changed_mounts=True, reused_count=0)) == job
    assert records.run_command(RetryJob(job, accept_changed_mounts=True, reused_count=1)).repinned_run == 2
