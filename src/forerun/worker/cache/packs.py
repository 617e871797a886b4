"""Small blobs, kept in memory until a background task writes many of them to one file. See journal/small-outputs.md.

A pack is immutable: a count, the digest and size of each blob, then their content. Every use checks the digest.
"""

import asyncio
import errno
import logging
import os
import struct
import time
from collections import deque
from collections.abc import Container, Iterable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import chain, starmap
from pathlib import Path

from msgspec import Struct

from forerun.atomic import sync_path
from forerun.blocking import run_blocking
from forerun.worker.cache.page_cache import CachedReader

logger = logging.getLogger(__name__)

MAX_PACKED_BLOB_BYTES = 256 << 10
MAX_UNWRITTEN_BYTES = 64 << 20
WRITE_DELAY_S = 0.5

_PACK_BYTES = 2 << 20
_MAX_PACK_BLOBS = 1000  # Below IOV_MAX.
_MAX_OPEN_PACKS = 256
_CHECK_VALIDITY_S = 5.0
_WRITEBACK_DELAY_S = 30.0  # Linux's default. A file that is deleted sooner may never reach the disk.
_HIGH_RATE_BLOB_COUNT = 500  # Per _WRITEBACK_DELAY_S.
_MAX_ALLOWED_DEAD_BYTES = 64 << 20
_MAX_DEAD_FRACTION = 0.25  # Of the live bytes. Above it, the emptiest packs are rewritten.
_NAME_PREFIX = "pack1-"  # With the format version.
_COUNT = struct.Struct(">H")
_ENTRY = struct.Struct(">32sI")


@dataclass(slots=True, eq=False)
class _Pack:
    path: Path
    sizes: dict[bytes, int] = field(default_factory=dict)  # By digest, in the file's order. Includes deleted blobs.
    size: int = 0
    live_bytes: int = 0
    live_count: int = 0
    written_at: float = -_WRITEBACK_DELAY_S


class _Extent(Struct, gc=False):
    pack: _Pack
    offset: int
    size: int
    checked_until: float = 0


