"""The files of the client's host that a workflow may use. Otherwise the text that a command prints could name any."""

import os
import re
from collections.abc import Iterable, Iterator
from functools import cache

from WDL import Error
from WDL._util import pathsize

from forerun.wdl.paths import is_uri, list_ancestors, resolve_host_path

MAX_SAMPLE_SHEET_BYTES = 64 << 20

_FIELD_PATTERNS = [re.compile(r"""[^,;"'\t\r\n]+"""), re.compile(r"""[^,;"'\s\[\]{}]+""")]  # With and without spaces.


class HostPaths:
    """Allows a path that was added or lies below one, and a file that an added string or text file names.

    It serves all expansions of an invocation and repeats its first answers, so a change on the host drops no call.
    """

    def __init__(self) -> None:
        self._roots: set[str] = set()
        self._allowed_roots: set[str] = set()
        self._named_paths: set[str] = set()
        self._unread_files: list[str] = []
        self._is_sorted = False
        self.is_file, self.is_directory = cache(os.path.isfile), cache(os.path.isdir)
        self.measure_size, self.list_empty_tree = cache(pathsize), cache(_list_empty_tree)
        self.snapshot_paths: dict[str, str] = {}  # The copy of each file that an expression has read.

    def add_path(self, path: str) -> None:
        if path not in self._roots and self.is_file(path):
            self._unread_files.append(path)
            self.measure_size(path)
        self._roots.add(path.rstrip("/"))

    def allow_path(self, path: str) -> None:
        """Unlike below an added path, a file below this one must exist even if it is optional."""
        self._allowed_roots.add(path.rstrip("/"))

    def has_path(self, path: str, is_directory: bool) -> bool:
        """Raises for a missing file outside the added directories, so a typo in a sample sheet does not become None."""
        if is_uri(path) or (self.is_directory(path) if is_directory else self.is_file(path)):
            return bool(self.check_path(path))
        if self._roots.isdisjoint(list_ancestors(path)):
            raise Error.InputError(f"{path!r} is not an existing {'directory' if is_directory else 'file'}")
        return False

    def has_changed_size(self, path: str) -> bool:
        """The first call for an unmeasured path fixes the result of measure_size."""
        return self.measure_size(path) != pathsize(path)

    def add_strings(self, strings: Iterable[str]) -> None:
        directory = os.getcwd()
        self._named_paths.update(resolve_host_path(directory, string) for string in strings)

    def check_path(self, path: str) -> str:
        """Return path, or raise miniwdl's InputError."""
        if is_uri(path):
            raise Error.InputError(f"{path!r} is a URI; download the file and give its path")
        is_below_root = any(each in self._roots or each in self._allowed_roots for each in list_ancestors(path))
        if not (is_below_root or (self.is_file(path) and self._is_named(path))):
            raise Error.InputError(
                f"{path!r} is neither among the workflow's inputs nor an output of a call; --allow-path permits it"
            )
        return path

    def _is_named(self, path: str) -> bool:
        """Reads the smallest files first, so that finding a sample sheet reads no reference genome."""
        if not self._is_sorted:
            self._unread_files.sort(key=self.measure_size, reverse=True)
            self._is_sorted = True
        while path not in self._named_paths and self._unread_files:
            sheet_path = self._unread_files.pop()
            self.add_strings(_iterate_fields(self.snapshot_paths.get(sheet_path, sheet_path)))
        return path in self._named_paths


def _list_empty_tree(path: str) -> list[str]:
    """If path is a directory with no file below it, return its directories as suffixes of path. Otherwise return []."""
    suffixes = []
    for directory, _, file_names in os.walk(path, onerror=_raise_unreadable, followlinks=True):
        if file_names:
            return []
        suffixes.append(directory.removeprefix(path))
    return sorted(suffixes)


def _raise_unreadable(error: OSError) -> None:
    raise Error.InputError(f"cannot read {error.filename!r}: {error.strerror}")


def _iterate_fields(path: str) -> Iterator[str]:
    """Yield the fields of a CSV, TSV, JSON or YAML file, and nothing for a binary or deleted one."""
    if not os.path.exists(path) or os.path.getsize(path) > MAX_SAMPLE_SHEET_BYTES:
        return
    try:
        with open(path, encoding="utf-8-sig") as file:
            for line in file:
                yield from {field.strip() for pattern in _FIELD_PATTERNS for field in pattern.findall(line)}
    except UnicodeDecodeError:
        return
