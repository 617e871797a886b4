"""What the cache keeps and evicts under a disk budget."""

import asyncio
import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forerun.job.format.spec import SyntheticSpec
from forerun.messages.worker import PartitionKey
from forerun.worker.cache.disk import DiskSpaceError
from forerun.worker.request import Slot
from tests.unit.executor.harness import JOB_KEY, create_command, create_request

MIB = 1 << 20


class BlockedSlot(Slot):
    def __init__(self):
        self.is_awaited = False
        self.granted = asyncio.Event()

    async def acquire(self):
        self.is_awaited = True
        await self.granted.wait()


def produce_output(worker, task, inputs=()):
    return worker.run(create_request(SyntheticSpec(str(task), output_bytes=MIB), inputs, task=task)).output


def list_presence(worker, *files):
    return [worker.get_blob_path(file.digest).exists() for file in files]


def store_files(harness, count, size=MIB):
    return [harness.store_file(f"file-{index}", os.urandom(size)) for index in range(count)]


def test_stored_files_are_evicted_least_recently_used_first(harness):
    worker = harness.start_worker(disk_mb=3)
    reference, *samples = store_files(harness, 6)
    for sample in samples:
        assert worker.read_stdout("cat file-* | wc -c", files=[reference, sample]) == f"{2 * MIB}\n"
    assert list_presence(worker, reference, *samples) == [True, False, False, False, True, True]
    assert worker.executor.take_transferred_bytes(PartitionKey(JOB_KEY, 0)) == 6 * MIB
    assert worker.executor.get_disk_usage() == 0


def test_poll_during_a_download_evicts_no_further_file(harness, monkeypatch):
    monkeypatch.setattr("forerun.worker.cache.blobs._FREE_SPACE_POLL_INTERVAL_S", 0)
    worker = harness.start_worker(disk_mb=3)
    files = store_files(harness, 3)
    for file in files:
        worker.run_command("touch out", files=[file])
    assert list_presence(worker, *files) == [True] * 3


def test_released_output_goes_before_an_external_file_and_a_held_one_stays(harness):
    worker = harness.start_worker(disk_mb=3)
    first, second = store_files(harness, 2)
    worker.run_command("touch out", files=[first])
    held, released = (produce_output(worker, task).files[0] for task in (1, 2))
    harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, [(2, released.digest)])
    worker.run_command("touch out", files=[second])
    assert list_presence(worker, first, held, released, second) == [True, True, False, True]
    assert worker.executor.get_disk_usage() == 1 / 3
    outputs = [produce_output(worker, task).files[0] for task in range(3, 7)]
    assert list_presence(worker, first, second, held, *outputs) == [False, False] + [True] * 5


def test_released_output_survives_a_restart_and_is_served_and_used_again(harness, peer):
    worker = harness.start_worker(disk_mb=None)
    output = produce_output(worker, 1)
    harness.call(worker.executor.drop_job, JOB_KEY)
    harness.runner.run(worker.executor.close())
    worker = harness.start_worker(worker.data_dir, disk_mb=None)
    assert worker.executor.holds.list_job_keys() == []
    local = produce_output(worker, 2, [replace(output, sources=[])])
    assert produce_output(peer, 2, [replace(output, sources=[worker.address])]).files == local.files


def test_released_output_is_evicted_when_another_program_fills_the_disk(harness, monkeypatch):
    usage = SimpleNamespace(total=100 * MIB, free=100 * MIB)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    worker = harness.start_worker(disk_mb=None)
    (released,) = produce_output(worker, 1).files
    harness.call(worker.executor.drop_job, JOB_KEY)
    (external,) = store_files(harness, 1)
    worker.run_command("touch out", files=[external])
    assert list_presence(worker, released, external) == [True, True]
    usage.free = 20 * MIB
    harness.wait_until(lambda: list_presence(worker, released, external) == [False, True])


def test_failed_job_is_released_only_when_space_is_short(harness):
    worker = harness.start_worker(disk_mb=2)
    for task, expected in ((1, [JOB_KEY]), (2, [])):
        produce_output(worker, task)
        harness.call(worker.executor.drop_job_for_space, [JOB_KEY])
        assert worker.executor.holds.list_job_keys() == expected


def test_disk_with_held_outputs_reports_a_shortage_after_a_command_did_not_fit(harness):
    worker = harness.start_worker(disk_mb=10)
    produce_output(worker, 1)
    assert not worker.executor.holds.has_disk_shortage()

    with pytest.raises(DiskSpaceError):
        worker.run_command("echo 'No space left on device' >&2; exit 1")

    assert worker.executor.holds.has_disk_shortage()
    harness.call(worker.executor.drop_job, JOB_KEY)
    assert not worker.executor.holds.has_disk_shortage()


def test_inputs_are_prefetched_only_while_the_budget_has_room(harness):
    worker = harness.start_worker(disk_mb=5)
    files = store_files(harness, 2, 2 * MIB) + store_files(harness, 1, 5000)
    requests, tasks = [create_command("touch out", files=[file]) for file in files], []
    for request in requests:
        request.slot = BlockedSlot()
        tasks.append(harness.start_task(worker.executor.run_request(request)))
    harness.wait_until(lambda: requests[0].slot.is_awaited)
    assert not any(request.slot.is_awaited for request in requests[1:])
    assert list_presence(worker, *files) == [True, False, False]
    for request, task in zip(requests, tasks, strict=True):
        assert not task.done()
        harness.call(request.slot.granted.set)
        harness.wait_until(task.done)
        assert task.result().output.files[0].path == "out"


def test_slot_is_told_of_a_wait_for_the_space_of_another_execution(harness):
    worker = harness.start_worker(disk_mb=5)
    first, second = (create_command("touch out", files=[file]) for file in store_files(harness, 2, 2 * MIB))
    first.slot, second.slot, changes = BlockedSlot(), BlockedSlot(), []
    second.slot.set_blocked = changes.append
    tasks = [harness.start_task(worker.executor.run_request(first))]
    harness.wait_until(lambda: first.slot.is_awaited)
    tasks.append(harness.start_task(worker.executor.run_request(second)))
    harness.wait_until(lambda: changes)
    assert changes == [True]
    harness.call(first.slot.granted.set)
    harness.wait_until(lambda: second.slot.is_awaited)
    assert changes == [True, False]
    harness.call(second.slot.granted.set)
    harness.wait_until(lambda: all(task.done() for task in tasks))
