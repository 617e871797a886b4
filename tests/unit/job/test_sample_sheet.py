"""Sample sheets as spreadsheets save them."""

from unittest.mock import Mock

import pytest

from forerun import InvalidInputError, read_sample_sheet
from forerun.job.samples import resemblance

SHEET = 'sample,lane,fastq_1,note\n007,L1,a.fq,"x, y"\n1E5,L1,b.fq,\n007,L2,c d.fq,é\n'


@pytest.fixture
def read_sheet(tmp_path):
    def read(text, **options):
        (tmp_path / "sheet.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
        return read_sample_sheet(tmp_path / "sheet.csv", **options)

    return read


@pytest.mark.parametrize(
    "text",
    [
        SHEET,
        "\ufeff" + SHEET.replace("\n", "\r\n"),
        SHEET.replace("\n", "\r"),
        SHEET.replace(",", "\t").replace("x\t", "x,"),
        "sep=;\n" + SHEET.replace(",", ";").replace("x;", "x,"),
        "Run 12,,,\n\n" + SHEET.replace("\n", ",,\n,,,\n"),
        SHEET.replace("sample,lane,fastq_1", " Sample , LANE,FASTQ 1").replace("007", " 007\xa0").strip(),
    ],
)
def test_spreadsheet_forms_give_the_same_text(read_sheet, text):
    samples = read_sheet(text, required_columns=["fastq_1"])
    assert [(sample.id, lane.id, lane["fastq_1"], lane["note"]) for sample in samples for lane in sample.lanes] == [
        ("007", "L1", "a.fq", "x, y"),
        ("007", "L2", "c d.fq", "é"),
        ("1E5", "L1", "b.fq", ""),
    ]


def test_unicode_forms_of_an_id_are_one_sample(read_sheet):
    samples = read_sheet("patient,sample,lane\n\xe9,\xe9,1\ne\u0301,e\u0301,2\n")
    assert [(sample.id, len(sample.lanes)) for sample in samples] == [("\xe9", 2)]


def test_rows_are_numbered_without_a_lane_column(read_sheet):
    samples = read_sheet("name,fastq\na,1.fq\nb,2.fq\na,3.fq\n", sample_column="name")
    assert {sample.id: [lane.id for lane in sample.lanes] for sample in samples} == {"a": ["1", "2"], "b": ["1"]}


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("sample,lane,x\na,1,p\n\na,1,q\n", "line 4: lane '1' of sample 'a' repeats line 2"),
        ('sample,x\na,p\nb,"two\nlines"\na,p\n', "line 5: this row of sample 'a' repeats line 2"),
        ("patient,sample,lane\np,a,1\nq,a,2\n", "line 3: sample 'a' has patient 'q', but 'p' on line 2"),
    ],
)
def test_colliding_rows_are_both_named(read_sheet, text, expected):
    with pytest.raises(InvalidInputError, match=expected):
        read_sheet(text)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("name,x\na,1\n", "line 1: expected a header with the column 'sample'; found 'name,x'"),
        ("sample,x\n", "no rows"),
        ("sample,lane,Lane\na,1,2\n", "line 1: column 'lane' is repeated"),
        ("sample,x\n,1\n", "line 2: column 'sample' is empty"),
        ("sample,lane\na,\na,1\n", "line 2: lane '' is empty"),
        ("sample,x\na/b,1\n", "line 2: sample 'a/b' contains '/'"),
        ("sample,x\n..,1\n", "line 2: sample '..' has"),
        ("sample,x\na\u200b,1\n", "line 2: .* unprintable"),
        ("sample,x\na,1,5\n", "line 2: expected 2 cells, found 3"),
        ('sample,x\na,"1\nb,2\n', "line 2: unexpected end of data"),
        ("sample,x\na,1\nsample,x\n", "line 3: the row repeats the header"),
    ],
)
def test_invalid_sheet_is_refused(read_sheet, text, expected):
    with pytest.raises(InvalidInputError, match=expected):
        read_sheet(text)


def test_other_encoding_must_be_named(read_sheet):
    with pytest.raises(InvalidInputError, match="CSV UTF-8"):
        read_sheet(SHEET.encode("utf-16"))
    assert read_sheet(SHEET.encode("utf-16"), encoding="utf-16") == read_sheet(SHEET)


