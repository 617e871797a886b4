"""Removes the values of a task's `environment`, which may be secrets, from the diagnosis of its failure."""

import re

from forerun.job.format.spec import CommandSpec, JobSettings, get_task_settings

MIN_VALUE_LENGTH = 6  # A shorter value, such as "1" or "error", cannot be told from the diagnosis's own text.
FRAGMENT_LENGTH = 8

_HEADINGS = ("command: ", "exit status: ", "end of stdout:", "end of stderr:")  # Clients parse these.
_match_absolute_path = re.compile(r"/[a-z0-9_.-]+(/|$)").match


def redact_environment(message: str, spec: CommandSpec, job_settings: JobSettings) -> str:
    """Replace each value with ${NAME}, except for text that the ledger shows in the task's id, command or mounts.

    A diagnosis truncates, escapes and splits what it quotes, so every FRAGMENT_LENGTH characters of a value count.
    """
    settings = get_task_settings(job_settings, spec)
    if not settings.environment:
        return message
    public_text = "\0".join([spec.id, spec.command, *settings.mounts, *_HEADINGS])
    message_fragments = _split_fragments(message)
    names: dict[int, str] = {}  # By the index of each redacted character.
    for name, value in settings.environment.items():
        # Unrelated paths share their directories, so a path counts only as a whole.
        fragments = set() if _match_absolute_path(value) else _split_fragments(value) & message_fragments
        for fragment in fragments | {value}:
            if len(fragment) >= MIN_VALUE_LENGTH and fragment not in public_text:
                start = -1
                while (start := message.find(fragment, start + 1)) >= 0:
                    names |= dict.fromkeys(range(start, start + len(fragment)), name)
    parts = []
    for index, character in enumerate(message):
        if index not in names:
            parts.append(character)
        elif names[index] != names.get(index - 1):
            parts.append(f"${{{names[index]}}}")
    return "".join(parts)


def _split_fragments(text: str) -> set[str]:
    return {text[start : start + FRAGMENT_LENGTH] for start in range(len(text) - FRAGMENT_LENGTH + 1)}
