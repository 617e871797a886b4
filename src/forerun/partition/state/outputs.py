"""The outputs that a partition's tasks can still need, with their reference counts and durability."""

from collections import Counter
from collections.abc import Iterable
from itertools import filterfalse

import numpy as np
from msgspec import Struct, msgpack
from numpy.typing import NDArray

from forerun.job.format.graph import PartitionGraph
from forerun.job.format.input_rules import DEFAULT_RULES, InputRules
from forerun.lineage.tasks import PRODUCED, RUNNING, TaskTable
from forerun.outputs import (
    DIGEST_BYTES,
    MAX_INLINE_BYTES,
    SKIPPED_OUTPUT,
    FileSet,
    Output,
    combine_input_digests,
    compute_output_digest,
)
from forerun.partition.interfaces import BlobLocations, Replicas
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.durability import Durability, Need
from forerun.partition.takeover.replay import INLINE_SIZE_MASK, ReplayedLog, compute_layout, find_published_inputs

MIN_SHARED_BYTES = 256
MIN_SHARED_CONSUMERS = 128
MAX_SHARED_INPUTS = 16
_REMAINING_COPY_COUNTS = {Need.SURPLUS: 2, Need.SPACE: 1, Need.LAST: 1}

_encode_listing = msgpack.Encoder().encode
_decode_listing = msgpack.Decoder(FileSet).decode


class BlobOutput(Struct, frozen=True, eq=False, gc=False):
    """An output whose content is on workers. A large job has 900,000 at once, so its FileSet stays encoded."""

    task: int
    digest: bytes
    size: int
    listing: bytes

    def decode_files(self) -> FileSet:
        return _decode_listing(self.listing)


