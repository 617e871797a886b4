"""Notices a full disk, whose errors a command may hide. See journal/bugs/disk-full-commits-truncated-output.md."""

import errno
import os
import time
from contextlib import suppress

from forerun.sandbox import linux
from forerun.sandbox.deleted_files import DeletedFiles

SPACE_ERRORS = (errno.EDQUOT, errno.ENOSPC)

# Each pair is for bytes and inodes. The disk counts as full below a share of what was free at the command's start.
_RESERVE_FRACTION = 1 / 16
_MIN_RESERVES = (1 << 20, 16)
_MAX_RESERVES = (1 << 30, 1 << 14)
_MAX_USE_PER_S = (8 << 30, 200_000)
_MIN_SAMPLE_INTERVAL_S, _MAX_SAMPLE_INTERVAL_S = 0.001, 0.1
# Nothing is freed for this long, so that supervisors with another /dev/shm, as in a container, sample the full disk.
_FULL_DURATION_S = 5 * _MAX_SAMPLE_INTERVAL_S
_UNLIMITED = 1 << 62

_SHARED_MEMORY = "/dev/shm"
_MARKER_PREFIX = "forerun-disk-full-"
_PROBE_NAME = "probe"
_MIN_PROBE_BYTES = 128 << 10
_MAX_PROBE_BYTES = 4 << 20  # A filesystem may refuse this much of a write at once, and leave that quota unused.
_MAX_PROBE_FRACTION = 1 / 256  # Of the free space, which the probes of all commands must not fill.


def measure_free_space(path: int | str | os.PathLike[str]) -> tuple[int, int]:
    """Return the free bytes and inodes. A filesystem that reports no total has no limit."""
    status = os.statvfs(path)
    return (
        status.f_bavail * status.f_frsize if status.f_blocks else _UNLIMITED,
        status.f_favail if status.f_files else _UNLIMITED,
    )


def _open_marker(parent: str, device: int) -> int:
    """Open the directory whose mtime a supervisor of any worker and user sets when it finds device full."""
    path = f"{parent}/{_MARKER_PREFIX}{device}"
    with suppress(FileExistsError):
        os.mkdir(path)
    fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    if os.fstat(fd).st_mode & 0o777 != 0o777:
        with suppress(PermissionError):  # Its creator is about to.
            os.chmod(fd, 0o1777)
    return fd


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
        self.free_space = free_bytes, free_inodes = measure_free_space(self._fd)
        return min(
            (free_bytes - self._reserves[0]) / _MAX_USE_PER_S[0], (free_inodes - self._reserves[1]) / _MAX_USE_PER_S[1]
        )


