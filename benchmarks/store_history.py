"""Times the start of stores that retain many nights of log entries: python -m benchmarks.store_history."""

import argparse
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from forerun.sink.records import Counters, RollbackStats
from tests.harness.stores import restore_long_job, run_stores

COUNTERS = Counters(tag_size_counts=dict.fromkeys(range(30), 10_000), rollbacks=[RollbackStats(1 << 60)] * 8)


async def measure_starts(directory, night_count, partition_count, entry_count):
    async with run_stores(directory) as cluster:
        for night in range(night_count):
            await restore_long_job(
                cluster.client, str(night), partition_count, entry_count // partition_count, COUNTERS
            )
        for names in 3 * [cluster.stores[:1], cluster.stores]:
            await cluster.kill_stores(*names)
            started_at = time.monotonic()
            cluster.start_nodes(*names)
            await cluster.wait_until_ready()
            print(f"{len(names)} stores ready in {time.monotonic() - started_at:.2f} s", flush=True)
        record_bytes = len((cluster.get_data_dir("store-0") / "records").read_bytes().rstrip(b"\0"))
        resident_bytes = psutil.Process(cluster.processes["store-0"].pid).memory_info().rss
        print(
            f"{night_count * entry_count:,} entries, records {record_bytes >> 20} MiB, RSS {resident_bytes >> 20} MiB"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--partitions", type=int, default=32)
    parser.add_argument("--entries", type=int, default=40_000, help="of each night")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as path:
        uvloop.run(measure_starts(Path(path), arguments.nights, arguments.partitions, arguments.entries))
