"""Assembles a sandbox's root directory from an unpacked image. All functions block."""

import os
from collections.abc import Iterator

from forerun.job.format.paths import iterate_ancestors
from forerun.worker.command.launcher.protocol import Mount

_PROVIDED_PATHS = ("/proc", "/dev")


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