def test_paths_are_relative_to_the_sheet_and_must_exist(read_sheet, tmp_path):
    (tmp_path / "a.fq").touch()
    first, second = read_sheet(SHEET)[0].lanes
    assert first.get_path("fastq_1") == tmp_path / "a.fq"
    with pytest.raises(InvalidInputError, match=r"line 4: .*'c d\.fq'"):
        second.get_path("fastq_1")


def list_lanes(samples):
    return {sample.id: [lane.id for lane in sample.lanes] for sample in samples}


@pytest.mark.parametrize(
    "text",
    [
        "path,sample\n#old,T1\nnew,T3\n",
        ",path,sample\n,#old,T1\n#,old,T2\n,new,T3\n",
        '"path","sample"\n"#old","T1"\n"new","T3"\n',
        "sample,path\n  # T1,old\nT3,new\n# the end, with, many, commas\n",
        'sample,path\n# he said, "redo it\nT3,new\n',
        "# columns: path, sample\nsample,path\nT3,new\n",
        "#path,sample\nsample,path\nT3,new\n",
        "#sample,path\n#q2:types,categorical\nT3,new\n",
        "# one row per patient, sample\n# sample\tpath\nT3\tnew\n".replace("\t", ","),
        "number,sample,path\n#1,T1,old\n2,T3,new\n",
        "sample,path,fastq_2,note\nT3,new\n",
        "sample,path,type\nT3,new,sample\n",
        'note,"tube\nnumber",sample,path,"wrapped\nname"\n,,T3,new\n',
        'sample,path,note\nT3,new,"first, second\nthird"\n',
        "Run,12\nsample,path,\nT3,new,a note\n",
    ],
)
def test_comments_and_short_rows_yield_exactly_the_listed_sample(read_sheet, text):
    assert [(sample.id, len(sample.lanes), sample["path"]) for sample in read_sheet(text)] == [("T3", 1, "new")]


def test_omitted_trailing_cells_are_empty(read_sheet):
    text = "sample,fastq_1,fastq_2\na,1.fq,2.fq\nb,3.fq\nc\n"
    assert [sample["fastq_2"] for sample in read_sheet(text)] == ["2.fq", "", ""]
    with pytest.raises(InvalidInputError, match="line 3: column 'fastq_2' is empty"):
        read_sheet(text, required_columns=["fastq_2"])


HEADER_SECTION = "[Header],,\nFileFormatVersion,2,\nDescription,Sample_ID\n\n[Reads]\nRead1Cycles,151\n"
SAMPLE_SECTION = "[BCLConvert_Data],,\nLane,Sample_ID,Index\n1,A,ACGT\n2,A,ACGT\n1,B,TTGA\n,,\n"
OTHER_SECTIONS = (
    "[Cloud_Settings],,\nGeneratedVersion,1.2,\n[Cloud_Data],,\nSample_ID,ProjectName,LibraryName\nA,P,A_1\nB,P,B_1\n"
    "[DragenGermline_Data]\nSample_ID,ReferenceGenomeDir\nA,hg38\n"
)


@pytest.mark.parametrize("sections", [SAMPLE_SECTION + OTHER_SECTIONS, OTHER_SECTIONS + SAMPLE_SECTION])
def test_illumina_sheet_yields_only_its_sample_section(read_sheet, sections):
    samples = read_sheet(HEADER_SECTION + sections, sample_column="Sample_ID")
    assert list_lanes(samples) == {"A": ["1", "2"], "B": ["1"]}
    with pytest.raises(InvalidInputError, match="sample_column='Sample_ID'"):
        read_sheet(HEADER_SECTION + sections)
    with pytest.raises(InvalidInputError, match="second table"):
        read_sheet((HEADER_SECTION + sections) * 2, sample_column="Sample_ID")


