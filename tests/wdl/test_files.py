"""The ways in which workflows name files: outputs equal miniwdl's, and the sink has nothing else."""

from pathlib import Path

import pytest

from forerun import ForerunError, verify_ledger
from forerun.wdl import run_wdl
from forerun.wdl.files import JobResults, RunFiles
from forerun.wdl.host_paths import HostPaths
from tests.wdl.reference import read_paths, run_reference
from tests.wdl.test_workflows import list_appended_ids, write_wdl

ECHO_TASK = """
task echo {
  input { String text String image = "" File? previous }
  command <<< echo ~{text} > ~{text} >>>
  runtime { container: image }
  output { File file = text }
}"""
# The WDL text, the number of jobs, and the names of the published files.
CASES = {
    "one_of_two_outputs": (
        """task make { command <<< echo 1 > a; echo 2 > b >>> output { File a = "a" File b = "b" } }
        workflow main { call make output { File a = make.a } }""",
        False,
        {"a"},
    ),
    "unused_log_is_not_audited": (
        """task make {
          command <<< echo 1 > a; date +%N | tee "run's log" >>>
          output { File a = "a" File log = "run's log" File printed = stdout() }
        }
        workflow main { scatter (index in [0]) { call make } output { Array[File] a = make.a } }""",
        False,
        {"a"},
    ),
    "call_sees_only_the_outputs_that_it_is_given": (
        """task make {
          command <<< mkdir -p sub/deep other; touch a b .c 'd[1]' sub/deep/e sub/f other/g >>>
          output { Array[File] files = ["a", "d[1]", "b", ".c", "other/g"] Array[File] parts = glob("sub/*") }
        }
        task list { input { Array[File] files } command <<< ls -A $(dirname ~{files[0]}) >>>
          output { String names = read_string(stdout()) }
        }
        workflow main {
          call make
          call list { input: files = [make.files[0], make.files[1]] }
          output { String names = list.names }
        }""",
        False,
        {"stdout.txt"},
    ),
    "file_with_the_name_of_its_pattern": (
        """task make { command <<< touch '*.x' a.x >>> output { Array[File] files = glob("*.x") } }
        task list { input { File file } command <<< ls "$(dirname '~{file}')" >>> output { File names = stdout() } }
        workflow main { call make call list { input: file = make.files[0] } output { File names = list.names } }""",
        True,
        {"stdout.txt"},
    ),
    "given_index_replaces_that_of_the_producer": (
        """task make { input { String text } command <<< touch a.bam; echo ~{text} > a.bam.bai >>>
          output { Array[File] files = ["a.bam", "a.bam.bai"] }
        }
        task show { input { File bam File index } command <<< cat ~{bam}.bai >>> output { File text = stdout() } }
        workflow main {
          scatter (text in ["old", "new"]) { call make { input: text } }
          call show { input: bam = make.files[0][0], index = make.files[1][1] }
          output { File text = show.text }
        }""",
        False,
        {"stdout.txt"},
    ),
    "glob_matches_only_files": (
        """task make {
          command <<< mkdir logs 'sub dir'; date +%N > logs/log; touch a 'sub dir/b'; ln -s absent link >>>
          output { Array[File] files = glob("*") File b = "sub dir/b" }
        }
        workflow main { call make output { Array[File] files = make.files } }""",
        False,
        {"a"},
    ),
    "one_match_of_a_glob": (
        """task make {
          command <<< touch a.x B.x c.y d.y >>>
          output { File x = glob("*.x")[0] Array[File] ys = glob("*.y") }
        }
        workflow main { call make output { Array[File] files = [make.x, make.ys[1]] } }""",
        False,
        {"B.x", "d.y"},
    ),
    "read_in_a_branch_that_is_not_taken": (
        """task make {
          command <<< seq 100000 > large >>>
          output { String text = if size("large") < 100 then read_string("large") else "" }
        }""",
        False,
        set(),
    ),
    "output_that_the_result_chooses": (
        """task make {
          command <<< echo 7 > number; touch small large second third >>>
          output {
            File branch = if read_int("number") > 9 then "large" else "small"
            File? absent = "absent"
            File? second = "second"
            File chosen = select_first([absent, second, "third"])
            File item = ["large", "small"][read_int("number") - 6]
          }
        }
        workflow main { call make output { Array[File] files = [make.branch, make.chosen, make.item] } }""",
        True,
        {"number", "small", "second"},
    ),
    "first_candidate_that_exists": (
        """task make { command <<< touch a b >>> output { File? a = "a" File? b = "b" } }
        workflow main { call make output { File file = select_first([make.a, make.b]) } }""",
        False,
        {"a"},
    ),
    "glob_with_literal_braces_and_parentheses": (
        """task make { command <<< touch a b '{a,b}1' '+(a)' >>> output {
          Array[File] files = flatten([glob("{a,b}*"), glob("+(a)"), glob("[{]**")])
        } }""",
        False,
        {"{a,b}1", "+(a)"},
    ),
    "broken_link_as_an_optional_output": (
        """task make { command <<< ln -s absent link >>> output { File? file = "link" } }""",
        False,
        set(),
    ),
    "special_files_beside_an_output_that_the_command_names": (
        """task make {
          command <<< mkdir .sub; ln -s absent .sub/link; mkfifo pipe; touch a; echo a >>>
          output { File file = read_string(stdout()) }
        }""",
        True,
        {"a", "stdout.txt"},
    ),
    "map_with_a_key_that_is_read": (
        """task make {
          command <<< date +%N > log; touch a; echo key >>>
          runtime { returnCodes: ["0"] }
          output { Map[String, File] files = {read_string(stdout()): "a"} }
        }""",
        False,
        {"a", "stdout.txt"},
    ),
    "output_beside_an_input": (
        """task index {
          input { File bam }
          command <<< echo index > ~{bam}.bai >>>
          output { File? bai = bam + ".bai" File? csi = bam + ".csi" }
        }
        workflow main {
          call echo { input: text = "a.bam" }
          call index { input: bam = echo.file }
          output { File? bai = index.bai File? csi = index.csi }
        }""",
        False,
        {"a.bam.bai"},
    ),
    "indexes_of_many_shards": (
        """task merge {
          input { Array[File] shards Array[File] indexes }
          command <<< cat ~{sep(" ", suffix(".tbi", shards))} >>>
          output { File merged = stdout() }
        }
        workflow main {
          scatter (index in range(9)) {
            call echo { input: text = "sample.~{index}.vcf" }
            call echo as tabix { input: text = "sample.~{index}.vcf.tbi" }
          }
          call merge { input: shards = echo.file, indexes = tabix.file }
          output { File merged = merge.merged }
        }""",
        False,
        {"stdout.txt"},
    ),
    "known_parts_of_unknown_values": (
        """struct Measured { File file Float bytes }
        workflow main {
          call echo { input: text = "a" }
          Measured measured = Measured { file: echo.file, bytes: size(echo.file) }
          File file = measured.file
          scatter (pair in zip(["b"], flatten([[measured.bytes]]))) {
            call echo as again { input: text = basename(file) + pair.left, image = "~{pair.right}", previous = file }
          }
          output { Array[File] files = again.file }
        }""",
        False,
        {"ab"},
    ),
}
# Without the file, an `after` edge orders the second call after the first.
CASES["name_of_another_call's_file"] = (
    CASES["known_parts_of_unknown_values"][0].replace(", previous = file", ""),
    False,
    {"ab"},
)


