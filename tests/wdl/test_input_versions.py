"""An invocation uses one version of each file of the client's host, and exports what has committed."""

import pytest

from forerun import ForerunError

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
