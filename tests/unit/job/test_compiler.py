"""The compiled graph equals the job that was described."""

import random
import subprocess
import sys
from hashlib import sha256
from zlib import crc32

import numpy as np
import psutil
import pytest
from msgspec import msgpack

from forerun.errors import InvalidInputError
from forerun.job.arrays import RaggedArray
from forerun.job.compile import compiler, parser, parser_pool
from forerun.job.compile.compiler import compile_job_file, compile_tasks
from forerun.job.format import reader
from forerun.job.format.codec import decode_graph, decode_manifest, decode_names, pack_column, unpack_column
from forerun.job.format.graph import COMMAND_FLAG, EARLY_FLAG, PUBLISH_FLAG
from forerun.job.format.spec import CommandSpec, JobSettings, SyntheticSpec
from forerun.workloads.generate import Workload
from tests.unit.job.support import create_task, decode_tasks, write_job_file


def create_random_tasks(rng, task_count):
    """Return tasks in topological order. The window sets the depth, from a chain to a few wide levels."""
    window = rng.choice([1, 5, 200, task_count])
    ids = [f"{rng.choice(['a', 'é', 'long name/x'])}/{index}" for index in range(task_count)]
    tasks = []
    for index, task_id in enumerate(ids):
        candidates = ids[max(0, index - window) : index]
        inputs = rng.sample(candidates, min(len(candidates), rng.choice([0, 1, 1, 1, 2, 3, 20])))
        group = rng.choice([None, "", f"g{index // 7}"])
        tasks.append(create_task(task_id, *inputs, group=group, publish=rng.choice([None, None, True, False])))
    return tasks


@pytest.mark.parametrize("seed", range(40))
def test_random_graph_matches_naive_computation(seed):
    rng = random.Random(seed)
    tasks = create_random_tasks(rng, rng.choice([1, 2, 12, 300, 1500]))
    job = compile_tasks(rng.sample(tasks, len(tasks)), rng.choice([1, 2, 3, 7]))
    decoded = decode_tasks(job)

    consumers = {task["id"]: [] for task in tasks}
    for task in tasks:
        for input_id in task["inputs"]:
            consumers[input_id].append(task["id"])
    assert [task.index for task in decoded.values()] == list(range(len(tasks)))
    for task in tasks:
        actual, readers = decoded[task["id"]], consumers[task["id"]]
        assert (actual.spec.id, actual.inputs, actual.group) == (task["id"], task["inputs"], task["group"])
        assert actual.consumers == sorted(readers, key=lambda other: decoded[other].index)
        assert actual.export_partitions == sorted({decoded[other].partition for other in readers} - {actual.partition})
        assert actual.level == max((decoded[other].level + 1 for other in task["inputs"]), default=0)
        assert actual.height == max((decoded[other].height + 1 for other in readers), default=0)
        assert bool(actual.flags & PUBLISH_FLAG) == (not readers if task["publish"] is None else task["publish"])
    assert job.manifest.level_count == max(task.level for task in decoded.values()) + 1
    assert decode_manifest(job.blobs[job.manifest_digest]) == job.manifest
    assert all(sha256(blob).digest() == digest for digest, blob in job.blobs.items())


def test_fields_reach_specs_and_settings():
    header = {"name": "n", "inject": {"seed": 7}, "mounts": ["/opt"], "environment": {"A": "b c"}, "confined": True}
    job = compile_tasks(
        [
            create_task("a", synthetic={"cpu_ms": 1.5, "sleep_ms": 2, "output_bytes": 5 << 30}, corrupt_attempts=3),
            create_task("b", "a", audit_delay_ms=0.25),
            create_task("c", "b", command="true", outputs=["x", "d/"], cpus=300, memory_mb=70_000, timeout_s=1.5),
        ],
        header=header,
    )
    a, b, c = decode_tasks(job).values()
    assert a.spec == SyntheticSpec("a", 0, 3, 2, 1.5, 5 << 30, as_file=False)
    assert b.spec == SyntheticSpec("b", 0.25, as_file=True)
    assert c.spec == CommandSpec("c", 0, 0, "true", ["x", "d"], [], 1.5)
    assert (a.flags, a.cpus, a.memory_mb) == (EARLY_FLAG, 1, 0)
    assert (c.flags, c.cpus, c.memory_mb) == (COMMAND_FLAG | PUBLISH_FLAG, 300, 70_000)
    assert msgpack.decode(job.manifest.settings, type=JobSettings) == JobSettings(0, 7, ["/opt"], {"A": "b c"})


def test_explicit_partitions_replace_the_partitioner():
    tasks = decode_tasks(compile_tasks(map(create_task, "abcd"), partitions=[1, 0, 1, 0]))
    assert [(task_id, task.partition) for task_id, task in tasks.items()] == [("b", 0), ("d", 0), ("a", 1), ("c", 1)]


