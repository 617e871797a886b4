"""Reads a store's blobs. The synchronous methods run within run_reads."""

import hashlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from forerun.blobs.protocol import CHUNK_BYTES, BlobEntry
from forerun.blobs.reads import iterate_chunks, list_hanging_paths, read_ranges
from forerun.store.disk.damage import BlobDamageLog, raise_unless_damage
from forerun.store.disk.index import BlobIndex
from forerun.store.disk.layout import Layout, Location

HANG_TIMEOUT_S = 10.0  # A file counts as damaged once one read of it has taken this long.


class BlobReader:
    """A copy that is corrupt or unreadable is reported and leaves the index. Its bytes stay on the disk."""

    def __init__(self, layout: Layout, index: BlobIndex, damage: BlobDamageLog) -> None:
        self._layout = layout
        self._index = index
        self._damage = damage
        self._open_locations: dict[object, Location] = {}  # One for each file that is being read.

    def get_path(self, location: Location) -> Path:
        return self._layout.get_path(location.bucket, location.pack, location.digest)

    def read_entries(self, digests: list[bytes]) -> list[BlobEntry]:
        locations = self._index.find_locations(digests)
        entries: dict[bytes, BlobEntry] = {}
        small_locations = []
        entry_count = byte_count = 0
        while entry_count < len(digests) and byte_count < CHUNK_BYTES:
            location = locations.get(digests[entry_count])
            entry_count += 1
            if location is not None and location.size > CHUNK_BYTES:
                entries[location.digest] = location.size
            elif location is not None:
                small_locations.append(location)
                byte_count += location.size
        entries.update((location.digest, data) for location, data in self._read_contents(small_locations))
        return [entries.get(digest) for digest in digests[:entry_count]]

    def read_chunk(self, digest: bytes, offset: int) -> bytes | None:
        for location in self._index.find_locations([digest]).values():
            with self._watch_file(location) as path:
                size = min(max(location.size - offset, 0), CHUNK_BYTES)
                return read_ranges(path, [(location.offset + offset, size)])[0]
        return None

    def iterate_intact_copies(
        self, digests: Collection[bytes], buckets: Sequence[str] = ()
    ) -> Iterator[tuple[Location, bytes | None]]:
        """Yield one checked copy of each digest that has any, with its content if that is at most CHUNK_BYTES."""
        remaining = dict.fromkeys(digests)
        tried: set[Location] = set()
        while locations := [
            each for each in self._index.find_locations(remaining, buckets).values() if each not in tried
        ]:
            tried.update(locations)
            for location, data, actual_digest in self._hash_copies(locations):
                if actual_digest == location.digest:
                    remaining.pop(location.digest, None)
                    yield location, data
                elif self._index.discard_copy(location, is_file_damaged=False):
                    description = f"blob {location.digest.hex()} in {self.get_path(location)} is corrupt"
                    self._damage.report_damage(location.bucket, description)

    def read_blobs(self, digests: Collection[bytes]) -> dict[bytes, bytes]:
        """Return the checked content of the blobs that have an intact copy."""
        blobs = {}
        for location, data in self.iterate_intact_copies(digests):
            if data is None:
                data = b"".join(content for _, content in self._read_contents([location]))
                if hashlib.sha256(data).digest() != location.digest:
                    continue
            blobs[location.digest] = data
        return blobs

    def discard_hanging_files(self) -> None:
        hanging_paths = list_hanging_paths(HANG_TIMEOUT_S)
        for token, location in list(self._open_locations.items()):
            if self.get_path(location) in hanging_paths:
                self._discard_file(location, f"a read has taken more than {HANG_TIMEOUT_S:g} s")
                self._open_locations.pop(token, None)

    def _hash_copies(self, locations: list[Location]) -> Iterator[tuple[Location, bytes | None, bytes]]:
        batch = []
        byte_count = 0
        for location in sorted(locations, key=lambda location: (location.pack, location.offset)):
            if location.size > CHUNK_BYTES:
                if actual_digest := self._hash_large_copy(location):
                    yield location, None, actual_digest
                continue
            batch.append(location)
            byte_count += location.size
            if byte_count >= CHUNK_BYTES:
                yield from self._hash_small_copies(batch)
                batch, byte_count = [], 0
        yield from self._hash_small_copies(batch)

    def _hash_small_copies(self, locations: list[Location]) -> list[tuple[Location, bytes, bytes]]:
        return [(location, data, hashlib.sha256(data).digest()) for location, data in self._read_contents(locations)]

    def _hash_large_copy(self, location: Location) -> bytes | None:
        """Return the digest of a copy, or None if its file was discarded."""
        with self._watch_file(location) as path:
            hasher = hashlib.sha256()
            size = 0
            for chunk in iterate_chunks(path, location.offset):
                hasher.update(chunk)
                size += len(chunk)
            if size == location.size:
                return hasher.digest()
            self._discard_file(location, f"it has {size} bytes instead of {location.size}")
        return None

    def _read_contents(self, locations: Iterable[Location]) -> list[tuple[Location, bytes]]:
        by_file = defaultdict(list)
        for location in locations:
            by_file[location.bucket, location.pack or location.digest].append(location)
        contents: list[tuple[Location, bytes]] = []
        for batch in by_file.values():
            with self._watch_file(batch[0]) as path:
                contents += zip(batch, read_ranges(path, [(each.offset, each.size) for each in batch]), strict=True)
        return contents

    @contextmanager
    def _watch_file(self, location: Location) -> Iterator[Path]:
        """Yield the file of location. An error in reading it ends the block, and discards the file."""
        self._open_locations[token := object()] = location
        try:
            yield self.get_path(location)
        except OSError as error:
            raise_unless_damage(error)
            self._discard_file(location, str(error.strerror))
        finally:
            if not self._open_locations.pop(token, None):  # A hanging read has ended, so the file is indexed again.
                self._index.set_mtime(location.bucket, 0)

    def _discard_file(self, location: Location, reason: str) -> None:
        if self._index.discard_copy(location, is_file_damaged=True):  # Its bucket may have been deleted meanwhile.
            self._damage.report_damage(location.bucket, f"{self.get_path(location)} is unreadable: {reason}")
