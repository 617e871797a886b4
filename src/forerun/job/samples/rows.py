"""Parses the rows of a CSV or TSV file, and recognizes its comments and sections."""

import csv
import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

# All error constants of ECMA-376.
STANDARD_FORMULA_ERRORS = frozenset(
    {"#NULL!", "#DIV/0!", "#VALUE!", "#REF!", "#NAME?", "#NUM!", "#N/A", "#GETTING_DATA"}
)

_match_formula_error = re.compile(r"#([^\W\d]/[^\W\d]|NV|YOK|HIÁNYZIK|NENÍ_K_DISPOZICI|[¡¿]?[\w/.]+[!?])").fullmatch
_match_section = re.compile(r"\[(.+)\]").fullmatch
is_settings_section = re.compile(r"header|reads|manifests|\w*settings").fullmatch


@dataclass(frozen=True)
class Row:
    """A CSV record that has at least one value."""

    line_number: int
    lines: list[str]
    cells: list[str]  # Without surrounding whitespace and trailing empty cells.
    cell_count: int  # Including the trailing empty cells.
    section: str | None  # The normalized name of the latest [section] row, which may be this one.
    follows_empty_row: bool
    syntax_error: str | None  # Counts only inside the table: a title or a comment need not be valid CSV.

    @property
    def is_comment(self) -> bool:
        return starts_comment(self.cells[0])

    @property
    def starts_section(self) -> bool:
        return _get_section_name(self.cells) is not None

    @cached_property
    def column_names(self) -> list[str]:
        """The columns that this row would declare as a header."""
        first, *others = map(normalize_column, self.cells)
        return [remove_comment_marker(first), *others]


def is_formula_error(cell: str) -> bool:
    """Spreadsheets translate the words of #N/A and #REF!, and nearly always keep their form."""
    return cell in STANDARD_FORMULA_ERRORS or (bool(_match_formula_error(cell)) and cell.isupper())


def normalize_column(name: str) -> str:
    return re.sub(r"[\s-]+", "_", name.strip().lower())


def remove_comment_marker(column: str) -> str:
    return re.sub(r"^#+_?(?=.)", "", column)


def parse_rows(lines: list[str], delimiter: str) -> Iterator[Row]:
    index, section, follows_empty_row = 0, None, False
    while index < len(lines):
        remaining_lines = map(lines.__getitem__, range(index, len(lines)))
        reader = csv.reader(remaining_lines, delimiter=delimiter, skipinitialspace=True, strict=True)
        try:
            cells, line_count, syntax_error = next(reader), reader.line_num, None
        except csv.Error as error:
            cells, line_count, syntax_error = lines[index].split(delimiter), 1, str(error)
        cells, cell_count = [cell.strip() for cell in cells], len(cells)
        while cells and not cells[-1]:
            cells.pop()
        if cells:
            section = _get_section_name(cells) or section
            row_lines = lines[index : index + line_count]
            yield Row(index + 1, row_lines, cells, cell_count, section, follows_empty_row, syntax_error)
        follows_empty_row = not cells
        index += line_count


def starts_comment(cell: str) -> bool:
    return cell.startswith("#") and not is_formula_error(cell)


def _get_section_name(cells: list[str]) -> str | None:
    match = _match_section(cells[0]) if len(cells) == 1 else None
    return normalize_column(match[1]) if match else None
