"""Parses a chunk of task lines into columns, with every check that needs only one line.

This module does not import numpy, so that a parser process starts quickly.
"""

import re
from array import array
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from functools import lru_cache
from itertools import chain, compress, count
from zlib import crc32

from msgspec import Struct, json, msgpack

from forerun.job.compile.step_names import Wildcards, derive_step_names
from forerun.job.format import limits
from forerun.job.format.input_rules import InputRules
from forerun.job.format.paths import (
    INPUTS_DIRECTORY,
    STAGING_DIRECTORY_NAME,
    find_overlap,
    find_path_violation,
    normalize_output,
)
from forerun.job.format.schema import (
    DECODE_ERRORS,
    FileSource,
    LineError,
    OutputEntry,
    TaskLine,
    decode_line,
    quote_value,
    validate_mounts_and_environment,
)
from forerun.job.format.spec import CommandSpec, OutputRule, SyntheticSpec, encode_command, list_output_rules
from forerun.json_keys import check_repeated_keys
from forerun.normalize.names import resolve_filters
from forerun.resources import Resources, parse_resources
from forerun.s3.locations import is_url

PUBLISH_UNSET = 2
DECLARED_STEP_PREFIX = "/"  # No id, and so no derived name, starts with it.
LINES_PER_BATCH = 256  # The objects of a batch stay in the L2 cache while each column makes its pass over them.

FileItems = tuple[tuple[str, FileSource], ...]  # The items of a task's "files" field.
FileDeclaration = tuple[FileItems, bytes]  # With an encoding of the fields that follow files in its spec.
ToolDeclaration = tuple[tuple[str | None, bool | None], tuple[str, ...]]  # A task's (image, entrypoint) and mounts.

# What bash would expand: braces, extglob and character classes. An optional pattern would silently match nothing.
_UNSUPPORTED_PATTERN_SYNTAX = re.compile(r"\{(?!])|[?*+@!]\(|\[:[a-z]+:]|/\Z")

_decode_task = json.Decoder(TaskLine).decode
_encode_spec = msgpack.Encoder().encode


class Chunk(Struct):
    """Consecutive whole lines of a job file."""

    first_line_number: int
    data: bytes


class PackedStrings(Struct):
    data: bytes  # UTF-8; a NUL byte follows each string.
    sizes: bytes  # int32, the NUL byte included.
    hashes: bytes  # uint32.


class StepColumn(Struct):
    """A task's key is DECLARED_STEP_PREFIX and its `step` field, or else its result of derive_step_names."""

    keys: bytes  # Distinct, in UTF-8; a NUL byte follows each.
    indices: bytes  # int32 index into keys, by task.
    wildcards: Wildcards  # Those that are applied to keys.


class StepColumnBuilder:
    def __init__(self) -> None:
        self._key_indices: defaultdict[str, int] = defaultdict(count().__next__)
        self._indices = array("i")

    def add_keys(self, keys: list[str]) -> None:
        self._indices.fromlist(list(map(self._key_indices.__getitem__, keys)))

    def pack_column(self) -> StepColumn:
        keys, indices, wildcards = list(self._key_indices), self._indices, Wildcards()
        names = [key for key in keys if not key.startswith(DECLARED_STEP_PREFIX)]
        if (shortened_names := wildcards.shorten_names(names)) != names:
            shortened = StepColumnBuilder()
            replacements = dict(zip(names, shortened_names, strict=True))
            shortened.add_keys([replacements.get(key, key) for key in keys])
            keys, indices = list(shortened._key_indices), array("i", map(shortened._indices.__getitem__, indices))
        return StepColumn("\0".join([*keys, ""]).encode(), indices.tobytes(), wildcards)


