"""Collects, inside the sandbox, the state of each host path at the moment at which a command names it."""

import os
import re
import stat
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from forerun.images.paths import read_link
from forerun.sandbox import linux
from forerun.sandbox.protocol import TEMPORARY_DIRECTORIES
from forerun.sandbox.python_listings import STANDARD_LIBRARY_OR_CHILD, PythonListings

MAX_TRACED_PATH_COUNT = 60_000  # Their pins fit a backup. See journal/bugs/pins-incomplete-trace-mixes-versions.md.
_MAX_LOOKUP_COUNT = 40_000  # The remaining paths are reserved for the files that the command reads or executes.
LIBRARY_FILENAME = re.compile(r"lib.*\.so(\.\d[\w.+-]*)?")

_KERNEL_DIRECTORIES = ("/proc", "/dev", "/sys")
_KERNEL_PREFIXES = tuple(f"{path}/" for path in _KERNEL_DIRECTORIES)
_UNMOUNTABLE_PREFIXES = (*_KERNEL_PREFIXES, "/forerun/")
_PRIVATE_PREFIXES = tuple(f"/{name}/" for name in TEMPORARY_DIRECTORIES)
MAX_LINK_COUNT = 40  # These three as in Linux.
MAX_INTERPRETER_DEPTH = 5
_MAX_SHEBANG_BYTES = 256


class Trace(NamedTuple):
    """What a command has used below Launch.traced_roots. Its paths are absolute, and as the command named them."""

    identities: dict[str, tuple[int, ...]]  # By path: read_identity at its first use.
    listings: dict[str, set[str]]  # By the real path of each directory that was listed, without __pycache__.
    import_directories: set[str]  # Those of listings that Python's importer has listed.
    plain_directories: set[str]  # Those of listings that were not only listed as a part of Python's search path.
    changed_paths: set[str]  # Those that a later use found in another state.
    programs: set[str]  # The executed files, also outside the roots.
    missing_paths: set[str]  # Those that were never found, also outside the roots.
    is_complete: bool  # False if the command may have used more.
    # For the absent paths of identities that a call such as lstat has named: a dangling link's target, or "".
    link_targets: dict[str, str]
    entry_types: dict[str, dict[str, int]]  # For each of listings: read_entry_types.
    library_paths: set[str]  # Those that were opened, also outside the roots, without resolving any link.
    configuration_ns: int | None = None  # When the sandbox's copy of /etc was last known to equal the host's.


