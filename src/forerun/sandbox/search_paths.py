"""Tells the worker where a command searches for programs, libraries and modules. See journal/search-path-stubs.md."""

import os
import re
from collections.abc import Callable, Iterable
from contextlib import suppress

from forerun.job.format.paths import normalize_mount
from forerun.sandbox import linux
from forerun.sandbox.protocol import Launch, SearchDirectory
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


def list_search_directories(variables: Iterable[tuple[str, str]]) -> set[SearchDirectory]:
    """variables has names and values. Java's `lib/*` stands for the files of lib."""
    return {
        (name, normalize_mount(each.removesuffix("/*")))
        for name, value in variables
        for each in (value.split(":") if name in SEARCH_VARIABLES or name == RUN_PATH else ())
        if each.startswith("/")
    }


class SearchPathWatcher:
    """Create this in the sandbox. confirm_directories asks the worker whether the script may go on without them."""

    def __init__(self, launch: Launch, confirm_directories: Callable[[tuple[SearchDirectory, ...]], bool]) -> None:
        self.is_refused = False
        self._launch = launch
        self._confirm_directories = confirm_directories
        self._known_assignments = set(launch.environment.items())
        self._known_directories = list_search_directories(self._known_assignments)
        for path in launch.stub_links:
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
            if missing := tuple(sorted(each for each in directories if not self._is_complete(each[1]))):
                self.is_refused = not self._confirm_directories(missing)
        return not self.is_refused

    def list_followed_links(self) -> list[str]:
        """Return those of Launch.stub_links that a lookup has followed, which sets their access time, or may have."""
        return [path for path in self._launch.stub_links if _read_access_time(path) != 0]

    def _is_complete(self, directory: str) -> bool:
        """Return whether a tree has it or the command has created it. The parent of a mount has only that mount."""
        real_path, mounts = os.path.realpath(directory), (*self._launch.system_mounts, *self._launch.mounts)
        return os.path.isdir(real_path) and not any(is_inside(destination, real_path) for _, destination in mounts)


def _read_access_time(path: str) -> float | None:
    with suppress(OSError):
        return os.lstat(path).st_atime
    return None
