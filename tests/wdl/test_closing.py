"""The job of a workflow succeeds, and releases a sample, only if nothing that belongs to it is missing."""

from functools import cache

import pytest

from forerun import Client, ForerunError
from tests.wdl.test_continuation import interrupt_when
from tests.wdl.test_groups import ECHO, list_releases

__all__ = ["list_releases"]

FAULT_COUNT = 18  # More than the attempts of one request on each of three stores.
PARSE = 'task parse { command <<< echo "{" > f >>> output { Int n = read_json("f") } }'
TWO_STEPS = """workflow w { input { File sheet } call echo { s = read_string(sheet) }
  call echo as last { s = read_string(echo.f) } }"""


@pytest.mark.parametrize(
    ("inner", "outer", "output"),
    [
        ("File chosen = if size(policy.f) > 0 then raw.f else filter.f", "", "Array[File] files = chosen"),
        ("", "", "Array[File] files = if size(policy.f) > 0 then raw.f else filter.f"),
        ("", "", "Array[File] files = [raw.f, filter.f][read_int(policy.f)]"),
        ("", "if (size(policy.f) > 0) { Array[File] kept = filter.f }", "Array[File]? files = kept"),
        ("", "call library.select { files = raw.f, n = read_int(policy.f) }", "File file = select.file"),
        ("", "call choose { files = raw.f }", "File file = choose.printed"),
        ("", "call choose { files = raw.f }", "Array[File] files = read_lines(choose.list)"),
        ("Int n = 1 / read_int(policy.f)", "", "Array[File] files = raw.f"),
    ],
)
def test_sample_is_withheld_if_a_failed_call_decides_on_its_file(list_releases, tmp_path, inner, outer, output):
    (tmp_path / "library.wdl").write_text(
        "version 1.2\nworkflow select { input { Array[File] files Int n } output { File file = files[n] } }"
    )

    releases = list_releases(f"""import "../library.wdl"
      task choose {{ input {{ Array[File] files }} command <<< exit 1 >>>
        output {{ File list = stdout() File printed = read_string(stdout()) }} }}
      workflow w {{ call echo as policy {{ s = "bad" }}
        scatter (s in ["alice"]) {{ call echo as raw {{ s }} call echo as filter {{ s }} {inner} }}
        scatter (s in ["control"]) {{ call echo as other {{ s }} }}
        {outer} output {{ {output} Array[File] others = other.f }} }}""")

    assert releases == {"control": {"control/other"}}


def test_failed_sample_withholds_no_other_with_its_undecided_output(list_releases):
    releases = list_releases("""task t { input { String s File f } command <<< [ ~{s} = good ]; >>>
        output { String printed = read_string(stdout()) } }
      workflow w { Array[String] names = ["good", "failed"]
        scatter (s in names) { call echo { s } call echo as other { s }
          call t { s, f = echo.f } File chosen = if t.printed == "" then echo.f else other.f }
        scatter (i in range(2)) { call t as second { s = names[i], f = other.f[i] } }
        output { Array[File] files = chosen Array[String] texts = flatten([t.printed, second.printed]) } }""")

    assert releases == {"good": {"good/echo+publish", "good/t"}, "i-0": {"i-0/second"}}


def test_sample_that_continues_with_the_known_items_of_a_collection_is_released(list_releases):
    releases = list_releases("""workflow w { Array[String] names = ["ann", "bad"]
      scatter (s in names) { call echo { s } String text = read_string(echo.f) }
      scatter (pair in as_pairs(as_map(zip(names, text)))) { call echo as report { s = pair.right } }
      output { Array[File] reports = report.f } }""")

    assert any("report" in task_id for task_ids in releases.values() for task_id in task_ids)


@pytest.mark.parametrize(
    "body",
    [
        'call parse call echo { s = "~{parse.n}" }',
        "call parse",
        'call echo { s = "0" } Int n = 1 / read_int(echo.f)',
        'scatter (s in ["a"]) { call echo { s } } Int n = read_int(echo.f[0])',
    ],
)
def test_job_fails_with_an_expression_outside_every_sample(run_source, body):
    reports = []

    with pytest.raises(ForerunError, match=r"'failed'\n.*line \d"):  # It counts no failed call.
        run_source(f"{ECHO} {PARSE} workflow w {{ {body} }}", on_progress=reports.append)

    assert reports[-1].state == "failed"


