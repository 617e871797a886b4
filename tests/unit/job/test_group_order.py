import pytest

from forerun import Job
from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import compile_job_file, compile_tasks
from forerun.job.format.codec import decode_graph, decode_names
from forerun.job.format.graph import LAST_POSITION
from forerun.workloads.generate import Workload
from tests.unit.job.support import create_task, decode_tasks, write_job_file


def read_positions(job):
    positions = {}
    for graph, names in zip(job.manifest.graph_digests, job.manifest.names_digests, strict=True):
        ids = decode_names(job.blobs[names]).ids
        positions.update(zip(ids, decode_graph(job.blobs[graph]).positions.tolist(), strict=False))
    return positions


@pytest.mark.parametrize("partition_count", [1, 3])
def test_task_is_due_with_the_first_group_that_needs_it(partition_count):
    tasks = [
        create_task("z/report", "joint", group="z"),
        create_task("a/call", "reference", group="a"),
        create_task("a/report", "a/call", group="a"),
        create_task("m/call", group="m"),
        create_task("joint", "m/call"),
        create_task("reference"),
        create_task("summary", "z/report", "a/report"),
    ]
    assert read_positions(compile_tasks(tasks, partition_count, header={"order": "groups"})) == {
        **dict.fromkeys(["z/report", "joint", "m/call"], 0),
        **dict.fromkeys(["a/call", "a/report", "reference"], LAST_POSITION // 4),
        "summary": LAST_POSITION,
    }


def test_every_partition_has_a_part_of_the_first_groups():
    tasks = decode_tasks(compile_tasks(Workload("nightly", 160).generate_tasks(), 4, header={"order": "groups"}))
    for start in range(0, 160, 20):
        partitions = [tasks[f"s{index:05}/ingest"].partition for index in range(start, start + 20)]
        assert all(4 <= partitions.count(partition) <= 6 for partition in range(4))


def test_order_is_part_of_the_content_and_an_argument_replaces_it(tmp_path):
    def compile_file(header, order=None):
        path = write_job_file(tmp_path / "job.jsonl", [{"job": header}, create_task("a", group="a")])
        return compile_job_file(path, 1, order=order).manifest

    default, ordered = compile_file({}), compile_file({"order": "groups"})
    assert default.content_digest != ordered.content_digest
    assert default.settings == ordered.settings  # So each reuses the other's results.
    assert default == compile_file({"order": "makespan"}) == compile_file({"order": "groups"}, "makespan")
    assert ordered == compile_file({}, "groups")
    with pytest.raises(InvalidInputError, match=r"line 1: .*order.*'samples'"):
        compile_file({"order": "samples"})
    with pytest.raises(InvalidInputError, match=r"order must be one of .*'samples'"):
        compile_file({}, "samples")


def test_builder_sets_the_order_even_of_a_job_without_groups():
    job = Job(order="groups")
    job.add_synthetic("a")
    assert read_positions(job.compile()) == {"a": LAST_POSITION}


def test_cycle_is_refused():
    with pytest.raises(InvalidInputError, match="cycle"):
        compile_tasks([create_task("a", "b", group="a"), create_task("b", "a")], header={"order": "groups"})


def test_ordered_job_has_larger_partitions(tmp_path):
    Workload("nightly", 160).write_job_file(path := tmp_path / "job.jsonl")
    assert [compile_job_file(path, 8, order=order).manifest.partition_count for order in (None, "groups")] == [4, 1]
