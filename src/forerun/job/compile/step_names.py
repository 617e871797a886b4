"""The rule that derives a task's default step from its id and its group. docs/job-file.md#steps defines it.

Parser processes use this module, so it does not import numpy.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import chain
from math import inf

from msgspec import Struct

from forerun.job.format.limits import MAX_DERIVED_STEP_COUNT

WILDCARD = "*"

_SEPARATORS = "/._-: "
_NUMBER = re.compile("[0-9]+")
_SEPARATOR = re.compile(f"([{re.escape(_SEPARATORS)}])")

WordPosition = tuple[int, int]  # The number of a name's words and separators, and the index of one of them.


class Wildcards(Struct):
    """What too many names differ in. Each chunk finds its own, so that few names reach the compiler's main process."""

    patterns: set[str] = set()  # The names that match one of these lose their numbers.
    word_positions: set[WordPosition] = set()  # If there is any, every name loses its numbers and these words.

    def shorten_names(self, names: list[str]) -> list[str]:
        """Add the wildcards that the distinct names require, and return the names with all wildcards applied."""
        patterns = _replace_numbers(names)
        name_counts = Counter(patterns)
        if self.word_positions or len(name_counts) > MAX_DERIVED_STEP_COUNT:
            return list(map(_replace_varied_words(list(name_counts), self.word_positions).__getitem__, patterns))
        self.patterns.update(pattern for pattern, count in name_counts.items() if count > MAX_DERIVED_STEP_COUNT)
        return [pattern if pattern in self.patterns else name for name, pattern in zip(names, patterns, strict=True)]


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
    """Return the step of each of names, which are the results of Wildcards.shorten_names for a whole job."""
    patterns = _replace_numbers(names)
    if group_count > 1:
        unique_counts = Counter([pattern for pattern, count in zip(patterns, task_counts, strict=True) if count == 1])
        names = [
            pattern if count == 1 and unique_counts[pattern] > 1 else name
            for name, pattern, count in zip(names, patterns, task_counts, strict=True)
        ]
    name_counts = Counter(dict(zip(names, patterns, strict=True)).values())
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


def _replace_varied_words(names: list[str], positions: set[WordPosition]) -> dict[str, str]:
    """Replace the words at positions, adding the most varied ones until at most MAX_DERIVED_STEP_COUNT names remain."""
    rows_by_length: defaultdict[int, dict[str, list[str]]] = defaultdict(dict)
    for name, row in zip(names, map(_SEPARATOR.split, names), strict=True):
        rows_by_length[len(row)][name] = row
    tables = {length: list(zip(*rows.values(), strict=True)) for length, rows in rows_by_length.items()}
    word_counts = {
        (length, index): inf if (length, index) in positions else len(set(column))
        for length, columns in tables.items()
        for index, column in enumerate(columns)
    }
    step_counts = {length: len(rows) for length, rows in rows_by_length.items()}
    changed_lengths: set[int] = set()
    for length, index in sorted(word_counts, key=lambda position: (-word_counts[position], position)):
        if word_counts[length, index] <= MAX_DERIVED_STEP_COUNT:
            step_counts |= {each: len(set(zip(*tables[each], strict=True))) for each in changed_lengths}
            changed_lengths.clear()
            if sum(step_counts.values()) <= MAX_DERIVED_STEP_COUNT:
                steps = (map("".join, zip(*columns, strict=True)) for columns in tables.values())
                return dict(zip(chain(*rows_by_length.values()), chain(*steps), strict=True))
        tables[length][index] = (WILDCARD,) * len(rows_by_length[length])
        positions.add((length, index))
        changed_lengths.add(length)
    return dict.fromkeys(names, WILDCARD)
