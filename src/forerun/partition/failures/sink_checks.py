"""Finds out whether the stores have lost a published or retained output that a worker could not read."""

from forerun.lineage.tasks import COMMITTED, TaskTable
from forerun.partition.interfaces import Instructions, PublishedBlobs
from forerun.partition.state.outputs import OutputTable

CHECK_BATCH_ID = -2  # See RETENTION_BATCH_ID.


class SinkChecks:
    """Publishes the output again. If neither a store nor a worker supplies it, it is recomputed like any other."""

    def __init__(self, tasks: TaskTable, outputs: OutputTable, instructions: Instructions) -> None:
        self._tasks = tasks
        self._outputs = outputs
        self._instructions = instructions
        self._suspected: set[int] = set()
        self._lost: set[int] = set()  # Published again once they are available.
        self._in_flight: dict[int, PublishedBlobs] = {}  # By vertex.

    def suspect_output(self, vertex: int) -> None:
        if self._tasks.states[vertex] == COMMITTED:
            self._suspected.add(vertex)

    def record_return(self, vertex: int) -> None:
        if vertex in self._lost:
            self._suspected.add(vertex)

    def start_batch(self) -> None:
        if self._suspected and not self._in_flight:
            outputs = self._outputs
            vertices = [each for each in sorted(self._suspected) if outputs.reference_counts[each]]
            self._suspected, self._in_flight = set(), {vertex: outputs.locate_blobs(vertex) for vertex in vertices}
            blobs = {digest: location for each in self._in_flight.values() for digest, location in each.items()}
            if vertices:
                self._instructions.publish_blobs(
                    CHECK_BATCH_ID, blobs, outputs.select_retained_digests(self._in_flight)
                )

    def end_batch(self, unavailable_digests: list[bytes]) -> list[int]:
        """Returns the vertices whose outputs the stores lack."""
        batch, self._in_flight, unavailable = self._in_flight, {}, set(unavailable_digests)
        lost = [vertex for vertex, blobs in batch.items() if not unavailable.isdisjoint(blobs)]
        self._outputs.remove_from_sink(lost)
        self._lost = self._lost.difference(batch).union(lost)
        return lost
