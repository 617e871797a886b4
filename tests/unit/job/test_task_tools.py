"""The fields that choose a task's tools: image, mounts and environment."""

import os
from hashlib import sha256

import pytest
from msgspec import msgpack

from forerun.cli.validate import validate_job
from forerun.errors import InvalidInputError
from forerun.images.archive import zstd
from forerun.job.builder.job import Job
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph
from forerun.job.format.spec import CommandSpec, JobSettings, get_task_settings
from tests.images import create_image, create_tar

SHELL_LAYER = create_tar({"bin/bash": b"depth=30"})


def write_archive(path, archive_format="docker", **options):
    path.write_bytes(create_image([SHELL_LAYER], archive_format, **options))
    return sha256(path.read_bytes()).digest()


def decode_tasks(job):
    """Return the spec and the mount set of each task by id."""
    tasks = {}
    for digest in job.manifest.graph_digests:
        graph = decode_graph(job.blobs[digest])
        for node in range(graph.task_count):
            spec = msgpack.decode(graph.specs[slice(*graph.spec_offsets[node : node + 2])], type=CommandSpec)
            index = graph.mount_set_indices[node] if len(graph.mount_set_indices) else 0
            tasks[spec.id] = spec, graph.mount_sets[index]
    return tasks


def test_task_fields_extend_the_header(tmp_path):
    digests = write_archive(tmp_path / "a.tar"), write_archive(tmp_path / "b.tar", "oci")
    builder = Job(image=tmp_path / "a.tar", mounts=["/opt/a"], environment={"A": "1", "B": "1"})
    builder.add_command("default", "true")
    builder.add_command("own", "true", image=tmp_path / "b.tar", mounts=["/opt/b", "/opt/a"], environment={"B": "2"})
    job = builder.compile()
    settings = msgpack.decode(job.manifest.settings, type=JobSettings)
    default, own = (get_task_settings(settings, decode_tasks(job)[name][0]) for name in ("default", "own"))
    assert (default.image.digest, default.mounts, default.environment) == (digests[0], ["/opt/a"], {"A": "1", "B": "1"})
    assert (own.image.digest, own.mounts, own.environment) == (digests[1], ["/opt/a", "/opt/b"], {"A": "1", "B": "2"})
    assert settings.task_mounts == ["/opt/b"]
    assert sorted(digests) == sorted(job.files)
    assert job.manifest.file_digests == sorted([*digests, settings.variables_file.digest])


@pytest.mark.parametrize("default", [None, False, True])
def test_task_overrides_the_entrypoint_of_the_header(tmp_path, default):
    write_archive(path := tmp_path / "a.tar", Entrypoint=["/activate"])
    builder = Job(image=path, entrypoint=default)
    for value in (False, True) if default is None else (False, True, None):
        builder.add_command(str(value), "true", entrypoint=value, files={"data": path})
    settings = msgpack.decode((job := builder.compile()).manifest.settings, type=JobSettings)
    for name, (spec, _) in decode_tasks(job).items():
        assert get_task_settings(settings, spec).entrypoint == {"False": False, "True": True, "None": default}[name]


@pytest.mark.parametrize(
    ("archive", "message"),
    [
        (create_image([create_tar({"bin/sh": b""})]), "none of /bin/bash"),
        (zstd.compress(create_image([SHELL_LAYER, create_tar({".wh.bin": b""})], "oci")), "none of /bin/bash"),
        (create_image([SHELL_LAYER], architectures=["s390x"]), "built for the architecture s390x"),
        (create_image([SHELL_LAYER]).replace(b"=30", b"=10"), "'0/layer.tar' is damaged"),
    ],
    ids=["no-bash", "deleted-bash", "architecture", "damaged"],
)
def test_validate_reports_an_unusable_image(tmp_path, archive, message):
    (tmp_path / "image.tar").write_bytes(archive)
    (tmp_path / "job.jsonl").write_text('{"id": "a", "command": "true", "image": "image.tar"}')
    with pytest.raises(InvalidInputError, match=message):
        validate_job(tmp_path / "job.jsonl")


