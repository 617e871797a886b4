"""Turns one call of a WDL task into a line of a job file, and evaluates its outputs."""

import json
import math
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from shlex import quote
from typing import Any

from WDL import Error, Expr, Tree, Value

from forerun.job.format.schema import validate_mounts_and_environment
from forerun.resources import GPU
from forerun.wdl.companions import list_companion_links
from forerun.wdl.evaluation import Evaluator, iterate_nodes
from forerun.wdl.kept_files import find_named_outputs, list_inspected_arguments, list_own_outputs
from forerun.wdl.manifests import iterate_referenced_outputs
from forerun.wdl.paths import (
    INPUT_PREFIX,
    SANDBOX_DIRECTORY,
    STATUS_PATH,
    CallOutput,
    compute_alias,
    get_staged_path,
    is_object_url,
    list_ancestors,
    parse_output_path,
    resolve_aliases,
)
from forerun.wdl.preconditions import (
    Precondition,
    UncheckableError,
    list_parsing_preconditions,
    list_path_preconditions,
    list_preconditions,
)
from forerun.wdl.references import can_return_reference
from forerun.wdl.runtime import IMAGE_KEYS, USED_KEYS, Runtime, parse_runtime
from forerun.wdl.script import iterate_input_lines, render_script
from forerun.wdl.task_scope import TaskScope, has_source_relative_paths
from forerun.wdl.values import (
    PartialValue,
    PendingError,
    Unknown,
    cache_by_identity,
    has_optional_paths,
    has_paths,
    iterate_outputs,
    require_value,
    rewrite_paths,
)

TaskLine = dict[str, Any]

MIN_MEMORY_MB = 256  # WDL's memory is a reservation, whereas memory_mb is also a limit.
DEFAULT_TASK_MEMORY_BYTES = 2 << 30  # The specification's value of task.memory.


@dataclass(frozen=True)
class CallOptions:
    fetch_image: Callable[[str], str] | None = None  # None selects the hosts' programs.
    postprocess: Mapping[str, str] = field(default_factory=dict)  # Scripts by the name of a WDL task.
    max_size: tuple[int, int] | None = None  # The cpus and memory_mb to which larger requests are reduced.
    in_place_paths: Callable[[str], bool] = lambda path: False
    normalize: Sequence[str] = ()  # For each task without that runtime key.


