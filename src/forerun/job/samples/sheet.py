"""Reads sample sheets: CSV or TSV files with one row per sample and lane."""

import os
import re
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import pairwise, product
from pathlib import Path
from unicodedata import normalize

from forerun.errors import InvalidInputError
from forerun.job.builder.values import File
from forerun.job.format.paths import find_path_violation
from forerun.job.format.schema import LineError, quote_value
from forerun.job.samples.resemblance import describe_shape, is_missing_value, is_single_word
from forerun.job.samples.rows import Row, is_formula_error, normalize_column, remove_comment_marker
from forerun.job.samples.table import read_table
from forerun.paths import parse_local_path
from forerun.s3.locations import is_url, parse_location

MAX_SHEET_LENGTH = 256 << 20
DEFAULT_LANE_COLUMN = "lane"
PATIENT_COLUMN = "patient"

_is_flowcell_column = re.compile(
    r"(flow_?cell|fc|(seq_|sequencing_)?run)(_?(id|name|barcode|number|folder))?"
).fullmatch
_is_library_column = re.compile(r"(library|lib|lb)(_?(id|name|barcode|number))?").fullmatch
_is_lane_column = re.compile(r"lane(_?(id|name|number))?").fullmatch
# A name of these words describes the sequencing of a row, not whose sample it is. A qualifier alone could do either.
_is_sequencing_word = re.compile(
    r"lane|flow(cell)?|fc(id)?|run|lib(rary)?|lb|index|i|adapter|read(s|group)?|rg(id)?|pu|pl|r|fastq|fq|bam|bai|cram"
    r"|crai|md|checksum|yield|bases|clusters|q|coverage|depth|cycles|platform|instrument|machine|seq(uencer|uencing)?"
    r"|date|notes?|comments?|remarks?"
).fullmatch
_is_qualifier = re.compile(
    r"id|name|number|no|count|total|mean|percent|size|length|[mg]b|bytes|barcode|accession|cell|group|unit|model|sum"
    r"|sequence|plate|well|pf|override|files?|paths?|dir(ectory)?|folder|url"
).fullmatch
_is_location_column = re.compile(r"(file(_?(name|path))?|path|dir(ectory)?|folder|url)s?(_?[12])?").fullmatch
_is_reads_column = re.compile(r"(fastq|fq|reads?|r[12]|bam|bai|cram|crai)(_?(r?[12]|fastq|files?|paths?))*").fullmatch
_is_reads_file = re.compile(
    r"(?i)\.(f(ast)?q|u?bam|bai|cram|crai|sam|sra|spring|pod5|fast5)(\.(gz|bz2|zst|ora))?$"
).search
_is_rounded_number = re.compile(r"\d([.,]\d+)?[Ee]\+\d+").fullmatch
_MONTH = "(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)"
_is_spreadsheet_date = re.compile(rf"\d\d?-{_MONTH}(-\d\d)?|{_MONTH}-\d\d").fullmatch
# A word of letters, except the usual names of controls, which have no values.
_may_be_heading = re.compile(r"(?i)(?!(ntc|water|blank|control|neg(ative)?|pos(itive)?)$)[^\W\d_]+").fullmatch
_is_summary_label = re.compile(r"(?i)(grand |sub)?totals?( samples)?(:.*)?|[\W_]+").fullmatch


@dataclass(frozen=True)
class Lane:
    """One row of a sample sheet. lane[column] is the text of a cell, without surrounding whitespace."""

    id: str  # Unique in its sample: the lane, after its flowcell or library if lanes repeat, or else a row number.
    cells: dict[str, str]  # By normalized column name.
    sheet_path: Path
    line_number: int

    def __getitem__(self, column: str) -> str:
        name = column if column in self.cells else normalize_column(column)
        try:
            return self.cells[name if name in self.cells else remove_comment_marker(name)]
        except KeyError:
            if any(each.partition(" ")[0] == name for each in self.cells):
                raise self._create_error(f"column {column!r} is repeated in the header; rename one of them") from None
            raise self._create_error(f"no column {column!r}; the columns are {list(self.cells)}") from None

    def get_path(self, column: str) -> Path | File:
        """Return the existing file that column names, relative to the directory of the sheet, or a File for a URL."""
        if is_url(self[column]):
            try:
                parse_location(self[column])
            except InvalidInputError as error:
                raise self._create_error(f"column {column!r}: {error}") from None
            return File(self[column])
        path = self.sheet_path.parent / self[column]
        if not self[column] or not os.path.exists(path):
            raise self._create_error(f"column {column!r} does not name an existing file: {quote_value(self[column])}")
        return path

    def _create_error(self, reason: str) -> InvalidInputError:
        return _create_error(self.sheet_path, self.line_number, reason)


