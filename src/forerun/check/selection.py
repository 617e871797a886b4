"""Selects the tasks of some samples, the joins above them, and what those need."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import json

from forerun.client.reuse.graph import compute_closure
from forerun.errors import InvalidInputError
from forerun.job.arrays import Array, RaggedArray
from forerun.job.compile.compiler import load_table, traverse_forward
from forerun.job.compile.strings import unpack_strings
from forerun.job.format.reader import read_job
from forerun.job.format.schema import TaskLine


class TaskName(NamedTuple):
    id: str
    step: str
    group: str | None


class SelectedTask(NamedTuple):
    line: TaskLine
    line_number: int
    step: str
    level: int
    omitted_inputs: tuple[TaskName, ...]  # Those of a join that belong to other samples.


class JobSamples:
    """Validates a job without reading its external files. Each call of read_blocks returns the job file."""

    def __init__(self, read_blocks: Callable[[], Iterable[bytes]]) -> None:
        self._read_blocks = read_blocks
        self.header, self._table = load_table(read_blocks())
        table = self._table
        self._levels = traverse_forward(table).depths
        self._consumers = table.inputs.transpose(len(table))
        self.groups = unpack_strings(table.group_names.values.tobytes())
        step_count, is_grouped = len(table.steps.names), table.groups >= 0
        pairs = np.unique(table.groups[is_grouped].astype(np.int64) * step_count + table.steps.indices[is_grouped])
        self._pair_groups, self._pair_steps = np.divmod(pairs, step_count)  # The distinct steps of each group.
        self._is_repeated = np.bincount(self._pair_steps, minlength=step_count) > 1  # By step.

    def list_steps(self) -> list[str]:
        indices, first_rows = np.unique(self._table.steps.indices, return_index=True)
        return [self._table.steps.names[index] for index in indices[first_rows.argsort()].tolist()]

    def rank_groups(self) -> list[str]:
        """Return the groups with the most steps first. Steps that other groups have too count before any other."""
        repeated_counts, counts = (
            np.bincount(self._pair_groups, weights, len(self.groups))
            for weights in (self._is_repeated[self._pair_steps], None)
        )
        return [self.groups[index] for index in np.lexsort((-counts, -repeated_counts)).tolist()]

    def list_peer_groups(self, group: str) -> list[str]:
        """Return, in order, the groups that have the step of the first task of group."""
        step = self._table.steps.indices[(self._table.groups == self._find_group(group)).argmax()]
        return [self.groups[index] for index in self._pair_groups[self._pair_steps == step].tolist()]

    def select_tasks(self, groups: Sequence[str]) -> list[SelectedTask]:
        """Return them with inputs first. Without groups, all tasks are selected."""
        table = self._table

        def add_neighbors(mask: Array, edges: RaggedArray, is_allowed: Array | None = None) -> Array:
            def list_neighbors(rows: Array) -> Array:
                neighbors = edges.take_rows(rows).values
                return neighbors if is_allowed is None else neighbors[is_allowed[neighbors]]

            return compute_closure(mask, list_neighbors)

        is_own = np.isin(table.groups, list(map(self._find_group, groups))) | (not groups)
        sample_groups = self._pair_groups[np.isin(self._pair_steps, table.steps.indices[is_own])]
        is_sample = np.isin(table.groups, sample_groups)
        is_peer = (is_sample | (table.groups >= 0) & self._is_repeated[table.steps.indices]) & ~is_own
        # A group of another kind, such as a batch, may hold a join.
        is_above = add_neighbors(is_own, self._consumers, ~is_sample)
        is_shared = ~add_neighbors(is_peer, self._consumers)
        is_selected = is_above | is_shared | add_neighbors(is_own, table.inputs, ~is_above)
        rows = np.flatnonzero(is_selected).tolist()
        tasks = []
        for row, line in zip(rows, self._iterate_lines(table.line_numbers[rows].tolist()), strict=True):
            inputs = table.inputs.get_row(row)
            omitted = tuple(map(self._get_name, inputs[~is_selected[inputs]].tolist()))
            step, level = self._get_name(row).step, self._levels.item(row)
            tasks.append(SelectedTask(line, table.line_numbers.item(row), step, level, omitted))
        return sorted(tasks, key=lambda task: task.level)

    def _find_group(self, group: str) -> int:
        if group not in self.groups:
            raise InvalidInputError(f"the job has no group {group!r}; its first groups are {self.groups[:5]}")
        return self.groups.index(group)

    def _get_name(self, row: int) -> TaskName:
        table, group = self._table, self._table.groups.item(row)
        step = table.steps.names[table.steps.indices.item(row)]
        return TaskName(table.ids.get_string(row), step, self.groups[group] if group >= 0 else None)

    def _iterate_lines(self, line_numbers: list[int]) -> Iterator[TaskLine]:
        numbers = set(line_numbers)
        for chunk in read_job(self._read_blocks())[1]:
            lines = enumerate(chunk.data.split(b"\n"), chunk.first_line_number)
            yield from (
                json.decode(line, type=TaskLine) for number, line in lines if number in numbers and line.strip()
            )
