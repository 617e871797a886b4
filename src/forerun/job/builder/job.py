"""Builds a job in Python. The builder writes job-file lines, so both forms share one validator and compiler."""

import gzip
import os
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Any, TypeAlias

from msgspec import UNSET, UnsetType, ValidationError, convert, json

from forerun.atomic import open_atomically
from forerun.compression import has_gzip_name
from forerun.errors import InvalidInputError
from forerun.job.builder.script import RenderingState, Script, render_plain_command
from forerun.job.builder.template import Template, parse_template
from forerun.job.builder.values import File, Task, TaskPath, Value, create_source, format_image, list_items
from forerun.job.compile.appends import JobTail
from forerun.job.compile.compiler import CompiledJob, Listeners, compile_blocks
from forerun.job.format.paths import INPUTS_DIRECTORY, normalize_output
from forerun.job.format.reader import split_blocks
from forerun.job.format.schema import (
    Condition,
    Header,
    HeaderLine,
    Injection,
    Order,
    OutputEntry,
    Synthetic,
    TaskLine,
    quote_value,
)
from forerun.outputs import SYNTHETIC_FILE_NAME
from forerun.paths import parse_local_path

_encode_line = json.Encoder().encode


OutputArgument: TypeAlias = str | Mapping[str, str | bool]
ConditionArgument: TypeAlias = TaskPath | Mapping[str, Task | str]
# The entries of a task's outputs, and the literal paths and the patterns among them.
_Outputs: TypeAlias = tuple[tuple[str | OutputEntry, ...], tuple[str, ...], tuple[str, ...]]


class _JobState:
    """What a Job and its groups share."""

    def __init__(self, header: Header) -> None:
        self.lines = bytearray(_encode_line(HeaderLine(header)) + b"\n")
        self.rendering = RenderingState()


