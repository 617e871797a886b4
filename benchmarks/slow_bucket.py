"""Run a job whose reads come from a bucket of limited bandwidth, and count the bytes that the bucket sends.

python -m benchmarks.slow_bucket                     # each slot's share of the bandwidth is about the full night's
python -m benchmarks.slow_bucket --rate-mb-s 1000    # the bucket is not the limit

Each sample copies its reads, and then has two steps that sleep. A primary and its audit each need the reads once.
"""

import argparse
import asyncio
import json
import os
import random
import tempfile
import threading
import time
from contextlib import ExitStack, closing, suppress
from hashlib import sha256
from pathlib import Path

from forerun import File, Job, start_local_cluster
from forerun.cluster.ports import LOOPBACK_HOST
from tests.harness.s3 import run_s3_server

RELAY_CHUNK_BYTES = 64 << 10


class RateLimitedRelay:
    """Forwards TCP connections to server_port. All responses share bytes_per_s."""

    def __init__(self, server_port: int, bytes_per_s: float) -> None:
        self.sent_bytes = 0
        self._server_port, self._bytes_per_s, self._idle_at = server_port, bytes_per_s, 0.0
        loop = asyncio.new_event_loop()
        self._listener = loop.run_until_complete(asyncio.start_server(self._relay_connection, LOOPBACK_HOST, 0))
        self.endpoint_url = f"http://{LOOPBACK_HOST}:{self._listener.sockets[0].getsockname()[1]}"
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def _relay_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        server_reader, server_writer = await asyncio.open_connection(LOOPBACK_HOST, self._server_port)
        await asyncio.gather(self._copy_bytes(reader, server_writer), self._copy_bytes(server_reader, writer, True))

    async def _copy_bytes(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_limited: bool = False
    ) -> None:
        with suppress(ConnectionError), closing(writer):
            while data := await reader.read(RELAY_CHUNK_BYTES):
                if is_limited:
                    self.sent_bytes += len(data)
                    self._idle_at = max(self._idle_at, time.monotonic()) + len(data) / self._bytes_per_s
                    await asyncio.sleep(self._idle_at - time.monotonic())
                writer.write(data)
                await writer.drain()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--samples", type=int, default=60)
    parser.add_argument("--mean-mb", type=float, default=5, help="of a sample's reads")
    parser.add_argument("--rate-mb-s", type=float, default=30)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--slots", type=int, default=4, help="of each worker")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    rng = random.Random(arguments.seed)

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="forerun-slow-bucket-")))
        server = stack.enter_context(run_s3_server(directory / "s3"))
        relay = RateLimitedRelay(server.port, arguments.rate_mb_s * 1e6)
        os.environ.update(server.environment | {"AWS_ENDPOINT_URL": relay.endpoint_url})
        bucket, job, needed_bytes = server.create_bucket(), Job("slow-bucket"), 0
        for index in range(arguments.samples):
            data = rng.randbytes(round(arguments.mean_mb * 1e6 * rng.lognormvariate(-0.18, 0.6)))
            server.write_object(bucket, f"s{index}", data)
            needed_bytes += 2 * len(data)
            script = f"test $(sha256sum < {{reads}} | cut -c 1-64) = {sha256(data).hexdigest()}; sleep 0.3; echo > out"
            reads = File(f"s3://{bucket}/s{index}", in_place=True)
            task = job.add_command(f"s{index}/ingest", script, reads=reads, outputs="out")
            for step in ("align", "call"):
                task = job.add_command(f"s{index}/{step}", "sleep 0.7; cp {data} out", data=task, outputs="out")
        client = stack.enter_context(start_local_cluster(workers=arguments.workers, slots=arguments.slots))
        warm_up = Job("warm-up")  # The first command on a host hashes its programs.
        warm_up.add_command("touch", "touch out", outputs="out")
        client.wait(client.submit(warm_up))
        report = client.wait(client.submit(job))
    assert report.state == "succeeded", report.failures
    metrics = {
        "execution_count": report.execution_count,
        "needed_mb": round(needed_bytes / 1e6),
        "sent_mb": round(relay.sent_bytes / 1e6),
        "bandwidth_limit_s": round(needed_bytes / arguments.rate_mb_s / 1e6, 1),
        "makespan_s": round(report.makespan_s, 1),
    }
    print(json.dumps(metrics))


if __name__ == "__main__":
    main()
