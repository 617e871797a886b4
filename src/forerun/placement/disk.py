"""Responds to workers' disks filling up, in steps that each cost more than the previous (journal/disk-pressure.md)."""

from collections.abc import Iterable, Mapping

import numpy as np

from forerun.lineage.tasks import COMMITTED, VERIFIED
from forerun.messages.worker import AUDIT, PartitionKey
from forerun.partition.state.attempts import AWAITS_AUDIT, AWAITS_PRIMARY
from forerun.partition.state.durability import Need
from forerun.partition.state.outputs import BlobOutput
from forerun.placement.batches import Subqueue
from forerun.placement.loads import WorkerLoad
from forerun.placement.registry import REPEATED_FAULT_WINDOW_S
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import SubqueueKey

# Shares of a worker's disk budget. loads.FULL_DISK_USAGE, above both, stops launches.
DEPTH_FIRST_USAGE = 0.4  # On average. Tasks that finish a sample, and so free its files, launch first.
SURPLUS_USAGE = 0.6  # Third and later copies are released; on a full disk, those that the stores retain too.
EVICTION_FRACTION = 0.2  # Of a full worker's outputs, at a time.
EVICTION_INTERVAL_S = 1.0  # Lets the workers report their usage again.


class DiskPressure:
    """A move to the stores waits for nothing. An eviction loses work, so it waits until nothing else can free space."""

    def __init__(self, tables: PlacementTables, partitions: Mapping[PartitionKey, Partition]) -> None:
        self._tables = tables
        self._partitions = partitions
        self._next_eviction_at = 0.0
        self._committed_count = 0
        self._result_counts: dict[WorkerLoad, int] = {}  # At the last check. They include other schedulers' results.
        self._constrained: dict[SubqueueKey, Subqueue] = {}  # Those that have met a full worker.
        self._irreducible: set[WorkerLoad] = set()  # Full workers with no output to release, move or evict.

    def record_constraint(self, subqueue: Subqueue) -> None:
        self._constrained[subqueue.key] = subqueue

    def list_closed(self, subqueue: Subqueue) -> list[WorkerLoad]:
        """Return the subqueue's full workers that take no new attempt, because waiting may free space on them."""
        if not (full := [load for load in self._tables.loads.full if load in subqueue.candidates.pool.loads]):
            return []
        self.record_constraint(subqueue)
        if self._irreducible.isdisjoint(full) or not self._is_subqueue_quiescent(subqueue):
            return full
        return [load for load in full if load not in self._irreducible]

    def list_closed_to_retries(self) -> list[WorkerLoad]:
        """Return the workers with a disk shortage and a retry. The inputs of several would fill the disk again."""
        list_running = self._tables.executions.list_running
        return [
            load
            for load in self._tables.loads.with_shortage
            if any(each.attempt.requirements.avoided for each in list_running(load.worker.name))
        ]

    def reduce_usage(self, now: float) -> None:
        loads = [load for load in self._tables.loads.by_name.values() if load.worker.is_responsive]
        if sum([load.disk_usage for load in loads]) > DEPTH_FIRST_USAGE * len(loads):
            for reactor, _ in self._partitions.values():
                reactor.parts.queue.prefer_depth()
        if now < self._next_eviction_at:
            return
        self._next_eviction_at = now + EVICTION_INTERVAL_S
        stalled, self._irreducible = self._find_stalled(loads), set()
        committed_count = sum(reactor.parts.commits.committed_count for reactor, _ in self._partitions.values())
        has_commits, self._committed_count = committed_count != self._committed_count, committed_count
        previous_counts = self._result_counts
        self._result_counts = {load: load.worker.first_result_count for load in loads}
        for load in loads:
            is_freeing_space, blocked_count = False, 0
            if load.disk_usage > SURPLUS_USAGE or load.has_disk_shortage:
                holds = [(each, self._find_unused_outputs(each, load)) for each in self._partitions.values()]
                outcomes = [_free_space(*each, load) for each in holds]
                if load.is_disk_full or load.has_disk_shortage:
                    outcomes += [self._release_unusable_outputs(each, load) for each in self._partitions.values()]
                is_freeing_space = any(outcomes)
                if load.has_disk_shortage and any(_list_verified(*each) for each in holds):
                    has_progress = has_commits or previous_counts.get(load) != self._result_counts[load]
                    blocked_count = 0 if has_progress else load.blocked_check_count
                    blocked_count += not is_freeing_space and self._is_quiescent(loads, self._partitions)
                if load.is_disk_full and not any(outcomes):
                    outcomes = [_evict_outputs(*each, load, load in stalled, now) for each in holds]
                if load.is_disk_full and not any(outcomes):
                    self._irreducible.add(load)
            self._tables.loads.record_disk_check(load, is_freeing_space, blocked_count)

    def _find_stalled(self, loads: list[WorkerLoad]) -> set[WorkerLoad]:
        """Return the workers on which some work needs space that no execution or commit in progress could free."""
        stalled: set[WorkerLoad] = set()
        if _count_domains_with_space(loads) < 2 and self._is_quiescent(loads, self._partitions):
            stalled.update(loads)  # The work may be another scheduler's.
        constrained, self._constrained = self._constrained, {}
        for key, subqueue in constrained.items():
            candidates = [load for load in subqueue.candidates.list_loads() if load.worker.is_responsive]
            required_count = 2 if key.role <= AUDIT and not key.excluded_domain else 1
            is_short = _count_domains_with_space(candidates) < required_count
            if is_short and key.partition_key in self._partitions and any(load.is_disk_full for load in candidates):
                subqueue.partition.reactor.parts.queue.prefer_depth()  # Other workers may keep the average low.
                if is_quiescent := self._is_subqueue_quiescent(subqueue):
                    stalled.update(candidates)
                # An execution that fails for space puts its worker in a backoff, during which nothing is recorded.
                if not is_quiescent or self._tables.executions.waiting.get_subqueue(key):
                    self.record_constraint(subqueue)
        return stalled

    def _is_subqueue_quiescent(self, subqueue: Subqueue) -> bool:
        job_key = subqueue.key.partition_key.job_key
        keys = (key for key in self._partitions if key.job_key == job_key)
        return self._is_quiescent(subqueue.candidates.pool.loads, keys)

    def _is_quiescent(self, loads: Iterable[WorkerLoad], keys: Iterable[PartitionKey]) -> bool:
        """Return whether loads have no execution, and keys no commit. Retries do not count: they may lack space."""
        by_worker = self._tables.executions.by_worker
        executions = (each for load in loads for each in by_worker.get(load.worker.name, {}).values())
        return all(each.attempt.requirements.avoided for each in executions) and not any(
            self._partitions[key].reactor.parts.planner.is_busy for key in keys
        )

    def _release_unusable_outputs(self, partition: Partition, load: WorkerLoad) -> bool:
        """Release the worker's outputs of stale, void and unadopted executions. Returns whether it had any."""
        parts, name = partition.reactor.parts, load.worker.name
        attempts = [each.attempt for each in self._tables.executions.by_worker.get(name, {}).values()]
        running = {each.vertex for each in attempts if each.partition_key == partition.reactor.key}

        def is_usable(task: int, digest: bytes) -> bool:
            vertex = parts.tasks.get_vertex(task)
            blob, attempt = parts.outputs.find_blob(vertex), parts.attempts.live.get(vertex)
            if vertex >= parts.tasks.task_count:  # The producer's partition may yet announce this digest.
                return not blob or blob.digest == digest or parts.tasks.states[vertex] != COMMITTED
            return (
                vertex in running
                or digest in (blob and blob.digest, parts.outputs.get_digest(vertex))
                or (attempt is not None and digest in (attempt.digest, attempt.audit_digest))
            )

        unusable = [hold for hold in partition.replicas.list_holds(name) if not is_usable(*hold)]
        partition.replicas.release_worker_holds(name, unusable)
        return bool(unusable)

    def _find_unused_outputs(self, partition: Partition, load: WorkerLoad) -> dict[int, BlobOutput]:
        """Return, by vertex, the worker's outputs that none of its unreported executions reads or writes.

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
        unused = {}
        for task, digest in replicas.list_holds(load.worker.name):
            blob = reactor.parts.outputs.find_blob(vertex := reactor.parts.tasks.get_vertex(task))
            if blob and blob.digest == digest and blob not in used:
                unused[vertex] = blob
        return unused


def _free_space(partition: Partition, unused: dict[int, BlobOutput], load: WorkerLoad) -> bool:
    """Take the cheapest step that risks no output. Returns whether one applies, or is in progress."""
    parts, name = partition.reactor.parts, load.worker.name
    needs_space = load.is_disk_full or load.has_disk_shortage

    need = Need.SPACE if needs_space else Need.SURPLUS
    released = [blob for blob in unused.values() if _may_drop_copy(partition, blob, load, need)]
    if released and (needs_space or partition.replicas.has_seen_drain):
        parts.checkpoints.table.record_lost_replicas()
    if needs_space and not released:
        own = _list_verified(partition, unused)
        # The size of a refused allocation is unknown.
        moved = own if load.has_disk_shortage else _select_needed_last(partition, own)
        return parts.checkpoints.rescue_outputs(np.array(moved, np.int32))
    partition.replicas.release_worker_holds(name, [(blob.task, blob.digest) for blob in released])
    return bool(released)


def _evict_outputs(
    partition: Partition, unused: dict[int, BlobOutput], load: WorkerLoad, is_stalled: bool, now: float
) -> bool:
    """Give up copies that the stores cannot retain, if is_stalled. Returns whether the worker has any to give up."""
    parts = partition.reactor.parts
    own = [vertex for vertex, blob in unused.items() if _may_drop_copy(partition, blob, load, Need.LAST)]
    unaudited = _list_unaudited_holds(partition, load)
    evictable = [each for each in own if not _is_awaited(partition, each)]
    # Another partition may be about to read an exported output, so that stays until an execution has failed.
    if now >= load.worker.backoff_until + REPEATED_FAULT_WINDOW_S:
        evictable = [each for each in evictable if not parts.exports.is_exported[each]]
    if load.has_disk_shortage and not (evictable or unaudited):
        evictable = own  # The launched tasks' inputs together leave no space for any of them to run.
    evicted = [unused[vertex] for vertex in _select_needed_last(partition, evictable)]
    holds = unaudited or [(blob.task, blob.digest) for blob in evicted]
    if holds and is_stalled:
        parts.checkpoints.table.record_lost_replicas()
        partition.replicas.release_worker_holds(load.worker.name, holds)
    return bool(holds)


def _may_drop_copy(partition: Partition, blob: BlobOutput, load: WorkerLoad, need: Need) -> bool:
    parts = partition.reactor.parts
    holder_count = partition.replicas.count_remaining_holders(blob.task, blob.digest, load.worker.name)
    return parts.outputs.may_drop_copy(parts.tasks.get_vertex(blob.task), holder_count, need)


def _list_verified(partition: Partition, vertices: Iterable[int]) -> list[int]:
    tasks = partition.reactor.parts.tasks
    return [each for each in vertices if each < tasks.task_count and tasks.states[each] in (VERIFIED, COMMITTED)]


def has_recomputation_backlog(subqueue: Subqueue) -> bool:
    """Return whether launches must wait for the outputs that are being restored.

    A task whose input was evicted takes no slot at its launch. Unless the stores can take those inputs, launching all
    such tasks would fill the disks with outputs that no consumer has the space to read.
    """
    parts = subqueue.partition.reactor.parts
    if len(parts.recovery.lost_sizes) < subqueue.candidates.pool.slot_count:
        return False
    stores = parts.checkpoints.table  # A partition that only reads large outputs has not asked them yet.
    return stores.query_available_bytes() is None or parts.recovery.lost_bytes > stores.max_free_bytes


def _list_unaudited_holds(partition: Partition, load: WorkerLoad) -> list[tuple[int, bytes]]:
    """Return the worker's outputs of attempts that await their other execution, which will supply another copy.

    Of a chain of such attempts, only the last is listed, because its other execution needs the preceding output.
    """
    tasks, live = partition.reactor.parts.tasks, partition.reactor.parts.attempts.live

    def has_one_result(vertex: int) -> bool:
        return vertex in live and live[vertex].phase in (AWAITS_PRIMARY, AWAITS_AUDIT)

    return [
        (task, digest)
        for task, digest in partition.replicas.list_holds(load.worker.name)
        if has_one_result(vertex := tasks.get_vertex(task))
        and not any(map(has_one_result, tasks.get_consumers(vertex)))
    ]


def _count_domains_with_space(loads: list[WorkerLoad]) -> int:
    return len({load.worker.site.domain for load in loads if not load.is_disk_full})


def _is_awaited(partition: Partition, vertex: int) -> bool:
    parts = partition.reactor.parts
    return parts.exports.is_requested(vertex) or any(
        parts.tasks.is_live(each) or each in parts.attempts.auxiliary for each in parts.tasks.get_consumers(vertex)
    )


def _select_needed_last(partition: Partition, vertices: list[int]) -> list[int]:
    """Return the part of vertices whose consumers launch last."""
    levels = partition.reactor.parts.levels
    ranked = sorted(vertices, key=lambda vertex: (_is_awaited(partition, vertex), levels[vertex], -vertex))
    return ranked[: int(EVICTION_FRACTION * len(ranked)) + 1]
