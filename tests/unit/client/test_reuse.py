"""Which differences between two jobs prevent reuse."""

import os
from hashlib import sha256

import pytest
from msgspec.structs import replace

from forerun.client.reuse.encoding import attach_plans
from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.log_columns import LogColumns
from forerun.client.reuse.planner import select_candidates
from forerun.client.reuse.sources import SourceJob
from forerun.client.reuse.trees import TreeComparison
from forerun.job.compile.compiler import compile_tasks
from forerun.job.compile.external_files import MAX_INLINE_ENTRY_COUNT
from forerun.job.format.reuse import REUSE_PLAN_FORMAT
from forerun.job.format.spec import SANDBOX_VERSION
from forerun.messages.trees import Donors
from forerun.outputs import FileSet, OutputFile
from forerun.partition.reuse.candidates import CandidateTable
from forerun.sink.records import CommandRecord, CommitBatch, TreePin
from forerun.tools.names import name_large_file, name_proxy
from forerun.tools.sets import ToolSet, encode_tool_set
from forerun.trees.versions import SYSTEM, TreeId, TreeReport

RECORD = CommandRecord(0, 0, 0, b"", b"", b"", SANDBOX_VERSION)
OLD, NEW, THIRD = (TreeId(name, name, name) for name in (b"old", b"new", b"third"))
OLD_COPY = TreeId(b"old", b"copy", b"copy")  # It has other modification times.
HEADER = {"mounts": ["/reference"], "environment": {"MODE": "strict"}}
CALL = {"id": "call", "inputs": ["a", "b"], "command": "call --depth 10", "outputs": ["x"], "files": {"r": "reads"}}


def create_donors(changes=()):
    """Each tree is OLD on two workers, unless changes lists its version on each worker. The first two are donors."""
    trees = dict.fromkeys([SYSTEM, "/reference", "/panel"], (OLD, OLD)) | dict(changes)
    donors = Donors({name: TreePin(tuple(ids[:2]), ("0", "1")) for name, ids in trees.items() if ids[1:]}, {})
    for name, ids in trees.items():
        for index, tree in enumerate(ids):
            donors.reports.setdefault(str(index), {})[name] = TreeReport(tree)
    return donors


@pytest.fixture
def find_reasons(tmp_path):
    """A function that returns the ids of the tasks that run, by reason, after the given changes."""
    for name, content in [("reads", "ACGT"), ("copy", "ACGT"), ("other", "ACGA")]:
        (tmp_path / name).write_text(content)
        os.utime(tmp_path / name, (0, 0))

    def build_graph(call, header, inputs):
        lines = [*({"id": name, "synthetic": {}, "inputs": inputs.get(name, [])} for name in "abc"), CALL | call]
        lines.append({"id": "count", "inputs": ["a", "b", "c"], "command": "wc", "outputs": ["n"]})
        compiled = compile_tasks(lines, header=HEADER | header, base_directory=tmp_path)
        return JobGraph(compiled.manifest, compiled.blobs)

    def find(
        call=None,
        header=None,
        trees=(),
        earlier_trees=(),
        tool_sets=(),
        record=RECORD,
        both=None,
        both_headers=None,
        new_inputs=None,
        **batch_fields,
    ):
        earlier = build_graph(both or {}, both_headers or {}, {})
        tasks, digests = list(range(len(earlier))), sha256().digest() * len(earlier)
        outputs, workers = [FileSet([], name) for name in map(earlier.read_task_id, tasks)], ["worker"] * len(tasks)
        batch = CommitBatch(1, 0, tasks, tasks, digests, digests, workers, workers, outputs, [], {"worker": "host"})
        batch.trees = create_donors(earlier_trees).pins
        for task in filter(earlier.is_command.__getitem__, tasks):
            seen = {name: batch.trees[name].ids[0] for name in [SYSTEM, *earlier.get_settings(task).mounts]}
            tool_set = replace(ToolSet(trees=seen), **dict(tool_sets).get(earlier.read_task_id(task), {}))
            batch.commands[task] = record
            batch.tool_sets.setdefault(encode_tool_set(tool_set), []).append(task)
        columns = LogColumns("earlier")
        columns.add_batch(replace(batch, **batch_fields))
        os.utime(tmp_path / "copy", (1, 1))
        job = build_graph((both or {}) | (call or {}), (both_headers or {}) | (header or {}), new_inputs or {})
        preview = select_candidates(job, [SourceJob(earlier, [columns])], TreeComparison(create_donors(trees))).preview
        return {each.reason: set(each.examples) if each.task_count < 4 else "all" for each in preview.reasons}

    return find