class TaskCall:
    """The constructor raises PendingError unless the line is known. The line does not depend on the call's result."""

    def __init__(
        self,
        evaluator: Evaluator,
        options: CallOptions,
        task: Tree.Task,
        task_id: str,
        inputs: Mapping[str, PartialValue],
        unused_names: Set[str],
        added_outputs: Iterable[CallOutput] = (),
    ) -> None:
        """unused_names are the outputs that the calling workflow never refers to. added_outputs are kept too."""
        self._evaluator, self._task, self._inputs = evaluator, task, inputs
        has_image = options.fetch_image is not None and _can_have_image(evaluator, task, task_id, inputs)
        self._scope = scope = TaskScope(evaluator, task, task_id, inputs, has_image)
        environment = self._evaluate_declarations()
        self._runtime = runtime = self._evaluate_runtime(inputs, options)
        self._set_task_value()
        self.command: str = require_value(evaluator.evaluate(task.command, scope)).value
        input_paths, external_files = dict(scope.input_paths), dict(scope.external_files)
        scope.start_outputs()
        self._unknowns: dict[str, Unknown] = {}  # For each output whose value needs the result.
        self._has_unchecked_outputs = False  # The script's checks do not cover one.
        self._may_miss_file = False  # One of those may name a file that the task does not keep.
        with evaluator.files.hide_result(task_id):
            self._discarded = self._find_discarded_outputs(unused_names)
            scope.forget_outputs()
            scope.named_inputs.clear()
            kept = self._find_kept_outputs()
            preconditions = self._find_preconditions()
        verified = dict(scope.named_inputs)
        for output in sorted(added_outputs):
            if scope.is_input_path(get_staged_path(output)):
                verified[output] = None
            else:
                kept.setdefault(output, False)
        evaluator.files.declare_outputs(task_id, kept, verified)
        inputs_by_task: dict[str, list[str]] = {}
        for output in filter(None, map(parse_output_path, input_paths)):
            inputs_by_task.setdefault(output.task_id, []).append(output.format_path())
        partial_ids = [each for each in inputs_by_task if evaluator.files.has_other_outputs(each, input_paths)]
        partial_paths = [path for each in partial_ids for path in inputs_by_task[each]]
        links = list_companion_links(input_paths) if len(input_paths) > 1 else {}
        input_lines = iterate_input_lines(input_paths, partial_paths, links)
        input_lines = chain(self._remove_empty_directories(external_files), input_lines)
        postprocess = options.postprocess.get(task.name)
        verified_paths = sorted(map(get_staged_path, verified))
        self.line: TaskLine = {
            "id": task_id,
            "inputs": list(inputs_by_task),
            "command": render_script(
                self.command, input_lines, kept, preconditions, verified_paths, runtime.return_codes, postprocess
            ),
            "outputs": format_outputs(kept),
            "files": {name: self._format_source(path, options) for name, path in external_files.items()},
            "environment": environment,
            "cpus": runtime.cpus,
        }
        if links or inputs_by_task:
            self.line["links"] = _format_links(inputs_by_task, links)
        if runtime.memory_bytes:
            self.line["memory_mb"] = max(math.ceil(runtime.memory_bytes / 2**20), MIN_MEMORY_MB)
        if runtime.gpu_count:
            self.line["resources"] = {GPU: runtime.gpu_count}
        if filter_names := options.normalize if runtime.normalize is None else runtime.normalize:
            self.line["normalize"] = list(filter_names)
        if runtime.image and options.fetch_image:
            self.line["image"] = options.fetch_image(runtime.image)

    def evaluate_outputs(self) -> dict[str, PartialValue]:
        scope, files, outputs = self._scope, self._evaluator.files, dict[str, PartialValue]()
        if files.is_committed(scope.task_id):
            scope.forget_outputs()
            self._set_exit_status()
        for name in (each.name for each in self._task.outputs if each.name not in self._discarded):
            with files.record_uncollected_outputs(scope.task_id):
                value = scope.get_value(name)
            if isinstance(value, Unknown):
                outputs[name] = self._unknowns.get(name, Unknown())
                continue
            value = scope.resolve_strings(value, is_printed=name in self._unknowns)
            outputs[name] = resolved = rewrite_paths(value, lambda path: scope.resolve_path(path.value))
            if not (files.is_committed(scope.task_id) or list_own_outputs(scope, value)):
                # No file would make a consumer depend on the call.
                outputs[name] = Unknown(is_listed=not self._evaluator.can_name_outputs(resolved))
        return outputs

    @property
    def is_unchecked(self) -> bool:
        """Whether an expression can still fail although the task commits. Follows evaluate_outputs."""
        scope, names = self._scope, {each.name for each in self._task.outputs}
        if not self._evaluator.files.is_committed(scope.task_id):
            return self._has_unchecked_outputs or not scope.unchecked_names <= names
        values = map(scope.get_value, names - self._discarded.keys())
        return bool(scope.unchecked_names) or any(isinstance(each, Unknown) for each in values)

    def may_add_tasks(self) -> bool:
        """Return whether a result may require a task that publishes a file, or that executes the call again."""
        declarations = (*(self._task.inputs or ()), *self._task.postinputs, *self._task.outputs)
        expressions = (each.expr for each in declarations if each.expr and each.name in self._scope.unchecked_names)
        may_miss_file = self._may_miss_file and self.is_unchecked
        return may_miss_file or any(self._evaluator.has_late_reads(each, self._scope) for each in expressions)

    def _format_source(self, path: str, options: CallOptions) -> str | dict[str, object]:
        if is_object_url(path):
            return f"{path}/" if self._evaluator.files.host_paths.is_directory(path) else path
        return {"path": path, "in_place": True} if options.in_place_paths(path) else path

    def _remove_empty_directories(self, external_files: dict[str, str]) -> list[str]:
        """A job file refuses a directory without files. Return the lines of the script that create those instead."""
        host_paths, lines = self._evaluator.files.host_paths, []
        for name, path in list(external_files.items()):
            if host_paths.is_directory(path) and (suffixes := host_paths.list_empty_tree(path)):
                del external_files[name]
                lines += [f"mkdir -p {quote(name + suffix)}" for suffix in suffixes]
        return lines

    def _evaluate_declarations(self) -> dict[str, str]:
        """Return the variables of `env` declarations. An Unknown that nothing uses does not delay the call."""
        environment = {}
        for declaration in (self._task.inputs or []) + self._task.postinputs:
            value = self._scope.get_value(declaration.name)
            if declaration.decor.get("env"):
                data = require_value(value).json
                environment[declaration.name] = data if isinstance(data, str) else json.dumps(data)
            elif isinstance(value, Unknown) and (
                has_paths(declaration.type) or declaration.name in _list_output_operands(self._task)
            ):
                raise PendingError
        try:
            validate_mounts_and_environment((), environment)
        except ValueError as error:  # The whole append would be refused, with the other samples' calls.
            raise Error.EvalError(self._task, str(error)) from None
        return environment

    def _evaluate_runtime(self, inputs: Mapping[str, PartialValue], options: CallOptions) -> Runtime:
        used_keys = USED_KEYS if options.fetch_image else USED_KEYS - IMAGE_KEYS
        values = evaluate_runtime_values(self._evaluator, self._scope, self._task, inputs, used_keys)
        runtime = parse_runtime({key: require_value(value).json for key, value in values.items()})
        if not options.max_size:
            return runtime
        cpus, memory_mb = options.max_size
        memory_bytes = runtime.memory_bytes and min(runtime.memory_bytes, memory_mb << 20)
        return runtime._replace(cpus=min(runtime.cpus, cpus), memory_bytes=memory_bytes)

    def _set_task_value(self, **output_members: int) -> None:
        task, runtime = self._task, self._runtime
        if has_source_relative_paths(self._scope.wdl_version):
            members = {"name": task.name, "id": self._scope.call_id, "container": runtime.image, "attempt": 0}
            sizes = {"cpu": float(runtime.cpus), "memory": runtime.memory_bytes or DEFAULT_TASK_MEMORY_BYTES}
            metadata = {name: Expr._meta_value_to_json(getattr(task, name)) for name in ("meta", "parameter_meta")}
            data = {**members, **sizes, **metadata, **output_members, "gpu": [], "fpga": [], "disks": {}, "ext": {}}
            value_type = task.task_runtime_info_struct_type(output_section=bool(output_members))
            self._scope.set_task_value(Value.from_json(value_type, data))

    def _set_exit_status(self) -> list[CallOutput]:
        """Define task.return_code, if the outputs use it. Returns the file that holds it."""
        if not has_source_relative_paths(self._scope.wdl_version) or "task" not in _list_output_operands(self._task):
            return []
        output = CallOutput(self._scope.task_id, STATUS_PATH)
        try:
            self._set_task_value(
                return_code=int(Path(self._evaluator.files.fetch_file(output.format_path())).read_text())
            )
        except PendingError:
            self._scope.set_task_value(Unknown())
        return [output]

    def _find_discarded_outputs(self, unused_names: Set[str]) -> dict[str, list[Precondition]]:
        """Return the outputs that nothing uses, such as a log or a date, with the checks that replace their values."""
        discarded = {}
        for declaration in (each for each in self._task.outputs if each.name in unused_names):
            with suppress(UncheckableError), self._evaluator.files.discard_reads():
                discarded[declaration.name] = self._list_unused_preconditions(declaration)
        while used_names := discarded.keys() & _list_operands(self._iterate_outputs(discarded)):
            discarded = {name: each for name, each in discarded.items() if name not in used_names}
        return discarded

    def _iterate_outputs(self, excluded_names: Container[str]) -> Iterator[Tree.Decl]:
        return (each for each in self._task.outputs if each.name not in excluded_names)

    def _list_unused_preconditions(self, declaration: Tree.Decl) -> list[Precondition]:
        """A File only has to exist, and a File? not even that. Raises UncheckableError."""
        assert declaration.expr
        scope = self._scope
        if str(declaration.type) == "File?" and not isinstance(
            self._evaluator.evaluate(declaration.expr, scope), Unknown
        ):
            return []
        if type(value := scope.get_value(declaration.name)) is Value.File:
            output = None if scope.is_input_path(value.value) else scope.find_own_output(value.value)
            return [Precondition(output, is_directory=None)] if output else []
        preconditions, is_complete = self._list_output_preconditions(declaration)
        if is_complete:
            return preconditions
        return list_parsing_preconditions(self._evaluator, scope, declaration.expr, declaration.type)

    def _find_preconditions(self) -> list[Precondition]:
        preconditions = list(chain.from_iterable(self._discarded.values()))
        for declaration in self._iterate_outputs(self._discarded):
            added, is_complete = self._list_output_preconditions(declaration)
            preconditions += added
            if not is_complete and declaration.expr:
                arguments = (each for each, _ in list_inspected_arguments(declaration.expr))
                values = (self._evaluator.evaluate_operand(each, self._scope) for each in arguments)
                self._may_miss_file |= has_paths(declaration.type) or Unknown in map(type, values)
                self._has_unchecked_outputs = True
        return preconditions

    def _list_output_preconditions(self, declaration: Tree.Decl) -> tuple[list[Precondition], bool]:
        """Also return whether the output has a value whenever they hold."""
        evaluator, scope = self._evaluator, self._scope
        assert declaration.expr
        if not isinstance(value := scope.get_value(declaration.name), Unknown):
            preconditions = list_path_preconditions(evaluator, scope, value, declaration.type)
            return preconditions, declaration.name not in scope.unchecked_names
        try:
            return list_preconditions(evaluator, scope, declaration.expr, declaration.type), True
        except UncheckableError:
            return [], False

    def _find_kept_outputs(self) -> dict[CallOutput, bool]:
        """Return whether each is required."""
        evaluator, scope = self._evaluator, self._scope
        kept = dict.fromkeys(self._set_exit_status(), True)
        for declaration in self._iterate_outputs(self._discarded):
            assert declaration.expr
            named: dict[CallOutput, bool] = {}
            if isinstance(value := scope.get_value(declaration.name), Unknown) or has_optional_paths(declaration.type):
                named = find_named_outputs(evaluator, scope, declaration.expr, declaration.type)
                certain = [output for output in named if named[output]]
                is_listed = {each._replace(match_index=None) for each in certain} >= {
                    each._replace(match_index=None) for each in named
                }
                is_listed = (bool(named) and is_listed) or not has_paths(declaration.type)
                is_listed = is_listed and not self._can_return_reference(declaration)
                is_glob = getattr(declaration.expr, "function_name", "") == "glob"
                self._unknowns[declaration.name] = Unknown(certain, is_listed=is_listed, is_glob=is_glob)
            else:
                kept |= dict.fromkeys(list_own_outputs(scope, value), True)
            for part in list_inspected_arguments(declaration.expr):
                named |= find_named_outputs(evaluator, scope, *part)
            kept |= {output: kept.get(output, False) for output in named if output.match_index is None}
        return kept

    def _can_return_reference(self, declaration: Tree.Decl) -> bool:
        evaluator, scope = self._evaluator, self._scope
        assert declaration.expr
        if isinstance(value := evaluator.evaluate(declaration.expr, scope), Unknown):
            names = {name for name, each in self._inputs.items() if evaluator.can_name_outputs(each)}
            return can_return_reference(self._task, declaration, names)
        value = rewrite_paths(value.coerce(declaration.type), lambda path: scope.resolve_path(path.value))
        foreign_outputs = (each for each in iterate_outputs(value) if each.task_id != scope.task_id)
        return any(chain(foreign_outputs, iterate_referenced_outputs(value, evaluator.files)))