class ParsedChunk(Struct):
    """The tasks of a chunk. Each bytes field is an array in native byte order, by default with one item per task."""

    line_numbers: bytes  # int64.
    ids: PackedStrings
    external_ids: PackedStrings  # The distinct inputs that were not resolved within the chunk.
    directories: PackedStrings  # The distinct proper prefixes of ids.
    group_names: PackedStrings
    groups: bytes  # int32 index into group_names, or -1.
    steps: StepColumn
    input_counts: bytes  # int32.
    inputs: bytes  # int32 per edge: an index into ids followed by external_ids.
    publish: bytes  # uint8: 0, 1 or PUBLISH_UNSET.
    is_command: bytes  # bool.
    has_network: bytes  # bool.
    keep: bytes  # bool.
    cpus: bytes  # uint16.
    memory_mb: bytes  # uint32.
    max_failed_inputs: bytes  # int32.
    spec_sizes: bytes  # int32.
    specs: bytes  # Concatenated MessagePack encodings of TaskSpec, without external files.
    file_declarations: list[tuple[FileDeclaration, list[int]]]  # Each with the indices of the tasks that have it.
    tool_declarations: list[tuple[ToolDeclaration, list[int]]]  # Likewise.
    input_rules: list[tuple[InputRules, list[int]]]  # Likewise.
    resource_declarations: list[tuple[Resources, list[int]]]  # Likewise.
    variables: dict[str, str]  # Each distinct value in the tasks' `environment`, with one of its names.


def parse_chunk(chunk: Chunk) -> ParsedChunk:
    """Parse and validate the lines of chunk, or raise LineError."""
    lines = chunk.data.split(b"\n")
    contents = list(map(bytes.strip, lines))
    line_numbers, lines = list(compress(count(chunk.first_line_number), contents)), list(compress(lines, contents))
    columns = _Columns(line_numbers)
    for start in range(0, len(lines), LINES_PER_BATCH):
        batch = slice(start, start + LINES_PER_BATCH)
        columns.add_tasks(_decode_tasks(lines[batch], line_numbers[batch]), line_numbers[batch])
    return columns.pack_chunk()


