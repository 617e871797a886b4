"""The /etc of the sandboxes: a copy of the host's world-readable configuration.

A command has the worker's user id on the host, so under a root worker file modes hide nothing. Unlike masks over the
secrets of a mounted /etc, a copy also excludes a secret that is created or replaced while a command runs.
"""

import os
import stat
from collections.abc import Callable, Iterator
from contextlib import suppress

from forerun.sandbox.protocol import GENERATED_CONFIGURATION
from forerun.sandbox.trees import write_file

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
EXCLUDED_NAMES = (*GENERATED_CONFIGURATION, *_HOST_SPECIFIC_NAMES, *_CREDENTIAL_NAMES)


def copy_configuration(source: str, destination: str, private_paths: list[str]) -> Callable[[], bool]:
    """Fill the directory destination with the public part of source. Returns a test of whether that has changed."""

    def get_change_times(entries: dict[str, os.stat_result]) -> dict[str, int]:
        return {path: status.st_ctime_ns for path, status in entries.items()}

    entries = scan_configuration(source, private_paths)
    for path, status in entries.items():
        with suppress(FileNotFoundError, PermissionError):
            _copy_entry(path, status, destination + path.removeprefix(source))
    for name, content in GENERATED_CONFIGURATION.items():
        write_file(f"{destination}/{name}", content.encode())
    change_times = get_change_times(entries)
    return lambda: get_change_times(scan_configuration(source, private_paths)) != change_times


def scan_configuration(source: str, private_paths: list[str]) -> dict[str, os.stat_result]:
    """Return the public entries, parents first. Other filesystems, such as a container's secrets, are skipped."""
    excluded_paths = {*private_paths, *(f"{source}/{name}" for name in EXCLUDED_NAMES)}
    device = os.stat(source).st_dev

    def scan_directory(directory: str) -> Iterator[tuple[str, os.stat_result]]:
        for name in os.listdir(directory):
            if (path := f"{directory}/{name}") in excluded_paths:
                continue
            with suppress(FileNotFoundError, PermissionError):
                if is_public(status := os.lstat(path), device):
                    yield path, status
                    yield from scan_directory(path) if stat.S_ISDIR(status.st_mode) else ()

    return dict(scan_directory(source))


def is_public(status: os.stat_result, device: int) -> bool:
    """Return whether the copy has the entry, if it has its parent. device is that of the configuration directory."""
    if stat.S_ISDIR(mode := status.st_mode):
        return bool(mode & stat.S_IROTH and mode & stat.S_IXOTH and status.st_dev == device)
    return stat.S_ISLNK(mode) or bool(stat.S_ISREG(mode) and mode & stat.S_IROTH)


def _copy_entry(source: str, status: os.stat_result, destination: str) -> None:
    if stat.S_ISDIR(status.st_mode):
        os.mkdir(destination)
    elif stat.S_ISLNK(status.st_mode):
        os.symlink(os.readlink(source), destination)
    else:
        write_file(destination, source)
        os.chmod(destination, status.st_mode & 0o755)
        os.utime(destination, ns=(status.st_mtime_ns, status.st_mtime_ns))
