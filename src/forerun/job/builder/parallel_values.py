"""Refuses values that would shift against a list of tasks when max_failed_inputs omits one of those."""

import re
from collections import Counter
from collections.abc import Mapping


def check_parallel_values(
    words: dict[str, list[str]],
    conditions: dict[str, list[str | None]],
    item_counts: dict[str, int],
    unnamed_inputs: list[str],
    groups: Mapping[str, str | None],
) -> None:
    """Refuse a value that could have an entry for each task of a list, but would not lose it with that task.

    The first three are by keyword; conditions and item_counts have only the lists. words lacks the wrapped lists.
    unnamed_inputs are the ids in the keyword `inputs`, which the script can only list at run time.
    """
    task_ids = {name: list(dict.fromkeys(filter(None, each))) for name, each in conditions.items()}
    listed_ids = {task_id for ids in task_ids.values() for task_id in ids}
    unnamed_inputs = [task_id for task_id in unnamed_inputs if task_id not in listed_ids]
    for name, ids in [*task_ids.items(), ("inputs", unnamed_inputs)]:
        entry_count = max(len(ids), item_counts.get(name, 0))  # A list may also have files, such as a control.
        for other in words if ids and entry_count > 1 else ():
            other_ids, item_count = task_ids.get(other, []), item_counts.get(other, 0)
            if set(ids).issubset(other_ids):
                continue
            if other_ids:
                if item_count == 1:
                    continue
                is_parallel = item_count in (len(ids), entry_count)
            else:  # It may have further entries, such as the first columns of a header.
                is_parallel = item_count > 1 and len(words[other]) >= count_samples(ids, groups)
            if is_parallel or _names_most_samples(words[other], ids, groups):
                raise ValueError(
                    f"{other}: with max_failed_inputs or optional_inputs, {name!r} loses an omitted task while "
                    f"{other!r} keeps its entry, which would give one sample's data to another; pass one list of "
                    f"pairs, as in [(name, task), ...], or {other}=[[{other}]] if the two are unrelated"
                )


def is_table_of_tasks(rows: list[list[str | None]]) -> bool:
    """Return whether two rows have several tasks, and either text too or the same roles, such as tumor and normal.

    A row has the task of each of its words. Ids that differ only in numbers are shards, which have no roles.
    """
    layouts = []
    for row in rows:
        if len(task_ids := list(dict.fromkeys(filter(None, row)))) < 2:
            continue
        id_tokens = [_split_tokens(re.sub(r"\d+", " ", task_id)) for task_id in task_ids]
        shared_tokens = set.intersection(*id_tokens)
        roles = tuple(frozenset(each - shared_tokens) for each in id_tokens)
        if None in row or len(set(roles)) == len(roles):
            layouts.append(() if None in row else roles)
    return len(set(layouts)) < len(layouts)


def _list_groups(task_ids: list[str], groups: Mapping[str, str | None]) -> set[str]:
    """Return the groups of task_ids if there are several, which then are the samples. Otherwise each task is one."""
    names = set(filter(None, map(groups.get, task_ids)))
    return names if len(names) > 1 else set()


def count_samples(task_ids: list[str], groups: Mapping[str, str | None]) -> int:
    return len(_list_groups(task_ids, groups) or task_ids)


def _names_most_samples(words: list[str], task_ids: list[str], groups: Mapping[str, str | None]) -> bool:
    """Return whether words name most samples: by their groups, or by the rarest tokens of their ids."""
    tokens = _split_tokens(" ".join(words))
    id_tokens = [_split_tokens(task_id) for task_id in task_ids]
    counts = Counter(token for each in id_tokens for token in each)
    named_groups = [_split_tokens(name) <= tokens for name in _list_groups(task_ids, groups)]
    named_tasks = [
        any(counts[token] == min(map(counts.__getitem__, each)) < len(task_ids) for token in each & tokens)
        for each in id_tokens
    ]
    return any(sum(is_named) > max(1, len(is_named) / 2) for is_named in (named_groups, named_tasks))


def _split_tokens(text: str) -> set[str]:
    return set(re.findall(r"[^\W_]+", text.casefold()))
