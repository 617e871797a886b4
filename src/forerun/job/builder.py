"""Builds a job in Python. The builder writes job-file lines, so both forms share one validator and compiler."""

import gzip
import os
import shlex
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from inspect import GEN_CLOSED, getgeneratorstate
from pathlib import Path
from types import GeneratorType
from typing import Any, TypeAlias

from msgspec import UNSET, Struct, ValidationError, convert, json

from forerun.atomic import open_atomically
from forerun.errors import InvalidInputError
from forerun.job.compiler import CompiledJob, compile_blocks
from forerun.job.file_names import assign_file_names
from forerun.job.paths import INPUTS_DIRECTORY, find_path_violation, normalize_output
from forerun.job.patterns import PathPattern
from forerun.job.pinning import FileListener
from forerun.job.reader import is_compressed, split_blocks
from forerun.job.schema import FileSource, Header, HeaderLine, Injection, OutputEntry, Synthetic, TaskLine, quote_value
from forerun.job.template import Placeholder, parse_template
from forerun.outputs import SYNTHETIC_FILE_NAME

_encode_line = json.Encoder().encode


@dataclass(frozen=True)
class File:
    """An external file or directory. With in_place, workers read it from a shared filesystem instead of the stores."""

    path: str | os.PathLike[str]
    in_place: bool = False


class Task(Struct, frozen=True, gc=False):
    """The handle of a task. As a value in a command, it stands for the paths of its outputs."""

    id: str
    outputs: tuple[str, ...]  # The literal ones, including those that are optional.
    patterns: tuple[str, ...] = ()

    def __getitem__(self, name: str) -> "TaskPath":
        """Return the path of the output name, of a file in an output directory, or of a directory of outputs."""
        is_known = any(f"{name}/".startswith(f"{output}/") or output.startswith(f"{name}/") for output in self.outputs)
        is_known = is_known or any(PathPattern(pattern).may_overlap(name) for pattern in self.patterns)
        if not is_known or find_path_violation(name):
            outputs = [*self.outputs, *self.patterns]
            raise InvalidInputError(f"task {self.id!r} has no output {name!r}; its outputs are {outputs}")
        if name in self.patterns and not set(name).isdisjoint("*?["):
            raise InvalidInputError(f"task {self.id!r}: {_describe_pattern_use(name)}")
        return TaskPath(self.id, f"{INPUTS_DIRECTORY}/{self.id}/{name}")

    def __format__(self, format_spec: str) -> str:
        return format(self.directory)

    @property
    def directory(self) -> "TaskPath":
        """The directory in which a consumer sees this task's outputs."""
        return TaskPath(self.id, f"{INPUTS_DIRECTORY}/{self.id}")


class TaskPath(Struct, frozen=True, gc=False):
    """A path among a task's outputs, relative to the working directory of a consumer."""

    task_id: str
    path: str

    def __format__(self, format_spec: str) -> str:
        # An f-string would lose both the dependency and the quoting.
        raise TypeError(f"cannot format task {self.task_id!r} into a string; pass it as a keyword of add_command")


Value: TypeAlias = "str | int | float | Task | TaskPath | File | os.PathLike[str] | Iterable[Value]"
OutputArgument: TypeAlias = str | Mapping[str, str | bool]


class _JobState:
    """What a Job and its groups share."""

    def __init__(self, header: Header) -> None:
        self.lines = bytearray(_encode_line(HeaderLine(header)) + b"\n")
        self.ids: set[str] = set()
        self.resolve_directory: Callable[[str], str] = lru_cache(maxsize=4096)(os.path.realpath)
        self.latest_iterators: dict[str, Iterator[Value]] = {}  # By keyword.


