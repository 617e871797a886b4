"""The free space and the budget of a worker's disk, and whether the task or the worker is at fault when it runs out."""

import asyncio
import os
import re
import shutil
import time
from pathlib import Path

from forerun.blocking import CHUNK_BYTES
from forerun.messages.worker import ErrorKind
from forerun.worker.request import ExecutionError

# A disk has enough space if it has either of these free.
MIN_FREE_FRACTION = 0.1
MIN_FREE_BYTES = 10 << 30
MIN_FREE_INODES = 100_000  # Or MIN_FREE_FRACTION of them.
# Shares of the space that would be free without the cache. The rest is for commands' own files and other programs.
CACHE_FRACTION = 0.75
UNREFERENCED_FRACTION = 0.5  # Unreferenced blobs are kept until all users of the disk have filled this share.
MAX_DIRTY_BYTES = 2 << 30
MOUNT_REMEDY = "to read a file without copying it, list its path in `mounts` instead of `files`"

_SPACE_TIMEOUT_S = 1.0
_SPACE_POLL_INTERVAL_S = 0.02


class DiskSpaceError(ExecutionError):
    """An execution's files did not fit on the disk."""


class OversizedExecutionError(DiskSpaceError):
    """They would not fit on the empty disk either."""


def is_writeback_behind() -> bool:
    """Return whether the kernel holds more than MAX_DIRTY_BYTES that it has yet to write to the disks."""
    sizes_kb = re.findall(r"^(?:Dirty|Writeback): +(\d+)", Path("/proc/meminfo").read_text(), re.MULTILINE)
    return sum(map(int, sizes_kb)) << 10 > MAX_DIRTY_BYTES


class Disk:
    """The filesystem that holds directory, which has cached_bytes of blobs."""

    def __init__(self, directory: Path, cached_bytes: int, budget_mb: int | None) -> None:
        self._directory = directory
        self._budget_mb = budget_mb
        self._reserved_bytes = int((1 - UNREFERENCED_FRACTION) * (self.get_free_bytes() + cached_bytes))

    def compute_limits(self, cached_bytes: int) -> tuple[int, int]:
        """Return the cache size above which unreferenced blobs are evicted, and the budget."""
        available_bytes = self.get_free_bytes() + cached_bytes
        budget_bytes = int(CACHE_FRACTION * available_bytes)
        if self._budget_mb is None:
            return available_bytes - self._reserved_bytes, budget_bytes
        return budget_bytes, min(budget_bytes, self._budget_mb << 20)

    def get_free_bytes(self) -> int:
        try:
            return shutil.disk_usage(self._directory).free
        except OSError:
            return 0

    def get_required_space(self) -> tuple[float, float]:
        """Return the bytes and the inodes that a disk with enough space has free."""
        total_bytes, inode_count = shutil.disk_usage(self._directory).total, os.statvfs(self._directory).f_files
        return min(MIN_FREE_FRACTION * total_bytes, MIN_FREE_BYTES), min(
            MIN_FREE_FRACTION * inode_count, MIN_FREE_INODES
        )

    async def wait_for_space(self, size: int) -> None:
        """A finished command's files, and the blobs that it read, keep their space until its sandbox is gone."""
        deadline = time.monotonic() + _SPACE_TIMEOUT_S
        while size > self.get_free_bytes() and time.monotonic() < deadline:
            await asyncio.sleep(_SPACE_POLL_INTERVAL_S)

    def check_space(self, subject: str, size: int) -> None:
        """Raise ExecutionError if size bytes cannot fit, before writing them fails the other executions too."""
        if size > CHUNK_BYTES and size > self.get_free_bytes():
            raise self.build_size_error(subject, size)

    def build_size_error(self, subject: str, size: int, written_bytes: int = 0) -> ExecutionError:
        """Return the error for size bytes that did not fit, of which written_bytes are still on the disk."""
        message = f"No space left on the worker for {subject} ({size:,} bytes)"
        # With far more free, another task had filled the disk, or the worker has a quota.
        return self.build_full_error(
            message, written_bytes, can_blame_task=size >= self.get_free_bytes() // 2, needed_bytes=size
        )

    def build_full_error(
        self, message: str, written_bytes: int = 0, can_blame_task: bool = True, needed_bytes: int = 0
    ) -> ExecutionError:
        """Classify a full disk, and add its sizes to the first line of message."""
        usage = shutil.disk_usage(self._directory)
        free_bytes = usage.free + written_bytes
        required_bytes, required_inodes = self.get_required_space()
        has_space = free_bytes >= required_bytes
        status = os.statvfs(self._directory)
        has_inodes = status.f_favail >= required_inodes
        inodes = "" if has_inodes else f", and {status.f_favail:,} of {status.f_files:,} inodes"
        reason, separator, details = message.partition("\n")
        return (OversizedExecutionError if needed_bytes > usage.total else DiskSpaceError)(
            ErrorKind.OUT_OF_SPACE if has_space and has_inodes and can_blame_task else ErrorKind.WORKER_FAULT,
            f"{reason}; without this task, {free_bytes:,} of {usage.total:,} bytes are free"
            f"{inodes}{separator}{details}",
        )
