"""Compare the rate at which one worker with many slots runs sleeping commands with that of `xargs -P`.

Every task runs once on each of two workers, so the job's rate is that of each worker. Without --cluster, both are on
this machine.
"""

import argparse
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack
from hashlib import sha256
from pathlib import Path

import psutil

from forerun import Client, Job
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions

SLEEP_S = 0.3
FILE_BYTES = 200_000


def measure_xargs(directory: Path, slot_count: int, task_count: int) -> float:
    script = f"sleep {SLEEP_S}; (echo $0; cat input) > out-$0"
    arguments = ["xargs", "-n", "1", "-P", str(slot_count), "bash", "-euo", "pipefail", "-c", script]
    started_at = time.perf_counter()
    subprocess.run(arguments, input=" ".join(map(str, range(task_count))), text=True, cwd=directory, check=True)
    return task_count / (time.perf_counter() - started_at)


def measure_job(client: Client, input_path: Path, task_count: int) -> float:
    """Return the tasks per second from the submission to the last commit."""
    job = Job("large-worker")
    for index in range(task_count):
        script = f"sleep {SLEEP_S}; (echo {index}; cat {{data}}) > out"
        job.add_command(f"{index}/copy", script, data=input_path, outputs="out", publish=False)
    report = client.wait(client.submit(job))
    data = input_path.read_bytes()
    expected = {f"{index}/copy": sha256(b"%d\n%s" % (index, data)).hexdigest() for index in range(task_count)}
    results = client.iterate_results(report.job_id, published_only=False)
    assert {result.id: result.record.files["out"] for result in results} == expected
    return task_count / report.makespan_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slots", type=int, default=64)
    parser.add_argument("--rounds", type=int, default=50, help="Commands per slot.")
    parser.add_argument("--cluster", type=Path, help="The client's configuration of a cluster with two workers.")
    parser.add_argument("--only", choices=["xargs", "forerun"])
    arguments = parser.parse_args()
    task_count = arguments.slots * arguments.rounds
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="forerun-large-worker-")))
        (directory / "input").write_bytes(os.urandom(FILE_BYTES))
        if arguments.only != "forerun":
            print(f"xargs_per_s={measure_xargs(directory, arguments.slots, task_count):.1f}")
        if arguments.only == "xargs":
            return
        workers = []
        if arguments.cluster is None:
            options = ClusterOptions(workers=2, slots=arguments.slots, schedulers=1)
            cluster = stack.enter_context(run_local_cluster(None, options))
            arguments.cluster, workers = (
                cluster.directory,
                [psutil.Process(node.pid) for node in cluster.list_nodes("worker")],
            )
        client = stack.enter_context(Client(arguments.cluster))
        measure_job(client, directory / "input", 1)  # Waits for the first scan of the host's programs.
        earlier_cpu_s = sum(sum(worker.cpu_times()[:2]) for worker in workers)
        print(f"forerun_per_s={measure_job(client, directory / 'input', task_count):.1f}")
        if workers:
            cpu_s = sum(sum(worker.cpu_times()[:2]) for worker in workers) - earlier_cpu_s
            print(f"main_process_ms={1000 * cpu_s / (2 * task_count):.2f}")


if __name__ == "__main__":
    main()
