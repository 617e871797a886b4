"""The task outputs and external files that a worker keeps until they are released, also across restarts."""

import asyncio
from collections.abc import Collection, Iterable, Mapping
from itertools import chain
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.job.format.spec import ExternalFile
from forerun.outputs import FileSet
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.cache.packs import WRITE_DELAY_S
from forerun.worker.cache.pin_log import PinKey, PinLog, PinRecord

_EXTERNAL = -1  # The partition under which a job's external files are pinned. A prefix of the digest is the task.


class PinTable:
    """Owns the pins. An output's pin is a reference to its blobs in cache, whether or not they have arrived.

    An external file can be fetched again, so its pin only makes it the last to be evicted.
    """

    def __init__(self, cache: BlobCache, log: PinLog) -> None:
        self._cache = cache
        self._log = log
        self._pins: dict[tuple[int, int], dict[int, tuple[PinRecord, ...]]] = {}  # By (job key, partition) and task.
        self._installing: list[PinRecord] = []  # In the log, but not yet in _pins.
        self._has_unwritten_records = asyncio.Event()
        self._unsynced_digests: list[bytes] = []

    async def restore_pins(self, cluster_id: str) -> None:
        """Restore the pins and the blobs of the previous process."""
        records = await run_blocking(lambda: {record.key: record for record in self._log.read_records()})
        sizes: dict[bytes, int] = {}
        for record in records.values():
            if record.blobs:
                self._add_pin(record)
                sizes |= record.blobs
        await self._compact_log()
        await self._cache.restore_blobs(sizes, cluster_id)

    def pin_file_set(self, key: PinKey, file_set: FileSet) -> Collection[bytes]:
        """Pin blobs, present or not, and return their digests. The pin survives a kill after WRITE_DELAY_S."""
        if pinned := self._find_pin(key):
            return pinned.blobs
        if (record := _build_record(key, file_set)).blobs:
            self._add_pin(record)
            self._append_record(record)
        return record.blobs

    def pin_external_files(self, job_key: int, files: Iterable[ExternalFile]) -> None:
        for file in files:
            if not self._find_pin(key := PinKey(job_key, _EXTERNAL, int.from_bytes(file.digest[:4]), file.digest)):
                record = PinRecord(key, {file.digest: file.size})
                self._add_pin(record)
                self._append_record(record)

    async def pin_output(self, key: PinKey, file_set: FileSet, blob_paths: Mapping[bytes, Path]) -> None:
        """Move blob_paths into the cache and pin them so that they survive a kill. A cancellation pins nothing."""
        record = _build_record(key, file_set)
        async with self._cache.hold_blobs(blob_paths), self._cache.reserve_space(sum(record.blobs.values())):
            self._installing.append(record)
            self._append_record(record)
            try:
                await self._cache.install_blobs(blob_paths, self._log.write_records)
            except BaseException:
                if not self._find_pin(key):
                    self._append_record(PinRecord(key, {}))
                raise
            finally:
                self._installing.remove(record)
            if not self._find_pin(key):
                self._add_pin(record)

    async def write_pins(self) -> None:
        """Return once every pin survives a kill."""
        await run_blocking(self._log.write_records)

    def schedule_sync(self, digests: Iterable[bytes]) -> None:
        """Have the background task flush these blobs and all pins to the disk, ahead of the kernel's writeback."""
        self._unsynced_digests += digests
        self._has_unwritten_records.set()

    def release_replicas(self, job_key: int, partition: int, replicas: Iterable[tuple[int, bytes]]) -> None:
        tasks = self._pins.get((job_key, partition), {})
        blob_digests: list[bytes] = []
        for task, digest in replicas:
            for record in tasks.pop(task, ()):
                if record.key.digest == digest:
                    blob_digests += record.blobs
                    self._log.append_record(PinRecord(record.key, {}))
                else:
                    tasks[task] = (*tasks.get(task, ()), record)
        self._has_unwritten_records.set()
        if partition == _EXTERNAL:
            for digest in blob_digests:
                self._cache.evictable.change_job_count(digest, -1)
        else:
            self._cache.remove_references(blob_digests)
        if not tasks:
            self._pins.pop((job_key, partition), None)

    def release_job(self, job_key: int) -> None:
        for key in [key for key in self._pins if key[0] == job_key]:
            self.release_replicas(*key, [(each.key.task, each.key.digest) for each in self._iterate_records(*key)])

    def list_job_keys(self) -> list[int]:
        return list(dict.fromkeys(job_key for job_key, _ in self._pins))

    def list_replicas(self, job_key: int, partition: int) -> list[tuple[int, bytes, bool]]:
        return [
            (record.key.task, record.key.digest, self._cache.contains_blobs(record.blobs))
            for record in self._iterate_records(job_key, partition)
        ]

    def list_blob_digests(self, job_key: int, partition: int, tasks: Iterable[int]) -> list[bytes]:
        """Return the blobs of every pinned output of tasks."""
        pins = self._pins.get((job_key, partition), {})
        return [digest for task in tasks for record in pins.get(task, ()) for digest in record.blobs]

    def list_external_digests(self, job_key: int) -> list[bytes]:
        return [record.key.digest for record in self._iterate_records(job_key, _EXTERNAL)]

    async def maintain_log(self) -> None:
        """Write, compact and flush the log in batches, until cancelled."""
        while await self._has_unwritten_records.wait():
            await asyncio.sleep(WRITE_DELAY_S)
            self._has_unwritten_records.clear()
            await self.write_pins()
            if self._log.needs_compaction or not self._pins:
                await self._compact_log()
            if self._unsynced_digests:
                await self.sync_pins()

    async def sync_pins(self) -> None:
        digests, self._unsynced_digests = self._unsynced_digests, []
        await run_blocking(self._cache.directory.sync_files, digests)
        await run_blocking(self._log.sync_records)

    async def _compact_log(self) -> None:
        self._log.replace_records(list(chain(self._installing, *(self._iterate_records(*key) for key in self._pins))))
        await self.write_pins()

    def _iterate_records(self, job_key: int, partition: int) -> Iterable[PinRecord]:
        return chain.from_iterable(self._pins.get((job_key, partition), {}).values())

    def _find_pin(self, key: PinKey) -> PinRecord | None:
        if tasks := self._pins.get((key.job_key, key.partition)):
            for record in tasks.get(key.task, ()):
                if record.key.digest == key.digest:
                    return record
        return None

    def _add_pin(self, record: PinRecord) -> None:
        key = record.key
        tasks = self._pins.setdefault((key.job_key, key.partition), {})
        tasks[key.task] = (*tasks[key.task], record) if key.task in tasks else (record,)
        if key.partition == _EXTERNAL:
            self._cache.evictable.change_job_count(key.digest, 1)
        else:
            self._cache.add_references(record.blobs)

    def _append_record(self, record: PinRecord) -> None:
        self._log.append_record(record)
        self._has_unwritten_records.set()


def _build_record(key: PinKey, file_set: FileSet) -> PinRecord:
    return PinRecord(key, {file.digest: file.size for file in file_set.files if file.data is None})
