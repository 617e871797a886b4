"""Atomic and durable replacement of a file."""

import errno
import os
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

SYNC_THREAD_COUNT = 16


@contextmanager
def open_atomically(path: Path, is_only_writer: bool = False) -> Iterator[BinaryIO]:
    """Yield a temporary file that replaces path if the block completes.

    With is_only_writer its name is fixed, so that crashes leave at most one such file.
    """
    if path.exists() and not path.is_file():  # A rename would replace even /dev/null.
        raise FileExistsError(errno.EEXIST, "Not a regular file", str(path))
    path = path.resolve()
    temporary_path = path.with_name(f".forerun-{path.name if is_only_writer else os.urandom(8).hex()}.partial")
    try:
        with temporary_path.open("wb" if is_only_writer else "xb") as file:
            yield file
        sync_path(temporary_path)
        temporary_path.replace(path)
        sync_path(path.parent)
    finally:
        temporary_path.unlink(missing_ok=True)


def sync_path(path: Path) -> None:
    """Flush a file's content or a directory's entries to the disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_existing_paths(paths: Iterable[Path]) -> None:
    """Flush each of paths that can be flushed. For caches, whose readers check what they read."""
    for path in paths:
        with suppress(OSError):
            sync_path(path)


def sync_paths(paths: Iterable[Path]) -> None:
    """Flush each of paths. Concurrent calls share journal commits; syncfs is no substitute, because FUSE ignores it."""
    with ThreadPoolExecutor(SYNC_THREAD_COUNT) as pool:
        all_paths = list(paths)
        shares = (all_paths[index::SYNC_THREAD_COUNT] for index in range(min(SYNC_THREAD_COUNT, len(all_paths))))
        list(pool.map(lambda share: list(map(sync_path, share)), shares))
