"""Small synthetic tasks on the event loop, and the packs that hold their outputs."""

import errno
import shutil
from hashlib import sha256
from math import inf

import pytest
from msgspec.structs import replace

from forerun.blobs.protocol import ReadBlobs
from forerun.job.format.spec import SyntheticSpec
from forerun.messages.worker import ErrorKind, PartitionKey
from forerun.net.rpc import RpcClient
from forerun.worker.cache import blobs as cache
from forerun.worker.cache import packs
from forerun.worker.request import ExecutionError
from tests.harness.support import find_paths
from tests.unit.executor.harness import JOB_KEY, create_command, create_request

SIZE = 16384


def create_task(task, inputs=(), size=SIZE, **options):
    return create_request(SyntheticSpec(str(task), output_bytes=size), inputs, task=task, **options)


def prepare_tasks(harness, worker, requests):
    """Return whether the inputs of each request are present."""
    outcomes = []
    prepare_task = worker.executor.small_tasks.prepare_task
    harness.call(lambda: outcomes.extend(filter(None, [prepare_task(each, outcomes.append) for each in requests])))
    harness.wait_until(lambda: len(outcomes) == len(requests))
    return outcomes


def run_tasks(harness, worker, requests):
    return harness.call(lambda: [worker.executor.small_tasks.run_task(request) for request in requests])


def produce_outputs(harness, worker, count):
    return [result.output for result in run_tasks(harness, worker, map(create_task, range(count)))]


def write_packs(harness, worker):
    harness.runner.run(worker.executor._cache.packs.write_changes())
    return find_paths(worker.data_dir, "executor/*/pack*")


@pytest.mark.parametrize("corruption", [None, b"x" * 16])
@pytest.mark.parametrize("size", [32, 4097, packs.MAX_PACKED_BLOB_BYTES])
def test_result_equals_that_of_the_executor(harness, worker, peer, size, corruption):
    files = peer.run_command("echo inline > a; seq 3000 > b", outputs=["a", "b"])
    request = create_task(9, [*produce_outputs(harness, peer, 2), b"inline", files], size, corruption=corruption)
    assert prepare_tasks(harness, worker, [request]) == [True]
    assert run_tasks(harness, worker, [request]) == [worker.run(request)]


def test_inline_limit_applies_to_every_kind_of_task(harness, worker):
    request = replace(create_task(0, size=2000), inline_bytes=1024)
    (result,) = run_tasks(harness, worker, [request])
    assert result == worker.run(request)
    assert result.output.list_blob_digests() == [sha256(worker.run(create_task(0, size=2000)).output).digest()]
    command = create_command("truncate -s 600 a b; truncate -s 300 c; : > d", outputs="abcd")
    for inline_bytes in 1024, 900:  # A recomputation's limit is the original's total inline size.
        files = worker.run(replace(command, inline_bytes=inline_bytes)).output.files
        assert [file.path for file in files if file.data is None] == ["b"]


@pytest.mark.parametrize("is_disk_busy", [False, True])
def test_released_outputs_are_kept_unless_the_disk_is_busy(harness, monkeypatch, is_disk_busy):
    polls = []
    monkeypatch.setattr(cache, "is_writeback_behind", lambda: polls.append(None) or is_disk_busy)
    worker = harness.start_worker(disk_mb=100)
    digests = [output.files[0].digest for output in produce_outputs(harness, worker, 600)]
    harness.wait_until(lambda: polls)
    harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, list(enumerate(digests))[1:])
    assert worker.executor._cache.blobs.select_missing(digests) == (digests[1:] if is_disk_busy else [])


def test_free_space_is_still_polled_after_a_shortage_of_file_descriptors(harness, monkeypatch):
    polls = []

    def raise_descriptor_shortage():
        polls.append(None)
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(cache, "is_writeback_behind", raise_descriptor_shortage)
    monkeypatch.setattr(packs.PackStore, "has_high_write_rate", lambda _: True)
    harness.start_worker()
    harness.wait_until(lambda: len(polls) > 1)


