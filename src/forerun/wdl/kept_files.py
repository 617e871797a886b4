"""Finds the files that a task's output section can name, before its command has run.

Only those are kept and audited, so that a log with a date in it fails no audit.
"""

from WDL import Error, Expr, Type

from forerun.wdl.evaluation import Evaluator, iterate_applications
from forerun.wdl.paths import WORK_DIRECTORY, CallOutput, select_match
from forerun.wdl.task_scope import TaskScope
from forerun.wdl.values import PartialValue, Unknown, has_paths, has_type, iterate_paths


def list_named_outputs(
    evaluator: Evaluator, scope: TaskScope, expression: Expr.Base, value_type: Type.Base
) -> list[CallOutput]:
    """Return the task's outputs that the value of expression can contain once it is coerced to value_type."""
    if not has_paths(value_type):
        return []
    try:
        value = evaluator.evaluate(expression, scope)
        if not isinstance(value, Unknown):
            return _list_own_outputs(scope, value.coerce(value_type.copy(optional=True)))
    except Error.RuntimeError:  # Either a branch that will not be taken, or the output section reports it.
        return []
    parts: list[tuple[Expr.Base, Type.Base]]
    match expression, value_type:
        case Expr.Apply(function_name="glob", arguments=[argument]), _:
            pattern = evaluator.evaluate(argument, scope)
            if isinstance(pattern, Unknown):
                return _list_own_outputs(scope, pattern)
            return list(filter(None, [scope.find_own_output(pattern.value, is_pattern=True)]))
        case Expr.IfThenElse(), _:
            parts = [(expression.consequent, value_type), (expression.alternative, value_type)]
            if not isinstance(condition := evaluator.evaluate(expression.condition, scope), Unknown):
                del parts[condition.value]
        case Expr.Apply(function_name="_at", arguments=[Expr.Apply(function_name="glob") as matches, key]), _:
            outputs = list_named_outputs(evaluator, scope, matches, matches.type)
            return select_match(outputs, key.literal and key.literal.value) or outputs
        case Expr.Apply(function_name="select_first" | "_at", arguments=[array, *rest]), _ if isinstance(
            array.type, Type.Array
        ):
            parts = [(array, Type.Array(value_type.copy(optional=True)))]
            parts += [(default, value_type) for default in rest if expression.function_name == "select_first"]
        case Expr.Apply(function_name="select_all", arguments=[array]), Type.Array():
            parts = [(array, Type.Array(value_type.item_type.copy(optional=True)))]
        case Expr.Array(), Type.Array():
            parts = [(item, value_type.item_type) for item in expression.items]
        case Expr.Pair(), Type.Pair():
            parts = [(expression.left, value_type.left_type), (expression.right, value_type.right_type)]
        case Expr.Struct(), Type.StructInstance(members=dict(members)):
            parts = [(member, members[name]) for name, member in expression.members.items() if name in members]
        case Expr.Apply(function_name="flatten", arguments=[array]), _:
            parts = [(array, Type.Array(value_type))]
        case Expr.Get(expr=Expr.Ident()), _ if not has_type(expression.type, (Type.String, Type.Any)):
            return []  # Another output, whose files are kept already.
        case _:
            return _list_own_outputs(scope, value)
    return [output for part in parts for output in list_named_outputs(evaluator, scope, *part)]


def list_inspected_outputs(evaluator: Evaluator, scope: TaskScope, expression: Expr.Base) -> list[CallOutput]:
    """Return the task's outputs that expression can list, read or measure."""
    outputs = []
    for application in iterate_applications(expression, "glob"):
        outputs += list_named_outputs(evaluator, scope, application, application.type)
    for application in iterate_applications(expression, "read_", "size"):
        argument = application.arguments[0]
        file_type = Type.File(optional=True)
        path_type = Type.Array(file_type) if isinstance(argument.type, Type.Array) else file_type
        outputs += list_named_outputs(
            evaluator, scope, argument, argument.type if has_paths(argument.type) else path_type
        )
    return outputs


def _list_own_outputs(scope: TaskScope, value: PartialValue) -> list[CallOutput]:
    if isinstance(value, Unknown):  # The command decides the names.
        return [CallOutput(scope.task_id, WORK_DIRECTORY)]
    return list(filter(None, (scope.find_own_output(path.value) for path in iterate_paths(value))))
