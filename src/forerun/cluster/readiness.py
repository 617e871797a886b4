"""Waits until a cluster's nodes serve."""

import asyncio
import time
from collections.abc import Callable
from contextlib import closing

from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError
from forerun.messages.status import GetStatus, SchedulerStatus
from forerun.net.rpc import RpcClient
from forerun.net.tls import Role
from forerun.sink.client import SinkClient
from forerun.sink.records import StoreStatus

_READINESS_POLL_INTERVAL_S = 0.03
_CALL_TIMEOUT_S = 2.0

# Called after each unsuccessful poll with the reason. It ends the wait by raising.
WaitObserver = Callable[[str], None]


async def wait_for_stores(config: ClusterConfig, on_wait: WaitObserver) -> list[StoreStatus]:
    async with SinkClient(config) as sink:
        while True:
            statuses = await sink.get_store_statuses()
            if not (pending := [status for status in statuses if not status.is_serving]):
                return statuses
            on_wait("; ".join(f"{status.name}: {status.state}, {status.detail}" for status in pending))
            await asyncio.sleep(_READINESS_POLL_INTERVAL_S)


async def wait_for_rejoin(config: ClusterConfig, name: str, timeout_s: float) -> StoreStatus:
    """Return the status of a restarted store once it is ready, no store is ready, or timeout_s has passed."""
    deadline = time.monotonic() + timeout_s
    async with SinkClient(config) as sink:
        while True:
            statuses = {status.name: status for status in await sink.get_store_statuses()}
            ready_names = [status.name for status in statuses.values() if status.is_serving]
            if name in ready_names or not ready_names or time.monotonic() > deadline:
                return statuses[name]
            await asyncio.sleep(_READINESS_POLL_INTERVAL_S)


async def wait_for_schedulers(config: ClusterConfig, worker_count: int, on_wait: WaitObserver) -> None:
    """Return once every scheduler has seen at least worker_count workers."""
    for scheduler in config.get_membership().schedulers:
        with closing(RpcClient(scheduler.address, config.credentials, Role.SCHEDULER)) as client:
            while True:
                try:
                    status = await client.call(GetStatus(), SchedulerStatus, _CALL_TIMEOUT_S)
                    if status.worker_count >= worker_count:
                        break
                    reason = f"{scheduler.name} sees {status.worker_count} of {worker_count} workers"
                except ClusterUnavailableError as error:
                    reason = str(error)
                on_wait(reason)
                await asyncio.sleep(_READINESS_POLL_INTERVAL_S)
