"""Builds what a worker is sent for an execution, whatever its role and inputs."""

from typing import Any

import numpy as np
from msgspec.structs import replace

from forerun.job.graph import PartitionGraph
from forerun.lineage.tasks import TaskTable
from forerun.net.messages import COMPARE, DefinePartition, DispatchEntry
from forerun.outputs import FileSet, compute_output_digest
from forerun.partition.attempts import Attempt
from forerun.partition.failures import FailureHandler
from forerun.partition.interfaces import Replicas
from forerun.partition.outputs import OutputTable
from forerun.partition.recovery import Recovery
from forerun.partition.specs import SpecTable


class DispatchBuilder:
    def __init__(
        self,
        graph: PartitionGraph,
        definition: DefinePartition,
        specs: SpecTable,
        tasks: TaskTable,
        outputs: OutputTable,
        recovery: Recovery,
        failures: FailureHandler,
        replicas: Replicas,
    ) -> None:
        self._definition = definition
        self._tasks = tasks
        self._outputs = outputs
        self._recovery = recovery
        self._failures = failures
        self._replicas = replicas
        self._specs = specs
        remote_edges = np.concatenate(([0], np.cumsum(graph.inputs >= graph.task_count)))
        self._has_remote_inputs = (np.diff(remote_edges[graph.input_offsets]) > 0).tobytes()

    def get_definition(self) -> DefinePartition:
        """Return what the entries refer to. It is the same object until its content changes."""
        if self._definition.shared_inputs is not self._outputs.shared:
            self._definition = replace(self._definition, shared_inputs=self._outputs.shared)
        return self._definition

    def set_mount_fingerprints(self, fingerprints: dict[str, bytes]) -> None:
        if fingerprints != self._definition.mount_fingerprints:
            self._definition = replace(self._definition, mount_fingerprints=fingerprints)

    def build_entries(self, attempts: list[Attempt], role: int, worker: str) -> list[DispatchEntry | None]:
        """Return an entry for each attempt, or None if its execution is suspended because an input is unavailable."""
        tasks, specs, spec_offsets = self._tasks, self._specs.data, self._specs.offsets
        edges, offsets, numbers, task_count = tasks.inputs, tasks.input_offsets, tasks.attempt_numbers, tasks.task_count
        values: list[Any] = self._outputs.values
        shared, has_remote_inputs = self._outputs.shared, self._has_remote_inputs
        entries: list[DispatchEntry | None] = []
        for attempt in attempts:
            vertex = attempt.vertex
            input_vertices = edges[offsets[vertex] : offsets[vertex + 1]]
            inputs, is_inline = [], role != COMPARE
            for input_vertex in input_vertices:
                value = values[input_vertex]
                if type(value) is not bytes:
                    is_inline = False
                inputs.append(input_vertex if input_vertex in shared else value)
            remote_attempts = None
            if has_remote_inputs[vertex]:
                remote_attempts = [numbers[each] for each in input_vertices if each >= task_count]
            spec = specs[spec_offsets[vertex] : spec_offsets[vertex + 1]]
            entry = DispatchEntry(attempt.id, attempt.hubs, spec, inputs, remote_attempts)
            entries.append(entry if is_inline else self._locate_inputs(entry, attempt, role, worker))
        return entries

    def _locate_inputs(self, entry: DispatchEntry, attempt: Attempt, role: int, worker: str) -> DispatchEntry | None:
        tasks, outputs = self._tasks, self._outputs
        if role == COMPARE:
            task, compared = tasks.get_task(attempt.vertex), self._failures.get_compared_outputs(attempt.vertex)
            located = [self._locate_files(task, compute_output_digest(files), files, worker) for files in compared]
            return replace(entry, inputs=located, input_tasks=[task] * len(located))
        input_vertices = tasks.get_inputs(attempt.vertex)
        if unavailable := [each for each in input_vertices if not outputs.is_available(each)]:
            self._recovery.suspend_execution(attempt, role, unavailable)
            return None
        inputs: list[Any] = entry.inputs.copy()
        for index, input_vertex in enumerate(input_vertices):
            if blob := outputs.blob_outputs.get(input_vertex):
                inputs[index] = self._locate_files(blob.task, blob.digest, inputs[index], worker)
        return replace(entry, inputs=inputs, input_tasks=list(map(tasks.get_task, input_vertices)))

    def _locate_files(self, task: int, digest: bytes, files: FileSet, worker: str) -> FileSet:
        self._replicas.add_pin(task, digest, worker, is_complete=False)
        return FileSet(files.files, files.task_id, files.synthetic, self._replicas.list_sources(task, digest))
