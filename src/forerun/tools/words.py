"""The words of a script that may name programs. Any word counts, wherever it stands; no grammar is applied."""

import os
import re
from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

DEFAULT_PATH = "/usr/local/bin:/usr/bin:/bin"
PROGRAM_ROOTS = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64")
MAX_SCRIPT_BYTES = 1 << 20

_SCRIPT_SUFFIXES = (".sh", ".bash", ".py", ".pl", ".r", ".rb", ".awk", ".mk", "makefile")
_WORD = r"[\w./][\w./+@-]*"
_COMMENT_LINE = re.compile(r"^[ \t]*#(?!!).*", re.MULTILINE)
_find_words = re.compile(_WORD).findall
_COMMAND_PREFIX = (
    r"(?:if|then|else|elif|while|until|do|!|time|exec|env|nice|nohup|timeout|stdbuf|xargs|command|which|type|hash"
    r"|-\w+|\d+[smhd]?|\w+=[^\s;|&(`]*)"
)
_COMMAND_START = rf"(?:^|[\n;(`]|(?<![<>])[|&]|\{{ )[ \t]*+(?:{_COMMAND_PREFIX}[ \t]+)*+\\?"
_find_commands = re.compile(rf"{_COMMAND_START}['\"]?({_WORD}+)(?![=\[(])").findall
# The first argument of a command that is not known to start another, such as `sort` in `samtools sort`.
_SUBCOMMAND = re.compile(
    rf"({_COMMAND_START}(?!(?:[\w./-]*/)?(?:{_COMMAND_PREFIX}|parallel|srun|mpirun|mpiexec|strace) ){_WORD}+)"
    r" +\w+(?!\S)"
)
_find_probes = re.compile(
    rf"(?<![\w-])(?:(?:command -[vV]|which|type|hash)(?: -\w+)* ['\"]?|which\(['\"])({_WORD})"
).findall
_find_path_values = re.compile(r"\bPATH\+?=([^\s;]*)").findall
_find_sourced_files = re.compile(rf'{_COMMAND_START}(?:source|\.)[ \t]+((?:"[^"\n]*"|[^\s;|&)])+)').findall
_PATH_CHANGE = re.compile(
    rf"(?<![\w${{])(?:PATH|BASH_ENV)\b|{_COMMAND_START}(?:eval|module|ml)[ \t]"
    r"|(?:conda|mamba|pixi|uv|poetry|pipenv) (?:run|activate)\b|sh (?:-\w*l\w*|--login)\b"
)
# An escape, a comment, a string, a here-document, an array, a condition, arithmetic, or a pattern of `case`.
_SHELL_DATA = re.compile(
    r"""\\.|(?<!\S)#[^\n]*|'[^']*'|"(?:\\.|[^"\\])*+"|(?<!<)<<-? *['"]?(\w+)['"]?([^\n]*)\n(?:.*?\n)??\t*\1$"""
    r"|=\([^()]*\)|\[\[ [^\n]{,999}? \]\]|\(\([^\n]{,999}?\)\)|(?:\bin|;;)\s+[^\s()]+\)",
    re.DOTALL | re.MULTILINE,
)
_find_substitutions = re.compile(r"\$\([^)]*").findall
_SHELL_SHEBANG = re.compile(r"#!.*[/ ](?:ba|da|k|z)?sh\b")
_SHELL_WORDS = frozenset(
    _find_words(
        ". alias break builtin case cd command continue declare do done echo elif else esac eval exec exit export "
        "false fi for function getopts hash if kill let local mapfile popd printf pushd pwd read readarray readonly "
        "return set shift shopt source test then trap true type ulimit umask unset until wait while"
    )
)


class Script(Struct, frozen=True):
    """What a script says about its programs."""

    words: frozenset[str] = frozenset()
    commands: frozenset[str] = frozenset()  # The words that it starts or looks up, so that their absence matters.
    subcommands: frozenset[str] = frozenset()  # The words that are only the first arguments of commands.
    path_directories: frozenset[str] = frozenset()  # Those that it puts on PATH by their absolute paths.
    changes_path: bool = False  # Whether a word may start another program than that on the task's PATH.
    sourced_names: frozenset[str] = frozenset()  # Base names, like name. Each may change PATH for this script.
    name: str = ""
    names_rsync: bool = False  # Which takes files for equal by their sizes and their times in whole seconds.


