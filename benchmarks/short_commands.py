"""Measure executions per second of short commands on a few cores: a whole cluster, HyperQueue and xargs, alternately.

    python benchmarks/short_commands.py forerun hyperqueue xargs

Every task of forerun is two executions. HyperQueue is its makers' Python package (`pip install hyperqueue`), which has
no `hq` binary. Its server and worker share one process, so it runs as one cluster for each core, on loopback only.
"""

import argparse
import multiprocessing
import os
import resource
import subprocess
import sys
import tempfile
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

from peers.isolation import isolate_command, require_isolation
from run import ResourceMeter

from forerun import Client, Job
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions

SHELL_ARGUMENTS = ["/bin/bash", "-euo", "pipefail", "-c"]
ENVIRONMENT = {"PATH": "/usr/local/bin:/usr/bin:/bin", "LANG": "C.UTF-8"}
# Each writes its index to the file with that name.
SCRIPTS = {
    "builtin": "echo {0} > {0}",
    "program": "/bin/echo {0} > {0}",
    "pipeline": "seq {0} {0} | sort | uniq | cat | tail -n 1 > {0}",
}


def measure_forerun(directory: Path, arguments: argparse.Namespace) -> str:
    def run_job(task_count: int) -> tuple[str, float]:
        job = Job("short-commands")
        for index in range(task_count):
            job.add_command(str(index), SCRIPTS[arguments.script].format(index), outputs=str(index))
        started_at = time.perf_counter()
        report = client.wait(client.submit(job))
        assert report.state == "succeeded", report.failures
        return report.job_id, time.perf_counter() - started_at

    options = ClusterOptions(workers=arguments.workers, slots=arguments.slots)
    with run_local_cluster(directory, options) as cluster, Client(cluster.directory) as client:
        run_job(100)  # Waits for the workers' scans of the host.
        meter = ResourceMeter(cluster)
        job_id, duration_s = run_job(arguments.executions // 2)
        cpu_us = meter.compute_metrics(arguments.executions)["cpu_us_per_task"]
        results = list(client.iterate_results(job_id))
        assert all(result.read_text() == f"{result.id}\n" for result in results)
    roles = ", ".join(f"{role} {value / 1000:.2f}" for role, value in sorted(cpu_us.items()))
    return f"{arguments.executions / duration_s:.0f} executions/s, {sum(cpu_us.values()) / 1000:.2f} CPU ms ({roles})"


def measure_xargs(directory: Path, arguments: argparse.Namespace) -> str:
    command = ["xargs", "-d", "\n", "-n", "1", "-P", str(len(os.sched_getaffinity(0))), *SHELL_ARGUMENTS]
    scripts = "".join(f"{SCRIPTS[arguments.script].format(index)}\n" for index in range(arguments.executions))
    started_at, initial_cpu_s = time.perf_counter(), measure_children_cpu_s()
    subprocess.run(command, input=scripts, text=True, cwd=directory, env=ENVIRONMENT, check=True)
    return describe_run(directory, arguments, time.perf_counter() - started_at, initial_cpu_s)


def measure_hyperqueue(directory: Path, arguments: argparse.Namespace) -> str:
    command = [sys.executable, __file__, "--hyperqueue-directory", str(directory), *sys.argv[1:]]
    initial_cpu_s = measure_children_cpu_s()
    environment = os.environ | {"TMPDIR": str(directory), "TQDM_DISABLE": "1"}
    output = subprocess.check_output(isolate_command(command), env=environment)
    duration_s = float(output.split()[-1])  # Each server prints a table.
    return describe_run(directory, arguments, duration_s, initial_cpu_s)


def run_hyperqueue_clusters(arguments: argparse.Namespace) -> float:
    """Return the time from their submissions to the last output. Their clients poll only once a second."""
    require_isolation()
    count = arguments.hyperqueue_clusters or len(os.sched_getaffinity(0))
    barrier = multiprocessing.Barrier(count + 1)
    for index in range(count):
        indices = range(index, arguments.executions, count)
        multiprocessing.Process(target=run_hyperqueue_cluster, args=(arguments, indices, barrier), daemon=True).start()
    barrier.wait(60)
    started_at = time.time()
    for process in multiprocessing.active_children():
        process.join()
    paths = (arguments.hyperqueue_directory / str(index) for index in range(arguments.executions))
    return max(path.stat().st_mtime for path in paths) - started_at


def run_hyperqueue_cluster(arguments: argparse.Namespace, indices: range, barrier: Barrier) -> None:
    import hyperqueue
    from hyperqueue.cluster import LocalCluster, WorkerConfig

    job = hyperqueue.Job(arguments.hyperqueue_directory, default_env=ENVIRONMENT)
    for index in indices:
        job.program([*SHELL_ARGUMENTS, SCRIPTS[arguments.script].format(index)], stdout=None, stderr=None)
    slot_count = -(-arguments.workers * arguments.slots // indices.step)
    with tempfile.TemporaryDirectory() as path, LocalCluster(path, WorkerConfig(slot_count)) as cluster:
        client = cluster.client()
        barrier.wait()
        client.wait_for_jobs([client.submit(job)])


def describe_run(directory: Path, arguments: argparse.Namespace, duration_s: float, initial_cpu_s: float) -> str:
    cpu_ms = 1000 * (measure_children_cpu_s() - initial_cpu_s) / arguments.executions
    assert all((directory / str(index)).read_text() == f"{index}\n" for index in range(arguments.executions))
    return f"{arguments.executions / duration_s:.0f} executions/s, {cpu_ms:.2f} CPU ms"


def measure_children_cpu_s() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def main() -> None:
    systems = {"forerun": measure_forerun, "hyperqueue": measure_hyperqueue, "xargs": measure_xargs}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("systems", nargs="+", choices=systems)
    parser.add_argument("--script", choices=SCRIPTS, default="program")
    parser.add_argument("--cores", type=int, default=9)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--slots", type=int, default=3)
    parser.add_argument("--executions", type=int, default=10_000)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--hyperqueue-clusters", type=int, help="By default, one for each core.")
    parser.add_argument("--hyperqueue-directory", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-arguments.cores :])
    if arguments.hyperqueue_directory:
        return print(run_hyperqueue_clusters(arguments))
    for name in arguments.systems * arguments.repeats:
        with tempfile.TemporaryDirectory(prefix="forerun-short-") as directory:
            print(f"{name}: {systems[name](Path(directory), arguments)}", flush=True)


if __name__ == "__main__":
    main()
