"""Workflow outputs whose text names outputs of calls, such as `write_lines(align.bam)`. They get the exported paths."""

import json
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from WDL import Value

from forerun.atomic import sync_paths
from forerun.wdl.files import RunFiles
from forerun.wdl.paths import INPUT_PREFIX, CallOutput, get_task_id, parse_output_path
from forerun.wdl.values import PartialValue

# Only the prefix is consumed, because the path's end is not known: a name may hold spaces and commas.
_REFERENCE = re.compile(rf"{INPUT_PREFIX}([\w.+/-]+?)/(?=(_[^\n\t]{{0,2048}}))")
_PATH_END = re.compile(r"[^\w.+/-]|$")


def iterate_referenced_outputs(value: PartialValue, files: RunFiles) -> Iterator[CallOutput]:
    return filter(None, (_find_output(match, files) for match in _iterate_references(value, files)))


def iterate_referenced_ids(value: PartialValue, files: RunFiles) -> Iterator[str]:
    """Unlike iterate_referenced_outputs, this includes a task of which the text has only a directory."""
    return (get_task_id(match[1]) for match in _iterate_references(value, files))


def _iterate_references(value: PartialValue, files: RunFiles) -> Iterator[re.Match[str]]:
    for part in _iterate_texts(value, files):
        text = _read_text(part, files)
        yield from _REFERENCE.finditer(text)
        for path in filter(files.is_written, files.written_path_pattern.findall(text)):
            yield from _iterate_references(Value.File(path), files)


def rewrite_references(value: Value.Base, files: RunFiles, locate_directory: Callable[[CallOutput], str]) -> Value.Base:
    """locate_directory returns the directory to which the path of an output is relative."""

    def replace_prefix(match: re.Match[str]) -> str:
        output = _find_output(match, files)
        return f"{locate_directory(output)}/" if output else match[0]

    def rewrite_text(part: Value.String) -> str:
        text = _REFERENCE.sub(replace_prefix, _read_text(part, files))
        text = files.written_path_pattern.sub(replace_written_path, text)
        if not isinstance(part, Value.File):
            return text
        is_unchanged = Path(part.value).read_bytes() == text.encode()
        path = str(part.value) if is_unchanged else files.write_file(text.encode(), part.value)
        sync_paths([Path(path), Path(path).parent])
        return path

    def replace_written_path(match: re.Match[str]) -> str:
        return rewrite_text(Value.File(match[0])) if files.is_written(match[0]) else match[0]

    value = Value.rewrite_paths(value, lambda path: path.value)  # A deep copy.
    for part in _iterate_texts(value, files):
        part.value = rewrite_text(part)
    return value


def _iterate_texts(value: PartialValue, files: RunFiles) -> Iterator[Value.String]:
    """Yield the strings in value, and the files that `write_` functions wrote."""
    if isinstance(value, Value.File | Value.Directory):
        yield from [value] * files.is_written(value.value)
    elif isinstance(value, Value.String):
        yield value
    else:
        for part in value.children:
            yield from _iterate_texts(part, files)


def _read_text(value: Value.String, files: RunFiles) -> str:
    return files.read_written_file(value.value) if isinstance(value, Value.File) else str(value.value)


def _find_output(match: re.Match[str], files: RunFiles) -> CallOutput | None:
    """Return the longest output that the text begins with, as it is or with JSON's escapes.

    A path within a line that a command printed, such as one of md5sum, is that command's text and no reference.
    """
    task_id, text = get_task_id(match[1]), match[2]
    for end in reversed([each.start() for each in _PATH_END.finditer(text)]):
        paths = [text[:end]]
        if "\\" in paths[0]:
            with suppress(ValueError):
                paths.append(json.loads(f'"{paths[0]}"'))
        for output in (CallOutput(task_id, path) for path in paths):
            if files.is_known_output(output):
                if printed_lines := files.list_printed_lines():
                    line = _get_line(match).strip()
                    if parse_output_path(line) != output and line.encode() in printed_lines:
                        return None
                return output
    return None


def _get_line(match: re.Match[str]) -> str:
    text = match.string
    end = text.find("\n", match.end())
    return text[text.rfind("\n", 0, match.start()) + 1 : end if end >= 0 else None]
