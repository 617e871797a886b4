"""Workflows that once lost results or gave wrong ones."""

import pytest

from forerun import ForerunError
from forerun.wdl import run_wdl
from tests.wdl.test_workflows import read_ledger

ECHO = "task echo { input { String s } command <<< [ ~{s} != bad ] && echo ~{s} > ~{s} >>> output { File f = s } }\n"
TEXT = "String text = read_string(stdout())"


@pytest.fixture
def run_source(client, tmp_path):
    def run_text(text, **inputs):
        (tmp_path / "source").mkdir(exist_ok=True)
        (path := tmp_path / "source/main.wdl").write_text(f"version 1.2\n{text}")
        return run_wdl(path, inputs, tmp_path / "runs", client=client)

    return run_text


@pytest.mark.parametrize(
    ("declarations", "command", "outputs"),
    [
        ("", "mkdir a.d; echo ok > a.d/v; ln -s a.d/v a.vcf", 'String text = read_string(glob("a.*")[0])'),
        ('env String status = "ok"', "echo $status", f'{TEXT} File? log = "log"'),
        ("", 'rm ~{write_lines(["ok"])}; cat ~{write_lines(["ok"])}', TEXT),
        ('File f = write_lines(["no"])', "sed -i s/no/ok/ ~{f}", "File g = f String text = read_string(g)"),
    ],
    ids=["linked_match", "env_status", "equal_writes", "edited_input"],
)
def test_task_output(run_source, declarations, command, outputs):
    result = run_source(f"task t {{ {declarations} command <<< {command} >>> output {{ {outputs} }} }}")
    assert result.outputs["t.text"] == "ok"


@pytest.mark.xfail(strict=True, reason="an input whose path the command prints is not collected")
def test_edited_input_with_printed_path(run_source):
    text = """task t { File f = write_lines(["no"]) command <<< sed -i s/no/ok/ ~{f}; echo ~{f} >>>
      output { File g = read_string(stdout()) String text = read_string(g) } }"""
    assert run_source(text).outputs["t.text"] == "ok"


@pytest.mark.parametrize(
    ("command", "outputs", "message"),
    [
        ("touch ~{f}.csi; echo ~{f}.csi", "File? g = read_string(stdout())", "not collected"),
        ("mkdir g", 'File? g = "g"', "is not a file"),
        ('echo ~{contains([f], "../sec" + "ret")}', "", "neither among"),
    ],
)
def test_invalid_path_is_an_error(run_source, tmp_path, command, outputs, message):
    (tmp_path / "secret").touch()
    with pytest.raises(ForerunError, match=message):
        run_source(f'task t {{ File f = write_lines(["a"]) command <<< {command} >>> output {{ {outputs} }} }}')


def test_other_sheet_or_edit_keeps_finished_outputs(run_source, tmp_path):
    text = ECHO + "workflow w { input { File f } scatter (s in ITEMS) { call echo { s } } }"
    for content, items in ("alice\nbad", "read_lines(f)"), ("bob\nbad", "read_lines(f)"), ("bob\nbad", '["bad"]'):
        (sheet := tmp_path / "sheet").write_text(content)
        with pytest.raises(ForerunError, match="bad/echo"):
            run_source(text.replace("ITEMS", items), f=str(sheet))
    assert list(tmp_path.glob("runs/*/calls/alice/echo/@work/alice"))
    assert list(tmp_path.glob("runs/*/previous/*/calls/bob/echo/@work/bob"))


def test_indexed_scatters_share_no_group(run_source):
    text = """workflow w { scatter (i in [0]) { call echo { s = "a" } }
      scatter (i in [0]) { call echo as other { s = "b" } } }"""
    assert {line["group"] for line in read_ledger(run_source(ECHO + text).directory).values()} == {"i-0", "i-0+2"}


def test_after_blocks_on_failure(run_source, tmp_path):
    with pytest.raises(ForerunError, match="echo"):
        run_source(ECHO + 'workflow w { call echo { s = "bad" } call echo as last after echo { s = "report" } }')
    assert not list(tmp_path.rglob("report"))


def test_group_without_its_last_call_is_not_released(run_source, client):
    text = """workflow w { scatter (s in ["1", "NA"]) {
      call echo { s } call echo as last { s = "~{read_int(echo.f)}" } } }"""
    with pytest.raises(ForerunError, match="has the state 'failed'") as error:
        run_source(ECHO + text)
    assert client.get_report(str(error.value).split("'")[1]).released_group_count == 1
