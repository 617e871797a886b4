"""Measure how fast three stores take the verified outputs of workers that all drain at once.

python benchmarks/drain.py --count 200 --bytes 20000000
"""

import argparse
import time

from fleet import destroy_workers, run_fleet

from forerun import Client
from forerun.client.api import PreparedJob
from forerun.cluster.options import ClusterOptions
from forerun.job.compile.compiler import compile_tasks

WORKER_SIZES = [(4, 1024)] * 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--bytes", type=int, default=20_000_000)
    arguments = parser.parse_args()
    tasks = [
        {"id": f"part/{index}", "synthetic": {"output_bytes": arguments.bytes}} for index in range(arguments.count)
    ]
    tasks.append({"id": "gate", "synthetic": {}, "cpus": 64})  # It fits no worker, so the segment stays open.
    tasks.append({"id": "join", "inputs": [task["id"] for task in tasks], "synthetic": {}})
    with run_fleet(None, ClusterOptions(), WORKER_SIZES) as (cluster, workers), Client(cluster.directory) as client:
        job_id = client.submit(PreparedJob(compile_tasks([task | {"group": "all"} for task in tasks]), compile_s=0))
        while client.get_report(job_id).verified_count < arguments.count:
            time.sleep(0.2)
        started_at = time.monotonic()
        destroy_workers(workers, drain_timeout_s=600)
        drain_s, byte_count = time.monotonic() - started_at, client.get_report(job_id).checkpointed_bytes
        print(f"checkpointed_bytes={byte_count} drain_s={drain_s:.1f} mb_per_s={byte_count / drain_s / 1e6:.0f}")


if __name__ == "__main__":
    main()
