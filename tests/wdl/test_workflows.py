"""Outputs equal those of miniwdl's runner, and a call is appended only if it needs a value."""

import json
from pathlib import Path

import pytest

from forerun import ForerunError, InvalidInputError, verify_ledger
from forerun.wdl import run_wdl
from forerun.wdl.calls import CallOptions
from forerun.wdl.document import Invocation
from forerun.wdl.planner import JobPlanner
from tests.harness.blob_files import list_blobs
from tests.harness.support import wait_until
from tests.wdl.reference import read_paths, run_reference

WORKFLOWS = Path(__file__).parent / "workflows"


@pytest.fixture
def samples(tmp_path):
    for name, text in ("first", "a\n"), ("second dir", "b\nc\n"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "reads.txt").write_text(text)
    return [
        {"name": "NA1", "reads": str(tmp_path / "first/reads.txt")},
        {"name": "NA2", "reads": str(tmp_path / "second dir/reads.txt"), "depth": 30},
    ]


def write_wdl(directory, text):
    (path := directory / "main.wdl").write_text(f"version 1.1\n{text}")
    return path


def read_ledger(directory):
    return {line["id"]: line for line in map(json.loads, (directory / "ledger.jsonl").read_text().splitlines())}


def list_appended_ids(directory):
    """Return the tasks that the first submissions of the runs at or below directory lack."""
    paths = directory.glob("**/appends/*.jsonl")
    return [json.loads(line)["id"] for path in paths for line in path.read_text().splitlines()[1:]]


@pytest.mark.parametrize("name", ["static", "outputs", "dynamic", "recent"])
def test_outputs_equal_those_of_miniwdl(client, tmp_path, samples, name):
    inputs = {"static.samples": samples} if name == "static" else {}
    expected = run_reference(WORKFLOWS / f"{name}.wdl", inputs, tmp_path / "reference")

    result = run_wdl(WORKFLOWS / f"{name}.wdl", inputs, tmp_path / "runs", client=client)

    assert read_paths(result.outputs) == read_paths(expected)
    assert bool(list_appended_ids(result.directory)) == (name == "dynamic")
    assert verify_ledger(result.directory / "ledger.jsonl", result.directory / "calls").passed
    ledger, sources = read_ledger(result.directory), json.loads((result.directory / "values.json").read_text())
    assert sources == {task_id: ledger[task_id]["digest"] for task_id in sources}
    assert ("split" in sources) == (name == "dynamic")


def test_calls_are_steps_and_outer_iterations_are_groups(client, tmp_path, samples):
    result = run_wdl(WORKFLOWS / "static.wdl", {"samples": samples}, tmp_path, client=client)

    ledger = read_ledger(result.directory)
    line = ledger["NA2/count_twice.count_lines-1"]
    assert (line["group"], line["step"]) == ("NA2", "count_twice.count_lines")
    assert {task_id for task_id, line in ledger.items() if line.get("published")} == {"everything", "NA2/deep"}


def test_glob_and_size_publish_nothing(client, tmp_path):
    result = run_wdl(WORKFLOWS / "dynamic.wdl", {}, tmp_path, client=client)

    assert {path.name for path in (result.directory / "calls").rglob("*") if path.is_file()} == {
        "numbers",
        "stdout.txt",
    }


def test_failed_sample_does_not_stop_the_expansion_of_the_others(client, tmp_path):
    text = """
        task invert { input { Int number } command <<< expr 60 / ~{number} >>> output { Int out = read_int(stdout()) } }
        workflow main {
          scatter (number in [2, 0, 3]) { call invert { input: number } }
          scatter (index in range(length(invert.out))) { call invert as again { input: number = invert.out[index] } }
          output { Array[Int] numbers = again.out }
        }"""

    with pytest.raises(ForerunError, match=r"(?s)number-1/invert: .*division by zero"):
        run_wdl(write_wdl(tmp_path, text), {}, tmp_path / "runs", client=client)

    (directory,) = (tmp_path / "runs").glob("*-main")
    assert set(read_ledger(directory)) == {"number-0/invert", "number-2/invert", "index-0/again", "index-2/again"}
    result = run_wdl(write_wdl(tmp_path, text.replace("2, 0, 3", "2, 5, 3")), {}, tmp_path / "runs", client=client)
    assert (result.directory, result.outputs) == (directory, {"main.numbers": [2, 5, 3]})
    assert read_ledger(directory)["index-0/again"]["reused_from"] not in result.job_ids


