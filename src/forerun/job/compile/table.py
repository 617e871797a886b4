"""Merges parsed chunks into one table of tasks, with the checks that span lines."""

import re
from bisect import bisect_left
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Executor
from functools import lru_cache
from typing import TypeVar

import numpy as np
from msgspec import Struct, msgpack
from numpy.typing import NDArray

from forerun.errors import InvalidInputError
from forerun.job.arrays import Array, RaggedArray, invert_permutation, join_buffers, rank_representatives
from forerun.job.compile.parser import FileDeclaration, PackedStrings, ParsedChunk, ToolDeclaration, pack_strings
from forerun.job.compile.steps import JobSteps, assign_steps
from forerun.job.compile.strings import StringColumn, count_strings, unpack_strings
from forerun.job.format import limits
from forerun.job.format.input_rules import InputRules
from forerun.job.format.paths import iterate_ancestors
from forerun.job.format.patterns import PathPattern
from forerun.job.format.schema import LineError, quote_value
from forerun.job.format.spec import CommandSpec, OutputRule, TaskSpec, decode_spec, list_output_rules
from forerun.outputs import SYNTHETIC_FILE_NAME
from forerun.resources import Resources

T = TypeVar("T")
Outputs = tuple[str | OutputRule, ...] | None  # As a command declares them. None for a synthetic task.

_WILDCARD = re.compile(r"[*?]|\[.+\]")


class TaskTable(Struct):
    """The tasks of a job in the order of its file. A *row* is an index into these columns."""

    line_numbers: NDArray[np.int64]
    ids: StringColumn  # Has further strings after the id of the last row.
    directory_count: int  # The last strings of ids are the proper prefixes of the rows' ids.
    inputs: RaggedArray  # Rows. Omits the inputs from earlier submissions.
    declared_inputs: RaggedArray  # Has those too, as the row count plus an index into kept_inputs.
    kept_inputs: list[str]
    keep: NDArray[np.bool_]  # All false unless the job is open.
    groups: NDArray[np.int32]  # Index into group_names in order of first use, or -1.
    group_names: RaggedArray
    steps: JobSteps
    publish: NDArray[np.uint8]
    is_command: NDArray[np.bool_]
    has_network: NDArray[np.bool_]
    cpus: NDArray[np.uint16]
    memory_mb: NDArray[np.uint32]
    max_failed_inputs: NDArray[np.int32]
    specs: RaggedArray
    file_declarations: dict[FileDeclaration, list[int]]  # The rows that have each declaration.
    tool_declarations: dict[ToolDeclaration, list[int]]
    input_rules: dict[InputRules, list[int]]
    resource_declarations: dict[Resources, list[int]]
    variables: dict[str, str]  # As in ParsedChunk.

    def __len__(self) -> int:
        return len(self.line_numbers)

    def decode_spec(self, row: int) -> TaskSpec:
        return decode_spec(self.specs.get_row(row).data)

    def get_outputs(self, row: int) -> Outputs:
        return tuple(spec.outputs) if isinstance(spec := self.decode_spec(row), CommandSpec) else None

    def replace_specs(self, specs: dict[int, bytes]) -> RaggedArray:
        """Return the column of specs with those of some rows replaced."""
        if not specs:
            return self.specs
        sizes = np.array(list(map(len, specs.values())), np.int32)
        replacements = RaggedArray(sizes, np.frombuffer(b"".join(specs.values()), np.uint8))
        sources = np.arange(len(self))
        sources[list(specs)] = np.arange(len(self), len(self) + len(specs))
        return RaggedArray.concatenate([self.specs, replacements]).take_rows(sources)

    def quote_id(self, row: int) -> str:
        return quote_value(self.ids.get_string(row))

    def create_error(self, row: int, reason: str) -> LineError:
        return LineError(int(self.line_numbers[row]), f"task {self.quote_id(row)}: {reason}")


class UnknownInputError(LineError):
    """A task of a closed job names an input that the file lacks."""


