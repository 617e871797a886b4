"""Reads the earlier jobs and the workers' tools, and plans a submission with them."""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from forerun.client.loop_thread import LoopThread
from forerun.client.reuse.encoding import attach_plans
from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.log_columns import LogColumns, read_columns
from forerun.client.reuse.log_process import read_columns_in_process
from forerun.client.reuse.planner import select_candidates
from forerun.client.reuse.preview import ReusePreview
from forerun.client.reuse.sources import SourceJob
from forerun.client.reuse.tool_queries import explain_changes, query_tools
from forerun.client.reuse.tools import ClusterTools
from forerun.client.status.monitor import ClusterMonitor
from forerun.job.compile.compiler import CompiledJob
from forerun.job.format.codec import decode_manifest
from forerun.machine import get_core_count
from forerun.sink.client import SinkClient

Planner = Callable[[CompiledJob], tuple[CompiledJob, ReusePreview]]

TASKS_PER_PROCESS = 250_000  # Reading this many commit records takes as long as starting a process.
MAX_PROCESS_COUNT = 8


@contextmanager
def start_planning(loop: LoopThread, monitor: ClusterMonitor, source_ids: str | Sequence[str]) -> Iterator[Planner]:
    """Read the jobs source_ids while the caller compiles its job, and yield the function that plans it."""

    async def start_loading() -> asyncio.Future[list[SourceJob]]:
        job_ids = [source_ids] if isinstance(source_ids, str) else dict.fromkeys(source_ids)
        future = asyncio.gather(*(_load_source(monitor.sink, job_id) for job_id in job_ids))
        future.add_done_callback(lambda _: future.cancelled() or future.exception())  # The caller may fail first.
        return future

    async def wait_for_sources(job: JobGraph) -> tuple[list[SourceJob], ClusterTools]:
        sources = await loading
        if not (sources and job.is_command.any()):
            return sources, ClusterTools()
        return sources, await query_tools(monitor, job, sources)

    async def cancel_loading() -> None:
        loading.cancel()

    def plan_job(compiled: CompiledJob) -> tuple[CompiledJob, ReusePreview]:
        job = JobGraph(compiled.manifest, compiled.blobs)
        sources, tools = loop.run(wait_for_sources(job))
        selection = select_candidates(job, sources, tools)
        preview = loop.run(explain_changes(monitor, sources, tools, selection.preview))
        return attach_plans(compiled, job, sources, tools, selection), preview

    loading = loop.run(start_loading())
    try:
        yield plan_job
    finally:
        loop.run(cancel_loading())


async def _load_source(sink: SinkClient, job_id: str) -> SourceJob:
    record, _ = await sink.get_job(job_id)

    async def load_graph() -> JobGraph:
        manifest = decode_manifest(await sink.read_blob(record.manifest_digest))
        blobs = await sink.blobs.read_blobs(manifest.graph_digests + manifest.names_digests)
        return await asyncio.to_thread(JobGraph, manifest, blobs)

    async def load_columns() -> list[LogColumns]:
        logs = await sink.read_logs(record, dict.fromkeys(range(record.partition_count), 0))
        digests = [digest for log in logs.values() for digest in log]
        part_count = min(record.task_count // TASKS_PER_PROCESS + 1, get_core_count(), MAX_PROCESS_COUNT)
        read_part = read_columns_in_process if part_count > 1 else read_columns
        parts = [read_part(sink, job_id, digests[index::part_count]) for index in range(part_count)]
        return await asyncio.gather(*parts)

    graph, columns = await asyncio.gather(load_graph(), load_columns())
    image = await sink.get_job_image(job_id)  # After the logs, so that it has the pins of all their results.
    return await asyncio.to_thread(SourceJob, graph, columns, image)
