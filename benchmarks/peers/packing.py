"""Packs executions onto unequal machines for an actor backend, with each audit apart from its primary."""

import heapq
from collections import defaultdict
from collections.abc import Iterator
from itertools import count

from benchmarks.peers.backend import Launch

Size = tuple[int, int]  # cpus, memory_mb.
NO_MACHINE = -1


def can_fit(size: Size, capacity: Size) -> bool:
    return size[0] <= capacity[0] and size[1] <= capacity[1]


class FleetPacker:
    """A machine takes what fits at most half of the machines, then audits, then the longest remaining path."""

    def __init__(self, capacities: list[Size]) -> None:
        self._capacities = capacities
        self._free = list(capacities)
        # By size and the primary's machine, which is NO_MACHINE for a primary.
        self._queues: defaultdict[tuple[Size, int], list[tuple[int, int, Launch]]] = defaultdict(list)
        self._is_common: dict[Size, bool] = {}
        self._sequence = count()
        self._has_changed = False

    def add_launches(self, launches: list[Launch]) -> None:
        for launch in launches:
            if launch.size not in self._is_common:
                fitting_count = sum(can_fit(launch.size, capacity) for capacity in self._capacities)
                self._is_common[launch.size] = 2 * fitting_count > len(self._capacities)
            heapq.heappush(self._queues[launch.size, NO_MACHINE], (-launch.priority, next(self._sequence), launch))
            self._has_changed = True

    def release_capacity(self, machine: int, size: Size) -> None:
        self._free[machine] = self._free[machine][0] + size[0], self._free[machine][1] + size[1]
        self._has_changed = True

    def assign_requests(self) -> Iterator[tuple[int, Size, bytes]]:
        """Yield the machine, size and request of each execution that can start now."""
        machines = list(reversed(range(len(self._free)))) if self._has_changed else []
        self._has_changed = False
        for machine in machines:
            if assignment := self._take_request(machine):
                machines.append(machine)
                yield machine, *assignment

    def _take_request(self, machine: int) -> tuple[Size, bytes] | None:
        free = self._free[machine]
        keys = [key for key in self._queues if key[1] != machine and can_fit(key[0], free)] if free[0] else []
        if not keys:
            return None
        size, partner = key = min(
            keys, key=lambda key: (self._is_common[key[0]], key[1] == NO_MACHINE, self._queues[key][0])
        )
        entry = heapq.heappop(self._queues[key])
        if not self._queues[key]:
            del self._queues[key]
        if partner == NO_MACHINE:
            heapq.heappush(self._queues[size, machine], entry)
        self._free[machine] = free[0] - size[0], free[1] - size[1]
        return size, entry[2].requests[partner != NO_MACHINE]
