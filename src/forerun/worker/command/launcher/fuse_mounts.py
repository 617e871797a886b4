"""Tells which paths the supervisor can look up without entering a FUSE filesystem that its command serves.

Such a lookup would deadlock, because the server's own calls wait for the supervisor.
"""

import os
import re

from forerun.images.paths import read_link, resolve_links
from forerun.worker.command.launcher import linux, seccomp
from forerun.worker.command.launcher.remapped_paths import read_mounts

_FUSE_DEVICE = re.compile(r"^\S+ \S+ (\S+) .* - fuse", re.MULTILINE)
_MOVE_MOUNT = 429


class FuseMounts:
    """Create it before the command's first FUSE mount."""

    def __init__(self) -> None:
        self._known_devices = _read_fuse_devices()
        self._mount_points = {"/proc"}  # Without a trailing slash. A link in /proc may lead into any mount namespace.

    def record_call(self, pid: int, number: int, registers: list[int]) -> None:
        """Call this before each call proceeds. The mount table alone could change between a test and its lookup."""
        if new_devices := (devices := _read_fuse_devices()) - self._known_devices:  # Another process may mount them.
            self._mount_points.update(point for device, _, point in read_mounts(os.getpid()) if device in new_devices)
        self._known_devices = devices
        if number == _MOVE_MOUNT:
            self._add_mount_point(linux.read_absolute_path(pid, registers[linux.RDX], registers[linux.R10]))
        elif number == seccomp.MOUNT and registers[linux.RDX] and "fuse" in linux.read_path(pid, registers[linux.RDX]):
            self._add_mount_point(linux.read_absolute_path(pid, None, registers[linux.RSI]))

    def resolve_path(self, path: str) -> str | None:
        """Return the real path of the absolute path, or None if its lookup may enter such a filesystem."""
        try:
            return resolve_links(path, self._read_link)
        except ValueError:
            return None

    def _add_mount_point(self, path: str) -> None:
        """A path that cannot be resolved counts as the root directory."""
        self._mount_points.add((self.resolve_path(path) or (path if path in self._mount_points else "")).rstrip("/"))

    def _read_link(self, path: str) -> str | None:
        if path in self._mount_points or "" in self._mount_points:
            raise ValueError(f"{path!r} may be in a FUSE mount of the command")
        return read_link(path)


def _read_fuse_devices() -> set[str]:
    return set(_FUSE_DEVICE.findall(linux.read_process_file(os.getpid(), "mountinfo")))
