"""Turns the trace of a command into tools. All functions block."""

import os
import re
import stat
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from functools import cached_property
from itertools import chain
from pathlib import Path

from forerun.images.paths import read_link, resolve_links
from forerun.job.format.paths import normalize_mount
from forerun.messages.worker import ErrorKind
from forerun.sandbox.configuration import EXCLUDED_NAMES
from forerun.sandbox.path_recorder import (
    LIBRARY_FILENAME,
    Trace,
    holds_packages,
    read_entry_types,
    read_identity,
)
from forerun.sandbox.program_recorder import ProgramTrace
from forerun.tools.generated import GENERATED_ROOTS, is_volatile_path
from forerun.tools.modules import encode_module_names, get_module_name
from forerun.tools.names import (
    ABSENT,
    DIRECTORY,
    FILE,
    LIBRARY_NAME,
    LINK,
    MODULE_NAME,
    PROGRAM_DIRECTORY,
    PROGRAM_FILE,
    SEARCH_DIRECTORY,
    UNLISTED_FILE,
    UNREADABLE_PROGRAM,
    describe_tool,
    name_host_tool,
    split_host_tool,
)
from forerun.tools.sets import Program
from forerun.worker.host.programs import describe_program
from forerun.worker.host.versions import (
    COPIED_FIELD_COUNT,
    has_library_moved,
    index_modules,
    is_cached_library,
    list_added_directories,
    list_module_paths,
    list_names,
    list_visible_names,
    map_hooked_modules,
    read_host_version,
)
from forerun.worker.mounts.calls import report_progress
from forerun.worker.mounts.layout import build_view, is_inside
from forerun.worker.mounts.tree import is_ignored_path
from forerun.worker.request import ExecutionError

_LOADER_CACHE = "/etc/ld.so.cache"
# Caches that differ between equal installations. Their users also access the sources, which are pinned.
_DERIVED_PATH = re.compile(r"/__pycache__(/|$)|\.jsa$|/\.uuid$")
_PROCESSOR_VARIANT = re.compile(r"/glibc-hwcaps/[^/]+")  # Equal installations load these by processor model.
_REPLACED_PATHS = tuple(f"/etc/{name}" for name in EXCLUDED_NAMES)


