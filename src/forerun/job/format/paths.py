"""Rules for the paths of a job: task ids, outputs, the names of external files, and mounts."""

import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from forerun.job.format.limits import MAX_PATH_BYTES, MAX_SEGMENT_BYTES

INPUTS_DIRECTORY = "inputs"
STAGING_DIRECTORY_NAME = ".forerun-staging"  # In an output directory.


def is_reserved_mount(path: str | Path) -> bool:
    """Return whether a mount at the normalized path would cover, or lie in, a directory of the sandbox itself."""
    return str(path) in ("/", "/tmp") or f"{path}/".startswith(("/forerun/", "/proc/", "/dev/"))


def normalize_mount(path: str) -> str:
    return "/" + os.path.normpath(path).lstrip("/")


def find_path_violation(path: str) -> str | None:
    """Return why path is not a safe relative path, or None if it is one."""
    encoded = path.encode()
    if not encoded:
        return "is empty"
    if len(encoded) > MAX_PATH_BYTES:
        return f"has {len(encoded):,} bytes; the limit is {MAX_PATH_BYTES:,}"
    if "\0" in path:
        return "contains a NUL character"
    if path[0] == "/":
        return "must be a relative path"
    for segment in encoded.split(b"/"):
        if segment in (b"", b".", b".."):
            return "has an empty, '.' or '..' segment"
        if len(segment) > MAX_SEGMENT_BYTES:
            return f"has a segment of {len(segment):,} bytes; the limit is {MAX_SEGMENT_BYTES}"
    return None


def normalize_output(path: str) -> str:
    """Drop the slash that may follow the name of an output directory."""
    return path.removesuffix("/") or path


def iterate_ancestors(path: str) -> Iterator[str]:
    """Yield the directories that contain path, innermost first."""
    while path := path.rpartition("/")[0]:
        yield path


def find_overlap(paths: Iterable[str]) -> tuple[str, str] | None:
    """Return two of paths such that the first equals or contains the second, or None if there are none."""
    seen: dict[str, None] = {}
    for path in paths:
        if path in seen:
            return path, path
        seen[path] = None
    for path in seen:
        if "/" in path:
            for ancestor in iterate_ancestors(path):
                if ancestor in seen:
                    return ancestor, path
    return None
