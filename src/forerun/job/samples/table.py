"""Finds the table of samples in a CSV or TSV file, among titles, comments and the sections of an Illumina sheet."""

import csv
import re
from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import islice, pairwise, product, takewhile

from forerun.job.format.schema import LineError, quote_value
from forerun.job.samples.resemblance import ColumnProfiles, describe_shape

DELIMITERS = ",\t;"
MAX_HEADER_ROW_NUMBER = 100

_match_formula_error = re.compile(r"#([^\W\d]/[^\W\d]|NV|YOK|HIÁNYZIK|NENÍ_K_DISPOZICI|[¡¿]?[\w/.]+[!?])").fullmatch
_is_sample_heading = re.compile(r"(?i)#?sample[ _-]?(id|name)?").fullmatch
_match_section = re.compile(r"\[(.+)\]").fullmatch
_is_sample_section = re.compile(r"(bclconvert_)?data").fullmatch
_is_settings_section = re.compile(r"header|reads|manifests|\w*settings").fullmatch
_is_table_caption = re.compile(r"sample(s|_?sheet|_?list)|data|details|values|[\W_]+").fullmatch
_list_title_separators = re.compile(r"[\s:=/]").findall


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
        return _starts_comment(self.cells[0])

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
    return bool(_match_formula_error(cell)) and cell.isupper()


def normalize_column(name: str) -> str:
    return re.sub(r"[\s-]+", "_", name.strip().lower())


def remove_comment_marker(column: str) -> str:
    return re.sub(r"^#+_?(?=.)", "", column)


def read_table(text: str, sample_column: str, known_columns: Collection[str]) -> tuple[list[str], list[Row]]:
    """Return the columns and the data rows of the table that has sample_column, or raise LineError.

    known_columns are the other normalized names that the caller expects, which help to recognize a second header.
    Any other name may be repeated, and is then followed by a space, which no normalized name has, and its position.
    """
    lines = [f"{line}\n" for line in text.split("\n")]
    delimiter = _find_delimiter(lines, sample_column)
    rows = list(_parse_rows(lines, delimiter))
    header = _select_header(rows, sample_column)
    counts = Counter(filter(None, header.column_names))
    repeated = [column for column in (sample_column, *known_columns) if counts[column] > 1]
    if header.syntax_error or repeated:
        raise LineError(header.line_number, header.syntax_error or f"column {repeated[0]!r} is repeated")
    header_index = rows.index(header)
    body = list(takewhile(lambda row: not _ends_table(row, header), rows[header_index + 1 :]))
    first_index = next(index for index, cell in enumerate(header.cells) if cell)  # Empty columns may precede the table.
    data_rows = [row for row in body if not any(map(_starts_comment, row.cells[: first_index + 1]))]
    min_cell_count = min(len(row.cells) for row in [header, *data_rows])
    for row in body:
        _check_quotes(row, delimiter, min_cell_count)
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
    _check_numbered_comments(body, data_rows)
    if data_rows:
        sample_index = header.column_names.index(sample_column)
        _check_rows_above_header(rows[:header_index], header, sample_index, data_rows)
        _check_lone_ids(rows[:header_index], header, sample_index, data_rows)
        _check_hidden_numbers(body, data_rows)
        _check_later_sections(rows[header_index + 1 + len(body) :], header, sample_index, data_rows)
        _check_alignment(header, data_rows)
        if delimiter == ",":
            _check_commas(data_rows)
    numbered_names = enumerate(header.column_names, 1)
    return [f"{name} (column {number})" if counts[name] > 1 else name for number, name in numbered_names], data_rows


def _parse_rows(lines: list[str], delimiter: str) -> Iterator[Row]:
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


def _starts_comment(cell: str) -> bool:
    return cell.startswith("#") and not is_formula_error(cell)


def _get_section_name(cells: list[str]) -> str | None:
    match = _match_section(cells[0]) if len(cells) == 1 else None
    return normalize_column(match[1]) if match else None


