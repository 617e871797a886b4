"""Keeps the checksums of the changed files valid, or raises NormalizationError."""

import hashlib
import math
import posixpath
import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, cached_property
from graphlib import TopologicalSorter
from itertools import product
from typing import NamedTuple

from forerun.normalize.companions import REMEDY, build_error
from forerun.normalize.compression import GZIP_MAGIC
from forerun.normalize.edits import NormalizationError, compute_crc, iterate_chunks
from forerun.normalize.workspace import FORMAT_ERRORS, Workspace, open_content
from forerun.outputs import OutputFile

_WORKING_DIRECTORY_PREFIX = "/forerun/work/"
_SUMS = r"(?:md5|sha\d*|b[23]|ck|check)?sums?"
_ALGORITHM = rf"(?:md5|sha[\d_-]*|b[23]|blake\w*|xxh\d*|crc\w*|sfv|{_SUMS})"
# After the whole name of a file, this marks its checksum or signature. A sample's name cannot have that position.
_COMPANION_SUFFIX = re.compile(rf"(?i)(?:[._-]{_ALGORITHM}(?:\.txt)?|\.(?:asc|sig|sign|minisig|p7s))$")
_LISTING_NAME = re.compile(rf"(?i)(?:(?:^|[._-])(?:{_SUMS}|md5|sha\d+)|\.{_ALGORITHM})(?:\.txt)?$")
_LISTED_VALUE = re.compile(rb"(?=\D*\d)[\w+/=]{8,}|[A-Za-z+/=]{20,}|=")  # In such a file, a checksum or its tag's sign.
_DIGEST = re.compile(rb"(?<![0-9A-Za-z])[0-9A-Fa-f]{32,128}(?![0-9A-Za-z])")
_ALGORITHMS = {
    32: ["md5"],
    40: ["sha1"],
    56: ["sha224"],
    64: ["sha256"],
    96: ["sha384"],
    128: ["sha512", "blake2b"],
}  # By the number of hexadecimal digits.
_LONG_CHECKSUM = rb"(?:(?:XXH3_)?[0-9A-Fa-f]{16,}|[A-Za-z0-9+/]{20,}={1,2})"  # A shorter one may be a count or an id.
# A line of md5sum and its relatives, without a tag or with one.
_CHECKSUM_LINE = re.compile(
    rb"^%s [ *]([^\n]+?)\r?$|^[\w/-]+ ?\(([^\n]+)\) ?= %s\r?$" % (_LONG_CHECKSUM, _LONG_CHECKSUM), re.MULTILINE
)
_SUM_LINE = re.compile(rb"^\d{5,10} +(\d{1,19}) ([^\n]+?)\r?$", re.MULTILINE)  # Of cksum or sum. wc indents its lines.
_SUM_UNITS = (1, 512, 1024)  # Of the size in such a line.
_CRC_LINE = re.compile(rb"^([^\n]+) ([0-9A-Fa-f]{8})\r?$", re.MULTILINE)  # As in an SFV file, but also of a count.
_BARE_CHECKSUM = re.compile(rb"(?:[\w/-]+ ?\((?:-|stdin)\) ?= )?%s(?: [ *](?:-|stdin))?\s*" % _LONG_CHECKSUM)
_BARE_CRC = re.compile(rb"([0-9A-Fa-f]{8})\s*|\d{5,10} (\d+)\s*")  # Of crc32, or of cksum with the size.


class _Source(NamedTuple):
    path: str
    algorithm: str
    is_inflated: bool


