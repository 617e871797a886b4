"""Builds ledger entries from a commit batch and the compiled job."""

from itertools import repeat

import numpy as np
from msgspec.structs import astuple

from forerun.client.export.definitions import describe_command
from forerun.client.export.ledger import LEDGER_VERSION, VERSION_WITHOUT_DOMAINS, LedgerEntry, compute_record_digest
from forerun.client.reading.catalog import JobCatalog, JobNames, PartitionInputs
from forerun.job.format.graph import COMMAND_FLAG, PUBLISH_FLAG
from forerun.outputs import DIGEST_BYTES, SYNTHETIC_FILE_NAME, FileSet, OutputFile
from forerun.sink.records import CommitBatch, JobRecord, join_tool_sets


def create_entries(
    catalog: JobCatalog, names: JobNames, partition: PartitionInputs, batch: CommitBatch, job: JobRecord | None = None
) -> tuple[list[LedgerEntry], dict[str, list[OutputFile]]]:
    """Return the entry of each row, and the published files by task id. job supplies final_task_count."""
    submission = catalog.find_submission(partition.first_task)
    manifest = catalog.manifests[submission]
    tasks = np.array(batch.tasks, np.int64)
    is_skipped = np.isin(tasks, batch.list_skipped_tasks())
    flags = partition.flags[tasks - partition.first_task] * ~is_skipped  # A skip has no command and no files.
    inputs, input_ends = partition.gather_inputs(tasks)
    input_ids = tuple(names.ids[inputs].tolist())
    step_names, step_indices = catalog.stored_step_names, partition.step_indices
    has_steps = len(step_names) and batch.domains
    steps = step_names[step_indices[tasks - partition.first_task]] if has_steps else repeat(None)
    # Column by column, so that no Python bytecode runs for an unpublished synthetic task.
    entries = list(
        map(
            LedgerEntry,
            names.ids[tasks].tolist(),
            batch.list_executed_attempts(),
            batch.digests.hex(" ", DIGEST_BYTES).split(" "),
            batch.workers,
            batch.auditors,
            repeat(batch.committed_at),
            map(input_ids.__getitem__, map(slice, [0, *input_ends], input_ends)),
            batch.input_digests.hex(" ", DIGEST_BYTES).split(" "),
            repeat(catalog.job.id),
            repeat(manifest.task_count),
            repeat(LEDGER_VERSION if batch.domains else VERSION_WITHOUT_DOMAINS),
            names.groups[tasks].tolist(),
            map(batch.domains.get, batch.workers),
            map(batch.domains.get, batch.auditors),
            steps,
            repeat(submission if manifest.is_open else None),
        )
    )
    for row in np.flatnonzero(is_skipped).tolist():
        entries[row].skipped = True
    command_rows = np.flatnonzero(flags & COMMAND_FLAG).tolist()
    for row in command_rows:
        entry, files = entries[row], _get_files(batch, row)
        entry.files = {file.path: file.digest.hex() for file in files if not file.is_directory}
        entry.executables = [file.path for file in files if file.executable] or None
        entry.directories = [file.path[:-1] for file in files if file.is_directory] or None
    published_files = {}
    for row in np.flatnonzero(flags & PUBLISH_FLAG).tolist():
        entries[row].published = True
        published_files[entries[row].id] = _get_files(batch, row)
    if batch.domains and (command_rows or batch.reused_from or batch.omitted_inputs):
        entries_by_task = dict(zip(batch.tasks, entries, strict=True))
        _add_commands(catalog, partition, batch, {batch.tasks[row]: entries[row] for row in command_rows})
        _add_origins(names, batch, entries_by_task)
        for entry in entries:
            if entry.has_provenance:
                entry.record_digest = compute_record_digest(entry)
    if job and manifest.is_open and not job.is_open:
        for entry in entries:
            entry.final_task_count = job.task_count
    return entries, published_files


def _add_commands(
    catalog: JobCatalog, partition: PartitionInputs, batch: CommitBatch, entries: dict[int, LedgerEntry]
) -> None:
    records = join_tool_sets(batch.commands, batch.tool_sets)
    for task, entry in entries.items():
        assert partition.command_graph
        record = records.get(task)
        definition = describe_command(partition.command_graph, task, catalog.settings, batch, record)
        entry.command, entry.external_files, entry.tools, entry.links = astuple(definition)
        if record:
            entry.duration_s, entry.cpu_s = round(record.duration_s, 3), round(record.cpu_s, 3)
            entry.peak_memory_mb = round(record.peak_memory_mb, 1)


def _add_origins(names: JobNames, batch: CommitBatch, entries: dict[int, LedgerEntry]) -> None:
    for job_id, tasks in batch.reused_from.items():
        for task in entries.keys() & tasks:
            entries[task].reused_from = job_id
    for task in batch.omitted_inputs.keys() & entries.keys():
        entries[task].omitted_inputs = names.ids[batch.omitted_inputs[task]].tolist()


def get_row_digest(batch: CommitBatch, row: int) -> bytes:
    return batch.digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES]


def _get_files(batch: CommitBatch, row: int) -> list[OutputFile]:
    output = batch.outputs[row]
    assert output is not None, f"the commit record of task index {batch.tasks[row]} has no output"
    if isinstance(output, FileSet):
        return output.files
    return [OutputFile(SYNTHETIC_FILE_NAME, get_row_digest(batch, row), len(output), data=output)]
