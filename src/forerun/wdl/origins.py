"""Finds where the text in a scatter's items comes from, since equal text of unrelated arrays is no common sample."""

from collections.abc import Hashable, Iterable

from WDL import Expr, Tree, Type

from forerun.wdl.values import cache_by_identity, has_paths, has_text

Origins = frozenset[Hashable]
# Selects a part of a value, whatever arrays lie between. A map counts as an array of pairs.
MemberPath = tuple[str, ...]


def find_item_origins(scatter: Tree.Scatter, path: MemberPath = ()) -> Origins:
    """Return the declarations, outputs of calls, files' contents and members whose text the items can repeat."""
    return _find_origins(scatter.expr, path) or frozenset([(str(scatter.expr), path)])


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
            return (definition and _find_origins(definition, path)) or frozenset([(name, path)])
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
    return frozenset([(str(expression), origins, path)]) if _is_separate_origin(expression) else origins


def _merge_origins(expressions: Iterable[Expr.Base], path: MemberPath) -> Origins:
    return frozenset[Hashable]().union(*(_find_origins(each, path) for each in expressions))


def _is_separate_origin(expression: Expr.Base) -> bool:
    """Two reads of one file, or two collections in one value, can list different things."""
    is_collection = isinstance(expression.type, Type.Array | Type.Map)
    name = expression.function_name if isinstance(expression, Expr.Apply) else ""
    return name.startswith("read_") or (name == "_at" and is_collection)
