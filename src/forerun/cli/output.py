"""Plain-text and JSON output. Every line passes through escape_text, because most of them hold users' text."""

import json
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import date, datetime, timedelta
from typing import TextIO, TypeVar

import msgspec

from forerun.text import escape_text

T = TypeVar("T")


def print_lines(lines: Iterable[str], file: TextIO | None = None) -> None:
    print("".join(f"{escape_text(line)}\n" for line in lines), end="", file=file, flush=True)


def print_value(value: T, format_lines: Callable[[T], Iterable[str]], as_json: bool) -> None:
    if as_json:
        print(format_json(value))
    else:
        print_lines(format_lines(value))


def format_json(value: object) -> str:
    # Unlike msgspec, the standard encoder escapes the C1 control characters.
    return json.dumps(msgspec.to_builtins(value), indent=2)


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]], indent: str = "") -> Iterator[str]:
    cells = [[f"{cell:,}" if isinstance(cell, int) else escape_text(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(header, *cells, strict=True)]
    for row in [header, *cells]:
        yield indent + "  ".join(map(str.ljust, row, widths)).rstrip()


def indent_text(text: str, indent: str) -> list[str]:
    return [indent + line for line in text.expandtabs().rstrip("\n").split("\n")]


def format_usage(duration_s: float | None, cpu_s: float | None, peak_memory_mb: float | None) -> str:
    return f"used {duration_s:,.2f} s, {cpu_s:,.2f} s of CPU and at most {peak_memory_mb:,.0f} MiB of memory"


def format_duration(duration_s: float | None) -> str:
    return "-" if duration_s is None else str(timedelta(seconds=math.ceil(duration_s)))


def format_time_left(remaining_s: float | None, is_uncertain: bool) -> str:
    return format_duration(remaining_s) + " (uncertain)" * is_uncertain


def format_time(unix_time: float) -> str:
    """Return the local time, with the date unless it is today's."""
    moment = datetime.fromtimestamp(unix_time)
    return f"{moment:%H:%M:%S}" if moment.date() == date.today() else f"{moment:%Y-%m-%d %H:%M:%S}"
