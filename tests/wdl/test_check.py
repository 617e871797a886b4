"""`forerun check` and `normalize` for workflows."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from forerun import InvalidInputError
from forerun.wdl import run_wdl
from forerun.wdl.check import check_wdl

WORKFLOW = r"""
version 1.1
task count {
  input { String name  Int size }
  command <<< test ~{name} != broken; seq ~{size} >>>
  output { Array[String] parts = read_lines(stdout()) }
}
task call_part {
  input { String name  String part }
  command <<< printf '##fileformat=VCFv4.2\n##fileDate=%s\n#CHROM\n~{name}\n' $(date +%N) > x.vcf; md5sum x.vcf >>>
  output { File vcf = "x.vcf"  String checksum = read_string(stdout()) }
}
task merge {
  input { Array[File] vcfs  Array[String] checksums }
  command <<<
    test $(xargs tail -qn 1 < ~{write_lines(vcfs)} | sort -u | wc -l) -ge 2 || exit 1
    echo ~{sep(" ", checksums)} > all; gzip all
  >>>
  runtime { normalize: ["gzip"] }
  output { File all = "all.gz" }
}
workflow cohort {
  input { Array[String] names  Array[Int] sizes }
  scatter (sample in zip(names, sizes)) {
    call count { input: name = sample.left, size = sample.right }
    scatter (part in count.parts) { call call_part { input: name = sample.left, part } }
  }
  call merge { input: vcfs = flatten(call_part.vcf), checksums = flatten(call_part.checksum) }
  output { File all = merge.all  Array[File] vcfs = flatten(call_part.vcf) }
}
"""
INPUTS = {"cohort.names": ["a", "b", "broken"], "cohort.sizes": [1, 2, 1]}


@pytest.fixture
def workflow(tmp_path):
    (path := tmp_path / "cohort.wdl").write_text(WORKFLOW)
    return path


def test_check_continues_through_values_of_steps_that_differ(workflow):
    command = [sys.executable, "-m", "forerun", "check", workflow, "-i", json.dumps(INPUTS)]

    result = subprocess.run(command, capture_output=True, text=True, timeout=300)

    states = [line.partition(" (")[0] for line in result.stdout.splitlines() if not line.startswith(" ")]
    assert states[:3] == ["count: reproducible", "call_part: not reproducible", "merge: reproducible"], result.stderr
    assert result.returncode == 1 and "fixed by: vcf\n" in result.stdout
    assert states[-1] == '"normalize": ["auto"] fixes 1 of them'
    assert check_wdl(workflow, INPUTS, normalize="auto").passed


def test_check_selects_a_sample_that_is_no_item_of_an_input(workflow):
    workflow.write_text(
        WORKFLOW.replace("names  Array[Int] sizes", 'names = ["broken", "b"]  Array[Int] sizes = [1, 1]')
    )

    report = check_wdl(workflow, groups="b", normalize="auto")

    states = {each.step: each.state for each in report.steps}
    unchecked = dict.fromkeys(["merge", "(workflow)"], "not checked")
    assert states == {"count": "reproducible", "call_part": "reproducible", **unchecked}
    with pytest.raises(InvalidInputError, match="no group 'c'"):
        check_wdl(workflow, groups="c")


def test_check_reduces_a_sheet_but_no_array_that_the_sample_needs_whole(tmp_path):
    (workflow := tmp_path / "sheet.wdl").write_text("""
    version 1.1
    task align {
      input { File reads  Array[File] index }
      command <<< cat ~{reads} ~{index[2]} > out >>>
      output { File out = "out" }
    }
    task join { input { Array[File] parts } command <<< xargs cat < ~{write_lines(parts)} | grep -x b >>> }
    workflow night {
      input { File sheet  Array[File] index }
      scatter (row in read_tsv(sheet)) { call align { input: reads = row[0], index } }
      call join { input: parts = align.out }
    }
    """)
    for name in "abcxyz":
        (tmp_path / name).write_text(f"{name}\n")
    (tmp_path / "sheet").write_text("".join(f"{tmp_path / name}\n" for name in "abc"))
    inputs = {"night.sheet": str(tmp_path / "sheet"), "night.index": [str(tmp_path / name) for name in "xyz"]}
    verdicts = []

    report = check_wdl(workflow, inputs, str(tmp_path / "b"), on_verdict=verdicts.append)

    assert sorted((each.step, each.state) for each in verdicts) == [("align", "reproducible"), ("join", "reproducible")]
    assert (report.groups, report.passed) == ([str(tmp_path / "b")], True)


def test_option_and_runtime_key_select_the_filters(workflow, client, tmp_path):
    inputs = {"cohort.names": ["a", "b"], "cohort.sizes": [1, 1]}

    result = run_wdl(workflow, inputs, tmp_path, client=client, normalize="vcf")

    assert (
        Path(result.outputs["cohort.vcfs"][1]).read_text() == "##fileformat=VCFv4.2\n##fileDate=20000101\n#CHROM\nb\n"
    )
    entries = map(json.loads, (result.directory / "ledger.jsonl").read_text().splitlines())
    filters = {each["step"]: each["tools"].get("filters") for each in entries}
    assert (filters["call_part"], filters["merge"]) == ({"vcf": 1}, {"gzip": 1})
    with pytest.raises(InvalidInputError, match="unknown filter 'bam'"):
        run_wdl(workflow, inputs, tmp_path, client=client, normalize="bam")


@pytest.mark.parametrize(
    ("names", "state"), [(["control", "a", "b"], "not reproducible"), (["control", "control2", "a"], "not checked")]
)
def test_check_lists_the_calls_behind_a_condition_that_its_sample_fails(workflow, names, state):
    workflow.write_text("""version 1.1
      task qc { input { String name } command <<< [[ ~{name} = control* ]] && echo false || echo true >>>
        output { Boolean passed = read_boolean(stdout()) } }
      task genotype { command <<< date +%N >>> output { File vcf = stdout() } }
      workflow w { input { Array[String] names Boolean is_somatic = false }
        scatter (name in names) { call qc { input: name }
          if (qc.passed) { call genotype } if (qc.passed && is_somatic) { call genotype as disabled } } }""")

    report = check_wdl(workflow, {"names": names})

    assert {each.step: each.state for each in report.steps} == {"qc": "reproducible", "genotype": state}
    assert not report.passed


LIBRARY = """version 1.1
task compare { input { Array[String] actual Array[String] expected Array[File] files = [] }
  command <<< [[ "~{sep(" ", actual)}" = "~{sep(" ", expected)}" ]] >>> output { File out = stdout() } }
