"""A group holds one sample, and is not released without one of its calls or outputs."""

import json
import re
from unittest.mock import Mock

import pytest
from WDL import Value

from forerun import ForerunError
from forerun.wdl import evaluation
from tests.wdl.test_workflows import list_appended_ids, read_ledger

ECHO = """task echo {
  input { String s }
  command <<< [ ~{s} != bad ] && echo ~{s} > ~{s} >>>
  output { File f = s Int constant = 1 }
}
"""


@pytest.fixture
def list_releases(run_source, client, tmp_path):
    """A function that runs a workflow and returns the published tasks of each released sample. A release is final."""

    def run_workflow(text):
        reports = []
        try:
            run_source(ECHO + text, on_progress=reports.append)
        except ForerunError as error:
            assert "Repeat to continue" in str(error)
            assert not re.search("no expression had named|group is complete|were refused|was closed", str(error))
        (job_id,) = {each.job_id for each in reports}
        results = list(client.iterate_results(job_id, published_only=False))
        late_ids = [each.id for each in results if "/" in each.id and not each.group]
        assert not late_ids, "their groups were complete without them"
        return {
            group: {each.id for each in results if each.group == group and each.record.published}
            for group in client.iterate_released_groups(job_id)
        }

    return run_workflow


def test_indexed_scatters_share_no_group(run_source):
    text = """workflow w { scatter (i in [0]) { call echo { s = "a" } }
      scatter (i in [0]) { call echo as other { s = "b" } } }"""

    assert {line["group"] for line in read_ledger(run_source(ECHO + text).directory).values()} == {"i-0", "i-0+2"}


@pytest.mark.parametrize("call", ['after echo { s = "report" }', '{ s = "report~{echo.constant}" }'])
def test_call_is_blocked_by_its_failed_predecessor(run_source, tmp_path, call):
    with pytest.raises(ForerunError, match="echo"):
        run_source(ECHO + f'workflow w {{ call echo {{ s = "bad" }} call echo as last {call} }}')

    assert not list(tmp_path.rglob("report*"))


@pytest.mark.parametrize(
    ("callee", "input_type", "expression"),
    [
        ("report", "Int", "echo.constant"),
        ("report", "String", "echo.f"),
        ("report", "Boolean", "defined(echo.f)"),
        ("nested", "Int", "echo.constant"),
        ("nested", "File", "echo.f"),
        ("report", "Boolean", "checked"),
        ("copying", "Boolean", "echo.constant == 1"),
        ("nested", "Boolean", "length(flatten([[echo.f]])) > 0"),
    ],
)
def test_unused_input_orders_calls(run_source, tmp_path, callee, input_type, expression):
    (tmp_path / "library.wdl").write_text(f"""version 1.0
      task report {{ input {{ {input_type}? ready }} command <<< touch report.txt >>>
        output {{ File f = "report.txt" }} }}
      task copying {{ input {{ Boolean ready }} Boolean copy = ready command <<< touch report.txt >>>
        runtime {{ preemptible: copy }} output {{ File f = "report.txt" }} }}
      workflow nested {{ input {{ {input_type} ready }} call report {{ input: ready = ready }}
        output {{ File f = report.f }} }}""")

    with pytest.raises(ForerunError, match="bad/echo"):
        run_source(f"""import "../library.wdl" {ECHO} workflow w {{
          scatter (s in ["good", "bad"]) {{ call echo {{ s }} Boolean checked = defined(echo.f)
            call library.{callee} {{ ready = {expression} }} }} }}""")

    assert [path.parents[2].name for path in tmp_path.rglob("report.txt")] == ["good"]


def test_unused_length_of_a_gathered_array_is_analyzed_once_and_adds_no_edges(run_source, monkeypatch):
    iterate_references = Mock(wraps=evaluation.iterate_referenced_outputs)
    monkeypatch.setattr(evaluation, "iterate_referenced_outputs", iterate_references)
    text = """task t { input { Int total } command <<< >>> }
      workflow w { scatter (i in range(8)) { call echo { s = "a" } }
        scatter (j in range(8)) { call t { total = length(echo.f) } } }"""

    ledger = read_ledger(run_source(ECHO + text).directory)

    assert len(ledger) == 16 and not any(line["inputs"] for line in ledger.values())
    assert sum(isinstance(each.args[0], Value.Array) for each in iterate_references.call_args_list) < 8


def test_group_without_its_last_call_is_not_released(list_releases):
    releases = list_releases("""workflow w {
      scatter (s in ["1", "NA"]) { call echo { s } call echo as last { s = "~{read_int(echo.f)}" } }
      output { Array[File] files = last.f } }""")

    assert set(releases) == {"1"} and "1/last" in releases["1"]


