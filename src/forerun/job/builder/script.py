"""Renders a builder command from its template and values."""

import os
import shlex
from collections.abc import Iterable, Mapping
from enum import Enum
from functools import lru_cache
from pathlib import PurePath
from typing import TypeGuard

from msgspec import Struct

from forerun.job.builder.file_names import assign_file_names
from forerun.job.builder.optional_words import (
    READ_INPUTS,
    get_array_name,
    render_array,
    render_reference,
)
from forerun.job.builder.parallel_values import check_parallel_values, count_samples, is_table_of_tasks
from forerun.job.builder.template import Placeholder, Template, match_plain_word
from forerun.job.builder.values import File, Task, TaskPath, Value, create_source, describe_pattern_use, list_items
from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.job.format.schema import FileSource, quote_value


class RenderingState:
    """What the commands of one job share."""

    def __init__(self) -> None:
        self.get_file_names = lru_cache(maxsize=4096)(self._assign_file_names)
        self._resolve_directory = lru_cache(maxsize=4096)(os.path.realpath)
        self.groups: dict[str, str | None] = {}  # By task id, for every task so far.

    def _assign_file_names(self, paths: tuple[str, ...], files: tuple[tuple[str, FileSource], ...]) -> dict[str, str]:
        return assign_file_names(paths, {name: source.path for name, source in files}, self._resolve_directory)


def render_plain_command(template: Template, values: dict[str, Value], inputs: dict[str, None]) -> str | None:
    """The fast path of Script.render_command, for words and one-output tasks that need no quotes. Otherwise None."""
    if template.plain_format is None or len(values) != len(template.names):
        return None
    texts: dict[str, str | int] = {}
    for name, value in values.items():
        if type(value) is int or (type(value) is str and match_plain_word(value)):
            texts[name] = value
            continue
        words = []
        for task in value if type(value) is list and name not in template.quoted_names else (value,):
            if type(task) is not Task or task.patterns or len(task.outputs) != 1:
                return None
            inputs[task.id] = None
            words.append(f"{INPUTS_DIRECTORY}/{task.id}/{task.outputs[0]}")
        if not match_plain_word("".join(words)):
            return None
        texts[name] = " ".join(words)
    try:
        return template.plain_format % texts
    except KeyError:
        return None