def parse_script(text: str, name: str, is_wrapper: bool = False) -> Script:
    """Data, such as the name of a sample, must not be among the commands: each would be pinned as absent.

    A wrapper is an installed program. Only its commands and its absolute paths count.
    """
    if "\0" in text:
        return Script()
    is_shell = name.endswith((".sh", ".bash")) or _SHELL_SHEBANG.match(text)
    code = _remove_comment_lines(text.partition("\n")[2] if is_wrapper and text.startswith("#!") else text)
    words, commands = set(_find_words(code)), set(_find_probes(code))
    if is_shell:
        commands.update(_find_commands(_remove_data(code.replace("\\\n", " "))))
    if is_wrapper:
        words = {word for word in words if word[0] == "/"} | list_command_words(code if is_shell else "")
        words |= commands - _SHELL_WORDS
    paths = (each.strip("'\"") for value in _find_path_values(code) for each in value.split(":"))
    sourced_names = [os.path.basename(each).strip("'\"") for each in _find_sourced_files(code) if is_shell]
    return Script(
        frozenset(words),
        frozenset(commands - _SHELL_WORDS),
        frozenset(words.difference(commands, _find_words(_SUBCOMMAND.sub(r"\1", code))) if is_shell else ()),
        frozenset(os.path.normpath(each) for each in paths if each.startswith("/") and "$" not in each),
        bool(_PATH_CHANGE.search(code) or (is_wrapper and sourced_names)),
        frozenset(() if is_wrapper else sourced_names),
        os.path.basename(name),
        "rsync" in code,
    )


def parse_command(command: str, environment: Mapping[str, str]) -> Script:
    """The words of the variables' values count as the command's."""
    script = parse_script(command, ".sh")
    words = script.words.union(*(_find_words(value) for name, value in environment.items() if name != "PATH"))
    return replace(script, words=words, changes_path=script.changes_path or "BASH_ENV" in environment)


def list_words(script: str) -> set[str]:
    return set(_find_words(_remove_comment_lines(script)))


def list_command_words(script: str) -> set[str]:
    """Return those of list_words that start a command, also in a string, unlike `view` in `samtools view`."""
    return set(_find_commands(_remove_comment_lines(script))) - _SHELL_WORDS


def may_be_script(name: str, size: int, is_executable: bool) -> bool:
    return 0 < size <= MAX_SCRIPT_BYTES and (is_executable or name.lower().endswith(_SCRIPT_SUFFIXES))


def list_path_directories(environment: Mapping[str, str]) -> tuple[str, ...]:
    paths = environment.get("PATH", DEFAULT_PATH).partition("\0")[0].split(":")
    return tuple(dict.fromkeys(os.path.normpath(each) for each in paths if each.startswith("/")))


def list_candidates(word: str, directories: tuple[str, ...]) -> list[str]:
    """Return the paths of the host that word may name, in the order of lookup. Workers and schedulers must agree."""
    if "/" in word:  # A mount's fingerprint covers the paths in it.
        return [word] if word.startswith(tuple(f"{root}/" for root in PROGRAM_ROOTS)) else []
    return [f"{directory}/{word}" for directory in directories]


def _remove_data(code: str) -> str:
    def replace_data(match: re.Match[str]) -> str:
        if match[1]:  # The first line of a here-document continues the command.
            return _remove_data(match[2])
        if match[0][0] in "'\"" and re.fullmatch(_WORD, match[0][1:-1]):
            return match[0]
        return "%" + "".join(f"{_remove_data(each)})" for each in _find_substitutions(match[0]) if match[0][0] in '"=[')

    return _SHELL_DATA.sub(replace_data, code)


def _remove_comment_lines(script: str) -> str:
    return _COMMENT_LINE.sub("", script) if "#" in script else script
