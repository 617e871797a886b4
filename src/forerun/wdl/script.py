"""The bash script that runs a WDL command as WDL specifies: in an empty directory, and without shell options."""

import posixpath
from collections.abc import Collection, Iterable, Iterator, Mapping
from shlex import join, quote

from forerun.wdl.companions import list_given_directories
from forerun.wdl.paths import (
    SANDBOX_LINK,
    STATUS_PATH,
    STDERR_PATH,
    STDOUT_PATH,
    WORK_DIRECTORY,
    CallOutput,
    format_word,
    list_ancestors,
)
from forerun.wdl.preconditions import Precondition
from forerun.wdl.script_checks import VERIFY_INPUTS, iterate_check_lines, render_input_snapshot

_REMOVE_MATCH = '[[ ! -e $match && ! -L $match ]] || rm -rf "$match" || :'
# An image may lack cp or mv. Its links then stay, and must still resolve after the filters.
_COPY_LINK = (
    'if { type -P cp && type -P mv; } >/dev/null; then cp -RL "$match" ../@copy; rm "$match"; mv ../@copy "$match"; '
    """else printf '%s\\0' "$match" >>../@links; fi"""
)
_CHECK_LINKS = (
    "[[ ! -e ../@links ]] || while IFS= read -r -d '' match; do [[ -e $match ]] || { echo "
    '"${match#../} links into a directory that a glob matches, which needs cp and mv" >&2; exit 1; }; done <../@links'
)
# Deletes each entry of $directories that is not among $given. A batch of 500 paths fits on a command line.
_REMOVE_OTHERS = (
    'shopt -s nullglob dotglob; declare -A kept; for path in "${given[@]}"; do kept[$path]=1; done; others=(); '
    'for directory in "${directories[@]}"; do for path in "$directory"/*; do '
    '[[ ${kept[$path]-} ]] || others+=("$path"); done; done; '
    'for ((index = 0; index < ${#others[@]}; index += 500)); do rm -rf "${others[@]:index:500}"; done'
)


def render_script(
    command: str,
    input_lines: Iterable[str],
    kept: Mapping[CallOutput, bool],
    preconditions: Collection[Precondition],
    verified_paths: Collection[str],
    return_codes: list[int] | None,
    postprocess: str | None,
) -> str:
    """kept says whether each output is required.

    verified_paths are the inputs whose content the command must not change.
    """
    kept_paths = {output.path for output in kept}
    final_lines = [f"(eval {quote(postprocess)})"] if postprocess else []
    if verified_paths:
        input_lines = [*input_lines, render_input_snapshot(verified_paths)]
        final_lines.append(VERIFY_INPUTS)
    final_lines += iterate_check_lines(preconditions)
    final_lines += [*_iterate_safe_glob_filters(kept), *_iterate_link_filters(kept)]
    read_paths = kept_paths | {each.output.path for each in preconditions if each.function_name}
    streams = [path for path in (STDOUT_PATH, STDERR_PATH, STATUS_PATH) if path in read_paths]
    redirections = f" >>../{STDOUT_PATH}" * (STDOUT_PATH in streams) + f" 2>>../{STDERR_PATH}" * (
        STDERR_PATH in streams
    )
    accepted = "|".join(map(str, return_codes)) if return_codes else "*"
    show_stderr = f"tail -c 4096 ../{STDERR_PATH} >&2; " * (STDERR_PATH in streams)
    lines = [
        *input_lines,
        *[f"ln -s . {SANDBOX_LINK}"] * any(path.startswith(SANDBOX_LINK) for path in kept_paths),
        f"printf %s {quote(command)} >command",
        f"mkdir {' '.join([WORK_DIRECTORY, *map(posixpath.dirname, streams[:1])])}; cd {WORK_DIRECTORY}",
    ]
    if return_codes == [0] and not (final_lines or show_stderr or STATUS_PATH in streams):
        return "\n".join([*lines, f'exec "$BASH" ../command{redirections}'])
    lines += [
        f'_status=0; "$BASH" ../command{redirections} || _status=$?',  # No WDL name starts with "_".
        f"case $_status in {accepted}) ;; *) {show_stderr}exit $((_status ? _status : 1));; esac",
    ]
    if STATUS_PATH in streams:
        lines.append(f"echo $_status >../{STATUS_PATH}")
    return "\n".join(lines + final_lines)


