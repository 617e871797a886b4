"""A call commits exactly if the calls that it references have, apart from other samples' items of a gathered array."""

import re
from functools import cache
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import WDL
from WDL import Tree

from forerun import ForerunError
from forerun.wdl import dependencies, ordering
from forerun.wdl.calls import CallOptions
from forerun.wdl.document import Invocation
from forerun.wdl.planner import PLACEHOLDER_STEP, JobPlanner
from tests.wdl.test_workflows import read_ledger

LIBRARY = """version 1.2
struct Holder { File? f Int n Array[File]? files }
task t {
  input { String tag File? file Boolean ready = true Int disk = 1 Boolean flag = true Array[File] files = [] }
  command <<< echo ~{flag} > out; case tag=~{tag} in *fails) exit 1; esac >>>
  runtime { disks: disk }
  output { File f = "out" Int n = 1 }
}
workflow nested {
  input { String tag File? file Boolean ready = true Int disk = 1 Boolean flag = true Array[File] files = [] }
  call t as side { tag }
  call t { tag = "inner", file }
  output { File f = t.f Int n = 1 }
}"""
COHORT = """version 1.2
import "library.wdl"
workflow cohort {
  input { Array[String] tags Array[File] files Array[File] ready = [] }
  scatter (i in range(length(tags))) { call library.t { tag = tags[i], file = files[i] } }
  call library.t as summary { tag = "inner", files = t.f }
  output { Array[File] f = t.f Array[String] names = tags Boolean done = true }
}"""
IMPORTS = 'import "../library.wdl" import "../cohort.wdl"\n'
SAMPLES = range(3)

# Each is sample i's item of the gathered array `@.f`.
ITEMS = [
    "@.f[i]",
    "select_all(@.f)[i]",
    "flatten([@.f, @.f])[i + 3]",
    "zip(ids, @.f)[i].right",
    "cross(@.f, [1, 2])[2 * i + 1].left",
    "transpose([@.f, @.f])[i][1]",
    "unzip(zip(@.f, ids)).left[i]",
    "as_map(zip(ids, @.f))[ids[i]]",
    "as_pairs(as_map(zip(ids, @.f)))[i].right",
    "values(as_map(zip(ids, @.f)))[i]",
    "collect_by_key(zip(ids, @.f))[ids[i]][0]",
    "chunk(@.f, 2)[i / 2][i % 2]",
    "select_first([@.f, []])[i]",
    "(if i < 0 then [] else @.f)[i]",
    '{"key": @.f}["key"][i]',
    "(1, @.f).right[i]",
]
# Each is true, whatever the file `@` holds.
CONDITIONS = [
    "defined(@)",
    'basename(@) == "out"',
    "size(@) >= 0",
    "length([@]) == 1",
    "(true || defined(@))",
    "(if true then true else defined(@))",
    "(@, true).right",
    "[defined(@), true][1]",
    '"~{@}" != ""',
]


@pytest.fixture
def write_workflow(tmp_path):
    (tmp_path / "library.wdl").write_text(LIBRARY)
    (tmp_path / "cohort.wdl").write_text(COHORT)
    (tmp_path / "source").mkdir()

    def write_body(body):
        text = f'version 1.2\n{IMPORTS}workflow w {{ Array[String] ids = ["a", "b", "c"]\n{body}\noutput {{}} }}'
        (path := tmp_path / "source/main.wdl").write_text(text)
        return path

    return write_body


