"""The small blobs of one job in a backup. See journal/backup-packs.md.

A *pack* consists of blobs, their table and the table's length, and is named by its digest. A file beside it has another
copy of the table. Packs are only added, so a blob that has been repaired is in several.
"""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator
from contextlib import suppress
from hashlib import sha256

from msgspec import msgpack

from forerun.blocking import run_blocking
from forerun.concurrency import run_for_each
from forerun.formats import StoredFormat
from forerun.sink.backup_archive import BackupArchive, JobIdentity, add_checksum, remove_checksum

PACK_BYTES = 15 << 20  # With one more blob, a pack still needs only one PUT.
_CONCURRENT_PACKS = 8
_LENGTH_BYTES = 8
_TABLE_ENTRY_BYTES = 39
_TABLE_SUFFIX = ".table"

_Table = dict[bytes, int]  # The size of each blob by its digest, in the order of the pack.
_TABLE_FORMAT = StoredFormat("backup-pack", 1, _Table)

BlobConsumer = Callable[[dict[bytes, bytes]], Awaitable[None]]


class JobPacks:
    def __init__(self, archive: BackupArchive, identity: JobIdentity) -> None:
        self.sizes: dict[bytes, int] = {}  # Of every blob that a table lists.
        self.has_deferred_tables = False  # A call of load_tables with is_required may find more.
        self._archive = archive
        self._directory = f"packs/{sha256(msgpack.encode(identity)).hexdigest()[:32]}"
        self._tables: dict[bytes, _Table] = {}  # By the pack's digest, newest first.
        self._intact_digests: set[bytes] = set()  # This object has hashed or written them.
        self._unwritten_blobs: dict[bytes, bytes] = {}  # Including those of a write that has failed or not ended.
        self._next_pack: dict[bytes, bytes] = {}
        self._next_pack_bytes = 0
        self._last_pack = b"", b""  # Its digest and content. All blobs of a small job are in one.

    async def load_tables(self, is_required: bool = False) -> None:
        """Also finds the packs of a backup that was killed."""
        tables: dict[bytes, _Table] = {}
        for name in await self._archive.list_files(self._directory):
            with suppress(ValueError):
                tables[bytes.fromhex(name.removesuffix(_TABLE_SUFFIX))] = {}

        async def load_table(pack: bytes) -> None:
            path = self._get_path(pack) + _TABLE_SUFFIX
            if (data := remove_checksum(await self._archive.read_file(path, is_required))) is None:
                content = await self._read_pack(pack, is_required)
                data = remove_checksum(content[:-_LENGTH_BYTES][-int.from_bytes(content[-_LENGTH_BYTES:]) :])
                if data and self._archive.is_writing:
                    await self._archive.write_file(path, add_checksum(data))
            tables[pack] = _TABLE_FORMAT.decode(data) if data else {}

        await run_for_each(load_table, tables, _CONCURRENT_PACKS)
        self._tables = tables
        self.has_deferred_tables = not (is_required or self._archive.is_writing or all(tables.values()))
        for table in tables.values():
            self.sizes |= table

    def group_digests(self, digests: Iterable[bytes]) -> dict[bytes, set[bytes]]:
        """Return those of digests that are packed, by the digest of the newest pack that has them."""
        remaining, groups = set(digests), {}
        for pack, table in self._tables.items():
            if group := table.keys() & remaining:
                groups[pack] = group
                remaining -= group
        return groups

    def describe_location(self, digest: bytes) -> str:
        return f"blob {digest.hex()} in {self._archive.format_path(self._get_path(min(self.group_digests([digest]))))}"

    async def read_blobs(self, digests: Iterable[bytes], consume: BlobConsumer) -> set[bytes]:
        """Pass the intact blobs to consume, and return the other digests. Reads each pack at most once."""
        missing = set(digests)
        if unwritten := {digest: self._unwritten_blobs[digest] for digest in self._unwritten_blobs.keys() & missing}:
            await consume(unwritten)
            missing -= unwritten.keys()
        candidates = defaultdict[bytes, list[bytes]](list)  # The untried packs of each digest.
        for pack, table in self._tables.items():
            for digest in table.keys() & missing:
                candidates[digest].append(pack)

        async def read_group(pack: bytes) -> None:
            blobs = dict(_iterate_intact_blobs(await self._read_pack(pack), self._tables[pack], groups[pack]))
            missing.difference_update(blobs)
            self._intact_digests.update(blobs)
            await consume(blobs)

        while True:
            groups = defaultdict[bytes, set[bytes]](set)
            for digest in filter(candidates.get, missing):
                groups[candidates[digest].pop(0)].add(digest)
            if not groups:
                return missing
            await run_for_each(read_group, groups, _CONCURRENT_PACKS)

    async def select_damaged(self, digests: Iterable[bytes]) -> set[bytes]:
        """Hash the blobs, and return those of digests that no pack has intact."""

        async def hash_pack(pack: bytes) -> None:
            if (await run_blocking(sha256, await self._read_pack(pack))).digest() == pack:
                self._intact_digests.update(self._tables[pack])

        async def discard_blobs(blobs: dict[bytes, bytes]) -> None:
            pass

        unknown = set(digests) - self._intact_digests
        await run_for_each(hash_pack, self.group_digests(unknown), _CONCURRENT_PACKS)
        return await self.read_blobs(unknown - self._intact_digests, discard_blobs)

    async def add_blobs(self, blobs: dict[bytes, bytes]) -> None:
        """They can be read at once, and are in the archive after flush_blobs."""
        for digest, data in blobs.items():
            self._unwritten_blobs[digest] = self._next_pack[digest] = data
            self._next_pack_bytes += len(data) + _TABLE_ENTRY_BYTES
            if self._next_pack_bytes >= PACK_BYTES:
                await self._write_pack(self._next_pack)

    async def flush_blobs(self) -> None:
        if self._unwritten_blobs:
            await self._write_pack(self._unwritten_blobs.copy())

    async def _write_pack(self, blobs: dict[bytes, bytes]) -> None:
        self._next_pack, self._next_pack_bytes = {}, 0
        table = {digest: len(data) for digest, data in blobs.items()}
        table_data = add_checksum(_TABLE_FORMAT.encode(table))
        content = b"".join([*blobs.values(), table_data, len(table_data).to_bytes(_LENGTH_BYTES)])
        pack = (await run_blocking(sha256, content)).digest()
        await self._archive.write_file(self._get_path(pack), content)
        await self._archive.write_file(self._get_path(pack) + _TABLE_SUFFIX, table_data)
        self._tables, self._last_pack = {pack: table} | self._tables, (pack, content)
        self.sizes |= table
        self._intact_digests.update(table)
        for digest in table:
            self._unwritten_blobs.pop(digest, None)

    def _get_path(self, pack: bytes) -> str:
        return f"{self._directory}/{pack.hex()}"

    async def _read_pack(self, pack: bytes, is_required: bool = True) -> bytes:
        if not is_required:  # The cache must not keep the result of a read that was not retried.
            return await self._archive.read_file(self._get_path(pack), is_required)
        if pack != self._last_pack[0]:
            self._last_pack = pack, await self._archive.read_file(self._get_path(pack))
        return self._last_pack[1]


def _iterate_intact_blobs(content: bytes, table: _Table, digests: Collection[bytes]) -> Iterator[tuple[bytes, bytes]]:
    offset = 0
    for digest, size in table.items():
        if digest in digests and sha256(data := content[offset : offset + size]).digest() == digest:
            yield digest, data
        offset += size
