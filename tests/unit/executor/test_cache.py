"""The cache across restarts, when it hashes, and how it reports a full disk."""

import asyncio
import errno
import os
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forerun.blobs.files import hash_file
from forerun.errors import ForerunError
from forerun.job.format.spec import SyntheticSpec
from forerun.messages.worker import ErrorKind
from forerun.outputs import compute_output_digest
from forerun.worker.cache import blobs as cache
from forerun.worker.cache import eviction, hold_log, holds, page_cache
from forerun.worker.cache.hold_log import HoldEntry, HoldKey, HoldLog
from forerun.worker.request import ExecutionError
from forerun.worker.synthetic import large as large_synthetic
from forerun.worker.transfer.swarm import SwarmDownload
from tests.harness.blob_files import make_reads_fail_temporarily
from tests.unit.executor.harness import FIRST_INPUT_TASK, JOB_KEY, WAIT_FOR_TEST, create_command, create_request

PRODUCER = "seq 400000 > out"
CONSUMER = "tail -n 1 inputs/task/out"


def corrupt_silently(path):
    """Alter the last line like a failing disk does: the size and the mtime stay."""
    status = path.stat()
    with open(path, "r+b") as file:
        file.seek(-3, os.SEEK_END)
        file.write(b"9")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def create_audit(command, **options):
    return replace(create_command(command, **options), is_audit=True)


def get_path(worker, output):
    return worker.get_blob_path(output.files[0].digest)


def list_replicas(worker):
    return sorted(worker.executor.holds.list_replicas(JOB_KEY, 0))


def restart_worker(harness, worker):
    harness.runner.run(worker.executor.close())
    return harness.start_worker(worker.data_dir, worker.executor._node.disk_mb)


def replicate_outputs(worker, outputs):
    request = create_request(SyntheticSpec("unused"), outputs)
    worker.runner.run(worker.executor.replicate_outputs(request.partition_key, request.input_tasks, outputs))


def raise_disk_full(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def catch_error(function, *arguments):
    with pytest.raises(ExecutionError) as caught:
        function(*arguments)
    return caught.value


@pytest.fixture
def hashed_paths(monkeypatch):
    paths = []
    monkeypatch.setattr("forerun.blobs.directory.hash_file", lambda path: paths.append(path) or hash_file(path))
    return paths


def test_produced_fetched_and_external_blobs_survive_a_restart(harness, peer):
    worker = harness.start_worker(disk_mb=None)
    fetched = peer.run_command(PRODUCER)
    external = harness.store_file("reference", b"ACGT\n")
    produced = worker.run_command("cat inputs/task/out reference > out", inputs=[fetched], files=[external], task=3)
    harness.runner.run(peer.executor.close())
    harness.store_blobs.delete_blob(external.digest)

    worker = restart_worker(harness, restart_worker(harness, worker))
    expected = [(3, compute_output_digest(produced), True), (FIRST_INPUT_TASK, compute_output_digest(fetched), True)]
    assert list_replicas(worker) == expected
    assert worker.read_stdout(f"{CONSUMER}; cat reference", inputs=[fetched], files=[external]) == "400000\nACGT\n"
    produced = replace(produced, sources=[worker.address])
    assert harness.start_worker().read_stdout(CONSUMER, inputs=[produced]) == "ACGT\n"
    harness.call(worker.executor.drop_job, JOB_KEY)
    harness.runner.run(worker.executor._cache.evict_all())
    harness.wait_until(lambda: worker.list_files() == [])


def test_reported_output_survives_a_kill_without_an_fsync(harness, worker, monkeypatch):
    synced_descriptors = []
    monkeypatch.setattr(os, "fsync", synced_descriptors.append)
    monkeypatch.setattr(holds, "WRITE_DELAY_S", 600)
    output = worker.run(create_request(SyntheticSpec("task", output_bytes=5000))).output
    # The event loop is stopped, so the copy is what a kill at the moment of the report would leave.
    data_dir = shutil.copytree(worker.data_dir, harness.directory / "killed")
    assert synced_descriptors == []
    for leftover in ("executions/0/work/partial", "blobs/tmp/partial", f"blobs/{'0' * 64}"):
        (data_dir / "executor" / leftover).parent.mkdir(parents=True, exist_ok=True)
        (data_dir / "executor" / leftover).touch()
    restarted = harness.start_worker(data_dir)
    assert list_replicas(restarted) == [(0, compute_output_digest(output), True)]
    assert sorted(restarted.list_files()) == [output.files[0].digest.hex(), "pins.log"]


@pytest.fixture
def flushed_paths(monkeypatch):
    paths = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: paths.add(os.readlink(f"/proc/self/fd/{descriptor}")))
    return paths


