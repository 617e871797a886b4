"""The names and files of one call of a task."""

import os
import posixpath
import re
from collections.abc import Mapping
from copy import copy
from functools import partial

from WDL import Error, Expr, Tree, Type, Value

from forerun.job.format.patterns import PathPattern
from forerun.wdl.evaluation import Evaluator, Scope, coerce_value
from forerun.wdl.paths import (
    INPUT_PREFIX,
    SANDBOX_DIRECTORY,
    SANDBOX_LINK,
    STDERR_PATH,
    STDOUT_PATH,
    WORK_DIRECTORY,
    CallOutput,
    is_object_url,
    list_ancestors,
    parse_output_path,
)
from forerun.wdl.values import (
    PartialValue,
    PathValue,
    PendingError,
    Unknown,
    has_optional_paths,
    has_paths,
    iterate_paths,
    iterate_strings,
    rewrite_paths,
)

_FILE_PREFIX = f"{SANDBOX_DIRECTORY}/files/"
# Without an image, a command sees these paths of its worker or its sandbox.
_SANDBOX_PATH = re.compile(r"/(bin|dev|etc|forerun|lib(32|64)?|proc|sbin|sys|usr)/")
_NAME_START = r"[\w.-]*"  # A path within a text has no known end.
_PATTERN_SYNTAX = re.compile(r"([{(])|(\[!?]?[^]]*])|\*+")


def has_source_relative_paths(wdl_version: str) -> bool:
    return wdl_version not in ("draft-2", "1.0", "1.1")


def _matches_only_directories(pattern: str) -> bool:
    """Normalizing the path would remove such a last segment."""
    return posixpath.basename(pattern) in ("", ".", "..") and bool(pattern)


def _resolve_external_paths(directory_indices: Mapping[str, int], text: str) -> str:
    directories = {str(index): os.path.join(path, "") for path, index in directory_indices.items()}
    return re.sub(rf"{_FILE_PREFIX}(\d+)/", lambda match: directories.get(match[1], match[0]), text)


