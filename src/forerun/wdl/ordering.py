"""Finds the inputs of a call that its callee does not use. They stand for `after`, which WDL 1.0 lacks."""

from collections.abc import Iterable, Iterator

from WDL import Error, Expr, Tree, Type

from forerun.wdl.evaluation import iterate_nodes
from forerun.wdl.runtime import USED_KEYS
from forerun.wdl.values import cache_by_identity, has_paths


@cache_by_identity
def list_ordering_inputs(call: Tree.Call) -> list[str]:
    assert call.callee
    return [name for name in call.inputs if name not in _list_used_names(call.callee)]


@cache_by_identity
def list_inspected_names(expression: Expr.Base) -> list[Expr.Base]:
    """Return the names in expression that need not delay its value, as in `defined(check.report)`."""

    def iterate_names(node: Error.SourceNode) -> Iterator[Expr.Base]:
        if isinstance(node, Expr.Get) and isinstance(node.expr, Expr.Ident):
            yield node
        elif getattr(node, "function_name", "") != "_at":  # The other items of an array do not count.
            for child in node.children:
                yield from iterate_names(child)

    return [
        name
        for node in iterate_nodes(expression)
        if isinstance(node, Expr.Apply) and node.function_name in ("basename", "defined", "length")
        for name in iterate_names(node)
    ]


@cache_by_identity
def _list_used_names(callee: Tree.Task | Tree.Workflow) -> set[str]:
    declarations = [node for node in iterate_nodes(callee) if isinstance(node, Tree.Decl)]
    roots: list[Error.SourceNode] = [each.expr for each in callee.outputs or () if each.expr]
    if isinstance(callee, Tree.Workflow):
        for node in iterate_nodes(callee):
            if isinstance(node, Tree.Call):
                roots += [each for name, each in node.inputs.items() if name not in list_ordering_inputs(node)]
            elif isinstance(node, Tree.Scatter | Tree.Conditional):
                roots.append(node.expr)
        return _collect_names(roots, declarations)
    staged = [each for each in declarations if has_paths(each.type) or each.decor.get("env")]
    roots += [callee.command, *staged, *(each for key, each in callee.runtime.items() if key in USED_KEYS)]
    # A number for an ignored key, such as `disks`, is usually a file's size. Waiting for it would cost a job per step.
    numbers = {each.name for each in declarations if isinstance(each.type, Type.Int | Type.Float)}
    sizes = numbers & _collect_names(callee.runtime.values(), declarations)
    return _collect_names(roots, declarations) | sizes | {each.name for each in staged}


def _collect_names(roots: Iterable[Error.SourceNode], declarations: list[Tree.Decl]) -> set[str]:
    """Return the names that roots refer to, directly or through declarations."""
    names: set[str] = set()
    while added := {node.name for root in roots for node in iterate_nodes(root) if type(node) is Expr.Ident} - names:
        names |= added
        roots = [each for each in declarations if each.name in added]
    return names
