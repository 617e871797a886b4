"""The unpublished outputs that a partition's log has the stores keep, until their consumers have committed."""

from collections import Counter

from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tasks import TaskTable
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.outputs import BlobOutput, OutputTable


class CutTable:
    """The cut is derived from the reference counts for exactly one entry, whatever was planned or copied before.

    The stores refuse an entry unless a majority has its blobs, so no mistake in a plan can break invariant 17.
    """

    def __init__(self, stored_vertices: list[int], tasks: TaskTable, outputs: OutputTable) -> None:
        self.blobs: dict[int, BlobOutput] = {}  # By vertex, including the entry in flight.
        self._tasks = tasks
        self._outputs = outputs
        self._digest_counts = Counter[bytes]()  # Several outputs can have an equal file.
        self._repaired: list[int] = []
        self._unneeded = [vertex for vertex in stored_vertices if not outputs.reference_counts[vertex]]
        self._add_outputs(stored_vertices)

    def has_unlogged_changes(self) -> bool:
        self._unneeded += filter(self.blobs.__contains__, self._outputs.take_dropped_blob_vertices())
        return bool(self._repaired or self._unneeded)

    def add_repaired(self, vertex: int) -> None:
        """The stores have received the output of a task that was committed earlier."""
        self._repaired.append(vertex)

    def take_stored(self, committing: list[Attempt], max_blob_count: int) -> list[int]:
        """Return the vertices of CommitBatch.stored. committing must have dropped their references.

        The repaired outputs end with the one that reaches max_blob_count.
        """
        outputs, blob_count = self._outputs, 0
        vertices = [each.vertex for each in committing if outputs.needs_copy(each)] if outputs.has_blobs else []
        while self._repaired and blob_count < max_blob_count:
            vertices.append(self._repaired.pop())
            blob_count += len(outputs.locate_blobs(vertices[-1]))
        vertices = [each for each in vertices if not self._tasks.flags[each] & PUBLISH_FLAG]
        self._add_outputs(stored := list(filter(outputs.has_uncommitted_consumer, vertices)))
        return stored

    def take_freed(self, unreferenced: list[int]) -> tuple[list[int], list[bytes]]:
        """Return the vertices of CommitBatch.freed and the blob digests that no other output has."""
        self.has_unlogged_changes()
        vertices = sorted(self.blobs.keys() & [*unreferenced, *self._unneeded]) if self.blobs else []
        self._unneeded, digests = [], []
        for vertex in vertices:
            for digest in self.blobs.pop(vertex).decode_files().list_blob_digests():
                self._digest_counts[digest] -= 1
                if not self._digest_counts[digest]:
                    del self._digest_counts[digest]
                    digests.append(digest)
        return vertices, sorted(digests)

    def _add_outputs(self, vertices: list[int]) -> None:
        for vertex in vertices:
            if vertex not in self.blobs and (blob := self._outputs.find_blob(vertex)):
                self.blobs[vertex] = blob
                self._digest_counts.update(blob.decode_files().list_blob_digests())
