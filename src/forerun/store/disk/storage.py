"""The blobs on a store's disk, as the event loop sees them."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeVar

from forerun.atomic import sync_path
from forerun.blobs.client import Chunks
from forerun.blobs.files import DiskFullError, PartialFile
from forerun.blobs.protocol import CHUNK_BYTES, MIN_DISK_BYTES_PER_S, SLOW_READ_S, BlobEntry, SlowReadError
from forerun.blobs.reads import HANG_CHECK_INTERVAL_S, list_hanging_paths, run_reads
from forerun.concurrency import run_until_first
from forerun.errors import ClusterUnavailableError
from forerun.sink.blob_protocol import is_result_bucket, list_searched_buckets
from forerun.store.disk.batcher import Batcher, WriteBatcher
from forerun.store.disk.damage import BlobDamageLog
from forerun.store.disk.index import BlobIndex
from forerun.store.disk.indexer import Indexer
from forerun.store.disk.layout import NO_PACK, ROOT_BUCKET, Layout
from forerun.store.disk.packs import Extent
from forerun.store.disk.reader import HANG_TIMEOUT_S, BlobReader
from forerun.store.disk.write_queue import WRITE_TIMEOUT_S, DiskError, WriteQueue
from forerun.store.disk.writer import BlobWriter
from forerun.store.set_aside import list_set_aside_buckets
from forerun.store.space import DiskSpace

T = TypeVar("T")

logger = logging.getLogger(__name__)

DISK_ERRORS = (OSError, DiskFullError, ClusterUnavailableError)
_DISK_PROBE_INTERVAL_S = 10.0
_CHECKED_BUCKETS_PER_S = 20  # On average.
_DISK_POLL_INTERVAL_S = 1.0
_MAX_COPY_BYTES = 8 << 20


class BlobStorage:
    """Any method may raise one of DISK_ERRORS. run_checks must be running."""

    def __init__(self, root: Path) -> None:
        self.damage = BlobDamageLog()
        self._layout = Layout(root)
        self.temporary_directory = self._layout.temporary_directory
        self._index = BlobIndex(self._layout.index_path, self.damage, lambda: self.space.get_reserve_bytes())
        self._indexer = Indexer(self._layout, self._index, self.damage)
        self._reader = BlobReader(self._layout, self._index, self.damage)
        self._writer = BlobWriter(self._layout, self._index)
        self._batcher = WriteBatcher(self._write_batch)
        self._lookups = Batcher[None, tuple[set[bytes], set[bytes]]](self._look_up_digests)
        self._indexing_lock = asyncio.Lock()  # Keeps the indexer from taking a deletion for damage.
        self._indexed_reset_count: int | None = None  # The index is complete while its reset_count equals this.
        self._index_error = ""
        self._read_error = ""
        self._bucket_locks: dict[str, asyncio.Event] = {}  # By bucket. Set when it is unlocked.
        with suppress(OSError):  # The first check reports it.
            self._writer.create_directories()
            self._writer.delete_temporary_files()
            if not self._layout.index_path.exists() and self._layout.list_buckets():
                self.damage.report_damage(ROOT_BUCKET, f"{self._layout.index_path} is missing")
        self.space: DiskSpace = DiskSpace(root.parent)
        self._writes = WriteQueue(self.space)
        self.window = self._writes.window

    @property
    def created_bucket_count(self) -> int:
        return self._writer.created_bucket_count

    @property
    def deleted_count(self) -> int:
        return self._writer.deleted_count

    def close(self) -> None:
        self._index.close()

    def describe_problem(self) -> str:
        """Return why blobs cannot be written or read, or an empty string."""
        return (
            self._writes.describe_problem()
            or self._read_error
            or ("" if self._is_indexed() else self._describe_indexing())
        )

    async def run_checks(self) -> NoReturn:
        """Keep the index in line with the files, and find out whether the disk accepts writes and reads."""
        await run_until_first(self._check_disk_continuously(), self._probe_reads_continuously())

    async def _probe_reads_continuously(self) -> NoReturn:
        """Every read needs a reader thread and the index. check_disk would only hang along with either."""
        while True:
            is_readable = False
            with suppress(SlowReadError):
                is_readable = await run_reads(lambda: self._index.wait_until_unlocked(WRITE_TIMEOUT_S), WRITE_TIMEOUT_S)
            self._read_error = "" if is_readable else f"cannot read blobs: a read has waited for {WRITE_TIMEOUT_S:g} s"
            await asyncio.sleep(_DISK_PROBE_INTERVAL_S if is_readable else _DISK_POLL_INTERVAL_S)

    async def _check_disk_continuously(self) -> NoReturn:
        next_probe_at = next_check_at = 0.0
        while True:
            if (now := time.monotonic()) >= next_check_at or self.describe_problem():
                await self.check_disk()
                next_probe_at = now + _DISK_PROBE_INTERVAL_S
                next_check_at = max(next_probe_at, now + self._indexer.bucket_count / _CHECKED_BUCKETS_PER_S)
            elif now >= next_probe_at:
                await self._probe_disk()
                next_probe_at = now + _DISK_PROBE_INTERVAL_S
            with suppress(*DISK_ERRORS):
                await self.space.measure_disk()
            if list_hanging_paths(HANG_TIMEOUT_S):
                with suppress(*DISK_ERRORS):
                    await self._run_reads(self._reader.discard_hanging_files)
            await asyncio.sleep(_DISK_POLL_INTERVAL_S)

    async def check_disk(self) -> None:
        await asyncio.gather(self._update_index(), self._probe_disk())  # The probe reveals a disk that hangs.

    def read_entries(self, digests: list[bytes]) -> list[BlobEntry]:
        return self._read_indexed(lambda: self._reader.read_entries(digests))

    def read_chunk(self, digest: bytes, offset: int) -> bytes | None:
        return self._read_indexed(lambda: self._reader.read_chunk(digest, offset))

    def find_path(self, digest: bytes) -> Path | None:
        """Return the file of a blob that has one of its own. Blocks."""
        location = self._index.find_locations([digest]).get(digest)
        return self._reader.get_path(location) if location and location.pack == NO_PACK else None

    async def read_blobs(self, digests: Collection[bytes], timeout_s: float) -> dict[bytes, bytes]:
        """Return the content of the blobs that are intact. Raises SlowReadError once a read has taken timeout_s."""
        return await self._run_reads(lambda: self._reader.read_blobs(digests), timeout_s)

    async def verify_blob(self, digest: bytes) -> bool:
        return not await self.verify_blobs(None, [digest])

    async def verify_blobs(self, bucket: str | None, digests: Collection[bytes]) -> set[bytes]:
        """Hash blobs, and return the digests that have no intact copy in bucket, or in any bucket if that is None."""
        copies = partial(self._reader.iterate_intact_copies, digests, _list_searched_buckets(bucket))
        return set(digests) - await self._run_reads(lambda: {location.digest for location, _ in copies()})

    async def find_missing_digests(self, bucket: str | None, digests: Collection[bytes]) -> list[bytes]:
        """Like verify_blobs, but consults only the index."""
        if not digests:
            return []
        present = await self._run_reads(lambda: self._index.find_digests(digests, _list_searched_buckets(bucket)))
        return [digest for digest in digests if digest not in present]

    @asynccontextmanager
    async def lock_bucket(self, bucket: str) -> AsyncIterator[None]:
        """Every write begins with wait_for_bucket, so no later one relies on a blob that the context deletes."""
        await self.wait_for_bucket(bucket)
        self._bucket_locks[bucket] = asyncio.Event()
        try:
            yield
        finally:
            self._bucket_locks.pop(bucket).set()

    async def wait_for_bucket(self, bucket: str) -> None:
        """Return once no bucket is locked whose blobs count as present in bucket."""
        while self._bucket_locks and (locked := self._bucket_locks.keys() & list_searched_buckets(bucket)):
            await self._bucket_locks[locked.pop()].wait()

    async def adopt_blobs(
        self, bucket: str, digests: Collection[bytes], max_packed_bytes: int | None = None
    ) -> list[bytes]:
        """Add to bucket the blobs of which another bucket has an intact copy. Return the digests that it lacks.

        A copy from a pack that exceeds max_packed_bytes becomes a file, which further buckets link.
        """
        await self.wait_for_bucket(bucket)
        present, elsewhere = await self._lookups.run_in_batch(bucket, dict.fromkeys(digests))
        missing = [digest for digest in digests if digest not in present]
        if not (candidates := elsewhere.intersection(missing)):
            return missing
        with suppress(SlowReadError):  # Another node can supply the blob.
            while candidates and (copies := await self._run_reads(lambda: self._read_copies(candidates), SLOW_READ_S)):
                candidates.difference_update(copies)
                blobs = {key: copy for key, copy in copies.items() if isinstance(copy, bytes)}
                if blobs and max_packed_bytes is not None:
                    await self._write_batch(bucket, blobs, max_packed_bytes)
                else:
                    await self.write_blobs(bucket, blobs)
                if paths := {key: copy for key, copy in copies.items() if isinstance(copy, Path)}:
                    await self._run_write(bucket, partial(self._writer.link_files, bucket, paths))
        return await self.find_missing_digests(bucket, missing)

    async def write_blobs(self, bucket: str, blobs: Mapping[bytes, bytes]) -> None:
        if blobs:
            await self._batcher.write_blobs(bucket, blobs)

    async def write_into_reserve(self, bucket: str, blobs: Mapping[bytes, bytes]) -> None:
        await self.space.check_reserved_write(sum(map(len, blobs.values())))
        await self._run_write(bucket, lambda: self._writer.write_blobs(bucket, blobs))

    async def write_file(self, bucket: str, digest: bytes, data: bytes) -> None:
        """Write a blob of any size outside the packs, so that adopt_blobs links it."""
        await self._write_batch(bucket, {digest: data}, max_packed_bytes=0)

    async def write_entries(self, bucket: str, entries: memoryview, extents: list[Extent]) -> None:
        """Write padded entries whose digests were checked, from memory that starts at a page boundary."""
        async with (
            self.space.admit_write(len(entries), is_result_bucket(bucket)),
            self.window.admit_write(len(entries)),
        ):
            await self._run_write(bucket, lambda: self._writer.write_entries(bucket, entries, extents, is_aligned=True))

    async def write_chunks(self, bucket: str, file: PartialFile, size: int, chunks: Chunks) -> None:
        """Fill a file and flush it."""
        async with self.space.admit_write(size, is_result_bucket(bucket)) as record_write:
            await self.window.write_chunks(file, size, chunks, record_write)

    async def install_file(self, bucket: str, digest: bytes, path: Path) -> None:
        await self.space.check_reserve(is_result_bucket(bucket))
        timeout_s = WRITE_TIMEOUT_S + (await self._run_reads(path.stat)).st_size / MIN_DISK_BYTES_PER_S

        def flush_and_install() -> None:
            sync_path(path)
            self._writer.install_files(bucket, {digest: path})

        await self._run_write(bucket, flush_and_install, timeout_s)

    async def install_flushed_files(self, bucket: str, paths: Mapping[bytes, Path]) -> None:
        """Take over the file of each digest, with one flush of the directory and one index transaction."""
        await self.space.check_reserve(is_result_bucket(bucket))
        await self._run_write(bucket, lambda: self._writer.install_files(bucket, paths))

    async def create_bucket(self, bucket: str) -> None:
        await self._run_write(bucket, lambda: self._writer.create_bucket(bucket))

    async def list_buckets(self) -> list[str]:
        return await self._run_reads(self._layout.list_buckets)

    async def list_digests(self, bucket: str) -> set[bytes]:
        """Return the digests in bucket itself, without those that only count as present there."""
        return await self._run_reads(lambda: self._index.list_digests(bucket))

    async def count_retained_bytes(self) -> dict[str, int]:
        return await self._run_reads(self._index.count_retained_bytes)

    async def select_existing_buckets(self, buckets: list[str]) -> list[str]:
        return await self._run_reads(lambda: [each for each in buckets if self._layout.get_directory(each).is_dir()])

    async def list_set_aside_buckets(self) -> set[str]:
        return await self._run_reads(partial(list_set_aside_buckets, self._layout.root.parent))

    async def delete_bucket(self, bucket: str) -> None:
        """The caller starts no write to bucket meanwhile."""
        async with self._indexing_lock:
            await self._writes.wait_for_writes(bucket)
            try:
                await self._writes.run_write(bucket, lambda: self._writer.delete_bucket(bucket), timeout_s=None)
            except BaseException:
                self._indexed_reset_count = None  # The index may list deleted files.
                raise
            finally:
                self._writes.clear_error(bucket)
        await self._save_index()  # After a restart, the old file would report the bucket as missing.

    async def delete_blobs(self, bucket: str, digests: Collection[bytes]) -> None:
        """The caller starts no write of digests meanwhile."""
        async with self._indexing_lock:
            await self._writes.run_write(bucket, lambda: self._writer.delete_blobs(bucket, digests), timeout_s=None)
        names, deadline = set(map(bytes.hex, digests)), time.monotonic() + SLOW_READ_S
        while any(path.name in names for path in list_hanging_paths(0)) and time.monotonic() < deadline:
            await asyncio.sleep(HANG_CHECK_INTERVAL_S)  # An open file keeps its space.
        await self._save_index()

    async def compact_bucket(self, bucket: str) -> bool:
        """Free the space of every deleted blob of bucket. Returns False if that has to be tried again."""
        async with self._indexing_lock:
            await self._writes.run_write(bucket, lambda: self._writer.compact_bucket(bucket), timeout_s=None)
        await self._save_index()
        return not self._writer.has_sparse_packs(bucket)

    async def delete_migrated_files(self) -> None:
        async with self._indexing_lock:
            await self._writes.run_write(ROOT_BUCKET, self._writer.delete_migrated_files, timeout_s=None)

    async def rescan_bucket(self, bucket: str) -> None:
        """Index every intact blob of bucket and of its parent again, including those that were unreadable earlier."""
        async with self._indexing_lock:
            for name in set(_list_searched_buckets(bucket)).intersection(await self.list_buckets()):
                await self._run_reads(partial(self._indexer.update_bucket, name, None))

    async def read_fingerprints(self) -> dict[str, bytes]:
        return await self._run_reads(self._index.list_fingerprints)

    async def write_fingerprint(self, bucket: str, fingerprint: bytes) -> None:
        """Attach a value to bucket. If it survives a crash, so does the index of every blob that was written before."""
        await self._run_write(bucket, lambda: self._index.set_fingerprint(bucket, fingerprint))

    async def _update_index(self) -> None:
        try:
            async with self._indexing_lock:
                reset_count = self._index.reset_count
                is_rescan = reset_count != (self._indexed_reset_count or 0)
                await run_reads(lambda: self._indexer.update_index(is_rescan), HANG_TIMEOUT_S)
                self._indexed_reset_count, self._index_error = reset_count, ""
        except DISK_ERRORS as error:
            if str(error) != self._index_error:
                logger.warning("cannot index the blobs: %s", error)
            self._index_error = str(error)

    async def _probe_disk(self) -> None:
        for bucket in {ROOT_BUCKET, *self._writes.list_failed_buckets()}:
            with suppress(*DISK_ERRORS):
                await self._writes.run_write(bucket, partial(self._writer.probe_disk, bucket))
                self._writes.clear_error(bucket)
        await self._save_index()

    async def _save_index(self) -> None:
        if self._index.is_in_memory:
            with suppress(OSError):
                await asyncio.to_thread(self._index.move_to_disk)

    async def _look_up_digests(self, bucket: str, digests: Collection[bytes]) -> tuple[set[bytes], set[bytes]]:
        """Return those of digests that the index lists for bucket, and those that it lists only for other buckets."""

        def select_digests() -> tuple[set[bytes], set[bytes]]:
            present = self._index.find_digests(digests, _list_searched_buckets(bucket))
            return present, self._index.find_digests([each for each in digests if each not in present], ())

        return await self._run_reads(select_digests) if digests else (set(), set())

    def _read_copies(self, digests: Collection[bytes]) -> dict[bytes, bytes | Path]:
        copies: dict[bytes, bytes | Path] = {}
        byte_count = 0
        for location, data in self._reader.iterate_intact_copies(digests):
            has_own_file = location.pack == NO_PACK and location.bucket != ROOT_BUCKET
            copies[location.digest] = self._reader.get_path(location) if data is None or has_own_file else data
            if (byte_count := byte_count + location.size) >= _MAX_COPY_BYTES:
                break
        return copies

    def _is_indexed(self) -> bool:
        return self._indexed_reset_count == self._index.reset_count

    def _describe_indexing(self) -> str:
        return f"cannot index the blobs: {self._index_error}" if self._index_error else "indexing the blobs"

    def _read_indexed(self, function: Callable[[], T]) -> T:
        """An incomplete index would report blobs as missing."""
        if self._is_indexed():
            result = function()
            if self._is_indexed():
                return result
        raise (OSError if self._index_error else SlowReadError)(self._describe_indexing())

    async def _run_reads(self, function: Callable[[], T], timeout_s: float = HANG_TIMEOUT_S) -> T:
        try:
            return await run_reads(lambda: self._read_indexed(function), timeout_s)
        except OSError as error:
            raise DiskError(f"cannot read blobs: {error}") from error

    async def _write_batch(
        self, bucket: str, blobs: Mapping[bytes, bytes], max_packed_bytes: int = CHUNK_BYTES
    ) -> None:
        byte_count = sum(map(len, blobs.values()))
        async with self.space.admit_write(byte_count, is_result_bucket(bucket)), self.window.admit_write(byte_count):
            await self._run_write(bucket, lambda: self._writer.write_blobs(bucket, blobs, max_packed_bytes))

    async def _run_write(self, bucket: str, function: Callable[[], object], timeout_s: float = WRITE_TIMEOUT_S) -> None:
        if not self._is_indexed():
            raise ClusterUnavailableError(self._describe_indexing())
        await self._writes.run_write(bucket, function, timeout_s)


def _list_searched_buckets(bucket: str | None) -> list[str]:
    return [] if bucket is None else list(list_searched_buckets(bucket))
