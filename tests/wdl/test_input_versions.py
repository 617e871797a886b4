"""An invocation uses one version of each file of the client's host, and exports what has committed."""

import os
from unittest.mock import Mock

import pytest

from forerun import ForerunError
from forerun.wdl import jobs
from tests.wdl.test_continuation import interrupt_when

SHOW = """task show { input { TYPE source Int n = 0 } command <<< grep -Rh . ~{source} # ~{n} >>>
  output { File report = stdout() Int count = length(read_lines(report)) } }"""
FURTHER_CALL = "call show as last { source, n = show.count }"
WORKFLOWS = {
    "staged_twice": f"call show {{ source }} {FURTHER_CALL}",
    "read_then_staged": f"call show {{ source = other, n = length(read_lines(source)) }} {FURTHER_CALL}",
    "measured_then_staged": f"call show {{ source = other, n = ceil(size(source)) }} {FURTHER_CALL}",
    "staged_then_read": "call show { source } String text = read_string([other, source][show.count])",
}


@pytest.fixture
def run_with_change(run_source, tmp_path):
    def run_workflow(body, source_name, changed_name, content):
        (tmp_path / "data").mkdir()
        for name in ("data/sheet", "other"):
            (tmp_path / name).write_text("monday")
        source = tmp_path / source_name
        text = f"{SHOW} workflow w {{ input {{ TYPE source File other }} {body} output {{ File f = show.report }} }}"
        return run_source(
            text.replace("TYPE", "Directory" if source.is_dir() else "File"),
            {"source": str(source), "other": str(tmp_path / "other")},
            on_progress=lambda report: report.append_count or (tmp_path / changed_name).write_text(content),
        )

    return run_workflow


@pytest.mark.parametrize(
    ("name", "source_name", "changed_name"),
    [*((name, "data/sheet", "data/sheet") for name in WORKFLOWS), ("staged_twice", "data", "data/added")],
)
def test_second_version_ends_the_run_with_its_outputs(run_with_change, tmp_path, name, source_name, changed_name):
    with pytest.raises(ForerunError, match=f"{changed_name}' has changed"):
        run_with_change(WORKFLOWS[name], source_name, changed_name, "tuesday")

    assert {path.read_text() for path in tmp_path.glob("runs/*/calls/**/stdout.txt")} == {"monday\n"}


def test_file_that_is_rewritten_with_equal_content_is_one_version(run_with_change):
    assert run_with_change(WORKFLOWS["staged_twice"], "data/sheet", "data/sheet", "monday").outputs["w.f"]


def test_outputs_are_kept_if_the_job_is_cancelled_before_an_append(run_source, client, tmp_path):
    def cancel_job(report):
        if report.is_idle:
            client.cancel(report.job_id)

    (sheet := tmp_path / "sheet").write_text("monday")
    text = f"{SHOW} workflow w {{ input {{ File source }} {WORKFLOWS['staged_twice']} }}"
    with pytest.raises(ForerunError, match="cancelled"):
        run_source(text.replace("TYPE", "File"), {"source": str(sheet)}, on_progress=cancel_job)

    assert [path.read_text() for path in tmp_path.rglob("stdout.txt")] == ["monday\n"]


GATE = "task gate { command <<< echo true >>> output { Boolean passed = read_boolean(stdout()) } }"


@pytest.mark.parametrize(
    ("body", "source_name", "changed_name"),
    [
        ("if (gate.passed) { call show as last { source } }", "data/sheet", "data/sheet"),
        ("if (gate.passed) { call show as last { source } }", "data", "data/sheet"),
        ("if (gate.passed) { call show as last { source } }", "data", "data/added"),
        ('String text = if gate.passed then read_string(source) else ""', "data/sheet", "data/sheet"),
        ('String text = if gate.passed then read_string("~{source}/sheet") else ""', "data", "data/sheet"),
    ],
)
def test_input_that_changes_before_its_first_use_ends_the_run(run_source, tmp_path, body, source_name, changed_name):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/sheet").write_text("monday")
    text = f"{SHOW} {GATE} workflow w {{ input {{ TYPE source }} call gate {body} }}"
    reports = []

    def change_file(report):
        reports.append(report)
        (tmp_path / changed_name).write_text("friday")

    with pytest.raises(ForerunError, match=f"{changed_name}' has changed"):
        text = text.replace("TYPE", "Directory" if source_name == "data" else "File")
        run_source(text, {"source": str(tmp_path / source_name)}, on_progress=change_file)

    assert reports[-1].state == "failed"


