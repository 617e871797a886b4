"""Exclusive locks that also hold between machines that share a network filesystem."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from forerun.errors import InvalidInputError


@contextmanager
def hold_lock_file(path: Path, conflict_message: str | None, keeps_file: bool = False) -> Iterator[BinaryIO]:
    """Create, lock and yield the file at path, and delete it afterwards unless it was renamed.

    If it is locked, raise InvalidInputError with conflict_message, or wait if that is None. With keeps_file it is
    not deleted, so that the next holder needs no free space.

    NFS sends an exclusive lock to the server only for a regular file that is open for writing. The kernel releases it
    when the process dies, so a file that was left behind blocks nobody.
    """
    while True:
        with os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666), "r+b") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | (fcntl.LOCK_NB if conflict_message else 0))
            except BlockingIOError:
                raise InvalidInputError(conflict_message) from None
            except OSError as error:
                raise InvalidInputError(f"cannot lock {str(path)!r}: {error.strerror}") from error
            if not is_file_at(file, path):  # Its previous holder deleted it between open and flock.
                continue
            try:
                yield file
            finally:
                if not keeps_file and is_file_at(file, path):
                    path.unlink()
            return


def is_file_at(file: BinaryIO, path: Path) -> bool:
    try:
        return os.path.samestat(os.fstat(file.fileno()), path.stat())
    except FileNotFoundError:
        return False
