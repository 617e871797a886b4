"""Compares many files with their digests, on all cores."""

import hashlib
import os
import stat
from collections.abc import Mapping
from contextlib import suppress

from forerun.blocking import CHUNK_BYTES, raise_if_cancelled, run_blocking
from forerun.concurrency import run_for_each
from forerun.machine import get_core_count


async def select_damaged_files(digests: Mapping[str, bytes]) -> set[str]:
    """Return the paths that are no readable regular file with their digest."""
    damaged_paths, large_paths = set(digests), []

    def check_file(path: str, read_bytes: int) -> None:
        hasher = hashlib.sha256()
        with suppress(OSError), open(path, "rb", buffering=0) as file:
            while chunk := file.read(read_bytes):
                raise_if_cancelled()
                hasher.update(chunk)
            if hasher.digest() == digests[path]:
                damaged_paths.remove(path)

    def check_small_files() -> None:
        """Several threads would only contend for the GIL."""
        for path in digests:
            with suppress(OSError):
                if stat.S_ISREG((status := os.stat(path)).st_mode):
                    if status.st_size > CHUNK_BYTES:
                        large_paths.append(path)
                    else:
                        check_file(path, status.st_size + 1)

    await run_blocking(check_small_files)
    await run_for_each(lambda path: run_blocking(check_file, path, CHUNK_BYTES), large_paths, get_core_count())
    return damaged_paths
