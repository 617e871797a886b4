"""Checks a ledger and its exported files without a cluster."""

import hashlib
import os
import stat
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from forerun.client.destinations import describe_broken_link
from forerun.client.ledger import VERSION_WITHOUT_DOMAINS, LedgerEntry, ListedFile, decode_entry
from forerun.client.ledger_file import get_lock_path
from forerun.errors import InvalidInputError
from forerun.job.paths import STAGING_DIRECTORY_NAME, iterate_ancestors
from forerun.outputs import combine_input_digests, compute_listing_digest

MAX_EXAMPLES_PER_KIND = 20


@dataclass
class Verification:
    """What verify_ledger found."""

    record_count: int = 0
    file_count: int = 0  # Files whose content was compared with the ledger.
    unknown_domain_count: int = 0  # Records of format_version 1, which name no failure domains.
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
    ledger unless a committed task reads them, as in the export of a job that has not succeeded.
    """
    checker = _LedgerChecker()
    try:
        with open(ledger, "rb") as lines:
            for line_number, line in enumerate(lines, 1):
                checker.check_line(line_number, line)
        checker.check_completeness(partial)
        if output_directory is not None:
            _check_files(Path(output_directory), Path(ledger), checker.published_files, checker.verification)
    except OSError as error:
        raise InvalidInputError(f"cannot verify: {error}") from error
    return checker.verification


class _LedgerChecker:
    def __init__(self) -> None:
        self.verification = Verification()
        self.published_files: dict[str, ListedFile] = {}  # By path in the output directory.
        self._first_entry: LedgerEntry | None = None
        self._digests: dict[str, bytes] = {}  # By task id.
        self._deferred: list[LedgerEntry] = []  # Entries that precede one of their inputs.

    def check_line(self, line_number: int, line: bytes) -> None:
        try:
            self._check_entry(decode_entry(line))
        except ValueError as error:
            self.verification.add_difference("malformed line", f"line {line_number}: {error}")

    def check_completeness(self, partial: bool) -> None:
        add_difference = self.verification.add_difference
        for entry in self._deferred:
            try:
                self._check_input_digest(entry)
            except KeyError as error:
                add_difference("missing input", f"task {entry.id!r} reads {error.args[0]!r}, which has no line")
        if self._first_entry is None:
            if not partial:
                add_difference("missing lines", "the ledger has no commit record")
            return
        task_count = self._first_entry.task_count
        detail = f"the ledger has {len(self._digests):,} tasks and the job has {task_count:,}"
        if len(self._digests) > task_count:
            add_difference("extra lines", detail)
        elif len(self._digests) < task_count and not partial:
            add_difference("missing lines", detail)

    def _check_entry(self, entry: LedgerEntry) -> None:
        add_difference = self.verification.add_difference
        self.verification.record_count += 1
        first = self._first_entry = self._first_entry or entry
        if entry.job_id != first.job_id or entry.task_count != first.task_count:
            add_difference("different job", f"job_id or task_count differs between {first.id!r} and {entry.id!r}")
        is_new = entry.id not in self._digests
        if not is_new:
            add_difference("committed twice", f"task {entry.id!r}")
        self._check_audit(entry)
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
        for file in files if entry.published else ():
            if self.published_files.setdefault(path := f"{entry.id}/{file.path}", file) is not file and is_new:
                add_difference("published twice", f"{path!r}, by task {entry.id!r} and by another")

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
        if combine_input_digests([self._digests[input_id] for input_id in entry.inputs]).hex() != entry.input_digest:
            self.verification.add_difference(
                "wrong input digest", f"task {entry.id!r} did not read its inputs' committed outputs"
            )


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


def _list_files(directory: str | Path, expected_directories: set[str], prefix: str = "") -> Iterator[str]:
    """Yield the relative path of everything under directory, with a final "/" for a directory.

    As in an export, a symbolic link is followed if it stands for one of expected_directories, so no loop is entered.
    """
    with os.scandir(directory) as entries:
        for entry in entries:
            path = prefix + entry.name
            is_expected = path in expected_directories
            if not (
                os.path.isdir(entry) if is_expected and entry.is_symlink() else entry.is_dir(follow_symlinks=False)
            ):
                yield path
            elif is_expected or entry.name != STAGING_DIRECTORY_NAME:
                yield f"{path}/"
                yield from _list_files(entry.path, expected_directories, f"{path}/")


def has_digest(path: str | Path, hex_digest: str) -> bool:
    if not os.path.isfile(path):
        return False
    with open(path, "rb", buffering=0) as file:
        return hashlib.file_digest(file, "sha256").hexdigest() == hex_digest
