"""Pause one store after another, and time two appends and a read of the log during each pause.

python -m benchmarks.store_pauses SEED...
"""

import asyncio
import random
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from tests.harness.coroutines import TIMEOUT_S
from tests.harness.stores import run_stores

PAUSE_COUNT = 40


async def time_pauses(directory: Path, generator: random.Random) -> list[float]:
    """A fifth of the pauses begin without a majority, and a fifth continue for up to 22 s."""
    durations_s = []
    async with run_stores(directory) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))

        async def append_and_read() -> None:
            await writer.append_batches(2)
            await writer.check_log()

        for _ in range(PAUSE_COUNT):
            name, other_name = generator.sample(cluster.stores, 2)
            with cluster.keep_paused(name):
                task = asyncio.create_task(append_and_read())
                if generator.random() < 0.2:
                    with cluster.keep_paused(other_name):
                        await asyncio.sleep(generator.choice([0.5, 2, 2, 6]))
                started_at = time.monotonic()
                await asyncio.wait_for(task, TIMEOUT_S)
                durations_s.append(time.monotonic() - started_at)
                deadline = started_at + (generator.random() < 0.2) * generator.choice([1, 3, 6, 12, 22])
                while time.monotonic() < deadline:
                    await asyncio.gather(writer.append_batch(), asyncio.sleep(0.2))
    return durations_s


def main() -> None:
    for seed in map(int, sys.argv[1:]):
        with tempfile.TemporaryDirectory(prefix="forerun-pauses-") as directory:
            durations_s = sorted(uvloop.run(time_pauses(Path(directory), random.Random(seed))))
        slowest = " ".join(f"{duration_s:.1f}" for duration_s in durations_s[-5:])
        print(f"seed={seed} median_s={durations_s[PAUSE_COUNT // 2]:.1f} slowest_s={slowest}", flush=True)


if __name__ == "__main__":
    main()
