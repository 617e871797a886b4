"""Fetching, verifying, staging and releasing inputs."""

import asyncio
import os
import time
from contextlib import contextmanager, suppress
from hashlib import sha256

import pytest
from msgspec.structs import replace

from forerun.blobs import reads
from forerun.blobs.directory import BlobDirectory
from forerun.blobs.protocol import MAX_READ_S, SLOW_READ_S
from forerun.job.format.spec import SyntheticSpec
from forerun.messages.worker import ErrorKind
from forerun.outputs import FileSet, OutputFile, compute_output_digest
from forerun.worker.request import ExecutionError
from tests.harness.blob_files import make_reads_hang
from tests.unit.executor.harness import FIRST_INPUT_TASK, JOB_KEY, create_command, create_request
from tests.unit.executor.test_small_tasks import write_packs

PRODUCER = "seq 400000 > out"
CONSUMER = "tail -n 1 inputs/task/out"


def corrupt_blob(worker, output):
    with open(worker.get_blob_path(output.files[0].digest), "r+b") as file:
        file.seek(-3, os.SEEK_END)
        file.write(b"9")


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


@pytest.mark.parametrize("line_count", [40_000, 400_000])
def test_store_is_asked_before_a_hanging_peer_is_awaited(harness, worker, peer, line_count):
    output = peer.run_command(f"seq {line_count} > out")
    path = peer.get_blob_path(output.files[0].digest)
    harness.store_file("out", path.read_bytes())
    with make_reads_hang(path):
        started_at = time.monotonic()
        assert worker.read_stdout(CONSUMER, inputs=[output]) == f"{line_count}\n"
        assert time.monotonic() - started_at < MAX_READ_S / 2


def test_slow_peer_is_awaited_if_no_store_has_the_input(worker, peer, monkeypatch):
    output = peer.run_command(PRODUCER)
    open_tracked, slow_path = reads._open_tracked, peer.get_blob_path(output.files[0].digest)

    @contextmanager
    def open_slowly(path):
        with open_tracked(path) as descriptor:
            time.sleep(2 * SLOW_READ_S * (path == slow_path))
            yield descriptor

    monkeypatch.setattr(reads, "_open_tracked", open_slowly)
    assert worker.read_stdout(CONSUMER, inputs=[output]) == "400000\n"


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


def test_command_cannot_alter_a_cached_input(worker):
    output = worker.run_command(PRODUCER)
    worker.run_command("echo changed > inputs/task/out; touch out", inputs=[output])
    assert worker.read_stdout(CONSUMER, inputs=[output]) == "400000\n"


@pytest.mark.parametrize("cancel_first", [False, True])
def test_concurrent_consumers_share_one_transfer(harness, worker, peer, monkeypatch, cancel_first):
    monkeypatch.setattr(
        "forerun.worker.transfer.inputs.MIN_SWARM_BYTES", 1 << 30
    )  # A swarm download survives a cancellation.
    request = create_command(f"{CONSUMER} > out", inputs=[peer.run_command(PRODUCER)])
    install_file = BlobDirectory.install_file
    transfers = []
    may_install = asyncio.Event()

    async def record_transfer(directory, digest, path):
        transfers.append(digest)
        await may_install.wait()
        await install_file(directory, digest, path)

    monkeypatch.setattr(BlobDirectory, "install_file", record_transfer)
    tasks = [harness.start_task(worker.executor.run_request(request))]
    harness.wait_until(lambda: transfers)
    tasks += [harness.start_task(worker.executor.run_request(request)) for _ in range(4)]
    harness.runner.run(asyncio.sleep(0.2))
    if cancel_first:
        cancelled_task = tasks.pop(0)
        cancelled_task.cancel()
        harness.wait_until(cancelled_task.cancelled)
    may_install.set()
    harness.wait_until(lambda: all(task.done() for task in tasks))
    assert {task.result().output.files[0].data for task in tasks} == {b"400000\n"}
    assert len(transfers) == 1 + cancel_first


def test_blob_is_deleted_with_its_last_hold(harness, worker, peer):
    output = worker.run_command(PRODUCER, task=1)
    worker.run_command(PRODUCER, task=2)
    digest = compute_output_digest(output)
    harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, [(1, digest), (1, digest), (99, digest)])
    harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 1, [(2, digest)])
    assert peer.read_stdout(CONSUMER, inputs=[output]) == "400000\n"
    assert worker.executor.holds.list_job_keys() == peer.executor.holds.list_job_keys() == [JOB_KEY]

    harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, [(2, digest)])
    harness.call(peer.executor.holds.drop_replicas, JOB_KEY, 0, [(FIRST_INPUT_TASK, digest)])
    assert worker.executor.holds.list_job_keys() == peer.executor.holds.list_job_keys() == []
    harness.wait_until(lambda: worker.list_files() == peer.list_files() == [])


def test_external_file_is_cached_until_it_is_evicted(harness):
    worker = harness.start_worker(disk_mb=None)
    tool = harness.store_file("bin/tool", b"#!/bin/sh\necho ran\n", executable=True)
    assert worker.read_stdout("bin/tool", files=[tool]) == "ran\n"
    harness.store_blobs.delete_blob(tool.digest)
    assert worker.read_stdout("bin/tool", files=[tool]) == "ran\n"

    harness.runner.run(worker.executor._cache.evict_all())
    error = worker.get_error("bin/tool > out", files=[tool])
    assert (error.kind, error.input_indices) == (ErrorKind.INPUT_UNAVAILABLE, [])
    harness.call(worker.executor.drop_job, JOB_KEY)  # The failed execution has logged a new hold.
    harness.wait_until(lambda: worker.list_files() == [])


def test_small_inputs_are_staged_from_a_pack_and_fetched_again_if_it_is_damaged(harness, worker, peer):
    output = peer.run_command("mkdir out; seq 3000 > out/a; seq 30000 > out/b")
    consumer = "tail -qn 1 inputs/task/out/*"
    assert worker.read_stdout(consumer, inputs=[output]) == "3000\n30000\n"
    small_path, large_path = (worker.get_blob_path(file.digest) for file in output.files)
    assert (small_path.exists(), large_path.exists()) == (False, True)

    (pack,) = write_packs(harness, worker)
    pack.write_bytes(pack.read_bytes().replace(b"\n3000\n", b"\n3999\n"))
    with suppress(ExecutionError):  # A recently checked pack is found damaged only while it is staged.
        assert worker.read_stdout(consumer, inputs=[output]) == "3000\n30000\n"
    assert worker.read_stdout(consumer, inputs=[output]) == "3000\n30000\n"
