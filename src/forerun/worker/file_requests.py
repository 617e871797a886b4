"""Serves the schedulers' messages that concern a worker's files and use no slot."""

import asyncio
import logging
from collections.abc import Callable, Coroutine

from forerun.job.spec import JobSettings, SyntheticSpec
from forerun.net.messages import EndedJobs, FromWorker, GetMounts, Mounts, Recheck, Release, Replicate, Replicated
from forerun.outputs import compute_output_digest
from forerun.worker.executor import Executor
from forerun.worker.request import ExecutionError, ExecutionRequest

logger = logging.getLogger(__name__)


class FileRequests:
    def __init__(self, executor: Executor, send_reply: Callable[[str, FromWorker], None]) -> None:
        self._executor = executor
        self._send_reply = send_reply
        self._tasks: set[asyncio.Task[None]] = set()

    def handle_message(self, scheduler: str, message: Release | Replicate | Recheck | GetMounts | EndedJobs) -> None:
        match message:
            case Release(key, replicas):
                self._executor.release_replicas(*key, replicas)
            case Recheck(key, tasks):
                self._executor.recheck_inputs(*key, tasks)
            case Replicate():
                self._start_task(self._replicate_outputs(scheduler, message))
            case GetMounts():
                self._start_task(self._report_mounts(scheduler, message))
            case EndedJobs(job_keys, resumable_keys):
                for job_key in job_keys:
                    self._executor.release_job(job_key)
                self._executor.release_job_for_space(resumable_keys)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)

    async def _replicate_outputs(self, scheduler: str, message: Replicate) -> None:
        replicas = list(zip(message.tasks, map(compute_output_digest, message.outputs), strict=True))
        try:
            await self._executor.replicate(
                ExecutionRequest(
                    *message.partition_key,
                    0,
                    SyntheticSpec(""),
                    JobSettings(),
                    [*message.outputs],
                    message.tasks,
                    0,
                    0,
                    None,
                )
            )
        except ExecutionError as error:
            logger.warning("cannot copy %d outputs from other workers: %s", len(replicas), error)
            replicas = []
        self._send_reply(scheduler, Replicated(message.partition_key, replicas))

    async def _report_mounts(self, scheduler: str, message: GetMounts) -> None:
        fingerprints = await self._executor.get_mount_fingerprints(message.paths, message.job_key)
        self._send_reply(scheduler, Mounts(message.job_key, fingerprints))
