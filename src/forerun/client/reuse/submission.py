"""Reads the earlier jobs and the workers' tools, and plans a submission with them."""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace

from forerun.client.loop_thread import LoopThread
from forerun.client.reuse.encoding import attach_plans
from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.identity import ClusterTools, select_pin_sets
from forerun.client.reuse.log_columns import LogColumns, read_columns
from forerun.client.reuse.log_process import read_columns_in_process
from forerun.client.reuse.planner import select_candidates
from forerun.client.reuse.preview import ReusePreview
from forerun.client.reuse.sources import SourceJob
from forerun.client.status.monitor import ClusterMonitor
from forerun.errors import ClusterUnavailableError
from forerun.job.compile.compiler import CompiledJob
from forerun.job.format.codec import decode_manifest
from forerun.job.format.spec import HOST_PROGRAMS, STAMP_PREFIX
from forerun.machine import get_core_count
from forerun.messages.fingerprints import GetFingerprints, WorkerFingerprints
from forerun.sink.client import SinkClient

Planner = Callable[[CompiledJob], tuple[CompiledJob, ReusePreview]]

TASKS_PER_PROCESS = 250_000  # Reading this many commit records takes as long as starting a process.
MAX_PROCESS_COUNT = 8
MAX_QUERY_COUNT = 10  # Workers reconnect to a restarted scheduler within a few of these.
QUERY_INTERVAL_S = 0.5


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
        return sources, await _query_tools(monitor, job, sources)

    async def cancel_loading() -> None:
        loading.cancel()

    def plan_job(compiled: CompiledJob) -> tuple[CompiledJob, ReusePreview]:
        job = JobGraph(compiled.manifest, compiled.blobs)
        sources, tools = loop.run(wait_for_sources(job))
        tools = replace(tools, pin_sets=select_pin_sets(sources, tools))
        selection = select_candidates(job, sources, tools)
        return attach_plans(compiled, job, sources, tools, selection), selection.preview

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
    return await asyncio.to_thread(SourceJob, graph, columns, image.pin_sets)


async def _query_tools(monitor: ClusterMonitor, job: JobGraph, sources: list[SourceJob]) -> ClusterTools:
    earlier_mounts = {path for source in sources for each in source.mount_fingerprints for path in each}
    mounts = sorted(earlier_mounts.intersection(job.settings.mounts + job.settings.task_mounts))
    for _ in range(MAX_QUERY_COUNT):
        if scheduler := await monitor.select_scheduler():
            request = GetFingerprints([*mounts, *(STAMP_PREFIX + path for path in mounts), HOST_PROGRAMS])
            if workers := await scheduler.call(request, list[WorkerFingerprints], None):
                return summarize_tools(workers, mounts)
        await asyncio.sleep(QUERY_INTERVAL_S)
    raise ClusterUnavailableError(
        "no worker answers, so the programs and mounts cannot be compared with those of the earlier job; "
        "start the workers before you submit with --reuse"
    )


def summarize_tools(workers: list[WorkerFingerprints], mounts: list[str]) -> ClusterTools:
    """Predict the job's pins. A scheduler discards the plan if they turn out otherwise."""
    fingerprints = {}
    for path in mounts:
        reports = sorted({(worker.domain, worker.fingerprints.get(path, b"")) for worker in workers})
        for fingerprint, domain_count in Counter(each for _, each in reports if each).most_common(1):
            if domain_count > 1:
                fingerprints[path] = fingerprint

    def collect_answers(path: str) -> frozenset[bytes]:
        return frozenset(worker.fingerprints.get(path, b"") for worker in workers)

    stamps = {path: collect_answers(STAMP_PREFIX + path) for path in mounts}
    return ClusterTools(fingerprints, collect_answers(HOST_PROGRAMS), stamps)
