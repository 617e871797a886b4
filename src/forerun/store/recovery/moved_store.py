"""What the old process of a moved store does before it exits."""

import asyncio
import logging
import math
import os
import socket
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import ClusterUnavailableError
from forerun.net.rpc import RpcClient
from forerun.net.tls import Role
from forerun.sink.pool import OUTAGE_TIMEOUT_S, StorePool, retry_operation
from forerun.store.ordering.files import RecordFile
from forerun.store.ordering.protocol import GetProcessId
from forerun.store.recovery.protocol import CheckHistory, ReportSetAsideCopy
from forerun.store.set_aside import set_copy_aside

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_S = 1.0


async def watch_for_successor(config: ClusterConfig, node: NodeConfig, process_id: bytes) -> NoReturn:
    """An old process that restarts with the record of its move takes the address of its successor for its own."""
    answering_id = None
    with closing(RpcClient(config.get_member(node.name).address, config.credentials, Role.STORE)) as client:
        while answering_id is None:
            await asyncio.sleep(_RETRY_INTERVAL_S)
            with suppress(ClusterUnavailableError):
                answering_id = await client.call(GetProcessId(), bytes, OUTAGE_TIMEOUT_S)
    if answering_id != process_id:
        await set_own_writes_aside(config, socket.gethostname(), node.data_dir)
    while True:
        await asyncio.Event().wait()


async def set_own_writes_aside(config: ClusterConfig, host: str, data_dir: Path) -> None:
    """Keep the writes in data_dir that the stores lack, and tell them where. Waits until a majority of them serves.

    A store can have such writes if it ran behind a network partition during an offline move.
    """
    file = RecordFile(data_dir)
    if (head := (await asyncio.to_thread(file.load_copy)).head) is None or not head.is_used:
        return
    with closing(StorePool(config)) as pool:

        async def compare_and_report() -> None:
            if not await pool.call_any(CheckHistory(head), bool):
                path = await asyncio.to_thread(
                    set_copy_aside, data_dir, head.position, lambda target: os.link(file.path, RecordFile(target).path)
                )
                request = ReportSetAsideCopy(f"{host}:{path.absolute()}")
                await pool.run_on_majority(lambda link: link.call(request, None))

        logger.info("asking the stores whether they have every write of %s", file.path)
        await retry_operation(compare_and_report, math.inf, _RETRY_INTERVAL_S)
