"""Defers the commit of a reused result while a task may need bytes that this job lacks (journal/reuse.md).

An uncommitted result whose bytes are gone is simply superseded, and its task runs. A committed one can only be
recomputed, which fails if the command no longer gives the same bytes.

| From                | To         | When                                                            |
| (reused)            | deferred   | Its bytes are neither inline nor known to be unneeded           |
| deferred            | (released) | Every consumer is reused, and nothing can change that           |
| deferred            | requested  | A task will read it, or nothing else can end the wait           |
| requested           | (released) | A worker holds it for this job or, if published, the stores do  |
| deferred, requested | (removed)  | Its attempt is superseded, as it is when its bytes are gone     |
"""

from typing import NamedTuple

from forerun.lineage.tasks import TaskTable
from forerun.partition.state.attempts import AttemptTable


class Review(NamedTuple):
    released: list[int]
    # The deferred results on certain inputs that a consumer may still need. Once they are held, all such are released.
    boundary: list[int]


class DeferralTable:
    def __init__(self, tasks: TaskTable, attempts: AttemptTable) -> None:
        self.deferred: dict[int, bool] = {}  # Vertex -> whether its bytes are requested.
        self._is_expedited = False
        self._tasks = tasks
        self._attempts = attempts

    def expedite_review(self) -> None:
        """An undecided task of some partition waits for the job to become idle, so the next review must not wait."""
        self._is_expedited = bool(self.deferred)

    def take_is_expedited(self) -> bool:
        is_expedited, self._is_expedited = self._is_expedited, False
        return is_expedited

    def defer_commit(self, vertex: int) -> None:
        self.deferred[vertex] = False

    def mark_requested(self, vertex: int) -> None:
        self.deferred[vertex] = True

    def remove_deferrals(self, vertices: list[int]) -> None:
        for vertex in vertices if self.deferred else ():
            self.deferred.pop(vertex, None)

    def review_deferrals(self) -> Review:
        """Release the results that no execution can come to need."""
        tasks, deferred = self._tasks, self.deferred
        reused = {vertex for vertex, attempt in self._attempts.live.items() if attempt.reused_from}
        # A reused attempt is *speculative* if it descends from an unverified execution or remote input.
        queue = [
            vertex
            for vertex in reused
            if tasks.unverified_counts[vertex] > len(reused.intersection(tasks.get_inputs(vertex)))
        ]
        speculative = set(queue)
        for vertex in queue:
            queue += (found := reused.intersection(tasks.get_consumers(vertex)) - speculative)
            speculative |= found
        certain = reused - speculative
        exposed = [each for each in deferred if deferred[each] or not certain.issuperset(tasks.get_consumers(each))]

        # A task that runs needs its deferred inputs. One that is gone runs too, and may have another output.
        queue += exposed
        may_run = set(queue)
        for vertex in queue:
            found = reused.intersection(tasks.get_consumers(vertex)) | (deferred.keys() & tasks.get_inputs(vertex))
            queue += found - may_run
            may_run |= found
        released = [vertex for vertex in deferred if vertex not in may_run]
        self.remove_deferrals(released)
        return Review(released, [vertex for vertex in exposed if vertex in certain and not deferred[vertex]])
