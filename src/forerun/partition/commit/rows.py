"""Converts between attempts and the rows of log entries."""

from collections.abc import Container, Iterator
from typing import Any

from forerun.lineage.tags import TASK_BITS, TASK_MASK, make_attempt_id
from forerun.messages.worker import PartitionKey
from forerun.outputs import DIGEST_BYTES, FileSet
from forerun.partition.failures.omissions import Omissions
from forerun.partition.failures.retries import Site
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.outputs import OutputTable
from forerun.sink.records import CommitBatch, join_tool_sets, split_tool_sets

MAX_BATCH_TASKS = 8192
MAX_BATCH_FILES = 32_768
FILES_PER_COMMAND = 15  # A command's fixed fields count as this many. The lookup of a task reads its whole entry.
BYTES_PER_FILE = 128  # This much of a CommandRecord counts as one file.


def count_row_files(attempt: Attempt) -> int:
    if (record := attempt.command) is None:
        return attempt.file_count
    byte_count = len(record.stdout) + len(record.stderr) + len(record.tool_set) + sum(map(len, record.source_digests))
    return attempt.file_count + FILES_PER_COMMAND + byte_count // BYTES_PER_FILE


def add_domains(domains: dict[str, str], attempt: Any) -> bool:
    """Returns False if one of the attempt's workers has another domain in domains. An entry has one for each."""
    worker, auditor = attempt.worker, attempt.auditor
    return bool(
        domains.setdefault(worker.worker, worker.domain) == worker.domain
        and domains.setdefault(auditor.worker, auditor.domain) == auditor.domain
    )


def count_fitting_rows(attempts: list[Any], continued: Container[Attempt]) -> int:
    """Return the length of the prefix that fits an entry. It does not end with one of continued."""
    domains: dict[str, str] = {}
    checked_worker = checked_auditor = None
    file_count = 0
    for index, attempt in enumerate(attempts):
        if attempt.file_count or attempt.command:
            if file_count >= MAX_BATCH_FILES and attempts[index - 1] not in continued:
                return index
            file_count += count_row_files(attempt)
        if attempt.worker is not checked_worker or attempt.auditor is not checked_auditor:
            checked_worker, checked_auditor = attempt.worker, attempt.auditor
            for site in checked_worker, checked_auditor:
                if domains.setdefault(site.worker, site.domain) != site.domain:
                    while attempts[index - 1] in continued:
                        index -= 1
                    return index
    return len(attempts)


def encode_rows(run: int, attempts: list[Any], outputs: OutputTable, omissions: Omissions) -> CommitBatch:
    """Return a batch with every field that describes rows, apart from outputs and trees."""
    tasks, numbers, workers, auditors = [], [], [], []
    digests, input_digests, commands, reused, domains = [], [], {}, [], {}
    previous_worker = previous_auditor = None
    for attempt in attempts:  # One pass, because the attempts of an entry do not fit the cache.
        tasks.append(attempt.id & TASK_MASK)
        numbers.append(attempt.id >> TASK_BITS)
        digests.append(attempt.digest)
        input_digests.append(attempt.input_digest)
        worker, auditor = attempt.worker, attempt.auditor
        workers.append(worker.worker)
        auditors.append(auditor.worker)
        if worker is not previous_worker or auditor is not previous_auditor:
            previous_worker, previous_auditor = worker, auditor
            domains[worker.worker], domains[auditor.worker] = worker.domain, auditor.domain
        if attempt.command:
            commands[tasks[-1]] = attempt.command
        if attempt.reused_from:
            reused.append(attempt)
    omitted_inputs, reused_from, original_attempts = {}, dict[str, list[int]](), {}
    for row, attempt in enumerate(attempts if omissions.omitted else ()):
        if attempt.vertex in omissions.omitted:
            omitted_inputs[tasks[row]] = omissions.list_omitted_tasks(attempt.vertex)
            input_digests[row] = omissions.compute_input_digest(attempt.vertex, outputs.get_digest)
    for attempt in reused:
        reused_from.setdefault(attempt.reused_from, []).append(attempt.id & TASK_MASK)
        if attempt.original_number not in (0, attempt.id >> TASK_BITS):
            original_attempts[attempt.id & TASK_MASK] = attempt.original_number
    stored_commands, tool_sets = split_tool_sets(commands)
    return CommitBatch(
        run,
        tasks=tasks,
        attempts=numbers,
        workers=workers,
        auditors=auditors,
        digests=b"".join(digests),
        input_digests=b"".join(input_digests),
        domains=domains,
        commands=stored_commands,
        tool_sets=tool_sets,
        reused_from=reused_from,
        original_attempts=original_attempts,
        omitted_inputs=omitted_inputs,
    )


def decode_rows(key: PartitionKey, first_task: int, batch: CommitBatch) -> Iterator[Attempt]:
    """Yield an attempt for each revocable row. The input digest of one that omits inputs is the logged one."""
    sites = {name: Site(name, domain) for name, domain in batch.domains.items()}
    origins = {task: job_id for job_id, tasks in batch.reused_from.items() for task in tasks}
    commands = join_tool_sets(batch.commands, batch.tool_sets)
    for row, (task, output) in enumerate(zip(batch.tasks, batch.outputs, strict=True)):
        digest_range = slice(row * DIGEST_BYTES, (row + 1) * DIGEST_BYTES)
        yield Attempt(
            task - first_task,
            make_attempt_id(task, batch.attempts[row]),
            key,
            worker=sites[batch.workers[row]],
            auditor=sites[batch.auditors[row]],
            digest=batch.digests[digest_range],
            input_digest=batch.input_digests[digest_range],
            file_count=len(output.files) if type(output) is FileSet else 0,
            command=commands.get(task),
            reused_from=origins.get(task, ""),
            original_number=batch.original_attempts.get(task, 0),
            is_logged=True,
        )
