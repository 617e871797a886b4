"""Decides which files go to the sink. A task is published whole, so a part of its files needs a task of its own."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from shlex import quote

from forerun.outputs import FileSet
from forerun.wdl.calls import TaskLine, format_outputs
from forerun.wdl.paths import CallOutput, format_glob_locale, format_word
from forerun.wdl.script import iterate_glob_filters

_SUFFIX = re.compile(r"\+publish\d*$")


class Publications:
    """It only grows, so that a further job reuses each publishing task of the one before."""

    def __init__(self) -> None:
        self._selections: defaultdict[str, list[list[CallOutput]]] = defaultdict(list)  # By task id.

    def add_outputs(self, outputs: Iterable[CallOutput]) -> None:
        by_task = defaultdict(set)
        for output in outputs:
            by_task[output.task_id].add(output)
        for task_id, selection in by_task.items():
            selections = self._selections[task_id]
            added, selected = selection.difference(*selections), selection.union(*selections)
            matches = sorted(each for each in added if each.match_index is not None)
            if others := added.difference(matches):
                selections.append(sorted(others))
            selections += [[each] for each in matches if each._replace(match_index=None) not in selected]

    def iterate_lines(self, calls: Iterable[TaskLine]) -> Iterator[TaskLine]:
        """Yield the lines of a job file."""
        for call in calls:
            selections = self._selections.get(call["id"], [])
            is_whole = any(_has_all_outputs(selection, call) for selection in selections)
            yield call | {"publish": is_whole}
            for index, selection in enumerate([] if is_whole else selections):
                yield {name: call[name] for name in ("group", "image") if name in call} | {
                    "id": f"{call['id']}+publish{index or ''}",
                    "step": f"{call['step']}+publish",
                    "inputs": [call["id"]],
                    "command": _render_selection(call["id"], selection),
                    "outputs": format_outputs(dict.fromkeys(selection, False)),
                    "publish": True,
                }


def _has_all_outputs(selection: list[CallOutput], call: TaskLine) -> bool:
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


def list_publisher_ids(lines: Iterable[TaskLine], file_sets: Mapping[str, FileSet]) -> dict[str, list[str]]:
    """Return the tasks that the job with these lines has published, by the task id of their call."""
    publisher_ids: dict[str, list[str]] = {}
    for line in lines:
        if line["publish"] and line["id"] in file_sets:
            publisher_ids.setdefault(_SUFFIX.sub("", line["id"]), []).append(line["id"])
    return publisher_ids