@pytest.mark.parametrize(("column", "options"), [("Flowcell ID", {}), ("run", {}), ("x", {"flowcell_column": "x"})])
def test_one_lane_number_on_two_flowcells_gives_distinct_lane_ids(read_sheet, column, options):
    text = f"sample,{column},lane\na,F1,1\na,F2,1\na,F2,2\nb,F1,1\n"
    assert list_lanes(read_sheet(text, **options)) == {"a": ["F1.1", "F2.1", "F2.2"], "b": ["1"]}
    with pytest.raises(InvalidInputError, match=r"line 6: lane 'F2\.2' of sample 'a' repeats line 4"):
        read_sheet(text + "a,F2,2\n", **options)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("sample,x\na,1\nExported by the LIMS\n", "line 3: .* a sample or a note"),
        ("sample,x\na,1\n\nNotes,\n", "line 4: .* a sample or a note"),
        ("sample,x\na,1\nb;2\n", "line 3: .*'b;2'.* a sample or a note"),
        ("```\nsample,x\na,1\n```\n", "line 4: .* a sample or a note"),
        ("sample,x\na,1\nTotal,1\n", "line 3: sample 'Total' looks like a total"),
        ("sample,x\n------,-\na,1\n", "line 2: sample '------' looks like"),
        ("x,sample\nold,#T1\n", "line 2: sample '#T1' looks like"),
        ("sample,x\na,1\n\nsample,condition\na,treated\n", "line 4: .* another table"),
        ("sample,x\na,1\nx,sample\n2,b\n", "line 3: .* another table"),
        ("Type,Sample,\nsample,x,y\na,1,2\n", "line 2: .* another table"),
        ("sample,x\na,1\n[Batch 2]\nb,2\n", "line 3: cannot tell whether the rows below"),
        ("#sample,type\na,sample\nb,control\n", "line 1: either this row or line 2 is the header"),
        ("a,a.fq\nsample,fastq\nt,t.fq\n", "line 1: the row resembles a sample"),
        ('sample,x,y\na,p,1\nb,",2\nc,",3\n', "line 3: a quoted cell extends to line 4"),
        ('sample\tx\na\tp\nb\t"\nc\t"\n', "line 3: a quoted cell extends to line 4"),
        ('sample,x\n#a,"old\nb,1\n#c,old"\n', "line 2: a quoted cell extends to line 4"),
        ("tube,sample\n#12,a\nB7,b\n", "line 2: cannot tell whether '#12' is a number"),
        ("sample,x\n#N/A,1\nb,2\n", "line 2: column 'sample' has the spreadsheet error #N/A"),
        ("sample,x\n1.23457E+11,1\n1.23457E+11,2\n", "line 2: .* rounded"),
        ("sample,Subject ID\na,p\na,q\n", "line 3: sample 'a' has subject_id 'q'"),
        ("sample,status,lane\na,0,1\na,1,2\n", "line 3: sample 'a' has status '1'"),
    ],
)
def test_sheet_that_could_invent_drop_or_merge_a_sample_is_refused(read_sheet, text, expected):
    with pytest.raises(InvalidInputError, match=expected):
        read_sheet(text)


def test_spreadsheet_error_in_the_first_column_is_not_a_comment(read_sheet):
    assert list_lanes(read_sheet("yield,sample\n#DIV/0!,a\n3,b\n")) == {"a": ["1"], "b": ["1"]}


@pytest.mark.parametrize(
    ("text", "options", "column"),
    [
        ("patientName,sampleName\nA,T1\nB,T1\n", {"sample_column": "sampleName"}, "patientname"),
        ("Patient No.,sample,lane\nA,T1,1\nB,T1,2\n", {}, "patient_no."),
        ("MRN,sample,library\nA,T1,1\nB,T1,2\n", {}, "mrn"),
        ("patient,sample,lane,sex\nA,T1,1,XX\nB,T1,2,XX\n", {"constant_columns": ["sex"]}, "patient"),
        ("donor,sample,lane,donor\nA,T1,1,A\nA,T1,2,B\n", {}, r"donor \(column 4\)"),
        ("sample,replicate\nT1,1\nT1,2\n", {}, "replicate"),
        ("sample,fastq_1,replicate\nT1,a.fq,1\nT1,b.fq,2\n", {}, "replicate"),
        ("sample,fastq_1,replicate\nT1,a.fq,1\nT1,b.fq,2\n", {"varying_columns": ["replicate"]}, "fastq_1"),
        ("sample,run,tissue\nT1,1,blood\nT1,2,blood\nT1,2,skin\n", {}, "tissue"),
        ("sample,tissue,library\nT1,blood,\nT1,skin,L2\n", {}, "tissue"),
        ("sample,library_type\nT1,DNA\nT1,RNA\n", {}, "library_type"),
        ("sample,note,note\nT1,a,b\nT1,c,b\n", {}, r"note \(column 2\)"),
    ],
)
def test_rows_that_may_be_different_samples_are_not_merged(read_sheet, text, options, column):
    with pytest.raises(InvalidInputError, match=f"sample 'T1' has {column} "):
        read_sheet(text, **options)


