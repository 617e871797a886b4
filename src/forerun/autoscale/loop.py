"""Polls Slurm and the schedulers, and applies the policy's plans."""

import asyncio
import logging
import time
from typing import NoReturn

from forerun.autoscale.policy import ScalingPolicy
from forerun.autoscale.slurm import SlurmError, SlurmQueue
from forerun.client.status.cluster import merge_workers
from forerun.client.status.monitor import ClusterMonitor
from forerun.config import ClusterConfig
from forerun.messages.status import GetWaitingWork, WaitingWork

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 3.0


async def run_autoscaler(config: ClusterConfig, queue: SlurmQueue, max_workers: int) -> NoReturn:
    policy, had_replies = ScalingPolicy(max_workers), True
    async with ClusterMonitor(config) as monitor:
        while True:
            if replies := await query_waiting_work(monitor):
                try:
                    await asyncio.to_thread(_adjust_allocations, policy, queue, replies)
                except SlurmError as error:
                    policy.record_failure(str(error), time.monotonic())
            elif had_replies:
                logger.warning("no scheduler answers; the allocations stay as they are")
            had_replies = bool(replies)
            await asyncio.sleep(POLL_INTERVAL_S)


async def query_waiting_work(monitor: ClusterMonitor) -> list[WaitingWork]:
    """Return the replies of the schedulers that answer."""
    if not (replies := await monitor.call_schedulers(GetWaitingWork(), WaitingWork)):
        await monitor.sink.get_store_statuses()  # If the schedulers were replaced, a store relays the new ones.
    return replies


def _adjust_allocations(policy: ScalingPolicy, queue: SlurmQueue, replies: list[WaitingWork]) -> None:
    workers = merge_workers(reply.workers for reply in replies)
    executions = [each for reply in replies for each in reply.executions]
    plan = policy.plan_changes(queue.list_allocations(), workers, executions, time.monotonic())
    for allocation in plan.ended:
        queue.end_allocation(allocation)
        logger.info("ended allocation %d", allocation.id)
    for _ in range(plan.submission_count):
        policy.record_submission(allocation_id := queue.submit_allocation(plan.excluded_nodes))
        purpose = f" for a second failure domain, outside {','.join(plan.excluded_nodes)}" * bool(plan.excluded_nodes)
        logger.info("submitted allocation %d%s", allocation_id, purpose)
