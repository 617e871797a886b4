"""Repeating a run: it sees every repair, and deletes no finished output."""

import json
import os
import warnings
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import pytest

from forerun import Client, ForerunError, verify_ledger
from forerun.cluster.options import ClusterOptions
from forerun.wdl.planner import JobPlanner
from forerun.wdl.run_directory import RunDirectory
from tests.wdl.test_groups import ECHO
from tests.wdl.test_workflows import read_ledger

NIGHT = ECHO + "workflow w { input { File f } scatter (s in read_lines(f)) { call echo { s } } }"


@pytest.fixture
def run_night(run_source, tmp_path):
    def run_sheet(content, text=NIGHT, **options):
        (sheet := tmp_path / "sheet").write_text(content)
        return run_source(text, {"f": str(sheet)}, **options)

    return run_sheet


def interrupt_when(condition):
    def handle_report(report):
        if condition(report):
            raise KeyboardInterrupt

    return handle_report


def test_other_sheet_or_edit_keeps_finished_outputs(run_night, tmp_path):
    edited = NIGHT.replace("read_lines(f)", '["bad"]')
    for content, text in ("alice\nbad", NIGHT), ("bob\nbad", NIGHT), ("bob\nbad", edited):
        with pytest.raises(ForerunError, match="bad/echo"):
            run_night(content, text)

    assert list(tmp_path.glob("runs/*/calls/alice/echo/_work/alice"))
    (archive,) = tmp_path.glob("runs/*/previous/*")
    assert (archive / "calls/bob/echo/_work/bob").exists()
    assert verify_ledger(archive / "ledger.jsonl", archive / "calls", partial=True).passed


def test_interrupted_local_run_is_exported_before_its_cluster_is_deleted(run_night, tmp_path):
    with pytest.raises(KeyboardInterrupt):
        run_night("alice\nbob", client=None, on_progress=interrupt_when(lambda report: report.state == "succeeded"))

    result = run_night("bob\ncarol", client=None)

    assert list(tmp_path.glob("runs/*/previous/*/calls/alice/echo/_work/alice"))
    assert not list(result.directory.rglob("alice")) and not list(tmp_path.glob("runs/*/cluster"))
    assert read_ledger(result.directory)["bob/echo"]["reused_from"]


def test_succeeded_run_is_not_reopened_by_its_state_file(run_night, monkeypatch):
    monkeypatch.setattr(RunDirectory, "end_run", lambda *arguments, **keywords: None)  # As after a power cut.

    first, second, third = run_night("alice"), run_night("alice"), run_night("bob")

    assert len({first.directory, second.directory, third.directory}) == 3
    assert Path(first.outputs["w.echo.f"][0]).read_text() == "alice\n"


def test_state_file_of_version_1_is_continued(run_night, tmp_path):
    with pytest.raises(ForerunError, match="bad/echo"):
        run_night("alice\nbob\nbad")
    (directory,) = tmp_path.glob("runs/*-w")
    (state_file,) = tmp_path.glob("runs/.forerun-*")
    state = json.loads(state_file.read_text())
    state_file.write_text(json.dumps({name: state[name] for name in ("run_id", "job_ids")}))

    result = run_night("bob")

    assert result.directory == directory and read_ledger(directory)["bob/echo"]["reused_from"] in state["job_ids"]
    assert list(directory.glob("previous/*/calls/alice/echo/_work/alice"))


def test_edit_cancels_the_interrupted_job(run_source, client):
    reports = []
    with pytest.raises(KeyboardInterrupt):
        run_source(
            "task t { command { sleep 3600 } }", on_progress=interrupt_when(lambda each: not reports.append(each))
        )
    assert client.get_report(reports[0].job_id).state == "running"

    run_source("task t { command {} }")

    assert client.get_report(reports[0].job_id).state == "cancelled"


@pytest.mark.parametrize("error_type", [ForerunError, KeyboardInterrupt])
def test_failed_job_is_submitted_anew_so_that_its_tools_are_compared(run_source, error_type):
    job_ids = {}

    def handle_report(report):
        job_ids[report.job_id] = None
        if error_type is KeyboardInterrupt and report.state == "failed":
            raise KeyboardInterrupt

    for _ in range(2):
        with pytest.raises(error_type):
            run_source("task t { command { false } }", on_progress=handle_report)

    assert len(job_ids) == 2


