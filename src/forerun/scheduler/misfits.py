"""Finds the idle partitions whose tasks fit none of this scheduler's workers. Another one may reach such workers."""

from collections import defaultdict
from collections.abc import Mapping
from functools import cache

from forerun.messages.peer import Offer, TaskSize
from forerun.messages.worker import PartitionKey
from forerun.partition.introspection import count_ready_tasks
from forerun.placement.registry import Size, WorkerRegistry
from forerun.placement.tables import Partition, PlacementTables


def fits_two_domains(registry: WorkerRegistry, size: TaskSize) -> bool:
    required = Size(size.cpus, size.memory_mb, (), size.resources)
    workers = (each for each in registry.workers.values() if each.is_responsive and not each.is_draining)
    domains = (each.site.domain for each in workers if each.size.can_fit(required))
    first_domain = next(domains, None)
    return any(each != first_domain for each in domains)


def list_misfit_offers(tables: PlacementTables, partitions: Mapping[PartitionKey, Partition]) -> list[Offer]:
    """A partition with executions stays, because its next owner may not reach their workers."""
    waiting, registry = tables.executions.waiting, tables.registry
    is_placeable = cache(lambda size: fits_two_domains(registry, size))
    if not is_placeable(TaskSize(1, 0, ())):
        return []  # The heartbeats then show any peer that has workers.
    sizes = defaultdict[PartitionKey, set[TaskSize]](set)
    for key in filter(waiting.find_first, waiting.list_keys()):  # The dispatcher opens an attempt of each unfit class.
        if not is_placeable(TaskSize(key.size.slots, key.size.memory_mb, key.size.resources)):
            reactor = partitions[key.partition_key].reactor
            # One scheduler owns a job with limits, and its other partitions follow the first.
            offered_key = PartitionKey(reactor.key.job_key, 0) if reactor.claim.job.limits else reactor.key
            attempts = (each for each in waiting.get_subqueue(key) if each.awaits_result(key.role))
            for each in [*(attempt.requirements for attempt in attempts), *count_ready_tasks(reactor)]:
                size = TaskSize(each.cpus, each.memory_mb, waiting.find_class(offered_key.job_key, each).resources)
                if not is_placeable(size):
                    sizes[offered_key].add(size)
    for worker in registry.workers.values() if sizes else ():
        for execution in tables.executions.list_running(worker.name) if worker.is_responsive else ():
            busy_key = execution.attempt.partition_key
            has_limits = busy_key in partitions and partitions[busy_key].reactor.claim.job.limits
            sizes.pop(PartitionKey(busy_key.job_key, 0) if has_limits else busy_key, None)
    return [Offer(key, tuple(sorted(each))) for key, each in sizes.items()]
