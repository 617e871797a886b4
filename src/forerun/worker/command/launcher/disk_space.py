"""Notices a full disk, whose errors a command may hide. See journal/bugs/disk-full-commits-truncated-output.md."""

import os
import time
from contextlib import suppress

MARKER_NAME = "disk-full"  # Beside the scratch directory. A supervisor that finds the disk full sets its mtime.

# Each pair is for bytes and inodes. The disk counts as full below a share of what was free at the command's start.
_RESERVE_FRACTION = 1 / 16
_MIN_RESERVES = (1 << 20, 16)
_MAX_RESERVES = (1 << 30, 1 << 14)
_MAX_USE_PER_S = (8 << 30, 200_000)
_MIN_SAMPLE_INTERVAL_S = 0.001
_UNLIMITED = 1 << 62


def measure_free_space(path: int | str | os.PathLike[str]) -> tuple[int, int]:
    """Return the free bytes and inodes. A filesystem that reports no total has no limit."""
    status = os.statvfs(path)
    return (
        status.f_bavail * status.f_frsize if status.f_blocks else _UNLIMITED,
        status.f_favail if status.f_files else _UNLIMITED,
    )


class DiskMonitor:
    """Call check_space before anything frees space. is_full then tells whether a write may have failed."""

    def __init__(self, scratch_directory: str) -> None:
        os.makedirs(path := f"{os.path.dirname(scratch_directory)}/{MARKER_NAME}", exist_ok=True)
        self._fd = os.open(path, os.O_RDONLY)
        self.restart()

    def restart(self) -> None:
        """Forget everything before this moment."""
        self.is_full = False
        self.sample_interval_s = _MIN_SAMPLE_INTERVAL_S
        self._marked_at_ns = os.stat(self._fd).st_mtime_ns
        self._free_space = measure_free_space(self._fd)
        self._reserves = [
            min(max(free * _RESERVE_FRACTION, minimum), maximum)
            for free, minimum, maximum in zip(self._free_space, _MIN_RESERVES, _MAX_RESERVES, strict=True)
        ]

    def check_space(self) -> bool:
        """Return is_full. The marker is read last, because another supervisor sets it before it frees space."""
        if not self.is_full:
            self._free_space = measure_free_space(self._fd)
            remaining_s = min(
                (free - reserve) / rate
                for free, reserve, rate in zip(self._free_space, self._reserves, _MAX_USE_PER_S, strict=True)
            )
            self.sample_interval_s = max(remaining_s, _MIN_SAMPLE_INTERVAL_S)
            if remaining_s < 0:
                with suppress(OSError):  # A copy-on-write filesystem may lack the space even for this.
                    os.utime(self._fd, ns=(time.time_ns(),) * 2)
            self.is_full = remaining_s < 0 or os.stat(self._fd).st_mtime_ns != self._marked_at_ns
        return self.is_full

    def sample_space(self) -> None:
        """Call this at least every sample_interval_s, for the releases of space that no tracer announces."""
        self.check_space()

    def measure_freed_bytes(self) -> int:
        """Return how much more is free than when the disk was found full."""
        return max(measure_free_space(self._fd)[0] - self._free_space[0], 0)
