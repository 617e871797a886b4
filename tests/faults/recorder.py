"""A client that records each of its calls in a history."""

import time
from contextlib import contextmanager
from hashlib import sha256

from msgspec import json

from forerun import Client, ClusterUnavailableError, InvalidInputError
from forerun.client.api import PreparedJob
from forerun.job.compile.compiler import compile_tasks
from tests.faults.history import Operation, Record
from tests.harness.support import wait_until, write_job_file


class RecordingClient:
    """A method that makes one call returns its Operation instead of raising the cluster's errors."""

    def __init__(self, name, cluster_path, history, directory):
        self.name = name
        self._client = Client(cluster_path)
        self._history = history
        self._directory = directory
        directory.mkdir(parents=True, exist_ok=True)

    def close(self):
        self._client.close()

    @contextmanager
    def record_operation(self, kind, job_id, **fields):
        """Yield an Operation. Its outcome is "ok" unless the block raises or changes it."""
        operation = Operation(self.name, kind, job_id, time.time(), outcome="ok", **fields)
        try:
            yield operation
        except ClusterUnavailableError as error:
            operation.outcome, operation.error = "unknown", str(error)
        except InvalidInputError as error:
            operation.outcome, operation.error = "refused", str(error)
        operation.ended_at = time.time()
        if kind == "export":
            self._inspect_export(operation)
        self._history.append_event(operation)

    def write_job_file(self, job_id, tasks, **header):
        return write_job_file(self._directory / f"{job_id}.jsonl", tasks, **header)

    def get_export_paths(self, job_id):
        """Return the ledger and the output directory."""
        return self._directory / f"{job_id}.ledger", self._directory / job_id

    def submit_job(self, job_id, tasks, partition_count=None, **header):
        """partition_count overrides the compiler, which gives a small job one partition and no hub."""
        if partition_count is None:
            job = self.write_job_file(job_id, tasks, **header)
        else:
            job = PreparedJob(compile_tasks(tasks, partition_count, len(tasks) // 2, header), compile_s=0)
        with self.record_operation("submit", job_id, tasks=tasks) as operation:
            self._client.submit(job, job_id=job_id)
        return operation

    def open_job(self, job_id, tasks, **header):
        with self.record_operation("submit", job_id, tasks=tasks, is_open=True) as operation:
            self._client.submit(self.write_job_file(job_id, tasks, **header), job_id=job_id, open=True)
        return operation

    def append_tasks(self, job_id, tasks):
        with self.record_operation("append", job_id, tasks=tasks) as operation:
            self._client.submit(self.write_job_file(job_id, tasks), append=job_id)
        return operation

    def close_job(self, job_id):
        with self.record_operation("close", job_id) as operation:
            self._client.close_job(job_id)
        return operation

    def cancel_job(self, job_id):
        with self.record_operation("cancel", job_id) as operation:
            operation.state = self._client.cancel(job_id)
        return operation

    def read_state(self, job_id):
        with self.record_operation("status", job_id) as operation:
            report = self._client.get_report(job_id)
            operation.state = report.state
            operation.error = "; ".join(f"{failure.id}: {failure.message}" for failure in report.failures)
        return operation

    def read_sink(self, job_id):
        with self.record_operation("read", job_id) as operation:
            operation.records = [
                Record(*(getattr(result.record, name) for name in Record.__struct_fields__))
                for result in self._client.iterate_results(job_id, follow=False, published_only=False)
            ]
        return operation

    def export_results(self, job_id):
        ledger, output_directory = self.get_export_paths(job_id)
        with self.record_operation("export", job_id) as operation:
            self._client.export_results(job_id, ledger=ledger, output_directory=output_directory)
        return operation

    def wait_for_commits(self, job_id, count):
        """Return the job's records once there are at least count."""
        return wait_until(lambda: len(records := self.read_sink(job_id).records or ()) >= count and records)

    def finish_job(self, job_id):
        """Wait until the job has ended, export it and return its report."""
        wait_until(lambda: self.read_state(job_id).state not in (None, "running"))
        retry_operation(self.export_results, job_id)
        return self._client.get_report(job_id)

    def _inspect_export(self, operation):
        ledger, output_directory = self.get_export_paths(operation.job_id)
        if ledger.exists():
            lines = map(json.decode, ledger.read_bytes().split(b"\n")[:-1])  # A kill may leave a torn last line.
            operation.records = [Record(*(line.get(name) for name in Record.__struct_fields__)) for line in lines]
        operation.files = {
            str(path.relative_to(output_directory)): sha256(path.read_bytes()).hexdigest()
            for path in output_directory.rglob("*")
            if path.is_file() and ".forerun-staging" not in path.parts
        }


def retry_operation(method, *arguments, **keywords):
    """Call a method of RecordingClient until the outcome is known, and return the last Operation."""
    return wait_until(lambda: (operation := method(*arguments, **keywords)).outcome != "unknown" and operation)
