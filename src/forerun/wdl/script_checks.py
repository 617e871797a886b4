"""The lines of a call's script that check its inputs and outputs. They need no program of the image but bash."""

from collections.abc import Iterable, Iterator
from shlex import join, quote

from forerun.wdl.content_syntax import CONTENT_SYNTAX
from forerun.wdl.paths import (
    SANDBOX_DIRECTORY,
    STDERR_PATH,
    STDOUT_PATH,
    format_glob_locale,
    format_word,
    get_staged_path,
)
from forerun.wdl.preconditions import Precondition

CHUNK_BYTES = 65536

_READ_CHUNK = f"IFS= read -r -d '' -n {CHUNK_BYTES} _chunk"  # A NUL ends it too, because no variable can hold one.
# A path's snapshot has its entries' names and its files' checksums or, without cksum, their content.
_SNAPSHOT_FUNCTIONS = (
    f"_print_content() {{ while {_READ_CHUNK}; do printf '%s\\0' \"$_chunk\"; done; printf '%s\\0' \"$_chunk\"; }}; "
    "_print_file=cksum; type -P cksum >/dev/null || _print_file=_print_content; "
    '_print_tree() { if [[ -f $1 ]]; then $_print_file <"$1"; elif [[ -d $1 ]]; then '
    'for _entry in "$1"/*; do echo "$_entry"; _print_tree "$_entry"; done; fi; }; '
    '_print_snapshot() (LC_ALL=C; shopt -s nullglob dotglob; _print_tree "$1"; printf "\\0"); '
    "_compare_snapshots() (LC_ALL=C IFS=; while read -r -d '' _actual; do "
    "read -r -d '' -u 3 _expected && [[ $_actual == \"$_expected\" ]] || exit 1; done; ! read -r -d '' -u 3)"
)
_SNAPSHOT_PATH = f"{SANDBOX_DIRECTORY}/@snapshot$_index"
_FOR_EACH_INPUT = 'for _index in "${!_inputs[@]}"; do _path=${_inputs[_index]}'
VERIFY_INPUTS = (
    f'{_FOR_EACH_INPUT}; _print_snapshot "$_path" >../@snapshot; '  # Bash reads a pipe byte by byte.
    f"_compare_snapshots <../@snapshot 3<{_SNAPSHOT_PATH} || "
    '{ echo "the command changed the input $_path, which the output section names; '
    'change a copy in the working directory instead" >&2; exit 1; }; done'
)

_PATH_FUNCTION = (
    "_check_path() { _file=$1; if [[ -d $1 && $2 == file || -f $1 && $2 == directory ]]; then "
    "echo \"output '${1#../}' exists, but is not a $2\" >&2; exit 1; "
    "elif [[ ! -f $1 && ! -d $1 && $3 == required ]]; then "
    "echo \"output '${1#../}' was not created\" >&2; exit 1; fi; }"
)
# Each alternative has at most 5 bytes, so a search in overlapping chunks finds it. C is a continuation byte.
_INVALID_UTF8 = (
    r"[\xc2-\xf4][^C]|[\xe0-\xf4].[^C]|[\xf0-\xf4]..[^C]"  # Too few continuation bytes.
    r"|[^\x80-\xff][C]|[\xc2-\xdf].[C]|[\xe0-\xef]..[C]|[\xf0-\xf4]...[C]"  # Too many.
    r"|[\xc0\xc1]|\xe0[\x80-\x9f]|\xf0[\x80-\x8f]"  # An overlong encoding.
    r"|\xed[\xa0-\xbf]|\xf4[\x90-\xbf]|[\xf5-\xff]"  # A surrogate, or above U+10FFFF.
).replace("C", r"\x80-\xbf")
UTF8_FUNCTION = (
    f"_is_utf8() (LC_ALL=C; _invalid=$'{_INVALID_UTF8}' _text= _is_last=; until [[ $_is_last ]]; do "
    f"{_READ_CHUNK} || _is_last=1; ((${{#_chunk}} == {CHUNK_BYTES})) || _chunk+='    '; "
    "_text=${_text:- }$_chunk; "
    r"[[ $_text != *[$'\x80'-$'\xff']* || ! $_text =~ $_invalid ]] || exit 1; _text=${_text: -4}; done)"
)
# The arguments are the name of a read function and Precondition.syntax.
PARSING_FUNCTION = (
    "_can_parse() (LC_ALL=C _syntax=^\\($2\\)$; "
    "[[ $1/$2 != 'read_tsv/.*' ]] || exit 0; "
    "if [[ $1 = read_json ]]; then ! IFS= read -r -d '' _text && [[ $_text =~ $_syntax ]]; exit; fi; "
    "declare -A _keys; _count=0 _width=2; while IFS= read -r _line || [[ $_line ]]; do "
    r"[[ $_line != *$'\r' ]] || _line=${_line:0:${#_line}-1}; _values=() _names=(); "  # `%` would be quadratic.
    r"""while IFS= read -r -d $'\t' _value; do _values+=("$_value"); done <<<"$_line"$'\t'; """
    "if [[ $1 = read_object* ]] && ((!_count)); then _width=${#_values[@]}; fi; "
    "[[ $1 = read_tsv ]] || ((${#_values[@]} == _width)) || exit 1; "
    'case $1/$_count in read_map/*) _names=("_${_values[0]}") _values=("${_values[1]}");; '
    'read_object*/0) _names=("${_values[@]}") _values=();; esac; '
    'for _name in ${_names[@]+"${_names[@]}"}; do '
    "[[ $_name && ! ${_keys[$_name]-} ]] || exit 1; _keys[$_name]=1; done; "
    """[[ $2 = '.*' ]] || for _value in ${_values[@]+"${_values[@]}"}; do [[ $_value =~ $_syntax ]] || exit 1; done; """
    "((++_count)); done; [[ $1 != read_object ]] || ((_count == 2)))"
)


