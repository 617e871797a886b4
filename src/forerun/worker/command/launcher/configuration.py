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
from forerun.worker.command.launcher.protocol import SANDBOX_HOST_NAME, SANDBOX_USER_ID, SANDBOX_USER_NAME, SHELL

_SCAN_INTERVAL_S = 2
_MAX_COPIED_BYTES = 1 << 20  # The copy is in memory, so a larger file is mounted.

_ACCOUNTS = {SANDBOX_USER_NAME: SANDBOX_USER_ID, "root": 0, "nobody": 65534}
_GENERATED_FILES = {
    "passwd": "".join(f"{name}:x:{number}:{number}::/tmp:{SHELL}\n" for name, number in _ACCOUNTS.items()),
    "group": "".join(f"{name}:x:{number}:\n" for name, number in _ACCOUNTS.items()),
    "hosts": f"127.0.0.1 localhost {SANDBOX_HOST_NAME}\n",
    "hostname": f"{SANDBOX_HOST_NAME}\n",
    "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
}
# These differ between hosts, and so would the outputs that depend on them.
_HOST_SPECIFIC_NAMES = (
    *("machine-id", "hostid", "mailname", "localtime", "timezone", "resolv.conf", "ld.so.preload"),
    *("passwd-", "group-", "subuid", "subgid", "subuid-", "subgid-", "selinux", "udev"),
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
        excluded_names = (*_GENERATED_FILES, *_HOST_SPECIFIC_NAMES, *_CREDENTIAL_NAMES)
        self._excluded_paths = {*private_paths, *(f"{source}/{name}" for name in excluded_names)}
        self._change_times: dict[str, int] | None = None
        self._next_scan_at = 0.0

    def refresh_copy(self) -> None:
        """Replace the tmpfs if source has changed. The running commands keep the old one."""
        if time.monotonic() < self._next_scan_at:
            return
        entries = dict(self._scan_directory(self._source, os.stat(self._source).st_dev))
        change_times = {path: status.st_ctime_ns for path, status in entries.items()}
        if change_times != self._change_times:
            if self._change_times is not None:
                linux.detach_tree(self._destination)
            linux.mount_filesystem("tmpfs", self._destination, "mode=755")
            for path, status in entries.items():
                with suppress(FileNotFoundError, PermissionError):
                    _copy_entry(path, status, self._destination + path.removeprefix(self._source))
            for name, content in _GENERATED_FILES.items():
                with open(f"{self._destination}/{name}", "xb") as file:
                    file.write(content.encode())
            self._change_times = change_times
        self._next_scan_at = time.monotonic() + _SCAN_INTERVAL_S

    def _scan_directory(self, directory: str, device: int) -> Iterator[tuple[str, os.stat_result]]:
        """Yield the public entries, parents first. Other filesystems, such as a container's secrets, are skipped."""
        for name in os.listdir(directory):
            if (path := f"{directory}/{name}") in self._excluded_paths:
                continue
            with suppress(FileNotFoundError, PermissionError):
                status = os.lstat(path)
                mode = status.st_mode
                if stat.S_ISLNK(mode) or (stat.S_ISREG(mode) and mode & stat.S_IROTH):
                    yield path, status
                elif stat.S_ISDIR(mode) and mode & stat.S_IROTH and mode & stat.S_IXOTH and status.st_dev == device:
                    yield path, status
                    yield from self._scan_directory(path, device)


def _copy_entry(source: str, status: os.stat_result, destination: str) -> None:
    if stat.S_ISDIR(status.st_mode):
        os.mkdir(destination)
    elif stat.S_ISLNK(status.st_mode):
        os.symlink(os.readlink(source), destination)
    elif status.st_size > _MAX_COPIED_BYTES:
        os.mknod(destination)
        linux.bind_tree(source, destination)
    else:
        with open(source, "rb", buffering=0) as original, open(destination, "xb") as copy:
            copy.write(original.readall())
        os.chmod(destination, status.st_mode & 0o755)
        os.utime(destination, ns=(status.st_mtime_ns, status.st_mtime_ns))