@pytest.mark.parametrize(
    ("text", "options", "expected"),
    [
        ("sample,fastq_1,fastq_2,strandedness\nT1,a,b,auto\nT1,c,,auto\n", {}, ["1", "2"]),
        ("sample,forward\nT1,a.fastq.gz\nT1,b.fastq.gz\n", {}, ["1", "2"]),
        ("sample,flowcell,date\nT1,F1,May\nT1,F2,June\n", {}, ["1", "2"]),
        ("sample,LaneNumber,yield\nT1,3,10\nT1,4,20\n", {}, ["1", "2"]),
        ("sample,Replicate\nT1,1\nT1,2\n", {"varying_columns": ["REPLICATE"]}, ["1", "2"]),
        ("sample,lane,patient_note\nT1,1,a\nT1,2,b\n", {"varying_columns": ["patient note"]}, ["1", "2"]),
        ("sample,library,lane\nT1,A,1\nT1,B,1\n", {}, ["A.1", "B.1"]),
        ("sample,run,library,lane\nT1,R,A,1\nT1,S,B,1\n", {}, ["R.1", "S.1"]),
        ("sample,run,library,lane\nT1,R,A,1\nT1,R,B,1\nT1,S,A,1\n", {}, ["R.A.1", "R.B.1", "S.A.1"]),
    ],
)
def test_rows_of_one_sample_are_merged(read_sheet, text, options, expected):
    assert list_lanes(read_sheet(text, **options)) == {"T1": expected}


def test_unknown_varying_column_is_refused(read_sheet):
    with pytest.raises(InvalidInputError, match="has no column 'replicat'"):
        read_sheet("sample,replicate\nT1,1\n", varying_columns=["replicat"])


def test_repeated_header_is_refused_only_where_it_is_used(read_sheet):
    text = "sample,Comment,fastq,comment\nT1,a,1.fq,b\n"
    (sample,) = read_sheet(text)
    assert sample["fastq"] == "1.fq"
    with pytest.raises(InvalidInputError, match="column 'comment' is repeated"):
        sample["comment"]
    with pytest.raises(InvalidInputError, match="line 1: column 'comment' is repeated"):
        read_sheet(text, required_columns=["comment"])


@pytest.mark.parametrize(
    "column",
    [
        *("Medical Record Number", "MRN#", "hospital_mrn", "Hospital No.", "NHS number", "PtID", "Case No.", "case.id"),
        *("DOB", "Date of Birth", "Last Name", "firstName", "surname", "reported_sex", "indiv_id"),
    ],
)
def test_lanes_of_two_patients_are_not_merged(read_sheet, column):
    with pytest.raises(InvalidInputError, match=r"sample 'T1' has .* 'B', but 'A'"):
        read_sheet(f"sample,lane,{column}\nT1,1,A\nT1,2,B\n")


@pytest.mark.parametrize(
    "column",
    ["specimen", "accession", "personnummer", "tissue", "barcode", "file number", "path_no", "collection_date", "患者"],
)
def test_lanes_that_differ_in_an_unknown_column_are_not_merged(read_sheet, column):
    text = f"sample,lane,{column},fastq_1\nT1,1,A17,a.fq\nT1,2,B42,b.fq\n"
    with pytest.raises(InvalidInputError, match=r"line 3: sample 'T1' has .* 'B42', but 'A17' on line 2"):
        read_sheet(text)
    assert list_lanes(read_sheet(text, varying_columns=[column])) == {"T1": ["1", "2"]}


