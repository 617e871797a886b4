"""Reads from the sink what the owner of a partition needs."""

import asyncio
import dataclasses
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Callable, Coroutine, Hashable
from concurrent.futures import Executor
from contextlib import suppress
from typing import Any, TypeVar

import numpy.ma  # noqa: F401  np.unique imports it on first use, which would delay a scheduler's first job.
from msgspec.structs import replace

from forerun.concurrency import ignore_exception
from forerun.errors import ForerunError
from forerun.job.compile.steps import derive_stored_steps
from forerun.job.format.codec import decode_graph, decode_job_levels, decode_manifest
from forerun.job.format.graph import PartitionGraph
from forerun.job.format.manifest import AppendList, JobManifest
from forerun.job.format.reuse import REUSE_PLAN_FORMAT, ReusePlan
from forerun.partition.components import StoredPartition
from forerun.partition.interfaces import Claim
from forerun.partition.takeover.replay import collect_omitted_tasks
from forerun.scheduler.dormancy import Summaries, select_dormant_partitions
from forerun.scheduler.log_reading import read_entries
from forerun.sink.client import SinkClient
from forerun.sink.manifests import read_append_list
from forerun.sink.records import CommitBatch, Counters, JobRecord

T = TypeVar("T")

MAX_SHARED_READ_COUNT = 48
SEED_TIMEOUT_S = 1.0  # The partition starts without a seed if the stores that hold it are silent.


class PartitionReader:
    """Reads what the partitions of a job have in common only once, because that grows with the job's appends."""

    def __init__(self, sink: SinkClient, executor: Executor) -> None:
        self._sink = sink
        self._executor = executor
        self._shared_reads = OrderedDict[Hashable, asyncio.Task[Any]]()  # The least recently used first.

    async def find_dormant(self, claims: list[Claim]) -> Summaries:
        """Return the summaries of the dormant partitions among the claims of one job."""
        job, indices = claims[0].job, [each.partition for each in claims]
        appends, summaries = await asyncio.gather(self._read_append_list(job), self._sink.read_summaries(job, indices))
        return select_dormant_partitions(appends, summaries)

    async def read_partition(self, claim: Claim) -> StoredPartition:
        sink, job = self._sink, claim.job
        (manifest, partition_starts, graph, plan), (batches, counters), omitted_tasks, seeds = await asyncio.gather(
            self._read_submission(claim),
            _read_log(sink, claim, self._executor),
            self._share_read(("omitted", job.key, job.run), lambda: _read_omitted_tasks(sink, job)),
            self._share_read(("seeds", job.key), lambda: _read_seeds(sink, job)),
        )
        return StoredPartition(manifest, graph, batches, counters, omitted_tasks, plan, *seeds, partition_starts)

    async def _read_submission(self, claim: Claim) -> tuple[JobManifest, list[int], PartitionGraph, ReusePlan | None]:
        return await _read_submission(self._sink, claim, await self._read_append_list(claim.job), self._executor)

    async def _read_append_list(self, job: JobRecord) -> AppendList:
        return await self._share_read(job.appends_digest, lambda: read_append_list(job, self._sink.read_blobs))

    async def _share_read(self, key: Hashable, read: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Return the result of the first read with key that does not fail."""
        task: asyncio.Task[T] | None = self._shared_reads.pop(key, None)
        if task is None or (task.done() and (task.cancelled() or task.exception())):
            (task := asyncio.create_task(read())).add_done_callback(ignore_exception)
        self._shared_reads[key] = task
        if len(self._shared_reads) > MAX_SHARED_READ_COUNT:
            self._shared_reads.popitem(last=False)
        return await asyncio.shield(task)


async def _read_seeds(sink: SinkClient, job: JobRecord) -> tuple[bytes, float]:
    """Return the step costs and the turnover of the previous job with the same name."""
    with suppress(ForerunError, TimeoutError):  # The previous job may be deleted meanwhile.
        async with asyncio.timeout(SEED_TIMEOUT_S):
            if (progress := await sink.find_previous_job(job)) and progress[1]:
                previous, summaries = progress
                partition = max(range(len(summaries)), key=lambda index: summaries[index].committed_at)
                digests = (await sink.read_logs(previous, {partition: 0}))[partition]
                costs = b"".join(batch.job_step_costs for batch in await sink.read_batches(digests[-1:]))
                return costs, summaries[partition].counters.turnover
    return b"", 0


async def _read_submission(
    sink: SinkClient, claim: Claim, appends: AppendList, executor: Executor
) -> tuple[JobManifest, list[int], PartitionGraph, ReusePlan | None]:
    loop, append_count = asyncio.get_running_loop(), bisect_right(appends.first_partitions, claim.partition)
    digest = appends.manifest_digests[append_count - 1] if append_count else claim.job.manifest_digest
    manifest = decode_manifest(await sink.read_blob(digest))
    index = claim.partition - manifest.first_partition

    async def read_graph() -> PartitionGraph:
        blob = await sink.read_blob(manifest.graph_digests[index])
        return await loop.run_in_executor(executor, decode_graph, blob)

    async def read_plan() -> ReusePlan | None:
        digests = manifest.reuse_digests
        return REUSE_PLAN_FORMAT.decode(await sink.read_blob(digests[index])) if digests else None

    graph, plan = await asyncio.gather(read_graph(), read_plan())
    if not manifest.step_names:
        names_blobs = await asyncio.gather(*map(sink.read_blob, manifest.names_digests))
        steps = await loop.run_in_executor(executor, derive_stored_steps, names_blobs)
        manifest = replace(manifest, step_names=steps.names)
        graph = dataclasses.replace(graph, step_indices=steps.indices[graph.first_task :][: graph.task_count].copy())
    if len(graph.remote_levels) < len(graph.remote_tasks):
        graph_blobs = await asyncio.gather(*map(sink.read_blob, manifest.graph_digests))
        levels = await loop.run_in_executor(executor, decode_job_levels, graph_blobs)
        graph = dataclasses.replace(graph, remote_levels=levels[graph.remote_tasks])
    return manifest, appends.partition_starts, graph, plan


async def _read_omitted_tasks(sink: SinkClient, job: JobRecord) -> frozenset[int]:
    """Within a run, whatever a consumer has omitted is failed or blocked anyway, so one read serves the whole run."""
    if job.run == 1:
        return frozenset()
    _, summaries = await sink.get_job(job.id)
    omitting = {index: each.omitting_entries for index, each in enumerate(summaries) if each.omitting_entries}
    logs = await sink.read_logs(job, dict.fromkeys(omitting, 0))
    digests = [logs[partition][index] for partition, indices in omitting.items() for index in indices]
    return collect_omitted_tasks(await sink.read_batches(digests))


async def _read_log(sink: SinkClient, claim: Claim, executor: Executor) -> tuple[list[CommitBatch], Counters]:
    if claim.ownership.epoch == 1:
        return [], Counters()
    job, partition = claim.job, claim.partition
    summaries, logs = await asyncio.gather(sink.read_summaries(job, [partition]), sink.read_logs(job, {partition: 0}))
    return await read_entries(sink, logs[partition], executor), summaries[partition].counters
