"""A worker resolves the manifests of external directories."""

import os
import subprocess

import pytest

from forerun.messages.worker import ErrorKind
from forerun.worker.command import layout
from forerun.worker.request import ExecutionError
from tests.unit.executor.harness import create_request
from tests.unit.job.support import decode_tasks
from tests.unit.job.test_directories import compile_commands, write_directory


def compile_listing_task(directory, in_place=False):
    write_directory(directory / "panel", 30)
    (directory / "reads").write_text("reads\n")
    job = compile_commands(directory, {"d": {"path": "panel", "in_place": in_place}, "r": "reads"}, outputs=["out"])
    spec = decode_tasks(job)["t0"].spec
    spec.command = "{ cat d/link/29.txt r; ls -d d/empty; } > out"
    return job, spec


@pytest.mark.parametrize("in_place", [False, True])
def test_command_sees_a_directory_whose_manifest_is_decoded_once(harness, worker, tmp_path, monkeypatch, in_place):
    job, spec = compile_listing_task(tmp_path / "job", in_place)
    for data in (*job.blobs.values(), *(path.read_bytes() for path in job.files.values())):
        harness.store_file("", data)
    calls, resolve_directory = [], layout.resolve_directory
    monkeypatch.setattr(layout, "resolve_directory", lambda *each: calls.append(each) or resolve_directory(*each))
    for task in range(2):
        (file,) = worker.run(create_request(spec, task=task)).output.files
        assert file.data.decode().split() == ["29", "reads", "d/empty"]
    assert len(calls) == 1


def test_missing_manifest_is_an_unavailable_input(worker, tmp_path):
    with pytest.raises(ExecutionError) as caught:
        worker.run(create_request(compile_listing_task(tmp_path / "job")[1]))
    assert caught.value.kind == ErrorKind.INPUT_UNAVAILABLE


def test_directory_of_many_files_and_a_large_one_keeps_every_time(harness, worker, tmp_path, method):
    write_directory(tmp_path / "job/d", 300)
    (tmp_path / "job/d/sub/large").write_bytes(bytes(5 << 20))
    os.utime(tmp_path / "job/d/sub", (7, 7))
    job = compile_commands(tmp_path / "job", {"d": {"path": "d", "in_place": True}}, outputs=["out"])
    for data in job.blobs.values():
        harness.store_file("", data)
    spec = decode_tasks(job)["t0"].spec
    spec.command = "find d -printf '%p %y %T@\\n' | LC_ALL=C sort > out"
    subprocess.run(spec.command, shell=True, cwd=tmp_path / "job", check=True)
    assert worker.read_file(worker.run(create_request(spec)).output.files[0]) == (tmp_path / "job/out").read_bytes()
