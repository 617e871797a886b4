"""Finds the files that a task's output section can name, before its command has run.

Only those are kept and audited, so that a log with a date in it fails no audit.
"""

from WDL import Error, Expr, Type, Value

from forerun.wdl.evaluation import Evaluator, iterate_nodes
from forerun.wdl.paths import WORK_DIRECTORY, CallOutput, select_match
from forerun.wdl.task_scope import TaskScope
from forerun.wdl.values import Unknown, cache_by_identity, has_paths, has_type, iterate_paths

TypedExpression = tuple[Expr.Base, Type.Base]


def find_named_outputs(
    evaluator: Evaluator, scope: TaskScope, expression: Expr.Base, value_type: Type.Base
) -> dict[CallOutput, bool]:
    """Return the task's outputs that the value of expression can contain once it is coerced to value_type.

    Each maps to whether the value contains it whenever it exists. Only such outputs can be published in advance.
    """
    if not has_paths(value_type):
        return {}
    try:
        if isinstance(expression, Expr.Apply) and expression.function_name == "glob":
            value = evaluator.evaluate(expression.arguments[0], scope)
            if not isinstance(value, Unknown):
                return dict.fromkeys(filter(None, [scope.find_glob_pattern(value.value)]), True)
        elif not isinstance(value := evaluator.evaluate(expression, scope), Unknown):
            return dict.fromkeys(list_own_outputs(scope, value.coerce(value_type.copy(optional=True))), True)
    except Error.RuntimeError:  # Either a branch that will not be taken, or the output section reports it.
        return {}
    parts: list[TypedExpression] = []
    candidates: list[TypedExpression] = []  # The task's result decides which of them are part of the value.
    match expression, value_type:
        case Expr.IfThenElse(), _:
            candidates = [(expression.consequent, value_type), (expression.alternative, value_type)]
            if not isinstance(condition := evaluator.evaluate(expression.condition, scope), Unknown):
                parts, candidates = [candidates[not condition.value]], []
        case Expr.Apply(function_name="_at", arguments=[Expr.Apply(function_name="glob") as matches, key]), _:
            patterns = find_named_outputs(evaluator, scope, matches, matches.type)
            selected = select_match(list(patterns), key.literal and key.literal.value)
            return dict.fromkeys(patterns, False) | dict.fromkeys(selected, True)
        case Expr.Apply(function_name="select_first" | "_at", arguments=[array, *rest]), _ if isinstance(
            array.type, Type.Array
        ):
            candidates = [(array, Type.Array(optional_type := value_type.copy(optional=True)))]
            if expression.function_name == "select_first":
                candidates += [(default, value_type) for default in rest]
                parts = [(first, optional_type) for first in getattr(array, "items", ())[:1]]
        case Expr.Apply(function_name="select_all", arguments=[array]), Type.Array():
            parts = [(array, Type.Array(value_type.item_type.copy(optional=True)))]
        case _ if parts := list_literal_parts(expression, value_type):
            pass
        case Expr.Apply(function_name="flatten", arguments=[array]), _:
            parts = [(array, Type.Array(value_type))]
        case Expr.Get(expr=Expr.Ident(name=name)), _ if not has_type(expression.type, (Type.String, Type.Any)):
            if not (other := scope.get_output_expression(name)):
                return {}
            (candidates if expression.member else parts).append(other)
        case Expr.Apply(function_name=name), _ if name.startswith("write_"):
            return {}
        case _:
            return dict.fromkeys(_predict_outputs(evaluator, scope, expression, value_type), False)
    outputs = {output: False for part in candidates for output in find_named_outputs(evaluator, scope, *part)}
    for part in parts:
        for output, is_certain in find_named_outputs(evaluator, scope, *part).items():
            outputs[output] = is_certain or outputs.get(output, False)
    return outputs


def list_literal_parts(expression: Expr.Base, value_type: Type.Base) -> list[TypedExpression]:
    """Return the parts of an array, pair, map or struct literal, with their types in value_type."""
    match expression, value_type:
        case Expr.Array(), Type.Array():
            return [(item, value_type.item_type) for item in expression.items]
        case Expr.Pair(), Type.Pair():
            return [(expression.left, value_type.left_type), (expression.right, value_type.right_type)]
        case Expr.Map(), Type.Map():
            return [part for item in expression.items for part in zip(item, value_type.item_type, strict=True)]
        case Expr.Struct(), Type.StructInstance(members=dict(members)):
            return [(member, members[name]) for name, member in expression.members.items() if name in members]
    return []


def _predict_outputs(
    evaluator: Evaluator, scope: TaskScope, expression: Expr.Base, value_type: Type.Base
) -> list[CallOutput]:
    """Predict names that depend on the result. For a missed file, the call is executed again."""
    try:
        with evaluator.files.discard_reads():
            value = evaluator.evaluate(expression, scope.substitute_patterns())
        if isinstance(value, Unknown):
            return [CallOutput(scope.task_id, WORK_DIRECTORY)]  # The command prints the names.
        paths = iterate_paths(value.coerce(value_type.copy(optional=True)))
        patterns = [(scope.find_own_pattern(path.value), isinstance(path, Value.Directory)) for path in paths]
        return [pattern._replace(matches_directories=is_directory) for pattern, is_directory in patterns if pattern]
    except Error.RuntimeError:
        return []


@cache_by_identity
def list_inspected_arguments(expression: Expr.Base) -> list[TypedExpression]:
    """Return the parts of expression that name the files which it lists, reads or measures."""
    parts: list[TypedExpression] = []
    for node in iterate_nodes(expression):
        if isinstance(node, Expr.Apply) and node.function_name == "glob":
            parts.append((node, node.type))
        elif isinstance(node, Expr.Apply) and node.function_name.startswith(("read_", "size")):
            argument, file_type = node.arguments[0], Type.File(optional=True)
            path_type = Type.Array(file_type) if isinstance(argument.type, Type.Array) else file_type
            parts.append((argument, argument.type if has_paths(argument.type) else path_type))
    return parts


def list_own_outputs(scope: TaskScope, value: Value.Base) -> list[CallOutput]:
    return list(filter(None, (scope.find_own_output(path.value) for path in iterate_paths(value))))
