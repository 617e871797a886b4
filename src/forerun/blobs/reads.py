"""Disk reads that may hang. The caller stops waiting, and no further thread blocks on the same file."""

import asyncio
import os
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path
from typing import TypeVar

from forerun.blobs.files import read_descriptor_if_small
from forerun.blobs.protocol import CHUNK_BYTES, SLOW_READ_S, SlowReadError
from forerun.blocking import ThreadPool

T = TypeVar("T")

_READER_POOL = ThreadPool("reader", 64)
_UNTRACKED_DELAY_S = 2.0
HANG_CHECK_INTERVAL_S = 0.1
_reads: dict[int, tuple[Path, float]] = {}  # Thread id -> the file that it reads, and since when.
_abandoned_threads: dict[int, threading.Event] = {}  # Set once nobody waits for the thread's result.
_last_start_time = 0.0  # Of any call or tracked read. If it stops advancing while calls are queued, all threads hang.


async def run_reads(function: Callable[[], T], timeout_s: float) -> T:
    """Call function in a thread, again while it raises SlowReadError. Raise that once a read has taken timeout_s."""
    deadline = time.monotonic() + timeout_s - SLOW_READ_S
    while True:
        try:
            return await _run_reads_once(function, timeout_s)
        except SlowReadError:
            if time.monotonic() >= deadline:
                raise
        await asyncio.sleep(HANG_CHECK_INTERVAL_S)


@asynccontextmanager
async def limit_total_duration(timeout_s: float) -> AsyncIterator[None]:
    """Raise SlowReadError for a small request that hangs outside a tracked read, such as in an index."""
    try:
        async with asyncio.timeout(timeout_s + _UNTRACKED_DELAY_S):
            yield
    except TimeoutError:
        raise SlowReadError("a disk read timed out") from None


def list_hanging_paths(timeout_s: float) -> list[Path]:
    """Return the files with a read that began more than timeout_s ago."""
    return [path for path, started_at in list(_reads.values()) if time.monotonic() - started_at > timeout_s]


def forget_reads(path: Path) -> None:
    """Call this after replacing path: a read that hangs on the old file says nothing about the new one."""
    if path in list_hanging_paths(SLOW_READ_S):
        for thread_id, (read_path, _) in list(_reads.items()):
            if read_path == path:
                _reads.pop(thread_id, None)


def read_ranges(path: Path, ranges: Iterable[tuple[int, int]]) -> list[bytes]:
    """Return the bytes at each (offset, size), within run_reads. A range that passes the end of the file is short."""
    with _open_tracked(path) as descriptor:
        return [os.pread(descriptor, size, offset) for offset, size in ranges]


def read_if_small(path: Path) -> bytes | int:
    """Return the content of path, or its size if that exceeds CHUNK_BYTES, within run_reads."""
    with _open_tracked(path) as descriptor:
        return read_descriptor_if_small(descriptor)


def iterate_chunks(path: Path, offset: int = 0) -> Iterator[bytes]:
    """Yield the content of path from offset on, within run_reads."""
    while chunk := read_ranges(path, [(offset, CHUNK_BYTES)])[0]:
        offset += len(chunk)
        yield chunk


async def _run_reads_once(function: Callable[[], T], timeout_s: float) -> T:
    thread_id, queued_at = 0, time.monotonic()
    abandoned = threading.Event()

    def call_function() -> T:
        global _last_start_time
        nonlocal thread_id
        if abandoned.is_set():  # While it was queued.
            raise asyncio.CancelledError
        thread_id, _last_start_time = threading.get_ident(), time.monotonic()
        _abandoned_threads[thread_id] = abandoned
        return function()

    future = _READER_POOL.start_call(call_function)
    try:
        while not (await asyncio.wait([future], timeout=HANG_CHECK_INTERVAL_S))[0]:
            if (read := _reads.get(thread_id)) and time.monotonic() - read[1] > timeout_s:
                raise _create_timeout_error(read[0])
            if not thread_id and time.monotonic() - max(queued_at, _last_start_time) > timeout_s:
                raise SlowReadError(f"every reader thread has been blocked for timeout_s={timeout_s:g}")
        return future.result()
    finally:
        abandoned.set()
        future.cancel()


@contextmanager
def _open_tracked(path: Path) -> Iterator[int]:
    global _last_start_time
    thread_id = threading.get_ident()
    if _abandoned_threads[thread_id].is_set() or path in list_hanging_paths(SLOW_READ_S):
        raise _create_timeout_error(path)
    _last_start_time = time.monotonic()
    _reads[thread_id] = path, _last_start_time
    try:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            yield descriptor
        finally:
            os.close(descriptor)
    finally:
        _reads.pop(thread_id, None)


def _create_timeout_error(path: Path) -> SlowReadError:
    return SlowReadError(f"the read of {path} timed out")
