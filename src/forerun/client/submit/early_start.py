"""Keeps a job's source tasks running from the first lines of its file until its acknowledgement."""

import asyncio
from contextlib import suppress
from itertools import cycle

from forerun.client.status.monitor import ClusterMonitor
from forerun.errors import ClusterUnavailableError
from forerun.messages.early_start import RENEWAL_INTERVAL_S, StartSources

FAILOVER_DELAY_S = 0.1


async def run_sources(monitor: ClusterMonitor, request: StartSources) -> None:
    """Send request unless its job exists, and renew its leases until cancelled. A failure only costs time."""
    with suppress(ClusterUnavailableError):
        if await monitor.sink.find_job(request.job_id):
            return
        for scheduler in cycle(monitor.schedulers.values()):
            with suppress(ClusterUnavailableError):
                while True:
                    await scheduler.call(request, None, RENEWAL_INTERVAL_S)
                    request = StartSources(request.job_id)
                    await asyncio.sleep(RENEWAL_INTERVAL_S)
            await asyncio.sleep(FAILOVER_DELAY_S)