@pytest.mark.parametrize("condition", ["true", 's == "alice"'], ids=["with_calls", "without_calls"])
def test_export_omits_a_sample_that_an_append_completes(run_source, client, tmp_path, condition):
    text = """task join { input { Array[File] files String names } command <<< echo ~{names} > all >>>
        output { File f = "all" } }
      task copy { input { File f } command <<< cp ~{f} report >>> output { File report = "report" } }
      workflow w { Array[String] samples = ["alice", "bobsmith"]
        call echo as count { s = "1" }
        scatter (s in samples) {
          if (CONDITION) { call echo { s } }
          if (s == "bobsmith") { call echo as last { s = "~{read_int(count.f)}" } }
        }
        call join { files = select_all(echo.f), names = sep(" ", samples) }
        scatter (s in ["alice"]) { call copy { f = join.f } }
        output { Array[File] reports = copy.report } }"""
    first_job_id = run_source(ECHO + text.replace("CONDITION", condition)).job_ids[0]

    client.export_group(first_job_id, "alice", ledger=tmp_path / "alice.jsonl")

    ledger = (tmp_path / "alice.jsonl").read_text()
    assert "alice/copy" in ledger and "bobsmith" not in ledger


def test_group_waits_for_a_second_scatter_over_its_sample(list_releases):
    releases = list_releases("""workflow w {
      scatter (s in ["alice"]) { call echo { s } }
      scatter (s in read_lines(echo.f[0])) { call echo as last { s } } }""")

    assert "alice/last" in releases["alice"]


def test_group_does_not_wait_for_a_scatter_over_numbers(list_releases):
    releases = list_releases("""workflow w {
      scatter (s in ["1", "bad"]) { call echo { s } }
      scatter (i in range(read_int(echo.f[1]))) { call echo as last { s = "a" } } }""")

    assert set(releases) == {"1"}


def test_group_is_released_with_the_output_that_a_result_chooses(list_releases):
    releases = list_releases("""workflow w {
      scatter (s in ["a"]) {
        call echo { s }
        call echo as other { s = "b" }
        File chosen = if size(echo.f) > 0 then other.f else echo.f
      }
      output { Array[File] files = chosen } }""")

    assert releases == {"a": {"a/other+publish"}}


@pytest.mark.parametrize(
    ("outputs", "declaration"),
    [
        ('File f = glob("*.x")[1]', ""),
        ('Pair[File, Array[File]] p = ("b.x", glob("*"))', ""),
        ('Int n = read_int("n")', ""),
        ('Float n = read_float(glob("n*")[0])', ""),
        ('Array[Int] numbers = read_lines("n")', ""),
        ('String text = read_string("b.x")', ""),
        ('Int n = read_json("n")', ""),
        ('Array[File] all = glob("*.x")', "File second = t.all[1]"),
    ],
)
def test_sample_whose_output_fails_is_never_released(list_releases, outputs, declaration):
    releases = list_releases(f"""task t {{ input {{ String s }}
        command <<< touch a.x; mkdir c.x; echo NA > n; [ ~{{s}} = bad ] || {{ touch b.x; echo ' -10' > n; }} >>>
        output {{ File report = "a.x" {outputs} }} }}
      workflow w {{ scatter (s in ["good", "bad"]) {{ call t {{ s }} {declaration} }} }}""")

    assert set(releases) == {"good"}


@pytest.mark.parametrize(
    ("outputs", "body"),
    [
        ('String text = read_string("text")', ""),
        ("Array[String] lines = read_lines(stdout())", ""),
        ('Int count = length(read_lines(glob("tex*")[0]))', ""),
        ('Int number = read_int("number")', ""),
        ('Array[Int] numbers = read_lines("number")', ""),
        ('String text = read_string("file")', ""),
        ('File f = "file"', ""),
        ('File? f = "file"', ""),
        ('Array[File?] files = ["absent", "file"]', ""),
        ('Pair[File, Float] pair = ("file", size("directory"))', ""),
        ('Directory d = "directory"', ""),
        ('Directory? d = "directory"', ""),
        ('File f = "text" Directory d = "tree"', 'File chosen = if s == "bad" then "~{t.d}" else "~{t.f}"'),
        ('Directory d = "tree"', "call pick { d = t.d } File picked = pick.f"),
    ],
)
def test_sample_whose_output_has_the_wrong_encoding_or_type_is_never_released(list_releases, outputs, body):
    releases = list_releases(rf"""task t {{ input {{ String s }}
        command <<<
          if [ ~{{s}} = bad ]; then printf '\351' > text; printf '1\0' > number; mkdir file; touch directory file/a
          else echo é > text; echo 1 > number; mkdir directory; touch file directory/a; fi
          cat text; mkdir tree; cp -r file tree
        >>>
        output {{ {outputs} }} }}
      task pick {{ input {{ Directory d }} command <<< >>> output {{ File f = "~{{d}}/file" }} }}
      workflow w {{ scatter (s in ["good", "bad"]) {{ call t {{ s }} {body} }} {"output {}" if body else ""} }}""")

    assert set(releases) == {"good"}


