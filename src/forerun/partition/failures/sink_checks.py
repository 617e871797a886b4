"""Finds out whether the stores have lost a durable output that a worker could not read."""

from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tasks import TaskTable
from forerun.partition.interfaces import BlobLocations, Instructions
from forerun.partition.state.durability import Durability
from forerun.partition.state.outputs import OutputTable

CHECK_BATCH_ID = -1  # The OutputCopier's ids start at 0.


class SinkChecks:
    """Copies the output to the sink again. If no store or worker supplies it, it is recomputed like any other."""

    def __init__(self, tasks: TaskTable, outputs: OutputTable, instructions: Instructions) -> None:
        self._tasks = tasks
        self._outputs = outputs
        self._instructions = instructions
        self._suspected: set[int] = set()
        self._in_flight: dict[int, BlobLocations] = {}  # By vertex.

    def suspect_output(self, vertex: int) -> None:
        self._suspected.add(vertex)

    def start_batch(self) -> None:
        if self._suspected and not self._in_flight:
            outputs = self._outputs
            vertices = [each for each in sorted(self._suspected) if outputs.reference_counts[each]]
            self._suspected, self._in_flight = set(), {vertex: outputs.locate_blobs(vertex) for vertex in vertices}
            blobs = {digest: location for each in self._in_flight.values() for digest, location in each.items()}
            published = [each for key, each in self._in_flight.items() if self._tasks.flags[key] & PUBLISH_FLAG]
            if vertices:
                self._instructions.copy_to_sink(CHECK_BATCH_ID, blobs, frozenset(blobs).difference(*published), False)

    def end_batch(self, unavailable_digests: list[bytes]) -> list[int]:
        """Returns the vertices whose outputs the stores lack."""
        batch, self._in_flight, unavailable = self._in_flight, {}, set(unavailable_digests)
        lost = [vertex for vertex, blobs in batch.items() if not unavailable.isdisjoint(blobs)]
        self._outputs.mark_lost(lost, Durability.DURABLE)
        return lost