@pytest.mark.parametrize(("rejection", "error_type"), [("false", ForerunError), ("sleep 3600", KeyboardInterrupt)])
def test_repetition_sees_a_touched_index(run_source, tmp_path, rejection, error_type):
    inputs = {name: str(tmp_path / f"a.{name}") for name in ("bai", "bam")}
    for mtime, path in enumerate(inputs.values(), 1_700_000_000):
        Path(path).touch()
        os.utime(path, (mtime, mtime))
    text = f"task t {{ input {{ File bam File bai }} command <<< [ ~{{bai}} -nt ~{{bam}} ] || {rejection} >>> }}"
    job_ids = set()

    def handle_report(report):
        job_ids.add(report.job_id)
        if error_type is KeyboardInterrupt:
            raise KeyboardInterrupt

    with pytest.raises(error_type):
        run_source(text, inputs, on_progress=handle_report)
    os.utime(inputs["bai"])

    def check_job_id(report):
        assert report.job_id not in job_ids

    assert run_source(text, inputs, on_progress=check_job_id).outputs == {}


def test_local_run_continues_on_a_larger_machine(run_source, monkeypatch):
    text = "task t { command { nproc } runtime { cpu: 16 } output { Int count = read_int(stdout()) } }"
    resolve_defaults = ClusterOptions.resolve_defaults

    def set_default_slots(slot_count):
        def resolve_options(options):
            return resolve_defaults(ClusterOptions(workers=options.workers, slots=slot_count))

        monkeypatch.setattr(ClusterOptions, "resolve_defaults", resolve_options)

    set_default_slots(1)
    with pytest.raises(KeyboardInterrupt):
        run_source(text, client=None, on_progress=interrupt_when(lambda report: True))
    set_default_slots(2)

    assert run_source(text, client=None).outputs == {"t.count": 1}


@pytest.mark.filterwarnings("always:a request for job")
def test_append_with_reuse_waits_until_a_worker_answers(run_source, start_cluster, monkeypatch):
    cluster, messages = start_cluster(workers=2, schedulers=1), []
    text = ECHO + 'workflow w { call echo { s = "1" } call echo as next { s = read_string(echo.f) } }'

    def kill_workers(report):
        if report.is_idle and not messages:
            for name in "worker-0", "worker-1":
                cluster.kill_node(name)

    def start_workers(message, *arguments):
        messages.append(str(message))
        for name in "worker-0", "worker-1":
            cluster.start_node(name)

    with Client(cluster.directory) as client:
        job_ids = run_source(text, client=client).job_ids
        monkeypatch.setattr(warnings, "showwarning", start_workers)
        monkeypatch.setattr("forerun.client.retry.MAX_OUTAGE_S", 0)  # Until then, an append retries without a warning.
        run_source(text.replace('"1"', '"2"'), client=client, reuse=job_ids, on_progress=kill_workers)

    assert any("no worker answers" in message for message in messages)


COPIES = """task copy { input { File f Int n } command <<< cat ~{f} > report # ~{n} >>> output { File g = "report" } }
  workflow w { input { File f }
    scatter (path in read_lines(f)) { call copy { f = path, n = ceil(size(path)) } }
    FURTHER_CALL output { Array[File] reports = copy.g } }"""


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("name", ["sheet", "alice"])
def test_file_that_changes_after_the_only_submission_changes_no_output(run_night, tmp_path, name, is_deleted):
    (reads := tmp_path / "alice").write_text("monday")

    def change_file(report):
        (tmp_path / name).unlink(missing_ok=True) if is_deleted else (tmp_path / name).write_text("")

    result = run_night(str(reads), COPIES.replace("FURTHER_CALL", ""), on_progress=change_file)

    assert [Path(path).read_text() for path in result.outputs["w.reports"]] == ["monday"]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_outputs_are_kept_if_a_call_changes_before_an_append(run_night, tmp_path, is_deleted):
    scripts = {"copy": ":"}
    (reads := tmp_path / "alice").write_text("monday")
    text = COPIES.replace("FURTHER_CALL", "call copy as last { f = read_lines(f)[0], n = ceil(size(copy.g)) }")

    def change_file(report):
        reads.unlink(missing_ok=True) if is_deleted else scripts.update(copy="printf tuesday > report")

    with pytest.raises(ForerunError, match=r"last: (?s:.*)files: cannot read") if is_deleted else nullcontext():
        result = run_night(str(reads), text, postprocess=scripts, on_progress=change_file)
        assert Path(result.outputs["w.reports"][0]).read_text() == "monday"

    assert "monday" in [path.read_text() for path in tmp_path.rglob("report")]