class TaskScope(Scope):
    """Paths are those that the command sees. get_value raises miniwdl's RuntimeError if a declaration fails."""

    directory = f"{SANDBOX_DIRECTORY}/{WORK_DIRECTORY}"

    def __init__(
        self,
        evaluator: Evaluator,
        task: Tree.Task,
        task_id: str,
        inputs: Mapping[str, PartialValue],
        has_image: bool = True,
    ) -> None:
        self._has_image = has_image
        self.wdl_version = task.effective_wdl_version
        self.task_id = task_id
        self.input_paths: dict[str, None] = {}  # Every file and directory that the command is given.
        self.external_files: dict[str, str] = {}  # The job file's `files`.
        # The output section gets the originals of these, so the command must not change them.
        self.named_inputs: dict[CallOutput, None] = {}
        self.unchecked_names: set[str] = set()  # The declarations whose expressions can still fail.
        self._evaluator, self._task, self._inputs = evaluator, task, inputs
        self._declarations = {each.name: each for each in (task.inputs or []) + task.postinputs}
        self._outputs = {each.name: each for each in task.outputs}
        self._values: dict[str, PartialValue] = {}
        self._host_directories: dict[str, int] = {}
        self.resolve_external_paths = partial(_resolve_external_paths, self._host_directories)
        self._is_after_command = False
        self._command_paths: set[str] = set()  # input_paths when the command starts.
        self._listed_host_paths: set[str] = set()  # In the files that the output section has written.
        self._substitutes_patterns = False

    def set_task_value(self, value: PartialValue) -> None:
        """Define the name `task` of WDL 1.2."""
        self._values["task"] = value

    def start_outputs(self) -> None:
        self._is_after_command = True
        self._command_paths = set(self.input_paths)

    def get_value(self, name: str) -> PartialValue:
        if name not in self._values:
            if name in self._declarations:
                self._values[name] = self._evaluate_input(self._declarations[name])
            else:
                self._values[name] = self._evaluate_output(self._outputs[name])
        return self._values[name]

    def get_output_expression(self, name: str) -> tuple[Expr.Base, Type.Base] | None:
        declaration = self._outputs.get(name)
        return (declaration.expr, declaration.type) if declaration and declaration.expr else None

    def localize_path(self, path: str) -> str:
        """Files of one directory stay together, as WDL requires."""
        if output := parse_output_path(path):
            if output.task_id == self.task_id:
                return f"{SANDBOX_DIRECTORY}/{output.path}"
            path = output.format_path()
        else:
            directory, name = os.path.split(self._evaluator.files.host_paths.check_path(path))
            index = self._host_directories.setdefault(directory, len(self._host_directories))
            self.external_files[f"files/{index}/{name}"] = path
            path = f"{_FILE_PREFIX}{index}/{name}"
        self.input_paths[path] = None
        return path

    def resolve_path(self, path: str) -> str:
        if is_object_url(path):
            return path.removesuffix("/")
        if not (self._is_after_command or path.startswith("/")) and has_source_relative_paths(self.wdl_version):
            return os.path.normpath(os.path.join(self._task.source_dir, path))
        path = posixpath.normpath(path if path.startswith("/") else f"{self.directory}/{path}")
        if output := parse_output_path(path):
            path = output.format_path()
        if (output and output.task_id == self.task_id) or (self._is_after_command and path in self._listed_host_paths):
            return path  # From a file that the output section has written.
        if self._is_after_command and path.startswith((INPUT_PREFIX, _FILE_PREFIX)):
            staged = CallOutput(self.task_id, SANDBOX_LINK + path.removeprefix(SANDBOX_DIRECTORY))
            if self.is_input_path(path):
                self._evaluator.files.require_verified(staged)
                self.named_inputs[staged] = None
            elif path not in self.input_paths:
                return staged.format_path()
        if output:
            return path
        if path.startswith(f"{SANDBOX_DIRECTORY}/_"):
            return CallOutput(self.task_id, path.removeprefix(f"{SANDBOX_DIRECTORY}/")).format_path()
        index, _, name = path.removeprefix(_FILE_PREFIX).partition("/")
        first_segment, separator, rest = name.partition("/")
        if host_path := self.external_files.get(f"files/{index}/{first_segment}"):
            return host_path + separator + rest
        raise Error.InputError(f"{path!r} is neither an input of the task nor in its working directory")

    def resolve_read_path(self, path: str) -> str:
        if not self._is_after_command and self.find_own_output(path):  # The call would wait for its own commit.
            raise Error.InputError(f"{path!r} is in the task's working directory, which is empty before its command")
        return self.resolve_path(path)

    def resolve_content(self, content: bytes) -> bytes:
        """In the output section, replace the paths that are valid only in this call's sandbox."""
        if not self._is_after_command:
            return content
        values = [value for name in self._outputs if isinstance(value := self._values.get(name), Value.Base)]
        output_paths = (path.value for value in values for path in iterate_paths(value))
        staged_paths = (path for path in output_paths if path.startswith((INPUT_PREFIX, _FILE_PREFIX)))
        replacements = {f"{SANDBOX_DIRECTORY}/_": CallOutput(self.task_id, "_").format_path()}
        replacements |= {path: self.resolve_path(path) for path in staged_paths}
        self._listed_host_paths.update(self.external_files.values())
        pattern = "|".join(map(re.escape, sorted(replacements, key=len, reverse=True)))
        text = re.sub(pattern, lambda match: replacements[match[0]], content.decode())
        return self.resolve_external_paths(text).encode()

    def resolve_strings(self, value: Value.Base, is_printed: bool) -> Value.Base:
        """Replace the paths of the client's files in the strings of an output, because each call numbers them anew.

        is_printed says that a string may be the command's text, which is changed only if it is exactly one path.
        """
        if not any(_FILE_PREFIX in each.value for each in iterate_strings(value)):
            return value
        value = Value.rewrite_paths(value, lambda path: path.value)  # A deep copy.
        for string in iterate_strings(value):
            if not is_printed or string.value in self._command_paths:
                staged_paths = re.findall(rf"{_FILE_PREFIX}\d+/{_NAME_START}", string.value)
                self._evaluator.files.resolved_paths.update(map(self.resolve_external_paths, staged_paths))
                string.value = self.resolve_external_paths(string.value)
        return value

    def _localize_strings(self, value: Value.Base) -> Value.Base:
        """Reverse another call's resolve_strings for the directories from which this call is given a file."""
        resolved_paths = self._evaluator.files.resolved_paths
        if not (resolved_paths and any("/" in each.value for each in iterate_strings(value))):
            return value
        known_inputs = (each for each in self._inputs.values() if isinstance(each, Value.Base))
        paths = (path.value for each in known_inputs for path in iterate_paths(each))
        given_paths = {os.path.dirname(path): path for path in paths if not parse_output_path(path)}
        if not given_paths:
            return value
        pattern = re.compile(f"({'|'.join(map(re.escape, sorted(given_paths, reverse=True)))})(/{_NAME_START})")

        def localize_match(match: re.Match[str]) -> str:
            if match[0] not in resolved_paths:
                return match[0]
            return os.path.dirname(self.localize_path(given_paths[match[1]])) + match[2]

        value = Value.rewrite_paths(value, lambda path: path.value)  # A deep copy.
        for string in iterate_strings(value):
            string.value = pattern.sub(localize_match, string.value)
        return value

    def substitute_patterns(self) -> "TaskScope":
        """Return a scope in which the only match of a glob is its pattern, so that derived names are patterns too."""
        scope = copy(self)
        scope._values, scope.unchecked_names, scope._substitutes_patterns = dict(self._values), set(), True
        scope.forget_outputs()
        return scope

    def is_input_path(self, path: str) -> bool:
        """Return whether path is an input of the command or lies below one."""
        return not self._command_paths.isdisjoint(list_ancestors(path))

    def find_own_output(self, path: str) -> CallOutput | None:
        output = parse_output_path(self.resolve_path(path))
        return output if output and output.task_id == self.task_id else None

    def find_own_pattern(self, pattern: str) -> CallOutput | None:
        """As in miniwdl, `**` is `*`, and braces and parentheses are literal."""
        pattern = _PATTERN_SYNTAX.sub(lambda match: f"[{match[1]}]" if match[1] else match[2] or "*", pattern)
        output = self.find_own_output(pattern)
        return output and output._replace(is_pattern=True)

    def find_glob_pattern(self, pattern: str) -> CallOutput | None:
        """Like find_own_pattern, but None if pattern matches no file."""
        return None if _matches_only_directories(pattern) else self.find_own_pattern(pattern)

    def call_output_function(self, name: str, argument: str = "") -> Value.Base:
        if name != "glob":
            return Value.File(f"{SANDBOX_DIRECTORY}/{STDOUT_PATH if name == 'stdout' else STDERR_PATH}")
        if _matches_only_directories(argument):
            return Value.Array(Type.File(), [])
        if not (output := self.find_own_pattern(argument)):
            raise Error.InputError(f"the pattern {argument!r} leaves the working directory")
        if self._substitutes_patterns:
            return Value.Array(Type.File(), [Value.File(f"{SANDBOX_DIRECTORY}/{output.path}")])
        self._evaluator.files.require_collected([output])
        pattern = PathPattern(output.path)
        entries = self._evaluator.files.list_entries(CallOutput(self.task_id, output.path.partition("/")[0]))
        paths = sorted(entry.path for entry in entries if not entry.is_directory and pattern.matches(entry.path))
        return Value.Array(Type.File(), [Value.File(f"{SANDBOX_DIRECTORY}/{path}") for path in paths])

    def _evaluate_input(self, declaration: Tree.Decl) -> PartialValue:
        is_given = declaration.name in self._inputs
        value = self._inputs[declaration.name] if is_given else self._evaluate_expression(declaration)
        if is_given and isinstance(value, Value.Base):
            value = self._localize_strings(value)
        if isinstance(value, Unknown) or not has_paths(declaration.type):
            return value
        if is_given:
            return rewrite_paths(value, lambda path: self.localize_path(path.value))
        if self.wdl_version == "draft-2" or any(each is declaration for each in self._task.inputs or ()):
            value = rewrite_paths(value, self._localize_default)
        if not has_source_relative_paths(self.wdl_version):
            return value

        def localize_source_file(path: PathValue) -> str:
            return str(path.value if path.value.startswith("/") else self.localize_path(self.resolve_path(path.value)))

        return rewrite_paths(self._evaluator.check_paths(value, declaration.type, self), localize_source_file)

    def _localize_default(self, value: PathValue) -> str:
        """Stage the client's file that an input's default names, unless the path can be one of the sandbox."""
        if is_object_url(path := str(value.value)):
            return self.localize_path(self.resolve_path(path))
        if not path.startswith("/") or self._has_image or _SANDBOX_PATH.match(path):
            return path
        host_path = os.path.normpath(path)
        return self.localize_path(host_path) if self._evaluator.files.host_paths.is_file(host_path) else path

    def _evaluate_output(self, declaration: Tree.Decl) -> PartialValue:
        value = self._evaluate_expression(declaration)
        if isinstance(value, Unknown) or not has_paths(declaration.type) or self._substitutes_patterns:
            return value
        outputs = []
        try:
            for path in iterate_paths(value):
                if output := self.find_own_output(path.value):
                    outputs.append(output)
                    if not has_optional_paths(declaration.type):
                        self._evaluator.files.expect_output(output, isinstance(path, Value.Directory))
            self._evaluator.files.require_collected(outputs)
            return self._evaluator.check_paths(value, declaration.type, self)
        except PendingError:
            return Unknown()

    def _evaluate_expression(self, declaration: Tree.Decl) -> PartialValue:
        if declaration.expr is None:
            return Value.Null()
        value, can_fail = self._evaluator.evaluate_checked(declaration.expr, self, declaration.type)
        if can_fail:
            self.unchecked_names.add(declaration.name)
        return coerce_value(value, declaration.type)

    def forget_outputs(self) -> None:
        for name in self._outputs:
            self._values.pop(name, None)
            self.unchecked_names.discard(name)
