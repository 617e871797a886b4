"""Hashes the files of a mount within a budget. What is read depends only on their names, sizes and modes."""

import os
import re
import stat
from collections import Counter
from collections.abc import Callable
from hashlib import sha256

from forerun.blocking import CHUNK_BYTES

# The smallest files are hashed in full up to these totals, and the others are sampled.
PROGRAM_BUDGET_BYTES = 8 << 30
DATA_BUDGET_BYTES = 2 << 30

_BLOCK_BYTES = 4096
_BLOCK_BUDGET = 1 << 15
_MIN_FILE_BLOCKS = 2  # The first holds an ELF build id or a header, and the last a gzip checksum or a zip directory.
_MAX_FILE_BLOCKS = 256
_PROGRAM_NAME_PATTERN = re.compile(rb"\.(so[.0-9]*|jar|class|py|pl|pm|R|rdb|rb|sh|awk|js|jl|lua|sif)\Z")


class HashBudget:
    """Decides how much of each file is read. Add every file of the mount, then call allocate()."""

    def __init__(self) -> None:
        # By whether the files are programs and by the bit length of their sizes.
        self._file_counts: Counter[tuple[bool, int]] = Counter()
        self._byte_counts: Counter[tuple[bool, int]] = Counter()
        self._block_counts: dict[tuple[bool, int], int] = {}

    def add_file(self, path: bytes, status: os.stat_result) -> None:
        size_class = _classify_file(path, status)
        self._file_counts[size_class] += 1
        self._byte_counts[size_class] += status.st_size

    def allocate(self) -> None:
        remaining_bytes = {True: PROGRAM_BUDGET_BYTES, False: DATA_BUDGET_BYTES}
        sampled_classes = []
        for (is_program, size_bits), byte_count in sorted(self._byte_counts.items()):
            remaining_bytes[is_program] -= byte_count
            if remaining_bytes[is_program] < 0:
                sampled_classes.append((is_program, size_bits))
        file_count = sum(self._file_counts[size_class] for size_class in sampled_classes)
        # A power of two, so that adding a file rarely changes what is read of the others.
        block_count = min(max(_BLOCK_BUDGET >> file_count.bit_length(), _MIN_FILE_BLOCKS), _MAX_FILE_BLOCKS)
        self._block_counts = dict.fromkeys(sampled_classes, block_count)

    def get_block_count(self, path: bytes, status: os.stat_result) -> int:
        """Return the number of blocks to sample, or 0 to hash the file in full."""
        block_count = self._block_counts.get(_classify_file(path, status), 0) if self._block_counts else 0
        return block_count if status.st_size > block_count * _BLOCK_BYTES else 0


def hash_entry(path: bytes, status: os.stat_result, block_count: int, on_progress: Callable[[], None]) -> bytes:
    """Return the digest of a link's target, or of a file's size, executable bit and content. Raises OSError."""
    hasher = sha256(b"file %d %d\0" % (status.st_size, bool(status.st_mode & stat.S_IXUSR)))
    try:
        if stat.S_ISLNK(status.st_mode):
            return sha256(b"link\0" + os.readlink(path)).digest()
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW)
    except (FileNotFoundError, PermissionError):
        return sha256(b"unreadable").digest()
    try:
        if block_count:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
            last_offset = status.st_size - _BLOCK_BYTES
            ranges = ((_BLOCK_BYTES, last_offset * index // (block_count - 1)) for index in range(block_count))
        else:
            offsets = range(0, status.st_size, CHUNK_BYTES)
            ranges = ((min(CHUNK_BYTES, status.st_size - offset), offset) for offset in offsets)
        for size, offset in ranges:
            hasher.update(os.pread(descriptor, size, offset))
            on_progress()
    finally:
        os.close(descriptor)
    return hasher.digest()


def _classify_file(path: bytes, status: os.stat_result) -> tuple[bool, int]:
    return bool(status.st_mode & stat.S_IXUSR or _PROGRAM_NAME_PATTERN.search(path)), status.st_size.bit_length()