class _Columns:
    """Accumulates the fields of a ParsedChunk."""

    def __init__(self, line_numbers: list[int]) -> None:
        self._line_numbers = line_numbers
        self._ids: list[str] = []
        self._external_ids: list[str] = []
        self._id_indices: dict[str, int] = {}
        self._group_indices: dict[str | None, int] = {None: -1}
        self._groups = array("i")
        self._steps = StepColumnBuilder()
        self._input_counts = array("i")
        self._inputs = array("i")
        self._publish = bytearray()
        self._is_command = bytearray()
        self._has_network = bytearray()
        self._keep = bytearray()
        self._cpus = array("H")
        self._memory_mb = array("I")
        self._max_failed_inputs = array("i")
        self._spec_sizes = array("i")
        self._specs: list[bytes] = []  # One item per batch.
        self._file_declarations: dict[bytes, tuple[FileDeclaration, list[int]]] = {}  # By their encoding.
        self._tool_declarations: dict[ToolDeclaration, list[int]] = {}
        self._input_rules: dict[InputRules, list[int]] = {}
        self._resource_declarations: dict[Resources, list[int]] = {}
        self._variables: dict[str, str] = {}

    def add_tasks(self, tasks: list[TaskLine], line_numbers: list[int]) -> None:
        ids = [task.id for task in tasks]
        _validate_ids(ids, line_numbers)
        self._add_input_rules(tasks, line_numbers)
        specs = _encode_specs(tasks, line_numbers)
        self._specs.append(b"".join(specs))
        self._spec_sizes.fromlist(list(map(len, specs)))
        self._publish.extend([PUBLISH_UNSET if task.publish is None else task.publish for task in tasks])
        self._is_command.extend([task.synthetic is None for task in tasks])
        self._has_network.extend([task.network for task in tasks])
        self._keep.extend([task.keep for task in tasks])
        self._cpus.fromlist([task.cpus for task in tasks])
        self._memory_mb.fromlist([task.memory_mb or 0 for task in tasks])
        self._max_failed_inputs.fromlist([task.max_failed_inputs for task in tasks])
        self._add_declarations(tasks, first_index=len(self._ids))
        self._id_indices.update(zip(ids, count(len(self._ids))))
        self._ids += ids
        groups = [task.group for task in tasks]
        self._add_groups(groups, line_numbers)
        self._add_steps([task.step for task in tasks], derive_step_names(ids, groups), line_numbers)
        self._add_inputs([task.inputs for task in tasks], line_numbers)

    def pack_chunk(self) -> ParsedChunk:
        return ParsedChunk(
            line_numbers=array("q", self._line_numbers).tobytes(),
            ids=pack_strings(self._ids),
            external_ids=pack_strings(self._external_ids),
            directories=pack_strings(_list_directories(self._ids)),
            group_names=pack_strings([group for group in self._group_indices if group is not None]),
            groups=self._groups.tobytes(),
            steps=self._steps.pack_column(),
            input_counts=self._input_counts.tobytes(),
            inputs=self._inputs.tobytes(),
            publish=bytes(self._publish),
            is_command=bytes(self._is_command),
            has_network=bytes(self._has_network),
            keep=bytes(self._keep),
            cpus=self._cpus.tobytes(),
            memory_mb=self._memory_mb.tobytes(),
            max_failed_inputs=self._max_failed_inputs.tobytes(),
            spec_sizes=self._spec_sizes.tobytes(),
            specs=b"".join(self._specs),
            file_declarations=list(self._file_declarations.values()),
            tool_declarations=list(self._tool_declarations.items()),
            input_rules=list(self._input_rules.items()),
            resource_declarations=list(self._resource_declarations.items()),
            variables=self._variables,
        )

    def _add_input_rules(self, tasks: list[TaskLine], line_numbers: list[int]) -> None:
        """Also append to each task's inputs those that it does not read, which are edges like the others."""
        for index, task in enumerate(tasks):
            if not (task.after or task.run_if or task.optional_inputs):
                continue
            gate_ids, path = ([task.run_if.input], task.run_if.exists) if task.run_if else ([], "")
            read_count, read_ids = len(task.inputs), set(task.inputs)
            task.inputs += tuple(each for each in dict.fromkeys([*task.after, *gate_ids]) if each not in read_ids)
            prefix = f"task {quote_value(task.id)}:"
            if gate_ids and (violation := find_path_violation(path)):
                raise LineError(line_numbers[index], f"{prefix} run_if.exists: {quote_value(path)} {violation}")
            if len(task.inputs) > limits.MAX_INPUT_COUNT:
                reason = f"inputs and after have {len(task.inputs):,} items; the limit is {limits.MAX_INPUT_COUNT:,}"
                raise LineError(line_numbers[index], f"{prefix} {reason}")
            gate = task.inputs.index(gate_ids[0]) if gate_ids else None
            rules = InputRules(tuple(range(read_count, len(task.inputs))), gate, path, task.optional_inputs)
            self._input_rules.setdefault(rules, []).append(len(self._ids) + index)

    def _add_declarations(self, tasks: list[TaskLine], first_index: int) -> None:
        for index, task in enumerate(tasks, first_index):
            if task.resources and (resources := parse_resources("resources", task.resources)):
                self._resource_declarations.setdefault(resources, []).append(index)
            if task.command is None:
                continue
            if task.image is not None or task.entrypoint is not None or task.mounts:
                self._tool_declarations.setdefault(
                    ((task.image, task.entrypoint), tuple(task.mounts or ())), []
                ).append(index)
            if task.environment:
                self._variables.update(zip(task.environment.values(), task.environment, strict=True))
            if task.files:
                later_fields = _encode_spec(
                    (
                        task.timeout_s,
                        task.image,
                        task.mounts,
                        task.environment,
                        task.entrypoint,
                        task.resources,
                        task.network,
                    )
                )
                later_fields += _encode_spec((task.normalize, task.links))
                if (key := later_fields + _encode_spec(task.files)) not in self._file_declarations:
                    items = tuple((name, _normalize_source(source)) for name, source in task.files.items())
                    self._file_declarations[key] = (items, later_fields), []
                self._file_declarations[key][1].append(index)

    def _add_groups(self, groups: list[str | None], line_numbers: list[int]) -> None:
        indices = self._group_indices
        for group in dict.fromkeys(groups):
            if group and "\0" in group:
                line_number = line_numbers[groups.index(group)]
                raise LineError(line_number, f"group {quote_value(group)} contains a NUL character")
            indices.setdefault(group, len(indices) - 1)
        self._groups.fromlist([indices[group] for group in groups])

    def _add_steps(self, declared_steps: list[str | None], keys: list[str], line_numbers: list[int]) -> None:
        for index, step in enumerate(declared_steps if any(declared_steps) else ()):
            if step and "\0" in step:
                raise LineError(line_numbers[index], f"step {quote_value(step)} contains a NUL character")
            if step:
                keys[index] = DECLARED_STEP_PREFIX + step
        self._steps.add_keys(keys)

    def _add_inputs(self, input_lists: list[tuple[str, ...]], line_numbers: list[int]) -> None:
        indices = self._id_indices
        input_ids = list(chain.from_iterable(input_lists))
        external_ids = dict.fromkeys([input_id for input_id in input_ids if input_id not in indices])
        if "\0" in "".join(external_ids):
            input_id = next(input_id for input_id in external_ids if "\0" in input_id)
            index = next(index for index, inputs in enumerate(input_lists) if input_id in inputs)
            raise LineError(line_numbers[index], f"input {quote_value(input_id)} contains a NUL character")
        indices.update(zip(external_ids, count(len(self._line_numbers) + len(self._external_ids))))
        self._external_ids += external_ids
        self._input_counts.fromlist(list(map(len, input_lists)))
        self._inputs.fromlist([indices[input_id] for input_id in input_ids])