@pytest.mark.parametrize(
    ("body", "output"),
    [
        ("", 'String line = "~{t.bam[0]},~{t.n[0]}"'),
        ("", "Array[Array[String]] table = row"),
        ("", 'Map[String, Int] counts = {"~{t.bam[0]}": t.n[0]}'),
        ('String path = t.bam[0] String text = path + "," + t.n[0]', "String same = text"),
        ("", "Array[String] paths = t.match"),
        ("call u { bam = t.bam[0] }", "String printed = u.printed"),
        ("call u { bam = t.bam[0] }", "Array[File] mixed = u.mixed"),
        ("call u { bam = t.bam[0], n = t.n[0] }", "File same = u.same"),
        ("call u after t { bam = t.bam[0] }", "File same = u.same"),
        ("if (t.n[0] > 0) { call u { bam = t.bam[0] } }", "File? same = u.same"),
    ],
)
def test_group_is_released_with_each_file_that_a_later_value_names(list_releases, body, output):
    releases = list_releases(f"""task t {{ command <<< touch a.bam log; echo 1 >>>
        output {{ File bam = "a.bam" File match = glob("*.bam")[0] Int n = read_int(stdout())
          Float x = size("log") }} }}
      task u {{ input {{ File bam Int n = 0 }} command <<< echo ~{{bam}}; touch ~{{n}}.x >>>
        output {{ File same = bam String printed = read_string(stdout()) Array[File] mixed = [bam, glob("*.x")[0]] }} }}
      workflow w {{ scatter (s in ["a"]) {{ call t Array[String] row = [s, "~{{t.bam}},~{{t.n}}"] }}
        {body} output {{ {output} }} }}""")

    assert releases["a"]


def test_text_that_can_name_no_file_costs_no_appended_task(list_releases, tmp_path):
    releases = list_releases("""
      task t { input { String s } command <<< touch a.bam; echo 1 >>>
        output { File bam = "~{s}.bam" Int n = read_int(stdout()) String version = read_string(stdout()) } }
      workflow w { scatter (s in ["a"]) { call t { s } String row = "~{s} ~{basename(t.bam)} ~{t.n} ~{t.version}" }
        output { Array[String] rows = row } }""")

    assert set(releases) == {"a"} and not list_appended_ids(tmp_path)


@pytest.mark.parametrize("member", ["vcf", "pair.left"])
def test_group_is_released_with_the_output_that_a_pair_refers_to(list_releases, member):
    releases = list_releases(f"""task t {{ command <<< touch report a.vcf >>>
        output {{ File vcf = glob("*.vcf")[0] Pair[File, Int] pair = (vcf, 1)
          Pair[File, File] result = ("report", {member}) }} }}
      workflow w {{ scatter (s in ["a"]) {{ call t }} output {{ Array[Pair[File, File]] results = t.result }} }}""")

    assert "a" in releases


def test_outputs_that_are_known_in_advance_cost_no_appended_task(list_releases, tmp_path):
    releases = list_releases("""
      task t { command <<< touch a.x >>>
        output { Array[File] all = glob("*.x") File first = glob("*.x")[0] File? y = "y" Float n = size("a.x") } }
      workflow w { scatter (s in ["a"]) { call t }
        output { Array[File] all = flatten(t.all) Array[File] firsts = t.first Array[File] ys = select_all(t.y)
          Array[Float] sizes = t.n } }""")

    assert set(releases) == {"a"} and not list_appended_ids(tmp_path)


def test_failed_call_does_not_run_again_when_it_is_published_later(run_source):
    reports = []
    text = """workflow w {
      call echo { s = "1" }
      call echo as next { s = "~{read_int(echo.f)}" }
      call echo as failing { s = "bad" }
      output { File? file = if read_int(echo.f) == 1 then failing.f else None } }"""

    with pytest.raises(ForerunError):
        run_source(ECHO + text, on_progress=reports.append)

    assert [each.id for each in reports[-1].failures] == ["failing"] and len({each.job_id for each in reports}) == 1


def test_oversized_variable_fails_only_its_call(run_source, tmp_path):
    text = """task fill { input { Int n } command <<< printf %0~{n}d 0 >>> output { String s = read_string(stdout()) } }
      task t { input { env String s } command <<< echo ${#s} > size >>> output { File f = "size" } }
      workflow w { scatter (n in [131069, 131070]) { call fill { n } call t { s = fill.s } }
        output { Array[File] sizes = t.f } }"""

    with pytest.raises(ForerunError, match="the variable 's' has 131,072 bytes"):
        run_source(text)

    assert [path.read_text() for path in tmp_path.rglob("size")] == ["131069\n"]


def test_number_for_an_ignored_runtime_key_orders_calls(run_source, tmp_path):
    text = """task t { input { Int n } command <<< touch report >>> runtime { disks: n } output { File f = "report" } }
      workflow w { call echo { s = "bad" } call t { n = echo.constant } }"""

    with pytest.raises(ForerunError, match="echo"):
        run_source(ECHO + text)

    assert not list(tmp_path.rglob("report"))


@pytest.mark.parametrize("expression", ["checked[j]", "defined(echo.f[j])", "select_first([checked, true])"])
def test_unused_input_orders_calls_through_sections_and_indices(run_source, tmp_path, expression):
    check = "call echo { s = ids[i] } Boolean checked = defined(echo.f)"
    if "[j]" in expression:
        body = f"scatter (i in [0, 1]) {{ {check} }} scatter (j in [0, 1]) {{"
    else:
        body = f"scatter (j in [0, 1]) {{ Int i = j if (true) {{ {check} }}"

    with pytest.raises(ForerunError, match="/echo"):
        run_source(f"""{ECHO} task report {{ input {{ String s Boolean ready }}
            command <<< echo ~{{s}} > report.txt >>> output {{ File f = "report.txt" }} }}
          workflow w {{ Array[String] ids = ["good", "bad"]
            {body} call report {{ s = ids[j], ready = {expression} }} }}
            output {{ Array[File] reports = report.f }} }}""")

    assert [path.read_text() for path in tmp_path.rglob("report.txt")] == ["good\n"]


