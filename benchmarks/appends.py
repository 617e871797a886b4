"""Measures how soon an append to a large running job starts. run.py --appends uses split_job_file and append_files.

python benchmarks/appends.py nightly --workers 24 --slots 16
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from forerun import Client, ClusterUnavailableError
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.workloads.generate import Sample, TaskFactory, Workload

Line = dict[str, Any]


def sort_topologically(tasks: Iterable[Line]) -> Iterator[Line]:
    """Keep the order, except that a task follows its last input."""
    seen_ids: set[str] = set()
    waiting = defaultdict[str, list[Line]](list)
    for first in tasks:
        candidates = [first]
        for task in candidates:
            if missing_id := next((each for each in task.get("inputs", ()) if each not in seen_ids), None):
                waiting[missing_id].append(task)
            else:
                seen_ids.add(task["id"])
                candidates += waiting.pop(task["id"], ())
                yield task


def choose_append_starts(tasks: list[Line], append_count: int) -> list[int]:
    """Return the index of the first task of each append but the first."""
    cuts = [index for index, pair in enumerate(pairwise(tasks), 1) if pair[0].get("group") != pair[1].get("group")]
    return [min(cuts, key=lambda cut: abs(cut - len(tasks) * each / append_count)) for each in range(1, append_count)]


def split_job_file(job_file: Path, append_count: int, directory: Path) -> list[Path]:
    """Write the header's file and append_count files of similar size, which are cut where the group changes."""
    header, *lines = map(json.loads, job_file.read_text().splitlines())
    tasks = list(sort_topologically(lines))
    parts = [tasks[start:stop] for start, stop in pairwise([0, *choose_append_starts(tasks, append_count), len(tasks)])]
    last_readers = {each: index for index, part in enumerate(parts) for task in part for each in task.get("inputs", ())}
    last_parts = {task.get("group"): index for index, part in enumerate(parts) for task in part}
    contents = [[header]]
    for index, part in enumerate(parts):
        for task in part:
            task["keep"] = last_readers.get(task["id"], 0) > index
            for file in task.get("files", {}).values():
                if isinstance(file, dict):
                    file["path"] = str(job_file.parent / file["path"])
        groups = {task["group"] for task in part if "group" in task and last_parts[task["group"]] > index}
        contents.append([{"job": {"open_groups": sorted(groups)}}, *part])
    return [write_lines(directory / f"append-{index}.jsonl", each) for index, each in enumerate(contents)]


def write_lines(path: Path, lines: Iterable[Line]) -> Path:
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


def retry_unavailable(function: Callable[..., object], *arguments: object, **options: object) -> None:
    """Appends and closes are safe to repeat. Each repetition is printed, because it means an outage of 10 s."""
    while True:
        try:
            function(*arguments, **options)
            return
        except ClusterUnavailableError as error:
            print(f"repeated: {error}", flush=True)


def append_files(client: Client, cluster: Path, job_id: str, paths: list[Path], interface: str) -> float:
    """Send each file once the previous one is acknowledged, and return the seconds that all took."""
    started_at = time.monotonic()
    for path in paths:
        if interface == "python":
            retry_unavailable(client.submit, path, append=job_id)
        else:
            command = [sys.executable, "-m", "forerun", "submit", path, "--append", job_id, "--cluster", cluster]
            subprocess.run(command, check=True, capture_output=True)
    return time.monotonic() - started_at


def measure_append(client: Client, cluster: Path, job_id: str, path: Path, interface: str) -> tuple[float, float]:
    """Return the seconds until the append is acknowledged, and until a worker has been sent its first task."""
    started_at, task_id = time.monotonic(), json.loads(path.read_text().partition("\n")[0])["id"]
    acknowledged_s = append_files(client, cluster, job_id, [path], interface)
    while not (task := client.explain_task(job_id, task_id).task).worker and task.state != "committed":
        time.sleep(0.02)
    return acknowledged_s, time.monotonic() - started_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    Workload.add_arguments(parser)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--slots", type=int)
    parser.add_argument("--order", choices=["makespan", "groups"])
    parser.add_argument("--count", type=int, default=5, help="appends through each interface, 3 s apart")
    arguments = parser.parse_args()
    workload = Workload.from_arguments(arguments)
    factory = TaskFactory(random.Random(workload.seed), workload.time_scale, "sleep_ms")
    options = ClusterOptions(workers=arguments.workers, slots=arguments.slots)
    with tempfile.TemporaryDirectory() as name, run_local_cluster(Path(name, "cluster"), options) as cluster:
        workload.write_job_file(job_file := Path(name, "night.jsonl"))
        job_file.write_bytes(job_file.read_bytes().replace(b'{"id":"ref/', b'{"keep":true,"id":"ref/'))
        with Client(cluster.directory) as client:
            job_id = client.submit(job_file, open=True, order=arguments.order)
            print(f"tasks: {client.get_task_count(job_id)}")
            for index, interface in enumerate(["command", "python"] * arguments.count):
                time.sleep(3)
                sample = Sample(factory, f"late{index}", 1, tasks := [])
                sample.add_calling_steps("ref/panel0")
                path = write_lines(Path(name, "append.jsonl"), tasks)
                acknowledged_s, started_s = measure_append(client, cluster.directory, job_id, path, interface)
                print(f"{interface}: acknowledged_s={acknowledged_s:.2f} started_s={started_s:.2f}", flush=True)


if __name__ == "__main__":
    main()