class ChecksumUpdater:
    """Finds each digest of a changed file, or of its uncompressed content, in the small text files, by its value.

    Those *listings* may be listed in others in turn. is_input takes a SHA-256 and a size.
    """

    def __init__(self, workspace: Workspace, is_input: Callable[[bytes, int], bool]) -> None:
        self._workspace, self._is_input = workspace, is_input
        self._hash_file = cache(self._compute_hash)
        self._listings = {path: digests for path in workspace.files if (digests := self._list_digests(path))}
        self._sources: dict[bytes, list[_Source]] = {}  # By the digest that they gave for the original.
        self._add_sources(workspace.files.keys() & {*workspace.filter_names, *self._listings}, False)
        edited = workspace.files.keys() & {path for path, each in workspace.filter_names.items() if each != {"gzip"}}
        self._add_sources({path for path in edited if workspace.read_head(path).startswith(GZIP_MAGIC)}, True)

    def find_fixed_files(self) -> dict[str, bool]:
        """Return the paths that a copy of an input lists, even indirectly, and if only by their inflated content."""
        fixed: dict[str, bool] = {}
        listings = (self._workspace.originals[path] for path in self._listings if self._list_known_digests(path))
        pending = [file.path for file in listings if self._is_input(file.digest, file.size)]
        while pending:
            for source in (
                each for digest in self._list_known_digests(pending.pop()) for each in self._sources[digest]
            ):
                pending += [source.path] if source.path not in fixed else []
                fixed[source.path] = fixed.get(source.path, True) and source.is_inflated
        return fixed

    def update_listings(self) -> None:
        workspace, replacements = self._workspace, dict[bytes, bytes]()

        def replace_digest(match: re.Match[bytes]) -> bytes:
            digest = replacements.get(old_digest := match[0].lower(), old_digest)
            return match[0] if digest == old_digest else digest.upper() if match[0].isupper() else digest

        graph: dict[
            str | bytes, list[str | bytes]
        ] = {}  # From a listing to its digests, and from those to their files.
        for path in self._listings:
            graph[path] = list(listed := self._list_known_digests(path))
            graph.update(
                (each, [source.path for source in self._sources[each]]) for each in listed if each not in graph
            )
        filter_names: dict[str | bytes, set[str]] = {}
        for node in TopologicalSorter(graph).static_order():
            names = {name for each in graph.get(node, ()) for name in filter_names[each]}
            if isinstance(node, bytes):
                replacements[node] = self._compute_replacement(node)
            elif names:
                text = workspace.read_text(node)
                workspace.replace_content(node, [_DIGEST.sub(replace_digest, text)], names)
            filter_names[node] = names if isinstance(node, bytes) else workspace.filter_names.get(node, set())

    def check_other_checksums(self) -> None:
        """Raise NormalizationError for a signature of a changed file, or a checksum that update_listings has missed."""
        workspace, digests_by_path = self._workspace, defaultdict[str, set[bytes]](set)
        for digest, sources in self._sources.items():
            for source in sources:
                digests_by_path[source.path].add(digest)
        finder = _DescriptionFinder(workspace)
        for path in workspace.files:
            for data_path in finder.iterate_described_paths(path):
                if data_path != path and digests_by_path[data_path].isdisjoint(self._listings.get(path, ())):
                    raise build_error(
                        workspace, path, data_path, "it has no MD5, SHA-1, SHA-2 or BLAKE2b digest of that"
                    )

    def _list_digests(self, path: str) -> set[bytes]:
        return {each.lower() for each in _DIGEST.findall(self._workspace.read_text(path)) if len(each) in _ALGORITHMS}

    def _list_known_digests(self, path: str) -> list[bytes]:
        return [digest for digest in self._listings.get(path, ()) if digest in self._sources]

    def _add_sources(self, paths: set[str], is_inflated: bool) -> None:
        lengths = {len(digest) for each in self._listings.values() for digest in each if digest not in self._sources}
        for path, algorithm in product(paths, (name for length in lengths for name in _ALGORITHMS[length])):
            with suppress(*FORMAT_ERRORS):
                digest = self._compute_digest(self._workspace.originals[path], algorithm, is_inflated)
                self._sources.setdefault(digest, []).append(_Source(path, algorithm, is_inflated))

    def _compute_replacement(self, old_digest: bytes) -> bytes:
        sources, workspace = self._sources[old_digest], self._workspace
        digests = {self._compute_digest(workspace.files[path], algorithm, each) for path, algorithm, each in sources}
        inflated_files = (workspace.originals[each.path] for each in sources if each.is_inflated)
        if any(self._is_input(*self._hash_file(file, "sha256", True)) for file in inflated_files):
            digests.add(old_digest)  # It may describe the input that the task has compressed.
        if len(digests) > 1:
            paths = sorted({each.path for each in sources})
            raise NormalizationError(f"normalize: the outputs {paths} had one checksum, or an input's; {REMEDY}")
        return digests.pop()

    def _compute_digest(self, file: OutputFile, algorithm: str, is_inflated: bool) -> bytes:
        return self._hash_file(file, algorithm, is_inflated)[0].hex().encode()

    def _compute_hash(self, file: OutputFile, algorithm: str, is_inflated: bool) -> tuple[bytes, int]:
        """Return the digest and the size."""
        if algorithm == "sha256" and not is_inflated:
            return file.digest, file.size
        hasher, size = hashlib.new(algorithm, usedforsecurity=False), 0
        with self._workspace.open_file(file) as reader:
            for chunk in iterate_chunks(open_content(reader) if is_inflated else reader):
                hasher.update(chunk)
                size += len(chunk)
        return hasher.digest(), size


