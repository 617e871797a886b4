"""Decides which files go to the sink. A task is published whole, so a part of its files needs a task of its own."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from shlex import quote

from forerun.outputs import FileSet
from forerun.wdl.calls import TaskLine, format_outputs
from forerun.wdl.paths import CallOutput

_SUFFIX = re.compile(r"\+publish\d*$")


class Publications:
    """It only grows, so that a further job reuses each publishing task of the one before."""

    def __init__(self) -> None:
        self._selections: defaultdict[str, list[frozenset[CallOutput]]] = defaultdict(list)  # By task id.

    def add_outputs(self, outputs: Iterable[CallOutput]) -> None:
        by_task = defaultdict(set)
        for output in outputs:
            by_task[output.task_id].add(output)
        for task_id, selection in by_task.items():
            if added := selection.difference(*self._selections[task_id]):
                self._selections[task_id].append(frozenset(added))

    def iterate_lines(self, calls: Iterable[TaskLine]) -> Iterator[TaskLine]:
        """Yield the lines of a job file."""
        for call in calls:
            selections = [
                format_outputs(dict.fromkeys(sorted(selection), False))
                for selection in self._selections.get(call["id"], ())
            ]
            outputs = [{"path": each, "optional": True} if isinstance(each, str) else each for each in call["outputs"]]
            is_whole = any(all(each in selection for each in outputs) for selection in selections)
            yield call | {"publish": is_whole}
            for index, selection in enumerate([] if is_whole else selections):
                yield {name: call[name] for name in ("group", "image") if name in call} | {
                    "id": f"{call['id']}+publish{index or ''}",
                    "step": f"{call['step']}+publish",
                    "inputs": [call["id"]],
                    "command": f'cp -rs "$PWD"/{quote("inputs/" + call["id"])}/. .',
                    "outputs": selection,
                    "publish": True,
                }


def list_publisher_ids(lines: Iterable[TaskLine], file_sets: Mapping[str, FileSet]) -> dict[str, list[str]]:
    """Return the tasks that the job with these lines has published, by the task id of their call."""
    publisher_ids: dict[str, list[str]] = {}
    for line in lines:
        if line["publish"] and line["id"] in file_sets:
            publisher_ids.setdefault(_SUFFIX.sub("", line["id"]), []).append(line["id"])
    return publisher_ids
