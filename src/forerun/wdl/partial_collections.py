"""Finds the items of a collection that stays Unknown because one sample has failed.

In a list of partial items, an Unknown stands for any number of items. Each other one is certain to be in the
collection. The items of a map are pairs.
"""

from collections.abc import Hashable, Iterator, Mapping, Sequence, Set
from itertools import chain
from typing import NamedTuple

from WDL import Value

from forerun.wdl.values import PartialValue, Unknown, iterate_outputs

PARTIAL_FUNCTIONS = {"select_all", "flatten", "as_map", "as_pairs", "keys", "values"}


class PartialUses:
    """The scatters and lookups of one expansion that may use partial items.

    An item that becomes known later would change a scatter's labels, so a use is allowed only when none can.
    """

    def __init__(self, allowed_keys: Set[Hashable]) -> None:
        self._allowed_keys = allowed_keys
        self.first_denied_key: Hashable | None = None  # It depends on no other denied use.

    def request_use(self, key: Hashable) -> bool:
        if key not in self._allowed_keys and self.first_denied_key is None:
            self.first_denied_key = key
        return key in self._allowed_keys


class DerivedItem(NamedTuple):
    value: PartialValue
    sources: tuple[tuple[PartialValue, int], ...]  # Each collection from the operand inward, and the index in it.


def create_partial_array(items: Mapping[int, PartialValue]) -> Unknown:
    """items are some of the array's partial items, by index."""
    partial_items = [items.get(index, Unknown()) for index in range(max(items) + 2)]
    outputs = chain.from_iterable(map(iterate_outputs, partial_items))
    return Unknown(outputs, list_operands=items.values, list_partial_items=lambda: partial_items)


def has_partial_items(value: PartialValue) -> bool:
    return isinstance(value, Unknown) and value.list_partial_items is not None


def list_partial_items(collection: PartialValue) -> Sequence[PartialValue]:
    if isinstance(collection, Unknown):
        return collection.list_partial_items() if collection.list_partial_items else collection.items or [Unknown()]
    return collection.value if isinstance(collection, Value.Array) else [Unknown()]


def derive_items(function_name: str, operand: PartialValue) -> Iterator[DerivedItem]:
    """Yield the partial items of the result of one of PARTIAL_FUNCTIONS."""
    for index, item in enumerate(list_partial_items(operand)):
        source = operand, index
        if function_name == "flatten":
            for column, cell in enumerate(list_partial_items(item)):
                yield DerivedItem(cell, (source, (item, column)))
        elif function_name in ("keys", "values") and isinstance(item, Value.Pair):
            yield DerivedItem(item.value[function_name == "values"], (source,))
        elif not isinstance(item, Value.Null):
            yield DerivedItem(item, (source,))
