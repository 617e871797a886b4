"""The paths that File and Directory values hold.

A call's output is known everywhere by the path at which its consumers see it, so passing it on rewrites nothing. Any
other path is one of the client's host, or an s3:// URL without a final slash.

That path has an alias in place of the task's id, because commands edit whole paths, as in `${bam%%.*}`.
"""

import os
import re
from functools import cache, lru_cache
from hashlib import sha256
from shlex import quote
from typing import NamedTuple

from forerun.errors import ForerunError

SANDBOX_DIRECTORY = "/forerun/work"
INPUT_PREFIX = f"{SANDBOX_DIRECTORY}/inputs/"
# Relative to SANDBOX_DIRECTORY. Only the first segment of a task id can start with "_".
# Commands embed these names in other languages, so they consist of word characters: Perl would interpolate "@work".
WORK_DIRECTORY = "_work"
SANDBOX_LINK = "_sandbox"  # To SANDBOX_DIRECTORY, for the files that a command creates beside its inputs.
STDOUT_PATH = "_streams/stdout.txt"
STDERR_PATH = "_streams/stderr.txt"
STATUS_PATH = "_streams/status.txt"

_PATTERN_LITERAL = re.compile(r"[^*?\[\]!^-]+")
_URI = re.compile(r"[a-z][a-z0-9+]*://")
_ALIAS_LETTERS = "JQWZjqwz"  # They spell no extension, read number or chromosome that a command would search for.
_ALIAS_LENGTH = 21  # 63 bits.
_ALIAS = re.compile(f"(?<={INPUT_PREFIX})[{_ALIAS_LETTERS}]{{{_ALIAS_LENGTH}}}")
_TO_ALIAS_LETTERS = bytes(ord(_ALIAS_LETTERS[byte % len(_ALIAS_LETTERS)]) for byte in range(256))
_task_ids: dict[str, str] = {}  # By each alias that was computed.


class CallOutput(NamedTuple):
    """A path or a pattern among the outputs of a task."""

    task_id: str
    path: str
    is_pattern: bool = False
    match_index: int | None = None  # Restricts a pattern to one of its sorted matches.
    matches_directories: bool = False  # Otherwise a pattern matches only files, as WDL's glob does.

    def format_path(self) -> str:
        return f"{INPUT_PREFIX}{compute_alias(self.task_id)}/{self.path}"


@cache
def compute_alias(task_id: str) -> str:
    """Return the name of the link to a task's directory among the inputs of its consumers."""
    alias = sha256(task_id.encode()).digest()[:_ALIAS_LENGTH].translate(_TO_ALIAS_LETTERS).decode()
    if _task_ids.setdefault(alias, task_id) != task_id:
        raise ForerunError(f"the calls {task_id!r} and {_task_ids[alias]!r} have the same alias; rename one of them")
    return alias


def get_task_id(directory: str) -> str:
    """directory is relative to INPUT_PREFIX. It is an alias, or an id if a command has resolved the link."""
    return _task_ids.get(directory, directory)


def resolve_aliases(text: str) -> str:
    return _ALIAS.sub(lambda match: get_task_id(match[0]), text)


def get_staged_path(output: CallOutput) -> str:
    """Return the path of output in its task's sandbox, without SANDBOX_LINK."""
    return f"{SANDBOX_DIRECTORY}/{output.path.removeprefix(f'{SANDBOX_LINK}/')}"


def format_word(output: CallOutput) -> str:
    """Quote the path of output for bash, except for the wildcards of a pattern."""
    return _PATTERN_LITERAL.sub(lambda match: quote(match[0]), output.path) if output.is_pattern else quote(output.path)


def format_glob_locale(pattern: CallOutput) -> str:
    """Return the assignments with which bash sorts the matches of pattern by code point, and `?` is one character."""
    return "LC_CTYPE=C.UTF-8 LC_COLLATE=C LC_ALL=" if re.search(r"[?\[]", pattern.path) else "LC_ALL=C"


def select_match(outputs: list[CallOutput], index: object) -> list[CallOutput]:
    """Return the item at index of an array that consists of outputs, if they are one pattern. Otherwise return []."""
    match outputs, index:
        case [CallOutput(is_pattern=True, match_index=None) as pattern], int(match_index):
            return [pattern._replace(match_index=match_index)]
    return []


@lru_cache(maxsize=1024)  # One call parses each of its paths several times.
def parse_output_path(path: str) -> CallOutput | None:
    if not path.startswith(INPUT_PREFIX):
        return None
    directory, separator, rest = path.removeprefix(INPUT_PREFIX).partition("/_")
    return CallOutput(get_task_id(directory), f"_{rest}") if separator else None


def is_uri(path: str) -> bool:
    return _URI.match(path) is not None


def is_object_url(path: str) -> bool:
    return path.startswith("s3://")


def resolve_host_path(directory: str, path: str) -> str:
    if is_object_url(path):
        return path.removesuffix("/")
    if path.startswith("/"):
        return os.path.normpath(path)
    path = path.removeprefix("file://")
    return path if is_uri(path) else os.path.normpath(os.path.join(directory, path))


def list_ancestors(path: str) -> list[str]:
    """Return path and each directory above it."""
    segments = path.split("/")
    return ["/".join(segments[:count]) for count in range(len(segments), 0, -1)]