class TraceReader:
    """Reads the trace of an execution that began at started_ns. Its methods raise ExecutionError and OSError."""

    def __init__(
        self,
        trace: Trace,
        roots: Iterable[str],
        mounts: list[str],
        private_paths: Iterable[Path],
        started_ns: int,
        unlisted_directories: Iterable[str] = (),
        changed_mount_points: Collection[str] = (),
    ) -> None:
        self._trace = trace
        self._roots = (*roots, *GENERATED_ROOTS)
        self._mounts = mounts
        self._private_paths = private_paths
        self._started_ns = started_ns
        self._unlisted_directories = [each for each in unlisted_directories if not is_inside(each, *self._roots)]
        self._changed_mount_points = changed_mount_points
        self._changed_modules: dict[str, set[str]] = {}  # By search directory.

    def read_tools(self) -> tuple[dict[str, bytes], dict[str, Program]]:
        """Return the fields of a ToolSet. The files are checked after they are hashed."""
        self._check_missing_paths()
        files, directories = self._select_paths(self._trace.identities), self._select_paths(self._trace.listings)
        search_directories = set(filter(self._is_search_directory, directories))
        # The first installation of any package creates such a directory, so a missing one counts as empty.
        search_directories.update(
            real_path for path, real_path in files.items() if holds_packages(path) and not self._trace.identities[path]
        )
        listed_directories = directories.keys() - (search_directories - self._trace.plain_directories)
        tools = {name_host_tool(DIRECTORY, path) for path in listed_directories}
        module_names = set(self._list_hooked_modules(files))
        for path, real_path in files.items():
            if holds_packages(path) and real_path in search_directories:
                continue
            is_unlisted = self._is_traced_for_unlisted_directory(path, real_path)
            if not is_unlisted:
                tools.update(name_host_tool(FILE, each) for each in (path, _PROCESSOR_VARIANT.sub("", path)))
            if is_inside(real_path, *self._roots) and self._trace.identities[path]:
                tools.add(name_host_tool(FILE, real_path))
            if is_unlisted or is_inside(real_path, *self._unlisted_directories):
                tools.add(name_host_tool(UNLISTED_FILE, path))
            if path in self._trace.link_targets:
                tools.add(name_host_tool(LINK, path))
            directory, name = os.path.split(path)
            if LIBRARY_FILENAME.fullmatch(name) and _LOADER_CACHE in self._trace.identities:
                tools.add(name_host_tool(LIBRARY_NAME, name))
            if search_directories:
                module_names.update(_list_module_names(f"{os.path.realpath(directory)}/{name}", search_directories))
        tools.update(
            name_host_tool(MODULE_NAME, f"{path}/{each}") for path in search_directories for each in module_names
        )
        tools.update(name_host_tool(MODULE_NAME, path) for path in self._list_mounted_modules(search_directories))
        tools.update(name_host_tool(LIBRARY_NAME, name) for name in self._list_cached_libraries())
        tools.update(
            name_host_tool(UNREADABLE_PROGRAM, path)
            for path in filter(self._is_unreadable_in_mount, self._trace.programs)
        )
        versions = {tool: read_host_version(tool) for tool in tools}
        for path in search_directories:  # As the command saw it, so that another package's installation is no change.
            entries = self._trace.listings.get(path, ())
            versions[name_host_tool(SEARCH_DIRECTORY, path)] = encode_module_names(map(get_module_name, entries))
        programs = self._describe_programs()
        changed_paths = chain(
            self._trace.changed_paths & (files.keys() | directories.keys()),
            (path for path, real_path in files.items() if self._has_file_changed(path, real_path)),
            filter(self._has_link_changed, files.keys() & self._trace.link_targets.keys()),
            filter(self._has_listing_changed, listed_directories),
            filter(self._has_entry_type_changed, listed_directories & self._trace.entry_types.keys()),
        )
        if changed_path := min(changed_paths, default=""):
            raise build_change_error(name_host_tool(FILE, changed_path))
        if changed_tool := min(filter(self._has_name_moved, tools), default=""):
            raise build_change_error(changed_tool)
        return versions, programs

    @cached_property
    def _mount_roots(self) -> tuple[str, ...]:
        return *map(normalize_mount, self._mounts), *map(os.path.realpath, self._mounts)

    @cached_property
    def _replaced_paths(self) -> tuple[str, ...]:
        """The sandbox has its own version of these, or none."""
        return *_REPLACED_PATHS, *map(os.path.realpath, self._private_paths)

    def _select_paths(self, paths: Iterable[str]) -> dict[str, str]:
        """Return the real paths of those that stand for the host's installation, even if they are also mounted."""
        real_paths = {}
        # The loader takes single entries from its cache, but ldconfig prints them all, as for ctypes.util.find_library.
        skips_cache = "ldconfig" not in map(os.path.basename, self._trace.programs)
        for path in paths:
            report_progress()
            if _DERIVED_PATH.search(path) or is_volatile_path(path) or (path == _LOADER_CACHE and skips_cache):
                continue
            real_path, is_absent = os.path.realpath(path), self._trace.identities.get(path) == ()
            if any(is_ignored_path(real_path, root) for root in self._mount_roots) and is_inside(
                path, *self._mount_roots
            ):
                continue
            is_replaced = is_inside(path, *self._replaced_paths) or is_inside(real_path, *self._replaced_paths)
            is_host_file = is_inside(real_path, *self._roots, *self._mount_roots)
            if not is_replaced and (is_host_file or is_absent or self._was_changed(path)):
                real_paths[path] = real_path
        return real_paths

    def _list_mounted_modules(self, search_directories: Iterable[str]) -> Iterator[str]:
        """Yield those that the .pth files in search_directories add from mounts, where no trace shows their use."""
        for directory in search_directories:
            for path in list_added_directories(directory):
                if is_inside(path, *self._mount_roots) and not is_inside(path, *self._roots):
                    for name in filter(None, index_modules(path)):
                        # Any directory can be imported, as a namespace package.
                        if os.path.isdir(f"{path}/{name}") or list_module_paths(path, name):
                            yield f"{directory}/{name}"

    def _list_hooked_modules(self, files: Collection[str]) -> Iterator[str]:
        """Yield the names that the import hooks among files map to one of files, or into an untraced mount."""
        for path in files:
            for name, target in map_hooked_modules(path).items():
                is_untraced = is_inside(target, *self._mount_roots) and not is_inside(target, *self._roots)
                if is_untraced or any(each.startswith((f"{target}/", f"{target}.")) for each in files):
                    yield get_module_name(name)

    def _list_cached_libraries(self) -> set[str]:
        """Return the names of the opened libraries that the loader's cache has located, perhaps in a mount."""
        identity = self._trace.identities.get(_LOADER_CACHE)
        return {
            os.path.basename(path)
            for path in self._trace.library_paths
            if identity and is_cached_library(path, identity)
        }

    def _is_traced_for_unlisted_directory(self, path: str, real_path: str) -> bool:
        """Such a path stays in the mounts, so its real_path may differ between equal hosts."""
        is_installed = any(is_inside(each, *self._roots) for each in (path, real_path))
        return bool(self._unlisted_directories) and is_inside(path, *self._mount_roots) and not is_installed

    def _is_unreadable_in_mount(self, path: str) -> bool:
        """A mount's fingerprint lacks the content of such a file."""
        is_mounted = is_inside(path, *self._mount_roots) and not is_inside(os.path.realpath(path), *self._roots)
        return is_mounted and not os.access(path, os.R_OK)

    def _is_search_directory(self, path: str) -> bool:
        """Python lists these only to look up modules. Its module `site` does so before the importer."""
        is_package = "__init__" in map(get_module_name, self._trace.listings[path])
        return holds_packages(path) or (path in self._trace.import_directories and not is_package)

    def _was_changed(self, path: str) -> bool:
        """Return whether path has changed since the sandbox took it from the host. A mount changes no ctime."""
        started_ns = self._started_ns
        if self._trace.configuration_ns and is_inside(path, "/etc"):
            started_ns = min(started_ns, self._trace.configuration_ns)
        if self._changed_mount_points and is_inside(os.path.realpath(path), *self._changed_mount_points):
            return True
        return _was_changed(path, started_ns)

    def _has_file_changed(self, path: str, real_path: str) -> bool:
        seen, current = self._trace.identities[path], read_identity(path)
        if current and not seen:  # Its creation has changed one of these, unless the sandbox has hidden it.
            parents = (each[: match.end()] for each in (path, real_path) for match in re.finditer("/[^/]+", each))
            visible = (
                each for each in parents if each.count("/") > 1 and is_inside(each, *self._roots, *self._mount_roots)
            )
            return any(self._was_changed(each) for each in visible)
        if seen[:1] == current[:1] == (stat.S_IFDIR,):  # The sandbox's copy of a directory has another inode too.
            return seen != current and _was_lookup_changed(path, self._was_changed)
        if is_inside(real_path, "/etc"):
            is_written = len(current) > 1 and self._was_changed(real_path)
            return is_written or seen[:COPIED_FIELD_COUNT] != current[:COPIED_FIELD_COUNT]
        return seen != current

    def _has_name_moved(self, tool: str) -> bool:
        """Return whether tool is the name of a library or a module that now leads to other files."""
        kind, path = split_host_tool(tool)
        if kind == LIBRARY_NAME:
            return bool(identity := self._trace.identities[_LOADER_CACHE]) and has_library_moved(path, identity)
        directory, name = os.path.split(path)
        return kind == MODULE_NAME and name in self._list_changed_modules(directory)

    def _list_changed_modules(self, directory: str) -> set[str]:
        if directory not in self._changed_modules:
            entries = self._trace.listings.get(directory, set()) ^ list_names(directory)
            is_changed = entries and self._was_changed(directory)  # Otherwise the sandbox hides them.
            self._changed_modules[directory] = set(map(get_module_name, entries if is_changed else ()))
            if is_changed and any(each.endswith(".pth") for each in entries):
                self._changed_modules[directory].update(*map(index_modules, list_added_directories(directory)))
        return self._changed_modules[directory]

    def _has_listing_changed(self, path: str) -> bool:
        if is_inside(path, "/etc") and not is_inside(path, *self._mount_roots):
            entries = self._trace.listings[path] ^ list_visible_names(path)
            is_visible = any(not is_inside(f"{path}/{name}", *self._replaced_paths) for name in entries)
            return is_visible and self._was_changed(path)  # Otherwise they are mount points.
        return self._trace.listings[path] != list_names(path)

    def _has_link_changed(self, path: str) -> bool:
        is_different = self._trace.link_targets[path] != (read_link(path) or "")
        return is_different and self._was_directory_changed(os.path.dirname(path))

    def _has_entry_type_changed(self, path: str) -> bool:
        names = {name for name, _ in self._trace.entry_types[path].items() ^ read_entry_types(path).items()}
        return bool(names and names & list_visible_names(path)) and self._was_directory_changed(path)

    def _was_directory_changed(self, path: str) -> bool:
        """If not, an entry that differs from the trace is one that the sandbox hides or replaces."""
        return self._was_changed(os.path.realpath(path)) or _was_lookup_changed(path, self._was_changed)

    def _check_missing_paths(self) -> None:
        """Refuse a command that has missed an installed file, a program or a library that its host has."""
        for path in sorted(self._trace.missing_paths):
            report_progress()
            if is_inside(path, *self._mount_roots) or not os.path.isfile(path) or is_inside(path, *_REPLACED_PATHS):
                continue
            kind = "library" if LIBRARY_FILENAME.fullmatch(os.path.basename(path)) else "file"
            kind = "program" if kind == "file" and os.stat(path).st_mode & stat.S_IXUSR else kind
            if kind != "file" or (is_inside(path, *self._roots) and not is_inside(path, "/etc")):
                build_view(self._mounts, None).check_path(path, f"the {kind}")

    def _describe_programs(self) -> dict[str, Program]:
        """A program has its base name as its key, unless another with that name comes first."""
        programs: dict[str, Program] = {}
        for path in sorted(self._trace.programs):
            if is_inside(path, *self._roots, *self._mount_roots) and (program := describe_program(path)):
                name = os.path.basename(program.path)
                is_alias = name in programs and programs[name].sha256 == program.sha256
                programs.setdefault(name if is_alias or name not in programs else program.path, program)
        return programs