@pytest.mark.parametrize(
    "text",
    [
        "sample,lane,,fastq_1\nT1,1,ann,a.fq\nT1,2,bob,b.fq\n",
        "sample,lane,fastq_1,,\nT1,1,a.fq,,ann\nT1,2,b.fq,,bob\n",
        ",sample,lane\nann,T1,1\nbob,T1,2\n",
        ",sample,lane\n0101,T1,1\n0102,T1,2\n",
        "sample,fastq_1,\nT1,a.fq,ann\nT1,b.fq,bob\n",
    ],
)
def test_rows_that_differ_in_an_unnamed_column_are_not_merged(read_sheet, text):
    with pytest.raises(InvalidInputError, match=r"line 3: sample 'T1' has \(column \d\) .* list '' in varying_columns"):
        read_sheet(text)
    (sample,) = read_sheet(text, varying_columns=["", *["fastq_1"] * ("fastq_1" in text)])
    assert len(sample.lanes) == 2 and sample.lanes[0].cells.keys() <= {"sample", "lane", "fastq_1"}


@pytest.mark.parametrize(
    "text",
    [
        ",sample,fastq_1\n0,T1,a.fq\n1,T1,b.fq\n",
        '"","sample","lane"\n"2","T1",1\n"1","T1",2\n',
        ",patient,sample,lane\n45,p,T1,1\n46,p,T1,2\n",
        ",sample,lane\n1,T1,1\n0,T1,2\n",
        '"","sample","lane"\n"1","T1",1\n"2","T1",2\n',
        "sample,lane,\nT1,1,repeated\nT1,2,\n",
        "sample,lane,\nT1,1,a.fq\nT1,2,b.fq\n",
    ],
)
def test_unnamed_column_may_hold_row_numbers_reads_or_one_value(read_sheet, text):
    assert list_lanes(read_sheet(text)) == {"T1": ["1", "2"]}


@pytest.mark.parametrize(
    "column", ["index2", "I7_Index_ID", "run_date", "read_group", "fastq_dir", "path", "Yield (Gb)", "md5_1", "Notes"]
)
def test_lanes_may_differ_in_their_sequencing(read_sheet, column):
    assert list_lanes(read_sheet(f"sample,lane,{column}\nT1,1,A\nT1,2,B\n")) == {"T1": ["1", "2"]}


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('sample,x,fq,note\na,p,a.fq\nb,",b.fq\nc,",c.fq,urgent\n', "line 3: a quoted cell extends to line 4"),
        ('sample,x,fq,note\na,p,a.fq\nb,"p,b.fq\nc,p",c.fq,urgent\n', "line 3: a quoted cell extends to line 4"),
        ('sample,x,y,fq\na,p,q,a.fq\nb,",",b.fq\n', "line 3: two quotes that may be ditto marks"),
        ('sample,fq\na,a.fq\n"""",b.fq\n', "line 3: .* a placeholder"),
        ("sample,x,tumor,normal,note\nb,carcinoma, lung,b-T,b-N,\n", "line 2: expected 5 cells, found 6"),
        ("sample,x,tumor,normal,note\nb,carcinoma, lung,b-T,b-N\na,glioma,a-T,a-N\n", "line 2: .* may be unquoted"),
        ("sample,x,tumor,normal,note\nb,b-T,b-N,\na,glioma,a-T,a-N,\n", "line 2: .* may be missing"),
        ("N1,reads/N1\nsample,directory\nT1,reads/T1\n", "line 1: the row resembles a sample"),
        ("N1,F,reads/N1,\n\nsample,sex,directory,normal\nT1,F,reads/T1,N1\n", "line 1: the row resembles a sample"),
        ("ann,cardio\n# a note\nsample,panel\ntom,cancer\n", "line 1: the row resembles a sample"),
        ("ann,NA,x\nsample,purity,tissue\ntom,0.4,y\n", "line 1: the row resembles a sample"),
        ("N1,NA\nsample,purity\nT1,0.4\n", "line 1: the row resembles a sample"),
        ("sample,x,tumor,normal,note\na,glioma,100,200\nb,carcinoma, 2019,101,201\n", "line 3: .* may be unquoted"),
        ("sample,purity,age,note\na,1,40\nb,0,5,41\n", "line 3: .* may be unquoted"),
        ("N1\nsample\nT1\n", "line 1: the row resembles a sample"),
        ("sample,x\n1.23457e+11,1\n", "line 2: .* rounded"),
        ("sample,x\n1-Mar,1\n", "line 2: .* a date"),
        ("sample,lane\nS1,1\ns1,2\n", "line 3: sample 's1' differs only in case from 'S1' on line 2"),
        ("sample,x\nS1,1\nControls\nS2,2\n", "line 3: .* a sample or a note"),
    ],
)
def test_typing_mistake_is_refused(read_sheet, text, expected):
    with pytest.raises(InvalidInputError, match=expected):
        read_sheet(text)