@dataclass(frozen=True)
class Sample:
    """The rows that have one sample id. sample[column] is the value on which all of them must agree."""

    id: str
    lanes: list[Lane]

    def __getitem__(self, column: str) -> str:
        first = self.lanes[0]
        for lane in self.lanes:
            if normalize("NFC", lane[column]) != normalize("NFC", first[column]):
                raise lane._create_error(
                    f"sample {self.id!r} has {column.strip()} {quote_value(lane[column])}, "
                    f"but {quote_value(first[column])} on line {first.line_number}"
                )
        return first[column]


def read_sample_sheet(
    path: str | os.PathLike[str],
    *,
    required_columns: Sequence[str] = (),
    sample_column: str = "sample",
    lane_column: str | None = None,
    flowcell_column: str | None = None,
    constant_columns: Sequence[str] | None = None,
    varying_columns: Sequence[str] | None = None,
    encoding: str = "utf-8-sig",
) -> list[Sample]:
    """Return the samples of the sheet at path in order of appearance, or raise InvalidInputError.

    required_columns must have a value in every row. lane_column and flowcell_column distinguish the rows of a sample,
    which must agree in constant_columns. These three default to the columns with the customary names, if any.
    Rows may differ in varying_columns, by default the reads, and if a lane, flowcell or library distinguishes them,
    in the columns that describe their sequencing.
    """
    path = parse_local_path("path", path).absolute()
    required_columns = [sample_column, *filter(None, (lane_column, flowcell_column)), *required_columns]
    known_columns = [*map(normalize_column, required_columns), DEFAULT_LANE_COLUMN]
    sample_column = _get_cell_name(sample_column)
    try:
        columns, rows = read_table(_read_text(path, encoding), sample_column, known_columns)
        _check_notes(rows, columns.index(sample_column), len(columns))
    except LineError as error:
        raise _create_error(path, error.line_number, error.reason) from None
    if not rows:
        raise InvalidInputError(f"sample sheet {str(path)!r} has no rows below its header, apart from '#' comments")

    unnamed_cells = _collect_unnamed_cells(columns, rows, columns.index(sample_column))
    lanes_by_sample: dict[str, list[Lane]] = {}
    for row in rows:
        values = row.cells + [""] * (len(columns) - len(row.cells))
        lane = Lane(
            "", {name: value for name, value in zip(columns, values, strict=False) if name}, path, row.line_number
        )
        for column in required_columns:
            if not lane[column] or is_formula_error(lane[column]):
                problem = f"has the spreadsheet error {lane[column]}" if lane[column] else "is empty"
                raise lane._create_error(f"column {column!r} {problem}")
        lanes_by_sample.setdefault(_get_sample_id(lane, sample_column), []).append(lane)

    lane_column = lane_column or (DEFAULT_LANE_COLUMN if DEFAULT_LANE_COLUMN in columns else None)
    flowcell_columns = [flowcell_column] if flowcell_column else sorted(filter(_is_flowcell_column, columns))
    library_columns = sorted(filter(_is_library_column, columns))
    key_columns = [*filter(None, [lane_column]), *filter(_is_lane_column, columns), *flowcell_columns, *library_columns]
    if varying_columns is not None:
        varying_columns = list(map(_get_cell_name, varying_columns))
        names = {"", *(each.partition(" ")[0] for each in columns)}
        if unknown := [column for column in varying_columns if column not in names]:
            raise InvalidInputError(f"varying_columns: sample sheet {str(path)!r} has no column {unknown[0]!r}")
    if repeat := _find_repeat([sample_id.casefold() for sample_id in lanes_by_sample]):
        (first_id, first_lanes), (second_id, second_lanes) = (list(lanes_by_sample.items())[index] for index in repeat)
        raise second_lanes[0]._create_error(
            f"sample {second_id!r} differs only in case from {first_id!r} on line {first_lanes[0].line_number}; "
            "spell one sample's id in one way, and give different samples different ids"
        )
    constant_columns = list(constant_columns or ())
    samples = []
    for sample_id, lanes in lanes_by_sample.items():
        if len(lanes) > 1 and is_missing_value(sample_id):
            raise lanes[1]._create_error(
                f"{sample_column} {sample_id!r} may stand for a missing value, which would merge this row with "
                f"line {lanes[0].line_number}; fill in the ids, or rename the sample"
            )
        lane_ids = _list_lane_ids(sample_id, lanes, lane_column, flowcell_columns, library_columns)
        samples.append(Sample(sample_id, [replace(lane, id=id) for lane, id in zip(lanes, lane_ids, strict=True)]))
        if lane_column and len(lanes) > 1:
            _check_lane_spellings(samples[-1], lane_column, [*flowcell_columns, *library_columns])
        for column in constant_columns:
            _ = samples[-1][column]  # Raises unless the rows agree.
        if len(lanes) > 1:
            full_lanes = [replace(lane, cells=lane.cells | unnamed_cells[lane.line_number]) for lane in lanes]
            _check_varying_columns(Sample(sample_id, full_lanes), key_columns, varying_columns)
    return samples


