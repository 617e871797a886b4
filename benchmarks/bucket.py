"""Compares publication to a bucket, and export from it, with a plain S3 client: python -m benchmarks.bucket

The server is SeaweedFS on this machine. TMPDIR needs four times --total-mb.
"""

import argparse
import hashlib
import os
import random
import shutil
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from multiprocessing import get_context
from pathlib import Path

import botocore.session
import psutil
from botocore.config import Config

from forerun import Client
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions
from tests.harness.s3 import run_s3_server
from tests.harness.support import write_job_file

MIN_MB, MAX_MB = 2, 90  # The sizes of the real night's results.
IDLE_S = 4  # The CPU time of the idle nodes is measured for this long, and subtracted.


@cache
def get_plain_client():
    config = Config(request_checksum_calculation="when_required", s3={"payload_signing_enabled": False}, proxies={})
    return botocore.session.Session().create_client("s3", config=config)


@cache
def get_content():
    return os.urandom(MAX_MB * 10**6)


def transfer_object(bucket, directory, method, item):
    key, size = f"plain/{item[0]}", item[1]
    if method == "PUT":
        get_plain_client().put_object(
            Bucket=bucket, Key=key, Body=(get_content() * -(-size // (MAX_MB * 10**6)))[:size]
        )
        return
    with open(os.devnull if method == "GET" else directory / str(item[0]), "wb") as file:
        hasher = hashlib.sha256()
        for chunk in get_plain_client().get_object(Bucket=bucket, Key=key)["Body"].iter_chunks(1 << 20):
            if method == "download+hash":
                hasher.update(chunk)
            file.write(chunk)
        if method != "GET":
            file.flush()
            os.fsync(file.fileno())


def measure_plain_client(server, sizes, directory, process_count):
    """Return the seconds for PUT, GET, and a GET into new flushed files, without and with SHA-256."""
    durations_s, bucket = {}, server.create_bucket()
    get_content()
    with ProcessPoolExecutor(process_count, get_context("fork")) as pool:
        list(pool.map(partial(transfer_object, bucket, directory, "PUT"), enumerate([1000] * 4 * process_count)))
        for method in "PUT", "GET", "download", "download+hash":
            directory.mkdir()
            started_at = time.monotonic()
            list(pool.map(partial(transfer_object, bucket, directory, method), enumerate(sizes)))
            durations_s[method] = time.monotonic() - started_at
            shutil.rmtree(directory)
    server.client.delete_bucket(Bucket=bucket)
    return durations_s


def read_cpu_s(processes):
    """Includes the children: etcd, and the processes that receive objects."""
    trees = {role: [each for root in group for each in (root, *root.children())] for role, group in processes.items()}
    return {role: sum(sum(each.cpu_times()[:4]) for each in group) for role, group in trees.items()}


def count_store_bytes(cluster):
    paths = (path for node in cluster.list_nodes("store") for path in node.data_dir.rglob("*"))
    return sum(path.stat().st_blocks * 512 for path in paths if "etcd" not in path.parts)


def measure_cluster(server, sizes, directory, arguments):
    """Every result reads a task whose audit ends after all have been computed, so all are published at once."""
    gate = {"id": "gate", "synthetic": {}, "audit_delay_ms": round(arguments.compute_s * 1000), "publish": True}
    tasks = [
        {"id": f"{index}", "inputs": ["gate"], "synthetic": {"output_bytes": size}} for index, size in enumerate(sizes)
    ]
    bucket = server.create_bucket()
    server.write_object(bucket, "first", bytes(10_000))  # Allocates a volume.
    options = ClusterOptions(workers=arguments.workers, slots=4, bucket=f"s3://{bucket}/forerun")
    with run_local_cluster(directory / "cluster", options) as cluster, Client(cluster.directory) as client:
        processes = {
            role: [psutil.Process(node.pid) for node in cluster.list_nodes(role)] for role in ("store", "worker")
        }
        processes["server"] = list(map(psutil.Process, server.process_ids))
        job_id = client.submit(write_job_file(directory / "job.jsonl", [gate, *tasks]))
        time.sleep(arguments.compute_s - 1 - IDLE_S)
        store_bytes, idle_cpu_s = count_store_bytes(cluster), read_cpu_s(processes)
        time.sleep(IDLE_S)
        cpu_s, report, started_at = read_cpu_s(processes), client.get_report(job_id), time.monotonic()
        assert report.running_count <= 1 and not report.committed_count, "raise --compute-s"
        assert client.wait(job_id).state == "succeeded"
        idle_share = (time.monotonic() - started_at) / IDLE_S
        cpu_s = {
            role: value - cpu_s[role] - idle_share * (cpu_s[role] - idle_cpu_s[role])
            for role, value in read_cpu_s(processes).items()
        }
        store_bytes = count_store_bytes(cluster) - store_bytes
        times = [result.record.committed_at for result in client.iterate_results(job_id)]
        started_at = time.monotonic()
        client.export_results(job_id, output_directory=directory / "export")
        durations_s = {"publish": max(times) - min(times), "export": time.monotonic() - started_at}
    for name in "cluster", "export":
        shutil.rmtree(directory / name)
    server.client.delete_bucket(Bucket=bucket)
    return durations_s, cpu_s, store_bytes


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--total-mb", type=int, default=8000)
    parser.add_argument("--file-mb", type=int, nargs=2, default=[MIN_MB, MAX_MB], metavar=("MIN", "MAX"))
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--processes", type=int, default=16, help="of the plain client")
    parser.add_argument("--compute-s", type=float, default=30, help="for computing the results before they are timed")
    parser.add_argument("--repeats", type=int, default=3)
    return parser


def run_measurements(server, directory, arguments):
    for _ in range(arguments.repeats):
        sizes = []
        while sum(sizes) < arguments.total_mb * 10**6:
            sizes.append(random.randint(*(each * 10**6 for each in arguments.file_mb)))
        durations_s = measure_plain_client(server, sizes, directory / "plain", arguments.processes)
        durations_s["PUT+GET"] = durations_s["PUT"] + durations_s["GET"]
        cluster_durations_s, cpu_s, store_bytes = measure_cluster(server, sizes, directory, arguments)
        rates = (f"{key} {sum(sizes) / each / 1e6:.0f}" for key, each in (durations_s | cluster_durations_s).items())
        costs = (f"{role} {each / sum(sizes) * 1e9:.2f}" for role, each in cpu_s.items())
        stores = f"{len(sizes)} files cost the stores {cpu_s['store']:.2f} CPU s and {store_bytes / 1e6:.1f} MB"
        print(f"MB/s: {', '.join(rates)}; CPU s per published GB: {', '.join(costs)}; {stores}", flush=True)


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--tls", action="store_true", help="of the server")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, run_s3_server(Path(name, "server"), uses_tls=arguments.tls) as server:
        os.environ.update(server.environment)
        run_measurements(server, Path(name), arguments)


if __name__ == "__main__":
    main()
