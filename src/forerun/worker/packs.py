"""Small blobs, kept in memory until a background task writes many of them to one file. See journal/small-outputs.md.

A pack is immutable: a count, the digest and size of each blob, then their content. Every use checks the digest.
"""

import asyncio
import errno
import logging
import os
import struct
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.worker.page_cache import read_cached_range

logger = logging.getLogger(__name__)

MAX_PACKED_BLOB_BYTES = 64 << 10
MAX_UNWRITTEN_BYTES = 16 << 20
WRITE_DELAY_S = 0.5

_PACK_BYTES = 1 << 20
_MAX_DEAD_FRACTION = 0.25  # Of the live bytes. Above it, the emptiest packs are rewritten.
_NAME_PREFIX = "pack1-"  # With the format version.
_COUNT = struct.Struct(">H")
_ENTRY = struct.Struct(">32sI")


@dataclass(slots=True, eq=False)
class _Pack:
    path: Path
    size: int = 0
    live_bytes: int = 0
    ranges: dict[bytes, tuple[int, int]] = field(default_factory=dict)  # The offset and size of each live blob.

    def add_entries(self, entries: list[tuple[bytes, int]]) -> None:
        offset = _COUNT.size + _ENTRY.size * len(entries)
        for digest, size in entries:
            self.ranges[digest] = offset, size
            offset += size
        self.size = self.live_bytes = sum(size for _, size in self.ranges.values())


