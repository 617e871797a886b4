"""Checkpoints what draining workers hold of failed and cancelled jobs. Those have no owner, but `retry` needs it."""

import asyncio
from array import array
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress

from forerun.concurrency import run_for_each, run_until_first
from forerun.errors import ClusterUnavailableError, ForerunError
from forerun.messages.checkpoints import Checkpoint, SyncCheckpoints
from forerun.messages.worker import FromWorker, HandOverOutputs, HandoverProgress, ToWorker
from forerun.outputs import FileSet, compute_output_digest
from forerun.partition.checkpoints.table import MAX_CHECKPOINT_BLOBS, MAX_CHECKPOINT_BYTES
from forerun.scheduler.core import Scheduler
from forerun.sink.client import SinkClient
from forerun.sink.formats import decode_batch_in_part
from forerun.sink.records import JobRecord

PROGRESS_INTERVAL_S = 1.0

_Requests = dict[str, HandOverOutputs]  # By worker.


class EndedJobHandover:
    """Each *round* serves all requests for a job that arrived during the previous one."""

    def __init__(
        self,
        sink: SinkClient,
        store_names: list[str],
        core: Scheduler,
        send_to_worker: Callable[[str, Sequence[ToWorker]], object],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._sink = sink
        self._store_names = store_names
        self._core = core
        self._send_to_worker = send_to_worker
        self._tasks = tasks
        self._requests: dict[int, _Requests] = {}  # By job key, until they are answered.

    def record_requests(self, worker: str, messages: Sequence[FromWorker]) -> None:
        for message in messages:
            if type(message) is HandOverOutputs and not self._is_running(key := message.job_key):
                if key not in self._requests:
                    self._requests[key] = {}
                    self._tasks.create_task(self._serve_job(key))
                self._requests[key][worker] = message

    def _is_running(self, job_key: int) -> bool:
        return any(each.job.key == job_key for each in self._core.partitions.assignments.jobs)

    async def _serve_job(self, job_key: int) -> None:
        async def report_progress() -> None:
            while not self._is_running(job_key):
                if self._core.reaches_stores:  # Otherwise the workers turn to another scheduler.
                    self._send_progress(job_key, self._requests[job_key], is_complete=False)
                await asyncio.sleep(PROGRESS_INTERVAL_S)

        async def run_rounds() -> None:
            pending = self._requests[job_key]
            while requests := pending.copy():
                try:
                    await self._checkpoint_outputs(job_key, requests)
                except ForerunError:
                    await asyncio.sleep(PROGRESS_INTERVAL_S)
                    continue
                self._send_progress(job_key, requests, is_complete=True)
                for worker in requests:
                    del pending[worker]

        await run_until_first(report_progress(), run_rounds())
        del self._requests[job_key]

    def _send_progress(self, job_key: int, requests: _Requests, is_complete: bool) -> None:
        for worker in requests:
            with suppress(KeyError):  # It has disconnected.
                self._send_to_worker(worker, [HandoverProgress(job_key, is_complete)])

    async def _checkpoint_outputs(self, job_key: int, requests: _Requests) -> None:
        """Offer each output to one store after another. What none takes is left to be recomputed."""
        job = next((each for each in await self._sink.list_jobs() if each.key == job_key), None)
        if job is None or job.state == "succeeded":
            return
        remaining = await self._list_checkpoints(job, requests)
        listings = await self._send_checkpoints(job, {name: [] for name in self._store_names})
        for shift in range(len(listings)):
            names, listed = sorted(listings), set(array("i", b"".join(listings.values())))
            remaining = [each for each in remaining if each.task not in listed]
            shares: dict[str, list[Checkpoint]] = {name: [] for name in names}
            for each in remaining:
                shares[names[(each.task + shift) % len(names)]].append(each)
            listings = await self._send_checkpoints(job, shares)

    async def _list_checkpoints(self, job: JobRecord, requests: _Requests) -> list[Checkpoint]:
        """Only the log says which outputs are committed. A worker may also hold those of superseded attempts."""
        sources = defaultdict(list)
        for name, request in requests.items():
            if worker := self._core.tables.registry.workers.get(name):
                for replica in request.replicas:
                    sources[replica].append(worker.hello.blob_address)
        tasks, checkpoints, retained_tasks = {task for task, _ in sources}, [], set()
        for log in (await self._sink.read_logs(job, dict.fromkeys(range(job.partition_count), 0))).values():
            for digest in log:
                batch = await asyncio.to_thread(decode_batch_in_part, await self._sink.read_blob(digest), tasks)
                retained_tasks.update(batch.stored)
                for task, output in zip(batch.tasks, batch.outputs, strict=True):
                    if isinstance(output, FileSet) and (holders := sources.get((task, compute_output_digest(output)))):
                        sizes = {file.digest: file.size for file in output.files if file.data is None}
                        checkpoints.append(Checkpoint(task, sizes, holders))
        return [each for each in checkpoints if each.task not in retained_tasks]

    async def _send_checkpoints(self, job: JobRecord, shares: dict[str, list[Checkpoint]]) -> dict[str, bytes]:
        """Return HeldCheckpoints.tasks of each store that answers."""
        listings: dict[str, bytes] = {}

        async def send_share(store: str) -> None:
            queue = deque(shares[store])
            with suppress(ForerunError, TimeoutError):
                while queue or store not in listings:
                    request = SyncCheckpoints(job.key, _take_batch(queue), [])
                    listings[store] = (await self._sink.blobs.sync_checkpoints(store, request)).tasks

        await run_for_each(send_share, shares, len(self._store_names))
        if not listings:
            raise ClusterUnavailableError("no store lists its checkpoints")
        return listings


def _take_batch(queue: deque[Checkpoint]) -> list[Checkpoint]:
    batch: list[Checkpoint] = []
    blob_count = byte_count = 0
    while queue and blob_count < MAX_CHECKPOINT_BLOBS and byte_count < MAX_CHECKPOINT_BYTES:
        batch.append(queue.popleft())
        blob_count += len(batch[-1].sizes)
        byte_count += sum(batch[-1].sizes.values())
    return batch
