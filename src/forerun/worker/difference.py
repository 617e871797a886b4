"""Describes how the two outputs of a failed audit differ, with a bounded excerpt of their content."""

import gzip
import io
import re
import zipfile
import zlib
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from itertools import islice, zip_longest
from typing import IO, Any

from forerun.blocking import raise_if_cancelled
from forerun.outputs import OutputFile

DIFFERENCE_REMEDY = "`forerun check` names the filter that removes this, if any; see docs/reproducible-outputs.md."
EXCERPT_HEADING = "differing content (diagnostics only, not verified):"
MAX_EXCERPT_BYTES = 4096
MAX_LINE_PAIR_COUNT = 5
CONTEXT_BYTES = 100  # Shown on each side of a line's first difference.
COMPARISON_BYTES = 1 << 16
MAX_CONTAINER_DEPTH = 3

_GZIP_MAGIC, _ZIP_MAGIC = b"\x1f\x8b", b"PK\x03\x04"
_ARCHIVE_ERRORS = (gzip.BadGzipFile, zipfile.BadZipFile, zlib.error, EOFError, RuntimeError, ValueError)
_CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0a-\x1f\x7f-\x9f]")

FilePair = tuple[OutputFile | None, OutputFile | None]


def list_differing_files(first: list[OutputFile], second: list[OutputFile]) -> list[FilePair]:
    """Return the files that differ, in path order. None stands for a file that one output lacks."""
    first_files = {file.path: file for file in first}
    second_files = {file.path: file for file in second}
    pairs = ((first_files.get(path), second_files.get(path)) for path in sorted(first_files | second_files))
    return [
        (left, right)
        for left, right in pairs
        if left is None or right is None or (left.digest, left.executable) != (right.digest, right.executable)
    ]


def describe_file_difference(pair: FilePair, open_file: Callable[[OutputFile], IO[bytes]] | None) -> str:
    """Return a sentence about pair, and an excerpt on further lines. open_file is None without the content. Blocks."""
    left, right = pair
    if left is None or right is None:
        return f"only one execution wrote output {next(filter(None, pair)).path!r}"
    if left.digest == right.digest:
        return f"only one execution made output {left.path!r} executable"
    sentence = f"output {left.path!r} ({left.size:,} and {right.size:,} bytes) differs"
    if open_file is None:
        return sentence
    with open_file(left) as first, open_file(right) as second:
        offset, line_number, _, is_text = _skip_equal_bytes(first, second)
        sentence += f" first at line {line_number}, offset {offset}" if is_text else f" first at offset {offset}"
        excerpt = "\n".join(_compare_content([first, second], "", MAX_CONTAINER_DEPTH))
    excerpt = excerpt.encode()[:MAX_EXCERPT_BYTES].decode(errors="ignore")
    return f"{sentence}\n{EXCERPT_HEADING}\n{excerpt}" if excerpt else sentence


def _skip_equal_bytes(left: IO[bytes], right: IO[bytes]) -> tuple[int, int, int, bool]:
    """Return the first differing offset, its line's number and offset, and whether the bytes read so far are text."""
    offset, line_number, line_offset, is_text = 0, 1, 0, True
    for first, second in zip_longest(
        *(iter(partial(each.read, COMPARISON_BYTES), b"") for each in (left, right)), fillvalue=b""
    ):
        raise_if_cancelled()
        equal_length = len(first) if first == second else _count_equal_bytes(first, second)
        if newline_count := first.count(b"\n", 0, equal_length):
            line_number, line_offset = line_number + newline_count, offset + first.rindex(b"\n", 0, equal_length) + 1
        offset += equal_length
        is_text = is_text and b"\0" not in first and b"\0" not in second
        if first != second:
            break
    return offset, line_number, line_offset, is_text


def _count_equal_bytes(first: bytes, second: bytes) -> int:
    return next(index for index, (left, right) in enumerate(zip_longest(first, second)) if left != right)


def _compare_content(files: list[Any], location: str, depth: int) -> list[str]:
    """Return the lines of the excerpt. location names the containers that files lie in."""
    magics = []
    for file in files:
        file.seek(0)
        magics.append(file.read(len(_ZIP_MAGIC)))
        file.seek(0)
    with suppress(*_ARCHIVE_ERRORS), ExitStack() as stack:
        if depth and all(magic.startswith(_GZIP_MAGIC) for magic in magics):
            contents = [stack.enter_context(gzip.open(file)) for file in files]
            return _compare_content(contents, f"{location}decompressed, ", depth - 1) or [
                f"{location}the decompressed content is equal; the gzip header, which holds a time and a name, or the "
                "compression differs"
            ]
        if depth and magics == [_ZIP_MAGIC] * 2:
            return _compare_archives([stack.enter_context(zipfile.ZipFile(file)) for file in files], location, depth)
    return _compare_lines(files, location)


def _compare_archives(archives: list[zipfile.ZipFile], location: str, depth: int) -> list[str]:
    left, right = ({member.filename: member for member in archive.infolist()} for archive in archives)
    if names := left.keys() ^ right.keys():
        return [f"{location}only one archive has the member {min(names)!r}"]
    for name, member in left.items():
        if (member.CRC, member.file_size) != (right[name].CRC, right[name].file_size):
            with archives[0].open(name) as first, archives[1].open(name) as second:
                return _compare_content([first, second], f"{location}member {name!r}, ", depth - 1)
    for name, member in left.items():
        if member.date_time != right[name].date_time:
            times = ["{}-{:02}-{:02} {:02}:{:02}:{:02}".format(*each[name].date_time) for each in (left, right)]
            return [f"{location}the members' content is equal; {name!r} is dated {times[0]} and {times[1]}"]
    return [f"{location}the members' content is equal; their order, attributes or compression differ"]


def _compare_lines(files: list[IO[bytes]], location: str) -> list[str]:
    """Return the first differing lines, as far as they start within COMPARISON_BYTES of the first difference."""
    for file in files:
        file.seek(0)
    offset, first_number, line_offset, _ = _skip_equal_bytes(*files)
    for file in files:
        file.seek(max(line_offset, offset - CONTEXT_BYTES - 1))
    sides = [io.BytesIO(file.read(COMPARISON_BYTES)).readlines() for file in files]
    line_pairs = list(zip_longest(*sides, fillvalue=b""))
    if any(file.read(1) for file in files):  # The last lines are incomplete.
        del line_pairs[max(min(map(len, sides)) - 1, 1) :]
    differing = ((number, pair) for number, pair in enumerate(line_pairs, first_number) if pair[0] != pair[1])
    lines = []
    for number, (first, second) in islice(differing, MAX_LINE_PAIR_COUNT):
        index = _count_equal_bytes(first, second)
        lines += [f"{location}line {number}:", f"< {_format_line(first, index)}", f"> {_format_line(second, index)}"]
    return lines


def _format_line(line: bytes, index: int) -> str:
    if not line:
        return "(end of file)"
    line, start, end = line.removesuffix(b"\n"), max(index - CONTEXT_BYTES, 0), index + CONTEXT_BYTES
    text = _CONTROL_CHARACTER.sub(".", line[start:end].decode(errors="replace"))
    return "..." * (start > 0) + text + "..." * (end < len(line))
