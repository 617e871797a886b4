"""Finds a file that has been changed in place in the copy of a part. See journal/copy-integrity.md. Blocks."""

import os
import stat
import subprocess
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from forerun.trees.manifest import Entry
from forerun.worker.trees.calls import STALL_TIMEOUT_S, report_progress
from forerun.worker.trees.content import hash_file

_MIN_SEARCHED_DIRECTORY_COUNT = 16  # For a smaller copy, starting `find` takes longer than reading its listing.


class CopyTimes(NamedTuple):
    """By the clock of the copy's filesystem."""

    started_ns: int  # Before its first file was written.
    checked_ns: int  # Before its last check, or after its last file was written.


def check_files(root: bytes, directory_count: int, times: CopyTimes, read_entries: Callable[[], list[Entry]]) -> bool:
    """Return whether the files at root that may have been written since times match their entries. Raises OSError."""
    paths = _find_newer_files(root, times) if directory_count >= _MIN_SEARCHED_DIRECTORY_COUNT else None
    entries = read_entries() if paths is None or paths else []
    files = ((root + entry.path.removeprefix(entries[0].path), entry) for entry in entries if stat.S_ISREG(entry.mode))
    return all(_check_file(path, entry, times) for path, entry in files if paths is None or path in paths)


def _find_newer_files(root: bytes, times: CopyTimes) -> set[bytes] | None:
    """Return None if `find` cannot list them."""
    started, checked = (b"@%d.%09d" % divmod(each - 1, 10**9) for each in times)
    tests = b"-type", b"f", b"(", b"-newermt", started, b"-o", b"-newerct", checked, b")"
    report_progress()
    with suppress(OSError, subprocess.SubprocessError):
        process = subprocess.run(
            [b"find", root, *tests, b"-print0"],
            env={"PATH": os.defpath},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=STALL_TIMEOUT_S / 2,
            check=True,
        )
        return set(process.stdout.split(b"\0")[:-1])
    return None


def _check_file(path: bytes, entry: Entry, times: CopyTimes) -> bool:
    """Linking a file into the copy of another version changes its ctime too, so only its content decides."""
    report_progress()
    try:
        status = os.lstat(path)
    except FileNotFoundError:
        return entry.is_cache  # A copy may lack it from the start. The directories show a deletion.
    if status.st_mtime_ns >= times.started_ns > entry.mtime_ns:
        return False
    if status.st_ctime_ns < times.checked_ns:
        return True
    has_digest = bool(entry.digest) and not (entry.is_cache and b"/.git" in entry.path)  # See PartBuilder.
    return stat.S_IMODE(status.st_mode) == entry.mode & 0o777 and (not has_digest or hash_file(path)[0] == entry.digest)