def test_retry_cannot_complete_a_job_that_lacks_a_call(run_source, client, tmp_path):
    (sheet := tmp_path / "sheet").write_text("bad")
    reports = []

    with pytest.raises(ForerunError, match="1 of its calls failed"):
        run_source(ECHO + TWO_STEPS, {"sheet": str(sheet)}, on_progress=reports.append)

    assert reports[-1].task_count == 2  # One of which always fails.


def test_job_that_the_next_run_closes_fails(run_source, client, tmp_path):
    (sheet := tmp_path / "sheet").write_text("monday")
    reports = []
    with pytest.raises(KeyboardInterrupt):
        interrupt = interrupt_when(lambda each: not reports.append(each))
        run_source(ECHO + TWO_STEPS, {"sheet": str(sheet)}, on_progress=interrupt)
    sheet.write_text("tuesday")

    run_source(ECHO + TWO_STEPS, {"sheet": str(sheet)})

    assert client.wait(reports[0].job_id).state == "failed"


def test_run_continues_a_job_that_was_cancelled_and_retried(run_source, client, tmp_path, monkeypatch):
    (sheet := tmp_path / "sheet").write_text("monday")
    follow_outputs = client.follow_outputs

    def follow_cancelled_job(job_id):
        monkeypatch.setattr(client, "follow_outputs", follow_outputs)
        client.cancel(job_id)
        items = list(follow_outputs(job_id))
        client.retry(job_id)
        return items

    def require_progress(report):
        idle_reports.append(report.is_idle and not report.append_count)
        assert sum(idle_reports) < 3, "nothing appends to the job"

    idle_reports = []
    monkeypatch.setattr(client, "follow_outputs", follow_cancelled_job)

    assert run_source(ECHO + TWO_STEPS, {"sheet": str(sheet)}, on_progress=require_progress).outputs["w.last.f"]


def test_run_outlasts_the_deletion_of_a_job_that_it_reuses(run_source, client, tmp_path):
    (sheet := tmp_path / "sheet").write_text("monday")
    job_ids = run_source(ECHO + TWO_STEPS, {"sheet": str(sheet)}).job_ids
    sheet.write_text("tuesday")

    def delete_jobs(report):
        while job_ids:
            client.delete(job_ids.pop())

    result = run_source(ECHO + TWO_STEPS, {"sheet": str(sheet)}, reuse=list(job_ids), on_progress=delete_jobs)

    assert result.outputs["w.last.f"].endswith("tuesday")


def test_call_that_the_compiler_refuses_withholds_only_its_sample(list_releases, tmp_path):
    for name in "good", "linked":
        (tmp_path / "source" / name).mkdir(parents=True)
        (tmp_path / "source" / name / "reads").touch()
    (tmp_path / "source/linked/moved").symlink_to(tmp_path / "absent")

    releases = list_releases("""task t { input { Directory d } command <<< >>> }
      workflow w { call echo { s = "1" }
        scatter (s in ["linked", "good"]) { if (read_int(echo.f) == 1) { call t { d = s } } } }""")

    assert set(releases) == {"good"}


@pytest.mark.filterwarnings("ignore:a request for job")
@pytest.mark.parametrize(("method", "expression"), [("HEAD", "f"), ("GET", "write_lines(read_lines(f))")])
def test_run_outlasts_an_outage_of_a_source(
    run_source, start_cluster, s3_server, s3_bucket, s3_proxy, method, expression
):
    s3_server.write_object(s3_bucket, "reads", b"ACGT")
    text = f"""{ECHO} task t {{ input {{ File? f }} command <<< cat ~{{f}} >>>
        output {{ String text = read_string(stdout()) }} }}
      workflow w {{ input {{ File f }} call echo {{ s = "1" }}
        call t {{ f = if read_int(echo.f) == 1 then {expression} else None }} }}"""
    add_fault = cache(lambda: s3_proxy.add_fault("throttle", method, "reads", count=FAULT_COUNT))

    with Client(start_cluster(workers=2, schedulers=1).directory) as client:
        result = run_source(text, {"f": f"s3://{s3_bucket}/reads"}, client=client, on_progress=lambda _: add_fault())

    assert (result.outputs["w.t.text"], add_fault().hit_count) == ("ACGT", FAULT_COUNT)
