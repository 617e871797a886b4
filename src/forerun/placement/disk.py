"""Responds to workers' disks filling up, in steps that each cost more than the previous (journal/disk-pressure.md).

OutputTable.may_drop_copy decides which copies can go. A last copy goes to the stores first, or else stays.
"""

from collections.abc import Iterable, Mapping

from forerun.messages.worker import PartitionKey
from forerun.partition.state.durability import Need
from forerun.placement.batches import Subqueue
from forerun.placement.loads import WorkerLoad
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import SubqueueKey

# Shares of a worker's disk budget. loads.FULL_DISK_USAGE, above both, stops launches.
DEPTH_FIRST_USAGE = 0.4  # On average. Tasks that finish a sample, and so free its files, launch first.
SURPLUS_USAGE = 0.6  # Third and later copies are dropped, and second ones on a full disk.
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
                reactor.prefer_depth()
        if now < self._next_check_at:
            return
        self._next_check_at = now + CHECK_INTERVAL_S
        constrained, self._constrained, self._irreducible = self._constrained, {}, set()
        for subqueue in constrained.values():  # Workers that it does not fit may keep the average low.
            if _count_domains_with_space(subqueue.candidates.list_loads()) < 2:
                subqueue.partition.reactor.prefer_depth()
        for load in loads:
            if load.is_disk_full or load.has_disk_shortage:
                self._free_space(load)
                continue
            for partition in self._partitions.values() if load.disk_usage > SURPLUS_USAGE else ():
                _drop_copies(partition, load, self._find_unused_outputs(partition, load), Need.SURPLUS)
            load.record_disk_check(is_freeing_space=False, awaits_store_space=False)

    def _free_space(self, load: WorkerLoad) -> None:
        is_freeing_space = has_last_copies = False
        for partition in self._partitions.values():
            holdings, unused = partition.reactor.holdings, self._find_unused_outputs(partition, load)
            verified = [task for task, _ in unused if holdings.is_own(task) and holdings.is_verified(task)]
            # The size of a refused allocation is unknown.
            spill_count = len(verified) if load.has_disk_shortage else int(SPILL_FRACTION * len(verified)) + 1
            is_freeing_space |= self._drop_unusable_outputs(partition, load)
            has_dropped = _drop_copies(partition, load, unused, Need.SPACE)
            is_freeing_space |= has_dropped or holdings.spill_outputs(verified, spill_count)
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
            reactor.holdings.is_committing for key, (reactor, _) in self._partitions.items() if key.job_key == job_key
        )

    def _drop_unusable_outputs(self, partition: Partition, load: WorkerLoad) -> bool:
        """Drop the worker's outputs of stale, void and unadopted executions. Returns whether it had any."""
        holdings, name = partition.reactor.holdings, load.worker.name
        attempts = [each.attempt for each in self._tables.executions.by_worker.get(name, {}).values()]
        running = {each.vertex for each in attempts if each.partition_key == partition.reactor.key}
        unusable = [hold for hold in partition.replicas.list_holds(name) if not holdings.is_usable(*hold, running)]
        partition.replicas.drop_worker_holds(name, unusable)
        return bool(unusable)

    def _find_unused_outputs(self, partition: Partition, load: WorkerLoad) -> _Holds:
        """Return the worker's outputs that none of its unreported executions reads or writes.

        The report of such an execution would make the worker count as a holder again.
        """
        reactor, replicas = partition
        attempts = [each.attempt for each in self._tables.executions.by_worker.get(load.worker.name, {}).values()]
        own_attempts = [each for each in attempts if each.partition_key == reactor.key]
        used = {blob for each in own_attempts for blob in reactor.holdings.list_used_blobs(each)}
        return [
            (task, digest)
            for task, digest in replicas.list_holds(load.worker.name)
            if (blob := reactor.holdings.find_blob(task)) and blob.digest == digest and blob not in used
        ]


def _drop_copies(partition: Partition, load: WorkerLoad, holds: _Holds, need: Need) -> bool:
    """Drop those of the worker's holds that can go. Returns whether any could."""
    (reactor, replicas), name = partition, load.worker.name
    dropped = [
        (task, digest)
        for task, digest in holds
        if reactor.holdings.may_drop_copy(task, replicas.count_remaining_holders(task, digest, name), need)
    ]
    replicas.drop_worker_holds(name, dropped)
    return bool(dropped)


def _stop_speculation(partition: Partition, load: WorkerLoad) -> bool:
    tasks = [task for task, _ in partition.replicas.list_holds(load.worker.name)]
    return partition.reactor.holdings.stop_speculation(tasks, load.worker.site)


def _list_unaudited_holds(partition: Partition, load: WorkerLoad) -> _Holds:
    """Return the worker's outputs of attempts whose other execution will supply another copy."""
    holds = partition.replicas.list_holds(load.worker.name)
    return [(task, digest) for task, digest in holds if partition.reactor.holdings.is_last_unaudited(task)]


def _count_domains_with_space(loads: Iterable[WorkerLoad]) -> int:
    return len({load.worker.site.domain for load in loads if load.worker.is_responsive and not load.is_disk_full})