@pytest.mark.parametrize(
    ("output", "declaration", "inputs"),
    [
        ('Int n = read_json("f")', "", "f = check.f"),
        ('Int n = read_json("f")', "", "ready = defined(check.f)"),
        ("", "Boolean passed = read_boolean(check.f)", "f = check.f, ready = passed"),
        ("", "", "f = check.f, ready = read_boolean(check.f)"),
    ],
)
def test_sample_that_references_a_failed_expression_is_never_released(list_releases, output, declaration, inputs):
    releases = list_releases(f"""task check {{ command <<< echo NA > f >>> output {{ File f = "f" {output} }} }}
      task report {{ input {{ File? f Boolean? ready }} command <<< >>> }}
      workflow w {{ call check {declaration} scatter (s in ["a"]) {{ call report {{ {inputs} }} }} }}""")

    assert not releases


@pytest.mark.parametrize(
    "declaration",
    [
        'Boolean passed = select_first([if read_string(f) == "good" then true else None])',
        "Int n = 1 / (ceil(size(f)) - 4)",
        "Int n = ceil(ratio * 2)",
    ],
)
def test_sample_whose_unused_task_declaration_fails_is_never_released(list_releases, declaration):
    releases = list_releases(f"""task t {{ input {{ File f Float ratio }} {declaration} command <<< >>> }}
      task check {{ input {{ String s }} command <<< echo ~{{s}} > f; [ ~{{s}} = bad ] && echo nan || echo 1 >>>
        output {{ File f = "f" Float ratio = read_float(stdout()) }} }}
      workflow w {{ scatter (s in ["good", "bad"]) {{
        call check {{ s }} call t {{ f = check.f, ratio = check.ratio }} }} }}""")

    assert set(releases) == {"good"}


def test_disk_size_costs_no_appended_task(list_releases, tmp_path):
    releases = list_releases("""task t { input { File f Int extra Float factor = 2.5 }
        Float gigabytes = size(f, "GB") Int disk = ceil(gigabytes * factor / 2) + extra
        command <<< >>> runtime { disks: disk } }
      workflow w { scatter (s in ["a"]) { call echo { s } call t { f = echo.f, extra = ceil(size(echo.f)) + 1 } } }""")

    assert set(releases) == {"a"} and not list_appended_ids(tmp_path)


@pytest.mark.parametrize("array", ["flatten([[header], t.parts[0]])", "t.all[0]"])
def test_group_is_released_with_the_match_that_follows_a_host_file(run_source, client, array):
    result = run_source(f"""task t {{ input {{ File header }} command <<< touch a.vcf b.vcf >>>
        output {{ Array[File] parts = glob("*.vcf") Array[File] all = flatten([[header], glob("*.vcf")]) }} }}
      workflow w {{ File header = write_lines(["header"]) scatter (s in ["a"]) {{ call t {{ header }} }}
        output {{ File first = {array}[1] }} }}""")

    job_id = next(each for each in result.job_ids if "a" in client.iterate_released_groups(each))
    assert [path.rpartition("/")[2] for each in client.iterate_results(job_id) for path in each.files] == ["a.vcf"]


@pytest.mark.parametrize("body", ['if (defined(t.pair)) { call echo { s = "a" } }', "call echo { s = t.pair.left }"])
def test_condition_or_known_member_of_a_failed_call_releases_no_sample(list_releases, body):
    releases = list_releases(f"""task t {{ command <<< exit 1 >>> output {{ Pair[String, File] pair = ("a", "f") }} }}
      workflow w {{ call t scatter (s in ["a"]) {{ {body} }} }}""")

    assert not releases


@pytest.mark.parametrize(
    ("output", "expected_ids"),
    [
        ("Map[String, File] reports = as_map(zip(samples, t.f))", {"good/t"}),
        ("Array[Array[File]] reports = flatten([transpose([t.f])])", {"good/t"}),
        ("Array[File] reports = unzip(zip(samples, t.f)).right", {"good/t"}),
        ("Array[File] reports = transpose(transpose([t.f]))[0]", {"good/t"}),
        ("File manifest = write_lines(t.f)", {"good/t"}),
        ('String text = "files: ~{sep(",", t.f)}"', {"good/t"}),
    ],
)
def test_good_sample_is_released_with_its_part_of_an_output_that_has_no_value(list_releases, output, expected_ids):
    releases = list_releases(f"""task t {{ input {{ String s }} command <<< touch a.txt; [ ~{{s}} = good ] >>>
        output {{ File f = glob("*.txt")[0] }} }}
      workflow w {{ Array[String] samples = ["good", "bad"] scatter (s in samples) {{ call t {{ s }} }}
        output {{ {output} }} }}""")

    assert {each.partition("+")[0] for each in releases["good"]} == expected_ids


