"""The task ids and groups of one partition, searched without a Python object for each task."""

import zlib
from collections.abc import Iterator
from functools import cached_property

import numpy as np

from forerun.job.arrays import Array
from forerun.job.compile.strings import unpack_strings
from forerun.job.format.codec import NAMES_FORMAT, unpack_column


class PackedNames:
    """Strings in one buffer, each between two NUL bytes."""

    def __init__(self, compressed: bytes) -> None:
        self._data = b"\0" + zlib.decompress(compressed)

    @cached_property
    def _separators(self) -> Array:
        return np.flatnonzero(np.frombuffer(self._data, np.uint8) == 0)

    def get_name(self, index: int) -> str:
        return self._data[self._separators[index] + 1 : self._separators[index + 1]].decode()

    def list_names(self) -> list[str]:
        return unpack_strings(self._data[1:])

    def find_index(self, name: str) -> int | None:
        offset = -1 if "\0" in name else self._data.find(f"\0{name}\0".encode(errors="surrogatepass"))
        return None if offset < 0 else self._data.count(0, 0, offset)

    def iterate_matches(self, text: str) -> Iterator[str]:
        """Yield the names that contain text, ignoring the case of ASCII letters."""
        data, pattern, offset = self._data.lower(), text.encode(errors="surrogatepass").lower(), 0
        while "\0" not in text and 0 <= (offset := data.find(pattern, offset + 1)) < len(data):
            start, offset = data.rfind(0, 0, offset) + 1, data.find(0, offset)
            yield self._data[start:offset].decode()


class PartitionNameIndex:
    def __init__(self, blob: bytes) -> None:
        self._stored = NAMES_FORMAT.decode(blob)

    @cached_property
    def ids(self) -> PackedNames:
        return PackedNames(self._stored.ids)

    @cached_property
    def group_names(self) -> PackedNames:
        return PackedNames(self._stored.group_names)

    @cached_property
    def _groups(self) -> Array:
        return unpack_column(self._stored.groups)

    def get_group(self, vertex: int) -> str | None:
        return self.group_names.get_name(number - 1) if (number := self._groups[vertex]) else None

    def find_group_vertices(self, group: str) -> Array:
        index = self.group_names.find_index(group)
        return np.flatnonzero([] if index is None else self._groups == index + 1)
