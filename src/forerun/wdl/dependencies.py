"""Finds the workflow nodes on which an expression depends: those of every name in it, whatever its value.

The one exception keeps samples independent. An item of a gathered array does not depend on the scatter's other
iterations, also after a function has rearranged the array.
"""

import json
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cache
from typing import Any, NamedTuple

from WDL import Error, Expr, Tree, Type, Value

from forerun.wdl.evaluation import get_member, iterate_nodes, list_items
from forerun.wdl.ordering import BLOCKED, SATISFIED, Prerequisites, merge_prerequisites
from forerun.wdl.partial_collections import (
    PARTIAL_FUNCTIONS,
    DerivedItem,
    derive_items,
    has_partial_items,
    list_partial_items,
)
from forerun.wdl.values import PartialValue, PendingError, Unknown, cache_by_identity, has_type, require_value

Evaluate = Callable[[Expr.Base], PartialValue]
PartGetter = Callable[[Any], "Dependencies"]  # Takes an index or a member's name, since a coercion can change a key.
FindEntry = Callable[[Expr.Base, Value.Base], int | None]  # Takes a map and a key, and returns its entry's index.
_KeyIndex = tuple[list[str | None], dict[str | None, int]]

# Item i of the result stems from item i of each operand. That makes item i of `range(length(x))` stand for `x[i]`.
_ITEMWISE_FUNCTIONS = {"prefix", "suffix", "quote", "squote", "range", "length", "_add", "_sub", "min", "max"}


class Dependencies(NamedTuple):
    """The prerequisites of a value."""

    total: Prerequisites = SATISFIED  # Of the whole value.
    common: Prerequisites = SATISFIED  # Those of total on which every item or member depends.
    get_part: PartGetter | None = None  # Returns the others of one part. May raise PendingError.
    get_partial_item: PartGetter | None = None  # Likewise, by an index among the partial items.
    scatter_depth: float = math.inf  # The least depth of a scatter to whose separate iterations its parts belong.

    def select_item(self, collection: PartialValue, key: object) -> "Dependencies":
        """Return those of one item of collection, which is the value. key selects among its partial items, if any."""
        return self.select_partial_item(key) if has_partial_items(collection) else self.select_part(key)

    def select_partial_item(self, key: object) -> "Dependencies":
        if self.get_partial_item is None:
            return create_dependencies(self.total)
        return self._replace(get_part=self.get_partial_item).select_part(key)

    def select_part(self, key: object) -> "Dependencies":
        try:
            return (self.get_part(key) if self.get_part else Dependencies()).add_prerequisites(self.common)
        except PendingError:
            return create_dependencies(self.total)

    def add_prerequisites(self, added: Prerequisites) -> "Dependencies":
        return self if added is SATISFIED else merge_dependencies([self, create_dependencies(added)])


def create_dependencies(prerequisites: Prerequisites) -> Dependencies:
    return Dependencies(prerequisites, prerequisites)


def merge_dependencies(operands: Sequence[Dependencies]) -> Dependencies:
    """Each part of the result depends on the same part of every operand."""
    total = merge_prerequisites(each.total for each in operands)
    if not (separable := [each for each in operands if each.common is not each.total]):
        return create_dependencies(total)
    getters = [each.get_part for each in separable if each.get_part]
    return Dependencies(
        total,
        merge_prerequisites(each.common for each in operands),
        getters[0] if len(getters) == 1 else lambda key: merge_dependencies([get_part(key) for get_part in getters]),
        lambda key: merge_dependencies([each.select_partial_item(key) for each in separable]),
        min(each.scatter_depth for each in separable),
    )


def gather_dependencies(items: Sequence[Dependencies], scatter_depth: float, are_samples: bool = False) -> Dependencies:
    return Dependencies(
        merge_prerequisites((each.total for each in items), are_samples),
        get_part=lambda index: items[index] if index in range(len(items)) else Dependencies(),
        scatter_depth=min([scatter_depth, *(each.scatter_depth for each in items)]),
    )


def gather_partial_dependencies(items: Mapping[int, Dependencies], scatter_depth: float) -> Dependencies:
    """items are those of the expanded iterations of a scatter over partial items, by index."""
    blocked = create_dependencies(BLOCKED)
    return Dependencies(
        BLOCKED, SATISFIED, lambda index: blocked, lambda index: items.get(index, blocked), scatter_depth
    )


