"""Removes the values of a job's `environment` fields, which may be secrets, from the diagnosis of a failure."""

import re
from collections.abc import Iterator, Mapping

from forerun.job.format.spec import CommandSpec, JobSettings, get_task_settings

FRAGMENT_LENGTH = 8
MAX_INCIDENTAL_LENGTH = 5  # Ordinary text has such parts of words by chance. See journal/short-secrets.md.

_HEADINGS = ("command: ", "exit status: ", "end of stdout:", "end of stderr:")  # Clients parse these.
_find_exit_statuses = re.compile(r"(?m)^exit status: \d+$").findall
_find_words = re.compile(r"(?<![\w-])-[^\W\d_]|[^\W\d_]+|\d+").finditer  # An option's letter is a word by itself.
_match_absolute_path = re.compile(r"/[a-z0-9_.-]+(/|$)").match


def redact_environment(
    message: str, spec: CommandSpec, job_settings: JobSettings, other_variables: Mapping[str, str]
) -> str:
    """Replace each value with ${NAME}, except for text that the ledger shows in the task's id, command or mounts.

    other_variables has a name by each value of the job's other tasks, which may have written it into an input.
    A diagnosis truncates, escapes and splits what it quotes, so every FRAGMENT_LENGTH characters of a value count.
    """
    settings = get_task_settings(job_settings, spec)
    own_items = [*job_settings.environment.items(), *spec.environment.items()]  # An input may hold an overridden value.
    variables = {**other_variables, **{value: name for name, value in own_items}}
    public_text = "\0".join([spec.id, spec.command, *settings.mounts, *_HEADINGS, *_find_exit_statuses(message)[:1]])
    message_fragments = _split_fragments(message)
    names: dict[int, str] = {}  # By the index of each redacted character.
    for value, name in variables.items():
        # Unrelated paths share their directories, so a path counts only as a whole.
        fragments = set() if _match_absolute_path(value) else _split_fragments(value) & message_fragments
        for fragment in fragments | {value}:
            # A single character is no secret: its name in the place of a line number would disclose it.
            if len(fragment) > 1 and fragment in message and not any(_find_occurrences(fragment, public_text)):
                for indices in _find_occurrences(fragment, message):
                    names |= dict.fromkeys(indices, name)
    parts = []
    for index, character in enumerate(message):
        if index not in names:
            parts.append(character)
        elif names[index] != names.get(index - 1):
            parts.append(f"${{{names[index]}}}")
    return "".join(parts)


def _find_occurrences(fragment: str, text: str) -> Iterator[range]:
    """Replacing a part of a word, such as the "on" of "connection", would disclose it."""
    start = -1
    while (start := text.find(fragment, start + 1)) >= 0:
        end = start + len(fragment)
        if len(fragment) > MAX_INCIDENTAL_LENGTH or not _is_part_of_word(text, start, end):
            yield range(start, end)


def _is_part_of_word(text: str, start: int, end: int) -> bool:
    spans = (word.span() for word in _find_words(text, max(start - 3, 0), end + 1))
    return any(first <= start and end <= last and last - first > end - start for first, last in spans)


def _split_fragments(text: str) -> set[str]:
    return {text[start : start + FRAGMENT_LENGTH] for start in range(len(text) - FRAGMENT_LENGTH + 1)}
