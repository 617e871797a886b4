"""Times the backup of each of several nights, a repetition and a restore: python -m benchmarks.backup

The server is SeaweedFS on this machine. The limit is a plain client's PUT and GET of a night's bytes, with the small
results in objects of 16 MiB. TMPDIR needs twice the objects and six times the small results of all nights.
"""

import argparse
import os
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from benchmarks.bucket import measure_plain_client
from forerun import Client
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.sink import backup_checks
from tests.harness.s3 import run_s3_server
from tests.harness.support import write_job_file

PLAIN_OBJECT_BYTES = 16 << 20


@contextmanager
def print_duration(label):
    started_at, cpu_started_at = time.monotonic(), time.process_time()
    yield
    print(
        f"{label}: {time.monotonic() - started_at:.1f} s, {time.process_time() - cpu_started_at:.1f} CPU s", flush=True
    )


def run_measurements(server, directory, arguments):
    object_sizes = [arguments.object_bytes] * arguments.object_count
    sizes = [arguments.small_bytes] * arguments.small_count + object_sizes
    count, remainder = divmod(arguments.small_bytes * arguments.small_count, PLAIN_OBJECT_BYTES)
    plain_sizes = [PLAIN_OBJECT_BYTES] * count + [remainder] + object_sizes
    url = directory / "backup" if arguments.to_directory else f"s3://{server.create_bucket()}/backup"
    options = ClusterOptions(workers=3, slots=32, schedulers=2, bucket=f"s3://{server.create_bucket()}/forerun")
    with run_local_cluster(directory / "cluster", options) as cluster, Client(cluster.directory) as client:
        for night in range(1, arguments.nights + 1):
            tasks = (
                {"id": f"{night}-{index}", "synthetic": {"output_bytes": size}} for index, size in enumerate(sizes)
            )
            job_id = client.submit(write_job_file(directory / "job.jsonl", tasks))
            assert client.wait(job_id).state == "succeeded"
            if night == 1:
                durations_s = measure_plain_client(server, plain_sizes, directory / "plain", 8)
                print(f"limit: {durations_s['PUT'] + durations_s['GET']:.1f} s for {sum(sizes) / 1e6:.0f} MB")
            for suffix in range(arguments.repeats - 1) if night == 1 else ():
                with print_duration("night 1"):
                    client.backup(f"{url}{suffix}")
            with print_duration(f"night {night}"):
                summary = client.backup(url)
        with print_duration(f"unchanged, after {summary.copied_blob_count:,} blobs"):
            client.backup(url)
        client.delete(job_id)
        time.sleep(10)  # The stores delete its blobs.
        with print_duration("restore of the last night"):
            client.restore(url, job_ids=job_id)
        assert client.get_report(job_id).committed_count == len(sizes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--small-count", type=int, default=150_000)
    parser.add_argument("--small-bytes", type=int, default=4097)
    parser.add_argument("--object-count", type=int, default=0)
    parser.add_argument("--object-bytes", type=int, default=2 << 20)
    parser.add_argument("--nights", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=1, help="of the first night, each to a new location")
    parser.add_argument(
        "--min-reread-mb", type=int, help="for nights that are smaller than the default, unlike real ones"
    )
    parser.add_argument("--to-directory", action="store_true")
    arguments = parser.parse_args()
    if arguments.min_reread_mb is not None:
        backup_checks.MIN_REREAD_BYTES = arguments.min_reread_mb << 20
    with tempfile.TemporaryDirectory() as name, run_s3_server(Path(name, "server")) as server:
        os.environ.update(server.environment)
        run_measurements(server, Path(name), arguments)


if __name__ == "__main__":
    main()
