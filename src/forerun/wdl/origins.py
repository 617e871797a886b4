"""Finds where the text in a scatter's items comes from, since equal text of unrelated arrays is no common sample."""

from collections.abc import Hashable

from WDL import Expr, Tree, Type

from forerun.wdl.values import cache_by_identity, has_paths, has_text

Origins = frozenset[Hashable]


def find_item_origins(scatter: Tree.Scatter) -> Origins:
    """Return the declarations, outputs of calls, files' contents and members whose text the items can repeat."""
    return _find_origins(scatter.expr) or frozenset([str(scatter.expr)])


@cache_by_identity
def _find_origins(expression: Expr.Base) -> Origins:
    """A literal has none. Nor does a condition or an index, which only selects text."""
    if not (has_text(expression.type) or has_paths(expression.type)):
        return frozenset()
    match expression:
        case Expr.Ident(referee=Tree.Scatter() as scatter):
            return find_item_origins(scatter)
        case Expr.Ident(name=name, referee=referee):
            node = referee.final_referee if isinstance(referee, Tree.Gather) else referee
            definition = node.expr if isinstance(node, Tree.Decl) else None
            return (definition and _find_origins(definition)) or frozenset([name])
    children = (child for child in expression.children if isinstance(child, Expr.Base))
    origins = frozenset[Hashable]().union(*map(_find_origins, children))
    return frozenset([(str(expression), origins)]) if _is_separate_origin(expression) else origins


def _is_separate_origin(expression: Expr.Base) -> bool:
    """Two members of one value, or two of its collections, can list different things."""
    if isinstance(expression, Expr.Apply):
        is_collection = isinstance(expression.type, Type.Array | Type.Map)
        return expression.function_name.startswith("read_") or (expression.function_name == "_at" and is_collection)
    return isinstance(expression, Expr.Get) and expression.member is not None
