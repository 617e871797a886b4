"""Responds to workers' disks filling up, in steps that each cost more than the previous (journal/disk-pressure.md).

OutputTable.may_drop_copy decides which copies can go. A last copy goes to the stores first, or else stays.
"""

from collections.abc import Iterable, Mapping

import numpy as np

from forerun.lineage.tasks import COMMITTED
from forerun.messages.worker import PartitionKey
from forerun.partition.state.attempts import AWAITS_AUDIT, AWAITS_PRIMARY
from forerun.partition.state.durability import Need
from forerun.partition.state.outputs import BlobOutput
from forerun.placement.batches import Subqueue
from forerun.placement.loads import WorkerLoad
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import SubqueueKey

# Shares of a worker's disk budget. loads.FULL_DISK_USAGE, above both, stops launches.
DEPTH_FIRST_USAGE = 0.4  # On average. Tasks that finish a sample, and so free its files, launch first.
SURPLUS_USAGE = 0.6  # Third and later copies are released, and second ones on a full disk.
SPILL_FRACTION = 0.2  # Of a full worker's outputs, at a time.
CHECK_INTERVAL_S = 1.0  # Lets the workers report their usage again.

_Holds = list[tuple[int, bytes]]  # Task indices and output digests.


class DiskPressure:
    def __init__(self, tables: PlacementTables, partitions: Mapping[PartitionKey, Partition]) -> None:
        self._tables = tables
        self._partitions = partitions
        self._next_check_at = 0.0
        self._constrained: dict[SubqueueKey, Subqueue] = {}  # Those that have met a full worker since the last check.
        self._irreducible: set[WorkerLoad] = set()  # Those from which no output could leave at the last check.

    def record_constraint(self, subqueue: Subqueue) -> None:
        self._constrained[subqueue.key] = subqueue

    def list_closed(self, subqueue: Subqueue) -> list[WorkerLoad]:
        """Return the subqueue's full workers that take no new attempt, because waiting may free space on them."""
        if not (full := [load for load in self._tables.loads.full if load in subqueue.candidates.pool.loads]):
            return []
        self.record_constraint(subqueue)
        if self._irreducible.isdisjoint(full) or not self._is_quiescent(subqueue):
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
        if now < self._next_check_at:
            return
        self._next_check_at = now + CHECK_INTERVAL_S
        constrained, self._constrained, self._irreducible = self._constrained, {}, set()
        for subqueue in constrained.values():  # Workers that it does not fit may keep the average low.
            if _count_domains_with_space(subqueue.candidates.list_loads()) < 2:
                subqueue.partition.reactor.parts.queue.prefer_depth()
        for load in loads:
            if load.is_disk_full or load.has_disk_shortage:
                self._free_space(load)
                continue
            for partition in self._partitions.values() if load.disk_usage > SURPLUS_USAGE else ():
                _drop_copies(partition, load, _list_holds(self._find_unused_outputs(partition, load)), Need.SURPLUS)
            load.record_disk_check(is_freeing_space=False, awaits_store_space=False)

    def _free_space(self, load: WorkerLoad) -> None:
        is_freeing_space = has_last_copies = False
        for partition in self._partitions.values():
            unused = self._find_unused_outputs(partition, load)
            verified = _select_verified(partition, unused)
            is_freeing_space |= self._release_unusable_outputs(partition, load)
            is_freeing_space |= _drop_copies(partition, load, _list_holds(unused), Need.SPACE) or _spill_outputs(
                partition, load, verified
            )
            has_last_copies |= bool(verified)
        for partition in self._partitions.values() if load.has_disk_shortage and not is_freeing_space else ():
            is_freeing_space |= _drop_copies(partition, load, _list_unaudited_holds(partition, load), Need.LAST)
        if load.has_disk_shortage and load.is_disk_full and not is_freeing_space:
            is_freeing_space = any(_stop_speculation(each, load) for each in self._partitions.values())
        if not is_freeing_space:
            self._irreducible.add(load)
        load.record_disk_check(is_freeing_space, awaits_store_space=has_last_copies and not is_freeing_space)

    def _is_quiescent(self, subqueue: Subqueue) -> bool:
        """Return whether its workers have no execution, and its job no commit. Retries may lack space: none counts."""
        by_worker, job_key = self._tables.executions.by_worker, subqueue.key.partition_key.job_key
        loads = subqueue.candidates.pool.loads
        executions = (each for load in loads for each in by_worker.get(load.worker.name, {}).values())
        return all(each.attempt.requirements.avoided for each in executions) and not any(
            reactor.parts.planner.is_busy for key, (reactor, _) in self._partitions.items() if key.job_key == job_key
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
                or (partition.reactor.is_verified(task) and digest == parts.outputs.get_digest(vertex))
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


def _drop_copies(partition: Partition, load: WorkerLoad, holds: _Holds, need: Need) -> bool:
    """Release those of the worker's holds that can go. Returns whether any could."""
    parts, replicas, name = partition.reactor.parts, partition.replicas, load.worker.name
    dropped = [
        (task, digest)
        for task, digest in holds
        if parts.outputs.may_drop_copy(
            parts.tasks.get_vertex(task), replicas.count_remaining_holders(task, digest, name), need
        )
    ]
    replicas.release_worker_holds(name, dropped)
    return bool(dropped)


def _spill_outputs(partition: Partition, load: WorkerLoad, vertices: list[int]) -> bool:
    """Request checkpoints of the outputs whose consumers launch last. Returns whether one is due."""
    parts = partition.reactor.parts

    def is_awaited(vertex: int) -> bool:
        consumers = parts.tasks.get_consumers(vertex)
        return any(parts.tasks.is_live(each) or each in parts.attempts.auxiliary for each in consumers)

    ranked = sorted(vertices, key=lambda vertex: (is_awaited(vertex), parts.levels[vertex], -vertex))
    # The size of a refused allocation is unknown.
    spilled = ranked if load.has_disk_shortage else ranked[: int(SPILL_FRACTION * len(ranked)) + 1]
    return parts.checkpoints.rescue_outputs(np.array(spilled, np.int32))


def _stop_speculation(partition: Partition, load: WorkerLoad) -> bool:
    """Roll back the last speculative attempt with an output on the worker. Returns whether there is one.

    No store may take such outputs, and they can leave no space for the audits that would verify them.
    """
    reactor, parts = partition.reactor, partition.reactor.parts
    vertices = (parts.tasks.get_vertex(task) for task, _ in partition.replicas.list_holds(load.worker.name))
    speculative = list(filter(reactor.is_speculative, filter(None, map(parts.attempts.live.get, vertices))))
    if attempt := max(speculative, key=lambda each: parts.levels[each.vertex], default=None):
        parts.failures.stop_speculation(attempt, load.worker.site, "was rolled back for its disk space")
    return attempt is not None


def _list_holds(outputs: dict[int, BlobOutput]) -> _Holds:
    return [(blob.task, blob.digest) for blob in outputs.values()]


def _select_verified(partition: Partition, outputs: dict[int, BlobOutput]) -> list[int]:
    reactor, task_count = partition.reactor, partition.reactor.parts.tasks.task_count
    return [vertex for vertex, blob in outputs.items() if vertex < task_count and reactor.is_verified(blob.task)]


def _list_unaudited_holds(partition: Partition, load: WorkerLoad) -> _Holds:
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


def _count_domains_with_space(loads: Iterable[WorkerLoad]) -> int:
    return len({load.worker.site.domain for load in loads if load.worker.is_responsive and not load.is_disk_full})
