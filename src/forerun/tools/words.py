"""The words of a script that may name programs. Scripts are not parsed: any word counts, wherever it stands."""

import os
import re
from collections.abc import Iterable, Mapping
from functools import lru_cache
from typing import NamedTuple

DEFAULT_PATH = "/usr/local/bin:/usr/bin:/bin"
PROGRAM_ROOTS = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64")
MAX_SCRIPT_BYTES = 1 << 20

_SCRIPT_SUFFIXES = (".sh", ".bash", ".py", ".pl", ".r", ".rb", ".awk", ".mk", "makefile")
_PROGRAM_PREFIXES = tuple(f"{root}/" for root in PROGRAM_ROOTS)
_WORD = r"[\w./][\w./+@-]*"
_COMMENT_LINE = re.compile(r"^[ \t]*#(?!!).*", re.MULTILINE)
_find_words = re.compile(_WORD).findall
_COMMAND_PREFIX = (
    r"(?:if|then|else|elif|while|until|do|!|time|exec|env|nice|xargs|command|which|type|hash|-\w+|\w+=[^\s;|&(`]*)"
)
_find_commands = re.compile(rf"(?:^|[\n;|&(`]|\{{ )[ \t]*+(?:{_COMMAND_PREFIX}[ \t]+)*+['\"]?({_WORD})").findall


def list_words(script: str) -> set[str]:
    return set(_find_words(_remove_comment_lines(script)))


def list_command_words(script: str) -> set[str]:
    """Return those of list_words that start a command, unlike `view` in `samtools view`."""
    return set(_find_commands(_remove_comment_lines(script)))


def may_be_script(name: str, size: int, is_executable: bool) -> bool:
    return 0 < size <= MAX_SCRIPT_BYTES and (is_executable or name.lower().endswith(_SCRIPT_SUFFIXES))


class SearchPath(NamedTuple):
    """Where a command without an image finds programs. Workers and schedulers must agree on it."""

    directories: tuple[str, ...]  # Those of PATH that the command sees.
    visible_prefixes: tuple[str, ...]  # Of the paths that the command shares with its host.

    def is_visible(self, path: str) -> bool:
        return f"{path}/".startswith(self.visible_prefixes)

    def list_candidates(self, word: str) -> list[str]:
        if "/" in word:  # A mount's fingerprint covers the paths in it.
            return [word] if word.startswith(_PROGRAM_PREFIXES) and ".." not in word else []
        return [f"{directory}/{word}" for directory in self.directories]


def get_search_path(environment: Mapping[str, str], mounts: Iterable[str], is_confined: bool) -> SearchPath:
    return _build_search_path(environment.get("PATH", DEFAULT_PATH), tuple(mounts), is_confined)


@lru_cache(256)
def _build_search_path(path: str, mounts: tuple[str, ...], is_confined: bool) -> SearchPath:
    empty = SearchPath((), tuple(f"{os.path.normpath(each)}/" for each in (*PROGRAM_ROOTS, *mounts)))
    directories = dict.fromkeys(os.path.normpath(each) for each in path.split(":") if each.startswith("/"))
    return empty._replace(directories=tuple(each for each in directories if not is_confined or empty.is_visible(each)))


def _remove_comment_lines(script: str) -> str:
    return _COMMENT_LINE.sub("", script) if "#" in script else script
