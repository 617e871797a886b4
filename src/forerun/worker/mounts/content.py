"""Hashes the files of a mount within a budget. What is read depends only on their names, sizes and modes."""

import os
import re
import stat
from collections import Counter
from collections.abc import Callable, Iterable
from hashlib import sha256

from forerun.blocking import CHUNK_BYTES

# A fingerprint covers the content of the smallest files up to these totals. The others are called large.
PROGRAM_BUDGET_BYTES = 8 << 30
DATA_BUDGET_BYTES = 2 << 30

_PROGRAM_NAME_PATTERN = re.compile(rb"\.(so[.0-9]*|jar|class|py|pl|pm|R|rdb|rb|sh|awk|js|jl|lua|sif)\Z")
_UNREADABLE_DIGEST = sha256(b"unreadable").digest()


class HashBudget:
    """Decides which files are large. files are all those of the mount."""

    def __init__(self, files: Iterable[tuple[bytes, os.stat_result]]) -> None:
        byte_counts: Counter[tuple[bool, int]] = Counter()
        for path, status in files:
            byte_counts[_classify_file(path, status)] += status.st_size
        remaining_bytes = {True: PROGRAM_BUDGET_BYTES, False: DATA_BUDGET_BYTES}
        self._large_classes = set()
        for (is_program, size_bits), byte_count in sorted(byte_counts.items()):
            remaining_bytes[is_program] -= byte_count
            if remaining_bytes[is_program] < 0:
                self._large_classes.add((is_program, size_bits))

    def is_large(self, path: bytes, status: os.stat_result) -> bool:
        is_candidate = bool(self._large_classes) and stat.S_ISREG(status.st_mode)
        return is_candidate and _classify_file(path, status) in self._large_classes


def hash_entry(path: bytes, status: os.stat_result, is_large: bool, on_progress: Callable[[], None]) -> bytes:
    """Return the digest of a link's target, or of a file's size, executable bit and, unless is_large, content.

    A large file is not opened, because the other workers of the host would take that for a read. Raises OSError.
    """
    hasher = sha256(b"file %d %d\0" % (status.st_size, bool(status.st_mode & stat.S_IXUSR)))
    if is_large:
        return hasher.digest() if os.access(path, os.R_OK) else _UNREADABLE_DIGEST
    try:
        if stat.S_ISLNK(status.st_mode):
            return sha256(b"link\0" + os.readlink(path)).digest()
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW)
    except (FileNotFoundError, PermissionError):
        return _UNREADABLE_DIGEST
    try:
        for offset in range(0, status.st_size, CHUNK_BYTES):
            hasher.update(os.pread(descriptor, min(CHUNK_BYTES, status.st_size - offset), offset))
            on_progress()
    finally:
        os.close(descriptor)
    return hasher.digest()


def _classify_file(path: bytes, status: os.stat_result) -> tuple[bool, int]:
    """Return whether the file is a program, and the bit length of its size."""
    return bool(status.st_mode & stat.S_IXUSR or _PROGRAM_NAME_PATTERN.search(path)), status.st_size.bit_length()