@pytest.mark.parametrize(
    ("call", "reason"),
    [
        ({"command": "call --depth 11"}, "command"),  # https://github.com/nf-core/tools/issues/1285
        ({"id": "call2"}, "new_task"),
        ({"files": {"r": "other"}}, "files"),  # Its size and modification time are the same.
        ({"files": {"s": "reads"}}, "files"),
        ({"inputs": ["b", "a"]}, "inputs"),
        ({"inputs": ["a", "c"]}, "inputs"),  # The digests of b and c are equal.
        ({"outputs": ["x", "y"]}, "outputs"),
        ({"cpus": 2}, "resources"),
        ({"memory_mb": 100}, "resources"),
        ({"environment": {"MODE": "lenient"}}, "environment"),
        ({"mounts": ["/panel"]}, "mounts"),
        ({"network": True}, "network"),
    ],
)
def test_change_of_a_task_runs_only_that_task(find_reasons, call, reason):
    assert find_reasons(call) == {reason: {call.get("id", "call")}}


@pytest.mark.parametrize("has_network", [False, True])
def test_result_of_a_command_with_the_network_is_never_reused(find_reasons, has_network):
    assert find_reasons({"network": has_network}, both={"network": True}) == {"network": {"call"}}


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"header": {"environment": {}}}, "environment"),
        ({"header": {"mounts": []}}, "mounts"),
        ({"trees": {"/reference": [NEW, NEW]}}, "mounts"),
        ({"trees": {"/reference": [OLD_COPY, OLD_COPY]}}, "mounts"),
        ({"trees": {"/reference": []}}, "mounts"),
        ({"trees": {SYSTEM: [NEW, NEW]}}, "host_programs"),
        ({"trees": {SYSTEM: [OLD, NEW]}}, "host_programs"),
        ({"trees": {SYSTEM: [NEW, NEW, OLD]}}, "host_programs"),
        ({"trees": {SYSTEM: [NEW, THIRD]}, "earlier_trees": {SYSTEM: [OLD, NEW]}}, "host_programs"),
        ({"trees": {SYSTEM: []}}, "host_programs"),
        ({"record": replace(RECORD, sandbox_version=SANDBOX_VERSION - 1)}, "sandbox"),
    ],
)
def test_change_of_the_surroundings_runs_every_command(find_reasons, changes, reason):
    assert find_reasons(**changes) == {reason: {"call", "count"}}


def test_changed_mount_runs_only_the_tasks_that_have_it(find_reasons):
    assert find_reasons(both={"mounts": ["/panel"]}) == {}
    assert find_reasons(both={"mounts": ["/panel"]}, trees={"/panel": [NEW, NEW]}) == {"mounts": {"call"}}


@pytest.mark.parametrize(
    ("earlier", "current"),
    [
        ([OLD, NEW], [NEW, OLD]),
        ([OLD, NEW], [NEW, NEW]),  # The audits ran on it.
        ([OLD, OLD], [OLD, OLD, NEW]),  # The donors outvote an upgraded worker.
        ([OLD, OLD], [OLD_COPY, OLD_COPY, OLD]),
        ([OLD, OLD], [OLD]),
    ],
)
@pytest.mark.parametrize("name", [SYSTEM, "/reference"])
def test_result_is_reused_on_the_trees_of_either_execution(find_reasons, name, earlier, current):
    assert find_reasons(earlier_trees={name: earlier}, trees={name: current}) == {}


def test_reused_result_keeps_the_trees_of_the_job_that_executed_it(find_reasons):
    trees = dict.fromkeys([SYSTEM, "/reference"], OLD)
    changes = {"earlier_trees": {SYSTEM: [OLD, NEW]}, "tool_sets": {"call": {"trees": trees, "audit_trees": trees}}}
    assert find_reasons(trees={SYSTEM: [OLD, NEW]}, **changes) == {"host_programs": {"call"}}


def test_result_whose_record_lacks_a_tree_is_not_reused(find_reasons):
    assert find_reasons(tool_sets={"call": {"trees": {SYSTEM: OLD}}}) == {"mounts": {"call"}}


@pytest.mark.parametrize("is_linked", [False, True])
def test_results_with_two_versions_of_a_large_file_are_not_both_reused(find_reasons, is_linked):
    file = name_large_file("/reference", b"/genome")
    files = {"call": file, "count": name_proxy("/panel", b"/link", file) if is_linked else file}
    tool_sets = {name: {"versions": {each: name.encode()}} for name, each in files.items()}
    assert find_reasons(tool_sets=tool_sets) == {"pins": {"count"}}