class _DescriptionFinder:
    """Recognizes a checksum of any algorithm by the format of its line, or by a name that no sample has."""

    def __init__(self, workspace: Workspace) -> None:
        self._workspace = workspace
        self._compute_crc = cache(self._read_crc)
        self._paths_by_size = {b"%d" % workspace.originals[path].size: path for path in sorted(workspace.filter_names)}
        self._paths_by_name = defaultdict[str, list[tuple[str, str]]](list)  # With the directory that the name is in.
        for path in sorted(workspace.filter_names):
            for start in (0, *(match.end() for match in re.finditer("/", path))):
                self._paths_by_name[path[start:]].append((path[:start], path))

    def iterate_described_paths(self, path: str) -> Iterator[str]:
        """Yield the changed files of which the file at path has a checksum or a signature."""
        changed_paths, text = self._workspace.filter_names, self._workspace.read_text(path)
        directory, file_name = posixpath.split(path)
        if (suffix := _COMPANION_SUFFIX.search(file_name)) or _BARE_CHECKSUM.fullmatch(text):
            stem = file_name[: suffix.start()] if suffix else posixpath.splitext(file_name)[0]
            stems = (posixpath.join(directory, each) for each in (stem, stem.removeprefix(".")))  # For `.x.bam.crc`.
            yield from (each for each in stems if each in changed_paths)
        for line in text.splitlines() if _LISTING_NAME.search(file_name) else ():
            if any(map(_LISTED_VALUE.fullmatch, words := re.findall(rb"[^\s*()]+", line))):
                yield from (each for word in words for each in self._resolve_name(directory, word))
        if match := _BARE_CRC.fullmatch(text):
            if match[2] in self._paths_by_size:
                yield self._paths_by_size[match[2]]
            elif match[1] and int(match[1], 16) in self._paths_by_crc:
                yield self._paths_by_crc[int(match[1], 16)]
        for match in _CHECKSUM_LINE.finditer(text):
            yield from self._resolve_name(directory, match[1] or match[2])
        for size, name in _SUM_LINE.findall(text):
            for each in self._resolve_name(directory, name):
                if int(size) in (math.ceil(self._workspace.originals[each].size / unit) for unit in _SUM_UNITS):
                    yield each
        for name, crc in _CRC_LINE.findall(text):
            yield from (each for each in self._resolve_name(directory, name) if self._compute_crc(each) == int(crc, 16))

    def _resolve_name(self, directory: str, encoded_name: bytes) -> list[str]:
        """A name that is no output in directory is relative to a directory above or below that."""
        name = posixpath.normpath(encoded_name.decode(errors="replace").removeprefix(_WORKING_DIRECTORY_PREFIX))
        if (path := posixpath.normpath(posixpath.join(directory, name))) in self._workspace.originals:
            return [path] if path in self._workspace.filter_names else []
        prefix = posixpath.join(directory, "")
        candidates = self._paths_by_name.get(name, ())
        return [path for parent, path in candidates if parent.startswith(prefix) or prefix.startswith(parent)]

    @cached_property
    def _paths_by_crc(self) -> dict[int, str]:
        return {self._compute_crc(path): path for path in sorted(self._workspace.filter_names)}

    def _read_crc(self, path: str) -> int:
        with self._workspace.open_file(self._workspace.originals[path]) as file:
            return compute_crc(iterate_chunks(file))