@pytest.mark.parametrize("title", ["Run 12", "Operator,Ann\nDate,2027-01-09\n", "Samples,,", "Project,Cardio,"])
def test_titles_are_skipped(read_sheet, title):
    assert list_lanes(read_sheet(f"{title}\nsample,lane,fastq\nS1,1,a.fq\nS2,1,b.fq\n")) == {"S1": ["1"], "S2": ["1"]}


def test_constant_columns_may_be_an_iterator(read_sheet):
    with pytest.raises(InvalidInputError, match="sample 'b' has date"):
        read_sheet("sample,lane,date\na,1,x\nb,1,x\nb,2,y\n", constant_columns=iter(["date"]))


def test_comparison_of_short_rows_analyzes_each_cell_at_most_twice(read_sheet, monkeypatch):
    list_tokens = Mock(wraps=resemblance._list_tokens)
    monkeypatch.setattr(resemblance, "_list_tokens", list_tokens)
    rows = "".join(f"S{index},L1,S{index}_R1.fq,S{index}_R2.fq\n" for index in range(200))

    with pytest.raises(InvalidInputError, match=r"line 202: .* may be missing"):
        read_sheet(f"sample,lane,fastq_1,fastq_2,note\n{rows}S200,S200_R1.fq,S200_R2.fq\n")

    assert 0 < list_tokens.call_count <= 2 * 4 * 201


@pytest.mark.parametrize(
    "text",
    [
        "HG002\nsample\ntumor_1\nWT\n",
        "WT\nsample\nHG002\n",
        "NA1,a.bam\nsample,bam\nwater,NA\n",
        "HG002,a,\nsample,dir,note\nwater,NA,blank\n",
        "HG002,/d\nNTC,\nsample,dir\nwater,NA\n",
    ],
)
def test_sorted_header_is_refused_between_unlike_samples(read_sheet, text):
    with pytest.raises(InvalidInputError, match=r"line 1: .* precedes the header"):
        read_sheet(text)


@pytest.mark.parametrize("sample_id", ["1.23457E+011", "1.2E+9"])
def test_rounded_id_is_refused_with_any_exponent(read_sheet, sample_id):
    with pytest.raises(InvalidInputError, match="rounded"):
        read_sheet(f"sample,fastq_1\n{sample_id},a.fq\n{sample_id},b.fq\n")


@pytest.mark.parametrize(
    "text",
    [
        "Operator,Ann,\nsample,fastq_1,fastq_2\nA,reads/a_1.fq,reads/a_2.fq\nB,reads/b_1.fq,\n",
        "Identity,,,Reads\npatient,sample,lane,fastq_1\nP1,A,1,reads/a.fq\nP2,B,1,reads/b.fq\n",
    ],
)
def test_title_with_empty_cells_is_not_taken_for_a_sorted_row(read_sheet, text):
    assert [sample.id for sample in read_sheet(text)] == ["A", "B"]


@pytest.mark.parametrize("rows", ["101,T1,1\n101,T1,2\n102,T2,1\n103,T2,2\n", "7,T2,1\n7,T2,2\n8,T2,3\n"])
def test_unnamed_first_column_that_repeats_within_a_sample_is_no_row_index(read_sheet, rows):
    with pytest.raises(InvalidInputError, match=r"sample 'T2' has \(column 1\)"):
        read_sheet(f",sample,lane\n{rows}")


@pytest.mark.parametrize(
    "rows",
    [
        "0,T1,1\n1,T2,1\n2,T3,1\n0,T1,2\n1,T3,2\n",
        "0,T1,1\n1,T1,2\n0,T2,1\n0,T3,1\n1,T3,2\n",
        "0,T1,1\n0,T1,2\n0,T2,1\n0,T3,1\n0,T3,2\n",
    ],
)
def test_index_of_concatenated_data_frames_is_accepted(read_sheet, rows):
    assert list_lanes(read_sheet(f",sample,lane\n{rows}")) == {"T1": ["1", "2"], "T2": ["1"], "T3": ["1", "2"]}


