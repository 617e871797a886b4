"""Finds what a task's files must satisfy for an output to have a value, so that the task fails before it commits.

An output section is evaluated only after the commit, which lets the task's consumers commit.
"""

from contextlib import suppress
from typing import NamedTuple

from WDL import Error, Expr, Type, Value

from forerun.wdl.content_syntax import CONTENT_SYNTAX, describe_field, describe_json
from forerun.wdl.evaluation import Evaluator, Scope
from forerun.wdl.kept_files import list_literal_parts
from forerun.wdl.paths import WORK_DIRECTORY, CallOutput, select_match
from forerun.wdl.task_scope import TaskScope
from forerun.wdl.values import (
    PathValue,
    Unknown,
    has_paths,
    is_safe_coercion,
    iterate_paths,
    iterate_required_paths,
    require_value,
)

_FILE_FUNCTIONS = {*CONTENT_SYNTAX, "read_string", "read_lines", "size"}
_TOTAL_FUNCTIONS = {"defined", "flatten", "length", "select_all", "basename"}


class Precondition(NamedTuple):
    output: CallOutput
    function_name: str = ""  # The `read_` function that must accept its content.
    is_line_wise: bool = False  # The function parses each line.
    is_directory: bool | None = False  # None allows both a file and a directory.
    is_required: bool = True  # Otherwise output may be absent.
    syntax: str = ""  # Of the whole JSON file, or of each value in a table.


class UncheckableError(Exception):
    """Only the evaluation shows whether an expression fails, and which files it names."""


def list_preconditions(
    evaluator: Evaluator, scope: TaskScope, expression: Expr.Base, value_type: Type.Base
) -> list[Precondition]:
    """Return the conditions under which expression has a value of value_type, or raise UncheckableError."""
    try:
        value, can_fail = evaluator.evaluate_checked(expression, scope, value_type)
        if not isinstance(value, Unknown):
            if can_fail:
                raise UncheckableError
            return list_path_preconditions(evaluator, scope, value.coerce(value_type), value_type)
        if _can_repeat_key(evaluator, scope, expression):
            raise UncheckableError
        if parts := list_literal_parts(expression, value_type):
            return [each for part in parts for each in list_preconditions(evaluator, scope, *part)]
        match expression, value_type:
            case Expr.Apply(function_name="read_lines", arguments=[file]), Type.Array(
                item_type=Type.Int() | Type.Float() as item_type, nonempty=False
            ):
                function_name = "read_int" if isinstance(item_type, Type.Int) else "read_float"
                return [Precondition(_find_file(evaluator, scope, file), function_name, is_line_wise=True)]
        if is_safe_coercion(expression.type, value_type):
            return _list_operand_preconditions(evaluator, scope, expression)
    except Error.RuntimeError:
        pass
    raise UncheckableError


def list_parsing_preconditions(
    evaluator: Evaluator, scope: TaskScope, expression: Expr.Base, value_type: Type.Base
) -> list[Precondition]:
    """Like list_preconditions, for a function that parses JSON or a table. Its checks are slow for a large file."""
    name, syntax = getattr(expression, "function_name", ""), None
    match getattr(expression, "arguments", None), name, value_type:
        case [file], "read_json", _:
            syntax = describe_json(value_type)
        case [file], "read_map" | "read_object", Type.Map(item_type=(Type.String(), item_type)):
            syntax = describe_field(item_type)
        case [file], "read_tsv", Type.Array(item_type=Type.Array(item_type=item_type), nonempty=False):
            syntax = describe_field(item_type)
        case (
            [file] | [file, _],
            "read_objects" | "read_tsv",
            Type.Array(item_type=Type.Map(item_type=(Type.String(), item_type)), nonempty=False),
        ):
            name, syntax = "read_objects", describe_field(item_type)
    if syntax:
        with suppress(Error.RuntimeError):
            return [Precondition(_find_file(evaluator, scope, file), name, syntax=syntax)]
    raise UncheckableError


def list_path_preconditions(
    evaluator: Evaluator, scope: TaskScope, value: Value.Base, value_type: Type.Base
) -> list[Precondition]:
    """Return the conditions on the task's own paths in value. Raises PendingError if another call decides on one."""
    required_paths, preconditions = set(iterate_required_paths(value, value_type)), []
    for path in iterate_paths(value):
        is_directory, is_required = isinstance(path, Value.Directory), path.value in required_paths
        if not (output := scope.find_own_output(path.value)):
            evaluator.files.check_path_type(scope.resolve_path(path.value), is_directory)
        elif is_required or output.path != WORK_DIRECTORY:  # An optional "" is None.
            preconditions.append(Precondition(output, is_directory=is_directory, is_required=is_required))
    return preconditions


def _can_repeat_key(evaluator: Evaluator, scope: Scope, expression: Expr.Base) -> bool:
    if not isinstance(expression, Expr.Map) or len(expression.items) < 2:
        return False
    keys = [evaluator.evaluate_operand(key, scope) for key, _ in expression.items]
    return len({str(key) for key in keys if not isinstance(key, Unknown)}) < len(keys)


def _list_operand_preconditions(evaluator: Evaluator, scope: TaskScope, expression: Expr.Base) -> list[Precondition]:
    match expression:
        case Expr.Get(expr=Expr.Ident()):
            return []  # Another output, which has its own.
        case Expr.Apply(function_name="glob", arguments=[pattern]):
            require_value(evaluator.evaluate(pattern, scope))
            return []
        case Expr.Apply(function_name="_at"):
            return [Precondition(_find_file(evaluator, scope, expression))]
        case Expr.Apply(function_name=name, arguments=[file, *units]) if name in _FILE_FUNCTIONS:
            if not all(each.literal for each in units):
                raise UncheckableError
            if name == "size" and has_paths(file.type):
                return list_preconditions(evaluator, scope, file, file.type)
            output = _find_file(evaluator, scope, file)
            return [Precondition(output, is_directory=None) if name == "size" else Precondition(output, name)]
        case Expr.Apply(function_name=name, arguments=[argument]) if name in _TOTAL_FUNCTIONS:
            return list_preconditions(evaluator, scope, argument, argument.type)
    raise UncheckableError


def _find_file(evaluator: Evaluator, scope: TaskScope, expression: Expr.Base) -> CallOutput:
    """Return the task's output that expression names."""
    outputs: list[CallOutput | None]
    match expression:
        case Expr.Apply(function_name="_at", arguments=[Expr.Apply(function_name="glob", arguments=[text]), index]):
            pattern = scope.find_glob_pattern(require_value(evaluator.evaluate(text, scope)).value)
            outputs = [*select_match(list(filter(None, [pattern])), index.literal and index.literal.value)]
        case _:
            value = require_value(evaluator.evaluate(expression, scope))
            outputs = [scope.find_own_output(value.value)] if isinstance(value, PathValue | Value.String) else []
    if not (outputs and outputs[0]):
        raise UncheckableError
    return outputs[0]
