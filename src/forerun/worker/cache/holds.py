"""The task outputs and external files that a worker keeps until they are released, also across restarts."""

import asyncio
from collections.abc import Collection, Iterable, Mapping
from itertools import chain
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.job.format.spec import ExternalFile
from forerun.outputs import FileSet
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.cache.hold_log import HoldEntry, HoldKey, HoldLog
from forerun.worker.cache.packs import WRITE_DELAY_S

_EXTERNAL = -1  # The partition under which a job's external files are held. A prefix of the digest is the task.


class HoldTable:
    """Owns the holds. An output's hold is a reference to its blobs in cache, whether or not they have arrived.

    An external file can be fetched again, so its hold only makes it the last to be evicted.
    """

    def __init__(self, cache: BlobCache, log: HoldLog) -> None:
        self._cache = cache
        self._log = log
        self._holds: dict[tuple[int, int], dict[int, tuple[HoldEntry, ...]]] = {}  # By (job key, partition) and task.
        self._installing: list[HoldEntry] = []  # In the log, but not yet in _holds.
        self._has_unwritten_entries = asyncio.Event()
        self._unsynced_digests: list[bytes] = []

    async def restore_holds(self, cluster_id: str) -> None:
        """Restore the holds and the blobs of the previous process."""
        entries = await run_blocking(lambda: {entry.key: entry for entry in self._log.read_entries()})
        sizes: dict[bytes, int] = {}
        for entry in entries.values():
            if entry.blobs:
                self._add_hold(entry)
                sizes |= entry.blobs
        await self._compact_log()
        await self._cache.restore_blobs(sizes, cluster_id)

    def hold_file_set(self, key: HoldKey, file_set: FileSet) -> Collection[bytes]:
        """Hold blobs, present or not, and return their digests. The hold survives a kill after WRITE_DELAY_S."""
        if held := self._find_hold(key):
            return held.blobs
        if (entry := _build_entry(key, file_set)).blobs:
            self._add_hold(entry)
            self._append_entry(entry)
        return entry.blobs

    def hold_external_files(self, job_key: int, files: Iterable[ExternalFile]) -> None:
        for file in files:
            if not self._find_hold(key := HoldKey(job_key, _EXTERNAL, int.from_bytes(file.digest[:4]), file.digest)):
                entry = HoldEntry(key, {file.digest: file.size})
                self._add_hold(entry)
                self._append_entry(entry)

    async def hold_output(self, key: HoldKey, file_set: FileSet, blob_paths: Mapping[bytes, Path]) -> None:
        """Move blob_paths into the cache and hold them so that they survive a kill. A cancellation holds nothing."""
        entry = _build_entry(key, file_set)
        async with self._cache.hold_blobs(blob_paths), self._cache.reserve_space(sum(entry.blobs.values())):
            self._installing.append(entry)
            self._append_entry(entry)
            try:
                await self._cache.install_blobs(blob_paths, self._log.write_entries)
            except BaseException:
                if not self._find_hold(key):
                    self._append_entry(HoldEntry(key, {}))
                raise
            finally:
                self._installing.remove(entry)
            if not self._find_hold(key):
                self._add_hold(entry)

    async def write_holds(self) -> None:
        """Return once every hold survives a kill."""
        await run_blocking(self._log.write_entries)

    def schedule_sync(self, digests: Iterable[bytes]) -> None:
        """Have the background task flush these blobs and all holds to the disk, ahead of the kernel's writeback."""
        self._unsynced_digests += digests
        self._has_unwritten_entries.set()

    def release_replicas(self, job_key: int, partition: int, replicas: Iterable[tuple[int, bytes]]) -> None:
        tasks = self._holds.get((job_key, partition), {})
        blob_digests: list[bytes] = []
        for task, digest in replicas:
            for entry in tasks.pop(task, ()):
                if entry.key.digest == digest:
                    blob_digests += entry.blobs
                    self._log.append_entry(HoldEntry(entry.key, {}))
                else:
                    tasks[task] = (*tasks.get(task, ()), entry)
        self._has_unwritten_entries.set()
        if partition == _EXTERNAL:
            for digest in blob_digests:
                self._cache.evictable.change_job_count(digest, -1)
        else:
            self._cache.remove_references(blob_digests)
        if not tasks:
            self._holds.pop((job_key, partition), None)

    def release_job(self, job_key: int) -> None:
        for key in [key for key in self._holds if key[0] == job_key]:
            self.release_replicas(*key, [(each.key.task, each.key.digest) for each in self._iterate_entries(*key)])

    def list_job_keys(self) -> list[int]:
        return list(dict.fromkeys(job_key for job_key, _ in self._holds))

    def list_replicas(self, job_key: int, partition: int) -> list[tuple[int, bytes, bool]]:
        return [
            (entry.key.task, entry.key.digest, self._cache.contains_blobs(entry.blobs))
            for entry in self._iterate_entries(job_key, partition)
        ]

    def list_blob_digests(self, job_key: int, partition: int, tasks: Iterable[int]) -> list[bytes]:
        """Return the blobs of every held output of tasks."""
        holds = self._holds.get((job_key, partition), {})
        return [digest for task in tasks for entry in holds.get(task, ()) for digest in entry.blobs]

    def list_external_digests(self, job_key: int) -> list[bytes]:
        return [entry.key.digest for entry in self._iterate_entries(job_key, _EXTERNAL)]

    async def maintain_log(self) -> None:
        """Write, compact and flush the log in batches, until cancelled."""
        while await self._has_unwritten_entries.wait():
            await asyncio.sleep(WRITE_DELAY_S)
            self._has_unwritten_entries.clear()
            await self.write_holds()
            if self._log.needs_compaction or not self._holds:
                await self._compact_log()
            if self._unsynced_digests:
                await self.sync_holds()

    async def sync_holds(self) -> None:
        digests, self._unsynced_digests = self._unsynced_digests, []
        await run_blocking(self._cache.directory.sync_files, digests)
        await run_blocking(self._log.sync_entries)

    async def _compact_log(self) -> None:
        self._log.replace_entries(list(chain(self._installing, *(self._iterate_entries(*key) for key in self._holds))))
        await self.write_holds()

    def _iterate_entries(self, job_key: int, partition: int) -> Iterable[HoldEntry]:
        return chain.from_iterable(self._holds.get((job_key, partition), {}).values())

    def _find_hold(self, key: HoldKey) -> HoldEntry | None:
        if tasks := self._holds.get((key.job_key, key.partition)):
            for entry in tasks.get(key.task, ()):
                if entry.key.digest == key.digest:
                    return entry
        return None

    def _add_hold(self, entry: HoldEntry) -> None:
        key = entry.key
        tasks = self._holds.setdefault((key.job_key, key.partition), {})
        tasks[key.task] = (*tasks[key.task], entry) if key.task in tasks else (entry,)
        if key.partition == _EXTERNAL:
            self._cache.evictable.change_job_count(key.digest, 1)
        else:
            self._cache.add_references(entry.blobs)

    def _append_entry(self, entry: HoldEntry) -> None:
        self._log.append_entry(entry)
        self._has_unwritten_entries.set()


def _build_entry(key: HoldKey, file_set: FileSet) -> HoldEntry:
    return HoldEntry(key, {file.digest: file.size for file in file_set.files if file.data is None})