class PathRecorder:
    """roots are the directories that the sandbox takes from its host."""

    def __init__(self, roots: tuple[str, ...]) -> None:
        self._prefixes = tuple(f"{root}/" for root in roots)
        self._final_directories = {*roots, *_KERNEL_DIRECTORIES}
        self._trace = Trace({}, {}, set(), set(), set(), set(), set(), True, {}, {}, set())
        self._listing_times: dict[str, int] = {}
        self._python_listings = PythonListings()

    def build_trace(self) -> Trace:
        """A path that the command has created is not missing."""
        for pid in self._python_listings.list_threads():
            self.forget_thread(pid)
        return self._trace._replace(
            missing_paths={each for each in self._trace.missing_paths if not read_identity(each)}
        )

    def forget_thread(self, pid: int) -> None:
        trace, paths = self._trace, self._python_listings.pop_globbed_directories(pid)
        trace.plain_directories.update(path for path in paths if path in trace.listings)

    def mark_incomplete(self) -> None:
        if self._trace.is_complete:
            self._trace = self._trace._replace(is_complete=False)

    def record_path(self, path: str, follows_link: bool, is_read: bool = True) -> None:
        """path is absolute. follows_link tells whether the command seeks the target of a link at path."""
        trace, named_path, path = self._trace, path, self._resolve_path(path)
        if path.startswith(_UNMOUNTABLE_PREFIXES):
            return
        identity = read_identity(path)
        if identity or (path.startswith(_PRIVATE_PREFIXES) and self._is_in_own_directory(path)):
            trace.missing_paths.discard(path)
        elif follows_link and len(trace.missing_paths) < MAX_TRACED_PATH_COUNT:
            trace.missing_paths.add(path)
        is_file = identity[:1] == (stat.S_IFREG,)
        is_library = is_read and is_file and LIBRARY_FILENAME.fullmatch(os.path.basename(named_path))
        if is_library and len(trace.library_paths) < MAX_TRACED_PATH_COUNT:
            trace.library_paths.add(named_path)
        limit = MAX_TRACED_PATH_COUNT if is_read and is_file else _MAX_LOOKUP_COUNT
        is_recorded = (f"{path}/" if is_file else path).startswith(self._prefixes) and self._has_room(path, limit)
        if is_recorded and trace.identities.setdefault(path, identity) != identity:
            trace.changed_paths.add(path)

    def record_link(self, path: str) -> None:
        """Call this after record_path if the call does not follow a link at path, and so finds a dangling one."""
        trace, path = self._trace, self._resolve_path(path)
        if trace.identities.get(path) == ():
            target = read_link(path) or ""
            if trace.link_targets.setdefault(path, target) != target:
                trace.changed_paths.add(path)

    def record_program(self, path: str) -> None:
        """Also record the `#!` interpreters, which the kernel opens without a system call."""
        trace = self._trace
        for each in list_executed_files(path):
            self.record_path(each, follows_link=True)
            has_room = len(trace.programs) < MAX_TRACED_PATH_COUNT
            if has_room and _is_executable(each) and not normalize_path(each).startswith(_UNMOUNTABLE_PREFIXES):
                trace.programs.add(normalize_path(each))

    def record_listing(self, pid: int, path: str) -> None:
        """Call this when pid starts to list path, which has no links."""
        if not (f"{path}/".startswith(self._prefixes) and self._has_room(path, _MAX_LOOKUP_COUNT)):
            if STANDARD_LIBRARY_OR_CHILD.search(path):  # That of a mounted interpreter.
                self._python_listings.record_listing(pid, path)
            return
        trace = self._trace
        with suppress(NotADirectoryError, FileNotFoundError):
            if self._listing_times.get(path) != (mtime_ns := os.stat(path).st_mtime_ns):
                self._listing_times[path], names = mtime_ns, set(os.listdir(path)) - {"__pycache__"}
                if trace.listings.setdefault(path, names) != names:
                    trace.changed_paths.add(path)
                if trace.entry_types.setdefault(path, types := read_entry_types(path)) != types:
                    trace.changed_paths.add(path)
            if self._python_listings.record_listing(pid, path):
                trace.import_directories.add(path)

    def is_plugin_directory(self, path: str) -> bool:
        """Return whether path holds programs and Python imports from it, so that a search for plugins tests them."""
        return path.endswith(("/bin", "/sbin")) and path in self._trace.import_directories

    def _is_in_own_directory(self, path: str) -> bool:
        return not path.startswith(self._prefixes) and os.path.isdir(os.path.dirname(path))

    def _has_room(self, path: str, limit: int) -> bool:
        trace = self._trace
        is_known = path in trace.identities or path in trace.listings
        path_count = len(trace.identities) + len(trace.listings) + len(trace.link_targets)
        if not (has_room := is_known or path_count < limit):
            self.mark_incomplete()
        return has_room

    def _resolve_path(self, path: str) -> str:
        """Follow links until the path enters a root. From there on, each host resolves it in its own way."""
        if path.startswith(self._prefixes):
            return normalize_path(path)
        if not linux.has_link(path):
            return "/" + os.path.normpath(path).lstrip("/")
        resolved, names, link_count = "", path.split("/")[::-1], 0
        while names and (resolved not in self._final_directories or (resolved, names[-1]) == ("/dev", "shm")):
            if (name := names.pop()) == "..":
                resolved = resolved.rpartition("/")[0]
            elif name not in ("", "."):
                parent, resolved = resolved, f"{resolved}/{name}"
                if resolved not in self._final_directories and link_count < MAX_LINK_COUNT:
                    try:
                        target = os.readlink(resolved)
                    except OSError:
                        continue
                    resolved, link_count = "" if target[0] == "/" else parent, link_count + 1
                    names += target.split("/")[::-1]
        return normalize_path("/".join([resolved, *names[::-1]]))


def holds_packages(path: str) -> bool:
    return path.endswith(("/site-packages", "/dist-packages"))


def is_kernel_path(path: str) -> bool:
    return path.startswith(_KERNEL_PREFIXES) and not path.startswith("/dev/shm/")


def list_executed_files(path: str) -> Iterator[str]:
    """Yield path and its chain of `#!` interpreters. The last one may be missing or not executable."""
    for _ in range(MAX_INTERPRETER_DEPTH):
        yield path
        if not (_is_executable(path) and (path := read_interpreter(path)).startswith("/")):
            return


def _is_executable(path: str) -> bool:
    return os.path.isfile(path) and os.access(path, os.X_OK)


def read_identity(path: str) -> tuple[int, ...]:
    """Return the type of what path leads to, and a directory's inode or stat data that every change of a file alters.

    The result is empty if path is missing.
    """
    try:
        status = os.stat(path)
    except OSError:
        return ()
    if stat.S_ISDIR(status.st_mode):
        return stat.S_IFDIR, status.st_ino
    if not stat.S_ISREG(status.st_mode):
        return (stat.S_IFMT(status.st_mode),)
    return stat.S_IFREG, status.st_size, status.st_mtime_ns, status.st_ino, status.st_ctime_ns


def read_entry_types(directory: str) -> dict[str, int]:
    """Return the types of the links and subdirectories. `find -type` takes them from the listing, without a lookup."""
    with suppress(NotADirectoryError, FileNotFoundError, PermissionError), os.scandir(directory) as entries:
        return {
            each.name: stat.S_IFLNK if each.is_symlink() else stat.S_IFDIR
            for each in entries
            if each.name != "__pycache__" and (each.is_symlink() or each.is_dir())
        }
    return {}


def normalize_path(path: str) -> str:
    """Unlike os.path.normpath, keep `..`, whose meaning depends on links."""
    return "/" + "/".join(name for name in path.split("/") if name not in ("", "."))


def read_interpreter(path: str) -> str:
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        line = file.read(_MAX_SHEBANG_BYTES).partition(b"\n")[0].partition(b"\0")[0]
        if line.startswith(b"#!") and (words := line[2:].split()):
            return os.fsdecode(words[0])
    return ""
