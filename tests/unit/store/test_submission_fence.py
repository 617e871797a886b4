"""Which deletions refuse a submission that began before them."""

import pytest
from msgspec.structs import replace

from forerun.sink.protocol import JobImage
from forerun.sink.records import Assignment, Ownership, PartitionSummary, SubmittedObjects
from forerun.store.commands import CancelJob, CreateJob, DeleteJob, ExtendJob, put_assignment
from tests.unit.store.job_records import JobRecords


def delete_job(records, job, files_only=False):
    records.run_command(DeleteJob(records.run_command(CancelJob(job)), files_only))
    return records.transaction.revision


def build_submission(job, deletion_revision=0):
    return CreateJob(JobImage(Assignment(job, [Ownership()]), [PartitionSummary()], [0]), [[]], deletion_revision, {})


def test_only_a_deletion_of_its_own_id_refuses_a_submission():
    job = (records := JobRecords()).create_job("job")
    revision = delete_job(records, job)

    assert records.run_command(build_submission(replace(job, id="other"))).id == "other"
    assert records.run_command(build_submission(job)) is None
    assert records.run_command(build_submission(job, revision + 1)) is None
    assert records.run_command(build_submission(job, revision)).id == "job"


@pytest.mark.parametrize("files_only", [False, True])
@pytest.mark.parametrize("is_append", [False, True])
def test_only_a_deletion_of_a_job_whose_objects_it_shares_refuses_a_submission(is_append, files_only):
    records = JobRecords()
    job, kept, deleted = map(records.create_job, ("job", "kept", "deleted"))
    put_assignment(records.transaction, Assignment(job := replace(job, is_open=True), [Ownership()]))
    delete_job(records, deleted, files_only)
    job = replace(job, objects=SubmittedObjects("upload-1", bytes(32)))
    append = ExtendJob(replace(job, appends_digest=b"first"), b"", [], {}, {})
    command = append if is_append else build_submission(replace(job, id="new"))

    assert records.run_command(replace(command, shared_job_keys=[kept.key, deleted.key])) is None
    assert records.run_command(replace(command, shared_job_keys=[kept.key])).objects == job.objects