def find_dependencies(
    expression: Expr.Base, get_dependencies: Callable[[str], Dependencies], evaluate: Evaluate, find_entry: FindEntry
) -> Dependencies:
    """get_dependencies takes a name. evaluate must return Unknown for an expression that fails."""
    if isinstance(expression, Expr.Ident):
        return get_dependencies(expression.name)
    children = [child for child in expression.children if isinstance(child, Expr.Base)]
    operands = [find_dependencies(child, get_dependencies, evaluate, find_entry) for child in children]
    merged = operands[0] if len(operands) == 1 else merge_dependencies(operands)
    if merged.common is merged.total:
        return merged
    match expression:
        case Expr.Get(member=member):
            return merged.select_part(member) if member else merged
        case Expr.Array():
            return _combine_parts(dict(enumerate(operands)))
        case Expr.Pair():
            return _combine_pair(*operands)
        case Expr.Struct(members=members):
            return _combine_parts(dict(zip(members, operands, strict=True)))
        case Expr.Map(type=Type.Map(item_type=(_, item_type))):
            list_values = cache(lambda: list(map(evaluate, children[1::2])))

            def get_entry(key: object) -> Dependencies:
                if not (isinstance(key, int) and key < len(operands) // 2):
                    return merged
                return _merge_by_key(item_type, operands[1::2], list_values, lambda: key)

            keys = merge_prerequisites(each.total for each in operands[::2])
            return merged._replace(get_part=cache(get_entry)).add_prerequisites(keys)
        case Expr.IfThenElse():
            return _merge_choices(expression, children[1:], operands[1:], evaluate).add_prerequisites(operands[0].total)
        case Expr.Apply(function_name="select_first", arguments=[Expr.Array(items=items), *_]):
            choices = [*map(operands[0].select_part, range(len(items))), *operands[1:]]
            return _merge_choices(expression, [*items, *children[1:]], choices, evaluate)
        case Expr.Apply(function_name="_at") if isinstance(key := evaluate(children[1]), Value.Base):
            if not isinstance(children[0].type, Type.Map):
                part = operands[0].select_part(key.value)
            elif not has_partial_items(evaluate(children[0])):
                part = operands[0].select_part(find_entry(children[0], key))
            elif isinstance(evaluate(expression), Value.Base):
                part = create_dependencies(operands[0].select_partial_item(find_entry(children[0], key)).total)
            else:
                part = operands[0].select_part(None)
            return part.add_prerequisites(operands[1].total)
        case Expr.Apply(function_name=name) if name in _ITEMWISE_FUNCTIONS:
            return merged
        case Expr.Apply(function_name=name):
            evaluate_argument = cache(lambda index: evaluate(children[index]))
            if get_part := _rearrange_parts(name, operands, evaluate_argument):
                get_partial_item = _rearrange_partial_items(name, operands[0], evaluate_argument)
                return merged._replace(get_part=get_part, get_partial_item=get_partial_item)
    return create_dependencies(merged.total)


@cache_by_identity
def list_itemized_names(workflow: Tree.Workflow) -> set[str]:
    """Return the names from which workflow takes single items, by an index or a scatter."""
    declarations, roots = {}, list[Expr.Base]()
    for node in iterate_nodes(workflow):
        match node:
            case Tree.Decl(name=name, expr=Expr.Base() as expression):
                declarations[name] = expression
            case Tree.Scatter(expr=expression) | Expr.Apply(function_name="_at", arguments=[expression, _]):
                roots.append(expression)
            case Tree.Call(callee=Tree.Workflow() as callee, inputs=inputs):
                roots += [inputs[name] for name in inputs.keys() & list_itemized_names(callee)]
    names: set[str] = set()
    while added := {node.name for root in roots for node in iterate_nodes(root) if type(node) is Expr.Ident} - names:
        names |= added
        roots = [declarations[name] for name in added & declarations.keys()]
    return names


def _merge_choices(
    expression: Expr.Base, choices: Sequence[Expr.Base], operands: Sequence[Dependencies], evaluate: Evaluate
) -> Dependencies:
    """expression has the value of one of choices."""
    list_values = cache(lambda: list(map(evaluate, choices)))

    @cache
    def find_chosen_position() -> int:
        if isinstance(expression, Expr.IfThenElse):
            return 0 if require_value(evaluate(expression.condition)).value else 1
        return next((position for position, each in enumerate(list_values()) if not isinstance(each, Value.Null)), 0)

    return _merge_by_key(expression.type, operands, list_values, find_chosen_position)


def _merge_by_key(
    value_type: Type.Base,
    operands: Sequence[Dependencies],
    list_values: Callable[[], list[PartialValue]],
    find_chosen_position: Callable[[], int],
) -> Dependencies:
    """An entry of a map depends on the entry with its key in each choice, at any depth of value_type."""
    merged = merge_dependencies(operands)
    if not (merged.get_part and has_type(value_type, (Type.Map,))):
        return merged

    def merge_parts(part_type: Type.Base, parts: list[Dependencies], keys: Sequence[object]) -> Dependencies:
        list_parts = cache(lambda: list(map(_get_value_part, list_values(), keys)))
        return _merge_by_key(part_type, parts, list_parts, find_chosen_position)

    def get_part(key: Any) -> Dependencies:
        _require_key_type(key, int if isinstance(value_type, Type.Array) else str)
        members = getattr(value_type, "members", None)
        part_type = members[key] if members else list(value_type.parameters)[key == "right"]
        return merge_parts(part_type, [each.select_part(key) for each in operands], [key] * len(operands))

    if not isinstance(map_type := value_type, Type.Map):
        return merged._replace(get_part=get_part)

    def get_entry(index: object) -> Dependencies:
        if not isinstance(index, int):
            raise PendingError
        keys, _ = _index_keys(list_values()[find_chosen_position()], map_type)
        if index >= len(keys) or keys[index] is None:
            raise PendingError
        parts, entries = [], []
        for position, (operand, value) in enumerate(zip(operands, list_values(), strict=True)):
            _, indices = _index_keys(value, map_type)
            entries.append(entry := index if position == find_chosen_position() else indices.get(keys[index]))
            if entry is not None:
                parts.append(operand.select_item(value, entry))
            else:
                parts.append(create_dependencies(operand.total if None in indices else SATISFIED))
        return merge_parts(map_type.item_type[1], parts, entries)

    return merged._replace(get_part=get_entry, get_partial_item=get_entry)


def _get_value_part(value: PartialValue, key: object) -> PartialValue:
    """key is a member's name or the index of an item or an entry. Returns Null if value has no such part."""
    if key is None or isinstance(value, Value.Null):
        return Value.Null()
    if isinstance(value, Value.Map):
        return value.value[key][1] if isinstance(key, int) else Unknown()
    if not isinstance(key, int):
        return get_member(value, str(key))
    if (items := value.value if isinstance(value, Value.Array) else getattr(value, "items", None)) is None:
        return Unknown()
    return items[key] if key in range(len(items)) else Value.Null()


def _index_keys(value: PartialValue, map_type: Type.Map) -> _KeyIndex:
    """Return _list_keys and the index of each key. Each iteration of a scatter may ask for the same value."""
    indexes, cache_key = _get_key_indexes(value), (id(value), str(map_type))  # A copy of value shares the cache.
    if cache_key not in indexes:
        keys = _list_keys(value, map_type)
        indexes[cache_key] = value, (keys, {key: index for index, key in enumerate(keys)})
    return indexes[cache_key][1]


@cache_by_identity
def _get_key_indexes(value: PartialValue) -> dict[tuple[int, str], tuple[PartialValue, _KeyIndex]]:
    return {}


def _list_keys(value: PartialValue, map_type: Type.Map) -> list[str | None]:
    """Return the encoded key of each entry or partial item of value as a map_type, or None where it is unknown."""

    def encode_entry(entry: PartialValue) -> str | None:
        key = entry.members.get("left") if isinstance(entry, Unknown) else entry.value[0]
        with suppress(Error.RuntimeError, FileNotFoundError):
            return _encode_key(key.coerce(map_type.item_type[0])) if isinstance(key, Value.Base) else None
        return None

    if isinstance(value, Value.Map):
        return [encode_entry(Value.Pair(Type.Any(), Type.Any(), entry)) for entry in value.value]
    return [] if isinstance(value, Value.Null) else list(map(encode_entry, list_partial_items(value)))


def _encode_key(key: Value.Base) -> str:
    return json.dumps(key.json, sort_keys=True)


def _combine_parts(parts: Mapping[Any, Dependencies]) -> Dependencies:
    def get_part(key: object) -> Dependencies:
        _require_key_type(key, type(next(iter(parts), key)))
        return parts.get(key, Dependencies())

    return merge_dependencies(list(parts.values()))._replace(get_part=get_part)


def _require_key_type(key: object, key_type: type) -> None:
    """The type differs if an entry's index is unknown, or after a coercion between a map and a struct."""
    if not isinstance(key, key_type):
        raise PendingError


def _combine_pair(left: Dependencies, right: Dependencies) -> Dependencies:
    return _combine_parts({"left": left, "right": right})


def _rearrange_parts(
    function_name: str, operands: list[Dependencies], evaluate_argument: Callable[[int], PartialValue]
) -> PartGetter | None:
    """Return get_part for the result of a function, if it only moves items. evaluate_argument takes a position."""
    first, last = operands[0], operands[-1]

    @cache
    def index_sources() -> dict[object, list[Dependencies]] | None:
        """Returns None instead of raising PendingError, which the cache would not store."""
        sources: dict[object, list[Dependencies]] = {}
        try:
            for key, source in _iterate_sources(function_name, first, evaluate_argument(0)):
                sources.setdefault(key, []).append(source)
        except PendingError:
            return None
        return sources

    def list_sources(key: object) -> list[Dependencies]:
        if (sources := index_sources()) is None:
            raise PendingError
        _require_key_type(key, str if function_name == "unzip" else int)
        return sources.get(key, [])

    def get_cross_item(index: int) -> Dependencies:
        row, column = divmod(index, len(require_value(evaluate_argument(1)).value) or 1)
        return _combine_pair(first.select_part(row), last.select_part(column))

    def get_chunk(index: int) -> Dependencies:
        size = require_value(evaluate_argument(1)).value
        indices = range(len(require_value(evaluate_argument(0)).value))[index * size : (index + 1) * size]
        return gather_dependencies(list(map(first.select_part, indices)), first.scatter_depth)

    def gather_sources(key: object) -> Dependencies:
        return gather_dependencies(list_sources(key), first.scatter_depth, first.total.sample_count > 0)

    @cache
    def are_rows_iterations() -> bool:
        """Otherwise a row has several iterations, so the cells of a column may belong to one sample."""
        rows = map(first.select_part, range(len(_require_items(evaluate_argument(0)))))
        return all(row.scatter_depth > first.scatter_depth for row in rows)

    def get_column(index: int) -> Dependencies:
        cells = list_sources(index)
        return gather_sources(index) if are_rows_iterations() else _combine_parts(dict(enumerate(cells)))

    match function_name:
        case "chunk":
            return get_chunk
        case "zip":
            return lambda index: _combine_pair(first.select_part(index), last.select_part(index))
        case "cross":
            return get_cross_item
        case "select_all" | "flatten" | "as_map" | "as_pairs" | "keys" | "values":
            return lambda key: merge_dependencies(list_sources(key))
        case "transpose":
            return cache(get_column)
        case "collect_by_key" | "unzip":
            return cache(gather_sources)
    return None


def _rearrange_partial_items(
    function_name: str, operand: Dependencies, evaluate_argument: Callable[[int], PartialValue]
) -> PartGetter | None:
    """Return get_partial_item for the result of a function."""
    if function_name not in PARTIAL_FUNCTIONS:
        return None

    @cache
    def index_items() -> dict[object, DerivedItem]:
        return dict(enumerate(derive_items(function_name, evaluate_argument(0))))

    def get_partial_item(key: object) -> Dependencies:
        if key not in index_items():
            raise PendingError
        dependencies = operand
        for collection, index in index_items()[key].sources:
            dependencies = dependencies.select_item(collection, index)
        return dependencies

    return get_partial_item


def _iterate_sources(name: str, operand: Dependencies, value: PartialValue) -> Iterable[tuple[object, Dependencies]]:
    """Pair each part of operand with the part of the result of the function name that holds it."""
    if name in ("as_pairs", "keys", "values"):
        parts = map(operand.select_part, range(len(require_value(value).value)))
        return enumerate(_combine_pair(Dependencies(), each) if name == "as_pairs" else each for each in parts)
    items = [(item, operand.select_part(index)) for index, item in enumerate(_require_items(value))]
    if name == "select_all":
        return enumerate(part for item, part in items if not isinstance(require_value(item), Value.Null))
    if name == "unzip":
        return ((member, part.select_part(member)) for _, part in items for member in ("left", "right"))
    if name in ("as_map", "collect_by_key"):
        keys = [_encode_key(require_value(item).value[0]) for item, _ in items]
        indices = {key: index for index, key in enumerate(dict.fromkeys(keys))}
        return ((indices[key], part.select_part("right")) for key, (_, part) in zip(keys, items, strict=True))
    cells = ((column, part.select_part(column)) for row, part in items for column in range(len(_require_items(row))))
    return cells if name == "transpose" else enumerate(part for _, part in cells)


def _require_items(value: PartialValue) -> list[PartialValue]:
    if (items := list_items(value)) is None:
        raise PendingError
    return items
