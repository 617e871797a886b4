"""Renders lists whose items are left out at run time if the task that they come from was omitted."""

import re
import shlex
from collections import Counter

from forerun.job.builder.template import Placeholder
from forerun.job.format.paths import INPUTS_DIRECTORY

# Words, each with the id of the input without which it is left out, or with None if it always stays.
OptionalWords = list[tuple[str, str | None]]

READ_INPUTS = """declare -A forerun_inputs=([:]=1)
while IFS= read -r forerun_item; do forerun_inputs[:$forerun_item]=1; done < "$FORERUN_INPUT_LIST"
"""

_list_tokens = re.compile(r"[^\W_]+").findall


def check_parallel_values(
    words: dict[str, list[str]], conditions: dict[str, list[str | None]], item_counts: dict[str, int]
) -> None:
    """Refuse a value that has an entry for each task of a list, but would not lose it with that task.

    All three are by keyword; conditions and item_counts have only the lists. A list of one item is never refused.
    """
    task_ids = {name: list(dict.fromkeys(filter(None, each))) for name, each in conditions.items()}
    for name, ids in task_ids.items():
        entry_count = max(len(ids), item_counts[name])  # A list may also have files, such as a control.
        for other in words if ids and entry_count > 1 else ():
            if other == name or item_counts.get(other) == 1 or set(ids).issubset(task_ids.get(other, ())):
                continue
            if item_counts.get(other) in (len(ids), entry_count) or _names_every_task(words[other], ids):
                raise ValueError(
                    f"{other}: with max_failed_inputs, {name!r} loses an omitted task while {other!r} keeps its entry, "
                    f"which would give one sample's data to another; pass one list of pairs, as in "
                    f"[(name, task), ...], or {other}=[{other}] if the two are unrelated"
                )


def _names_every_task(words: list[str], task_ids: list[str]) -> bool:
    """Return whether words have each part, between punctuation marks, in which task_ids differ."""
    counts = Counter(token for task_id in task_ids for token in set(_list_tokens(task_id)))
    tokens = {token for token, count in counts.items() if count < len(task_ids)}
    return len(tokens) > 1 and tokens.issubset(_list_tokens(" ".join(words)))


def render_array(name: str, words: OptionalWords) -> str:
    """Return lines that set an array to the words that stay. READ_INPUTS must precede them."""
    items = []
    for word, task_id in words:
        items += [":" if task_id is None else f":{INPUTS_DIRECTORY}/{task_id}", f"+{word}"]
    array = get_array_name(name)
    return (
        f"{array}=(); for forerun_item in {shlex.join(items)}; do\n"
        "if [[ $forerun_item == :* ]]; then forerun_kept=${forerun_inputs[$forerun_item]-}\n"
        f'elif [[ $forerun_kept ]]; then {array}+=("${{forerun_item:1}}"); fi; done\n'
    )


def render_reference(placeholder: Placeholder) -> str:
    """Like Placeholder.quote_words, for the words of the array."""
    array, quote = get_array_name(placeholder.name), placeholder.quote
    if quote is None or placeholder.format == "raw":
        raise ValueError(
            f"with max_failed_inputs, the list {placeholder.name!r} is known only at run time, so it cannot be raw, "
            f"in a comment or expansion, or after a here-document or backquote; use {{{placeholder.name}:file}} or "
            "$FORERUN_INPUT_LIST"
        )
    return f'{quote}"${{{array}[*]}}"{quote}' if quote else f'"${{{array}[@]}}"'


def get_array_name(name: str) -> str:
    return f"forerun_list_{name if name.isascii() else name.encode().hex()}"
