"""Makes a call commit only after its prerequisites.

One that is no ancestor of the call gets an `after` edge if both are appended together. Otherwise the call waits for its
commit, so that fewer edges depend on what has committed by then.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from dataclasses import dataclass

from forerun.wdl.values import PendingError


@dataclass(slots=True, eq=False)
class Prerequisites:
    """A set of workflow nodes that are not known to have succeeded. A union shares its operands instead of copying."""

    task_id: str | None = None
    subsets: Sequence["Prerequisites"] = ()
    is_blocked: bool = False  # It has a failed expression, or a call or section that is not expanded.
    is_unverified: bool = False  # It has an expression that can fail although all of its tasks commit.
    is_unchecked: bool = False  # That expression is one of a task's own.
    sample_count: int = 0  # The most iterations that it has of one outermost scatter.


SATISFIED = Prerequisites()
BLOCKED = Prerequisites(is_blocked=True)
UNVERIFIED = Prerequisites(is_unverified=True)


def merge_prerequisites(operands: Iterable[Prerequisites], are_samples: bool = False) -> Prerequisites:
    subsets = [each for each in dict.fromkeys(operands) if each is not SATISFIED]
    if len(subsets) < 2:
        return subsets[0] if subsets else SATISFIED
    return Prerequisites(
        subsets=subsets,
        is_blocked=any(each.is_blocked for each in subsets),
        is_unverified=any(each.is_unverified for each in subsets),
        is_unchecked=any(each.is_unchecked for each in subsets),
        sample_count=max(len(subsets) * are_samples, *(each.sample_count for each in subsets)),
    )


class TaskGraph:
    def __init__(self) -> None:
        self._parents: dict[str, list[str]] = defaultdict(list)
        self._children: dict[str, list[str]] = defaultdict(list)

    def add_task(
        self, task_id: str, input_ids: Iterable[str], prerequisites: Prerequisites, can_follow: Callable[[str], bool]
    ) -> list[str]:
        """Return the task's `after`. Raises PendingError if it needs an edge from a task that fails can_follow."""
        parents, after_ids = dict.fromkeys(input_ids), []
        for prerequisite_id in iterate_task_ids([prerequisites]):
            if prerequisite_id not in parents and not self._has_path(prerequisite_id, parents.keys()):
                if not can_follow(prerequisite_id):
                    raise PendingError
                parents[prerequisite_id] = None
                after_ids.append(prerequisite_id)
        self._parents[task_id] = list(parents)
        for parent_id in parents:
            self._children[parent_id].append(task_id)
        return after_ids

    def _has_path(self, source_id: str, target_ids: Set[str]) -> bool:
        """Search from both ends, always at the one with fewer edges, to avoid those of a reference or a cohort task."""
        edges = self._children, self._parents
        frontiers: list[Set[str]] = [{source_id}, target_ids]
        visited = list(frontiers)
        while all(frontiers):
            edge_count = sum(len(self._children[each]) for each in frontiers[0])
            side = edge_count > len(frontiers[1]) and edge_count > sum(len(edges[1][each]) for each in frontiers[1])
            frontiers[side] = {other for each in frontiers[side] for other in edges[side][each]} - visited[side]
            if not visited[not side].isdisjoint(frontiers[side]):
                return True
            visited[side] = visited[side] | frontiers[side]
        return False


def iterate_task_ids(prerequisites: Iterable[Prerequisites]) -> Iterator[str]:
    stack, visited = list(prerequisites), set()
    while stack:
        if (subset := stack.pop()) not in visited:
            visited.add(subset)
            stack += subset.subsets
            if subset.task_id:
                yield subset.task_id
