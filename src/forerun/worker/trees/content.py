"""Hashes and copies the files of a tree. Names, sizes and modes decide which are large. All functions block."""

import errno
import os
import re
import stat
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from hashlib import sha256
from io import FileIO

from forerun.blocking import CHUNK_BYTES
from forerun.formats import StoredFormat
from forerun.host_cache import LOCK_TIMEOUT_S, update_cached_value
from forerun.tools.names import ABSENT, VERSION_BYTES
from forerun.trees.manifest import Entry
from forerun.worker.command.files import drop_cached_pages, get_version, is_recently_changed
from forerun.worker.trees.calls import report_progress
from forerun.worker.trees.keys import has_private_key
from forerun.worker.trees.walk import FileStatus, read_status

# A mount's version covers the content of its smallest files up to these totals. The others are called large.
PROGRAM_BUDGET_BYTES = 8 << 30
DATA_BUDGET_BYTES = 2 << 30
CACHE_BUDGET_BYTES = 2 << 30

_PROGRAM_NAME_PATTERN = re.compile(rb"\.(so[.0-9]*|jar|class|py|pl|pm|R|rdb|rb|sh|awk|js|jl|lua|sif)\Z")
_UNREADABLE_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.EACCES, errno.EPERM, errno.EIO)
_DIGEST_BLOCK_BYTES = 1 << 20  # Part of the definition of the digests that the sink has pinned.
_CACHED_DIGEST_COUNT = 16_384  # Each holds one digest. A collision only causes another hash.
_MIN_READ_BYTES_PER_S = 50 << 20
_DIGEST_FORMAT = StoredFormat("file-digest", 3, tuple[str, bytes])  # The version, and its digest.
_ZEROS = bytes(CHUNK_BYTES)


class _ReadError(Exception):
    """Tells a source that fails from a disk that refuses the copy."""


def select_large_files(files: Iterable[tuple[bytes, FileStatus]]) -> set[bytes]:
    """files has each regular file of a mount, with its path. Return the paths of the large ones."""
    paths, byte_counts = defaultdict[tuple[str, int], list[bytes]](list), Counter[tuple[str, int]]()
    for path, file in files:
        is_program = file.mode & stat.S_IXUSR or _PROGRAM_NAME_PATTERN.search(path)
        key = "cache" if file.is_cache else "program" if is_program else "data", file.size.bit_length()
        paths[key].append(path)
        byte_counts[key] += file.size
    remaining_bytes = {"program": PROGRAM_BUDGET_BYTES, "data": DATA_BUDGET_BYTES, "cache": CACHE_BUDGET_BYTES}
    large_paths = set[bytes]()
    for key, byte_count in sorted(byte_counts.items()):
        remaining_bytes[key[0]] -= byte_count
        if remaining_bytes[key[0]] < 0:
            large_paths.update(paths[key])
    return large_paths


def hash_file(path: bytes) -> tuple[bytes, bool]:
    """Return the SHA-256 of a regular file, and whether it may hold a private key. Raises OSError."""
    hasher, has_key = sha256(), False
    for index, chunk in enumerate(read_file(path)):
        hasher.update(chunk)
        has_key = has_key or (index == 0 and has_private_key(chunk))
    return hasher.digest(), has_key


def hash_readable_file(path: bytes) -> tuple[bytes, bool] | None:
    """Like hash_file, but returns None if the error concerns only this file."""
    try:
        return hash_file(path)
    except OSError as error:
        if error.errno not in _UNREADABLE_ERRNOS:
            raise
        return None


@lru_cache(_CACHED_DIGEST_COUNT)
def hash_version(path: bytes, _version: Hashable) -> bytes:
    """Return the SHA-256 of a regular file, which is read once for each _version."""
    return hash_file(path)[0]


def read_file(path: bytes, offset: int = 0) -> Iterator[bytes]:
    """Yield the content of a regular file, up to the size that it has when it is opened. Raises OSError."""
    report_progress()
    with _open_file(path) as file:
        size = os.fstat(file.fileno()).st_size
        while offset < size and (chunk := os.pread(file.fileno(), min(CHUNK_BYTES, size - offset), offset)):
            offset += len(chunk)
            yield chunk
            report_progress()


def write_file(path: bytes, entry: Entry, chunks: Iterable[bytes], is_checked: bool = True) -> bool:
    """Return False, and leave no file, if chunks raises OSError or does not match entry.digest. Raises OSError."""
    hasher, iterator, is_written = sha256(), iter(chunks), False
    file = open(path, "xb")  # noqa: SIM115
    try:
        with file, suppress(_ReadError):
            while chunk := _read_chunk(iterator):
                hasher.update(chunk)
                if chunk == _ZEROS:
                    file.truncate(file.seek(len(chunk), os.SEEK_CUR))
                else:
                    file.write(chunk)
            if not is_checked or hasher.digest() == entry.digest:
                file.flush()
                set_attributes(file.fileno(), entry)
                is_written = True
    finally:
        if not is_written:
            os.unlink(path)
    return is_written


def _read_chunk(chunks: Iterator[bytes]) -> bytes:
    try:
        return next(chunks, b"")
    except OSError as error:
        raise _ReadError from error


def set_attributes(path: bytes | int, entry: Entry) -> None:
    os.chmod(path, entry.mode & 0o777)
    os.utime(path, ns=(entry.mtime_ns, entry.mtime_ns))


class UncachedDigestError(Exception):
    """The host has not hashed the present version of a large file."""


def hash_large_file(path: bytes, image_id: bytes, is_rehash: bool, may_read: bool = True) -> bytes:
    """Each version is read once per host. With is_rehash, no cache is trusted. Raises OSError."""

    def update_entry(entry: tuple[str, bytes] | None) -> tuple[str, bytes]:
        version = ascii((status.st_dev, get_version(status), image_id))
        if is_rehash:
            drop_cached_pages(path)
        elif entry and entry[0] == version:
            return entry
        if not may_read:
            raise UncachedDigestError
        is_cacheable, digest = not is_recently_changed(status.st_ctime_ns), _hash_blocks(path)
        return version if is_cacheable and get_version(os.lstat(path)) == get_version(status) else "", digest

    with suppress(FileNotFoundError, PermissionError):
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
