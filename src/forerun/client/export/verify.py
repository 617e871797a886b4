"""Checks a ledger and its exported files without a cluster."""

import asyncio
import os
import re
import zlib
from codecs import BOM_UTF8
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import chain

from forerun.blocking import raise_if_cancelled, run_blocking
from forerun.client.export.comparison import check_files
from forerun.client.export.ledger import (
    DIGEST_INPUT_PREFIX,
    VERSION_WITHOUT_DOMAINS,
    LedgerEntry,
    ListedFile,
    check_unique_keys,
    compute_record_digest,
    decode_entry,
)
from forerun.client.export.locations import LedgerLocation, parse_ledger_location
from forerun.client.loop_thread import call_outside_loop
from forerun.compression import open_decompressed
from forerun.errors import InvalidInputError
from forerun.outputs import OMITTED_DIGEST, SKIPPED_DIGEST, combine_input_digests, compute_listing_digest
from forerun.s3.locations import parse_path_or_location

MAX_EXAMPLES_PER_KIND = 20

_DIGEST_INPUT = re.compile(DIGEST_INPUT_PREFIX + "([0-9a-f]{64})")


@dataclass
class Verification:
    """What verify_ledger found."""

    record_count: int = 0
    file_count: int = 0  # Files whose content was compared with the ledger.
    unknown_domain_count: int = 0  # Records of format_version 1, which name no failure domains.
    group: str | None = None  # Set for the ledger of one group.
    was_open: bool = False  # Every line was exported before the job was closed, so later appends may be absent.
    reused_count: int = 0
    skipped_count: int = 0
    omitting_count: int = 0  # Records of tasks that ran without a failed input.
    difference_counts: Counter[str] = field(default_factory=Counter)  # By kind.
    differences: list[str] = field(default_factory=list)  # The first MAX_EXAMPLES_PER_KIND of each kind.

    @property
    def passed(self) -> bool:
        return not self.difference_counts

    def add_difference(self, kind: str, detail: str) -> None:
        self.difference_counts[kind] += 1
        if self.difference_counts[kind] <= MAX_EXAMPLES_PER_KIND:
            self.differences.append(f"{kind}: {detail}")


def verify_ledger(
    ledger: str | os.PathLike[str], output_directory: str | os.PathLike[str] | None = None, *, partial: bool = False
) -> Verification:
    """Check that each task committed once, was audited in another domain and read its inputs' committed digests.

    If output_directory is given, it must hold exactly the published files. With partial, tasks may be absent from the
    ledger unless a committed task reads them, as in the export of a job that has not succeeded. The ledger of one
    group needs only the tasks of its scope, and only that group's files. Both may be s3:// URLs.
    """
    location = parse_ledger_location(ledger)
    directory = None if output_directory is None else parse_path_or_location("output_directory", output_directory)
    checker = _LedgerChecker()
    verification = checker.verification

    async def check_export() -> None:
        await checker.check_ledger(location)
        checker.check_completeness(partial)
        if directory is not None:
            files = checker.published_files
            verification.file_count = await check_files(directory, location, files, verification.add_difference)

    try:
        call_outside_loop(lambda: asyncio.run(check_export()))
    except (OSError, EOFError, zlib.error) as error:
        raise InvalidInputError(f"cannot verify: {error}") from error
    return verification


