"""Hashes the large files of mounts, each version once per host. All functions block."""

import errno
import os
import threading
from contextlib import suppress
from hashlib import sha256
from itertools import takewhile

from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.tools.names import VERSION_BYTES
from forerun.worker.command.files import drop_cached_pages, get_version, is_recently_changed
from forerun.worker.mounts.snapshot import MountSnapshot
from forerun.worker.mounts.tree import read_status

_BLOCK_BYTES = 1 << 20  # Part of the definition of the digests that the sink has pinned.
_CACHE_FILE_COUNT = 16_384  # Each holds one digest. A collision only causes another hash.
_MIN_LOCK_TIMEOUT_S = 5.0
_MIN_READ_BYTES_PER_S = 50 << 20
_ENTRY_FORMAT = StoredFormat("file-digest", 2, tuple[bytes, bytes])  # The version, and its digest.


def hash_large_files(
    snapshot: MountSnapshot, paths: list[bytes] | None, min_ctime: float, is_rehash: bool, is_cancelled: threading.Event
) -> tuple[dict[bytes, bytes], bool]:
    """Return the digests of the large files among paths, by path below the mount, and whether one has changed.

    None stands for all files. Those changed since min_ctime are added to any others, or else an update of two files
    could be pinned for one of them after the job has finished with the other.
    """
    suffixes = {path.removeprefix(snapshot.root) for path in paths or ()} & snapshot.large_files.keys()
    if suffixes or paths is None:
        recent_files = takewhile(lambda item: paths is None or item[1] >= min_ctime, snapshot.large_files.items())
        suffixes.update(suffix for suffix, _ in recent_files)
    digests, has_changed = {}, False
    for suffix in takewhile(lambda _: not is_cancelled.is_set(), sorted(suffixes)):
        try:
            status = read_status(path := snapshot.root + suffix)
            with suppress(PermissionError):  # The fingerprint covers that no command can read it.
                digests[suffix] = _hash_file(path, status, snapshot.image_id, is_rehash)
            has_changed |= not snapshot.has_version(path, read_status(path))
        except FileNotFoundError:
            has_changed = True
    return digests, has_changed


def _hash_file(path: bytes, status: os.stat_result, image_id: bytes, is_rehash: bool) -> bytes:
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
    return hasher.digest()[:VERSION_BYTES]
