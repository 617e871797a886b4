"""Keeps a reused result from committing while a task may still need bytes that the sink lacks (journal/reuse.md).

An uncommitted result whose bytes are gone is simply superseded, and its task runs. A committed one could only be
recomputed, which is a dead end if the command no longer gives the same bytes.

| From          | To         | When                                                         |
| (reused)      | held       | Its bytes are neither inline nor known to be unneeded        |
| held          | (released) | Every consumer is reused, and nothing can change that        |
| held          | copying    | A task will read it, or nothing else can end the wait        |
| copying       | (released) | The stores have its bytes                                    |
| held, copying | (removed)  | Its attempt is superseded, as it is when its bytes are gone  |
"""

from typing import NamedTuple

from forerun.lineage.tasks import TaskTable
from forerun.partition.state.attempts import AttemptTable


class Review(NamedTuple):
    released: list[int]
    # The held results on certain inputs that a consumer may still need. Once they are stored, all such are released.
    boundary: list[int]


class HoldTable:
    def __init__(self, tasks: TaskTable, attempts: AttemptTable) -> None:
        self.held: dict[int, bool] = {}  # Vertex -> whether it is being copied.
        self._tasks = tasks
        self._attempts = attempts

    def add_hold(self, vertex: int) -> None:
        self.held[vertex] = False

    def mark_copying(self, vertex: int) -> None:
        self.held[vertex] = True

    def remove_holds(self, vertices: list[int]) -> None:
        for vertex in vertices if self.held else ():
            self.held.pop(vertex, None)

    def review_holds(self) -> Review:
        """Release the results that no execution can come to need."""
        tasks, held = self._tasks, self.held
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
        exposed = [vertex for vertex in held if held[vertex] or not certain.issuperset(tasks.get_consumers(vertex))]

        # A task that runs needs its held inputs. One that is gone runs too, and may have another output.
        queue += exposed
        may_run = set(queue)
        for vertex in queue:
            found = reused.intersection(tasks.get_consumers(vertex)) | (held.keys() & tasks.get_inputs(vertex))
            queue += found - may_run
            may_run |= found
        released = [vertex for vertex in held if vertex not in may_run]
        self.remove_holds(released)
        return Review(released, [vertex for vertex in exposed if vertex in certain and not held[vertex]])
