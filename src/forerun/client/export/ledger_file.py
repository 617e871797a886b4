"""Exclusive access to a ledger file, to replace it or to append to it."""

import gzip
import os
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO, cast

from forerun.atomic import sync_path
from forerun.client.export.destinations import check_output_file
from forerun.compression import has_gzip_name
from forerun.errors import InvalidInputError
from forerun.locks import hold_lock_file, is_file_at

_BUFFER_BYTES = 1 << 20


def get_lock_path(ledger: Path) -> Path:
    """Return the lock file of ledger. The ledger itself cannot be the lock, because a snapshot replaces its inode."""
    ledger = ledger.resolve()
    return ledger.with_name(f".forerun-{sha256(os.fsencode(ledger.name)).hexdigest()[:16]}.lock")


@contextmanager
def replace_ledger(path: Path) -> Iterator[BinaryIO]:
    """Yield a file that replaces path if the block completes. It is the lock file, so a kill leaves only that one."""
    with _lock_ledger(path) as file:
        lock_path, target = get_lock_path(path), path.resolve()
        file.truncate()
        if has_gzip_name(path):
            with gzip.GzipFile("", "wb", fileobj=file, mtime=0) as compressor:
                yield cast(BinaryIO, compressor)
        else:
            yield file
        _sync_ledger(file, lock_path, file.tell())
        lock_path.replace(target)
        sync_path(target.parent)


class LedgerAppender:
    """Appends to a ledger, and notices if a program that ignores the lock replaces, truncates or extends it."""

    def __init__(self, file: BinaryIO, path: Path) -> None:
        self._file = file
        self._path = path
        self._size = file.tell()

    def read_lines(self) -> Iterator[bytes]:
        self._file.seek(0)
        return iter(self._file)

    def remove_suffix(self, byte_count: int) -> None:
        self._size = self._file.truncate(self._size - byte_count)

    def rewrite_content(self) -> None:
        """Have the next flush write every page. After a failed flush, Linux keeps pages that the disk lacks."""
        with self._path.open("r+b", 0) as file:
            for offset in range(0, self._size, _BUFFER_BYTES):
                data = os.pread(file.fileno(), min(_BUFFER_BYTES, self._size - offset), offset)
                os.pwrite(file.fileno(), data, offset)

    def writelines(self, chunks: list[bytes]) -> None:
        self.flush()
        self._file.writelines(chunks)
        self._size += sum(map(len, chunks))

    def flush(self) -> None:
        _check_ledger(self._file, self._path, self._size)

    def sync(self) -> None:
        _sync_ledger(self._file, self._path, self._size)
        sync_path(self._path.resolve().parent)


@contextmanager
def append_to_ledger(path: Path) -> Iterator[LedgerAppender]:
    if has_gzip_name(path):
        raise InvalidInputError(
            f"cannot append to the compressed ledger {str(path)!r}; follow with a file whose name lacks '.gz'"
        )
    with _lock_ledger(path), path.open("a+b") as file:
        appender = LedgerAppender(file, path)
        yield appender
        appender.sync()


def _lock_ledger(path: Path) -> AbstractContextManager[BinaryIO]:
    check_output_file(path)
    return hold_lock_file(get_lock_path(path), f"another export is writing to {str(path)!r}")


def _sync_ledger(file: BinaryIO, path: Path, expected_size: int) -> None:
    file.flush()
    os.fsync(file.fileno())
    _check_ledger(file, path, expected_size)


def _check_ledger(file: BinaryIO, path: Path, expected_size: int) -> None:
    file.flush()
    if not is_file_at(file, path) or os.fstat(file.fileno()).st_size != expected_size:
        raise InvalidInputError(f"another program replaced, deleted or changed {str(path)!r}; export the ledger again")
