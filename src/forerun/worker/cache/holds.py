"""The task outputs and external files that a worker keeps until their holds are dropped, also across restarts."""

import asyncio
import logging
import time
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

from forerun.atomic import sync_existing_paths
from forerun.blocking import run_blocking
from forerun.concurrency import run_until_first
from forerun.costs.waiting import compute_flush_pause_s
from forerun.job.format.spec import ExternalFile
from forerun.outputs import FileSet
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.cache.hold_log import HoldEntry, HoldKey, HoldLog
from forerun.worker.cache.packs import WRITE_DELAY_S
from forerun.worker.cache.page_cache import write_back_file

logger = logging.getLogger(__name__)

_WRITEBACK_INTERVAL_S = 0.1  # The outputs of this interval share one switch to a thread.
_EXTERNAL = -1  # The partition under which a job's external files are held. A prefix of the digest is the task.


class HoldTable:
    """Owns the holds. An output's hold is a reference to its blobs in cache, whether or not they have arrived.

    An external file can be fetched again, so its hold only makes it the last to be evicted.
    """

    def __init__(self, cache: BlobCache, log: HoldLog) -> None:
        self._cache = cache
        self._log = log
        self._holds: dict[tuple[int, int], dict[HoldKey, HoldEntry]] = {}  # By (job key, partition).
        self._installing: list[HoldEntry] = []  # In the log, but not yet in _holds.
        self._has_changes = asyncio.Event()
        self._has_dirty_files = asyncio.Event()
        self._dirty_digests: dict[bytes, None] = {}  # Awaiting their writeback, oldest first.
        self._unflushed_digests: set[bytes] = set()  # Written back, and awaiting their flush.

    async def restore_holds(self, cluster_id: str) -> None:
        """Restore the holds and the blobs of the previous process."""
        entries = await run_blocking(lambda: {entry.key: entry for entry in self._log.read_entries()}.values())
        for entry in entries:
            self._add_hold(entry, is_logged=True)
        await self._compact_log()
        await self._cache.restore_blobs(dict(item for entry in entries for item in entry.blobs.items()), cluster_id)

    def hold_file_set(self, key: HoldKey, file_set: FileSet) -> Collection[bytes]:
        """Hold blobs, present or not, and return their digests. The hold survives a kill after WRITE_DELAY_S."""
        holds = self._holds.get((key.job_key, key.partition))
        return ((holds.get(key) if holds else None) or self._add_hold(_build_entry(key, file_set))).blobs

    def hold_external_files(self, job_key: int, files: Iterable[ExternalFile]) -> None:
        for file in files:
            key = HoldKey(job_key, _EXTERNAL, int.from_bytes(file.digest[:4]), file.digest)
            self._add_hold(HoldEntry(key, {file.digest: file.size}))

    async def hold_output(
        self, key: HoldKey, file_set: FileSet, blob_paths: Mapping[bytes, Path], is_audit: bool
    ) -> None:
        """Move blob_paths into the cache and hold them so that they survive a kill. A cancellation holds nothing.

        Only the primary's worker writes an output to its disk.
        """
        entry = _build_entry(key, file_set)
        async with self._cache.hold_blobs(blob_paths), self._cache.reserve_space(sum(entry.blobs.values())):
            self._installing.append(entry)
            self._append_entry(entry)
            try:
                await self._cache.install_blobs(blob_paths, self._log.write_entries)
            except BaseException:
                self._append_entry(self._find_hold(key) or HoldEntry(key, {}))
                raise
            finally:
                self._installing.remove(entry)
            self._add_hold(entry, is_logged=True)
            if not is_audit:
                self._keep_blobs(blob_paths)

    async def save_replicas(self, digests: Collection[bytes]) -> None:
        """Return once every hold survives a kill. The blobs of digests are flushed and kept like a primary's output."""
        await run_blocking(self._log.write_entries)
        self._keep_blobs(digests)

    def drop_replicas(self, job_key: int, partition: int, replicas: Iterable[tuple[int, bytes]]) -> None:
        """Drop the hold of each (task, output digest), whether produced or fetched here. Unknown ones are ignored."""
        holds = self._holds.get((job_key, partition), {})
        blob_digests: list[bytes] = []
        for task, digest in replicas:
            if entry := holds.pop(HoldKey(job_key, partition, task, digest), None):
                blob_digests += entry.blobs
                self._append_entry(HoldEntry(entry.key, {}))
        if partition == _EXTERNAL:
            for digest in blob_digests:
                self._cache.evictable.change_job_count(digest, -1)
        else:
            self._cache.remove_references(blob_digests)
        if not holds:
            self._holds.pop((job_key, partition), None)

    def drop_job(self, job_key: int) -> None:
        if hashed_bytes := self._cache.directory.hashed_bytes:
            logger.info("dropping the files of job key %d", job_key, extra={"hashed_bytes": hashed_bytes})
        for key in [key for key in self._holds if key[0] == job_key]:
            self.drop_replicas(*key, [(each.task, each.digest) for each in self._holds[key]])

    def has_disk_shortage(self) -> bool:
        """Return whether an execution has recently not fit beside holds that are still there."""
        return bool(self._holds) and self._cache.has_recent_shortage()

    def list_job_keys(self) -> list[int]:
        return list(dict.fromkeys(job_key for job_key, _ in self._holds))

    def list_partition_keys(self) -> list[tuple[int, int]]:
        """Return the job key and the index of each partition that has an output here."""
        return [key for key in self._holds if key[1] != _EXTERNAL]

    def list_replicas(self, job_key: int, partition: int) -> list[tuple[int, bytes, bool]]:
        """Return the task and the output digest of each hold, and whether all of its blobs are present."""
        entries = self._holds.get((job_key, partition), {}).values()
        return [(each.key.task, each.key.digest, self._cache.contains_blobs(each.blobs)) for each in entries]

    def list_blob_digests(self, job_key: int, partition: int, replicas: Iterable[tuple[int, bytes]]) -> list[bytes]:
        """Return the blobs of each (task, output digest) that is held."""
        entries = (self._find_hold(HoldKey(job_key, partition, *replica)) for replica in replicas)
        return [digest for entry in entries if entry for digest in entry.blobs]

    def list_external_digests(self, job_key: int) -> list[bytes]:
        return [key.digest for key in self._holds.get((job_key, _EXTERNAL), ())]

    async def maintain_log(self) -> None:
        """Write and compact the log and flush the outputs, in batches, until cancelled."""
        await run_until_first(self._write_back_continuously(), self._flush_continuously())

    async def flush_outputs(self) -> None:
        """Make the new outputs that are still held survive a power loss."""
        self._unflushed_digests.update(self._dirty_digests)
        await self._flush_written_outputs()

    async def _write_back_continuously(self) -> None:
        """An output without a hold is written too, because it stays for reuse."""
        while await self._has_dirty_files.wait():
            await asyncio.sleep(_WRITEBACK_INTERVAL_S)
            self._has_dirty_files.clear()
            digests = list(self._dirty_digests)
            await run_blocking(_write_back_files, list(map(self._cache.directory.get_path, digests)))
            for digest in digests:
                del self._dirty_digests[digest]
            self._unflushed_digests.update(digests)
            self._has_changes.set()

    async def _flush_continuously(self) -> None:
        next_flush_at = 0.0
        while await self._has_changes.wait():
            await asyncio.sleep(WRITE_DELAY_S)
            self._has_changes.clear()
            if time.monotonic() >= next_flush_at:
                next_flush_at = compute_flush_pause_s(await self._flush_written_outputs()) + time.monotonic()
            else:
                self._has_changes.set()
                await run_blocking(self._log.write_entries)
            if self._log.needs_compaction or not self._holds:
                await self._compact_log()

    async def _flush_written_outputs(self) -> float:
        """Returns the seconds that the disk took."""
        digests, self._unflushed_digests = self._unflushed_digests, set()
        directory = self._cache.directory
        paths = list(map(directory.get_path, digests - self._cache.select_missing_or_evictable(digests)))
        paths += await self._cache.packs.take_unflushed_paths()
        await run_blocking(self._log.write_entries)
        paths += [directory.root, self._log.path, self._log.path.parent] if paths else []
        return await run_blocking(_flush_paths, paths) if paths else 0

    def _keep_blobs(self, digests: Collection[bytes]) -> None:
        self._cache.directory.keep_copies(digests)
        self._dirty_digests.update(dict.fromkeys(digests))
        self._has_dirty_files.set()

    async def _compact_log(self) -> None:
        self._log.replace_entries([*self._installing, *(each for own in self._holds.values() for each in own.values())])
        await run_blocking(self._log.write_entries)

    def _find_hold(self, key: HoldKey) -> HoldEntry | None:
        holds = self._holds.get((key.job_key, key.partition))
        return holds.get(key) if holds else None

    def _add_hold(self, entry: HoldEntry, is_logged: bool = False) -> HoldEntry:
        """Ignores an entry that exists or has no blobs."""
        key = entry.key
        if entry.blobs and key not in (holds := self._holds.setdefault((key.job_key, key.partition), {})):
            holds[key] = entry
            if key.partition == _EXTERNAL:
                self._cache.evictable.change_job_count(key.digest, 1)
            else:
                self._cache.add_references(entry.blobs)
            if not is_logged:
                self._append_entry(entry)
        return entry

    def _append_entry(self, entry: HoldEntry) -> None:
        self._log.append_entry(entry)
        self._has_changes.set()


def _build_entry(key: HoldKey, file_set: FileSet) -> HoldEntry:
    return HoldEntry(key, {file.digest: file.size for file in file_set.files if file.data is None})


def _write_back_files(paths: list[Path]) -> None:
    for path in paths:
        write_back_file(path)


def _flush_paths(paths: list[Path]) -> float:
    started_at = time.monotonic()
    sync_existing_paths(paths)
    return time.monotonic() - started_at
