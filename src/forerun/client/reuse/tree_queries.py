"""Asks a scheduler which trees a job would pin now, and in which files they differ from earlier ones."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.preview import Reason, ReusePreview
from forerun.client.reuse.sources import SourceJob
from forerun.client.reuse.trees import TreeComparison
from forerun.client.status.monitor import ClusterMonitor
from forerun.errors import ClusterUnavailableError
from forerun.messages.trees import CompareTrees, Donors, GetDonors, GetFileVersions
from forerun.net.rpc import PeerUnreachableError
from forerun.text import MAX_NAME_COUNT, join_names
from forerun.tools.sets import decode_tool_set
from forerun.trees.versions import SYSTEM, TreeDifference

T = TypeVar("T")

MAX_QUERY_COUNT = 10  # Workers reconnect to a restarted scheduler within a few of these.
REQUERY_DELAY_S = 0.5


async def query_donors(monitor: ClusterMonitor, job: JobGraph, sources: list[SourceJob]) -> Donors:
    """Predict the pins of the trees that job shares with sources. A scheduler discards the plan if they differ."""
    tool_sets = {record.tool_set for source in sources for record in source.templates if record}
    earlier_names = {name for each in tool_sets for name in decode_tool_set(each).trees}
    names = sorted(earlier_names.intersection([SYSTEM, *job.settings.mounts, *job.settings.task_mounts]))
    if not (names and job.is_command.any()):
        return Donors({}, {})
    return await _call_scheduler(monitor, GetDonors(names), Donors, lambda donors: bool(donors.reports))


async def query_file_versions(monitor: ClusterMonitor, files: list[str]) -> dict[str, bytes]:
    """A tree has only the sizes and times of its large files, which a replacement can keep."""
    return await _call_scheduler(
        monitor, GetFileVersions(files), dict[str, bytes], lambda versions: versions.keys() >= set(files)
    )


async def explain_changes(monitor: ClusterMonitor, comparison: TreeComparison, preview: ReusePreview) -> ReusePreview:
    """Return preview with the details of its reasons."""
    names = {
        Reason.MOUNTS: sorted(comparison.outdated_trees.keys() - {SYSTEM})[:MAX_NAME_COUNT],
        Reason.HOST_PROGRAMS: [SYSTEM],
    }
    reasons = []
    for each in preview.reasons:
        changed_names = names.get(Reason[each.reason.upper()], [])
        details = [await _describe_change(monitor, comparison, name) for name in changed_names]
        reasons.append(replace(each, details=details))
    return replace(preview, reasons=reasons)


async def _describe_change(monitor: ClusterMonitor, comparison: TreeComparison, name: str) -> str:
    earlier_trees = sorted(comparison.outdated_trees[name], key=lambda tree: tree.manifest)
    earlier_digests = {tree.reuse_digest for tree in earlier_trees}
    expected_trees = comparison.list_expected_trees(name)
    if not expected_trees:
        errors = (each[name].error for each in comparison.donors.reports.values() if name in each)
        return next(errors, f"no worker has {name}")
    tree = min(expected_trees, key=lambda each: each.reuse_digest in earlier_digests)
    difference = TreeDifference()
    if earlier_trees:
        difference = await _call_scheduler(monitor, CompareTrees(name, earlier_trees[0], tree), TreeDifference)
    path = next(iter(difference.paths), f"a file of {'/usr or /etc' if name == SYSTEM else name}")
    reported = comparison.list_reported_trees(name)
    workers = sorted(worker for worker, each in reported.items() if each.reuse_digest == tree.reuse_digest)
    others = f"; other files that differ: {difference.count - 1:,}" if difference.count > 1 else ""
    return f"{path} differs on {join_names(workers)}{others}"


async def _call_scheduler(
    monitor: ClusterMonitor, request: Struct, reply_type: type[T], is_complete: Callable[[T], bool] = bool
) -> T:
    for _ in range(MAX_QUERY_COUNT):
        scheduler = await monitor.select_scheduler()
        with suppress(PeerUnreachableError):
            if scheduler and is_complete(reply := await monitor.call_while_responsive(scheduler, request, reply_type)):
                return reply
        await asyncio.sleep(REQUERY_DELAY_S)
    raise ClusterUnavailableError(
        "no worker answers, so the programs and mounts cannot be compared with those of the earlier job; "
        "start the workers before you submit with --reuse"
    )