def test_inputs_of_many_executions_share_one_request(harness, worker, peer, monkeypatch):
    requests = [create_task(100 + index, [each]) for index, each in enumerate(produce_outputs(harness, peer, 40))]
    calls, call = [], RpcClient.call
    monkeypatch.setattr(RpcClient, "call", lambda self, *values: calls.append(type(values[0])) or call(self, *values))
    assert prepare_tasks(harness, worker, requests) == [True] * 40
    assert calls == [ReadBlobs]
    assert worker.executor.take_transferred_bytes(PartitionKey(JOB_KEY, 0)) == 40 * SIZE
    assert all(run_tasks(harness, worker, requests))


def test_command_reads_a_packed_output_and_nothing_is_left_after_the_release(harness, worker):
    (output,) = produce_outputs(harness, worker, 1)
    assert worker.read_stdout("sha256sum < inputs/0/output", inputs=[output])[:64] == output.files[0].digest.hex()
    write_packs(harness, worker)
    harness.call(worker.executor.drop_job, JOB_KEY)
    harness.wait_until(lambda: worker.list_files() == [])


@pytest.mark.parametrize("is_killed", [False, True])
def test_packed_outputs_survive_a_restart(harness, worker, is_killed):
    outputs, data_dir = produce_outputs(harness, worker, 100), worker.data_dir
    if is_killed:
        harness.wait_until(lambda: not worker.executor._cache.packs._unwritten and "pins.log" in worker.list_files())
        harness.runner.run(worker.executor.holds.save_replicas([]))
        data_dir = shutil.copytree(data_dir, harness.directory / "killed")
    harness.runner.run(worker.executor.close())
    worker = harness.start_worker(data_dir)
    expected = [(task, output.files[0].digest, True) for task, output in enumerate(outputs)]
    assert sorted(worker.executor.holds.list_replicas(JOB_KEY, 0)) == expected
    assert all(run_tasks(harness, worker, [create_task(100, [output]) for output in outputs]))


def test_sparse_packs_are_compacted(harness, worker):
    outputs = produce_outputs(harness, worker, 300)
    write_packs(harness, worker)
    released = [(task, output.files[0].digest) for task, output in enumerate(outputs) if task % 10]
    harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, released)
    harness.wait_until(lambda: sum(path.stat().st_size for path in write_packs(harness, worker)) < 40 * SIZE)
    assert all(run_tasks(harness, worker, [create_task(300, [output]) for output in outputs[::10]]))


@pytest.mark.parametrize("damage", ["corrupt", "truncated", "missing"])
def test_damaged_pack_is_never_used(harness, worker, peer, damage):
    (output,) = produce_outputs(harness, peer, 1)
    request = create_task(1, [output])
    prepare_tasks(harness, worker, [request])
    (path,) = write_packs(harness, worker)
    path.write_bytes(path.read_bytes()[:-4] + (b"" if damage == "truncated" else bytes(4)))
    if damage == "missing":
        path.unlink()
    assert run_tasks(harness, worker, [request]) == [None]
    indirect_request = create_task(1, [replace(output, sources=[worker.address])])
    assert prepare_tasks(harness, harness.start_worker(), [indirect_request]) == [False]
    assert worker.run(request).output.files == peer.run(request).output.files


def test_damage_soon_after_a_check_is_a_worker_fault_and_is_repaired(harness, worker, peer):
    request = create_task(2, produce_outputs(harness, peer, 2), size=32)
    prepare_tasks(harness, worker, [request])
    (path,) = write_packs(harness, worker)
    expected = worker.run(request)
    path.write_bytes(path.read_bytes()[:-4] + bytes(4))
    for extent in worker.executor._cache.packs._extents.values():
        extent.checked_until = inf
    with pytest.raises(ExecutionError) as caught:
        worker.run(request)
    assert caught.value.kind is ErrorKind.WORKER_FAULT
    assert worker.run(request) == expected


def test_full_disk_bounds_the_memory_and_loses_no_output(harness, worker, monkeypatch):
    def raise_disk_full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(packs, "MAX_UNWRITTEN_BYTES", 2 * SIZE)
    with monkeypatch.context() as patches:
        patches.setattr("os.writev", raise_disk_full)
        *results, refused = run_tasks(harness, worker, map(create_task, range(3)))
        assert (refused, write_packs(harness, worker)) == (None, [])
    (path,) = write_packs(harness, worker)
    assert sha256(path.read_bytes()[-SIZE:]).digest() == results[1].output.files[0].digest
