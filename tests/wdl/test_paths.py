"""Paths that forerun chooses or normalizes give the results of miniwdl."""

import pytest


@pytest.mark.parametrize("pattern", ['"*/"', '"*/."', '"file/"', '"directory/*//"', "read_string(stdout())"])
def test_glob_that_can_match_only_directories_is_empty(run_source, pattern):
    text = f"""task t {{ command <<< mkdir directory; touch file directory/file; echo '*/' >>>
        output {{ Array[File] files = glob({pattern}) }} }}"""

    assert run_source(text).outputs == {"t.files": []}


@pytest.mark.parametrize("items", ["[1]", '["CD4+T"]'], ids=["second_scatter", "sample_name"])
def test_path_of_a_call_output_matches_itself_as_a_regular_expression(run_source, items):
    text = f"""task make {{ command <<< touch f >>> output {{ File f = "f" }} }}
        task count {{ input {{ File f }} command <<< ls ~{{f}} | grep -cE '~{{f}}' || : >>>
          output {{ Int n = read_int(stdout()) }} }}
        workflow w {{ scatter (i in [0]) {{ call make as first }}
          scatter (i in {items}) {{ call make after first call count {{ f = make.f }} }} }}"""

    assert run_source(text).outputs["w.count.n"] == [1]