@pytest.mark.parametrize(
    ("output", "declaration", "body"),
    [
        ('Map[String, Int] m = {text: 1, "NA": 2}', "", ""),
        ("", 'Map[String, Int] m = {text: 1, "NA": 2}', "call t { f = check.f, text = check.text }"),
        ("", "", 'Map[String, Int] m = {check.text: 1, "NA": 2}'),
        ("", "", "call t { f = check.f, retries = read_int(check.f) }"),
        ("", "", "scatter (n in [read_int(check.f)]) { call t { f = check.f } }"),
        ("", "", "Int n = length([read_int(check.f)])"),
        ("", "Int n = (1, read_int(f)).left", "call t { f = check.f }"),
    ],
)
def test_sample_with_a_failing_part_of_an_expression_is_never_released(list_releases, output, declaration, body):
    releases = list_releases(f"""task check {{ input {{ String s }} command <<< echo ~{{s}} > f >>>
        output {{ File f = "f" String text = read_string("f") {output} }} }}
      task t {{ input {{ File f String text = "" Int retries = 0 }} {declaration}
        command <<< >>> runtime {{ maxRetries: retries }} }}
      workflow w {{ scatter (s in ["1", "NA"]) {{ call check {{ s }} {body} }} output {{}} }}""")

    assert set(releases) == {"1"}


@pytest.mark.parametrize("condition", ["true", 'pair.left == "alice"'])
def test_export_names_no_sample_after_a_scatter_without_calls(run_source, client, tmp_path, condition):
    result = run_source(f"""{ECHO} task copy {{ input {{ File f }} command <<< >>> }}
      task pedigree {{ command <<< echo bobby affected > f >>> output {{ File f = "f" }} }}
      workflow w {{ scatter (s in ["alice", "bobby"]) {{ String names = s }} call pedigree
        scatter (pair in zip(names, [1, 2])) {{ if ({condition}) {{ call copy {{ f = pedigree.f }} }} }} }}""")

    client.export_group(result.job_ids[-1], "alice", ledger=tmp_path / "ledger")

    text = (tmp_path / "ledger").read_text()
    assert not list_appended_ids(result.directory) and "pedigree" in text and "bobby" not in text


def test_failed_sample_does_not_block_a_scatter_over_select_all_of_read_values(list_releases):
    releases = list_releases("""struct Result { String name Int n }
      workflow w {
        scatter (s in ["1", "bad"]) { call echo { s } Result? result = Result { name: s, n: read_int(echo.f) } }
        scatter (item in select_all(result)) { call echo as report { s = item.name } } }""")

    assert any("report" in task_id for task_ids in releases.values() for task_id in task_ids)


@pytest.mark.parametrize("names", ['["good", "bad"]', '["good", "bad", "failed"]'])
def test_scatter_over_globbed_files_continues_their_groups(list_releases, names):
    releases = list_releases(f"""task t {{ input {{ String s }} command <<< touch ~{{s}}.bam; [ ~{{s}} != failed ] >>>
        output {{ File f = glob("*.bam")[0] }} }}
      workflow w {{ scatter (s in {names}) {{ call t {{ s }} }}
        scatter (f in t.f) {{ call echo {{ s = basename(f, ".bam") }} }}
        scatter (i in range(length(echo.f))) {{ call echo as last {{ s = read_string(echo.f[i]) }} }} }}""")

    assert releases == {"good": {"good/t+publish", "good/echo"}, "i-0": {"i-0/last"}}


@pytest.mark.parametrize(
    ("array", "added_groups"),
    [
        ("chromosomes", {"1+2", "X"}),
        ("[samples[0]]", set()),
        ('["S2"]', set()),
        pytest.param("read_lines(echo.f[0])", {"1+2"}, id="chromosomes_of_a_sample"),
    ],
)
def test_number_shares_a_group_only_if_both_scatters_have_one_source(run_source, array, added_groups):
    result = run_source(f"""{ECHO} workflow w {{
      Array[String] samples = ["1", "S2"] Array[String] chromosomes = ["1", "X"]
      scatter (s in samples) {{ call echo {{ s }} }} scatter (c in {array}) {{ call echo as joint {{ s = c }} }} }}""")

    assert {line["group"] for line in read_ledger(result.directory).values()} == {"1", "S2"} | added_groups


@pytest.mark.parametrize(("member", "expected_groups"), [("left", {"1"}), ("right", {"1", "1+2"})])
def test_origin_of_a_member_does_not_depend_on_the_scatters_variable(run_source, member, expected_groups):
    text = f"""{ECHO} workflow w {{ input {{ Array[Pair[String, String]] rows }}
      scatter (row in rows) {{ String id = row.left }} scatter (other in rows) {{ String cell = other.{member} }}
      scatter (s in id) {{ call echo {{ s }} }} scatter (s in cell) {{ call echo as check {{ s }} }} }}"""
    result = run_source(text, {"rows": [{"left": "1", "right": "1"}]})

    assert {line["group"] for line in read_ledger(result.directory).values()} == expected_groups


