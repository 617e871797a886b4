"""Reads a job's commit records from the sink, merging the partitions' logs so that inputs precede consumers."""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import dataclass
from itertools import chain, repeat

import numpy as np
from msgspec.structs import replace

from forerun.client.catalog import JobCatalog, PartitionInputs
from forerun.client.ledger import LEDGER_VERSION, VERSION_WITHOUT_DOMAINS, LedgerEntry, Tools
from forerun.client.retry import add_outage_retries, retry_during_outage
from forerun.errors import InvalidInputError
from forerun.job.graph import COMMAND_FLAG, PUBLISH_FLAG, PartitionNames
from forerun.outputs import DIGEST_BYTES, SYNTHETIC_FILE_NAME, FileSet, OutputFile
from forerun.sink.client import SinkClient
from forerun.sink.records import CommitBatch, JobRecord

BATCHES_PER_READ = 32
FOLLOW_INTERVAL_S = 0.2


@dataclass(frozen=True)
class Commits:
    """The records of one commit batch."""

    record_count: int  # Includes the records that published_only omits from entries.
    entries: list[LedgerEntry]
    published_files: dict[str, list[OutputFile]]  # By task id.
    is_latest: bool  # No further batch was in the sink when this one was read.


class _LogHead:
    """The first batch of a partition's log that has not been delivered."""

    def __init__(self, batch: CommitBatch, graph: PartitionInputs) -> None:
        self.batch = batch
        self.tasks = np.array(batch.tasks, np.int64)
        self.flags = graph.flags[self.tasks - graph.first_task]
        self.inputs, self.input_ends = graph.gather_inputs(self.tasks)
        # An input from the same partition precedes its consumer in this log, possibly within this batch.
        is_remote = (self.inputs < graph.first_task) | (self.inputs >= graph.first_task + len(graph.flags))
        self.remote_inputs = self.inputs[is_remote]
        self._graph = graph

    def select_published(self) -> "_LogHead":
        batch, rows = self.batch, np.flatnonzero(self.flags & PUBLISH_FLAG).tolist()
        selected = replace(
            batch,
            tasks=[batch.tasks[row] for row in rows],
            attempts=[batch.attempts[row] for row in rows],
            digests=_select_digests(batch.digests, rows),
            input_digests=_select_digests(batch.input_digests, rows),
            workers=[batch.workers[row] for row in rows],
            auditors=[batch.auditors[row] for row in rows],
            outputs=[batch.outputs[row] for row in rows],
        )
        return _LogHead(selected, self._graph)


async def iterate_batches(sink: SinkClient, digests: list[bytes], follow: bool = False) -> AsyncIterator[CommitBatch]:
    read_batches = add_outage_retries(sink.read_batches, follow)
    for start in range(0, len(digests), BATCHES_PER_READ):
        for batch in await read_batches(digests[start : start + BATCHES_PER_READ]):
            yield batch


async def iterate_commits(
    sink: SinkClient, job: JobRecord, follow: bool = False, published_only: bool = False
) -> AsyncIterator[Commits]:
    """Yield the job's commits at one revision of the sink; with follow, also later ones until the job ends."""
    catalog = await JobCatalog.load(sink, job)
    log_lengths = dict.fromkeys(range(job.partition_count), 0)
    names, logs = await asyncio.gather(catalog.load_all_names(), sink.read_logs(job, log_lengths))
    merger = _LogMerger(sink, catalog, names, follow)
    while True:
        async for commits in merger.merge_logs(logs, published_only):
            yield commits
        # The state was read before the logs, so the logs of a job that has ended are complete.
        if not follow or job.state != "running":
            return
        for partition, digests in logs.items():
            log_lengths[partition] += len(digests)
        job, logs = await retry_during_outage(_read_new_batches, sink, job, log_lengths)


async def _read_new_batches(
    sink: SinkClient, job: JobRecord, log_lengths: dict[int, int]
) -> tuple[JobRecord, dict[int, list[bytes]]]:
    current, _ = await sink.wait_for_job(job.id, FOLLOW_INTERVAL_S)
    if current.key != job.key:
        raise InvalidInputError(f"job {job.id!r} was deleted while its results were being read")
    return current, await sink.read_logs(current, log_lengths)


