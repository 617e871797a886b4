"""On a disk without space for copies, large inputs are lower layers that executions share."""

import os
import shutil

import pytest

from forerun.job.format.directories import DIRECTORY_FORMAT, DirectoryManifest
from forerun.job.format.spec import ExternalDirectory, OutputRule
from forerun.messages.worker import ErrorKind
from forerun.sandbox.trees import MIN_LAYER_BYTES
from forerun.worker.command import shared_trees, staging
from forerun.worker.command.trial import METHOD_VARIABLE
from tests.unit.executor.harness import JOB_KEY, create_command, create_inline_input

LARGE_DATA = bytes(MIN_LAYER_BYTES)


@pytest.fixture
def worker(harness, monkeypatch, share_large_files):
    monkeypatch.setenv(METHOD_VARIABLE, "overlay")
    return harness.start_worker(disk_mb=None)


def store_directory(harness, entries):
    mtimes_ns = {"": 0} | {f"/{file.name}": index * 10**9 for index, file in enumerate(entries)}
    manifest = harness.store_file("d", DIRECTORY_FORMAT.encode(DirectoryManifest(entries, mtimes_ns)))
    return ExternalDirectory("d", manifest.digest, manifest.size)


def read_outputs(worker, directory, command, **options):
    request = create_command(f"exec > out; {command}", **options)
    request.spec.directories = [directory]
    return {file.path: worker.read_file(file) for file in worker.run(request).output.files}


@pytest.mark.parametrize("is_executable", [False, True])
def test_concurrent_executions_read_the_cached_file_itself(harness, worker, is_executable):
    file = harness.store_file("a", LARGE_DATA, is_executable)
    with harness.pause_command(worker, "stat -c '%i %h' a > out", files=[file]) as task:
        identity = worker.read_stdout("stat -c '%i %h' a", files=[file])
    assert task.result().output.files[0].data.decode() == identity
    assert identity == f"{worker.get_blob_path(file.digest).stat().st_ino} 1\n"


def test_file_returns_to_the_cache_when_its_tree_expires(harness, worker, monkeypatch):
    monkeypatch.setattr(shared_trees, "UNUSED_TREE_TIMEOUT_S", 0)
    source = worker.run_command("seq 800000 > out", task_id="source")
    for _ in range(2):
        assert worker.read_stdout("stat -c %h inputs/*/out; wc -l < inputs/*/out", inputs=[source]) == "1\n800000\n"
        harness.wait_until(lambda: not os.listdir(worker.data_dir / "executor/executions"))


def test_lent_file_survives_a_kill(harness, worker):
    source = worker.run_command("seq 800000 > out", task_id="source")
    with harness.pause_command(worker, "touch out", inputs=[source]):
        shutil.copytree(worker.data_dir, harness.directory / "copy", True, shutil.ignore_patterns("overlay"))
    harness.start_worker(harness.directory / "copy")
    assert harness.workers[-1].read_file(source.files[0]) == worker.read_file(source.files[0])


def test_deletion_from_a_tree_is_a_worker_fault_and_is_repaired(harness, worker):
    file = harness.store_file("a", LARGE_DATA)
    with harness.pause_command(worker, "true", "ls > out", files=[file]) as task:
        worker.get_blob_path(file.digest).resolve().unlink()
    assert task.exception().kind == ErrorKind.WORKER_FAULT
    assert worker.read_stdout("wc -c < a", files=[file]) == f"{file.size}\n"


def test_files_beyond_the_layer_limit_are_not_copied(harness, worker, monkeypatch):
    monkeypatch.setattr(staging, "MAX_LAYER_COUNT", 2)
    files = [harness.store_file(f"{name}/x", LARGE_DATA + name.encode()) for name in "abcd"]
    inodes = worker.read_stdout("stat -c %i ?/x", files=files).split()
    assert list(map(int, inodes)) == [worker.get_blob_path(file.digest).stat().st_ino for file in files]


@pytest.mark.parametrize("is_in_place", [False, True])
def test_large_directory_is_built_once_and_never_changed(harness, worker, is_in_place):
    add_file = harness.share_file if is_in_place else harness.store_file
    entries = [
        add_file("a", b"a"),
        add_file("b", LARGE_DATA),
        *(add_file(f"c/{index:03}", b"c") for index in range(300)),
    ]
    directory = store_directory(harness, entries)
    describe = "stat -c '%i %z' d/b; stat -c %Y d d/b d/c/007; find . -xdev -type f | wc -l"
    identity = read_outputs(worker, directory, describe, outputs=[OutputRule("**", True)])
    assert identity["out"].split()[-4:] == [b"0", b"1", b"9", b"303"]
    for change in ("echo x > d/a", "rm -r d/c", "mv d/b d/z", "mkdir d/z", "ln d/a z", "mv d z", "touch d/*"):
        assert read_outputs(worker, directory, f"{change} && echo changed") == {"out": b"changed\n"}
    assert read_outputs(worker, directory, describe) == identity
    outputs = read_outputs(worker, directory, "ln -s d/b link; mv d/c moved", outputs=["link", "moved"])
    assert outputs == {"link": LARGE_DATA} | {f"moved/{index:03}": b"c" for index in range(300)}


def test_failed_audit_replaces_the_copies_in_a_tree(harness, worker):
    directory = store_directory(harness, [harness.store_file(name, b"intact" + LARGE_DATA) for name in "ab"])
    read_outputs(worker, directory, "true")
    next(worker.data_dir.glob("executor/executions/tree-*/forerun/work/d/b")).write_bytes(b"damage")
    harness.call(worker.executor.recheck_inputs, JOB_KEY, 0, [])
    assert read_outputs(worker, directory, "head -c 6 d/b") == {"out": b"intact"}


def test_mapping_of_a_small_file_in_a_large_directory_shows_a_write(harness, worker):
    directory = store_directory(harness, [harness.store_file(str(index), b"old") for index in range(300)])
    code = "import mmap, os; view = mmap.mmap(0, 0, prot=1); os.system('mv d/7 a; printf new 1<> a'); os.write(1, view)"
    assert read_outputs(worker, directory, f'python3 -c "{code}" < d/7') == {"out": b"new"}


def test_join_of_40000_inputs_reads_the_input_list_in_order(worker):
    inputs = [create_inline_input(f"sample-{index}", "n", b"%d\n" % index) for index in range(40_000)]
    command = """sed 's|$|/n|' "$FORERUN_INPUT_LIST" | xargs -d '\\n' cat"""
    assert worker.read_stdout(command, inputs=inputs).split() == [str(index) for index in range(40_000)]
