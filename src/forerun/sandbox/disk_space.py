"""Notices a full disk, whose errors a command may hide. See journal/bugs/disk-full-commits-truncated-output.md."""

import errno
import os
import time
from contextlib import suppress

from forerun.sandbox import linux
from forerun.sandbox.trees import write_file

SPACE_ERRORS = (errno.EDQUOT, errno.ENOSPC)
MARKER_NAME = "disk-full"  # Beside the scratch directory. A supervisor that finds the disk full sets its mtime.

# Each pair is for bytes and inodes. The disk counts as full below a share of what was free at the command's start.
_RESERVE_FRACTION = 1 / 16
_MIN_RESERVES = (1 << 20, 16)
_MAX_RESERVES = (1 << 30, 1 << 14)
_MAX_USE_PER_S = (8 << 30, 200_000)
_MIN_SAMPLE_INTERVAL_S = 0.001
_UNLIMITED = 1 << 62

_SHARED_MEMORY = "/dev/shm"
_PROBE_NAME = "probe"
_MIN_PROBE_BYTES = 128 << 10
_MAX_PROBE_BYTES = 4 << 20  # A filesystem may refuse this much of a write at once, and leave that quota unused.
_MAX_PROBE_FRACTION = 1 / 256  # Of the free space, which the probes of all commands must not fill.
_PROBE_INTERVAL_S = 0.1
_MAX_RELEASED_BYTES = 512 << 10  # Between two large probes.


def measure_free_space(path: int | str | os.PathLike[str]) -> tuple[int, int]:
    """Return the free bytes and inodes. A filesystem that reports no total has no limit."""
    status = os.statvfs(path)
    return (
        status.f_bavail * status.f_frsize if status.f_blocks else _UNLIMITED,
        status.f_favail if status.f_files else _UNLIMITED,
    )


class _SpaceGauge:
    """Compares the free space of the filesystem of fd with a reserve, which depends on what is free now."""

    def __init__(self, fd: int) -> None:
        self._fd = fd
        self.free_space = measure_free_space(fd)
        self._reserves = [
            min(max(free * _RESERVE_FRACTION, minimum), maximum)
            for free, minimum, maximum in zip(self.free_space, _MIN_RESERVES, _MAX_RESERVES, strict=True)
        ]

    def contains_file(self, path: str) -> bool:
        return os.stat(path).st_dev == os.stat(self._fd).st_dev

    def measure_remaining_s(self) -> float:
        """Return the shortest time in which the reserve can be reached. It is negative once that has happened."""
        self.free_space = measure_free_space(self._fd)
        return min(
            (free - reserve) / rate
            for free, reserve, rate in zip(self.free_space, self._reserves, _MAX_USE_PER_S, strict=True)
        )


