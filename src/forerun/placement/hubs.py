"""Spreads hubs with large inputs over an idle cluster, which is waiting for them (journal/locality.md)."""

from forerun.job.format.graph import HUB_FLAG
from forerun.partition.state.attempts import Attempt
from forerun.placement.loads import LoadTable, WorkerLoad
from forerun.placement.selection import TRANSFER_BYTES_PER_S, Candidates, InputLocation
from forerun.placement.tables import Partition

# The mean duration says little about a hub. It is assumed to take this many times as long as the longest execution.
HUB_DURATION_FACTOR = 3


def is_hub(partition: Partition, attempt: Attempt) -> bool:
    return bool(attempt.requirements.urgent and partition.reactor.parts.tasks.flags[attempt.vertex] & HUB_FLAG)


def find_idle_worker(
    loads: LoadTable, candidates: Candidates, attempt: Attempt, inputs: list[InputLocation], chosen: WorkerLoad
) -> WorkerLoad | None:
    """Return an idle worker of another scheduler's share, unless the hub would start sooner on chosen.

    Leaving capacity in the own share lets the next hub launch without waiting for a larger one.
    """
    if not loads.are_peers_idle:
        return None
    cpus, memory_mb = attempt.requirements.cpus, attempt.requirements.memory_mb
    saved_s = sum([size for size, workers in inputs if chosen.worker.name in workers]) / TRANSFER_BYTES_PER_S
    queued_count = 0 if chosen.can_start(cpus, memory_mb) else chosen.cpus / chosen.worker.size.slots
    if saved_s > queued_count * HUB_DURATION_FACTOR * loads.longest_duration_s:
        return None
    for load in candidates.healthy.loads:
        is_unused = not (load.share or load.cpus or load.is_disk_full)
        if is_unused and load.can_start(cpus, memory_mb) and load.worker.site.domain not in candidates.blocked_domains:
            return load
    return None
