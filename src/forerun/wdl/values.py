"""Values that may depend on results which are not committed yet."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache
from itertools import cycle
from operator import is_
from typing import TypeVar

from WDL import Error, Type, Value

from forerun.wdl.paths import CallOutput, parse_output_path

T = TypeVar("T")
U = TypeVar("U")
PathValue = Value.File | Value.Directory


def cache_by_identity(function: Callable[[T], U]) -> Callable[[T], U]:
    """Store the result of function in its argument, a node or a type of miniwdl. Those are not hashable."""
    attribute = f"_forerun_{function.__name__}"

    def get_result(argument: T) -> U:
        if attribute not in (attributes := argument.__dict__):
            attributes[attribute] = function(argument)
        result: U = attributes[attribute]
        return result

    return get_result


class Unknown:
    """A value that a later expansion may know. It is no miniwdl value, so no function can mistake it for one."""

    def __init__(
        self,
        outputs: Iterable[CallOutput] = (),
        items: "Sequence[PartialValue] | None" = None,
        members: "Mapping[str, PartialValue] | None" = None,
        is_listed: bool = False,
        is_glob: bool = False,
        list_operands: "Callable[[], Iterable[PartialValue]]" = tuple,
        list_partial_items: "PartialItemLister | None" = None,
    ) -> None:
        self.outputs = list(outputs)  # It contains each that exists. An omitted one is published later.
        self.items = items  # Of an array whose length is known.
        self.members = members or {}  # Of a struct or a pair.
        self.is_listed = is_listed  # Of the calls that are expanded so far, it can name no other output.
        self.is_glob = is_glob  # It is an array of the matches of outputs, with no other item.
        self.list_operands = list_operands  # The values from which it is built, except alternatives of a choice.
        self.list_partial_items = list_partial_items  # Of a collection without items. See partial_collections.py.

    @property
    def is_defined(self) -> bool:
        """Whether the value is known not to be None."""
        return self.items is not None or bool(self.members)

    @property
    def children(self) -> "list[PartialValue]":
        """The items or members, as in a value of miniwdl."""
        return [*(self.items or ()), *self.members.values()]


PartialValue = Value.Base | Unknown
PartialItemLister = Callable[[], Sequence[PartialValue]]


class PendingError(Error.RuntimeError):
    """An expression needs an Unknown."""

    def __init__(self) -> None:
        super().__init__("the value depends on an uncommitted call")


def require_value(value: PartialValue) -> Value.Base:
    if isinstance(value, Unknown):
        raise PendingError
    return value


def create_array(items: Sequence[PartialValue]) -> PartialValue:
    known = [item for item in items if not isinstance(item, Unknown)]
    if len(known) < len(items):
        return Unknown(items=items)
    return Value.Array(known[0].type if known else Type.Any(), known)


def coerce_known_value(value: Value.Base, value_type: Type.Base) -> Value.Base:
    """Like miniwdl's method, which is slow even for a value that has the type already."""
    is_unchanged = type(value.type) is type(value_type) and (
        vars(value.type).get("members") is vars(value_type).get("members")
        if type(value) is Value.Struct
        else not tuple(value_type.parameters)
    )
    return value if is_unchanged else value.coerce(value_type)


def convert_parts(
    value: Unknown, value_type: Type.Base, convert: Callable[[PartialValue, Type.Base], PartialValue]
) -> Unknown:
    """Apply convert to each item or member of value, with its type in value_type."""
    if value.items is not None and isinstance(value_type, Type.Array):
        return Unknown(items=[convert(item, value_type.item_type) for item in value.items])
    types = value_type.members if isinstance(value_type, Type.StructInstance) else None
    if isinstance(value_type, Type.Pair):
        types = {"left": value_type.left_type, "right": value_type.right_type}
    if value.members and types:
        members = {name: convert(each, types[name]) for name, each in value.members.items() if name in types}
        return Unknown(members=members)
    list_partial_items = _convert_partial_items(value, value_type, convert)
    if not has_paths(value_type):
        is_listed = not (has_text(value_type) and can_contain_outputs(value))
        return Unknown(is_listed=is_listed, list_operands=lambda: [value], list_partial_items=list_partial_items)
    return Unknown(
        iterate_outputs(value),
        is_listed=are_outputs_listed(value),
        is_glob=value.is_glob,
        list_operands=value.list_operands,
        list_partial_items=list_partial_items,
    )