def generate_body(random):
    """Within a scatter, it uses only the iteration's own item of a gathered array."""
    shared_files, shared_flags, gathered_calls, gathered_flags, blocks, failed_tags = [], ["true"], [], [], [], set()
    for block_index in range(6):
        is_scatter = random.random() < 0.6
        files, flags, lines = shared_files, shared_flags, []
        whole_flags = [f"length({name}.f) == 3" for name in gathered_calls]
        if is_scatter:
            files = files + [random.choice(ITEMS).replace("@", name) for name in gathered_calls]
            flags, whole_flags = flags + [f"{name}[i]" for name in gathered_flags], []
            collection = random.choice(["ids", "ids", *(f"{name}.f" for name in gathered_calls)])
        for name in (f"c{block_index}_{index}" for index in range(random.randint(1, 2))):
            candidates = flags + whole_flags + [random.choice(CONDITIONS).replace("@", file) for file in files]
            flag, condition, variable = random.choices(candidates, k=3)
            inputs = [f"ready = {flag}", f"flag = {flag}", f"disk = if {flag} then 1 else 2"]
            inputs = random.sample(inputs, random.randint(0, 1))
            inputs += [f"file = {random.choice(files)}"] if files and random.random() < 0.4 else []
            index, failed_index = "i" if is_scatter else "0", random.randrange(9)
            failed_tags.add(f"{name}-{failed_index}")
            inputs.append(f'tag = "{name}-~{{{index}}}" + (if {index} == {failed_index} then "fails" else "")')
            call = f"call library.{random.choice(['t', 't', 'nested'])} as {name} {{ {', '.join(inputs)} }}"
            if random.random() < 0.3:
                lines.append(f"if ({condition}) {{ {call} Boolean {name}_defined = defined({name}.f) }}")
                variable = f"select_first([{name}_defined, true])"
            else:
                lines.append(call)
                files.append(f"{name}.f")
                flags.append(f"{name}.n == 1")
                gathered_calls += [name] * is_scatter
            lines.append(f"Boolean {name}_flag = {variable}")
            flags.append(f"{name}_flag")
            gathered_flags += [f"{name}_flag"] * is_scatter
        text = "\n".join(lines)
        blocks.append(f"scatter (i in range(length({collection}))) {{\n{text}\n}}" if is_scatter else text)
    return "\n".join(blocks), failed_tags


def list_expected_tags(path, failed_tags):
    """The reference: miniwdl's dependency graph, with one instance of a scattered node for each sample."""
    nodes = {}

    def add_nodes(body, section_ids, is_scattered):
        for node in body:
            has_samples = is_scattered or isinstance(node, Tree.Scatter)
            dependency_ids = [re.sub("^(gather-)+", "", each) for each in node.workflow_node_dependencies]
            nodes[node.workflow_node_id] = node, dependency_ids + section_ids, has_samples
            add_nodes(getattr(node, "body", ()), [node.workflow_node_id], has_samples)

    @cache
    def has_succeeded(node_id, sample):
        node, dependency_ids, has_samples = nodes[node_id]
        if isinstance(node, Tree.Call) and f"{node.name}-{sample * has_samples}" in failed_tags:
            return False
        samples = [sample] if has_samples else SAMPLES
        return all(has_succeeded(each, index) for each in dependency_ids for index in samples)

    add_nodes(WDL.load(str(path)).workflow.body, [], False)
    return {
        f"{node.name}-{sample * has_samples}"
        for node_id, (node, _, has_samples) in nodes.items()
        for sample in SAMPLES
        if isinstance(node, Tree.Call) and has_succeeded(node_id, sample)
    }


def list_tags(commands):
    return {re.search(r"tag=(\S+)", command)[1] for command in commands} - {"inner"}


def simulate_appends(path, random=None):
    """Return the tags of the calls that have committed after each append. random lets only some commit meanwhile."""
    planner, rounds = JobPlanner(Invocation(path, {}), CallOptions(), path.parent / "files"), []
    file_set, committed_ids = SimpleNamespace(files=[SimpleNamespace(path="_work/out", size=1)]), {}
    append = planner.plan_append()
    while True:
        assert not planner.expansion.errors
        assert not any(line["command"].startswith("echo 'The call needs") for line in append.lines), "not kept"
        calls = (line for line in append.lines if line["id"] != f"{PLACEHOLDER_STEP}/workflow")
        assert all("group" in line for line in calls if "/" in line["id"]), "its group was complete"
        planner.record_append(append)
        is_idle = True
        for line in planner.lines.values():
            is_ready = committed_ids.keys() >= {*line.get("inputs", ()), *line.get("after", ())}
            if is_ready and line["id"] not in committed_ids and not re.search("fails in|^echo", line["command"]):
                if random and not append.is_last and random.random() < 0.5:
                    is_idle = False
                else:
                    committed_ids[line["id"]] = None
        if any(line["step"] != PLACEHOLDER_STEP for line in append.lines) or random:
            rounds.append(
                list_tags(task.command for key, task in planner.history.tasks.items() if key in committed_ids)
            )
        planner.add_results(dict.fromkeys(committed_ids, file_set), is_idle)
        if append.is_last:
            assert not planner.plan_append().lines and (planner.expansion.is_complete or planner.results.failed_ids)
            return rounds
        append = planner.plan_append(is_idle)


