"""The size classes of executions."""

from bisect import bisect_left
from typing import NamedTuple

from forerun.partition.state.attempts import Requirements
from forerun.placement.registry import Size, Worker

_LARGER_THAN_ANY_WORKER = 1 << 62


class SizeClasses(NamedTuple):
    """Rounds requirements up to two significant bits or a worker's size, so that they form few classes."""

    slot_counts: list[int]
    memory_sizes_mb: list[int]
    pair_memory_mb: dict[int, int]  # Slot count -> the most memory that two domains have on workers of that size.

    @classmethod
    def from_workers(cls, workers: list[Worker]) -> "SizeClasses":
        sizes = {(worker.size, worker.site.domain) for worker in workers}
        pair_memory_mb = {}
        for slots in sorted({size.slots for size, _ in sizes}):
            ascending = sorted((size.memory_mb, domain) for size, domain in sizes if size.slots >= slots)
            largest_by_domain = {domain: memory_mb for memory_mb, domain in ascending}
            pair_memory_mb[slots] = sorted([0, *largest_by_domain.values()])[-2]
        return cls(list(pair_memory_mb), sorted({size.memory_mb for size, _ in sizes}), pair_memory_mb)

    def grant_memory(self, requirements: Requirements) -> int:
        if requirements.preferred_memory_mb <= requirements.memory_mb:
            return requirements.memory_mb
        limit_mb = self.pair_memory_mb.get(_round_up(requirements.cpus, self.slot_counts), 0)
        return max(requirements.memory_mb, min(requirements.preferred_memory_mb, limit_mb))

    def find_class(self, requirements: Requirements) -> Size:
        slots = _round_to_class(requirements.cpus, self.slot_counts)
        return Size(slots, _round_to_class(self.grant_memory(requirements), self.memory_sizes_mb), requirements.mounts)


def _round_to_class(value: int, worker_sizes: list[int]) -> int:
    """The result fits the same workers as value."""
    shift = max(value.bit_length() - 2, 0)
    return min(-(-value >> shift) << shift, _round_up(value, worker_sizes))


def _round_up(value: int, thresholds: list[int]) -> int:
    index = bisect_left(thresholds, value)
    return thresholds[index] if index < len(thresholds) else _LARGER_THAN_ANY_WORKER
