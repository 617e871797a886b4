"""A task's outputs are the files as its command left them, wherever they lie and however they are named."""

import json
from pathlib import Path

import pytest

from forerun import ClusterUnavailableError, ForerunError, InvalidInputError
from forerun.wdl import jobs, run_wdl
from tests.wdl.test_workflows import list_appended_ids

TEXT = "String text = read_string(stdout())"
INPUT = 'File f = write_lines(["no"])'
READ_G = "String text = read_string(g)"
DATED_BAM = "echo no > a.bam; echo ok | tee a.bam.bai > a.bai; date +%N > log"
# The declarations, the command, the outputs, and the number of jobs.
CASES = {
    "linked_match": (
        "",
        "mkdir a.d; echo ok > a.d/v; ln -s a.d/v a.vcf",
        'String text = read_string(glob("a.*")[0])',
        False,
    ),
    "link_beside_an_input_into_a_matched_directory": (
        INPUT,
        "mkdir a.d; echo ok > a.d/v; ln -s $PWD/a.d/v ~{f}.i",
        f'Array[File] all = glob("*") File g = "~{{f}}.i" {READ_G}',
        False,
    ),
    "broken_link_beside_a_deeper_glob": (
        "",
        "mkdir d; echo ok > d/a; ln -s absent link; mkfifo pipe",
        'Array[File] top = glob("*") String text = read_string(glob("*/*")[0])',
        False,
    ),
    "env_status": ('env String status = "ok"', "echo $status", f'{TEXT} File? log = "log"', False),
    "equal_writes": ("", 'rm ~{write_lines(["ok"])}; cat ~{write_lines(["ok"])}', TEXT, False),
    "touched_input": ('File f = write_lines(["ok"])', "touch ~{f}", f"File g = f {READ_G}", False),
    "input_with_printed_path": (
        'File f = write_lines(["ok"])',
        "echo ~{f}",
        f"File g = read_string(stdout()) {READ_G}",
        True,
    ),
    "edited_input_that_no_output_names": (INPUT, "sed -i s/no/ok/ ~{f}; cat ~{f}", TEXT, False),
    "optional_file_beside_an_input_with_printed_path": (
        INPUT,
        "echo ok > ~{f}.csi; echo ~{f}.csi",
        "File? g = read_string(stdout()) String text = read_string(select_first([g]))",
        True,
    ),
    "printed_pattern_beside_an_input": (
        INPUT,
        "echo ok > ~{f}.csi; echo '~{f}.*'",
        f"File g = glob(read_string(stdout()))[0] {READ_G}",
        True,
    ),
    "suffix_of_a_match": ("", DATED_BAM, f'File bam = glob("*.bam")[0] File g = bam + ".bai" {READ_G}', True),
    "substitution_in_a_match": ("", DATED_BAM, f'File g = sub(glob("*.bam")[0], "bam$", "bai") {READ_G}', True),
    "directory_named_after_a_match": (
        "",
        "mkdir a_qc; echo ok > a_qc/text; touch a_qc.zip; date +%N > log",
        'Directory? d = basename(glob("*_qc.zip")[0], ".zip") String text = if size(d) == 3.0 then "ok" else "no"',
        True,
    ),
    "directory_that_a_glob_matches": (
        "",
        "mkdir a_qc; echo ok > a_qc/text; touch a_qc.zip",
        'Directory? d = sub(glob("a*")[0], ".zip$", "") String text = if defined(d) then "ok" else "no"',
        True,
    ),
    "name_that_no_pattern_predicts": ("", DATED_BAM, f'File g = sub(glob("*m")[0], "bam$", "bai") {READ_G}', True),
    "comparison_with_a_missing_file": (INPUT, 'echo ~{if contains([f], "absent") then "no" else "ok"}', TEXT, False),
}


