"""A whole compiled job as columns by task index."""

import zlib
from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from hashlib import shake_256
from itertools import pairwise
from typing import Any

import numpy as np

from forerun.job.arrays import Array, RaggedArray
from forerun.job.compile.parser import PackedStrings
from forerun.job.format.codec import GRAPH_FORMAT, NAMES_FORMAT, Column, unpack_column
from forerun.job.format.graph import COMMAND_FLAG, NETWORK_FLAG
from forerun.job.format.manifest import JobManifest
from forerun.job.format.spec import CommandSpec, JobSettings, TaskSpec, decode_settings, decode_spec, get_task_settings


class JobGraph:
    def __init__(self, manifest: JobManifest, blobs: Mapping[bytes, bytes], first_task: int = 0) -> None:
        """blobs holds the manifest's graphs and names. The tasks before first_task precede an append."""
        self.first_task = first_task
        self._graphs = graphs = [GRAPH_FORMAT.decode(blobs[digest]) for digest in manifest.graph_digests]
        self._names_blobs = list(map(blobs.__getitem__, manifest.names_digests))
        self.manifest = manifest
        self.settings = decode_settings(manifest.settings)
        self.vertex_tasks = [  # For each partition, the task index of each vertex.
            np.concatenate([self.list_tasks([each.index]), unpack_column(each.remote_tasks)]) for each in graphs
        ]
        self.inputs = RaggedArray(
            _join_columns(each.input_counts for each in graphs),
            np.concatenate([self.vertex_tasks[each.index][unpack_column(each.inputs)] for each in graphs]),
        )
        self.flags = _join_columns((each.flags for each in graphs), np.uint8)
        self.cpus = _join_columns((each.cpus for each in graphs), np.uint16)
        self.memory_mb = _join_columns((each.memory_mb for each in graphs), np.uint32)
        self.levels = _join_columns(each.levels for each in graphs)
        self.input_rules = {
            each.first_task + vertex: rules for each in graphs for vertex, rules in each.index_input_rules().items()
        }
        self.is_command = self.flags & COMMAND_FLAG > 0
        self.has_network = self.flags & NETWORK_FLAG > 0

    def __len__(self) -> int:
        return len(self.flags)

    @cached_property
    def specs(self) -> RaggedArray:
        lengths = _join_columns(each.spec_sizes for each in self._graphs)
        specs = RaggedArray(lengths, np.empty(lengths.sum(), np.uint8))
        bounds = specs.offsets[self.manifest.partition_starts].tolist()
        for partition, (start, end) in enumerate(pairwise(bounds)):
            specs.values[start:end] = self.decompress_specs(partition).values
        return specs

    def decompress_specs(self, partition: int) -> RaggedArray:
        lengths = unpack_column(self._graphs[partition].spec_sizes)
        data = zlib.decompress(self._graphs[partition].specs, bufsize=int(lengths.sum()))
        return RaggedArray(lengths, np.frombuffer(data, np.uint8))

    def drop_specs(self) -> None:
        """Free the largest column until it is used again."""
        vars(self).pop("specs", None)

    @cached_property
    def consumers(self) -> RaggedArray:
        return self.inputs.transpose(len(self))

    @cached_property
    def is_kept(self) -> Array:
        """Whether later appends may read the task."""
        is_kept = np.zeros(len(self), np.bool_)
        for each in self._graphs:
            producers = self.list_tasks([each.index]).repeat(unpack_column(each.export_counts))
            is_kept[producers[unpack_column(each.export_partitions) == each.index]] = True
        return is_kept

    @cached_property
    def has_command_consumer(self) -> Array:
        has_consumer: Array = self.mark_tasks(self.list_inputs(np.flatnonzero(self.is_command))) | self.is_kept
        return has_consumer

    def list_tasks(self, partitions: list[int]) -> Array:
        starts = self.manifest.partition_starts
        return np.concatenate([np.arange(starts[each], starts[each + 1], dtype=np.int32) for each in partitions])

    def unpack_ids(self, partition: int) -> PackedStrings:
        return _unpack_ids(self._names_blobs[partition])

    def decode_spec(self, task: int) -> TaskSpec:
        return decode_spec(self.specs.get_row(task).data)

    def get_settings(self, command_task: int) -> JobSettings:
        spec = self.decode_spec(command_task)
        assert isinstance(spec, CommandSpec)
        return get_task_settings(self.settings, spec)

    def read_task_id(self, task: int) -> str:
        return self.decode_spec(task).id

    def list_inputs(self, tasks: Array) -> Array:
        return self.inputs.take_rows(tasks).values

    def list_consumers(self, tasks: Array) -> Array:
        return self.consumers.take_rows(tasks).values

    def mark_tasks(self, tasks: Array) -> Array:
        """Return a mask that is true at tasks."""
        mask = np.zeros(len(self), np.bool_)
        mask[tasks] = True
        return mask


def compute_closure(mask: Array, list_neighbors: Callable[[Array], Array]) -> Array:
    """Return mask, extended to every task that is reachable through list_neighbors."""
    closure, frontier = mask.copy(), np.flatnonzero(mask)
    while len(frontier):
        neighbors = list_neighbors(frontier)
        frontier = np.unique(neighbors[~closure[neighbors]])
        closure[frontier] = True
    return closure


def _unpack_ids(names_blob: bytes) -> PackedStrings:
    """Hash each id as a weighted sum of its bytes, which needs no Python object for it."""
    data = zlib.decompress(NAMES_FORMAT.decode(names_blob).ids)
    values = np.frombuffer(data, np.uint8)
    ends = np.flatnonzero(values == 0).astype(np.int32) + 1
    sizes = np.diff(ends, prepend=np.int32(0))
    weights = np.frombuffer(shake_256().digest(4 * int(sizes.max())), np.uint32)
    positions = np.arange(len(values), dtype=np.int32) - (ends - sizes).repeat(sizes)
    hashes = np.add.reduceat(weights.take(positions) * values, ends - sizes, dtype=np.uint32)
    return PackedStrings(data, sizes.tobytes(), hashes.tobytes())


def _join_columns(columns: Iterable[Column], dtype: type[np.integer[Any]] = np.int32) -> Array:
    return np.concatenate([unpack_column(column, dtype) for column in columns])
