"""Checks of the paths to which a client writes."""

import hashlib
import os
import tempfile
from pathlib import Path

from forerun.errors import InvalidInputError


def check_output_file(path: Path) -> None:
    """Raise InvalidInputError unless open_atomically can write path."""
    try:
        target = Path(os.path.realpath(path))
        if os.path.lexists(target) and not target.is_file():
            raise InvalidInputError(f"cannot write {str(path)!r}: it exists and is not a regular file")
        tempfile.TemporaryFile(dir=target.parent).close()
    except OSError as error:
        raise InvalidInputError(f"cannot write {str(path)!r}: {_describe_error(path, error)}") from error


def create_output_directory(path: Path) -> None:
    """Create path if it is absent. Raise InvalidInputError unless it is a writable directory."""
    try:
        path.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=path).close()
    except OSError as error:
        reason = _describe_error(path, error)
        raise InvalidInputError(f"cannot use {str(path)!r} as the output directory: {reason}") from error


def _describe_error(path: Path, error: OSError) -> str:
    return describe_broken_link(path) or error.strerror or str(error)


def describe_broken_link(path: Path) -> str | None:
    """Describe the symbolic link among path and its ancestors that cannot be followed, if there is one."""
    for link in filter(os.path.islink, (path, *path.parents)):
        try:
            link.stat()
        except OSError as error:
            return f"cannot follow the symbolic link {str(link)!r} to {os.readlink(link)!r}: {error.strerror}"
    return None


def has_digest(path: str | Path, hex_digest: str) -> bool:
    if not os.path.isfile(path):
        return False
    with open(path, "rb", buffering=0) as file:
        return hashlib.file_digest(file, "sha256").hexdigest() == hex_digest