def test_failed_call_is_counted_once_beside_an_appended_one(client, tmp_path):
    text = """
        task invert { input { Int number } command <<< expr 60 / ~{number} >>> output { File out = stdout() } }
        task count { input { File file Int number } command <<< wc ~{file} >>> }
        workflow main {
          scatter (number in [2, 0]) {
            call invert { input: number }
            call count { input: file = invert.out, number }
            if (read_int(invert.out) > 0) { call invert as again { input: number } }
          }
        }"""
    reports = {}

    def record_report(report):
        reports[report.job_id] = report

    with pytest.raises(ForerunError, match=r"(?s)number-1/invert: .*division by zero"):
        run_wdl(write_wdl(tmp_path, text), {}, tmp_path, client=client, on_progress=record_report)

    (report,) = reports.values()
    assert (report.state, report.failed_count, report.released_group_count) == ("failed", 1, 1)
    assert report.blocked_count == 3  # The call `count`, and the placeholders of the sample and the job.


@pytest.mark.parametrize("invalid_text", [r"a\u0000", r"a\ud800"])
def test_invalid_call_fails_only_its_own_sample(client, tmp_path, invalid_text):
    text = f"""
        task list {{ command <<< echo '["b", "{invalid_text}", "c"]' >>> output {{ File json = stdout() }} }}
        task echo {{
          input {{ String? text File? file }} command <<< echo ~{{text}} >>> output {{ File out = stdout() }}
        }}
        workflow main {{
          call list
          Array[String] texts = read_json(list.json)
          scatter (text in texts) {{ call echo {{ input: text }} call echo as next {{ input: file = echo.out }} }}
        }}"""

    with pytest.raises(ForerunError, match=r"(?s)1 of its calls failed\ntext-1/echo: .*(NUL|surrogates)"):
        run_wdl(write_wdl(tmp_path, text), {}, tmp_path, client=client)

    (directory,) = tmp_path.glob("*-main")
    assert set(read_ledger(directory)) == {"list", "text-0/echo", "text-0/next", "text-2/echo", "text-2/next"}


@pytest.mark.parametrize("padding", ["", "#" * 5000], ids=["short", "long"])
def test_failure_shows_the_command_as_the_workflow_has_it(client, tmp_path, padding):
    command = f"echo 'a b' >&2; exit 3 {padding}".strip()
    path = write_wdl(tmp_path, f'task fail {{ command <<<{command}>>> output {{ File? log = "log" }} }}')

    with pytest.raises(ForerunError) as error:
        run_wdl(path, {}, tmp_path, client=client)

    assert f"\ncommand: {command[:4000]}" in str(error.value) and "_work" not in str(error.value)
    assert "\nexit status: 3\nend of stderr:\na b\n" in str(error.value)


def test_long_chain_of_calls_expands_without_deep_recursion(tmp_path):
    calls = [f"call copy as copy{index + 1} {{ input: file = copy{index}.out }}" for index in reversed(range(300))]
    text = f"""
        task copy {{ input {{ File? file }} command <<< cat ~{{file}} >>> output {{ File out = stdout() }} }}
        workflow main {{
          call copy as last {{ input: file = copy300.out[0] }}
          scatter (index in [0]) {{ {" ".join(calls)} call copy as copy0 }}
        }}"""

    expansion = JobPlanner(Invocation(write_wdl(tmp_path, text), {}), CallOptions(), tmp_path / "files").expansion

    assert (len(expansion.lines), expansion.lines[-1]["inputs"]) == (302, ["index-0/copy300"])


def test_call_that_changes_after_its_submission_keeps_its_value(client, tmp_path):
    scripts = {"read": "echo old > text"}
    text = """
        task read { command <<< >>> output { String text = read_string("text") } }
        task echo { input { String text } command <<< echo ~{text} >>> output { String out = read_string(stdout()) } }
        workflow main {
          call read
          call echo { input: text = read.text }
          output { Array[String] texts = [read.text, echo.out] }
        }"""

    def edit_script(report):
        scripts["read"] = "echo new > text"

    path = write_wdl(tmp_path, text)
    result = run_wdl(path, {}, tmp_path, client=client, postprocess=scripts, on_progress=edit_script)

    assert result.outputs == {"main.texts": ["old", "old"]}


def test_interrupted_run_continues_with_the_job_that_it_submitted(client, tmp_path):
    job_ids = {}

    def interrupt_after_append(report):
        job_ids[report.job_id] = None
        if report.append_count:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        run_wdl(WORKFLOWS / "dynamic.wdl", {}, tmp_path, client=client, on_progress=interrupt_after_append)

    result = run_wdl(WORKFLOWS / "dynamic.wdl", {}, tmp_path, client=client)
    assert result.job_ids == list(job_ids)
    assert result.outputs["dynamic.values"] == [[303000, 1000], [303000, 2000], [303000, 3000]]
    repeated = run_wdl(WORKFLOWS / "dynamic.wdl", {}, tmp_path, client=client, reuse=result.job_ids[-1])
    assert repeated.directory != result.directory
    assert all(line.get("reused_from") in result.job_ids for line in read_ledger(repeated.directory).values())


