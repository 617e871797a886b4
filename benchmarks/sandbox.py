"""Measure what the sandbox adds to a command, without a scheduler. Run from the repository root.

python -m benchmarks.sandbox start       # the time in a slot against plain bash, alternately
python -m benchmarks.sandbox reference   # 16 concurrent commands with one input of 3 GB
"""

import argparse
import asyncio
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import uvloop

from forerun.worker.request import ExecutionRequest, Slot
from tests.unit.executor.harness import Harness, create_command

PLAIN_ENVIRONMENT = {"PATH": "/usr/local/bin:/usr/bin:/bin", "LANG": "C.UTF-8", "HOME": "/tmp", "OMP_NUM_THREADS": "1"}
# By name: the program that the script needs, the script, and the number of runs.
SCRIPTS = {
    "pipeline": ("sort", "seq 1000 | sort | uniq | tr 1 2 | sha256sum > out", 200),
    "python": ("python3", "python3 -c 'import argparse, json, subprocess' > out", 100),
    "java": ("java", "java -version 2> out", 30),
    "java with one processor": ("java", "java -XX:ActiveProcessorCount=1 -version 2> out", 30),
    "multiqc": ("multiqc", "multiqc --version > out", 10),
}


class TimedSlot(Slot):
    def __init__(self) -> None:
        self.acquired_at = self.duration_s = 0.0

    async def acquire(self) -> None:
        self.acquired_at = self.acquired_at or time.perf_counter()

    def release(self) -> None:
        self.duration_s = time.perf_counter() - self.acquired_at


def measure_start(harness: Harness) -> None:
    worker = harness.start_worker()
    for name, (program, script, run_count) in SCRIPTS.items():
        if not shutil.which(program, path=PLAIN_ENVIRONMENT["PATH"]):
            continue
        plain_times_s, slot_times_s = [], []
        for _ in range(run_count):
            started_at = time.perf_counter()
            arguments = ["/bin/bash", "-euo", "pipefail", "-c", script]
            subprocess.run(arguments, cwd=harness.directory, env=PLAIN_ENVIRONMENT, check=True)
            plain_times_s.append(time.perf_counter() - started_at)
            (harness.directory / "out").unlink()
            request = create_command(script)
            request.slot = slot = TimedSlot()
            worker.run(request)
            slot_times_s.append(slot.duration_s)
        plain_ms, slot_ms = (1e3 * statistics.median(times_s) for times_s in (plain_times_s, slot_times_s))
        print(f"{name}: bash {plain_ms:.1f} ms, slot {slot_ms:.1f} ms, ratio {slot_ms / plain_ms:.2f}", flush=True)


def measure_reference(harness: Harness, size: int = 3 * 10**9, command_count: int = 16) -> None:
    """Files with one inode have one copy in the page cache."""
    worker = harness.start_worker(disk_mb=None)

    async def run_requests(requests: list[ExecutionRequest]) -> set[bytes]:
        results = await asyncio.gather(*map(worker.executor.run_request, requests))
        return {result.output.files[0].data for result in results}

    sizes = {"small": 1000, "large": size}
    sources = {name: worker.run_command(f"head -c {sizes[name]} /dev/zero > out", task_id="ref") for name in sizes}
    script = "tail -c 1000 inputs/ref/out > /dev/null; stat -c %i inputs/ref/out > out"
    for _ in range(4):
        for name, source in sources.items():
            started_at = time.perf_counter()
            inodes = harness.runner.run(
                run_requests([create_command(script, inputs=[source], task=task) for task in range(command_count)])
            )
            duration_ms = 1e3 * (time.perf_counter() - started_at)
            print(f"{name} input: {command_count} commands in {duration_ms:.0f} ms, {len(inodes)} inodes", flush=True)


def main() -> None:
    scenarios = {"start": measure_start, "reference": measure_reference}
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