@pytest.mark.parametrize(("declarations", "command", "outputs", "may_append"), CASES.values(), ids=CASES)
def test_task_output(run_source, declarations, command, outputs, may_append):
    result = run_source(f"task t {{ {declarations} command <<< {command} >>> output {{ {outputs} }} }}")

    assert result.outputs["t.text"] == "ok"
    assert "t.g" not in result.outputs or Path(result.outputs["t.g"]).read_text() == "ok\n"
    assert may_append or not list_appended_ids(result.directory)


@pytest.mark.parametrize(
    ("command", "outputs", "message"),
    [
        ("mkdir g", 'File? g = "g"', "is not a file"),
        ("echo ~{f}.csi", "File g = read_string(stdout())", r"no such file .*\.csi"),
        ('echo ~{contains([f], "../sec" + "ret")}', "", "neither among"),
    ],
)
def test_invalid_path_is_an_error(run_source, tmp_path, command, outputs, message):
    (tmp_path / "secret").touch()

    with pytest.raises(ForerunError, match=message):
        run_source(f"task t {{ {INPUT} command <<< {command} >>> output {{ {outputs} }} }}")


def test_unused_optional_output_is_not_audited(run_source):
    text = """task t { command <<< date +%N > log; echo ok >>> output { File? log = "log" File out = stdout() } }
        workflow w { call t output { String text = read_string(t.out) } }"""

    assert run_source(text).outputs == {"w.text": "ok"}


@pytest.mark.parametrize(
    ("command", "outputs"),
    [
        ("sed -i s/no/ok/ ~{f}", "File g = f"),
        ("cp -p ~{f} old; echo ok > ~{f}; touch -r old ~{f}", "String s = read_string(f)"),
        ("echo ok >> ~{f}", "Float n = size(f)"),
        ("rm ~{f}", "File? g = f"),
        ("echo ok > ~{f}; echo ~{f}", "File g = read_string(stdout())"),
        ("echo ok > ~{f}; echo ~{f}", "String s = read_string(read_string(stdout()))"),
        ("touch ~{d}/.a.fai", "Directory out = d"),
        ("echo ok > ~{d}/a.fa", "Directory out = d"),
        ("touch ~{d}/a.fai", 'File? index = "~{d}/a.fai"'),
    ],
)
def test_changed_input_that_an_output_names_fails_the_call(run_source, tmp_path, command, outputs):
    (directory := tmp_path / "genome").mkdir()
    (directory / "a.fa").touch()
    text = f"task t {{ input {{ Directory d }} {INPUT} command <<< {command} >>> output {{ {outputs} }} }}"

    with pytest.raises(ForerunError, match=r"changed the input /forerun/work/files/.*change a copy"):
        run_source(text, {"d": str(directory)})


def test_input_that_an_output_names_is_the_original(run_source, tmp_path):
    (table := tmp_path / "table.tsv").write_text("alice\thealthy\n")
    text = """task t { input { File table } command <<< touch report >>>
        output { File report = "report" File same = table String state = read_map(table)["alice"] } }"""

    result = run_source(text, {"table": str(table)})

    assert (result.outputs["t.same"], result.outputs["t.state"]) == (str(table), "healthy")
    assert not list(result.directory.rglob(table.name))


def test_manifest_lists_paths_of_the_client(run_source, tmp_path):
    (reads := tmp_path / "reads.fq").write_text("reads\n")
    text = """
        task t {
          input { File reads }
          command <<< echo a > 'a, é.vcf'; echo b > b.bam; echo c > c.txt; echo index > ~{reads}.i; date +%N > log >>>
          output {
            File bam = "b.bam"
            File txt = "c.txt"
            File index = reads + ".i"
            Array[File] vcfs = glob("*.vcf")
            File manifest = write_lines(flatten([vcfs, [reads, index]]))
          }
        }
        workflow w {
          input { File reads }
          call t { reads }
          output { File of_task = t.manifest File json = write_json([t.bam, t.vcfs[0]]) String path = t.txt }
        }"""

    outputs = run_source(text, {"reads": str(reads)}).outputs

    paths = Path(outputs["w.of_task"]).read_text().splitlines() + json.loads(Path(outputs["w.json"]).read_text())
    contents = [Path(path).read_text().strip() for path in (*paths, outputs["w.path"])]
    assert contents == ["a", "reads", "index", "b", "a", "c"]


