"""Finds the log file to which a failed script redirected stderr."""

import os
import re
import stat
from collections.abc import Iterator
from contextlib import suppress
from fnmatch import fnmatchcase
from itertools import islice

from forerun.images.paths import resolve_path
from forerun.sandbox.protocol import ROOT_NAME, Launch, ProcessResult

MAX_LOG_BYTES = 4096
MAX_TARGET_COUNT = 64
MAX_SEARCHED_FILE_COUNT = 10_000

_WORD = r"""(?:"[^"\n]*"|'[^'\n]*'|[^\s;&|<>()"']){1,1024}+"""
_REDIRECTION = re.compile(
    rf"(?:(?<![\w>])2>>?|&>>?|>&(?![\d-]))[ \t]*({_WORD})"
    rf"|>[ \t]*({_WORD})[ \t]+2>&1"
)
_EXPANSION = re.compile(r"\$(\{[^}]*\}|\w+)")


def append_redirected_log(result: ProcessResult, command: str, launch: Launch) -> ProcessResult:
    """Return result with the end of the newest such file after that of stderr. Blocks."""
    root = f"{launch.directory}/{ROOT_NAME}"
    logs = []
    try:
        paths = list(_list_candidates(command, root, launch.working_directory))
    except ValueError:  # The script replaced its working directory with a loop of links.
        return result
    for path in paths:
        with suppress(OSError, ValueError):
            status = os.lstat(host_path := root + resolve_path(root, os.path.join(launch.working_directory, path)))
            if stat.S_ISREG(status.st_mode) and status.st_size:
                logs.append((status.st_mtime_ns, path, host_path, status.st_size))
    if not logs:
        return result
    _, path, host_path, size = max(logs)
    with suppress(OSError), open(host_path, "rb") as file:
        file.seek(max(size - MAX_LOG_BYTES, 0))
        log = f"[forerun] end of {path!r}, to which stderr was redirected:\n".encode() + file.read(MAX_LOG_BYTES)
        result = result._replace(stderr_tail=b"\n".join(filter(None, (result.stderr_tail.rstrip(b"\n"), log))))
    return result


def _list_candidates(command: str, root: str, working_directory: str) -> Iterator[str]:
    """Yield paths that may be the target of a redirection. A variable matches any text, and `cd` any subdirectory."""
    words = dict.fromkeys(match[1] or match[2] for match in _REDIRECTION.finditer(command))
    patterns = [
        os.path.normpath(_EXPANSION.sub("*", re.sub("[\"']", "", word))) for word in islice(words, MAX_TARGET_COUNT)
    ]
    yield from (pattern for pattern in patterns if re.match("/(?!dev/|proc/)", pattern))
    if relative := [pattern for pattern in patterns if not pattern.startswith("/") and pattern.strip("*/")]:
        directory = root + resolve_path(root, working_directory)
        paths = (f"{parent}/{name}"[len(directory) :] for parent, _, names in os.walk(directory) for name in names)
        for path in islice(paths, MAX_SEARCHED_FILE_COUNT):
            if any(fnmatchcase(path, f"*/{pattern.removeprefix('*/')}") for pattern in relative):
                yield path[1:]