class TaskGroup:
    """Adds tasks to a job. Job.create_group returns one that prefixes their ids and sets their group."""

    def __init__(self, state: _JobState, group: str | None) -> None:
        self._state = state
        self._group = group
        self._prefix = "" if group is None else group + "/"  # An f-string would give the name of an Enum's member.

    def add_command(
        self,
        id: str,
        command: str,
        /,
        *,
        outputs: OutputArgument | Sequence[OutputArgument] = (),
        inputs: Iterable[Task | str] = (),
        files: Mapping[str, File | str | os.PathLike[str]] | None = None,
        group: str | None = None,
        publish: bool | None = None,
        cpus: int = 1,
        memory_mb: int | None = None,
        timeout_s: float | None = None,
        audit_delay_ms: float = 0,
        corrupt_attempts: int = 0,
        max_failed_inputs: int = 0,
        image: str | os.PathLike[str] | None = None,
        mounts: Sequence[str | os.PathLike[str]] | None = None,
        environment: Mapping[str, str] | None = None,
        step: str | None = None,
        entrypoint: bool | None = None,
        network: "bool | Value | UnsetType" = UNSET,
        resources: "Mapping[str, int] | Value | UnsetType" = UNSET,
        after: "Value | UnsetType" = UNSET,
        run_if: ConditionArgument | None = None,
        optional_inputs: bool = False,
        normalize: "Value | UnsetType" = UNSET,
        keep: "bool | Value | UnsetType" = UNSET,
        **values: Value,
    ) -> Task:
        """Add a task that runs a bash script.

        Each {name} in command is replaced by the quoted value of the keyword name, and {cpus} by cpus. A task among
        values becomes an input, and a File or a path object becomes an external file. inputs and files add those that
        the command does not name. {name:raw} inserts a value without quotes, and {name:file} inserts the path of a
        file that lists it, one item per line. An output is a name, {"pattern": "*.vcf"}, or
        {"path": "cnv.txt", "optional": True}. image, entrypoint, mounts and environment are like those of Job, for this
        task, and step, network, keep and after are the job file's fields, unless command has such a placeholder.
        Likewise resources, and normalize, which is the name of a filter or a list of them.
        run_if is an output of another task, such as qc["passed"], without which this one is skipped.
        """
        task_id = self._prefix + id
        input_ids = dict.fromkeys(_list_ids(task_id, inputs)) if inputs else {}
        sources = {name: create_source(file) for name, file in files.items()} if files else {}
        tools: dict[str, Any] | None = None
        try:
            template = parse_template(command)
            if image is not None or mounts is not None or environment is not None or entrypoint is not None:
                tools = _separate_tools(
                    values, template, image=image, mounts=mounts, environment=environment, entrypoint=entrypoint
                )
            if step is not None and "step" in template.names:
                values["step"], step = step, None
            if network is not UNSET and "network" in template.names:
                values["network"], network = network, UNSET
            if after is not UNSET and "after" in template.names:
                values["after"], after = after, UNSET
            if normalize is not UNSET and "normalize" in template.names:
                values["normalize"], normalize = normalize, UNSET
            filter_names = None if normalize is UNSET else _list_filter_names(normalize)
            if not isinstance(network, (bool, UnsetType)):
                raise ValueError(f"network: expected True or False; found {quote_value(network)}")
            if resources is not UNSET and "resources" in template.names:
                values["resources"], resources = resources, UNSET
            if not (resources is UNSET or resources is None or isinstance(resources, Mapping)):
                raise ValueError(f"resources: expected a mapping of names to counts; found {quote_value(resources)}")
            if keep is not UNSET and "keep" in template.names:
                values["keep"], keep = keep, UNSET
            if not isinstance(keep, (bool, UnsetType)):
                raise ValueError(f"keep: expected True or False; found {quote_value(keep)}")
            if "cpus" in template.names:
                values["cpus"] = cpus
            may_omit_inputs = bool(max_failed_inputs or optional_inputs)
            script = None if may_omit_inputs else render_plain_command(template, values, input_ids)
            if script is None:
                variables = (tools or {}).get("environment") or {}
                renderer = Script(self._state.rendering, input_ids, sources)
                script = renderer.render_command(template, values, may_omit_inputs, variables)
            output_entries, paths, patterns = _convert_outputs(outputs)
        except ValueError as error:
            raise InvalidInputError(f"task {task_id!r}: {error}") from None
        line = TaskLine(
            task_id,
            tuple(input_ids),
            self._group if group is None else group,
            publish,
            None,  # synthetic. Keywords would be slower.
            script,
            output_entries,
            {**sources} if sources else None,
            cpus,
            memory_mb,
            timeout_s,
            audit_delay_ms,
            corrupt_attempts,
            max_failed_inputs,
        )
        line.normalize = filter_names
        line.step, line.network, line.keep = step, network is True, keep is True
        if after or run_if is not None or optional_inputs:
            _set_input_rules(line, after or (), run_if, optional_inputs)
        if isinstance(resources, Mapping):
            line.resources = dict(resources)
        if tools:
            _set_tools(line, **tools)
        self._add_line(line)
        return Task(task_id, paths, patterns)

    def add_synthetic(
        self,
        id: str,
        inputs: Iterable[Task | str] = (),
        *,
        sleep_ms: float = 0,
        cpu_ms: float = 0,
        output_bytes: int = 32,
        group: str | None = None,
        publish: bool | None = None,
        cpus: int = 1,
        memory_mb: int | None = None,
        audit_delay_ms: float = 0,
        corrupt_attempts: int = 0,
        max_failed_inputs: int = 0,
        step: str | None = None,
        after: Iterable[Task | str] = (),
        run_if: ConditionArgument | None = None,
        optional_inputs: bool = False,
        resources: Mapping[str, int] | None = None,
        keep: bool = False,
    ) -> Task:
        """Add a task whose output is a hash of its id and its inputs."""
        line = TaskLine(
            self._prefix + id,
            _list_ids(self._prefix + id, inputs),
            self._group if group is None else group,
            publish,
            Synthetic(sleep_ms, cpu_ms, output_bytes),
            cpus=cpus,
            memory_mb=memory_mb,
            audit_delay_ms=audit_delay_ms,
            corrupt_attempts=corrupt_attempts,
            max_failed_inputs=max_failed_inputs,
            step=step,
            resources=dict(resources) if resources else None,
            keep=keep,
        )
        if after or run_if is not None or optional_inputs:
            _set_input_rules(line, after, run_if, optional_inputs)
        self._add_line(line)
        return Task(line.id, (SYNTHETIC_FILE_NAME,))

    def _add_line(self, line: TaskLine) -> None:
        state = self._state
        if line.id in state.rendering.groups:
            raise InvalidInputError(f"task {line.id!r}: duplicate id")
        try:
            state.lines += _encode_line(line) + b"\n"
        except (TypeError, UnicodeEncodeError) as error:
            raise InvalidInputError(f"task {line.id!r}: {error}") from None
        state.rendering.groups[line.id] = line.group


class Job(TaskGroup):
    """A job under construction. The keywords are the header fields of a job file."""

    def __init__(
        self,
        name: str = "job",
        *,
        mounts: Sequence[str | os.PathLike[str]] = (),
        environment: Mapping[str, str] | None = None,
        confined: bool = True,
        audit_failure_rate: float = 0,
        seed: int = 0,
        image: str | os.PathLike[str] | None = None,
        entrypoint: bool | None = None,
        order: Order | None = None,
        normalize: str | Sequence[str] | None = None,
        limits: Mapping[str, int] | None = None,
        open_groups: Sequence[str] = (),
        complete_groups: Sequence[str] = (),
    ) -> None:
        header = Header(
            name=name,
            inject=Injection(audit_failure_rate, seed),
            mounts=_convert_mounts(mounts),
            environment=dict(environment or {}),
            confined=confined,
            image=UNSET if image is None else format_image(image),
            entrypoint=entrypoint,
            order=UNSET if order is None else order,
            normalize=_list_filter_names(normalize) or UNSET,
            limits=dict(limits) if limits else UNSET,
            open_groups=_list_names(open_groups),
            complete_groups=_list_names(complete_groups),
        )
        super().__init__(_JobState(header), None)

    @property
    def task_count(self) -> int:
        return len(self._state.rendering.groups)

    def create_group(self, name: str) -> TaskGroup:
        """Return a view of this job whose tasks get the id prefix "<name>/" and the group name."""
        return TaskGroup(self._state, name)

    def write(self, path: str | os.PathLike[str]) -> None:
        """Write the job file, gzip-compressed if path ends in .gz. External files have absolute paths in it."""
        path, lines = parse_local_path("path", path), self._state.lines
        with open_atomically(path) as file:
            file.write(gzip.compress(lines, 1, mtime=0) if has_gzip_name(path) else lines)

    def compile(
        self,
        scheduler_count: int = 1,
        listeners: Listeners | None = None,
        order: Order | None = None,
        tail: JobTail | None = None,
    ) -> CompiledJob:
        """Validate and compile the job. The line numbers in an InvalidInputError are those that write produces."""
        return compile_blocks(split_blocks(self._state.lines), Path(), scheduler_count, listeners, order, tail)


