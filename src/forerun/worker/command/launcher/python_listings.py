"""Classifies directory listings as Python's searches for modules or as globs, by the code that makes them."""

import re
from collections import defaultdict

from forerun.worker.command.launcher.python_stack import read_python_stack

STANDARD_LIBRARY = re.compile(r"/python\d\.\d+$")
_IMPORTER_FILENAME = re.compile(rb"importlib[./]_bootstrap_external")
# These seek .pth files and distributions, in only a part of the search path.
_SEARCH_FILENAME = re.compile(rb"<frozen site>|/python\d\.\d+/site\.py$|/importlib[/_]metadata\b")


class PythonListings:
    def __init__(self) -> None:
        # By thread and PythonStack.code_addresses, which are empty for other programs.
        self._directories = defaultdict[int, dict[tuple[int, ...], set[str]]](dict)

    def list_threads(self) -> list[int]:
        return list(self._directories)

    def record_listing(self, pid: int, path: str) -> bool:
        """Return whether the stopped thread pid lists path in Python's importer."""
        filename, code_addresses = read_python_stack(pid) or (b"", ())
        if _IMPORTER_FILENAME.search(filename):
            return True
        if not _SEARCH_FILENAME.search(filename):
            self._directories[pid].setdefault(code_addresses, set()).add(path)
        return False

    def pop_globbed_directories(self, pid: int) -> list[str]:
        """A call stack that also lists the standard library searches sys.path, as pkgutil and pkg_resources do."""
        return [
            path
            for code_addresses, paths in self._directories.pop(pid, {}).items()
            if not (code_addresses and any(map(STANDARD_LIBRARY.search, paths)))
            for path in paths
        ]
