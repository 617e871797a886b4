"""Finds whether some tasks are committed, and what they wait for, usually without reading the job's logs."""

import zlib
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from forerun.client.reading.index import JobIndex
from forerun.client.status.monitor import ClusterMonitor
from forerun.client.status.report import Failure
from forerun.job.arrays import Array
from forerun.messages.status import GetCommittedTasks
from forerun.sink.records import JobRecord, PartitionSummary

MAX_SEARCH_DEPTH = 5000  # In a deeper ancestry, the tasks at this distance are reported as awaited.


class ReleaseState(NamedTuple):
    uncommitted: list[int]  # Of the given tasks.
    # The unverified tasks and ancestors that wait for no other task, the given ones first. Without any, uncommitted.
    awaited: list[int]
    failures: dict[int, Failure]
    is_blocked: bool  # Whether one of the given tasks has failed, or cannot run because of a failure.


class _CommittedTasks:
    """A partition's committed tasks come from its summary, or else from its owner, or else from its log."""

    def __init__(
        self, monitor: ClusterMonitor, index: JobIndex, job: JobRecord, summaries: Sequence[PartitionSummary]
    ) -> None:
        self._monitor = monitor
        self._index = index
        self._job = job
        self._summaries = summaries
        self._replies: list[dict[int, bytes]] | None = None if job.state == "running" else []
        self._masks: dict[int, Array | None] = {}

    async def select_uncommitted(self, tasks: Array) -> Array:
        parts = [tasks[:0]]
        for partition, indices in self._index.catalog.split_by_partition(tasks).items():
            own_tasks = self._index.catalog.get_task_range(partition)
            if partition not in self._masks:
                self._masks[partition] = await self._load_mask(partition, len(own_tasks))
            if (mask := self._masks[partition]) is None:
                parts.append(np.setdiff1d(indices, list(await self._index.find_committed(indices.tolist()))))
            else:
                parts.append(indices[~mask[indices - own_tasks.start]])
        return np.concatenate(parts)

    async def _load_mask(self, partition: int, task_count: int) -> Array | None:
        summary = self._summaries[partition]
        if summary.committed_count in (0, task_count):
            return np.full(task_count, summary.committed_count > 0)
        if self._replies is None:
            self._replies = await self._monitor.call_schedulers(GetCommittedTasks(self._job.key), dict[int, bytes])
        for bitmap in filter(None, [summary.committed_tasks, *(reply.get(partition) for reply in self._replies)]):
            mask = _decode_bitmap(bitmap, task_count)
            if mask.sum() >= summary.committed_count:  # A replaced owner is behind the sink.
                return mask
        return None


def _decode_bitmap(bitmap: bytes, task_count: int) -> Array:
    return np.unpackbits(np.frombuffer(zlib.decompress(bitmap), np.uint8), count=task_count).view(np.bool_)


async def _find_verified_tasks(monitor: ClusterMonitor, index: JobIndex, job: JobRecord, tasks: Array) -> Array:
    """Return a mask that is true at the verified ones of tasks. A running job is polled, so its log is not read."""
    mask, request = np.zeros(job.task_count, np.bool_), GetCommittedTasks(job.key, includes_verified=True)
    if job.state != "running":
        async for batch in index.read_verified_rows(tasks.tolist()):
            mask[batch.tasks] = True
        return mask
    for reply in await monitor.call_schedulers(request, dict[int, bytes]):
        for partition in reply.keys() & range(job.partition_count):  # A later append may have added others.
            own_tasks = index.catalog.get_task_range(partition)
            mask[own_tasks.start : own_tasks.stop] |= _decode_bitmap(reply[partition], len(own_tasks))
    return mask


async def read_release_state(
    monitor: ClusterMonitor, index: JobIndex, job: JobRecord, summaries: Sequence[PartitionSummary], tasks: list[int]
) -> ReleaseState:
    committed = _CommittedTasks(monitor, index, job, summaries)
    uncommitted = frontier = await committed.select_uncommitted(np.array(tasks, np.int64))
    if not len(uncommitted):
        return ReleaseState([], [], {}, False)
    is_visited, is_uncommitted, is_failed, has_awaited_input = np.zeros((4, job.task_count), np.bool_)
    is_visited[tasks] = is_uncommitted[uncommitted] = True
    edges: list[tuple[Array, Array]] = []
    while len(frontier) and len(edges) < MAX_SEARCH_DEPTH:
        consumers, inputs = await index.catalog.list_edges(frontier)
        candidates = np.unique(inputs[~is_visited[inputs]])
        frontier = await committed.select_uncommitted(candidates)
        is_visited[candidates] = is_uncommitted[frontier] = True
        edges.append((consumers, inputs))
    partitions = index.catalog.split_by_partition(np.flatnonzero(is_uncommitted))
    relevant = [summary if each in partitions else PartitionSummary() for each, summary in enumerate(summaries)]
    failures = await index.read_failures(job.run, relevant)
    is_failed[list(failures)] = True
    is_pending = is_uncommitted & ~is_failed
    is_pending &= ~await _find_verified_tasks(monitor, index, job, np.flatnonzero(is_pending))
    for consumers, inputs in edges:
        has_awaited_input[consumers[is_pending[inputs]]] = True
    roots = np.flatnonzero(is_uncommitted & is_failed | is_pending & ~has_awaited_input)
    roots = roots[np.argsort(~np.isin(roots, uncommitted), kind="stable")]
    failed = {task: failures[task] for task in roots[is_failed[roots]].tolist()}
    is_blocked = not (await _find_blocked_tasks(index, edges, list(failed))).isdisjoint(uncommitted.tolist())
    awaited = roots[~is_failed[roots]] if len(roots) else uncommitted
    return ReleaseState(uncommitted.tolist(), awaited.tolist(), failed, is_blocked)


async def _find_blocked_tasks(index: JobIndex, edges: list[tuple[Array, Array]], failed: list[int]) -> set[int]:
    """Return failed, and the consumers in edges that lose more inputs than their max_failed_inputs."""
    blocked, frontier, lost_counts = set(failed), failed, Counter[int]()
    consumers, inputs = map(np.concatenate, zip(*edges, strict=True))
    while frontier:
        affected = consumers[np.isin(inputs, frontier)].tolist()
        lost_counts.update(affected)
        frontier = [
            task
            for task in set(affected) - blocked
            if lost_counts[task] > await index.catalog.get_max_failed_inputs(task)
        ]
        blocked.update(frontier)
    return blocked
