"""Paths that forerun chooses or normalizes give the results of miniwdl."""

from pathlib import Path

import pytest

from forerun import InvalidInputError
from forerun.wdl import run_wdl
from forerun.wdl.paths import CallOutput, compute_alias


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


@pytest.mark.parametrize("default", ['"s1.vcf"', 'sample + ".vcf"'])
def test_relative_default_does_not_name_a_file_of_the_current_directory(client, tmp_path, monkeypatch, default):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "s1.vcf").write_text("stale\n")
    (path := tmp_path / "main.wdl").write_text(f"""version 1.0
        task t {{ input {{ String sample = "s1" File out = {default} }}
          command <<< echo new >> ~{{out}}; cat ~{{out}} >>>
          output {{ String text = read_string(stdout()) }} }}""")

    assert run_wdl(path, {}, tmp_path / "runs", client=client).outputs == {"t.text": "new"}


def test_path_in_a_string_output_is_readable_in_a_call_that_has_the_file(run_source, tmp_path):
    (regions := tmp_path / "regions.txt").write_text("2\n1\n")
    text = """task plan { input { File f } command <<< >>> output { String words = "-n ~{sub(f, '.txt$', '')}" } }
        task apply { input { File other Array[String] words File f }
          command <<< sort ~{words[0]}.txt; echo ~{words[1]} >>> output { Array[String] lines = read_lines(stdout()) } }
        workflow w { input { File f String label } call plan { f }
          call apply { other = write_lines([]), f, words = ["-u " + plan.words, label] } }"""

    result = run_source(text, {"f": str(regions), "label": f"{tmp_path}/label"})

    assert result.outputs["w.apply.lines"] == ["1", "2", f"{tmp_path}/label"]


def test_absolute_default_is_staged_for_any_container(run_source, tmp_path):
    (regions := tmp_path / "regions").write_text("chr1")
    text = f"""task t {{ input {{ File f = "{regions}" }} command <<< cat ~{{f}} || : >>>
        requirements {{ container: "*" }} output {{ String text = read_string(stdout()) }} }}"""

    assert run_source(text).outputs == {"t.text": "chr1"}


@pytest.mark.parametrize("expression", ['read_string("data.txt")', 'size("data.txt")'])
def test_command_that_needs_a_file_of_its_own_directory_is_refused(tmp_path, expression):
    (path := tmp_path / "main.wdl").write_text(f"version 1.1\ntask t {{ command <<< echo ~{{{expression}}} >>> }}")

    with pytest.raises(InvalidInputError, match=r"'data.txt' is in the task's working directory"):
        run_wdl(path, {}, tmp_path / "runs")


def test_path_of_an_input_holds_no_name_of_a_sample_or_a_call(run_source, tmp_path):
    (tmp_path / "library.wdl").write_text("""version 1.2
      task align { command <<< touch a_R1.sorted.bam >>> output { File bam = "a_R1.sorted.bam" } }
      workflow prepare { call align as sort_bam output { File bam = sort_bam.bam } }""")
    text = """import "../library.wdl"
      task derive { input { File bam }
        command <<< bam=~{bam}; basename "${bam%%.*}"; basename "${bam/_R1/_R2}"; cut -d. -f2 ~{write_lines([bam])}
          touch ~{sub(bam, ".bam", ".bai")} >>>
        output { Array[String] names = read_lines(stdout()) File index = sub(bam, ".bam", ".bai") } }
      workflow w { scatter (s in ["s_R1.v2"]) { call library.prepare call derive { bam = prepare.bam } } }"""

    outputs = run_source(text).outputs

    assert outputs["w.derive.names"] == [["a_R1", "a_R2.sorted.bam", "sorted"]]
    assert outputs["w.derive.index"][0].endswith("/a_R1.sorted.bai")


@pytest.mark.parametrize(("item_type", "program"), [("String", "echo"), ("File", "realpath")])
def test_printed_path_of_a_call_output_is_a_file_in_the_next_call(run_source, item_type, program):
    text = f"""task make {{ input {{ String s }} command <<< echo ~{{s}} > f >>> output {{ File f = "f" }} }}
      task choose {{ input {{ Array[{item_type}] paths }} command <<< {program} ~{{paths[1]}} >>>
        output {{ String best = read_string(stdout()) }} }}
      task show {{ input {{ File f }} command <<< cat ~{{f}} >>> output {{ String text = read_string(stdout()) }} }}
      workflow w {{ scatter (s in ["a", "b"]) {{ call make {{ s }} }}
        call choose {{ paths = make.f }} call show {{ f = choose.best }}
        output {{ String text = show.text String path = choose.best }} }}"""

    outputs = run_source(text).outputs

    assert (outputs["w.text"], Path(outputs["w.path"]).read_text()) == ("b", "b\n")


def test_path_may_be_built_from_the_directory_of_a_call_output(run_source):
    text = """task make { command <<< echo a > f >>> output { File f = "f" } }
      task locate { input { String d } command <<< echo ~{d}/f >>> output { String path = read_string(stdout()) } }
      task show { input { File f } command <<< cat ~{f} >>> output { String text = read_string(stdout()) } }
      workflow w { call make call locate { d = sub(make.f, "/f$", "") } call show { f = locate.path }
        output { String text = show.text } }"""

    assert run_source(text).outputs == {"w.text": "a"}


def test_sample_may_have_the_name_of_a_call(run_source):
    text = """task t { input { String s = "" } command <<< echo ~{s}1 >>> output { String n = read_string(stdout()) } }
      workflow w { call t as gatk scatter (name in ["gatk", "gatk_2"]) { call t { s = gatk.n } } }"""

    assert run_source(text).outputs["w.t.n"] == ["11", "11"]


def test_export_of_a_sample_has_no_alias_of_another_samples_call(run_source, client, tmp_path):
    result = run_source("""task make { command <<< touch f >>> output { File f = "f" } }
      task compare { input { Array[File] files } command <<< cat ~{sep(" ", files)} >>> }
      workflow w { scatter (s in ["alice", "Høie"]) { call make }
        scatter (s in ["alice"]) { call compare { files = make.f } } }""")

    client.export_group(result.job_ids[0], "alice", ledger=tmp_path / "ledger")

    text = (tmp_path / "ledger").read_text()
    assert f"cat {CallOutput('alice/make', '_work/f').format_path()}" in text
    assert compute_alias("H_ie/make") not in text and "H_ie" not in text