class TaskGroup:
    """Adds tasks to a job. Job.create_group returns one that prefixes their ids and sets their group."""

    def __init__(self, state: _JobState, group: str | None) -> None:
        self._state = state
        self._group = group
        self._prefix = "" if group is None else f"{group}/"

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
        **values: Value,
    ) -> Task:
        """Add a task that runs a bash script.

        Each {name} in command is replaced by the quoted value of the keyword name, and {cpus} by cpus. A task among
        values becomes an input, and a File or a path object becomes an external file. inputs and files add those that
        the command does not name. {name:raw} inserts a value without quotes, and {name:file} inserts the path of a
        file that lists it, one item per line. An output is a name, {"pattern": "*.vcf"}, or
        {"path": "cnv.txt", "optional": True}. image, mounts and environment are like those of Job, for this task,
        unless command has a placeholder of that name.
        """
        task_id = self._prefix + id
        tools: dict[str, Any] = {}
        if image is not None or mounts is not None or environment is not None:
            tools = {"image": image, "mounts": mounts, "environment": environment}
        script = _Script(
            self._state,
            dict.fromkeys(_list_ids(inputs)) if inputs else {},
            {name: _create_source(file) for name, file in files.items()} if files else {},
        )
        try:
            if tools:
                values |= {name: tools.pop(name) for name in tools.keys() & parse_template(command).names}
            command = script.render_command(command, values, cpus)
            output_entries = _convert_outputs(outputs)
        except ValueError as error:
            raise InvalidInputError(f"task {task_id!r}: {error}") from None
        line = TaskLine(
            task_id,
            tuple(script.inputs),
            self._group if group is None else group,
            publish,
            command=command,
            outputs=output_entries,
            files={**script.files} or None,
            cpus=cpus,
            memory_mb=memory_mb,
            timeout_s=timeout_s,
            audit_delay_ms=audit_delay_ms,
            corrupt_attempts=corrupt_attempts,
            max_failed_inputs=max_failed_inputs,
        )
        if tools:
            _set_tools(line, **tools)
        self._add_line(line)
        return _create_handle(task_id, output_entries)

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
        audit_delay_ms: float = 0,
        corrupt_attempts: int = 0,
        max_failed_inputs: int = 0,
    ) -> Task:
        """Add a task whose output is a hash of its id and its inputs."""
        line = TaskLine(
            self._prefix + id,
            _list_ids(inputs),
            self._group if group is None else group,
            publish,
            Synthetic(sleep_ms, cpu_ms, output_bytes),
            audit_delay_ms=audit_delay_ms,
            corrupt_attempts=corrupt_attempts,
            max_failed_inputs=max_failed_inputs,
        )
        self._add_line(line)
        return Task(line.id, (SYNTHETIC_FILE_NAME,))

    def _add_line(self, line: TaskLine) -> None:
        if line.id in self._state.ids:
            raise InvalidInputError(f"task {line.id!r}: duplicate id")
        try:
            self._state.lines += _encode_line(line) + b"\n"
        except (TypeError, UnicodeEncodeError) as error:
            raise InvalidInputError(f"task {line.id!r}: {error}") from None
        self._state.ids.add(line.id)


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
    ) -> None:
        header = Header(
            name=name,
            inject=Injection(audit_failure_rate, seed),
            mounts=_convert_mounts(mounts),
            environment=dict(environment or {}),
            confined=confined,
            image=UNSET if image is None else _create_source(image).path,
        )
        super().__init__(_JobState(header), None)

    @property
    def task_count(self) -> int:
        return len(self._state.ids)

    def create_group(self, name: str) -> TaskGroup:
        """Return a view of this job whose tasks get the id prefix "<name>/" and the group name."""
        return TaskGroup(self._state, name)

    def write(self, path: str | os.PathLike[str]) -> None:
        """Write the job file, gzip-compressed if path ends in .gz. External files have absolute paths in it."""
        path, lines = Path(path), self._state.lines
        with open_atomically(path) as file:
            file.write(gzip.compress(lines, 1, mtime=0) if is_compressed(path) else lines)

    def compile(self, scheduler_count: int = 1, listener: FileListener | None = None) -> CompiledJob:
        """Validate and compile the job. The line numbers in an InvalidInputError are those that write produces."""
        return compile_blocks(split_blocks(self._state.lines), Path(), scheduler_count, listener)


class _Script(Struct):
    """Collects the inputs and external files of one command while its values are expanded."""

    state: _JobState
    inputs: dict[str, None]
    files: dict[str, FileSource]
    file_words: list[tuple[str, int, FileSource]] = []  # Keyword, index among its words, and file.

    def render_command(self, text: str, values: dict[str, Value], cpus: int) -> str:
        template = parse_template(text)
        if "cpus" in template.names:
            values["cpus"] = cpus
        if template.names != values.keys():
            name = min(template.names ^ values.keys())
            if name in values:
                raise ValueError(f"the command has no placeholder {{{name}}} for the keyword {name!r}")
            raise ValueError(f"no value for the placeholder {{{name}}}; write {{{{{name}}}}} for literal braces")
        words: dict[str, list[str]] = {}
        for name, value in values.items():
            self._append_words(words.setdefault(name, []), name, value if isinstance(value, list) else (value,))
        if self.file_words:
            self._add_files(words)
        preamble: dict[str, str] = {}
        parts = [template.prefix]
        for placeholder in template.placeholders:
            items = words[placeholder.name]
            if placeholder.format == "file":
                list_path = f".forerun-{placeholder.name}.list"
                preamble[list_path] = _render_list_file(placeholder, items, list_path)
                items = [list_path]
            parts.append(" ".join(items) if placeholder.format == "raw" else placeholder.quote_words(items))
            parts.append(placeholder.suffix)
        return "".join([*preamble.values(), *parts] if preamble else parts)

    def _append_words(self, words: list[str], name: str, values: Iterable[Value]) -> None:
        for value in values:
            if isinstance(value, Task):
                if value.patterns:
                    raise ValueError(f"{name}: task {value.id!r}: {_describe_pattern_use(value.patterns[0])}")
                if not value.outputs:
                    raise ValueError(f"{name}: task {value.id!r} has no outputs; pass it in `inputs` instead")
                self.inputs[value.id] = None
                for output in value.outputs:
                    words.append(f"{INPUTS_DIRECTORY}/{value.id}/{output}")
            elif isinstance(value, (str, int, float)):
                if value != value:  # NaN, which stands for an empty cell in a data frame.
                    raise ValueError(f"{name}: expected text or a number; found nan")
                words.append(str(value))
            elif isinstance(value, TaskPath):
                self.inputs[value.task_id] = None
                words.append(value.path)
            elif isinstance(value, (File, os.PathLike)):
                source = _create_source(value)
                if not source.path:
                    raise ValueError(f"{name}: the path is empty")
                self.file_words.append((name, len(words), source))
                words.append(source.path)
            # The order of a set differs between processes, and so would the command.
            elif isinstance(value, Iterable) and not isinstance(value, (set, frozenset, bytes, Mapping)):
                if isinstance(value, Iterator):
                    self._check_iterator(name, value)
                self._append_words(words, name, value)
            else:
                raise ValueError(f"{name}: expected text, number, task, file or list; found {quote_value(value)}")

    def _add_files(self, words: dict[str, list[str]]) -> None:
        """Replace the paths of external files in words with their names, which depend on all files of the command."""
        declared_paths = {name: source.path for name, source in self.files.items()}
        paths = (source.path for _, _, source in self.file_words)
        file_names = assign_file_names(paths, declared_paths, self.state.resolve_directory)
        for name, index, source in self.file_words:
            words[name][index] = file_names[source.path]
            self.files.setdefault(file_names[source.path], source)

    def _check_iterator(self, name: str, iterator: Iterator[Value]) -> None:
        """Refuse an iterator that was used before, which would silently stand for an empty list."""
        is_finished = isinstance(iterator, GeneratorType) and getgeneratorstate(iterator) == GEN_CLOSED
        if is_finished or any(iterator is other for other in self.state.latest_iterators.values()):
            raise ValueError(f"{name}: the iterator is already exhausted; convert it to a list to use it twice")
        self.state.latest_iterators[name] = iterator