class Script(Struct, gc=False):
    """Collects the inputs and external files of one command while its values are expanded."""

    state: RenderingState
    inputs: dict[str, None]  # Initially those of the keyword `inputs`.
    files: dict[str, FileSource]
    file_words: list[tuple[str, int, FileSource]] = []  # Keyword, index among its words, and file.

    def render_command(
        self, template: Template, values: dict[str, Value], may_omit_inputs: bool, environment: Mapping[str, str]
    ) -> str:
        if values.keys() != template.names:
            name = min(template.names ^ values.keys())
            if name in values:
                raise ValueError(f"the command has no placeholder {{{name}}} for the keyword {name!r}")
            raise ValueError(f"no value for the placeholder {{{name}}}; write {{{{{name}}}}} for literal braces")
        words: dict[str, list[str]] = {}
        conditions: dict[str, list[str | None]] = {}
        item_counts: dict[str, int] = {}
        unnamed_inputs, wrapped_names = list(self.inputs), set()
        for name, value in values.items():
            items = words[name] = []
            if may_omit_inputs and _is_list(value):
                sequence = value if isinstance(value, tuple) else list_items(name, value)
                item_counts[name] = len(sequence)
                if len(sequence) == 1 and _is_list(sequence[0]) and not isinstance(sequence[0], tuple):
                    wrapped_names.add(name)
                conditions[name] = self._append_optional_words(items, name, sequence, is_nested=False)
            else:
                self._append_words(items, name, value if type(value) is list else (value,))
        if may_omit_inputs:
            checked_words = {name: each for name, each in words.items() if name not in wrapped_names}
            checked_words |= {f"environment[{name!r}]": [text] for name, text in environment.items()}
            check_parallel_values(checked_words, conditions, item_counts, unnamed_inputs, self.state.groups)
        if self.file_words:
            self._add_files(words)
        preamble: dict[str, None] = {}
        command, evaluated_prefix = template.prefix, ""
        for placeholder in template.placeholders:
            items, item_conditions = words[placeholder.name], conditions.get(placeholder.name, [])
            text = _render_placeholder(placeholder, items, item_conditions, preamble)
            if placeholder.format != "file" and any(item_conditions):
                evaluated_prefix += shlex.quote(command) + text
                command = placeholder.suffix
            else:
                command += text + placeholder.suffix
        if evaluated_prefix:  # The words must become text of the script, because a child shell inherits no array.
            command = f"eval {evaluated_prefix}{shlex.quote(command)}"
        return "".join([*preamble, command]) if preamble else command

    def _append_words(self, words: list[str], name: str, values: Iterable[Value]) -> None:
        for value in values:
            if isinstance(value, Task):
                if value.patterns:
                    raise ValueError(f"{name}: task {value.id!r}: {describe_pattern_use(value.patterns[0])}")
                if not value.outputs:
                    raise ValueError(f"{name}: task {value.id!r} has no outputs; pass it in `inputs` instead")
                self.inputs[value.id] = None
                for output in value.outputs:
                    words.append(f"{INPUTS_DIRECTORY}/{value.id}/{output}")
            elif isinstance(value, (str, int, float)):
                if value != value:  # NaN, which stands for an empty cell in a data frame.
                    raise ValueError(f"{name}: expected text or a number; found nan")
                words.append(_format_scalar(value))
            elif isinstance(value, TaskPath):
                self.inputs[value.task_id] = None
                words.append(value.path)
            elif isinstance(value, (PurePath, File, os.PathLike)):
                source = create_source(value)
                if not source.path:
                    raise ValueError(f"{name}: the path is empty")
                self.file_words.append((name, len(words), source))
                words.append(source.path)
            elif _is_list(value):
                self._append_words(words, name, list_items(name, value))
            else:
                raise ValueError(f"{name}: expected text, number, task, file or list; found {quote_value(value)}")

    def _append_optional_words(self, words: list[str], name: str, value: Value, is_nested: bool) -> list[str | None]:
        """Like _append_words. Return, for each new word, the input without which it is left out, if any."""
        if not _is_list(value):
            start = len(words)
            self._append_words(words, name, (value,))
            task_id = value.id if isinstance(value, Task) else value.task_id if isinstance(value, TaskPath) else None
            return [task_id] * (len(words) - start)
        items = list_items(name, value)
        rows = [self._append_optional_words(words, name, item, True) for item in items]
        conditions = [each for row in rows for each in row]
        task_ids = set(filter(None, conditions))
        if len(task_ids) == 1 and (is_nested or isinstance(value, tuple)):
            return [task_ids.pop()] * len(conditions)
        if (len(task_ids) > 1 and is_nested and isinstance(value, tuple)) or is_table_of_tasks(rows):
            raise ValueError(
                f"{name}: with max_failed_inputs or optional_inputs, a row or a tuple of several tasks could lose only "
                "some of its words, which would shift the rest; combine those tasks in one, or use a flat list if "
                "positions do not matter"
            )
        has_text = any(isinstance(item, (str, int, float)) for item in items)
        sample_count = count_samples(list(task_ids), self.state.groups)
        has_word_for_each_sample = conditions.count(None) >= sample_count > 1
        if has_word_for_each_sample or (has_text and any(isinstance(item, (Task, TaskPath)) for item in items)):
            raise ValueError(
                f"{name}: with max_failed_inputs or optional_inputs, it is unclear which text of this list belongs to "
                'which task; pair them, as in [("-V", task) for task in tasks], or pass the other items separately'
            )
        return conditions

    def _add_files(self, words: dict[str, list[str]]) -> None:
        """Replace the paths of external files in words with their names, which depend on all files of the command."""
        paths = tuple([source.path for _, _, source in self.file_words])
        file_names = self.state.get_file_names(paths, tuple(self.files.items()))
        for name, index, source in self.file_words:
            words[name][index] = file_names[source.path]
            self.files.setdefault(file_names[source.path], source)


def _format_scalar(value: str | float) -> str:
    """str() of a member of an Enum is its name."""
    if isinstance(value, str):
        return str.__str__(value)
    return str(value.real if isinstance(value, Enum) else value)


def _is_list(value: Value) -> TypeGuard[Iterable[Value]]:
    # The order of a set differs between processes, and so would the command.
    return isinstance(value, Iterable) and not isinstance(value, (str, set, frozenset, bytes, Mapping, os.PathLike))


def _render_placeholder(
    placeholder: Placeholder, words: list[str], conditions: list[str | None], preamble: dict[str, None]
) -> str:
    """Add the lines that must precede the command to the keys of preamble."""
    name = placeholder.name
    if is_optional := any(conditions):
        preamble[READ_INPUTS] = preamble[render_array(name, list(zip(words, conditions, strict=True)))] = None
    if placeholder.format != "file":
        if is_optional:
            return render_reference(placeholder)
        return " ".join(words) if placeholder.format == "raw" else placeholder.quote_words(words)
    for word in words:
        if "\n" in word:
            raise ValueError(f"{{{name}:file}} cannot list {quote_value(word)}, which contains a newline")
    # printf is a builtin, so no argument size limit applies.
    if is_optional:
        printer = f"""for forerun_item in "${{{get_array_name(name)}[@]}}"; do printf '%s\\n' "$forerun_item"; done"""
    else:
        printer = f"printf '%s\\n' {shlex.join(words)}" if words else ":"
    list_path = f".forerun-{name}.list"
    preamble[f"{printer} > {list_path}\n"] = None
    return placeholder.quote_words([list_path])
