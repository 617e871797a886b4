"""Measure `forerun cluster up`, a 10-task job on that cluster through the Python client, and `forerun run`."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from hashlib import shake_256
from pathlib import Path

import forerun

TASK_COUNT = 10
COMMAND_TASKS = [
    {"id": "first", "command": "echo ACGT > bases", "outputs": ["bases"]},
    {"id": "second", "inputs": ["first"], "command": "wc -c < inputs/first/bases > count", "outputs": ["count"]},
]


def time_command(*arguments: str) -> float:
    started_at = time.perf_counter()
    subprocess.run([sys.executable, "-m", "forerun", *arguments], check=True, stdout=subprocess.DEVNULL)
    return time.perf_counter() - started_at


def time_job(client: forerun.Client) -> float:
    """Return the time to build, submit and wait for a chain, the shape with the most round trips."""
    started_at = time.perf_counter()
    job = forerun.Job("latency")
    for index in range(TASK_COUNT):
        job.add_synthetic(str(index), [str(index - 1)] if index else [])
    report = client.wait(client.submit(job))
    elapsed_s = time.perf_counter() - started_at

    expected = b""
    for index in range(TASK_COUNT):
        expected = shake_256(b"%d\0%b" % (index, expected)).digest(32)
    if [result.read_bytes() for result in client.iterate_results(report.job_id)] != [expected]:
        sys.exit(f"job {report.job_id} has a wrong result")
    return elapsed_s


def time_run() -> float:
    """Return the time of `forerun run` for COMMAND_TASKS, which includes starting and stopping its cluster."""
    with tempfile.TemporaryDirectory(prefix="forerun-latency-") as directory:
        job_path, output_directory = Path(directory, "job.jsonl"), Path(directory, "results")
        job_path.write_text("".join(json.dumps(task) + "\n" for task in COMMAND_TASKS))
        elapsed_s = time_command("run", str(job_path), "--output-dir", str(output_directory))
        if (output_directory / "second" / "count").read_text() != "5\n":
            sys.exit("`forerun run` has a wrong result")
    return elapsed_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clusters", type=int, default=3, help="clusters to start, one after the other")
    parser.add_argument("--jobs", type=int, default=20, help="jobs on each cluster after its first")
    arguments = parser.parse_args()

    samples_s: dict[str, list[float]] = {"cluster_up": [], "first_job": [], "job": [], "run": []}
    time_run()  # The first command on a host hashes its programs.
    for _ in range(arguments.clusters):
        samples_s["run"].append(time_run())
        with tempfile.TemporaryDirectory(prefix="forerun-latency-") as directory:
            samples_s["cluster_up"].append(time_command("cluster", "up", directory))
            try:
                with forerun.Client(directory) as client:
                    samples_s["first_job"].append(time_job(client))  # Includes imports and TLS handshakes.
                    samples_s["job"] += [time_job(client) for _ in range(arguments.jobs)]
            finally:
                time_command("cluster", "down", directory)
    for name, values in samples_s.items():
        print(f"{name}: {1000 * min(values):.0f} to {1000 * max(values):.0f} ms in {len(values)} runs")
    print("medians", *(f"{name}_ms={1000 * statistics.median(values):.1f}" for name, values in samples_s.items()))


if __name__ == "__main__":
    main()