def pack_strings(strings: Collection[str]) -> PackedStrings:
    """Pack strings that contain no NUL character."""
    data = "\0".join([*strings, ""]).encode()
    encoded = data.split(b"\0")[:-1]
    sizes = array("i", [len(string) + 1 for string in encoded])
    return PackedStrings(data, sizes.tobytes(), array("I", list(map(crc32, encoded))).tobytes())


def _decode_tasks(lines: list[bytes], line_numbers: Sequence[int]) -> list[TaskLine]:
    try:
        tasks = list(map(_decode_task, lines))
        check_repeated_keys(b"[%s]" % b",".join(lines))
        return tasks
    except (ValueError, *DECODE_ERRORS):
        return [decode_line(*numbered, TaskLine) for numbered in zip(lines, line_numbers, strict=True)]


def _validate_ids(ids: list[str], line_numbers: Sequence[int]) -> None:
    # A few substring searches over all ids accept the usual chunk. A character takes at most 4 bytes.
    joined = "/".join(["", *ids, ""])
    may_be_invalid = any(pattern in joined for pattern in ("//", "/.", "\0"))
    if may_be_invalid or max(map(len, ids), default=0) * (1 if joined.isascii() else 4) > limits.MAX_SEGMENT_BYTES:
        for task_id, line_number in zip(ids, line_numbers, strict=True):
            if violation := find_path_violation(task_id):
                raise LineError(line_number, f"id {quote_value(task_id)} {violation}")
            if task_id.partition("/")[0] == STAGING_DIRECTORY_NAME:
                raise LineError(
                    line_number, f"id {quote_value(task_id)} uses the reserved directory {STAGING_DIRECTORY_NAME!r}"
                )


def _list_directories(ids: Collection[str]) -> list[str]:
    directories: set[str] = set()
    while ids := {path.rpartition("/")[0] for path in ids} - directories - {""}:
        directories.update(ids)
    return sorted(directories)


def _encode_specs(tasks: list[TaskLine], line_numbers: Sequence[int]) -> list[bytes]:
    specs: list[bytes] = []
    try:
        for task in tasks:
            inputs, work = task.inputs, task.synthetic
            if len(inputs) > 1 and len(set(inputs)) < len(inputs):
                raise ValueError(f"input {quote_value(Counter(inputs).most_common(1)[0][0])} is repeated")
            if task.resources:
                parse_resources("resources", task.resources)
            if work is None:
                specs.append(encode_command(_create_command_spec(task)))
            elif (
                task.command is None
                and task.outputs is None
                and task.files is None
                and task.timeout_s is None
                and task.image is None
                and task.entrypoint is None
                and task.mounts is None
                and task.environment is None
                and task.normalize is None
                and task.links is None
                and not task.network
            ):
                # "or 0" gives an explicit 0.0 the encoding of the default.
                spec = SyntheticSpec(
                    task.id,
                    task.audit_delay_ms or 0,
                    task.corrupt_attempts,
                    work.sleep_ms or 0,
                    work.cpu_ms or 0,
                    work.output_bytes,
                )
                specs.append(_encode_spec(spec))
            else:
                names = ("command", "outputs", "files", "timeout_s", "image", "entrypoint", "mounts", "environment")
                other_names = ("normalize", "links")
                name = next((name for name in (*names, *other_names) if getattr(task, name) is not None), "network")
                raise ValueError(f"a synthetic task cannot have `{name}`; found {quote_value(getattr(task, name))}")
    except ValueError as error:
        raise LineError(line_numbers[len(specs)], f"task {quote_value(task.id)}: {error}") from None
    return specs


