"""The JSON objects of a job file, and the errors that name a line of it."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Annotated, Any, Literal, TypeVar

from msgspec import UNSET, DecodeError, Meta, Struct, UnsetType, ValidationError, json

from forerun.errors import InvalidInputError
from forerun.job.format import limits
from forerun.json_keys import check_repeated_keys

T = TypeVar("T")

FORMAT_VERSION = 1
MAX_QUOTED_LENGTH = 200
DECODE_ERRORS = (DecodeError, UnicodeDecodeError, RecursionError)
UNCONFINED_REMEDY = (
    '"confined": false is no longer supported, because every command runs in the sandbox. Remove it, list the '
    'directories that commands read in "mounts", declare what they write in "outputs", and set "network": true in '
    "each task that needs the network"
)

Milliseconds = Annotated[float, Meta(ge=0, le=limits.MAX_DURATION_S * 1000)]
Name = Annotated[str, Meta(max_length=limits.MAX_NAME_LENGTH)]
Order = Literal["makespan", "groups"]


class Injection(Struct, forbid_unknown_fields=True, omit_defaults=True, frozen=True):
    audit_failure_rate: Annotated[float, Meta(ge=0, le=1)] = 0.0
    seed: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] = 0


class Header(Struct, forbid_unknown_fields=True):
    name: Name = "job"
    format_version: int = FORMAT_VERSION
    inject: Injection = Injection()
    mounts: list[str] = []
    environment: dict[str, str] = {}
    confined: bool = True  # False is refused.
    image: str | UnsetType = UNSET
    entrypoint: bool | None = None
    order: Order | UnsetType = UNSET  # The default is "makespan".
    normalize: list[str] | UnsetType = UNSET
    limits: dict[str, int] | UnsetType = UNSET
    open_groups: list[Name] = []  # This and the next apply to an open job.
    complete_groups: list[Name] = []


class ParsedHeader(Header):
    line_number: int = 1


class HeaderLine(Struct, forbid_unknown_fields=True):
    job: Header


class Synthetic(Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    sleep_ms: Milliseconds = 0
    cpu_ms: Milliseconds = 0
    output_bytes: Annotated[int, Meta(ge=limits.MIN_OUTPUT_BYTES, le=limits.MAX_OUTPUT_BYTES)] = 32


class FileSource(Struct, forbid_unknown_fields=True, omit_defaults=True, frozen=True):
    """The long form of a value of "files"."""

    path: str
    in_place: bool = False


class OutputEntry(Struct, forbid_unknown_fields=True, omit_defaults=True, frozen=True):
    """The long form of an item of "outputs". It has either path or pattern."""

    path: str | None = None
    pattern: str | None = None
    optional: bool = False


class Condition(Struct, forbid_unknown_fields=True, frozen=True):
    """The value of "run_if"."""

    input: str
    exists: str


class TaskLine(Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    id: str
    inputs: Annotated[tuple[str, ...], Meta(max_length=limits.MAX_INPUT_COUNT)] = ()
    group: Name | None = None
    publish: bool | None = None
    synthetic: Synthetic | None = None
    command: str | None = None
    outputs: Annotated[Sequence[str | OutputEntry], Meta(max_length=limits.MAX_OUTPUT_COUNT)] | None = None
    files: Annotated[dict[str, str | FileSource], Meta(max_length=limits.MAX_FILE_COUNT)] | None = None
    cpus: Annotated[int, Meta(ge=1, le=limits.MAX_CPUS)] = 1
    memory_mb: Annotated[int, Meta(ge=1, le=limits.MAX_MEMORY_MB)] | None = None
    timeout_s: Annotated[float, Meta(gt=0, le=limits.MAX_DURATION_S)] | None = None
    audit_delay_ms: Milliseconds = 0
    corrupt_attempts: Annotated[int, Meta(ge=0, le=2**31 - 1)] = 0
    max_failed_inputs: Annotated[int, Meta(ge=0, le=2**31 - 1)] = 0
    image: str | None = None
    mounts: list[str] | None = None
    environment: dict[str, str] | None = None
    step: Annotated[str, Meta(min_length=1, max_length=limits.MAX_NAME_LENGTH)] | None = None
    entrypoint: bool | None = None
    network: bool = False
    resources: dict[str, int] | None = None
    after: Annotated[tuple[str, ...], Meta(max_length=limits.MAX_INPUT_COUNT)] = ()
    run_if: Condition | None = None
    optional_inputs: bool = False
    normalize: list[str] | None = None
    links: Annotated[dict[str, str], Meta(max_length=limits.MAX_FILE_COUNT)] | None = None
    keep: bool = False


class LineError(InvalidInputError):
    """One line of a job file is invalid."""

    def __init__(self, line_number: int, reason: str) -> None:
        super().__init__(line_number, reason)
        self.line_number = line_number
        self.reason = reason

    def __str__(self) -> str:
        return f"line {self.line_number}: {self.reason}"


def quote_value(value: object) -> str:
    """Return the repr of value for an error message, truncated to MAX_QUOTED_LENGTH characters."""
    text = repr(value)
    return text if len(text) <= MAX_QUOTED_LENGTH else f"{text[:MAX_QUOTED_LENGTH]}..."


def validate_mounts_and_environment(mounts: Iterable[str], environment: Mapping[str, str]) -> None:
    """Raise ValueError for an invalid item of these fields of a header or a task."""
    for mount in mounts:
        if not mount.startswith("/") or "\0" in mount or ".." in mount.split("/"):
            raise ValueError(f"mounts: {quote_value(mount)} must be an absolute path without '..' or NUL")
    for name, value in environment.items():
        if not (name.isascii() and name.isidentifier()):
            raise ValueError(f"environment: {quote_value(name)} is not a valid variable name")
        if "\0" in value:
            raise ValueError(f"environment: {name} contains a NUL character: {quote_value(value)}")
        if (size := len(f"{name}={value}".encode())) > limits.MAX_VARIABLE_BYTES:
            raise ValueError(
                f"environment: the variable {quote_value(name)} has {size:,} bytes; the limit is "
                f"{limits.MAX_VARIABLE_BYTES:,}, so pass its value in a file"
            )


def decode_line(line: bytes, line_number: int, line_type: type[T]) -> T:
    """Decode one line, or raise a LineError that names the field and its value."""
    try:
        try:
            value = json.decode(line, type=line_type)
        except ValidationError as error:
            raise LineError(line_number, _describe_violation(str(error), json.decode(line))) from None
    except DECODE_ERRORS as error:
        text = line.strip().decode(errors="backslashreplace")
        raise LineError(line_number, f"expected one JSON object in UTF-8 ({error}): {quote_value(text)}") from None
    try:
        check_repeated_keys(line)
    except (ValueError, *DECODE_ERRORS) as error:
        raise LineError(line_number, str(error)) from None
    return value


def _describe_violation(message: str, document: Any) -> str:
    """Add the task id and the offending value to the message of a msgspec ValidationError."""
    if message == "Object contains unknown field `job`" and "id" not in document:
        return f"the header must be the first line: {quote_value(document)}"
    task_id = document.get("id") if isinstance(document, dict) else None
    prefix = f"task {quote_value(task_id)}: " if isinstance(task_id, str) else ""
    match = re.fullmatch(r"(.*) - at `\$\.([\w.\[\]]+)`", message, re.DOTALL)
    reason, path = match.groups() if match else (message, "")
    value = document
    # msgspec writes [...] for a key of a dict, in which case the whole dict is shown.
    for key, index in re.findall(r"([a-z_]+)|\[(\d+)\]", path.partition("[...]")[0]):
        try:
            value = value[key or int(index)]
        except (LookupError, TypeError):  # A repeated key replaced the offending value.
            break
    reason = quote_value(reason[0].lower() + reason[1:]).strip("'\"")
    found = f"{len(value):,} items" if isinstance(value, list) and "length" in reason else quote_value(value)
    return f"{prefix}{path + ': ' if path else ''}{reason}; found {found}"
