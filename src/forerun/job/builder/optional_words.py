"""Renders lists whose items are left out at run time if the task that they come from was omitted."""

import shlex

from forerun.job.builder.template import Placeholder
from forerun.job.format.paths import INPUTS_DIRECTORY

# Words, each with the id of the input without which it is left out, or with None if it always stays.
OptionalWords = list[tuple[str, str | None]]

READ_INPUTS = """declare -A forerun_inputs=([:]=1)
while IFS= read -r forerun_item; do forerun_inputs[:$forerun_item]=1; done < "$FORERUN_INPUT_LIST"
"""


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
    """Return a bash word that expands to what Placeholder.quote_words would return for the words of the array."""
    array, quote = get_array_name(placeholder.name), placeholder.quote
    if quote is None or placeholder.format == "raw":
        raise ValueError(
            f"with max_failed_inputs or optional_inputs, the list {placeholder.name!r} is known only at run time, so "
            "it cannot be raw, in a comment or expansion, or after a here-document or backquote; use "
            f"{{{placeholder.name}:file}} or $FORERUN_INPUT_LIST"
        )
    if quote:
        return f'{shlex.quote(quote)}"$(printf %q "${{{array}[*]-}}")"{shlex.quote(quote)}'
    # printf would turn an empty array into one empty word.
    return f'"$(((${{#{array}[@]}})) || exit 0; printf -v text " %q" "${{{array}[@]}}"; printf %s "${{text:1}}")"'


def get_array_name(name: str) -> str:
    return f"forerun_list_{name if name.isascii() else name.encode().hex()}"
