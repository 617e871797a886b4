"""The ledger format: JSON Lines with one line per commit record. docs/results.md describes the fields."""

from hashlib import sha256
from typing import NamedTuple

from msgspec import DecodeError, Struct, json
from msgspec.structs import replace

from forerun.errors import InvalidInputError
from forerun.json_keys import check_repeated_keys
from forerun.outputs import SYNTHETIC_FILE_NAME
from forerun.tools.sets import Program

LEDGER_VERSION = 2
# A commit record without failure domains keeps the line that it has always had, so an existing ledger can be resumed.
VERSION_WITHOUT_DOMAINS = 1
LINE_PREFIX = b'{"id":"'
DIGEST_INPUT_PREFIX = "sha256:"  # In a group's ledger, this and the output's digest stand for a task that has no line.


class ListedFile(NamedTuple):
    """One entry of a task's file listing. The path of an empty directory ends in "/"."""

    path: str
    digest: bytes
    executable: bool


class Tools(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    """What a command saw besides its inputs."""

    image: str | None = None  # SHA-256 of the image archive.
    host_programs: str | None = None  # Without an image, the digest of the system's tree.
    mounts: dict[str, str] = {}  # Mount path -> the digest of its tree.
    environment: list[str] = []  # Names only, because a value may be a secret.
    sandbox_version: int | None = None
    confined: bool = True  # False only in a job of an earlier release.
    large_files: dict[str, str] = {}  # Mount path -> a digest of its large files that were opened, if any was.
    programs: dict[str, Program] = {}  # Without an image: by the word of the script.
    image_tag: str | None = None
    entrypoint: list[str] = []  # The image's, if the script was passed through it.
    audit_trees: dict[str, str] = {}  # SYSTEM or a mount path -> the tree of the audit, where that was another one.
    filters: dict[str, int] = {}  # The version of each filter that `normalize` selects.
    gpu_driver: str | None = None  # The version on the primary's host, for a command with a GPU.


class ExternalSource(Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """One entry of a task's "files"."""

    path: str | None  # As submitted. None if the job was compiled without it.
    digest: str  # Of the file, or of a directory's manifest.


class Scope(Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """Marks each line of one group's ledger."""

    group: str
    task_count: int  # The lines that the ledger has once the group is released.


class LedgerEntry(Struct, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    """One commit record. Digests are hexadecimal. Every export gives the same line, up to final_task_count."""

    id: str
    attempt: int
    digest: str
    worker: str
    auditor: str
    committed_at: float
    inputs: tuple[str, ...]
    input_digest: str
    # The format has no header line, so each line repeats the next three fields.
    job_id: str
    task_count: int
    format_version: int
    group: str | None = None
    worker_domain: str | None = None
    auditor_domain: str | None = None
    step: str | None = None  # None for a job that was stored without steps, whose lines must not change.
    submission: int | None = None  # In an open job: 0, or the number of the append up to which task_count counts.
    published: bool = False
    skipped: bool = False  # It did not run, and has no files.
    files: dict[str, str] | None = None  # Path -> digest, for a command task.
    executables: list[str] | None = None  # The paths in files that have the executable bit.
    directories: list[str] | None = None  # The empty directories of a command's output.
    command: str | None = None
    external_files: dict[str, ExternalSource] | None = None  # By name in the working directory.
    links: dict[str, str] | None = None  # Likewise, the targets.
    tools: Tools | None = None
    duration_s: float | None = None
    cpu_s: float | None = None
    peak_memory_mb: float | None = None
    omitted_inputs: list[str] | None = None  # Those of inputs that had failed.
    reused_from: str | None = None  # The job that executed and audited the task.
    redacted: list[str] | None = None  # In a group's ledger, the fields that differ from the job's ledger.
    command_digest: str | None = None  # SHA-256 of a redacted command.
    record_digest: str | None = None
    scope: Scope | None = None
    final_task_count: int | None = None  # Of an open job that was closed before this line was exported.

    @property
    def has_provenance(self) -> bool:
        """Whether the line needs a record_digest."""
        is_command = self.files is not None and self.format_version != VERSION_WITHOUT_DOMAINS
        return is_command or bool(
            self.reused_from
            or self.omitted_inputs
            or self.redacted
            or self.command
            or self.external_files
            or self.tools
        )

    def get_file_digests(self) -> dict[str, str]:
        return {SYNTHETIC_FILE_NAME: self.digest} if self.files is None and not self.skipped else self.files or {}

    def list_files(self) -> list[ListedFile]:
        """Return the task's files and empty directories in order of path. Raises ValueError for a malformed digest."""
        executables = set(self.executables or ())
        digests = self.get_file_digests()
        files = [ListedFile(path, bytes.fromhex(digest), path in executables) for path, digest in digests.items()]
        return sorted([*files, *(ListedFile(f"{path}/", sha256().digest(), False) for path in self.directories or ())])


class _Versioned(Struct):
    format_version: int


_ENCODER = json.Encoder()
_SORTING_ENCODER = json.Encoder(order="deterministic")
_DECODER = json.Decoder(LedgerEntry)


def encode_entries(entries: list[LedgerEntry]) -> bytes:
    return _ENCODER.encode_lines(entries)


def compute_record_digest(entry: LedgerEntry) -> str:
    """Return the SHA-256 of the line as it is exported, without record_digest and the fields after it."""
    if entry.record_digest is not None or entry.scope or entry.final_task_count:
        entry = replace(entry, record_digest=None, scope=None, final_task_count=None)
    return sha256(_SORTING_ENCODER.encode(entry)).hexdigest()


def decode_entry(line: bytes) -> LedgerEntry:
    """Raise InvalidInputError for an unknown format_version, and ValueError for a malformed line."""
    try:
        entry = _DECODER.decode(line)
    except DecodeError:
        _check_version(json.decode(line, type=_Versioned).format_version)
        raise
    _check_version(entry.format_version)
    return entry


def check_unique_keys(line: bytes, entry: LedgerEntry) -> None:
    """Raise ValueError if line, which decodes to entry, repeats a key: another reader might take the other value."""
    if line.strip() != _ENCODER.encode(entry):
        check_repeated_keys(line)


def _check_version(version: int) -> None:
    if not 1 <= version <= LEDGER_VERSION:
        raise InvalidInputError(f"found ledger format_version {version}; this release reads 1 to {LEDGER_VERSION}")
