"""The rule that derives a task's default step from its id and its group. docs/job-file.md#steps defines it.

Parser processes use this module, so it does not import numpy.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence

from forerun.job.format.limits import MAX_DERIVED_STEP_COUNT

WILDCARD = "*"

_SEPARATORS = "/._-: "
_NUMBER = re.compile("[0-9]+")
_SEPARATOR = re.compile(f"([{re.escape(_SEPARATORS)}])")


def derive_step_names(ids: Sequence[str], groups: Sequence[str | None]) -> list[str]:
    """Apply the part of the rule that needs only the task itself."""
    if not any(groups):
        return _replace_numbers(ids)
    prefixes = {group: f"{group}/" if group else "" for group in set(groups)}
    remainders = map(str.removeprefix, ids, map(prefixes.__getitem__, groups))
    return [
        remainder if remainder != task_id else _remove_group(task_id, group)
        for remainder, task_id, group in zip(remainders, ids, groups, strict=True)
    ]


def merge_step_names(names: list[str], task_counts: list[int], group_count: int) -> list[str]:
    """Return the step of each of names, which are the distinct results of derive_step_names for a whole job."""
    patterns = _replace_numbers(names)
    if group_count > 1:
        unique_counts = Counter([pattern for pattern, count in zip(patterns, task_counts, strict=True) if count == 1])
        names = [
            pattern if count == 1 and unique_counts[pattern] > 1 else name
            for name, pattern, count in zip(names, patterns, task_counts, strict=True)
        ]
    name_counts = Counter(dict(zip(names, patterns, strict=True)).values())
    if len(name_counts) > MAX_DERIVED_STEP_COUNT:
        return list(map(_replace_varied_words(list(name_counts)).__getitem__, patterns))
    step_count, merged_patterns = name_counts.total(), set()
    for pattern in sorted(name_counts, key=lambda each: (-name_counts[each], each)):
        if step_count > MAX_DERIVED_STEP_COUNT:
            step_count -= name_counts[pattern] - 1
            merged_patterns.add(pattern)
    return [pattern if pattern in merged_patterns else name for name, pattern in zip(names, patterns, strict=True)]


def _replace_numbers(names: Sequence[str]) -> list[str]:
    return _NUMBER.sub(WILDCARD, "\0".join([*names, ""])).split("\0")[:-1]


def _remove_group(task_id: str, group: str | None) -> str:
    """Return "align" for "align/s1" or "s1.align" in the group "s1". Without a match, replace the id's numbers."""
    for name in filter(None, (group, group and group.rpartition("/")[2])):
        for before, found, after in task_id.partition(name), task_id.rpartition(name):
            if found and before[-1:] in _SEPARATORS and after[:1] in _SEPARATORS:
                return (before + after[1:]).strip(_SEPARATORS) or WILDCARD
    return _NUMBER.sub(WILDCARD, task_id)


def _replace_varied_words(names: list[str]) -> dict[str, str]:
    """Map names to at most MAX_DERIVED_STEP_COUNT steps. Words are compared among names with equal word counts."""
    rows_by_length: defaultdict[int, list[list[str]]] = defaultdict(list)
    for row in map(_SEPARATOR.split, names):
        rows_by_length[len(row)].append(row)
    tables = {length: list(zip(*rows, strict=True)) for length, rows in rows_by_length.items()}
    step_counts = {length: len(rows) for length, rows in rows_by_length.items()}
    for _, length, index in sorted(
        (-len(set(column)), length, index) for length, columns in tables.items() for index, column in enumerate(columns)
    ):
        tables[length][index] = (WILDCARD,) * len(rows_by_length[length])
        step_counts[length] = len(set(zip(*tables[length], strict=True)))
        if sum(step_counts.values()) <= MAX_DERIVED_STEP_COUNT:
            return {
                "".join(row): "".join(step)
                for length, rows in rows_by_length.items()
                for row, step in zip(rows, zip(*tables[length], strict=True), strict=True)
            }
    return dict.fromkeys(names, WILDCARD)
