"""Finds a table of a file's offsets among the other outputs."""

import re
from collections import defaultdict, deque
from contextlib import suppress
from functools import cached_property
from itertools import product

from forerun.blocking import raise_if_cancelled
from forerun.normalize.compression import BGZF_END, is_bgzf
from forerun.normalize.edits import iterate_chunks, read_exactly
from forerun.normalize.headers import has_text_header
from forerun.normalize.workspace import FORMAT_ERRORS, Workspace, open_content

INTEGER = re.compile(rb"(?<![\w.])\d{1,18}(?!\w|\.\d)")

_TABLE_HEAD_BYTES = 1 << 16

_Column = tuple[int, ...]  # Sorted and distinct.


class OffsetFinder:
    """A *column* has the n-th integer of each line at the start of a text file."""

    def __init__(self, workspace: Workspace) -> None:
        self._workspace = workspace

    def has_offset_column(self, path: str, start: int) -> bool:
        """Return whether a column has only offsets at which lines of path's content end, and one above start."""
        original = self._workspace.originals[path]
        with suppress(*FORMAT_ERRORS), self._workspace.open_file(original) as file:
            content = open_content(file)

            def is_line_end(offset: int) -> bool:
                """Raises MalformedFileError beyond the end."""
                if content is not file and offset > content.tell():  # Unlike a seek, this can be cancelled.
                    deque(iterate_chunks(content, offset - 1 - content.tell()), maxlen=0)
                content.seek(min(offset - 1, original.size) if content is file else offset - 1)
                return read_exactly(content, 1) == b"\n"

            for minimum, columns in self._line_columns.items():
                if is_line_end(minimum):
                    for column in (each for each in columns if each[-1] > start):
                        with suppress(*FORMAT_ERRORS):
                            if all(map(is_line_end, column)):
                                return True
        return False

    def find_block_table(self, path: str) -> str | None:
        """Return a file with a column of only addresses, or only virtual offsets, of several of path's BGZF blocks."""
        original = self._workspace.originals[path]
        with self._workspace.open_file(original) as file:

            def is_block(address: int) -> bool:
                raise_if_cancelled()
                file.seek(address)
                return is_bgzf(file.read(len(BGZF_END)))

            for maximum, columns in self._block_columns.items():
                if maximum >= original.size:
                    break
                for column, table_path in columns.items() if is_block(maximum) else ():
                    if all(map(is_block, column)):
                        return table_path
        return None

    @cached_property
    def _line_columns(self) -> dict[int, set[_Column]]:
        """By their minimum, in order. Each is also given as if it counted from 1."""
        columns = defaultdict[int, set[_Column]](set)
        for numbers, base in product(self._columns, (0, 1)):
            if column := tuple(number - base for number in numbers if number > base):
                columns[column[0]].add(column)
        return dict(sorted(columns.items()))

    @cached_property
    def _block_columns(self) -> dict[int, dict[_Column, str]]:
        """By their maximum, in order. Each is also given as the addresses of virtual offsets."""
        columns = defaultdict[int, dict[_Column, str]](dict)
        for (numbers, path), shift in product(self._columns.items(), (0, 16)):
            if len(column := tuple(sorted({number >> shift for number in numbers}))) > 1:
                columns[column[-1]][column] = path
        return dict(sorted(columns.items()))

    @cached_property
    def _columns(self) -> dict[_Column, str]:
        """With the path of each. A number that every line repeats is no offset."""
        columns = {}
        for path in self._workspace.originals:
            raise_if_cancelled()
            numbers = defaultdict[int, list[int]](list)
            for line in self._read_lines(path):
                for index, text in enumerate(INTEGER.findall(line)):
                    numbers[index].append(int(text))
            for each in numbers.values():
                if len(column := tuple(sorted(set(each)))) > 1 or len(each) == 1:
                    columns[column] = path
        return columns

    def _read_lines(self, path: str) -> list[bytes]:
        with suppress(*FORMAT_ERRORS), self._workspace.open_file(self._workspace.originals[path]) as file:
            head = open_content(file).read(_TABLE_HEAD_BYTES)
            if not (b"\0" in head or has_text_header(head)):
                return head.splitlines()[: -1 if len(head) == _TABLE_HEAD_BYTES else None]
        return []