def _collect_unnamed_cells(columns: list[str], rows: list[Row], sample_index: int) -> dict[int, dict[str, str]]:
    """Return the cells of the columns without a name, by line number. They count as repetitions of the name ""."""
    indices = {index for row in rows for index, cell in enumerate(row.cells) if cell}
    indices -= {index for index, name in enumerate(columns) if name}
    if _has_row_index(columns, rows, sample_index):
        indices.discard(0)
    names = {index: f" (column {index + 1})" for index in sorted(indices)}
    return {
        row.line_number: {name: "".join(row.cells[index : index + 1]) for index, name in names.items()} for row in rows
    }


def _has_row_index(columns: list[str], rows: list[Row], sample_index: int) -> bool:
    """Return whether the sheet shows that its first column numbers the rows, and not the samples or their patients.

    The index of a filtered data frame has arbitrary numbers, so it needs another column that identifies the patients.
    """
    keys = [(row.cells[0], row.cells[sample_index : sample_index + 1]) for row in rows]
    has_integers = all(re.fullmatch(r"0|[1-9]\d{0,17}", row.cells[0]) for row in rows)
    if not has_integers or any(first == second for first, second in pairwise(keys)):
        return False
    if PATIENT_COLUMN in columns:
        patient_index = columns.index(PATIENT_COLUMN)
        if all(any(row.cells[patient_index : patient_index + 1]) for row in rows):
            return True
    numbers = [int(row.cells[0]) for row in rows]
    is_concatenated = all(number in (0, previous + 1) for previous, number in pairwise([-1, *numbers]))
    # pandas counts from 0. R counts from 1, like a list of patients, but quotes its row names.
    start = int(0 not in numbers and all(row.lines[0].startswith('"') for row in rows))
    return is_concatenated or sorted(numbers) == list(range(start, start + len(rows)))


def _check_notes(rows: list[Row], sample_index: int, column_count: int) -> None:
    """Refuse a footer, a subheading or a row with another delimiter: a lone value unlike the ids of the other rows.

    One word in a row that has all of its cells and continues the table is an id, unless it has only letters,
    precedes other samples, and leaves a column empty that every sample fills.
    """

    def list_traits(row: Row) -> set[str]:
        shape = describe_shape("".join(row.cells[sample_index : sample_index + 1]))
        return {shape, *(["follows an empty row"] if row.follows_empty_row else [])}

    if column_count == 1:
        return
    lone_rows = [row for row in rows if not any(row.cells[:-1])]
    # Without complete rows to compare with, only ids that are one word each are unambiguous.
    if len(lone_rows) == len(rows):
        lone_rows = [row for row in rows if row.follows_empty_row or not is_single_word(row.cells[-1])]
    expected_traits = set().union(*(list_traits(row) for row in rows if any(row.cells[:-1])))
    samples = [row for row in rows if lone_rows and list_traits(row) <= expected_traits]
    filled_column_count = sum(map(all, zip(*(row.cells for row in samples), strict=False)))
    for row in lone_rows:
        is_id = row.cell_count >= column_count and is_single_word(row.cells[-1]) and not row.follows_empty_row
        is_heading = filled_column_count > 1 and row.line_number < samples[-1].line_number
        if not ((is_id and not (is_heading and _may_be_heading(row.cells[-1]))) or list_traits(row) <= expected_traits):
            reason = f"cannot tell whether {quote_value(row.cells[-1])}, the row's only value, is a sample or a note"
            raise LineError(row.line_number, f"{reason}; fill in another column, or start the row with '#'")