class PackStore:
    """Only the event loop changes the store. read_blob and locate_blob may also run in other threads."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._unwritten: dict[bytes, bytes] = {}
        self._unwritten_bytes = 0
        self._packs: set[_Pack] = set()
        self._packs_by_digest: dict[bytes, _Pack] = {}
        self._live_bytes = 0  # In packs.
        self._has_changes = asyncio.Event()
        self._has_full_pack = asyncio.Event()
        self._write_lock = asyncio.Lock()

    @property
    def byte_count(self) -> int:
        """Includes the disk space that deleted blobs may still occupy."""
        return int((self._live_bytes + self._unwritten_bytes) * (1 + _MAX_DEAD_FRACTION))

    @property
    def is_full(self) -> bool:
        return self._unwritten_bytes >= MAX_UNWRITTEN_BYTES

    def __contains__(self, digest: bytes) -> bool:
        return digest in self._unwritten or digest in self._packs_by_digest

    def get_size(self, digest: bytes) -> int:
        location = self.locate_blob(digest) or b""
        return len(location) if isinstance(location, bytes) else location[2]

    def get_disk_bytes(self, digest: bytes) -> int:
        """Return the blob's share of byte_count."""
        return int(self.get_size(digest) * (1 + _MAX_DEAD_FRACTION))

    def restore_packs(self) -> list[bytes]:
        """Index the packs of a previous process, and return their digests. Blocks."""
        for path in self._directory.glob(f"{_NAME_PREFIX}*"):
            pack = _Pack(path)
            with suppress(OSError, struct.error), open(path, "rb") as file:
                (count,) = _COUNT.unpack(file.read(_COUNT.size))
                entries = list(_ENTRY.iter_unpack(file.read(count * _ENTRY.size)))
                if file.tell() + sum(size for _, size in entries) == os.fstat(file.fileno()).st_size:
                    pack.add_entries(entries)
            self._add_pack(pack)
        return list(self._packs_by_digest)

    def add_blob(self, digest: bytes, data: bytes) -> None:
        """Replaces an existing copy, which may be damaged."""
        self.discard_blob(digest)
        self._unwritten[digest] = data
        self._unwritten_bytes += len(data)
        self._has_changes.set()
        if self._unwritten_bytes >= _PACK_BYTES:
            self._has_full_pack.set()

    def discard_blob(self, digest: bytes) -> None:
        self._unwritten_bytes -= len(self._unwritten.pop(digest, b""))
        if pack := self._packs_by_digest.pop(digest, None):
            self._remove_range(pack, digest)
            self._has_changes.set()

    def locate_blob(self, digest: bytes) -> bytes | tuple[Path, int, int] | None:
        """Return the blob's unchecked content, or its pack, offset and size."""
        if (data := self._unwritten.get(digest)) is not None:
            return data
        pack = self._packs_by_digest.get(digest)
        extent = pack and pack.ranges.get(digest)
        return (pack.path, *extent) if pack and extent else None

    def read_blob(self, digest: bytes, may_block: bool = True) -> bytes | None:
        """Return the blob, or None if it is missing or damaged, or if reading it would block without may_block."""
        for _ in range(2):  # A compaction may move it meanwhile.
            location = self.locate_blob(digest)
            data = read_range(*location, may_block) if isinstance(location, tuple) else location
            if data is not None and sha256(data).digest() == digest:
                return data
        return None

    async def discard_damaged(self, digests: Iterable[bytes]) -> None:
        if present := [digest for digest in digests if digest in self]:
            for digest in await run_blocking(lambda: [each for each in present if self.read_blob(each) is None]):
                if digest in self and self.read_blob(digest, may_block=False) is None:
                    logger.error("deleting corrupt or unreadable blob %s", digest.hex())
                    self.discard_blob(digest)

    async def maintain_packs(self) -> None:
        """Write the changes in batches, until cancelled."""
        while await self._has_changes.wait():
            with suppress(TimeoutError):
                async with asyncio.timeout(WRITE_DELAY_S):
                    await self._has_full_pack.wait()
            if not await self.write_changes():
                await asyncio.sleep(WRITE_DELAY_S)

    async def write_changes(self) -> bool:
        """Write the new blobs and reclaim the space of deleted ones. After an error, log it and return False."""
        async with self._write_lock:
            self._has_changes.clear()
            self._has_full_pack.clear()
            blobs, sparse_packs = dict(self._unwritten), self._select_sparse_packs()
            moved_digests = [digest for pack in sparse_packs for digest in pack.ranges]
            new_packs: list[_Pack] = []
            await self._delete_empty_packs()
            try:
                if blobs or moved_digests:
                    await run_blocking(self._write_packs, blobs, moved_digests, new_packs)
            except OSError as error:
                logger.error("cannot write %d small blobs: %s", len(blobs), error)
                self._has_changes.set()
                return False
            finally:
                for pack in new_packs:
                    self._add_pack(pack, [digest for digest in pack.ranges if digest not in self])
            await self.discard_damaged([digest for pack in sparse_packs for digest in pack.ranges])
            await self._delete_empty_packs()
            return True

    def _select_sparse_packs(self) -> list[_Pack]:
        packs = [pack for pack in self._packs if 0 < pack.live_bytes < pack.size]
        excess = sum(pack.size - pack.live_bytes for pack in packs) - _MAX_DEAD_FRACTION * self._live_bytes
        selected = []
        for pack in sorted(packs, key=lambda pack: pack.live_bytes / pack.size):
            if excess <= 0:
                break
            selected.append(pack)
            excess -= pack.size - pack.live_bytes
        return selected

    async def _delete_empty_packs(self) -> None:
        def unlink_files() -> None:
            for pack in empty_packs:
                with suppress(OSError):
                    pack.path.unlink()

        if empty_packs := {pack for pack in self._packs if not pack.ranges}:
            self._packs -= empty_packs
            await run_blocking(unlink_files)

    def _write_packs(self, blobs: dict[bytes, bytes], moved_digests: list[bytes], new_packs: list[_Pack]) -> None:
        batch: dict[bytes, bytes] = {}
        batch_bytes = 0
        for digest in [*blobs, *moved_digests]:
            if (data := blobs[digest] if digest in blobs else self.read_blob(digest)) is not None:
                batch[digest] = data
                batch_bytes += len(data) + _ENTRY.size
            if batch_bytes >= _PACK_BYTES:
                new_packs.append(self._write_pack(batch))
                batch, batch_bytes = {}, 0
        if batch:
            new_packs.append(self._write_pack(batch))

    def _write_pack(self, blobs: dict[bytes, bytes]) -> _Pack:
        pack = _Pack(self._directory / f"{_NAME_PREFIX}{os.urandom(8).hex()}")
        entries = [(digest, len(data)) for digest, data in blobs.items()]
        header = _COUNT.pack(len(entries)) + b"".join([_ENTRY.pack(*entry) for entry in entries])
        try:
            pack.path.write_bytes(b"".join([header, *blobs.values()]))
        except OSError:
            pack.path.unlink(missing_ok=True)
            raise
        pack.add_entries(entries)
        return pack

    def _add_pack(self, pack: _Pack, deleted_digests: Iterable[bytes] = ()) -> None:
        self._packs.add(pack)
        self._live_bytes += pack.live_bytes
        for digest in deleted_digests:
            self._remove_range(pack, digest)
        for digest in pack.ranges:
            previous, self._packs_by_digest[digest] = self._packs_by_digest.get(digest), pack
            self._unwritten_bytes -= len(self._unwritten.pop(digest, b""))
            if previous:
                self._remove_range(previous, digest)

    def _remove_range(self, pack: _Pack, digest: bytes) -> None:
        _, size = pack.ranges.pop(digest)
        pack.live_bytes -= size
        self._live_bytes -= size


def read_range(path: Path, offset: int, size: int, may_block: bool) -> bytes | None:
    """Return up to size bytes, or None after an error. Without may_block, only the page cache is read."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    except OSError:
        return None
    try:
        return (os.pread if may_block else read_cached_range)(descriptor, size, offset)
    except OSError as error:  # tmpfs does not support RWF_NOWAIT, and does not need it.
        return read_range(path, offset, size, True) if error.errno == errno.EOPNOTSUPP and not may_block else None
    finally:
        os.close(descriptor)
