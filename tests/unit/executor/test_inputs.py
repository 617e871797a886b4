"""Fetching, verifying, staging and releasing inputs."""

import asyncio
import os
from hashlib import sha256
from pathlib import Path

import pytest
from msgspec.structs import replace

from forerun.blobs.directory import BlobDirectory
from forerun.job.spec import SyntheticSpec
from forerun.net.messages import ErrorKind
from forerun.outputs import FileSet, OutputFile, compute_output_digest
from forerun.worker.command import in_place
from forerun.worker.request import ExecutionError
from tests.unit.executor.harness import FIRST_INPUT_TASK, JOB_KEY, create_command, create_request

PRODUCER = "seq 400000 > out"
CONSUMER = "tail -n 1 inputs/task/out"


def create_inline_input(task_id, path, data):
    return FileSet([OutputFile(path, sha256(data).digest(), len(data), data=data)], task_id)


def corrupt_blob(worker, output):
    with open(worker.get_blob_path(output.files[0].digest), "r+b") as file:
        file.seek(-3, os.SEEK_END)
        file.write(b"9")


def test_names_with_metacharacters_are_staged_literally(harness, worker, peer, confined):
    name = "a b;$(c) 'd\" *\n-é"
    options = {"environment": {"NAME": name}, "confined": confined}
    output = peer.run_command('seq 5000 > "$NAME"', outputs=[name], task_id=f"s/{name}", **options)
    files = [harness.store_file(f"data/{name}", b"external\n")]
    command = 'tail -qn 1 "inputs/s/$NAME/$NAME" "data/$NAME"'
    assert worker.read_stdout(command, inputs=[output], files=files, **options) == "5000\nexternal\n"


def test_modes_and_modification_times_do_not_depend_on_the_worker(worker, peer):
    output = peer.run_command("seq 5000 | tee a > b; chmod 700 a; touch c", outputs=["a", "b", "c"])
    for consumer in (worker, peer):
        listing = consumer.read_stdout("stat -c '%a %Y' inputs/task/*", inputs=[output])
        assert listing == "755 946684800\n644 946684800\n644 946684800\n"


def test_join_of_40000_inputs_reads_the_input_list_in_order(worker):
    inputs = [create_inline_input(f"sample-{index}", "n", b"%d\n" % index) for index in range(40_000)]
    command = """sed 's|$|/n|' "$FORERUN_INPUT_LIST" | xargs -d '\\n' cat"""
    assert worker.read_stdout(command, inputs=inputs).split() == [str(index) for index in range(40_000)]


@pytest.mark.parametrize(
    ("paths", "expected"),
    [([("a", "b/x"), ("a/b", "x")], "collide"), ([("a", "b"), ("a/b", "x")], "collide"), ([("a", "../x")], "'..'")],
)
def test_colliding_or_invalid_input_paths_are_refused(worker, paths, expected):
    error = worker.get_error("touch out", inputs=[create_inline_input(*path, b"") for path in paths])
    assert error.kind == ErrorKind.PERMANENT
    assert expected in str(error)


def test_corrupt_local_copy_is_fetched_again(worker, peer):
    output = peer.run_command(PRODUCER)
    assert worker.read_stdout(CONSUMER, inputs=[output]) == "400000\n"
    corrupt_blob(worker, output)
    assert worker.read_stdout(CONSUMER, inputs=[output]) == "400000\n"


@pytest.mark.parametrize("damage", ["corrupt", "missing"])
def test_synthetic_task_never_uses_a_damaged_local_copy(worker, peer, damage):
    output = peer.run_command(PRODUCER)
    request = create_request(SyntheticSpec("consumer", output_bytes=5000), [output])
    expected = worker.run(request)

    def damage_copy(node):
        corrupt_blob(node, output)
        if damage == "missing":
            node.get_blob_path(output.files[0].digest).unlink()

    damage_copy(worker)
    assert worker.run(request) == expected
    damage_copy(peer)
    with pytest.raises(ExecutionError) as caught:
        peer.run(request)
    assert (caught.value.kind, caught.value.input_indices) == (ErrorKind.INPUT_UNAVAILABLE, [0])


def test_corrupt_source_is_skipped_and_a_consumer_serves_its_copy(harness, worker, peer):
    output = peer.run_command(PRODUCER)
    worker.read_stdout(CONSUMER, inputs=[output])
    corrupt_blob(peer, output)
    output = replace(output, sources=[peer.address, worker.address])
    assert harness.start_worker().read_stdout(CONSUMER, inputs=[output]) == "400000\n"


def test_every_input_without_an_intact_copy_is_reported(harness, worker, peer):
    stopped_worker = harness.start_worker()
    producers = [peer, peer, worker, stopped_worker]
    inputs = [node.run_command(f"seq 500{index} > out", task_id=str(index)) for index, node in enumerate(producers)]
    inputs.append(FileSet([OutputFile("out", sha256(b"right").digest(), 5, data=b"wrong")], "inline"))
    corrupt_blob(peer, inputs[1])
    corrupt_blob(worker, inputs[2])
    harness.runner.run(stopped_worker.executor.close())
    error = worker.get_error("touch out", inputs=inputs)
    assert (error.kind, error.input_indices) == (ErrorKind.INPUT_UNAVAILABLE, [1, 2, 3, 4])