def evaluate_runtime_values(
    evaluator: Evaluator, scope: TaskScope, task: Tree.Task, inputs: Mapping[str, PartialValue], keys: Set[str]
) -> dict[str, PartialValue]:
    """Return the runtime values among inputs, and the task's own for the other keys."""
    prefixes = ("runtime.", "requirements.")
    values = {name.partition(".")[2]: value for name, value in inputs.items() if name.startswith(prefixes)}
    for key, expression in task.runtime.items():
        if key in keys and key not in values:
            values[key] = evaluator.evaluate(expression, scope)
    return values


def evaluate_image(
    evaluator: Evaluator, scope: TaskScope, task: Tree.Task, inputs: Mapping[str, PartialValue]
) -> str | None:
    values = evaluate_runtime_values(evaluator, scope, task, inputs, IMAGE_KEYS)
    return parse_runtime({key: require_value(value).json for key, value in values.items() if key in IMAGE_KEYS}).image


def _format_links(input_ids: Iterable[str], companion_links: Mapping[str, str]) -> dict[str, str]:
    """Return a job file's `links`, whose names lead through no other link."""
    links = {INPUT_PREFIX + compute_alias(task_id): INPUT_PREFIX + task_id for task_id in input_ids}
    links |= {resolve_aliases(path): target for path, target in companion_links.items()}
    return {path.removeprefix(f"{SANDBOX_DIRECTORY}/"): target for path, target in links.items()}


