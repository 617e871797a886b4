"""Reads the earlier jobs and the workers' tools, and plans a submission with them."""

import asyncio
from dataclasses import replace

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
from forerun.sink.records import JobRecord

TASKS_PER_PROCESS = 100_000  # Reading this many commit records takes as long as starting a process.
MAX_PLANNER_COUNT = 8


def plan_reuse(
    loop: LoopThread, monitor: ClusterMonitor, compiled: CompiledJob, records: list[JobRecord], keeps_programs: bool
) -> tuple[CompiledJob, ReusePreview]:
    """Add the results of the jobs with records to compiled. Read during the compilation, they would add to its peak."""
    sources = [loop.run(_load_source(monitor.sink, record)) for record in records]
    job = JobGraph(compiled.manifest, compiled.blobs)
    tools = loop.run(query_tools(monitor, job, sources)) if sources and job.is_command.any() else ClusterTools()
    selection = select_candidates(job, sources, replace(tools, ignores_hosts=keeps_programs))
    preview = loop.run(explain_changes(monitor, sources, tools, selection.preview))
    return attach_plans(compiled, job, sources, tools, selection), preview


async def _load_source(sink: SinkClient, record: JobRecord) -> SourceJob:
    async def load_graph() -> JobGraph:
        manifest = decode_manifest(await sink.read_blob(record.manifest_digest))
        blobs = await sink.blobs.read_blobs(manifest.graph_digests + manifest.names_digests)
        return await asyncio.to_thread(JobGraph, manifest, blobs)

    async def load_columns() -> list[LogColumns]:
        logs = await sink.read_logs(record, dict.fromkeys(range(record.partition_count), 0))
        digests = [digest for log in logs.values() for digest in log]
        part_count = min(record.task_count // TASKS_PER_PROCESS + 1, get_core_count(), MAX_PLANNER_COUNT)
        read_part = read_columns_in_process if part_count > 1 else read_columns
        parts = [read_part(sink, record.id, digests[index::part_count]) for index in range(part_count)]
        return await asyncio.gather(*parts)

    graph, columns = await asyncio.gather(load_graph(), load_columns())
    image = await sink.get_job_image(record.id)  # After the logs, so that it has the pins of all their results.
    return await asyncio.to_thread(SourceJob, graph, columns, image)