@pytest.mark.parametrize(
    "rows",
    [
        "101,T1,1\n102,T1,2\n",
        "1,T1,1\n2,T1,2\n",
        '"101",T1,1\n"102",T1,2\n',
        "0,NTC,1\n101,T1,1\n102,T1,2\n",
        "0,T1,1\n0,N1,1\n1,T1,2\n1,N1,2\n",
    ],
)
def test_patient_numbers_in_an_unnamed_first_column_are_not_merged(read_sheet, rows):
    with pytest.raises(InvalidInputError, match=r"line \d: sample 'T1' has \(column 1\) .* list '' in varying_columns"):
        read_sheet(f",sample,lane\n{rows}")

    assert list_lanes(read_sheet(f",sample,lane\n{rows}", varying_columns=[""]))["T1"] == ["1", "2"]


@pytest.mark.parametrize(
    "text",
    [
        "HG002,,,/d/a\nNA12878,,,/d/b\nsample,note,kit,dir\nwater,blank,x,NA\n",
        "HG002,/d/a,,\nsample,dir,note,kit\nwater,NA,blank,x\n",
        "HG002,0.4,,\nsample,purity,note,kit\nwater,NA,blank,x\n",
        "NTC,control,,\nsample,condition,fastq_1,fastq_2\nT1,tumor,a.fq,b.fq\n",
        "NTC,NA,\nsample,fastq_1,fastq_2\nT1,a.fq,b.fq\n",
        "NTC,2024-01-01,,\nsample,date,fastq_1,fastq_2\nT1,2024-01-02,a.fq,b.fq\n",
    ],
)
def test_sample_with_empty_cells_above_a_sorted_header_is_refused(read_sheet, text):
    with pytest.raises(InvalidInputError, match=r"line 1: .* precedes the header"):
        read_sheet(text)


@pytest.mark.parametrize("title", ["Date,2024-01-01", "Operator,Ann", "Study,Halvard"])
@pytest.mark.parametrize("sample_id", ["NA1", "SRR1"])
@pytest.mark.parametrize(
    "template", ["{},\nsample,fastq_1,fastq_2\n{},a.fq,b.fq\n", "{},,\nsample,lane,fastq_1,fastq_2\n{},1,a.fq,b.fq\n"]
)
def test_padded_title_is_skipped_in_any_sort_order(read_sheet, template, title, sample_id):
    assert [sample.id for sample in read_sheet(template.format(title, sample_id))] == [sample_id]


@pytest.mark.parametrize(
    ("above", "below"), [("NTC", "T1"), ("blank-2", "tumor"), ("water", "NA12878"), ("NTC", "T2,c.fq,d.fq\nT10")]
)
def test_lone_id_above_a_sorted_header_is_refused(read_sheet, above, below):
    with pytest.raises(InvalidInputError, match=r"line 1: .* precedes the header"):
        read_sheet(f"{above},,\nsample,fastq_1,fastq_2\n{below},a.fq,b.fq\n")


@pytest.mark.parametrize("title", ["Cohort", "Cohort,,\n,,", "Cohort of May,,", "Samples,,"])
def test_lone_title_that_sorting_cannot_have_moved_is_skipped(read_sheet, title):
    assert [sample.id for sample in read_sheet(f"{title}\nsample,fastq_1,fastq_2\nT1,a.fq,b.fq\n")] == ["T1"]


@pytest.mark.parametrize(
    ("text", "column_number"),
    [
        ("NTC,,\nsample,fastq_1,fastq_2\nA1,a.fq,b.fq\n", 1),
        ("H2O(2);;\n# checked\nsample;lane;fastq\nA1;1;a.fq\n", 1),
        (",water,\npatient,sample,fastq\np,x1,a.fq\n", 2),
        ("NTC\nsample,fastq\nA1,a.fq\nA2\n", 1),
        ("NTC\nsample\nA1\n", 1),
        ("no template,\nsample,fastq\nliver 1,a.fq\n", 1),
    ],
)
def test_lone_id_typed_above_the_header_is_not_dropped(read_sheet, text, column_number):
    with pytest.raises(InvalidInputError, match=rf"line 1: .* in column {column_number}, .* start the row with '#'"):
        read_sheet(text)

    assert read_sheet(f"# {text}")


