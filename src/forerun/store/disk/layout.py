"""The names of the files under a store's blob directory. docs/sink.md describes them."""

import os
import re
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from forerun.blobs.protocol import GROUP_PATTERN

NO_PACK = 0  # The pack number of a blob that has a file of its own.
UNGROUPED = ""  # The group of the files in the root, where the first layout kept every blob.

_FILE_NAME_PATTERN = re.compile(r"(?P<digest>[0-9a-f]{64})|(?P<pack>[0-9a-f]{12})\.pack")
_Unsigned = Annotated[int, Meta(ge=0)]


class Location(Struct, frozen=True, array_like=True, gc=False):
    """Where one copy of a blob is."""

    digest: bytes
    group: str
    pack: _Unsigned
    offset: _Unsigned
    size: _Unsigned


class Layout:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.groups_directory = root / "groups"
        self.temporary_directory = root / "tmp"
        self.index_path = root / "index-1.sqlite"

    def get_directory(self, group: str) -> Path:
        return self.root if group == UNGROUPED else self.groups_directory / group

    def get_path(self, group: str, pack: int, digest: bytes = b"") -> Path:
        return self.get_directory(group) / (digest.hex() if pack == NO_PACK else f"{pack:012x}.pack")

    def list_groups(self) -> list[str]:
        return [name for name in _list_names(self.groups_directory) if re.match(GROUP_PATTERN, name)]

    def list_files(self, group: str) -> tuple[set[int], set[bytes]]:
        """Return the numbers of a group's packs, and the digests of its blobs that have their own files."""
        matches = list(filter(None, map(_FILE_NAME_PATTERN.fullmatch, _list_names(self.get_directory(group)))))
        packs = {int(match["pack"], 16) for match in matches if match["pack"]}
        return packs, {bytes.fromhex(match["digest"]) for match in matches if match["digest"]}

    def list_paths(self, group: str) -> list[Path]:
        directory = self.get_directory(group)
        return [directory / name for name in _list_names(directory) if _FILE_NAME_PATTERN.fullmatch(name)]


def _list_names(directory: Path) -> list[str]:
    try:
        return os.listdir(directory)
    except (FileNotFoundError, NotADirectoryError):
        return []
