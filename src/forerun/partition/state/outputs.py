"""The outputs that a partition's tasks can still need, and their reference counts."""

import struct
from collections.abc import Iterable
from typing import Self

import numpy as np
from msgspec import Struct, msgpack
from numpy.typing import NDArray

from forerun.job.format.graph import PUBLISH_FLAG, PartitionGraph
from forerun.lineage.tasks import COMMITTED, TaskTable
from forerun.outputs import DIGEST_BYTES, MAX_INLINE_BYTES, FileSet, Output, compute_output_digest
from forerun.partition.interfaces import PublishedBlobs, Replicas
from forerun.partition.takeover.replay import INLINE_SIZE_MASK, ReplayedLog, compute_layout, find_published_inputs

MIN_SHARED_BYTES = 256
MIN_SHARED_CONSUMERS = 128
MAX_SHARED_INPUTS = 16

_encode_listing = msgpack.Encoder().encode
_decode_listing = msgpack.Decoder(FileSet).decode
_HEADER = struct.Struct("<IIf")  # Task index, offset of the digest, and approximate size.
_unpack_header = _HEADER.unpack_from


class BlobOutput(Struct, frozen=True, eq=False, gc=False):
    """An output whose content is on workers. A large job has 500,000 at once, so it is one byte string."""

    packed: bytes  # _HEADER, the encoded FileSet, and the output's digest unless the FileSet contains it.
    has_appended_digest: bool

    @classmethod
    def pack_output(cls, task: int, size: int, output: FileSet) -> Self:
        body, digest = _encode_listing(output), compute_output_digest(output)
        if is_appended := digest not in body:
            body += digest
        return cls(_HEADER.pack(task, _HEADER.size + body.rindex(digest), size) + body, is_appended)

    @property
    def task(self) -> int:
        return self.unpack_fields()[0]

    @property
    def digest(self) -> bytes:
        return self.unpack_fields()[1]

    @property
    def size(self) -> int:
        return self.unpack_fields()[2]

    def unpack_fields(self) -> tuple[int, bytes, int]:
        """Return task, digest and size."""
        task, offset, size = _unpack_header(self.packed)
        return task, self.packed[offset : offset + DIGEST_BYTES], int(size)

    def decode_files(self) -> FileSet:
        return _decode_listing(self.packed[_HEADER.size : -DIGEST_BYTES if self.has_appended_digest else None])