@pytest.mark.parametrize(("text", "may_append", "published_names"), CASES.values(), ids=CASES)
def test_outputs_equal_those_of_miniwdl(client, tmp_path, text, may_append, published_names):
    path = write_wdl(tmp_path, text + ECHO_TASK * ("call echo" in text))
    expected = run_reference(path, {}, tmp_path / "reference")

    result = run_wdl(path, {}, tmp_path, client=client, images=False)

    assert read_paths(result.outputs) == read_paths(expected)
    assert bool(list_appended_ids(result.directory)) == may_append
    assert {path.name for path in (result.directory / "calls").rglob("*") if path.is_file()} == published_names
    assert verify_ledger(result.directory / "ledger.jsonl", result.directory / "calls").passed


@pytest.mark.parametrize("declaration", ['Array[File] x = read_lines("names")', 'Named x = read_json("json")'])
def test_required_file_in_a_collection_does_not_become_none(client, tmp_path, declaration):
    text = f"""
        struct Named {{ File? optional Map[String, File] required }}
        task make {{
          command <<< echo absent > names; echo '{{"required": {{"a": "absent"}}, "optional": "a"}}' > json >>>
          output {{ {declaration} }}
        }}"""

    with pytest.raises(ForerunError, match=r"make: no such file .*'absent'"):
        run_wdl(write_wdl(tmp_path, text), {}, tmp_path, client=client)


