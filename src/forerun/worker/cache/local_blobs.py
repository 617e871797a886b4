"""A worker's files and packs as one BlobSource and BlobTarget."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from hashlib import sha256
from io import BytesIO
from itertools import filterfalse
from pathlib import Path
from typing import IO

from forerun.blobs.protocol import CHUNK_BYTES, BlobEntry
from forerun.blobs.reads import read_ranges
from forerun.blobs.server import CachedSource
from forerun.blocking import read_chunks
from forerun.outputs import OutputFile
from forerun.worker.cache.blob_files import BlobFiles
from forerun.worker.cache.packs import MAX_PACKED_BLOB_BYTES, PackStore
from forerun.worker.cache.page_cache import read_cached_file

_STAT_COST_BYTES = 16 << 10  # Sending this much occupies the event loop about as long.


class LocalBlobs(CachedSource):
    """A blob may be in both."""

    def __init__(self, files: BlobFiles, packs: PackStore) -> None:
        self.temporary_directory = files.temporary_directory
        self._files = files
        self._packs = packs

    def select_missing(self, digests: Iterable[bytes]) -> list[bytes]:
        return self._files.select_missing(filterfalse(self._packs.__contains__, digests))

    def get_size(self, digest: bytes) -> int:
        """Returns 0 for a missing blob."""
        copy = self._files.get_copies([digest]).get(digest)
        return copy.size if copy else self._packs.get_size(digest)

    def open_file(self, file: OutputFile) -> IO[bytes]:
        """Open an inline or a cached file. Blocks."""
        (packed,) = self._packs.read_blobs([file.digest])
        data = packed if file.data is None else file.data
        return open(self._files.get_path(file.digest), "rb") if data is None else BytesIO(data)

    def read_files(self, files: list[OutputFile]) -> Iterator[bytes]:
        for file, packed in zip(files, self._packs.read_blobs(file.digest for file in files), strict=True):
            data = packed if file.data is None else file.data
            yield from read_chunks(self._files.get_path(file.digest)) if data is None else [data]

    def read_without_blocking(self, file: OutputFile) -> bytes | None:
        """Return the checked content of a small file, if it is in memory or in the page cache."""
        data = self._read_cached_blob(file.digest) if file.data is None else file.data
        return data if data is not None and sha256(data).digest() == file.digest else None

    def read_entries(self, digests: list[bytes]) -> list[BlobEntry]:
        entries: list[BlobEntry] = []
        remaining_bytes = CHUNK_BYTES
        while remaining_bytes > 0 and len(entries) < len(digests):
            entries.append(entry := self._read_entry(digests[len(entries)]))
            remaining_bytes -= len(entry) if isinstance(entry, bytes) else 0
        return entries

    def read_cached_entries(self, digests: list[bytes], max_bytes: int) -> list[BlobEntry]:
        entries: list[BlobEntry] = []
        for digest in digests:
            entry: BlobEntry
            if (size := self.get_size(digest)) > CHUNK_BYTES:
                entry, max_bytes = self._files.find_unchanged_size(digest), max_bytes - _STAT_COST_BYTES
            else:
                entry = self._read_cached_blob(digest) if (max_bytes := max_bytes - size) >= 0 else None
            if entry is None or max_bytes < 0:
                break
            entries.append(entry)
        return entries

    def read_cached_chunk(self, digest: bytes, offset: int) -> memoryview | None:
        if (size := self._files.find_unchanged_size(digest)) is None or offset >= size:
            return None
        return self._read_cached_range(digest, offset, min(size - offset, CHUNK_BYTES))

    def read_chunk(self, digest: bytes, offset: int) -> bytes | None:
        return self._files.read_chunk(digest, offset)

    async def verify_blob(self, digest: bytes) -> bool:
        await self._packs.discard_damaged([digest])
        return await self._files.verify_blob(digest) or digest in self._packs

    async def write_blobs(self, blobs: Mapping[bytes, bytes]) -> None:
        unpacked = {}
        for digest, data in blobs.items():
            if len(data) > MAX_PACKED_BLOB_BYTES or self._packs.is_full:
                unpacked[digest] = data
            else:
                self._packs.add_blob(digest, data)
        if unpacked:
            await self._files.write_blobs(unpacked)

    async def install_file(self, digest: bytes, path: Path) -> None:
        await self._files.install_file(digest, path)

    def unpack_blobs(self, digests: list[bytes]) -> None:
        """Write a file for each of digests that is intact in a pack. Blocks."""
        for digest in digests:
            if (data := self._packs.read_blob(digest)) is not None:
                self._files.write_file(digest, data)

    def _read_cached_blob(self, digest: bytes) -> bytes | None:
        if (data := self._packs.read_cached_blob(digest)) is not None:
            return data
        if (copy := self._files.get_copies([digest]).get(digest)) is None or copy.size > CHUNK_BYTES:
            return None
        view = self._read_cached_range(digest, 0, copy.size)
        return None if view is None else bytes(view)

    def _read_cached_range(self, digest: bytes, offset: int, size: int) -> memoryview | None:
        view = read_cached_file(f"{self._files.root}/{digest.hex()}", size, offset)
        return view if view is not None and len(view) == size else None

    def _read_entry(self, digest: bytes) -> BlobEntry:
        location = self._packs.locate_blob(digest)
        if isinstance(location, tuple):
            with suppress(OSError):
                return read_ranges(location[0], [location[1:]])[0]
        elif location is not None:
            return location
        return self._packs.read_blob(digest) or self._files.read_entries([digest])[0]
