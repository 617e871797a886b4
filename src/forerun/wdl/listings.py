"""The version of a file or directory of the client's host, as the compiler lists it when a call stages it."""

import os
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from forerun.errors import InvalidInputError
from forerun.job.compile.sources import list_source

FileVersion = tuple[int, int]  # The size and the mtime.


class Listing(NamedTuple):
    versions: dict[str, FileVersion]  # Of each file at or below the path, also through symbolic links.
    layout_digest: str  # Covers the names, the targets of links and the executable bits.


def find_staging_error(root: str) -> str | None:
    """Return why no call can stage the file or directory of this host at root, if that is so."""
    try:
        entries = list_source(Path(), root, os.path.realpath, {})
    except (InvalidInputError, OSError, ValueError) as error:
        return f"cannot read {root!r}: {error}"
    paths = (each.path for each in entries if not each.suffix.endswith("/"))
    return next((f"cannot read {path!r}" for path in paths if not os.access(path, os.R_OK)), None)


def read_listing(root: str) -> Listing:
    """An object, and a path that no call can stage, has an empty one."""
    try:
        entries = list_source(Path(), root, os.path.realpath, {}) if root.startswith("/") else []
    except (InvalidInputError, OSError, ValueError):
        entries = []
    versions = {root + each.suffix: (each.size, each.mtime_ns) for each in entries if not each.suffix.endswith("/")}
    layout = [(each.suffix, each.path, each.executable) for each in entries]
    return Listing(versions, sha256(msgpack.encode(layout)).hexdigest())