@pytest.mark.parametrize("origin", ["command", "replica", "packed replica"])
def test_held_output_is_flushed_in_the_background(harness, worker, peer, flushed_paths, origin):
    if origin == "command":
        worker.run_command(PRODUCER)
    else:
        replicate_outputs(worker, [peer.run_command(PRODUCER if origin == "replica" else "seq 5000 > out")])
    root = worker.data_dir / "executor"
    harness.wait_until(lambda: str(root) in flushed_paths)
    (name,) = set(worker.list_files()) - {"pins.log"}
    assert {str(root / "blobs" / name), str(root / "blobs"), str(root / "pins.log")} <= flushed_paths


def test_flush_skips_released_outputs_and_fetched_inputs(harness, worker, peer, flushed_paths, monkeypatch):
    monkeypatch.setattr(holds, "WRITE_DELAY_S", 600)
    fetched, released = peer.run_command(PRODUCER), worker.run_command("seq 300000 > out")
    held = worker.run_command("head -n 200000 inputs/task/out > out", inputs=[fetched])
    harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, [(0, compute_output_digest(released))])
    harness.runner.run(worker.executor.holds.flush_outputs())
    assert [str(get_path(worker, each)) in flushed_paths for each in (fetched, released, held)] == [False, False, True]


def test_only_a_primary_is_written_back_and_in_segments(harness, worker, peer, flushed_paths, monkeypatch):
    """Otherwise the kernel writes gigabytes at once, and the flushes of a store on the same disk wait for seconds."""
    libc, ranges = page_cache._libc, []

    def record_range(descriptor, offset, size, flags):
        assert libc.sync_file_range(descriptor, offset, size, flags) == 0
        ranges.append((os.readlink(f"/proc/self/fd/{descriptor}"), offset.value, size.value))

    monkeypatch.setattr(page_cache, "_libc", SimpleNamespace(sync_file_range=record_range))
    fetched = peer.run(create_audit(PRODUCER)).output
    audited = worker.run(create_audit("head -n 200000 inputs/task/out > out", inputs=[fetched])).output
    path = str(get_path(worker, worker.run_command("head -c 9M /dev/zero > out")))
    harness.wait_until(lambda: path in flushed_paths)
    assert ranges == [(path, offset << 20, 4 << 20) for offset in (0, 4, 8)]
    assert flushed_paths.isdisjoint(str(get_path(worker, each)) for each in (fetched, audited))


def test_released_spare_copies_leave_and_the_others_stay_for_reuse(harness, peer, monkeypatch):
    worker = harness.start_worker(disk_mb=None)
    monkeypatch.setattr(eviction, "MAX_SPARE_BYTES", 0)
    fetched, replica = peer.run_command(PRODUCER), peer.run_command("seq 300000 > out")
    external = harness.store_file("reference", os.urandom(100_000))
    audit = worker.run(create_audit("head -n 200000 inputs/task/out > out", files=[external], inputs=[fetched])).output
    replicate_outputs(worker, [replica])
    primary = worker.run_command("seq 100000 > out")
    worker.run(create_audit("seq 100000 > out", task=1))
    spare_paths = [get_path(worker, each) for each in (fetched, audit)]
    kept_paths = [get_path(worker, replica), get_path(worker, primary), worker.get_blob_path(external.digest)]
    assert [path.exists() for path in spare_paths + kept_paths] == [True] * 5
    harness.call(worker.executor.drop_job, JOB_KEY)
    harness.wait_until(lambda: not any(path.exists() for path in spare_paths))
    harness.runner.run(worker.executor._cache.wait_for_deletions())
    assert all(path.exists() for path in kept_paths)


