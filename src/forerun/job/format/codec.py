"""The stored formats of a compiled job's blobs.

A graph is stored in its smallest form, because submission sends it to every store: row lengths instead of offsets,
the narrowest integer type for each column, compression, and no consumer arrays. decode_graph derives the rest.
"""

import zlib
from typing import Any

import numpy as np
from msgspec import Struct

from forerun.formats import StoredFormat
from forerun.job.arrays import Array, RaggedArray, compute_offsets
from forerun.job.compile.strings import unpack_strings
from forerun.job.format.graph import PartitionGraph, PartitionNames
from forerun.job.format.input_rules import InputRules
from forerun.job.format.manifest import MANIFEST_FORMAT, JobManifest
from forerun.resources import Resources


class Column(Struct, array_like=True, frozen=True):
    """Unsigned little-endian integers of item_size bytes each."""

    item_size: int
    data: memoryview
    is_compressed: bool = False  # data is zlib-compressed, and holds each value's difference from the one before.


_EMPTY_COLUMN = Column(1, memoryview(b""))


class StoredGraph(Struct):
    """See PartitionGraph for the meaning of the fields."""

    index: int
    first_task: int
    remote_tasks: Column
    input_counts: Column
    inputs: Column
    export_counts: Column
    export_partitions: Column
    heights: Column
    levels: Column
    flags: Column
    cpus: Column
    memory_mb: Column
    spec_sizes: Column
    specs: bytes  # zlib-compressed.
    max_failed_inputs: dict[int, int] = {}
    mount_sets: list[tuple[list[str], Column]] = []  # Each with the vertices that have it.
    group_numbers: Column = _EMPTY_COLUMN
    group_partition_counts: Column = _EMPTY_COLUMN
    remote_levels: Column | None = None
    step_indices: Column = _EMPTY_COLUMN
    positions: Column = _EMPTY_COLUMN
    resource_sets: list[tuple[Resources, Column]] = []  # Like mount_sets.
    input_rules: list[tuple[InputRules, Column]] = []  # Each with the vertices that have it.
    shared_group_indices: Column = _EMPTY_COLUMN

    def index_input_rules(self) -> dict[int, InputRules]:
        return {vertex: rules for rules, vertices in self.input_rules for vertex in unpack_column(vertices).tolist()}


class StoredNames(Struct):
    ids: bytes  # zlib-compressed UTF-8; a NUL byte follows each string.
    group_names: bytes  # Likewise.
    groups: Column  # For each task, 0 if it has no group; otherwise 1 plus an index into group_names.


# Version 2 has no compressed column and no group numbers.
# Its specs have no OutputRule, no empty directory and no ExternalDirectory.
# Version 3 has no remote_levels and no step_indices, and its commands have at most 14 fields.
# Version 4 has no Source.
# Version 5 has no input_rules and no resource_sets.
GRAPH_FORMAT = StoredFormat("partition-graph", 6, StoredGraph, oldest_version=2)
NAMES_FORMAT = StoredFormat("partition-names", 3, StoredNames, oldest_version=2)

_COMPRESSION_SAMPLE_SIZE = 4096
_MIN_COMPRESSION_RATIO = 3  # Below this, zlib takes longer than the upload that it saves.