def build_table(parsed_chunks: Iterable[ParsedChunk], executor: Executor, is_open: bool = False) -> TaskTable:
    """Merge chunks. Refuses an oversized job, duplicate ids and colliding files.

    Unless the job is open, it also refuses unknown inputs, and a job without tasks.
    """
    chunks, specs = _collect_chunks(parsed_chunks)
    if not (len(specs) or (is_open and chunks)):
        raise InvalidInputError("the job is empty: it has no task lines")
    ids = [chunk.ids for chunk in chunks]
    external_ids = [chunk.external_ids for chunk in chunks]
    directories = [chunk.directories for chunk in chunks]
    strings = executor.submit(StringColumn.concatenate, ids + external_ids + directories)
    occurrences = executor.submit(lambda: strings.result().find_first_occurrences())
    groups, group_names = _merge_groups(chunks)
    table = TaskTable(
        line_numbers=join_buffers([chunk.line_numbers for chunk in chunks], np.int64),
        groups=groups,
        group_names=group_names,
        steps=assign_steps([chunk.steps for chunk in chunks], len(group_names)),
        publish=join_buffers([chunk.publish for chunk in chunks], np.uint8),
        is_command=join_buffers([chunk.is_command for chunk in chunks], np.bool_),
        has_network=join_buffers([chunk.has_network for chunk in chunks], np.bool_),
        cpus=join_buffers([chunk.cpus for chunk in chunks], np.uint16),
        memory_mb=join_buffers([chunk.memory_mb for chunk in chunks], np.uint32),
        max_failed_inputs=join_buffers([chunk.max_failed_inputs for chunk in chunks], np.int32),
        specs=RaggedArray(join_buffers([chunk.spec_sizes for chunk in chunks], np.int32), specs),
        file_declarations=_merge_declarations(chunks, lambda chunk: chunk.file_declarations),
        tool_declarations=_merge_declarations(chunks, lambda chunk: chunk.tool_declarations),
        input_rules=_merge_declarations(chunks, lambda chunk: chunk.input_rules),
        resource_declarations=_merge_declarations(chunks, lambda chunk: chunk.resource_declarations),
        variables={value: name for chunk in chunks for value, name in chunk.variables.items()},
        ids=strings.result(),
        directory_count=sum(map(count_strings, directories)),
        inputs=(inputs := _merge_inputs(chunks, first_indices := occurrences.result())),
        declared_inputs=inputs,
        kept_inputs=[],
        keep=join_buffers([chunk.keep for chunk in chunks], np.bool_) & is_open,
    )
    if is_open:
        _separate_kept_inputs(table)
    _validate_references(table, first_indices)
    validate_gates(table, {})
    directory_indices = first_indices[sum(map(count_strings, ids + external_ids)) :]
    if parent_rows := sorted(set(directory_indices[directory_indices < len(table)].tolist())):
        _validate_nested_tasks(table, parent_rows, ids + directories)
    if table.is_command.any() or table.keep.any():
        _mark_file_outputs(table)
    return table


def _collect_chunks(parsed_chunks: Iterable[ParsedChunk]) -> tuple[list[ParsedChunk], Array]:
    """Return the chunks and their specs. The specs, the largest column, are moved out while later chunks are parsed."""
    chunks = []
    specs = bytearray()
    task_count = edge_count = 0
    for chunk in parsed_chunks:
        line_numbers = np.frombuffer(chunk.line_numbers, np.int64)
        input_counts = np.frombuffer(chunk.input_counts, np.int32)
        if task_count + len(line_numbers) > limits.MAX_TASK_COUNT:
            line_number = int(line_numbers[limits.MAX_TASK_COUNT - task_count])
            raise LineError(line_number, f"the job exceeds the limit of {limits.MAX_TASK_COUNT:,} tasks")
        if edge_count + input_counts.sum() > limits.MAX_EDGE_COUNT:
            line_number = int(line_numbers[(edge_count + input_counts.cumsum() > limits.MAX_EDGE_COUNT).argmax()])
            raise LineError(line_number, f"the job exceeds the limit of {limits.MAX_EDGE_COUNT:,} inputs in total")
        task_count += len(line_numbers)
        edge_count += int(input_counts.sum())
        specs += chunk.specs
        chunk.specs = b""
        chunks.append(chunk)
    return chunks, np.frombuffer(specs, np.uint8)


def _merge_inputs(chunks: list[ParsedChunk], first_indices: Array) -> RaggedArray:
    """Translate each chunk's inputs to rows. An unknown input becomes an index past the last row."""
    parts = []
    row, external_index = 0, sum(count_strings(chunk.ids) for chunk in chunks)
    for chunk in chunks:
        row_end, external_end = row + count_strings(chunk.ids), external_index + count_strings(chunk.external_ids)
        rows = np.concatenate([first_indices[row:row_end], first_indices[external_index:external_end]])
        parts.append(rows.take(np.frombuffer(chunk.inputs, np.int32)))
        row, external_index = row_end, external_end
    return RaggedArray(join_buffers([chunk.input_counts for chunk in chunks], np.int32), np.concatenate(parts))