class DiskMonitor:
    """A disk stays full until something frees space. So check_space precedes whatever does, and sets is_full."""

    def __init__(self, execution_directory: str) -> None:
        data_directory = os.path.dirname(os.path.dirname(execution_directory))
        self._fd = os.open(data_directory, os.O_RDONLY)
        try:
            self._marker_fd = _open_marker(_SHARED_MEMORY, os.fstat(self._fd).st_dev)
        except OSError:
            self._marker_fd = _open_marker(data_directory, 0)
        self._directory_fd = os.open(execution_directory, os.O_PATH)
        self._may_have_quota = linux.may_have_quota(self._fd)
        self._memory_gauge: _SpaceGauge | None = None
        self.deleted_files = DeletedFiles(self._directory_fd)
        self.restart()

    def watch_shared_memory(self) -> None:
        """Also watch /dev/shm. If it is full, no other command is stopped."""
        self._memory_gauge = _SpaceGauge(os.open(_SHARED_MEMORY, os.O_PATH))

    def restart(self) -> None:
        """Forget everything before this moment."""
        self.is_full = False
        self.full_directory = ""  # On another filesystem than the disk. This and is_over_quota imply is_full.
        self.is_over_quota = False
        self.refused_bytes = 0
        self._is_marked = False
        self._marked_at_ns = os.stat(self._marker_fd).st_mtime_ns
        self._disk_gauge = _SpaceGauge(self._fd)
        self._probed_at = time.monotonic()
        self.check_space(skips_probe=True)

    def check_space(self, skips_probe: bool = False) -> bool:
        """Return is_full. The marker is read last, because another supervisor sets it before it frees space."""
        remaining_s = _MAX_SAMPLE_INTERVAL_S
        if not self._is_marked:  # Other commands rely on the marker even if this one has already failed.
            disk_remaining_s = self._disk_gauge.measure_remaining_s()
            if is_disk_full := disk_remaining_s < 0 or (not skips_probe and self._is_write_refused()):
                self.is_over_quota = disk_remaining_s >= 0
                with suppress(OSError):  # A copy-on-write filesystem may lack the space even for this.
                    os.utime(self._marker_fd)
                time.sleep(_FULL_DURATION_S)
            memory_remaining_s = self._memory_gauge.measure_remaining_s() if self._memory_gauge else _UNLIMITED
            if memory_remaining_s < 0:
                self.full_directory = _SHARED_MEMORY
            remaining_s = min(remaining_s, disk_remaining_s, memory_remaining_s)
            self._is_marked = is_disk_full or os.stat(self._marker_fd).st_mtime_ns != self._marked_at_ns
            self.is_full |= bool(self.full_directory) or self._is_marked
        self.next_sample_at = time.monotonic() + max(remaining_s, _MIN_SAMPLE_INTERVAL_S)
        if not (skips_probe or self.is_full):
            self.deleted_files.release_closed_files()
        return self.is_full

    def hold_file(self, path: str, follows_link: bool) -> None:
        """Call this before path loses its name, and when a file without one is created or closed. Raises OSError."""
        self.deleted_files.collect_closed_files(checks_all=False)
        self.deleted_files.add_file(path, follows_link)
        self.check_space(skips_probe=not self.deleted_files.needs_release)

    def check_truncation(self, path: str) -> None:
        """Call this before path may lose content, which no descriptor can keep allocated. Raises OSError."""
        self.deleted_files.collect_closed_files(checks_all=False)
        if self.deleted_files.needs_release or os.stat(path).st_blocks:
            self.check_space()

    def record_refusal(self, path: str, byte_count: int) -> None:
        """Call this when the file at path could not get byte_count bytes, which need not have used any space."""
        is_explained, self.is_full = self.check_space(), True
        self.refused_bytes = max(self.refused_bytes, byte_count)
        if self._memory_gauge and self._memory_gauge.contains_file(path):
            self.full_directory = _SHARED_MEMORY
        elif not is_explained:
            self.is_over_quota = byte_count <= self._disk_gauge.free_space[0]

    def sample_space(self) -> None:
        """Call this at next_sample_at, because other programs free space too. It releases the closed files."""
        self.deleted_files.collect_closed_files(checks_all=True)
        is_probe_due = time.monotonic() - self._probed_at >= _MAX_SAMPLE_INTERVAL_S
        self.check_space(skips_probe=not (is_probe_due or self.deleted_files.has_closed_files))

    def _is_write_refused(self) -> bool:
        """Allocate and delete a file, because statvfs shows neither most quotas nor exhausted Btrfs metadata."""
        if not self._may_have_quota:
            return False
        size = max(min(int(self._disk_gauge.free_space[0] * _MAX_PROBE_FRACTION), _MAX_PROBE_BYTES), _MIN_PROBE_BYTES)
        try:
            with open(os.open(_PROBE_NAME, os.O_CREAT | os.O_RDWR, 0o600, dir_fd=self._directory_fd), "wb") as file:
                if self.deleted_files.is_supported:
                    os.posix_fallocate(file.fileno(), 0, size)
                else:  # On most network filesystems, the C library would make a request for each block.
                    file.write(bytes(size))
        except OSError as error:
            return error.errno in SPACE_ERRORS
        finally:
            with suppress(OSError):
                os.unlink(_PROBE_NAME, dir_fd=self._directory_fd)
            self._probed_at = time.monotonic()
        return False