def read_program_directories(paths: Iterable[str], started_ns: int) -> dict[str, bytes]:
    """Return the versions of the directories at paths. Raises ExecutionError if one has changed since started_ns."""
    versions = {}
    for path in paths:
        tool = name_host_tool(PROGRAM_DIRECTORY, path)
        versions[tool] = read_host_version(tool)
        entries = (os.path.realpath(f"{path}/{name}") for name in list_names(path))
        if any(_was_changed(each, started_ns) for each in (path, *filter(os.path.isfile, entries))):
            raise build_change_error(tool)
    return versions


def read_program_files(trace: ProgramTrace, skipped_roots: Iterable[str], started_ns: int) -> dict[str, bytes]:
    """Return the versions of an unconfined command's programs. Raises ExecutionError if one changed after its use."""
    versions, skipped_roots = {}, {each for root in skipped_roots for each in (root, os.path.realpath(root))}
    for path in sorted(trace.missing_paths | trace.identities.keys()):
        if is_inside(path, *skipped_roots):
            continue
        seen = trace.identities.get(path, ())
        tool = name_host_tool(DIRECTORY if seen[:1] == (stat.S_IFDIR,) else PROGRAM_FILE, path)
        version = read_host_version(tool) if seen else ABSENT
        if not seen or read_identity(path)[:-1] == seen[:-1]:  # chmod and new hard links alter the last field.
            versions[tool] = version
        elif read_identity(path) or not started_ns <= seen[-1] <= time.time_ns():  # Else it was a temporary file.
            raise build_change_error(tool)
    return versions


def build_change_error(tool: str) -> ExecutionError:
    return ExecutionError(ErrorKind.TERMINATED, f"the {describe_tool(tool)} changed while the task ran")


def _list_module_names(path: str, search_directories: Iterable[str]) -> list[str]:
    """Return the names under which a lookup in search_directories leads to path."""
    suffixes = (path.removeprefix(f"{each}/") for each in search_directories if path.startswith(f"{each}/"))
    return [get_module_name(suffix.partition("/")[0]) for suffix in suffixes]


def _was_lookup_changed(path: str, was_changed: Callable[[str], bool]) -> bool:
    """Return whether a link or a directory on the way to path, below the first level, has changed."""
    visited_paths = []

    def visit_path(each: str) -> str | None:
        if (target := read_link(each)) or not is_inside(each, "/etc"):  # No directory of its copy is ever replaced.
            visited_paths.append(each)
        return target

    with suppress(ValueError):
        resolve_links(path, visit_path)
    return any(was_changed(each) for each in visited_paths if each.count("/") > 1)


def _was_changed(path: str, started_ns: int) -> bool:
    with suppress(OSError):
        return started_ns <= os.lstat(path).st_ctime_ns <= time.time_ns()
    return False
