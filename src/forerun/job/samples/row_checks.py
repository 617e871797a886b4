"""Refuses the rows of a sheet that have two readings. Each check raises LineError."""

import re
from itertools import pairwise, product

from forerun.job.format.schema import LineError, quote_value
from forerun.job.samples.resemblance import ColumnProfiles, describe_shape
from forerun.job.samples.rows import STANDARD_FORMULA_ERRORS, Row, is_settings_section, normalize_column

_is_table_caption = re.compile(r"sample(s|_?sheet|_?list)|data|details|values|[\W_]+").fullmatch
_list_title_separators = re.compile(r"[\s:=/]").findall


def create_section_error(row: Row) -> LineError:
    reason = f"cannot tell whether the rows below {quote_value(row.cells[0])} are samples"
    return LineError(row.line_number, f"{reason}; remove either this row or the whole section")


def check_later_sections(rows: list[Row], header: Row, sample_index: int, data_rows: list[Row]) -> None:
    """Refuse a subheading in brackets: a section unknown to Illumina that starts with a sample, not a header."""
    starts = [
        (heading, row)
        for heading, row in pairwise(row for row in rows if not row.is_comment)
        if heading.starts_section and not row.starts_section
        if not (is_settings_section(row.section or "") or f"_{row.section}".endswith("_data"))
    ]
    if not starts:
        return
    profiles = ColumnProfiles([row.cells for row in data_rows], header.cell_count)
    id_shapes = {describe_shape("".join(row.cells[sample_index : sample_index + 1])) for row in data_rows}
    for heading, row in starts:
        if profiles.resembles_rows(row.cells, sample_index) and (
            describe_shape(row.cells[sample_index]) in id_shapes or re.search(r"\d|\.\w", " ".join(row.cells))
        ):
            raise create_section_error(heading)


def check_quotes(row: Row, delimiter: str, min_cell_count: int) -> None:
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


def check_hidden_numbers(body: list[Row], data_rows: list[Row]) -> None:
    """Refuse a complete row that starts with "#####", which a spreadsheet shows for a number that does not fit."""
    min_cell_count = min(len(row.cells) for row in data_rows)
    for row in body:
        if re.fullmatch("#{5,}", row.cells[0]) and len(row.cells) >= min_cell_count and re.search(r"\w", row.cells[-1]):
            reason = f"cannot tell whether {quote_value(row.cells[0])} starts a comment or its column was too narrow"
            raise LineError(row.line_number, f"{reason}; restore the value, or write '#' to skip the row")


def check_error_comments(data_rows: list[Row], first_index: int) -> None:
    """Refuse a row that starts with "#P2?" or "#N/B": a comment and a translated error have the same form.

    first_index is that of the table's first column.
    """
    for row in data_rows:
        for cell in row.cells[: first_index + 1]:
            if cell.startswith("#") and cell not in STANDARD_FORMULA_ERRORS:
                reason = f"cannot tell whether {quote_value(cell)} is a comment or a spreadsheet error"
                raise LineError(
                    row.line_number, f"{reason}; add a space after '#' to skip the row, or correct the cell"
                )


def check_numbered_comments(body: list[Row], data_rows: list[Row]) -> None:
    """Refuse a row that starts with "#12", unless other rows show that the column holds plain numbers."""
    if any(row.cells[0].isdigit() for row in data_rows):
        return
    for row in body:
        if re.fullmatch(r"#\d+", row.cells[0]):
            reason = f"cannot tell whether {quote_value(row.cells[0])} is a number or starts a comment"
            raise LineError(row.line_number, f"{reason}; remove the '#' to keep the row, or write '##' to skip it")


def check_rows_above_header(rows: list[Row], header: Row, sample_index: int, data_rows: list[Row]) -> None:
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


def check_lone_ids(rows: list[Row], header: Row, sample_index: int, data_rows: list[Row]) -> None:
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


def check_alignment(header: Row, data_rows: list[Row], delimiter: str) -> None:
    """Refuse a row with a cell too few or too many, which the cell count cannot show if rows omit trailing cells.

    If every row has all of its cells, only one with an unquoted ", " unlike the others may have omitted one.
    """
    doubtful_rows = data_rows
    if all(row.cell_count == header.cell_count for row in data_rows):
        counts = list(map(_count_spaced_commas, data_rows)) if delimiter == "," else []
        style_counts = {min(counts, default=0), header.cell_count - 1}
        doubtful_rows = [row for row, count in zip(data_rows, counts, strict=False) if count not in style_counts]
    if not doubtful_rows:
        return
    profiles = ColumnProfiles([row.cells for row in data_rows if any(row.cells[:-1])], header.cell_count)
    for row in doubtful_rows:
        offsets = [1, -1] if row.cell_count < header.cell_count else [-1]
        for offset in offsets if any(row.cells[:-1]) else ():
            if (index := profiles.find_displaced_cell(row.cells, offset)) is not None:
                raise LineError(
                    row.line_number,
                    f"{quote_value(row.cells[index])} in column {index + 1} resembles column {index + 1 + offset} of "
                    f"the other rows, so a delimiter may be {'missing' if offset > 0 else 'unquoted'}; if the row is "
                    "right, give every row all of its cells, and no space after a comma",
                )


def _count_spaced_commas(row: Row) -> int:
    return re.sub(r'"[^"]*"', "", "".join(row.lines)).count(", ")


def check_commas(data_rows: list[Row]) -> None:
    """Refuse a row that is longer than others if one of its commas may be punctuation or a decimal comma."""

    def count_doubtful_commas(row: Row) -> int:
        decimal_count = sum(left.isdigit() and right.isdigit() for left, right in pairwise(row.cells))
        return decimal_count + bool(_count_spaced_commas(row))

    complete_rows = [row for row in data_rows if any(row.cells[:-1])]
    min_cell_count = min((row.cell_count for row in complete_rows), default=0)
    long_rows = [row for row in complete_rows if len(row.cells) > min_cell_count]
    short_rows = [row for row in complete_rows if long_rows and row.cell_count == min_cell_count]
    expected_count = max(map(count_doubtful_commas, short_rows), default=0)
    for row in long_rows:
        if count_doubtful_commas(row) > expected_count:
            reason = f"the row has more cells than line {short_rows[0].line_number}, so a comma may be unquoted"
            raise LineError(row.line_number, f"{reason}; if the row is right, give every row all of its cells")
