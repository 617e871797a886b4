"""Measure one worker's executor, without a scheduler. Run from the repository root.

python -m benchmarks.executor inputs    # per execution: a 100 MB input, and chains of 16 KiB outputs
python -m benchmarks.executor restart   # a restart with 50,000 held outputs
python -m benchmarks.executor trees     # scans and copies of the system, 100,000 small files and a sparse terabyte
python -m benchmarks.executor slot      # commands like those of `lab` back to back, on one slot and one core
"""

import argparse
import asyncio
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from itertools import chain
from pathlib import Path

import psutil
import uvloop

from forerun.job.format.spec import SyntheticSpec
from forerun.trees.versions import SYSTEM
from forerun.worker.request import Slot
from tests.unit.executor.harness import JOB_KEY, Harness, Worker, create_command, create_request


def measure_calls(label: str, function: Callable[[], object], call_count: int = 1) -> None:
    process = psutil.Process()
    started_at, cpu_s, read_bytes = time.perf_counter(), time.process_time(), process.io_counters().read_chars
    for _ in range(call_count):
        function()
    print(
        f"{label}: {(time.perf_counter() - started_at) / call_count * 1e3:.2f} ms, "
        f"{(time.process_time() - cpu_s) / call_count * 1e3:.2f} ms of CPU, "
        f"{(process.io_counters().read_chars - read_bytes) / call_count / 1e6:.1f} MB read, "
        f"RSS {process.memory_info().rss / 1e6:.0f} MB"
    )


def restart_worker(harness: Harness) -> Worker:
    worker = harness.workers.pop()
    harness.runner.run(worker.executor.close())
    return harness.start_worker(worker.data_dir)


def measure_inputs(harness: Harness) -> None:
    worker = harness.start_worker()
    reference = worker.run_command("head -c 100000000 /dev/zero > out")
    measure_calls("command with a 100 MB input", lambda: worker.run_command("touch out", inputs=[reference]), 50)
    outputs = []

    def extend_chain() -> None:
        task = len(outputs)
        request = create_request(SyntheticSpec(str(task), output_bytes=16384), outputs[-1:], task=task)
        request.input_tasks = [task - 1] if outputs else []
        outputs.append(worker.run(request).output)

    measure_calls("synthetic task with 16 KiB", extend_chain, 3000)


class LockedSlot(Slot):
    def __init__(self, lock: asyncio.Lock) -> None:
        self._lock = lock
        self._is_acquired = False

    async def acquire(self) -> None:
        if not self._is_acquired:
            await self._lock.acquire()
            self._is_acquired = True

    def release(self) -> None:
        self._lock.release()


def measure_slot(harness: Harness, round_count: int = 60, prepared_count: int = 3) -> None:
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    worker, lock = harness.start_worker(), asyncio.Lock()
    data = worker.run_command("head -c 1000000 /dev/zero > out")
    pipeline = "{ printf x; head -c 4096 inputs/task/out; } | sha256sum > out"

    async def run_commands(command: str) -> list[float]:
        durations_s = []
        for _ in range(round_count):
            request = create_command(command, inputs=[data], memory_mb=512)
            request.slot = LockedSlot(lock)
            durations_s.append((await worker.executor.run_request(request)).command.duration_s)
        return durations_s

    async def fill_slot(command: str) -> list[list[float]]:
        return await asyncio.gather(*(run_commands(command) for _ in range(prepared_count)))

    (harness.directory / "inputs/task").mkdir(parents=True)
    (harness.directory / "inputs/task/out").write_bytes(bytes(4096))
    for name, command in ("busy", pipeline), ("sleeping", f"sleep 0.08 & {pipeline}; wait"):
        started_at, cpu_s = time.perf_counter(), time.process_time()
        durations_s = list(chain.from_iterable(harness.runner.run(fill_slot(command))))
        slot_ms = 1e3 * (time.perf_counter() - started_at) / len(durations_s)
        worker_ms = 1e3 * (time.process_time() - cpu_s) / len(durations_s)
        started_at = time.perf_counter()
        for _ in range(round_count):
            subprocess.run(["bash", "-c", command], cwd=harness.directory, env={"LANG": "C.UTF-8"}, check=True)
        bash_ms = 1e3 * (time.perf_counter() - started_at) / round_count
        print(
            f"{name}: bash {bash_ms:.2f} ms, script +{1e3 * statistics.mean(durations_s) - bash_ms:.2f} ms, "
            f"slot +{slot_ms - bash_ms:.2f} ms; {worker_ms:.2f} ms of CPU in the worker's process"
        )


def measure_restart(harness: Harness) -> None:
    worker = harness.start_worker()
    for task in range(50_000):
        worker.run(create_request(SyntheticSpec(str(task), output_bytes=5000), task=task))
    measure_calls("restart", lambda: restart_worker(harness))
    executor = harness.workers[-1].executor
    measure_calls("list_replicas", lambda: executor.holds.list_replicas(JOB_KEY, 0))
    assert sum(is_complete for _, _, is_complete in executor.holds.list_replicas(JOB_KEY, 0)) == 50_000


def measure_tree(harness: Harness, worker: Worker, name: str) -> None:
    """Harness has already hashed and copied the system tree."""
    label, mounts = Path(name).name or "system", [name] * (name != SYSTEM)
    measure_calls(f"{label}, first scan", lambda: worker.report_tree(name))
    measure_calls(f"{label}, next scan", lambda: worker.report_tree(name), 5)
    trees = worker.pin_trees(name)
    request = create_command("touch out", mounts=mounts, trees=trees)
    measure_calls(f"{label}, first command", lambda: worker.run(request))
    measure_calls(f"{label}, next command", lambda: worker.run(request), 200)
    measure_calls(f"{label}, copy", lambda: worker.hold_trees(trees, is_copied=True))
    if mounts:
        Path(name, "0", "version").write_text("2")
        measure_calls(f"{label}, command after a change", lambda: worker.run(request))
        measure_calls(f"{label}, next command", lambda: worker.run(request), 200)
        trees = worker.pin_trees(name)
        measure_calls(f"{label}, copy of the new version", lambda: worker.hold_trees(trees, is_copied=True))


def measure_trees(harness: Harness) -> None:
    measure_tree(harness, worker := harness.start_worker(), SYSTEM)
    for name, file_count, size in (("environment", 100_000, 2000), ("terabyte", 1000, 10**9)):
        root = harness.directory / name
        for index in range(file_count):
            path = root / str(index // 10) / f"{index}.data"
            path.parent.mkdir(parents=True, exist_ok=True)
            with open(path, "wb") as file:
                file.truncate(size)
        (root / "0" / "version").write_text("1")
        time.sleep(1)  # Digests of newer files are not saved.
        measure_tree(harness, worker, str(root))


def main() -> None:
    scenarios = {"inputs": measure_inputs, "restart": measure_restart, "trees": measure_trees, "slot": measure_slot}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=scenarios)
    scenario = scenarios[parser.parse_args().scenario]
    with tempfile.TemporaryDirectory() as directory, asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        harness = Harness(runner, Path(directory))
        try:
            scenario(harness)
        finally:
            harness.close()


if __name__ == "__main__":
    main()