def test_nested_and_returned_manifests_list_paths_of_the_client(run_source, tmp_path):
    (reads := tmp_path / "reads.fq").write_text("reads")
    text = """task align { command <<< printf bam > a.bam >>> output { File bam = "a.bam" } }
        task merge { input { Array[File] files } File list = write_lines(files)
          command <<< xargs cat < ~{list} >>> output { File same = list } }
        workflow w { input { File reads }
          call align call align as other call merge { files = [other.bam, reads] }
          output { File nested = write_lines([write_lines([align.bam])]) File returned = merge.same } }"""

    outputs = run_source(text, {"reads": str(reads)}).outputs

    manifests = Path(outputs["w.nested"]).read_text().strip(), outputs["w.returned"]
    contents = [Path(path).read_text() for each in manifests for path in Path(each).read_text().splitlines()]
    assert contents == ["bam", "bam", "reads"]


def test_printed_checksum_line_publishes_no_file(run_source):
    text = """task align { command <<< echo bam > a.bam >>> output { File bam = "a.bam" } }
        task check { input { File bam } command <<< md5sum ~{bam} >>> output { String line = read_string(stdout()) } }
        workflow w { call align call check { bam = align.bam } output { String line = check.line } }"""

    result = run_source(text)

    assert result.outputs["w.line"].endswith("/a.bam") and not list(result.directory.rglob("a.bam"))


def test_float_keys_that_differ_after_six_decimals(run_source):
    text = """workflow w {
        input { Map[Float, String] m = read_json(write_lines(['{"5e-8": "a", "1e-7": "b"}'])) } output { OUTPUT } }"""
    lookup = text.replace("OUTPUT", "String s = m[5e-8]")

    assert run_source(lookup).outputs == {"w.s": "a"}
    with pytest.raises(InvalidInputError, match="colliding"):
        run_source(lookup, {"m": {"5e-8": "a", "1e-7": "b"}})
    with pytest.raises(ForerunError, match="colliding"):
        run_source(text.replace("OUTPUT", "Map[Float, String] same = m"))


@pytest.mark.parametrize(
    "names",
    [["a.recal.csv"] * 2, ["a.csv"] * 2, [f"a.{index}.csv" for index in range(9)]],
    ids=["equal_names", "equal_stems", "many_directories"],
)
def test_index_is_linked_beside_its_file_among_shards(run_source, tmp_path, names):
    paths = [tmp_path / str(index) / name for index, name in enumerate(["a.bam", "a.bai", *names])]
    for path in paths:
        path.parent.mkdir()
        path.write_text(path.name)
    text = f"""task t {{
        input {{ Array[File] files }} command <<< cat ~{{sub(files[0], "m$", "i")}} >>> output {{ {TEXT} }} }}"""

    assert run_source(text, {"files": list(map(str, paths))}).outputs == {"t.text": "a.bai"}


def test_outage_during_a_read_is_no_error_of_the_expression(run_source, client, monkeypatch):
    def raise_outage(file):
        raise ClusterUnavailableError("no majority of stores answers")

    text = """task t { command <<< echo 1 >>> output { File out = stdout() } }
        workflow w { call t output { Int number = length([read_int(t.out)]) + 1 } }"""
    with monkeypatch.context() as patch, pytest.raises(ClusterUnavailableError):
        patch.setattr(client, "read_file", raise_outage)
        patch.setattr(jobs, "MAX_OUTAGE_S", 0)
        run_source(text)

    assert run_source(text).outputs == {"w.number": 2}


def test_paths_survive_a_double_quoted_string_of_perl(run_source):
    text = """task make { command <<< echo ok | tee f >>> output { Array[File] files = ["f", stdout()] } }
        task show { input { File f } command <<< perl -e 'open(F, "~{f}"); print <F>' >>>
          output { String text = read_string(stdout()) } }
        workflow w { scatter (name in ["_work"]) { call make scatter (f in make.files) { call show { f } } } }"""

    assert run_source(text).outputs["w.show.text"] == [["ok", "ok"]]


