"""Classifies the directory listings of Python threads as searches for modules or as globs."""

import os
import re
import struct
from collections import Counter, defaultdict
from itertools import takewhile

from forerun.worker.command.launcher import linux

_PYTHON_MAPPING = re.compile(r"/(lib)?python[^/\n]*$", re.MULTILINE)
_STANDARD_LIBRARY = re.compile(r"/python\d[\w.]*(/lib-dynload)?$")
_STANDARD_ARCHIVE = re.compile(r"/python\d\w*\.zip$")
_AT_RANDOM = 25
_AT_RANDOM_BYTES = 16


class _ThreadListings:
    def __init__(self) -> None:
        self.listing_counts = Counter[str]()  # By directory, without the importer's first listing.
        self.search_counts = Counter[str]()  # Those of listing_counts whose search reached the standard library.
        self.pending_directories: set[str] = set()  # Listed, and since then only the rest of the search path was used.
        self.missing_entry_parent = ""  # zipimport tests the ancestors of a missing entry of the search path.


class PythonListings:
    def __init__(self) -> None:
        self._threads = defaultdict[int, _ThreadListings](_ThreadListings)
        self._importer_caches = defaultdict[bytes, set[str]](set)  # The cached directories, by _read_execution_id.

    def list_threads(self) -> list[int]:
        return list(self._threads)

    def record_listing(self, pid: int, path: str, is_import: bool) -> bool:
        """Return whether this is the importer's first listing of path. With is_import, pid acts like an importer."""
        thread, is_standard = self._threads[pid], bool(_STANDARD_LIBRARY.search(path))
        if is_import and path not in thread.listing_counts and _is_on_python_path(pid, path):
            cached_directories = self._importer_caches[_read_execution_id(pid)]
            if is_standard or path not in cached_directories:
                cached_directories.add(path)
                thread.listing_counts[path] = 0
                return True
        thread.listing_counts[path] += 1
        if is_standard:
            thread.search_counts.update(thread.pending_directories)
            thread.pending_directories.clear()
        elif _is_on_python_path(pid, path):
            thread.pending_directories.add(path)
        return False

    def record_lookup(self, pid: int, path: str) -> None:
        """A search visits each entry of the search path once, and uses no other path before it finds its module."""
        if (thread := self._threads.get(pid)) and thread.pending_directories:
            thread.pending_directories.discard(path := os.path.realpath(path))
            if path == thread.missing_entry_parent or _STANDARD_ARCHIVE.search(path) or _is_on_python_path(pid, path):
                thread.missing_entry_parent = "" if os.path.exists(path) else os.path.dirname(path)
            else:
                thread.pending_directories.clear()

    def pop_globbed_directories(self, pid: int) -> list[str]:
        """A search for packages lists the whole search path, so the standard library too. Other listings are globs."""
        if not (thread := self._threads.pop(pid, None)):
            return []
        counts = thread.listing_counts
        full_search_count = min((count for path, count in counts.items() if _STANDARD_LIBRARY.search(path)), default=0)
        return [path for path, count in counts.items() if count > max(full_search_count, thread.search_counts[path])]


def is_python_process(pid: int) -> bool:
    return bool(_PYTHON_MAPPING.search(linux.read_process_file(pid, "maps")))


def _read_execution_id(pid: int) -> bytes:
    """Return the random bytes that the kernel generates at each execve. Threads and forked children share them.

    For a 32-bit process, return its auxiliary vector, which they also share.
    """
    with open(f"/proc/{pid}/auxv", "rb") as file:
        vector = file.read()
    address = dict(struct.iter_unpack("QQ", vector[: len(vector) // 16 * 16])).get(_AT_RANDOM)
    return linux.read_memory(pid, address, _AT_RANDOM_BYTES) if address else vector


def _is_on_python_path(pid: int, path: str) -> bool:
    """Return whether path holds the standard library or the script of the Python process pid, or is on PYTHONPATH."""
    environment = "\0" + linux.read_process_file(pid, "environ")
    arguments = linux.read_process_file(pid, "cmdline").split("\0")[1:]
    options = list(takewhile(lambda each: each[:1] in "-", arguments))
    flags = set().union(*(takewhile(lambda letter: letter not in "-cmWX", each[1:]) for each in options))
    directories = []
    if flags.isdisjoint("IE"):
        directories += environment.partition("\0PYTHONPATH=")[2].partition("\0")[0].split(":")
    if flags.isdisjoint("IP") and not re.search("\0PYTHONSAFEPATH=[^\0]", environment):
        directories += [f"{each}/.." for each in arguments[len(options) :][:1]]
    real_paths = (os.path.realpath(each) for each in directories if os.path.isabs(each))
    return bool(_STANDARD_LIBRARY.search(path)) or path in real_paths