@pytest.mark.parametrize(
    "declarations",
    [
        'input { File f = "SHEET" } Array[String] names = read_lines(f)',
        'Array[String] names = read_lines("SHEET")',
        'input { File f = "SHEET" } call parse { f } Array[String] names = parse.lines',
    ],
)
def test_other_sheet_that_the_workflow_names_starts_a_new_run(run_source, tmp_path, declarations):
    text = f"""{ECHO} task parse {{ input {{ File f }} command <<< cat ~{{f}} >>>
        output {{ Array[String] lines = read_lines(stdout()) }} }}
      workflow w {{ {declarations} scatter (s in names) {{ call echo {{ s }} }} }}"""
    run_counts = []
    for content in "alice\nbad", "alice\nbad", "bob\nbad":
        (sheet := tmp_path / "sheet").write_text(content)
        with pytest.raises(ForerunError, match="bad/echo"):
            run_source(text.replace("SHEET", str(sheet)))
        run_counts.append(len(list(tmp_path.glob("runs/*/calls"))))

    assert run_counts == [1, 1, 2] and list(tmp_path.glob("runs/*/calls/alice/echo/_work/alice"))


def test_state_of_version_2_is_continued(tmp_path):
    state = {"run_id": "run", "version": 2, "job_ids": ["run-1-a"], "job_count": 1, "input_digest": "d"}
    (state_file := tmp_path / "state").write_text(json.dumps(state))

    directory = RunDirectory(state_file, "w", "d")

    assert (directory.earlier_job_ids, directory.create_job_id("b")) == (["run-1-a"], "run-2-b")


@pytest.mark.parametrize("is_edited", [False, True])
def test_repetition_that_only_adds_results_keeps_the_exported_files(run_night, tmp_path, is_edited):
    with pytest.raises(ForerunError, match="bad/echo"):
        run_night("alice\nbad")
    (path,) = tmp_path.glob("runs/*/calls/alice/echo/_work/alice")
    if is_edited:
        path.write_text("annotated")

    with path.open() as file:  # Keeps the inode's number from being reused.
        result = run_night("alice\nbad", NIGHT.replace("echo { s }", 'echo { s = sub(s, "bad", "bob") }'))
        assert os.path.samestat(os.fstat(file.fileno()), path.stat()) != is_edited

    assert [each.read_text() for each in tmp_path.glob("runs/*/previous/**/_work/*")] == ["annotated"] * is_edited
    assert verify_ledger(result.directory / "ledger.jsonl", result.directory / "calls").passed


@pytest.mark.parametrize("declaration", ['File f = root + "/sheet"', "Directory f = root"])
def test_other_staged_file_with_a_computed_path_starts_a_new_run(run_source, tmp_path, declaration):
    (root := tmp_path / "data").mkdir()
    text = f"""task fail {{ input {{ {declaration.split()[0]} f }} command <<< false >>> }}
      workflow w {{ input {{ String root }} {declaration} call fail {{ f }} }}"""
    run_counts = []
    for content in "alice", None, "bobby":
        if content:
            (root / "sheet").write_text(content)
        with pytest.raises(ForerunError, match="fail"):
            run_source(text, {"root": str(root)}, allowed_paths=[root])
        run_counts.append(len(list(tmp_path.glob("runs/*/job.jsonl"))))

    assert run_counts == [1, 1, 2]


@pytest.mark.parametrize("name", ["alice", "alice/echo/_work/alice"])
def test_repetition_does_not_write_through_a_symlink(run_night, tmp_path, name):
    with pytest.raises(ForerunError, match="bad/echo"):
        run_night("alice\nbad")
    (calls,) = tmp_path.glob("runs/*/calls")
    (output := calls / "alice/echo/_work/alice").write_text("annotated")
    (link := calls / name).rename(tmp_path / "moved")
    link.symlink_to(os.path.relpath(tmp_path / "moved", link.parent))
    edited_path = output.resolve()

    with pytest.raises(ForerunError, match="bad/echo"):
        run_night("alice\nbad")

    assert (edited_path.read_text(), output.read_text()) == ("annotated", "alice\n")


@pytest.mark.parametrize("last_line", [b"", b'{"id": "ali', b"\0\0\xff", b"1\n"])
def test_repetition_replaces_a_truncated_ledger(run_night, tmp_path, last_line):
    with pytest.raises(ForerunError, match="bad/echo"):
        run_night("alice\ncarol\nbad")
    (ledger,) = tmp_path.glob("runs/*/ledger.jsonl")
    ledger.write_bytes(ledger.read_bytes().splitlines(keepends=True)[0] + last_line)

    run_night("alice\ncarol\nbad", NIGHT.replace("echo { s }", 'echo { s = sub(s, "bad", "bob") }'))

    assert verify_ledger(ledger, ledger.with_name("calls")).passed


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_repetition_sees_the_new_size_of_a_file_that_is_only_measured(run_source, tmp_path, is_interrupted):
    text = f"""{ECHO} workflow w {{ input {{ String root }} Int n = ceil(size(root + "/reads"))
      call echo {{ s = "~{{n}}" }} call echo as check {{ s = if n == 1 then "bad" else "good" }}
      output {{ Int measured = read_int(echo.f) }} }}"""
    run_workflow = partial(run_source, text, {"root": str(tmp_path)}, allowed_paths=[tmp_path])
    (tmp_path / "reads").write_text("A")
    with pytest.raises(KeyboardInterrupt if is_interrupted else ForerunError):
        run_workflow(on_progress=interrupt_when(lambda report: is_interrupted))
    (tmp_path / "reads").write_text("ACGT")

    assert run_workflow().outputs == {"w.measured": 4}