def _separate_kept_inputs(table: TaskTable) -> None:
    """Take each input that is no row for a task of an earlier submission."""
    declared = table.declared_inputs
    is_kept = declared.values >= len(table)
    string_indices, kept_indices = np.unique(declared.values[is_kept], return_inverse=True)
    ids = np.array(unpack_strings(table.ids.rows.take_rows(string_indices).values.tobytes()), object)
    order = ids.argsort()  # The order of first use would depend on the chunks, and so would the content digest.
    table.kept_inputs = ids[order].tolist()
    declared.values[is_kept] = len(table) + invert_permutation(order)[kept_indices]
    kept_counts = np.bincount(declared.row_indices[is_kept], minlength=len(table)).astype(np.int32)
    table.inputs = RaggedArray(declared.lengths - kept_counts, declared.values[~is_kept])


def _merge_groups(chunks: list[ParsedChunk]) -> tuple[NDArray[np.int32], RaggedArray]:
    names = StringColumn.concatenate([chunk.group_names for chunk in chunks])
    first_indices = names.find_first_occurrences()
    is_first = first_indices == np.arange(len(first_indices))
    groups = rank_representatives(first_indices)
    parts = []
    start = 0
    for chunk in chunks:
        end = start + count_strings(chunk.group_names)
        parts.append(np.append(groups[start:end], np.int32(-1)).take(np.frombuffer(chunk.groups, np.int32)))
        start = end
    return np.concatenate(parts), names.rows.take_rows(is_first.nonzero()[0])


def _merge_declarations(
    chunks: list[ParsedChunk], get_declarations: Callable[[ParsedChunk], list[tuple[T, list[int]]]]
) -> dict[T, list[int]]:
    declarations: dict[T, list[int]] = {}
    first_row = 0
    for chunk in chunks:
        for declaration, indices in get_declarations(chunk):
            declarations.setdefault(declaration, []).extend([first_row + index for index in indices])
        first_row += count_strings(chunk.ids)
    return declarations


def _mark_file_outputs(table: TaskTable) -> None:
    """Set SyntheticSpec.as_file, the last byte of the encoding, for each synthetic task that a command may read."""
    rows = np.append(table.inputs.values[table.is_command.repeat(table.inputs.lengths)], np.flatnonzero(table.keep))
    table.specs.values[table.specs.offsets[rows[~table.is_command[rows]] + 1] - 1] = msgpack.encode(True)[0]


def _validate_references(table: TaskTable, first_indices: Array) -> None:
    is_duplicate = first_indices[: len(table)] != np.arange(len(table), dtype=np.int32)
    if is_duplicate.any():
        row = int(is_duplicate.argmax())
        raise table.create_error(row, f"duplicate id, first used on line {table.line_numbers[first_indices[row]]}")
    is_unknown = table.inputs.values >= len(table)
    if is_unknown.any():
        edge = is_unknown.argmax()
        reason = f"unknown input {table.quote_id(table.inputs.values[edge])}"
        raise UnknownInputError(*table.create_error(table.inputs.row_indices[edge], reason).args)


def validate_gates(table: TaskTable, kept_outputs: Mapping[str, Outputs]) -> None:
    """Refuse a `run_if` whose file the command cannot output, because a typo would skip every sample."""
    for rules, rows in table.input_rules.items():
        if rules.gate is None:
            continue
        gates = table.declared_inputs.values[table.declared_inputs.offsets[rows] + rules.gate]
        for gate, row in dict(zip(gates.tolist(), rows, strict=True)).items():
            gate_id = table.ids.get_string(gate) if gate < len(table) else table.kept_inputs[gate - len(table)]
            outputs = table.get_outputs(gate) if gate < len(table) else kept_outputs.get(gate_id)
            path = quote_value(rules.gate_file)
            if outputs is not None and _is_pattern(outputs, rules.gate_file):
                raise table.create_error(
                    row,
                    f"run_if.exists: {path} must name one file, and cannot be a pattern; make task "
                    f'{quote_value(gate_id)} write a file of a fixed name, declared with "optional": true',
                )
            if outputs is not None and not _can_output_path(outputs, rules.gate_file):
                raise table.create_error(
                    row,
                    f"run_if.exists: {path} is not among the outputs of task {quote_value(gate_id)}; "
                    'declare it there as {"path": ..., "optional": true}',
                )


def _is_pattern(outputs: tuple[str | OutputRule, ...], path: str) -> bool:
    """A wildcard is literal text only in a path that outputs declare literally."""
    literal_paths = (rule.path for rule in list_output_rules(outputs) if not rule.is_pattern)
    return bool(_WILDCARD.search(path)) and not any(f"{each}/".startswith(f"{path}/") for each in literal_paths)


