"""Names the iterations of an outermost scatter. Each name is a group, and the first segment of its tasks' ids."""

import posixpath
import re
from collections.abc import Iterator, Sequence

from WDL import Value

from forerun.wdl.values import PartialValue, PathValue, Unknown

MAX_SEGMENT_LENGTH = 100

_UNSAFE_CHARACTER = re.compile(r"^[.-]|[^A-Za-z0-9_.+-]")
_NAME_MEMBERS = ("sample", "sampleid", "samplename", "id", "name")


class LabelTable:
    """Keeps the labels of a scatter that was expanded while some items were Unknown, so that no task id changes."""

    def __init__(self) -> None:
        self._labels: dict[tuple[str, int], list[str]] = {}

    def get_labels(self, scatter_id: str, variable: str, items: Sequence[PartialValue]) -> list[str]:
        key = scatter_id, len(items)
        if any(isinstance(item, Unknown) for item in items):
            self._labels[key] = _create_labels(variable, items)
        return self._labels.get(key) or _create_labels(variable, items)


def format_segment(label: str) -> str:
    """Return the label's form in task ids. Commands hold the paths of their inputs, often without quotes."""
    return _UNSAFE_CHARACTER.sub("_", label)


def _create_labels(variable: str, items: Sequence[PartialValue]) -> list[str]:
    """Use the first text that tells the items apart, so that reuse survives an inserted sample; else their indices."""
    for column in zip(*map(_iterate_texts, items), strict=False):
        if len(set(map(format_segment, column))) == len(column) and all(
            0 < len(each) <= MAX_SEGMENT_LENGTH and each.isprintable() for each in column
        ):
            return list(column)
    return [f"{variable}-{index}" for index in range(len(items))]


def _iterate_texts(value: PartialValue) -> Iterator[str]:
    if isinstance(value, PathValue):
        yield posixpath.basename(value.value).partition(".")[0]
    elif isinstance(value, Value.String):
        yield value.value
    elif isinstance(value, Value.Struct):
        members = {name.lower().replace("_", ""): member for name, member in value.value.items()}
        for name in _NAME_MEMBERS:
            if isinstance(members.get(name), Value.String):
                yield members[name].value
    elif isinstance(value, Value.Pair | Value.Array) and value.value:
        yield from _iterate_texts(value.value[0])