def _create_command_spec(task: TaskLine) -> CommandSpec:
    command = task.command
    if command is None:
        raise ValueError("one of `synthetic` and `command` is required")
    if not command.strip() or "\0" in command:
        raise ValueError(f"command {quote_value(command)} is empty or contains a NUL character")
    if (size := len(command.encode())) > limits.MAX_COMMAND_BYTES:
        raise ValueError(f"command has {size:,} bytes; the limit is {limits.MAX_COMMAND_BYTES:,}")
    outputs = _parse_outputs(tuple(task.outputs or ()), tuple(task.files or ()))
    audit_delay_ms = task.audit_delay_ms or (0.0 if task.files else 0)  # The content digest covers the zero's type.
    spec = CommandSpec(task.id, audit_delay_ms, task.corrupt_attempts, command, outputs, [], task.timeout_s)
    spec.network = task.network
    if task.links:
        _validate_links(task.links, task.files or ())
        spec.links = dict(sorted(task.links.items()))
    if task.normalize is not None:
        spec.has_own_filters, spec.own_filters = True, resolve_filters(task.normalize)
    if task.resources:
        spec.resources = parse_resources("resources", task.resources)
    if task.mounts or task.environment:
        spec.mounts, spec.environment = sorted(set(task.mounts or ())), dict(sorted((task.environment or {}).items()))
        validate_mounts_and_environment(spec.mounts, spec.environment)
    return spec


def _parse_output(entry: str | OutputEntry) -> str | OutputRule:
    if isinstance(entry, str):
        return normalize_output(entry)
    if entry.path is not None and entry.pattern is None:
        path = normalize_output(entry.path)
        return OutputRule(path, is_optional=True) if entry.optional else path
    if entry.path is not None or entry.pattern is None:
        found = f"path {quote_value(entry.path)} and pattern {quote_value(entry.pattern)}"
        raise ValueError(f"outputs: an entry needs exactly one of `path` and `pattern`; found {found}")
    if match := _UNSUPPORTED_PATTERN_SYNTAX.search(entry.pattern):
        raise ValueError(
            f"outputs: pattern {quote_value(entry.pattern)} uses {quote_value(match[0])}; "
            "a pattern may use only *, **, ? and [...], and does not end in /"
        )
    return OutputRule(entry.pattern, True, entry.optional)


@lru_cache(maxsize=256)
def _parse_outputs(entries: tuple[str | OutputEntry, ...], file_names: tuple[str, ...]) -> list[str | OutputRule]:
    """Also validates file_names, which share the working directory. The caller must not modify the result."""
    outputs = list(map(_parse_output, entries))
    rules = list_output_rules(outputs)
    for field, paths in (("outputs", [rule.path for rule in rules]), ("files", file_names)):
        for path in paths:
            if violation := find_path_violation(path):
                raise ValueError(f"{field}: {quote_value(path)} {violation}")
            if path.partition("/")[0] == INPUTS_DIRECTORY:
                raise ValueError(f"{field}: {quote_value(path)} uses the reserved directory {INPUTS_DIRECTORY!r}")
    if overlap := find_overlap([*(rule.path for rule in rules if not rule.is_pattern), *file_names]):
        raise ValueError(f"{quote_value(overlap[0])} and {quote_value(overlap[1])} overlap in `outputs` and `files`")
    return outputs


def _validate_links(links: dict[str, str], file_names: Collection[str]) -> None:
    for name, target in links.items():
        if violation := find_path_violation(name):
            raise ValueError(f"links: {quote_value(name)} {violation}")
        if "\0" in target or not 0 < len(target.encode()) <= limits.MAX_LINK_TARGET_BYTES:
            raise ValueError(
                f"links: the target {quote_value(target)} must have 1 to {limits.MAX_LINK_TARGET_BYTES:,} bytes, "
                "and no NUL character"
            )
    if overlap := find_overlap([*links, *file_names]):
        raise ValueError(f"{quote_value(overlap[0])} and {quote_value(overlap[1])} overlap in `links` and `files`")


def _normalize_source(source: str | FileSource) -> FileSource:
    """An object is always read in place."""
    source = FileSource(source) if isinstance(source, str) else source
    return FileSource(source.path, True) if is_url(source.path) else source
