"""The end of a command's stdout and stderr, which the sink stores with its verified row, commit or failure."""

from typing import Literal

from msgspec import Struct

from forerun.client.expiry import check_files_kept
from forerun.client.reading.index import JobIndex
from forerun.errors import InvalidInputError
from forerun.sink.command_logs import join_logs
from forerun.sink.records import CommandRecord


class TaskLogs(Struct):
    """Of a verified or committed task's primary execution, or of a failed task's last one."""

    id: str
    state: Literal["verified", "committed", "failed"]
    attempt: int
    worker: str
    message: str | None = None  # The diagnosis of a failed task.
    stdout: str = ""
    stderr: str = ""
    duration_s: float | None = None  # This and the next fields are None if no execution of a command was recorded.
    cpu_s: float | None = None
    peak_memory_mb: float | None = None


async def read_task_logs(index: JobIndex, task_id: str) -> TaskLogs:
    job, _ = await index.catalog.read_progress()
    task = await index.catalog.find_task(task_id)
    batch = await anext(index.read_records([task]), None)
    if not batch and (failure := index.get_failures(job.run).get(task)):
        return _add_record(
            TaskLogs(task_id, "failed", failure.attempt, failure.worker, failure.message), failure.command
        )
    verified = None if batch else await anext(index.read_verified_rows([task]), None)
    if not (batch := batch or verified or await anext(index.read_records([task]), None)):  # It may commit meanwhile.
        raise InvalidInputError(
            f"task {task_id!r} has no logs, because it is not verified, committed or failed; "
            "`forerun explain` shows its state"
        )
    record = batch.commands.get(task)
    if record and record.logs_digest:
        if any(task in tasks for tasks in batch.reused_from.values()):  # Those logs are among its stored inputs.
            check_files_kept(job, f"read the logs of the reused task {task_id!r}")
        record = join_logs(record, await index.sink.read_blob(record.logs_digest))
    logs = TaskLogs(
        task_id, "verified" if verified else "committed", batch.list_executed_attempts()[0], batch.workers[0]
    )
    return _add_record(logs, record)


def _add_record(logs: TaskLogs, record: CommandRecord | None) -> TaskLogs:
    if record:
        logs.stdout, logs.stderr = (data.decode(errors="backslashreplace") for data in (record.stdout, record.stderr))
        logs.duration_s, logs.cpu_s, logs.peak_memory_mb = record.duration_s, record.cpu_s, record.peak_memory_mb
    return logs