def render_input_snapshot(paths: Iterable[str]) -> str:
    """Return the line that precedes the command if VERIFY_INPUTS follows it."""
    loop = f'{_FOR_EACH_INPUT}; _print_snapshot "$_path" >{_SNAPSHOT_PATH}; done'
    return f"{_SNAPSHOT_FUNCTIONS}; _inputs=({join(paths)}); {loop}"


def iterate_check_lines(preconditions: Iterable[Precondition]) -> Iterator[str]:
    """Yield lines that run in the task's working directory, and exit 1 unless each of preconditions holds."""
    distinct = [
        each
        for each in dict.fromkeys(preconditions)
        if each.function_name or each.is_directory or each.output.path not in (STDOUT_PATH, STDERR_PATH)
    ]
    if any(each.output.match_index is None for each in distinct):
        yield _PATH_FUNCTION
    if any(each.function_name not in ("", *CONTENT_SYNTAX) for each in distinct):
        yield UTF8_FUNCTION
    if any(each.syntax for each in distinct):
        yield PARSING_FUNCTION
    for each in distinct:
        line = "; ".join([*_iterate_path_checks(each), *_iterate_content_checks(each)])
        changes_options = each.function_name in CONTENT_SYNTAX or each.output.match_index is not None
        yield f"({line})" if changes_options else line


def _iterate_path_checks(precondition: Precondition) -> Iterator[str]:
    """The commands also set $_file."""
    output = precondition.output
    path = get_staged_path(output).removeprefix(f"{SANDBOX_DIRECTORY}/")
    word = f"../{format_word(output._replace(path=path))}"
    if output.match_index is not None:
        yield f"{format_glob_locale(output)} _matches=()"
        yield f'for _file in {word}; do [[ ! -f $_file ]] || _matches+=("$_file"); done'
        yield f"_file=${{_matches[{output.match_index}]-}}"
        message = f"index {output.match_index} is out of bounds for the matches of {path!r}"
        yield _render_assertion("[[ $_file ]]", quote(message))
        return
    expected_type = {True: "directory", False: "file", None: "any"}[precondition.is_directory]
    yield f"_check_path {word} {expected_type} {'required' if precondition.is_required else 'optional'}"


def _iterate_content_checks(precondition: Precondition) -> Iterator[str]:
    name = precondition.function_name
    if name in CONTENT_SYNTAX:
        prefix = f"{name} cannot parse ${{_file#../}}"
        yield _render_assertion("! read -r -d '' _text <\"$_file\"", f'"{prefix}: it contains a NUL byte"')
        yield f"_syntax={quote(f'^[[:space:]]*({CONTENT_SYNTAX[name]})[[:space:]]*$')}; shopt -s nocasematch"
        check = _render_assertion("[[ $_text =~ $_syntax ]]", f'"{prefix}: ${{_text:0:100}}"')
        yield f'while read -r _text || [[ $_text ]]; do {check}; done <"$_file"' if precondition.is_line_wise else check
    elif name:
        yield _render_assertion('_is_utf8 <"$_file"', f'"{name} cannot decode ${{_file#../}}: it is not UTF-8"')
    if precondition.syntax:
        test = f'_can_parse {name} {quote(precondition.syntax)} <"$_file"'
        yield _render_assertion(test, f'"{name} cannot parse ${{_file#../}} as the type of its output"')


def _render_assertion(test: str, message_word: str) -> str:
    return f"{test} || {{ echo {message_word} >&2; exit 1; }}"
