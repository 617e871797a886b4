"""A worker's blobs: how long each is kept, and when it is hashed. See journal/worker-cache.md."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from forerun.blobs.files import run_disk_io
from forerun.blocking import run_blocking
from forerun.worker.cache.blob_files import BlobCopy, BlobFiles
from forerun.worker.cache.disk import Disk, is_writeback_behind
from forerun.worker.cache.eviction import EvictionQueue
from forerun.worker.cache.local_blobs import LocalBlobs
from forerun.worker.cache.packs import PackStore

MAX_FILES_ON_LOOP = 32  # Inspecting this many files takes about as long as the switch to a thread.
CACHE_SCRUB_INTERVAL_S = 3600.0

_SCRUB_TIME_SHARE = 0.05  # Of one thread.
_SCRUB_POLLS_PER_INTERVAL = 10
_FREE_SPACE_POLL_INTERVAL_S = 1.0
_SHORTAGE_DURATION_S = 15.0
SHORTAGE_REPORT_DURATION_S = 20.0  # Longer than the interval of pings, and than the delay of a retry.
_UNCOMPACTED_FRACTION = 0.05  # Of the unused budget, for deleted blobs in packs that may soon be empty.


class BlobCache:
    """Keeps each blob while a hold or an execution refers to it, and then for as long as the budget has room.

    Referenced blobs may exceed the budget. The schedulers keep them within it.
    """

    def __init__(self, root: Path, budget_mb: int | None) -> None:
        self.directory = BlobFiles(root)
        self.packs = PackStore(root)
        self.blobs = LocalBlobs(self.directory, self.packs)
        self.disk = Disk(root, 0, budget_mb)
        self.evictable = EvictionQueue()
        self._budget_mb = budget_mb
        self._budget_bytes = self.disk.compute_limits(0)[1]
        self._reserved_bytes = 0
        self._shortage_until = self._shortage_reported_until = 0.0
        self._is_disk_busy = False
        self._may_evict = asyncio.Event()
        self._reference_counts: dict[bytes, int] = {}
        self._deletions: dict[bytes, asyncio.Task[None]] = {}
        self._operations: dict[bytes, asyncio.Future[None]] = {}  # The one running fetch, installation or hash.

    async def restore_blobs(self, sizes: Mapping[bytes, int], cluster_id: str) -> None:
        """Index the previous process's blobs, given the sizes of the referenced ones. Another cluster's are deleted."""
        packed_digests = await run_blocking(self.packs.restore_packs)
        self._make_evictable(dict.fromkeys(packed_digests + await run_blocking(self.directory.restore_files, sizes)))
        marker = self.directory.root / f"cluster-{cluster_id}"
        if not marker.exists():
            await self.evict_all()
            with suppress(OSError):
                for other in self.directory.root.glob("cluster-*"):
                    other.rmdir()
                marker.mkdir()
        self.disk = Disk(self.directory.root, self.byte_count, self._budget_mb)
        await self._evict_excess(counts_reservations=False)

    @property
    def byte_count(self) -> int:
        return self.directory.byte_count + self.packs.byte_count

    def get_usage(self, additional_bytes: int = 0) -> float:
        """Return the share of the budget that would be used after every possible eviction."""
        used_bytes = self.byte_count + self._reserved_bytes - self.evictable.byte_count + additional_bytes
        return max(used_bytes, 0) / max(self._budget_bytes, 1)

    def record_shortage(self) -> None:
        self._shortage_until = time.monotonic() + _SHORTAGE_DURATION_S
        self._shortage_reported_until = time.monotonic() + SHORTAGE_REPORT_DURATION_S

    def has_recent_shortage(self) -> bool:
        return time.monotonic() < self._shortage_reported_until

    def take_shortage(self) -> bool:
        """Return whether something has not fit recently, and since the last call."""
        until, self._shortage_until = self._shortage_until, 0
        return time.monotonic() < until

    @asynccontextmanager
    async def reserve_space(self, byte_count: int) -> AsyncIterator[None]:
        """Evict blobs so that the block can add byte_count bytes within the budget, as far as that is possible."""
        self._reserved_bytes += byte_count
        try:
            await self._evict_excess(counts_reservations=True)
            yield
        finally:
            self._reserved_bytes -= byte_count

    async def evict_all(self) -> None:
        self._queue_deletions(self.evictable.take_blobs(0, self.evictable.byte_count))
        await self.wait_for_deletions()
        self.packs.allow_dead_bytes(0)
        await self.packs.write_changes()

    async def follow_free_space(self) -> None:
        """Evict as commands and other programs fill the disk, until cancelled."""
        while True:
            self._may_evict.clear()
            with suppress(OSError):  # A shortage of descriptors or memory passes, and the next poll tries again.
                self._is_disk_busy = self.packs.has_high_write_rate() and is_writeback_behind()
                await self._evict_excess(counts_reservations=False)  # Their blobs may already be in byte_count.
            timer = asyncio.get_running_loop().call_later(_FREE_SPACE_POLL_INTERVAL_S, self._may_evict.set)
            await self._may_evict.wait()
            timer.cancel()

    async def _evict_excess(self, counts_reservations: bool) -> None:
        while True:
            reserved_bytes = self._reserved_bytes if counts_reservations else 0
            used_bytes = self.byte_count + reserved_bytes
            unreferenced_limit, self._budget_bytes = self.disk.compute_limits(self.byte_count)
            excess = used_bytes - self._budget_bytes
            self.packs.allow_dead_bytes(int(-excess * _UNCOMPACTED_FRACTION))
            if not self._deletions:
                self._queue_deletions(self.evictable.take_blobs(used_bytes - unreferenced_limit, excess))
            if self.byte_count + reserved_bytes <= self._budget_bytes:
                return
            if not self._deletions:
                return self.record_shortage()
            await self.wait_for_deletions()

    def add_references(self, digests: Iterable[bytes]) -> None:
        counts = self._reference_counts
        for digest in digests:
            if digest not in counts:
                self.evictable.remove_blob(digest)
            counts[digest] = counts.get(digest, 0) + 1

    def remove_references(self, digests: Iterable[bytes]) -> None:
        counts, unreferenced = self._reference_counts, []
        for digest in digests:
            if count := counts.pop(digest) - 1:
                counts[digest] = count
            elif digest not in self._deletions:
                unreferenced.append(digest)
        if self._is_disk_busy:  # A later job might reuse them, but writing them would slow the running one.
            self.packs.discard_recent_blobs(unreferenced)
        self._make_evictable(unreferenced)
        self.request_eviction()

    def request_eviction(self) -> None:
        if self.byte_count > self._budget_bytes:
            self._may_evict.set()

    def _make_evictable(self, digests: Collection[bytes]) -> None:
        """Make those of digests evictable that are present and have no reference."""
        copies = self.directory.get_copies(digests)
        for digest in digests:
            disk_bytes = self.packs.get_disk_bytes(digest) + (copies[digest].disk_bytes if digest in copies else 0)
            if disk_bytes and digest not in self._reference_counts:
                self.evictable.add_blob(digest, disk_bytes, digest in copies and copies[digest].is_spare)

    @asynccontextmanager
    async def hold_blobs(self, digests: Collection[bytes]) -> AsyncIterator[None]:
        """Prevent the deletion of digests. A blob may be added or hashed only while it is held."""
        self.add_references(digests)
        try:
            if deletions := {self._deletions[digest] for digest in digests if digest in self._deletions}:
                await asyncio.wait(deletions)
            yield
        finally:
            self.remove_references(digests)

    def contains_blobs(self, digests: Collection[bytes]) -> bool:
        return not self.blobs.select_missing(digests) and self._deletions.keys().isdisjoint(digests)

    def select_missing_or_evictable(self, digests: Collection[bytes]) -> set[bytes]:
        return {digest for digest in digests if digest not in self._reference_counts}.union(
            self.blobs.select_missing(digests)
        )

    async def fetch_blobs(self, digests: Collection[bytes], fetch: Callable[[list[bytes]], Awaitable[None]]) -> None:
        """Call fetch for those of the held digests that are missing.

        Concurrent calls share the work for a digest. If the other call fails or is cancelled, this one takes over.
        """
        await self._run_exclusively(digests, self.blobs.select_missing, fetch)

    async def unpack_blobs(self, digests: Iterable[bytes]) -> None:
        """Give each of the held digests that is only in a pack a file of its own."""
        packed = [digest for digest in digests if digest in self.packs]
        await self._run_exclusively(
            packed, self.directory.select_missing, lambda own: run_disk_io(self.blobs.unpack_blobs, own)
        )

    async def install_blobs(self, paths: Mapping[bytes, Path], finish: Callable[[], None]) -> None:
        """Move in the file of each held digest, which was just hashed, or delete it if an intact copy exists.

        A new file is spare until keep_copies is called. The blocking function finish runs last, in the same thread,
        because each switch to a thread costs CPU time.
        """
        remaining_paths = dict(paths)

        def move_files(missing: list[bytes]) -> None:
            for digest in missing:
                self.directory.move_file(digest, remaining_paths.pop(digest), is_spare=True)
            if not remaining_paths:
                finish()

        def delete_remaining_files() -> None:
            for path in remaining_paths.values():
                self.directory.delete_duplicate(path)
            finish()

        # The output may be a recomputation of the very blob that is damaged here.
        self.suspect_blobs(paths)
        await self.hash_suspect_blobs(paths)
        await self._run_exclusively(paths, self.directory.select_missing, lambda own: run_disk_io(move_files, own))
        if remaining_paths:
            await run_blocking(delete_remaining_files)

    def suspect_blobs(self, digests: Iterable[bytes]) -> None:
        self.directory.suspect_copies(digests)

    async def hash_suspect_blobs(self, digests: Iterable[bytes]) -> None:
        """Hash those of the held digests that are suspect, and delete the damaged ones."""
        copies = self.directory.get_copies(digests).items()
        await self._hash_blobs({key: copy.suspected_at for key, copy in copies if copy.hashed_at <= copy.suspected_at})

    async def find_changed_blobs(self, copies: Mapping[bytes, BlobCopy]) -> list[bytes]:
        """Return the digests whose files were written, replaced or deleted since get_copies returned copies."""

        def compare_files() -> list[bytes]:
            return [digest for digest, copy in copies.items() if not self.directory.is_unchanged(digest, copy)]

        return compare_files() if len(copies) <= MAX_FILES_ON_LOOP else await run_blocking(compare_files)

    async def scrub_blobs(self) -> None:
        """Hash the blobs that survived a restart or were last hashed CACHE_SCRUB_INTERVAL_S ago, until cancelled."""
        while True:
            await self.packs.discard_damaged(list(self.packs.unreadable_digests))
            cutoff = time.monotonic() - CACHE_SCRUB_INTERVAL_S
            for digest in self.directory.list_hashed_before(cutoff):
                if digest not in self._reference_counts:
                    self.suspect_blobs([digest])
                    continue
                started_at = time.monotonic()
                async with self.hold_blobs([digest]):
                    await self._hash_blobs({digest: cutoff})
                await asyncio.sleep((time.monotonic() - started_at) / _SCRUB_TIME_SHARE)
            await asyncio.sleep(CACHE_SCRUB_INTERVAL_S / _SCRUB_POLLS_PER_INTERVAL)

    async def wait_for_deletions(self) -> None:
        if self._deletions:
            await asyncio.wait(set(self._deletions.values()))

    async def _hash_blobs(self, cutoffs: Mapping[bytes, float]) -> None:
        """Return once each blob is deleted, or has passed a hash that started after its cutoff time."""

        def select_unhashed(digests: Iterable[bytes]) -> list[bytes]:
            return [
                digest
                for digest, copy in self.directory.get_copies(digests).items()
                if copy.hashed_at <= cutoffs[digest]
            ]

        await self._run_exclusively(cutoffs, select_unhashed, lambda own: run_blocking(self.directory.hash_files, own))

    async def _run_exclusively(
        self,
        digests: Iterable[bytes],
        select: Callable[[Iterable[bytes]], list[bytes]],
        operation: Callable[[list[bytes]], Awaitable[None]],
    ) -> None:
        """Apply operation to the selected digests. One that has another operation is selected again after that."""
        while pending := select(dict.fromkeys(digests)):
            digests = other_operations = {key: self._operations[key] for key in pending if key in self._operations}
            if own_digests := [digest for digest in pending if digest not in other_operations]:
                completion = asyncio.get_running_loop().create_future()
                self._operations.update(dict.fromkeys(own_digests, completion))
                try:
                    await operation(own_digests)
                finally:
                    completion.set_result(None)
                    for digest in own_digests:
                        del self._operations[digest]
            if other_operations:
                await asyncio.wait(set(other_operations.values()))

    def _queue_deletions(self, digests: list[bytes]) -> None:
        for digest in digests:
            self.packs.discard_blob(digest)
        if digests := list(self.directory.get_copies(digests)):
            self._deletions.update(dict.fromkeys(digests, asyncio.create_task(self._delete_blobs(digests))))

    async def _delete_blobs(self, digests: list[bytes]) -> None:
        def unlink_files() -> None:
            for digest in digests:
                self.directory.delete_blob(digest)

        try:
            await run_blocking(unlink_files)
        finally:
            for digest in digests:
                del self._deletions[digest]
            self._make_evictable(digests)  # One may have been added to a pack meanwhile.