def test_input_directory_without_files_is_staged(run_source, tmp_path):
    for name in "empty", "nested/a b":
        (tmp_path / name).mkdir(parents=True)
    text = """task t { input { Directory d } command <<< ls ~{d} >>>
          output { String names = read_string(stdout()) Directory same = d } }
        workflow w { input { Array[Directory] all } scatter (d in all) { call t { d } } }"""
    paths = [str(tmp_path / "empty"), str(tmp_path / "nested")]

    assert run_source(text, {"all": paths}).outputs == {"w.t.names": ["", "a b"], "w.t.same": paths}


@pytest.mark.parametrize(("version", "is_absolute"), [("1.2", False), ("1.0", True), ("1.2", True)])
def test_default_of_a_file_input_is_staged(client, tmp_path, monkeypatch, version, is_absolute):
    monkeypatch.chdir(tmp_path)
    (regions := tmp_path / "regions.bed").write_text("chr1 ")
    (path := tmp_path / "main.wdl").write_text(f"""version {version}
      task t {{ input {{ File f = "{regions if is_absolute else regions.name}" }}
        command <<< cat ~{{f}}; echo end >>> output {{ {TEXT} }} }}""")

    assert run_wdl(path, {}, tmp_path / "runs", client=client).outputs == {"t.text": "chr1 end"}


def test_string_output_names_the_file_of_the_client(run_source, tmp_path):
    (reads := tmp_path / "reads.fq").touch()
    text = """task t { input { File f } command <<< echo ~{f} >>>
        output { String option = "-i ~{f}" Array[String] printed = read_lines(stdout()) } }"""

    assert run_source(text, {"f": str(reads)}).outputs == {"t.option": f"-i {reads}", "t.printed": [str(reads)]}


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["calls/a.vcf", "truth/a.vcf.gz"], "a.vcf"),
        (["calls/a.vcf", "other/a.vcf.idx", "truth/a.vcf.gz", "index/a.vcf.gz.tbi"], "a.vcf a.vcf.idx"),
        (["new/a.sam", "old/a.bam", "old/a.bam.bai"], "a.sam"),
        (["align/a.bam", "index/a.bai", "index/a.txt"], "a.bai a.bam"),
        (["bundle/a.fna", "bundle/a.b.vcf", "picard/a.dict", "panel/a.bed"], "a.b.vcf a.dict a.fna"),
        (["bundle/a.fna", "bundle/a.b.vcf", "index/a.fna.fai", "panel/a.bed"], "a.b.vcf a.fna a.fna.fai"),
        (["bundle/a.fa.bgz", "picard/a.dict", "panel/a.bed"], "a.dict a.fa.bgz"),
        (["new/a.counts", "old/a.counts.gz"], "a.counts"),
        (["reference/a.fa", "bwa/a.fa.bwt", "picard/a.dict", "bowtie/a.1.bt2"], "a.1.bt2 a.dict a.fa a.fa.bwt"),
    ],
)
def test_only_its_own_indexes_are_linked_beside_a_data_file(run_source, tmp_path, names, expected):
    for name in names:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    text = f"""task t {{
        input {{ Array[File] files }} command <<< cd $(dirname ~{{files[0]}}); echo * >>> output {{ {TEXT} }} }}"""

    assert run_source(text, {"files": [str(tmp_path / name) for name in names]}).outputs == {"t.text": expected}


def test_wildcard_of_an_indexed_glob_matches_a_character(run_source):
    result = run_source("""task t { command <<< touch Ø1.vcf a1.vcf Z1.vcf >>>
        output { File f = glob("?[0-9].vcf")[2] } }""")

    assert [str(path) for path in result.directory.rglob("*.vcf")] == [result.outputs["t.f"]]
    assert result.outputs["t.f"].endswith("/Ø1.vcf")