class PackStore:
    """Only the event loop changes the store. read_blob, read_blobs and locate_blob may also run in other threads."""

    def __init__(self, directory: Path) -> None:
        self.unreadable_digests: set[bytes] = set()  # They stay, but count as missing so that a fetch replaces them.
        self._directory = directory
        self._unwritten: dict[bytes, bytes] = {}
        self._unwritten_bytes = 0
        self._extents: dict[bytes, _Extent] = {}
        self._packs: set[_Pack] = set()  # Those with a live blob.
        self._empty_packs: list[_Pack] = []
        self._descriptors: dict[_Pack, int] = {}  # For reads on the event loop, the oldest first.
        self._reader = CachedReader(MAX_PACKED_BLOB_BYTES)
        self._live_bytes = 0  # This and the next are over _packs.
        self._total_bytes = 0
        self._allowed_dead_bytes = 0
        self._recent_packs: deque[_Pack] = deque()
        self._unflushed_packs: list[_Pack] = []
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

    def __contains__(self, digest: object) -> bool:
        return digest in self._unwritten or (digest in self._extents and digest not in self.unreadable_digests)

    def get_size(self, digest: bytes) -> int:
        extent = self._extents.get(digest)
        return extent.size if extent else len(self._unwritten.get(digest, b""))

    def get_disk_bytes(self, digest: bytes) -> int:
        """Return the blob's share of byte_count, which is 0 only if it is missing."""
        return int(self.get_size(digest) * (1 + _MAX_DEAD_FRACTION)) or digest in self

    def restore_packs(self) -> list[bytes]:
        """Index the packs of a previous process, and return their digests. Blocks."""
        for path in self._directory.glob(f"{_NAME_PREFIX}*"):
            pack = _Pack(path)
            try:
                with suppress(struct.error), open(path, "rb") as file:
                    (count,) = _COUNT.unpack(file.read(_COUNT.size))
                    sizes = dict(_ENTRY.iter_unpack(file.read(count * _ENTRY.size)))
                    if file.tell() + sum(sizes.values()) == os.fstat(file.fileno()).st_size:
                        pack.sizes = sizes
            except OSError as error:
                logger.error("cannot read %s, which is kept for the next start: %s", path, error)
            else:
                self._add_pack(pack, pack.sizes)
        return list(self._extents)

    def add_blob(self, digest: bytes, data: bytes) -> None:
        """Replaces an existing copy, which may be damaged. That stays on the disk until this one is flushed."""
        self._unwritten_bytes -= len(self._unwritten.get(digest, b""))
        self._unwritten[digest] = data
        self.unreadable_digests.discard(digest)
        self._unwritten_bytes += len(data)
        self._has_changes.set()
        if self._unwritten_bytes >= _PACK_BYTES:
            self._has_full_pack.set()

    def discard_blob(self, digest: bytes) -> None:
        self._unwritten_bytes -= len(self._unwritten.pop(digest, b""))
        if extent := self._extents.pop(digest, None):
            self.unreadable_digests.discard(digest)
            self._remove_extent(extent)
            self._has_changes.set()

    def discard_recent_blobs(self, digests: Iterable[bytes]) -> None:
        """Discard those of digests that have probably not reached the disk."""
        cutoff = time.monotonic() - _WRITEBACK_DELAY_S
        for digest in digests:
            if (extent := self._extents.get(digest)) is None or extent.pack.written_at > cutoff:
                self.discard_blob(digest)

    def has_high_write_rate(self) -> bool:
        recent = self._recent_packs
        while recent and recent[0].written_at < time.monotonic() - _WRITEBACK_DELAY_S:
            recent.popleft()
        return sum(len(pack.sizes) for pack in recent) >= _HIGH_RATE_BLOB_COUNT

    def allow_dead_bytes(self, dead_bytes: int) -> None:
        """Let deleted blobs occupy up to dead_bytes more than byte_count includes."""
        self._allowed_dead_bytes = min(max(dead_bytes, 0), _MAX_ALLOWED_DEAD_BYTES)

    def locate_blob(self, digest: bytes) -> bytes | tuple[Path, int, int] | None:
        """Return the blob's unchecked content, or its pack, offset and size."""
        if (data := self._unwritten.get(digest)) is not None:
            return data
        extent = self._extents.get(digest)
        return (extent.pack.path, extent.offset, extent.size) if extent else None

    def read_blob(self, digest: bytes) -> bytes | None:
        """Return the blob, or None if it is missing or damaged. Blocks."""
        (data,) = self.read_blobs([digest])
        return data

    def read_blobs(self, digests: Iterable[bytes], unreadable: set[bytes] | None = None) -> Iterator[bytes | None]:
        """Like read_blob for each of digests. A pack stays open while consecutive blobs are in it.

        The digests that have a read error are added to unreadable.
        """
        open_path, descriptor = None, -1

        def read_content(digest: bytes) -> bytes | None:
            nonlocal open_path, descriptor
            if not isinstance(location := self.locate_blob(digest), tuple):
                return location
            path, offset, size = location
            try:
                if path is not open_path:
                    open_path = None
                    stack.close()
                    descriptor, open_path = os.open(path, os.O_RDONLY | os.O_NONBLOCK), path
                    stack.callback(os.close, descriptor)
                return os.pread(descriptor, size, offset)
            except OSError as error:
                if unreadable is not None and not isinstance(error, FileNotFoundError):
                    unreadable.add(digest)
                return None

        with ExitStack() as stack:
            for digest in digests:
                contents = map(read_content, [digest, digest])  # A compaction may move it during the first read.
                yield next((data for data in contents if data is not None and sha256(data).digest() == digest), None)

    def read_cached_blob(self, digest: bytes) -> bytes | None:
        """Return the blob's unchecked content if all of it is in memory or in the page cache."""
        if digest in self._unwritten or (extent := self._extents.get(digest)) is None:
            return self._unwritten.get(digest)
        descriptors = self._descriptors
        try:
            if extent.pack not in descriptors:
                if len(descriptors) >= _MAX_OPEN_PACKS:
                    os.close(descriptors.pop(next(iter(descriptors))))
                descriptors[extent.pack] = os.open(extent.pack.path, os.O_RDONLY | os.O_NONBLOCK)
            data = bytes(self._reader.read_range(descriptors[extent.pack], extent.size, extent.offset))
        except OSError:
            return None
        return data if len(data) == extent.size else None

    async def check_blobs(self, digests: Iterable[bytes]) -> None:
        """Like discard_damaged, but skips the recently checked ones. Their readers still check the digest."""
        now = time.monotonic()
        checked_until, unchecked = now + _CHECK_VALIDITY_S, []
        for digest in digests:
            if (extent := self._extents.get(digest)) is None or extent.checked_until <= now or digest not in self:
                unchecked.append(digest)
                if extent:
                    extent.checked_until = checked_until
        await self.discard_damaged(unchecked)

    async def discard_damaged(self, digests: Iterable[bytes]) -> None:
        """Discard the corrupt ones of digests, and update unreadable_digests."""
        unreadable: set[bytes] = set()

        def list_damaged() -> list[bytes]:
            contents = self.read_blobs(present, unreadable)
            return [digest for digest, data in zip(present, contents, strict=True) if data is None]

        if present := [digest for digest in digests if digest in self or digest in self.unreadable_digests]:
            damaged = await run_blocking(list_damaged)
            self.unreadable_digests.difference_update(present)
            for digest in damaged:
                if digest not in self or sha256(self.read_cached_blob(digest) or b"").digest() == digest:
                    continue
                if digest in unreadable:
                    logger.error("cannot read blob %s", digest.hex())
                    self.unreadable_digests.add(digest)
                else:
                    logger.error("deleting corrupt blob %s", digest.hex())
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
            moved_digests = [digest for pack in sparse_packs for digest in self._list_live_digests(pack)]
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
                self._recent_packs += new_packs
                self._unflushed_packs += new_packs
                for pack in new_packs:
                    self._add_pack(pack, self)
            await self.discard_damaged([digest for pack in sparse_packs for digest in self._list_live_digests(pack)])
            await self._delete_empty_packs()
            return True

    async def take_unflushed_paths(self) -> list[Path]:
        """Write the new blobs, and return the live packs that have been written since the previous call."""
        if self._unwritten:
            await self.write_changes()
        packs, self._unflushed_packs = self._unflushed_packs, []
        return [pack.path for pack in packs if pack.live_count]

    async def close(self) -> None:
        await self.write_changes()
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _list_live_digests(self, pack: _Pack) -> list[bytes]:
        return [digest for digest in pack.sizes if (extent := self._extents.get(digest)) and extent.pack is pack]

    def _select_sparse_packs(self) -> list[_Pack]:
        excess = self._total_bytes - self._allowed_dead_bytes - (1 + _MAX_DEAD_FRACTION) * self._live_bytes
        packs = [pack for pack in self._packs if pack.live_bytes < pack.size] if excess > 0 else []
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

        empty_packs, self._empty_packs = self._empty_packs, []
        for pack in self._descriptors.keys() & empty_packs:
            os.close(self._descriptors.pop(pack))
        if empty_packs:
            await run_blocking(unlink_files)

    def _write_packs(self, blobs: dict[bytes, bytes], moved_digests: list[bytes], new_packs: list[_Pack]) -> None:
        """Replacements get packs of their own. New blobs would be flushed with them, and soon leave those sparse."""
        replacements = {digest: data for digest, data in blobs.items() if digest in self._extents}
        self._write_batches([item for item in blobs.items() if item[0] not in replacements], False, new_packs)
        moved_digests = [digest for digest in moved_digests if digest not in blobs]
        moved = zip(moved_digests, self.read_blobs(moved_digests), strict=True)
        self._write_batches(chain(replacements.items(), moved), True, new_packs)

    def _write_batches(
        self, blobs: Iterable[tuple[bytes, bytes | None]], replaces_packs: bool, new_packs: list[_Pack]
    ) -> None:
        batch: dict[bytes, bytes] = {}
        batch_bytes = 0
        for digest, data in blobs:
            if data is not None:
                batch[digest] = data
                batch_bytes += len(data) + _ENTRY.size
            if batch_bytes >= 2 * _PACK_BYTES or len(batch) >= _MAX_PACK_BLOBS:
                new_packs.append(self._write_pack(batch, replaces_packs))
                batch, batch_bytes = {}, 0
        if batch:
            new_packs.append(self._write_pack(batch, replaces_packs))

    def _write_pack(self, blobs: dict[bytes, bytes], replaces_packs: bool) -> _Pack:
        """With replaces_packs it is flushed, because the packs that are deleted next may have been."""
        sizes = dict(zip(blobs, map(len, blobs.values()), strict=True))
        pack = _Pack(self._directory / f"{_NAME_PREFIX}{os.urandom(8).hex()}", sizes, written_at=time.monotonic())
        header = _COUNT.pack(len(sizes)) + b"".join(starmap(_ENTRY.pack, sizes.items()))
        try:
            with open(pack.path, "xb", buffering=0) as file:
                if os.writev(file.fileno(), [header, *blobs.values()]) < len(header) + sum(sizes.values()):
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            for path in (pack.path, self._directory) if replaces_packs else ():
                sync_path(path)
        except OSError:
            pack.path.unlink(missing_ok=True)
            raise
        return pack

    def _add_pack(self, pack: _Pack, live_digests: Container[bytes]) -> None:
        offset = _COUNT.size + _ENTRY.size * len(pack.sizes)
        for digest, size in pack.sizes.items():
            if digest in live_digests:
                previous, self._extents[digest] = self._extents.get(digest), _Extent(pack, offset, size)
                self._unwritten_bytes -= len(self._unwritten.pop(digest, b""))
                pack.live_bytes += size
                pack.live_count += 1
                if previous:
                    self._remove_extent(previous)
            offset += size
        if not pack.live_count:
            return self._empty_packs.append(pack)
        pack.size = sum(pack.sizes.values())
        self._packs.add(pack)
        self._live_bytes += pack.live_bytes
        self._total_bytes += pack.size

    def _remove_extent(self, extent: _Extent) -> None:
        pack = extent.pack
        pack.live_bytes -= extent.size
        pack.live_count -= 1
        self._live_bytes -= extent.size
        if not pack.live_count:
            self._packs.remove(pack)
            self._empty_packs.append(pack)
            self._total_bytes -= pack.size
