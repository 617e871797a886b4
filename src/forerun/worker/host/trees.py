"""Reads the version of a directory that the host's packages have generated. All functions block."""

import os
import re
import stat
from collections.abc import Iterator
from contextlib import suppress
from hashlib import file_digest, sha256

from forerun.tools.names import ABSENT, VERSION_BYTES
from forerun.worker.host.programs import read_cached
from forerun.worker.mounts.calls import report_progress

_SHARED_MEMORY_NAME = re.compile(r"-shm$|^__db\.")  # Readers of an SQLite or Berkeley database write these.
_FONT_CACHE_MAGIC = bytes.fromhex("04fc02fc")
_HEADER_BYTES = 64  # That of a font cache has the mtime of its directory, which differs between equal hosts.


def scan_tree(root: str) -> tuple[bytes, int]:
    """Return the version of the directory root, and the latest ctime of its files in nanoseconds. Raises OSError."""
    entries, changed_ns = [], 0
    for path in _list_paths(root):
        report_progress()
        with suppress(FileNotFoundError):
            if stat.S_ISLNK((status := os.lstat(path)).st_mode):
                content = os.readlink(os.fsencode(path))
            elif stat.S_ISREG(status.st_mode) and status.st_size:  # Lock files are empty.
                content = read_cached(_hash_content, path) or ABSENT
            else:
                continue
            entries.append((path, content))
            changed_ns = max(changed_ns, status.st_ctime_ns)
    return sha256(ascii(sorted(entries)).encode()).digest()[:VERSION_BYTES] if entries else ABSENT, changed_ns


def _list_paths(root: str) -> Iterator[str]:
    for parent, directories, files in os.walk(root):
        yield from (f"{parent}/{name}" for name in directories + files if not _SHARED_MEMORY_NAME.search(name))


def _hash_content(path: str) -> bytes:
    with suppress(PermissionError), open(path, "rb") as file:
        file.seek(_HEADER_BYTES if file.read(len(_FONT_CACHE_MAGIC)) == _FONT_CACHE_MAGIC else 0)
        return file_digest(file, sha256).digest()
    return ABSENT
