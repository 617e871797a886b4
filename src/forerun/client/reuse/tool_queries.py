"""Asks the workers, through a scheduler, for their tools, and what has changed in them."""

import asyncio
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import islice

from msgspec.structs import replace

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.preview import Reason, ReusePreview
from forerun.client.reuse.sources import SourceJob
from forerun.client.reuse.tools import ClusterTools
from forerun.client.status.monitor import ClusterMonitor
from forerun.errors import ClusterUnavailableError
from forerun.messages.fingerprints import GetFingerprints, WorkerFingerprints
from forerun.net.rpc import PeerUnreachableError
from forerun.text import MAX_NAME_COUNT, join_names
from forerun.tools.names import CHANGE, FILE, HOST_KINDS, HOST_PROGRAMS, STAMP
from forerun.tools.sets import decode_tool_set

MAX_QUERY_COUNT = 10  # Workers reconnect to a restarted scheduler within a few of these.
REQUERY_DELAY_S = 0.5


async def query_tools(monitor: ClusterMonitor, job: JobGraph, sources: list[SourceJob]) -> ClusterTools:
    """Also predict the pins of the job's mounts. A scheduler discards the plan if they turn out otherwise."""
    earlier_mounts = {path for source in sources for each in source.mount_fingerprints for path in each}
    mounts = sorted(earlier_mounts.intersection(job.settings.mounts + job.settings.task_mounts))
    tool_sets = {record.tool_set for source in sources for record in source.templates if record}
    files = {tool for each in tool_sets for tool in decode_tool_set(each).versions if tool.startswith(HOST_KINDS)}
    workers = await _query_workers(monitor, [*mounts, *(STAMP + path for path in mounts), HOST_PROGRAMS, *files])
    fingerprints = {}
    for path in mounts:
        reports = sorted({(worker.domain, worker.fingerprints[path]) for worker in workers})
        for fingerprint, domain_count in Counter(each for _, each in reports if each).most_common(1):
            if domain_count > 1:
                fingerprints[path] = fingerprint

    def collect_answers(tool: str) -> frozenset[bytes]:
        return frozenset(worker.fingerprints[tool] for worker in workers)

    stamps = {path: collect_answers(STAMP + path) for path in mounts}
    return ClusterTools(fingerprints, collect_answers(HOST_PROGRAMS), stamps, workers)


async def explain_changes(
    monitor: ClusterMonitor, sources: list[SourceJob], tools: ClusterTools, preview: ReusePreview
) -> ReusePreview:
    """Return preview with the details of its reasons."""
    subjects = {Reason.MOUNTS: [STAMP + path for path in tools.mount_stamps], Reason.HOST_PROGRAMS: [HOST_PROGRAMS]}
    reasons = [
        replace(each, details=await _describe_changes(monitor, sources, tools, subjects[reason]))
        if subjects.get(reason := Reason[each.reason.upper()])
        else each
        for each in preview.reasons
    ]
    return replace(preview, reasons=reasons)


async def _describe_changes(
    monitor: ClusterMonitor, sources: list[SourceJob], tools: ClusterTools, subjects: list[str]
) -> list[str]:
    """A worker that never had an earlier state cannot compare listings. Its pinned programs are compared instead."""
    records = (record for source in sources for record in source.templates if record)
    states = {(record.tools, record.mount_stamps, record.tool_set) for record in records}
    earlier_answers = {each for host, stamps, _ in states for each in (host, *stamps) if each}
    tool_sets = {tool_set for _, _, tool_set in states if HOST_PROGRAMS in subjects}
    versions = {tool: version for each in tool_sets for tool, version in decode_tool_set(each).versions.items()}
    programs = sorted(tool for tool in versions if tool.startswith(FILE))
    changes = [
        (worker.worker, subject)
        for subject in subjects
        for worker in tools.workers
        if worker.fingerprints[subject] not in earlier_answers
    ]
    suffix = "".join(f"\0{answer.hex()}" for answer in earlier_answers)
    queries = [CHANGE + subject + suffix for subject in sorted({subject for _, subject in changes})[:MAX_NAME_COUNT]]
    answers = {each.worker: each.fingerprints for each in await _query_workers(monitor, queries + programs)}
    names = defaultdict[str, list[str]](list)
    for worker, subject in changes:
        answer = answers.get(worker, {})
        paths = (tool.partition(" ")[2] for tool in programs if answer.get(tool, versions[tool]) != versions[tool])
        path = answer.get(CHANGE + subject + suffix, b"").decode(errors="replace") or next(paths, "")
        names[path or f"a file of {subject.removeprefix(STAMP)}"].append(worker)
    return [f"{path} differs on {join_names(each)}" for path, each in islice(names.items(), MAX_NAME_COUNT)]


async def _query_workers(monitor: ClusterMonitor, tools: list[str]) -> list[WorkerFingerprints]:
    request, reply_type = GetFingerprints(tools), list[WorkerFingerprints]
    for _ in range(MAX_QUERY_COUNT):
        scheduler = await monitor.select_scheduler()
        with suppress(PeerUnreachableError):
            if scheduler and (workers := await monitor.call_while_responsive(scheduler, request, reply_type)):
                return workers
        await asyncio.sleep(REQUERY_DELAY_S)
    raise ClusterUnavailableError(
        "no worker answers, so the programs and mounts cannot be compared with those of the earlier job; "
        "start the workers before you submit with --reuse"
    )