def _set_tools(
    line: TaskLine,
    image: str | os.PathLike[str] | None = None,
    mounts: Sequence[str | os.PathLike[str]] | None = None,
    environment: Mapping[str, str] | None = None,
) -> None:
    line.image = None if image is None else _create_source(image).path
    line.mounts = _convert_mounts(mounts) if mounts else None
    line.environment = dict(environment) if environment else None


def _convert_mounts(mounts: Sequence[str | os.PathLike[str]]) -> list[str]:
    return [os.path.abspath(mount) for mount in ([mounts] if isinstance(mounts, (str, os.PathLike)) else mounts)]


def _describe_pattern_use(pattern: str) -> str:
    return (
        f"the matches of {pattern!r} are unknown until the task has run; "
        f"pass directory=task.directory and write {{directory}}/{pattern}, or select one file with task[name]"
    )


def _render_list_file(placeholder: Placeholder, items: list[str], list_path: str) -> str:
    """Return a line that writes items to list_path. printf is a builtin, so no argument size limit applies."""
    for item in items:
        if "\n" in item:
            raise ValueError(f"{{{placeholder.name}:file}} cannot list {quote_value(item)}, which contains a newline")
    return f"printf '%s\\n' {shlex.join(items)} > {list_path}\n" if items else f": > {list_path}\n"


def _convert_outputs(outputs: OutputArgument | Sequence[OutputArgument]) -> tuple[str | OutputEntry, ...]:
    if isinstance(outputs, (str, Mapping)):
        outputs = [outputs]
    return tuple([normalize_output(each) if isinstance(each, str) else _convert_entry(each) for each in outputs])


def _convert_entry(fields: Mapping[str, str | bool]) -> OutputEntry:
    try:
        return convert(fields, OutputEntry)
    except ValidationError as error:
        raise ValueError(f"outputs: {quote_value(fields)} is neither a name nor a valid entry: {error}") from None


def _create_handle(task_id: str, outputs: tuple[str | OutputEntry, ...]) -> Task:
    paths, patterns = [], []
    for output in outputs:
        if isinstance(output, str):
            paths.append(output)
        elif output.pattern is not None:
            patterns.append(output.pattern)
        elif output.path is not None:
            paths.append(normalize_output(output.path))
    return Task(task_id, tuple(paths), tuple(patterns))


def _list_ids(tasks: Iterable[Task | str]) -> tuple[str, ...]:
    if isinstance(tasks, (str, Task)):
        tasks = [tasks]
    ids = [task.id if isinstance(task, Task) else task for task in tasks]
    # The order of inputs is part of a result, and that of a set differs between processes.
    return tuple(sorted(ids) if isinstance(tasks, (set, frozenset)) else ids)


def _create_source(file: File | str | os.PathLike[str]) -> FileSource:
    path, in_place = (file.path, file.in_place) if isinstance(file, File) else (file, False)
    text = os.fspath(path)
    # abspath would resolve ".." before symbolic links. An empty path stays empty, so that the compiler refuses it.
    return FileSource(text if text[:1] in ("", "/") else os.path.join(os.getcwd(), text), in_place)