@pytest.mark.parametrize(
    ("expression", "content"),
    [("read_string(sheet)", "friday"), ('if gate.passed then read_string(sheet) else ""', "monday")],
    ids=["replaced", "rewritten"],
)
def test_sheet_behind_a_condition_is_that_of_the_start(run_source, tmp_path, expression, content):
    (sheet := tmp_path / "sheet").write_text("monday")
    text = f"""{GATE} workflow w {{ input {{ File sheet }} call gate
      if (gate.passed) {{ String day = {expression} }} output {{ String? text = day }} }}"""

    result = run_source(text, {"sheet": str(sheet)}, images=False, on_progress=lambda _: sheet.write_text(content))

    assert result.outputs == {"w.text": "monday"}


@pytest.mark.parametrize(
    "body",
    [
        """scatter (line in read_lines(sheet)) { if (gate.passed) { String path = line } }
          scatter (each in select_all(path)) { call show { source = each } }""",
        "if (gate.passed) { call show }",
    ],
    ids=["sheet", "default"],
)
def test_file_that_only_a_text_names_is_fixed_at_the_start(run_source, tmp_path, body):
    (reads := tmp_path / "source/reads").parent.mkdir()
    reads.write_text("monday")
    (sheet := tmp_path / "sheet").write_text(str(reads))
    task = SHOW.replace("TYPE source", 'File source = "reads"' if "scatter" not in body else "File source")
    text = f"{task} {GATE} workflow w {{ input {{ File sheet }} call gate {body} }}"

    with pytest.raises(ForerunError, match="reads' has changed"):
        run_source(text, {"sheet": str(sheet)}, on_progress=lambda _: reads.write_text("friday"))


def test_deleted_file_of_many_calls_costs_one_more_compilation(run_source, tmp_path, monkeypatch):
    monkeypatch.setattr(jobs, "prepare_job", prepare_job := Mock(wraps=jobs.prepare_job))
    (panel := tmp_path / "panel").touch()
    text = f"""{SHOW.replace("TYPE", "File")} {GATE} workflow w {{ input {{ File source }} call gate
      if (gate.passed) {{ scatter (n in range(5)) {{ call show {{ source, n }} }} }} }}"""

    with pytest.raises(ForerunError, match="5 of its calls failed"):
        run_source(text, {"source": str(panel)}, on_progress=lambda _: panel.unlink(missing_ok=True))

    assert prepare_job.call_count <= 4  # Also the first submission and the placeholders.


def test_file_that_a_sheet_names_may_be_rewritten_before_its_first_call(run_source, tmp_path):
    (panel := tmp_path / "panel").write_text("genes")
    (sheet := tmp_path / "sheet").write_text(str(panel))
    text = f"""{SHOW.replace("TYPE", "File")} {GATE} workflow w {{ input {{ File sheet }} call gate
      if (gate.passed) {{ call show {{ source = read_string(sheet) }} }} }}"""

    result = run_source(text, {"sheet": str(sheet)}, on_progress=lambda _: os.utime(panel, (1e9, 1e9)))

    assert result.outputs["w.show.count"] == 1


@pytest.mark.parametrize("change", ["edit", "external_link", "internal_link", "mode"])
def test_repetition_sees_each_change_that_staging_sees(run_source, tmp_path, change):
    root = tmp_path / "references"
    releases = root if change == "internal_link" else tmp_path
    for path in root / "genome", releases / "v1/genes", releases / "v2/genes":
        path.parent.mkdir(exist_ok=True, parents=True)
        path.write_text(path.parent.name)
        os.utime(path, (1e9, 1e9))
    (root / "panel").symlink_to(releases / "v1")
    text = """task t { input { Directory d } command <<< [ -x ~{d}/panel/genes ] && echo v2 || cat ~{d}/panel/genes >>>
      output { String text = read_string(stdout()) } }"""
    with pytest.raises(KeyboardInterrupt):
        run_source(text, {"d": str(root)}, on_progress=interrupt_when(lambda report: True))
    if change == "edit":
        (root / "panel/genes").write_text("v2")
    elif change == "mode":
        (root / "panel/genes").chmod(0o755)
    else:
        (root / "panel").unlink()
        (root / "panel").symlink_to(releases / "v2")

    assert run_source(text, {"d": str(root)}).outputs == {"t.text": "v2"}
