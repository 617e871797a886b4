"""Classifies directory listings as Python's searches for modules or as globs, by the code that makes them."""

import os
import re
from collections import defaultdict

from forerun.sandbox.python_stack import read_python_stack

STANDARD_LIBRARY_OR_CHILD = re.compile(r"/python\d\.\d+(/[^/]+)?$")
_STANDARD_LIBRARY = re.compile(r"/python\d\.\d+$")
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
        # pkgutil lists each subdirectory of a search directory, only to find its module __init__.
        is_package_test = filename.endswith(b"/pkgutil.py") and _is_standard_package(path)
        if not (is_package_test or _SEARCH_FILENAME.search(filename)):
            self._directories[pid].setdefault(code_addresses, set()).add(path)
        return False

    def pop_globbed_directories(self, pid: int) -> list[str]:
        """A call stack that lists the default entries of sys.path searches it, as pkgutil and pkg_resources do."""
        directories = self._directories.pop(pid, {})
        listings = {(addresses[0], path) for addresses, paths in directories.items() if addresses for path in paths}

        def is_search(code_address: int, paths: set[str]) -> bool:
            """Unlike a walk or a glob, a search lists neither the standard library's parent nor its packages."""
            if "lib-dynload" not in map(os.path.basename, paths) or any(map(_is_standard_package, paths)):
                return False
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
    return bool(_STANDARD_LIBRARY.search(path)) and _has_module(path, "os")


def _is_standard_package(path: str) -> bool:
    return _is_standard_library(os.path.dirname(path)) and _has_module(path, "__init__")


def _has_module(directory: str, name: str) -> bool:
    return any(os.path.exists(f"{directory}/{name}.{suffix}") for suffix in ("py", "pyc"))
