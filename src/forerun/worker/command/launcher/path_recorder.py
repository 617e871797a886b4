"""Collects, inside the sandbox, the state of each host path at the moment at which a command names it."""

import os
import re
import stat
from contextlib import suppress
from typing import NamedTuple

from forerun.worker.command.launcher import linux
from forerun.worker.command.launcher.protocol import TEMPORARY_DIRECTORIES

MAX_TRACED_PATH_COUNT = 20_000

_KERNEL_DIRECTORIES = ("/proc", "/dev", "/sys")
_UNMOUNTABLE_PREFIXES = tuple(f"{path}/" for path in (*_KERNEL_DIRECTORIES, "/forerun"))
_PRIVATE_PREFIXES = tuple(f"/{name}/" for name in TEMPORARY_DIRECTORIES)
_MAX_LINK_COUNT = 40  # These three as in Linux.
_MAX_INTERPRETER_DEPTH = 5
_MAX_SHEBANG_BYTES = 256
_PYTHON_MAPPING = re.compile(r"/(lib)?python[^/\n]*$", re.MULTILINE)


class Trace(NamedTuple):
    """What a command has used below Launch.traced_roots. Its paths are absolute, and as the command named them."""

    identities: dict[str, tuple[int, ...]]  # By path: read_identity at its first use.
    listings: dict[str, set[str]]  # By the real path of each directory that was listed, without __pycache__.
    import_directories: set[str]  # Those of listings that Python's importer has listed.
    plain_directories: set[str]  # Those of listings that a process without Python has listed.
    changed_paths: set[str]  # Those that a later use found in another state.
    programs: set[str]  # The executed files, also outside the roots.
    missing_paths: set[str]  # Those that were never found, also outside the roots.
    is_complete: bool  # False if the command may have used more.


class PathRecorder:
    """roots are the directories that the sandbox takes from its host."""

    def __init__(self, roots: tuple[str, ...]) -> None:
        self._prefixes = tuple(f"{root}/" for root in roots)
        self._final_directories = {*roots, *_KERNEL_DIRECTORIES}
        self._trace = Trace({}, {}, set(), set(), set(), set(), set(), True)
        self._listing_times: dict[str, int] = {}

    def build_trace(self) -> Trace:
        """A path that the command has created is not missing."""
        return self._trace._replace(
            missing_paths={each for each in self._trace.missing_paths if not read_identity(each)}
        )

    def mark_incomplete(self) -> None:
        if self._trace.is_complete:
            self._trace = self._trace._replace(is_complete=False)

    def record_path(self, path: str, follows_link: bool) -> None:
        """path is absolute. follows_link tells whether the call follows a link in its last component."""
        trace, path = self._trace, self._resolve_path(path)
        if path.startswith(_UNMOUNTABLE_PREFIXES):
            return
        identity = read_identity(path)
        if identity or (path.startswith(_PRIVATE_PREFIXES) and self._is_in_own_directory(path)):
            trace.missing_paths.discard(path)
        elif follows_link and len(trace.missing_paths) < MAX_TRACED_PATH_COUNT:
            trace.missing_paths.add(path)
        is_recorded = path.startswith(self._prefixes) and self._has_room(path)
        if is_recorded and trace.identities.setdefault(path, identity) != identity:
            trace.changed_paths.add(path)

    def record_program(self, path: str) -> None:
        """Also record the `#!` interpreters, which the kernel opens without a system call."""
        trace = self._trace
        for _ in range(_MAX_INTERPRETER_DEPTH):
            self.record_path(path, follows_link=True)
            if read_identity(path)[:1] != (stat.S_IFREG,) or not os.access(path, os.X_OK):
                return
            path = _normalize_path(path)
            if not path.startswith(_UNMOUNTABLE_PREFIXES) and len(trace.programs) < MAX_TRACED_PATH_COUNT:
                trace.programs.add(path)
            if not (path := _read_interpreter(path)).startswith("/"):
                return

    def record_listing(self, pid: int, path: str, is_import: bool) -> None:
        """path is a directory without links. is_import tells whether pid lists it as Python's importer would."""
        if not (f"{path}/".startswith(self._prefixes) and self._has_room(path)):
            return
        trace = self._trace
        with suppress(NotADirectoryError, FileNotFoundError):
            if self._listing_times.get(path) != (mtime_ns := os.stat(path).st_mtime_ns):
                self._listing_times[path], names = mtime_ns, set(os.listdir(path)) - {"__pycache__"}
                if trace.listings.setdefault(path, names) != names:
                    trace.changed_paths.add(path)
            if not _PYTHON_MAPPING.search(linux.read_process_file(pid, "maps")):
                trace.plain_directories.add(path)
            elif is_import:
                trace.import_directories.add(path)

    def _is_in_own_directory(self, path: str) -> bool:
        return not path.startswith(self._prefixes) and os.path.isdir(os.path.dirname(path))

    def _has_room(self, path: str) -> bool:
        trace = self._trace
        is_known = path in trace.identities or path in trace.listings
        if not (has_room := is_known or len(trace.identities) + len(trace.listings) < MAX_TRACED_PATH_COUNT):
            self.mark_incomplete()
        return has_room

    def _resolve_path(self, path: str) -> str:
        """Follow links until the path enters a root. From there on, each host resolves it in its own way."""
        if path.startswith(self._prefixes):
            return _normalize_path(path)
        if not linux.has_link(path):
            return "/" + os.path.normpath(path).lstrip("/")
        resolved, names, link_count = "", path.split("/")[::-1], 0
        while names and resolved not in self._final_directories:
            if (name := names.pop()) == "..":
                resolved = resolved.rpartition("/")[0]
            elif name not in ("", "."):
                parent, resolved = resolved, f"{resolved}/{name}"
                if resolved not in self._final_directories and link_count < _MAX_LINK_COUNT:
                    try:
                        target = os.readlink(resolved)
                    except OSError:
                        continue
                    resolved, link_count = "" if target[0] == "/" else parent, link_count + 1
                    names += target.split("/")[::-1]
        return _normalize_path("/".join([resolved, *names[::-1]]))


def read_identity(path: str) -> tuple[int, ...]:
    """Return the type of what path leads to and, for a file, stat data that every change alters. Empty if missing."""
    try:
        status = os.stat(path)
    except OSError:
        return ()
    if not stat.S_ISREG(status.st_mode):
        return (stat.S_IFMT(status.st_mode),)
    return stat.S_IFREG, status.st_size, status.st_mtime_ns, status.st_ino, status.st_ctime_ns


def _normalize_path(path: str) -> str:
    """Unlike os.path.normpath, keep `..`, whose meaning depends on links."""
    return "/" + "/".join(name for name in path.split("/") if name not in ("", "."))


def _read_interpreter(path: str) -> str:
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        line = file.read(_MAX_SHEBANG_BYTES).partition(b"\n")[0].partition(b"\0")[0]
        if line.startswith(b"#!") and (words := line[2:].split()):
            return os.fsdecode(words[0])
    return ""
