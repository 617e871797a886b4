"""Command templates: bash scripts with {name} placeholders, each quoted for its position in the script."""

import re
import shlex
from functools import lru_cache

from msgspec import Struct

from forerun.job.format.schema import quote_value

FORMATS = ("", "raw", "file")

_PLACEHOLDER = re.compile(r"\{(\{\w+(?::\w+)?\})\}|(?<!\$)\{([A-Za-z_]\w*)(?::([a-z]+))?\}")
_TOKEN = re.compile(
    r"""\\.|\$\{\w+\}|\$\(\(|\$[('{\[$]|\(\(|<<<|<<|(?<![^\s;&|(])\#|\bcase\b|['"`()}\n\0]""", re.DOTALL
)
match_plain_word = re.compile(r"[A-Za-z0-9_@%+=:,./-]+").fullmatch  # What shlex.quote returns unchanged.
_find_operator = re.compile(r"[+,.]").search  # Plain, except in a brace expansion or a regular expression.
_find_open_pattern = re.compile(r"(?:(?<!\$)\{\S*|\s=~\s(?:(?!\s\]\]).)*)\Z").search
_match_ambiguous_hash = re.compile(r"(?:(?<=[|(])|(?<=\\.))#", re.DOTALL).match
_MARKER = "\0"  # Stands for a placeholder while a script is scanned.
_UNKNOWN = "?"


class Placeholder(Struct, frozen=True):
    name: str
    format: str
    quote: str | None  # The quote character that encloses it, or ""; None where no quoting is known to be safe.
    suffix: str  # The text up to the next placeholder.
    # Where no separator can be inserted: the values that bash might read as one token with the adjacent text.
    unsafe_pattern: str | None
    is_in_pattern: bool  # Outside quotes, in what may be a brace expansion or a regular expression.

    def quote_words(self, words: list[str]) -> str:
        """Return text that bash reads as exactly these words, or inside quotes as the words joined by spaces."""
        if self.is_in_pattern:
            return " ".join(
                f"'{each}'" if match_plain_word(each) and _find_operator(each) else shlex.quote(each) for each in words
            )
        if self.quote == "":
            return " ".join(words if all(map(match_plain_word, words)) else map(shlex.quote, words))
        text = " ".join(words)
        quoted = shlex.quote(text)
        if quoted == text:
            if self.unsafe_pattern and re.match(self.unsafe_pattern, text):
                raise ValueError(
                    f"bash might read {quote_value(text)} at {{{self.name}}} as a file descriptor or as part of a "
                    f"variable's name; put a space before '<' or '>', write ${{variable}}, or use {{{self.name}:raw}}"
                )
            return text
        if self.quote is None:
            raise ValueError(
                f"cannot quote {quote_value(text)} at {{{self.name}}}, which is in a comment or expansion or after a "
                f"here-document or backquote; start the command with {self.name}={{{self.name}}} and use ${self.name}"
            )
        return f"{self.quote}{quoted}{self.quote}"


class Template(Struct, frozen=True):
    prefix: str
    placeholders: tuple[Placeholder, ...]
    names: frozenset[str]
    # For the % operator, if no placeholder has a format. Right for plain words, several only outside quoted_names.
    plain_format: str | None
    quoted_names: frozenset[str]


@lru_cache(maxsize=1024)
def parse_template(text: str) -> Template:
    """Split text at its placeholders. {{name}} stands for a literal {name}; all other braces are left to bash."""
    if _MARKER in text:
        raise ValueError("the command contains a NUL character")
    parts = _PLACEHOLDER.split(text)
    literals = [parts[0]]
    fields = []
    for escaped, name, format_name, literal in zip(parts[1::4], parts[2::4], parts[3::4], parts[4::4], strict=True):
        if escaped:
            literals[-1] += escaped + literal
        elif (format_name or "") in FORMATS:
            fields.append((name, format_name or ""))
            literals.append(literal)
        else:
            raise ValueError(f"unknown format in {{{name}:{format_name}}}; expected 'raw' or 'file'")
    contexts = _find_contexts(script := _MARKER.join(literals))
    are_in_patterns = [
        quote == "" and bool(_find_open_pattern(script, script.rfind("\n", 0, match.start()) + 1, match.start()))
        for match, (quote, _) in zip(re.finditer(_MARKER, script), contexts, strict=True)
    ]
    unsafe_patterns = [
        None if format_name == "raw" else _separate_placeholder(literals, index, *contexts[index])
        for index, (_, format_name) in enumerate(fields)
    ]
    placeholders = tuple(
        Placeholder(
            name, format_name, contexts[index][0], literals[index + 1], unsafe_patterns[index], are_in_patterns[index]
        )
        for index, (name, format_name) in enumerate(fields)
    )
    plain_format = literals[0].replace("%", "%%") + "".join(
        f"%({each.name})s{each.suffix.replace('%', '%%')}" for each in placeholders
    )
    return Template(
        literals[0],
        placeholders,
        frozenset(name for name, _ in fields),
        None
        if any(each.format or each.unsafe_pattern or each.is_in_pattern for each in placeholders)
        else plain_format,
        frozenset(each.name for each in placeholders if each.quote != ""),
    )


