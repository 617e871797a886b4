"""Reads a job's commit records from the sink, merging the partitions' logs so that inputs precede consumers."""

import asyncio
from bisect import insort
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from itertools import chain
from typing import TypeVar

import numpy as np

from forerun.client.export.entries import create_entries
from forerun.client.export.ledger import LedgerEntry
from forerun.client.reading.catalog import JobCatalog, JobNames, PartitionInputs, ReplacedLogError
from forerun.client.retry import add_outage_retries, retry_during_outage
from forerun.concurrency import split_batches
from forerun.errors import InvalidInputError
from forerun.job.arrays import extend_array
from forerun.job.format.graph import PUBLISH_FLAG
from forerun.outputs import OutputFile
from forerun.sink.backup_archive import identify_job
from forerun.sink.client import SinkClient
from forerun.sink.records import CommitBatch, JobRecord
from forerun.sink.verified_rows import select_rows

T = TypeVar("T")

BATCHES_PER_READ = 32
FOLLOW_INTERVAL_S = 0.2


class SkippedGroup(str):
    """The name of a released group that has a skipped task."""


@dataclass(frozen=True)
class Commits:
    """The records of one commit batch."""

    record_count: int  # Includes the records that published_only omits from entries.
    entries: list[LedgerEntry]
    published_files: dict[str, list[OutputFile]]  # By task id.
    is_latest: bool  # No further batch was in the sink when this one was read.
    released_groups: list[str]  # With track_groups, the groups whose last tasks are in this batch.


class _LogHead:
    """The first batch of a partition's log that has not been delivered."""

    def __init__(self, batch: CommitBatch, graph: PartitionInputs) -> None:
        self.batch = batch
        self.graph = graph
        self.tasks = np.array(batch.tasks, np.int64)
        inputs, _ = graph.gather_inputs(self.tasks)
        # An input from the same partition precedes its consumer in this log, possibly within this batch.
        self.remote_inputs = inputs[(inputs < graph.first_task) | (inputs >= graph.first_task + len(graph.flags))]
        if batch.omitted_inputs:
            self.remote_inputs = np.setdiff1d(self.remote_inputs, list(chain(*batch.omitted_inputs.values())))


async def iterate_batches(sink: SinkClient, digests: list[bytes], follow: bool = False) -> AsyncIterator[CommitBatch]:
    read_batches = add_outage_retries(sink.read_batches, follow)
    for page in split_batches(digests, BATCHES_PER_READ):
        for batch in await read_batches(page):
            yield batch


async def iterate_commits(
    sink: SinkClient, job: JobRecord, follow: bool = False, published_only: bool = False, track_groups: bool = False
) -> AsyncIterator[Commits]:
    """Yield the job's commits at one revision of the sink; with follow, also later ones until the job ends."""
    catalog = await JobCatalog.load(sink, job)
    known_logs: dict[int, list[bytes]] = {partition: [] for partition in range(job.partition_count)}
    merger = _LogMerger(sink, catalog, follow, track_groups)
    completed, logs = await asyncio.gather(merger.apply_record(job), read_log_tails(sink.read_logs, job, known_logs))
    while True:
        if completed:
            yield Commits(0, [], {}, True, completed)
        async for commits in merger.merge_logs(logs, published_only):
            yield commits
        # The state was read before the logs, so the logs of a job that has ended are complete.
        if not follow or job.state != "running":
            return
        for partition, digests in logs.items():
            known_logs[partition] += digests
        job, logs = await retry_during_outage(_poll_logs, sink, job, known_logs)
        completed = await retry_during_outage(merger.apply_record, job)


async def _poll_logs(
    sink: SinkClient, job: JobRecord, known_logs: dict[int, list[bytes]]
) -> tuple[JobRecord, dict[int, list[bytes]]]:
    """Return the job's current record and what follows known_logs, also after a restore has given it another key."""
    while True:
        current, _ = await sink.wait_for_job(job.id, FOLLOW_INTERVAL_S)
        if identify_job(current) != identify_job(job):
            raise InvalidInputError(f"job {job.id!r} was deleted while its results were being read")
        if current.append_count < job.append_count or current.is_open > job.is_open:
            raise ReplacedLogError(job)
        known_logs |= {partition: [] for partition in range(len(known_logs), current.partition_count)}
        try:
            return current, await read_log_tails(sink.read_logs, current, known_logs)
        except InvalidInputError:
            if (await sink.get_job(job.id))[0].key == current.key:
                raise