def iterate_input_lines(
    input_paths: Collection[str], partial_paths: Collection[str], link_paths: Iterable[str]
) -> Iterator[str]:
    """Yield lines after which only the call's own inputs and link_paths lie beside each of input_paths.

    partial_paths are those whose producer has other outputs too, which the worker stages with them.
    """
    if directories := partial_paths and set(map(posixpath.dirname, partial_paths)) - list_given_directories(
        input_paths
    ):
        ancestors = {each for path in partial_paths for each in list_ancestors(path)}
        given = {each for each in (*ancestors, *link_paths) if posixpath.dirname(each) in directories}
        yield f"(directories=({join(sorted(directories))}); given=({join(sorted(given))}); {_REMOVE_OTHERS})"


def iterate_glob_filters(
    outputs: Collection[CallOutput], prefix: str = "", action: str = _REMOVE_MATCH
) -> Iterator[str]:
    """Yield lines that delete each match of a pattern that is no file, except a directory that can hold another output.

    WDL's glob matches only files, whereas a pattern in a job file also keeps directories and fails on a broken link.
    prefix leads from the script's current directory to the sandbox's. action replaces the deletion.
    """
    for pattern in (each for each in outputs if not _can_be_directory(each)):
        depth = pattern.path.count("/") + 1
        others = [each for each in outputs if _can_be_directory(each) or each.path.count("/") >= depth]
        ancestors = (each._replace(path="/".join(each.path.split("/")[:depth])) for each in others)
        words = "|".join(f"{prefix}{word}/*" for word in dict.fromkeys(map(format_word, ancestors)))
        overlap_case = f"{words}) [[ ! -d $match ]] || continue;; " * bool(words)
        yield (
            f'for match in {prefix}{format_word(pattern)}; do case "$match/" in {overlap_case}esac; '
            f"[[ -f $match ]] || {action}; done"
        )


def _can_be_directory(output: CallOutput) -> bool:
    return not output.is_pattern or output.matches_directories


def _iterate_safe_glob_filters(kept: Collection[CallOutput]) -> Iterator[str]:
    """Yield the glob filters. Before one deletes a directory, each link among the outputs is replaced with a copy."""
    if not (checks := list(iterate_glob_filters(kept, "../", "[[ ! -d $match ]] || _has_directory=1"))):
        return
    yield from ("_has_directory=", *checks, "if [[ $_has_directory ]]; then (shopt -s globstar dotglob || :")
    for output in (each for each in kept if each.path.startswith((WORK_DIRECTORY, SANDBOX_LINK))):
        word = f"../{format_word(output)}"
        parents = [f"../{format_word(output._replace(path=path))}" for path in list_ancestors(output.path)[1:-1]]
        loops = [(parent, "-d") for parent in reversed(parents)]
        loops += [(word, "-e"), (f"{word}/**", "-e")] if _can_be_directory(output) else [(word, "-f")]
        for words, test in loops:
            yield f"for match in {words}; do [[ ! -L $match || ! {test} $match ]] || {_COPY_LINK}; done"
    yield from (") fi", *iterate_glob_filters(kept, "../"), _CHECK_LINKS)


def _iterate_link_filters(kept: Mapping[CallOutput, bool]) -> Iterator[str]:
    """Yield lines that delete the broken links and special files among the optional outputs, which fail a task."""
    paths = [each.path for each, is_required in kept.items() if not (is_required or each.is_pattern)]
    words = [f"../{quote(path)}" for path in paths if path.startswith(f"{WORK_DIRECTORY}/")]
    if WORK_DIRECTORY in paths:
        yield "shopt -s globstar dotglob || :"
        words = ["./**"]
    if words:
        yield f"for match in {' '.join(words)}; do [[ -f $match || -d $match ]] || {_REMOVE_MATCH}; done"
