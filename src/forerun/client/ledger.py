"""The ledger format: JSON Lines with one line per commit record. docs/results.md describes the fields."""

from hashlib import sha256
from typing import NamedTuple

from msgspec import DecodeError, Struct, json

from forerun.errors import InvalidInputError
from forerun.outputs import SYNTHETIC_FILE_NAME

LEDGER_VERSION = 2
# A commit record without failure domains keeps the line that it has always had, so an existing ledger can be resumed.
VERSION_WITHOUT_DOMAINS = 1
LINE_PREFIX = b'{"id":"'


class ListedFile(NamedTuple):
    """One entry of a task's file listing. The path of an empty directory ends in "/"."""

    path: str
    digest: bytes
    executable: bool


class Tools(Struct, frozen=True, omit_defaults=True, gc=False):
    """What both executions of a command saw besides its inputs."""

    mounts: dict[str, str] = {}  # Mount path -> fingerprint.


class LedgerEntry(Struct, omit_defaults=True, gc=False):
    """One commit record. Digests are hexadecimal. Every export of a record produces the same line."""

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
    published: bool = False
    files: dict[str, str] | None = None  # Path -> digest, for a command task.
    executables: list[str] | None = None  # The paths in files that have the executable bit.
    directories: list[str] | None = None  # The empty directories of a command's output.
    tools: Tools | None = None

    def get_file_digests(self) -> dict[str, str]:
        return {SYNTHETIC_FILE_NAME: self.digest} if self.files is None else self.files

    def list_files(self) -> list[ListedFile]:
        """Return the task's files and empty directories in order of path. Raises ValueError for a malformed digest."""
        executables = set(self.executables or ())
        digests = self.get_file_digests()
        files = [ListedFile(path, bytes.fromhex(digest), path in executables) for path, digest in digests.items()]
        return sorted([*files, *(ListedFile(f"{path}/", sha256().digest(), False) for path in self.directories or ())])


class _Versioned(Struct):
    format_version: int


_ENCODER = json.Encoder()
_DECODER = json.Decoder(LedgerEntry)


def encode_entries(entries: list[LedgerEntry]) -> bytes:
    return _ENCODER.encode_lines(entries)


def decode_entry(line: bytes) -> LedgerEntry:
    """Raise InvalidInputError for an unknown format_version, and ValueError for a malformed line."""
    try:
        entry = _DECODER.decode(line)
    except DecodeError:
        _check_version(json.decode(line, type=_Versioned).format_version)
        raise
    _check_version(entry.format_version)
    return entry


def _check_version(version: int) -> None:
    if not 1 <= version <= LEDGER_VERSION:
        raise InvalidInputError(f"found ledger format_version {version}; this release reads 1 to {LEDGER_VERSION}")
