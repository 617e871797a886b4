"""Tells the worker where a command searches for programs, libraries and modules. See journal/search-path-stubs.md."""

import os
import re
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress

from forerun.job.format.paths import normalize_mount
from forerun.sandbox import linux
from forerun.sandbox.protocol import TEMPORARY_DIRECTORIES, Launch, SearchDirectory
from forerun.sandbox.root import is_inside
from forerun.sandbox.run_paths import read_run_path

PROGRAM_VARIABLE = "PATH"
RUN_PATH, LOADER_CACHE = "a program's run path", "/etc/ld.so.cache"  # These stand in for the name of a variable.
LIBRARY_VARIABLES = ("LD_LIBRARY_PATH", RUN_PATH, LOADER_CACHE)
# A search passes over a missing directory of these without an error.
SEARCH_VARIABLES = (
    *(PROGRAM_VARIABLE, "LD_LIBRARY_PATH", "PYTHONPATH", "PERL5LIB", "PERLLIB", "R_LIBS", "R_LIBS_USER", "R_LIBS_SITE"),
    *("CLASSPATH", "RUBYLIB", "NODE_PATH", "JULIA_LOAD_PATH"),
)

_MAX_KNOWN_COUNT = 10_000
_find_assignments = re.compile(f"\0({'|'.join(SEARCH_VARIABLES)})=([^\0]*)").findall
_find_script_assignments = re.compile(rf"\b({'|'.join(SEARCH_VARIABLES)})=([^\s;&|)]+)").findall


def list_search_directories(variables: Iterable[tuple[str, str]]) -> set[SearchDirectory]:
    """variables has names and values. Java's `lib/*` stands for the files of lib."""
    return {
        (name, normalize_mount(each.removesuffix("/*")))
        for name, value in variables
        for each in (value.split(":") if name in SEARCH_VARIABLES or name == RUN_PATH else ())
        if each.startswith("/")
    }


def list_declared_directories(environment: Mapping[str, str], script: str, are_temporary: bool) -> set[SearchDirectory]:
    """A supervisor finds the others. The script's text matters if no program starts after an assignment."""
    assignments = [(name, re.sub("['\"]", "", value)) for name, value in _find_script_assignments(script)]
    directories = list_search_directories([*environment.items(), *assignments])
    return {each for each in directories if _is_temporary(each) == are_temporary}


def _is_temporary(directory: SearchDirectory) -> bool:
    return is_inside(directory[1], *(f"/{name}" for name in TEMPORARY_DIRECTORIES))


class SearchPathWatcher:
    """Create this in the sandbox. confirm_directories asks the worker whether the script may do without them.

    A script may yet create a temporary directory, which stubs would prevent. So that question waits for its end.
    """

    def __init__(self, launch: Launch, confirm_directories: Callable[[tuple[SearchDirectory, ...]], bool]) -> None:
        self.is_refused = self.is_waiting = False
        self.paused_s = 0.0  # While waiting for the worker.
        self._launch = launch
        self._confirm_directories = confirm_directories
        self._known_assignments = set(launch.environment.items())
        self._known_directories = list_search_directories(self._known_assignments)
        self._deferred_directories = set(launch.temporary_directories)
        self._listed_directories: set[str] = set()
        self._links = [path for path, _, _ in launch.stub_links if path]
        for path in self._links:
            os.makedirs(os.path.dirname(path), exist_ok=True)
            os.symlink(f"{path}-missing", path)
            os.utime(path, (0, 0), follow_symlinks=False)

    def check_environment(self, pid: int) -> bool:
        """Call this at the exec stop of pid. Returns False if the thread must stay stopped. Raises OSError."""
        if self.is_refused or not self._launch.has_host_system:
            return not self.is_refused
        variables = _find_assignments("\0" + linux.read_process_file(pid, "environ"))
        if assignments := {*variables, (RUN_PATH, read_run_path(pid))} - self._known_assignments:
            if len(self._known_assignments) > _MAX_KNOWN_COUNT:
                self._known_assignments.clear()
                self._known_directories.clear()
            self._known_assignments |= assignments
            directories = list_search_directories(assignments) - self._known_directories
            self._known_directories |= directories
            self._deferred_directories.update(filter(_is_temporary, directories))
            self._check_directories(directories - self._deferred_directories)
        if self._deferred_directories:
            self._deferred_directories = {each for each in self._deferred_directories if not self._is_complete(each[1])}
        return not self.is_refused

    def check_deferred_directories(self) -> None:
        """Call this once the script has exited."""
        self._check_directories(self._deferred_directories)

    def record_listing(self, pid: int, fd: int) -> None:
        """Call this before pid reads the directory fd. `find` and `grep -r` would miss files among stubs."""
        path, mounts = os.readlink(f"/proc/{pid}/fd/{fd}"), (*self._launch.system_mounts, *self._launch.mounts)
        mount_point = max((each for _, each in mounts if is_inside(path, each)), key=len, default=None)
        for _, directory, is_listable in self._launch.stub_links:
            if directory == mount_point and not (is_listable and path == directory):
                self._listed_directories.add(directory)

    def list_followed_links(self) -> list[str]:
        """Return ProcessResult.followed_links. Following a link sets its access time."""
        return [*sorted(self._listed_directories), *(path for path in self._links if _read_access_time(path) != 0)]

    def _check_directories(self, directories: set[SearchDirectory]) -> None:
        if missing := tuple(sorted(each for each in directories if not self._is_complete(each[1]))):
            started_at, self.is_waiting = time.monotonic(), True
            self.is_refused = not self._confirm_directories(missing)
            self.paused_s += time.monotonic() - started_at
            self.is_waiting = False

    def _is_complete(self, directory: str) -> bool:
        """Return whether a tree has it or the command has created it. The parent of a mount has only that mount."""
        if is_inside(directory, *(each for _, each, _ in self._launch.stub_links)):  # A lookup would count as a use.
            return False
        real_path, mounts = os.path.realpath(directory), (*self._launch.system_mounts, *self._launch.mounts)
        return os.path.isdir(real_path) and not any(is_inside(destination, real_path) for _, destination in mounts)


def _read_access_time(path: str) -> float | None:
    with suppress(OSError):
        return os.lstat(path).st_atime
    return None
