"""Text for terminals: quantities, and the escaping of users' ids, paths and stderr."""

import re
from collections.abc import Collection

MAX_NAME_COUNT = 10

_TERMINAL_CODE = re.compile(r"\x1b(?:\[[0-?]*[ -/]*[@-~]|\][^\a\x1b]*(?:\a|\x1b\\)|[ -/]*[0-~])")


def format_quantity(count: int, noun: str) -> str:
    return f"{count:,} {noun}" if count == 1 else f"{count:,} {noun}s"


def join_names(names: Collection[str]) -> str:
    listed = ", ".join(sorted(names)[:MAX_NAME_COUNT])
    return listed if len(names) <= MAX_NAME_COUNT else f"{listed} and {len(names) - MAX_NAME_COUNT} others"


def remove_terminal_codes(text: str) -> str:
    """Remove the ECMA-48 escape sequences, with which programs colour their messages."""
    return _TERMINAL_CODE.sub("", text)


def escape_text(text: str) -> str:
    """Replace each unprintable character, such as ESC or a newline, with its Python escape sequence."""
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def escape_lines(text: str) -> str:
    """Escape text like escape_text, but keep newlines and expand tabs."""
    return "\n".join(escape_text(line) for line in text.expandtabs().split("\n"))


def format_bytes(byte_count: int) -> str:
    if byte_count < 1e6:
        return format_quantity(byte_count, "byte")
    return f"{byte_count / 1e9:,.1f} GB" if byte_count >= 1e9 else f"{byte_count / 1e6:.1f} MB"
