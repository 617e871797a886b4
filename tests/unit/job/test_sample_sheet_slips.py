"""A generated sheet gives its samples. With one typing mistake, it gives the same samples or an error."""

import random

import pytest

from forerun import InvalidInputError, read_sample_sheet

SEED_COUNT = 500
NOTES = ["", "", "urgent", "repeat, low yield", "two\nlines", 'a 5" tube']


def generate_rows(generator):
    """Return a header and rows whose last two columns are optional."""
    columns = [name for name in ("patient", "sex", "lane", "panel") if generator.random() < 0.5]
    columns.insert(generator.randint(0, len(columns)), "sample")
    columns += ["fastq_1", *(name for name in ("fastq_2", "notes") if generator.random() < 0.6)]
    rows = []
    for index, number in enumerate(generator.sample(range(100, 1000), generator.randint(3, 7))):
        sample = f"{generator.choice('NTS')}{number}"
        values = {
            "patient": f"P{number + 1000}",
            "sex": generator.choice(["XX", "XY"]) if index > 3 else ["XX", "XY"][index // 3],
            "panel": "cardio",
            "sample": sample,
            "lane": f"L{generator.randint(1, 4)}",
            "fastq_1": f"reads/{sample}_R1.fq.gz",
            "fastq_2": f"reads/{sample}_R2.fq.gz" if index < 2 or generator.random() < 0.7 else "",
            "notes": generator.choice(NOTES),
        }
        rows.append([values[column] for column in columns])
    return [columns, *rows]


def encode_cells(rows, delimiter, omits_trailing_cells):
    encoded_rows = []
    for row in rows:
        cells = ['"' + cell.replace('"', '""') + '"' if set(cell) & {delimiter, '"', "\n"} else cell for cell in row]
        while omits_trailing_cells and not cells[-1]:
            cells.pop()
        encoded_rows.append(cells)
    return encoded_rows


def add_ditto_marks(rows, generator):
    positions = [(row, column) for row in range(1, len(rows)) for column in range(len(rows[row]))]
    for row, column in generator.sample(positions, 2):
        rows[row][column] = '"'


def add_ditto_marks_in_one_column(rows, generator):
    first = generator.randrange(1, len(rows) - 1)
    column = generator.randrange(min(len(rows[first]), len(rows[first + 1])))
    rows[first][column] = rows[first + 1][column] = '"'


def add_stray_quote(rows, generator):
    cells = generator.choice(rows[1:])
    column = generator.randrange(len(cells))
    cells[column] = '"' + cells[column]


def add_delimiter(rows, generator):
    generator.choice(rows[1:]).insert(generator.randint(0, rows[0].index("fastq_1")), generator.choice(["", " lung"]))


def remove_cell(rows, generator):
    del generator.choice(rows[1:])[generator.randint(0, rows[0].index("fastq_1"))]


def move_header(rows, generator):
    rows.insert(generator.randrange(1, len(rows)), rows.pop(0))


def sort_with_header(rows, generator):
    rows.sort(key=lambda cells: cells[0].casefold(), reverse=generator.random() < 0.5)


SLIPS = [
    *(add_ditto_marks, add_ditto_marks_in_one_column, add_stray_quote),
    *(add_delimiter, remove_cell, move_header, sort_with_header),
]


def read_generated_sheet(path, seed, slip):
    """Return the text of the sheet, and the expected and the observed rows, which are None after an error."""
    generator = random.Random(seed)
    header, *rows = generate_rows(generator)
    delimiter = generator.choice(",;\t")
    encoded_rows = encode_cells([header, *rows], delimiter, omits_trailing_cells=generator.random() < 0.5)
    if slip:
        slip(encoded_rows, generator)
    if slip is add_delimiter and len(set(map(len, encoded_rows))) == 1:
        rows = [[cell.strip() for cell in cells] for cells in encoded_rows[1:]]  # It is now another valid sheet.
    path.write_text(text := "".join(delimiter.join(cells) + "\n" for cells in encoded_rows))
    columns = [column for column in header if column != "notes"]
    try:
        samples = read_sample_sheet(path, required_columns=["fastq_1"])
    except InvalidInputError:
        return text, None, None
    observed = sorted([lane[column] for column in columns] for sample in samples for lane in sample.lanes)
    return text, sorted(row[: len(columns)] for row in rows), observed


def test_generated_sheet_is_read(tmp_path):
    for seed in range(SEED_COUNT):
        text, expected, observed = read_generated_sheet(tmp_path / "sheet.csv", seed, None)
        assert observed is not None and observed == expected, f"seed {seed}:\n{text}"


@pytest.mark.parametrize("slip", SLIPS)
def test_sheet_with_a_slip_gives_the_same_samples_or_an_error(tmp_path, slip):
    for seed in range(SEED_COUNT):
        text, expected, observed = read_generated_sheet(tmp_path / "sheet.csv", seed, slip)
        assert observed == expected, f"seed {seed}:\n{text}"
