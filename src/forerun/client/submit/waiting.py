"""Waits for the end of a job through a long poll, and reports progress meanwhile."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator
from contextlib import suppress

from msgspec.structs import replace

from forerun.client.retry import MAX_OUTAGE_S, RETRY_INTERVAL_S, retry_during_outage
from forerun.client.status.monitor import ClusterMonitor
from forerun.client.status.report import Report, build_report
from forerun.concurrency import discard_tasks
from forerun.errors import ClusterUnavailableError
from forerun.sink.pool import retry_operation

MIN_FIRST_REPLY_TIMEOUT_S = 3.0  # So that timeout_s=0 still returns the report of a job that has ended.
FINAL_REPORT_TIMEOUT_S = 2.0


class WaitTimeoutError(ClusterUnavailableError):
    """A job was still running when timeout_s expired."""

    report: Report  # The latest one.


async def watch_job(
    monitor: ClusterMonitor, job_id: str, timeout_s: float | None, interval_s: float | None
) -> AsyncGenerator[Report, None]:
    """Yield a report every interval_s while the job runs, and the full report as soon as it has ended."""
    deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
    # The first request is not retried, so a cluster that is down is reported promptly.
    try:
        async with asyncio.timeout(None if timeout_s is None else max(timeout_s, MIN_FIRST_REPLY_TIMEOUT_S)):
            progress = await monitor.sink.get_job(job_id)
    except TimeoutError:
        raise ClusterUnavailableError(f"no majority of stores answered within the timeout of {timeout_s} s") from None
    report = build_report(*progress, [])
    if report.state == "running":
        ending = asyncio.create_task(retry_during_outage(monitor.sink.wait_for_job, job_id, None))
        sampling = asyncio.create_task(_sample_progress(monitor, report, interval_s))
        try:
            while True:
                remaining_s = None if math.isinf(deadline) else max(0, deadline - time.monotonic())
                await asyncio.wait([ending, sampling], timeout=remaining_s, return_when=asyncio.FIRST_COMPLETED)
                if ending.done():
                    break
                if not sampling.done():
                    yield await _get_report_at_timeout(monitor, report, timeout_s)
                    return
                report = sampling.result()
                yield report
                sampling = asyncio.create_task(_sample_progress(monitor, report, interval_s))
            progress = ending.result()
        finally:
            discard_tasks([ending, sampling])
    outage_s = min(MAX_OUTAGE_S, deadline - time.monotonic())
    yield await retry_operation(lambda: monitor.create_full_report(*progress), outage_s, RETRY_INTERVAL_S)


async def _get_report_at_timeout(monitor: ClusterMonitor, report: Report, timeout_s: float | None) -> Report:
    """Return the full report if the job has just ended. Otherwise raise WaitTimeoutError with the latest report."""
    with suppress(TimeoutError, ClusterUnavailableError):
        async with asyncio.timeout(FINAL_REPORT_TIMEOUT_S):
            report = await monitor.create_full_report(*await monitor.sink.get_job(report.job_id))
        if report.state != "running":
            return report
    error = WaitTimeoutError(f"job {report.job_id!r} has not ended within the timeout of {timeout_s} s")
    error.report = report
    raise error


async def _sample_progress(monitor: ClusterMonitor, previous: Report, delay_s: float | None) -> Report:
    await (asyncio.Event().wait() if delay_s is None else asyncio.sleep(delay_s))

    async def read_report() -> Report:
        return await monitor.create_progress_report(*await monitor.sink.get_job(previous.job_id))

    try:
        return await monitor.read_unless_outage(read_report())
    except ClusterUnavailableError as error:
        return replace(previous, remaining_s=None, wait_reasons=str(error).split("\n"))