def _separate_placeholder(literals: list[str], index: int, quote: str | None, innermost: str) -> str | None:
    """Keep the value after literals[index] from extending a variable's name or naming a redirected file descriptor.

    Add separators to literals if quote is known, and otherwise return Placeholder.unsafe_pattern.
    """
    follows_variable = innermost not in ("'", "$'", "#") and re.search(r"\$\w+\Z", literals[index])
    redirection = innermost in ("", "(", _UNKNOWN) and re.match(r"(\d*)[<>]", literals[index + 1])
    if quote is None:
        if follows_variable:
            return r"\w"
        return r"\d+\Z" if redirection and re.search(r"(?<![^\s;&|()<>`])\d*\Z", literals[index]) else None
    if follows_variable:
        literals[index] += '""'
    if redirection:
        literals[index + 1] = ('""' if redirection[1] else " ") + literals[index + 1]
    return None


def _find_contexts(script: str) -> list[tuple[str | None, str]]:
    """Return Placeholder.quote and the opening token of the innermost construct for each _MARKER.

    A "#" after "|", "(" or an escaped character starts a comment or is part of a word or a pattern, which only a full
    parser can tell. The quote is known where both readings agree.
    """
    readings = zip(_scan_contexts(script, True), _scan_contexts(script, False), strict=True)
    return [first if first[0] == second[0] else (None, _UNKNOWN) for first, second in readings]


def _scan_contexts(script: str, is_ambiguous_hash_comment: bool) -> list[tuple[str | None, str]]:
    """The scan ends at the first construct that needs a full parser."""
    contexts: list[tuple[str | None, str]] = []
    stack = [""]  # The opening token of each enclosing construct.
    position = 0
    while stack[-1] != _UNKNOWN and (match := _TOKEN.search(script, position)):
        token, context, position = match[0], stack[-1], match.end()
        if len(token) > 1 and (context in ("'", "#") or (token == "$'" and context in ('"', "$'"))):
            position = match.start() + 1  # The token's first character is literal here.
        elif token == _MARKER:
            is_plain = all(opener in ("", "(", "'", '"') for opener in stack)
            contexts.append((context.strip("(") if is_plain else None, context))
        elif is_ambiguous_hash_comment or not _match_ambiguous_hash(script, match.start()):
            _apply_token(stack, token)
            if token == ")" and script.startswith("#", position) and stack[-1] in ("", "("):
                stack.append(_UNKNOWN)  # A comment after a subshell, but part of the word after a substitution.
    return contexts + [(None, _UNKNOWN)] * (script.count(_MARKER) - len(contexts))


def _apply_token(stack: list[str], token: str) -> None:
    context = stack[-1]
    if token == {"'": "'", "$'": "'", '"': '"', "#": "\n", "(": ")", "((": ")", "${": "}"}.get(context):
        stack.pop()
    elif token == f"\\{_MARKER}":
        stack.append(_UNKNOWN)
    elif context in ("'", "$'", "#") or (context == '"' and token not in ("$(", "$((", "${", "$[", "`")):
        pass
    elif token in ("`", "<<", "$[") or (token == "case" and context) or (context == "${" and token in "'\"$'"):
        stack.append(_UNKNOWN)
    elif token in ("((", "$(("):
        stack += ["((", "(("]
    elif token == "$(" or (token == "(" and context != "${"):
        stack.append("(")
    elif token in ("'", '"', "$'", "${") or (token == "#" and context in ("", "(")):
        stack.append(token)