def test_postprocess_runs_within_the_audit(client, tmp_path):
    path = write_wdl(tmp_path, 'task stamp { command <<< date +%N > a; echo b >> a >>> output { File a = "a" } }')

    result = run_wdl(path, {}, tmp_path, client=client, postprocess={"stamp": "sed -i 1d a"})

    assert Path(result.outputs["stamp.a"]).read_text() == "b\n"


def test_text_of_a_command_cannot_name_a_file_of_the_client(client, tmp_path):
    (secret := tmp_path / "secret").write_text("secret")
    text = f"""
        task name {{ command <<< echo {secret} >>> output {{ String path = read_string(stdout()) }} }}
        workflow main {{ call name output {{ String text = read_string(name.path) }} }}"""

    with pytest.raises(ForerunError, match="neither among the workflow's inputs"):
        run_wdl(write_wdl(tmp_path, text), {}, tmp_path, client=client)


@pytest.mark.parametrize(
    ("text", "arguments", "message"),
    [
        ("task a { command {} runtime { fpga: true } } workflow w { call a as train }", {}, "train: .*'fpga'"),
        ('task a { command {} runtime { cpu: "many" } }', {}, "a: .*'cpu' must be a number; found 'many'"),
        ('task a { command {} runtime { memory: "1 GX" } }', {}, "a: .*'memory' must be a size"),
        ("task a { input { File f } command {} }", {"inputs": {"f": "gs://b/k"}}, "is a URI"),
        ("task a { input { File f } command {} }", {"inputs": {"f": "/absent"}}, "not an existing file"),
        ('workflow w { File? mate = "/absent" }', {"allowed_paths": ["/"]}, "'/absent' is not an existing file"),
        ("workflow w { input { String s } Array[File] files = [s] }", {"inputs": {"s": "/absent"}}, "'/absent' is not"),
        ("task a { input { Int n } command {} }", {}, "missing required inputs.*n"),
        ("task a { command {} }", {"inputs": {"a.typo": 1}}, "a.typo"),
        ("task a { command {} }", {"postprocess": {"b": ""}}, r"postprocess names \['b'\]"),
        ("task a { command {} }", {"reuse": "monday"}, "needs the cluster"),
        ("task a { command {} } task b { command {} }", {}, "--task"),
        ("workflow w { Int n = [1][2] }", {}, "line 2: .*out of bounds"),
        ("workflow w { call absent }", {}, "line 2: .*absent"),
        ('import "absent.wdl"', {}, "absent.wdl"),
    ],
)
def test_invalid_invocation_is_refused_before_a_cluster_starts(tmp_path, text, arguments, message):
    with pytest.raises(InvalidInputError, match=message):
        run_wdl(write_wdl(tmp_path, text), directory=tmp_path, **arguments)

    assert not list(tmp_path.glob("*/cluster"))


def test_appended_call_reads_a_bam_without_publishing_it(client, shared_cluster, tmp_path):
    text = """
        task align { command <<< seq -f bam%g 40000 > a.bam; seq -f part%g 40000 > b.bam >>>
          output { File bam = "a.bam" Array[File] parts = glob("b*.bam") }
        }
        task count {
          input { File bam }
          command <<< wc -l < ~{bam} >>>
          runtime { memory: "~{ceil(size(bam, 'MB')) + 300} MB" }
          output { Int lines = read_int(stdout()) }
        }
        workflow main {
          call align
          call count { input: bam = align.bam }
          scatter (part in align.parts) { call count as count_part { input: bam = part } }
          output { Array[Int] lines = flatten([[count.lines], count_part.lines]) }
        }"""

    result = run_wdl(write_wdl(tmp_path, text), {}, tmp_path, client=client)

    assert result.outputs == {"main.lines": [40000, 40000]} and "count" in list_appended_ids(result.directory)
    published = (each for each in client.iterate_results(result.job_ids[0]) if each.record.published)
    assert {path for each in published for path in each.files} <= {"_streams/stdout.txt"}
    digests = {file.digest for file in client.list_outputs(result.job_ids[-1])["align"].files if file.data is None}
    assert len(digests) == 2
    wait_until(
        lambda: all(digests.isdisjoint(list_blobs(each.data_dir)) for each in shared_cluster.list_nodes("store"))
    )
