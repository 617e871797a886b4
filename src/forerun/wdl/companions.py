"""Links each index among a call's inputs beside the file that it belongs to."""

import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Set
from itertools import product

from forerun.wdl.paths import list_ancestors

# More directories than this with one prefix are the shards of a scatter, not a file and its indexes.
MAX_COMPANION_DIRECTORIES = 8

_COMPRESSION_SUFFIX = re.compile(r"\.(b?gz|bz2|xz|zst)$")
# Every tool names its indexes differently, so any other file may be one.
_is_data_file = re.compile(rf"\.([vb]cf|[sb]am|cram|f(ast)?[aq]|bed|txt|[ct]sv)$|{_COMPRESSION_SUFFIX.pattern}").search


class _DataFiles:
    """The inputs that are no indexes. A link beside one could take a write that is meant for a new file."""

    def __init__(self, files: list[tuple[str, str]]) -> None:
        self._directories: set[str] = set()
        self._data_names: set[str] = set()  # Also their stems.
        self._names = {name for _, name in files if _is_data_file(name)}
        self._names |= {_COMPRESSION_SUFFIX.sub("", name) for name in self._names}
        self._indexable_names: set[tuple[str, str]] = set()  # The directory and the name or stem of every file.
        for directory, name in files:
            keys = name, _get_stem(name), _get_stem(_COMPRESSION_SUFFIX.sub("", name))
            self._indexable_names.update((directory, key) for key in keys)
            if name in self._names:
                self._directories.add(directory)
                self._data_names |= {name, _get_stem(name)}

    def allows_link(self, directory: str, name: str, other: str) -> bool:
        """Return whether other has no data file, or any file of which the file name in directory may be an index."""
        if other not in self._directories:
            return True
        if name in self._names:
            return False
        while name := name.rpartition(".")[0]:
            if (other, name) in self._indexable_names:
                return True
            if name in self._data_names:
                return False
        return True


def _get_stem(name: str) -> str:
    return posixpath.splitext(name.removesuffix(".gz"))[0]


def list_companion_links(input_paths: Collection[str]) -> dict[str, str]:
    """Return the targets of links that put a.bam and an a.bam.bai from another directory together, as in miniwdl."""
    inputs, links = list(map(posixpath.split, input_paths)), dict[str, str]()
    for directory, name, other in _iterate_links(inputs, list_given_directories(input_paths)):
        links.setdefault(f"{other}/{name}", f"{directory}/{name}")
    taken_paths = {each for path in input_paths for each in list_ancestors(path)} if links else set()
    return {path: target for path, target in links.items() if path not in taken_paths}


def list_given_directories(input_paths: Collection[str]) -> set[str]:
    """Return the parents of input_paths that are inputs themselves, or lie below one."""
    parents = {posixpath.dirname(path) for path in input_paths}
    return {parent for parent in parents if any(each in input_paths for each in list_ancestors(parent))}


def _iterate_links(
    inputs: list[tuple[str, str]], given_directories: Set[str], prefix_length: int = 1
) -> Iterator[tuple[str, str, str]]:
    """Yield the directory and the name of a file, and another directory in which it belongs.

    inputs are directories and names. Companions share the first prefix_length dot-separated parts of their names.
    A repeated name is not linked and gets no link that could be its index, which may be another sample's.
    Nothing is added to given_directories.
    """
    groups = defaultdict(list)
    for directory, name in inputs:
        groups[tuple(name.split(".")[:prefix_length])].append((directory, name))
    for prefix, files in groups.items():
        counts = Counter(name for _, name in files)
        ambiguous_stems = defaultdict(set)  # By directory.
        for directory, name in (each for each in files if counts[each[1]] > 1):
            ambiguous_stems[directory].add(f"{_get_stem(name)}.")
        if len(prefix) == prefix_length and (ambiguous_stems or _has_many_directories(files)):
            yield from _iterate_links(files, given_directories, prefix_length + 1)
        companions = [each for each in files if counts[each[1]] == 1]
        if _has_many_directories(companions):
            companions = [each for each in companions if _get_stem(each[1]) == ".".join(prefix)]
        if _has_many_directories(companions):
            continue
        data_files = _DataFiles(companions)
        for (directory, name), other in product(companions, dict.fromkeys(each[0] for each in companions)):
            if other == directory or other in given_directories or name.startswith((*ambiguous_stems[other],)):
                continue
            if data_files.allows_link(directory, name, other):
                yield directory, name, other


def _has_many_directories(files: list[tuple[str, str]]) -> bool:
    return len({directory for directory, _ in files}) > MAX_COMPANION_DIRECTORIES