def test_unconfined_command_cannot_alter_a_cached_input(worker):
    output = worker.run_command(PRODUCER)
    worker.run_command("echo changed > inputs/task/out; touch out", inputs=[output], confined=False)
    assert worker.read_stdout(CONSUMER, inputs=[output]) == "400000\n"


@pytest.mark.parametrize("cancel_first", [False, True])
def test_concurrent_consumers_share_one_transfer(harness, worker, peer, monkeypatch, cancel_first):
    request = create_command(f"{CONSUMER} > out", inputs=[peer.run_command(PRODUCER)])
    install_file = BlobDirectory.install_file
    transfers = []
    may_install = asyncio.Event()

    async def record_transfer(directory, digest, path):
        transfers.append(digest)
        await may_install.wait()
        await install_file(directory, digest, path)

    monkeypatch.setattr(BlobDirectory, "install_file", record_transfer)
    tasks = [harness.start_task(worker.executor.run(request))]
    harness.wait_until(lambda: transfers)
    tasks += [harness.start_task(worker.executor.run(request)) for _ in range(4)]
    harness.runner.run(asyncio.sleep(0.2))
    if cancel_first:
        cancelled_task = tasks.pop(0)
        cancelled_task.cancel()
        harness.wait_until(cancelled_task.cancelled)
    may_install.set()
    harness.wait_until(lambda: all(task.done() for task in tasks))
    assert {task.result().output.files[0].data for task in tasks} == {b"400000\n"}
    assert len(transfers) == 1 + cancel_first


def test_blob_is_deleted_with_its_last_pin(harness, worker, peer):
    output = worker.run_command(PRODUCER, task=1)
    worker.run_command(PRODUCER, task=2)
    digest = compute_output_digest(output)
    harness.call(worker.executor.release_replicas, JOB_KEY, 0, [(1, digest), (1, digest), (99, digest)])
    harness.call(worker.executor.release_replicas, JOB_KEY, 1, [(2, digest)])
    assert peer.read_stdout(CONSUMER, inputs=[output]) == "400000\n"
    assert worker.executor.list_job_keys() == peer.executor.list_job_keys() == [JOB_KEY]

    harness.call(worker.executor.release_replicas, JOB_KEY, 0, [(2, digest)])
    harness.call(peer.executor.release_replicas, JOB_KEY, 0, [(FIRST_INPUT_TASK, digest)])
    assert worker.executor.list_job_keys() == peer.executor.list_job_keys() == []
    harness.wait_until(lambda: worker.list_files() == peer.list_files() == [])


def test_external_file_is_cached_until_the_job_is_released(harness, worker, confined):
    tool = harness.store_file("bin/tool", b"#!/bin/sh\necho ran\n", executable=True)
    assert worker.read_stdout("bin/tool", files=[tool], confined=confined) == "ran\n"
    harness.store_blobs.delete_blob(tool.digest)
    assert worker.read_stdout("bin/tool", files=[tool], confined=confined) == "ran\n"

    harness.call(worker.executor.release_job, JOB_KEY)
    error = worker.get_error("bin/tool > out", files=[tool], confined=confined)
    assert (error.kind, error.input_indices) == (ErrorKind.INPUT_UNAVAILABLE, [])
    harness.call(worker.executor.release_job, JOB_KEY)  # The failed execution has logged a new pin.
    harness.wait_until(lambda: worker.list_files() == [])


def test_in_place_file_is_hashed_once_per_version(harness, worker, monkeypatch, confined):
    hashed_paths = []
    hash_file = in_place.hash_file
    monkeypatch.setattr(in_place, "hash_file", lambda path: hashed_paths.append(path) or hash_file(path))
    monkeypatch.setattr(in_place, "TIMESTAMP_RESOLUTION_S", 0)
    file = harness.share_file("genome.fa", b"ACGT")
    for _ in range(3):
        assert worker.read_stdout("cat genome.fa", files=[file], confined=confined) == "ACGT"
    assert len(hashed_paths) == 1

    status = os.stat(file.shared_path)
    Path(file.shared_path).write_bytes(b"TTTT")
    os.utime(file.shared_path, ns=(status.st_atime_ns, status.st_mtime_ns))
    for _ in range(2):
        error = worker.get_error("cat genome.fa > out", files=[file], confined=confined)
        assert error.kind == ErrorKind.PERMANENT
        assert f"{file.shared_path!r} changed after submission" in str(error)
    assert len(hashed_paths) == 2


@pytest.mark.parametrize(("content", "kind"), [(b"TTTT", ErrorKind.PERMANENT), (b"ACGT", ErrorKind.TASK_FAILED)])
def test_in_place_file_written_during_the_execution_fails_it(harness, worker, content, kind):
    file = harness.share_file("genome.fa", b"ACGT")
    request = create_command("touch out started; while [[ -e started ]]; do sleep 0.01; done", files=[file])
    task = harness.start_task(worker.executor.run(request))
    harness.wait_until(lambda: "started" in worker.list_files())
    Path(file.shared_path).write_bytes(content)
    next(worker.data_dir.rglob("started")).unlink()
    harness.wait_until(task.done)
    assert task.exception().kind == kind
    assert file.shared_path in str(task.exception())
