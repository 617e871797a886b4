"""Counts how often a worker starts a script."""

import socket
from contextlib import suppress

from tests.unit.executor.harness import create_command


def count_starts(worker, command, step=0, **options):
    """Run command, which must succeed. Each start first connects to a loopback port."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        request = create_command(f": > /dev/tcp/127.0.0.1/{server.getsockname()[1]}; {command}\ntouch out", **options)
        request.spec.network, request.step = True, step
        worker.run(request)
        server.setblocking(False)
        start_count = 0
        with suppress(BlockingIOError):
            while True:
                server.accept()[0].close()
                start_count += 1
        return start_count
