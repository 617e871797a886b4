"""Assembles a sandbox's root directory from an unpacked image. All functions block."""

import os
from collections.abc import Iterator
from typing import NamedTuple

from forerun.job.format.paths import iterate_ancestors
from forerun.worker.command.launcher.protocol import Mount
from forerun.worker.command.task_files import MAX_LINK_COUNT

_PROVIDED_PATHS = ("/proc", "/dev")


class Image(NamedTuple):
    root: str
    shell: str  # As the command sees it.
    environment: dict[str, str]


def resolve_path(root: str, path: str) -> str:
    """Like os.path.realpath in a process whose root directory is root. The host must not follow an image's links."""
    resolved, pending = "", path.split("/")[::-1]
    link_count = 0
    while pending:
        name = pending.pop()
        if name == "..":
            resolved = resolved.rpartition("/")[0]
        elif name in ("", "."):
            continue
        elif not os.path.islink(f"{root}{resolved}/{name}"):
            resolved += f"/{name}"
        elif (link_count := link_count + 1) > MAX_LINK_COUNT:
            raise ValueError(f"the symbolic links of {path!r} form a loop")
        else:
            target = os.readlink(f"{root}{resolved}/{name}")
            resolved = "" if target.startswith("/") else resolved
            pending += target.split("/")[::-1]
    return resolved or "/"


def list_image_mounts(root: str, destinations: list[str]) -> list[Mount]:
    """Return the mounts that show the image at root, apart from the resolved paths in destinations.

    A read-only mount admits no new mount point, so each ancestor of a destination is rebuilt from its entries.
    """
    covered_paths = {*destinations, *_PROVIDED_PATHS}
    ancestors = {ancestor for path in destinations for ancestor in iterate_ancestors(path)}

    def list_entries(directory: str) -> Iterator[Mount]:
        for entry in sorted(os.scandir(root + directory), key=lambda entry: entry.name):
            if (path := f"{directory}/{entry.name}") in covered_paths:
                continue
            if entry.is_symlink():
                yield "symlink", os.readlink(entry), path
            elif path not in ancestors:
                yield "read-only", entry.path, path
            elif entry.is_dir():
                yield from list_entries(path)

    return list(list_entries(""))
