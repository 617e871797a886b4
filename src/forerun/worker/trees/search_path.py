"""Keeps a search from passing over a program, a library or a module that a host has outside the sandbox.

The sandbox shows that directory with a *stub* for each file, and a command that uses one fails. The stub of a program
cannot be read. Any other is a link that leads through one of Launch.stub_links. See journal/search-path-stubs.md.
"""

import os
import re
import stat
from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path

from forerun.job.format.paths import is_reserved_mount
from forerun.job.format.spec import CommandSpec
from forerun.messages.worker import ErrorKind
from forerun.sandbox.protocol import DEFAULT_SEARCH_PATH, TEMPORARY_DIRECTORIES, SearchDirectory, StubLink
from forerun.sandbox.root import Root, is_inside
from forerun.sandbox.search_paths import LOADER_CACHE, PROGRAM_VARIABLE, SEARCH_VARIABLES, list_declared_directories
from forerun.trees.manifest import ENTRY_BYTES, Entry, Part, encode_entries, get_parent
from forerun.worker.request import ExecutionError, ExecutionRequest
from forerun.worker.trees.cache import PartCopy, TreeCache
from forerun.worker.trees.calls import report_progress
from forerun.worker.trees.content import write_file
from forerun.worker.trees.layout import RootView
from forerun.worker.trees.search_listings import FILE_LISTING, Listing

_TREE_NAME = "PATH"  # In the cache. No mount has a relative path.
# That filesystem is private, and keeps access times. `ls -l` would set those of links at its top level.
_STUB_LINK_PREFIX = "/dev/shm/.forerun-stubs/"
_PROGRAM_CONTENT = b"#!/bin/sh\n"
_DIRECTORY_MODE, _PROGRAM_MODE, _LINK_MODE = stat.S_IFDIR | 0o755, stat.S_IFREG | 0o111, stat.S_IFLNK | 0o777
# A search of these lists the directory itself. There, a file that it cannot find is no link, which `find` would skip.
_LISTING_VARIABLES = ("PYTHONPATH", "CLASSPATH")
_MODULE_SUFFIXES = (b".py", b".pyc", b".so", b".jar", b".class")
_find_library_directories = re.compile(r"\0(/[^\0]*)/[^/\0]*\.so[^/\0]*(?=\0)").findall  # In the loader's cache.


def list_initial_directories(request: ExecutionRequest) -> tuple[set[SearchDirectory], set[SearchDirectory]]:
    """Return those that are known before a command starts, and the temporary ones among them, which it may create."""
    assert isinstance(request.spec, CommandSpec)
    environment = {PROGRAM_VARIABLE: DEFAULT_SEARCH_PATH} | request.settings.environment
    others, temporary = (list_declared_directories(environment, request.spec.command, each) for each in (False, True))
    return {(LOADER_CACHE, LOADER_CACHE), *others, *temporary}, temporary


def list_hidden_directories(view: RootView, root: Root, directory: SearchDirectory) -> list[SearchDirectory]:
    """Return what a search of directory would read outside the sandbox: itself, or where its links lead. Blocks."""

    def is_hidden(path: str) -> bool:
        return not (_is_own_directory(path) or f"{path}/".startswith(visible_prefixes))

    (variable, path), targets = directory, set[str]()
    visible_prefixes = tuple(f"{destination}/" for _, destination in root.binds)
    with suppress(ValueError, OSError):  # A loop of links hides nothing.
        if is_hidden(destination := view.resolve_path(path)):
            return [] if variable == LOADER_CACHE else [directory]
        if variable == LOADER_CACHE and (host_path := view.find_host_path(destination)):
            directories = set(_find_library_directories(os.fsdecode(Path(host_path).read_bytes())))
            targets = {f"{view.resolve_path(each)}/" for each in directories}
        host_path = view.find_host_path(destination) if variable == PROGRAM_VARIABLE else None
        for entry in list(os.scandir(host_path)) if host_path else ():
            with suppress(ValueError):
                if entry.is_symlink() and "/" in os.readlink(entry):  # A sibling is checked itself.
                    targets.add(view.resolve_path(f"{destination}/{entry.name}"))
    parents = {os.path.dirname(target) for target in targets if is_hidden(target)}
    return [(variable, each) for each in sorted(parents) if is_hidden(each)]


def _is_own_directory(path: str) -> bool:
    """Return whether stubs at path would cover a directory of the sandbox itself."""
    return is_reserved_mount(path) or any(is_inside(f"/{name}", path) for name in TEMPORARY_DIRECTORIES)


