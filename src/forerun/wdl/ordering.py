"""Makes a call commit only after its prerequisites.

A prerequisite that is an ancestor of the call in the job needs nothing more. For any other, the call waits for a
further job: an edge would stage the prerequisite's files, and edges between two scatters would be quadratic.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence, Set
from dataclasses import dataclass

from forerun.wdl.values import PendingError


@dataclass(slots=True, eq=False)
class Prerequisites:
    """A set of workflow nodes that are not known to have succeeded. A union shares its operands instead of copying."""

    task_id: str | None = None
    subsets: Sequence["Prerequisites"] = ()
    is_blocked: bool = False  # It has a failed expression, or a call or section that is not expanded.
    is_unverified: bool = False  # It has an expression that can fail although all of its tasks commit.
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
        sample_count=max(len(subsets) * are_samples, *(each.sample_count for each in subsets)),
    )


class TaskGraph:
    """The edges between the tasks of one expansion."""

    def __init__(self, failed_ids: Set[str]) -> None:
        """failed_ids are the tasks that failed or were blocked in the latest job."""
        self._failed_ids = failed_ids
        self._parents: dict[str, list[str]] = defaultdict(list)
        self._children: dict[str, list[str]] = defaultdict(list)

    def add_task(
        self, task_id: str, input_ids: Iterable[str], prerequisites: Prerequisites, is_scattered: bool
    ) -> list[str]:
        """Return the task's inputs. Raises PendingError if it could commit before one of prerequisites."""
        parents = dict.fromkeys(input_ids)
        # The second condition avoids a search for each pair of samples.
        if prerequisites.is_blocked or (is_scattered and prerequisites.sample_count > len(parents)):
            raise PendingError
        for prerequisite_id in _iterate_task_ids(prerequisites):
            if prerequisite_id not in parents and not self._has_path(prerequisite_id, parents.keys()):
                if prerequisite_id not in self._failed_ids:
                    raise PendingError
                # The task's paths stay known, so that `select_all` of them still yields the other samples.
                parents[prerequisite_id] = None
        self._parents[task_id] = list(parents)
        for parent_id in parents:
            self._children[parent_id].append(task_id)
        return self._parents[task_id]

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


def _iterate_task_ids(prerequisites: Prerequisites) -> Iterator[str]:
    stack, visited = [prerequisites], set()
    while stack:
        if (subset := stack.pop()) not in visited:
            visited.add(subset)
            stack += subset.subsets
            if subset.task_id:
                yield subset.task_id
