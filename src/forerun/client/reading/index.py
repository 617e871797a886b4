"""Finds the commit records and failures of single tasks in a job's logs."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Container, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from forerun.client.export.entries import create_entries
from forerun.client.export.ledger import LedgerEntry
from forerun.client.reading.catalog import JobCatalog, ReplacedLogError
from forerun.client.reading.commits import BATCHES_PER_READ, read_log_tails
from forerun.client.reading.verified import iterate_verified_rows, read_image_logs
from forerun.client.status.failures import FailureLog
from forerun.client.status.report import Failure
from forerun.concurrency import run_until_all, split_batches
from forerun.job.arrays import extend_array
from forerun.outputs import DIGEST_BYTES, SKIPPED_DIGEST, OutputFile
from forerun.sink.client import SinkClient
from forerun.sink.formats import decode_batch_in_part
from forerun.sink.log_index import INDEX_FORMAT
from forerun.sink.protocol import LogEntry
from forerun.sink.records import CommitBatch, PartitionSummary, TaskFailure
from forerun.sink.verified_rows import select_rows


class CommittedTask(NamedTuple):
    entry: LedgerEntry
    published_files: list[OutputFile]


class JobIndex:
    """Maps tasks to log entries. It reads only the batches that the logs' indexes name or leave out, each once."""

    def __init__(self, sink: SinkClient, catalog: JobCatalog, generation: int | None = None) -> None:
        self.catalog = catalog
        self.sink = sink
        self._generation = generation  # Of the stores, before the first read.
        self._lock = asyncio.Lock()
        self._reset_tables()

    async def revalidate_cache(self) -> "JobIndex":
        """Return this index, or an empty one if the stores have started a generation, which may have other logs."""
        generation, catalog = await self.sink.read_generation(), self.catalog
        if catalog.manifests[0].is_open:
            job, _ = await self.sink.get_job(catalog.job.id)
            if job.key == catalog.job.key and self._generation in (None, generation):
                await catalog.add_appends(job)
            elif job.key == catalog.job.key:  # It may have other appends too.
                catalog = await JobCatalog.load(self.sink, job)
        return self if generation == self._generation else JobIndex(self.sink, catalog, generation)

    def _reset_tables(self) -> None:
        catalog = self.catalog
        self.omitted_inputs: dict[int, list[int]] = {}  # Of the tasks that find_committed has returned, at least.
        self._logs: dict[int, list[LogEntry]] = defaultdict(list)
        self._unindexed = defaultdict[int, set[int]](set)  # Log indices that are not read yet either.
        # 1 plus the log index of the last indexed entry that names the task; 0 if none does, or its failure is read.
        self._unread_positions = np.zeros(catalog.job.task_count, np.int32)
        self._positions = np.zeros(catalog.job.task_count, np.int32)  # 1 plus the log index; 0 if not found so far.
        self._digests = np.zeros((catalog.job.task_count, DIGEST_BYTES), np.uint8)
        self._failures: defaultdict[int, dict[int, TaskFailure]] = defaultdict(dict)  # By run and task.
        self._failure_log = FailureLog(self.sink, catalog, catalog.job.run)

    async def find_committed(self, tasks: Collection[int]) -> set[int]:
        """Return those of tasks that are committed, at one revision of the sink."""
        indices = np.fromiter(tasks, np.int64, len(tasks))
        async with self._lock:
            try:
                await self._scan_logs(indices)
            except ReplacedLogError:
                self._reset_tables()
                await self._scan_logs(indices)
            return set(indices[self._positions[indices] > 0].tolist())

    async def find_skipped(self, tasks: Collection[int], summaries: Sequence[PartitionSummary]) -> set[int]:
        """Return those of tasks whose skips are committed. Reads no log of a job that has none."""
        committed = await self.find_committed(tasks) if any(each.counters.skipped_count for each in summaries) else ()
        return {task for task in committed if self.get_digest(task) == SKIPPED_DIGEST}

    def get_digest(self, task: int) -> bytes:
        """Return the output digest of a task that find_committed has returned."""
        digest: bytes = self._digests[task].tobytes()
        return digest

    def get_failures(self, run: int) -> dict[int, TaskFailure]:
        """Return a run's failures by task. They include those of the tasks that were passed to find_committed."""
        return self._failures[run]

    async def read_failures(self, run: int, summaries: Sequence[PartitionSummary]) -> dict[int, Failure]:
        """Return all failures of a run by task, without reading the commit records."""
        if self._failure_log.run != run:
            self._failure_log = FailureLog(self.sink, self.catalog, run)
        return await self._failure_log.read_failures(summaries)

    async def read_records(self, tasks: Collection[int]) -> AsyncIterator[CommitBatch]:
        """Yield batches whose rows are exactly the committed ones among tasks."""
        committed = await self.find_committed(tasks)
        for partition, indices in self.catalog.split_by_partition(np.fromiter(committed, np.int64)).items():
            digests = [
                self._logs[partition][position - 1].batch_digest for position in np.unique(self._positions[indices])
            ]
            async for batch in self._iterate_batches(digests, committed):
                yield select_rows(batch, [row for row, task in enumerate(batch.tasks) if task in committed])

    async def read_verified_rows(self, tasks: Collection[int]) -> AsyncIterator[CommitBatch]:
        """Like read_records, for those of tasks that are verified but not committed. These rows are no results."""
        image = await self.sink.get_job_image(self.catalog.job.id, has_pin_sets=False)
        if image.assignment.job.key != self.catalog.job.key:
            return
        parts = self.catalog.split_by_partition(np.fromiter(tasks, np.int64, len(tasks)))
        logs = await read_image_logs(self.sink, image, [each for each in parts if image.summaries[each].verified_count])
        for partition, log in logs.items():
            missing = set(parts[partition].tolist())
            async for batch in iterate_verified_rows(
                self.sink, log, image.summaries[partition].verified_count, missing
            ):
                if rows := [row for row, task in enumerate(batch.tasks) if task in missing]:
                    yield select_rows(batch, rows)
                missing.difference_update(batch.tasks)
                if not missing:
                    break

    async def read_entries(self, tasks: Collection[int]) -> dict[int, CommittedTask]:
        """Return the ledger entries of the committed ones among tasks."""
        found = {}
        async for batch in self.read_records(tasks):
            partition = await self.catalog.load_inputs(self.catalog.find_partition(batch.tasks[0]))
            inputs, _ = partition.gather_inputs(np.array(batch.tasks))
            names = await self.catalog.load_task_names(batch.tasks + inputs.tolist())
            entries, published_files = create_entries(self.catalog, names, partition, batch)
            for task, entry in zip(batch.tasks, entries, strict=True):
                found[task] = CommittedTask(entry, published_files.get(entry.id, []))
        return found

    async def _scan_logs(self, tasks: NDArray[np.int64]) -> None:
        self._unread_positions, self._positions, self._digests = (
            extend_array(each, self.catalog.job.task_count)
            for each in (self._unread_positions, self._positions, self._digests)
        )
        if missing := self.catalog.split_by_partition(tasks[self._positions[tasks] == 0]):
            known = {partition: self._logs[partition] for partition in missing}
            tails = await read_log_tails(self.sink.read_log_entries, self.catalog.job, known)
            await run_until_all(*(self._search_log(each, tail, missing[each]) for each, tail in tails.items()))

    async def _search_log(self, partition: int, new_entries: list[LogEntry], tasks: NDArray[np.int64]) -> None:
        await self._add_entries(partition, new_entries)
        positions = np.unique(self._unread_positions[tasks])
        await self._read_batches(partition, (positions[positions > 0] - 1).tolist())
        for indices in split_batches(sorted(self._unindexed[partition]), BATCHES_PER_READ):
            if not len(tasks := tasks[self._positions[tasks] == 0]):
                return
            await self._read_batches(partition, indices)

    async def _add_entries(self, partition: int, entries: list[LogEntry]) -> None:
        log, unindexed = self._logs[partition], self._unindexed[partition]
        digests = {end: entry.index_digest for end, entry in enumerate(entries, len(log) + 1) if entry.index_digest}
        blobs = await self.sink.blobs.read_blobs(digests.values()) if digests else {}
        unindexed.update(range(len(log), len(log) + len(entries)))
        log += entries
        for end, digest in digests.items():
            rows = INDEX_FORMAT.decode(blobs[digest])
            positions = np.arange(end - len(rows), end).repeat([len(row) // 4 for row in rows]) + 1
            np.maximum.at(self._unread_positions, np.frombuffer(b"".join(rows), "<i4"), positions.astype(np.int32))
            unindexed.difference_update(range(end - len(rows), end))

    async def _iterate_batches(self, digests: list[bytes], tasks: Container[int]) -> AsyncIterator[CommitBatch]:
        for page in split_batches(digests, BATCHES_PER_READ):
            blobs = await self.sink.blobs.read_blobs(page)
            for digest in page:
                yield decode_batch_in_part(blobs[digest], tasks)

    async def _read_batches(self, partition: int, indices: list[int]) -> None:
        log, unread = self._logs[partition], iter(indices)
        async for batch in self._iterate_batches([log[index].batch_digest for index in indices], ()):
            self._unindexed[partition].discard(index := next(unread))
            rows = np.array(batch.tasks, np.int64)
            self._positions[rows] = index + 1
            self._digests[rows] = np.frombuffer(batch.digests, np.uint8).reshape(-1, DIGEST_BYTES)
            self.omitted_inputs |= batch.omitted_inputs
            self._failures[batch.run].update((failure.task, failure) for failure in batch.failures)
            failed = np.array([failure.task for failure in batch.failures], np.int64)
            self._unread_positions[failed[self._unread_positions[failed] == index + 1]] = 0
