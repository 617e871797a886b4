"""Names the iterations of an outermost scatter. Each name is a group, and the first segment of its tasks' ids."""

import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

from WDL import Type, Value

from forerun.client.groups.names import GENERIC_NAME
from forerun.wdl.origins import Origins, have_common_origin
from forerun.wdl.values import PartialValue, PathValue, Unknown, has_type, iterate_outputs

MAX_SEGMENT_LENGTH = 100

_UNSAFE_CHARACTER = re.compile(r"^[.-]|[^A-Za-z0-9_.-]")
_NAME_MEMBERS = ("sample", "sampleid", "samplename", "id", "name")


class LabelTable:
    """Serves all expansions of a run, so that no task id changes and no two samples get one label."""

    def __init__(self) -> None:
        self._indexed_scatters: set[tuple[str, str, int]] = set()  # Expanded while some items were Unknown.
        self._owners: dict[str, tuple[str, str, PartialValue | None]] = {}  # Step, scatter id and item, by label.
        self._segments: dict[str, str] = {}  # By label.
        self._segment_counts = Counter[str]()  # The labels that have asked for each segment.
        self.origins: dict[tuple[str, str], Origins] = {}  # By step and scatter id.
        self.equal_groups: defaultdict[str, set[str]] = defaultdict(set)  # By label: the others with an equal item.

    def get_labels(
        self, step: str, scatter_id: str, variable: str, items: Mapping[int, PartialValue], are_final: bool
    ) -> list[str]:
        """items are those of the scatter's iterations, by index. are_final says that no Unknown will get a value."""
        known_items = {index: item for index, item in items.items() if not isinstance(item, Unknown)}
        if len(known_items) < len(items) and not are_final:
            self._indexed_scatters.add((step, scatter_id, len(items)))
        texts = [] if self.is_indexed(step, scatter_id, len(items)) else find_names(list(known_items.values()))
        names = dict(zip(known_items, texts, strict=False))
        return [
            self._claim_label(
                names.get(index, f"{variable}-{index}"), step, scatter_id, item if index in names else None
            )
            for index, item in items.items()
        ]

    def reserve_segments(self, task_ids: Iterable[str]) -> None:
        """No id may lie below that of a task without a group."""
        for task_id in task_ids:
            self._segment_counts.setdefault(task_id, 1)

    def get_segment(self, name: str) -> str:
        """Return the form of name in task ids, which is unique among labels."""
        return self._segments.get(name) or format_segment(name)

    def get_scatter(self, label: str) -> tuple[str, str]:
        """Return the step of the workflow that has the group's first scatter, and that scatter's id."""
        step, owner_id, _ = self._owners[label]
        return step, owner_id.partition(" ")[0]

    def is_indexed(self, step: str, scatter_id: str, item_count: int) -> bool:
        return (step, scatter_id, item_count) in self._indexed_scatters

    def is_shareable(self, label: str) -> bool:
        """Return whether another scatter can add calls to the group."""
        return self._owners[label][2] is not None

    def include_equal_groups(self, labels: Iterable[str]) -> set[str]:
        """Return labels and the labels of the separate groups whose items equal theirs."""
        return {each for label in labels for each in (label, *self.equal_groups.get(label, ()))}

    def _claim_label(self, name: str, step: str, scatter_id: str, item: PartialValue | None) -> str:
        """Another scatter's label is shared only for an equal item in one workflow, or for that group's outputs."""
        label, number, equal_labels = name, 1, set[str]()
        while True:
            segment = self._claim_segment(label)
            owner_step, owner_id, owner_item = self._owners.setdefault(label, (step, f"{scatter_id} {name}", item))
            if (owner_step, owner_id) == (step, f"{scatter_id} {name}"):
                break
            if isinstance(item, Value.Base) and isinstance(owner_item, Value.Base):
                sources = {output.task_id.rpartition("/")[0] for output in iterate_outputs(item)}
                is_equal = owner_step == step and owner_item.json == item.json
                if is_equal and GENERIC_NAME.fullmatch(name):  # "1" can be both a sample and a chromosome.
                    is_equal = have_common_origin(
                        self.origins[step, owner_id.partition(" ")[0]], self.origins[step, scatter_id]
                    )
                if sources == {segment} or is_equal:
                    break
                if owner_item.json == item.json:
                    equal_labels.add(label)
            number += 1
            label = f"{name}+{number}"
        for other in equal_labels:
            self.equal_groups[label].add(other)
            self.equal_groups[other].add(label)
        return label

    def _claim_segment(self, label: str) -> str:
        segment = format_segment(label)
        while label not in self._segments:
            self._segment_counts[segment] += 1
            if (number := self._segment_counts[segment]) == 1:
                self._segments[label] = segment
            segment += f"_{number}"
        return self._segments[label]


def can_name_group(item_type: Type.Base) -> bool:
    return has_type(item_type, (Type.String, Type.File, Type.Directory, Type.Any, Type.Object))


def format_segment(label: str) -> str:
    """Return the label's form in task ids. Commands hold the paths of their inputs, unquoted or in a regex."""
    return _UNSAFE_CHARACTER.sub("_", label)


def find_names(items: Sequence[PartialValue]) -> list[str]:
    """Use the first text that tells the items apart, so that reuse survives an inserted sample; else return []."""
    for column in zip(*map(_iterate_texts, items), strict=False):
        if len(set(column)) == len(column) and all(
            0 < len(each) <= MAX_SEGMENT_LENGTH and each.isprintable() for each in column
        ):
            return list(column)
    return []


def list_item_names(items: Iterable[PartialValue]) -> list[str]:
    """Return the name of each item that has one. Unlike those of find_names, they need not be distinct."""
    return [name for item in items for name in find_names([item])]


def _iterate_texts(value: PartialValue) -> Iterator[str]:
    if isinstance(value, PathValue):
        yield posixpath.basename(value.value).partition(".")[0]
    elif isinstance(value, Value.String):
        yield value.value
    elif isinstance(value, Unknown) and (value.items or value.members.keys() == {"left", "right"}):
        yield from _iterate_texts(value.items[0] if value.items else value.members["left"])
    elif isinstance(value, Value.Struct | Unknown):
        parts = value.members if isinstance(value, Unknown) else value.value
        members = {name.lower().replace("_", ""): member for name, member in parts.items()}
        for member in map(members.get, _NAME_MEMBERS):
            if isinstance(member, Unknown):  # It may be the first text.
                return
            if isinstance(member, Value.String):
                yield member.value
    elif isinstance(value, Value.Pair | Value.Array) and value.value:
        yield from _iterate_texts(value.value[0])
