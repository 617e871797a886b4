"""Resolves paths as a process with another root directory would."""

import os
from collections.abc import Callable

MAX_LINK_COUNT = 40  # As in Linux.


def resolve_path(root: str, path: str) -> str:
    """Like os.path.realpath in a process whose root directory is root. The host must not follow an image's links."""
    return resolve_links(path, lambda each: read_link(root + each))


def resolve_links(path: str, get_target: Callable[[str], str | None]) -> str:
    """get_target takes a path whose parent is resolved, and returns its target if it is a symbolic link."""
    resolved, pending = "", path.split("/")[::-1]
    link_count = 0
    while pending:
        name = pending.pop()
        if name == "..":
            resolved = resolved.rpartition("/")[0]
        elif name in ("", "."):
            continue
        elif (target := get_target(f"{resolved}/{name}")) is None:
            resolved += f"/{name}"
        elif (link_count := link_count + 1) > MAX_LINK_COUNT:
            raise ValueError(f"the symbolic links of {path!r} form a loop")
        else:
            resolved = "" if target.startswith("/") else resolved
            pending += target.split("/")[::-1]
    return resolved or "/"


def read_link(path: str) -> str | None:
    try:
        return os.readlink(path)
    except OSError:
        return None
