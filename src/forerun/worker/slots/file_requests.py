"""Serves the schedulers' messages that concern a worker's files and use no slot."""

import logging
from collections.abc import Callable

from forerun.concurrency import TaskSet
from forerun.messages.trees import GetTreeListing, GetTrees, HoldTrees, ToWorkerTrees, TreeListing, Trees
from forerun.messages.worker import (
    DropHolds,
    EndedJobs,
    FromWorker,
    GetToolVersions,
    Recheck,
    Replicate,
    Replicated,
    ToolVersions,
)
from forerun.outputs import compute_output_digest
from forerun.worker.executor import Executor
from forerun.worker.request import ExecutionError

logger = logging.getLogger(__name__)


class FileRequests:
    def __init__(self, executor: Executor, send_reply: Callable[[str, FromWorker], None]) -> None:
        self._executor = executor
        self._send_reply = send_reply
        self._tasks = TaskSet()

    def handle_message(
        self, scheduler: str, message: DropHolds | Replicate | Recheck | GetToolVersions | EndedJobs | ToWorkerTrees
    ) -> None:
        match message:
            case DropHolds(key, replicas):
                self._executor.holds.drop_replicas(*key, replicas)
            case Recheck(key, replicas):
                self._executor.recheck_inputs(*key, replicas)
            case Replicate():
                self._tasks.start_task(self._replicate_outputs(scheduler, message))
            case GetToolVersions():
                self._tasks.start_task(self._report_versions(scheduler, message))
            case GetTrees():
                self._tasks.start_task(self._report_trees(scheduler, message))
            case GetTreeListing():
                self._tasks.start_task(self._report_listing(scheduler, message))
            case HoldTrees():
                self._tasks.start_task(self._hold_trees(scheduler, message))
            case EndedJobs(job_keys, resumable_keys):
                for job_key in resumable_keys:
                    self._executor.trees.drop_job(job_key)
                for job_key in job_keys:
                    self._executor.drop_job(job_key)
                self._executor.drop_job_for_space(resumable_keys)

    async def close(self) -> None:
        await self._tasks.cancel_tasks()

    async def _replicate_outputs(self, scheduler: str, message: Replicate) -> None:
        key, digests = message.partition_key, map(compute_output_digest, message.outputs)
        replicas = [(task, digest, True) for task, digest in zip(message.tasks, digests, strict=True)]
        try:
            await self._executor.replicate_outputs(key, message.tasks, message.outputs)
        except ExecutionError as error:
            logger.warning("cannot get all of %d outputs from other workers: %s", len(replicas), error)
            present = set(self._executor.holds.list_replicas(*key))
            replicas = [(task, digest, (task, digest, True) in present) for task, digest, _ in replicas]
        self._send_reply(scheduler, Replicated(key, replicas))

    async def _report_trees(self, scheduler: str, message: GetTrees) -> None:
        reports = await self._executor.trees.own.report_trees(message.names, message.earlier_pins)
        self._send_reply(scheduler, Trees(message.job_key, reports))

    async def _report_listing(self, scheduler: str, message: GetTreeListing) -> None:
        data = await self._executor.trees.own.read_listing(message.name, message.id, message.omitted_parts)
        self._send_reply(scheduler, TreeListing(message.name, message.id, data, message.omitted_parts))

    async def _hold_trees(self, scheduler: str, message: HoldTrees) -> None:
        self._send_reply(scheduler, self._executor.trees.hold_trees(message))

    async def _report_versions(self, scheduler: str, message: GetToolVersions) -> None:
        versions = await self._executor.trees.own.read_file_versions(
            message.tools, message.repeat_count, message.may_read
        )
        self._send_reply(scheduler, ToolVersions(message.job_key, versions))