def test_origin_of_a_cell_does_not_depend_on_the_scatters_index(run_source):
    result = run_source(f"""{ECHO} workflow w {{ Array[Array[String]] rows = [["1"]]
      scatter (i in range(1)) {{ String id = rows[i][0] }} scatter (j in range(1)) {{ String cell = rows[j][0] }}
      scatter (s in id) {{ call echo {{ s }} }} scatter (s in cell) {{ call echo as check {{ s }} }} }}""")

    assert {line["group"] for line in read_ledger(result.directory).values()} == {"1"}


@pytest.mark.parametrize(
    ("samples", "declaration", "array", "is_shared"),
    [
        ("ids", "Array[String] printed = read_lines(echo.f)", "flatten(printed)", False),
        ("ids", "String chromosome = chromosomes[0]", "chromosome", False),
        ("ids", "", "if length(ids) > 0 then chromosomes else []", False),
        ("pair.left", "", "pair.right", False),
        ("rows[0]", "", "rows[1]", False),
        ("pair.left", "if (size(echo.f) > 0) { String kept = s }", "select_all(kept)", True),
        ("read_lines(sheet)", "", "flatten([read_lines(sheet)])", True),
        ('["1"]', "String name = s", "name", True),
        ("flatten([ids])", "", "transpose([ids])[0]", True),
        ("ids", "", "unzip(zip(ids, chromosomes)).left", True),
        ("ids", "", "unzip(zip(ids, chromosomes)).right", False),
        ("ids", "", "keys(as_map(zip(ids, chromosomes)))", True),
        ("ids", "", "[as_map(zip(ids, chromosomes))[ids[0]]]", False),
        ("ids", "scatter (row in zip(ids, chromosomes)) { String cell = row.left }", "flatten(cell)", True),
        ("ids", "scatter (row in cross(ids, chromosomes)) { String cell = row.right }", "flatten(cell)", False),
    ],
)
def test_number_shares_a_group_only_if_its_text_has_one_origin(run_source, samples, declaration, array, is_shared):
    result = run_source(f"""{ECHO} workflow w {{ Array[String] ids = ["1"] Array[String] chromosomes = ["1"]
      Pair[Array[String], Array[String]] pair = (ids, chromosomes) Array[Array[String]] rows = [ids, chromosomes]
      File sheet = write_lines(ids) scatter (s in {samples}) {{ call echo {{ s }} {declaration} }}
      scatter (c in {array}) {{ call echo as joint {{ s = c }} }} }}""")

    assert ({line["group"] for line in read_ledger(result.directory).values()} == {"1"}) == is_shared


@pytest.mark.parametrize(
    ("tumors", "array", "expected_groups"),
    [
        ('["T1", "bad"]', "tumor.f", {"N1", "N2", "T1"}),
        ('["bad"]', "tumor.f", {"N1", "N2"}),
        ('["T1", "bad"]', "flatten(tumor.all)", {"N1", "N2", "T1"}),
        ('["T1"]', "[tumor.f[0], merge.f]", set()),
    ],
)
def test_unknown_item_withholds_no_group_of_an_unrelated_scatter(list_releases, tumors, array, expected_groups):
    releases = list_releases(f"""task t {{ input {{ String s Array[File] panel = [] }}
        command <<< touch ~{{s}}.bam log; [ ~{{s}} != bad ] >>>
        output {{ File f = glob("*.bam")[0] Array[File] all = glob("*.bam") File log = "log" }} }}
      workflow w {{ Array[Array[String]] sheet = [["N1", "N2"], {tumors}]
        scatter (s in sheet[0]) {{ call t as normal {{ s }} }}
        scatter (s in sheet[1]) {{ call t as tumor {{ s, panel = normal.log }} }}
        call t as merge {{ s = "bad", panel = normal.log }}
        scatter (f in {array}) {{ call echo {{ s = basename(f, ".bam") }} }} }}""")

    assert set(releases) == expected_groups


@pytest.mark.parametrize("result", ["good", "bad"])
@pytest.mark.parametrize(
    "body", ["scatter (c in checked) { call echo as check { s = result } }", "call library.check { checked, result }"]
)
def test_groups_of_equal_items_wait_for_each_other(list_releases, tmp_path, body, result):
    (tmp_path / "library.wdl").write_text(f"""version 1.2
      {ECHO} workflow check {{ input {{ Array[String] checked String result }}
        scatter (c in checked) {{ call echo {{ s = result }} }} output {{}} }}""")

    releases = list_releases(f"""import "../library.wdl"
      workflow w {{ Array[String] samples = ["1", "2"] Array[String] checked = ["1"] String result = "{result}"
        scatter (s in samples) {{ call echo {{ s }} }} {body} }}""")

    assert set(releases) == ({"1", "1+2", "2"} if result == "good" else {"2"})


@pytest.mark.parametrize("header", ["(s in names) {", "(i in range(length(names))) { String s = names[i]"])
@pytest.mark.parametrize("name", ["carol", "bobby", ""])
def test_export_names_no_sample_that_a_scatter_without_calls_filters_out(run_source, client, tmp_path, header, name):
    result = run_source(f"""task copy {{ input {{ File f }} command <<< >>> }}
      task pedigree {{ command <<< echo bobby affected > f >>> output {{ File f = "f" }} }}
      workflow w {{ Array[String] names = ["alice", "bobby", "../a//", "# none ", "{name}"] call pedigree
        scatter {header} if (s == "alice") {{ String kept = s }} }}
        scatter (word in ["pedigree"]) {{ String option = "--" + word }}
        scatter (name in select_all(kept)) {{ call copy {{ f = pedigree.f }} }} }}""")

    client.export_group(result.job_ids[-1], "alice", ledger=tmp_path / "ledger")

    text = (tmp_path / "ledger").read_text()
    assert not list_appended_ids(result.directory) and "pedigree" in text and "bobby" not in text