class OutputTable:
    """Holds each output, unchanged and without its location, until its reference count is 0.

    A vertex is referenced by its own pending commit, by each uncommitted consumer, by each other partition that needs
    it, and by each recomputation that reads it. An output that the stores hold outlives its references, but its
    replicas do not.
    """

    def __init__(self, graph: PartitionGraph, tasks: TaskTable, log: ReplayedLog, replicas: Replicas) -> None:
        self.values: list[Output | BlobOutput | None] = [None] * len(log.committed)
        self.digests = log.digests  # Of verified and committed vertices.
        self.has_blobs = False  # Whether any value has been a BlobOutput.
        self.unpublished_bytes = np.zeros(len(log.committed), np.float32)  # Of each vertex's latest BlobOutput.
        self.shared: dict[int, bytes] = {}  # Widely used values. Replaced, never changed.
        self.reference_counts = log.consumer_counts
        self.reference_counts[: graph.task_count] += np.diff(graph.export_offsets) + ~log.committed[: graph.task_count]
        self._tasks = tasks
        self._replicas = replicas
        self._layouts = log.layouts.data  # They outlive the values.
        self._is_published_input = find_published_inputs(graph)
        self._published: set[int] = set(log.stored_vertices)  # Consumers can read these from the sink.
        self._unlogged_retained: set[int] = set()
        self._checkpoints: dict[int, bool] = {}  # By vertex: whether workers can read its checkpoint now.
        self._released_remote_vertices: list[int] = []
        for vertex, output in log.outputs.items():
            if output is not None:
                self.store_output(vertex, output)
        self.mark_committed(np.fromiter(log.outputs, np.int32))
        self.unpublished_bytes[log.stored_vertices] = 0

    def get_digest(self, vertex: int) -> bytes:
        return self.digests[vertex * DIGEST_BYTES : (vertex + 1) * DIGEST_BYTES]

    def set_digests(self, vertices: list[int], digests: list[bytes]) -> None:
        table = self.digests
        for vertex, digest in zip(vertices, digests, strict=True):
            offset = vertex * DIGEST_BYTES
            table[offset : offset + DIGEST_BYTES] = digest

    def get_output(self, vertex: int) -> Output | None:
        value = self.values[vertex]
        return value.decode_files() if isinstance(value, BlobOutput) else value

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
                layouts[vertex] = self.unpublished_bytes[vertex] = 0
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
            self.values[vertex] = BlobOutput.pack_output(self._tasks.get_task(vertex), sum(sizes), output)
            self.has_blobs = True
        self.unpublished_bytes[vertex] = sum(sizes)

    def mark_committed(self, vertices: NDArray[np.int32]) -> None:
        published = vertices[self._is_published_input[vertices]]
        self._published.update(published.tolist())
        self.unpublished_bytes[published] = 0

    def mark_published(self, vertex: int) -> None:
        self._published.add(vertex)
        self.unpublished_bytes[vertex] = 0

    def mark_retained(self, vertex: int) -> None:
        """The sink has the output of a verified own task that is not published. The next entry that can says so."""
        self.mark_published(vertex)
        self._unlogged_retained.add(vertex)

    @property
    def has_unlogged_retained(self) -> bool:
        return bool(self._unlogged_retained)

    def collect_unlogged_digests(self) -> set[bytes]:
        return {digest for vertex in self._unlogged_retained for digest in self.locate_blobs(vertex)}

    def remove_from_sink(self, vertices: list[int]) -> None:
        """Record that the sink no longer holds these outputs."""
        self._published.difference_update(vertices)
        self._unlogged_retained.difference_update(vertices)
        for vertex in vertices:
            if blob := self.find_blob(vertex):
                self.unpublished_bytes[vertex] = blob.size
            if not (self.reference_counts[vertex] or vertex in self._checkpoints):
                self.values[vertex] = None

    def take_retained_vertices(self, committing: NDArray[np.int32], max_blob_count: int) -> tuple[list[int], bool]:
        """Return those of CommitBatch.stored for the entry that commits these vertices, and whether more are due.

        The outputs of earlier entries' tasks end with the one that reaches max_blob_count.
        """
        if not (unlogged := self._unlogged_retained):
            return [], False
        vertices, blob_count = unlogged.intersection(committing.tolist()), 0
        committed = [vertex for vertex in unlogged if self._tasks.states[vertex] == COMMITTED]
        while committed and blob_count < max_blob_count:
            vertices.add(vertex := committed.pop())
            blob_count += len(self.locate_blobs(vertex))
        unlogged -= vertices
        return sorted(vertices), bool(committed)

    def select_retained_digests(self, blobs: dict[int, PublishedBlobs]) -> frozenset[bytes]:
        """Return those of the blobs, given by vertex, that belong to no published task."""
        published = (each for vertex, each in blobs.items() if self._tasks.flags[vertex] & PUBLISH_FLAG)
        return frozenset[bytes]().union(*blobs.values()).difference(*published)

    def unmark_published(self, superseded: list[int]) -> None:
        """A reused result is stored before it is verified. The task's next output is not."""
        if self._published:
            self._published.difference_update(superseded)

    def is_published(self, vertex: int) -> bool:
        return vertex in self._published

    def mark_checkpointed(self, vertex: int, is_readable: bool) -> None:
        self._checkpoints[vertex] = is_readable

    def unmark_checkpointed(self, vertices: list[int]) -> None:
        for vertex in vertices:
            del self._checkpoints[vertex]
            # The entry that commits the last consumer may be in flight, and then releases the replicas.
            if not (self.reference_counts[vertex] or vertex in self._published):
                self.values[vertex] = None

    def is_checkpointed(self, vertex: int) -> bool:
        return self._checkpoints.get(vertex, False)

    def is_stored(self, vertex: int) -> bool:
        """Return whether a worker could read the vertex's output from the stores."""
        return vertex in self._published or self._checkpoints.get(vertex, False)

    def is_committed_blob(self, vertex: int) -> bool:
        return self._tasks.states[vertex] == COMMITTED and type(self.values[vertex]) is BlobOutput

    def is_available(self, vertex: int) -> bool:
        """Return whether a worker could read the vertex's output now."""
        blob = self.find_blob(vertex)
        if blob is None or self.is_stored(vertex):
            return self.values[vertex] is not None
        return bool(self._replicas.list_sources(blob.task, blob.digest))

    def list_blob_inputs(self, vertex: int) -> list[BlobOutput]:
        values = self.values
        return [value for each in self._tasks.get_inputs(vertex) if type(value := values[each]) is BlobOutput]

    def locate_blobs(self, vertex: int) -> PublishedBlobs:
        if (blob := self.find_blob(vertex)) is None:
            return {}
        sources = self._replicas.list_sources(blob.task, blob.digest)
        return {file.digest: (file.size, sources) for file in blob.decode_files().files if file.data is None}

    def change_references(self, vertices: NDArray[np.int32] | list[int], change: int) -> None:
        """Add change to the count of each distinct vertex, and release those that reach 0."""
        self.reference_counts[vertices] += change
        self.release_unreferenced(vertices)

    def drop_commit_references(self, own: NDArray[np.int32]) -> list[int]:
        """Remove the references that tasks hold until their commit. Returns the vertices left without any."""
        referenced = np.concatenate((own, self._tasks.gather_inputs(own).values))
        distinct, counts = np.unique(referenced, return_counts=True)
        self.reference_counts[distinct] -= counts
        unreferenced: list[int] = distinct[self.reference_counts[distinct] == 0].tolist()
        return unreferenced

    def release_unreferenced(self, vertices: NDArray[np.int32] | list[int]) -> None:
        candidates = np.array(vertices, np.int32)
        released = candidates[self.reference_counts[candidates] == 0]
        self.discard_outputs(released.tolist())
        self._released_remote_vertices += released[released >= self._tasks.task_count].tolist()

    def take_released_remote_vertices(self) -> list[int]:
        """Return the remote inputs that have lost their last reference since the previous call."""
        vertices, self._released_remote_vertices = self._released_remote_vertices, []
        return [vertex for vertex in vertices if not self.reference_counts[vertex]]

    def discard_outputs(self, vertices: list[int], kept_replicas: Iterable[int] = ()) -> None:
        """Forget the outputs of vertices, and release their replicas, apart from those of kept_replicas."""
        values, kept = self.values, set(kept_replicas)
        forgotten = [vertex for vertex in vertices if vertex not in self._published] if self._published else vertices
        if checkpoints := self._checkpoints:
            for vertex in [vertex for vertex in forgotten if vertex >= self._tasks.task_count]:
                checkpoints.pop(vertex, None)
            forgotten = [vertex for vertex in forgotten if vertex not in checkpoints]
        for vertex in forgotten:
            values[vertex] = None
        if any(values[vertex] is None for vertex in self.shared):
            self.shared = {vertex: value for vertex, value in self.shared.items() if values[vertex] is not None}
        self._replicas.release_holds(self._tasks.get_task(vertex) for vertex in vertices if vertex not in kept)
