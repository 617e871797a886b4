"""TCP proxies on loopback that share one bandwidth in each direction, like a client's link to a remote site."""

import asyncio
import time
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from functools import partial

from forerun.concurrency import TaskSet, run_until_first
from forerun.net.address import parse_address

SEGMENT_BYTES = 8 << 10
MAX_BURST_S = 0.02


class Direction:
    def __init__(self, megabits_per_s):
        self._seconds_per_byte = 8 / (megabits_per_s * 1e6)
        self._idle_at = 0

    async def forward_bytes(self, reader, writer):
        while data := await reader.read(SEGMENT_BYTES):
            self._idle_at = max(self._idle_at, time.monotonic() - MAX_BURST_S) + len(data) * self._seconds_per_byte
            await asyncio.sleep(self._idle_at - time.monotonic())
            if writer.is_closing():
                return
            writer.write(data)
            await writer.drain()


@asynccontextmanager
async def run_slow_link(addresses, megabits_per_s):
    """Yield the address of a proxy for each of addresses."""
    outbound, inbound, tasks = Direction(megabits_per_s), Direction(megabits_per_s), TaskSet()

    async def forward_connection(address, reader, writer):
        with closing(writer), suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(*parse_address(address))
            with closing(server_writer):
                await run_until_first(
                    outbound.forward_bytes(reader, server_writer), inbound.forward_bytes(server_reader, writer)
                )

    def accept_connection(address, reader, writer):
        tasks.start_task(forward_connection(address, reader, writer))

    async with AsyncExitStack() as stack:
        stack.push_async_callback(tasks.cancel_tasks)
        servers = [await asyncio.start_server(partial(accept_connection, each), "127.0.0.1", 0) for each in addresses]
        for server in servers:
            stack.callback(server.close)
        yield [f"127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]
