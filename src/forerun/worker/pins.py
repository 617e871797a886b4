"""The task outputs and external files that a worker keeps until they are released, also across restarts."""

import asyncio
from collections.abc import Iterable, Mapping
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.job.spec import ExternalFile
from forerun.outputs import FileSet
from forerun.worker.cache import BlobCache
from forerun.worker.packs import WRITE_DELAY_S
from forerun.worker.pin_log import PinKey, PinLog, PinRecord

_EXTERNAL = -1  # The partition and the task under which a job's external files are pinned.

# Task index -> output digest -> blob digests.
_PartitionPins = dict[int, dict[bytes, list[bytes]]]


class PinTable:
    """Owns the pins. An output's pin is a reference to its blobs in cache, whether or not they have arrived.

    An external file can be fetched again, so its pin only makes it the last to be evicted.
    """

    def __init__(self, cache: BlobCache, log: PinLog) -> None:
        self._cache = cache
        self._log = log
        self._pins: dict[int, dict[int, _PartitionPins]] = {}  # By job key and partition.
        self._has_unwritten_records = asyncio.Event()
        self._unsynced_digests: list[bytes] = []

    async def restore_pins(self, cluster_id: str) -> None:
        """Restore the pins and the blobs of the previous process."""
        records = await run_blocking(self._log.compact_records)
        for record in records:
            self._add_pin(record)
        sizes = {digest: size for record in records for digest, size in record.blobs}
        await self._cache.restore_blobs(sizes, cluster_id)

    def pin_file_set(self, key: PinKey, file_set: FileSet) -> None:
        """Pin blobs that need not be present yet. The pin survives a kill after WRITE_DELAY_S."""
        if not self._is_pinned(key) and (record := _build_record(key, file_set)).blobs:
            self._add_pin(record)
            self._append_record(record)

    def pin_external_files(self, job_key: int, files: Iterable[ExternalFile]) -> None:
        for file in files:
            if not self._is_pinned(key := PinKey(job_key, _EXTERNAL, _EXTERNAL, file.digest)):
                record = PinRecord(key, [(file.digest, file.size)])
                self._add_pin(record)
                self._append_record(record)

    async def pin_output(self, key: PinKey, file_set: FileSet, blob_paths: Mapping[bytes, Path]) -> None:
        """Move blob_paths into the cache and pin them so that they survive a kill. A cancellation pins nothing."""
        record = _build_record(key, file_set)
        async with self._cache.hold_blobs(blob_paths), self._cache.reserve_space(sum(size for _, size in record.blobs)):
            self._append_record(record)
            try:
                await self._cache.install_blobs(blob_paths, self._log.write_records)
            except BaseException:
                if not self._is_pinned(key):
                    self._append_record(PinRecord(key, []))
                raise
            if not self._is_pinned(key):
                self._add_pin(record)

    async def write_pins(self) -> None:
        """Return once every pin survives a kill."""
        await run_blocking(self._log.write_records)

    def schedule_sync(self, digests: Iterable[bytes]) -> None:
        """Have the background task flush these blobs and all pins to the disk, ahead of the kernel's writeback."""
        self._unsynced_digests += digests
        self._has_unwritten_records.set()

    def release_replicas(self, job_key: int, partition: int, replicas: Iterable[tuple[int, bytes]]) -> None:
        partitions = self._pins.get(job_key, {})
        tasks = partitions.get(partition, {})
        for task, digest in replicas:
            if digest in tasks.get(task, ()):
                blob_digests = tasks[task].pop(digest)
                if partition == _EXTERNAL:
                    self._cache.evictable.change_job_count(digest, -1)
                else:
                    self._cache.remove_references(blob_digests)
                self._append_record(PinRecord(PinKey(job_key, partition, task, digest), []))
                if not tasks[task]:
                    del tasks[task]
        if not tasks:
            partitions.pop(partition, None)
        if not partitions:
            self._pins.pop(job_key, None)

    def release_job(self, job_key: int) -> None:
        for partition, tasks in list(self._pins.get(job_key, {}).items()):
            self.release_replicas(job_key, partition, [(task, digest) for task in tasks for digest in tasks[task]])

    def list_job_keys(self) -> list[int]:
        return list(self._pins)

    def list_replicas(self, job_key: int, partition: int) -> list[tuple[int, bytes, bool]]:
        return [
            (task, digest, self._cache.contains_blobs(blob_digests))
            for task, outputs in self._get_partition_pins(job_key, partition).items()
            for digest, blob_digests in outputs.items()
        ]

    def get_task_pins(self, job_key: int, partition: int, task: int) -> dict[bytes, list[bytes]]:
        """Return the blob digests of each pinned output of task, by output digest."""
        return self._get_partition_pins(job_key, partition).get(task, {})

    def list_external_digests(self, job_key: int) -> list[bytes]:
        return list(self.get_task_pins(job_key, _EXTERNAL, _EXTERNAL))

    async def maintain_log(self) -> None:
        """Write, compact and flush the log in batches, until cancelled."""
        while await self._has_unwritten_records.wait():
            await asyncio.sleep(WRITE_DELAY_S)
            self._has_unwritten_records.clear()
            await self.write_pins()
            if self._log.needs_compaction or not self._pins:
                await run_blocking(self._log.compact_records)
            if self._unsynced_digests:
                await self.sync_pins()

    async def sync_pins(self) -> None:
        digests, self._unsynced_digests = self._unsynced_digests, []
        await run_blocking(self._cache.directory.sync_files, digests)
        await run_blocking(self._log.sync_records)

    def _get_partition_pins(self, job_key: int, partition: int) -> _PartitionPins:
        return self._pins.get(job_key, {}).get(partition, {})

    def _is_pinned(self, key: PinKey) -> bool:
        return key.digest in self.get_task_pins(key.job_key, key.partition, key.task)

    def _add_pin(self, record: PinRecord) -> None:
        key = record.key
        digests = [digest for digest, _ in record.blobs]
        tasks = self._pins.setdefault(key.job_key, {}).setdefault(key.partition, {})
        tasks.setdefault(key.task, {})[key.digest] = digests
        if key.partition == _EXTERNAL:
            self._cache.evictable.change_job_count(key.digest, 1)
        else:
            self._cache.add_references(digests)

    def _append_record(self, record: PinRecord) -> None:
        self._log.append_record(record)
        self._has_unwritten_records.set()


def _build_record(key: PinKey, file_set: FileSet) -> PinRecord:
    return PinRecord(key, [(file.digest, file.size) for file in file_set.files if file.data is None])
