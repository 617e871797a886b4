"""Time jobs with external files from opening the job file, and check their results.

python benchmarks/external_files.py samples                  # a 20 MB file for each sample, and one large reference
python benchmarks/external_files.py samples --in-place
python benchmarks/external_files.py directory --until compiled   # 5,000 tasks name one directory of 5,000 files
python benchmarks/external_files.py directory --files 100000 --tasks 1 --separately

Stored files take up to six times their size on disk: the originals, three stores and two workers.
"""

import argparse
import json
import os
import resource
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from forerun import Client, start_local_cluster
from forerun.client.api import prepare_job

SAMPLE_MB = 20
CheckedTask = tuple[dict[str, Any], str]  # With its expected output.


def write_file(path: Path, size_mb: int) -> None:
    """Write incompressible bytes, and the file's name as the last line."""
    block = os.urandom(1_000_000)
    with path.open("wb") as file:
        file.writelines([*[block] * size_mb, f"\n{path.name}\n".encode()])
        file.flush()
        os.fsync(file.fileno())


def generate_samples(directory: Path, arguments: argparse.Namespace) -> Iterator[CheckedTask]:
    write_file(directory / "reference", arguments.reference_mb)
    for index in range(arguments.tasks or 70):
        write_file(directory / (name := f"sample{index}"), SAMPLE_MB)
        task = {"id": name, "command": "tail -qn1 ref reads > out", "files": {"ref": "reference", "reads": name}}
        yield task, f"reference\n{name}\n"


def generate_directory_tasks(directory: Path, arguments: argparse.Namespace) -> Iterator[CheckedTask]:
    (directory / "panel").mkdir()
    names = [f"panel/{index}" for index in range(arguments.files)]
    for name in names:
        (directory / name).write_text(name)
    files = {name: name for name in (names if arguments.separately else ["panel"])}
    for index in range(arguments.tasks or 5000):
        name = names[index % len(names)]
        yield {"id": f"task{index}", "command": f"cat {name} > out", "files": files}, name


def write_job_file(path: Path, arguments: argparse.Namespace) -> dict[str, str]:
    """Return the expected output of each task."""
    generate = generate_samples if arguments.case == "samples" else generate_directory_tasks
    expected_outputs = {}
    with path.open("w") as file:
        for task, expected_outputs[task["id"]] in generate(path.parent, arguments):
            files = {name: {"path": source, "in_place": arguments.in_place} for name, source in task["files"].items()}
            print(json.dumps(task | {"files": files, "outputs": ["out"]}), file=file)
    return expected_outputs


def evict_from_page_cache(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_cpu_times() -> Counter[str]:
    """Return the CPU seconds of this process and of the stores. Each store's event loop runs in its main thread."""
    times = Counter(client_cpu_s=time.process_time())
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            if "store" in process.cmdline():
                times["stores_cpu_s"] += sum(sum(each.cpu_times()[:4]) for each in (process, *process.children()))
                times["store_loops_cpu_s"] += next(
                    sum(each[1:]) for each in process.threads() if each.id == process.pid
                )
    return times


def time_job(client: Client, path: Path, expected_outputs: dict[str, str], arguments: argparse.Namespace) -> str:
    if arguments.cold:
        evict_from_page_cache(path.parent)
    initial_cpu_times, started_at = measure_cpu_times(), time.perf_counter()
    job_id = client.submit(path)
    figures = f"submit_s={time.perf_counter() - started_at:.2f}"
    figures += "".join(f" {name}={cpu_s:.2f}" for name, cpu_s in (measure_cpu_times() - initial_cpu_times).items())
    if arguments.until == "submitted":
        client.cancel(job_id)
        return figures
    client.wait(job_id)
    total_s = time.perf_counter() - started_at
    if {result.id: result.read_text() for result in client.iterate_results(job_id)} != expected_outputs:
        sys.exit(f"wrong results: {client.get_report(job_id)}")
    return f"{figures} total_s={total_s:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["samples", "directory"])
    parser.add_argument("--tasks", type=int, help="default: 70 samples, or 5,000 tasks that name the directory")
    parser.add_argument("--reference-mb", type=int, default=1000)
    parser.add_argument("--files", type=int, default=5000, help="in the directory")
    parser.add_argument("--separately", action="store_true", help="each task names every file of the directory")
    parser.add_argument("--in-place", action="store_true")
    parser.add_argument("--cold", action="store_true", help="the client reads the files from the disk")
    parser.add_argument("--until", choices=["compiled", "submitted", "finished"], default="finished")
    parser.add_argument("--again", action="store_true", help="also time a second job, whose files the stores hold")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="forerun-external-") as directory:
        expected_outputs = write_job_file(path := Path(directory, "job.jsonl"), arguments)
        if arguments.until == "compiled":
            prepared = prepare_job(path, 1)
            print(f"compile_s={prepared.compile_s:.2f} job_kb={sum(map(len, prepared.compiled.blobs.values())) >> 10}")
        else:
            with start_local_cluster(workers=2, slots=4) as client:
                for name in ["first", "second"][: 1 + arguments.again]:
                    print(f"{name}: {time_job(client, path, expected_outputs, arguments)}", flush=True)
    print(f"client_peak_mb={resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10}")


if __name__ == "__main__":
    main()
