"""Responds to workers' disks filling up, in steps that each cost more than the previous (journal/disk-pressure.md)."""

from collections.abc import Iterator, Mapping

import numpy as np

from forerun.lineage.tasks import COMMITTED
from forerun.messages.worker import PartitionKey
from forerun.partition.state.outputs import BlobOutput
from forerun.placement.loads import WorkerLoad
from forerun.placement.tables import Partition, PlacementTables

# Shares of a worker's disk budget. loads.FULL_DISK_USAGE, above both, stops launches.
DEPTH_FIRST_USAGE = 0.4  # On average. Tasks that finish a sample, and so free its files, launch first.
SURPLUS_USAGE = 0.6  # Third and later copies are released; on a full disk, second ones too.
EVICTION_FRACTION = 0.2  # Of a full worker's outputs, once nothing that is under way can free any.
EVICTION_INTERVAL_S = 1.0  # Lets the workers report their usage again.


class DiskPressure:
    def __init__(self, tables: PlacementTables, partitions: Mapping[PartitionKey, Partition]) -> None:
        self._tables = tables
        self._partitions = partitions
        self._next_eviction_at = 0.0

    def reduce_usage(self, now: float) -> None:
        loads = [load for load in self._tables.loads.by_name.values() if load.worker.is_responsive]
        if sum([load.disk_usage for load in loads]) > DEPTH_FIRST_USAGE * len(loads):
            for reactor, _ in self._partitions.values():
                reactor.parts.queue.prefer_depth()
        if now < self._next_eviction_at:
            return
        self._next_eviction_at = now + EVICTION_INTERVAL_S
        is_stalled = self.is_quiescent() and sum(not load.is_disk_full for load in loads) < 2
        for load in loads:
            for partition in self._partitions.values() if load.disk_usage > SURPLUS_USAGE else ():
                unused = list(self._list_unused_outputs(partition, load))
                min_holder_count = 2 if load.is_disk_full else 3
                evicted = [blob for blob in unused if _count_copies(partition, blob) >= min_holder_count]
                if not evicted and is_stalled and load.is_disk_full:
                    evicted = _spill_outputs(partition, _select_needed_last(partition, unused))
                partition.replicas.release_worker_holds(load.worker.name, evicted)

    def is_quiescent(self) -> bool:
        """Return whether no execution or commit is under way, so that waiting would free nothing."""
        has_commits = any(reactor.parts.commits.uncommitted_count for reactor, _ in self._partitions.values())
        return not (has_commits or any(self._tables.executions.by_worker.values()))

    def _list_unused_outputs(self, partition: Partition, load: WorkerLoad) -> Iterator[BlobOutput]:
        """Yield the outputs that the worker holds and that none of its unreported executions reads or writes.

        The report of such an execution would make the worker count as a holder again.
        """
        reactor, replicas = partition
        attempts = [each.attempt for each in self._tables.executions.by_worker.get(load.worker.name, {}).values()]
        used = {
            blob
            for each in attempts
            if each.partition_key == reactor.key
            for blob in (*reactor.list_blob_inputs(each), reactor.parts.outputs.find_blob(each.vertex))
        }
        for task, digest in replicas.list_holds(load.worker.name):
            blob = reactor.parts.outputs.find_blob(reactor.parts.tasks.get_vertex(task))
            if blob and blob.digest == digest and blob not in used:
                yield blob


def _count_copies(partition: Partition, blob: BlobOutput) -> int:
    parts = partition.reactor.parts
    is_stored = parts.outputs.is_stored(parts.tasks.get_vertex(blob.task))
    return len(partition.replicas.list_holders(blob.task, blob.digest)) + is_stored


def _spill_outputs(partition: Partition, blobs: list[BlobOutput]) -> list[BlobOutput]:
    """Copy blobs to the stores. If those take none, return the ones to delete anyway, and to recompute later.

    This scheduler cannot tell whether another partition's tasks are about to read an output, so it keeps those.
    """
    parts = partition.reactor.parts
    vertices = [parts.tasks.get_vertex(blob.task) for blob in blobs]
    if parts.checkpoints.rescue_outputs(np.array(vertices, np.int32)):
        return []
    return [blob for blob, vertex in zip(blobs, vertices, strict=True) if not parts.exports.is_exported[vertex]]


def _select_needed_last(partition: Partition, blobs: list[BlobOutput]) -> list[BlobOutput]:
    """Return the committed outputs whose consumers launch last."""
    parts = partition.reactor.parts
    tasks = parts.tasks

    def is_evictable(vertex: int) -> bool:
        is_awaited = any(
            tasks.is_live(each) or each in parts.attempts.auxiliary for each in tasks.get_consumers(vertex)
        )
        return vertex < tasks.task_count and tasks.states[vertex] == COMMITTED and not is_awaited

    evictable = [blob for blob in blobs if is_evictable(tasks.get_vertex(blob.task))]
    evictable.sort(key=lambda blob: (parts.levels[tasks.get_vertex(blob.task)], -blob.task))
    return evictable[: int(EVICTION_FRACTION * len(evictable)) + 1]
