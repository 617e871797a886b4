"""Finds the files of a part on this host: in copies of its versions, or in the live tree. Everything blocks."""

from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from forerun.trees.manifest import Entry, Part, is_below
from forerun.worker.trees.cache import PartCopy, TreeCache
from forerun.worker.trees.scanner import Scan


class LocalFile(NamedTuple):
    source: bytes  # Its real path.
    entry: Entry  # What it was when it was copied or scanned.
    copy: PartCopy | None = None  # None in the live tree.
    is_valid: bool = False  # Otherwise only hashing it tells whether it still matches entry.


class LocalFiles:
    """A listing is loaded only once those before it have lacked a file."""

    def __init__(self, cache: TreeCache, name: str, part: Part, scan: Scan | None) -> None:
        self._indexes: list[dict[bytes, LocalFile]] = []
        self._copy_indexes = _index_copies(cache, name, part)
        self._live_index = _index_live_parts(cache, part, scan)
        self._live_files: dict[bytes, LocalFile] | None = None

    def find_files(self, path: bytes, digest: bytes) -> Iterator[LocalFile]:
        """Yield the files that were at path with digest: from the latest copy, the live tree, and other copies."""
        index = 0
        while index < len(self._indexes) or self._load_index():
            if (file := self._indexes[index].get(path)) and file.entry.digest == digest:
                yield file
            index += 1

    def find_live_file(self, path: bytes) -> LocalFile | None:
        return self._get_live_files().get(path)

    def _load_index(self) -> bool:
        is_live_next = len(self._indexes) == 1
        files = self._get_live_files() if is_live_next else next(self._copy_indexes, None if self._indexes else {})
        self._indexes += [] if files is None else [files]
        return files is not None

    def _get_live_files(self) -> dict[bytes, LocalFile]:
        if self._live_files is None:
            self._live_files = dict(self._live_index)
        return self._live_files


def _index_copies(cache: TreeCache, name: str, part: Part) -> Iterator[dict[bytes, LocalFile]]:
    for copy, is_valid in cache.list_related_copies(name, part):
        with suppress(OSError):
            yield {
                entry.path: LocalFile(copy.root + entry.path.removeprefix(part.path), entry, copy, is_valid)
                for entry in copy.read_entries()
            }


def _index_live_parts(cache: TreeCache, part: Part, scan: Scan | None) -> Iterator[tuple[bytes, LocalFile]]:
    """The live tree may be split differently, so this reads each of its parts that overlaps part."""
    parts = scan.manifest.parts if scan else ()
    own_part = next((each for each in parts if each.path == part.path and each.version == part.version), None)
    outer_parts = [each for each in parts if is_below(part.path, each.path)][-1:]
    inner_parts = [each for each in parts if each.path.startswith(part.path + b"/")]
    for each in [own_part] if own_part else outer_parts + inner_parts:
        assert scan
        with suppress(OSError):
            source = scan.get_source(each.path)
            for entry in cache.load_entries(each):
                yield entry.path, LocalFile(source + entry.path.removeprefix(each.path), entry)
