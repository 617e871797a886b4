"""forerun recover: the operator's override of the stores' start-up procedure."""

import asyncio
from typing import Annotated

import typer

from forerun.cli.options import ClusterOption
from forerun.config import ClusterConfig, load_cluster_config
from forerun.sink.client import SinkClient

_RECOVERY_TIMEOUT_S = 120.0


def recover_stores(
    cluster: ClusterOption,
    without: Annotated[list[str], typer.Option(metavar="STORE", help="A permanently lost store. May be repeated.")],
) -> None:
    """Let the stores resume without a lost store that they wait for.

    After a majority was down at once, the stores wait for all of their number, because any disk may be old.
    This command loses acknowledged writes if a remaining store's disk is old or empty and only the excluded stores
    held them. Stop the excluded stores first. They can rejoin later.
    """
    asyncio.run(_exclude_stores(load_cluster_config(cluster), without))
    print(f"the stores serve without {', '.join(without)}")


async def _exclude_stores(config: ClusterConfig, names: list[str]) -> None:
    async with SinkClient(config, _RECOVERY_TIMEOUT_S) as sink:
        await sink.exclude_stores(names)
        await sink.list_jobs()