@pytest.mark.parametrize("seed", range(60))
def test_generated_workflow_commits_the_calls_of_the_reference(write_workflow, seed):
    body, failed_tags = generate_body(Random(seed))
    path = write_workflow(body)

    for random in None, Random(seed):
        assert simulate_appends(path, random)[-1] == list_expected_tags(path, failed_tags), body


@pytest.mark.parametrize("seed", range(60, 63))
def test_generated_workflow_commits_the_calls_of_the_reference_on_a_cluster(write_workflow, run_source, tmp_path, seed):
    body, failed_tags = generate_body(Random(seed))
    path = write_workflow(body)

    with pytest.raises(ForerunError, match="Repeat to continue"):
        run_source(path.read_text().partition("\n")[2])

    ledger = read_ledger(next((tmp_path / "runs").glob("*-w")))
    assert list_tags(line["command"] for line in ledger.values()) == list_expected_tags(path, failed_tags)


ALIGN = 'scatter (tag in ["inner", "fails", "inner"]) { call library.t as align { tag } }\n'
REPORT = "call library.t { tag = ids[i], %s }"


@pytest.mark.parametrize(
    "body",
    [
        *(f"scatter (i in range(3)) {{ {REPORT} }}" % f"ready = defined({each})" for each in ITEMS),
        f"Array[Int] indices = range(length(@.f)) scatter (i in indices) {{ {REPORT % 'disk = indices[i]'} }}",
        "scatter (pair in zip(ids, @.f)) { call library.t { tag = pair.left } }",
        """scatter (f in @.f) { Holder holder = Holder { f: f, n: 1 } }
        scatter (i in range(3)) { call library.t { tag = ids[i], disk = holder[i].n } }""",
        """Holder holder = Holder { n: 1, files: @.f }
        scatter (i in range(3)) {
          call library.t { tag = ids[i], ready = defined(select_first([holder.files])[i]) } }""",
        "scatter (row in transpose([ids, prefix('', @.f)])) { call library.t { tag = row[0] } }",
        "scatter (row in transpose(flatten([[ids], [prefix('', @.f)]]))) { call library.t { tag = row[0] } }",
        pytest.param(
            "scatter (row in transpose(flatten(chunk([ids, prefix('', @.f)], 1)))) { call library.t { tag = row[0] } }",
            id="transposed_chunks",
        ),
        """Array[Array[String]] columns = [ids, prefix("", @.f)] Array[Array[String]] rows = transpose(columns)
        scatter (i in range(3)) { call library.t { tag = rows[i][0] } }""",
        "call cohort.cohort as c { tags = ids, files = @.f }",
        """call cohort.cohort as c { tags = ["inner", "inner", "inner"], files = @.f }
        scatter (i in range(3)) { call library.t { tag = ids[i], file = c.f[i], ready = c.names[i] != "" } }""",
        """scatter (f in @.f) { call library.t as next { tag = "inner", ready = defined(f) } }
        scatter (pair in zip(ids, select_all(next.f))) { call library.t { tag = pair.left, file = pair.right } }""",
    ],
)
def test_failed_sample_blocks_only_its_own_report(write_workflow, body):
    assert simulate_appends(write_workflow(ALIGN + body.replace("@", "align")))[-1] == {"a", "c"}


@pytest.mark.parametrize(
    ("map_type", "expression", "item"),
    [
        ("Map[String, File]", "as_map(zip([7, 8, 9], align.f))", 'files["~{i + 7}"]'),
        ("Map[String, File]", "as_map(zip([7, 8, 9], align.f))", "files[i + 7]"),
        ("Map[String, File]", "as_map(zip([7, 8, 9], align.f))", "as_pairs(files)[i].right"),
        ("Map[Int, File]", 'as_map(zip(["2", "1", "0"], align.f))', "values(files)[i]"),
        ("Map[String, Array[File]]", "collect_by_key(zip([7, 8, 7], align.f))", 'files["~{7 + i % 2}"][i / 2]'),
    ],
)
def test_item_of_a_map_with_coerced_keys_depends_on_its_sample(write_workflow, map_type, expression, item):
    body = f"""{ALIGN} {map_type} files = {expression}
      scatter (i in range(3)) {{ call library.t {{ tag = ids[i], ready = defined({item}) }} }}"""

    assert simulate_appends(write_workflow(body))[-1] == {"a", "c"}


