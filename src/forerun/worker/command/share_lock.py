"""Divides a filesystem among the workers of one host and user, by locks on byte ranges of an empty file."""

import asyncio
import fcntl
import os
import struct
import time
from contextlib import suppress
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.host_cache import get_cache_root

HEARTBEAT_TIMEOUT_S = 10.0  # A stopped worker keeps its locks, and must not block the others.

_HEARTBEAT_INTERVAL_S = 0.5
_POLL_INTERVAL_S = 0.05
_TOTAL_BYTES = 1024  # The range that stands for the whole filesystem.
_F_OFD_SETLK = 37  # conda-forge's fcntl module may lack the name.
_LOCK_REQUEST = struct.Struct("hhqqi4x")  # A struct flock.


class ShareLock:
    """One execution's share of the filesystem of directory. No result depends on it, so errors grant the share."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._fd: int | None = None
        self._heartbeat_task: asyncio.Task[None] | None = None

    async def acquire_share(self, share: float) -> None:
        """Wait until share is free or no holder is running. Call release_share afterwards, even if cancelled."""
        with suppress(OSError):
            fd = await run_blocking(self._open_file)
            previous_ns, deadline = None, 0.0
            while not await run_blocking(_try_lock_range, fd, max(int(share * _TOTAL_BYTES), 1)):
                if (mtime_ns := (await run_blocking(os.fstat, fd)).st_mtime_ns) != previous_ns:
                    previous_ns, deadline = mtime_ns, time.monotonic() + HEARTBEAT_TIMEOUT_S
                elif time.monotonic() > deadline:
                    break
                await asyncio.sleep(_POLL_INTERVAL_S)
            self._heartbeat_task = asyncio.create_task(_send_heartbeats(self._path))

    def release_share(self) -> None:
        if self._heartbeat_task is not None:
            self._heartbeat_task.cancel()
        if self._fd is not None:
            with suppress(OSError):
                os.close(self._fd)
            self._fd = None

    def _open_file(self) -> int:
        self._path = get_cache_root() / os.uname().nodename / f"disk-shares-{self._directory.stat().st_dev}"
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._fd = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)  # A cancelled caller gets no result.
        return self._fd


def _try_lock_range(fd: int, length: int) -> bool:
    for start in range(0, _TOTAL_BYTES - length + 1, length):
        with suppress(BlockingIOError):
            fcntl.fcntl(fd, _F_OFD_SETLK, _LOCK_REQUEST.pack(fcntl.F_WRLCK, os.SEEK_SET, start, length, 0))
            return True
    return False


async def _send_heartbeats(path: Path) -> None:
    with suppress(OSError):
        while True:
            await asyncio.to_thread(os.utime, path)
            await asyncio.sleep(_HEARTBEAT_INTERVAL_S)