@pytest.mark.parametrize("name", ["alice", "Ольга"])
def test_export_names_no_filtered_sample_with_an_equal_id_segment(run_source, client, tmp_path, name):
    result = run_source(f"""task copy {{ input {{ File f }} command <<< >>> }}
      task pedigree {{ command <<< echo Мария affected > f >>> output {{ File f = "f" }} }}
      workflow w {{ call pedigree scatter (s in ["alice", "Мария", "Ольга"]) {{
        if (s == "{name}") {{ String kept = s }} }}
        scatter (name in select_all(kept)) {{ call copy {{ f = pedigree.f }} }} }}""")

    client.export_group(result.job_ids[-1], name, ledger=tmp_path / "ledger")

    text = str([json.loads(line) for line in (tmp_path / "ledger").read_text().splitlines()])
    assert "Мария" not in text


@pytest.mark.parametrize(
    ("declaration", "array", "expected_groups"),
    [
        ("String names = read_string(tumor.f)", "names", {"T1"}),
        ("Array[String] names = read_lines(tumor.f)", "flatten(names)", {"T1"}),
        ("if (size(tumor.f) > 0) { String kept = s }", "select_all(kept)", {"T1", "N1"}),
        ('if (size(tumor.f) > 0) { String kept = sub(s, "bad", "N1") }', "select_all(kept)", {"T1"}),
        (
            """if (size(tumor.f) > 0) { String kept = "~{s}~{if s == 'T1' then '' else 1}" }""",
            "select_all(kept)",
            {"T1"},
        ),
        pytest.param(
            'String names = sub(read_string(tumor.f), "T1", "pool")',
            "names",
            {"pool"},
            id="known_string_names_no_sample",
        ),
    ],
)
def test_unknown_string_withholds_each_group_that_it_could_name(list_releases, declaration, array, expected_groups):
    releases = list_releases(f"""workflow w {{ scatter (s in ["N1"]) {{ call echo as normal {{ s }} }}
      scatter (s in ["T1", "bad"]) {{ call echo as tumor {{ s }} {declaration} }}
      scatter (s in {array}) {{ call echo as check {{ s }} }} }}""")

    assert set(releases) == expected_groups


def test_scatter_without_a_known_string_withholds_every_named_group(list_releases):
    releases = list_releases("""workflow w { scatter (s in ["N1"]) { call echo as normal { s } }
      scatter (s in ["bad"]) { call echo as tumor { s } String names = read_string(tumor.f) }
      scatter (s in names) { call echo as check { s } } }""")

    assert not releases


@pytest.mark.parametrize(
    ("prefix", "body"),
    [("", "scatter (s in names) { call echo as check { s } }"), ("S", "call library.check { names }")],
)
def test_unknown_item_withholds_the_group_that_it_could_equal(list_releases, tmp_path, prefix, body):
    (tmp_path / "library.wdl").write_text(f"""version 1.2
      {ECHO} workflow check {{ input {{ Array[String] names }}
        scatter (s in names) {{ call echo {{ s }} }} output {{}} }}""")

    releases = list_releases(f"""import "../library.wdl"
      workflow w {{ scatter (s in ["{prefix}1", "{prefix}2"]) {{ call echo {{ s }} }}
        scatter (i in [0, 1]) {{ call echo as identify {{ s = if i == 0 then "{prefix}1" else "bad" }}
          String names = read_string(identify.f) }} {body} }}""")

    assert set(releases) == {f"{prefix}1", f"{prefix}1+2", "i-0"}


def test_filtered_samples_add_no_task_each(run_source):
    result = run_source(f"""{ECHO} workflow w {{
      scatter (name in prefix("NA", range(10))) {{ if (name == "NA0") {{ String kept = name }} }}
      scatter (s in select_all(kept)) {{ call echo {{ s }} }} }}""")

    assert len(read_ledger(result.directory)) <= 2


COUNTS = """
  task count { input { String s } command <<< echo ~{s} > name; [ ~{s} = bob ] && echo 0 > n || echo 5 > n >>>
    output { String name = read_string("name") Int n = read_int("n") OUTPUT } }
  workflow w { Int? given = 5 Array[String] samples = ["ann", "bob"]
    scatter (s in samples) { call count { s } INNER } OUTER output {} }"""


