"""The compiler's assignment of tasks to steps."""

import asyncio
import itertools
import random
import string
import uuid
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from forerun import Job
from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import compile_tasks
from forerun.job.compile.parser import StepColumnBuilder
from forerun.job.compile.steps import assign_steps
from forerun.job.format.codec import decode_graph, decode_names
from forerun.job.format.limits import MAX_DECLARED_STEP_COUNT, MAX_DERIVED_STEP_COUNT
from forerun.job.format.manifest import AppendList
from forerun.scheduler.loading import _read_submission

WORDS = ["".join(letters) for letters in itertools.product(string.ascii_lowercase, repeat=2)]


def compile_lines(lines, partition_count=1):
    return compile_tasks([{"synthetic": {}, **line} for line in lines], partition_count)


def read_steps(job):
    manifest = job.manifest
    return {
        task_id: manifest.step_names[index]
        for graph, names in zip(manifest.graph_digests, manifest.names_digests, strict=True)
        for task_id, index in zip(
            decode_names(job.blobs[names]).ids, decode_graph(job.blobs[graph]).step_indices, strict=True
        )
    }


@pytest.mark.parametrize(
    ("task_id", "group", "expected"),
    [
        ("s1/refine0", "s1", "refine0"),
        ("align/s1", "s1", "align"),
        ("s1.align", "s1", "align"),
        ("qc/s1/fastqc", "samples/s1", "qc/fastqc"),
        ("samples/s1/call/chr2", "samples/s1", "call/chr2"),
        ("s1", "s1", "*"),
        ("s12/align", "s1", "s*/align"),
        ("s12/align", "", "s*/align"),
        ("s12/align", "samples/", "s*/align"),
        ("batch12/joint", None, "batch*/joint"),
        ("align-17", None, "align-*"),
        ("database/índex", None, "database/índex"),
    ],
)
def test_default_step(task_id, group, expected):
    line = {"id": task_id, "group": group}
    assert read_steps(compile_lines([line]))[task_id] == expected
    assert read_steps(compile_lines([line, {"id": "other/task", "group": "other"}]))[task_id] == expected


@pytest.mark.parametrize("sample_count", [1, 2, 400])
def test_numbered_steps_keep_their_names_for_any_sample_count(sample_count):
    lines = [{"id": f"s{n}/refine{k}", "group": f"s{n}"} for n in range(sample_count) for k in range(2)]
    assert read_steps(compile_lines(lines, 3)) == {line["id"]: line["id"].split("/")[1] for line in lines}


def test_names_of_single_tasks_are_merged():
    lines = [{"id": f"s{n}/{name}", "group": f"s{n}"} for n in range(3) for name in (f"align/SRR{n}", "qc1", "qc2")]
    assert compile_lines(lines).manifest.step_names == ["align/SRR*", "qc1", "qc2"]


def test_only_the_largest_scatter_is_merged():
    names = [*(f"call/{shard}" for shard in range(300)), "refine0", "refine1"]
    lines = [{"id": f"{group}/{name}", "group": group} for group in "ab" for name in names]
    assert compile_lines(lines).manifest.step_names == ["call/*", "refine0", "refine1"]


@pytest.mark.parametrize("template", ["{sample}/{step}", "{step}-{sample}", "samples/{sample}.{step}"])
def test_sample_names_without_numbers_or_groups_are_replaced(template):
    steps = ["align", "call"]
    lines = [{"id": template.format(sample=word, step=step)} for word in WORDS for step in steps]
    assert compile_lines(lines).manifest.step_names == [template.format(sample="*", step=step) for step in steps]


def test_irregular_ids_give_few_steps_in_any_order():
    rng = random.Random(1)
    ids = [str(uuid.UUID(int=rng.getrandbits(128))) for _ in range(1000)] + ["w/" * count + "x" for count in range(100)]
    steps = read_steps(compile_lines([{"id": each} for each in ids]))
    assert len(set(steps.values())) <= MAX_DERIVED_STEP_COUNT
    assert read_steps(compile_lines([{"id": each} for each in reversed(ids)], 4)) == steps


@pytest.mark.parametrize(
    ("names", "expected"),
    [([f"{word}/align" for word in WORDS], "*/align"), ([f"call/{index // 2}" for index in range(676)], "call/*")],
)
def test_short_last_chunk_gets_the_steps_of_the_others(names, expected):
    builders = StepColumnBuilder(), StepColumnBuilder()
    builders[0].add_keys(names[:-4])
    builders[1].add_keys(names[-4:])
    assert assign_steps([each.pack_column() for each in builders], 2).names == [expected]


def test_declared_steps_are_never_merged():
    lines = [{"id": f"t{n}", "step": f"/step {n}", "group": f"g{n}"} for n in range(300)]
    lines += [{"id": "a/qc", "group": "a"}, {"id": "b", "step": "qc"}]
    job = compile_lines(lines, 2)
    assert read_steps(job) == {line["id"]: line.get("step", "qc") for line in lines}
    assert len(job.manifest.step_names) == 301


def test_content_digest_covers_declared_steps():
    jobs = [compile_lines([{"id": "a", **fields}]) for fields in ({}, {"step": "x"}, {"step": "y"})]
    assert len({job.manifest.content_digest for job in jobs}) == 3


@pytest.mark.parametrize("step", ["", "a\0b", "x" * 1025, 3])
def test_invalid_step_is_refused(step):
    with pytest.raises(InvalidInputError, match=r"line 1: .*step"):
        compile_lines([{"id": "a", "step": step}])


def test_too_many_declared_steps_are_refused():
    with pytest.raises(InvalidInputError, match="4,097 distinct values"):
        compile_lines([{"id": f"t{n}", "step": f"t{n}"} for n in range(MAX_DECLARED_STEP_COUNT + 1)])


def test_builder_sets_step_unless_it_is_a_placeholder():
    job = Job()
    group = job.create_group("s1")
    group.add_command("a", "true", step="first")
    group.add_command("b", "seq 1 {step} 9", step=2)
    group.add_synthetic("c", step="third")
    compiled = job.compile()
    assert read_steps(compiled) == {"s1/a": "first", "s1/b": "b", "s1/c": "third"}
    assert b"seq 1 2 9" in decode_graph(compiled.blobs[compiled.manifest.graph_digests[0]]).specs


def test_scheduler_derives_the_steps_of_an_older_format():
    lines = [{"id": f"s{n}/{name}", "group": f"s{n}"} for n in range(2) for name in (f"lane{n}", "qc1", "qc2")]
    job = compile_tasks([{"synthetic": {}, **line} for line in lines], partitions=[0, 0, 0, 1, 1, 1])

    async def read_blob(digest):
        name, _, fields = msgpack.decode(job.blobs[digest])
        return msgpack.encode((name, 2, {key: value for key, value in fields.items() if "step" not in key}))

    for partition, digest in enumerate(job.manifest.graph_digests):
        record = SimpleNamespace(manifest_digest=job.manifest_digest, appends_digest=b"")
        claim = SimpleNamespace(job=record, partition=partition)
        sink = SimpleNamespace(read_blob=read_blob, read_blobs=None)
        manifest, _, graph, _ = asyncio.run(_read_submission(sink, claim, AppendList([], [], []), None))
        assert manifest.step_names == ["lane*", "qc1", "qc2"]
        assert graph.step_indices.tolist() == decode_graph(job.blobs[digest]).step_indices.tolist()
