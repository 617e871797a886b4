"""Classifies directory listings as Python's searches for modules or as globs, by the code that makes them."""

import os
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
        directories = self._directories.pop(pid, {})
        listings = {(addresses[0], path) for addresses, paths in directories.items() if addresses for path in paths}

        def is_search(code_address: int, paths: set[str]) -> bool:
            """A walk or a glob finds the standard library in its parent, which the same function has listed."""
            libraries = filter(_is_standard_library, paths)
            return any((code_address, os.path.dirname(each)) not in listings for each in libraries)

        return [
            path
            for code_addresses, paths in directories.items()
            if not (code_addresses and is_search(code_addresses[0], paths))
            for path in paths
        ]


def _is_standard_library(path: str) -> bool:
    """CPython also recognizes it by the module os. Debian's /usr/local/lib/python3.N has only the name."""
    return bool(STANDARD_LIBRARY.search(path)) and any(os.path.exists(f"{path}/os.{each}") for each in ("py", "pyc"))