@pytest.mark.parametrize(
    ("position", "text"),
    [
        ("INNER", "Int scale = select_first([given, 10 / count.n])"),
        ("INNER", "Int scale = length([if true then 10 / count.n else 0])"),
        ("INNER", "Array[Int] scales = [count.n, (1, 10 / count.n).left]"),
        ("OUTPUT", "Int scale = select_first([5, 10 / n])"),
        ("OUTER", "scatter (row in zip(samples, count.n)) { Int scale = 10 / row.right }"),
        ("OUTER", "scatter (row in zip(count.name, count.n)) { Int scale = 10 / row.right }"),
        ("OUTER", "scatter (row in as_pairs(as_map(zip(samples, count.n)))) { Int scale = 10 / row.right }"),
    ],
)
def test_sample_is_not_released_before_a_pending_division_fails(list_releases, position, text):
    releases = list_releases(re.sub("INNER|OUTER|OUTPUT", lambda match: text * (match[0] == position), COUNTS))

    assert set(releases) == {"ann"}


def test_safe_operands_and_scatters_without_calls_cost_no_appended_task(list_releases, tmp_path):
    releases = list_releases(
        COUNTS.replace("OUTPUT", "Int scale = select_first([5, n])")
        .replace("INNER", "Int scale = if true then select_first([given, count.n + 1]) else [10 / count.n][0]")
        .replace("OUTER", "scatter (name in select_all(count.name)) { String copy = name }")
    )

    assert set(releases) == {"ann", "bob"} and not list_appended_ids(tmp_path)


@pytest.mark.parametrize(
    ("others", "expected_groups"),
    [
        ('zip(["bad", "ann"], ["bad", "2"])', {"ann", "cyd"}),
        ('zip(["cyd", "ann"], ["bad", "2"])', {"ann"}),
    ],
)
def test_read_value_of_a_chosen_map_depends_on_its_key_in_each_map(list_releases, others, expected_groups):
    releases = list_releases(f"""workflow w {{ Array[String] names = ["ann", "bad", "cyd"]
      scatter (s in names) {{ call echo {{ s }} String text = read_string(echo.f) }}
      scatter (i in range(2)) {{ Pair[String, String] row = {others}[i] String key = row.left
        call echo as other {{ s = row.right }} String other_text = read_string(other.f) }}
      Map[String, String] texts = if false then as_map(zip(key, other_text)) else as_map(zip(names, text))
      scatter (s in names) {{ call echo as report {{ s = texts[s] }} }} }}""")

    assert set(releases) - {"i-1"} == expected_groups


def test_read_value_of_a_selected_map_is_not_blocked_by_another_sample(list_releases):
    releases = list_releases("""workflow w { Array[String] names = ["ann", "bad"] Map[String, String]? given = None
      scatter (s in names) { call echo { s } String text = read_string(echo.f) }
      Map[String, String] texts = select_first([given, as_map(zip(names, text))])
      scatter (s in names) { call echo as report { s = texts[s] } } }""")

    assert set(releases) == {"ann"}


def test_concatenation_in_a_pending_scatter_without_calls_costs_no_appended_task(list_releases, tmp_path):
    outer = 'scatter (name in select_all(count.name)) { String plot = name + ".png" }'
    releases = list_releases(re.sub("INNER|OUTPUT", "", COUNTS).replace("OUTER", outer))

    assert set(releases) == {"ann", "bob"} and not list_appended_ids(tmp_path)


def test_failed_declarations_of_names_with_equal_id_segments_withhold_no_other_sample(list_releases):
    releases = list_releases("""workflow w { Array[String] samples = ["ann", "Høie", "Håie"]
      call echo as first { s = "30" } Map[String, Int] depths = {"ann": read_int(first.f)}
      scatter (s in samples) { Int depth = depths[s] }
      scatter (row in zip(samples, depth)) { call echo { s = "~{row.right}" } Int n = read_json(echo.f) } }""")

    assert len(releases) == 1


def test_names_with_equal_id_segments_keep_their_groups(run_source, client, tmp_path):
    result = run_source("""task copy { input { File f } command <<< >>> }
      task pedigree { command <<< echo Håie affected > f >>> output { File f = "f" } }
      workflow w { call pedigree scatter (s in ["Høie", "Håie", "H_ie_2"]) { call copy { f = pedigree.f } }
        scatter (s in ["Håie"]) { call copy as check { f = pedigree.f } } }""")

    client.export_group(result.job_ids[-1], "Høie", ledger=tmp_path / "ledger")

    groups = {task_id: line["group"] for task_id, line in read_ledger(result.directory).items() if "group" in line}
    assert groups == {"H_ie/copy": "Høie", "H_ie_2/copy": "Håie", "H_ie_2/check": "Håie", "H_ie_2_2/copy": "H_ie_2"}
    assert "Håie" not in str([json.loads(line) for line in (tmp_path / "ledger").read_text().splitlines()])


@pytest.mark.parametrize("byte_count", [10, 100_000])
def test_call_that_reads_the_source_of_a_value_releases_its_group(list_releases, byte_count):
    releases = list_releases(f"""task align {{ command <<< head -c {byte_count} /dev/zero > bam; echo 7 > count >>>
        output {{ File bam = "bam"  Int count = read_int("count") }} }}
      task report {{ input {{ File bam  Int count }} command <<< wc -c < ~{{bam}}; echo ~{{count}} >>>
        output {{ File out = stdout() }} }}
      workflow w {{ scatter (s in ["s1"]) {{ call align  call report {{ bam = align.bam, count = align.count }} }}
        output {{ Array[File] reports = report.out }} }}""")

    assert set(releases) == {"s1"}