def test_slow_flush_delays_the_next_flush_but_not_the_log(harness, worker, monkeypatch):
    batches = []
    monkeypatch.setattr(holds, "_flush_paths", lambda paths: batches.append(paths) or 600)
    monkeypatch.setattr(holds, "WRITE_DELAY_S", 0.01)
    log = worker.executor.holds._log
    outputs = [worker.run_command(PRODUCER)]
    harness.wait_until(lambda: batches)
    outputs += [worker.run_command(f"seq {count} > out") for count in (100_000, 200_000, 300_000)]
    for released_count, output in enumerate(outputs[1:3], 1):
        harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, [(0, compute_output_digest(output))])
        harness.wait_until(lambda count=released_count: sum(not each.blobs for each in log.read_entries()) == count)
    assert len(batches) == 1


@pytest.mark.parametrize("damage", ["missing", "truncated", "corrupt"])
def test_blob_damaged_by_a_power_loss_is_never_used(harness, worker, peer, damage):
    output = peer.run_command(PRODUCER)
    replicate_outputs(worker, [output])
    path = get_path(worker, output)
    {"missing": os.unlink, "truncated": lambda path: os.truncate(path, 0), "corrupt": corrupt_silently}[damage](path)
    worker = restart_worker(harness, worker)
    if damage != "corrupt":
        assert list_replicas(worker) == [(FIRST_INPUT_TASK, compute_output_digest(output), False)]
    assert worker.read_stdout(CONSUMER, inputs=[output]) == "400000\n"
    assert list_replicas(worker) == [(FIRST_INPUT_TASK, compute_output_digest(output), True)]


def test_cache_of_another_cluster_is_discarded(harness, worker):
    worker.run_command(PRODUCER)
    harness.config = replace(harness.config, cluster_id="another")
    worker = restart_worker(harness, worker)
    assert worker.executor.holds.list_job_keys() == worker.list_files() == []


def test_read_error_in_the_log_fails_the_start_and_releases_no_hold(harness, worker):
    output = worker.run(create_request(SyntheticSpec("task", output_bytes=5000))).output
    data_dir = shutil.copytree(worker.data_dir, harness.directory / "killed")
    with (
        make_reads_fail_temporarily(data_dir / "executor" / "pins.log"),
        pytest.raises(ForerunError, match=r"cannot read .*pins\.log.*Input/output error"),
    ):
        harness.start_worker(data_dir)
    assert list_replicas(harness.start_worker(data_dir)) == [(0, compute_output_digest(output), True)]


def test_damage_at_any_offset_of_the_log_loses_only_adjacent_lines(tmp_path):
    path = tmp_path / "pins.log"
    log = HoldLog(path, "cluster")
    records = [HoldEntry(HoldKey(2**63 + 1, 0, task, b"output"), {b"blob": 9}) for task in range(5)]
    for record in records[:4]:
        log.append_entry(record)
        log.write_entries()
    data = path.read_bytes()
    for offset in range(len(data)):
        flipped = data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]
        for damaged, min_count in ((flipped, 3), (data[:offset], offset // (len(data) // 4) + 1)):
            path.write_bytes(damaged)
            log.append_entry(records[4])
            log.write_entries()
            restored = list(log.read_entries())
            assert len(restored) >= min_count
            assert restored[-1] == records[4]
            assert all(record in records for record in restored)


def test_log_is_compacted_and_released_holds_stay_released(harness, worker, monkeypatch):
    monkeypatch.setattr(hold_log, "_MIN_REWRITE_BYTES", 1000)
    for task in range(50):
        worker.run(create_request(SyntheticSpec(str(task), output_bytes=5000), task=task))
    first, *others = list_replicas(worker)
    harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, [replica[:2] for replica in others])
    for task in range(50, 200):
        output = worker.run(create_request(SyntheticSpec(str(task), output_bytes=5000), task=task)).output
        harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, [(task, compute_output_digest(output))])
    harness.wait_until(lambda: (worker.data_dir / "executor" / "pins.log").stat().st_size < 2000)
    assert list_replicas(restart_worker(harness, worker)) == [first]


def test_outputs_of_two_attempts_are_released_separately(harness, worker):
    first, second = worker.run_command(PRODUCER), worker.run_command("seq 5000 > out")
    harness.call(worker.executor.holds.drop_replicas, JOB_KEY, 0, [(0, compute_output_digest(first)), (0, b"unknown")])
    assert list_replicas(worker) == [(0, compute_output_digest(second), True)]
    harness.wait_until(lambda: not get_path(worker, first).exists())
    assert worker.read_stdout(CONSUMER, inputs=[second]) == "5000\n"


