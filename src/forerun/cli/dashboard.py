"""forerun dashboard."""

import asyncio
from contextlib import suppress
from typing import Annotated

import typer

from forerun.cli.options import ClusterOption
from forerun.client.status.monitor import ClusterMonitor
from forerun.config import load_cluster_config
from forerun.dashboard.server import run_dashboard


def serve_dashboard(
    cluster: ClusterOption,
    port: Annotated[int, typer.Option(min=0, max=65535, help="The port on 127.0.0.1; 0 selects a free one.")] = 0,
) -> None:
    """Serve a live page about the cluster on loopback until interrupted, and print its URL."""
    config = load_cluster_config(cluster)

    async def run_server() -> None:
        async with ClusterMonitor(config) as monitor:
            await run_dashboard(monitor, port, lambda url: print(url, flush=True))

    with suppress(KeyboardInterrupt):
        asyncio.run(run_server())
