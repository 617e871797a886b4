"""The units of a worker's counted resources."""

from collections.abc import Hashable, Mapping

from forerun.resources import Resources

Units = dict[str, list[int]]  # The indices of some units, by resource.


class UnitTable:
    """An execution holds its units from its acceptance, because its sandbox is prepared for them, until it is dead."""

    def __init__(self, counts: Mapping[str, int]) -> None:
        self.free_counts = dict(counts)  # Replaced at each change, so that a Grant may share it.
        self._free: Units = {name: list(range(count)) for name, count in counts.items()}
        self._held: dict[Hashable, Units] = {}

    def count_admissible(self, resources: Resources) -> int:
        return min(self.free_counts.get(name, 0) // count for name, count in resources)

    def get_units(self, holder: Hashable) -> Units:
        return self._held.get(holder, {})

    def take_units(self, holder: Hashable, resources: Resources) -> None:
        self._held[holder] = {name: sorted(self._free[name][:count]) for name, count in resources}
        for name, count in resources:
            del self._free[name][:count]
        self._count_free()

    def release_units(self, holder: Hashable) -> None:
        for name, indices in self._held.pop(holder, {}).items():
            self._free[name] += indices
        self._count_free()

    def _count_free(self) -> None:
        self.free_counts = {name: len(indices) for name, indices in self._free.items()}
