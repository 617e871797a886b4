"""Keeps a search of PATH from passing over a program that the host has in a directory outside the sandbox.

The sandbox shows that directory with an unreadable *stub* for each program, and a command that executes one fails.
See journal/search-path-stubs.md. Everything blocks.
"""

import os
import stat
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from forerun.job.format.paths import is_reserved_mount, normalize_mount
from forerun.messages.worker import ErrorKind
from forerun.sandbox.root import Root, is_inside
from forerun.trees.manifest import Entry, Part, encode_entries
from forerun.worker.request import ExecutionError
from forerun.worker.trees.cache import PartCopy, TreeCache
from forerun.worker.trees.calls import report_progress

_TREE_NAME = "PATH"  # In the cache. No mount has a relative path.


class Stubs:
    """resolve_path follows the links of root. Raises OSError."""

    def __init__(self, search_path: str, root: Root, resolve_path: Callable[[str], str], cache: TreeCache) -> None:
        self._resolve_path = resolve_path
        self._visible_paths = [destination for _, destination in root.binds]
        self._directories: dict[str, str] = {}  # As in PATH, by destination.
        copies: dict[str, PartCopy] = {}
        for directory in (normalize_mount(each) for each in search_path.split(":") if each.startswith("/")):
            with suppress(ValueError):  # A loop of links hides no program.
                destination = resolve_path(directory)
                is_hidden = not (is_reserved_mount(destination) or is_inside(destination, *self._visible_paths))
                if is_hidden and (names := _list_programs(directory)):
                    self._directories[destination], copies[destination] = directory, _open_stubs(names, cache)
        self.copies = list(copies.values())
        binds = tuple((os.fsdecode(copies[destination].root), destination) for destination in sorted(copies))
        self.root = root._replace(binds=binds + root.binds)

    def check_program(self, path: str) -> None:
        """Raise ExecutionError if the program that a command has executed under path is a stub."""
        with suppress(ValueError):
            path = self._resolve_path(path) if self._directories else path
        if (directory := self._directories.get(os.path.dirname(path))) and not is_inside(path, *self._visible_paths):
            raise ExecutionError(
                ErrorKind.TASK_FAILED,
                f"the command needs {path!r}, but the directory {directory!r} of PATH is not in the sandbox; add "
                f"{directory!r}, or the directory of its installation, to `mounts`, or remove it from PATH",
                is_inconclusive=True,
            )


def _list_programs(directory: str) -> list[bytes]:
    names = []
    with suppress(OSError), os.scandir(os.fsencode(directory)) as entries:
        for entry in entries:
            report_progress()
            names += [entry.name] if os.path.isfile(entry) and os.access(entry, os.X_OK) else []
    return sorted(names)


def _open_stubs(names: list[bytes], cache: TreeCache) -> PartCopy:
    entries = [Entry(b"/" + name, stat.S_IFREG | 0o111, 0, 0, b"") for name in names]
    listing = cache.save_object(encode_entries([Entry(b"", stat.S_IFDIR | 0o755, 0, 0, b""), *entries]))
    part = Part(b"", b"", listing, 4096 * len(names), 0, False)
    if not (copy := cache.find_copy(_TREE_NAME, part)):
        cache.create_copy(_TREE_NAME, part, partial(_create_stubs, names))
    if not (copy := copy or cache.find_copy(_TREE_NAME, part)):
        raise OSError("the stubs for PATH were deleted from the cache")
    return copy


def _create_stubs(names: list[bytes], root: bytes) -> int:
    os.mkdir(root)
    for name in names:
        with open(root + b"/" + name, "xb") as file:
            file.write(b"#!/bin/sh\n")
            os.fchmod(file.fileno(), 0o111)
        os.utime(root + b"/" + name, (0, 0))
    os.utime(root, (0, 0))
    return len(names) + 1