workflow each { input { Array[String] items Array[String] bounds }
  scatter (item in items) { call compare { input: actual = bounds, expected = ["30", "150"] } } output {} }
"""
SAMPLE = "scatter (name in names) { call library.compare { input: actual = [], expected = [] } }"
RANGE = 'input: actual = range, expected = ["30", "150"]'


@pytest.mark.parametrize(
    ("body", "expected_names"),
    [
        (f"scatter (name in names) {{ call library.compare {{ {RANGE} }} }}", ["names"]),
        (f"{SAMPLE} call library.compare as join {{ {RANGE}, files = compare.out }}", ["names"]),
        ("call library.each { input: items = names, bounds = range }", ["names"]),
        (
            """scatter (i in range(length(names))) { call library.compare {
              input: actual = [labels[i], range[1]], expected = [names[i] + "!", "150"] } }""",
            ["names", "labels"],
        ),
        (f"{SAMPLE} Int n = length(zip(labels, compare.out))", ["names", "labels"]),
        (
            """scatter (name in names) { call library.compare { RANGE } String label = name + "!" }
              call library.compare as join { input: actual = labels, expected = label, files = compare.out }""",
            ["names", "labels"],
        ),
    ],
    ids=["sample", "join", "subworkflow", "index", "zip", "parallel_in_join"],
)
def test_check_reduces_only_the_inputs_that_list_samples(workflow, body, expected_names):
    workflow.with_name("library.wdl").write_text(LIBRARY)
    workflow.write_text(f"""version 1.1
      import "library.wdl"
      workflow w {{ input {{ Array[String] names Array[String] labels Array[String] range }}
        {body.replace("RANGE", RANGE)} }}""")
    inputs = {"w.names": ["a", "b"], "w.labels": ["a!", "b!"], "w.range": ["30", "150"]}

    report = check_wdl(workflow, inputs, "i-1" if "labels[i]" in body else "b")

    assert report.passed, report
    assert report.reduced_inputs == [f"w.{name}" for name in expected_names]
