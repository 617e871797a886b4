"""The read-only files that a command sees beside its own."""

import os
import stat
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from forerun.job.format.paths import iterate_ancestors
from forerun.sandbox.protocol import TEMPORARY_DIRECTORIES, Entry, Launch, Mount, StubLink


class Root(NamedTuple):
    """With an image, these are added to it. Nothing else of the host is visible."""

    # (Directory or file of the host, absolute destination), outer ones first. A destination may lead through symbolic
    # links of the image, of links or of an earlier bind.
    binds: tuple[Mount, ...] = ()
    links: tuple[tuple[str, str], ...] = ()  # (Absolute path, target), such as ("/bin", "usr/bin").
    inodes: tuple[tuple[str, int], ...] = ()  # (Source of a bind, its st_ino), where a rename could replace the source.
    # A supervisor mounts this many of the first binds once, for all roots in which they and system_key are equal. So
    # system_key must change whenever one of their sources or mount points may have been replaced.
    system_bind_count: int = 0
    system_key: tuple[int, ...] = ()
    stub_links: tuple[StubLink, ...] = ()


@lru_cache(maxsize=64)
def list_root_entries(root: Root) -> tuple[Entry, ...]:
    """Return the root directory of a command without an image. Its mount points stay for the next execution."""
    covered_paths = [path for path, _ in root.links]
    directories = ["/proc", "/dev", "/sys", *(f"/{name}" for name in TEMPORARY_DIRECTORIES)]
    directories += map(os.path.dirname, covered_paths)
    for _, destination in root.binds:
        if not is_inside(destination, *covered_paths):
            covered_paths.append(destination)
            directories.append(destination)
    return *list_directory_entries(directories), *((path[1:], stat.S_IFLNK, link, None) for path, link in root.links)


@lru_cache(maxsize=8)
def list_outer_destinations(mounts: tuple[Mount, ...]) -> list[str]:
    destinations: list[str] = []
    for _, destination in mounts:
        if not is_inside(destination, *destinations):
            destinations.append(destination)
    return destinations


def list_mount_points(launch: Launch) -> list[str]:
    """Return the paths of launch.entries that the system's mounts cover. With an image, none is known."""
    return ["/proc", "/dev", "/sys", *list_outer_destinations(launch.system_mounts)] if launch.system_mounts else []


def list_directory_entries(paths: Iterable[str]) -> list[Entry]:
    """Return the entries that create the absolute paths of a sandbox as directories."""
    names = {name for path in paths if path != "/" for name in iterate_ancestors(f"{path[1:]}/")}
    return [(name, stat.S_IFDIR | 0o755, b"", None) for name in sorted(names)]


def is_inside(path: str, *directories: str) -> bool:
    return f"{path}/".startswith(tuple(f"{directory}/" for directory in directories))
