"""A copy of a command can arrive arbitrarily late. One that was refused stays without effect."""

from msgspec.structs import replace

from forerun.sink.records import Assignment, Ownership
from forerun.store.commands import CancelJob, ExtendJob, RetryJob, put_assignment
from tests.unit.store.job_records import JobRecords


def test_append_that_a_cancelled_job_has_refused_is_not_recorded_after_its_retry():
    records = JobRecords()
    job = replace(records.create_job("night"), is_open=True)
    put_assignment(records.transaction, Assignment(job, [Ownership()]))
    append = ExtendJob(replace(job, appends_digest=b"first", append_count=1, partition_count=2), b"", 0, {}, {})
    cancelled = records.run_command(CancelJob(job))
    assert records.run_command(append) is None

    retried = records.run_command(RetryJob(cancelled, accept_changed_mounts=False))

    assert records.run_command(append) is None
    assert records.run_command(replace(append, job=replace(append.job, run=retried.run))).append_count == 1
