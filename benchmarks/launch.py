"""Measure what one execution of a command costs a worker, without a cluster.

Everything runs on one core, so the time per execution is its CPU time, with the kernel's share on that core.
FORERUN_STAGING selects the staging method, and TMPDIR the filesystem.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from hashlib import sha256
from pathlib import Path

import uvloop
from msgspec.structs import replace

from forerun.cluster.provision import create_cluster_files
from forerun.config import NodeConfig, load_cluster_config
from forerun.job.format.directories import DIRECTORY_FORMAT, DirectoryManifest
from forerun.job.format.spec import CommandSpec, ExternalDirectory, ExternalFile, JobSettings
from forerun.net.tls import Role
from forerun.outputs import FileSet, Output
from forerun.trees.versions import SYSTEM, TreeId
from forerun.worker.executor import Executor
from forerun.worker.request import ExecutionRequest

FILE_COUNT = 5000  # Of the external directory.
SCRIPTS = {
    "empty": "echo 1 > out",
    "input": "read -r line < inputs/source/out; echo $line > out",
    "large": "read -r line < inputs/source/out; echo $line > out",
    "large_read": "cat inputs/source/out > /dev/null; echo 1 > out",
    "large_touched": "touch inputs/source/out; echo 1 > out",
    "stored": "read -r line < data/000001; echo $line > out",
    "in_place": "read -r line < data/000001; echo $line > out",
}


def create_request(
    task_id: str, script: str, inputs: list[Output], directories: list[ExternalDirectory], system: TreeId
) -> ExecutionRequest:
    spec = CommandSpec(task_id, 0, 0, script, ["out"], [], None, directories=directories)
    return ExecutionRequest(
        1, 0, 1, spec, JobSettings(), inputs, [0] * len(inputs), 1, 512, None, trees={SYSTEM: system}
    )


def create_directory(root: Path, count: int, is_in_place: bool) -> ExternalDirectory:
    """Write the files to a shared directory, or straight into the worker's cache."""
    (directory := root / ("data" if is_in_place else "worker/executor/blobs")).mkdir(exist_ok=True)
    files = []
    for index in range(count):
        digest = sha256(data := b"%d\n" % index).digest()
        (path := directory / (f"{index:06}" if is_in_place else digest.hex())).write_bytes(data)
        files.append(ExternalFile(f"{index:06}", digest, len(data), False, str(path) if is_in_place else None))
    manifest = DIRECTORY_FORMAT.encode(DirectoryManifest(files, {f"/{file.name}": 0 for file in files}))
    (root / "worker/executor/blobs" / sha256(manifest).hexdigest()).write_bytes(manifest)
    return ExternalDirectory("data", sha256(manifest).digest(), len(manifest))


async def measure_case(root: Path, case: str, duration_s: float) -> str:
    create_cluster_files(root / "cluster", ["127.0.0.1"] * 3, ["127.0.0.1"])
    config = replace(load_cluster_config(root / "cluster", Role.WORKER), stores=[])
    node = NodeConfig(name="worker", role=Role.WORKER, address="127.0.0.1:0", data_dir=root / "worker")
    await (executor := Executor(config, node)).start()  # Creates the cache.
    await executor.close()
    directories = [create_directory(root, FILE_COUNT, case == "in_place")] if case in ("stored", "in_place") else []
    await (executor := Executor(config, node)).start()
    system = (await executor.trees.own.report_trees([SYSTEM]))[SYSTEM].id
    assert system
    size = 100_000_000 if case.startswith("large") else 1_000_000 * (case == "input")
    source = await executor.run_request(create_request("source", f"head -c {size} < <(yes 1) > out", [], [], system))
    durations: list[float] = []
    while len(durations) < 3 or sum(durations[1:]) < duration_s:
        started_at = time.perf_counter()
        result = await executor.run_request(
            create_request(case, SCRIPTS[case], [source.output] * bool(size), directories, system)
        )
        durations.append(time.perf_counter() - started_at)
        assert isinstance(result.output, FileSet) and result.output.files[0].data == b"1\n"
    await executor.close()
    return f"{case}_first_ms={1000 * durations[0]:.0f} {case}_ms={1000 * statistics.mean(durations[1:]):.2f}"


def measure_bash(directory: Path, count: int = 500) -> float:
    (directory / "script").write_text(SCRIPTS["empty"])
    started_at = time.perf_counter()
    for _ in range(count):
        subprocess.run(["/bin/bash", "script"], cwd=directory, env={"LANG": "C.UTF-8"}, check=True)
        (directory / "out").unlink()
    return 1000 * (time.perf_counter() - started_at) / count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=SCRIPTS)
    parser.add_argument("--duration-s", type=float, default=3)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with tempfile.TemporaryDirectory(prefix="forerun-launch-") as scratch:
        print(f"bash_ms={measure_bash(Path(scratch)):.2f}")
        for case in arguments.cases:
            print(uvloop.run(measure_case(Path(scratch, case), case, arguments.duration_s)))


if __name__ == "__main__":
    main()