def format_outputs(kept: Mapping[CallOutput, bool]) -> list[Any]:
    """Return a job file's `outputs`, in which no path may contain another. kept says whether each is required."""
    literals = {output.path for output in kept if not output.is_pattern}
    distinct = {output._replace(matches_directories=False): is_required for output, is_required in kept.items()}
    return [
        output.path if is_required else {"pattern" if output.is_pattern else "path": output.path, "optional": True}
        for output, is_required in distinct.items()
        if literals.isdisjoint(list_ancestors(output.path)[0 if output.is_pattern else 1 :])
    ]


@cache_by_identity
def _list_output_operands(task: Tree.Task) -> set[str]:
    return _list_operands(task.outputs)


def _list_operands(declarations: Iterable[Tree.Decl]) -> set[str]:
    return set().union(*map(_list_declaration_operands, declarations))


@cache_by_identity
def _list_declaration_operands(declaration: Tree.Decl) -> set[str]:
    return {node.name for node in iterate_nodes(declaration) if isinstance(node, Expr.Ident)}


def _can_have_image(evaluator: Evaluator, task: Tree.Task, task_id: str, inputs: Mapping[str, PartialValue]) -> bool:
    """Evaluates the name in a scope of its own, because the call's scope depends on the result."""
    scope = TaskScope(evaluator, task, task_id, inputs, has_image=False)
    try:
        return evaluate_image(evaluator, scope, task, inputs) is not None
    except PendingError:
        return False  # The call is pending too.