@pytest.mark.parametrize(
    "choice",
    [
        "if false then other else own",
        "select_first([own, other])",
        "(if false then [other] else [own])[0]",
        "select_first([[[own]], [[other]], []])[0][0]",
        "(if true then [(1, own)] else [(2, other)])[0].right",
        '(if true then {"x": own} else {"x": other})["x"]',
        '(if true then as_map([("y", own), ("x", own)]) else as_map([("x", other)]))["x"]',
        '{"y": other, "x": own}["x"]',
    ],
)
@pytest.mark.parametrize(("keys", "expected"), [('["b", "a"]', {"a", "c"}), ('["c", "z"]', {"a"})])
def test_item_of_a_chosen_map_depends_on_its_key_in_each_map(write_workflow, choice, keys, expected):
    body = f"""{ALIGN} scatter (tag in ["fails", "inner"]) {{ call library.t as realign {{ tag }} }}
      Map[String, File] own = as_map(zip(ids, align.f)) Map[String, File] other = as_map(zip({keys}, realign.f))
      Map[String, File] files = {choice}
      scatter (i in range(3)) {{ call library.t {{ tag = ids[i], ready = defined(files[ids[i]]) }} }}"""

    assert simulate_appends(write_workflow(body))[-1] == expected


@pytest.mark.parametrize("key_type", ["String", "Float"])
def test_item_of_a_chosen_map_with_coerced_keys_depends_on_its_sample(write_workflow, key_type):
    body = f"""{ALIGN} Map[{key_type}, String] defaults = as_map(zip([7, 8, 9], ids))
      Map[{key_type}, String]? given = None
      Map[{key_type}, String] paths = select_first([given, as_map(zip([7, 8, 9], prefix("", align.f))), defaults])
      scatter (i in range(3)) {{ call library.t {{ tag = ids[i], ready = defined(paths[i + 7]) }} }}"""

    assert simulate_appends(write_workflow(body))[-1] == {"a", "c"}


@pytest.mark.parametrize(
    ("declarations", "file"),
    [
        (
            """scatter (tag in ["fails", "inner"]) { call library.t as realign { tag } }
            Pair[Int, Map[String, File]] other = (1, as_map(zip(["b", "a"], realign.f)))""",
            "(if false then other else (2, as_map(zip(ids, align.f)))).right[ids[i]]",
        ),
        (
            "scatter (f in align.f) { scatter (j in range(2)) { File copy = f } }",
            "transpose(copy)[0][i]",
        ),
    ],
    ids=["nested_maps", "transposed_copies"],
)
def test_rearranged_item_is_not_blocked_by_another_sample(write_workflow, declarations, file):
    body = f"""{ALIGN} {declarations}
      scatter (i in range(3)) {{ call library.t {{ tag = ids[i], ready = defined({file}) }} }}"""

    assert simulate_appends(write_workflow(body))[-1] == {"a", "c"}


@pytest.mark.parametrize(
    ("declarations", "columns"),
    [
        ("", "chunk(flatten(columns), 3)"),
        ("", "chunk(columns, 2)[0]"),
        ("", "unzip(zip(columns, [1, 2])).left"),
        ("", 'values(as_map(zip(["id", "path"], columns)))'),
        ("", "collect_by_key(zip([1, 1], columns))[1]"),
        ("", "transpose(transpose([columns]))[0]"),
        ("scatter (k in range(2)) { Array[String] copy = columns[k] }", "copy"),
        ("scatter (column in columns) { scatter (text in column) { String cell = text } }", "cell"),
        ("scatter (k in range(2)) { scatter (i in range(3)) { String cell = columns[k][i] } }", "cell"),
    ],
)
def test_transposed_row_depends_on_each_cell_of_its_sample(write_workflow, declarations, columns):
    body = f"""{ALIGN} Array[Array[String]] columns = [ids, prefix("", align.f)] {declarations}
      scatter (row in transpose({columns})) {{ call library.t {{ tag = row[0] }} }}"""

    assert simulate_appends(write_workflow(body))[-1] == {"a", "c"}


