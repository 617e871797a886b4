"""Time export, verify, backup and restore with a directory and with a bucket. Each command is a new process.

python -m benchmarks.outputs --files 30 --megabytes 33 [--bucket]

The S3 server is SeaweedFS on this machine. The CPU time is that of the command alone.
"""

import argparse
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from forerun import Client, Job
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions
from tests.harness.s3 import run_s3_server

PLAIN_THREAD_COUNT = 16


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--files", type=int, default=30)
    parser.add_argument("--megabytes", type=float, default=33, help="The size of each file.")
    parser.add_argument("--bucket", action="store_true", help="The cluster keeps its large blobs in the server.")
    arguments = parser.parse_args()
    size = int(arguments.megabytes * 1e6)
    byte_count = arguments.files * size

    def print_rate(label: str, wall_s: float, cpu_s: float) -> None:
        rates = f"{byte_count / 1e6 / wall_s:6.0f} MB/s {arguments.files / wall_s:6.0f} files/s"
        print(f"{label:28} {wall_s:6.2f} s {rates} {cpu_s:6.2f} CPU s", flush=True)

    def time_command(label: str, *words: object) -> None:
        started_at, before = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
        subprocess.run([sys.executable, "-m", "forerun", *map(str, words)], check=True, stdout=subprocess.DEVNULL)
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
        print_rate(label, time.monotonic() - started_at, sum(after[:2]) - sum(before[:2]))

    with tempfile.TemporaryDirectory() as name, run_s3_server(Path(name, "s3")) as server:
        root, job = Path(name), Job()
        os.environ.update(server.environment)
        for index in range(arguments.files):
            job.add_synthetic(f"s{index}", output_bytes=size)
        options = ClusterOptions(
            workers=2, slots=2, bucket=f"s3://{server.create_bucket()}" if arguments.bucket else None
        )
        with run_local_cluster(root / "cluster", options), Client(root / "cluster") as client:
            assert client.wait(client.submit(job, job_id="job")).state == "succeeded"
            cluster, ledger = ("--cluster", root / "cluster"), ("--ledger", root / "ledger")
            for kind in ("directory", "bucket"):
                bucket = server.create_bucket()
                location = root / "out" if kind == "directory" else f"s3://{bucket}/out"
                time_command(f"results, {kind}", "results", "job", *cluster, *ledger, "--output-dir", location)
                time_command(f"results again, {kind}", "results", "job", *cluster, "--output-dir", location)
                time_command(f"verify, {kind}", "verify", *ledger, "--output-dir", location)
                if kind == "bucket":
                    time_plain_client(server, bucket, print_rate)
                shutil.rmtree(root / "out", ignore_errors=True)
                server.client.delete_bucket(Bucket=bucket)
                location = root / "out" if kind == "directory" else f"s3://{(bucket := server.create_bucket())}/out"
                time_command(f"backup, {kind}", "backup", location, *cluster)
                time_command(f"backup again, {kind}", "backup", location, *cluster)
                client.delete("job")
                time_command(f"restore, {kind}", "restore", location, *cluster)
                shutil.rmtree(root / "out", ignore_errors=True)


def time_plain_client(server, bucket, print_rate) -> None:
    """Download and copy the exported objects with botocore in threads, without any check."""

    def download_object(key: str) -> None:
        for _ in server.client.get_object(Bucket=bucket, Key=key)["Body"].iter_chunks(1 << 20):
            pass

    def copy_object(key: str) -> None:
        server.client.copy_object(Bucket=bucket, Key=f"copy/{key}", CopySource={"Bucket": bucket, "Key": key})

    keys = server.list_keys(bucket)
    for label, function in ("plain download", download_object), ("plain copy", copy_object):
        started_at, cpu_s = time.monotonic(), time.process_time()
        with ThreadPoolExecutor(PLAIN_THREAD_COUNT) as pool:
            list(pool.map(function, keys))
        print_rate(label, time.monotonic() - started_at, time.process_time() - cpu_s)


if __name__ == "__main__":
    main()
