"""Decides which files go to the sink. A task is published whole, so a part of its files needs a task of its own."""

from collections.abc import Iterator, Set
from shlex import quote

from forerun.wdl.calls import TaskLine, format_outputs
from forerun.wdl.paths import CallOutput, format_glob_locale, format_word
from forerun.wdl.script import iterate_glob_filters

PUBLISHER_SUFFIX = "+publish"


def list_selections(outputs: Set[CallOutput]) -> list[list[CallOutput]]:
    """Split outputs of one call among the tasks that publish them."""
    matches = sorted(each for each in outputs if each.match_index is not None)
    selections = [[each] for each in matches if each._replace(match_index=None) not in outputs]
    return [sorted(others), *selections] if (others := set(outputs).difference(matches)) else selections


def iterate_publishers(call: TaskLine, selections: list[list[CallOutput]], first_index: int) -> Iterator[TaskLine]:
    for index, selection in enumerate(selections, first_index):
        yield {name: call[name] for name in ("group", "image") if name in call} | {
            "id": f"{call['id']}{PUBLISHER_SUFFIX}{index or ''}",
            "step": call["step"] + PUBLISHER_SUFFIX,
            "inputs": [call["id"]],
            "command": _render_selection(call["id"], selection),
            "outputs": format_outputs(dict.fromkeys(selection, False)),
            "publish": True,
        }


def has_all_outputs(selection: list[CallOutput], call: TaskLine) -> bool:
    selected = format_outputs({each: False for each in selection if each.match_index is None})
    outputs = ({"path": each, "optional": True} if isinstance(each, str) else each for each in call["outputs"])
    return all(each in selected for each in outputs)


def _render_selection(task_id: str, selection: list[CallOutput]) -> str:
    """An output with a match_index is alone in its selection."""
    lines = [f'cp -rs "$PWD"/{quote("inputs/" + task_id)}/. .', *iterate_glob_filters(selection)]
    if (index := selection[0].match_index) is not None:
        pattern, locale = format_word(selection[0]), format_glob_locale(selection[0])
        lines.append(f'{locale} index=0; for match in {pattern}; do ((index++ == {index})) || rm -f "$match"; done')
    return "\n".join(lines)