def _get_sample_id(lane: Lane, column: str) -> str:
    value = _get_id(lane, column)
    if _is_rounded_number(value):
        reason = "is a number that a spreadsheet has rounded, which merges samples; format the column as text"
    elif _is_spreadsheet_date(value):
        reason = "is a date that a spreadsheet may have made of the id; format the column as text"
    elif _is_summary_label(value) or re.match(r"#\D", value):
        reason = "looks like a total, a placeholder or a comment; start the row with '#' to skip it"
    else:
        return value
    raise lane._create_error(f"{column} {quote_value(value)} {reason}")


def _get_id(row: Lane, column: str) -> str:
    """Return the value of column, which becomes one segment of task ids."""
    value = normalize("NFC", row[column])  # Two encodings of one accented letter must not make two samples.
    if violation := "contains '/'" if "/" in value else find_path_violation(value):
        raise row._create_error(f"{column} {quote_value(value)} {violation}")
    if not value.isprintable():
        raise row._create_error(f"{column} {quote_value(value)} contains an unprintable character")
    return value


def _list_lane_ids(
    sample_id: str, lanes: list[Lane], lane_column: str | None, flowcell_columns: list[str], library_columns: list[str]
) -> list[str]:
    """Return a distinct id for each row of a sample, or raise InvalidInputError if two rows describe the same reads."""
    if lane_column is None or not any(lane[lane_column] for lane in lanes):
        if repeat := _find_repeat([tuple((lane.cells | _normalize_reads(lane)).values()) for lane in lanes]):
            first, second = repeat
            reason = f"this row of sample {sample_id!r} repeats line {lanes[first].line_number}"
            raise lanes[second]._create_error(reason)
        return [str(number) for number in range(1, len(lanes) + 1)]
    lane_ids = [_get_id(lane, lane_column) for lane in lanes]
    if len(set(lane_ids)) < len(lanes):
        flowcells, libraries = (
            [
                [""] * len(lanes),
                *([f"{_get_id(lane, name)}." for lane in lanes] for name in _select_filled(names, lanes)),
            ]
            for names in (flowcell_columns, library_columns)
        )
        candidates = [
            list(map("".join, zip(flowcell, library, lane_ids, strict=True)))
            for library, flowcell in product(libraries, flowcells)
        ]
        lane_ids = max(candidates, key=lambda ids: len(set(ids)))
    if repeat := _find_repeat(lane_ids):
        first, second = repeat
        raise lanes[second]._create_error(
            f"lane {lane_ids[second]!r} of sample {sample_id!r} repeats line {lanes[first].line_number}; "
            "if the rows are from two flowcells or libraries, name these in a column 'flowcell' or 'library', "
            "or pass flowcell_column"
        )
    return lane_ids


def _check_lane_spellings(sample: Sample, lane_column: str, key_columns: list[str]) -> None:
    """Refuse two rows that name the same reads, and one lane in two spellings, such as 1 and L001."""

    def compute_key(lane: Lane) -> tuple[str, ...]:
        number = re.sub(r"^l(ane)?[\s_-]*(?=\d)|(?<!\d)0+(?=\d)|[.,]0+$", "", lane[lane_column].casefold())
        return number, *(lane[column] for column in key_columns), *_normalize_reads(lane).values()

    if repeat := _find_repeat(list(map(compute_key, sample.lanes))):
        first, second = (sample.lanes[index] for index in repeat)
        raise second._create_error(
            f"lane {second.id!r} of sample {sample.id!r} repeats lane {first.id!r} on line {first.line_number} "
            "in another spelling; remove one of the rows"
        )


