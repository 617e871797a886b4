"""Finds the table of samples in a CSV or TSV file, among titles, comments and the sections of an Illumina sheet."""

import re
from collections import Counter
from collections.abc import Collection
from itertools import islice, takewhile

from forerun.job.format.schema import LineError, quote_value
from forerun.job.samples.row_checks import (
    check_alignment,
    check_commas,
    check_error_comments,
    check_hidden_numbers,
    check_later_sections,
    check_lone_ids,
    check_numbered_comments,
    check_quotes,
    check_rows_above_header,
    create_section_error,
)
from forerun.job.samples.rows import Row, is_settings_section, parse_rows, starts_comment

DELIMITERS = ",\t;"
MAX_HEADER_ROW_NUMBER = 100
_is_sample_heading = re.compile(r"(?i)#?sample[ _-]?(id|name)?").fullmatch
_is_sample_section = re.compile(r"(bclconvert_)?data").fullmatch


def read_table(text: str, sample_column: str, known_columns: Collection[str]) -> tuple[list[str], list[Row]]:
    """Return the columns and the data rows of the table that has sample_column, or raise LineError.

    known_columns are the other normalized names that the caller expects, which help to recognize a second header.
    Any other name may be repeated, and is then followed by a space, which no normalized name has, and its position.
    """
    lines = [f"{line}\n" for line in text.split("\n")]
    delimiter = _find_delimiter(lines, sample_column)
    rows = list(parse_rows(lines, delimiter))
    header = _select_header(rows, sample_column)
    counts = Counter(filter(None, header.column_names))
    repeated = [column for column in (sample_column, *known_columns) if counts[column] > 1]
    if header.syntax_error or repeated:
        raise LineError(header.line_number, header.syntax_error or f"column {repeated[0]!r} is repeated")
    header_index = rows.index(header)
    body = list(takewhile(lambda row: not _ends_table(row, header), rows[header_index + 1 :]))
    first_index = next(index for index, cell in enumerate(header.cells) if cell)  # Empty columns may precede the table.
    data_rows = [row for row in body if not any(map(starts_comment, row.cells[: first_index + 1]))]
    min_cell_count = min(len(row.cells) for row in [header, *data_rows])
    for row in body:
        check_quotes(row, delimiter, min_cell_count)
    for row in [*_list_commented_headers(body, header, sample_column, data_rows), *data_rows]:
        if row.is_comment or _is_second_header(row, header, sample_column, known_columns):
            reason = f"the row repeats the header on line {header.line_number}, or starts another table"
            raise LineError(row.line_number, f"{reason}: {quote_value(row.cells)}")
        # A spreadsheet pads the header if a column of notes has no name, so empty cells count in both.
        if row.cell_count > header.cell_count:
            reason = f"expected {header.cell_count} cells, found {row.cell_count}: {quote_value(row.cells)}"
            raise LineError(
                row.line_number, f"{reason}; quote a cell that contains {delimiter!r}, or remove a {delimiter!r}"
            )
    check_numbered_comments(body, data_rows)
    check_error_comments(data_rows, first_index)
    if data_rows:
        sample_index = header.column_names.index(sample_column)
        check_rows_above_header(rows[:header_index], header, sample_index, data_rows)
        check_lone_ids(rows[:header_index], header, sample_index, data_rows)
        check_hidden_numbers(body, data_rows)
        check_later_sections(rows[header_index + 1 + len(body) :], header, sample_index, data_rows)
    check_alignment(header, data_rows, delimiter)
    if delimiter == ",":
        check_commas(data_rows)
    numbered_names = enumerate(header.column_names, 1)
    return [f"{name} (column {number})" if counts[name] > 1 else name for number, name in numbered_names], data_rows


def _find_delimiter(lines: list[str], sample_column: str) -> str:
    """Return the delimiter of the first row that has sample_column as a cell. A comment comes last."""
    rows = [
        (row, delimiter)
        for delimiter in DELIMITERS
        for row in islice(parse_rows(lines, delimiter), MAX_HEADER_ROW_NUMBER)
    ]
    for row, delimiter in sorted(rows, key=lambda item: (item[0].is_comment, item[0].line_number)):
        if _may_be_header(row, sample_column):
            return delimiter
    cells = (cell for row, _ in rows for cell in row.cells)
    similar = next((cell for cell in cells if _is_sample_heading(cell)), None)
    raise LineError(
        1,
        f"expected a header with the column {sample_column!r}; found {quote_value(lines[0][:-1])}. "
        f"Name the column that identifies a sample with sample_column={repr(similar) if similar else '...'}",
    )