@pytest.mark.parametrize(
    ("declarations", "rows"),
    [
        ("", "shard.f"),
        ("", "flatten([shard.f, shard.f])"),
        ("", "copy"),
        ("scatter (i in range(3)) { Array[File] row = [shard.f[i][0], shard.f[i][1]] }", "row"),
        ("scatter (files in shard.f) { Array[File] row = files }", "row"),
        ("scatter (files in shard.f) { scatter (file in files) { File cell = file } }", "cell"),
    ],
)
def test_transposed_samples_stay_independent(write_workflow, declarations, rows):
    body = f"""scatter (tag in ["inner", "fails", "inner"]) {{
        scatter (j in range(2)) {{ call library.t as shard {{ tag }} }} scatter (f in shard.f) {{ File copy = f }} }}
      {declarations} scatter (i in range(3)) {{ call library.t {{ tag = ids[i], file = transpose({rows})[0][i] }} }}"""

    assert simulate_appends(write_workflow(body))[-1] == {"a", "c"}


@pytest.mark.parametrize(
    "body",
    [
        'if (length(align.f) == 3) { call library.t { tag = "report" } }',
        """if (length(align.f) == 0) { call library.t as skipped { tag = "inner" } }
        call library.t after skipped { tag = "report" }""",
        "call cohort.cohort as c { tags = ids, files = [index.f, index.f, index.f], ready = align.f }",
        """call cohort.cohort as c { tags = ["inner", "fails"], files = [index.f, index.f] }
        scatter (tag in ids) { call library.t { tag, ready = c.done } }""",
    ],
)
def test_failed_sample_blocks_a_reference_to_all_samples(write_workflow, body):
    assert not any(simulate_appends(write_workflow(f'{ALIGN} call library.t as index {{ tag = "inner" }} {body}')))


def test_reference_to_an_ancestor_costs_no_append(write_workflow):
    body = """call library.t as index { tag = "index" }
      scatter (tag in ids) {
        call library.t as align { tag, file = index.f }
        call library.t as sort { tag, file = align.f, disk = ceil(size(align.f) + size(index.f)) }
        File bam = select_first([sort.f, align.f])
        call library.t { tag, file = bam, flag = basename(index.f) == "out", disk = align.n }
      }
      call library.t as joint { tag = "joint", files = bam }
      scatter (f in align.f) { call library.t as report { tag = "report", file = joint.f } }"""

    assert simulate_appends(write_workflow(body)) == [{"index", "a", "b", "c", "joint", "report"}]


def test_reference_of_each_sample_to_all_samples_takes_linear_time(write_workflow, monkeypatch):
    visit, iterate_task_ids = Mock(side_effect=str), ordering.iterate_task_ids
    monkeypatch.setattr(ordering, "iterate_task_ids", lambda each: map(visit, iterate_task_ids(each)))
    body = """scatter (i in range(100)) { call library.t as align { tag = "inner" } }
      call library.t as joint { tag = "inner", files = align.f }
      scatter (i in range(100)) { call library.t { tag = "~{i}", file = joint.f, disk = length(align.f) } }"""

    assert len(simulate_appends(write_workflow(body))[-1]) == 100
    assert visit.call_count < 1000


def test_pending_collection_is_indexed_once_for_all_lookups(write_workflow, monkeypatch):
    monkeypatch.setattr(dependencies, "_iterate_sources", iterate_sources := Mock(wraps=dependencies._iterate_sources))
    body = """scatter (i in range(20)) { call library.t as align { tag = "inner" } }
      Map[Int, Int] numbers = as_map(zip(range(20), align.n))
      scatter (i in range(20)) { call library.t { tag = "~{i}-~{numbers[i]}" } }"""

    assert len(simulate_appends(write_workflow(body))[-1]) == 20
    assert iterate_sources.call_count == 1


def test_scatter_over_the_keys_of_a_struct_with_a_gathered_output(write_workflow):
    body = """scatter (i in range(2)) { call library.t as align { tag = "inner" } }
      Holder holder = Holder { n: 1, files: align.f } scatter (tag in keys(holder)) { call library.t { tag } }"""

    assert simulate_appends(write_workflow(body))[-1] == {"f", "n", "files"}


def test_keys_of_chosen_maps_are_encoded_once_for_all_lookups(write_workflow, monkeypatch):
    monkeypatch.setattr(dependencies, "_encode_key", encode_key := Mock(wraps=dependencies._encode_key))
    body = """scatter (i in range(50)) { call library.t as align { tag = "inner" } }
      Map[Int, File] first = as_map(zip(range(50), align.f)) Map[Int, File] second = as_map(zip(range(50), align.f))
      scatter (i in range(50)) { call library.t { tag = "a", file = (if i < 9 then first else second)[i] } }"""

    assert simulate_appends(write_workflow(body))[-1] == {"a"}
    assert encode_key.call_count < 50 * 50
