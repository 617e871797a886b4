"""Finds what a task's files must satisfy for an output to have a value, so that the task fails before it commits.

An output section is evaluated only after the commit, which may release the task's group.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from WDL import Error, Expr, Tree, Type, Value

from forerun.wdl.evaluation import Evaluator, Scope, iterate_nodes, list_items
from forerun.wdl.kept_files import list_literal_parts
from forerun.wdl.paths import WORK_DIRECTORY, CallOutput, select_match
from forerun.wdl.task_scope import TaskScope
from forerun.wdl.values import (
    PartialValue,
    PathValue,
    Unknown,
    has_paths,
    iterate_paths,
    iterate_required_paths,
    require_value,
)

_DIGITS = "[0-9]+(_[0-9]+)*"
# Extended regular expressions for what miniwdl parses, without case and the surrounding whitespace.
CONTENT_SYNTAX = {
    "read_int": f"[-+]?{_DIGITS}",
    "read_float": rf"[-+]?(({_DIGITS}(\.({_DIGITS})?)?|\.{_DIGITS})(e[-+]?{_DIGITS})?|nan|inf|infinity)",
    "read_boolean": "true|false",
}
_FILE_FUNCTIONS = {*CONTENT_SYNTAX, "read_string", "read_lines", "size"}
_TOTAL_FUNCTIONS = {"defined", "flatten", "length", "select_all", "basename"}
_TOTAL_OPERATORS = {"_interpolation_add", "_eqeq", "_neq", "_lt", "_lte", "_gt", "_gte", "_land", "_lor", "_negate"}
_ARITHMETIC_FUNCTIONS = {"_add", "_sub", "_mul", "_div", "min", "max", "ceil", "floor", "round"}


class Precondition(NamedTuple):
    output: CallOutput
    function_name: str = ""  # The `read_` function that must accept its content.
    is_line_wise: bool = False  # The function parses each line.
    is_directory: bool | None = False  # None allows both a file and a directory.
    is_required: bool = True  # Otherwise output may be absent.


class UncheckableError(Exception):
    """Only the evaluation shows whether an expression fails, and which files it names."""


def list_preconditions(
    evaluator: Evaluator, scope: TaskScope, expression: Expr.Base, value_type: Type.Base
) -> list[Precondition]:
    """Return the conditions under which expression has a value of value_type, or raise UncheckableError."""
    try:
        if not isinstance(value := evaluator.evaluate(expression, scope), Unknown):
            if _can_operand_fail(evaluator, scope, expression):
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
        if _is_safe_coercion(expression.type, value_type):
            return _list_operand_preconditions(evaluator, scope, expression)
    except Error.RuntimeError:
        pass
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


def can_fail(
    evaluator: Evaluator, scope: Scope, expression: Expr.Base, value: PartialValue, value_type: Type.Base
) -> bool:
    """Return whether an expression outside a task's outputs can fail once each name in it has a value.

    value is its current one, which may be known before an operand is, as in `length([read_int(file)])`.
    """
    if isinstance(value, Unknown):
        return _can_part_fail(evaluator, scope, expression, value_type)
    return _can_operand_fail(evaluator, scope, expression)


def is_fallible(node: Error.SourceNode) -> bool:
    """Return whether a node without calls may fail for some values of its names."""
    return any(
        (isinstance(each, Expr.Apply) and not _is_total_for_all_values(each))
        or isinstance(each, Expr.Map | Expr.Struct)
        or (isinstance(each, Tree.Decl) and each.expr is not None and not _is_safe_coercion(each.expr.type, each.type))
        for each in iterate_nodes(node)
    )


def _is_total_for_all_values(expression: Expr.Apply) -> bool:
    is_concatenation = expression.function_name == "_add" and isinstance(expression.type, Type.String)
    return is_concatenation or expression.function_name in _TOTAL_FUNCTIONS | _TOTAL_OPERATORS


def _can_operand_fail(evaluator: Evaluator, scope: Scope, expression: Expr.Base) -> bool:
    """Like can_fail, for an expression whose value is known."""
    operands = evaluator.iterate_pending_operands(expression, scope)
    return any(_can_part_fail(evaluator, scope, each, each.type) for each in operands)


def _can_repeat_key(evaluator: Evaluator, scope: Scope, expression: Expr.Base) -> bool:
    if not isinstance(expression, Expr.Map) or len(expression.items) < 2:
        return False
    keys = [evaluator.evaluate_operand(key, scope) for key, _ in expression.items]
    return len({str(key) for key in keys if not isinstance(key, Unknown)}) < len(keys)


def _can_part_fail(evaluator: Evaluator, scope: Scope, expression: Expr.Base, value_type: Type.Base) -> bool:
    def evaluate(part: Expr.Base) -> PartialValue:
        with evaluator.files.discard_reads():
            return evaluator.evaluate(part, scope)

    try:
        if not isinstance(evaluate(expression), Unknown):
            return _can_operand_fail(evaluator, scope, expression)
        if _can_repeat_key(evaluator, scope, expression):
            return True
        parts = list_literal_parts(expression, value_type)
        if not (parts or (_is_safe_coercion(expression.type, value_type) and _is_total(expression, evaluate))):
            return True
    except Error.RuntimeError:  # In a branch that a result may choose.
        return True
    parts = parts or [(each, each.type) for each in expression.children if isinstance(each, Expr.Base)]
    return any(_can_part_fail(evaluator, scope, *part) for part in parts if not isinstance(part[0], Expr.Ident))


def _is_total(expression: Expr.Base, evaluate: Callable[[Expr.Base], PartialValue]) -> bool:
    """Return whether the outermost operation of a pending expression accepts every value of its operands."""
    match expression:
        case Expr.Apply(function_name="_at", arguments=[array, index]):
            return list_items(evaluate(array)) is not None and not isinstance(evaluate(index), Unknown)
        case Expr.Apply(function_name="zip"):
            return list_items(evaluate(expression)) is not None
        case Expr.Apply(function_name="select_first", arguments=[Expr.Array(items=items), *_]):
            return not all(item.type.optional for item in items)
        case Expr.Apply(function_name="size", arguments=[file, *units]):
            return has_paths(file.type) and all(each.literal for each in units)
        case Expr.Apply(function_name="_div", arguments=[_, divisor]) if not getattr(evaluate(divisor), "value", 0):
            return False
        case Expr.Apply(function_name=name, arguments=operands) if name in _ARITHMETIC_FUNCTIONS:
            return all(_is_finite(each, evaluate) for each in operands)
        case Expr.Apply(function_name=name):
            return name in _TOTAL_FUNCTIONS
    return True


def _is_finite(expression: Expr.Base, evaluate: Callable[[Expr.Base], PartialValue]) -> bool:
    """Return whether expression is a finite number unless it fails. A Float that a command prints may be NaN."""
    if not isinstance(value := evaluate(expression), Unknown):
        return isinstance(value, Value.Int | Value.Float) and math.isfinite(value.value)
    match expression:
        case Expr.Base(type=Type.Int(optional=False)) | Expr.Apply(function_name="size"):
            return True
        case Expr.Get(expr=Expr.Ident(referee=Tree.Decl(expr=Expr.Base() as definition)), member=None):
            return isinstance(evaluate(definition), Unknown) and _is_finite(definition, evaluate)
        case Expr.Apply(function_name=name) if name in _ARITHMETIC_FUNCTIONS:
            return _is_total(expression, evaluate)
    return False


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


def _is_safe_coercion(source: Type.Base, target: Type.Base) -> bool:
    if isinstance(source, Type.Array) and isinstance(target, Type.Array) and target.optional >= source.optional:
        return source.nonempty >= target.nonempty and _is_safe_coercion(source.item_type, target.item_type)
    return source in (target, target.copy(optional=False))
