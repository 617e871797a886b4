"""The size classes of executions."""

from bisect import bisect_left
from typing import NamedTuple

from forerun.partition.state.attempts import Requirements
from forerun.placement.registry import Size, Worker
from forerun.resources import GPU, Resources

_LARGER_THAN_ANY_WORKER = 1 << 62


class SizeClasses(NamedTuple):
    """Rounds requirements up to two significant bits or a worker's size, so that they form few classes."""

    slot_counts: list[int]
    memory_sizes_mb: list[int]
    resource_names: frozenset[str]  # Those that some known worker has.

    @classmethod
    def from_workers(cls, workers: list[Worker], resource_names: frozenset[str] = frozenset()) -> "SizeClasses":
        sizes = {worker.size for worker in workers}
        return cls(
            sorted({size.slots for size in sizes}), sorted({size.memory_mb for size in sizes}), resource_names | {GPU}
        )

    def find_class(self, requirements: Requirements, memory_mb: int, mounts: tuple[str, ...]) -> Size:
        slots = _round_to_class(requirements.cpus, self.slot_counts)
        memory_mb, resources = _round_to_class(memory_mb, self.memory_sizes_mb), self.select_resources(requirements)
        return Size(slots, memory_mb, mounts, resources, requirements.limited)

    def select_resources(self, requirements: Requirements) -> Resources:
        """Return those that a worker must have. A limited one that no worker has, like a licence, is the job's own."""
        resources, limited = requirements.resources, requirements.limited
        return (
            tuple(each for each in resources if each[0] in self.resource_names or each not in limited)
            if limited
            else resources
        )


def find_pair_memory_mb(workers: list[Worker]) -> int:
    """Return the most memory that workers in two domains have."""
    ascending = sorted((worker.size.memory_mb, worker.site.domain) for worker in workers)
    largest_by_domain = {domain: memory_mb for memory_mb, domain in ascending}
    return sorted([0, 0, *largest_by_domain.values()])[-2]


def _round_to_class(value: int, worker_sizes: list[int]) -> int:
    """The result fits the same workers as value."""
    shift = max(value.bit_length() - 2, 0)
    return min(-(-value >> shift) << shift, _round_up(value, worker_sizes))


def _round_up(value: int, thresholds: list[int]) -> int:
    index = bisect_left(thresholds, value)
    return thresholds[index] if index < len(thresholds) else _LARGER_THAN_ANY_WORKER
