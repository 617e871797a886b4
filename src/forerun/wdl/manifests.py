"""Workflow outputs whose text names outputs of calls, such as `write_lines(align.bam)`. They get the exported paths."""

import json
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from WDL import Value

from forerun.wdl.files import RunFiles
from forerun.wdl.paths import INPUT_PREFIX, CallOutput
from forerun.wdl.values import PartialValue, Unknown

# Only the prefix is consumed, because the path's end is not known: a name may hold spaces and commas.
_REFERENCE = re.compile(rf"{INPUT_PREFIX}([\w.+/-]+?)/(?=(@[^\n\t]{{0,2048}}))")
_PATH_END = re.compile(r"[^\w.+/-]|$")


def iterate_referenced_outputs(value: PartialValue, files: RunFiles) -> Iterator[CallOutput]:
    for part in _iterate_texts(value, files):
        for match in _REFERENCE.finditer(_read_text(part)):
            if output := _find_output(match, files):
                yield output


def rewrite_references(value: Value.Base, files: RunFiles, locate_directory: Callable[[CallOutput], str]) -> Value.Base:
    """locate_directory returns the directory to which the path of an output is relative."""

    def replace_prefix(match: re.Match[str]) -> str:
        output = _find_output(match, files)
        return f"{locate_directory(output)}/" if output else match[0]

    if not any(iterate_referenced_outputs(value, files)):
        return value
    value = Value.rewrite_paths(value, lambda path: path.value)  # A deep copy.
    for part in _iterate_texts(value, files):
        text = _REFERENCE.sub(replace_prefix, _read_text(part))
        part.value = files.write_file(text.encode(), part.value) if isinstance(part, Value.File) else text
    return value


def _iterate_texts(value: PartialValue, files: RunFiles) -> Iterator[Value.String]:
    """Yield the strings in value, and the files that `write_` functions wrote."""
    if isinstance(value, Value.File | Value.Directory):
        yield from [value] * files.is_written(value.value)
    elif isinstance(value, Value.String):
        yield value
    else:
        parts = (*(value.items or ()), *value.members.values()) if isinstance(value, Unknown) else value.children
        for part in parts:
            yield from _iterate_texts(part, files)


def _read_text(value: Value.String) -> str:
    return Path(value.value).read_bytes().decode() if isinstance(value, Value.File) else str(value.value)


def _find_output(match: re.Match[str], files: RunFiles) -> CallOutput | None:
    """Return the longest output that the text begins with, as it is or with JSON's escapes."""
    task_id, text = match.groups()
    for end in reversed([each.start() for each in _PATH_END.finditer(text)]):
        paths = [text[:end]]
        if "\\" in paths[0]:
            with suppress(ValueError):
                paths.append(json.loads(f'"{paths[0]}"'))
        for output in (CallOutput(task_id, path) for path in paths):
            if files.is_known_output(output):
                return output
    return None
