"""What the old process of a moved store does before it exits."""

import asyncio
import logging
import math
import os
from contextlib import closing
from pathlib import Path

from forerun.config import ClusterConfig
from forerun.net.address import parse_address
from forerun.net.membership import Member
from forerun.sink.pool import StorePool, retry_operation
from forerun.store.ordering.files import RecordFile
from forerun.store.recovery.protocol import CheckHistory, ReportSetAsideCopy
from forerun.store.set_aside import set_copy_aside

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_S = 1.0


async def set_own_writes_aside(config: ClusterConfig, member: Member, data_dir: Path) -> None:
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
                request = ReportSetAsideCopy(f"{parse_address(member.address)[0]}:{path.absolute()}")
                await pool.run_on_majority(lambda link: link.call(request, None))

        logger.info("asking the stores whether they have every write of %s", file.path)
        await retry_operation(compare_and_report, math.inf, _RETRY_INTERVAL_S)