class OutputTable:
    """Holds each output, unchanged and without its location, until its reference count is 0.

    A vertex is referenced by its own pending commit, by each uncommitted consumer, by each other partition that needs
    it, by each recomputation that reads it, and by each *unprotected* consumer: one that an earlier release committed
    without a durable copy. Workers drop an output earlier if it is *consumed*: it is in no cut, and all its
    consumers are verified.
    """

    def __init__(
        self,
        graph: PartitionGraph,
        tasks: TaskTable,
        log: ReplayedLog,
        replicas: Replicas,
        rules: dict[int, InputRules],
    ) -> None:
        self.input_rules = rules  # By vertex. They name vertices.
        self.values: list[Output | BlobOutput | None] = [None] * len(log.committed)
        self.digests = log.digests  # Of verified and committed vertices.
        self.has_blobs = False  # Whether any value has been a BlobOutput.
        self.has_reused_results = False
        self.volatile_bytes = np.zeros(len(log.committed), np.float32)  # Of each BlobOutput that is not durable.
        self.shared: dict[int, bytes] = {}  # Widely used values. Replaced, never changed.
        self.reference_counts = log.consumer_counts
        self.reference_counts[: graph.task_count] += np.diff(graph.export_offsets) + ~log.committed[: graph.task_count]
        self._tasks = tasks
        self._replicas = replicas
        self._layouts = log.layouts.data  # They outlive the values.
        self._is_published_input = find_published_inputs(graph).tobytes()  # Its value outlives its references.
        self._is_dispensable = b""
        self._durabilities: dict[int, Durability] = {}  # Without the volatile ones.
        self._is_consumed = np.zeros(len(log.committed), np.bool_)
        self._read_counts = Counter[int]()  # The references of recomputations.
        self._unprotected: set[int] = set()
        self._dropped_remote_vertices: list[int] = []
        self._dropped_blob_vertices: list[int] = []
        for vertex, output in log.outputs.items():
            if output is not None:
                self.store_output(vertex, output)
        self._durabilities |= dict.fromkeys(log.stored_vertices, Durability.PRESUMED)
        self.mark_durable([*log.durable_vertices, *filter(self._is_published_input.__getitem__, log.outputs)])
        self._unprotected.update(log.unprotected_vertices)
        np.add.at(self.reference_counts, tasks.gather_inputs(np.array(log.unprotected_vertices, np.int32)).values, 1)

    def expect_reused_results(self, is_dispensable: bytes) -> None:
        """is_dispensable says, by own task, that every consumer is certain to be reused if the task is."""
        self.has_reused_results, self._is_dispensable = True, is_dispensable

    def compute_input_digest(self, vertex: int) -> bytes:
        """Return what a task reads from its inputs, which must be verified."""
        return combine_input_digests(map(self.get_digest, self._tasks.get_inputs(vertex)))

    def get_digest(self, vertex: int) -> bytes:
        return self.digests[vertex * DIGEST_BYTES : (vertex + 1) * DIGEST_BYTES]

    def set_digests(self, vertices: list[int], digests: list[bytes]) -> None:
        table = self.digests
        for vertex, digest in zip(vertices, digests, strict=True):
            offset = vertex * DIGEST_BYTES
            table[offset : offset + DIGEST_BYTES] = digest

    def get_output(self, vertex: int) -> Output | None:
        value = self.values[vertex]
        return _decode_listing(value.listing) if isinstance(value, BlobOutput) else value

    def find_blob(self, vertex: int) -> BlobOutput | None:
        value = self.values[vertex]
        return value if type(value) is BlobOutput else None

    def has_verified_sizes(self, vertex: int, output: Output) -> bool:
        return not isinstance(output, FileSet) or compute_layout(output) == self._layouts[vertex]

    def get_recomputation_inline_bytes(self, vertex: int) -> int:
        """Return a DispatchEntry.inline_bytes with which the same files are inline as in the verified output."""
        layout = self._layouts[vertex]
        return layout & INLINE_SIZE_MASK if layout else MAX_INLINE_BYTES

    def store_output(self, vertex: int, output: Output) -> None:
        self.store_outputs([vertex], [output])

    def store_outputs(self, vertices: list[int], outputs: list[Output]) -> None:
        values, layouts = self.values, self._layouts
        for vertex, output in zip(vertices, outputs, strict=True):
            values[vertex] = output
            if not isinstance(output, bytes):
                self._store_file_set(vertex, output)
                continue
            if layouts[vertex]:  # From a superseded attempt. An unconditional write would allocate every page.
                layouts[vertex] = self.volatile_bytes[vertex] = 0
            if (
                len(output) >= MIN_SHARED_BYTES
                and self._tasks.count_consumers(vertex) >= MIN_SHARED_CONSUMERS
                and len(self.shared) < MAX_SHARED_INPUTS
            ):
                self.shared = self.shared | {vertex: output}

    def set_digest_column(self, vertices: NDArray[np.int32], digests: NDArray[np.void]) -> None:
        np.frombuffer(self.digests, digests.dtype)[vertices] = digests

    def _store_file_set(self, vertex: int, output: FileSet) -> None:
        self._layouts[vertex] = compute_layout(output)
        if sizes := [file.size for file in output.files if file.data is None]:
            task, digest = self._tasks.get_task(vertex), compute_output_digest(output)
            self.values[vertex] = BlobOutput(task, digest, sum(sizes), _encode_listing(output))
            self.has_blobs = True
        self.volatile_bytes[vertex] = sum(sizes)

    # Durability

    def get_durability(self, vertex: int) -> Durability:
        return self._durabilities.get(vertex, Durability.VOLATILE)

    def is_durable(self, vertex: int) -> bool:
        return self._durabilities.get(vertex) is Durability.DURABLE

    def is_checkpointed(self, vertex: int) -> bool:
        return self._durabilities.get(vertex) is Durability.CHECKPOINTED

    def is_stored(self, vertex: int) -> bool:
        """Return whether a worker should try to read the vertex's output from the stores."""
        return vertex in self._durabilities

    def mark_presumed(self, vertex: int) -> None:
        self._durabilities.setdefault(vertex, Durability.PRESUMED)

    def mark_checkpointed(self, vertex: int) -> None:
        self._durabilities[vertex] = max(self.get_durability(vertex), Durability.CHECKPOINTED)

    def mark_durable(self, vertices: list[int]) -> None:
        self._durabilities |= dict.fromkeys(vertices, Durability.DURABLE)
        self.volatile_bytes[vertices] = 0
        if self._unprotected:
            self.drop_unreferenced(self._remove_unprotected(vertices))

    def mark_lost(self, vertices: Iterable[int], durability: Durability) -> None:
        """Record that the stores lack the copies that durability describes."""
        for vertex in vertices:
            if self._durabilities.get(vertex) is durability:
                del self._durabilities[vertex]
                self.volatile_bytes[vertex] = blob.size if (blob := self.find_blob(vertex)) else 0

    def needs_copy(self, attempt: Attempt) -> bool:
        """Return whether a consumer could not take the output of a verified attempt from the attempt's row."""
        value = self.values[attempt.vertex]
        is_inline = value is not None and type(value) is not BlobOutput
        return not (is_inline or (attempt.reused_from and self._is_dispensable[attempt.vertex]))

    def has_uncommitted_consumer(self, vertex: int) -> bool:
        """The task must have dropped the reference of its own commit."""
        return bool(self.reference_counts[vertex] > self._read_counts.get(vertex, 0))

    def is_needed(self, vertex: int) -> bool:
        """Return whether workers should hold the output."""
        is_read = not self._is_consumed.item(vertex) or vertex in self._read_counts
        return is_read and self.reference_counts.item(vertex) != 0

    def find_needed(self, vertices: NDArray[np.integer]) -> NDArray[np.bool_]:
        """Return is_needed of each of vertices."""
        is_unread = self._is_consumed[vertices] & ~np.isin(vertices, list(self._read_counts))
        is_needed: NDArray[np.bool_] = (self.reference_counts[vertices] > 0) & ~is_unread
        return is_needed

    def may_drop_copy(self, vertex: int, other_holder_count: int, need: Need) -> bool:
        """Return whether a worker may give up its copy. Every drop of an output that is needed is decided here.

        An audited output keeps its last copy, or it could be evicted, recomputed and replaced for ever.
        """
        copy_count = other_holder_count + (self.get_durability(vertex) >= Durability.CHECKPOINTED)
        if copy_count >= _REMAINING_COPY_COUNTS[need] or not self.is_needed(vertex):
            return True
        if vertex >= self._tasks.task_count:  # Its own partition keeps a copy.
            return need is not Need.SURPLUS
        return need is Need.LAST and self._tasks.states[vertex] in (RUNNING, PRODUCED)

    def mark_consumed(self, vertices: list[int]) -> None:
        self._is_consumed[vertices] = True
        self._replicas.drop_holds(map(self._tasks.get_task, filterfalse(self._read_counts.__contains__, vertices)))

    def unmark_consumed(self, vertices: list[int]) -> None:
        self._is_consumed[vertices] = False

    def _drop_consumed(self, vertices: list[int]) -> None:
        dropped = [each for each in vertices if self._is_consumed[each] and each not in self._read_counts]
        self._replicas.drop_holds(map(self._tasks.get_task, dropped))

    # Locations

    def is_available(self, vertex: int) -> bool:
        """Return whether a worker could read the vertex's output now."""
        blob = self.find_blob(vertex)
        if blob is None or self.is_stored(vertex):
            return self.values[vertex] is not None
        return bool(self._replicas.list_sources(blob.task, blob.digest))

    def list_blob_inputs(self, vertex: int) -> list[BlobOutput]:
        """Return the blobs that an execution reads."""
        values, blobs, reads_all = self.values, [], vertex not in self.input_rules
        for each in self._tasks.get_inputs(vertex):
            if type(value := values[each]) is BlobOutput:
                blobs.append(value)
            elif value == SKIPPED_OUTPUT:
                reads_all = False
        return blobs if reads_all else list(filter(None, map(self.find_blob, self.select_read_inputs(vertex) or ())))

    def select_read_inputs(self, vertex: int) -> list[int] | None:
        """Return None if the present values of the task's inputs skip it."""
        rules, values = self.input_rules.get(vertex, DEFAULT_RULES), self.values
        inputs = self._tasks.get_inputs(vertex)
        skipped = {each for each in inputs if values[each] == SKIPPED_OUTPUT}
        return rules.select_read_inputs(inputs, skipped, self.get_output)

    def locate_blobs(self, vertex: int) -> BlobLocations:
        if (blob := self.find_blob(vertex)) is None:
            return {}
        sources = self._replicas.list_sources(blob.task, blob.digest)
        return {file.digest: (file.size, sources) for file in blob.decode_files().files if file.data is None}

    # References

    def change_references(self, vertices: NDArray[np.int32] | list[int], change: int) -> None:
        """Add change to the count of each distinct vertex, and drop those that reach 0."""
        self.reference_counts[vertices] += change
        self.drop_unreferenced(vertices)

    def start_recomputation(self, vertex: int) -> None:
        self._read_counts.update(inputs := self._tasks.get_inputs(vertex).tolist())
        self.change_references(inputs, 1)

    def end_recomputation(self, vertex: int) -> None:
        self._read_counts.subtract(inputs := self._tasks.get_inputs(vertex).tolist())
        for each in inputs:
            if not self._read_counts[each]:
                del self._read_counts[each]
        self.change_references(inputs, -1)
        self.drop_unreferenced([vertex])
        self._drop_consumed([*inputs, vertex])

    def drop_commit_references(self, own: NDArray[np.int32]) -> list[int]:
        """Remove the references that tasks hold until their commit. Returns the vertices left without any."""
        referenced = np.concatenate((own, self._tasks.gather_inputs(own).values))
        distinct, counts = np.unique(referenced, return_counts=True)
        self.reference_counts[distinct] -= counts
        unreferenced: list[int] = distinct[self.reference_counts[distinct] == 0].tolist()
        return unreferenced

    def drop_unreferenced(self, vertices: NDArray[np.int32] | list[int]) -> None:
        candidates = np.array(vertices, np.int32)
        while len(dropped := candidates[self.reference_counts[candidates] == 0]):
            listed = dropped.tolist()
            self._dropped_remote_vertices += dropped[dropped >= self._tasks.task_count].tolist()
            if self.has_blobs:
                self._dropped_blob_vertices += filter(self.find_blob, listed)
            self.discard_outputs(listed)
            candidates = self._remove_unprotected(listed) if self._unprotected else dropped[:0]

    def _remove_unprotected(self, vertices: list[int]) -> NDArray[np.int32]:
        """Drop the references of those that are unprotected. Returns their inputs."""
        removed = sorted(self._unprotected.intersection(vertices))
        self._unprotected.difference_update(removed)
        inputs, counts = np.unique(self._tasks.gather_inputs(np.array(removed, np.int32)).values, return_counts=True)
        self.reference_counts[inputs] -= counts
        return inputs

    def take_dropped_blob_vertices(self) -> list[int]:
        vertices, self._dropped_blob_vertices = self._dropped_blob_vertices, []
        return vertices

    def take_dropped_remote_vertices(self) -> list[int]:
        """Return the remote inputs that have lost their last reference since the previous call."""
        vertices, self._dropped_remote_vertices = self._dropped_remote_vertices, []
        return [vertex for vertex in vertices if not self.reference_counts[vertex]]

    def discard_outputs(self, vertices: list[int], kept_replicas: Iterable[int] = ()) -> None:
        """Forget the outputs of vertices, and drop their holds, apart from those of kept_replicas."""
        values, kept, forgotten, task_count = self.values, set(kept_replicas), vertices, self._tasks.task_count
        if self._durabilities:
            forgotten = [
                each
                for each in vertices
                if not (each < task_count and self._is_published_input[each] and self.is_durable(each))
            ]
            for vertex in forgotten:
                self._durabilities.pop(vertex, None)
        if self.has_blobs or self.has_reused_results:
            self.unmark_consumed(vertices)
        for vertex in forgotten:
            values[vertex] = None
        if any(values[vertex] is None for vertex in self.shared):
            self.shared = {vertex: value for vertex, value in self.shared.items() if values[vertex] is not None}
        self._replicas.drop_holds(self._tasks.get_task(vertex) for vertex in vertices if vertex not in kept)
