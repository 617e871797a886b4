"""Open bugs of `forerun wdl`, which the README lists."""

from contextlib import suppress

import pytest

from forerun import ForerunError
from forerun.wdl.planner import JobPlanner
from tests.wdl.test_groups import ECHO
from tests.wdl.test_workflows import read_ledger


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_issue("the worker stages an input under its task's id")
def test_resolved_input_path_has_no_dot_of_a_sample(run_source):
    text = f"""{ECHO} task t {{ input {{ File f }} command <<< path=$(realpath ~{{f}}); basename "${{path%%.*}}" >>>
        output {{ String name = read_string(stdout()) }} }}
      workflow w {{ scatter (s in ["a.v2"]) {{ call echo {{ s = "reads" }} call t {{ f = echo.f }} }} }}"""

    assert run_source(text).outputs["w.t.name"] == ["reads"]


@mark_known_issue("JSON of any depth is no regular language")
def test_malformed_nested_array_in_an_unused_string_fails_its_call(run_source):
    text = """task t { command <<< echo '{"a": [[1 2]]}' >>> output { Map[String, String] m = read_json(stdout()) } }
      workflow w { call t output {} }"""

    with suppress(ForerunError):
        assert not run_source(text)


@mark_known_issue("closing completes the job, whatever its client still has to append")
def test_incomplete_workflow_that_an_operator_closes_does_not_succeed(run_source, client):
    text = ECHO + 'workflow w { call echo { s = "1" } call echo as last { s = read_string(echo.f) } }'
    reports = []

    with suppress(ForerunError):
        run_source(text, on_progress=lambda report: reports.append(report) or client.close_job(report.job_id))

    assert reports[-1].state != "succeeded"


@mark_known_issue("the refusal names no line of the append")
def test_appended_call_that_exceeds_the_local_gpus_fails_only_its_sample(run_source, tmp_path):
    text = f"""{ECHO} task t {{ input {{ Int n }} command <<< touch done >>> runtime {{ gpuCount: n }}
        output {{ File f = "done" }} }}
      workflow w {{ call echo {{ s = "64" }} scatter (n in [0, read_int(echo.f)]) {{
        if (size(echo.f) > 0) {{ call t {{ n }} }} }} }}"""

    with suppress(ForerunError):
        run_source(text, client=None)

    assert list(tmp_path.glob("runs/*/calls/**/done"))


@mark_known_issue("a call behind a pending condition is not seen to reference the call that it follows")
def test_call_behind_a_condition_is_reused_whichever_values_commit_together(run_source, monkeypatch):
    text = f"""{ECHO} workflow w {{ call echo as fast {{ s = "1" }} call echo as slow {{ s = "2" }}
      call echo as filter {{ s = read_string(fast.f) }}
      if (size(slow.f) > 0) {{ call echo as report after filter {{ s = "3" }} }} }}"""
    add_results, withheld, awaited_ids = JobPlanner.add_results, {}, {"fast", "slow"}

    def reveal_results(planner, file_sets, is_idle=False):
        withheld.update(file_sets)
        is_complete = withheld.keys() >= awaited_ids
        names = withheld if is_complete else withheld.keys() & {"fast"} if "filter" in awaited_ids else ()
        add_results(planner, {name: withheld[name] for name in names}, is_idle and is_complete)

    monkeypatch.setattr(JobPlanner, "add_results", reveal_results)
    job_ids = run_source(text).job_ids
    withheld.clear()
    awaited_ids.add("filter")

    assert "reused_from" in read_ledger(run_source(text, reuse=job_ids).directory)["report"]
