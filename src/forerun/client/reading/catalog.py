"""Translates the task indices of a submitted job back to ids, groups and inputs."""

import asyncio
import zlib
from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from itertools import chain, islice
from typing import Self

import numpy as np
from numpy.typing import NDArray

from forerun.client.groups.names import NameTable
from forerun.client.reading.names import PartitionNameIndex
from forerun.errors import InvalidInputError
from forerun.job.arrays import Array, compute_offsets, extend_array
from forerun.job.compile.steps import derive_stored_steps
from forerun.job.format.codec import (
    GRAPH_FORMAT,
    decode_graph,
    decode_job_levels,
    decode_manifest,
    decode_names,
    unpack_column,
)
from forerun.job.format.graph import COMMAND_FLAG, PartitionGraph, PartitionNames
from forerun.job.format.input_rules import DEFAULT_RULES, InputRules
from forerun.job.format.manifest import JobManifest
from forerun.job.format.spec import decode_settings
from forerun.sink.client import SinkClient
from forerun.sink.manifests import list_manifest_digests, merge_manifests
from forerun.sink.protocol import JobProgress
from forerun.sink.records import JobRecord, PartitionSummary


class ReplacedLogError(InvalidInputError):
    """The stores have continued from old disks, or from another branch of their history."""

    def __init__(self, job: JobRecord) -> None:
        super().__init__(
            f"the stores have continued from disks that lack results of job {job.id!r} which were already read; "
            "read its results again, with a new ledger"
        )


class PartitionInputs:
    """The part of a PartitionGraph that clients need, with inputs as task indices instead of vertices."""

    def __init__(self, blob: bytes) -> None:
        stored = GRAPH_FORMAT.decode(blob)
        self.first_task = stored.first_task
        self.flags = unpack_column(stored.flags, np.uint8)
        self.step_indices = unpack_column(stored.step_indices, np.uint16)  # Empty before partition-graph 4.
        self.max_failed_inputs = stored.max_failed_inputs  # By vertex.
        self.input_rules = stored.index_input_rules()  # Likewise.
        self.offsets = compute_offsets(unpack_column(stored.input_counts), np.int32)
        own_tasks = np.arange(self.first_task, self.first_task + len(self.flags), dtype=np.int32)
        self.inputs = np.concatenate([own_tasks, unpack_column(stored.remote_tasks)])[unpack_column(stored.inputs)]
        self._command_blob = blob if (self.flags & COMMAND_FLAG).any() else None

    @cached_property
    def command_graph(self) -> PartitionGraph | None:
        """The whole graph, for its task specifications, if the partition has commands."""
        return decode_graph(self._command_blob) if self._command_blob else None

    def gather_inputs(self, tasks: NDArray[np.int64]) -> tuple[NDArray[np.int32], list[int]]:
        """Return the concatenated inputs of tasks, and the end offset of each task's inputs."""
        vertices = tasks - self.first_task
        starts = self.offsets[vertices]
        counts = self.offsets[vertices + 1] - starts
        ends = np.cumsum(counts)
        return self.inputs[np.repeat(starts + counts - ends, counts) + np.arange(counts.sum())], ends.tolist()


@dataclass(frozen=True)
class JobNames:
    """The id and the group, or None, by task index. Only the tasks that JobCatalog has loaded are set."""

    ids: NDArray[np.object_]
    groups: NDArray[np.object_]


