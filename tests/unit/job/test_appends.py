"""The checks of an append against the earlier submissions, and the indices that link it to them."""

import zlib

import pytest

from forerun.errors import InvalidInputError
from forerun.job.compile.appends import JobTail, RepeatedAppendError
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format import limits
from forerun.job.format.codec import decode_graph
from forerun.job.format.graph import HUB_FLAG, PUBLISH_FLAG
from forerun.job.format.spec import decode_settings


def create_task(task_id, *inputs, **fields):
    return {"id": task_id, "inputs": inputs, "synthetic": {}, **fields}


class OpenJob:
    def __init__(self, tasks, **header):
        self.blobs = {}
        self.tail = JobTail(lambda digests: [self.blobs[digest] for digest in digests])
        self.first = self.append(tasks, **header)

    def compile(self, tasks, **header):
        return compile_tasks(tasks, header=header, tail=self.tail)

    def append(self, tasks, **header):
        compiled = self.compile(tasks, **header)
        self.blobs |= compiled.blobs
        self.tail.add_manifests([compiled.manifest])
        return compiled


def get_graph(compiled):
    (digest,) = compiled.manifest.graph_digests
    return decode_graph(compiled.blobs[digest])


@pytest.fixture
def job():
    gate = {"id": "s1/qc", "command": "true", "outputs": [{"path": "passed", "optional": True}], "keep": True}
    tasks = [create_task("genome"), create_task("index", "genome", keep=True), gate | {"group": "s1"}]
    return OpenJob(tasks, name="night", environment={"MODE": "strict"}, complete_groups=["filtered"])


@pytest.mark.parametrize(
    ("tasks", "header", "expected_message"),
    [
        ([create_task("a", "genome")], {}, "line 2: task 'a': unknown input 'genome'.*\"keep\": true"),
        ([create_task("a"), create_task("genome")], {}, "line 3: task 'genome': duplicate id"),
        ([create_task("index/output")], {}, "overlaps that of task 'index'"),
        ([create_task("s1")], {}, "overlaps that of task 's1/qc'"),
        ([create_task("a", group="s1")], {}, "group 's1' is complete"),
        ([create_task("a", group="filtered")], {}, "group 'filtered' is complete"),
        ([], {"open_groups": ["s1"]}, "group 's1' is complete"),
        ([], {"open_groups": ["s2"], "complete_groups": ["s2"]}, "in both"),
        ([create_task("a", run_if={"input": "s1/qc", "exists": "pased"})], {}, "'pased' is not among the outputs"),
        ([create_task("a", "b"), create_task("b", "a", "index")], {}, "cycle"),
        ([create_task("a")], {"environment": {"MODE": "lax"}}, "`environment` differs"),
        ([create_task("a")], {"mounts": ["/opt"]}, "`mounts` differs"),
    ],
)
def test_invalid_append_is_refused(job, tasks, header, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        job.compile(tasks, **header)


def test_append_continues_the_indices_levels_steps_and_header(job):
    compiled = job.append([create_task("s1/late", "index", "s1/qc", step="late"), create_task("s2/qc", group="s2")])
    graph, manifest = get_graph(compiled), compiled.manifest

    assert (graph.index, graph.first_task, manifest.task_count, manifest.group_count) == (1, 3, 5, 2)
    assert (graph.remote_tasks.tolist(), graph.remote_levels.tolist(), graph.levels.tolist()) == (
        [1, 2],
        [1, 0],
        [2, 0],
    )
    assert [manifest.step_names[index] for index in graph.step_indices] == ["late", "qc"]
    assert manifest.step_names[:-1] == job.first.manifest.step_names
    assert (manifest.name, decode_settings(manifest.settings).environment) == ("night", {"MODE": "strict"})


def test_keep_applies_only_to_an_open_job():
    tasks = [create_task("reference", keep=True), create_task("sample", keep=True, group="s1")]

    assert (get_graph(OpenJob(tasks).first).flags & (PUBLISH_FLAG | HUB_FLAG)).tolist() == [HUB_FLAG, 0]
    assert (get_graph(compile_tasks(tasks)).flags & (PUBLISH_FLAG | HUB_FLAG)).tolist() == [PUBLISH_FLAG] * 2


def test_append_is_linked_again_after_a_concurrent_one(job):
    tasks = [create_task("a", "index", group="s2"), create_task("b", "a", "s1/qc")]
    compiled = job.compile(tasks)
    job.append([create_task("other", group="s2")], open_groups=["s2"])

    assert compiled.relink(job.tail).blobs == job.append(tasks).blobs
    with pytest.raises(RepeatedAppendError):
        compiled.relink(job.tail)


def test_ids_with_equal_hashes_are_distinct():
    assert zlib.crc32(b"plumless") == zlib.crc32(b"buckeroo")
    assert OpenJob([create_task("plumless")]).append([create_task("buckeroo")]).manifest.task_count == 2


def test_append_beyond_the_limit_is_refused(job, monkeypatch):
    monkeypatch.setattr(limits, "MAX_APPEND_COUNT", 1)
    job.append([create_task("a")])
    with pytest.raises(InvalidInputError, match="limit of 1 appends"):
        job.append([create_task("b")])
