"""Keeps an unwritable stdout or stderr, such as a log on a full disk, from giving an exit status of another meaning."""

import io
import os
import sys
from typing import Any

_STDERR_FD = 2


class _LossyFile(io.FileIO):
    def write(self, data: Any, /) -> int:
        try:
            return super().write(data) or len(data)  # None if a non-blocking pipe is full.
        except OSError:
            return len(data)


def reserve_standard_descriptors() -> None:
    """Open /dev/null on each closed descriptor up to 2. Otherwise a file or a socket would get that number."""
    while (fd := os.open(os.devnull, os.O_RDWR)) <= _STDERR_FD:
        os.set_inheritable(fd, True)
    os.close(fd)


def ignore_stderr_errors() -> None:
    """stderr holds no result, so a message that cannot be written is dropped, and the command continues."""
    file = _LossyFile(_STDERR_FD, "w", closefd=False)
    encoding = sys.stderr.encoding if sys.stderr else None
    sys.stderr = io.TextIOWrapper(io.BufferedWriter(file), encoding, "backslashreplace", line_buffering=True)


def flush_stdout() -> None:
    """Raises OSError after discarding the rest, which would otherwise make the interpreter exit with 120."""
    try:
        if sys.stdout:
            sys.stdout.flush()
    except OSError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        raise