class _LogMerger:
    """Orders batches by their dependencies, because the clocks of different schedulers cannot be compared."""

    def __init__(self, sink: SinkClient, catalog: JobCatalog, names: list[PartitionNames], follow: bool) -> None:
        task_count = catalog.job.task_count
        self._sink = sink
        self._catalog = catalog
        self._follow = follow
        self._ids = np.fromiter(chain.from_iterable(part.ids for part in names), object, task_count)
        self._groups = np.fromiter(chain.from_iterable(part.groups for part in names), object, task_count)
        self._is_delivered = np.zeros(task_count, np.bool_)

    async def merge_logs(self, logs: dict[int, list[bytes]], published_only: bool) -> AsyncIterator[Commits]:
        readers = [self._iterate_heads(partition, digests) for partition, digests in logs.items() if digests]
        first_heads = await asyncio.gather(*(anext(reader, None) for reader in readers))
        heads = {reader: head for reader, head in zip(readers, first_heads, strict=True) if head}
        while heads:
            oldest_first = sorted(heads, key=lambda reader: heads[reader].batch.committed_at)
            eligible = (reader for reader in oldest_first if self._is_delivered[heads[reader].remote_inputs].all())
            # A sink that is closed under ancestry always has an eligible head. An export must not hide one that is not.
            reader = next(eligible, oldest_first[0])
            head = heads.pop(reader)
            self._is_delivered[head.tasks] = True
            if next_head := await anext(reader, None):
                heads[reader] = next_head
            yield self._create_commits(head, published_only, is_latest=not heads)

    async def _iterate_heads(self, partition: int, digests: list[bytes]) -> AsyncIterator[_LogHead]:
        graph = await add_outage_retries(self._catalog.load_inputs, self._follow)(partition)
        async for batch in iterate_batches(self._sink, digests, self._follow):
            if batch.tasks:
                yield _LogHead(batch, graph)

    def _create_commits(self, head: _LogHead, published_only: bool, is_latest: bool) -> Commits:
        record_count = len(head.tasks)
        if published_only:
            head = head.select_published()
        batch, job = head.batch, self._catalog.job
        input_ids = tuple(self._ids[head.inputs].tolist())
        # Column by column, so that no Python bytecode runs for an unpublished synthetic task.
        entries = list(
            map(
                LedgerEntry,
                self._ids[head.tasks].tolist(),
                batch.attempts,
                batch.digests.hex(" ", DIGEST_BYTES).split(" "),
                batch.workers,
                batch.auditors,
                repeat(batch.committed_at),
                map(input_ids.__getitem__, map(slice, [0, *head.input_ends], head.input_ends)),
                batch.input_digests.hex(" ", DIGEST_BYTES).split(" "),
                repeat(job.id),
                repeat(job.task_count),
                repeat(LEDGER_VERSION if batch.domains else VERSION_WITHOUT_DOMAINS),
                self._groups[head.tasks].tolist(),
                map(batch.domains.get, batch.workers),
                map(batch.domains.get, batch.auditors),
            )
        )
        mounts = {path: fingerprint.hex() for path, fingerprint in sorted(batch.mount_fingerprints.items())}
        for row in np.flatnonzero(head.flags & COMMAND_FLAG).tolist():
            entry, files = entries[row], _get_files(batch, row)
            entry.files = {file.path: file.digest.hex() for file in files if not file.is_directory}
            entry.executables = [file.path for file in files if file.executable] or None
            entry.directories = [file.path[:-1] for file in files if file.is_directory] or None
            entry.tools = Tools(mounts) if mounts else None
        published_files = {}
        for row in np.flatnonzero(head.flags & PUBLISH_FLAG).tolist():
            entries[row].published = True
            published_files[entries[row].id] = _get_files(batch, row)
        return Commits(record_count, entries, published_files, is_latest)


def get_row_digest(batch: CommitBatch, row: int) -> bytes:
    return batch.digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES]


def _select_digests(digests: bytes, rows: list[int]) -> bytes:
    return np.frombuffer(digests, np.uint8).reshape(-1, DIGEST_BYTES)[rows].tobytes()


def _get_files(batch: CommitBatch, row: int) -> list[OutputFile]:
    output = batch.outputs[row]
    assert output is not None, f"the commit record of task index {batch.tasks[row]} has no output"
    if isinstance(output, FileSet):
        return output.files
    return [OutputFile(SYNTHETIC_FILE_NAME, get_row_digest(batch, row), len(output), data=output)]