def _separate_tools(values: dict[str, Value], template: Template, **keywords: Any) -> dict[str, Any]:
    """Move the keywords that name a placeholder to values, and return the others."""
    values |= {name: keywords.pop(name) for name in sorted(keywords.keys() & template.names)}
    return keywords


def _set_input_rules(line: TaskLine, after: Any, run_if: ConditionArgument | None, optional_inputs: bool) -> None:
    line.after, line.optional_inputs = _list_ids(line.id, after), optional_inputs
    match run_if:
        case TaskPath(task_id, path) if (name := path.removeprefix(f"{INPUTS_DIRECTORY}/{task_id}/")) != path:
            line.run_if = Condition(task_id, name)
        case {"input": Task() | str() as gate, "exists": str(name), **others} if not others:
            line.run_if = Condition(gate.id if isinstance(gate, Task) else gate, name)
        case _ if run_if is not None:
            expected = 'an output such as task["passed"], or {"input": ID, "exists": FILE}'
            raise InvalidInputError(f"task {line.id!r}: run_if: expected {expected}; found {quote_value(run_if)}")


def _set_tools(
    line: TaskLine,
    image: str | os.PathLike[str] | None = None,
    mounts: Sequence[str | os.PathLike[str]] | None = None,
    environment: Mapping[str, str] | None = None,
    entrypoint: bool | None = None,
) -> None:
    line.entrypoint = entrypoint
    line.image = None if image is None else format_image(image)
    line.mounts = _convert_mounts(mounts) if mounts else None
    line.environment = dict(environment) if environment else None


def _list_filter_names(names: Any) -> Any:
    """The compiler checks the result."""
    return [names] if isinstance(names, str) else names


def _convert_mounts(mounts: Sequence[str | os.PathLike[str]]) -> list[str]:
    paths = [mounts] if isinstance(mounts, (str, os.PathLike)) else mounts
    return [os.path.abspath(parse_local_path("mounts", path)) for path in paths]


def _list_names(names: Iterable[str]) -> list[str]:
    """A set has another order in each process, and an append is recognized by its content."""
    return [names] if isinstance(names, str) else sorted(names)


def _convert_outputs(outputs: OutputArgument | Sequence[OutputArgument]) -> _Outputs:
    if isinstance(outputs, str):
        return _describe_outputs(outputs)
    if type(outputs) is not list and isinstance(outputs, Mapping):
        outputs = [outputs]
    if isinstance(outputs, (set, frozenset)) and len(outputs) > 1:
        raise ValueError("outputs: the order of a set differs between processes, and so would the commands; use a list")
    entries = list_items("outputs", outputs)
    return _describe_outputs(*[each if isinstance(each, str) else _convert_entry(each) for each in entries])


@lru_cache(maxsize=1024)
def _describe_outputs(*outputs: str | OutputEntry) -> _Outputs:
    entries = tuple([normalize_output(each) if isinstance(each, str) else each for each in outputs])
    paths, patterns = [], []
    for entry in entries:
        if isinstance(entry, str):
            paths.append(entry)
        elif entry.pattern is not None:
            patterns.append(entry.pattern)
        elif entry.path is not None:
            paths.append(normalize_output(entry.path))
    return entries, tuple(paths), tuple(patterns)


def _convert_entry(fields: Mapping[str, str | bool]) -> OutputEntry:
    try:
        return convert(fields, OutputEntry)
    except ValidationError as error:
        raise ValueError(f"outputs: {quote_value(fields)} is neither a name nor a valid entry: {error}") from None


def _list_ids(task_id: str, tasks: Iterable[Task | str]) -> tuple[str, ...]:
    if isinstance(tasks, (str, Task)):
        tasks = [tasks]
    try:
        ids = [task.id if isinstance(task, Task) else task for task in list_items("inputs", tasks)]
    except ValueError as error:
        raise InvalidInputError(f"task {task_id!r}: {error}") from None
    # The order of inputs is part of a result, and that of a set differs between processes.
    return tuple(sorted(ids) if isinstance(tasks, (set, frozenset)) else ids)
