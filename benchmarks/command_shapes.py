"""Run command workloads of several shapes on a local cluster, and twice each in plain bash under GNU parallel.

    python benchmarks/command_shapes.py [SHAPE ...]

GNU parallel gets as many slots, runs one level of the graph after another, and copies and hashes nothing.
"""

import argparse
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from run import ResourceMeter
from short_commands import ENVIRONMENT, measure_children_cpu_s

from forerun import Client, Job
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions


class Task(NamedTuple):
    """Its output is `out`. The last task of a workload writes a file, which both runs must agree on."""

    id: str
    script: str
    inputs: Sequence[str] = ()
    mounts: Sequence[str] = ()


Levels = list[list[Task]]


def join_tasks(tasks: list[Task]) -> list[Task]:
    script = """sed 's|$|/out|' "$FORERUN_INPUT_LIST" | xargs cat | sha256sum > out"""
    return [Task("join", script, [task.id for task in tasks])]


def build_interpreters(_: Path) -> Levels:
    scripts = (
        "python3 -c 'import argparse, csv, json, subprocess; print({})'",
        "perl -MPOSIX -MFile::Find -e 'print {}'",
    )
    tasks = [Task(f"t{index}", f"{scripts[index % 2].format(index)} > out") for index in range(1000)]
    return [tasks, join_tasks(tasks)]


def build_small_files(_: Path) -> Levels:
    producers = [
        Task(f"s{each}/split", f"mkdir out; seq {each} 200000 | split -a 3 -l 100 - out/") for each in range(40)
    ]
    consumers = [
        Task(f"{task.id}-sum", f"cat inputs/{task.id}/out/* | sha256sum > out", [task.id]) for task in producers
    ]
    return [producers, consumers, join_tasks(consumers)]


def build_temporary_files(_: Path) -> Levels:
    script = "mkdir d; seq {} 300000 | split -a 3 -l 100 - d/; cat d/* | sha256sum > out; rm -r d"
    tasks = [Task(f"t{index}", script.format(index)) for index in range(60)]
    return [tasks, join_tasks(tasks)]


def build_many_processes(_: Path) -> Levels:
    script = "for ((index = 0; index < 500; index++)); do basename /$index-{}; done > out"
    tasks = [Task(f"t{index}", script.format(index)) for index in range(40)]
    return [tasks, join_tasks(tasks)]


def build_wide_joins(_: Path) -> Levels:
    tasks = [Task(f"t{index}", f"sleep 0.02; seq {index} {index + 2000} > out") for index in range(1500)]
    joins = [join_tasks(tasks[index:])[0]._replace(id=f"join{index}") for index in range(10)]
    return [tasks, joins, join_tasks(joins)]


def build_long_tail(_: Path) -> Levels:
    tasks = [
        Task(f"t{index}", f"sleep {8 / (1 + index * 37 % 400) ** 0.9:.3f}; echo {index} > out") for index in range(400)
    ]
    return [tasks, join_tasks(tasks)]


def build_mounts(directory: Path, task_count: int = 1000) -> Levels:
    tasks = []
    for index in range(task_count):
        (path := directory / "mounts" / str(index)).mkdir(parents=True)
        (path / "data").write_text(f"{index}\n")
        tasks.append(Task(f"t{index}", f"cat {path}/data > out", mounts=[str(path)]))
    return [tasks, join_tasks(tasks)]


SHAPES: dict[str, Callable[[Path], Levels]] = {
    "interpreters": build_interpreters,
    "small-files": build_small_files,
    "temporary-files": build_temporary_files,
    "many-processes": build_many_processes,
    "wide-joins": build_wide_joins,
    "long-tail": build_long_tail,
    "mounts": build_mounts,
    "mounts-5000": lambda directory: build_mounts(directory, 5000),
}


def run_plainly(levels: Levels, directory: Path, slot_count: int) -> tuple[float, str]:
    """Return the time and the last output."""
    duration_s = 0.0
    for tasks in levels:
        lines = []
        for task, copy in ((task, directory / name) for task in tasks for name in ("primary", "audit")):
            (work := copy / task.id).mkdir(parents=True, exist_ok=True)
            (work / "inputs").symlink_to(copy)
            (work / "list").write_text("".join(f"inputs/{each}\n" for each in task.inputs))
            lines.append(f"set -euo pipefail; cd {work}; {task.script}\n")
        environment = ENVIRONMENT | {"FORERUN_INPUT_LIST": "list", "HOME": str(directory), "SHELL": "/bin/bash"}
        started_at = time.perf_counter()
        subprocess.run(
            ["parallel", "-j", str(slot_count)], input="".join(lines), text=True, env=environment, check=True
        )
        duration_s += time.perf_counter() - started_at
    return duration_s, (work / "out").read_text()


def run_job(levels: Levels, client: Client) -> tuple[float, str]:
    """Return the time and the last output."""
    job, handles = Job("shape"), {}
    for task in (task for tasks in levels for task in tasks):
        inputs, script = [handles[each] for each in task.inputs], task.script.replace("{", "{{").replace("}", "}}")
        handles[task.id] = job.add_command(task.id, script, inputs=inputs, outputs="out", mounts=task.mounts)
    started_at = time.perf_counter()
    report = client.wait(client.submit(job))
    assert report.state == "succeeded", report.failures
    (result,) = client.iterate_results(report.job_id)
    return time.perf_counter() - started_at, result.read_text()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shapes", nargs="*", metavar="SHAPE", help=", ".join(SHAPES))
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--slots", type=int, default=4)
    arguments = parser.parse_args()
    options = ClusterOptions(workers=arguments.workers, slots=arguments.slots)
    with run_local_cluster(None, options) as cluster, Client(cluster.directory) as client:
        run_job([[Task("first", "echo > out")]], client)  # Waits for the workers' scans of the host.
        for name in arguments.shapes or SHAPES:
            with tempfile.TemporaryDirectory(prefix="forerun-shape-") as directory:
                levels, meter = SHAPES[name](Path(directory)), ResourceMeter(cluster)
                duration_s, output = run_job(levels, client)
                cpu_s, plain_cpu_s = meter.compute_metrics(1)["cpu_s"], -measure_children_cpu_s()
                plain_s, expected = run_plainly(levels, Path(directory), arguments.workers * arguments.slots)
                plain_cpu_s += measure_children_cpu_s()
            assert output == expected
            roles = ", ".join(f"{role} {cpu_s[role]:.0f}" for role in ("commands", "worker", "scheduler", "store"))
            print(
                f"{name}: {duration_s:.1f} s, plain {plain_s:.1f} s, ratio {duration_s / plain_s:.2f}; "
                f"CPU s: {roles}, plain {plain_cpu_s:.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
