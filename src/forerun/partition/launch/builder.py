"""Builds what a worker is sent for an execution, whatever its role and inputs."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from forerun.job.format.graph import COMMAND_FLAG, EARLY_FLAG, HUB_FLAG, PUBLISH_FLAG, PartitionGraph
from forerun.lineage.tasks import TaskTable
from forerun.messages.worker import AUDIT, COMPARE, HASH, PRIMARY, RECOMPUTE, DefinePartition, DispatchEntry
from forerun.outputs import MAX_INLINE_BYTES, SKIPPED_OUTPUT, compute_output_digest
from forerun.partition.failures.handler import FailureHandler
from forerun.partition.failures.recovery import Recovery
from forerun.partition.interfaces import Replicas
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.outputs import BlobOutput, OutputTable
from forerun.partition.state.specs import SpecTable
from forerun.partition.tools.checks import ToolChecks

# An inline output stays in the scheduler's memory, and goes into the log, while a consumer needs it.
JOB_INLINE_BYTES = 128 << 20
MIN_INLINE_BYTES = 1024  # Below this, a blob would save little memory and cost more CPU time.


def compute_inline_bytes(job_task_count: int) -> int:
    """Return the inline limit of an output that is neither published nor a hub's."""
    return min(max(JOB_INLINE_BYTES // job_task_count, MIN_INLINE_BYTES), MAX_INLINE_BYTES)


class DispatchBuilder:
    def __init__(
        self,
        graph: PartitionGraph,
        job_task_count: int,
        definition: DefinePartition,
        specs: SpecTable,
        tasks: TaskTable,
        outputs: OutputTable,
        recovery: Recovery,
        failures: FailureHandler,
        tools: ToolChecks,
        replicas: Replicas,
    ) -> None:
        self._definition = definition
        self._tasks = tasks
        self._outputs = outputs
        self._recovery = recovery
        self._failures = failures
        self._replicas = replicas
        self._specs = specs
        self._step_indices = graph.step_indices
        self._tools = tools
        self._levels = np.append(graph.levels, graph.remote_levels) if tools.has_commands else None
        self._omission_limits = graph.max_failed_inputs
        self._audit_entries: dict[int, DispatchEntry] = {}  # By vertex: a primary's entry, until its audit is sent.
        self._inline_bytes_by_flags = [
            MAX_INLINE_BYTES if flags & (PUBLISH_FLAG | HUB_FLAG | EARLY_FLAG) else compute_inline_bytes(job_task_count)
            for flags in range(256)
        ]
        remote_edges = np.concatenate(([0], np.cumsum(graph.inputs >= graph.task_count)))
        self._has_remote_inputs = (np.diff(remote_edges[graph.input_offsets]) > 0).tobytes()

    def get_definition(self) -> DefinePartition:
        """Return what the entries refer to. It is the same object until its content changes."""
        shared, trees = self._outputs.shared, self._tools.pins.defined_trees
        if self._definition.shared_inputs is not shared or self._definition.trees is not trees:
            self._definition = replace(self._definition, shared_inputs=shared, trees=trees)
        return self._definition

    def build_entries(self, attempts: list[Attempt], role: int, worker: str) -> list[DispatchEntry | None]:
        """Return an entry for each attempt, or None if its execution is suspended because an input is unavailable."""
        tasks, specs, spec_offsets = self._tasks, self._specs.data, self._specs.offsets
        edges, offsets, numbers, task_count = tasks.inputs, tasks.input_offsets, tasks.attempt_numbers, tasks.task_count
        values: list[Any] = self._outputs.values
        shared, has_remote_inputs = self._outputs.shared, self._has_remote_inputs
        flags, inline_bytes = tasks.flags, self._inline_bytes_by_flags
        audit_entries, input_rules = self._audit_entries, self._outputs.input_rules
        entries: list[DispatchEntry | None] = []
        for attempt in attempts:
            vertex = attempt.vertex
            if role == AUDIT and (entry := audit_entries.pop(vertex, None)) and entry.attempt_id == attempt.id:
                entries.append(entry)
                continue
            if role == HASH:
                entries.append(
                    DispatchEntry(attempt.id, attempt.hubs, self._tools.sources.read_hashed_spec(vertex), [])
                )
                continue
            input_vertices = edges[offsets[vertex] : offsets[vertex + 1]]
            inputs, is_inline = [], True
            for input_vertex in input_vertices:
                value = values[input_vertex]
                if type(value) is not bytes:
                    is_inline = False
                inputs.append(input_vertex if input_vertex in shared else value)
            unread_indices, is_skipped = None, False
            if (vertex in input_rules or SKIPPED_OUTPUT in inputs) and role != COMPARE and None not in inputs:
                unread_indices, is_skipped = self._replace_unread_inputs(vertex, inputs)
                is_inline = not flags[vertex] & COMMAND_FLAG and all(type(each) in (bytes, int) for each in inputs)
            remote_attempts = None
            if has_remote_inputs[vertex]:
                remote_attempts = [numbers[each] for each in input_vertices if each >= task_count]
            spec = specs[spec_offsets[vertex] : spec_offsets[vertex + 1]]
            if vertex in self._tools.void_notes:
                spec = self._tools.sources.read_pinned_spec(vertex, self._tools.pins)
            limit, input_tasks = inline_bytes[flags[vertex]], None
            if role > AUDIT or not is_inline:
                if role == RECOMPUTE:
                    limit = self._outputs.get_recomputation_inline_bytes(vertex)
                if role == COMPARE:
                    inputs = self._locate_compared_outputs(vertex, worker)
                    input_tasks = [tasks.get_task(vertex)] * len(inputs)
                elif unavailable := self._locate_inputs(inputs, input_vertices, worker):
                    self._recovery.suspend_execution(attempt, role, unavailable)
                    entries.append(None)
                    continue
                elif not is_inline:
                    input_tasks = list(map(tasks.get_task, input_vertices))
            if not inputs and vertex in self._omission_limits and flags[vertex] & COMMAND_FLAG:
                input_tasks = []
            step = 0 if self._levels is None else self._step_indices.item(vertex)
            levels = None if is_inline or self._levels is None else list(map(self._levels.item, input_vertices))
            entry = DispatchEntry(
                attempt.id,
                attempt.hubs,
                spec,
                inputs,
                remote_attempts,
                input_tasks,
                limit,
                step,
                levels,
                unread_indices,
                is_skipped,
            )
            entries.append(entry)
            if role == PRIMARY and is_inline:
                audit_entries[vertex] = entry
        return entries

    def _replace_unread_inputs(self, vertex: int, inputs: list[Any]) -> tuple[list[int], bool]:
        """Put its digest in place of each input that is not read. Returns DispatchEntry.unread_indices, is_skipped."""
        read_inputs, input_vertices = self._outputs.select_read_inputs(vertex), self._tasks.get_inputs(vertex)
        read = set(read_inputs or ())
        indices = [index for index, each in enumerate(input_vertices) if each not in read]
        for index in indices:
            value: Any = self._outputs.values[input_vertices[index]]
            inputs[index] = value.digest if type(value) is BlobOutput else compute_output_digest(value)
        return indices, read_inputs is None

    def _locate_inputs(self, inputs: list[Any], input_vertices: Sequence[int], worker: str) -> list[int]:
        """Return the unavailable vertices. If there is none, hold each BlobOutput and replace it with its FileSet."""
        unavailable, holds = [], []
        for index, value in enumerate(inputs):
            if type(value) is BlobOutput:
                sources = self._replicas.list_sources(value.task, value.digest)
                if not (sources or self._outputs.is_stored(input_vertices[index])):
                    unavailable.append(input_vertices[index])
                inputs[index] = replace(value.decode_files(), sources=sources)
                holds.append(value)
            elif value is None:
                unavailable.append(input_vertices[index])
        for blob in () if unavailable else holds:
            self._replicas.add_hold(blob.task, blob.digest, worker, False)
        return unavailable

    def _locate_compared_outputs(self, vertex: int, worker: str) -> list[Any]:
        task, located = self._tasks.get_task(vertex), []
        for files in self._failures.get_compared_outputs(vertex):
            digest = compute_output_digest(files)
            self._replicas.add_hold(task, digest, worker, is_complete=False)
            located.append(replace(files, sources=self._replicas.list_sources(task, digest)))
        return located