def test_blob_is_hashed_after_a_restart_and_an_error_but_not_for_every_use(harness, worker, hashed_paths):
    output = worker.run_command(PRODUCER)

    def count_hashes_after_uses():
        for _ in range(2):
            assert worker.read_stdout(CONSUMER, inputs=[output]) == "400000\n"
        return len(hashed_paths)

    assert count_hashes_after_uses() == 0
    assert worker.get_error("false", inputs=[output]).kind == ErrorKind.TASK_FAILED
    assert count_hashes_after_uses() == 1
    worker = restart_worker(harness, worker)
    assert count_hashes_after_uses() == 2


def test_command_that_fails_on_a_damaged_input_is_a_worker_fault(worker, peer):
    output = peer.run_command(PRODUCER)
    replicate_outputs(worker, [output])
    corrupt_silently(get_path(worker, output))
    command = f"{CONSUMER} | grep 400000"
    error = worker.get_error(f"{command} > out", inputs=[output])
    assert error.kind == ErrorKind.WORKER_FAULT
    assert "input file 'out'" in str(error)
    assert worker.read_stdout(command, inputs=[output]) == "400000\n"


@pytest.mark.parametrize("is_fetched_again", [False, True])
def test_input_truncated_during_the_execution_is_a_worker_fault(harness, worker, peer, is_fetched_again):
    output = peer.run_command(PRODUCER)
    request = create_command(f"{WAIT_FOR_TEST}; cat inputs/task/out > out", inputs=[output])
    task = harness.start_task(worker.executor.run_request(request))
    harness.wait_until(worker.find_marker)
    os.truncate(get_path(worker, output), 10_000)
    if is_fetched_again:
        replicate_outputs(worker, [output])
    worker.find_marker().write_bytes(b"")
    harness.wait_until(task.done)
    assert task.exception().kind == ErrorKind.WORKER_FAULT
    assert list_replicas(worker) == [(FIRST_INPUT_TASK, compute_output_digest(output), is_fetched_again)]


def test_recheck_finds_damaged_inputs_and_external_files(harness, peer):
    worker = harness.start_worker(disk_mb=None)
    options = {"inputs": [peer.run_command(PRODUCER)], "files": [harness.store_file("reference", b"ACGT\n")]}
    command = f"{CONSUMER}; cat reference"
    worker.read_stdout(command, **options)
    corrupt_silently(get_path(worker, options["inputs"][0]))
    corrupt_silently(worker.get_blob_path(options["files"][0].digest))
    digest = compute_output_digest(options["inputs"][0])
    harness.call(worker.executor.recheck_inputs, JOB_KEY, 0, [(FIRST_INPUT_TASK, digest), (99, digest)])
    harness.wait_until(lambda: not list_replicas(worker)[0][2])
    assert worker.read_stdout(command, **options) == "400000\nACGT\n"


def test_background_hash_finds_damage_in_an_unused_blob(harness, monkeypatch):
    monkeypatch.setattr(cache, "CACHE_SCRUB_INTERVAL_S", 0.05)
    worker = harness.start_worker()
    path = get_path(worker, worker.run_command(PRODUCER))
    corrupt_silently(path)
    harness.wait_until(lambda: not path.exists())
    assert not list_replicas(worker)[0][2]


def test_recomputation_replaces_a_damaged_copy_but_not_an_intact_one(worker):
    output = worker.run_command(PRODUCER)
    status = get_path(worker, output).stat()
    worker.run_command(PRODUCER)
    assert get_path(worker, output).stat().st_ctime_ns == status.st_ctime_ns
    corrupt_silently(get_path(worker, output))
    worker.run_command(PRODUCER)
    assert worker.read_stdout(CONSUMER, inputs=[output]) == "400000\n"


def test_wrong_reported_size_neither_fails_a_consumer_nor_loses_the_copy(harness, worker, peer):
    output = peer.run_command(PRODUCER)
    output = replace(output, files=[replace(output.files[0], size=1 << 60)])
    assert worker.read_stdout(CONSUMER, inputs=[output]) == "400000\n"
    assert list_replicas(restart_worker(harness, worker))[0][2]