class JobCatalog:
    """Loads each partition's names and inputs from the sink on first use. It grows with an open job."""

    def __init__(self, sink: SinkClient, job: JobRecord, manifests: list[JobManifest]) -> None:
        self._sink = sink
        self._manifest_digests = [job.manifest_digest]
        self._names = JobNames(np.empty(0, object), np.empty(0, object))  # Allocated on first use.
        self._has_name = np.zeros(0, np.bool_)
        self._set_manifests(job, manifests)
        self._name_indexes: dict[int, PartitionNameIndex] = {}
        self._inputs: dict[int, PartitionInputs] = {}
        self._step_names: dict[int, NDArray[np.object_]] = {}
        self._levels: dict[int, NDArray[np.int32]] = {}

    @classmethod
    async def load(cls, sink: SinkClient, job: JobRecord) -> Self:
        catalog = cls(sink, job, [decode_manifest(await sink.read_blob(job.manifest_digest))])
        await catalog.add_appends(job)
        return catalog

    async def add_appends(self, job: JobRecord) -> None:
        """Cover at least the appends that job has. job may be older than self.job."""
        if job.append_count < len(self.manifests) and (
            job.append_count < self.job.append_count or job.appends_digest == self.job.appends_digest
        ):
            return
        digests, known = await list_manifest_digests(job, self._sink.read_blobs), self._manifest_digests
        if digests[: len(known)] != known[: len(digests)]:
            raise ReplacedLogError(job)
        manifests = [*self.manifests, *map(decode_manifest, await self._sink.read_blobs(digests[len(known) :]))]
        if len(digests) > len(self._manifest_digests):  # A concurrent call may have read more.
            self._manifest_digests = digests
            self._set_manifests(job, manifests)

    def _set_manifests(self, job: JobRecord, manifests: list[JobManifest]) -> None:
        self.job, self.manifests, self._manifest = job, manifests, merge_manifests(manifests)
        self.settings = decode_settings(self._manifest.settings)
        self.stored_step_names = np.array(self._manifest.step_names, object)  # Empty before job-manifest 3.
        self._group_name_table: NameTable | None = None

    def find_submission(self, task: int) -> int:
        """Return the index in manifests of the submission that has task."""
        return bisect_right(self.manifests, task, key=lambda manifest: manifest.task_count)

    def list_open_groups(self, job: JobRecord) -> set[str]:
        """Return the groups that could still get tasks when job, which the catalog must cover, was read."""
        names: set[str] = set()
        for manifest in self.manifests[: job.append_count + 1] if job.is_open else ():
            names.update(manifest.open_groups)
            names.difference_update(manifest.complete_groups)
        return names

    async def read_progress(self) -> JobProgress:
        """Return the job's current record and summaries."""
        job, summaries = await self._sink.wait_for_job(self.job.id, 0)
        if job.key != self.job.key:
            raise InvalidInputError(
                f"job {job.id!r} was deleted, or replaced by a restore, while its results were being read"
            )
        await self.add_appends(job)
        return job, summaries

    def split_by_partition(self, tasks: NDArray[np.int64]) -> dict[int, NDArray[np.int64]]:
        partitions = np.searchsorted(self._manifest.partition_starts, tasks, "right") - 1
        return {partition: tasks[partitions == partition] for partition in np.unique(partitions).tolist()}

    def find_partition(self, task: int) -> int:
        return bisect_right(self._manifest.partition_starts, task) - 1

    def get_task_range(self, partition: int) -> range:
        return range(*self._manifest.partition_starts[partition : partition + 2])

    async def load_names(self, partition: int) -> PartitionNames:
        return decode_names(await self._sink.read_blob(self._manifest.names_digests[partition]))

    def _allocate_names(self) -> None:
        if len(self._has_name) < (count := self.job.task_count):
            self._names = JobNames(extend_array(self._names.ids, count), extend_array(self._names.groups, count))
            self._has_name = extend_array(self._has_name, count)

    async def load_partition_names(self, partitions: range) -> JobNames:
        blobs = await self._sink.read_blobs(self._manifest.names_digests[partitions.start : partitions.stop])
        self._allocate_names()
        for partition, part in zip(partitions, map(decode_names, blobs), strict=True):
            tasks = slice(*self._manifest.partition_starts[partition : partition + 2])
            self._names.ids[tasks] = np.fromiter(part.ids, object)
            self._names.groups[tasks] = np.fromiter(part.groups, object)
            self._has_name[tasks] = True
        return self._names

    async def load_task_names(self, tasks: Iterable[int]) -> JobNames:
        self._allocate_names()
        indices = np.fromiter(tasks, np.int64)
        for partition, missing in self.split_by_partition(indices[~self._has_name[indices]]).items():
            index = await self._load_name_index(partition)
            vertices = (missing - self._manifest.partition_starts[partition]).tolist()
            self._names.ids[missing] = np.fromiter(map(index.ids.get_name, vertices), object)
            self._names.groups[missing] = np.fromiter(map(index.get_group, vertices), object)
            self._has_name[missing] = True
        return self._names

    async def load_group_name_table(self) -> NameTable:
        while self._group_name_table is None:
            manifests, indexes = self.manifests, await self._load_name_indexes()
            declared = (chain(each.open_groups, each.complete_groups) for each in manifests)  # They may have no task.
            if manifests is self.manifests:
                self._group_name_table = NameTable(
                    chain(*(each.group_names.list_names() for each in indexes), *declared)
                )
        return self._group_name_table

    async def read_graph(self, partition: int) -> PartitionGraph:
        return decode_graph(await self._sink.read_blob(self._manifest.graph_digests[partition]))

    async def load_levels(self, partitions: list[int]) -> list[NDArray[np.int32]]:
        """Return the level of each task of each partition."""
        missing = [each for each in partitions if each not in self._levels]
        blobs = await self._sink.read_blobs([self._manifest.graph_digests[each] for each in missing])
        self._levels.update(zip(missing, (decode_job_levels([blob]) for blob in blobs), strict=True))
        return [self._levels[each] for each in partitions]

    async def load_inputs(self, partition: int) -> PartitionInputs:
        if partition not in self._inputs:
            self._inputs[partition] = PartitionInputs(
                await self._sink.read_blob(self._manifest.graph_digests[partition])
            )
        return self._inputs[partition]

    async def load_step_names(self, partition: int) -> NDArray[np.object_]:
        """Return the step of each of the partition's tasks."""
        if partition in self._step_names:
            return self._step_names[partition]
        if len(self.stored_step_names):
            self._step_names[partition] = self.stored_step_names[(await self.load_inputs(partition)).step_indices]
        else:
            steps = derive_stored_steps(await asyncio.gather(*map(self._sink.read_blob, self._manifest.names_digests)))
            names = np.array(steps.names, object)[steps.indices]
            self._step_names = dict(enumerate(np.split(names, self._manifest.partition_starts[1:-1])))
        return self._step_names[partition]

    async def get_step(self, task: int) -> str:
        partition = self.find_partition(task)
        return str((await self.load_step_names(partition))[task - self._manifest.partition_starts[partition]])

    async def get_task_id(self, task: int) -> str:
        names, vertex = await self._locate_name(task)
        return names.ids.get_name(vertex)

    async def get_group(self, task: int) -> str | None:
        names, vertex = await self._locate_name(task)
        return names.get_group(vertex)

    async def list_skipped_groups(self, summaries: Iterable[PartitionSummary]) -> list[str]:
        data = b"".join(zlib.decompress(each.skipped_tasks) for each in summaries if each.skipped_tasks)
        return sorted(
            {group for task in np.frombuffer(data, "<i4").tolist() if (group := await self.get_group(task)) is not None}
        )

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

    async def list_edges(self, tasks: Array) -> tuple[Array, Array]:
        """Return the consumer and the input of each edge into tasks, which must not be empty."""
        consumers, producers = [], []
        for partition, indices in self.split_by_partition(tasks).items():
            inputs, ends = (await self.load_inputs(partition)).gather_inputs(indices)
            consumers.append(indices.repeat(np.diff(ends, prepend=0)))
            producers.append(inputs)
        return np.concatenate(consumers), np.concatenate(producers)

    async def get_max_failed_inputs(self, task: int) -> int:
        inputs = await self.load_inputs(self.find_partition(task))
        return inputs.max_failed_inputs.get(task - inputs.first_task, 0)

    async def get_input_rules(self, task: int) -> InputRules:
        inputs = await self.load_inputs(self.find_partition(task))
        return inputs.input_rules.get(task - inputs.first_task, DEFAULT_RULES)

    async def list_group_tasks(self, group: str) -> list[int]:
        parts = zip(self._manifest.partition_starts, await self._load_name_indexes(), strict=False)
        return [
            first_task + vertex for first_task, each in parts for vertex in each.find_group_vertices(group).tolist()
        ]

    async def find_group(self, group: str) -> list[int]:
        """Return the task indices of a group, or raise InvalidInputError."""
        if tasks := await self.list_group_tasks(group):
            return tasks
        similar = (await self.search_names(group, 1))[0] or (await self.search_names("", 1))[0]
        hint = f"its groups include {similar[0]!r}" if similar else "none of its tasks has one"
        raise InvalidInputError(f"job {self.job.id!r} has no group {group!r}; {hint}")

    async def find_task_index(self, task_id: str) -> int | None:
        for first_task, names in zip(self._manifest.partition_starts, await self._load_name_indexes(), strict=False):
            if (vertex := names.ids.find_index(task_id)) is not None:
                return first_task + vertex
        return None

    async def find_task(self, task_id: str) -> int:
        """Return the task index of task_id, or raise InvalidInputError."""
        if (task := await self.find_task_index(task_id)) is None:
            raise InvalidInputError(f"job {self.job.id!r} has no task {task_id!r}")
        return task

    async def search_names(self, text: str, limit: int) -> tuple[list[str], list[str]]:
        """Return at most limit groups, and at most limit task ids, that contain text."""
        indexes = await self._load_name_indexes()
        groups = {name for each in indexes for name in islice(each.group_names.iterate_matches(text), limit)}
        task_ids = islice((name for each in indexes for name in each.ids.iterate_matches(text)), limit)
        return sorted(groups)[:limit], sorted(task_ids)

    async def _locate_name(self, task: int) -> tuple[PartitionNameIndex, int]:
        partition = self.find_partition(task)
        return await self._load_name_index(partition), task - self._manifest.partition_starts[partition]

    async def _load_name_index(self, partition: int) -> PartitionNameIndex:
        if partition not in self._name_indexes:
            blob = await self._sink.read_blob(self._manifest.names_digests[partition])
            self._name_indexes[partition] = PartitionNameIndex(blob)
        return self._name_indexes[partition]

    async def _load_name_indexes(self) -> list[PartitionNameIndex]:
        digests = self._manifest.names_digests
        missing = [partition for partition in range(len(digests)) if partition not in self._name_indexes]
        for partition, blob in zip(
            missing, await self._sink.read_blobs([digests[each] for each in missing]), strict=True
        ):
            self._name_indexes.setdefault(partition, PartitionNameIndex(blob))
        return [self._name_indexes[partition] for partition in range(len(digests))]