def _normalize_reads(lane: Lane) -> dict[str, str]:
    """Return the cells that locate the row's reads as URLs or normalized absolute paths, by column."""
    directory = str(lane.sheet_path.parent)
    return {
        name: cell if not cell or is_url(cell) else os.path.normpath(os.path.join(directory, cell))
        for name, cell in lane.cells.items()
        if _is_reads_column(name) or _is_location_column(name) or _is_reads_file(cell)
    }


def _find_repeat(keys: Sequence[object]) -> tuple[int, int] | None:
    """Return the indices of the first two equal keys."""
    first_indices: dict[object, int] = {}
    for index, key in enumerate(keys):
        if first_indices.setdefault(key, index) != index:
            return first_indices[key], index
    return None


def _select_filled(columns: list[str], lanes: list[Lane]) -> list[str]:
    """Return the columns that have a value in every row. An empty cell distinguishes nothing."""
    return [column for column in columns if all(lane[column] and not is_formula_error(lane[column]) for lane in lanes)]


def _check_varying_columns(sample: Sample, key_columns: list[str], varying_columns: Sequence[str] | None) -> None:
    """Raise InvalidInputError if the rows of sample differ in a column that may not vary."""
    filled_key_columns = _select_filled(key_columns, sample.lanes)
    lanes_by_key: dict[tuple[str, ...], list[Lane]] = {}
    for lane in sample.lanes:
        lanes_by_key.setdefault(tuple(lane[column] for column in filled_key_columns), []).append(lane)
    key_names = set(map(_get_cell_name, key_columns))
    for column in sample.lanes[0].cells:
        name = column.partition(" ")[0]
        if name in (varying_columns or ()):
            continue
        lanes_with_value = [lane for lane in sample.lanes if lane[column] or name == PATIENT_COLUMN]
        is_reads = _is_reads_column(name) or all(_is_reads_file(lane[column]) for lane in lanes_with_value)
        if not (is_reads or name in key_names or _is_sequencing_column(name)):
            _check_equal(Sample(sample.id, lanes_with_value), column, "")
        if not (is_reads and varying_columns is None):
            for lanes in lanes_by_key.values():
                _check_equal(Sample(sample.id, lanes), column, "add a lane, flowcell or library column, or ")


def _is_sequencing_column(name: str) -> bool:
    words = [word for word in re.findall(r"[^\W\d_]+", name) if not _is_qualifier(word)]
    return all(map(_is_sequencing_word, words)) if words else bool(_is_location_column(name))


def _check_equal(sample: Sample, column: str, alternative: str) -> None:
    try:
        _ = sample[column]
    except InvalidInputError as error:
        if column.startswith(" "):
            alternative = "remove the unnamed column, or "
        raise InvalidInputError(
            f"{error}; give different samples different ids. If the rows are one sample, "
            f"{alternative}list {column.partition(' ')[0]!r} in varying_columns"
        ) from None


def _get_cell_name(column: str) -> str:
    return remove_comment_marker(normalize_column(column))


def _read_text(path: Path, encoding: str) -> str:
    try:
        with path.open(encoding=encoding) as file:
            text = file.read(MAX_SHEET_LENGTH + 1)
    except OSError as error:
        raise InvalidInputError(f"cannot read sample sheet {str(path)!r}: {error.strerror}") from error
    except UnicodeError as error:
        hint = "save it as 'CSV UTF-8', or pass its encoding"
        raise InvalidInputError(f"cannot decode sample sheet {str(path)!r}: {error}; {hint}") from error
    if len(text) > MAX_SHEET_LENGTH:
        raise InvalidInputError(f"sample sheet {str(path)!r} exceeds the limit of {MAX_SHEET_LENGTH:,} characters")
    return text


def _create_error(path: Path, line_number: int, reason: str) -> InvalidInputError:
    return InvalidInputError(f"sample sheet {str(path)!r}, line {line_number}: {reason}")
