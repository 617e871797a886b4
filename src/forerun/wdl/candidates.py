"""Finds the files that an undecided value may come to name. A sample is not released while it lacks one of them."""

from abc import abstractmethod
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from WDL import Expr, Tree

from forerun.wdl.evaluation import Evaluator, Scope, list_items
from forerun.wdl.manifests import iterate_referenced_outputs
from forerun.wdl.paths import CallOutput
from forerun.wdl.values import Unknown, are_outputs_listed, has_paths, has_text, iterate_outputs


class Operand(NamedTuple):
    """A name or an expression from which a value takes paths or text."""

    scope: "TracedScope"
    term: str | Expr.Base
    is_container: bool = False  # The value is one of its items, and is Unknown.


class TracedScope(Scope):
    @abstractmethod
    def find_defining_scope(self, name: str) -> "TracedScope": ...

    @abstractmethod
    def list_operands(self, name: str) -> list[Operand]:
        """name is defined in this scope."""


def iterate_candidates(
    roots: Iterable[Operand], evaluator: Evaluator, calls: Mapping[str, tuple[TracedScope, Tree.Call]]
) -> Iterator[CallOutput]:
    """calls are by task id. A file that a command writes can name any of its call's inputs."""
    stack, visited = [(each, False) for each in roots], set[object]()
    while stack:
        (scope, term, is_container), is_read = stack.pop()
        if isinstance(term, Expr.Get) and isinstance(term.expr, Expr.Ident) and not term.member:
            term = term.expr
        term = term.name if isinstance(term, Expr.Ident) else term
        scope = scope.find_defining_scope(term) if isinstance(term, str) else scope
        if (key := (id(scope), term if isinstance(term, str) else id(term), is_container, is_read)) in visited:
            continue
        visited.add(key)
        value = scope.get_value(term) if isinstance(term, str) else evaluator.evaluate_operand(term, scope)
        has_known_shape = not isinstance(value, Unknown) or value.is_defined
        if not (is_container and has_known_shape):
            for output in (*iterate_outputs(value), *iterate_referenced_outputs(value, evaluator.files)):
                yield output
                if is_read and output.task_id in calls and not evaluator.files.is_committed(output.task_id):
                    caller, call = calls[output.task_id]
                    stack += [(each, False) for each in select_operands(caller, call.inputs.values())]
        if isinstance(value, Unknown) and (is_read or not are_outputs_listed(value)):
            operands = scope.list_operands(term) if isinstance(term, str) else _list_operands(term, scope, evaluator)
            is_read = is_read or getattr(term, "function_name", "").startswith("read_")
            stack += [(each._replace(is_container=each.is_container or has_known_shape), is_read) for each in operands]


def select_operands(scope: TracedScope, expressions: Iterable[object]) -> list[Operand]:
    """Return those of expressions that can hold a path."""
    typed = (each for each in expressions if isinstance(each, Expr.Base))
    return [Operand(scope, each) for each in typed if has_paths(each.type) or has_text(each.type)]


def _list_operands(expression: Expr.Base, scope: TracedScope, evaluator: Evaluator) -> list[Operand]:
    def is_known(part: Expr.Base) -> bool:
        return not isinstance(evaluator.evaluate_operand(part, scope), Unknown)

    match expression:
        case Expr.Apply(function_name="basename"):
            return []
        case Expr.Apply(function_name="_at", arguments=[array, index]) if is_known(index):
            return [Operand(scope, array, list_items(evaluator.evaluate_operand(array, scope)) is not None)]
        case Expr.IfThenElse(condition=condition) if is_known(condition):
            is_true = getattr(evaluator.evaluate_operand(condition, scope), "value", None)
            return [Operand(scope, expression.consequent if is_true else expression.alternative)]
    return select_operands(scope, expression.children)