@pytest.mark.parametrize("declaration", ['String image = "*"', "String? image"])
def test_default_is_staged_if_the_computed_container_is_no_image(run_source, tmp_path, declaration):
    (regions := tmp_path / "regions.bed").write_text("chr1 ")
    text = f"""task t {{ input {{ File f = "{regions}" {declaration} }} command <<< cat ~{{f}}; echo end >>>
        requirements {{ container: image }} output {{ {TEXT} }} }}"""

    assert run_source(text).outputs == {"t.text": "chr1 end"}


@pytest.mark.parametrize("array", ['["a.txt", "b.txt"]', 'glob("*.txt")'])
def test_collection_contains_the_tasks_own_file(run_source, array):
    result = run_source(f"""task t {{ command <<< touch a.txt b.txt >>>
      output {{ Array[File] files = {array} Map[File, Int] numbers = as_map(zip(files, [1, 2]))
        Array[Boolean] found = [contains(files, files[0]), contains(files, "a.txt"), contains(files, "c.txt"),
          contains_key(numbers, "a.txt"), contains_key(numbers, "c.txt")]
        Int number = numbers["b.txt"] }} }}""")

    assert (result.outputs["t.found"], result.outputs["t.number"]) == ([True, True, False, True, False], 2)


def test_none_selects_the_default_without_an_input_section(client, tmp_path):
    (path := tmp_path / "main.wdl").write_text("""
      task t { Int depth = 10 String mode
        command { echo ${depth} ${mode} } output { String s = read_string(stdout()) } }
      workflow w { Int? depth String mode = "strict" call t { input: depth = depth, mode = mode } }""")

    assert run_wdl(path, {"w.mode": None}, tmp_path / "runs", client=client).outputs == {"w.t.s": "10 strict"}


def test_name_in_an_output_section_does_not_permit_the_clients_file(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "r.txt").write_text("stale")
    (path := tmp_path / "main.wdl").write_text("""version 1.1
      task t { command <<< echo new > r.txt >>> output { String name = "r.txt" } }
      task show { input { File f } command <<< cat ~{f} >>> output { String text = read_string(stdout()) } }
      workflow w { call t call show { input: f = t.name } }""")

    with pytest.raises(ForerunError, match="neither among the workflow's inputs"):
        run_wdl(path, {}, tmp_path / "runs", client=client)


@pytest.mark.parametrize(
    "outputs",
    [
        'String started = read_string("date")',
        'Array[String] lines = read_lines(stdout())  Int time = read_int("date")  Float s = read_float(stderr())',
        'File log = "date"  String started = read_string(log)  Float bytes = size(log)',
        'Array[File] logs = glob("d*")  Pair[Int, File] pair = (1, "date")',
        'Int time = read_json("date")  Array[Array[String]] rows = read_tsv(stdout())',
        'Map[String, Int] times = read_json("json")  Map[String, String] row = read_map("tsv")',
    ],
)
def test_unused_output_of_any_type_is_not_audited(run_source, outputs):
    result = run_source(f"""workflow w {{ call t  output {{ Int n = t.n }} }}
      task t {{ command <<< date +%s%N | tee date /dev/stderr; echo 4 > n
          date '+{{"ns": 1%N}}' > json; date +ns%t%N > tsv >>>
        output {{ Int n = read_int("n")  {outputs} }} }}""")

    assert result.outputs == {"w.n": 4}


@pytest.mark.parametrize(
    "output",
    [
        'Int i = read_int("text")',
        'String s = read_string("absent")',
        'Map[String, String] m = read_json("text")',
        'Map[String, String] m = read_map("text")',
        'Map[String, String] m = read_object("text")',
        'Pair[Int, Int] p = read_json("text")',
    ],
)
def test_unused_output_without_a_value_fails_its_call(run_source, output):
    with pytest.raises(ForerunError, match=r"cannot parse|was not created|Expecting value"):
        run_source(f"""workflow w {{ call t  output {{}} }}
          task t {{ command <<< echo x > text >>> output {{ {output} }} }}""")
