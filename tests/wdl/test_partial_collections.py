"""A failed sample does not block the other samples' items of a collection that it leaves without a value."""

import pytest

from forerun import ForerunError
from tests.wdl.test_groups import ECHO, list_releases

__all__ = ["list_releases"]

WORKFLOW = """struct Result { String name Int n }
  workflow w {
    Array[String] names = ["1", "bad", "2"]
    scatter (s in names) {
      call echo { s }
      Int n = read_int(echo.f)
      String text = read_string(echo.f)
      Array[String] lines = read_lines(echo.f)
      Result? result = Result { name: s, n: n }
      if (n > 0) { File passed = echo.f }
    }
    BODY }"""


@pytest.fixture
def list_reports(run_source, tmp_path):
    """A function that runs WORKFLOW and returns the text of each published file of the call `report`, by group."""

    def run_body(body):
        with pytest.raises(ForerunError, match="bad/echo"):
            run_source(ECHO + WORKFLOW.replace("BODY", body))
        paths = tmp_path.glob("runs/*/calls/**/report*/_work/*")
        return sorted((path.parents[2].name, path.read_text().strip()) for path in paths)

    return run_body


@pytest.mark.parametrize(
    ("declaration", "array", "argument", "suffix"),
    [
        ("", "select_all(result)", "x.name", "_2"),
        ("Array[File]+ files = select_all(passed)", "files", "read_string(x)", ""),
        ("", "flatten(lines)", "x", "_2"),
        ("Map[String, Int] m = as_map(zip(names, n))", "as_pairs(m)", '"~{x.right}"', "_2"),
        ("Map[String, Int] m = as_map(zip(text, n))", "keys(m)", '"~{m[x]}"', "_2"),
        ("Map[String, String] m = as_map(zip(names, n))", "values(m)", "x", "_2"),
        ("Map[String, String] m = as_map(zip(names, text))", "names", "m[x]", ""),
        ("scatter (f in select_all(passed)) { call echo as b { s = read_string(f) } }", "b.f", "read_string(x)", ""),
    ],
)
def test_other_samples_are_processed(list_reports, declaration, array, argument, suffix):
    reports = list_reports(f"{declaration} scatter (x in {array}) {{ call echo as report {{ s = {argument} }} }}")

    assert reports == [(f"1{suffix}", "1"), (f"2{suffix}", "2")]


def test_nothing_takes_the_known_items_for_the_whole_collection(list_reports):
    reports = list_reports("""
      scatter (x in select_all(passed)) { call echo as report { s = read_string(x) } String constant = "c" }
      call echo as report_count { s = "~{length(report.f)}" }
      call echo as report_constants { s = sep("", constant) }
      call echo as report_second { s = read_string(select_all(passed)[1]) }
      call echo as report_after after report { s = "after" }
      call echo as report_branch { s = if true then "branch" else basename(report.f[1]) }
      scatter (pair in zip(names, report.f)) { call echo as report_pair { s = pair.left } }""")

    assert reports == [("1", "1"), ("2", "2")]


def test_known_item_of_a_failed_sample_is_blocked(list_reports):
    reports = list_reports("""
      scatter (i in range(4)) {
        Array[String] row = if i == 1 then [basename(echo.f[i % 3])] else lines[[0, 1, 2, 1][i]] }
      scatter (x in flatten(row)) { call echo as report { s = "r~{x}" } }""")

    assert reports == [("1_2", "r1"), ("2_2", "r2")]


def test_map_with_a_repeated_key_has_no_items(list_reports):
    assert not list_reports("""Map[String, String] m = as_map(zip(["k", "bad", "k"], text))
      call echo as report { s = m["k"] } scatter (x in values(m)) { call echo as report_value { s = x } }""")


def test_sample_is_released_only_with_its_iteration(list_releases):
    body = "scatter (x in select_all(passed)) { call echo as report { s = read_string(x) } }"

    releases = list_releases(WORKFLOW.replace("BODY", body))

    assert releases == {"1": {"1/echo", "1/report"}, "2": {"2/echo", "2/report"}}


def test_sample_whose_item_depends_on_another_sample_is_not_released(list_releases):
    body = """scatter (i in [0, 1]) { String? name = if n[i] > 0 then names[2 * i] else None }
      scatter (x in select_all(name)) { call echo as report { s = x } }"""

    releases = list_releases(WORKFLOW.replace("BODY", body))

    assert releases == {"1": {"1/echo", "1/report"}}


def test_item_that_needs_a_further_append_is_awaited(list_reports):
    reports = list_reports("""call echo as late { s = "~{n[0] + 6}" }
      scatter (i in range(3)) { Array[Int] row = if i == 0 then range(read_int(late.f) - 5) else [n[i]] }
      scatter (x in flatten(row)) { call echo as report { s = "~{x}" } }""")

    assert reports == [("x-0", "0"), ("x-1", "1"), ("x-3", "2")]
