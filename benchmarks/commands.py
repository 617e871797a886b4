"""Measure command tasks on a local cluster: overhead per execution, a large output's transfer, or a wide join."""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from hashlib import sha256
from pathlib import Path

from forerun import Client, Job, Report, Result
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.worker.synthetic.outputs import compute_output

WORKER_COUNT = 3
GIB = 1 << 30

Figures = dict[str, float]


def wait_for_results(client: Client, job_id: str) -> tuple[Report, dict[str, Result]]:
    report = client.wait(job_id)
    if report.state != "succeeded":
        sys.exit(f"the job {report.state}: {report.failures}")
    return report, {result.id: result for result in client.iterate_results(job_id, published_only=False)}


def check_result(actual: object, expected: object) -> None:
    if actual != expected:
        sys.exit(f"wrong result: expected {expected!r}, got {actual!r}")


def measure_overhead(cluster: LocalCluster, client: Client, scratch: Path, task_count: int = 600) -> Figures:
    """Return the slot time of a trivial command beyond that of running it with bash directly."""
    job = Job("overhead")
    for index in range(task_count):
        job.add_command(str(index), "echo {index} > out", index=index, outputs="out")
    report, results = wait_for_results(client, client.submit(job))
    for result in results.values():
        check_result(result.read_text(), f"{result.id}\n")
    started_at = time.perf_counter()
    for index in range(task_count):
        subprocess.run(["/bin/bash", "-c", f"echo {index} > {index}"], cwd=scratch, env={}, check=True)
    bash_ms = 1000 * (time.perf_counter() - started_at) / task_count
    slot_ms = 1000 * report.makespan_s * WORKER_COUNT / (2 * task_count)
    return {"slot_ms": slot_ms, "bash_ms": bash_ms, "overhead_ms": slot_ms - bash_ms}


def measure_transfer(cluster: LocalCluster, client: Client, scratch: Path, size: int = 2 * GIB) -> Figures:
    """Time a consumer from its release to its commit, after one of the two holders of its input was killed."""
    # AES in counter mode is a fast source of reproducible, incompressible bytes.
    generator = f"head -c {size} /dev/zero | openssl enc -aes-128-ctr -K {os.urandom(16).hex()} -iv {'0' * 32} > data"
    subprocess.run(generator, shell=True, cwd=scratch, check=True)
    started_at = time.perf_counter()
    digest = subprocess.check_output(["sha256sum", "data"], cwd=scratch, text=True).split()[0]
    sha256sum_s = time.perf_counter() - started_at
    (scratch / "data").unlink()

    job = Job("transfer", mounts=[scratch])
    data = job.add_command("producer", generator, outputs="data")
    flag = scratch / "lost+found"  # No fingerprint covers this name, so creating it does not change the mount.
    gate = job.add_command("gate", "until [[ -e {flag} ]]; do sleep 0.01; done", flag=str(flag))
    job.add_command("consumer", "wc -c < {data} > size", data=data, inputs=[gate], outputs="size")
    job_id = client.submit(job)
    producer = next(client.iterate_results(job_id, published_only=False)).record
    check_result(producer.files, {"data": digest})
    cluster.kill_node(producer.worker)
    released_at = time.time()
    flag.touch()
    consumer = wait_for_results(client, job_id)[1]["consumer"]
    check_result(consumer.read_text(), f"{size}\n")
    transfer_s = consumer.record.committed_at - released_at
    return {"sha256sum_s": sha256sum_s, "transfer_s": transfer_s, "speed_ratio": sha256sum_s / transfer_s}


def measure_publication(cluster: LocalCluster, client: Client, scratch: Path, size: int = 2 * GIB) -> Figures:
    """Generate a synthetic output twice, commit it to a majority of stores, and export it."""
    job = Job("publication")
    job.add_synthetic("large", output_bytes=size)
    report, results = wait_for_results(client, client.submit(job))
    started_at = time.perf_counter()
    path = client.export_result(results["large"], scratch) / "output"
    export_s = time.perf_counter() - started_at
    check_result(subprocess.check_output(["sha256sum", path], text=True).split()[0], results["large"].record.digest)
    with path.open("rb") as file:
        check_result(sha256(file.read(4 << 20)).digest(), sha256(compute_output("large", [], 4 << 20)).digest())
    return {"export_s": export_s, "makespan_s": report.makespan_s}


def measure_join(cluster: LocalCluster, client: Client, scratch: Path, input_count: int = 40_000) -> Figures:
    job = Job("join")
    parts = [job.add_synthetic(f"part-{index}") for index in range(input_count)]
    job.add_command("join", "xargs -a {parts:file} cat | sha256sum > sum", parts=parts, outputs="sum")
    report, results = wait_for_results(client, client.submit(job))
    expected = sha256(b"".join(compute_output(part.id, [], 32) for part in parts)).hexdigest()
    check_result(results["join"].read_text().split()[0], expected)
    return {"makespan_s": report.makespan_s}


def read_peak_rss_mb(pid: int | None) -> float:
    """Return the peak resident memory of pid, or 0 if it has exited."""
    path = Path(f"/proc/{pid}/status")
    lines = path.read_text().splitlines() if path.exists() else []
    return sum(int(line.split()[1]) * 1024 / 1e6 for line in lines if line.startswith("VmHWM:"))


def format_figures(figures: Figures) -> str:
    return " ".join(f"{name}={value:.2f}" for name, value in figures.items())


MEASUREMENTS = {
    "overhead": measure_overhead,
    "transfer": measure_transfer,
    "publication": measure_publication,
    "join": measure_join,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()

    runs = []
    for _ in range(arguments.repeats):
        with (
            tempfile.TemporaryDirectory(prefix="forerun-commands-") as scratch,
            run_local_cluster(None, ClusterOptions(workers=WORKER_COUNT, slots=1, schedulers=1)) as cluster,
            Client(cluster.directory) as client,
        ):
            figures = MEASUREMENTS[arguments.measurement](cluster, client, Path(scratch))
            pids = [os.getpid(), *(node.pid for node in cluster.list_nodes())]
            runs.append({"peak_rss_mb": max(map(read_peak_rss_mb, pids))} | figures)
        print(format_figures(runs[-1]), flush=True)
    print("medians", format_figures({name: statistics.median(run[name] for run in runs) for name in runs[0]}))


if __name__ == "__main__":
    main()