def test_each_partition_has_the_mount_sets_of_its_tasks():
    expected = {str(index): [f"/opt/{index % 3}"] if index % 3 else [] for index in range(30)}
    job = compile_tasks([{"id": name, "command": "true", "mounts": mounts} for name, mounts in expected.items()], 4)
    assert {name: mounts for name, (_, mounts) in decode_tasks(job).items()} == expected


def test_keyword_that_names_a_placeholder_is_a_value():
    builder = Job()
    builder.add_command("a", "convert {image}", image="scan.png", environment={"A": "1"})
    spec, _ = decode_tasks(builder.compile())["a"]
    assert (spec.command.replace("'", ""), spec.image, spec.environment) == ("convert scan.png", None, {"A": "1"})


def test_modification_times_are_pinned_outside_the_content_digest(tmp_path):
    def compile_with_times(*times):
        for name, mtime in zip("abc", times, strict=True):
            (tmp_path / name).write_text(name)
            os.utime(tmp_path / name, (mtime, mtime))
        task = {"id": "t", "command": "true", "files": {name: name for name in "abc"}}
        return compile_tasks([task], base_directory=tmp_path)

    first, second = compile_with_times(70, 5, 70), compile_with_times(1, 2, 3)
    assert decode_tasks(first)["t"][0].mtimes_ns == {"a": 70 * 10**9, "b": 5 * 10**9, "c": 70 * 10**9}
    assert first.manifest.content_digest == second.manifest.content_digest


@pytest.mark.parametrize(
    ("header", "fields", "message"),
    [
        ({}, {"image": "ubuntu:24.04"}, "line 2: task 'a': image: cannot read 'ubuntu:24.04'.*docker save"),
        ({"image": "other.tar"}, {}, "header: image: .* neither index.json nor manifest.json"),
        ({"image": "conda.tar"}, {}, r"task 'a': the image .*conda.tar' has the entry point \['/activate'\]"),
        ({}, {"image": "conda.tar"}, 'set "entrypoint" to true'),
        ({}, {"command": None, "synthetic": {}, "entrypoint": False}, "a synthetic task cannot have `entrypoint`"),
        ({"image": "text"}, {}, "not a complete tar archive"),
        ({"image": ""}, {}, "not a regular file"),
        ({"confined": False}, {}, 'line 1: "confined": false is no longer supported.*"network": true'),
        ({}, {"mounts": ["opt"]}, "line 2: task 'a': mounts: 'opt' must be an absolute path"),
        ({"mounts": ["/tmp/"]}, {}, "mounts: '/tmp/' cannot be mounted"),
        ({}, {"mounts": ["/dev/shm"]}, "mounts: '/dev/shm' cannot be mounted"),
        ({}, {"environment": {"A=": "1"}}, "'A=' is not a valid variable name"),
        ({}, {"command": None, "synthetic": {}, "mounts": []}, "a synthetic task cannot have `mounts`"),
    ],
)
def test_invalid_field_is_refused(tmp_path, header, fields, message):
    write_archive(tmp_path / "image.tar")
    write_archive(tmp_path / "conda.tar", Entrypoint=["/activate"])
    (tmp_path / "other.tar").write_bytes(create_tar({"data": b""}))
    (tmp_path / "text").write_text("text")
    with pytest.raises(InvalidInputError, match=message):
        compile_tasks([{"id": "a", "command": "true", **fields}], header=header, base_directory=tmp_path)


def test_partition_knows_the_levels_of_its_remote_inputs():
    tasks = [{"id": name, "command": "true", "inputs": [*"abc"[:index]]} for index, name in enumerate("abcd")]
    job = compile_tasks(tasks, partitions=[2, 0, 2, 1])
    assert decode_graph(job.blobs[job.manifest.graph_digests[1]]).remote_levels.tolist() == [1, 0, 2]
