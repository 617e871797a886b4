"""Files and directories that are read in place from a shared filesystem."""

import os
from pathlib import Path

import pytest

from forerun.job.format.spec import ExternalFile
from forerun.messages.worker import ErrorKind
from forerun.worker.command import external_files, in_place
from forerun.worker.command.sandbox import Sandbox


@pytest.fixture
def hashed_paths(monkeypatch):
    paths = []
    hash_file = in_place.hash_file
    monkeypatch.setattr(in_place, "hash_file", lambda path: paths.append(path) or hash_file(path))
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    return paths


@pytest.fixture
def run_files(harness, monkeypatch):
    """The pinned entries of a directory that is large enough to be mounted whole."""
    monkeypatch.setattr(external_files, "MAX_SEPARATE_FILE_COUNT", 2)
    (harness.directory / "run" / "empty").mkdir(parents=True)
    return [harness.share_file("run/a", b"a"), ExternalFile("run/empty/", b"", 0), harness.share_file("run/s/b", b"b")]


def test_intact_file_is_hashed_once_and_a_change_is_detected(harness, worker, hashed_paths, confined):
    file = harness.share_file("genome.fa", b"ACGT")
    for _ in range(3):
        assert worker.read_stdout("cat genome.fa", files=[file], confined=confined) == "ACGT"
    assert len(hashed_paths) == 1

    status = os.stat(file.shared_path)
    Path(file.shared_path).write_bytes(b"TTTT")
    os.utime(file.shared_path, ns=(status.st_atime_ns, status.st_mtime_ns))
    error = worker.get_error("cat genome.fa > out", files=[file], confined=confined)
    assert error.kind == ErrorKind.BAD_IN_PLACE_FILE
    assert f"{file.shared_path!r} changed after submission" in str(error)


def test_misread_is_not_remembered(harness, worker, hashed_paths, monkeypatch):
    file = harness.share_file("genome.fa", b"ACGT")
    with monkeypatch.context() as patch:
        patch.setattr(in_place, "hash_file", lambda _: (bytes(32), 4))
        assert worker.get_error("touch out", files=[file]).kind == ErrorKind.BAD_IN_PLACE_FILE
    assert worker.read_stdout("cat genome.fa", files=[file]) == "ACGT"


def test_missing_file_is_named(harness, worker):
    file = harness.share_file("genome.fa", b"ACGT")
    os.unlink(file.shared_path)
    error = worker.get_error("touch out", files=[file])
    assert error.kind == ErrorKind.BAD_IN_PLACE_FILE
    assert f"cannot read in-place file {file.shared_path!r}: No such file" in str(error)


@pytest.mark.parametrize(
    ("content", "kind"), [(b"TTTT", ErrorKind.BAD_IN_PLACE_FILE), (b"ACGT", ErrorKind.TASK_FAILED)]
)
def test_file_written_during_the_execution_fails_it(harness, worker, content, kind):
    file = harness.share_file("genome.fa", b"ACGT")
    with harness.pause_command(worker, "touch out", files=[file]) as task:
        Path(file.shared_path).write_bytes(content)
    assert task.exception().kind == kind
    assert file.shared_path in str(task.exception())


def test_private_file_is_refused(harness, worker):
    error = worker.get_error("touch out", files=[harness.share_file("cluster/key", b"secret")])
    assert "holds the cluster's keys or data" in str(error)


def test_directory_of_3200_files_is_one_mount(harness, worker, monkeypatch):
    staged_mounts = []
    list_mounts = Sandbox.list_mounts
    monkeypatch.setattr(Sandbox, "list_mounts", lambda *args: staged_mounts.extend(args[-1]) or list_mounts(*args))
    files = [harness.share_file(f"run/{index % 4}/{index}", b"\n") for index in range(3200)]
    assert worker.read_stdout("find run -type f | xargs cat | wc -l", files=files) == "3200\n"
    assert staged_mounts == ["run"]


def test_outputs_may_refer_to_a_mounted_directory(worker, run_files):
    contents = worker.read_outputs("mkdir out; mv run out; ln -s run/s/b out/link", files=run_files)
    assert contents == {"out/link": b"b", "out/run/a": b"a", "out/run/empty/": b"", "out/run/s/b": b"b"}


@pytest.mark.parametrize(
    "command", ["find run -name a -exec gzip -k {} ';'", "gzip -k run/a 2> log", "gzip -k run/a || sleep 600"]
)
def test_command_that_writes_to_a_mounted_directory_gets_a_private_one(harness, worker, run_files, command):
    assert worker.read_stdout(f"{command}; ls run", files=run_files).split() == ["a", "a.gz", "empty", "s"]
    assert not (harness.directory / "run" / "a.gz").exists()


@pytest.mark.parametrize("name", ["run/new", "run/empty/new"])
def test_file_added_to_a_directory_never_reaches_a_result(harness, worker, run_files, name):
    command = "find run -type f | sort"
    with harness.pause_command(worker, "true", f"{command} > out", files=run_files) as task:
        (harness.directory / name).touch()
    assert task.exception().kind == ErrorKind.WORKER_FAULT
    assert worker.read_stdout(command, files=run_files) == "run/a\nrun/s/b\n"