@pytest.mark.parametrize("title", ["sep=,", "SampleSheet,", "Values,", "Cohort:,", "Cohort,\n,\nSecond run of May,"])
def test_lone_value_that_is_no_id_is_skipped(read_sheet, title):
    assert [sample.id for sample in read_sheet(f"{title}\nsample,fastq\nA1,a.fq\n")] == ["A1"]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        *((f"sample,lane,fastq\nA,1,a.fq\nA,{lane},a.fq\n", "line 3: .* line 2") for lane in ("01", "1.0", "L001")),
        *((f"sample;x\nA;1\n{error};2\n", "line 3: .* spreadsheet error") for error in ("#I/T", "#¡REF!", "#YOK")),
        ("sample,x\nA,1\n#GETTING_DATA,2\n", "line 3: .* spreadsheet error"),
        *((f"sample,lane,fastq\n{id},1,a.fq\n{id},2,b.fq\n", "line 3: .* missing") for id in ("NA", "nan", "None")),
        ("date,sample\n2027-01-01,A\n########,B\n", "line 3: .* too narrow"),
        ("[Data],\nsample,fastq\nA1,a.fq\n[Plate 2],\nNTC,b.fq\n", "line 4: cannot tell whether the rows below"),
        ("[Data]\nsample,index\nA1,AC\n[Notes]\nrepeated\n[empty]\nA2,GT\n", "line 6: cannot tell whether the rows"),
        ("#sample,tumor,normal\nA,1,2\n#sample,normal,tumor\nB,3,4\n", "line 3: .* another table"),
        ("#sample,tumor,normal\nA,1,2\n#sample,blood,biopsy\nB,3,4\n", "line 3: .* another table"),
        ("sample,tumor,normal\nA,1,2\n# sample,normal,tumor\nB,3,4\n", "line 3: .* another table"),
        ("sample,tumor,normal\nA,1,2\nSample_ID,normal,tumor\nB,3,4\n", "line 3: .* another table"),
    ],
)
def test_row_that_would_be_doubled_dropped_or_swapped_is_refused(read_sheet, text, expected):
    with pytest.raises(InvalidInputError, match=expected):
        read_sheet(text)


@pytest.mark.parametrize("spelling", ["./reads/a.fq", "reads//a.fq", "reads/../reads/a.fq", "{}/reads/a.fq"])
@pytest.mark.parametrize("rows", ["sample,lane,fastq\nA,1,reads/a.fq\nA,L001,", "sample,fastq\nA,reads/a.fq\nA,"])
def test_row_that_is_repeated_with_another_path_to_its_reads_is_refused(read_sheet, tmp_path, rows, spelling):
    with pytest.raises(InvalidInputError, match=r"line 3: .* repeats .*line 2"):
        read_sheet(f"{rows}{spelling.format(tmp_path)}\n")

    assert [len(sample.lanes) for sample in read_sheet(f"{rows}other/a.fq\n")] == [2]


@pytest.mark.parametrize(
    "text",
    [
        "sample,lane,fastq\nA,1,a.fq\nA,2,a.fq\nB,1,b.fq\nB,01,c.fq\nB,10,b.fq\n",
        "sample,type\nA,control\n#C,sample\nB,control\n",
        "ward;sample\nW1;A\n#N/A;B\n# FAILED!;C\n",
        "sample,x\nA,1\n########,\n########\nB,2\n",
        "#sample,x,y\nA,1,2\n#sample,x,y\n# the next sample, B, is new\nB,3,4\n",
        "[Data]\nsample,index\nA,AC\nB,GT\n\n[Contact]\nSample_Project,Email\nStudy_1,ann@lab.example\n",
    ],
)
def test_similar_rows_with_one_reading_are_accepted(read_sheet, text):
    assert [sample.id for sample in read_sheet(text)] == ["A", "B"]


@pytest.mark.parametrize("margin", ["", ","])
@pytest.mark.parametrize("cell", ["#P2?", "#FAILED!", "#T/N", "#N/B", "#NV"])
def test_row_that_may_be_a_comment_or_start_with_an_error_is_refused(read_sheet, margin, cell):
    with pytest.raises(InvalidInputError, match=r"line 3: .* comment or a spreadsheet error"):
        read_sheet(f"{margin}patient,sample\n{margin}P1,A\n{margin}{cell},B\n")