class Stubs:
    """listings are those of hidden directories. resolve_path follows the links of root. Blocks, and raises OSError."""

    def __init__(
        self,
        listings: Mapping[SearchDirectory, Listing],
        root: Root,
        resolve_path: Callable[[str], str],
        cache: TreeCache,
    ) -> None:
        self._resolve_path = resolve_path
        self._visible_paths = [destination for _, destination in root.binds]
        self._directories: dict[str, SearchDirectory] = {}  # By destination.
        self._linked_directories: dict[str, SearchDirectory] = {}  # By each path of ProcessResult.followed_links.
        links: dict[str, StubLink] = {}  # By destination.
        entries = defaultdict[str, dict[bytes, Entry]](lambda: {b"": Entry(b"", _DIRECTORY_MODE, 0, 0, b"")})
        for directory in sorted(listings, key=lambda each: (each[0] == PROGRAM_VARIABLE, each)):
            destination, link, listing = resolve_path(directory[1]), "", listings[directory]
            is_listed = directory[0] in _LISTING_VARIABLES and listing != FILE_LISTING
            if listing == FILE_LISTING:
                destination, name = os.path.split(destination)
                listing = frozenset([os.fsencode(name)])
            if _is_own_directory(destination):
                continue
            if directory[0] == PROGRAM_VARIABLE:
                self._directories[destination] = directory
                links.setdefault(destination, ("", destination, False))
            else:
                link = _STUB_LINK_PREFIX + sha256(os.fsencode(destination)).hexdigest()[:16]
                self._linked_directories.setdefault(link, directory)
                links[destination] = link, destination, is_listed or (destination in links and links[destination][2])
            self._linked_directories.setdefault(destination, directory)
            if is_listed:
                self._directories.setdefault(destination, directory)
                others = frozenset(name for name in listing if b"/" not in name and not name.endswith(_MODULE_SUFFIXES))
                _add_entries(entries[destination], others, b"")
            _add_entries(entries[destination], listing, link.encode())
        for destination in entries:
            _clear_mount_points(entries[destination], destination, [*entries, *self._visible_paths])
        copies = {path: _open_stubs(list(entries[path].values()), cache) for path in sorted(entries)}
        self.copies = list(copies.values())
        binds = tuple((os.fsdecode(copy.root), destination) for destination, copy in copies.items())
        self.root = root._replace(binds=binds + root.binds, stub_links=tuple(links.values()))
        if root.system_bind_count:
            key = *root.system_key, *(os.stat(copy.root).st_ino for copy in self.copies)
            self.root = self.root._replace(system_bind_count=len(binds) + root.system_bind_count, system_key=key)

    def check_programs(self, paths: tuple[str, ...]) -> None:
        """Raise ExecutionError if one of ProcessResult.programs is a stub or a stub link. Blocks."""
        for path in paths:
            if directory := self._linked_directories.get(path):
                raise _build_error(f"a file of {directory[1]!r}", *directory)
            with suppress(ValueError):
                path = self._resolve_path(path)
            directory = self._directories.get(os.path.dirname(path))
            if directory and not is_inside(path, *self._visible_paths):
                raise _build_error(repr(path), *directory)


def _build_error(subject: str, variable: str, directory: str) -> ExecutionError:
    alternative = f", or remove it from {variable}" if variable in SEARCH_VARIABLES else ""
    return ExecutionError(
        ErrorKind.TASK_FAILED,
        f"the command needs {subject}, but the directory {directory!r} of {variable} is not in the sandbox; add "
        f"{directory!r}, or the directory of its installation, to `mounts`{alternative}",
        is_inconclusive=True,
    )


def _add_entries(entries: dict[bytes, Entry], listing: Listing, link: bytes) -> None:
    """Add the stubs that entries lacks, parents first. They are programs if link is empty. A peer may be faulty."""
    for name in sorted(listing, key=lambda name: (name.split(b"/"), name)):
        path = b"/" + name.removesuffix(b"/")
        parent = entries.get(get_parent(path))
        if parent and parent.mode == _DIRECTORY_MODE and os.path.basename(path) not in (b"", b".", b".."):
            mode = _DIRECTORY_MODE if name.endswith(b"/") else _LINK_MODE if link else _PROGRAM_MODE
            entries.setdefault(path, Entry(path, mode, 0, 0, link if mode == _LINK_MODE else b""))


def _clear_mount_points(entries: dict[bytes, Entry], directory: str, mount_points: list[str]) -> None:
    """A bind would follow a link at or above its destination."""
    for mount_point in filter(lambda path: path.startswith(f"{directory}/"), mount_points):
        path, mode = os.fsencode(mount_point.removeprefix(directory)), _PROGRAM_MODE
        while path:
            if path in entries and entries[path].mode == _LINK_MODE:
                entries[path] = Entry(path, mode, 0, 0, b"")
            path, mode = get_parent(path), _DIRECTORY_MODE


def _open_stubs(entries: list[Entry], cache: TreeCache) -> PartCopy:
    part = Part(b"", b"", cache.save_object(encode_entries(entries)), ENTRY_BYTES * len(entries), 0, False)
    if not (copy := cache.find_copy(_TREE_NAME, part)):
        cache.create_copy(_TREE_NAME, part, partial(_create_stubs, entries))
    if not (copy := copy or cache.find_copy(_TREE_NAME, part)):
        raise OSError("the stubs of a search path were deleted from the cache")
    return copy


def _create_stubs(entries: list[Entry], root: bytes) -> int:
    for entry in entries:
        report_progress()
        if entry.mode == _DIRECTORY_MODE:
            os.mkdir(root + entry.path)
        elif entry.mode == _LINK_MODE:
            os.symlink(entry.digest, root + entry.path)
        else:
            write_file(root + entry.path, entry, [_PROGRAM_CONTENT], is_checked=False)
    for entry in entries:
        os.utime(root + entry.path, (0, 0), follow_symlinks=False)
    return len(entries)
