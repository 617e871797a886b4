"""Writes one group's files, ledger and RO-Crate."""

import zlib
from contextlib import ExitStack
from pathlib import Path
from typing import BinaryIO

from forerun.atomic import open_atomically
from forerun.client.export.destinations import create_output_directory
from forerun.client.export.files import open_file_exporter
from forerun.client.export.ledger import decode_entry, encode_entries
from forerun.client.export.ledger_file import get_lock_path, replace_ledger
from forerun.client.groups import crate
from forerun.client.groups.ancestry import GroupLedger
from forerun.compression import open_decompressed
from forerun.errors import ForerunError, InvalidInputError
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord


async def write_group(
    sink: SinkClient,
    job: JobRecord,
    content: GroupLedger,
    ledger: Path | BinaryIO | None,
    output_directory: Path | None,
) -> None:
    """A ledger path is replaced atomically after the files are durable. It may lie in output_directory."""
    if output_directory:
        create_output_directory(output_directory)
    with ExitStack() as stack:
        writer = stack.enter_context(replace_ledger(ledger)) if isinstance(ledger, Path) else ledger
        if output_directory:
            async with open_file_exporter(sink, job, output_directory) as exporter:
                await exporter.add_files(content.published_files)
        if writer:
            writer.write(encode_entries(content.entries))
            writer.flush()


async def write_crate(sink: SinkClient, job: JobRecord, content: GroupLedger, directory: Path) -> None:
    """The ledger is written first and marks the directory as this group's. The metadata file, last, completes it."""
    if content.uncommitted_count:
        raise ForerunError(
            f"cannot write an RO-Crate: group {content.group!r} is not released; "
            f"{content.uncommitted_count:,} of its tasks are not committed"
        )
    create_output_directory(directory)
    ledger = directory / crate.LEDGER_NAME
    with replace_ledger(ledger) as writer:
        is_empty = {path.name for path in directory.iterdir()} <= {get_lock_path(ledger).name}
        if not (is_empty or (ledger.is_file() and ledger.stat().st_size and is_ledger_of(ledger, job.id, content))):
            raise InvalidInputError(
                f"cannot write an RO-Crate to {str(directory)!r}: it is neither empty nor the crate of group "
                f"{content.group!r} of job {job.id!r}"
            )
        writer.write(encode_entries(content.entries))
    await write_group(sink, job, content, None, directory / crate.RESULTS_DIRECTORY)
    documents = crate.create_documents(job, content)
    for path in directory.glob(f"{crate.SCRIPTS_DIRECTORY}/[0-9][0-9][0-9]*.sh"):  # Its command may be redacted now.
        if path.stem.isdecimal() and str(path.relative_to(directory)) not in documents:
            path.unlink()
    for name, data in documents.items():
        (directory / name).parent.mkdir(exist_ok=True)
        with open_atomically(directory / name) as file:
            file.write(data)


def is_ledger_of(path: Path, job_id: str, content: GroupLedger) -> bool:
    """Return whether every line at path is from an export of this group. A deleted job may have had the same id."""
    commits = {entry.id: (entry.digest, entry.committed_at) for entry in content.entries}
    try:
        with open_decompressed(path) as lines:
            for entry in map(decode_entry, lines):
                if entry.job_id != job_id or entry.scope is None or entry.scope.group != content.group:
                    return False
                # A shared task leaves the ledger if its only descendant there is omitted.
                is_required = entry.group == content.group or entry.id in commits
                if is_required and commits.get(entry.id) != (entry.digest, entry.committed_at):
                    return False
    except (OSError, EOFError, ValueError, zlib.error):
        return False
    return True
