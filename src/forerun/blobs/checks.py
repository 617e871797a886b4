"""Compares many files with their digests, on all cores."""

import hashlib
import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from forerun.blocking import CHUNK_BYTES, raise_if_cancelled, read_chunks, run_blocking
from forerun.concurrency import run_for_each
from forerun.machine import get_core_count


async def select_damaged_files(digests: Mapping[Path, bytes]) -> set[Path]:
    """Return the paths that are no readable regular file with their digest."""
    damaged_paths, large_paths = set(digests), []

    def check_file(path: Path) -> None:
        hasher = hashlib.sha256()
        with suppress(OSError):
            for chunk in read_chunks(path):
                hasher.update(chunk)
            if hasher.digest() == digests[path]:
                damaged_paths.remove(path)

    def check_small_files() -> None:
        """Several threads would only contend for the GIL."""
        for path in filter(os.path.isfile, digests):
            raise_if_cancelled()
            if os.path.getsize(path) > CHUNK_BYTES:
                large_paths.append(path)
            else:
                check_file(path)

    await run_blocking(check_small_files)
    await run_for_each(lambda path: run_blocking(check_file, path), large_paths, get_core_count())
    return damaged_paths
