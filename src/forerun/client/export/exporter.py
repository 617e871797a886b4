"""Exports a job's ledger and published files: as one snapshot, or continuously with crash-safe resumption."""

import json
import re
from collections import defaultdict
from collections.abc import AsyncGenerator
from contextlib import AsyncExitStack, suppress
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO, NamedTuple

from forerun.blocking import run_blocking
from forerun.client.export.files import Destination, needs_released_groups, open_file_exporter
from forerun.client.export.ledger import LINE_PREFIX, LedgerEntry, encode_entries
from forerun.client.export.ledger_file import LedgerAppender, append_to_ledger
from forerun.client.export.locations import LedgerLocation, LedgerTarget
from forerun.client.reading.commits import Commits, iterate_commits
from forerun.errors import InvalidInputError
from forerun.outputs import OutputFile
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord

MAX_BUFFERED_BYTES = 32 << 20

_FINAL_TASK_COUNT = re.compile(rb',"final_task_count":[0-9]+}$')


class ExportProgress(NamedTuple):
    record_count: int  # So far.
    released_groups: list[str]  # Those whose files and lines have been written since the previous value.


class _UnreleasedFiles:
    """Holds back the files of each group until its release, for a reader that has no ledger to follow."""

    def __init__(self) -> None:
        self._files: defaultdict[str | None, dict[str, list[OutputFile]]] = defaultdict(dict)  # By group and task id.

    def release_files(self, commits: Commits) -> dict[str, list[OutputFile]]:
        for entry in commits.entries:
            self._files[entry.group][entry.id] = commits.published_files[entry.id]
        groups = None, *commits.released_groups
        return {task_id: files for group in groups for task_id, files in self._files.pop(group, {}).items()}


async def export_results(
    sink: SinkClient,
    job: JobRecord,
    ledger: LedgerTarget,
    output_directory: Destination | None,
    follow: bool,
    track_groups: bool,
) -> AsyncGenerator[ExportProgress, None]:
    """Export the job's commit records. Yield the progress at the end and, with track_groups, whenever one is complete.

    Without follow, a ledger path is replaced atomically after the files are durable. With follow, it is appended to,
    each line after its task's files are durable. The ledger is its own cursor: lines that it has are not written again.
    """
    record_count = buffered_bytes = 0
    chunks: list[bytes] = []  # Lines that wait until their files are durable.
    existing_lines: set[bytes] = set()
    released_groups: list[str] = []
    unreleased_files = (
        _UnreleasedFiles() if needs_released_groups(output_directory, ledger is not None, follow) else None
    )
    async with AsyncExitStack() as stack:
        exporter = None
        if output_directory:
            exporter = await stack.enter_async_context(open_file_exporter(sink, job, output_directory, follow))
        is_atomic = isinstance(ledger, LedgerLocation) and not follow
        writer: BinaryIO | LedgerAppender | None
        if not isinstance(ledger, LedgerLocation):
            writer = ledger
        elif is_atomic:
            writer = await stack.enter_async_context(ledger.directory.replace_ledger(ledger.name))
        elif ledger.local_path is None:
            raise InvalidInputError(f"cannot append to the object {str(ledger)!r}; follow with a local ledger")
        else:
            writer = stack.enter_context(append_to_ledger(ledger.local_path))
            existing_lines = await _recover_ledger(sink, job, writer, ledger.local_path)
        async for commits in iterate_commits(sink, job, follow, ledger is None, track_groups or bool(unreleased_files)):
            released_groups += commits.released_groups if track_groups else ()
            record_count += commits.record_count
            if exporter:
                await exporter.add_files(
                    unreleased_files.release_files(commits) if unreleased_files else commits.published_files
                )
            if writer:
                chunks.append(encode_entries(_select_new_entries(commits, existing_lines)))
                buffered_bytes += len(chunks[-1])
            is_due = commits.is_latest or buffered_bytes >= MAX_BUFFERED_BYTES
            if exporter and is_due:
                await exporter.flush()
            if exporter and exporter.lost_paths:
                chunks, buffered_bytes = [], 0
                continue
            if writer and (is_due or is_atomic or not exporter):
                writer.writelines(chunks)
                writer.flush()
                chunks, buffered_bytes = [], 0
            if released_groups and is_due and not is_atomic:
                if isinstance(writer, LedgerAppender):
                    await run_blocking(writer.sync)
                yield ExportProgress(record_count, released_groups)
                released_groups = []
        if exporter:  # Before the ledger is replaced.
            await exporter.flush()
            exporter.check_lost_files()
    yield ExportProgress(record_count, released_groups)


async def _recover_ledger(sink: SinkClient, job: JobRecord, ledger: LedgerAppender, path: Path) -> set[bytes]:
    """Remove a torn last line and return the hashes of the others. A file with foreign content is left unchanged."""
    line_hashes = set()
    torn_line = b""
    for line in ledger.read_lines():
        if line.endswith(b"\n"):
            line_hashes.add(_hash_line(line))
        else:
            torn_line = line
    foreign_hashes = line_hashes.copy()
    with suppress(ValueError):
        json.loads(torn_line)  # A complete object may be the only line of another file, such as a job file.
        foreign_hashes.add(_hash_line(torn_line + b"\n"))
    if foreign_hashes:
        async for commits in iterate_commits(sink, job):
            foreign_hashes.difference_update(map(_hash_entry, commits.entries))
    if foreign_hashes or not LINE_PREFIX.startswith(torn_line[: len(LINE_PREFIX)]):
        raise InvalidInputError(
            f"cannot resume {str(path)!r}: it has lines that are not commit records of job {job.id!r}"
        )
    ledger.remove_suffix(len(torn_line))
    await run_blocking(ledger.rewrite_content)
    return line_hashes


def _select_new_entries(commits: Commits, existing_lines: set[bytes]) -> list[LedgerEntry]:
    """Skip one record for each hash in existing_lines, so that a duplicate record in the sink is still exported."""
    if not existing_lines:
        return commits.entries
    new_entries = []
    for entry in commits.entries:
        try:
            existing_lines.remove(_hash_entry(entry))
        except KeyError:
            new_entries.append(entry)
    return new_entries


def _hash_entry(entry: LedgerEntry) -> bytes:
    return _hash_line(encode_entries([entry]))


def _hash_line(line: bytes) -> bytes:
    """A line that was written while the job was open lacks its last field."""
    return sha256(_FINAL_TASK_COUNT.sub(b"}", line)).digest()