def test_every_field_changes_the_content_digest():
    changes = [{}, {"inputs": ["b", "a"]}, {"group": "g"}, {"group": "h"}, {"publish": False}, {"cpus": 2}]
    changes += [{"memory_mb": 1}, {"id": "d"}, {"audit_delay_ms": 1}, {"synthetic": {"output_bytes": 33}}]
    sources = [create_task("a"), create_task("b")]
    jobs = [compile_tasks([*sources, create_task("c", "a", "b") | change]) for change in changes]
    for header in ({"name": "other"}, {"inject": {"seed": 1}}, {"mounts": ["/opt"]}):
        jobs.append(compile_tasks([*sources, create_task("c", "a", "b")], header=header))
    assert len({job.manifest.content_digest for job in jobs}) == len(jobs)


def test_ids_with_equal_hashes_stay_distinct():
    assert crc32(b"plumless") == crc32(b"buckeroo")
    others = [create_task(str(index)) for index in range(1000)]
    assert compile_tasks([*others, create_task("plumless"), create_task("buckeroo")]).manifest.task_count == 1002
    with pytest.raises(InvalidInputError, match="unknown input 'buckeroo'"):
        compile_tasks([*others, create_task("plumless"), create_task("reader", "buckeroo")])


def test_result_does_not_depend_on_hashes_or_chunk_size(monkeypatch):
    tasks = create_random_tasks(random.Random(5), 2000)
    random.Random(5).shuffle(tasks)
    expected = compile_tasks(tasks, 3)
    monkeypatch.setattr(parser_pool, "MAX_PROCESS_COUNT", 1)
    monkeypatch.setattr(parser, "LINES_PER_BATCH", 3)
    assert compile_tasks(tasks, 3) == expected
    monkeypatch.setattr(reader, "CHUNK_BYTES", 777)
    assert compile_tasks(tasks, 3) == expected
    monkeypatch.setattr(parser, "crc32", lambda data: crc32(data) % 5)
    assert compile_tasks(tasks, 3) == expected


def enable_parallelism(monkeypatch):
    monkeypatch.setattr(reader, "CHUNK_BYTES", 20_000)
    monkeypatch.setattr(parser_pool, "MAX_PROCESS_COUNT", 3)
    monkeypatch.setattr(compiler, "MIN_THREADED_TASK_COUNT", 0)


def test_processes_and_threads_give_the_same_blobs(tmp_path, monkeypatch):
    Workload("nightly", 130).write_job_file(path := tmp_path / "job.jsonl")
    expected = compile_job_file(path, 3)
    enable_parallelism(monkeypatch)
    assert compile_job_file(path, 3) == expected
    unpartitioned = compile_job_file(path, 1).manifest
    assert (expected.manifest.partition_count, unpartitioned.partition_count) == (3, 1)
    assert unpartitioned.content_digest == expected.manifest.content_digest


@pytest.mark.parametrize(("fields", "message"), [({"cpus": 0}, "cpus"), ({"inputs": ["4000"]}, "cycle")])
def test_parallel_error_names_its_line_and_leaves_no_process(tmp_path, monkeypatch, fields, message):
    tasks = [create_task(str(index)) | (fields if index in (4000, 7000) else {}) for index in range(8000)]
    enable_parallelism(monkeypatch)
    children = set(psutil.Process().children())
    with pytest.raises(InvalidInputError, match=f"line 4001: task '4000'.*{message}"):
        compile_job_file(write_job_file(tmp_path / "job.jsonl", tasks), 2)
    assert set(psutil.Process().children()) <= children


def test_script_without_main_guard_runs_once(tmp_path):
    script = tmp_path / "script.py"
    script.write_text(
        "import forerun, forerun.job.format.reader\n"
        "forerun.job.format.reader.CHUNK_BYTES = 3000\n"
        "job = forerun.Job()\n"
        "print('started', flush=True)\n"
        "for index in range(1000): job.add_synthetic(str(index))\n"
        "print(job.compile().manifest.task_count)\n"
    )
    result = subprocess.run([sys.executable, script], capture_output=True, text=True)
    assert (result.stdout, result.stderr) == ("started\n1000\n", "")


@pytest.mark.parametrize("length_range", [(0, 3), (0, 25), (8, 20), (100, 110), (100, 300)])
def test_take_rows_matches_slicing(length_range):
    rng = np.random.default_rng(1)
    lengths = np.append(rng.integers(*length_range, 2000), length_range[0]).astype(np.int32)
    array = RaggedArray(lengths, np.arange(lengths.sum(), dtype=np.int32))
    for rows in (rng.permutation(len(array)), np.r_[1000:2001, 0:1000], np.arange(0)):
        assert array.take_rows(rows).values.tolist() == [value for row in rows for value in array.get_row(row).tolist()]


@pytest.mark.parametrize(
    ("name", "decode"),
    [("job-manifest", decode_manifest), ("partition-graph", decode_graph), ("partition-names", decode_names)],
)
def test_unknown_blob_version_is_refused(name, decode):
    with pytest.raises(InvalidInputError, match="version 99"):
        decode(msgpack.encode((name, 99, {})))


@pytest.mark.parametrize("limit", [256, 65_536, 2**31])
def test_only_a_column_with_a_pattern_is_compressed(limit):
    generator = np.random.default_rng(1)
    periodic, uniform = np.tile([limit - 1, 0, 7], 5000), generator.integers(limit, size=15_000)
    assert [pack_column(values).is_compressed for values in (periodic, uniform)] == [True, False]
    for values in (periodic, uniform):
        assert np.array_equal(unpack_column(pack_column(values)), values)
