"""Translates the task indices of a submitted job back to ids, groups and inputs."""

import asyncio
from bisect import bisect_right
from collections import Counter
from dataclasses import dataclass
from functools import cached_property
from itertools import chain
from typing import Self

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from forerun.client.groups.names import NameTable
from forerun.errors import InvalidInputError
from forerun.job.codec import decode_graph, decode_manifest, decode_names
from forerun.job.graph import COMMAND_FLAG, PartitionGraph, PartitionNames
from forerun.job.manifest import JobManifest
from forerun.job.spec import JobSettings
from forerun.sink.client import SinkClient
from forerun.sink.protocol import JobProgress
from forerun.sink.records import JobRecord


@dataclass(frozen=True)
class PartitionInputs:
    """The part of a PartitionGraph that clients need, with inputs as task indices instead of vertices."""

    first_task: int
    offsets: NDArray[np.int32]
    inputs: NDArray[np.int32]
    flags: NDArray[np.uint8]
    command_graph: PartitionGraph | None  # Kept, for its task specifications, only if the partition has commands.

    def gather_inputs(self, tasks: NDArray[np.int64]) -> tuple[NDArray[np.int32], list[int]]:
        """Return the concatenated inputs of tasks, and the end offset of each task's inputs."""
        vertices = tasks - self.first_task
        starts = self.offsets[vertices]
        counts = self.offsets[vertices + 1] - starts
        ends = np.cumsum(counts)
        return self.inputs[np.repeat(starts + counts - ends, counts) + np.arange(counts.sum())], ends.tolist()


@dataclass(frozen=True)
class JobNames:
    """The id and the group, or None, of each task index."""

    ids: NDArray[np.object_]
    groups: NDArray[np.object_]

    @cached_property
    def group_sizes(self) -> Counter[str]:
        sizes = Counter(self.groups.tolist())
        del sizes[None]
        return sizes

    @cached_property
    def group_name_table(self) -> NameTable:
        return NameTable(self.group_sizes)


class JobCatalog:
    """Loads each partition's names and inputs from the sink on first use."""

    def __init__(self, sink: SinkClient, job: JobRecord, manifest: JobManifest) -> None:
        self.job = job
        self.settings = msgpack.decode(manifest.settings, type=JobSettings)
        self._sink = sink
        self._job_names: JobNames | None = None
        self._manifest = manifest
        self._names: dict[int, PartitionNames] = {}
        self._inputs: dict[int, PartitionInputs] = {}

    @classmethod
    async def load(cls, sink: SinkClient, job: JobRecord) -> Self:
        return cls(sink, job, decode_manifest(await sink.read_blob(job.manifest_digest)))

    async def read_progress(self, timeout_s: float = 0) -> JobProgress:
        """Return the job's current record and summaries, after waiting up to timeout_s for it to end."""
        job, summaries = await self._sink.wait_for_job(self.job.id, timeout_s)
        if job.key != self.job.key:
            raise InvalidInputError(f"job {job.id!r} was deleted while its results were being read")
        return job, summaries

    def split_by_partition(self, tasks: NDArray[np.int64]) -> dict[int, NDArray[np.int64]]:
        partitions = np.searchsorted(self._manifest.partition_starts, tasks, "right") - 1
        return {partition: tasks[partitions == partition] for partition in np.unique(partitions).tolist()}

    def find_partition(self, task: int) -> int:
        return bisect_right(self._manifest.partition_starts, task) - 1

    async def load_names(self, partition: int) -> PartitionNames:
        if partition not in self._names:
            self._names[partition] = decode_names(await self._sink.read_blob(self._manifest.names_digests[partition]))
        return self._names[partition]

    async def load_all_names(self) -> list[PartitionNames]:
        return await asyncio.gather(*map(self.load_names, range(self.job.partition_count)))

    async def load_job_names(self) -> JobNames:
        if self._job_names is None:
            names = await self.load_all_names()
            self._job_names = JobNames(
                np.fromiter(chain.from_iterable(part.ids for part in names), object, self.job.task_count),
                np.fromiter(chain.from_iterable(part.groups for part in names), object, self.job.task_count),
            )
        return self._job_names

    async def read_graph(self, partition: int) -> PartitionGraph:
        return decode_graph(await self._sink.read_blob(self._manifest.graph_digests[partition]))

    async def load_inputs(self, partition: int) -> PartitionInputs:
        if partition not in self._inputs:
            graph = await self.read_graph(partition)
            own_tasks = np.arange(graph.first_task, graph.first_task + graph.task_count, dtype=np.int32)
            inputs = np.concatenate([own_tasks, graph.remote_tasks])[graph.inputs]
            command_graph = graph if (graph.flags & COMMAND_FLAG).any() else None
            self._inputs[partition] = PartitionInputs(
                graph.first_task, graph.input_offsets, inputs, graph.flags, command_graph
            )
        return self._inputs[partition]

    async def get_task_id(self, task: int) -> str:
        partition = self.find_partition(task)
        return (await self.load_names(partition)).ids[task - self._manifest.partition_starts[partition]]

    async def get_task_inputs(self, task: int) -> list[int]:
        return (await self.list_inputs(np.array([task])))[task]

    async def list_inputs(self, tasks: NDArray[np.int64]) -> dict[int, list[int]]:
        """Return the inputs of each of tasks."""
        inputs_by_task: dict[int, list[int]] = {}
        for partition, indices in self.split_by_partition(tasks).items():
            inputs, ends = (await self.load_inputs(partition)).gather_inputs(indices)
            rows = map(inputs.tolist().__getitem__, map(slice, [0, *ends], ends))
            inputs_by_task.update(zip(indices.tolist(), rows, strict=True))
        return inputs_by_task

    async def find_group(self, group: str) -> list[int]:
        """Return the task indices of a group."""
        names = await self.load_job_names()
        tasks: list[int] = np.flatnonzero(names.groups == group).tolist()
        if not tasks:
            similar = [name for name in names.group_sizes if group.casefold() in name.casefold()] or names.group_sizes
            hint = f"its groups include {next(iter(similar))!r}" if similar else "none of its tasks has one"
            raise InvalidInputError(f"job {self.job.id!r} has no group {group!r}; {hint}")
        return tasks

    async def find_task(self, task_id: str) -> int:
        """Return the task index of task_id."""
        for first_task, names in zip(self._manifest.partition_starts, await self.load_all_names(), strict=False):
            if task_id in names.ids:
                return first_task + names.ids.index(task_id)
        raise InvalidInputError(f"job {self.job.id!r} has no task {task_id!r}")