def _convert_partial_items(
    value: Unknown, value_type: Type.Base, convert: Callable[[PartialValue, Type.Base], PartialValue]
) -> PartialItemLister | None:
    if (list_items := value.list_partial_items) is None or not isinstance(value_type, Type.Array | Type.Map):
        return None
    item_type = Type.Pair(*value_type.item_type) if isinstance(value_type, Type.Map) else value_type.item_type

    def convert_item(item: PartialValue) -> PartialValue:
        with suppress(Error.RuntimeError, FileNotFoundError):  # Only that item's sample is blocked.
            return convert(item, item_type)
        return Unknown()

    return cache(lambda: list(map(convert_item, list_items())))


def are_outputs_listed(value: PartialValue) -> bool:
    """Return whether iterate_outputs yields each output that value can contain."""
    if not isinstance(value, Unknown):
        return True
    return all(map(are_outputs_listed, value.children)) if value.is_defined else value.is_listed


def list_undecided_operands(values: Iterable[PartialValue]) -> list[PartialValue]:
    """Return the values from which each part of values whose outputs are not listed is built, transitively."""
    stack, operands = list(values), dict[int, PartialValue]()
    while stack:
        if isinstance(value := stack.pop(), Unknown) and not value.is_listed:
            added = {id(each): each for each in value.list_operands() if id(each) not in operands}
            operands |= added
            stack += [*added.values(), *value.children]
    return list(operands.values())


def can_contain_outputs(value: PartialValue) -> bool:
    return not are_outputs_listed(value) or any(iterate_outputs(value))


def has_type(value_type: Type.Base, classes: tuple[type[Type.Base], ...]) -> bool:
    return isinstance(value_type, classes) or any(has_type(each, classes) for each in value_type.parameters)


@cache_by_identity
def has_paths(value_type: Type.Base) -> bool:
    return has_type(value_type, (Type.File, Type.Directory))


@cache_by_identity
def has_text(value_type: Type.Base) -> bool:
    return has_type(value_type, (Type.String, Type.Any, Type.Object))


def is_safe_coercion(source: Type.Base, target: Type.Base) -> bool:
    if isinstance(source, Type.Array) and isinstance(target, Type.Array) and target.optional >= source.optional:
        return source.nonempty >= target.nonempty and is_safe_coercion(source.item_type, target.item_type)
    return source in (target, target.copy(optional=False))


def has_optional_paths(value_type: Type.Base) -> bool:
    if isinstance(value_type, Type.File | Type.Directory):
        return value_type.optional
    return any(map(has_optional_paths, value_type.parameters))


def iterate_paths(value: Value.Base) -> Iterator[PathValue]:
    # isinstance is slow for miniwdl's abstract classes.
    if type(value) is Value.File or type(value) is Value.Directory:
        yield value
    for child in value.children:
        yield from iterate_paths(child)


def iterate_strings(value: Value.Base) -> Iterator[Value.String]:
    if type(value) is Value.String:
        yield value
    for child in value.children:
        yield from iterate_strings(child)


def iterate_required_paths(value: Value.Base, value_type: Type.Base) -> Iterator[str]:
    """miniwdl's coercion does not notice None within a collection whose type is unchanged."""
    if isinstance(value, PathValue) and not value_type.optional:
        yield value.value
    members = value_type.members if isinstance(value_type, Type.StructInstance) else None
    types = [members[name] for name in value.value or ()] if members else cycle(value_type.parameters)
    for child, child_type in zip(value.children, types, strict=False):
        yield from iterate_required_paths(child, child_type)


def rewrite_paths(value: Value.Base, rewrite: Callable[[PathValue], str]) -> Value.Base:
    """Like miniwdl's function, without its copy.copy of each value in the usual cases."""
    if type(value) is Value.File or type(value) is Value.Directory:
        path = rewrite(value)
        return value if path == value.value else type(value)(path)
    if type(value) is Value.Array:
        items = [rewrite_paths(item, rewrite) for item in value.value]
        return value if all(map(is_, items, value.value)) else Value.Array(value.type.item_type, items)
    return Value.rewrite_paths(value, rewrite) if next(iterate_paths(value), None) else value


def iterate_outputs(value: PartialValue) -> Iterator[CallOutput]:
    """Yield the outputs of calls that value contains or may contain."""
    if isinstance(value, Unknown):
        yield from value.outputs
        for item in value.children:
            yield from iterate_outputs(item)
    else:
        yield from filter(None, (parse_output_path(each.value) for each in iterate_paths(value)))