class _LedgerChecker:
    def __init__(self) -> None:
        self.verification = Verification()
        self.published_files: dict[str, ListedFile] = {}  # By path in the output directory.
        self._first_entry: LedgerEntry | None = None
        self._task_counts: dict[int | None, int] = {}  # By LedgerEntry.submission.
        self._final_task_count: int | None = None
        self._digests: dict[str, bytes] = {}  # By task id.
        self._deferred: list[LedgerEntry] = []  # Entries that precede one of their inputs.
        self._omissions: dict[str, str] = {}  # Omitted input -> a task that ran without it.

    async def check_ledger(self, location: LedgerLocation) -> None:
        async with location.directory.fetch_file(location.name) as path:
            if location.local_path is None and not path.exists():
                raise InvalidInputError(f"cannot verify: {location} does not exist")
            with open_decompressed(path) as lines:
                await run_blocking(self._check_lines, chain([lines.readline().removeprefix(BOM_UTF8)], lines))

    def _check_lines(self, lines: Iterable[bytes]) -> None:
        for line_number, line in enumerate(lines, 1):
            raise_if_cancelled()
            try:
                check_unique_keys(line, entry := decode_entry(line))
                self._check_entry(entry)
            except ValueError as error:
                if line.strip():
                    self.verification.add_difference("malformed line", f"line {line_number}: {error}")

    def check_completeness(self, partial: bool) -> None:
        add_difference = self.verification.add_difference
        for entry in self._deferred:
            try:
                self._check_input_digest(entry)
            except KeyError as error:
                add_difference("missing input", f"task {entry.id!r} reads {error.args[0]!r}, which has no line")
        for input_id, task_id in self._omissions.items():
            if input_id in self._digests:
                add_difference("wrong omission", f"task {task_id!r} ran without {input_id!r}, which is committed")
        if self._first_entry is None:
            if not partial:
                add_difference("missing lines", "the ledger has no commit record")
            return
        scope = self._first_entry.scope
        self.verification.group = scope.group if scope else None
        task_count = scope.task_count if scope else max(self._final_task_count or 0, *self._task_counts.values())
        self.verification.was_open = not (scope or None in self._task_counts or self._final_task_count)
        subject = f"group {scope.group!r} with its ancestry" if scope else "the job"
        detail = f"the ledger has {len(self._digests):,} tasks and {subject} has {task_count:,}"
        if len(self._digests) > task_count:
            add_difference("extra lines", detail)
        elif len(self._digests) < task_count and not partial:
            add_difference("missing lines", f"{detail}; --partial allows tasks that have not committed")

    def _check_entry(self, entry: LedgerEntry) -> None:
        add_difference = self.verification.add_difference
        self.verification.record_count += 1
        first = self._first_entry = self._first_entry or entry
        self._final_task_count = self._final_task_count or entry.final_task_count
        has_other_count = (
            self._task_counts.setdefault(entry.submission, entry.task_count) != entry.task_count
            or (entry.submission is None) != (first.submission is None)
            or entry.final_task_count not in (None, self._final_task_count)
        )
        if entry.job_id != first.job_id or has_other_count or entry.scope != first.scope:
            add_difference(
                "different job", f"job_id, task_count or scope differs between {first.id!r} and {entry.id!r}"
            )
        is_new = entry.id not in self._digests
        if not is_new:
            add_difference("committed twice", f"task {entry.id!r}")
        self._check_audit(entry)
        if entry.record_digest is not None or entry.has_provenance:
            self._check_provenance(entry)
        try:
            self._check_input_digest(entry)
        except KeyError:
            self._deferred.append(entry)
        digest = self._digests[entry.id] = bytes.fromhex(entry.digest)
        self.verification.skipped_count += entry.skipped
        if entry.skipped != (digest == SKIPPED_DIGEST) or (entry.skipped and entry.published):
            add_difference("wrong skip", f"the field skipped of task {entry.id!r} contradicts its digest or published")
        if entry.files is None and not entry.published:
            return
        files = entry.list_files()
        if entry.files is not None and compute_listing_digest(files) != digest:
            add_difference("wrong digest", f"the files of task {entry.id!r} do not hash to its digest")
        is_exported = entry.published and (entry.scope is None or entry.scope.group == entry.group)
        for file in files if is_exported else ():
            if self.published_files.setdefault(path := f"{entry.id}/{file.path}", file) is not file and is_new:
                add_difference("published twice", f"{path!r}, by task {entry.id!r} and by another")

    def _check_provenance(self, entry: LedgerEntry) -> None:
        verification = self.verification
        if entry.record_digest != compute_record_digest(entry):
            verification.add_difference(
                "altered record", f"the line of task {entry.id!r} does not hash to its record_digest"
            )
        verification.reused_count += entry.reused_from is not None
        if entry.omitted_inputs:
            verification.omitting_count += 1
            self._omissions.update(dict.fromkeys(entry.omitted_inputs, entry.id))
            if not set(entry.omitted_inputs) <= set(entry.inputs):
                verification.add_difference("wrong omission", f"task {entry.id!r} omits a task that is not its input")

    def _check_audit(self, entry: LedgerEntry) -> None:
        add_difference = self.verification.add_difference
        if entry.worker == entry.auditor:
            add_difference("audited on the same worker", f"task {entry.id!r} on {entry.worker!r}")
        elif entry.worker_domain and entry.auditor_domain:
            if entry.worker_domain == entry.auditor_domain:
                add_difference("audited in the same failure domain", f"task {entry.id!r} in {entry.worker_domain!r}")
        elif entry.format_version == VERSION_WITHOUT_DOMAINS:
            self.verification.unknown_domain_count += 1
        else:
            add_difference("missing failure domain", f"task {entry.id!r} lacks worker_domain or auditor_domain")

    def _check_input_digest(self, entry: LedgerEntry) -> None:
        """Raise KeyError if no line has been read for one of the inputs."""
        if entry.omitted_inputs or entry.scope:
            digests = self._resolve_inputs(entry)
        else:
            digests = [self._digests[input_id] for input_id in entry.inputs]
        if combine_input_digests(digests).hex() != entry.input_digest:
            self.verification.add_difference(
                "wrong input digest", f"task {entry.id!r} did not read its inputs' committed outputs"
            )

    def _resolve_inputs(self, entry: LedgerEntry) -> list[bytes]:
        """Return the digests of inputs that may be omitted or, in a group's ledger, be given as digests."""
        matches = filter(None, map(_DIGEST_INPUT.fullmatch, entry.inputs if entry.redacted else ()))
        known = {match[0]: bytes.fromhex(match[1]) for match in matches if match[0] not in self._digests}
        known.update(dict.fromkeys(entry.omitted_inputs or (), OMITTED_DIGEST))
        return [known.get(input_id) or self._digests[input_id] for input_id in entry.inputs]
