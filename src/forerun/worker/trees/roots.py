"""Finds the directories of this host that make up a tree, and what it must leave out of them. All functions block."""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from forerun.images.paths import read_link
from forerun.job.format.paths import is_reserved_mount, normalize_mount
from forerun.trees.manifest import is_below
from forerun.trees.versions import SYSTEM
from forerun.worker.trees.filesystems import (
    IMAGE_FILESYSTEMS,
    LOCAL_FILESYSTEMS,
    Filesystem,
    list_aliases,
    list_filesystems,
    read_filesystems,
)
from forerun.worker.trees.walk import TreeRoot

PROGRAM_ROOTS = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64")
GENERATED_ROOTS = ("/var/lib/dpkg", "/var/lib/texmf", "/var/lib/ghostscript")  # Packages write these when installed.
CACHE_ROOTS = ("/var/lib/rpm", "/var/cache/fontconfig")
CONFIGURATION_DIRECTORY = "/etc"  # The source of the tree's /etc.

# These differ between hosts, and so would the outputs that depend on them. A sandbox has its own of the first five.
_HOST_SPECIFIC_NAMES = (
    *("passwd", "group", "hosts", "hostname", "nsswitch.conf"),
    *("machine-id", "hostid", "mailname", "localtime", "timezone", "resolv.conf", "ld.so.preload"),
    *("passwd-", "group-", "subuid", "subgid", "subuid-", "subgid-", "selinux", "udev"),
    *("adjtime", "machine-info", "network", "NetworkManager", "sysconfig", "iscsi", "nvme", "lvm", "mdadm", "crypttab"),
)
# These serve only services and network clients, and often hold credentials although they are world-readable.
_CREDENTIAL_NAMES = (
    *("environment", "fstab", "systemd", "ssh", "netplan", "cloud", "docker", "kubernetes"),
    *("apt", "yum.repos.d", "pip.conf", "npmrc", "wgetrc"),
)


class RefusedMountError(Exception):
    def __init__(self, name: str, reason: str) -> None:
        super().__init__(f"cannot mount {name!r}: {reason}")


class TreeLocation(NamedTuple):
    """Workers with equal locations, and equal users, find the same tree."""

    roots: tuple[TreeRoot, ...]
    links: tuple[tuple[str, str], ...]  # As in Manifest.
    excluded_paths: tuple[bytes, ...]  # They need not exist.
    filesystems: tuple[Filesystem, ...]

    @property
    def is_local(self) -> bool:
        return all(each.type in LOCAL_FILESYSTEMS | IMAGE_FILESYSTEMS for each in self.filesystems)

    @property
    def has_image(self) -> bool:
        return any(each.type in IMAGE_FILESYSTEMS for each in self.filesystems)

    def list_locations(self) -> tuple[tuple[bytes, bytes], ...]:
        """Return TreeId.locations."""
        return tuple(
            (root.path + each.point.removeprefix(root.source), b"%s:%s" % (each.device, each.source))
            for root in self.roots
            for each in self.filesystems
            if is_below(each.point, root.source)
        )


def is_device_mount(name: str) -> bool:
    """Return whether the mount shows the host's hardware. Its tree is empty, and each worker binds its own."""
    return is_below(os.fsencode(normalize_mount(name)), b"/sys")


def locate_tree(name: str, private_paths: Iterable[Path]) -> TreeLocation:
    """Raises RefusedMountError."""
    filesystems = read_filesystems()
    excluded_paths = {
        alias for path in private_paths for each in _resolve_path(path) for alias in list_aliases(each, filesystems)
    }
    links: list[tuple[str, str]] = []
    if name == SYSTEM:
        links = [(path, link) for path in PROGRAM_ROOTS if path.count("/") == 1 and (link := read_link(path))]
        roots = _list_system_roots([path for path in PROGRAM_ROOTS if path not in dict(links)])
        names = (*_HOST_SPECIFIC_NAMES, *_CREDENTIAL_NAMES)
        excluded_paths.update(
            b"%s/%s" % (root.source, each.encode()) for root in roots if root.is_public for each in names
        )
    else:
        roots = [] if is_device_mount(name) else [_find_mount_root(name, excluded_paths)]
    inner_paths = sorted(path for path in excluded_paths if any(is_below(path, root.source) for root in roots))
    inner_filesystems = [
        each
        for root in roots
        for each in list_filesystems(root.source, filesystems)[: 1 if root.is_public else None]
        if not any(is_below(each.point, path) for path in inner_paths)
    ]
    return TreeLocation(tuple(roots), tuple(links), tuple(inner_paths), tuple(inner_filesystems))


def _list_system_roots(program_roots: list[str]) -> list[TreeRoot]:
    sources = {path: path for path in (*program_roots, *GENERATED_ROOTS, *CACHE_ROOTS)}
    sources["/etc"] = CONFIGURATION_DIRECTORY
    return [
        TreeRoot(os.fsencode(path), _get_real_path(source), is_cache=path in CACHE_ROOTS, is_public=path == "/etc")
        for path, source in sorted(sources.items())
        if os.path.isdir(source)
    ]


def _find_mount_root(name: str, private_paths: Iterable[bytes]) -> TreeRoot:
    source = _get_real_path(path := normalize_mount(name))
    if is_reserved_mount(path) or is_reserved_mount(os.fsdecode(source)):
        raise RefusedMountError(name, "the sandbox has its own /, /tmp, /dev, /proc and /forerun")
    for private_path in sorted(private_paths):
        if is_below(source, private_path):
            raise RefusedMountError(name, f"{os.fsdecode(private_path)!r} holds the cluster's keys or data")
    return TreeRoot(b"", source, is_strict=True)


def _resolve_path(path: Path) -> tuple[bytes, bytes]:
    """Return where the entry at path is, which a renewal may replace, and what it leads to."""
    return os.path.join(_get_real_path(path.parent), os.fsencode(path.name)), _get_real_path(path)


def _get_real_path(path: str | Path) -> bytes:
    return os.fsencode(os.path.realpath(path))
