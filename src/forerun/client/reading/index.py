"""Finds the commit records and failures of single tasks in a job's logs."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from forerun.client.export.entries import create_entries, select_rows
from forerun.client.export.ledger import LedgerEntry
from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import ReplacedLogError, iterate_batches, read_new_digests
from forerun.client.status.failures import FailureLog
from forerun.client.status.report import Failure
from forerun.outputs import DIGEST_BYTES, OutputFile
from forerun.sink.client import SinkClient
from forerun.sink.records import CommitBatch, PartitionSummary, TaskFailure


class CommittedTask(NamedTuple):
    entry: LedgerEntry
    published_files: list[OutputFile]


class JobIndex:
    """Maps tasks to log entries. It reads each entry once, and only as far into a log as the requested tasks need."""

    def __init__(self, sink: SinkClient, catalog: JobCatalog) -> None:
        self.catalog = catalog
        self._sink = sink
        self._lock = asyncio.Lock()
        self._reset_tables()

    def _reset_tables(self) -> None:
        catalog = self.catalog
        self.omitted_inputs: dict[int, list[int]] = {}  # Of the tasks that find_committed has returned, at least.
        self._logs: list[list[bytes]] = [[] for _ in range(catalog.job.partition_count)]  # Digests of scanned batches.
        self._positions = np.zeros(catalog.job.task_count, np.int32)  # 1 plus the log index; 0 if not found so far.
        self._digests = np.zeros((catalog.job.task_count, DIGEST_BYTES), np.uint8)
        self._failures: defaultdict[int, dict[int, TaskFailure]] = defaultdict(dict)  # By run and task.
        self._failure_log = FailureLog(self._sink, catalog, catalog.job.run)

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
            self._failure_log = FailureLog(self._sink, self.catalog, run)
        return await self._failure_log.read_failures(summaries)

    async def read_records(self, tasks: Collection[int]) -> AsyncIterator[CommitBatch]:
        """Yield batches whose rows are exactly the committed ones among tasks."""
        committed = await self.find_committed(tasks)
        for partition, indices in self.catalog.split_by_partition(np.fromiter(committed, np.int64)).items():
            digests = [self._logs[partition][position - 1] for position in np.unique(self._positions[indices])]
            async for batch in iterate_batches(self._sink, digests):
                yield select_rows(batch, [row for row, task in enumerate(batch.tasks) if task in committed])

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
        if missing := self.catalog.split_by_partition(tasks[self._positions[tasks] == 0]):
            known = {partition: self._logs[partition] for partition in missing}
            for partition, digests in (await read_new_digests(self._sink, self.catalog.job, known)).items():
                await self._scan_log(partition, digests, missing[partition])

    async def _scan_log(self, partition: int, digests: list[bytes], tasks: NDArray[np.int64]) -> None:
        log, unread = self._logs[partition], iter(digests)
        async for batch in iterate_batches(self._sink, digests):
            log.append(next(unread))
            rows = np.array(batch.tasks, np.int64)
            self._positions[rows] = len(log)
            self._digests[rows] = np.frombuffer(batch.digests, np.uint8).reshape(-1, DIGEST_BYTES)
            self.omitted_inputs |= batch.omitted_inputs
            self._failures[batch.run].update((failure.task, failure) for failure in batch.failures)
            tasks = tasks[self._positions[tasks] == 0]
            if not len(tasks):
                return
