"""Reads the earlier jobs and the workers' trees, and plans a submission with them."""

import asyncio

from forerun.client.loop_thread import LoopThread
from forerun.client.reading.verified import iterate_verified_rows, read_image_logs
from forerun.client.reuse.encoding import attach_plans
from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.log_columns import LogColumns, read_columns
from forerun.client.reuse.log_process import read_columns_in_process
from forerun.client.reuse.planner import select_candidates
from forerun.client.reuse.preview import ReusePreview
from forerun.client.reuse.sources import SourceJob
from forerun.client.reuse.tree_queries import explain_changes, query_donors, query_file_versions
from forerun.client.reuse.trees import TreeComparison
from forerun.client.status.monitor import ClusterMonitor
from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import CompiledJob
from forerun.job.format.manifest import JobManifest
from forerun.machine import get_core_count
from forerun.sink.client import SinkClient
from forerun.sink.manifests import merge_manifests, read_manifests
from forerun.sink.records import JobRecord

TASKS_PER_PROCESS = 100_000  # Reading this many commit records takes as long as starting a process.
MAX_PLANNER_COUNT = 8


def plan_reuse(
    loop: LoopThread,
    monitor: ClusterMonitor,
    compiled: CompiledJob,
    records: list[JobRecord],
    earlier_manifests: list[JobManifest],
) -> tuple[CompiledJob, ReusePreview]:
    """Add the results of the jobs with records to compiled. Read during the compilation, they would add to its peak.

    earlier_manifests are those that compiled continues, if it is an append.
    """
    if not compiled.manifest.partition_count:
        return compiled, ReusePreview(0, 0, 0, 0, 0, [])
    records = [record for record in records if record.task_count]
    sources = [loop.run(_load_source(monitor.sink, record)) for record in records]
    digests = [digest for each in earlier_manifests for digest in each.graph_digests + each.names_digests]
    blobs = dict(zip(digests, loop.run(monitor.sink.read_blobs(digests)), strict=True)) | compiled.blobs
    job = JobGraph(
        merge_manifests([*earlier_manifests, compiled.manifest]), blobs, compiled.manifest.partition_starts[0]
    )
    trees, present_versions = TreeComparison(loop.run(query_donors(monitor, job, sources))), dict[str, bytes]()
    selection = select_candidates(job, sources, trees)
    while files := sorted(trees.file_versions.keys() - present_versions.keys()):  # Only those that results depend on.
        present_versions |= loop.run(query_file_versions(monitor, files))
        if not trees.file_versions.items() <= present_versions.items():
            trees = TreeComparison(trees.donors, present_versions)
            selection = select_candidates(job, sources, trees)
    preview = loop.run(explain_changes(monitor, trees, selection.preview))
    return attach_plans(compiled, job, sources, trees, selection), preview


async def load_graph(sink: SinkClient, record: JobRecord) -> JobGraph:
    manifest = merge_manifests(await read_manifests(record, sink.read_blobs))
    blobs = await sink.blobs.read_blobs(manifest.graph_digests + manifest.names_digests)
    return await asyncio.to_thread(JobGraph, manifest, blobs)


async def _load_source(sink: SinkClient, record: JobRecord) -> SourceJob:
    image = await sink.get_job_image(record.id, has_pin_sets=False)
    if image.assignment.job.key != record.key:
        raise InvalidInputError(f"job {record.id!r} was deleted, or replaced by a restore, while it was being read")
    logs = await read_image_logs(sink, image, list(range(record.partition_count)))

    async def load_revocable_rows() -> LogColumns:
        columns = LogColumns(record.id)
        for partition, log in logs.items():
            row_count = image.summaries[partition].verified_count
            async for batch in iterate_verified_rows(sink, log, row_count, range(record.task_count)):
                columns.add_batch(batch, is_committed=False)
        return columns

    async def load_columns() -> list[LogColumns]:
        digests = [digest for log in logs.values() for digest in log]
        part_count = min(record.task_count // TASKS_PER_PROCESS + 1, get_core_count(), MAX_PLANNER_COUNT)
        read_part = read_columns_in_process if part_count > 1 else read_columns
        parts = [read_part(sink, record.id, digests[index::part_count]) for index in range(part_count)]
        return await asyncio.gather(*parts, load_revocable_rows())

    graph, columns = await asyncio.gather(load_graph(sink, record), load_columns())
    return await asyncio.to_thread(SourceJob, graph, columns)