def test_output_without_sources_is_fetched_from_the_stores(harness, worker, peer):
    output = peer.run_command(PRODUCER)
    harness.store_file("out", get_path(peer, output).read_bytes())
    assert worker.read_stdout(CONSUMER, inputs=[replace(output, sources=[])]) == "400000\n"


def test_unavailable_input_names_each_source_and_its_failure(harness, worker):
    stopped, emptied, corrupt = sources = [harness.start_worker() for _ in range(3)]
    output = replace(corrupt.run_command(PRODUCER), sources=[source.address for source in sources])
    corrupt_silently(get_path(corrupt, output))
    harness.runner.run(stopped.executor.close())
    error = catch_error(replicate_outputs, worker, [output])
    assert (error.kind, error.input_indices) == (ErrorKind.INPUT_UNAVAILABLE, [0])
    assert error.unreachable_sources == [stopped.address]
    failures = str(error).split("; ")
    expected = [(stopped, "refused"), (emptied, "missing"), (corrupt, "corrupt"), (harness.config.stores[0], "missing")]
    for source, reason in expected:
        assert any(source.address in failure and reason in failure for failure in failures), str(error)
    harness.wait_until(lambda: list_replicas(corrupt) == [(0, compute_output_digest(output), False)])


@pytest.mark.parametrize(
    ("total_bytes", "expected_kind"), [(4_000_000, ErrorKind.OUT_OF_SPACE), (400_000_000, ErrorKind.WORKER_FAULT)]
)
def test_output_that_does_not_fit_is_refused_with_sizes(worker, peer, monkeypatch, total_bytes, expected_kind):
    request = create_request(SyntheticSpec("task", output_bytes=3_000_000))
    output = peer.run(request).output
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=total_bytes, free=2_000_000))
    monkeypatch.setattr("forerun.blobs.files.PartialFile.append_chunk", raise_disk_full)
    for error in (catch_error(worker.run, request), catch_error(replicate_outputs, worker, [output])):
        assert error.kind == expected_kind
        assert "3,000,000 bytes" in str(error)
        assert f"2,000,000 of {total_bytes:,} bytes are free" in str(error)


def test_disk_that_fills_during_a_write_leaves_no_partial_file(worker, monkeypatch):
    def generate_output(*_):
        yield bytes(5000)
        raise_disk_full()

    monkeypatch.setattr(large_synthetic, "generate_output", generate_output)
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=10_000, free=5000))
    error = catch_error(worker.run, create_request(SyntheticSpec("task", output_bytes=9000)))
    assert (error.kind, worker.list_files()) == (ErrorKind.OUT_OF_SPACE, [])
    assert "9,000 bytes" in str(error)


def test_cancellation_at_any_step_holds_no_output(harness, worker):
    async def cancel_after_steps(step_count):
        task = asyncio.create_task(
            worker.executor.run_request(create_request(SyntheticSpec("task", output_bytes=5000)))
        )
        for _ in range(step_count):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert len(list_replicas(worker)) == (not task.cancelled())
        if not task.cancelled():
            worker.executor.drop_job(JOB_KEY)

    for step_count in range(0, 1000, 4):
        harness.runner.run(cancel_after_steps(step_count))
    harness.wait_until(lambda: worker.list_files() == [])


def test_input_passes_the_outputs_that_wait_for_their_replication(harness, worker, peer, monkeypatch):
    outputs = [peer.run_command(f"seq {400_000 + index} > out") for index in range(12)]
    may_download, download_blob = asyncio.Event(), SwarmDownload.download_blob

    async def delay_other_downloads(download, sources):
        if download._digest != outputs[10].files[0].digest:
            await may_download.wait()
        return await download_blob(download, sources)

    monkeypatch.setattr(SwarmDownload, "download_blob", delay_other_downloads)
    request = create_request(SyntheticSpec("unused"), outputs)
    replication = harness.runner.get_loop().create_task(
        worker.executor.replicate_outputs(request.partition_key, request.input_tasks, outputs)
    )
    harness.wait_until(lambda: worker.executor._fetcher._downloads._tasks)

    assert worker.read_stdout(CONSUMER, inputs=[outputs[10]]) == "400010\n"

    may_download.set()
    harness.wait_until(replication.done)
    assert not replication.exception() and all(get_path(worker, each).exists() for each in outputs)
