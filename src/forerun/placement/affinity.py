"""Places executions with small inputs in batches, on the workers that hold most of them (journal/small-outputs.md).

This applies only while there is more work than capacity. A queue then wastes no slot, whereas a transfer costs CPU
time on two workers.
"""

from itertools import chain

from forerun.partition.state.attempts import DEFAULT_REQUIREMENTS, Attempt
from forerun.placement.loads import LoadTable, WorkerLoad
from forerun.placement.selection import SAMPLE_SIZE, SATURATED_WAIT_S, Candidates
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import GroupKey

MAX_SMALL_INPUT_BYTES = 256 << 10
MAX_QUEUED_WINDOWS = 3


class _Capacities(dict[str, int]):
    """How many more executions each worker takes if it holds their inputs. Computed at the first lookup."""

    def __init__(self, loads: LoadTable, candidates: Candidates, now: float) -> None:
        self._loads = loads
        self._candidates = candidates
        self._now = now

    def __missing__(self, name: str) -> int:
        load, count = self._loads.by_name.get(name), 0
        if load and _is_allowed(load, self._candidates):
            slack_s = SATURATED_WAIT_S - self._loads.estimate_wait(load, 1, 0, self._now)
            limit = MAX_QUEUED_WINDOWS * load.window if load.window > load.share else load.window
            count = min(int(load.window + load.share * slack_s / load.mean_duration_s), limit - load.cpus)
            count = max(count, load.window - load.cpus)
        self[name] = count
        return count


def _is_allowed(load: WorkerLoad, candidates: Candidates) -> bool:
    is_blocked = load.is_disk_full or load.worker.site.domain in candidates.blocked_domains
    return load in candidates.tier.loads and not is_blocked


def take_local_batches(
    tables: PlacementTables, partition: Partition, key: GroupKey, candidates: Candidates, now: float
) -> dict[WorkerLoad, list[Attempt]]:
    """Take the group's leading attempts with small inputs and default requirements, while capacity remains."""
    loads, waiting = tables.loads, tables.executions.waiting
    list_blob_inputs = partition.reactor.parts.outputs.list_blob_inputs
    available = (load for load in chain(loads.idle, loads.spare) if _is_allowed(load, candidates))
    capacities = _Capacities(loads, candidates, now)
    batches: dict[str, list[Attempt]] = {}
    fallback, fallback_capacity = "", 0
    for attempt in waiting.get_group(key):
        while fallback_capacity <= 0 and (load := next(available, None)):
            fallback = load.worker.name
            fallback_capacity = load.window - load.cpus - len(batches.get(fallback, ()))
        if fallback_capacity <= 0 or attempt.requirements is not DEFAULT_REQUIREMENTS:
            break
        local_bytes, total_bytes = {fallback: 0}, 0
        for blob in list_blob_inputs(attempt.vertex):
            task, digest, size = blob.unpack_fields()
            total_bytes += size
            workers = tables.locate_output(partition, task, digest)
            for name in workers if len(workers) < SAMPLE_SIZE else ():  # A popular input soon is everywhere.
                local_bytes[name] = local_bytes.get(name, 0) + size
        if total_bytes > MAX_SMALL_INPUT_BYTES:
            break
        best = fallback
        for name, byte_count in local_bytes.items():
            if byte_count > local_bytes[best] and capacities[name] > 0:
                best = name
        capacities[best] -= 1
        fallback_capacity -= best == fallback
        batches.setdefault(best, []).append(attempt)
    if batches:
        waiting.take_attempts(key, sum(map(len, batches.values())))
    return {loads.by_name[name]: attempts for name, attempts in batches.items()}
