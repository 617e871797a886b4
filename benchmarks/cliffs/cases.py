"""Jobs that each grow in one dimension. A command that joins many files or inputs checks their count itself."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from forerun import File, Job


@dataclass(frozen=True)
class Case:
    add_tasks: Callable[[Job, int, Path], None]  # Takes the size, and a directory for external files.
    base_size: int
    expected_state: str = "succeeded"


def add_independent_tasks(job: Job, count: int, _directory: Path) -> None:
    for index in range(count):
        job.add_synthetic(f"t{index}", group=f"g{index}", publish=False)


def add_chain(job: Job, length: int, _directory: Path) -> None:
    task = job.add_synthetic("root", corrupt_attempts=1, audit_delay_ms=500)
    for index in range(length):
        task = job.add_synthetic(f"t{index}", [task])


def add_wide_join(job: Job, width: int, _directory: Path) -> None:
    root = job.add_synthetic("root", output_bytes=4096, corrupt_attempts=1, audit_delay_ms=500)
    job.add_synthetic("join", [job.add_synthetic(f"t{index}", [root]) for index in range(width)])


def add_joins(job: Job, count: int, _directory: Path) -> None:
    sources = [job.add_synthetic(f"t{index}", output_bytes=4096) for index in range(40_000)]
    for index in range(count):
        job.add_synthetic(f"join{index}", sources)


def add_shuffle(job: Job, edge_count: int, _directory: Path) -> None:
    width = round(edge_count**0.5)
    sources = [job.add_synthetic(f"map{index}", output_bytes=6000) for index in range(width)]
    for index in range(width):
        job.add_synthetic(f"reduce{index}", sources)


def add_failed_audits(job: Job, count: int, _directory: Path) -> None:
    for index in range(count):
        job.add_synthetic(f"b{index}", [job.add_synthetic(f"a{index}", corrupt_attempts=1, audit_delay_ms=200)])


def add_large_outputs(job: Job, size: int, _directory: Path) -> None:
    for index in range(16):
        job.add_synthetic(f"b{index}", [job.add_synthetic(f"a{index}", output_bytes=size)], output_bytes=size)


def add_published_outputs(job: Job, count: int, _directory: Path) -> None:
    for index in range(count):
        job.add_synthetic(f"t{index}", output_bytes=5000)


def add_distinct_requests(job: Job, count: int, _directory: Path) -> None:
    generator = random.Random(count)
    for index in range(100_000):
        job.add_synthetic(f"t{index}", memory_mb=200 + generator.randrange(count), publish=False)


def add_output_files(job: Job, count: int, _directory: Path) -> None:
    script = "mkdir d; for i in $(seq {count}); do echo $i > d/$i; done"
    source = job.add_command("source", script, outputs="d", publish=True, count=count)
    job.add_command("count", "test $(cat inputs/source/d/* | wc -l) = {count}", inputs=[source], count=count)


def add_command_join(job: Job, width: int, _directory: Path) -> None:
    sources = [job.add_synthetic(f"t{index}", output_bytes=5000) for index in range(width)]
    script = "test $(find inputs -type f | xargs cat | wc -c) = {size}"
    job.add_command("join", script, inputs=sources, size=5000 * width)


def add_large_input_join(job: Job, width: int, _directory: Path) -> None:
    sources = [job.add_synthetic(f"t{index}", output_bytes=70_000) for index in range(width)]
    script = "test $(find inputs -type f | xargs cat | wc -c) = {size}"
    job.add_command("join", script, inputs=sources, size=70_000 * width)


def create_files(directory: Path, count: int) -> list[Path]:
    paths = [directory / f"{index}.txt" for index in range(count)]
    for path in paths:
        path.write_text(f"{path.name}\n")
    return paths


def add_external_directories(job: Job, file_count: int, directory: Path) -> None:
    create_files(directory, file_count)
    script = "test $(find data -type f | xargs cat | wc -l) = {count}"
    for name, in_place in ("stored", False), ("in-place", True):
        job.add_command(name, script, files={"data": File(directory, in_place=in_place)}, count=file_count)


def add_commands(job: Job, count: int, directory: Path) -> None:
    for path in create_files(directory, count):
        job.add_command(path.stem, "grep -x {name} data > out", files={"data": path}, outputs="out", name=path.name)


def add_long_scripts(job: Job, size: int, _directory: Path) -> None:
    for index in range(100):
        job.add_command(f"t{index}", f"# {random.Random(index).randbytes(size // 2).hex()}\necho > out", outputs="out")


def add_failed_commands(job: Job, count: int, _directory: Path) -> None:
    tasks = [
        job.add_command(f"t{index}", "seq 2000 >&2; exit {status}", status=index % 2 * 65) for index in range(2 * count)
    ]
    job.add_command("join", "true", inputs=tasks, max_failed_inputs=count)


CASES = {
    "tasks": Case(add_independent_tasks, 100_000),
    "depth": Case(add_chain, 1000),
    "join-width": Case(add_wide_join, 20_000),
    "joins": Case(add_joins, 3),
    "shuffle-edges": Case(add_shuffle, 100_000),
    "failed-audits": Case(add_failed_audits, 5000),
    "output-bytes": Case(add_large_outputs, 4_000_000),
    "published-outputs": Case(add_published_outputs, 5000),
    "request-sizes": Case(add_distinct_requests, 400),
    "output-files": Case(add_output_files, 1000),
    "command-inputs": Case(add_command_join, 4000),
    "large-command-inputs": Case(add_large_input_join, 500),
    "external-files": Case(add_external_directories, 10_000),
    "commands": Case(add_commands, 1000),
    "script-bytes": Case(add_long_scripts, 200_000),
    "failed-commands": Case(add_failed_commands, 200, "failed"),
}
