"""Reads the earlier jobs and the workers' tools, and plans a submission with them."""

import asyncio
from collections import Counter
from collections.abc import Sequence

from forerun.client.monitor import ClusterMonitor
from forerun.client.reuse.encoding import attach_plans
from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.identity import ClusterTools
from forerun.client.reuse.planner import select_candidates
from forerun.client.reuse.preview import ReusePreview
from forerun.client.reuse.sources import SourceJob
from forerun.errors import ClusterUnavailableError
from forerun.job.codec import decode_manifest
from forerun.job.compiler import CompiledJob
from forerun.job.spec import HOST_PROGRAMS
from forerun.net.fingerprints import GetFingerprints, WorkerFingerprints
from forerun.net.status import GetStatus, SchedulerStatus
from forerun.sink.client import SinkClient

MAX_QUERY_COUNT = 10  # Workers reconnect to a restarted scheduler within a few of these.
QUERY_INTERVAL_S = 0.5


async def plan_submission(
    monitor: ClusterMonitor, compiled: CompiledJob, source_ids: Sequence[str]
) -> tuple[CompiledJob, ReusePreview]:
    """Return compiled with what it may reuse from the jobs source_ids, and what that leaves to run."""
    job = await asyncio.to_thread(JobGraph, compiled.manifest, compiled.blobs)
    sources = [await _load_source(monitor.sink, job_id) for job_id in dict.fromkeys(source_ids)]
    tools = await _query_tools(monitor, job, sources) if sources and job.is_command.any() else ClusterTools()
    selection = await asyncio.to_thread(select_candidates, job, sources, tools)
    return await asyncio.to_thread(attach_plans, compiled, job, sources, tools, selection), selection.preview


async def _load_source(sink: SinkClient, job_id: str) -> SourceJob:
    record, _ = await sink.get_job(job_id)

    async def load_graph() -> JobGraph:
        manifest = decode_manifest(await sink.read_blob(record.manifest_digest))
        blobs = await sink.blobs.read_blobs(manifest.graph_digests + manifest.names_digests)
        return await asyncio.to_thread(JobGraph, manifest, blobs)

    logs = await sink.read_logs(record, dict.fromkeys(range(record.partition_count), 0))
    graph, batches = await asyncio.gather(load_graph(), asyncio.gather(*map(sink.read_batches, logs.values())))
    return await asyncio.to_thread(SourceJob, job_id, graph, [batch for log in batches for batch in log])


async def _query_tools(monitor: ClusterMonitor, job: JobGraph, sources: list[SourceJob]) -> ClusterTools:
    earlier_mounts = {path for source in sources for each in source.mount_fingerprints for path in each}
    mounts = sorted(earlier_mounts.intersection(job.settings.mounts + job.settings.task_mounts))
    for _ in range(MAX_QUERY_COUNT):
        statuses = await monitor.call_schedulers(GetStatus(job_key=0), SchedulerStatus)
        if best := max(statuses, key=lambda status: status.worker_count, default=None):
            request = GetFingerprints([*mounts, HOST_PROGRAMS])
            if workers := await monitor.schedulers[best.name].call(request, list[WorkerFingerprints], None):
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
    return ClusterTools(fingerprints, frozenset(worker.fingerprints.get(HOST_PROGRAMS, b"") for worker in workers))