def test_index_is_not_linked_beside_another_file_of_the_same_name(client, tmp_path):
    inputs = {"tumour": "tumour/a.bam", "normal": "normal/a.bam", "index": "normal/a.bam.bai"}
    for name, relative_path in inputs.items():
        (path := tmp_path / relative_path).parent.mkdir(exist_ok=True)
        path.write_text(name)
        inputs[name] = str(path)
    text = """task show {
          input { File tumour File normal File index }
          command <<< cat ~{tumour}.bai ~{normal}.bai || true >>>
          output { String text = read_string(stdout()) }
        }"""

    assert run_wdl(write_wdl(tmp_path, text), inputs, tmp_path, client=client).outputs == {"show.text": "index"}


def test_directory_that_a_call_is_given_is_unchanged(client, tmp_path):
    (path := tmp_path / "main.wdl").write_text(
        """version development
        task make { command <<< mkdir sub; touch sub/a.bam sub/b a.txt >>>
          output { Directory directory = "sub" Array[File] files = ["sub/a.bam", "a.txt"] }
        }
        task list { input { Directory directory Array[File] files } command <<< ls ~{directory} >>>
          output { Array[String] names = read_lines(stdout()) }
        }
        workflow main {
          call make
          call list { input: directory = make.directory, files = make.files }
          output { Array[String] names = list.names }
        }"""
    )

    assert run_wdl(path, {}, tmp_path, client=client).outputs == {"main.names": ["a.bam", "b"]}


def test_path_of_a_discarded_output_does_not_become_none(client, tmp_path):
    text = """
        task make { command <<< touch a a.bai >>> output { File bam = "a" File index = "a.bai" } }
        workflow main { call make output { File? index = make.bam + ".bai" } }"""

    with pytest.raises(ForerunError, match=r"a\.bai' is not an output"):
        run_wdl(write_wdl(tmp_path, text), {}, tmp_path, client=client)


def test_missing_output_fails_a_call_that_keeps_its_whole_directory(client, tmp_path):
    text = """task make {
        command <<< touch a; echo a >>> output { Array[File] files = read_lines(stdout()) File log = "log" }
    }"""

    with pytest.raises(ForerunError, match=r"(?s)make: .*output '_work/log' was not created"):
        run_wdl(write_wdl(tmp_path, text), {}, tmp_path, client=client)


def test_written_file_that_a_crash_truncated_is_written_again(tmp_path):
    def write_file():
        return Path(RunFiles(tmp_path, HostPaths(), JobResults()).write_file(b"content"))

    write_file().write_bytes(b"con")

    assert write_file().read_bytes() == b"content"


def test_unused_output_must_exist(client, tmp_path):
    path = write_wdl(
        tmp_path, 'task make { command {} output { File log = "log" } } workflow main { call make output {} }'
    )

    with pytest.raises(ForerunError, match=r"(?s)make: .*stderr.*output '_work/log' was not created"):
        run_wdl(path, {}, tmp_path, client=client)


def test_workflow_uses_the_files_that_its_user_names(client, tmp_path, monkeypatch):
    (directory := tmp_path / "data").mkdir()
    monkeypatch.chdir(directory)
    for name in "a 1.fq", "b.fq", "literal", "string", "string.fai":
        (directory / name).write_text(name)
    (directory / "sheet.csv").write_text(f"A,a 1.fq\nB,{directory}/b.fq\n")
    text = """
        task convert { input { File sheet } command <<< cut -d, -f2 ~{sheet} >>> output { File paths = stdout() } }
        workflow main {
          input { File sheet String reference String extension = "" }
          call convert { input: sheet }
          Array[File] reads = read_lines(convert.paths)
          Array[File] others = ["literal", reference + extension]
          output { Float bytes = size(reads) + size(others) }
        }"""
    path, inputs = write_wdl(tmp_path, text), {"sheet": "sheet.csv", "reference": "string"}

    assert run_wdl(path, inputs, tmp_path, client=client).outputs == {"main.bytes": 23}

    inputs["extension"] = ".fai"
    with pytest.raises(ForerunError, match=r"string\.fai.*--allow-path"):
        run_wdl(path, inputs, tmp_path, client=client)
    assert run_wdl(path, inputs, tmp_path, client=client, allowed_paths=["."]).outputs == {"main.bytes": 27}