class DiskMonitor:
    """Call check_space before anything frees space. is_full then tells whether a write may have failed."""

    def __init__(self, execution_directory: str) -> None:
        scratch_directory = os.path.dirname(execution_directory)
        os.makedirs(path := f"{os.path.dirname(scratch_directory)}/{MARKER_NAME}", exist_ok=True)
        self._fd = os.open(path, os.O_RDONLY)
        self._directory_fd = os.open(execution_directory, os.O_PATH)
        self.may_have_quota = linux.may_have_quota(self._fd)
        self._memory_gauge: _SpaceGauge | None = None
        self.restart()

    def watch_shared_memory(self) -> None:
        """Also watch /dev/shm. If it is full, no other command is stopped."""
        with suppress(FileNotFoundError):
            self._memory_gauge = self._memory_gauge or _SpaceGauge(os.open(_SHARED_MEMORY, os.O_PATH))

    def is_watched(self, path: str) -> bool:
        """Return whether the file at path lies on the disk or in a watched /dev/shm."""
        return any(gauge and gauge.contains_file(path) for gauge in (self._disk_gauge, self._memory_gauge))

    def record_write(self, path: str) -> None:
        """Watch the host's /dev/shm once an unconfined command opens a path there. Other programs may keep it full."""
        if self._memory_gauge is None and os.path.realpath(path).startswith(f"{_SHARED_MEMORY}/"):
            self.watch_shared_memory()

    def restart(self) -> None:
        """Forget everything before this moment."""
        self.is_full = False
        self.full_directory = ""  # On another filesystem than the disk. This and is_over_quota imply is_full.
        self.is_over_quota = False
        self.refused_bytes = 0
        self._is_marked = False
        self._released_bytes = 0  # Since the last large probe.
        self.sample_interval_s = _MIN_SAMPLE_INTERVAL_S
        self._marked_at_ns = os.stat(self._fd).st_mtime_ns
        self._started_at = self._probed_at = time.monotonic()
        self._disk_gauge = _SpaceGauge(self._fd)

    def check_space(self, is_sample: bool = False, is_small: bool = False) -> bool:
        """Return is_full. The marker is read last, because another supervisor sets it before it frees space."""
        if not self._is_marked:  # Other commands rely on the marker even if this one has already failed.
            remaining_s = self._disk_gauge.measure_remaining_s()
            if is_disk_full := remaining_s < 0 or self._is_write_refused(is_sample, is_small):
                self.is_over_quota = remaining_s >= 0
                with suppress(OSError):  # A copy-on-write filesystem may lack the space even for this.
                    os.utime(self._fd, ns=(time.time_ns(),) * 2)
            memory_remaining_s = self._memory_gauge.measure_remaining_s() if self._memory_gauge else _UNLIMITED
            if memory_remaining_s < 0:
                self.full_directory = _SHARED_MEMORY
            self.sample_interval_s = max(min(remaining_s, memory_remaining_s), _MIN_SAMPLE_INTERVAL_S)
            self._is_marked = is_disk_full or os.stat(self._fd).st_mtime_ns != self._marked_at_ns
            self.is_full |= bool(self.full_directory) or self._is_marked
        return self.is_full

    def check_release(self, byte_count: int) -> bool:
        """Like check_space, before a call that frees at most byte_count bytes. Returns False if that is 0.

        A small release gets a small probe. The next large one grows by byte_count, so it fails as it would have now.
        """
        if not byte_count:
            return False
        if is_small := self._released_bytes + byte_count <= _MAX_RELEASED_BYTES:
            self._released_bytes += byte_count
        return self.check_space(is_small=is_small)

    def record_refusal(self, path: str, byte_count: int) -> None:
        """Call this when the file at path could not get byte_count bytes, which need not have used any space."""
        is_explained, self.is_full = self.check_space(), True
        self.refused_bytes = max(self.refused_bytes, byte_count)
        if self._memory_gauge and self._memory_gauge.contains_file(path):
            self.full_directory = _SHARED_MEMORY
        elif not is_explained:
            self.is_over_quota = byte_count <= self._disk_gauge.free_space[0]

    def record_host_refusal(self, path: str, byte_count: int) -> None:
        """Like record_refusal, for an unconfined command, whose file or directory may lie on any filesystem."""
        if self._disk_gauge.contains_file(path):
            self.record_refusal(path, byte_count)
        else:
            real_path = os.path.realpath(path)
            self.is_full, self.full_directory = True, real_path if os.path.isdir(path) else os.path.dirname(real_path)

    def sample_space(self) -> None:
        """Call this at least every sample_interval_s, for the releases of space that no tracer announces."""
        self.check_space(is_sample=True)

    def measure_freed_bytes(self) -> int:
        """Return how much more is free than when the disk was found full."""
        return max(measure_free_space(self._fd)[0] - self._disk_gauge.free_space[0], 0)

    def _is_write_refused(self, is_sample: bool, is_small: bool) -> bool:
        """Write and delete a file, because statvfs shows neither most quotas nor exhausted Btrfs metadata."""
        now = time.monotonic()
        if not self.may_have_quota or (is_sample and now - self._probed_at < _PROBE_INTERVAL_S):
            return False
        size = 0
        if not (is_sample or is_small):
            size = min(int(self._disk_gauge.free_space[0] * _MAX_PROBE_FRACTION), _MAX_PROBE_BYTES)
            size, self._released_bytes = size + self._released_bytes, 0
        try:
            write_file(_PROBE_NAME, bytes(max(size, _MIN_PROBE_BYTES)), dir_fd=self._directory_fd)
        except OSError as error:
            return error.errno in SPACE_ERRORS
        finally:
            with suppress(OSError):
                os.unlink(_PROBE_NAME, dir_fd=self._directory_fd)
            self._probed_at = time.monotonic()
        return False