def test_growing_log_in_a_staged_directory_leaves_one_job_running(run_source, client, tmp_path):
    (root := tmp_path / "data").mkdir()
    text = """task t { input { Directory d } command <<< sleep 3600 >>> }
      workflow w { input { String root } call t { d = root } }"""
    reports = []
    interrupt = interrupt_when(lambda each: not reports.append(each))
    for line_count in 1, 2:
        (root / "log").write_text("line\n" * line_count)
        with pytest.raises(KeyboardInterrupt):
            run_source(text, {"root": str(root)}, allowed_paths=[root], on_progress=interrupt)
    states = [client.get_report(each.job_id).state for each in reports]
    for report in reports:
        client.cancel(report.job_id)

    assert states == ["cancelled", "running"]


def test_longer_sheet_in_a_staged_directory_starts_a_new_run(run_source, tmp_path):
    (root := tmp_path / "data").mkdir()
    for content in "alice\n", "bob\ncarol\n":
        (root / "sheet").write_text(content)
        with pytest.raises(ForerunError, match="exit status: 1"):
            run_source("task t { input { Directory d } command <<< false >>> }", {"d": str(root)})

    assert len(list(tmp_path.glob("runs/*/job.jsonl"))) == 2


@pytest.mark.parametrize(
    "body",
    [
        "scatter (s in read_lines(f)) { call echo { s } }",
        'call echo { s = "bad" } if (size(echo.f) > 0) { call parse { f } }',
        'call echo { s = "bad" } call parse { f = "URL.staged" }',
    ],
    ids=["read", "unused", "staged"],
)
def test_other_object_starts_a_new_run(run_source, client, tmp_path, s3_server, s3_bucket, body):
    url, run_counts = f"s3://{s3_bucket}/sheet", []
    text = f"{ECHO} task parse {{ input {{ File f }} command {{}} }} workflow w {{ input {{ File f }} {body} }}"
    s3_server.write_object(s3_bucket, "sheet", b"")
    for content in b"alice\nbad", b"alice\nbad", b"bobby\nbad":
        s3_server.write_object(s3_bucket, "sheet.staged" if "URL" in body else "sheet", content)
        with pytest.raises(ForerunError, match="echo"):
            run_source(text.replace("URL", url), {"f": url}, client=None if "URL" in body else client)
        run_counts.append(len(list(tmp_path.glob("runs/*/job.jsonl"))))

    assert run_counts == [1, 1, 2]


@pytest.mark.parametrize("first_run_is_batched", [False, True])
def test_reuse_does_not_depend_on_which_values_commit_together(run_source, monkeypatch, first_run_is_batched):
    text = f"""{ECHO} workflow w {{ call echo as fast {{ s = "1" }} call echo as slow {{ s = "2" }}
      call echo as filter {{ s = read_string(fast.f) }}
      call echo as report after filter {{ s = read_string(slow.f) }} }}"""
    add_results, job_ids, withheld = JobPlanner.add_results, [], {}

    def reveal_results(planner, file_sets, is_idle=False):
        withheld.update(file_sets)
        is_complete = withheld.keys() >= ({"fast", "slow"} if is_batched else {"fast", "slow", "filter"})
        names = withheld.keys() & (withheld if is_complete else () if is_batched else {"fast"})
        add_results(planner, {name: withheld[name] for name in names}, is_idle and is_complete)

    monkeypatch.setattr(JobPlanner, "add_results", reveal_results)
    for is_batched in first_run_is_batched, not first_run_is_batched:  # noqa: B007
        withheld.clear()
        result = run_source(text, reuse=job_ids)
        job_ids = result.job_ids

    assert all("reused_from" in line for line in read_ledger(result.directory).values())


def test_call_repeats_no_edge_from_a_call_that_it_no_longer_references(run_source):
    text = f"""{ECHO} task show {{ input {{ File f Int n }} command <<< cat ~{{f}} # ~{{n}} >>> }}
      workflow w {{ input {{ Int index }} scatter (s in ["1", "2"]) {{ call echo {{ s }} }}
        call show {{ f = echo.f[index], n = length(read_lines(echo.f[0])) + read_int(echo.f[1]) }} }}"""

    result = run_source(text, {"index": 1}, reuse=run_source(text, {"index": 0}).job_ids)

    assert read_ledger(result.directory)["show"]["inputs"] == ["2/echo"]
