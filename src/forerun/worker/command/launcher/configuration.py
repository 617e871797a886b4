"""The /etc of the sandboxes: a copy of the host's world-readable configuration.

A command has the worker's user id on the host, so under a root worker file modes hide nothing. Unlike masks over the
secrets of a mounted /etc, a copy also excludes a secret that is created or replaced while a command runs.
"""

import os
import stat
import time
from collections.abc import Iterator
from contextlib import suppress

from forerun.worker.command.launcher import linux
from forerun.worker.command.launcher.protocol import GENERATED_CONFIGURATION
from forerun.worker.command.launcher.trees import write_file

_SCAN_INTERVAL_S = 2
_MAX_COPIED_BYTES = 1 << 20  # The copy is in memory, so a larger file is mounted.

# These differ between hosts, and so would the outputs that depend on them.
_HOST_SPECIFIC_NAMES = (
    *("machine-id", "hostid", "mailname", "localtime", "timezone", "resolv.conf", "ld.so.preload"),
    *("passwd-", "group-", "subuid", "subgid", "subuid-", "subgid-", "selinux", "udev"),
    *("adjtime", "machine-info", "network", "NetworkManager", "sysconfig", "iscsi", "nvme", "lvm", "mdadm", "crypttab"),
)
# These serve only services and network clients, and often hold credentials although they are world-readable.
_CREDENTIAL_NAMES = (
    *("environment", "fstab", "systemd", "ssh", "netplan", "cloud", "docker", "kubernetes"),
    *("apt", "yum.repos.d", "pip.conf", "npmrc", "wgetrc"),
)


class ConfigurationCopy:
    """Keeps a tmpfs at destination equal to the public part of source."""

    def __init__(self, source: str, destination: str, private_paths: list[str]) -> None:
        self._source = source
        self._destination = destination
        self._private_paths = private_paths
        self._change_times: dict[str, int] | None = None
        self._next_scan_at = 0.0

    def expire_copy(self) -> None:
        self._next_scan_at = 0.0

    def refresh_copy(self) -> None:
        """Replace the tmpfs if source has changed. The running commands keep the old one."""
        if time.monotonic() < self._next_scan_at:
            return
        entries = scan_configuration(self._source, self._private_paths)
        change_times = {path: status.st_ctime_ns for path, status in entries.items()}
        if change_times != self._change_times:
            if self._change_times is not None:
                linux.detach_tree(self._destination)
            linux.mount_filesystem("tmpfs", self._destination, "mode=755")
            for path, status in entries.items():
                with suppress(FileNotFoundError, PermissionError):
                    _copy_entry(path, status, self._destination + path.removeprefix(self._source))
            for name, content in GENERATED_CONFIGURATION.items():
                write_file(f"{self._destination}/{name}", content.encode())
            self._change_times = change_times
        self._next_scan_at = time.monotonic() + _SCAN_INTERVAL_S


def scan_configuration(source: str, private_paths: list[str]) -> dict[str, os.stat_result]:
    """Return the public entries, parents first. Other filesystems, such as a container's secrets, are skipped."""
    excluded_names = (*GENERATED_CONFIGURATION, *_HOST_SPECIFIC_NAMES, *_CREDENTIAL_NAMES)
    excluded_paths = {*private_paths, *(f"{source}/{name}" for name in excluded_names)}
    device = os.stat(source).st_dev

    def scan_directory(directory: str) -> Iterator[tuple[str, os.stat_result]]:
        for name in os.listdir(directory):
            if (path := f"{directory}/{name}") in excluded_paths:
                continue
            with suppress(FileNotFoundError, PermissionError):
                status = os.lstat(path)
                mode = status.st_mode
                if stat.S_ISLNK(mode) or (stat.S_ISREG(mode) and mode & stat.S_IROTH):
                    yield path, status
                elif stat.S_ISDIR(mode) and mode & stat.S_IROTH and mode & stat.S_IXOTH and status.st_dev == device:
                    yield path, status
                    yield from scan_directory(path)

    return dict(scan_directory(source))


def _copy_entry(source: str, status: os.stat_result, destination: str) -> None:
    if stat.S_ISDIR(status.st_mode):
        os.mkdir(destination)
    elif stat.S_ISLNK(status.st_mode):
        os.symlink(os.readlink(source), destination)
    elif status.st_size > _MAX_COPIED_BYTES:
        os.mknod(destination)
        linux.bind_tree(source, destination)
    else:
        write_file(destination, source)
        os.chmod(destination, status.st_mode & 0o755)
        os.utime(destination, ns=(status.st_mtime_ns, status.st_mtime_ns))
