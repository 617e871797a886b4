"""Two ways to run a join although the tasks of other samples have not run."""

import re
from collections import Counter
from collections.abc import Container, Iterable

from msgspec.structs import replace

from forerun.check.selection import TaskName
from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.outputs import FileSet

# A word with the path of an input, and the option before it.
_INPUT_WORD = re.compile(
    r"(?<![^\s(])(?P<option>-[\w-]+[ \t]+)?(?:[\w-]+=)?"
    rf"""(?:['"]{INPUTS_DIRECTORY}/(?P<quoted_path>[^'"\n]+)['"]|{INPUTS_DIRECTORY}/(?P<path>[^\s;&|<>()'"]+))"""
)


def remove_input_words(command: str, omitted_ids: Container[str]) -> str:
    """Remove each word that names an omitted input, and an option that is repeated for such words, as in `-V PATH`."""
    option_counts = Counter(match["option"] for match in _INPUT_WORD.finditer(command))

    def remove_word(match: re.Match[str]) -> str:
        segments = (match["quoted_path"] or match["path"]).split("/")
        if not any("/".join(segments[:count]) in omitted_ids for count in range(1, len(segments) + 1)):
            return match[0]
        return match["option"] if match["option"] and option_counts[match["option"]] == 1 else ""

    return _INPUT_WORD.sub(remove_word, command)


def create_stand_in(omitted: TaskName, inputs: Iterable[tuple[TaskName, FileSet]]) -> FileSet | None:
    """Return the output of an input of the same step, with the omitted task's id, and its sample's name in paths."""

    def rename_sample(text: str, name: TaskName) -> str:
        if not (name.group and omitted.group):
            return text
        return text.replace(name.group.rpartition("/")[2], omitted.group.rpartition("/")[2])

    if not (candidates := [pair for pair in inputs if pair[0].step == omitted.step]):
        return None
    name, output = max(candidates, key=lambda pair: rename_sample(pair[0].id, pair[0]) == omitted.id)
    files = {
        path: replace(file, path=path) for file in output.files for path in (file.path, rename_sample(file.path, name))
    }
    return replace(output, task_id=omitted.id, files=[files[path] for path in sorted(files)])
