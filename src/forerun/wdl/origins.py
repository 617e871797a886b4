"""Finds where the text in a scatter's items comes from, since equal text of unrelated arrays is no common sample."""

from collections.abc import Hashable, Iterable
from typing import NamedTuple

from WDL import Expr, Tree, Type

from forerun.wdl.evaluation import iterate_nodes
from forerun.wdl.partial_collections import PARTIAL_FUNCTIONS
from forerun.wdl.values import cache_by_identity, has_paths, has_text

# Selects a part of a value, whatever arrays lie between. A map counts as an array of pairs.
MemberPath = tuple[str, ...]
_ANY_INDEX = ""  # Varies with a scatter's variable.
# These return their operands' texts unchanged.
_SELECTING_FUNCTIONS = {
    *PARTIAL_FUNCTIONS,
    *("_at", "select_first", "zip", "unzip", "cross", "transpose", "chunk", "collect_by_key"),
}


class Origin(NamedTuple):
    """A part of a declaration, of a call's output, of a literal, or of what a function reads from a file."""

    root: Hashable
    path: MemberPath
    indices: tuple[str, ...] = ()  # The expressions that select nested collections, which can list different things.
    edits: tuple[str, ...] = ()  # The expressions that have made another text of it.


Origins = frozenset[Origin]


def have_common_origin(first: Origins, second: Origins) -> bool:
    """Return whether an origin among first equals, contains or is part of one among second, whatever the edits."""
    return any(
        left.root == right.root and _is_nested(left.path, right.path) and _is_nested(left.indices, right.indices)
        for left in first
        for right in second
    )


def _is_nested(first: tuple[str, ...], second: tuple[str, ...]) -> bool:
    return all(left == right or _ANY_INDEX in (left, right) for left, right in zip(first, second, strict=False))


def _describe_index(index: Expr.Base) -> str:
    referees = (each.referee for each in iterate_nodes(index) if isinstance(each, Expr.Ident))
    return _ANY_INDEX if any(isinstance(each, Tree.Scatter) for each in referees) else str(index)


def find_item_origins(scatter: Tree.Scatter, path: MemberPath = ()) -> Origins:
    """Return the declarations, outputs of calls, files' contents and members whose text the items can repeat."""
    return _find_origins(scatter.expr, path) or frozenset([Origin(str(scatter.expr), path)])


def _find_origins(expression: Expr.Base, path: MemberPath) -> Origins:
    if path not in (origins_by_path := _get_origin_cache(expression)):
        origins_by_path[path] = _compute_origins(expression, path)
    return origins_by_path[path]


@cache_by_identity
def _get_origin_cache(expression: Expr.Base) -> dict[MemberPath, Origins]:
    return {}


def _compute_origins(expression: Expr.Base, path: MemberPath) -> Origins:
    """A literal has none. Nor does a condition or an index, which only selects text."""
    if not (has_text(expression.type) or has_paths(expression.type)):
        return frozenset()
    children = [child for child in expression.children if isinstance(child, Expr.Base)]
    match expression, path:
        case Expr.Ident(referee=Tree.Scatter() as scatter), _:
            return find_item_origins(scatter, path)
        case Expr.Ident(name=name, referee=referee), _:
            node = referee.final_referee if isinstance(referee, Tree.Gather) else referee
            definition = node.expr if isinstance(node, Tree.Decl) else None
            return (definition and _find_origins(definition, path)) or frozenset([Origin(name, path)])
        case Expr.Get(member=str(member)), _:
            return _find_origins(children[0], (member, *path))
        case Expr.Struct(members=members), [member, *_] if member in members:
            return _find_origins(members[member], path[1:])
        case Expr.Pair() | Expr.Map() | Expr.Apply(function_name="zip" | "cross"), ["left" | "right", *_]:
            return _merge_origins(children[path[0] == "right" :: 2], path[1:])
        case Expr.Apply(function_name="keys"), _:
            return _find_origins(children[0], ("left", *path))
        case Expr.Apply(function_name="values" | "_at"), _ if isinstance(children[0].type, Type.Map):
            origins = _find_origins(children[0], ("right", *path))
        case _:
            origins = _merge_origins(children, path)
    function_name = expression.function_name if isinstance(expression, Expr.Apply) else ""
    if function_name.startswith("read_"):
        return frozenset([Origin((str(expression), _merge_origins(children, ())), path)])
    if isinstance(expression, Expr.String) or (function_name and function_name not in _SELECTING_FUNCTIONS):
        return frozenset(each._replace(edits=(*each.edits, str(expression))) for each in origins)
    if function_name == "_at" and isinstance(expression.type, Type.Array | Type.Map):
        return frozenset(each._replace(indices=(*each.indices, _describe_index(children[1]))) for each in origins)
    return origins


def _merge_origins(expressions: Iterable[Expr.Base], path: MemberPath) -> Origins:
    return frozenset[Origin]().union(*(_find_origins(each, path) for each in expressions))