def pack_column(values: Array) -> Column:
    """Store nonnegative integers in the narrowest type that holds them, compressed if they follow a pattern."""
    item_size = np.min_scalar_type(values.max(initial=0)).itemsize
    values = values.astype(f"<u{item_size}")
    sample = values[len(values) // 2 :][:_COMPRESSION_SAMPLE_SIZE]
    if (
        len(sample) == _COMPRESSION_SAMPLE_SIZE
        and len(_compress_differences(sample)) * _MIN_COMPRESSION_RATIO <= sample.nbytes
    ):
        return Column(item_size, memoryview(_compress_differences(values)), True)
    return Column(item_size, values.view(np.uint8).data)


def _compress_differences(values: Array) -> bytes:
    return zlib.compress(np.ediff1d(values, to_begin=values[:1]).data, zlib.Z_BEST_SPEED)


def unpack_column(column: Column, dtype: type[np.integer[Any]] = np.int32) -> Array:
    stored_type = f"<u{column.item_size}"
    if column.is_compressed:
        return np.frombuffer(zlib.decompress(column.data), stored_type).cumsum(dtype=stored_type).astype(dtype)
    return np.frombuffer(column.data, stored_type).astype(dtype)


def compress_rows(rows: RaggedArray) -> bytes:
    """Compress the concatenated rows at zlib's fastest level. zlib releases the GIL."""
    return zlib.compress(rows.values.data, zlib.Z_BEST_SPEED)


def decode_manifest(data: bytes) -> JobManifest:
    return MANIFEST_FORMAT.decode(data)


def decode_graph(data: bytes) -> PartitionGraph:
    """Decode a graph blob. The result holds no reference to data."""
    stored = GRAPH_FORMAT.decode(data)
    remote_tasks = unpack_column(stored.remote_tasks)
    inputs = RaggedArray(unpack_column(stored.input_counts), unpack_column(stored.inputs))
    consumers = inputs.transpose(len(inputs) + len(remote_tasks))
    spec_offsets = compute_offsets(unpack_column(stored.spec_sizes))
    return PartitionGraph(
        index=stored.index,
        first_task=stored.first_task,
        task_count=len(inputs),
        remote_tasks=remote_tasks,
        input_offsets=compute_offsets(inputs.lengths, np.int32),
        inputs=inputs.values,
        consumer_offsets=compute_offsets(consumers.lengths, np.int32),
        consumers=consumers.values,
        export_offsets=compute_offsets(unpack_column(stored.export_counts), np.int32),
        export_partitions=unpack_column(stored.export_partitions),
        heights=unpack_column(stored.heights),
        levels=unpack_column(stored.levels),
        remote_levels=unpack_column(stored.remote_levels) if stored.remote_levels else remote_tasks[:0],
        flags=unpack_column(stored.flags, np.uint8),
        cpus=unpack_column(stored.cpus, np.uint16),
        memory_mb=unpack_column(stored.memory_mb, np.uint32),
        spec_offsets=spec_offsets,
        specs=zlib.decompress(stored.specs, bufsize=spec_offsets[-1]),
        max_failed_inputs=stored.max_failed_inputs,
        input_rules=stored.index_input_rules(),
        mount_sets=[[], *(mounts for mounts, _ in stored.mount_sets)],
        mount_set_indices=_index_sets(stored.mount_sets, len(inputs)),
        resource_sets=[(), *(resources for resources, _ in stored.resource_sets)],
        resource_set_indices=_index_sets(stored.resource_sets, len(inputs)),
        group_numbers=unpack_column(stored.group_numbers),
        group_partition_counts=unpack_column(stored.group_partition_counts, np.uint16),
        shared_group_indices=unpack_column(stored.shared_group_indices),
        step_indices=unpack_column(stored.step_indices, np.uint16),
        positions=unpack_column(stored.positions, np.uint16),
    )


def _index_sets(sets: list[tuple[Any, Column]], task_count: int) -> Array:
    indices = np.zeros(task_count if sets else 0, np.int32)
    for index, (_, vertices) in enumerate(sets, 1):
        indices[unpack_column(vertices)] = index
    return indices


def decode_job_levels(graph_blobs: list[bytes]) -> Array:
    """Return the level of each task of a job by its index, given the graphs of all its partitions in order."""
    return np.concatenate([unpack_column(GRAPH_FORMAT.decode(blob).levels) for blob in graph_blobs])


def encode_group_names(group_names: RaggedArray) -> bytes:
    return NAMES_FORMAT.encode(StoredNames(zlib.compress(b""), compress_rows(group_names), _EMPTY_COLUMN))


def decode_names(data: bytes) -> PartitionNames:
    stored = NAMES_FORMAT.decode(data)
    group_names = [None, *unpack_strings(zlib.decompress(stored.group_names))]
    groups = [group_names[index] for index in unpack_column(stored.groups).tolist()]
    return PartitionNames(unpack_strings(zlib.decompress(stored.ids)), groups)