@pytest.mark.parametrize("is_committed", [False, True])
def test_only_a_committed_row_has_its_published_files_in_the_sink(is_committed):
    compiled = compile_tasks([{"id": "report", "synthetic": {"output_bytes": 1 << 20}}])
    job, digest, columns = JobGraph(compiled.manifest, compiled.blobs), sha256().digest(), LogColumns("earlier")
    output = FileSet([OutputFile("output", digest, 1 << 20)], "report")
    batch = CommitBatch(1, 0, [0], [1], digest, digest, ["a"], ["b"], [output], [], {"a": "a", "b": "b"})
    columns.add_batch(batch, is_committed)
    sources, trees = [SourceJob(job, [columns])], TreeComparison(create_donors())
    planned = attach_plans(compiled, job, sources, trees, select_candidates(job, sources, trees))
    assert planned.manifest.reuse_digests and planned.manifest.file_digests == [digest] * is_committed


@pytest.mark.parametrize("in_place", [False, True])
def test_only_the_order_of_modification_times_matters(find_reasons, tmp_path, in_place):
    files = {"r": {"path": "copy", "in_place": in_place}}
    assert find_reasons(both={"files": files}) == {}
    os.utime(tmp_path / "copy", (0, 0))
    assert find_reasons(both={"files": files | {"s": "reads"}}) == {"file_order": {"call"}}


@pytest.mark.parametrize("entry_count", [MAX_INLINE_ENTRY_COUNT, MAX_INLINE_ENTRY_COUNT + 1])
def test_name_of_an_external_directory_matters(find_reasons, tmp_path, entry_count):
    (tmp_path / "tiles").mkdir()
    for index in range(entry_count):
        (tmp_path / "tiles" / str(index)).touch()
    both = {"files": {"samples/P002": "tiles"}}
    assert find_reasons({"timeout_s": 5}, both=both) == {}
    assert find_reasons({"files": {"samples/P020": "tiles"}}, both=both) == {"files": {"call"}}


def test_order_of_the_inputs_by_level_matters(find_reasons):
    assert find_reasons(new_inputs={"c": ["a"]}) == {"inputs": {"c"}, "file_order": {"count"}}
    assert find_reasons(new_inputs={"a": ["c"], "b": ["c"]}) == {"inputs": {"a", "b"}, "file_order": {"count"}}


def test_records_of_version_1_are_never_reused(find_reasons):
    assert find_reasons(domains={}, commands={}) == {"sandbox": "all"}


def test_what_a_command_cannot_see_does_not_matter(find_reasons):
    call = {"files": {"r": "copy"}, "group": "sample", "publish": False, "max_failed_inputs": 1, "timeout_s": 5}
    assert find_reasons(call, header={"name": "tuesday", "inject": {"seed": 2}}) == {}


@pytest.mark.parametrize("layout", ["ab cd ef", "ef ab cd", "cd fa bxe", "cd", "x ab cd ef", "fedcba"])
def test_each_task_gets_its_own_output_in_any_partition_layout(layout):
    outputs = {"a": bytes(32), "b": b"b" * 31 + b"\0", "c": b"c" * 33, "d": b"d" * 32, "e": b"e" * 64, "f": b"f" * 32}

    def compile_layout(groups):
        lines = [{"id": name, "synthetic": {}} for name in "".join(groups)]
        compiled = compile_tasks(lines, partitions=[index for index, names in enumerate(groups) for _ in names])
        return compiled, JobGraph(compiled.manifest, compiled.blobs)

    _, earlier = compile_layout(["ab", "cd", "ef"])
    tasks, digests, workers = list(range(6)), sha256().digest() * 6, ["worker"] * 6
    columns = LogColumns("earlier")
    columns.add_batch(
        CommitBatch(1, 0, tasks, tasks, digests, digests, workers, workers, [*outputs.values()], [], {"worker": "host"})
    )
    compiled, job = compile_layout(layout.split())
    sources, trees = [SourceJob(earlier, [columns])], TreeComparison(create_donors())
    planned = attach_plans(compiled, job, sources, trees, select_candidates(job, sources, trees))

    plans = [REUSE_PLAN_FORMAT.decode(planned.blobs[digest]) for digest in planned.manifest.reuse_digests]
    expected = [[outputs[name] for name in names if name in outputs] for names in layout.split()]
    rows = [map(CandidateTable(plan).decode_result, range(len(plan.has_short_output))) for plan in plans]
    assert [[result.output for result in results] for results in rows] == expected


def test_result_of_another_release_has_that_reason_whatever_else_differs(find_reasons):
    """That release may have described equal files in another way."""
    record = replace(RECORD, sandbox_version=RECORD.sandbox_version - 1)
    assert find_reasons({"files": {"r": "other"}}, record=record) == {"sandbox": {"call", "count"}}
