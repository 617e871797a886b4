"""Checks a ledger and its exported files without a cluster."""

import hashlib
import os
import re
import stat
import zlib
from codecs import BOM_UTF8
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path

from forerun.client.export.destinations import describe_broken_link
from forerun.client.export.ledger import (
    DIGEST_INPUT_PREFIX,
    VERSION_WITHOUT_DOMAINS,
    LedgerEntry,
    ListedFile,
    check_unique_keys,
    compute_record_digest,
    decode_entry,
)
from forerun.client.export.ledger_file import get_lock_path
from forerun.compression import open_decompressed
from forerun.errors import InvalidInputError
from forerun.job.format.paths import STAGING_DIRECTORY_NAME, iterate_ancestors
from forerun.outputs import OMITTED_DIGEST, combine_input_digests, compute_listing_digest
from forerun.paths import parse_local_path

MAX_EXAMPLES_PER_KIND = 20

_DIGEST_INPUT = re.compile(DIGEST_INPUT_PREFIX + "([0-9a-f]{64})")


@dataclass
class Verification:
    """What verify_ledger found."""

    record_count: int = 0
    file_count: int = 0  # Files whose content was compared with the ledger.
    unknown_domain_count: int = 0  # Records of format_version 1, which name no failure domains.
    group: str | None = None  # Set for the ledger of one group.
    reused_count: int = 0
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
    group needs only the tasks of its scope, and only that group's files.
    """
    ledger = parse_local_path("ledger", ledger)
    directory = None if output_directory is None else parse_local_path("output_directory", output_directory)
    checker = _LedgerChecker()
    try:
        with open_decompressed(ledger) as lines:
            checker.check_lines(chain([lines.readline().removeprefix(BOM_UTF8)], lines))
        checker.check_completeness(partial)
        if directory is not None:
            _check_files(directory, ledger, checker.published_files, checker.verification)
    except (OSError, EOFError, zlib.error) as error:
        raise InvalidInputError(f"cannot verify: {error}") from error
    return checker.verification


class _LedgerChecker:
    def __init__(self) -> None:
        self.verification = Verification()
        self.published_files: dict[str, ListedFile] = {}  # By path in the output directory.
        self._first_entry: LedgerEntry | None = None
        self._digests: dict[str, bytes] = {}  # By task id.
        self._deferred: list[LedgerEntry] = []  # Entries that precede one of their inputs.
        self._omissions: dict[str, str] = {}  # Omitted input -> a task that ran without it.

    def check_lines(self, lines: Iterable[bytes]) -> None:
        for line_number, line in enumerate(lines, 1):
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
        task_count = (scope or self._first_entry).task_count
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
        if entry.job_id != first.job_id or entry.task_count != first.task_count or entry.scope != first.scope:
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


def _check_files(
    output_directory: Path, ledger: Path, expected_files: dict[str, ListedFile], verification: Verification
) -> None:
    # Only paths found in the directory are opened, so a ledger cannot direct a read outside of it.
    expected_directories = {ancestor for path in expected_files for ancestor in iterate_ancestors(path)}
    own_paths = [
        os.path.relpath(path, output_directory.resolve()) for path in (ledger.resolve(), get_lock_path(ledger))
    ]
    found_paths = set(_list_files(output_directory, expected_directories)).difference(own_paths)
    for path in sorted(expected_files.keys() - found_paths):
        verification.add_difference("missing directory" if path.endswith("/") else "missing file", repr(path))
    for path in sorted(found_paths):
        if path.endswith("/"):
            continue
        file, full_path = expected_files.get(path), os.path.join(output_directory, path)
        verification.file_count += file is not None
        if file and has_digest(full_path, file.digest.hex()):
            if file.executable and not os.stat(full_path).st_mode & stat.S_IXUSR:
                verification.add_difference("altered file", f"{path!r} is not executable")
        elif broken_link := describe_broken_link(Path(full_path)):
            verification.add_difference("altered file" if file else "extra file", broken_link)
        elif file:
            verification.add_difference("altered file", f"the SHA-256 of {path!r} is not {file.digest.hex()}")
        else:
            verification.add_difference("extra file", repr(path))


def _list_files(directory: Path, expected_directories: set[str]) -> Iterator[str]:
    """Yield the relative path of everything under directory, with a final "/" for a directory.

    As in an export, a symbolic link is followed if it stands for one of expected_directories, so no loop is entered.
    """
    prefixes = [""]
    while prefixes:
        prefix = prefixes.pop()
        for entry in list(os.scandir(directory / prefix)):
            path = prefix + entry.name
            is_expected = path in expected_directories
            if not (
                os.path.isdir(entry) if is_expected and entry.is_symlink() else entry.is_dir(follow_symlinks=False)
            ):
                yield path
            elif is_expected or entry.name != STAGING_DIRECTORY_NAME:
                yield f"{path}/"
                prefixes.append(f"{path}/")


def has_digest(path: str | Path, hex_digest: str) -> bool:
    if not os.path.isfile(path):
        return False
    with open(path, "rb", buffering=0) as file:
        return hashlib.file_digest(file, "sha256").hexdigest() == hex_digest
