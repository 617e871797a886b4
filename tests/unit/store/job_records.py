"""The sink's records without stores."""

from msgspec import msgpack

from forerun.job.compile.compiler import compile_tasks
from forerun.sink.client import _build_job_record
from forerun.sink.protocol import JobImage
from forerun.sink.records import Assignment, Ownership, PartitionSummary
from forerun.store.commands import CreateJob, execute_command
from forerun.store.ordering.position import Head
from forerun.store.ordering.table import Transaction


class JobRecords:
    def __init__(self):
        self.transaction = Transaction(Head(1), {}, {})

    def run_command(self, command):
        self.transaction.revision += 1
        return execute_command(self.transaction, msgpack.encode(command))

    def create_job(self, job_id, pin_sets=None, mount_fingerprints=None):
        job = _build_job_record(job_id, compile_tasks([{"id": "task", "synthetic": {}}], 1, 1, {}), True, 0)
        assignment = Assignment(job, [Ownership()], mount_fingerprints or {})
        image = JobImage(assignment, [PartitionSummary()], [0], pin_sets=pin_sets or {})
        return self.run_command(CreateJob(image, [[]], 0, {}))
