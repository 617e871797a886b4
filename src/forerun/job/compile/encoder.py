"""Encodes the blobs of each partition from a job's table and layout."""

from concurrent.futures import Future
from typing import TypeVar

import numpy as np
from msgspec import Struct

from forerun.job.arrays import Array, invert_permutation, mark_run_starts, sort_pairs
from forerun.job.compile.appends import Linkage
from forerun.job.compile.groups import GroupNumbers
from forerun.job.compile.partitioning import Layout
from forerun.job.compile.table import TaskTable
from forerun.job.format import limits
from forerun.job.format.codec import (
    GRAPH_FORMAT,
    NAMES_FORMAT,
    Column,
    StoredGraph,
    StoredNames,
    compress_rows,
    pack_column,
)

T = TypeVar("T")


class PartitionInputs(Struct, frozen=True):
    counts: Array
    vertices: Array
    remote_tasks: Array
    remote_rows: Array  # Their values in TaskTable.declared_inputs.


class JobAnalysis(Struct, frozen=True):
    """What a partition's graph needs to know of the whole job. The arrays are by row."""

    levels: Array
    heights: Array
    flags: Array
    groups: GroupNumbers
    inputs: list[PartitionInputs]  # By partition.
    positions: Array  # Empty unless the job's order is "groups".
    shared_group_indices: Array


def _pack_vertices(tasks_by_value: dict[T, Array], start: int, end: int) -> list[tuple[T, Column]]:
    """Return each value with its vertices in the partition of the task indices from start to end."""
    return [
        (value, pack_column(own_tasks - start))
        for value, tasks in tasks_by_value.items()
        if len(own_tasks := tasks[slice(*tasks.searchsorted([start, end]))])
    ]


