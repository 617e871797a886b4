"""The work of following the jobs grows with the changes, and not with the retained jobs."""

from msgspec.structs import replace

from forerun.sink.protocol import Segment
from forerun.sink.records import Assignment, JobRecord, Ownership
from forerun.store import tables
from forerun.store.job_follower import JobFollower
from forerun.store.ordering.table import RecordReader, apply_changes


def test_only_changed_jobs_are_read():
    def put_record(table, key, record):
        apply_changes(values, {(table.name, key): record and table.encode_record(key, record)})

    def put_job(job):
        put_record(tables.JOBS, tables.format_job_key(job.key), Assignment(job, [Ownership()] * 2))

    values, follower = {}, JobFollower()
    records = RecordReader(values, {})
    jobs = [JobRecord(str(key), key, "", bytes(32), bytes(32), 2, 2, True, "failed", 1, 0, 0) for key in range(100)]
    for expected in ({job.key: (job, []) for job in jobs}, {}):  # A reloaded copy has equal values in new objects.
        for job in jobs:
            put_job(job)
        assert follower.read_changes(records) == expected

    put_job(retried := replace(jobs[1], run=2))
    put_record(tables.SEGMENTS, tables.format_log_key(2, 1), [Segment(4, bytes(32))])
    put_record(tables.JOBS, tables.format_job_key(3), None)
    assert follower.read_changes(records) == {1: (retried, []), 2: (jobs[2], [bytes(32)]), 3: None}
    assert follower.read_changes(records) == {}
