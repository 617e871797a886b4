"""Translates the task indices of a submitted job back to ids, groups and inputs."""

import asyncio
from bisect import bisect_right
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from forerun.errors import InvalidInputError
from forerun.job.codec import decode_graph, decode_manifest, decode_names
from forerun.job.graph import PartitionNames
from forerun.job.manifest import JobManifest
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord


@dataclass(frozen=True)
class PartitionInputs:
    """The part of a PartitionGraph that clients need, with inputs as task indices instead of nodes."""

    first_task: int
    offsets: NDArray[np.int32]
    inputs: NDArray[np.int32]
    flags: NDArray[np.uint8]

    def gather_inputs(self, tasks: NDArray[np.int64]) -> tuple[NDArray[np.int32], list[int]]:
        """Return the concatenated inputs of tasks, and the end offset of each task's inputs."""
        nodes = tasks - self.first_task
        starts = self.offsets[nodes]
        counts = self.offsets[nodes + 1] - starts
        ends = np.cumsum(counts)
        return self.inputs[np.repeat(starts + counts - ends, counts) + np.arange(counts.sum())], ends.tolist()


class JobCatalog:
    """Loads each partition's names and inputs from the sink on first use."""

    def __init__(self, sink: SinkClient, job: JobRecord, manifest: JobManifest) -> None:
        self.job = job
        self._sink = sink
        self._manifest = manifest
        self._names: dict[int, PartitionNames] = {}
        self._inputs: dict[int, PartitionInputs] = {}

    @classmethod
    async def load(cls, sink: SinkClient, job: JobRecord) -> Self:
        return cls(sink, job, decode_manifest(await sink.read_blob(job.manifest_digest)))

    def find_partition(self, task: int) -> int:
        return bisect_right(self._manifest.partition_starts, task) - 1

    async def load_names(self, partition: int) -> PartitionNames:
        if partition not in self._names:
            self._names[partition] = decode_names(await self._sink.read_blob(self._manifest.names_digests[partition]))
        return self._names[partition]

    async def load_all_names(self) -> list[PartitionNames]:
        return await asyncio.gather(*map(self.load_names, range(self.job.partition_count)))

    async def load_inputs(self, partition: int) -> PartitionInputs:
        if partition not in self._inputs:
            graph = decode_graph(await self._sink.read_blob(self._manifest.graph_digests[partition]))
            own_tasks = np.arange(graph.first_task, graph.first_task + graph.task_count, dtype=np.int32)
            inputs = np.concatenate([own_tasks, graph.remote_tasks])[graph.inputs]
            # The copies let the blob, which is mostly task specifications, be freed.
            self._inputs[partition] = PartitionInputs(
                graph.first_task, graph.input_offsets.copy(), inputs, graph.flags.copy()
            )
        return self._inputs[partition]

    async def get_task_id(self, task: int) -> str:
        partition = self.find_partition(task)
        return (await self.load_names(partition)).ids[task - self._manifest.partition_starts[partition]]

    async def get_task_inputs(self, task: int) -> list[int]:
        partition = await self.load_inputs(self.find_partition(task))
        inputs: list[int] = partition.gather_inputs(np.array([task]))[0].tolist()
        return inputs

    async def find_task(self, task_id: str) -> int:
        """Return the task index of task_id."""
        for first_task, names in zip(self._manifest.partition_starts, await self.load_all_names(), strict=False):
            if task_id in names.ids:
                return first_task + names.ids.index(task_id)
        raise InvalidInputError(f"job {self.job.id!r} has no task {task_id!r}")
