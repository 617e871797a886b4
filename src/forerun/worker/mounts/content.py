"""Hashes the files of a mount. Which of them are large depends only on their names, sizes and modes. All block."""

import errno
import os
import re
import stat
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from hashlib import sha256
from io import FileIO

from forerun.blocking import CHUNK_BYTES
from forerun.formats import StoredFormat
from forerun.host_cache import LOCK_TIMEOUT_S, update_cached_value
from forerun.tools.names import ABSENT, VERSION_BYTES
from forerun.worker.command.files import drop_cached_pages, get_version, is_recently_changed
from forerun.worker.mounts.calls import report_progress
from forerun.worker.mounts.tree import read_status

# A fingerprint covers the content of the smallest files up to these totals. The others are called large.
PROGRAM_BUDGET_BYTES = 8 << 30
DATA_BUDGET_BYTES = 2 << 30

_PROGRAM_NAME_PATTERN = re.compile(rb"\.(so[.0-9]*|jar|class|py|pl|pm|R|rdb|rb|sh|awk|js|jl|lua|sif)\Z")
_UNREADABLE_DIGEST = sha256(b"unreadable").digest()
_DIGEST_BLOCK_BYTES = 1 << 20  # Part of the definition of the digests that the sink has pinned.
_CACHED_DIGEST_COUNT = 16_384  # Each holds one digest. A collision only causes another hash.
_MIN_READ_BYTES_PER_S = 50 << 20
_DIGEST_FORMAT = StoredFormat("file-digest", 3, tuple[str, bytes])  # The version, and its digest.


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


def hash_entry(path: bytes, status: os.stat_result, is_large: bool = False, is_rehash: bool = False) -> bytes:
    """Return the digest of a link's target, or of a file's size, executable bit and, unless is_large, content.

    A large file is not opened, because the other workers of the host would take that for a read. Raises OSError.
    """
    hasher = sha256(b"file %d %d\0" % (status.st_size, bool(status.st_mode & stat.S_IXUSR)))
    if is_large:
        return hasher.digest() if os.access(path, os.R_OK) else _UNREADABLE_DIGEST
    if is_rehash:
        drop_cached_pages(path)
    with suppress(FileNotFoundError, PermissionError):
        if stat.S_ISLNK(status.st_mode):
            return sha256(b"link\0" + os.readlink(path)).digest()
        with _open_file(path) as file:
            for offset in range(0, status.st_size, CHUNK_BYTES):
                hasher.update(os.pread(file.fileno(), min(CHUNK_BYTES, status.st_size - offset), offset))
                report_progress()
        return hasher.digest()
    return _UNREADABLE_DIGEST


def hash_large_file(path: bytes, image_id: bytes, is_rehash: bool) -> bytes:
    """Each version is read once per host. With is_rehash, no cache is trusted. Raises OSError."""

    def update_entry(entry: tuple[str, bytes] | None) -> tuple[str, bytes]:
        version = ascii((status.st_dev, get_version(status), image_id))
        if is_rehash:
            drop_cached_pages(path)
        elif entry and entry[0] == version:
            return entry
        is_cacheable, digest = not is_recently_changed(status.st_ctime_ns), _hash_blocks(path)
        return version if is_cacheable and get_version(os.lstat(path)) == get_version(status) else "", digest

    with suppress(FileNotFoundError, PermissionError):  # The fingerprint covers that no command can read it.
        status = read_status(path)
        name = f"digest-{hash((status.st_dev, status.st_ino)) % _CACHED_DIGEST_COUNT}"
        lock_timeout_s = LOCK_TIMEOUT_S + status.st_blocks * 512 / _MIN_READ_BYTES_PER_S
        return update_cached_value(name, _DIGEST_FORMAT, update_entry, lock_timeout_s, report_progress)[1]
    return ABSENT


def _hash_blocks(path: bytes) -> bytes:
    """Blocks of zeros are left out, so that holes need no reading and a copy without them has the same digest."""
    hasher, zeros, offset = sha256(), bytes(_DIGEST_BLOCK_BYTES), 0
    try:
        with _open_file(path) as file:
            while True:
                offset = file.seek(offset, os.SEEK_DATA) // _DIGEST_BLOCK_BYTES * _DIGEST_BLOCK_BYTES
                if not zeros.startswith(block := os.pread(file.fileno(), _DIGEST_BLOCK_BYTES, offset)):
                    hasher.update(b"%d\0" % offset)
                    hasher.update(block)
                offset += _DIGEST_BLOCK_BYTES
                report_progress()
    except OSError as error:
        if error.errno != errno.ENXIO:  # No data follows offset.
            raise
    return hasher.digest()[:VERSION_BYTES]


def _open_file(path: bytes) -> FileIO:
    return FileIO(os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW))


def _classify_file(path: bytes, status: os.stat_result) -> tuple[bool, int]:
    """Return whether the file is a program, and the bit length of its size."""
    return bool(status.st_mode & stat.S_IXUSR or _PROGRAM_NAME_PATTERN.search(path)), status.st_size.bit_length()
