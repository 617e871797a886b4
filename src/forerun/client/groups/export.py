"""Writes one group's files, ledger and RO-Crate."""

import re
import zlib
from contextlib import AsyncExitStack
from pathlib import Path

from forerun.client.expiry import check_files_kept
from forerun.client.export.files import Destination, needs_released_groups, open_file_exporter
from forerun.client.export.ledger import decode_entry, encode_entries
from forerun.client.export.ledger_file import get_lock_path
from forerun.client.export.locations import LedgerLocation, LedgerTarget
from forerun.client.groups import crate
from forerun.client.groups.ancestry import GroupLedger
from forerun.compression import open_decompressed
from forerun.errors import ForerunError, InvalidInputError
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord

_SCRIPT_NAME = re.compile(r"[0-9]{3,}\.sh")


async def write_group(
    sink: SinkClient,
    job: JobRecord,
    content: GroupLedger,
    ledger: LedgerTarget,
    output_directory: Destination | None,
    resume: bool = False,
) -> None:
    """A ledger file is replaced atomically after the files are durable. It may lie in output_directory.

    resume is for a follower: a ledger that holds anything else is refused, and needs_released_groups applies.
    """
    if resume and isinstance(ledger, LedgerLocation):
        async with ledger.directory.fetch_file(ledger.name) as path:
            if path.is_file() and not _is_ledger_of(path, job.id, content):
                raise InvalidInputError(
                    f"cannot resume {str(ledger)!r}: it has lines that are not from group {content.group!r} "
                    f"of job {job.id!r}"
                )
    if output_directory:
        await output_directory.create_directory()
    async with AsyncExitStack() as stack:
        if isinstance(ledger, LedgerLocation):
            ledger = await stack.enter_async_context(ledger.directory.replace_ledger(ledger.name))
        is_withheld = needs_released_groups(output_directory, ledger is not None, resume) and not content.is_released
        if output_directory and not is_withheld:
            async with open_file_exporter(sink, job, output_directory) as exporter:
                await exporter.add_files(content.published_files)
        if ledger:
            ledger.write(encode_entries(content.entries))
            ledger.flush()


async def write_crate(sink: SinkClient, job: JobRecord, content: GroupLedger, directory: Destination) -> None:
    """The ledger is written first and marks the directory as this group's. The metadata file, last, completes it."""
    if not content.is_released:
        reason = "it is open" if content.is_open else f"{content.uncommitted_count:,} of its tasks are not committed"
        raise ForerunError(f"cannot write an RO-Crate: group {content.group!r} is not released; {reason}")
    check_files_kept(job, "write an RO-Crate")
    await directory.create_directory()
    async with directory.replace_ledger(crate.LEDGER_NAME) as writer, directory.fetch_file(crate.LEDGER_NAME) as ledger:
        is_empty = await directory.list_names() <= {get_lock_path(ledger).name}
        if not (is_empty or (ledger.is_file() and ledger.stat().st_size and _is_ledger_of(ledger, job.id, content))):
            raise InvalidInputError(
                f"cannot write an RO-Crate to {str(directory.get_location())!r}: it is neither empty nor the crate "
                f"of group {content.group!r} of job {job.id!r}"
            )
        writer.write(encode_entries(content.entries))
    await write_group(sink, job, content, None, directory.join(crate.RESULTS_DIRECTORY))
    documents = crate.create_documents(job, content)
    for name in filter(_SCRIPT_NAME.fullmatch, await directory.join(crate.SCRIPTS_DIRECTORY).list_names()):
        if (path := f"{crate.SCRIPTS_DIRECTORY}/{name}") not in documents:  # Its command may be redacted now.
            await directory.delete_file(path)
    for path, data in documents.items():
        await directory.write_file(path, data)


def _is_ledger_of(path: Path, job_id: str, content: GroupLedger) -> bool:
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
