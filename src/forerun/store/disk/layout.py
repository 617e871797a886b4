"""The names of the files under a store's blob directory. docs/sink.md describes them."""

import os
import re
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from forerun.blobs.protocol import BUCKET_PATTERN

NO_PACK = 0  # The pack number of a blob that has a file of its own.
ROOT_BUCKET = ""  # The bucket of the files in the root, where the first layout kept every blob.

_FILE_NAME_PATTERN = re.compile(r"(?P<digest>[0-9a-f]{64})|(?P<pack>[0-9a-f]{12})\.pack")
_Unsigned = Annotated[int, Meta(ge=0)]


class Location(Struct, frozen=True, array_like=True, gc=False):
    """Where one copy of a blob is."""

    digest: bytes
    bucket: str
    pack: _Unsigned
    offset: _Unsigned
    size: _Unsigned


class Layout:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.buckets_directory = root / "groups"
        self.temporary_directory = root / "tmp"
        self.index_path = root / "index-1.sqlite"

    def get_directory(self, bucket: str) -> Path:
        return self.root if bucket == ROOT_BUCKET else self.buckets_directory / bucket

    def get_path(self, bucket: str, pack: int, digest: bytes = b"") -> Path:
        return self.get_directory(bucket) / (digest.hex() if pack == NO_PACK else f"{pack:012x}.pack")

    def list_buckets(self) -> list[str]:
        return [name for name in _list_names(self.buckets_directory) if re.match(BUCKET_PATTERN, name)]

    def list_files(self, bucket: str) -> tuple[set[int], set[bytes]]:
        """Return the numbers of a bucket's packs, and the digests of its blobs that have their own files."""
        matches = list(filter(None, map(_FILE_NAME_PATTERN.fullmatch, _list_names(self.get_directory(bucket)))))
        packs = {int(match["pack"], 16) for match in matches if match["pack"]}
        return packs, {bytes.fromhex(match["digest"]) for match in matches if match["digest"]}

    def list_paths(self, bucket: str) -> list[Path]:
        directory = self.get_directory(bucket)
        return [directory / name for name in _list_names(directory) if _FILE_NAME_PATTERN.fullmatch(name)]


def _list_names(directory: Path) -> list[str]:
    try:
        return os.listdir(directory)
    except (FileNotFoundError, NotADirectoryError):
        return []