class PartitionEncoder:
    """Its methods only read shared state, so threads may call them for different partitions at once.

    Their partitions count from the submission's first one.
    """

    def __init__(self, table: TaskTable, layout: Layout, linkage: Linkage) -> None:
        self._table = table
        self._layout = layout
        self._linkage = linkage
        self._starts = [linkage.first_task + start for start in layout.starts]
        # By value of TaskTable.declared_inputs.
        self.task_indices = np.append(invert_permutation(layout.rows) + linkage.first_task, linkage.kept_tasks)
        rows_by_mounts: dict[tuple[str, ...], list[int]] = {}
        for (_, mounts), rows in table.tool_declarations.items():
            if mounts:
                rows_by_mounts.setdefault(tuple(sorted(set(mounts))), []).extend(rows)
        self._tasks_by_mounts = {mounts: np.sort(self.task_indices[rows]) for mounts, rows in rows_by_mounts.items()}
        self._tasks_by_resources = {
            resources: np.sort(self.task_indices[rows]) for resources, rows in table.resource_declarations.items()
        }
        self._tasks_by_rules = {rules: np.sort(self.task_indices[rows]) for rules, rows in table.input_rules.items()}

    def resolve_inputs(self, partition: int) -> PartitionInputs:
        """Translate the inputs of the partition's tasks from rows to vertices."""
        start, end = self._starts[partition : partition + 2]
        inputs = self._table.declared_inputs.take_rows(self._get_rows(partition))
        tasks = self.task_indices.take(inputs.values)
        remote_edges = ((tasks < start) | (tasks >= end)).nonzero()[0]
        remote_tasks, edges = sort_pairs(tasks[remote_edges], remote_edges)
        is_first = mark_run_starts(remote_tasks)
        vertices = tasks - start
        vertices[edges] = is_first.cumsum() + (end - start - 1)
        return PartitionInputs(
            inputs.lengths, vertices, remote_tasks[is_first].astype(np.int64), inputs.values[edges[is_first]]
        )

    def compress_specs(self, partition: int) -> bytes:
        rows = self._get_rows(partition)
        self._validate_spec_size(rows)
        return compress_rows(self._table.specs.take_rows(rows))

    def encode_graph(self, partition: int, analysis: JobAnalysis, specs: Future[bytes]) -> bytes:
        """Encode a partition's graph. specs is the result of compress_specs."""
        all_inputs, groups, linkage = analysis.inputs, analysis.groups, self._linkage
        table, rows, inputs = self._table, self._get_rows(partition), all_inputs[partition]
        start, end = self._starts[partition : partition + 2]
        exports = [other.remote_tasks[slice(*other.remote_tasks.searchsorted([start, end]))] for other in all_inputs]
        exports[partition] = start + np.flatnonzero(table.keep[rows])  # A reference that no consumer ever drops.
        export_vertices, export_partitions = sort_pairs(
            np.concatenate(exports) - start, np.arange(len(exports)).repeat(list(map(len, exports)))
        )
        tolerant = table.max_failed_inputs[rows].nonzero()[0]
        stored = StoredGraph(
            index=linkage.first_partition + partition,
            first_task=start,
            remote_tasks=pack_column(inputs.remote_tasks),
            input_counts=pack_column(inputs.counts),
            inputs=pack_column(inputs.vertices),
            export_counts=pack_column(np.bincount(export_vertices, minlength=len(rows))),
            export_partitions=pack_column(linkage.first_partition + export_partitions),
            heights=pack_column(analysis.heights[rows]),
            levels=pack_column(analysis.levels[rows]),
            remote_levels=pack_column(np.append(analysis.levels, linkage.kept_levels)[inputs.remote_rows]),
            flags=pack_column(analysis.flags[rows]),
            cpus=pack_column(table.cpus[rows]),
            memory_mb=pack_column(table.memory_mb[rows]),
            spec_sizes=pack_column(table.specs.lengths[rows]),
            specs=specs.result(),
            max_failed_inputs=dict(
                zip(tolerant.tolist(), table.max_failed_inputs[rows[tolerant]].tolist(), strict=True)
            ),
            mount_sets=[(list(mounts), each) for mounts, each in _pack_vertices(self._tasks_by_mounts, start, end)],
            resource_sets=_pack_vertices(self._tasks_by_resources, start, end),
            input_rules=_pack_vertices(self._tasks_by_rules, start, end),
            group_numbers=pack_column(groups.by_task[slice(*self._layout.starts[partition : partition + 2])]),
            group_partition_counts=pack_column(groups.partition_counts),
            shared_group_indices=pack_column(analysis.shared_group_indices),
            step_indices=pack_column(linkage.step_indices[rows]),
            positions=pack_column(analysis.positions[rows] if len(analysis.positions) else analysis.positions),
        )
        return GRAPH_FORMAT.encode(stored)

    def encode_names(self, partition: int) -> bytes:
        rows = self._get_rows(partition)
        groups, vertices = sort_pairs(self._table.groups[rows] + 1, np.arange(len(rows)))
        is_first = mark_run_starts(groups) & (groups > 0)
        local_groups = np.empty(len(rows), np.int32)
        local_groups[vertices] = is_first.cumsum()
        group_names = self._table.group_names.take_rows(groups[is_first] - 1)
        ids = self._table.ids.rows.take_rows(rows)
        stored = StoredNames(compress_rows(ids), compress_rows(group_names), pack_column(local_groups))
        return NAMES_FORMAT.encode(stored)

    def _get_rows(self, partition: int) -> Array:
        start, end = self._layout.starts[partition : partition + 2]
        return self._layout.rows[start:end].astype(np.intp)

    def _validate_spec_size(self, rows: Array) -> None:
        sizes = self._table.specs.lengths[rows]
        if (total := int(sizes.sum())) > limits.MAX_PARTITION_SPEC_BYTES:
            raise self._table.create_error(
                rows[sizes.argmax()],
                f"the task descriptions of its partition have {total:,} bytes; the limit is "
                f"{limits.MAX_PARTITION_SPEC_BYTES:,}. Add schedulers, or move long commands into `files`",
            )
