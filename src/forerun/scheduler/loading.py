"""Reads from the sink what the owner of a partition needs."""

import asyncio
import dataclasses
from bisect import bisect_right
from concurrent.futures import Executor
from contextlib import suppress

import numpy.ma  # noqa: F401  np.unique imports it on first use, which would delay a scheduler's first job.
from msgspec.structs import replace

from forerun.errors import ForerunError
from forerun.job.compile.steps import derive_stored_steps
from forerun.job.format.codec import decode_graph, decode_job_levels, decode_manifest
from forerun.job.format.graph import PartitionGraph
from forerun.job.format.manifest import JobManifest
from forerun.job.format.reuse import REUSE_PLAN_FORMAT, ReusePlan
from forerun.partition.components import StoredPartition
from forerun.partition.interfaces import Claim
from forerun.partition.takeover.replay import collect_omitted_tasks
from forerun.sink.client import SinkClient
from forerun.sink.manifests import read_append_list
from forerun.sink.records import CommitBatch, Counters, JobRecord, PartitionSummary
from forerun.sink.verified_rows import VerifiedRowFilter

ENTRIES_PER_READ = 64
SEED_TIMEOUT_S = 1.0  # The partition starts without a seed if the stores that hold it are silent.


async def read_partition(sink: SinkClient, claim: Claim, executor: Executor) -> StoredPartition:
    (manifest, partition_starts, graph, plan), (batches, summaries, omitted_tasks), seeds = await asyncio.gather(
        _read_submission(sink, claim, executor), _read_logs(sink, claim), _read_seeds(sink, claim.job)
    )
    counters = summaries[claim.partition].counters if summaries else Counters()
    return StoredPartition(manifest, graph, batches, counters, omitted_tasks, plan, *seeds, partition_starts)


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
    sink: SinkClient, claim: Claim, executor: Executor
) -> tuple[JobManifest, list[int], PartitionGraph, ReusePlan | None]:
    loop, appends = asyncio.get_running_loop(), await read_append_list(claim.job, sink.read_blobs)
    digests = [claim.job.manifest_digest, *appends.manifest_digests]
    manifest = decode_manifest(await sink.read_blob(digests[bisect_right(appends.first_partitions, claim.partition)]))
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


async def _read_logs(
    sink: SinkClient, claim: Claim
) -> tuple[list[CommitBatch], list[PartitionSummary], frozenset[int]]:
    if claim.ownership.epoch == 1 and claim.job.run == 1:  # After a retry, other partitions may have commits.
        return [], [], frozenset()
    _, summaries = await sink.get_job(claim.job.id)
    # Within a run, whatever a consumer has omitted is failed or blocked anyway.
    omitting = {index: each.omitting_entries for index, each in enumerate(summaries) if claim.job.run > 1}
    logs = await sink.read_logs(claim.job, dict.fromkeys([claim.partition, *filter(omitting.get, omitting)], 0))
    digests = [logs[partition][index] for partition, indices in omitting.items() for index in indices]
    omitted_tasks = collect_omitted_tasks(await sink.read_batches(digests))
    return await _read_entries(sink, logs[claim.partition]), summaries, omitted_tasks


async def _read_entries(sink: SinkClient, digests: list[bytes]) -> list[CommitBatch]:
    """Return log entries without provenance and obsolete revocable rows, which take most of their memory."""
    row_filter, batches = VerifiedRowFilter(), []
    for start in reversed(range(0, len(digests), ENTRIES_PER_READ)):
        for batch in reversed(await sink.read_batches(digests[start : start + ENTRIES_PER_READ])):
            batch = replace(batch, verified=row_filter.filter_rows(batch))
            batches.append(replace(batch, input_digests=b"", workers=[], auditors=[], domains={}, commands={}))
    return batches[::-1]
