"""`backup s3://...` asks the stores for each small blob separately, 8 at a time, so busy stores slow it by their
latency.

Cause: sink/backup_prefix.py downloads 8 blobs at a time, sink/blob_copies.py runs 2 such batches, and _split_streams
(sink/blobs.py) splits each into single blobs. Each then costs a FindObjects, whose miss makes the store update its
object index behind a linearizable read, and a read of its own. The stores' main processes get a small share of a core.
--control leaves them alone. --all also times the copies of objects, and a repeated backup.
"""

import os
import subprocess
import sys
import time

from repro import CONTROL, FORERUN, SCRATCH, report_verdict, require, write_job
from support_scale import OBJECT_BYTES, SMALL_BYTES, NightCluster, start_s3_server, throttle_process

SMALL_COUNT, WINDOW_S = 600, 75
MIN_BLOBS_PER_S = 20  # The 150,000 blobs of a night in about two hours.

s3_client = start_s3_server()
cluster = NightCluster(scheduler_count=1, worker_count=3, slot_count=16)


def run_job(name, count, output_bytes):
    synthetic = {"sleep_ms": 0, "output_bytes": output_bytes}
    tasks = [{"id": f"{name}{index}", "inputs": [], "synthetic": synthetic, "publish": True} for index in range(count)]
    cluster.run_cli("wait", cluster.submit_job(write_job(name, tasks)))


def list_blobs():
    pages = s3_client.get_paginator("list_objects_v2").paginate(Bucket="backups", Prefix="a/blobs/")
    return [each for page in pages for each in page.get("Contents", ())]


def count_blobs():
    return len(list_blobs())


def time_backup(label, timeout_s=300):
    first_count, store_cpu_s, started_at = count_blobs(), sum(map(cluster.get_cpu_s, cluster.stores)), time.monotonic()
    process = subprocess.Popen(
        ["timeout", str(timeout_s), *FORERUN, "backup", "s3://backups/a", "--cluster", cluster.connection]
    )
    cpu_s, duration_s = sum(os.wait4(process.pid, 0)[2][:2]), time.monotonic() - started_at
    blob_count, store_cpu_s = count_blobs() - first_count, sum(map(cluster.get_cpu_s, cluster.stores)) - store_cpu_s
    print(
        f"{label}: {blob_count} blobs in {duration_s:.1f} s, client CPU {cpu_s:.1f} s, stores' CPU {store_cpu_s:.1f} s"
    )


if "--all" in sys.argv:
    time_backup("no job")
run_job("small", SMALL_COUNT, SMALL_BYTES)
is_done = False
for name in () if CONTROL else cluster.stores:
    throttle_process(cluster.get_pid(name), 0.02, 0.15, lambda: is_done)
time_backup("small blobs", WINDOW_S)
times = sorted(each["LastModified"].timestamp() for each in list_blobs() if each["Size"] == SMALL_BYTES)
require(times, "the backup did not reach the results")
rate, started_at = len(times) / (times[-1] - times[0] + 1), time.monotonic()
cluster.run_cli("backup", SCRATCH / "backup")
print(f"the same job to a directory: {time.monotonic() - started_at:.1f} s")
is_done = True
if "--all" in sys.argv:
    time_backup("the rest, on idle stores")
    time_backup("unchanged")
    run_job("object", 1500, OBJECT_BYTES)
    time_backup("objects")
    time_backup("unchanged")
report_verdict(
    rate >= MIN_BLOBS_PER_S, f"expected at least {MIN_BLOBS_PER_S} small blobs a second, observed {rate:.0f}"
)
