"""A whole compiled job as columns by task index."""

import zlib
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from hashlib import shake_256

import numpy as np

from forerun.job.arrays import Array, RaggedArray
from forerun.job.compile.parser import PackedStrings
from forerun.job.format.codec import NAMES_FORMAT, decode_graph
from forerun.job.format.graph import COMMAND_FLAG, PartitionGraph
from forerun.job.format.manifest import JobManifest
from forerun.job.format.spec import CommandSpec, JobSettings, TaskSpec, decode_settings, decode_spec, get_task_settings


class JobGraph:
    def __init__(self, manifest: JobManifest, blobs: Mapping[bytes, bytes]) -> None:
        """blobs holds the manifest's graphs and names."""
        with ThreadPoolExecutor() as executor:
            graphs = list(executor.map(decode_graph, map(blobs.__getitem__, manifest.graph_digests)))
        self._names_blobs = list(map(blobs.__getitem__, manifest.names_digests))
        self.manifest = manifest
        self.settings = decode_settings(manifest.settings)
        self.vertex_tasks = list(map(_list_vertex_tasks, graphs))  # For each partition, the task index of each vertex.
        self.inputs = RaggedArray.concatenate(
            [RaggedArray(np.diff(each.input_offsets), self.vertex_tasks[each.index][each.inputs]) for each in graphs]
        )
        self.specs = RaggedArray.concatenate(
            [RaggedArray(np.diff(each.spec_offsets), np.frombuffer(each.specs, np.uint8)) for each in graphs]
        )
        self.flags = np.concatenate([each.flags for each in graphs])
        self.cpus = np.concatenate([each.cpus for each in graphs])
        self.memory_mb = np.concatenate([each.memory_mb for each in graphs])
        self.levels = np.concatenate([each.levels for each in graphs])
        self.is_exported = np.concatenate([np.diff(each.export_offsets) > 0 for each in graphs])
        self.is_command = self.flags & COMMAND_FLAG > 0

    def __len__(self) -> int:
        return len(self.flags)

    @cached_property
    def consumers(self) -> RaggedArray:
        return self.inputs.transpose(len(self))

    @cached_property
    def has_command_consumer(self) -> Array:
        return self.mark_tasks(self.list_inputs(np.flatnonzero(self.is_command)))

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


def _list_vertex_tasks(graph: PartitionGraph) -> Array:
    own_tasks = np.arange(graph.first_task, graph.first_task + graph.task_count, dtype=np.int32)
    return np.concatenate([own_tasks, graph.remote_tasks])