def _find_delimiter(lines: list[str], sample_column: str) -> str:
    """Return the delimiter of the first row that has sample_column as a cell. A comment comes last."""
    rows = [
        (row, delimiter)
        for delimiter in DELIMITERS
        for row in islice(_parse_rows(lines, delimiter), MAX_HEADER_ROW_NUMBER)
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
    return sample_column in row.column_names and not _is_settings_section(row.section or "")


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
    if _is_sample_section(header.section or "") or _is_settings_section(section) or section.endswith("_data"):
        return True
    raise _create_section_error(row)


def _create_section_error(row: Row) -> LineError:
    reason = f"cannot tell whether the rows below {quote_value(row.cells[0])} are samples"
    return LineError(row.line_number, f"{reason}; remove either this row or the whole section")


def _check_later_sections(rows: list[Row], header: Row, sample_index: int, data_rows: list[Row]) -> None:
    """Refuse a subheading in brackets: a section unknown to Illumina that starts with a sample, not a header."""
    starts = [
        (heading, row)
        for heading, row in pairwise(row for row in rows if not row.is_comment)
        if heading.starts_section and not row.starts_section
        if not (_is_settings_section(row.section or "") or f"_{row.section}".endswith("_data"))
    ]
    if not starts:
        return
    profiles = ColumnProfiles([row.cells for row in data_rows], header.cell_count)
    id_shapes = {describe_shape("".join(row.cells[sample_index : sample_index + 1])) for row in data_rows}
    for heading, row in starts:
        if profiles.resembles_rows(row.cells, sample_index) and (
            describe_shape(row.cells[sample_index]) in id_shapes or re.search(r"\d|\.\w", " ".join(row.cells))
        ):
            raise _create_section_error(heading)


def _check_quotes(row: Row, delimiter: str, min_cell_count: int) -> None:
    """Refuse invalid CSV, and two stray quotes, such as ditto marks, that make one cell of the cells between them.

    min_cell_count is the number of cells in the table's shortest row, without the trailing empty ones.
    """
    if row.syntax_error:
        if row.is_comment:
            return
        raise LineError(row.line_number, row.syntax_error)
    text = "".join(row.lines)
    if '"' not in text:
        return
    # What the lines would be if their quotes were text.
    first, *others = ([cell.strip() for cell in line.split(delimiter)] for line in row.lines)
    has_quoted_delimiter = text.count(delimiter) >= row.cell_count
    has_ditto_marks = sum(cells.count('"') for cells in (first, *others)) > 1
    may_have_rows = any(len(cells) >= max(2, min(len(first), min_cell_count)) for cells in others)
    if others and (row.is_comment or (has_quoted_delimiter and (has_ditto_marks or may_have_rows))):
        reason = f"a quoted cell extends to line {row.line_number + len(others)} and may contain other rows"
        raise LineError(row.line_number, f"{reason}; remove the stray quote or the line break")
    if has_quoted_delimiter and has_ditto_marks and not row.is_comment:
        reason = "two quotes that may be ditto marks enclose a delimiter"
        raise LineError(row.line_number, f"{reason}; write the values out")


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


def _check_hidden_numbers(body: list[Row], data_rows: list[Row]) -> None:
    """Refuse a complete row that starts with "#####", which a spreadsheet shows for a number that does not fit."""
    min_cell_count = min(len(row.cells) for row in data_rows)
    for row in body:
        if re.fullmatch("#{5,}", row.cells[0]) and len(row.cells) >= min_cell_count and re.search(r"\w", row.cells[-1]):
            reason = f"cannot tell whether {quote_value(row.cells[0])} starts a comment or its column was too narrow"
            raise LineError(row.line_number, f"{reason}; restore the value, or write '#' to skip the row")


def _check_numbered_comments(body: list[Row], data_rows: list[Row]) -> None:
    """Refuse a row that starts with "#12", unless other rows show that the column holds plain numbers."""
    if any(row.cells[0].isdigit() for row in data_rows):
        return
    for row in body:
        if re.fullmatch(r"#\d+", row.cells[0]):
            reason = f"cannot tell whether {quote_value(row.cells[0])} is a number or starts a comment"
            raise LineError(row.line_number, f"{reason}; remove the '#' to keep the row, or write '##' to skip it")


def _check_rows_above_header(rows: list[Row], header: Row, sample_index: int, data_rows: list[Row]) -> None:
    """Refuse a sheet whose header was sorted or moved below samples, which would be skipped as a title."""
    rows = [row for row in rows if row.section == header.section and not (row.is_comment or row.starts_section)]
    if not rows:
        return
    profiles = ColumnProfiles([row.cells for row in data_rows], max(row.cell_count for row in [header, *data_rows]))
    complete_rows = [row for row in data_rows if any(row.cells[:-1])] or data_rows
    id_shapes = {describe_shape("".join(row.cells[sample_index : sample_index + 1])) for row in complete_rows}
    for row in rows:
        shape = describe_shape("".join(row.cells[sample_index : sample_index + 1]))
        is_lone_title = not any(row.cells[:-1]) and shape not in id_shapes
        has_numbered_id = any(row.cells[:-1]) and "9" in shape and shape in id_shapes
        is_title = profiles.resembles_title(row.cells, sample_index)
        is_sorted = not is_title and _is_sorted_between(row, header, data_rows, sample_index)
        if is_sorted or has_numbered_id or (not is_lone_title and profiles.resembles_rows(row.cells, sample_index)):
            reason = f"the row resembles a sample, but precedes the header on line {header.line_number}"
            raise LineError(row.line_number, f"{reason}; move the header to the top, or start the row with '#'")


def _is_sorted_between(previous: Row, header: Row, data_rows: list[Row], sample_index: int) -> bool:
    """Return whether previous could be a sample, and sorting by a column puts header between it and data_rows.

    A row with empty cells may be a title, so only the order of the ids counts.
    """
    cells, value_count = previous.cells, sum(map(bool, previous.cells))
    max_value_count = max(sum(map(bool, row.cells)) for row in data_rows)
    is_wide = value_count >= min(2, len(header.cells))
    if header.follows_empty_row or not (is_wide and sample_index < len(cells) <= header.cell_count):
        return False
    if previous.cell_count < min(row.cell_count for row in data_rows):
        return False
    indices = range(len(cells)) if value_count >= max_value_count else [sample_index]
    for index, ignores_case in product(indices, (False, True)):
        column = ("".join(row.cells[index : index + 1]) for row in (previous, header, *data_rows))
        above, name, *below = (cell.casefold() if ignores_case else cell for cell in column)
        if above and all((above < name) == (name < each) for each in below if each):
            return bool(cells[sample_index])
    return False


def _check_lone_ids(rows: list[Row], header: Row, sample_index: int, data_rows: list[Row]) -> None:
    """Refuse a row above header whose only value is in the sample column, unless the sheet shows that it is a title.

    A title precedes an empty row, has fewer cells than every sample, or has a separator that no id has.
    """
    min_cell_count = min(row.cell_count for row in data_rows)
    id_characters = set("".join(cell for row in data_rows for cell in row.cells[sample_index : sample_index + 1]))
    for next_row, row in pairwise([header, *reversed(rows)]):
        if next_row.follows_empty_row or row.starts_section:
            return
        *others, value = row.cells
        if row.is_comment or any(others) or len(others) != sample_index or row.cell_count < min_cell_count:
            continue
        if id_characters.issuperset(_list_title_separators(value)) and not _is_table_caption(normalize_column(value)):
            raise LineError(
                row.line_number,
                f"cannot tell whether {quote_value(value)} in column {sample_index + 1}, which precedes the header on "
                f"line {header.line_number}, is a sample or a title; move it down, or start the row with '#'",
            )


def _check_alignment(header: Row, data_rows: list[Row]) -> None:
    """Refuse a row with a cell too few or too many, which the cell count cannot show if rows omit trailing cells."""
    has_short_rows = any(row.cell_count < header.cell_count for row in data_rows)
    if not has_short_rows and any(len(row.cells) < row.cell_count for row in data_rows):
        return  # The sheet omits no cells.
    profiles = ColumnProfiles([row.cells for row in data_rows if any(row.cells[:-1])], header.cell_count)
    for row in data_rows:
        offsets = [1] if row.cell_count < header.cell_count else []
        offsets += [-1] if has_short_rows or profiles.ends_in_displaced_cells(row.cells) else []
        for offset in offsets if any(row.cells[:-1]) else ():
            if (index := profiles.find_displaced_cell(row.cells, offset)) is not None:
                raise LineError(
                    row.line_number,
                    f"{quote_value(row.cells[index])} in column {index + 1} resembles column {index + 1 + offset} of "
                    f"the other rows, so a delimiter may be {'missing' if offset > 0 else 'unquoted'}; if the row is "
                    "right, end every row with an empty cell, and give it as many cells as the header",
                )


def _check_commas(data_rows: list[Row]) -> None:
    """Refuse a row that is longer than others if one of its commas may be punctuation or a decimal comma."""

    def count_doubtful_commas(row: Row) -> int:
        decimal_count = sum(left.isdigit() and right.isdigit() for left, right in pairwise(row.cells))
        return decimal_count + (", " in re.sub(r'"[^"]*"', "", "".join(row.lines)))

    complete_rows = [row for row in data_rows if any(row.cells[:-1])]
    min_cell_count = min((row.cell_count for row in complete_rows), default=0)
    long_rows = [row for row in complete_rows if len(row.cells) > min_cell_count]
    short_rows = [row for row in complete_rows if long_rows and row.cell_count == min_cell_count]
    expected_count = max(map(count_doubtful_commas, short_rows), default=0)
    for row in long_rows:
        if count_doubtful_commas(row) > expected_count:
            reason = f"the row has more cells than line {short_rows[0].line_number}, so a comma may be unquoted"
            raise LineError(row.line_number, f"{reason}; if the row is right, give every row all of its cells")
