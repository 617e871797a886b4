"""Reads which directories a tracee's call renames."""

import os
from contextlib import suppress

from forerun.sandbox import seccomp
from forerun.sandbox.space_calls import read_path_argument
from forerun.sandbox.transfers import Call

_RENAME_EXCHANGE = 2


def list_renamed_directories(pid: int, call: Call) -> list[str]:
    """call is one of RENAMING_CALLS, and is about to run. Returns real paths."""
    indices: list[tuple[int | None, int]] = [(None, 0) if call.number == seccomp.RENAME else (0, 1)]
    if call.number == seccomp.RENAMEAT2 and call.arguments[4] & _RENAME_EXCHANGE:
        indices.append((2, 3))
    directories = []
    for fd_index, path_index in indices:
        with suppress(OSError):  # The call fails too.
            path = read_path_argument(pid, call, fd_index, path_index).rstrip("/")
            if os.path.isdir(path) and not os.path.islink(path):
                directories.append(os.path.realpath(path))
    return directories
