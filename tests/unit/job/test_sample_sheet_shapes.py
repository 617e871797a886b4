"""A sheet whose rows all have the header's cells is read as written, whatever its values resemble."""

import csv
import random
from contextlib import suppress

import pytest

from forerun import InvalidInputError, read_sample_sheet

SEED_COUNT = 1000
ID_FORMATS = ["K{}", "NA{:05}", "{}", "blank-{}", "P{}_T", "{}.b", "Åsa{}"]
CONTROL_IDS = ["NTC", "water", "control"]
VALUES_BY_COLUMN = {
    **{name: [str(number) for number in range(20, 30)] for name in ("age", "bmi", "coverage")},
    **{name: ["0", "1"] for name in ("status", "smoker", "consent")},
    **{name: ["yes", "no", ""] for name in ("treated", "relapsed", "deceased")},
    **{name: ["2026-03-01", "2026-03-02", "1/3/2026"] for name in ("collected", "received", "extracted")},
    **{name: ["K1", "K2", "K3", "0", ""] for name in ("father", "mother", "matched_normal")},
    **{name: ["0.4", "0,5", "1e-3", "NA", "-"] for name in ("purity", "ploidy")},
    **{name: ["lung", "liver", "carcinoma, lung", 'a 5" tube', ""] for name in ("tissue", "site", "notes")},
    "type": ["sample", "control"],
}


def generate_sheet(generator):
    """Return the columns and the rows of a valid sheet. Columns with the same values are often neighbors."""
    start = generator.randrange(len(VALUES_BY_COLUMN))
    columns = list(VALUES_BY_COLUMN)[start : start + generator.randint(1, 6)]
    if has_reads := generator.random() < 0.8:
        index = generator.choice([0, len(columns)])
        columns[index:index] = [*["lane"] * generator.randint(0, 1), "fastq_1", "fastq_2", "bam"]
    columns.insert(generator.choice([0, 0, generator.randint(0, len(columns))]), "sample")
    id_formats = generator.sample(ID_FORMATS, generator.randint(1, 3))
    ids = [generator.choice(id_formats).format(number) for number in range(1, generator.randint(2, 12))]
    rows = []
    for sample_id in ids + generator.sample(CONTROL_IDS, generator.randint(0, 2)):
        values = {name: generator.choice(choices) for name, choices in VALUES_BY_COLUMN.items()} | {"sample": sample_id}
        if not has_reads or generator.random() < 0.2:
            rows.append(values | {"bam": f"{sample_id}.bam"})
            continue
        has_lanes, is_paired = generator.random() < 0.8, generator.random() < 0.7
        for lane in range(1, generator.randint(2, 4)):
            reads = {f"fastq_{mate}": f"reads/{sample_id}_{lane}_R{mate}.fq.gz" for mate in (1, 2)[: 1 + is_paired]}
            rows.append(values | reads | {"lane": f"L00{lane}" * has_lanes})
    return columns, [[row.get(name, "") for name in columns] for row in rows]


def test_valid_sheet_of_any_common_shape_is_read(tmp_path):
    for seed in range(SEED_COUNT):
        generator = random.Random(seed)
        columns, rows = generate_sheet(generator)
        with (path := tmp_path / "sheet.csv").open("w", encoding="utf-8", newline="") as file:
            quoting = generator.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
            csv.writer(file, delimiter=generator.choice(",;\t"), quoting=quoting).writerows([columns, *rows])
        try:
            samples = read_sample_sheet(path)
        except InvalidInputError as error:
            pytest.fail(f"seed {seed}: {error}\n{path.read_text()}")
        assert [[lane[name] for name in columns] for sample in samples for lane in sample.lanes] == rows, seed


def test_rows_of_a_sample_without_lanes_are_numbered(tmp_path):
    (path := tmp_path / "sheet.csv").write_text("sample,lane,bam\na,L7,a.bam\nb,,b.bam\nc,,c1.bam\nc,,c2.bam\n")

    lane_ids = {sample.id: [lane.id for lane in sample.lanes] for sample in read_sample_sheet(path)}

    assert lane_ids == {"a": ["L7"], "b": ["1"], "c": ["1", "2"]}
    with pytest.raises(InvalidInputError, match="line 3: column 'lane' is empty"):
        read_sample_sheet(path, lane_column="lane")


FULL_ROWS = "sample,note,sex,status,comment\ns1,ok,F,normal,first\ns2,ok,M,tumor,second\n"


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("s3,low, redo,F,tumor", "line 4: .* may be unquoted"),
        ("Controls,,,,\ns3,low,F,tumor,third", "line 4: cannot tell whether 'Controls'"),
    ],
)
def test_full_row_with_a_sign_of_another_reading_is_refused(tmp_path, rows, message):
    (path := tmp_path / "sheet.csv").write_text(FULL_ROWS + rows)

    with pytest.raises(InvalidInputError, match=message):
        read_sample_sheet(path)


@pytest.mark.parametrize(
    "rows",
    [
        's3,"low, redo",F,tumor,',
        "s3,low, F,tumor,third",
        "s3,,,,\ns4,ok,F,tumor,fourth",
        "NTC,,,,\nwater,,,,",
        "NTC,,,,\ns4,ok,F,tumor,fourth",
    ],
)
def test_stray_space_or_sample_without_values_is_read(tmp_path, rows):
    (path := tmp_path / "sheet.csv").write_text(FULL_ROWS + rows)

    assert [each.id for each in read_sample_sheet(path)][2:] == [row.partition(",")[0] for row in rows.split("\n")]


@pytest.mark.parametrize("template", ["K{}, k.fq, {}, {}, {}", "K{}, k.fq,{},{},{}"])
def test_rows_with_the_same_spaces_are_not_compared(tmp_path, template):
    rows = [(1, 29, 24, 41), (2, 61, 33, 38), (3, 47, 29, 33), (4, 55, 22, 40)]
    lines = ["sample,fastq_1,age,bmi,coverage", *(template.format(*row) for row in rows)]
    (path := tmp_path / "sheet.csv").write_text("\n".join(lines))

    assert len(read_sample_sheet(path)) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each slip gives the bytes of another valid sheet")
@pytest.mark.parametrize("rows", ["s3,low,redo,F,tumor", "Plate2,,,,\ns3,low,F,tumor,third"], ids=["comma", "heading"])
def test_slip_without_a_sign_gives_the_same_samples_or_an_error(tmp_path, rows):
    (path := tmp_path / "sheet.csv").write_text(FULL_ROWS + rows)

    with suppress(InvalidInputError):
        assert [each["sex"] for each in read_sample_sheet(path)] == ["F", "M", "F"]