def _may_be_header(row: Row, sample_column: str) -> bool:
    return sample_column in row.column_names and not is_settings_section(row.section or "")


def _select_header(rows: list[Row], sample_column: str) -> Row:
    candidates = [row for row in rows if _may_be_header(row, sample_column)]
    # The other sections of an Illumina sheet repeat its samples, with the settings of one application each.
    candidates = (
        [row for row in candidates if _is_sample_section(row.section or "data")]
        or [row for row in candidates if row.section != "cloud_data"]
        or candidates
    )
    first = candidates[0]
    sections = {row.section for row in candidates}
    for row in rows:
        if row.line_number > first.line_number and row.starts_section and row.section in sections:
            reason = f"section {row.cells[0]} starts a second table of samples after that on line {first.line_number}"
            raise LineError(row.line_number, f"{reason}; keep one table in a sheet")
    comments = list(takewhile(lambda row: row.is_comment, candidates))
    if len(comments) == len(candidates):
        return _select_commented_header(rows, comments)
    header = candidates[len(comments)]
    for row in comments:
        if (
            re.match(r"#\w", row.cells[0])
            and len(row.cells) >= len(header.cells)
            and set(row.column_names) & set(header.column_names) == {sample_column}
            and row.column_names.index(sample_column) != header.column_names.index(sample_column)
        ):
            reason = f"either this row or line {header.line_number} is the header"
            raise LineError(row.line_number, f"{reason}; remove the '#' or the row")
    return header


def _select_commented_header(rows: list[Row], candidates: list[Row]) -> Row:
    """Return the last of candidates that precedes the first data row."""
    comments = takewhile(lambda row: row.is_comment, rows[rows.index(candidates[0]) :])
    return [row for row in comments if row in candidates][-1]


def _ends_table(row: Row, header: Row) -> bool:
    if not row.starts_section:
        return False
    section = row.section or ""
    if _is_sample_section(header.section or "") or is_settings_section(section) or section.endswith("_data"):
        return True
    raise create_section_error(row)


def _is_second_header(row: Row, header: Row, sample_column: str, known_columns: Collection[str]) -> bool:
    """A cell that equals sample_column is not enough, because "sample" is also a value, as opposed to "control"."""
    if sample_column not in row.column_names:
        has_other_heading = any(_is_sample_heading(each) and each != "sample" for each in row.column_names)
        return has_other_heading and any(each in header.column_names for each in row.column_names if each)
    sample_index = header.column_names.index(sample_column)
    other_names = set(row.column_names) - {sample_column, ""}
    return (
        row.column_names[sample_index : sample_index + 1] == [sample_column]
        or not other_names.isdisjoint([*header.column_names, *known_columns])
        or len(row.cells) > len(header.cells)
    )


def _list_commented_headers(body: list[Row], header: Row, sample_column: str, data_rows: list[Row]) -> list[Row]:
    """Return the comments between data_rows that declare other columns than header, as in two concatenated sheets."""

    def has_other_columns(row: Row) -> bool:
        headings = [each for each in row.column_names if each == sample_column or _is_sample_heading(each)]
        if len(row.cells) < 2 or not headings:
            return False
        changed = {
            name for name, expected in zip(row.column_names, header.column_names, strict=False) if name != expected
        }
        changed.difference_update(headings)  # A row that was commented out may have "sample" as a value.
        starts_header = re.match(r"#\w", row.cells[0]) and row.column_names[0] in (*headings, *header.column_names)
        return any(changed if starts_header else changed.intersection(header.column_names))

    line_numbers = range(data_rows[0].line_number, data_rows[-1].line_number) if data_rows else ()
    return [row for row in body if row.is_comment and row.line_number in line_numbers and has_other_columns(row)]
