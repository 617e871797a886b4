"""Atomic replacement of a private file that also works on a full disk, because PATH.spare holds the space for it.

The space is never freed in between: another program could take it, and on ext4 it could belong to root.
"""

import ctypes
import errno
import os
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from forerun.atomic import open_atomically, sync_path

DISK_FULL_ERRNOS = (errno.ENOSPC, errno.EDQUOT)
_FALLOC_FL_KEEP_SIZE = 1
_FALLOC_FL_PUNCH_HOLE = 2
_LIBC = ctypes.CDLL(None)


def replace_file(path: Path, content: bytes, min_size: int = 0, padding: bytes = b"\0") -> None:
    """Durably replace path with content, followed by any number of padding bytes. Blocks, and allows one writer.

    The first min_size bytes can then be overwritten on a full disk, and the next call may need twice as many.
    """
    size = max(len(content), min_size)
    spare_path = path.with_name(f"{path.name}.spare")
    try:
        with open_atomically(path, is_only_writer=True) as file:
            os.fchmod(file.fileno(), 0o600)
            os.posix_fallocate(file.fileno(), 0, size)
            if not _preallocate_bytes(file, 2 * size) and spare_path.exists() and spare_path.stat().st_blocks:
                raise OSError(errno.ENOSPC, "the new file would be too small to become the spare one")
            file.write(content)
    except OSError as error:
        if error.errno not in DISK_FULL_ERRNOS:
            raise
        _exchange_with_spare(path, spare_path, content.ljust(size, padding), padding)
    for each in (spare_path, path):
        with suppress(OSError), _open_private_file(each) as file:
            _preallocate_bytes(file, 2 * size)


def deallocate_range(file: BinaryIO, offset: int, byte_count: int) -> None:
    """Replace a range with zeros and free its blocks. Does nothing if the file system cannot."""
    mode = _FALLOC_FL_KEEP_SIZE | _FALLOC_FL_PUNCH_HOLE
    _LIBC.fallocate(file.fileno(), mode, ctypes.c_int64(offset), ctypes.c_int64(byte_count))


def _exchange_with_spare(path: Path, spare_path: Path, content: bytes, padding: bytes) -> None:
    previous_path = path.with_name(f"{path.name}.previous")

    def recycle_previous_file() -> None:
        with suppress(FileNotFoundError):
            if previous_path.stat().st_nlink == 1:  # Otherwise its content is still in use.
                previous_path.replace(spare_path)
            previous_path.unlink()
        sync_path(path.parent)

    recycle_previous_file()  # After a crash.
    with _open_private_file(spare_path) as file:
        file.write(content.ljust(spare_path.stat().st_size, padding))
    sync_path(spare_path)
    with suppress(FileNotFoundError):
        os.link(path, previous_path)
    spare_path.replace(path)
    recycle_previous_file()


def _open_private_file(path: Path) -> BinaryIO:
    return open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b")


def _preallocate_bytes(file: BinaryIO, byte_count: int) -> bool:
    """Allocate blocks without changing the file's size, and return whether that succeeded."""
    return not _LIBC.fallocate(file.fileno(), _FALLOC_FL_KEEP_SIZE, ctypes.c_int64(0), ctypes.c_int64(byte_count))
