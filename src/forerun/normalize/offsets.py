"""Finds a table of a text file's offsets among the other outputs."""

import re
from collections import defaultdict, deque
from contextlib import suppress
from functools import cached_property

from forerun.blocking import raise_if_cancelled
from forerun.normalize.edits import iterate_chunks, read_exactly
from forerun.normalize.headers import has_text_header
from forerun.normalize.workspace import FORMAT_ERRORS, Workspace, open_content

INTEGER = re.compile(rb"(?<![\w.])\d{1,18}(?!\w|\.\d)")

_TABLE_HEAD_BYTES = 1 << 16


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

            for minimum, columns in self._columns_by_minimum.items():
                if is_line_end(minimum):
                    for column in (each for each in columns if each[-1] > start):
                        with suppress(*FORMAT_ERRORS):
                            if all(map(is_line_end, column)):
                                return True
        return False

    @cached_property
    def _columns_by_minimum(self) -> dict[int, set[tuple[int, ...]]]:
        """Everything is sorted. Each column is also given as if it counted from 1."""
        columns = defaultdict[int, set[tuple[int, ...]]](set)
        for original in self._workspace.originals.values():
            raise_if_cancelled()
            numbers = defaultdict[int, list[int]](list)
            for line in self._read_lines(original.path):
                for index, text in enumerate(INTEGER.findall(line)):
                    numbers[index].append(int(text))
            for each in map(sorted, numbers.values()):
                if len(each) > 1 and each[0] == each[-1]:  # A constant.
                    continue
                for base in 0, 1:
                    if column := tuple(number - base for number in each if number > base):
                        columns[column[0]].add(column)
        return dict(sorted(columns.items()))

    def _read_lines(self, path: str) -> list[bytes]:
        with suppress(*FORMAT_ERRORS), self._workspace.open_file(self._workspace.originals[path]) as file:
            head = open_content(file).read(_TABLE_HEAD_BYTES)
            if not (b"\0" in head or has_text_header(head)):
                return head.splitlines()[: -1 if len(head) == _TABLE_HEAD_BYTES else None]
        return []
