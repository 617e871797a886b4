"""Finds the outputs that no task would need, even if every worker vanished."""

from collections.abc import Callable

from forerun.lineage.tasks import TaskTable

LISTED_PER_VISIT = 10  # Listing this many tasks takes as long as visiting one.
MIN_INTERVAL_PER_VISIT_S = 0.00005  # Keeps the searches to a few percent of a core.


def find_unneeded(
    tasks: TaskTable, candidates: set[int], is_stored: Callable[[int], object], is_needed: Callable[[int], object]
) -> tuple[set[int], int]:
    """Return the candidates from which no needed descendant would be recomputed, and the number of visited tasks."""
    queue, descendants, needed = list(candidates), set(), list[int]()
    for vertex in queue:
        for consumer in tasks.get_consumers(vertex):
            if consumer not in descendants and not is_stored(consumer):
                descendants.add(consumer)
                (needed if is_needed(consumer) else queue).append(consumer)
    unneeded = set(queue)
    for vertex in needed:
        inputs = unneeded.intersection(tasks.get_inputs(vertex))
        unneeded -= inputs
        needed += inputs & descendants
    return unneeded & candidates, len(queue) + len(needed)