@lru_cache(maxsize=256)
def _can_output_path(outputs: tuple[str | OutputRule, ...], path: str) -> bool:
    return any(
        PathPattern(rule.path).may_overlap(path)
        if rule.is_pattern
        else f"{path}/".startswith(f"{rule.path}/") or rule.path.startswith(f"{path}/")
        for rule in list_output_rules(outputs)
    )


def _validate_nested_tasks(table: TaskTable, parent_rows: list[int], directories: list[PackedStrings]) -> None:
    """Refuse colliding files. Only parent_rows, whose ids are prefixes of other ids, can cause a collision.

    directories holds the ids of all rows, followed by their prefixes.
    """
    outputs = {path: row for row in parent_rows for path in _list_output_paths(table, row)}
    _validate_parent_patterns(table, parent_rows)
    ancestors = list({ancestor for path in outputs for ancestor in iterate_ancestors(path)})
    directory_count = sum(map(count_strings, directories))
    strings = StringColumn.concatenate([*directories, pack_strings([*outputs, *ancestors])])
    matches = strings.find_first_occurrences()[directory_count:].tolist()

    # An output is the directory of another task, or contains it.
    for (path, row), match in zip(outputs.items(), matches, strict=False):
        if match < directory_count:
            raise _create_collision_error(
                table, row, match if match < len(table) else _find_row_under(table, path), path
            )

    # An output lies in the directory of another task and overlaps one of that task's outputs.
    rows = sorted({match for match in matches[len(outputs) :] if match < len(table)})
    owners: dict[str, int] = {}
    for row in rows:
        for path in _list_output_paths(table, row):
            if owners.setdefault(path, row) != row:
                raise _create_collision_error(table, row, owners[path], path)
    for path, row in owners.items():
        for ancestor in iterate_ancestors(path):
            if ancestor in owners:
                raise _create_collision_error(table, row, owners[ancestor], ancestor)
    rows_by_id = {table.ids.get_string(row): row for row in rows}
    for path, row in outputs.items():
        for ancestor in iterate_ancestors(path):
            if (other_row := rows_by_id.get(ancestor, row)) != row:
                _validate_patterns(table, other_row, [(path, row)])


def _validate_parent_patterns(table: TaskTable, parent_rows: list[int]) -> None:
    """Refuse a pattern that can match the directory of another task, or anything in it."""
    if rows := [row for row in parent_rows if _list_patterns(table, row)]:
        tasks = sorted(zip(unpack_strings(table.ids.rows.values.tobytes()), range(len(table)), strict=False))
        for row in rows:
            # "0" is the character after "/".
            start, end = (bisect_left(tasks, (table.ids.get_string(row) + suffix, 0)) for suffix in "/0")
            _validate_patterns(table, row, tasks[start:end])


def _validate_patterns(table: TaskTable, row: int, other_paths: list[tuple[str, int]]) -> None:
    """other_paths lie below the id of row. Each comes with the row that it belongs to."""
    prefix = f"{table.ids.get_string(row)}/"
    for text in _list_patterns(table, row):
        pattern = PathPattern(text)
        for path, other_row in other_paths:
            if pattern.may_overlap(path.removeprefix(prefix)):
                raise _create_collision_error(table, row, other_row, prefix + text)


def _list_patterns(table: TaskTable, row: int) -> list[str]:
    spec = table.decode_spec(row)
    outputs = spec.outputs if isinstance(spec, CommandSpec) else []
    return [rule.path for rule in list_output_rules(outputs) if rule.is_pattern]


def _list_output_paths(table: TaskTable, row: int) -> list[str]:
    spec = table.decode_spec(row)
    outputs = spec.outputs if isinstance(spec, CommandSpec) else [SYNTHETIC_FILE_NAME]
    return [f"{spec.id}/{rule.path}" for rule in list_output_rules(outputs) if not rule.is_pattern]


def _find_row_under(table: TaskTable, directory: str) -> int:
    offset = (b"\0" + table.ids.rows.values.tobytes()).index(f"\0{directory}/".encode())
    return int(table.ids.rows.offsets.searchsorted(offset))


def _create_collision_error(table: TaskTable, row: int, other_row: int, path: str) -> LineError:
    first, second = sorted((row, other_row))
    other_task = f"task {table.quote_id(first)} (line {table.line_numbers[first]})"
    return table.create_error(second, f"its files collide with those of {other_task} at {quote_value(path)}")
