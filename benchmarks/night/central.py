"""Give the schedulers and stores the full night's rate of executions, commits and objects.

The tasks are those of `panel`, but they only sleep, and each output is the smallest that takes the same path: a file on
the workers, a blob on the stores, or an object in the bucket. It runs on a local cluster, unless --prepare is given.
"""

import argparse
import gzip
import json
import os
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.night.prepare import compute_limit, run_model
from benchmarks.night.submit import run_job
from forerun import Client
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.outputs import MAX_INLINE_BYTES
from forerun.sink.objects.names import MIN_OBJECT_BYTES
from forerun.workloads import check_ledger
from forerun.workloads.generate import Workload
from tests.harness.s3 import run_s3_server


def write_job_file(workload, path):
    with gzip.open(path, "wt", 1) as file:
        print(json.dumps({"job": workload.create_header()}), file=file)
        for task in workload.generate_tasks():
            size = task["synthetic"]["output_bytes"]
            is_object = size >= MIN_OBJECT_BYTES and task.get("publish")
            task["synthetic"]["output_bytes"] = MIN_OBJECT_BYTES if is_object else min(size, MAX_INLINE_BYTES + 1)
            print(json.dumps(task), file=file)


def prepare_night(workload, slot_count, directory):
    """Write the files that night.storage and night.submit read."""
    directory.mkdir(parents=True, exist_ok=True)
    write_job_file(workload, job_file := directory / "job.jsonl.gz")
    expected = check_ledger.Expectation.compute(check_ledger.load_job(job_file))
    (directory / "expected").write_bytes(msgspec.msgpack.encode(expected))
    (directory / "reads.json").write_text(json.dumps({"url": "s3://night/reads", "sizes": {}}))
    models_s = sorted(run_model(workload, slot_count, seed) for seed in (1, 2, 3))
    plan = {"models_s": models_s, "limit_s": compute_limit(workload, slot_count)}
    (directory / "plan.json").write_text(json.dumps(plan))


def read_cpu_s(processes):
    return {role: np.array([sum(each.cpu_times()[:2]) for each in group]) for role, group in processes.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"samples": 20_000, "compression": 20, "workers": 600, "slots": 16, "schedulers": 16}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--bucket", type=Path, default="/dev/shm", metavar="DIR", help="needs 1 MB for each sample")
    parser.add_argument("--cluster-dir", type=Path, help="keep the cluster's data and logs here")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--prepare", type=Path, metavar="DIR", help="only write the night, for separate machines")
    arguments = parser.parse_args()
    workload = Workload("panel", arguments.samples, seed=arguments.seed, compression=arguments.compression)
    if arguments.prepare:
        return prepare_night(workload, arguments.workers * arguments.slots, arguments.prepare)
    with tempfile.TemporaryDirectory(dir=arguments.bucket) as name, run_s3_server(Path(name, "server")) as server:
        os.environ.update(server.environment)
        write_job_file(workload, job_file := Path(name, "job.jsonl.gz"))
        sizes = {name: getattr(arguments, name) for name in ("workers", "slots", "schedulers")}
        options = ClusterOptions(**sizes, bucket=f"s3://{server.create_bucket()}")
        with run_local_cluster(arguments.cluster_dir, options) as cluster, Client(cluster.directory) as client:
            roles = "store", "scheduler", "worker"
            processes = {role: [psutil.Process(node.pid) for node in cluster.list_nodes(role)] for role in roles}
            initial_cpu_s, started_at = read_cpu_s(processes), time.monotonic()
            run = run_job(client, job_file)
            for role, cpu_s in read_cpu_s(processes).items():
                cores = (cpu_s - initial_cpu_s[role]) / (time.monotonic() - started_at)
                print(f"cores of a {role}: mean {cores.mean():.2f}, most {cores.max():.2f}")
    print("limit:", compute_limit(workload, arguments.workers * arguments.slots))
    for each in run["report"]["incidents"]:
        print(f"{each['started_at'] - run['report']['submitted_at']:.0f} s: {each['text'][:60]}")


if __name__ == "__main__":
    main()