async def read_log_tails(
    read_logs: Callable[[JobRecord, dict[int, int]], Awaitable[dict[int, list[T]]]],
    job: JobRecord,
    known: dict[int, list[T]],
) -> dict[int, list[T]]:
    """Return the items that follow the known ones of each partition. Raises ReplacedLogError."""
    logs = await read_logs(job, {partition: max(len(log) - 1, 0) for partition, log in known.items()})
    if any(log and logs[partition][:1] != log[-1:] for partition, log in known.items()):
        raise ReplacedLogError(job)
    return {partition: items[1:] if known[partition] else items for partition, items in logs.items()}


class _LogMerger:
    """Orders batches by their dependencies, because the clocks of different schedulers cannot be compared."""

    def __init__(self, sink: SinkClient, catalog: JobCatalog, follow: bool, track_groups: bool) -> None:
        self._sink = sink
        self._catalog = catalog
        self._follow = follow
        self._track_groups = track_groups
        self._job = catalog.job
        self._names = JobNames(np.empty(0, object), np.empty(0, object))
        self._partition_count = self._task_count = 0
        self._is_delivered = np.zeros(0, np.bool_)
        self._undelivered_counts = Counter[str]()  # By group.
        self._open_groups: set[str] = set()
        self._skipped_groups: set[str] = set()

    async def apply_record(self, job: JobRecord) -> list[str]:
        """Take job's appends. Returns the groups that were delivered while they were open, and are complete now."""
        await self._catalog.add_appends(job)
        if partitions := range(self._partition_count, job.partition_count):
            self._names = await self._catalog.load_partition_names(partitions)
        self._is_delivered = extend_array(self._is_delivered, job.task_count)
        counts, previous = self._undelivered_counts, self._open_groups
        if self._track_groups:
            counts.update(self._names.groups[self._task_count : job.task_count].tolist())
            self._open_groups = self._catalog.list_open_groups(job)
        self._job, self._partition_count, self._task_count = job, job.partition_count, job.task_count
        return self._mark_skipped(sorted(group for group in previous - self._open_groups if counts.get(group) == 0))

    async def merge_logs(self, logs: dict[int, list[bytes]], published_only: bool) -> AsyncIterator[Commits]:
        readers = [self._iterate_heads(partition, digests) for partition, digests in logs.items() if digests]
        first_heads = await asyncio.gather(*(anext(reader, None) for reader in readers))
        heads = {reader: head for reader, head in zip(readers, first_heads, strict=True) if head}
        oldest_first = sorted(heads, key=lambda reader: heads[reader].batch.committed_at)
        while heads:
            eligible = (reader for reader in oldest_first if self._is_delivered[heads[reader].remote_inputs].all())
            # A sink that is closed under ancestry always has an eligible head. An export must not hide one that is not.
            reader = next(eligible, oldest_first[0])
            head = heads.pop(reader)
            oldest_first.remove(reader)
            self._is_delivered[head.tasks] = True
            if next_head := await anext(reader, None):
                heads[reader] = next_head
                insort(oldest_first, reader, key=lambda reader: heads[reader].batch.committed_at)
            yield self._create_commits(head, published_only, is_latest=not heads)

    async def _iterate_heads(self, partition: int, digests: list[bytes]) -> AsyncIterator[_LogHead]:
        graph = await add_outage_retries(self._catalog.load_inputs, self._follow)(partition)
        async for batch in iterate_batches(self._sink, digests, self._follow):
            if batch.tasks:
                yield _LogHead(batch, graph)

    def _create_commits(self, head: _LogHead, published_only: bool, is_latest: bool) -> Commits:
        batch, graph = head.batch, head.graph
        if published_only:
            is_published = graph.flags[head.tasks - graph.first_task] & PUBLISH_FLAG > 0
            is_published &= ~np.isin(head.tasks, batch.list_skipped_tasks())
            batch = select_rows(batch, np.flatnonzero(is_published).tolist())
        entries, published_files = create_entries(self._catalog, self._names, graph, batch, self._job)
        self._skipped_groups.update(self._names.groups[head.batch.list_skipped_tasks()].tolist())
        groups = self._mark_skipped(self._release_groups(head))
        return Commits(len(head.tasks), entries, published_files, is_latest, groups)

    def _mark_skipped(self, groups: list[str]) -> list[str]:
        return [SkippedGroup(each) if each in self._skipped_groups else each for each in groups]

    def _release_groups(self, head: _LogHead) -> list[str]:
        if not self._undelivered_counts:
            return []
        counts = Counter(self._names.groups[head.tasks].tolist())
        del counts[None]
        for group, count in counts.items():
            self._undelivered_counts[group] -= count
        return [group for group in counts if not (self._undelivered_counts[group] or group in self._open_groups)]
