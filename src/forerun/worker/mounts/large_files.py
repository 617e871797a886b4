"""Hashes the large files of mounts, each version once per host. All methods block."""

import errno
import os
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256

from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.sink.file_pins import FILE_DIGEST_BYTES
from forerun.worker.command.files import drop_cached_pages, get_version, is_recently_changed
from forerun.worker.mounts.snapshot import MountSnapshot

_BLOCK_BYTES = 1 << 20  # Part of the definition of the digests that the sink has pinned.
_CACHE_FILE_COUNT = 16_384  # Each holds one digest. A collision only causes another hash.
_MIN_LOCK_TIMEOUT_S = 5.0
_MIN_READ_BYTES_PER_S = 50 << 20
_ENTRY_FORMAT = StoredFormat("file-digest", 2, tuple[bytes, bytes])  # The version, and its digest.


def hash_large_file(path: bytes, status: os.stat_result, image_id: bytes, is_rehash: bool = False) -> bytes:
    """Return the digest of the file that has status. With is_rehash, no cache is trusted. Raises OSError."""
    version = _encode_version(status) + image_id

    def update_entry(entry: tuple[bytes, bytes] | None) -> tuple[bytes, bytes]:
        if is_rehash:
            drop_cached_pages(path)
        elif entry and entry[0] == version:
            return entry
        is_cacheable = not is_recently_changed(status.st_ctime_ns)
        digest = _hash_blocks(path)
        return version if is_cacheable and _encode_version(os.lstat(path)) + image_id == version else b"", digest

    name = f"digest-{hash((status.st_dev, status.st_ino)) % _CACHE_FILE_COUNT}"
    lock_timeout_s = _MIN_LOCK_TIMEOUT_S + status.st_blocks * 512 / _MIN_READ_BYTES_PER_S
    return update_cached_value(name, _ENTRY_FORMAT, update_entry, lock_timeout_s)[1]


def list_candidate_files(snapshot: MountSnapshot) -> Iterator[bytes]:
    """Yield a superset of the paths of the large files."""
    for parent in snapshot.large_file_parents:
        yield parent
        with suppress(NotADirectoryError):
            yield from (parent + b"/" + name for name in os.listdir(parent))


def _encode_version(status: os.stat_result) -> bytes:
    return b"%d %d %d %d %d " % (status.st_dev, *get_version(status))


def _hash_blocks(path: bytes) -> bytes:
    """Blocks of zeros are left out, so that holes need no reading and a copy without them has the same digest."""
    hasher, zeros, offset = sha256(), bytes(_BLOCK_BYTES), 0
    fd = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW)
    try:
        while True:
            offset = os.lseek(fd, offset, os.SEEK_DATA) // _BLOCK_BYTES * _BLOCK_BYTES
            if not zeros.startswith(block := os.pread(fd, _BLOCK_BYTES, offset)):
                hasher.update(b"%d\0" % offset)
                hasher.update(block)
            offset += _BLOCK_BYTES
    except OSError as error:
        if error.errno != errno.ENXIO:  # No data follows offset.
            raise
    finally:
        os.close(fd)
    return hasher.digest()[:FILE_DIGEST_BYTES]
